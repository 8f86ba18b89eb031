//! Checks the log's invariants against everything that any host is given.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use moorings_protocol::{
    ClusterId,
    table::{Entry, Loss, Table, roster::Change},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// Two nodes have different entries, or tables, at one index of one generation.
    Disagreement,
    /// A host was given an entry that does not follow its last.
    Gap,
    /// A read ended without an entry that some node had applied before it began.
    StaleRead,
    SharedVoterId,
    TwoClusters,
    /// A generation has a further child that is not in doubt, or while a node of an earlier one lives.
    Split,
    /// A recovery that called itself whole lacks an entry that some node has applied.
    LostEntry,
    /// A node halted for an entry that it could not apply.
    BadEntry,
}

#[derive(Default)]
pub struct Judge {
    pub violation: Option<Violation>,
    pub allows_other_clusters: bool,
    /// An operator has forced recoveries without nodes that still run.
    pub allows_splits: bool,
    cluster: Option<ClusterId>,
    entries: BTreeMap<(u64, u64), Arc<Entry>>,
    tables: BTreeMap<(u64, u64), u64>,
    /// The last entry of each generation that any node has applied.
    latest: BTreeMap<u64, u64>,
    children: BTreeMap<u64, BTreeSet<u64>>,
    /// The generations that have a younger sibling.
    superseded: BTreeSet<u64>,
    /// Where each generation ended, if a whole recovery ended it.
    ends: BTreeMap<u64, u64>,
    voters: BTreeMap<(u64, u64), u64>,
}

impl Judge {
    pub fn require(&mut self, holds: bool, violation: Violation) {
        let holds = holds
            || self.allows_splits && matches!(violation, Violation::Split | Violation::LostEntry);
        self.violation = self.violation.or((!holds).then_some(violation));
    }

    pub fn latest(&self, generation: u64) -> u64 {
        self.latest.get(&generation).copied().unwrap_or(0)
    }

    /// `table` is the host's, before the entry.
    pub fn on_entry(&mut self, table: &Table, index: u64, entry: &Arc<Entry>) {
        self.require(index == table.index + 1, Violation::Gap);
        let generation = generation_of(table);
        match &**entry {
            Entry::Recovered { loss, .. } => {
                self.ends.extend((*loss == Loss::Nothing).then_some((generation, index - 1)));
            }
            Entry::Roster(Change::Begin { generation: child, .. }) => {
                let children = self.children.entry(generation).or_default();
                if children.insert(child.id) && children.len() > 1 {
                    self.superseded.extend(children.iter().filter(|id| **id != child.id));
                    self.require(table.is_in_doubt, Violation::Split);
                }
            }
            _ => {
                let is_same =
                    self.entries.entry((generation, index)).or_insert(entry.clone()) == entry;
                self.require(is_same, Violation::Disagreement);
                let latest = self.latest.entry(generation).or_default();
                *latest = index.max(*latest);
            }
        }
        let is_kept = self.ends.get(&generation).is_none_or(|end| self.latest(generation) <= *end);
        self.require(is_kept, Violation::LostEntry);
    }

    pub fn on_table(&mut self, table: &Table) {
        let cluster = *self.cluster.get_or_insert(table.view.cluster);
        self.require(
            cluster == table.view.cluster || self.allows_other_clusters,
            Violation::TwoClusters,
        );
        let mut hasher = DefaultHasher::new();
        table.hash(&mut hasher);
        let first =
            *self.tables.entry((generation_of(table), table.index)).or_insert(hasher.finish());
        self.require(first == hasher.finish(), Violation::Disagreement);
    }

    /// Every process has been killed, so the next cluster is the only one.
    pub fn forget_cluster(&mut self) {
        self.cluster = None;
    }

    pub fn has_siblings(&self) -> bool {
        !self.superseded.is_empty()
    }

    /// The table of a process that has not been killed.
    pub fn on_living(&mut self, table: &Table) {
        let mut line = table.roster.generations.iter();
        self.require(!line.any(|it| self.superseded.contains(&it.id)), Violation::Split);
    }

    pub fn on_voter(&mut self, table: &Table, id: u64, store: u64) {
        let first = *self.voters.entry((generation_of(table), id)).or_insert(store);
        self.require(first == store, Violation::SharedVoterId);
    }
}

pub fn generation_of(table: &Table) -> u64 {
    table.roster.generation().expect("a table has a generation")
}
