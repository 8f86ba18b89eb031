//! One stream's items, and how long each stays. `writing` and `reading` have its parties' requests.
//!
//! An item's place counts the items before it. Its number is the same until a recovery makes numbers leap.
//!
//! Invariants:
//!
//! - An item is in `items` while a cursor has yet to do it or it is the newest, and after that in `shown`
//!   while a plot has it. A stream that waits and has lost all its cursors has its last `keep` there, for the next.
//! - After each request nobody waits who could go on.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
};

use serde::{Deserialize, Serialize};

use super::{
    Change, Cursor, Kept, Party,
    reading::Reader,
    writing::{Ending, Offer, Writer},
};
use crate::{
    Flaw,
    streams::{Answer, MAX_CURSORS, Refusal, Request, WhenFull},
    table::published::PublishedTicket,
};

/// More items than a recovery can lose.
const LEAP: u64 = 1 << 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// Its `keep` and `when_full`, once it has had a writer.
    pub(super) bound: Option<(u32, WhenFull)>,
    pub(super) items: BTreeMap<u64, Item>,
    pub(super) shown: BTreeMap<u64, Item>,
    pub(super) next_place: u64,
    pub(super) leap: u64,
    pub(super) last_step: Option<i64>,
    pub(super) cursors: BTreeMap<String, Cursor>,
    pub(super) writers: BTreeMap<Party, Writer>,
    /// The items that wait for room.
    pub(super) offers: VecDeque<Offer>,
    /// A team's writer that waits for room before its ranks write.
    pub(super) waiting_team: Option<Party>,
    pub(super) openings: u64,
    pub(super) ending: Ending,
    pub(super) readers: BTreeMap<Party, Reader>,
    pub(super) waiting_plots: VecDeque<Party>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Item {
    pub kept: Kept,
    pub number: u64,
    pub step: Option<i64>,
    /// How many cursors have yet to do it, and how many of those have lent it.
    pub owed: u32,
    pub lent: u32,
    pub plots: u32,
}

impl Stream {
    pub fn bound(&self) -> Option<(u32, WhenFull)> {
        self.bound
    }

    /// How many items some cursor has yet to do.
    pub fn backlog(&self) -> usize {
        let is_spare = self.items.last_key_value().is_some_and(|(_, newest)| newest.owed == 0);
        if self.cursors.is_empty() { 0 } else { self.items.len() - usize::from(is_spare) }
    }

    /// How many it has ever had.
    pub fn appended(&self) -> u64 {
        self.next_place
    }

    pub fn writers(&self) -> usize {
        self.writers.len()
    }

    pub fn waiting_writers(&self) -> usize {
        self.offers.len() + usize::from(self.waiting_team.is_some())
    }

    pub fn readers(&self) -> usize {
        self.readers.len()
    }

    pub fn cursors(&self) -> impl ExactSizeIterator<Item = (&str, &Cursor)> {
        self.cursors.iter().map(|(name, cursor)| (&**name, cursor))
    }

    /// The first that has yet to do the oldest item.
    pub fn slowest_cursor(&self) -> Option<&str> {
        let (&oldest, _) = self.items.first_key_value()?;
        self.cursors.iter().find(|(_, cursor)| cursor.owes(oldest)).map(|(name, _)| &**name)
    }

    /// All that it holds.
    pub fn objects(&self) -> impl Iterator<Item = &Kept> {
        let items = self.items.values().chain(self.shown.values()).map(|item| &item.kept);
        let states = self.cursors.values().filter_map(|cursor| cursor.state.as_ref());
        items.chain(states).chain(self.offers.iter().map(|offer| &offer.kept))
    }

    pub(super) fn answer(&self, party: Party) -> Option<Answer> {
        let of_reader = || self.readers.get(&party).map(|reader| reader.answer);
        self.writers.get(&party).map(|writer| writer.answer).or_else(of_reader)
    }

    pub(super) fn holds_up(&self, party: Party) -> Option<&str> {
        self.writers.get(&party).and_then(|_| self.slowest_cursor())
    }

    /// Whether only plots have ever had it open, and none has now.
    pub(super) fn is_unused(&self) -> bool {
        self.bound.is_none() && self.cursors.is_empty() && self.readers.is_empty()
    }

    pub(super) fn apply(
        &mut self,
        party: Party,
        request: &Request,
        ticket: &mut Option<PublishedTicket>,
        change: &mut Change,
    ) -> Answer {
        let before = self.what_all_readers_await();
        let cursor = self.readers.get(&party).and_then(|reader| reader.cursor.clone());
        let outcome = match *request {
            Request::OpenWriter { ref terms, .. } => self.open_writer(party, terms, change),
            Request::OpenReader { ref cursor, hold, .. } => self.open_reader(party, cursor, hold),
            Request::Append { ref object, step } => self.offer(party, (object, ticket), step),
            Request::AwaitRoom => self.await_room(party),
            Request::Withdraw => self.withdraw(party, change),
            Request::Read { read, told } => self.ask_for_item(party, read, told),
            Request::Unread(read) => self.unread(party, read, change),
            Request::Done { loan, ref state } => self.done(party, loan, (state, ticket), change),
            Request::GiveBack(loan) => self.give_back(party, loan, change),
            Request::Close | Request::Abort => {
                self.close_writer(party, *request == Request::Abort, change);
                self.close_reader(party, change);
                Ok(Answer::Done)
            }
            Request::RemoveCursor { ref cursor, .. } => self.remove_cursor(cursor, change),
        };
        self.admit_offers(change);
        self.serve_readers(before != self.what_all_readers_await(), cursor.as_deref(), change);
        match outcome {
            Ok(Answer::Waiting) => {
                // It has its answer in this one.
                change.after.answered.retain(|answered| *answered != party);
                self.answer(party).unwrap_or(Answer::Waiting)
            }
            outcome => outcome.unwrap_or_else(Answer::Refused),
        }
    }

    /// Each new one starts at the oldest item. If the stream has lacked a cursor, it is told of all before that.
    pub(super) fn make_cursors(&mut self, names: &[String]) -> Result<(), Refusal> {
        let before = self.cursors.len();
        let new = names.iter().filter(|name| !self.cursors.contains_key(*name));
        if self.cursors.len() + new.count() > MAX_CURSORS {
            return Err(Refusal::TooManyCursors);
        }
        let oldest = self.items.first_key_value().map_or(self.next_place, |(place, _)| *place);
        let oldest = if self.keeps_for_a_cursor().is_some() { 0 } else { oldest };
        for name in names {
            if !self.cursors.contains_key(name) {
                self.cursors.insert(name.clone(), Cursor::at(oldest, self.items.len() as u64));
            }
        }
        if let made @ 1.. = (self.cursors.len() - before) as u32 {
            self.items.values_mut().for_each(|item| item.owed += made);
        }
        Ok(())
    }

    /// Ends the item at this place, if nothing calls for it any more.
    pub(super) fn review(&mut self, place: u64, change: &mut Change) {
        let is_owed = |item: &Item| match change.has(Flaw::EndItemAtFirstDone) {
            true => item.lent > 0 || item.owed as usize >= self.cursors.len().max(1),
            false => item.owed > 0 || self.keeps_for_a_cursor().is_some(),
        };
        if place + 1 < self.next_place && self.items.get(&place).is_some_and(|it| !is_owed(it)) {
            self.end_item(place, change);
        }
    }

    /// How many items it keeps for its next cursor, if it waits for its cursors and has none.
    fn keeps_for_a_cursor(&self) -> Option<usize> {
        let bound = self.bound.filter(|it| it.1 == WhenFull::Wait && self.cursors.is_empty());
        bound.map(|(keep, _)| keep as usize)
    }

    pub(super) fn trim_unclaimed(&mut self, change: &mut Change) {
        while self.keeps_for_a_cursor().is_some_and(|keep| self.items.len() > keep)
            && let Some((&oldest, _)) = self.items.first_key_value()
        {
            self.end_item(oldest, change);
        }
    }

    pub(super) fn end_item(&mut self, place: u64, change: &mut Change) {
        match self.items.remove(&place) {
            Some(item) if item.plots > 0 => _ = self.shown.insert(place, item),
            Some(item) => change.discard(item.kept),
            None => {}
        }
    }

    /// Takes a party out of the line for an item.
    pub(super) fn leave_line(&mut self, party: Party) {
        let Some(reader) = self.readers.get_mut(&party) else { return };
        if reader.answer == Answer::Waiting {
            reader.answer = Answer::Withdrawn;
            let cursor = reader.cursor.as_ref().and_then(|name| self.cursors.get_mut(name));
            let line = cursor.map_or(&mut self.waiting_plots, |cursor| &mut cursor.waiting);
            line.retain(|waiting| *waiting != party);
        }
    }

    pub(super) fn dissolve(self, change: &mut Change) {
        self.objects().for_each(|kept| change.discard(kept.clone()));
        change.closed.extend(self.writers.keys().chain(self.readers.keys()));
        change.after.answered.extend(&change.closed);
    }

    /// Nobody waits on, every loan is void, and no number that may have been given is given again.
    pub(super) fn on_doubt(&mut self, change: &mut Change) {
        const IN_DOUBT: Answer = Answer::Refused(Refusal::InDoubt);
        self.leap = self.leap.saturating_add(LEAP);
        self.openings = self.openings.saturating_add(LEAP);
        if let Some(writer) = self.waiting_team.take() {
            self.answer_writer(writer, IN_DOUBT, change);
        }
        for Offer { writer, kept, .. } in take(&mut self.offers) {
            change.discard(kept);
            self.answer_writer(writer, IN_DOUBT, change);
        }
        for party in Vec::from_iter(self.readers.keys().copied()) {
            self.leave_line(party);
            self.void_loans(party, change);
            self.readers.entry(party).and_modify(|reader| reader.answer = IN_DOUBT);
            change.after.answered.push(party);
        }
    }

    fn remove_cursor(&mut self, name: &str, change: &mut Change) -> Result<Answer, Refusal> {
        let readers = self.readers.iter().filter(|(_, it)| it.cursor.as_deref() == Some(name));
        for party in Vec::from_iter(readers.map(|(party, _)| *party)) {
            self.close_reader(party, change);
        }
        let cursor = self.cursors.remove(name).ok_or(Refusal::NoSuchCursor)?;
        for place in Vec::from_iter(self.items.keys().copied().filter(|it| cursor.owes(*it))) {
            self.items.entry(place).and_modify(|item| item.owed -= 1);
            self.review(place, change);
        }
        self.trim_unclaimed(change);
        cursor.state.into_iter().for_each(|state| change.discard(state));
        Ok(Answer::Done)
    }
}
