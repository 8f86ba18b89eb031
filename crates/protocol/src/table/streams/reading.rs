//! A stream's readers: loans, states, and when a loop ends.
//!
//! A plot, which is a reader with no cursor, is lent items too. Its loan keeps the item's values, so that
//! it can't be outrun, but takes none of the stream's room.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Change, Kept, Party, Stream, cursor::History, stream::Item, writing::Ending};
use crate::{
    Flaw,
    streams::{Answer, Loan, Object, Refusal},
    table::published::PublishedTicket,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Reader {
    pub cursor: Option<String>,
    hold: u32,
    /// The place of each item that it has, by the read that got it.
    pub loans: BTreeMap<u64, (u64, History)>,
    /// Its last read, and what came with that.
    read: u64,
    told: u64,
    pub answer: Answer,
    /// How many of its cursor's states it knows of.
    stores: u64,
    /// A plot gets no item before this place.
    next: u64,
}

impl Stream {
    pub(super) fn state_for(&self, party: Party) -> Option<&Kept> {
        self.cursors.get(self.readers.get(&party)?.cursor.as_ref()?)?.state.as_ref()
    }

    pub(super) fn lent_to(&self, party: Party, loan: u64) -> Option<&Kept> {
        let (place, _) = self.readers.get(&party)?.loans.get(&loan)?;
        self.items.get(place).or_else(|| self.shown.get(place)).map(|item| &item.kept)
    }

    pub(super) fn open_reader(
        &mut self,
        party: Party,
        cursor: &Option<String>,
        hold: u32,
    ) -> Result<Answer, Refusal> {
        self.make_cursors(cursor.as_slice())?;
        let reader = Reader {
            cursor: cursor.clone(),
            hold,
            loans: BTreeMap::new(),
            read: 0,
            told: 0,
            answer: Answer::Done,
            stores: cursor.as_ref().map_or(0, |name| self.cursors[name].stores),
            next: self.next_place.saturating_sub(1),
        };
        self.readers.insert(party, reader);
        Ok(Answer::Opened { last_step: self.last_step })
    }

    pub(super) fn ask_for_item(
        &mut self,
        party: Party,
        read: u64,
        told: u64,
    ) -> Result<Answer, Refusal> {
        let reader = self.readers.get_mut(&party);
        let reader = reader.filter(|it| it.answer != Answer::Waiting && it.read < read);
        let reader = reader.ok_or(Refusal::OutOfTurn)?;
        let cursor = reader.cursor.as_ref().and_then(|name| self.cursors.get_mut(name));
        if cursor.is_some() && reader.loans.len() >= reader.hold as usize {
            return Err(Refusal::HoldsAllItMay);
        }
        (reader.read, reader.told, reader.answer) = (read, told, Answer::Waiting);
        cursor.map_or(&mut self.waiting_plots, |cursor| &mut cursor.waiting).push_back(party);
        Ok(Answer::Waiting)
    }

    pub(super) fn unread(
        &mut self,
        party: Party,
        read: u64,
        change: &mut Change,
    ) -> Result<Answer, Refusal> {
        let reader = self.readers.get_mut(&party).ok_or(Refusal::OutOfTurn)?;
        if let Some((place, history)) = reader.loans.get_mut(&read) {
            history.attempts -= 1;
            if reader.next == *place + 1 {
                reader.next = place.saturating_sub(history.missed);
            }
            return self.give_back(party, read, change);
        }
        if reader.read == read {
            self.leave_line(party);
        }
        Ok(Answer::Done)
    }

    pub(super) fn done(
        &mut self,
        party: Party,
        loan: u64,
        (state, ticket): (&Option<Object>, &mut Option<PublishedTicket>),
        change: &mut Change,
    ) -> Result<Answer, Refusal> {
        let reader = self.readers.get_mut(&party).ok_or(Refusal::OutOfTurn)?;
        let Some(cursor) = reader.cursor.as_ref().and_then(|name| self.cursors.get_mut(name))
        else {
            return self.give_back(party, loan, change);
        };
        let &(place, _) = reader.loans.get(&loan).ok_or(Refusal::NotLent)?;
        if let Some(object) = state {
            if reader.stores != cursor.stores && !change.has(Flaw::OverwriteState) {
                return Err(Refusal::StateChanged);
            }
            cursor.stores += 1;
            reader.stores = cursor.stores;
            let old = cursor.state.replace(Kept { object: object.clone(), ticket: ticket.take() });
            old.into_iter().for_each(|old| change.discard(old));
        }
        reader.loans.remove(&loan);
        cursor.lag -= 1;
        cursor.lent.remove(&place);
        self.items.entry(place).and_modify(|it| (it.owed, it.lent) = (it.owed - 1, it.lent - 1));
        self.review(place, change);
        Ok(Answer::Done)
    }

    pub(super) fn give_back(
        &mut self,
        party: Party,
        loan: u64,
        change: &mut Change,
    ) -> Result<Answer, Refusal> {
        let reader = self.readers.get_mut(&party).ok_or(Refusal::OutOfTurn)?;
        let (place, history) = reader.loans.remove(&loan).ok_or(Refusal::NotLent)?;
        if let Some(cursor) = reader.cursor.as_ref().and_then(|name| self.cursors.get_mut(name)) {
            cursor.lent.remove(&place);
            if !change.has(Flaw::ForgetLoans) {
                cursor.returned.insert(place, history);
            }
            self.items.entry(place).and_modify(|item| item.lent -= 1);
        } else if let Some(item) = self.items.get_mut(&place) {
            item.plots -= 1;
        } else if let Some(item) = self.shown.get_mut(&place).filter(|item| item.plots > 1) {
            item.plots -= 1;
        } else {
            self.shown.remove(&place).into_iter().for_each(|item| change.discard(item.kept));
        }
        Ok(Answer::Done)
    }

    pub(super) fn void_loans(&mut self, party: Party, change: &mut Change) {
        while let Some((&loan, _)) =
            self.readers.get(&party).and_then(|reader| reader.loans.first_key_value())
        {
            _ = self.give_back(party, loan, change);
        }
    }

    pub(super) fn close_reader(&mut self, party: Party, change: &mut Change) {
        self.leave_line(party);
        self.void_loans(party, change);
        if self.readers.remove(&party).is_some() {
            change.closed.push(party);
            change.after.answered.push(party);
        }
    }

    /// The next item's place, and how the writers have gone, if all have.
    pub(super) fn what_all_readers_await(&self) -> (u64, Ending) {
        (self.next_place, if self.writers.is_empty() { self.ending } else { Ending::NotYet })
    }

    /// Gives each that waits an item, or else the news that no more will come. With no news for all, a
    /// request can only have helped its own cursor's readers, or the plot that has just got in line.
    pub(super) fn serve_readers(
        &mut self,
        is_for_all: bool,
        own: Option<&str>,
        change: &mut Change,
    ) {
        let (_, ending) = self.what_all_readers_await();
        let Self { items, readers, .. } = self;
        let last_word = |reader: &Reader| match ending {
            Ending::Ended => Some(Answer::End),
            Ending::Died if reader.told != self.openings => Some(Answer::WriterDied(self.openings)),
            _ => None,
        };
        let mut tell = |party: Party, reader: &mut Reader, answer: Option<Answer>| {
            reader.answer = answer.unwrap_or(Answer::Waiting);
            change.after.answered.extend(answer.map(|_| party));
            answer.is_some()
        };
        const OPEN: &str = "only an open reader waits";
        let (all, own) = match own {
            _ if is_for_all => (Some(self.cursors.values_mut()), None),
            own => (None, own.and_then(|name| self.cursors.get_mut(name))),
        };
        for cursor in all.into_iter().flatten().chain(own) {
            while let Some(&party) = cursor.waiting.front()
                && let Some((place, history)) =
                    cursor.lend(|next| items.range(next..).next().map(|(place, _)| *place))
            {
                let Some(item) = items.get_mut(&place) else { continue };
                item.lent += 1;
                cursor.waiting.pop_front();
                let reader = readers.get_mut(&party).expect(OPEN);
                let loan = reader.borrow(place, item, history);
                tell(party, reader, Some(loan));
            }
            if ending != Ending::NotYet {
                cursor.waiting.retain(|party| {
                    let reader = readers.get_mut(party).expect(OPEN);
                    // Two readers that each waited for the other's loans would never end.
                    let is_finished = cursor.lent.is_empty() || !reader.loans.is_empty();
                    let answer = last_word(reader).filter(|_| is_finished);
                    !tell(*party, reader, answer)
                });
            }
        }
        let first = if is_for_all { 0 } else { self.waiting_plots.len().saturating_sub(1) };
        let mut plots = self.waiting_plots.split_off(first);
        plots.retain(|party| {
            let reader = readers.get_mut(party).expect(OPEN);
            let answer = match items.range_mut(reader.next..).next_back() {
                Some((&place, item)) => {
                    item.plots += 1;
                    let missed = place - std::mem::replace(&mut reader.next, place + 1);
                    Some(reader.borrow(place, item, History { attempts: 1, missed }))
                }
                None => last_word(reader),
            };
            !tell(*party, reader, answer)
        });
        self.waiting_plots.append(&mut plots);
    }
}

impl Reader {
    fn borrow(&mut self, place: u64, item: &Item, history: History) -> Answer {
        self.loans.insert(self.read, (place, history));
        let (Item { number, step, .. }, History { attempts, missed }) = (item, history);
        Answer::Lent(Loan {
            read: self.read,
            number: *number,
            step: *step,
            attempt: attempts,
            missed,
        })
    }
}
