//! How a directory's saves are related: which names a load takes from each, and which a new save may remove.
//!
//! Invariants:
//!
//! - A save removes only what it descends from, and only what lies wholly under its prefix.
//! - It does not become the newest if another cluster has saved its names since this one last looked.
//! - A load leaves a name out in silence only if a descendant of its save has done without it.

use std::path::{Path, PathBuf};

use rustc_hash::FxHashSet;

use super::{
    files,
    manifest::{self, Lineage, Manifest, Superseded},
    marks::{self, Mark},
    progress::note_step,
    random_id,
};
use crate::{Error, Result, Worker};

/// One save, as it is on the disk.
pub(super) struct Found {
    pub path: PathBuf,
    pub manifest: Manifest,
    number: u64,
    /// With what the manifest leaves unsaid.
    lineage: Lineage,
}

impl Found {
    fn read(number: u64, path: &Path) -> Result<Self> {
        let bytes = files::read(path, manifest::FILE)?;
        let manifest = Manifest::from_bytes(&bytes, path)?;
        let lineage = manifest.lineage.clone().unwrap_or_else(|| {
            let id = format!("{:016x}", marks::fingerprint(&bytes));
            Lineage { run: id.clone(), id, ..Lineage::default() }
        });
        Ok(Self { path: path.into(), manifest, number, lineage })
    }

    fn names(&self) -> impl Iterator<Item = &str> {
        self.manifest.names.iter().map(|it| &*it.name)
    }

    fn has(&self, name: &str) -> bool {
        self.manifest.names.binary_search_by(|it| (*it.name).cmp(name)).is_ok()
    }

    fn is_under(&self, prefix: &str) -> bool {
        self.names().all(|name| name.starts_with(prefix))
    }

    fn is_of_version_1(&self) -> bool {
        self.manifest.lineage.is_none()
    }

    fn is_of_run_of(&self, employer: &Worker, marks: &FxHashSet<Mark>) -> bool {
        let run = &self.lineage.run;
        *run == employer.cluster().to_string() || marks.contains(&Mark::continues(run))
    }

    /// What a cluster has if it loaded an ancestor. A manifest lists only those that were still there.
    fn marks_of_ancestors(&self) -> impl Iterator<Item = Mark> {
        let ancestors = self.lineage.supersedes.iter().filter(|it| it.is_ancestor);
        ancestors.filter_map(|it| it.id.as_deref().map(Mark::loaded))
    }

    /// Whether each file is there, at its full length.
    fn has_its_files(&self) -> bool {
        let has = |file: &str, nbytes: u64| {
            note_step();
            self.path.join(file).symlink_metadata().is_ok_and(|it| it.len() == nbytes)
        };
        let mut stored = self.manifest.values.iter().map(|it| &it.stored);
        has(manifest::OBJECTS_FILE, self.manifest.names.iter().map(|it| it.nbytes as u64).sum())
            && stored.all(|it| has(&it.file, it.nbytes.saturating_add(it.offset.into())))
    }

    fn superseded(&self, prefix: &str, is_ancestor: bool) -> Superseded {
        let id = Some(self.lineage.id.clone());
        Superseded { number: self.number, id, prefix: prefix.into(), is_ancestor }
    }

    /// What these later saves say of it.
    fn verdicts<'a>(&self, later: impl IntoIterator<Item = &'a Self>) -> Vec<&'a Superseded> {
        let all = later.into_iter().flat_map(|it| &it.lineage.supersedes);
        all.filter(|it| it.id.as_ref() == Some(&self.lineage.id)).collect()
    }

    /// Two branches of a run are never mixed, nor two runs that have a name in common. Nor is version 1
    /// with anything before it, since it does not say whether a name that it lacks was removed.
    fn follow(&mut self, earlier: &Self) {
        let is_in_its_prefix = |it: &str| it.starts_with(&earlier.lineage.prefix);
        if self.is_of_version_1()
            || self.lineage.run == earlier.lineage.run
                && (is_in_its_prefix(&self.lineage.prefix) || self.names().any(is_in_its_prefix))
            || earlier.names().any(|name| self.has(name))
        {
            let is_ancestor = self.is_of_version_1() && earlier.names().all(|name| self.has(name));
            self.lineage.supersedes.insert(earlier.superseded(&self.lineage.prefix, is_ancestor));
        }
    }
}

/// A directory's saves.
#[derive(Default)]
pub(super) struct Family {
    /// The newest is last.
    saves: Vec<Found>,
    unreadable: Vec<(u64, PathBuf, Error)>,
}

/// What a load takes.
#[derive(Default)]
pub(super) struct Selection<'a> {
    /// The newest is first. Each is with whether each of its names is taken.
    pub parts: Vec<(&'a Found, Vec<bool>)>,
    /// To be remembered once they are published.
    pub marks: Vec<Mark>,
    pub remarks: Vec<String>,
}

/// What a new save is to the others.
#[derive(Default)]
pub(super) struct Succession {
    pub lineage: Lineage,
    /// Another cluster's save of these names, which must stay the newest.
    pub rival: Option<PathBuf>,
    /// Those that it replaces, and that are needed until it is whole.
    pub parents: Vec<PathBuf>,
    /// Those that it replaces, and that others have replaced already.
    pub grandparents: Vec<PathBuf>,
    pub has_parent_with_names: bool,
    pub remarks: Vec<String>,
}

impl Family {
    pub fn read(saves: &[(u64, PathBuf)]) -> Self {
        let mut family = Self::default();
        for (number, path) in saves {
            match Found::read(*number, path) {
                Ok(mut save) => {
                    family.saves.iter().for_each(|earlier| save.follow(earlier));
                    family.saves.push(save);
                }
                Err(why) => family.unreadable.push((*number, path.clone(), why)),
            }
        }
        family
    }

    pub fn may_have_names(&self) -> bool {
        !self.unreadable.is_empty() || self.saves.iter().any(|it| !it.manifest.names.is_empty())
    }

    /// What says that the cluster has found the directory as it is now.
    pub fn visit(&self, directory: &Path) -> Vec<Mark> {
        let seen = self.saves.iter().map(|it| Mark::seen(&it.lineage.id));
        seen.chain([Mark::visited(directory)]).collect()
    }

    /// Those that this cluster has made, and that a save of this prefix replaces.
    pub fn made_by(&self, employer: &Worker, prefix: &str) -> Vec<PathBuf> {
        let cluster = employer.cluster().to_string();
        let own = self.saves.iter().filter(|it| it.lineage.cluster == cluster);
        own.filter(|it| it.is_under(prefix)).map(|it| it.path.clone()).collect()
    }

    /// The names that a load would give, unless it is plain without reading the values that it would fail.
    pub fn loadable_names(&self) -> Option<FxHashSet<&str>> {
        let parts = self.select().ok()?.parts;
        let names = parts.iter().flat_map(|&(save, ref taken)| save.names().zip(taken));
        let taken = names.filter_map(|(name, is_taken)| is_taken.then_some(name));
        parts.iter().all(|(save, _)| save.has_its_files()).then(|| taken.collect())
    }

    /// Whether a later save takes the place of all of this unreadable one.
    fn can_do_without(&self, number: u64) -> bool {
        let is_this = |it: &Superseded| it.number == number && it.prefix.is_empty();
        let mut later = self.saves.iter().filter(|it| it.number > number);
        later.any(|it| it.is_of_version_1() || it.lineage.supersedes.iter().any(is_this))
    }

    /// Each name from the newest save that has it, unless that has been superseded.
    pub fn select(&self) -> Result<Selection<'_>> {
        let mut chosen = Selection::default();
        for (number, _, why) in &self.unreadable {
            if !self.can_do_without(*number) {
                return Err(why.clone());
            }
            chosen.remarks.push(format!("an earlier save is left out, since {why}"));
        }
        for (at, save) in self.saves.iter().enumerate().rev() {
            let (verdicts, path) = (save.verdicts(&self.saves[at + 1..]), save.path.display());
            let about = |name| verdicts.iter().filter(move |it| str::starts_with(name, &it.prefix));
            let is_newer = |name: &str| chosen.parts.iter().any(|(it, _)| it.has(name));
            let taken = Vec::from_iter(save.names().map(|name| about(name).next().is_none()));
            let is_passed_over = !chosen.parts.is_empty() && !taken.contains(&true);
            let is_left_out = |(name, is_taken): &(_, &bool)| {
                !(**is_taken
                    || about(*name).any(|it| it.is_ancestor)
                    || is_passed_over && is_newer(name))
            };
            let left_out = Vec::from_iter(save.names().zip(&taken).filter(is_left_out));
            if let Some((name, _)) = left_out.first() {
                chosen.remarks.push(format!(
                    "{} of the names in {path} are NOT loaded, such as {name:?}, since a newer save \
                     that may be of another run takes its place; load that path itself, or remove it",
                    left_out.len()
                ));
            }
            if is_passed_over {
                continue;
            }
            let is_mixed_in = |(name, is_taken): &(&str, &bool)| {
                **is_taken && chosen.parts.iter().any(|it| name.starts_with(&it.0.lineage.prefix))
            };
            if let Some((name, _)) = save.names().zip(&taken).find(is_mixed_in) {
                let remark =
                    format!("also loading {path}, of another run, with names such as {name:?}");
                chosen.remarks.push(remark);
            }
            chosen.marks.push(Mark::continues(&save.lineage.run));
            let Lineage { id, prefix, .. } = &save.lineage;
            if left_out.is_empty() {
                chosen.marks.extend([Mark::loaded(id), Mark::had(&save.path, prefix)]);
            } else {
                chosen.marks.push(Mark::loaded_in_part(id));
            }
            chosen.parts.push((save, taken));
        }
        Ok(chosen)
    }

    /// What the cluster remembers of these saves. If it has never been here, it has now.
    pub fn recall(
        &self,
        employer: &Worker,
        directory: &Path,
        prefix: &str,
    ) -> Result<FxHashSet<Mark>> {
        let visited = Mark::visited(directory);
        let of_save = |Found { lineage: it, .. }: &Found| {
            [
                Mark::seen(&it.id),
                Mark::loaded(&it.id),
                Mark::loaded_in_part(&it.id),
                Mark::continues(&it.run),
            ]
        };
        let mut asked = FxHashSet::from_iter(self.saves.iter().flat_map(of_save).chain([visited]));
        asked.extend(self.saves.iter().flat_map(Found::marks_of_ancestors));
        asked.extend(self.unreadable.iter().map(|(_, path, _)| Mark::had(path, prefix)));
        let mut marks = marks::recall(employer, &Vec::from_iter(asked))?;
        if !marks.contains(&visited) {
            // It may have loaded a copy, so what descends from that is still a rival.
            let is_later = |save: &Found| save.marks_of_ancestors().any(|it| marks.contains(&it));
            let others = self.saves.iter().filter(|it| !is_later(it));
            let visit =
                Vec::from_iter(others.map(|it| Mark::seen(&it.lineage.id)).chain([visited]));
            marks::remember(employer, &visit)?;
            marks.extend(visit);
        }
        Ok(marks)
    }

    /// For a new save of these names.
    pub fn succession(
        &self,
        employer: &Worker,
        marks: &FxHashSet<Mark>,
        prefix: &str,
        names: &[&str],
    ) -> Succession {
        let cluster = employer.cluster().to_string();
        let (mut next, mut ancestors, mut run) = (Succession::default(), Vec::new(), None);
        let (mut supersedes, mut unrelated) = (Vec::new(), Vec::new());
        for save @ Found { lineage, path, .. } in self.saves.iter().rev() {
            let mut verdicts = save.verdicts(ancestors.iter().copied());
            verdicts.retain(|it| it.is_ancestor);
            let is_replaced = !verdicts.is_empty()
                && save.names().all(|name| verdicts.iter().any(|it| name.starts_with(&it.prefix)));
            let is_touched = save.names().any(|name| name.starts_with(prefix));
            if !(is_replaced
                || lineage.cluster == cluster
                || marks.contains(&Mark::loaded(&lineage.id)))
            {
                let overlaps = is_touched
                    || lineage.prefix.starts_with(prefix)
                        && names.iter().any(|it| it.starts_with(&lineage.prefix));
                if (save.is_of_run_of(employer, marks) && overlaps
                    || names.iter().any(|name| save.has(name)))
                    && !marks.contains(&Mark::seen(&lineage.id))
                {
                    next.rival.get_or_insert_with(|| path.clone());
                }
                if is_touched && marks.contains(&Mark::loaded_in_part(&lineage.id)) {
                    supersedes.push(save.superseded(prefix, false));
                }
                unrelated.extend(is_touched.then_some(path));
                continue;
            }
            ancestors.push(save);
            if is_touched || save.is_under(prefix) {
                run.get_or_insert_with(|| lineage.run.clone());
                supersedes.push(save.superseded(prefix, true));
            }
            if save.is_under(prefix) {
                // What it keeps from being loaded must not come back when it goes.
                supersedes.extend(lineage.supersedes.iter().cloned());
                next.has_parent_with_names |= is_touched && !is_replaced;
                if is_replaced { &mut next.grandparents } else { &mut next.parents }
                    .push(path.clone());
            }
        }
        supersedes
            .retain(|old| self.saves.iter().any(|it| old.id.as_ref() == Some(&it.lineage.id)));
        for &(number, ref path, ref why) in &self.unreadable {
            let is_replaced =
                self.can_do_without(number) || marks.contains(&Mark::had(path, prefix));
            supersedes.push(Superseded {
                number,
                id: None,
                prefix: if is_replaced { "" } else { prefix }.into(),
                is_ancestor: false,
            });
            next.remarks.push(format!("an earlier save stays, since {why}"));
        }
        if let Some(newest) = unrelated.first().filter(|_| next.rival.is_none()) {
            next.remarks.push(format!(
                "saves that this cluster did not load or make stay: {}, of which {} is the newest; \
                 remove those that you don't need",
                unrelated.len(),
                newest.display()
            ));
        }
        let (run, supersedes) = (run.unwrap_or(cluster.clone()), supersedes.into_iter().collect());
        next.lineage = Lineage { id: random_id(), cluster, run, prefix: prefix.into(), supersedes };
        next
    }
}
