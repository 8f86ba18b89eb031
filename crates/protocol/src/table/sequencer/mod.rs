//! The leader's part: it turns what hosts ask for into entries. Each term has a new one.
//!
//! Any request may be lost, repeated or late. So each says what its sender had seen, and the leader
//! judges it by a table that has every earlier entry.

mod beats;
mod opinions;
mod orders;
mod views;

use std::collections::BTreeMap;

use self::{beats::Beats, orders::Orders, views::Views};
use super::{
    Batch, Entry, Request, Table,
    sizes::{FULL_ENTRY_BYTES, FULL_ROUND_BYTES, encoded_bytes},
};
use crate::{Change, NodeId, Settings, Time};

/// An entry takes no further batch once it has this many operations, since every node applies it in one turn.
const FULL_ENTRY_OPS: usize = 256;

#[derive(Clone, Debug, Hash)]
pub struct Sequencer {
    batches: BTreeMap<NodeId, Batch>,
    /// The first member that the last round had no room for. The next begins there, so all get their turns.
    passed_over: Option<NodeId>,
    beats: Beats,
    orders: Orders,
    views: Views,
}

impl Sequencer {
    /// For a leader that has applied every entry of earlier terms. `now` counts pauses, here and below.
    pub fn new(now: Time, settings: &Settings, table: &Table) -> Self {
        let mut views = Views::new(settings);
        let marked = table.liveness.standings().filter(|(_, standing)| standing.is_marked);
        let members = marked.map(|(node, _)| node).filter(|node| !table.view.has_expelled(*node));
        members.for_each(|node| views.decide(Change::Expel(node)));
        Self {
            batches: BTreeMap::new(),
            passed_over: None,
            beats: Beats::new(now, settings),
            orders: Orders::new(settings),
            views,
        }
    }

    /// For one that was elected because the leader with this store fell silent.
    pub fn succeeding(mut self, table: &Table, store: Option<u64>) -> Self {
        let deposed = table.view.members.iter().find(|(_, it)| Some(it.profile.store) == store);
        self.beats.deposed = deposed.map(|(node, _)| *node);
        self
    }

    pub fn on_request(&mut self, now: Time, table: &Table, request: Request) {
        self.beats.note_running(now);
        match request {
            Request::Batch(batch) if table.awaits(&batch) => {
                self.batches.insert(batch.node, batch);
            }
            Request::Batch(_) => {}
            Request::Renewal(renewal) => {
                let alive = renewal.reaches.iter().chain([&renewal.node]);
                alive.for_each(|node| self.orders.note_life(now, *node));
                self.beats.hear(now, table, renewal);
            }
            Request::Join(join) if join.has_reached_members || self.beats.hears_no_member(now) => {
                self.views.ask_to_join(join);
            }
            Request::Join(_) => {}
            Request::Changes(changes) => self.views.ask_for(table, changes),
            Request::Resign(node) => self.views.decide(Change::Expel(node)),
            Request::Emptied(node) => self.views.decide(Change::Dead(node)),
            Request::Frozen(address) => self.beats.hear_of_freeze(now, address),
            Request::Leave { store, empty } => self.views.leave(&table.view, store, empty),
            Request::Order(order) => {
                // Its next repeat can then show that it is fresh, even if no host runs.
                self.beats.call_for_one(now);
                self.orders.hear(now, table, order, self.beats.unbroken_since(now));
            }
        }
    }

    /// Their senders ask again.
    pub fn drop_joins(&mut self) {
        self.views.drop_joins();
    }

    /// The entries to append. Ask only while `table` has every entry that has been appended so far.
    pub fn poll(&mut self, now: Time, table: &Table) -> Vec<Entry> {
        self.beats.note_running(now);
        if self.beats.unbroken_since(now).is_none() {
            self.orders.note_gap();
        }
        let mut entries = self.take_batches();
        let beat = self.beats.poll(now, table, || self.orders.accused(now));
        // Its silence is counted in beats, so it starts at the last one that heard the node.
        let heard = beat.iter().flat_map(|beat| beat.heard.keys());
        heard.for_each(|node| self.orders.note_life(now, *node));
        let marked = beat.iter().flat_map(|beat| &beat.marked);
        marked.for_each(|node| self.views.decide(Change::Expel(*node)));
        for node in self.orders.take_deaths(now) {
            self.views.decide(Change::Dead(node));
            self.views.end_rest();
        }
        let view = self.views.poll(now, table, || self.orders.take_due());
        entries.extend(beat.map(Entry::Beat).into_iter().chain(view));
        if self.orders.begin_check(now) && entries.is_empty() {
            entries.push(Entry::Nothing);
        }
        entries
    }

    /// When [`Self::poll`] next has something to append.
    pub fn next_timer(&self) -> Option<Time> {
        let batches = (!self.batches.is_empty() || self.orders.has_deaths()).then_some(Time::ZERO);
        let view = self.views.next_timer(self.orders.are_due());
        [batches, self.beats.next_timer(), view].into_iter().flatten().min()
    }

    fn take_batches(&mut self) -> Vec<Entry> {
        let (mut entries, mut batches) = (Vec::new(), Vec::new());
        let (mut ops, mut entry_bytes, mut round_bytes) = (0, 0, 0);
        let first = self.passed_over.take().unwrap_or(NodeId(0));
        while let Some((&node, _)) = self.batches.range(first..).chain(&self.batches).next() {
            if round_bytes >= FULL_ROUND_BYTES {
                self.passed_over = Some(node);
                break;
            }
            let batch = self.batches.remove(&node).expect("it was just found");
            let bytes = encoded_bytes(&batch);
            ops += batch.ops.len();
            (entry_bytes, round_bytes) = (entry_bytes + bytes, round_bytes + bytes);
            batches.push(batch);
            if ops >= FULL_ENTRY_OPS || entry_bytes >= FULL_ENTRY_BYTES {
                entries.push(Entry::Batches(std::mem::take(&mut batches)));
                (ops, entry_bytes) = (0, 0);
            }
        }
        entries.extend((!batches.is_empty()).then_some(Entry::Batches(batches)));
        entries
    }
}
