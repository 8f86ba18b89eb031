//! How saves are related: which a load takes, and which a new one replaces. `docs/internals/save-format.md` has
//! the rules.
//!
//! Nothing in this folder touches a disk, the log or a clock. [`crate::records`] brings it what those have.
//!
//! | module | is about |
//! | --- | --- |
//! | this one | two saves |
//! | `history` | what one save, or one cluster, comes from |
//! | `family`, `doubt` | all the saves of a directory |
//! | `memory`, `mark` | what a cluster has seen of them |

pub(crate) mod doubt;
mod family;
mod history;
mod mark;
pub(crate) mod memory;

use std::{collections::BTreeSet, path::PathBuf};

use moorings_client::Error;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::history::{History, narrower};
pub(crate) use self::{
    family::{Family, Selection, Succession, Unreadable},
    mark::{Folder, Mark, fingerprint},
    memory::Memory,
};
use crate::manifest::{AnyLineage, Manifest};

/// Where a save comes from. It is part of the stored format, as [`History`] is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The one that made it.
    pub cluster: String,
    /// Since 1970, and later than that of the cluster's save before, unless no name has changed.
    pub time_us: u64,
    /// When it was really made, if it keeps an earlier save's time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repeated_us: Option<u64>,
    pub prefix: String,
    /// A fingerprint of where it was made.
    pub directory: String,
    /// The numbers of the saves there of which a load then needed nothing.
    pub unneeded: BTreeSet<u64>,
    /// The cluster and time of each save there that it leaves [in doubt](doubt). Early ones have no list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubted: Option<BTreeSet<(String, u64)>>,
    #[serde(flatten)]
    pub history: History,
}

impl Lineage {
    /// A salvage may lack names, so it descends from nothing. But it is a later state of all that its cluster
    /// had loaded or saved, by these marks, so it passes over those. No cluster remembers it.
    pub fn of_salvage<'a>(
        (cluster, time_us): (String, u64),
        directory: String,
        names: impl Iterator<Item = &'a str>,
        marks: &FxHashMap<Mark, u64>,
    ) -> Self {
        let mut history = History { names: names.map(Into::into).collect(), ..History::default() };
        history.ancestors.raise(&cluster, "", time_us);
        history.pass_over(&memory::history_in(marks), "");
        history.shorten(|_| true);
        Self { cluster, time_us, directory, history, doubted: Some([].into()), ..Self::default() }
    }

    pub fn doubts(&self, save: &Found) -> bool {
        let id = (&save.lineage.cluster, &save.lineage.time_us);
        self.doubted.iter().flatten().any(|(cluster, time_us)| (cluster, time_us) == id)
    }

    /// Whether it and a save that it knows nothing of hold two states of one thing, and must not be mixed.
    pub fn clashes_with(&self, other: &Found, has: impl Fn(&str) -> bool) -> bool {
        let (ours, theirs) = (&self.history, &other.lineage.history);
        let is_unknown = |name: &str| !other.is_covered(name, ours);
        narrower(&self.prefix, &other.lineage.prefix).is_some_and(is_unknown)
            && (other.names().any(|name| has(name) && is_unknown(name))
                || ours.is_related_to(theirs)
                    && ours.names_in_common(theirs).any(|name| is_unknown(name)))
    }

    /// Whether both have had names, though perhaps not the same, under a prefix that they share.
    pub fn overlaps(&self, other: &Found) -> bool {
        narrower(&self.prefix, &other.lineage.prefix).is_some_and(|shared| {
            [&self.history, &other.lineage.history].iter().all(|it| {
                it.names_under(shared).any(|name| !other.is_covered(&name, &self.history))
            })
        })
    }

    /// Whether it descends from all of the other, and keeps out of a load all that the other does.
    pub fn replaces(&self, other: &Found) -> bool {
        let Self { prefix, history, .. } = &other.lineage;
        let is_inherited = |name: &str| other.is_inherited(name, &self.history);
        narrower(prefix, &self.prefix).is_some_and(is_inherited)
            && other.names().all(is_inherited)
            && (prefix.starts_with(&self.prefix)
                || history.passed_over.is_empty()
                    && history.names.iter().all(|it| it.starts_with(&self.prefix)))
    }
}

/// One save, as it is on the disk.
pub(crate) struct Found {
    pub number: u64,
    pub path: PathBuf,
    pub folder: Option<Folder>,
    /// Only its outline, if there is `damage`.
    pub manifest: Manifest,
    pub damage: Option<Error>,
    /// In the terms of the newest version.
    pub lineage: Lineage,
}

impl Found {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.manifest.names.iter().map(|it| &*it.name)
    }

    pub fn id(&self) -> (String, u64) {
        (self.lineage.cluster.clone(), self.lineage.time_us)
    }

    pub fn is_of_version_1(&self) -> bool {
        self.manifest.lineage.is_none()
    }

    pub fn has(&self, name: &str) -> bool {
        self.manifest.names.binary_search_by(|it| (*it.name).cmp(name)).is_ok()
    }

    pub fn is_covered(&self, name: &str, by: &History) -> bool {
        by.covers(&self.lineage.cluster, self.lineage.time_us, name)
    }

    pub fn is_inherited(&self, name: &str, by: &History) -> bool {
        by.descends(&self.lineage.cluster, self.lineage.time_us, name)
    }

    pub fn does_without(&self, number: u64) -> bool {
        number < self.number && (self.is_of_version_1() || self.lineage.unneeded.contains(&number))
    }

    /// Adds what its manifest can't say of an earlier save: it is of an old version, or was copied here.
    pub fn follow(&mut self, earlier: &Self) {
        let is_in_its_prefix = |it: &str| it.starts_with(&earlier.lineage.prefix);
        let hides_it = match (&self.manifest.lineage, &earlier.manifest.lineage) {
            (None, None) if earlier.names().all(|name| self.has(name)) => {
                return self.lineage.history.inherit(&earlier.lineage.history, "");
            }
            // Version 1 does not say whether a name that it lacks was removed.
            (None, _) => true,
            (Some(AnyLineage::Version2(later)), Some(AnyLineage::Version2(it))) => {
                later.run == it.run
                    && (is_in_its_prefix(&later.prefix) || self.names().any(is_in_its_prefix))
            }
            _ => false,
        };
        if hides_it || self.lineage.clashes_with(earlier, |name| self.has(name)) {
            self.lineage.history.pass_over(&earlier.lineage.history, &self.lineage.prefix);
        }
    }
}

/// A save of an old version counts as the only one of a cluster of its own.
pub(crate) fn lineage_of(manifest: &Manifest, bytes: &[u8]) -> Lineage {
    let mut lineage = Lineage::default();
    match &manifest.lineage {
        Some(AnyLineage::Version3(stated)) => return stated.clone(),
        Some(AnyLineage::Version2(stated)) => {
            (lineage.cluster, lineage.prefix) = (stated.id.clone(), stated.prefix.clone());
            let History { ancestors, passed_over, .. } = &mut lineage.history;
            for old in &stated.supersedes {
                let times = if old.is_ancestor { &mut *ancestors } else { &mut *passed_over };
                old.id.iter().for_each(|id| times.raise(id, &old.prefix, 0));
                lineage.unneeded.extend(old.prefix.is_empty().then_some(old.number));
            }
        }
        None => lineage.cluster = fingerprint(bytes),
    }
    lineage.history.ancestors.raise(&lineage.cluster, &lineage.prefix, 0);
    lineage.history.names.extend(manifest.names.iter().map(|it| it.name.clone()));
    lineage.history.shorten(|_| true);
    lineage
}
