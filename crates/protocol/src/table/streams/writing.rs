//! A stream's writers: opening, room, steps, and what their going means.

use serde::{Deserialize, Serialize};

use super::{Change, Kept, Party, Stream, stream::Item};
use crate::{
    Flaw,
    streams::{Answer, MOST_STEPS_AHEAD, Object, Refusal, Terms, WhenFull},
    table::published::PublishedTicket,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Writer {
    ends: bool,
    /// If it resumes, the stream's highest step when it opened.
    skips_up_to: Option<i64>,
    is_team: bool,
    /// The last step that it added, with that item's number.
    last: Option<(i64, u64)>,
    pub answer: Answer,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Offer {
    pub writer: Party,
    pub kept: Kept,
    step: Option<i64>,
}

/// How writers have gone since the last one opened. The later of these outweighs the earlier.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(super) enum Ending {
    #[default]
    NotYet,
    Ended,
    LeftOpen,
    Died,
}

impl Stream {
    pub(super) fn open_writer(
        &mut self,
        party: Party,
        terms: &Terms,
        change: &mut Change,
    ) -> Result<Answer, Refusal> {
        let Terms { keep, when_full, ref cursors, end, resume, is_team } = *terms;
        match self.bound {
            Some(own) if own != (keep, when_full) => return Err(Refusal::OtherTerms(own.0, own.1)),
            _ if when_full == WhenFull::Wait && self.cursors.is_empty() && cursors.is_empty() => {
                return Err(Refusal::NoCursor);
            }
            _ => self.make_cursors(cursors)?,
        }
        if is_team && !change.has(Flaw::NoTeamFence) {
            let last_team = self.writers.iter().find(|(_, it)| it.is_team).map(|(party, _)| *party);
            last_team.into_iter().for_each(|last| self.close_writer(last, true, change));
        }
        let skips_up_to = self.last_step.filter(|_| resume);
        let writer = Writer { ends: end, skips_up_to, is_team, last: None, answer: Answer::Done };
        self.writers.insert(party, writer);
        (self.bound, self.ending) = (Some((keep, when_full)), Ending::NotYet);
        self.openings = self.openings.saturating_add(1);
        Ok(Answer::Opened { last_step: self.last_step })
    }

    pub(super) fn offer(
        &mut self,
        party: Party,
        (object, ticket): (&Object, &mut Option<PublishedTicket>),
        step: Option<i64>,
    ) -> Result<Answer, Refusal> {
        let writer = self.writers.get_mut(&party).filter(|it| it.answer != Answer::Waiting);
        let writer = writer.ok_or(Refusal::OutOfTurn)?;
        writer.answer = writer.objection_to(step, self.last_step).unwrap_or(Answer::Waiting);
        if writer.answer == Answer::Waiting {
            let kept = Kept { object: object.clone(), ticket: ticket.take() };
            self.offers.push_back(Offer { writer: party, kept, step });
        }
        Ok(writer.answer)
    }

    pub(super) fn await_room(&mut self, party: Party) -> Result<Answer, Refusal> {
        if self.waiting_team != Some(party) {
            let writer = self.writers.get_mut(&party).filter(|_| self.waiting_team.is_none());
            let writer = writer.filter(|it| it.is_team && it.answer != Answer::Waiting);
            writer.ok_or(Refusal::OutOfTurn)?.answer = Answer::Waiting;
            self.waiting_team = Some(party);
        }
        Ok(Answer::Waiting)
    }

    /// How many items it has beyond its `keep`, if it waits.
    pub(super) fn excess(&self) -> u32 {
        let keep = self.bound.filter(|it| it.1 == WhenFull::Wait).map(|it| it.0);
        keep.map_or(0, |keep| (self.backlog() as u32).saturating_sub(keep))
    }

    pub(super) fn withdraw(
        &mut self,
        party: Party,
        change: &mut Change,
    ) -> Result<Answer, Refusal> {
        if let Some(place) = self.offers.iter().position(|offer| offer.writer == party) {
            self.offers.remove(place).into_iter().for_each(|offer| change.discard(offer.kept));
            self.answer_writer(party, Answer::Withdrawn, change);
        }
        if self.waiting_team.take_if(|it| *it == party).is_some() {
            self.answer_writer(party, Answer::Withdrawn, change);
        }
        self.writers.get(&party).map(|writer| writer.answer).ok_or(Refusal::OutOfTurn)
    }

    pub(super) fn close_writer(&mut self, party: Party, has_died: bool, change: &mut Change) {
        _ = self.withdraw(party, change);
        let Some(writer) = self.writers.remove(&party) else { return };
        change.closed.push(party);
        self.ending = self.ending.max(match writer.ends {
            _ if has_died && !change.has(Flaw::DeathEndsStream) => Ending::Died,
            true => Ending::Ended,
            false => Ending::LeftOpen,
        });
    }

    pub(super) fn admit_offers(&mut self, change: &mut Change) {
        let Some((keep, when_full)) = self.bound else { return };
        let has_room = |stream: &Self, party: &Party| {
            let more = if stream.writers[party].is_team { MOST_STEPS_AHEAD } else { 0 };
            when_full == WhenFull::Drop || stream.backlog() < keep as usize + more as usize
        };
        while self.offers.front().is_some_and(|offer| has_room(self, &offer.writer))
            && let Some(offer) = self.offers.pop_front()
        {
            let party = offer.writer;
            // Another writer's step may have come in while it waited.
            let answer = match self.writers[&party].objection_to(offer.step, self.last_step) {
                Some(objection) => {
                    change.discard(offer.kept);
                    objection
                }
                None => Answer::Appended(self.add(offer, change)),
            };
            self.answer_writer(party, answer, change);
            if when_full == WhenFull::Drop {
                self.drop_beyond(keep as usize, change);
            }
        }
        if let Some(party) = self.waiting_team.filter(|party| has_room(self, party)) {
            self.waiting_team = None;
            self.answer_writer(party, Answer::Done, change);
        }
    }

    pub(super) fn answer_writer(&mut self, party: Party, answer: Answer, change: &mut Change) {
        self.writers.entry(party).and_modify(|writer| writer.answer = answer);
        change.after.answered.push(party);
    }

    fn add(&mut self, Offer { writer, kept, step }: Offer, change: &mut Change) -> u64 {
        let (place, owed) = (self.next_place, self.cursors.len() as u32);
        let number = place.saturating_add(self.leap);
        self.items.insert(place, Item { kept, number, step, owed, lent: 0, plots: 0 });
        self.next_place += 1;
        self.cursors.values_mut().for_each(|cursor| cursor.lag += 1);
        if let Some(step) = step {
            self.last_step = Some(step);
            self.writers.entry(writer).and_modify(|writer| writer.last = Some((step, number)));
        }
        place.checked_sub(1).into_iter().for_each(|previous| self.review(previous, change));
        self.trim_unclaimed(change);
        number
    }

    /// Never the newest, nor one that is lent.
    fn drop_beyond(&mut self, keep: usize, change: &mut Change) {
        let excess = self.backlog().saturating_sub(keep);
        let older = self.items.range(..self.next_place.saturating_sub(1));
        let unlent = older.filter(|(_, item)| item.lent == 0).map(|(place, _)| *place);
        for place in Vec::from_iter(unlent.take(excess)) {
            self.cursors.values_mut().for_each(|cursor| cursor.on_dropped(place));
            self.end_item(place, change);
        }
    }
}

impl Writer {
    /// Why a step adds nothing to a stream that has this highest one.
    fn objection_to(&self, step: Option<i64>, highest: Option<i64>) -> Option<Answer> {
        let (step, highest) = step.zip(highest).filter(|(step, highest)| step <= highest)?;
        Some(match self.last {
            Some((last, number)) if last == step => Answer::Repeated(number),
            _ if Some(step) <= self.skips_up_to => Answer::Skipped,
            _ => Answer::Refused(Refusal::LowStep(highest)),
        })
    }
}
