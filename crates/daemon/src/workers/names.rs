//! The protocol's parts for both kinds of name, with the threads that wait for them.

use std::{sync::mpsc, time::Duration};

use moorings_ipc::{Failure, Outcome};
use moorings_protocol::{
    Host, HostEvent, Settings, Time, WorkerId,
    naming::{Claims, Directory, NotClaimed},
    published::{ChangeId, Proposal, Publications, Streaming, Verdict},
};
use moorings_shm::{awake_time, boottime};
use rustc_hash::FxHashMap;

use crate::{commander::Commander, failures, workers::watches::Watches};

/// How long a call that needs only the log tries for.
pub const LOG_WAIT: Duration = Duration::from_secs(10);

pub struct Names {
    pub claims: Claims,
    pub directory: Directory,
    pub publications: Publications,
    pub streaming: Streaming,
    pub watches: Watches,
    /// The workers whose claims are under way, each with its name.
    connecting: FxHashMap<WorkerId, (String, mpsc::Sender<Result<u64, Failure>>)>,
    removals: Vec<Removal>,
}

/// What a client that connects has asked for.
pub struct Claim {
    pub worker: WorkerId,
    pub name: String,
    pub replace: bool,
    /// Gets the claim's number. It is dropped if the worker goes first.
    pub reply: mpsc::Sender<Result<u64, Failure>>,
}

/// An operator's `unpublish`.
struct Removal {
    change: ChangeId,
    name: String,
    commander: Commander,
    deadline: Time,
    reply: mpsc::Sender<Result<Outcome, Failure>>,
}

impl Names {
    pub fn new(settings: &Settings) -> Self {
        Self {
            claims: Claims::default(),
            directory: Directory::default(),
            publications: Publications::new(settings),
            streaming: Streaming::default(),
            watches: Watches::default(),
            connecting: FxHashMap::default(),
            removals: Vec::new(),
        }
    }

    pub fn claim(&mut self, claim: Claim, host: &mut Host, now: Time) {
        let Claim { worker, name, replace, reply } = claim;
        self.claims.claim(host, worker, name.clone(), replace, now, LOG_WAIT);
        self.connecting.insert(worker, (name, reply));
    }

    pub fn answer_claim(&mut self, worker: WorkerId, outcome: Result<u64, NotClaimed>) {
        if let Some((name, reply)) = self.connecting.remove(&worker) {
            _ = reply.send(outcome.map_err(|why| failures::not_claimed(&name, why)));
        }
    }

    /// A worker on this host has gone.
    pub fn release(&mut self, worker: WorkerId, host: &mut Host) {
        self.watches.forget_watcher(worker);
        self.connecting.remove(&worker);
        self.streaming.release(host, &mut self.publications, worker);
        self.claims.release(host, worker);
    }

    /// For an operator, who gets no reply if this node is not a member.
    pub fn unpublish(
        &mut self,
        (name, commander): (String, Commander),
        reply: mpsc::Sender<Result<Outcome, Failure>>,
        host: &mut Host,
        now: Time,
    ) {
        if let Some(change) = self.publications.change(host, name.clone(), Proposal::default()) {
            self.removals.push(Removal {
                change,
                name,
                commander,
                deadline: now + LOG_WAIT,
                reply,
            });
        }
    }

    /// Passes the verdict on, if it is for an operator.
    pub fn answer_removal(&mut self, change: ChangeId, verdict: Verdict) {
        for Removal { name, reply, .. } in self.removals.extract_if(.., |it| it.change == change) {
            _ = reply.send(failures::answer_to_change(&name, verdict));
        }
    }

    pub fn on_event(&mut self, host: &mut Host, event: &HostEvent, now: Time) {
        self.claims.on_event(host, event, now);
        self.directory.on_event(host, event);
        self.publications.on_event(host, event, now);
        self.streaming.on_event(host, event);
    }

    pub fn tend(&mut self, host: &mut Host, now: Time) {
        // First, so that a command which has ended sends no change.
        let is_over = |it: &mut Removal| it.deadline <= now || !it.commander.waits();
        for Removal { change, name, reply, .. } in self.removals.extract_if(.., is_over) {
            let failure = self.publications.abandon(host, change);
            _ = reply.send(failures::answer_to_change(&name, Err(failure)));
        }
        self.claims.tend(host, now);
        self.directory.tend(host, boottime());
        self.publications.tend(host, now);
    }

    /// By [`awake_time`].
    pub fn next_timer(&self, host: &Host) -> Option<Time> {
        let read =
            self.directory.next_timer().map(|at| awake_time() + at.saturating_sub(boottime()));
        let removal = self.removals.first().map(|removal| removal.deadline);
        let timers = [read, removal, self.claims.next_timer(), self.publications.next_timer(host)];
        timers.into_iter().flatten().min()
    }

    /// This node's membership has ended.
    pub fn forget_callers(&mut self) {
        self.watches.forget_watchers();
        self.connecting.clear();
        self.removals.clear();
    }
}
