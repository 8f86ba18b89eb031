//! What a cluster remembers of its saves and loads, as [`Mark`]s in its log.
//!
//! A directory is given here by its fingerprint.

use std::path::Path;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Family, Folder, Found, Lineage, Mark, Selection, history::History, mark::Fact};

/// Each with the number that it is to have at least.
pub(crate) type Marks = Vec<(Mark, u64)>;

/// What bears on one save.
pub(crate) struct Memory {
    /// The new save's, but for the save itself and for what it does to the directory's saves.
    pub lineage: Lineage,
    /// The numbers of the unreadable saves that the cluster made or loaded, and that are under the prefix.
    pub had: Vec<u64>,
    /// The clusters whose saves in this directory it has loaded or made, if only as copies.
    sources: Vec<String>,
    marks: FxHashMap<Mark, u64>,
}

impl Memory {
    /// The marks that [`Self::new`] needs, beside every [`Fact`].
    pub fn questions(family: &Family, directory: &str, prefix: &str) -> Vec<Mark> {
        let mut asked = vec![Mark::Visited { directory: directory.into() }, Mark::Began];
        for place in [directory, &part_of(directory, prefix)] {
            asked.extend(family.saves.iter().map(|it| seen(it, place)));
            asked.extend(seen_unread(family, place));
        }
        let folders = family.unreadable.iter().filter_map(|it| it.folder);
        asked.extend(folders.flat_map(|it| [it.had(prefix), it.had("")]));
        asked
    }

    /// If the cluster has never been to the directory, it has now, and must set the marks that come with this.
    pub fn new(
        family: &Family,
        (cluster, now_us): (String, u64),
        (directory, prefix): (String, &str),
        marks: FxHashMap<Mark, u64>,
    ) -> (Self, Marks) {
        let visited = Mark::Visited { directory: directory.clone() };
        let whole = history_in(&marks);
        let sources = Vec::from_iter(marks.keys().filter_map(|mark| match mark {
            Mark::History(Fact::Source { cluster, directory: it }) if *it == directory => {
                Some(cluster.clone())
            }
            _ => None,
        }));
        // The hosts' clocks may differ, and a recovery may have lost marks.
        let on_disk = family.saves.iter().flat_map(|it| it.lineage.history.ancestors.iter());
        let own = whole.ancestors.iter().chain(on_disk).filter(|it| it.0 == cluster);
        let time_us = own.map(|it| it.2.saturating_add(1)).fold(now_us, u64::max);
        let mut history = History::default();
        history.inherit(&whole, prefix);

        let is_had = |folder: Folder| marks.contains_key(&folder.had(prefix));
        let had = family.unreadable.iter().filter(|it| it.folder.is_some_and(is_had));
        let (had, prefix) = (had.map(|it| it.number).collect(), prefix.into());
        let lineage =
            Lineage { cluster, time_us, prefix, directory, history, ..Lineage::default() };
        let (mut memory, mut visit) = (Self { lineage, had, sources, marks }, Vec::new());
        if !memory.marks.contains_key(&visited) {
            let directory = &memory.lineage.directory;
            let old = family.saves.iter().filter(|it| !memory.may_have_overtaken(it, &whole));
            let unread = seen_unread(family, directory).filter(|_| memory.sources.is_empty());
            let old = old.flat_map(|it| sighting(it, directory)).chain(unread);
            visit.extend(old.chain([visited]).map(|it| (it, 0)));
            memory.marks.extend(visit.clone());
        }
        (memory, visit)
    }

    /// A save of the very same editions as the one before keeps its time, as a copy would. So a job
    /// that loads a save also descends from its twin in an archive. `same_us` is the time of such a one.
    pub fn date(&mut self, same_us: Option<u64>) {
        let Lineage { cluster, prefix, time_us, repeated_us, history, .. } = &mut self.lineage;
        if let Some(then) = same_us
            && history.ancestors.prefixes(cluster, then + 1).next().is_none()
        {
            *repeated_us = Some(std::mem::replace(time_us, then));
        }
        history.ancestors.raise(cluster, prefix, *time_us);
    }

    /// The cluster may have loaded a copy of this directory, or this may be its run's second one.
    fn may_have_overtaken(&self, save: &Found, whole: &History) -> bool {
        let made_us = save.lineage.repeated_us.unwrap_or(save.lineage.time_us);
        self.is_of_its_run_here(save)
            || whole.is_related_to(&save.lineage.history)
                && self.marks.get(&Mark::Began).is_some_and(|it| *it < made_us)
    }

    /// Whether the cluster descends from it only through a later save that its maker put elsewhere.
    /// That may have been of quite other things, and nobody may ever have loaded this one.
    pub fn has_only_heard_of(&self, save: &Found) -> bool {
        let Lineage { cluster, time_us, .. } = &save.lineage;
        *cluster != self.lineage.cluster
            && !self.sources.contains(cluster)
            && self.lineage.history.comes_from_after(cluster, *time_us)
    }

    /// Whether it and the cluster both come from a save of this directory.
    pub fn is_of_its_run_here(&self, save: &Found) -> bool {
        self.sources.iter().any(|cluster| save.lineage.history.comes_from(cluster))
    }

    /// One that can't be read, and that another cluster has made since this one looked. It may have any name.
    pub fn unreadable_rival<'a>(&self, family: &'a Family) -> Option<&'a Path> {
        let is_seen =
            |number| self.has_sighting(|directory| Mark::SeenUnread { directory, number });
        let unseen = family.unreadable.iter().filter(|it| !is_seen(it.number));
        let mut unseen = unseen.filter(|it| !family.does_without(it.number));
        let is_foreign = |folder: Folder| !self.marks.contains_key(&folder.had(""));
        unseen.find(|it| it.folder.is_some_and(is_foreign)).map(|it| &*it.path)
    }

    pub fn has_seen(&self, save: &Found) -> bool {
        self.has_sighting(|directory| seen(save, &directory))
    }

    fn has_sighting(&self, mark: impl Fn(String) -> Mark) -> bool {
        let Lineage { directory, prefix, .. } = &self.lineage;
        ["", prefix].iter().any(|it| self.marks.contains_key(&mark(part_of(directory, it))))
    }
}

/// All that the cluster comes from.
pub(super) fn history_in(marks: &FxHashMap<Mark, u64>) -> History {
    let mut whole = History::default();
    for (mark, &time_us) in marks {
        match mark {
            Mark::History(Fact::Ancestor { cluster, prefix }) => {
                whole.ancestors.raise(cluster, prefix, time_us);
            }
            Mark::History(Fact::PassedOver { cluster, prefix }) => {
                whole.passed_over.raise(cluster, prefix, time_us);
            }
            Mark::History(Fact::Name(name)) => _ = whole.names.insert(name.clone()),
            _ => {}
        }
    }
    whole
}

/// What says that the cluster has found the directory as it is now.
pub(crate) fn visit(family: &Family, directory: &str) -> Marks {
    let visited = Mark::Visited { directory: directory.into() };
    family
        .saves
        .iter()
        .flat_map(|it| sighting(it, directory))
        .chain(seen_unread(family, directory))
        .chain([visited])
        .map(|it| (it, 0))
        .collect()
}

/// What the cluster has seen by loading one save by its path. `before` is its memory of all names until then.
///
/// Whoever picks a save passes over the other states of its names on purpose. That says nothing of
/// other prefixes, or of names that the cluster has from elsewhere. But a cluster goes on from its own
/// `aside-N` whatever it has published since, unless it has also loaded or saved other names.
pub(crate) fn visit_for(
    picked: &Found,
    is_aside: bool,
    others: &Family,
    before: Memory,
    published: impl Iterator<Item = String>,
) -> Marks {
    let Lineage { prefix, history, .. } = &picked.lineage;
    let Lineage { cluster, directory, history: mut kept, .. } = before.lineage;
    let common = FxHashSet::from_iter(history.names_in_common(&kept));
    let goes_on = is_aside
        && picked.lineage.cluster == cluster
        && kept.names_under(prefix).all(|it| common.contains(&it));
    kept.names.retain(|it| !history.names.contains(it));
    kept.names.extend(published.filter(|it| !picked.has(it)));
    kept.names = kept.names_under(prefix).collect();

    let is_another_state = |other: &&Found| {
        let Lineage { prefix, history: theirs, .. } = &other.lineage;
        let is_of_its_names = history.names_in_common(theirs).next().is_some()
            || history.is_related_to(theirs) && history.names_under(prefix).next().is_some();
        goes_on && is_of_its_names
            || (is_aside || is_of_its_names) && kept.names_in_common(theirs).next().is_none()
    };
    let part = part_of(&directory, prefix);
    let read = others.saves.iter().filter(is_another_state).flat_map(|it| {
        let is_within = it.lineage.history.names.iter().all(|name| name.starts_with(prefix));
        sighting(it, if is_within { &directory } else { &part })
    });
    let unread = seen_unread(others, &part).filter(|_| goes_on || kept.names.is_empty());
    read.chain(unread).map(|it| (it, 0)).collect()
}

/// Stands for the directory in a sighting that counts only for saves of this prefix.
fn part_of(directory: &str, prefix: &str) -> String {
    format!("{directory}{prefix}")
}

/// What the cluster knows once it has loaded these, beside their history.
pub(crate) fn of_load(loaded: &Selection, directory: &str) -> Marks {
    loaded.parts.iter().flat_map(|(it, _)| of_save(&it.lineage, it.folder, directory)).collect()
}

/// The same for one save, which it has loaded or made.
pub(crate) fn of_save(lineage: &Lineage, folder: Option<Folder>, directory: &str) -> Marks {
    let source = |it: &str| Fact::Source { cluster: lineage.cluster.clone(), directory: it.into() };
    let sources = [directory, &lineage.directory].map(source).map(Mark::History);
    let had = folder.into_iter().flat_map(|it| [it.had(""), it.had(&lineage.prefix)]);
    had.chain(sources).map(|it| (it, 0)).collect()
}

/// In the order in which they must be set.
pub(crate) fn of_history(history: &History) -> impl Iterator<Item = (Mark, u64)> {
    // Ancestors are last, since only they give a right to remove anything.
    let mut facts = Vec::from_iter(history.names.iter().map(|it| (Fact::Name(it.clone()), 0)));
    for (cluster, prefix, time_us) in history.passed_over.iter() {
        facts.push((Fact::PassedOver { cluster: cluster.into(), prefix: prefix.into() }, time_us));
    }
    for (cluster, prefix, time_us) in history.ancestors.iter() {
        facts.push((Fact::Ancestor { cluster: cluster.into(), prefix: prefix.into() }, time_us));
    }
    facts.into_iter().map(|(fact, number)| (Mark::History(fact), number))
}

fn seen(save: &Found, directory: &str) -> Mark {
    let Lineage { cluster, time_us, .. } = &save.lineage;
    Mark::Seen { directory: directory.into(), cluster: cluster.clone(), time_us: *time_us }
}

/// By its number too, since it may lose its files later.
fn sighting(save: &Found, directory: &str) -> [Mark; 2] {
    [seen(save, directory), Mark::SeenUnread { directory: directory.into(), number: save.number }]
}

fn seen_unread(family: &Family, directory: &str) -> impl Iterator<Item = Mark> {
    family
        .unreadable
        .iter()
        .map(move |it| Mark::SeenUnread { directory: directory.into(), number: it.number })
}
