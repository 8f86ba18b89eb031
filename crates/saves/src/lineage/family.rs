//! A directory's saves: which names a load takes from each, and what a new save does to them.
//!
//! Invariants:
//!
//! - A save removes only what it descends from, and only what lies wholly under its prefix.
//! - It does not become the newest if it clashes with one that was made since its cluster last looked.
//! - A load leaves a name out in silence only if a descendant of its save has done without it.
//!   Where that is [in doubt](super::doubt), the load is refused.

use std::path::PathBuf;

use moorings_client::{Error, Result};
use rustc_hash::FxHashSet;

use super::{
    Folder, Found, Lineage, Memory,
    history::{History, Times},
};

#[derive(Default)]
pub(crate) struct Family {
    /// The newest is last.
    pub saves: Vec<Found>,
    pub unreadable: Vec<Unreadable>,
}

/// Not even its outline can be read.
pub(crate) struct Unreadable {
    pub number: u64,
    pub path: PathBuf,
    pub folder: Option<Folder>,
    pub why: Error,
}

/// What a load takes.
#[derive(Default)]
pub(crate) struct Selection<'a> {
    /// The newest is first. Each is with whether each of its names is taken.
    pub parts: Vec<(&'a Found, Vec<bool>)>,
    /// That of all the parts together.
    pub history: History,
    pub remarks: Vec<String>,
}

impl<'a> Selection<'a> {
    pub fn names(&self) -> impl Iterator<Item = (&'a Found, &'a str)> {
        self.parts.iter().flat_map(|&(save, ref taken)| {
            save.names().zip(taken).filter(|(_, it)| **it).map(move |(name, _)| (save, name))
        })
    }
}

/// What a new save is to the others.
#[derive(Default)]
pub(crate) struct Succession {
    pub lineage: Lineage,
    /// Another cluster's save of these names, which must stay the newest.
    pub rival: Option<PathBuf>,
    /// Those that it replaces, and that are needed until it is whole.
    pub parents: Vec<PathBuf>,
    /// Those that it replaces, and that others have replaced already.
    pub grandparents: Vec<PathBuf>,
    /// Those that a load of the directory could neither take nor leave out.
    pub doubted: Vec<PathBuf>,
    /// Those of version 1 that it neither descends from nor leaves anything of to a load.
    pub hidden: Vec<PathBuf>,
    /// Whether it takes the place of any name that a load now gives.
    pub covers_names: bool,
    pub remarks: Vec<String>,
}

impl Family {
    /// It has a higher number than any so far.
    pub fn add(&mut self, mut save: Found) {
        self.saves.iter().rev().for_each(|earlier| save.follow(earlier));
        if save.lineage.doubted.is_none() {
            save.lineage.doubted = Some(self.seemingly_doubted_by(&save));
        }
        self.saves.push(save);
    }

    pub fn may_have_names(&self) -> bool {
        !self.unreadable.is_empty() || self.saves.iter().any(|it| !it.manifest.names.is_empty())
    }

    /// Those that the same cluster made, and that this one replaces.
    pub fn own_ancestors_of(&self, new: &Lineage) -> Vec<PathBuf> {
        let own = self.saves.iter().filter(|it| it.lineage.cluster == new.cluster);
        own.filter(|it| it.damage.is_none() && new.replaces(it)).map(|it| it.path.clone()).collect()
    }

    /// Fails if it may need a save whose manifest is damaged.
    pub fn select(&self) -> Result<Selection<'_>> {
        let mut chosen = self.select_after(History::default());
        if let Some(why) = chosen.parts.iter().find_map(|(save, _)| save.damage.clone()) {
            return Err(why);
        }
        if let Some(needed) = self.unreadable.iter().find(|it| !self.does_without(it.number)) {
            return Err(needed.why.clone());
        }
        let remark = |why| format!("an earlier save is left out, since {why}");
        chosen.remarks.extend(self.damage().map(remark));
        Ok(chosen)
    }

    pub fn does_without(&self, number: u64) -> bool {
        self.saves.iter().any(|it| it.does_without(number))
    }

    fn damage(&self) -> impl Iterator<Item = &Error> {
        let outlined = self.saves.iter().filter_map(|it| it.damage.as_ref());
        outlined.chain(self.unreadable.iter().map(|it| &it.why))
    }

    /// Every name but those that a later save, or this history, covers.
    fn select_after(&self, history: History) -> Selection<'_> {
        let mut chosen = Selection { history, ..Selection::default() };
        for save in self.saves.iter().rev() {
            let (later, path) = (&chosen.history, save.path.display());
            let taken = Vec::from_iter(save.names().map(|name| !save.is_covered(name, later)));
            let is_part = taken.contains(&true) || later.ancestors.is_empty();
            let is_newer = |name: &str| chosen.parts.iter().any(|(it, _)| it.has(name));
            let is_left_out = |(name, is_taken): &(&str, &bool)| {
                !(**is_taken || save.is_inherited(name, later) || !is_part && is_newer(name))
            };
            let left_out = Vec::from_iter(save.names().zip(&taken).filter(is_left_out));
            if let Some((name, _)) = left_out.first() {
                chosen.remarks.push(format!(
                    "{} of the names in {path} are NOT loaded, such as {name:?}, since a newer save \
                     that may be of another run takes its place; load that path itself, or remove it",
                    left_out.len()
                ));
            }
            let is_mixed_in = |(name, is_taken): &(&str, &bool)| {
                **is_taken && chosen.parts.iter().any(|it| name.starts_with(&it.0.lineage.prefix))
            };
            if let Some((name, _)) = save.names().zip(&taken).find(is_mixed_in) {
                let remark =
                    format!("also loading {path}, of another run, with names such as {name:?}");
                chosen.remarks.push(remark);
            }
            let Lineage { cluster, time_us, history, .. } = &save.lineage;
            if is_part || later.passed_over.prefixes(cluster, *time_us).next().is_none() {
                chosen.history.inherit(history, "");
            } else {
                chosen.history.pass_over(history, "");
            }
            chosen.parts.extend(is_part.then_some((save, taken)));
        }
        chosen
    }

    /// For a new save of these names, which are sorted.
    pub fn succession(&self, memory: &Memory, names: &[&str]) -> Succession {
        let (mut next, mut new) = (Succession::default(), memory.lineage.clone());
        new.history.names.extend(names.iter().map(|it| it.to_string()));
        let clusters = FxHashSet::from_iter(self.saves.iter().map(|it| &*it.lineage.cluster));
        new.history.shorten(|cluster| clusters.contains(cluster));
        let clashes = |new: &Lineage, save: &Found| {
            new.clashes_with(save, |name| names.binary_search(&name).is_ok())
                || memory.is_of_its_run_here(save) && new.overlaps(save)
                // Version 1 does not say whose ancestor it is.
                || save.is_of_version_1()
                    && save.names().any(|it| it.starts_with(&new.prefix) && !save.is_covered(it, &new.history))
        };
        let clashing = Vec::from_iter(self.saves.iter().rev().filter(|it| clashes(&new, it)));
        // What it has passed over in another directory may still be what this one gives.
        let (before, mut descendant) = (self.select_after(History::default()), new.clone());
        descendant.history.passed_over = Times::default();
        let current = before.parts.iter().map(|it| it.0).filter(|it| clashes(&descendant, it));
        let mut rivals = clashing.iter().copied().chain(current).filter(|it| !memory.has_seen(it));
        next.rival = rivals
            .next()
            .map(|it| &*it.path)
            .or_else(|| memory.unreadable_rival(self))
            .map(PathBuf::from);
        if next.rival.is_some() {
            return Succession { lineage: new, ..next };
        }
        clashing.iter().for_each(|it| new.history.pass_over(&it.lineage.history, &new.prefix));
        let is_spared = |save: &Found| {
            memory.has_only_heard_of(save)
                && save.names().any(|it| names.binary_search(&it).is_err())
        };
        self.find_replaced(&mut new, &mut next, is_spared);
        next.covers_names = before.names().any(|(save, name)| save.is_covered(name, &new.history));

        let in_doubt = self.in_doubt(&before).into_iter().map(|(save, _)| save.number);
        let (in_doubt, loaded) =
            (Vec::from_iter(in_doubt), before.parts.iter().map(|it| it.0.number));
        let live = FxHashSet::from_iter(loaded.chain(in_doubt.iter().copied()));
        let given = FxHashSet::from_iter(before.names().map(|(save, name)| (save.number, name)));
        let is_doubted = |save: &&Found| {
            let (was_in_doubt, is_spared) = (in_doubt.contains(&save.number), is_spared(save));
            let is_hidden = |name| {
                (was_in_doubt || is_spared && given.contains(&(save.number, name)))
                    && save.is_covered(name, &new.history)
                    && (is_spared && save.is_overtaken(name, &new.history)
                        || !save.is_inherited(name, &new.history))
            };
            save.names().filter(|it| names.binary_search(it).is_err()).any(is_hidden)
                || live.contains(&save.number) && save.may_be_apart_from(&new, names)
        };
        let doubted = Vec::from_iter(self.saves.iter().filter(is_doubted));
        new.doubted = Some(doubted.iter().map(|it| it.id()).collect());
        next.doubted = doubted.iter().map(|it| it.path.clone()).collect();

        let after = self.select_after(new.history.clone());
        let is_hidden = |save: &&Found| {
            save.is_of_version_1()
                && !new.replaces(save)
                && save.names().all(|name| save.is_covered(name, &new.history))
        };
        next.hidden = self.saves.iter().filter(is_hidden).map(|it| it.path.clone()).collect();
        new.unneeded.extend(self.saves.iter().map(|it| it.number));
        doubted.iter().for_each(|save| _ = new.unneeded.remove(&save.number));
        after.parts.iter().for_each(|(save, _)| _ = new.unneeded.remove(&save.number));
        let is_unneeded = |number: &u64| self.does_without(*number) || memory.had.contains(number);
        new.unneeded.extend(self.unreadable.iter().map(|it| it.number).filter(is_unneeded));

        next.remarks.extend(self.damage().map(|why| format!("an earlier save stays, since {why}")));
        let is_foreign = |save: &&Found| {
            let mut under = save.names().filter(|name| name.starts_with(&new.prefix));
            let is_spared = is_spared(save);
            under.any(|name| is_spared || !save.is_inherited(name, &new.history))
        };
        if let foreign @ [.., newest] = &Vec::from_iter(self.saves.iter().filter(is_foreign))[..] {
            next.remarks.push(format!(
                "saves that this cluster did not load or make stay: {}, of which {} is the newest; \
                 remove those that you don't need",
                foreign.len(),
                newest.path.display()
            ));
        }
        Succession { lineage: new, ..next }
    }

    fn find_replaced(
        &self,
        new: &mut Lineage,
        next: &mut Succession,
        is_spared: impl Fn(&Found) -> bool,
    ) {
        let is_replaced = |it: &&Found| it.damage.is_none() && new.replaces(it) && !is_spared(it);
        let replaced = Vec::from_iter(self.saves.iter().filter(is_replaced));
        for (at, save) in replaced.iter().enumerate() {
            // What it keeps from being loaded must not come back when it goes.
            new.history.pass_over(&save.lineage.history, &new.prefix);
            let later = || replaced[at + 1..].iter().map(|it| &it.lineage);
            let is_handed_on = |name| later().any(|it| save.is_inherited(name, &it.history));
            let is_hidden = |it: &Found| {
                it.number < save.number
                    && it.names().any(|name| it.is_covered(name, &save.lineage.history))
                    && !next.grandparents.contains(&it.path)
            };
            let is_spare = later().any(|it| it.replaces(save))
                || save.names().next().is_some()
                    && save.names().all(is_handed_on)
                    && !self.saves.iter().any(is_hidden);
            if is_spare { &mut next.grandparents } else { &mut next.parents }
                .push(save.path.clone());
        }
    }
}
