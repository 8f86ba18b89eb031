//! The table: what applying the cluster's one log gives. It is the same on every node at each index.
//!
//! Invariants:
//!
//! - Entries are applied in order, and only once they are committed. Applying one never fails.
//! - A stale entry changes nothing.
//! - A batch is applied once, however often it is sent.
//! - An operation that comes in pieces does nothing until the last.

mod difference;
mod exchange;
mod liveness;
pub mod names;
mod proposer;
pub mod published;
pub mod roster;
mod sequencer;
pub mod sizes;
pub mod streams;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

pub use difference::Difference;
pub use exchange::{Batch, Changes, FromLog, Join, Order, Renewal, Report, Request, ToLog};
pub use liveness::{Beat, Liveness, Opinions, Stamp, Standing};
pub use proposer::{OpId, Proposer, ReadId};
pub use sequencer::Sequencer;
use serde::{Deserialize, Serialize};

use crate::{Body, ClusterId, NodeId, Settings, View};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table {
    /// Of the last entry that has been applied.
    pub index: u64,
    pub view: Arc<View>,
    pub liveness: Liveness,
    pub roster: roster::Roster,
    pub names: names::Names,
    pub published: published::Published,
    /// A recovery may have lost entries, and no operator has accepted that yet.
    pub is_in_doubt: bool,
    /// A group has been lost, with whatever open tickets held in it, and no operator has accepted that yet.
    pub has_uncounted_loss: bool,
    /// The numbers that operators' recoveries have skipped.
    lost_views: Vec<Range<u64>>,
    /// The number of each member's last batch, and what came of it.
    receipts: BTreeMap<NodeId, (u64, Vec<OpResult>)>,
    /// What has come so far of each member's long operation.
    pieces: BTreeMap<NodeId, Vec<Body>>,
    /// How many requests for changes each member has had carried out.
    settled: BTreeMap<NodeId, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Entry {
    /// Stands for an entry that only Raft reads.
    Nothing,
    Batches(Vec<Batch>),
    Beat(Beat),
    /// The next view, and the members whose changes it carries out.
    View {
        difference: Difference,
        settled: Vec<NodeId>,
    },
    Roster(roster::Change),
    /// The first entry of a generation.
    Recovered {
        loss: Loss,
        /// Unless it is whole, it skips this many stretches of ids.
        skips: u8,
    },
    /// An operator has accepted what a recovery, or the deaths of a group's keepers, may have lost.
    Accepted,
}

/// What a recovery may have lost from the end of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Loss {
    /// It is whole.
    Nothing,
    /// Only entries that no host had applied, so no program has heard of them.
    Unheard,
    /// Entries that a host which is gone may have applied. The table is then in doubt.
    MayBeHeard,
}

/// A change to a name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    Name(names::Op),
    Published(published::Op),
    /// The next bytes of one that is too long for a batch. Only a [`Proposer`] makes these.
    Piece {
        bytes: Body,
        is_last: bool,
    },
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

/// Why a node is not taken for dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// A member reaches it.
    Answers,
    RenewsLease,
    /// There have lately been no beats, so nothing is known of it.
    NoLeader,
}

impl Table {
    /// The table before the first entry.
    pub fn new(cluster: ClusterId, settings: &Settings) -> Self {
        Self {
            index: 0,
            view: Arc::new(View::empty(cluster, settings)),
            liveness: Liveness::default(),
            roster: roster::Roster::default(),
            names: names::Names::default(),
            published: published::Published::new(settings),
            is_in_doubt: false,
            has_uncounted_loss: false,
            lost_views: Vec::new(),
            receipts: BTreeMap::new(),
            pieces: BTreeMap::new(),
            settled: BTreeMap::new(),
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
            Entry::Beat(beat) => self.liveness.apply(beat, &self.view),
            Entry::View { difference, settled } => {
                if let Some(view) = difference.applied_to(&self.view) {
                    settled.iter().for_each(|node| *self.settled.entry(*node).or_default() += 1);
                    self.has_uncounted_loss |= view.lost != self.view.lost;
                    self.liveness.note_strays(&self.view, &view, &difference.dead);
                    self.install(Arc::new(view), &mut effects);
                }
            }
            Entry::Roster(change) => self.roster.apply(change),
            Entry::Recovered { loss, skips } => {
                self.liveness.restart_silences();
                if *loss == Loss::MayBeHeard {
                    (self.is_in_doubt, self.has_uncounted_loss) = (true, true);
                    self.published.on_doubt(&mut effects);
                }
                if *loss != Loss::Nothing {
                    let view = self.view.skipping_ids(*skips);
                    self.lost_views.push(self.view.number.saturating_add(1)..view.number);
                    self.install(Arc::new(view), &mut effects);
                }
                self.names.skip_lost_claims();
            }
            Entry::Accepted => (self.is_in_doubt, self.has_uncounted_loss) = (false, false),
        }
        effects
    }

    pub fn awaits_acceptance(&self) -> bool {
        self.is_in_doubt || self.has_uncounted_loss
    }

    /// The number of that member's last batch, and what came of each of its operations.
    pub fn receipt(&self, node: NodeId) -> (u64, &[OpResult]) {
        self.receipts.get(&node).map_or((0, &[]), |(number, results)| (*number, results))
    }

    /// What was made in such a view rests on lost entries.
    pub fn has_lost_view(&self, number: u64) -> bool {
        self.lost_views.iter().any(|lost| lost.contains(&number))
    }

    /// Whether this is of another cluster than that earlier table, or a recovery has lost some of its entries.
    pub fn departs_from(&self, old: &Table) -> bool {
        self.lacks_entry_of(old, old.index)
    }

    /// The same, for one of the entries that made that table.
    pub fn lacks_entry_of(&self, old: &Table, index: u64) -> bool {
        let fork = |parent| roster::fork_from(&self.roster.generations, parent);
        self.view.cluster != old.view.cluster
            || old.roster.generations.last().and_then(fork).is_some_and(|fork| fork < index)
    }

    pub fn changes_settled(&self, node: NodeId) -> u64 {
        self.settled.get(&node).copied().unwrap_or(0)
    }

    /// An operator's `expel`. It counts only while it is fresh, so make it anew and send it every
    /// [`Settings::renew_every`] until the view shows it, or the command ends.
    pub fn order(&self, node: NodeId, is_dead: bool) -> Request {
        Request::Order(Order { node, is_dead, beat: self.liveness.beat, time: self.liveness.time })
    }

    /// Whether it is a member, an absent keeper or a stray.
    pub fn may_run(&self, node: NodeId) -> bool {
        self.view.profile_of(node).is_some() || self.liveness.strays().contains_key(&node)
    }

    /// As of the last beat.
    pub fn objection_to_death(&self, node: NodeId) -> Option<Objection> {
        if self.liveness.opinions.reached.contains(&node) {
            return Some(Objection::Answers);
        }
        let is_known = self.view.profile_of(node).is_some();
        (is_known && !self.liveness.has_lapsed(node, &self.view)).then_some(Objection::RenewsLease)
    }

    /// Whether applying this batch would do anything.
    pub fn awaits(&self, batch: &Batch) -> bool {
        self.view.members.contains_key(&batch.node) && batch.number > self.receipt(batch.node).0
    }

    fn apply_batch(&mut self, batch: &Batch, effects: &mut Vec<Effect>) {
        if !self.awaits(batch) {
            return;
        }
        let results = batch.ops.iter().map(|op| self.apply_op(batch.node, op, effects)).collect();
        self.receipts.insert(batch.node, (batch.number, results));
    }

    fn apply_op(&mut self, node: NodeId, op: &Op, effects: &mut Vec<Effect>) -> OpResult {
        match op {
            Op::Name(op) => {
                let before = effects.len();
                let result = self.names.apply(node, op, effects);
                if let Some(&Effect::Name(names::Effect { from: Some(loser), .. })) =
                    effects.get(before)
                {
                    self.published.on_gone(loser, node, effects);
                }
                OpResult::Name(result)
            }
            Op::Published(op) => {
                let Self { published, names, is_in_doubt, .. } = self;
                OpResult::Published(published.apply(node, op, names, *is_in_doubt, effects))
            }
            Op::Piece { bytes, is_last: false } => {
                self.pieces.entry(node).or_default().push(bytes.clone());
                OpResult::Published(published::OpResult::Noted)
            }
            Op::Piece { bytes, is_last: true } => {
                let earlier = self.pieces.remove(&node).unwrap_or_default();
                let whole = Vec::from_iter(earlier.iter().chain([bytes]).map(|it| &**it)).concat();
                match postcard::from_bytes(&whole) {
                    Ok(Op::Piece { .. }) | Err(_) => {
                        OpResult::Published(published::OpResult::Stale)
                    }
                    Ok(op) => self.apply_op(node, &op, effects),
                }
            }
        }
    }

    /// Every new view comes through here.
    fn install(&mut self, view: Arc<View>, effects: &mut Vec<Effect>) {
        let old = std::mem::replace(&mut self.view, view);
        self.liveness.install(&self.view);
        let joiners = self.view.members.iter().filter(|(node, _)| !old.knows_node(**node));
        joiners.for_each(|(_, member)| self.roster.note_join(&member.profile));
        self.settled.retain(|node, _| self.view.members.contains_key(node));
        for &node in old.members.keys().filter(|node| !self.view.members.contains_key(node)) {
            self.receipts.remove(&node);
            self.pieces.remove(&node);
            self.names.on_expelled(node, effects);
            self.published.on_expelled(node, effects);
        }
    }
}
