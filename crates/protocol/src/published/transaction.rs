//! One change to a published name, from its intent to the end of the ticket that it leaves over.
//!
//! The driver does each [`Action`] and gives back one [`Reply`]. A transaction may stop for good between
//! any two, and one made by [`Transaction::sweep`] then goes on from what the record says.
//!
//! Invariants:
//!
//! - The ticket is saved only after its intent is in the record, and committed only after it is saved.
//! - A commit swaps a record that was read before the worker's name was last checked.
//! - Nothing is ended, and no publisher hears of success, until the keepers know the current edition.
//! - A ticket that is known to have become current is ended by its successor alone, whatever is read later.

use std::collections::BTreeSet;

use super::{
    Edition, News, PublishedTicket, Record, Removal, Sighting, Standing, first_revision,
    record::Attempt::{self, Committed, Intent, Void},
};
use crate::{Flaw, Handle, Reason, Settings, TicketId, WorkerId};

#[derive(Clone, Debug, Hash)]
pub struct Transaction {
    id: TicketId,
    proposal: Proposal,
    stage: Stage,
    /// Absent when it must be read.
    record: Option<Record>,
    /// Why this transaction must not commit.
    failure: Option<Failure>,
    /// Whether the name meant anything before, or why it has not changed.
    verdict: Option<Result<bool, Failure>>,
    /// The keepers have been told of the commit, or may have been.
    is_past_undoing: bool,
    is_a_sweep: bool,
    /// The discard that it has had ended.
    ended: Option<PublishedTicket>,
    /// A record has shown its commit.
    has_committed: bool,
    /// A commit got no answer, so a sweep may have finished it.
    may_have_committed: bool,
    /// It has begun again, since a restore brought this edition back. Another may yet remove it.
    /// With it is whether the first try was the one that removed it.
    restored: Option<(Edition, bool)>,
    /// The highest revision that a restore had written before it began.
    restored_at: u64,
    settings: Settings,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Proposal {
    /// The body, and then the object's handles. To unpublish, none.
    pub handles: Vec<Handle>,
    /// The transaction fails if one of this many, from the first, is of a lost value.
    pub required: usize,
    /// The worker that asks, if it connected with a name.
    pub by_name: Option<(String, WorkerId)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Gives [`Reply::Record`].
    Read,
    /// Gives [`Reply::Record`] with `to`, if the record was `from`.
    Swap { from: Record, to: Record },
    /// Gives [`Reply::HasName`].
    CheckName(String, WorkerId),
    /// For [`crate::Node::ask_keepers`]. Gives [`Reply::Keepers`].
    Keepers(KeepersTask),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum KeepersTask {
    Save {
        id: TicketId,
        handles: Vec<Handle>,
        required: usize,
    },
    /// Tells the keepers of its body that this edition has become current.
    Confirm(Edition),
    /// Never fails for a group that is down, but waits for it.
    End(PublishedTicket),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Record(Record),
    /// A swap found another record.
    Conflict,
    HasName(bool),
    Keepers(Result<(), Reason>),
    /// The registry gave no answer that can be believed. A swap may have been made, or may yet be.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Failure {
    Abandoned,
    /// Another worker has taken this one's name.
    Fenced,
    NotSaved(Reason),
    /// Somebody else has finished the attempt, and the record no longer says how.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// Once a swap has gone unanswered, the intent may turn up at any time, and can't be walked away from.
    Intend {
        may_turn_up: bool,
    },
    Save,
    CheckName,
    Commit,
    Withdraw,
    Confirm(Edition),
    /// A registry that was restored meanwhile may have missed the edition, so the record is read again.
    Confirmed,
    End(PublishedTicket),
    Close,
    Done,
}

impl Transaction {
    /// `id` names the attempt and its ticket. Its maker's node must be the one that drives it.
    pub fn new(id: TicketId, proposal: Proposal, settings: &Settings) -> Self {
        let (stage, settings) = (Stage::Intend { may_turn_up: false }, settings.clone());
        Self {
            id,
            proposal,
            stage,
            record: None,
            failure: None,
            verdict: None,
            is_past_undoing: false,
            is_a_sweep: false,
            ended: None,
            has_committed: false,
            may_have_committed: false,
            restored: None,
            restored_at: 0,
            settings,
        }
    }

    /// Finishes one of [`Record::orphans`] or [`Record::committed`], as it was `found`.
    pub fn sweep(id: TicketId, found: &Record, settings: &Settings) -> Self {
        let (stage, failure) = (Stage::Withdraw, Some(Failure::Abandoned));
        let is_past_undoing = found.committed().any(|committed| committed == id);
        let new = Self::new(id, Proposal::default(), settings);
        Self { stage, failure, is_past_undoing, is_a_sweep: true, ..new }
    }

    pub fn id(&self) -> TicketId {
        self.id
    }

    /// It never changes once there is one. The transaction may have more to do.
    pub fn verdict(&self) -> Option<Result<bool, Failure>> {
        match (self.verdict, &self.restored) {
            (Some(Ok(_)), Some((_, false))) => Some(Ok(false)),
            (Some(Err(_) | Ok(false)), Some(_)) => Some(Err(Failure::Unknown)),
            (verdict, _) => verdict,
        }
    }

    /// Whether it has yet to write anything.
    pub fn is_about_to_begin(&self) -> bool {
        self.stage == (Stage::Intend { may_turn_up: false })
    }

    /// Takes the highest revision that the members know a restore to have written. A record may be below
    /// that, if it is new or has gone back unnoticed, and this change must not pass for one that was undone.
    pub fn follow_restore(&mut self, revision: u64) {
        self.restored_at = self.restored_at.max(revision);
    }

    /// Whether it must fail if its worker has lost its name.
    pub fn is_by_name(&self) -> bool {
        self.proposal.by_name.is_some()
    }

    /// Also true of a sweep.
    pub fn publishes_nothing(&self) -> bool {
        self.proposal.handles.is_empty()
    }

    /// What the members are to be told of its record. `kept` is what they said before that was read.
    /// A restore may have discarded one of those just before it was confirmed.
    pub fn news<'a>(&self, name: &str, kept: impl Iterator<Item = &'a Sighting>) -> Vec<News> {
        let Some(record) = &self.record else { return Vec::new() };
        let over = kept.filter(|it| record.current().is_none() && !record.has_replaced(it.ticket));
        let over = over.map(|seen| News::Removed(Removal::Edition(seen.ticket, None, u64::MAX)));
        let published = self.published().and_then(|_| record.showing(name, Standing::Published));
        record.news(name).chain(over).chain(published).collect()
    }

    /// Its own edition, if that was still current once the keepers had confirmed it.
    pub fn published(&self) -> Option<&Edition> {
        let is_done = !self.is_a_sweep && self.verdict.is_some_and(|verdict| verdict.is_ok());
        self.record.as_ref()?.current().filter(|it| is_done && it.ticket.id == self.id)
    }

    /// Takes a record that was read after the members had noted [`Self::news`]. If a restore
    /// has undone the removal before that, it begins again. It does so even if nobody waits any more,
    /// or the next restore would carry out what the members have noted.
    pub fn on_removal_noted(&mut self, record: Record) {
        let Some(told) = self.record.as_ref().filter(|told| told.current().is_none()) else {
            return;
        };
        let Some(back) = record.current().filter(|_| told.is_undone_by(&record)) else {
            // With no note of it, another may have removed what a restore brought back. Not if a
            // publish has carried on the run, though.
            let is_in_doubt = told.removed_by(self.id).is_some_and(|(_, run)| {
                record.attempt(self.id).and_then(Attempt::discard).is_none()
                    && record.current().is_none_or(|it| it.run().first != run.first)
            });
            if is_in_doubt {
                self.verdict = Some(Err(Failure::Unknown));
            }
            return;
        };
        if !self.is_a_sweep {
            let was_published = self.verdict() == Some(Ok(true));
            *self = Self::new(self.id, self.proposal.clone(), &self.settings);
            self.restored = Some((back.clone(), was_published));
        } else {
            self.verdict = Some(Err(Failure::Unknown));
            self.on_reply(Reply::Record(record));
        }
    }

    /// The driver first renews its lease.
    pub fn is_about_to_confirm(&self) -> bool {
        matches!(self.stage, Stage::Confirm(_)) && self.record.is_some()
    }

    /// The driver may put that off for as long as it likes.
    pub fn is_about_to_end_a_ticket(&self) -> bool {
        matches!(self.stage, Stage::End(_)) && self.record.is_some()
    }

    /// Its commit got no answer, and the record has no trace of it. The driver first hears the members.
    pub fn is_about_to_end_a_possible_edition(&self) -> bool {
        self.may_have_committed
            && matches!(&self.stage, Stage::End(ticket) if ticket.id == self.id)
            && self.record.as_ref().is_some_and(|record| record.attempt(self.id).is_none())
    }

    /// Takes all the confirmed editions of the name that are kept, if that could be known.
    pub fn on_heard(&mut self, kept: Option<&BTreeSet<Sighting>>) {
        match kept.is_some_and(|kept| kept.iter().all(|seen| seen.ticket != self.id)) {
            true => self.may_have_committed = false,
            false => self.stage = Stage::Done,
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Nobody waits any more, so no further commit is tried.
    pub fn abandon(&mut self) {
        self.failure.get_or_insert(Failure::Abandoned);
    }

    /// What to do next in this view, or nothing once all is done.
    pub fn action(&self, view: u64) -> Option<Action> {
        let Proposal { handles, required, by_name } = &self.proposal;
        let swap = |from: &Record, to| Action::Swap { from: from.clone(), to };
        Some(match (&self.stage, &self.record) {
            (Stage::Done, _) => return None,
            (_, None) | (Stage::Confirmed, _) => Action::Read,
            (Stage::Intend { .. }, Some(record)) => {
                let intent = Intent { ticket: self.ticket(), by_name: by_name.clone() };
                let least = first_revision(view).max(self.restored_at);
                swap(record, record.intending(self.id, intent, least))
            }
            (Stage::Save, _) => {
                let (id, handles, required) = (self.id, handles.clone(), *required);
                Action::Keepers(KeepersTask::Save { id, handles, required })
            }
            (Stage::CheckName, _) => {
                let (name, worker) = by_name.clone().expect("only a name is checked");
                Action::CheckName(name, worker)
            }
            (Stage::Commit, Some(record)) => {
                swap(record, record.committing(self.id, handles.first().copied()))
            }
            (Stage::Withdraw, Some(record)) => swap(record, record.voiding(self.id)),
            (Stage::Confirm(edition), _) => Action::Keepers(KeepersTask::Confirm(edition.clone())),
            (Stage::End(ticket), _) => Action::Keepers(KeepersTask::End(ticket.clone())),
            (Stage::Close, Some(record)) => swap(record, record.closing(self.id)),
        })
    }

    pub fn on_reply(&mut self, reply: Reply) {
        self.may_have_committed |= reply == Reply::Failed && self.stage == Stage::Commit;
        match (reply, &mut self.stage) {
            (Reply::Record(record), _) => {
                self.has_committed |= record.committed().any(|id| id == self.id);
                self.stage = self.stage_for(&record);
                self.record = Some(record);
            }
            (Reply::Failed, Stage::Intend { may_turn_up }) => {
                *may_turn_up |= self.record.take().is_some();
            }
            (Reply::Conflict | Reply::Failed | Reply::Keepers(Err(Reason::Behind)), _) => {
                self.record = None;
            }
            (Reply::HasName(true), _) => self.stage = Stage::Commit,
            (Reply::HasName(false), _) => self.failure = Some(Failure::Fenced),
            (Reply::Keepers(Ok(())), Stage::Save) => self.stage = self.stage_once_saved(),
            (Reply::Keepers(Err(reason)), Stage::Save) => {
                self.failure.get_or_insert(Failure::NotSaved(reason));
            }
            // No restore would bring the edition back, so the older one stays. A sweep tries again.
            (Reply::Keepers(Err(_)), Stage::Confirm(_)) => {
                self.verdict.get_or_insert(Err(Failure::Unknown));
                self.stage = Stage::Done;
            }
            (Reply::Keepers(Ok(())), Stage::Confirm(_)) => {
                (self.stage, self.is_past_undoing) = (Stage::Confirmed, true);
            }
            (Reply::Keepers(_), stage) => {
                if let Stage::End(ticket) = stage {
                    self.ended = Some(ticket.clone());
                }
                let is_open = self.record.as_ref().is_some_and(|r| r.attempt(self.id).is_some());
                self.stage = if is_open { Stage::Close } else { Stage::Done };
            }
        }
        if self.stage == Stage::Commit
            && let Some((restored, second)) = self.second_edition()
        {
            // If not, another has removed the one that came back.
            let was_replaced = second.comes_after(restored);
            self.verdict.get_or_insert(Ok(was_replaced));
            self.stage = Stage::Withdraw;
        }
        if let Some(failure) = self.failure {
            match self.stage {
                Stage::Intend { may_turn_up: false } => self.finish(failure),
                Stage::Save | Stage::CheckName | Stage::Commit => self.stage = Stage::Withdraw,
                _ => {}
            }
        }
        if self.is_past_undoing && self.is_about_to_undo() {
            self.verdict.get_or_insert(Err(Failure::Unknown));
            self.stage = Stage::Done;
        }
    }

    /// The edition that came back, and another that is current, which a second try must leave.
    fn second_edition(&self) -> Option<(&Edition, &Edition)> {
        let (restored, current) = (&self.restored.as_ref()?.0, self.record.as_ref()?.current()?);
        (restored.ticket.id != current.ticket.id).then_some((restored, current))
    }

    /// By a record that shows this attempt as never committed, or after its publisher has heard of success.
    fn is_about_to_undo(&self) -> bool {
        let Some(record) = &self.record else { return false };
        match &self.stage {
            Stage::Withdraw => true,
            Stage::End(ticket) if ticket.id == self.id => {
                record.uncommitted(self.id).is_some() || matches!(self.verdict, Some(Ok(_)))
            }
            _ => false,
        }
    }

    /// The record has the last word, since others may void this attempt, or finish it.
    fn stage_for(&mut self, record: &Record) -> Stage {
        match (record.attempt(self.id), &self.stage) {
            (None, Stage::Intend { .. }) => self.stage.clone(),
            (None, Stage::Close) => Stage::Done,
            (None, _) if record.current().is_some_and(|edition| edition.ticket.id == self.id) => {
                self.verdict.get_or_insert(Ok(true));
                Stage::Done
            }
            // A restore misses whatever is saved after it. But an edition is ended by its successor alone.
            (None, _) => {
                self.verdict.get_or_insert(Err(Failure::Unknown));
                self.ticket()
                    .filter(|_| !self.has_committed && !record.has_replaced(self.id))
                    .map_or(Stage::Done, Stage::End)
            }
            (Some(Intent { ticket: Some(_), .. }), Stage::Intend { .. } | Stage::Save) => {
                Stage::Save
            }
            (Some(Intent { .. }), Stage::Commit) if self.settings.has(Flaw::CheckNameOnce) => {
                Stage::Commit
            }
            (Some(Intent { .. }), _) => self.stage_once_saved(),
            // A restore has given its id to another discard, which is for the next sweep.
            (Some(attempt), Stage::Close)
                if self.is_a_sweep && attempt.discard() != self.ended.as_ref() =>
            {
                Stage::Done
            }
            (Some(_), Stage::Close) => Stage::Close,
            (Some(attempt), _) => self.stage_once_decided(attempt, record.current()),
        }
    }

    fn stage_once_saved(&self) -> Stage {
        if self.proposal.by_name.is_some() { Stage::CheckName } else { Stage::Commit }
    }

    fn stage_once_decided(&mut self, attempt: &Attempt, current: Option<&Edition>) -> Stage {
        let is_confirmed = matches!(self.stage, Stage::Confirmed | Stage::End(_))
            || self.settings.has(Flaw::NoConfirmation);
        let verdict = match (attempt, current) {
            (Committed { .. }, Some(edition)) if !is_confirmed => {
                return Stage::Confirm(edition.clone());
            }
            // Others void an intent only for that, or once this node has been expelled.
            (Void { .. }, _) => Err(*self.failure.get_or_insert(Failure::Fenced)),
            _ => Ok(attempt.discard().is_some()),
        };
        self.verdict.get_or_insert(verdict);
        attempt.discard().cloned().map_or(Stage::Close, Stage::End)
    }

    fn finish(&mut self, failure: Failure) {
        (self.stage, self.verdict) = (Stage::Done, Some(Err(failure)));
    }

    fn ticket(&self) -> Option<PublishedTicket> {
        let groups = self.proposal.handles.iter().map(|handle| handle.value.group());
        (groups.len() > 0).then(|| PublishedTicket { id: self.id, groups: groups.collect() })
    }
}
