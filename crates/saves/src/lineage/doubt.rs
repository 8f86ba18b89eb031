//! Saves that may be outdated, or may be the only copy of their names. Nothing on the disk says which.
//!
//! Invariant: such a save is neither removed nor left out of a load. The load is refused instead.

use std::{collections::BTreeSet, path::Path};

use moorings_client::{Error, layers::refused};
use rustc_hash::FxHashSet;

use super::{Family, Found, Lineage, Selection, history::History};

impl Family {
    /// Those of which the load would lack a name, each with one such.
    pub fn in_doubt<'a>(&'a self, selection: &Selection) -> Vec<(&'a Found, &'a str)> {
        let loaded = FxHashSet::from_iter(selection.names().map(|(_, name)| name));
        let lacking = |(at, save): (usize, &'a Found)| {
            // The newest that either doubts it, or has had the name and done without it.
            let is_doubted = |name: &str| {
                let mut later = self.saves[at + 1..].iter().rev().map(|it| &it.lineage);
                let has_a_say = |it: &&Lineage| {
                    save.is_inherited(name, &it.history)
                        || it.doubts(save) && save.is_covered(name, &it.history)
                };
                later.find(has_a_say).is_some_and(|it| it.doubts(save))
            };
            Some((save, save.names().find(|it| !loaded.contains(it) && is_doubted(it))?))
        };
        self.saves.iter().enumerate().filter_map(lacking).collect()
    }

    /// For a manifest that has no list. A save that it replaces is here only if it was spared, was kept
    /// as a job's previous one, or could not be removed.
    pub fn seemingly_doubted_by(&self, later: &Found) -> BTreeSet<(String, u64)> {
        let (lineage, names) = (&later.lineage, Vec::from_iter(later.names()));
        let is_outdated_here = |save: &Found, name: &str| {
            let mut own = self.saves.iter().filter(|it| it.lineage.cluster == save.lineage.cluster);
            own.any(|it| it.number > save.number && save.is_inherited(name, &it.lineage.history))
        };
        let is_doubted = |save: &&Found| {
            save.may_be_apart_from(lineage, &names)
                || save.lineage.cluster != lineage.cluster
                    && lineage.replaces(save)
                    && save.names().any(|name| {
                        !later.has(name)
                            && save.is_overtaken(name, &lineage.history)
                            && !is_outdated_here(save, name)
                    })
        };
        self.saves.iter().filter(is_doubted).map(Found::id).collect()
    }
}

impl Found {
    /// Version 1 gives neither its prefix nor its ancestors. So a name that a later save lacks may have
    /// been removed, or never have been its business, unless all of that one's names begin as it does.
    pub fn may_be_apart_from(&self, later: &Lineage, names: &[&str]) -> bool {
        let start = names.first().zip(names.last()).map(|(first, last)| {
            let same = first.bytes().zip(last.bytes()).take_while(|(a, b)| a == b).count();
            &first.as_bytes()[..same]
        });
        self.is_of_version_1()
            && self.names().any(|name| {
                self.is_covered(name, &later.history)
                    && !self.is_inherited(name, &later.history)
                    && !start.is_some_and(|it| name.as_bytes().starts_with(it))
            })
    }

    /// Whether the history descends from a later save of this name by the same maker. If not, it has
    /// the name from somebody who loaded this very save.
    pub fn is_overtaken(&self, name: &str, by: &History) -> bool {
        let Lineage { cluster, time_us, .. } = &self.lineage;
        by.ancestors.prefixes(cluster, time_us.saturating_add(1)).any(|it| name.starts_with(it))
    }
}

pub(crate) fn refusal(directory: &Path, doubts: &[(&Found, &str)], selection: &Selection) -> Error {
    let doubtful =
        doubts.iter().map(|(save, name)| format!("{} (with {name:?})", save.path.display()));
    let parts = selection.parts.iter().rev().map(|(save, _)| save.path.display().to_string());
    let is_needed = |save: &Found| selection.parts.iter().any(|it| it.0.number == save.number);
    let other_way = match doubts.iter().any(|(save, _)| is_needed(save)) {
        true => "Remove none yet, since other names are needed from them",
        false => "Or, if they are outdated, just remove them",
    };
    refused(format!(
        "nothing is loaded from {}, since nothing says whether names in these saves are outdated: \
         {}. The other names are in {}. Load each save by its own path, the oldest first, \
         unpublish what is outdated, and save again. {other_way}",
        directory.display(),
        Vec::from_iter(doubtful).join(", "),
        Vec::from_iter(parts).join(", ")
    ))
}
