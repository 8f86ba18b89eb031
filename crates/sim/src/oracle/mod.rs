//! The judge. It knows what every worker did and where every byte is, and nothing of holder lists.
//!
//! Where the protocol lists references, the oracle traces them from the roots, as a garbage
//! collector would. It traces twice: what *must* be alive, and what *may* be.

mod calls;
mod expulsions;
mod roots;
mod tickets;
mod values;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_protocol::{Event, GroupId, NodeId, TicketId, Time, ValueId, WorkerId};
use rustc_hash::FxHashMap;

use crate::cluster::{Cluster, Notice};
pub use calls::{Call, Goal};
pub use expulsions::Trouble;
pub use roots::{Mail, TicketState, Worker};

/// Promise 5.
pub const RECLAIM_WITHIN: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// 1: a saved value has two copies, and survives the loss of either.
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
    /// Messages arrive once and in order.
    OnceInOrder,
    /// Every error and every expulsion has a cause.
    Cause,
    /// Once the faults are over, every call, repair and drain ends.
    Progress,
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
    pub tickets: Vec<TicketState>,
    pub troubles: Vec<Trouble>,
    /// Nodes that an operator has asked to expel, or to drain.
    pub dismissed: BTreeSet<NodeId>,
    pub drained: BTreeSet<NodeId>,
    pub last_expulsion: Time,
    /// Nodes that have crashed or been expelled, whether they know it or not.
    lost: BTreeSet<NodeId>,
    /// When each expelled node must stop answering its workers.
    must_stop_at: BTreeMap<NodeId, Time>,
    renewed_at: BTreeMap<NodeId, Time>,
    values: FxHashMap<ValueId, values::Value>,
    /// The values that have a copy somewhere.
    stored: BTreeSet<ValueId>,
    /// Groups that were retired when their owner may have had too many gaps to wait for.
    given_up: BTreeSet<GroupId>,
    history: tickets::History,
    /// The open tickets whose load or cancel has returned.
    ended_tickets: BTreeSet<TicketId>,
    /// The faults are over for good, and every host is back and has had time.
    is_healed: bool,
    /// Machines that have lost or drained a node. Cleaning up after that needs every member.
    disturbed: Machines,
    /// Those of them that the cluster has not yet had 15 healthy seconds to clean up after.
    unsettled: Machines,
    calm_since: Time,
    /// The latest view that had no second member to be a backup.
    last_lone_view: u64,
}

impl Oracle {
    pub fn observe(&mut self, cluster: &Cluster, notice: Notice) -> Verdict {
        match notice {
            Notice::ForWorker(Event::Deliver { receiver, sender, handles, body }, _) => {
                self.on_delivery(sender, receiver, handles.into_vec(), &body)?;
            }
            Notice::ForWorker(Event::Done { worker, call, result }, bytes) => {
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
                self.on_adopted(cluster, machine, worker, call, value)?;
            }
            Notice::Stored { machine, value } => self.on_stored(cluster, machine, value),
            Notice::Discarded { machine, value } => self.on_discarded(cluster, machine, value)?,
            Notice::WorkerExpelled(worker) => self.on_worker_expelled(cluster.now, worker)?,
            Notice::Renewed(node) => drop(self.renewed_at.insert(node, cluster.now)),
            Notice::Leased { node, until } => {
                let limit = self.must_stop_at.get(&node).map_or(until, |at| cluster.now.max(*at));
                ensure!(until <= limit, SilentExpelled, "{node} is expelled, and has a new lease");
            }
            Notice::Condemned(node) => self.on_condemned(cluster, node)?,
            Notice::ViewAfter(before) => {
                self.on_view(cluster, &before)?;
                self.review_the_lost(cluster);
                self.note_keepers(cluster);
                self.check_no_ticket_revives(cluster)?;
            }
            Notice::Ended(node) => self.on_ended(cluster, node)?,
            Notice::Crashed { machine, node } => self.on_crash(cluster, machine, node),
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
        self.note_repairs(cluster, &cluster.registry.view);
        self.check_silent_are_expelled(cluster)?;
        self.check_no_ticket_revives(cluster)?;
        self.check_reclaimed(cluster)
    }

    /// Checks that nothing is still waiting, when the cluster has had time to heal.
    pub fn check_healed(&mut self, cluster: &Cluster) -> Verdict {
        for (id, worker) in &self.workers {
            ensure!(worker.calls.is_empty(), Progress, "{id} still waits for {:?}", worker.calls);
        }
        for ((sender, receiver), letters) in &self.mail {
            let is_owed = !letters.is_empty() && self.is_owed(*sender, *receiver);
            ensure!(!is_owed, OnceInOrder, "{sender} to {receiver}: {letters:?} never came");
        }
        self.is_healed = true;
        self.check_tickets_are_back(cluster)?;
        self.check_repaired(cluster)
    }

    pub fn is_live(&self, worker: WorkerId) -> bool {
        self.workers.contains_key(&worker) && !self.is_lost(worker.node)
    }

    pub fn is_lost(&self, node: NodeId) -> bool {
        self.lost.contains(&node)
    }
}
