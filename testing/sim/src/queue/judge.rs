//! The promises of one stream, by what its workers have been told. It never looks at the table.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_protocol::{
    WorkerId,
    streams::{Loan, Terms, WhenFull},
};

use super::Role;
use crate::{
    cluster::Tag,
    oracle::{Verdict, ensure},
};

/// How often a run has met the cases that matter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub confirmed: u64,
    pub done: u64,
    pub waits_for_room: u64,
    pub second_attempts: u64,
    /// Readers that went before they heard the outcome of a `done`.
    pub unheard_dones: u64,
    pub refused_states: u64,
}

#[derive(Default)]
pub struct Judge {
    pub terms: Terms,
    pub tally: Tally,
    /// From the start of each put until its item was confirmed.
    pub waits: Vec<Duration>,
    /// What the last reader that opened a counting cursor found there.
    pub last_count: u64,
    /// For each reader that has been told that no item is left, whether that was the end and not a death.
    pub last_words: Vec<bool>,
    /// The bytes of each item that has been confirmed or fetched.
    items: BTreeMap<u64, Tag>,
    cursors: Vec<Cursor>,
    /// Those that are known to be open, and have not begun to close.
    writers: BTreeSet<WorkerId>,
    /// For each reader, one of those as its read began, and how many items were known then.
    reads: BTreeMap<WorkerId, (Option<WorkerId>, Option<u64>)>,
    /// The cursor and the item of each `done` that has no answer yet.
    doing: BTreeMap<WorkerId, (usize, u64)>,
}

#[derive(Clone, Default)]
struct Cursor {
    done: BTreeSet<u64>,
    /// The known items for which no `done` has been sent.
    untouched: BTreeSet<u64>,
}

impl Judge {
    pub(super) fn new(terms: Terms) -> Self {
        Self { cursors: vec![Cursor::default(); terms.cursors.len()], terms, ..Self::default() }
    }

    /// How many items it has had, if their numbers have no gap and each cursor has done them all.
    pub fn check_finished(&self) -> Result<u64, crate::Violation> {
        let count = self.items.len() as u64;
        ensure!(
            self.items.keys().copied().eq(0..count),
            Streams,
            "an item is missing: {:?}",
            self.items
        );
        let left = self.cursors.iter().find_map(|it| it.untouched.first());
        ensure!(left.is_none(), Streams, "a cursor has never done item {left:?}");
        let tags = BTreeSet::from_iter(self.items.values().map(|tag| tag.0));
        ensure!(tags.len() == self.items.len(), Streams, "a value was added twice");
        Ok(count)
    }

    pub(super) fn on_opened(&mut self, worker: WorkerId, role: Role, count: u64) {
        match role {
            Role::Writer => _ = self.writers.insert(worker),
            Role::Reader { counts: true, .. } => self.last_count = count,
            Role::Reader { .. } => {}
        }
    }

    pub(super) fn on_closing(&mut self, worker: WorkerId) {
        self.writers.remove(&worker);
    }

    pub(super) fn on_gone(&mut self, worker: WorkerId) {
        self.writers.remove(&worker);
        self.reads.remove(&worker);
        self.tally.unheard_dones += u64::from(self.doing.remove(&worker).is_some());
    }

    pub(super) fn on_confirmed(&mut self, number: u64, tag: Tag, wait: Duration) -> Verdict {
        self.tally.confirmed += 1;
        self.waits.push(wait);
        self.on_fetched(number, Some(tag))
    }

    pub(super) fn on_fetched(&mut self, number: u64, bytes: Option<Tag>) -> Verdict {
        if let Some(tag) = bytes.filter(|_| !self.items.contains_key(&number)) {
            self.items.insert(number, tag);
            self.cursors.iter_mut().for_each(|cursor| _ = cursor.untouched.insert(number));
        }
        let known = self.items.get(&number).copied();
        ensure!(
            bytes.is_some() && bytes == known,
            Streams,
            "item {number} is {bytes:?} and {known:?}"
        );
        let is_bounded = |cursor: &Cursor| cursor.untouched.len() <= self.terms.keep as usize;
        let is_bounded =
            self.terms.when_full == WhenFull::Drop || self.cursors.iter().all(is_bounded);
        ensure!(is_bounded, Streams, "a full stream took item {number}");
        Ok(())
    }

    pub(super) fn on_reading(&mut self, worker: WorkerId) {
        let newest = self.items.last_key_value().map(|(number, _)| *number);
        self.reads.insert(worker, (self.writers.first().copied(), newest));
    }

    pub(super) fn on_lent(
        &mut self,
        role: Role,
        Loan { number, attempt, missed, .. }: Loan,
    ) -> Verdict {
        self.tally.second_attempts += u64::from(attempt > 1);
        let is_done = self.cursors[cursor_of(role)].done.contains(&number);
        ensure!(!is_done, Streams, "item {number} was lent after it was done");
        ensure!(missed == 0, Streams, "{missed} items were lost before item {number}");
        Ok(())
    }

    pub(super) fn on_doing(&mut self, worker: WorkerId, role: Role, number: u64) {
        self.doing.insert(worker, (cursor_of(role), number));
        self.cursors[cursor_of(role)].untouched.remove(&number);
    }

    pub(super) fn on_done(&mut self, worker: WorkerId, role: Role, number: u64) -> Verdict {
        self.doing.remove(&worker);
        self.tally.done += 1;
        let is_first = self.cursors[cursor_of(role)].done.insert(number);
        ensure!(is_first, Streams, "item {number} was done twice");
        Ok(())
    }

    /// Its `done` was refused, since another reader has stored a state.
    pub(super) fn on_outdone(&mut self, worker: WorkerId) {
        self.tally.refused_states += 1;
        let (cursor, number) = self.doing.remove(&worker).expect("it has sent one");
        self.cursors[cursor].untouched.insert(number);
    }

    pub(super) fn on_last_word(&mut self, worker: WorkerId, role: Role, is_end: bool) -> Verdict {
        self.last_words.push(is_end);
        let (writer, newest) = self.reads[&worker];
        let open = writer.filter(|it| self.writers.contains(it));
        ensure!(open.is_none(), Streams, "a loop has ended while {open:?} was writing");
        let left =
            self.cursors[cursor_of(role)].untouched.first().filter(|it| Some(**it) <= newest);
        ensure!(left.is_none(), Streams, "a loop has ended before item {left:?}");
        Ok(())
    }
}

fn cursor_of(role: Role) -> usize {
    let Role::Reader { cursor, .. } = role else { unreachable!("only a reader has a cursor") };
    cursor
}
