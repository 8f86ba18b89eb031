//! The names that this node's workers claim, have and give up.
//!
//! Invariants:
//!
//! - A claim is sent only after a leader has answered, so one that finds no leader changes nothing.
//! - A worker takes a name once at most, and only from a holder that it has seen.
//! - Every claim that has been sent is followed by a release, when its worker goes or gives up.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    Event, Host, HostEvent, Time, WorkerId,
    table::{
        self, OpId, ReadId,
        names::{Op, OpResult},
    },
};

/// A name's last holder may have only just died, and its node not noticed yet.
const NAME_FREED_WITHIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NotClaimed {
    KeptBy(WorkerId),
    /// Its time ran out, and nothing was changed.
    Overdue,
    /// Its time ran out after it was sent. It may yet take the name, which it then gives up.
    Unknown,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Claims {
    pending: BTreeMap<WorkerId, Claim>,
    outcomes: VecDeque<(WorkerId, Result<u64, NotClaimed>)>,
}

#[derive(Clone, Debug, Hash)]
struct Claim {
    name: String,
    replace: bool,
    deadline: Time,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Reading(ReadId),
    /// Until this holder is found to have gone, or that time.
    Waiting(WorkerId, Time),
    Sent(OpId),
}

impl Claims {
    /// For a new worker of this node. With `replace`, it takes the name even from one that may be alive.
    pub fn claim(
        &mut self,
        host: &mut Host,
        worker: WorkerId,
        name: String,
        replace: bool,
        now: Time,
        patience: Duration,
    ) {
        let (stage, deadline) = (Stage::Reading(host.read()), now + patience);
        self.pending.insert(worker, Claim { name, replace, deadline, stage });
    }

    /// A worker of this node has gone. Any claim of its ends with no outcome.
    pub fn release(&mut self, host: &mut Host, worker: WorkerId) {
        let may_have_name = match self.pending.remove(&worker).map(|claim| claim.stage) {
            Some(Stage::Sent(op)) => !host.withdraw_op(op),
            _ => host.table().is_some_and(|table| table.names.name_of(worker).is_some()),
        };
        if may_have_name {
            host.submit(table::Op::Name(Op::Release { worker: worker.index }));
        }
    }

    pub fn on_event(&mut self, host: &mut Host, event: &HostEvent, now: Time) {
        match *event {
            HostEvent::Result(op, table::OpResult::Name(ref result)) => {
                for worker in self.those(|stage| stage == Stage::Sent(op)) {
                    match *result {
                        OpResult::Claimed(number) => self.end(worker, Ok(number)),
                        _ => self.decide(worker, None, host, now),
                    }
                }
            }
            HostEvent::Node(Event::Gone(gone)) => {
                for worker in self.those(|it| matches!(it, Stage::Waiting(by, _) if by == gone)) {
                    self.decide(worker, Some(gone), host, now);
                }
            }
            HostEvent::Expelled => *self = Self::default(),
            _ => {}
        }
    }

    pub fn tend(&mut self, host: &mut Host, now: Time) {
        for worker in self.those(|_| true) {
            let Claim { ref name, deadline, stage, .. } = self.pending[&worker];
            let holder = host.table().and_then(|table| table.names.holder(name));
            match stage {
                Stage::Reading(read) if host.has_read(read) => self.decide(worker, None, host, now),
                Stage::Waiting(by, _) if holder != Some(by) => self.decide(worker, None, host, now),
                Stage::Waiting(by, until) if until <= now => {
                    self.end(worker, Err(NotClaimed::KeptBy(by)));
                }
                Stage::Sent(op) if deadline <= now && !host.withdraw_op(op) => {
                    self.release(host, worker);
                    self.end(worker, Err(NotClaimed::Unknown));
                }
                Stage::Reading(_) | Stage::Sent(_) if deadline <= now => {
                    self.end(worker, Err(NotClaimed::Overdue));
                }
                _ => {}
            }
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        let timer = |claim: &Claim| match claim.stage {
            Stage::Waiting(_, until) => until,
            _ => claim.deadline,
        };
        self.pending.values().map(timer).min()
    }

    /// A claim that has been made gives its number.
    pub fn poll_outcome(&mut self) -> Option<(WorkerId, Result<u64, NotClaimed>)> {
        self.outcomes.pop_front()
    }

    /// The table has all that was committed before the claim began.
    fn decide(&mut self, worker: WorkerId, gone: Option<WorkerId>, host: &mut Host, now: Time) {
        let Some(claim) = self.pending.get_mut(&worker) else { return };
        let from = host.table().and_then(|table| table.names.holder(&claim.name));
        claim.stage = match from.filter(|_| !claim.replace && from != gone) {
            Some(holder) => {
                host.node_mut().into_iter().for_each(|node| node.inquire(holder));
                Stage::Waiting(holder, (now + NAME_FREED_WITHIN).min(claim.deadline))
            }
            None => {
                let op = Op::Claim { name: claim.name.clone(), worker: worker.index, from };
                Stage::Sent(host.submit(table::Op::Name(op)))
            }
        };
    }

    fn those(&self, test: impl Fn(Stage) -> bool) -> Vec<WorkerId> {
        self.pending.iter().filter(|(_, claim)| test(claim.stage)).map(|(id, _)| *id).collect()
    }

    fn end(&mut self, worker: WorkerId, outcome: Result<u64, NotClaimed>) {
        self.pending.remove(&worker);
        self.outcomes.push_back((worker, outcome));
    }
}
