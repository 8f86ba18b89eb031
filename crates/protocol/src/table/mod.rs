//! The table: what applying the cluster's one log gives. It is the same on every node at each index.
//!
//! Invariants:
//!
//! - Entries are applied in order, and only once they are committed. Applying one never fails.
//! - A stale entry changes nothing.
//! - A batch is applied once, however often it is sent.

mod exchange;
pub mod names;
mod proposer;
pub mod published;
pub mod roster;
mod sequencer;

use std::{collections::BTreeMap, sync::Arc};

pub use exchange::{Batch, FromLog, Request, ToLog};
pub use proposer::{OpId, Proposer, ReadId};
pub use sequencer::Sequencer;
use serde::{Deserialize, Serialize};

use crate::{ClusterId, NodeId, Settings, View};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table {
    /// Of the last entry that has been applied.
    pub index: u64,
    pub view: Arc<View>,
    pub roster: roster::Roster,
    pub names: names::Names,
    pub published: published::Published,
    /// A recovery may have lost entries, and no operator has accepted that yet.
    pub is_in_doubt: bool,
    /// The number of each member's last batch, and what came of it.
    receipts: BTreeMap<NodeId, (u64, Vec<OpResult>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Entry {
    /// Stands for an entry that only Raft reads.
    Nothing,
    Batches(Vec<Batch>),
    Roster(roster::Change),
    /// The first entry of a generation. Unless it is whole, the table is in doubt.
    Recovered {
        is_whole: bool,
    },
    /// An operator has accepted what a recovery may have lost.
    Accepted,
}

/// A change to a name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    Name(names::Op),
    Published(published::Op),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OpResult {
    Name(names::OpResult),
    Published(published::OpResult),
}

/// What an entry has changed, so that nobody need search the table for that.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Name(names::Effect),
    Published(published::Effect),
}

impl Table {
    /// The table before the first entry.
    pub fn new(cluster: ClusterId, settings: &Settings) -> Self {
        Self {
            index: 0,
            view: Arc::new(View::empty(cluster, settings)),
            roster: roster::Roster::default(),
            names: names::Names::default(),
            published: published::Published::default(),
            is_in_doubt: false,
            receipts: BTreeMap::new(),
        }
    }

    pub fn apply(&mut self, index: u64, entry: &Entry) -> Vec<Effect> {
        self.index = index;
        let mut effects = Vec::new();
        match entry {
            Entry::Nothing => {}
            Entry::Batches(batches) => {
                batches.iter().for_each(|batch| self.apply_batch(batch, &mut effects));
            }
            Entry::Roster(change) => self.roster.apply(change),
            Entry::Recovered { is_whole } => {
                self.is_in_doubt |= !is_whole;
                self.names.skip_lost_claims();
            }
            Entry::Accepted => self.is_in_doubt = false,
        }
        effects
    }

    /// The number of that member's last batch, and what came of each of its operations.
    pub fn receipt(&self, node: NodeId) -> (u64, &[OpResult]) {
        self.receipts.get(&node).map_or((0, &[]), |(number, results)| (*number, results))
    }

    /// Whether applying this batch would do anything.
    pub fn awaits(&self, batch: &Batch) -> bool {
        self.view.members.contains_key(&batch.node) && batch.number > self.receipt(batch.node).0
    }

    fn apply_batch(&mut self, batch: &Batch, effects: &mut Vec<Effect>) {
        if !self.awaits(batch) {
            return;
        }
        let apply = |op: &Op| match op {
            Op::Name(op) => OpResult::Name(self.names.apply(batch.node, op, effects)),
            Op::Published(op) => {
                let Self { published, names, is_in_doubt, .. } = self;
                OpResult::Published(published.apply(batch.node, op, names, *is_in_doubt, effects))
            }
        };
        let results = batch.ops.iter().map(apply).collect();
        self.receipts.insert(batch.node, (batch.number, results));
    }

    /// Every new view comes through here.
    #[allow(dead_code)]
    fn install(&mut self, view: Arc<View>, effects: &mut Vec<Effect>) {
        let old = std::mem::replace(&mut self.view, view);
        for &node in old.members.keys().filter(|node| !self.view.members.contains_key(node)) {
            self.receipts.remove(&node);
            self.names.on_expelled(node, effects);
            self.published.on_expelled(node);
        }
    }
}
