//! The promises of one stream, as a plain list of what its parties have been told.
//!
//! It knows the table only by its answers, and by which tickets it says that it holds.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{
    TicketId,
    streams::{Answer, Loan, Terms, WhenFull},
};

use crate::Violation;

#[derive(Clone, Debug, Default, Hash)]
pub struct Judge {
    bound: Option<(usize, WhenFull)>,
    items: Vec<Item>,
    cursors: BTreeMap<String, Cursor>,
    /// Each with the highest step when it opened.
    writers: BTreeMap<usize, (Terms, Option<i64>)>,
    /// The items that a stream which waits is keeping for its next cursor, while it has none.
    unclaimed: Vec<usize>,
    readers: BTreeMap<usize, Reader>,
    /// How each writer has gone since the last one opened: whether it died, and whether it may end loops.
    gone: BTreeSet<(bool, bool)>,
    was_in_doubt: bool,
}

#[derive(Clone, Debug, Hash)]
struct Item {
    number: u64,
    step: Option<i64>,
    ticket: TicketId,
    /// The cursors that have yet to do it, each with how often it has lent it.
    to_do: BTreeMap<String, u32>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Cursor {
    states: Vec<TicketId>,
    /// The items that were dropped before it did them, less the `missed` of those that it has done.
    untold: i64,
    /// It was made when some items had gone, and may be told of those too.
    is_late: bool,
}

#[derive(Clone, Debug, Hash)]
struct Reader {
    cursor: Option<String>,
    /// Each item's index and `missed`, by its read.
    loans: BTreeMap<u64, (usize, u64)>,
    states_seen: usize,
    has_heard_of_death: bool,
}

macro_rules! demand {
    ($condition:expr, $($words:tt)+) => {
        if !$condition {
            return Err(format!($($words)+));
        }
    };
}

impl Judge {
    pub fn is_open(&self, party: usize) -> bool {
        self.writers.contains_key(&party) || self.readers.contains_key(&party)
    }

    pub fn loans_of(&self, party: usize) -> Vec<u64> {
        self.readers.get(&party).into_iter().flat_map(|it| it.loans.keys().copied()).collect()
    }

    pub fn highest_step(&self) -> Option<i64> {
        self.items.iter().filter_map(|item| item.step).max()
    }

    pub fn has_room(&self, party: usize) -> bool {
        self.bound.is_some_and(|(keep, when_full)| {
            when_full == WhenFull::Drop || self.backlog().count() < self.room_for(party, keep)
        })
    }

    pub fn may_skip(&self, party: usize, step: Option<i64>) -> bool {
        self.writers.get(&party).is_some_and(|(terms, highest)| terms.resume && step <= *highest)
    }

    pub fn writer_opened(&mut self, party: usize, terms: &Terms) {
        self.writers.retain(|_, (other, _)| !(other.is_team && terms.is_team));
        self.writers.insert(party, (terms.clone(), self.highest_step()));
        self.bound = Some((terms.keep as usize, terms.when_full));
        terms.cursors.iter().for_each(|cursor| self.make_cursor(cursor));
        self.gone.clear();
        self.readers.values_mut().for_each(|reader| reader.has_heard_of_death = false);
    }

    pub fn reader_opened(
        &mut self,
        party: usize,
        cursor: Option<&str>,
        state: Option<TicketId>,
    ) -> Result<(), Violation> {
        cursor.inspect(|cursor| self.make_cursor(cursor));
        let states = cursor.map_or(&[][..], |cursor| &self.cursors[cursor].states);
        demand!(states.last() == state.as_ref(), "a reader got the state {state:?}, not the last");
        let (cursor, loans, states_seen) =
            (cursor.map(String::from), BTreeMap::new(), states.len());
        self.readers
            .insert(party, Reader { cursor, loans, states_seen, has_heard_of_death: false });
        Ok(())
    }

    pub fn closed(&mut self, party: usize, has_died: bool) {
        self.gone.extend(self.writers.remove(&party).map(|(terms, _)| (has_died, terms.end)));
        self.readers.remove(&party);
    }

    pub fn cursor_removed(&mut self, cursor: &str) {
        let present = self.present();
        self.cursors.remove(cursor);
        self.keep_unclaimed(present);
        self.readers.retain(|_, reader| reader.cursor.as_deref() != Some(cursor));
        self.items.iter_mut().for_each(|item| _ = item.to_do.remove(cursor));
    }

    /// Each old ticket comes with the one that takes its place.
    pub fn reloaded(&mut self, tickets: &[(TicketId, TicketId)]) {
        (self.writers, self.readers, self.gone) = Default::default();
        let states = self.cursors.values_mut().flat_map(|cursor| &mut cursor.states);
        for ticket in self.items.iter_mut().map(|item| &mut item.ticket).chain(states) {
            *ticket = tickets.iter().find(|(old, _)| old == ticket).map_or(*ticket, |it| it.1);
        }
    }

    pub fn doubted(&mut self) {
        self.was_in_doubt = true;
        for reader in self.readers.values_mut() {
            (reader.loans, reader.has_heard_of_death) = Default::default();
        }
    }

    pub fn appended(
        &mut self,
        party: usize,
        (number, step, ticket): (u64, Option<i64>, TicketId),
    ) -> Result<(), Violation> {
        demand!(
            self.writers.contains_key(&party),
            "a writer that is closed or fenced has appended"
        );
        let next = self.items.last().map_or(0, |item| item.number + 1);
        demand!(number == next || self.was_in_doubt && number > next, "{number} is not {next}");
        demand!(step.is_none() || step > self.highest_step(), "step {step:?} does not rise");
        let (keep, when_full) = self.bound.expect("a writer has opened");
        let waits = when_full == WhenFull::Wait;
        demand!(
            !waits || self.backlog().count() < self.room_for(party, keep),
            "a full stream took item {number}"
        );
        let older = Vec::from_iter(self.backlog().filter(|index| !self.is_lent(*index, None)));
        let to_do = self.cursors.keys().map(|cursor| (cursor.clone(), 0)).collect();
        self.items.push(Item { number, step, ticket, to_do });
        self.keep_unclaimed(self.present());
        for index in older.into_iter().filter(|_| !waits) {
            if self.backlog().count() > keep {
                for (cursor, _) in std::mem::take(&mut self.items[index].to_do) {
                    self.cursors.entry(cursor).and_modify(|cursor| cursor.untold += 1);
                }
            }
        }
        Ok(())
    }

    /// `ticket` is of a loan's item.
    pub fn read(
        &mut self,
        party: usize,
        answer: Answer,
        ticket: Option<TicketId>,
    ) -> Result<(), Violation> {
        match answer {
            Answer::Lent(loan) => return self.lent(party, loan, ticket),
            Answer::End | Answer::WriterDied(_) => {
                let due = self.last_word(party);
                let has_died = answer != Answer::End;
                demand!(due == Some(has_died), "a reader got {answer:?}, and {due:?} was due");
                self.readers.entry(party).and_modify(|it| it.has_heard_of_death |= has_died);
            }
            _ => {}
        }
        Ok(())
    }

    /// What a `done` must be answered with: whether it succeeds.
    pub fn may_do(&self, party: usize, loan: u64, has_state: bool) -> bool {
        self.readers.get(&party).is_some_and(|reader| {
            let states = reader.cursor.as_ref().map_or(0, |it| self.cursors[it].states.len());
            reader.loans.contains_key(&loan) && (!has_state || reader.states_seen == states)
        })
    }

    pub fn done(&mut self, party: usize, loan: u64, state: Option<TicketId>) {
        let reader = self.readers.get_mut(&party).expect("it may do it");
        let (index, missed) = reader.loans.remove(&loan).expect("it may do it");
        let Some(name) = &reader.cursor else { return };
        let cursor = self.cursors.get_mut(name).expect("its readers go with it");
        self.items[index].to_do.remove(name);
        cursor.untold -= missed as i64;
        cursor.states.extend(state);
        reader.states_seen += usize::from(state.is_some());
    }

    pub fn given_back(&mut self, party: usize, loan: u64, was_seen: bool) {
        let Some(reader) = self.readers.get_mut(&party) else { return };
        let loan = reader.loans.remove(&loan).filter(|_| !was_seen);
        if let Some(((index, _), cursor)) = loan.zip(reader.cursor.clone()) {
            self.items[index].to_do.entry(cursor).and_modify(|attempts| *attempts -= 1);
        }
    }

    /// All that the stream must hold, and may, but for the items that wait for room.
    pub fn tickets(&self) -> BTreeSet<TicketId> {
        let shown = self.readers.values().flat_map(|it| it.loans.values().map(|loan| loan.0));
        let items = self.present().into_iter().chain(shown);
        let states = self.cursors.values().filter_map(|cursor| cursor.states.last().copied());
        items.map(|index| self.items[index].ticket).chain(states).collect()
    }

    /// Nobody waits who could go on. A writer that is not waiting alone may be behind another.
    pub fn check_waiting(&self, party: usize, is_alone: bool) -> Result<(), Violation> {
        if let Some((keep, when_full)) = self.bound.filter(|_| self.writers.contains_key(&party)) {
            let keep = if is_alone { self.room_for(party, keep) } else { keep };
            let is_full = when_full == WhenFull::Wait && self.backlog().count() >= keep;
            demand!(is_full, "a writer waits although there is room");
            return Ok(());
        }
        let reader = self.readers.get(&party).ok_or("a party that is closed still waits")?;
        let unlent = reader.cursor.as_ref().and_then(|cursor| self.oldest_unlent(cursor));
        demand!(unlent.is_none(), "a reader waits although item {unlent:?} is there");
        demand!(self.last_word(party).is_none(), "a reader waits for writers that have gone");
        Ok(())
    }

    pub fn lag_of(&self, cursor: &str) -> u64 {
        self.items.iter().filter(|item| item.to_do.contains_key(cursor)).count() as u64
    }

    /// A cursor that has done all has been told of each item that it lacked, once.
    pub fn check_missed(&self) -> Result<(), Violation> {
        for (name, Cursor { untold, is_late, .. }) in &self.cursors {
            let is_busy = self.items.iter().any(|item| item.to_do.contains_key(name));
            let is_right = *untold == 0 || *is_late && *untold < 0;
            demand!(is_busy || is_right, "{name} has not been told of {untold} items");
        }
        Ok(())
    }

    fn lent(
        &mut self,
        party: usize,
        loan: Loan,
        ticket: Option<TicketId>,
    ) -> Result<(), Violation> {
        let reader = self.readers.get(&party).ok_or("a reader that is closed got an item")?;
        let due = match &reader.cursor {
            Some(cursor) => self.oldest_unlent(cursor),
            None => self.items.len().checked_sub(1),
        };
        let index = due.ok_or(format!("item {} was lent, and none was due", loan.number))?;
        let item = &mut self.items[index];
        let is_due =
            (loan.number, loan.step, ticket) == (item.number, item.step, Some(item.ticket));
        demand!(is_due, "{loan:?} with {ticket:?} was lent in place of {item:?}");
        if let Some(attempts) = reader.cursor.as_ref().and_then(|it| item.to_do.get_mut(it)) {
            *attempts += 1;
            demand!(loan.attempt == *attempts, "{loan:?} is attempt {attempts}");
        }
        self.readers
            .entry(party)
            .and_modify(|it| _ = it.loans.insert(loan.read, (index, loan.missed)));
        Ok(())
    }

    /// If this reader's loop is to end now, whether that is because a writer has died.
    fn last_word(&self, party: usize) -> Option<bool> {
        let reader = self.readers.get(&party)?;
        let has_work = reader.cursor.as_ref().is_some_and(|cursor| match reader.loans.is_empty() {
            true => self.items.iter().any(|item| item.to_do.contains_key(cursor)),
            false => self.oldest_unlent(cursor).is_some(),
        });
        if has_work || !self.writers.is_empty() || self.gone.is_empty() {
            None
        } else if self.gone.iter().any(|(has_died, _)| *has_died) {
            (!reader.has_heard_of_death).then_some(true)
        } else {
            self.gone.iter().all(|(_, ends)| *ends).then_some(false)
        }
    }

    fn make_cursor(&mut self, name: &str) {
        if !self.cursors.contains_key(name) {
            let present = self.present();
            self.unclaimed.clear();
            present.iter().for_each(|index| _ = self.items[*index].to_do.insert(name.into(), 0));
            let is_late = !self.items.is_empty();
            self.cursors.insert(name.into(), Cursor { is_late, ..Cursor::default() });
        }
    }

    /// A team's two steps on their way must not wait for a reader.
    fn room_for(&self, party: usize, keep: usize) -> usize {
        keep + 2 * usize::from(self.writers[&party].0.is_team)
    }

    fn present(&self) -> BTreeSet<usize> {
        let newest = self.items.len().checked_sub(1);
        self.backlog().chain(newest).chain(self.unclaimed.iter().copied()).collect()
    }

    fn keep_unclaimed(&mut self, present: BTreeSet<usize>) {
        if let Some((keep, WhenFull::Wait)) = self.bound.filter(|_| self.cursors.is_empty()) {
            self.unclaimed = present.into_iter().rev().take(keep).collect();
        }
    }

    fn backlog(&self) -> impl Iterator<Item = usize> {
        (0..self.items.len()).filter(|index| !self.items[*index].to_do.is_empty())
    }

    /// By this cursor, or else by any.
    fn is_lent(&self, index: usize, cursor: Option<&str>) -> bool {
        let is_of = |reader: &&Reader| {
            reader.cursor.as_deref().is_some_and(|it| cursor.is_none_or(|c| c == it))
        };
        self.readers.values().filter(is_of).any(|it| it.loans.values().any(|loan| loan.0 == index))
    }

    fn oldest_unlent(&self, cursor: &str) -> Option<usize> {
        let is_to_do = |index: &usize| self.items[*index].to_do.contains_key(cursor);
        self.backlog().filter(is_to_do).find(|index| !self.is_lent(*index, Some(cursor)))
    }
}
