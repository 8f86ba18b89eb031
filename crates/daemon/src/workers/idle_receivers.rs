//! Has a receiver that reads nothing move its long bodies to its own memory, since it may be waiting for their senders.
//!
//! Invariant: nobody is asked once this host's workers have three quarters of a store that they have moved
//! and not read. With the half that the store takes, that is all that it could hold of them with its overdraft.

use std::time::Duration;

use moorings_ipc::Notice;
use moorings_protocol::{Misuse, Node, Time, ValueId, WorkerId};
use rustc_hash::FxHashMap;

use super::Workers;

/// A receiver is idle once the same body has been first in its line for this long.
const IDLE_AFTER: Duration = Duration::from_secs(1);

pub(super) struct IdleReceivers {
    most_moved_bytes: u64,
    /// For each receiver, the first body in its line, and when to ask it next.
    firsts: FxHashMap<WorkerId, (ValueId, Time)>,
}

impl IdleReceivers {
    pub fn new(memory_bytes: u64) -> Self {
        Self { most_moved_bytes: memory_bytes - memory_bytes / 4, firsts: FxHashMap::default() }
    }
}

impl Workers {
    /// For the chores.
    pub fn ask_idle_receivers(&mut self, node: &Node, now: Time) {
        let (before, mut idle) = (std::mem::take(&mut self.idle.firsts), Vec::new());
        for (receiver, body) in node.bodies_held_up() {
            self.idle.firsts.entry(receiver).or_insert_with(|| match before.get(&receiver) {
                Some(&(first, due)) if first == body && now < due => (body, due),
                last => {
                    idle.extend(last.filter(|(first, _)| *first == body).map(|_| receiver));
                    (body, now + IDLE_AFTER)
                }
            });
        }
        if !idle.is_empty() && self.moved_bytes() < self.idle.most_moved_bytes {
            idle.into_iter().for_each(|receiver| self.notify(receiver, &Notice::MoveBodies));
        }
    }

    pub fn note_moved_bodies(&mut self, worker: WorkerId, bytes: u64) -> Result<(), Misuse> {
        self.member(worker).map(|session| session.moved_bytes = bytes).ok_or(Misuse)
    }

    pub fn hold_mailbox(&mut self, worker: WorkerId, is_held: bool) -> Result<(), Misuse> {
        self.written_to.push(worker);
        self.member(worker).map(|session| session.is_mailbox_held = is_held).ok_or(Misuse)
    }

    /// The sizes are only the workers' word.
    fn moved_bytes(&self) -> u64 {
        let members = self.sessions.values().filter(|session| session.is_member());
        members.map(|session| session.moved_bytes).fold(0, u64::saturating_add)
    }
}
