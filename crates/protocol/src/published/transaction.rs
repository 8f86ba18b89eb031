//! One change to a published name, or the ending of one discard.
//!
//! The driver does each [`Action`] and gives back one [`Reply`]. A transaction may stop for good between
//! any two, and the table then still has every ticket that it may have saved.
//!
//! Invariants:
//!
//! - A keeper is asked to save or end a ticket only once it has applied the entry that calls for that.
//! - A ticket is committed only after it is saved.
//! - No publisher hears of success until every keeper of the body has applied the commit.

use std::collections::BTreeSet;

use super::PublishedTicket;
use crate::{
    Flaw, GroupId, Handle, Reason, Settings, TicketId, WorkerId,
    streams::{Answer, Request},
    table::{
        published::{Op, OpResult},
        streams::Party,
    },
};

/// Whether the name meant anything before, or why it may not have changed.
pub type Verdict = Result<bool, Failure>;

#[derive(Clone, Debug, Hash)]
pub struct Transaction {
    name: String,
    ticket: PublishedTicket,
    proposal: Proposal,
    stage: Stage,
    verdict: Option<Verdict>,
    answer: Option<Answer>,
    settings: Settings,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Proposal {
    /// The body, and then the object's handles. To unpublish, none.
    pub handles: Vec<Handle>,
    /// The transaction fails if one of this many, from the first, is of a lost value.
    pub required: usize,
    /// The worker that asks, if it connected with a name.
    pub by: Option<WorkerId>,
    /// The ticket goes to a stream with this request, and not under the name.
    pub stream: Option<(Party, Request)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Gives [`Reply::Done`] once a leader has answered.
    Read,
    /// Gives [`Reply::Applied`].
    Submit(Op),
    /// Gives [`Reply::Done`] once all that these groups name have applied that entry. A keeper that is
    /// absent can do nothing until it has, so it is waited for only if the entry must outlive the rest.
    Await { index: u64, groups: BTreeSet<GroupId>, even_absent: bool },
    /// For [`crate::Node::ask_keepers`]. Gives [`Reply::Done`] or [`Reply::Failed`].
    Keepers(KeepersTask),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum KeepersTask {
    Save {
        id: TicketId,
        handles: Vec<Handle>,
        required: usize,
    },
    /// Never fails for a group that is down, but waits for it.
    End(PublishedTicket),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reply {
    Done,
    /// With the index of its entry, or of a later one.
    Applied(OpResult, u64),
    Failed(Reason),
    /// The transaction was abandoned, and its action has been taken back.
    Withdrawn,
}

/// After any but `Unknown`, the name is unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Failure {
    Abandoned,
    /// Another worker has taken this one's name.
    Fenced,
    InDoubt,
    IsStream,
    IsObject,
    NotSaved(Reason),
    /// It was abandoned after its change had been sent.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// So that a removal is not left waiting for a leader, to be made long after its caller has gone.
    Read,
    Remove,
    Intend,
    AwaitIntent(u64),
    Save,
    Commit,
    AwaitCommit {
        index: u64,
        was_published: bool,
    },
    AwaitDiscard(u64),
    End,
    Close,
    Done,
}

impl Transaction {
    /// `id` names its ticket. Its maker's node must be the one that drives it.
    pub fn new(name: String, id: TicketId, proposal: Proposal, settings: &Settings) -> Self {
        let groups = proposal.handles.iter().map(|handle| handle.value.group()).collect();
        let stage = if proposal.handles.is_empty() { Stage::Read } else { Stage::Intend };
        let (ticket, settings) = (PublishedTicket { id, groups }, settings.clone());
        Self { name, ticket, proposal, stage, verdict: None, answer: None, settings }
    }

    /// Ends a ticket that the table has as a discard at this index. Any number of nodes may do so.
    pub fn ending(name: String, ticket: PublishedTicket, index: u64, settings: &Settings) -> Self {
        let (proposal, stage) = (Proposal::default(), Stage::AwaitDiscard(index));
        Self {
            name,
            ticket,
            proposal,
            stage,
            verdict: None,
            answer: None,
            settings: settings.clone(),
        }
    }

    /// Only waits until this value's keepers have applied that entry, as the last step of an append does.
    pub fn confirming(id: TicketId, handle: Handle, index: u64, settings: &Settings) -> Self {
        let proposal = Proposal { handles: vec![handle], ..Proposal::default() };
        let stage = Stage::AwaitCommit { index, was_published: false };
        Self {
            stage,
            answer: Some(Answer::Done),
            ..Self::new(String::new(), id, proposal, settings)
        }
    }

    /// What to tell a stream's party in place of the verdict, if this is for one.
    pub fn answer(&self) -> Option<Result<Answer, Failure>> {
        let is_confirming = self.name.is_empty() && self.answer.is_some();
        let verdict = self.verdict.filter(|_| self.proposal.stream.is_some() || is_confirming)?;
        Some(verdict.and_then(|_| self.answer.ok_or(Failure::Unknown)))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn id(&self) -> TicketId {
        self.ticket.id
    }

    /// It never changes once there is one. The transaction may have more to do.
    pub fn verdict(&self) -> Option<Verdict> {
        self.verdict
    }

    /// Nobody waits any more, so no change is sent from now on. Says whether the driver should try to
    /// take the present action back. If it can, it replies [`Reply::Withdrawn`].
    pub fn abandon(&mut self) -> bool {
        let failure = match self.stage {
            _ if self.verdict.is_some() => return false,
            Stage::Read | Stage::Intend | Stage::AwaitIntent(_) | Stage::Save => Failure::Abandoned,
            Stage::Remove | Stage::Commit | Stage::AwaitCommit { .. } => Failure::Unknown,
            Stage::AwaitDiscard(_) | Stage::End | Stage::Close | Stage::Done => return false,
        };
        self.verdict = Some(Err(failure));
        true
    }

    /// What to do next, or nothing once all is done.
    pub fn action(&self) -> Option<Action> {
        let (Proposal { handles, required, by, stream }, id) = (&self.proposal, self.ticket.id);
        let (name, ticket) = (|| self.name.clone(), || self.ticket.clone());
        Some(match self.stage {
            Stage::Read => Action::Read,
            Stage::Remove => Action::Submit(Op::Remove { name: name(), by: *by }),
            Stage::Intend => Action::Submit(Op::Intend { name: name(), ticket: ticket() }),
            Stage::AwaitIntent(_) | Stage::AwaitDiscard(_)
                if self.settings.has(Flaw::ActBeforeApplied) =>
            {
                Action::Await { index: 0, groups: BTreeSet::new(), even_absent: false }
            }
            Stage::AwaitIntent(index) | Stage::AwaitDiscard(index) => {
                Action::Await { index, groups: ticket().groups, even_absent: false }
            }
            Stage::Save => {
                let (handles, required) = (handles.clone(), *required);
                Action::Keepers(KeepersTask::Save { id, handles, required })
            }
            Stage::Commit => Action::Submit(match stream.clone() {
                Some((party, request)) => Op::Stream { party, request, intent: Some(id) },
                None => {
                    let by = by.filter(|_| !self.settings.has(Flaw::NoFence));
                    Op::Commit { intent: id, body: handles[0], by }
                }
            }),
            Stage::AwaitCommit { index, .. } => {
                let index = if self.settings.has(Flaw::NoConfirmation) { 0 } else { index };
                Action::Await {
                    index,
                    groups: [handles[0].value.group()].into(),
                    even_absent: true,
                }
            }
            Stage::End => Action::Keepers(KeepersTask::End(ticket())),
            Stage::Close => Action::Submit(Op::Ended(id)),
            Stage::Done => return None,
        })
    }

    pub fn on_reply(&mut self, reply: Reply) {
        let goes_on = self.verdict.is_none();
        self.stage = match (self.stage, reply) {
            (Stage::Read, _) if goes_on => Stage::Remove,
            (Stage::Intend, Reply::Applied(OpResult::Noted, index)) if goes_on => {
                Stage::AwaitIntent(index)
            }
            (Stage::AwaitIntent(_), _) if goes_on => Stage::Save,
            (Stage::Intend, Reply::Applied(OpResult::Noted, _)) | (Stage::AwaitIntent(_), _) => {
                Stage::Close
            }
            (Stage::Save, Reply::Done) if goes_on => Stage::Commit,
            (Stage::Commit, Reply::Applied(OpResult::Changed(old), index)) if goes_on => {
                Stage::AwaitCommit { index, was_published: old.is_some() }
            }
            (Stage::Commit | Stage::Remove, Reply::Applied(OpResult::Changed(old), _)) => {
                self.decide(Ok(old.is_some()), Stage::Done)
            }
            (Stage::Remove, Reply::Applied(OpResult::Stream { .. }, _)) => {
                self.decide(Ok(true), Stage::Done)
            }
            (Stage::Commit, Reply::Applied(OpResult::Stream { answer, has_taken }, index)) => {
                self.answer = Some(answer);
                match answer {
                    _ if !has_taken => self.decide(Ok(false), Stage::End),
                    Answer::Appended(_) | Answer::Done if goes_on => {
                        Stage::AwaitCommit { index, was_published: false }
                    }
                    _ => self.decide(Ok(false), Stage::Done),
                }
            }
            (Stage::AwaitCommit { was_published, .. }, _) => {
                self.decide(Ok(was_published), Stage::Done)
            }
            (Stage::Read | Stage::Remove | Stage::Intend, _) => self.fail(reply, Stage::Done),
            (Stage::Save | Stage::Commit, _) => self.fail(reply, Stage::End),
            (Stage::AwaitDiscard(_), _) => Stage::End,
            (Stage::End, Reply::Done) => Stage::Close,
            (Stage::End | Stage::Close | Stage::Done, _) => Stage::Done,
        };
    }

    fn fail(&mut self, reply: Reply, then: Stage) -> Stage {
        let failure = match reply {
            Reply::Applied(OpResult::Fenced, _) => Failure::Fenced,
            Reply::Applied(OpResult::InDoubt, _) => Failure::InDoubt,
            Reply::Applied(OpResult::IsStream, _) => Failure::IsStream,
            Reply::Applied(OpResult::IsObject, _) => Failure::IsObject,
            Reply::Failed(reason) => Failure::NotSaved(reason),
            _ => Failure::Abandoned,
        };
        self.decide(Err(failure), then)
    }

    fn decide(&mut self, verdict: Verdict, then: Stage) -> Stage {
        self.verdict.get_or_insert(verdict);
        then
    }
}
