//! The judge. It knows what every worker did, where every byte is and which processes have died, and
//! nothing of holder lists, epochs or inventories.
//!
//! Where the protocol lists references, the oracle traces them from the roots, as a garbage
//! collector would. It traces twice: what *must* be alive, for [`keeping`], and what *may* be, for
//! [`reclaiming`].

mod calls;
mod damage;
mod expulsions;
mod fused;
mod keeping;
mod messages;
mod racks;
mod reclaiming;
mod recoveries;
mod roots;
mod storms;
mod values;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use moorings_protocol::{CallId, Event, GroupId, NodeId, TicketId, Time, ValueId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::cluster::{Cluster, Notice};
pub use calls::{Call, Goal};
pub use expulsions::Trouble;
pub use roots::{Bundle, Mail, TicketState, Worker};
pub use storms::Storms;

/// Promise 5.
pub const RECLAIM_WITHIN: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// 1: a saved value is on all its keepers, and only deaths lose it.
    Saved,
    /// 2: a fetch gives the bytes that were written.
    RightBytes,
    /// 3: nothing is freed while it is held.
    NotFreedEarly,
    /// 4: the silent are expelled, and their handles never revive.
    SilentExpelled,
    /// 5: what nobody holds is reclaimed in time.
    Reclaimed,
    /// An open ticket that has been loaded or cancelled never holds a value again.
    StaysEnded,
    /// A node that has called a value lost never fetches it for a listed handle.
    StaysLost,
    /// Messages arrive once and in order.
    OnceInOrder,
    /// A message that is safe outlives its sender's host.
    Outlives,
    /// Every error, expulsion and take-over has a cause.
    Cause,
    /// Once the faults are over or steady, every call, repair and drain ends.
    Progress,
    /// No fault makes a node send messages without bound.
    NoStorm,
    /// Every process applies the same entries.
    OneLog,
    /// Those of streams.
    Streams,
    NoPanic,
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{promise:?}: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

pub type Verdict = Result<(), Violation>;

macro_rules! ensure {
    ($holds:expr, $promise:ident, $($detail:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            let (promise, detail) = ($crate::Promise::$promise, format!($($detail)*));
            return Err($crate::Violation { promise, detail });
        }
    };
}
pub(crate) use ensure;

/// A set of machines, one bit for each.
type Machines = u64;

#[derive(Default)]
pub struct Oracle {
    /// Those whose node still takes them for its workers.
    pub workers: BTreeMap<WorkerId, Worker>,
    pub mail: Mail,
    messages: messages::Messages,
    sent_puts: BTreeMap<(WorkerId, CallId), fused::SentPut>,
    /// The numbers of the messages whose puts have failed.
    void_letters: BTreeSet<u64>,
    pub tickets: Vec<TicketState>,
    pub troubles: Vec<Trouble>,
    /// The two machines of each cut, in either order, and when it was.
    pub cuts: Vec<([usize; 2], Range<Time>)>,
    /// The machine of each pause, and when it was.
    pub pauses: Vec<(usize, Range<Time>)>,
    /// Nodes that an operator has asked to expel, has asked to drain, or has called dead.
    pub dismissed: BTreeSet<NodeId>,
    pub drained: BTreeSet<NodeId>,
    pub called_dead: BTreeSet<NodeId>,
    pub last_expulsion: Time,
    /// Nodes that have crashed or been expelled, whether they know it or not.
    lost: BTreeSet<NodeId>,
    /// When each node sent the renewal that gave it its last lease.
    leased_at: BTreeMap<NodeId, Time>,
    /// For each lost node whose process has joined again, its latest id.
    returned_as: BTreeMap<NodeId, NodeId>,
    /// When each expelled node must stop answering its workers.
    must_stop_at: BTreeMap<NodeId, Time>,
    joined_at: BTreeMap<NodeId, Time>,
    /// Those that have heard that they are members.
    have_run: BTreeSet<NodeId>,
    renewed_at: BTreeMap<NodeId, Time>,
    /// From the first to the last of its latest renewals in a row at which most members were cut off from it.
    parted_during: BTreeMap<NodeId, Range<Time>>,
    /// The last of its renewals at which it had been stranded for long enough to be expelled, and the members then.
    overdue_at: BTreeMap<NodeId, (Time, Vec<NodeId>)>,
    values: FxHashMap<ValueId, values::Value>,
    /// The values that have a copy somewhere.
    stored: BTreeSet<ValueId>,
    /// Of those, the ones of which a copy has ever been damaged.
    damaged: BTreeSet<ValueId>,
    /// The groups that left the view when all their keepers were dead.
    lost_groups: BTreeSet<GroupId>,
    /// The keepers of those that were only called dead.
    wronged: BTreeSet<(GroupId, NodeId)>,
    /// What each node has told a worker is lost.
    called_lost: BTreeSet<(NodeId, ValueId)>,
    /// The open tickets whose load or cancel has returned.
    ended_tickets: FxHashSet<TicketId>,
    /// Of those, the ones whose keepers may not all know that a load is final, with the loaders' nodes.
    ending: BTreeMap<TicketId, Vec<NodeId>>,
    clean_up: reclaiming::CleanUp,
    took_stock_at: Time,
    /// When each machine was last seen to be no member, and cut off from most of those that are.
    kept_out_at: BTreeMap<usize, Time>,
}

impl Oracle {
    pub fn observe(&mut self, cluster: &Cluster, notice: Notice) -> Verdict {
        self.make_promises(cluster);
        self.check_those_that_have_ended(cluster)?;
        self.note_ends(cluster);
        match notice {
            Notice::ForWorker(Event::Deliver { receiver, sender, handles, body }, _) => {
                self.on_delivery(cluster, sender, receiver, &handles, &body)?;
            }
            Notice::ForWorker(Event::Done { worker, call, result }, bytes) => {
                self.end_fused(cluster, (worker, call), &result)?;
                self.on_done(cluster, worker, call, result, bytes)?;
            }
            Notice::ForWorker(Event::Throttle { sender, receiver }, _) => {
                self.workers.get_mut(&sender).map(|sender| sender.throttled.insert(receiver));
            }
            Notice::ForWorker(Event::Resume { sender, receiver }, _) => {
                self.workers.get_mut(&sender).map(|sender| sender.throttled.remove(&receiver));
            }
            Notice::ForWorker(Event::Bounced { receiver, .. }, _) => {
                ensure!(!self.is_live(receiver), Cause, "mail to {receiver} bounced");
            }
            Notice::Adopted { machine, worker, call, value } => {
                self.on_adopted(cluster.now, machine, worker, call, value)?;
            }
            Notice::Deposited { hosts, deputy, handles } => {
                let listed = handles.iter().filter(|it| it.has_value() && !it.is_body);
                self.note_touched(listed, cluster.log.machine_of(deputy));
                self.note_deputy(cluster.now, hosts, deputy);
            }
            Notice::Stored { machine, value } => self.add_copy(cluster.now, machine, value),
            Notice::Discarded { machine, value } => {
                self.remove_copy(machine, value);
                self.check_discard(cluster, machine, value)?;
                self.check_is_no_last_copy(cluster, machine, value)?;
            }
            Notice::Withheld { machine, value } => self.check_discard(cluster, machine, value)?,
            Notice::WithheldDiscarded { machine, value } => {
                self.remove_copy(machine, value);
                self.check_not_a_held_body(machine, value)?;
            }
            Notice::Damaged { machine, value } | Notice::Stalled { machine, value } => {
                self.on_damaged(cluster, machine, value)
            }
            Notice::Unreadable { machine, value } => self.remove_copy(machine, value),
            Notice::WorkerExpelled(worker) => self.on_worker_expelled(cluster.now, worker)?,
            Notice::Renewed(node) => self.on_renewed(cluster, node),
            Notice::Leased { node, until } => {
                let limit = self.must_stop_at.get(&node).map_or(until, |at| cluster.now.max(*at));
                ensure!(until <= limit, SilentExpelled, "{node} is expelled, and has a new lease");
                let leased_at = self.leased_at.entry(node).or_default();
                *leased_at = until.saturating_sub(cluster.settings.expel_after).max(*leased_at);
            }
            Notice::Condemned(node, view) => self.on_condemned(cluster, &view, node)?,
            Notice::Forked { index } => {
                ensure!(false, OneLog, "two processes have applied different entries {index}");
            }
            Notice::WentBack { from, to } => self.on_went_back(cluster, &from, &to),
            Notice::ViewAfter(before) => {
                self.check_members(cluster, &before)?;
                self.check_keepers(cluster, &before)?;
                self.note_clean_up(cluster, &before);
                self.check_none_left_behind(cluster, &before)?;
                self.note_doomed(cluster, &before);
                self.check_all_is_kept(cluster)?;
            }
            Notice::Ended(node) => self.on_ended(cluster, node)?,
            Notice::Crashed { machine, node } => {
                self.note_doomed(cluster, &cluster.log.view);
                self.on_crash(cluster, machine, node);
            }
            other => {
                ensure!(false, Cause, "{other:?}");
            }
        }
        Ok(())
    }

    /// Checks the promises that are broken by something failing to happen.
    pub fn audit(&mut self, cluster: &Cluster) -> Verdict {
        self.mail.retain(|(_, receiver), letters| {
            !letters.is_empty() && self.workers.contains_key(receiver)
        });
        self.note_ends(cluster);
        self.check_silent_are_expelled(cluster)?;
        self.check_none_waits_while_down(cluster)?;
        self.check_tickets(cluster)?;
        self.check_reclaimed(cluster)
    }

    /// Checks that nothing is still waiting, when the cluster has had time to heal.
    pub fn check_healed(&self, cluster: &Cluster) -> Verdict {
        for (id, worker) in &self.workers {
            ensure!(worker.calls.is_empty(), Progress, "{id} still waits for {:?}", worker.calls);
        }
        for ((sender, receiver), letters) in &self.mail {
            let is_owed = !letters.is_empty() && self.is_owed(*sender, *receiver);
            ensure!(!is_owed, OnceInOrder, "{sender} to {receiver}: {letters:?} never came");
        }
        self.check_promised_have_come(cluster)?;
        self.check_all_is_kept(cluster)
    }

    /// Checks that no handoff is still uncovered, when nothing has been sent for a while.
    pub fn check_covered(&self, cluster: &Cluster) -> Verdict {
        for value in self.trace(cluster.now, roots::Certainty::May) {
            for node in (0..cluster.machines.len()).filter_map(|machine| cluster.node(machine)) {
                let is_covered = node.local_holds(value).iter().all(|hold| hold.in_transit == 0);
                ensure!(is_covered, Progress, "{} still has {value} in transit", node.id());
            }
        }
        Ok(())
    }

    pub fn is_live(&self, worker: WorkerId) -> bool {
        self.workers.contains_key(&worker) && !self.is_lost(worker.node)
    }

    pub fn is_lost(&self, node: NodeId) -> bool {
        self.lost.contains(&node)
    }
}
