//! Finds out whether a wall stands between this host and most others.
//!
//! Hosts behind one firewall can dial each other back. So this node also asks every member in turn. One that
//! fails twice running, and answers on its link meanwhile, is *across* a wall. Whichever side
//! is at fault, this node then keeps its own groups on its own side, if that has enough hosts.
//!
//! Invariant: a host is walled in only if half of the members that are not shut off are across, and their oldest
//! too. So no wall shuts off the larger side, or every side. One success with a member that was across ends it.

use std::{collections::BTreeSet, time::Duration};

use moorings_protocol::{Host, NodeId, Time};
use moorings_transport::{DialBack, Transport};

use crate::peers;

/// Each success puts off the node's other dial-back for longer than this, so the two don't add up.
const AFTER_SUCCESS: Duration = Duration::from_secs(3);
/// The member needs time to answer on its link, and a detour time to be found.
const AFTER_FAILURE: Duration = Duration::from_secs(1);
const LONGEST_TRY: Duration = Duration::from_secs(15);

pub struct Wall {
    across: BTreeSet<NodeId>,
    is_walled_in: bool,
    last: Try,
    next_at: Time,
}

struct Try {
    member: NodeId,
    began_at: Time,
    /// How much the member had acknowledged when it was given more. A first try gives it nothing.
    acknowledged: Option<u64>,
    is_second: bool,
    /// Absent while it is under way.
    outcome: Option<DialBack>,
}

impl Wall {
    pub fn new(now: Time) -> Self {
        let (member, outcome) = (NodeId(0), Some(DialBack::Unclear));
        let last = Try { member, began_at: now, acknowledged: None, is_second: false, outcome };
        Self { across: BTreeSet::new(), is_walled_in: false, last, next_at: now + AFTER_SUCCESS }
    }

    pub fn is_walled_in(&self) -> bool {
        self.is_walled_in
    }

    pub fn across(&self) -> &BTreeSet<NodeId> {
        &self.across
    }

    pub fn next_at(&self) -> Time {
        self.next_at
    }

    pub fn tend(&mut self, transport: &Transport, host: &mut Host, now: Time) {
        if now < self.next_at {
            return;
        }
        let Try { member, acknowledged, is_second, outcome, .. } = self.last;
        let has_failed = outcome == Some(DialBack::Failed);
        if has_failed && acknowledged.is_some_and(|before| host.acknowledged_by(member) > before) {
            self.across.insert(member);
        }
        let Some(node) = host.node() else { return };
        let (me, members) = (node.id(), &node.view().members);
        // One that is shut off says itself when that ends, which is sooner than its next turn.
        self.across.retain(|member| members.contains_key(member) && !node.is_shut_off(*member));
        let judges = Vec::from_iter(members.keys().filter(|n| **n == me || !node.is_shut_off(**n)));
        let oldest = judges.iter().find(|judge| !host.health().silent.contains(judge));
        self.is_walled_in = self.across.len() * 2 >= judges.len()
            && oldest.is_some_and(|oldest| self.across.contains(oldest));

        let is_second = has_failed && !is_second && !self.across.contains(&member);
        let turns = members.keys().filter(|next| **next > member || is_second && **next == member);
        let answers = |next: &&NodeId| **next != me && !host.health().unheard.contains(next);
        let next = turns.chain(members.keys()).find(answers).copied();
        let Some(peer) = peers::among(next.as_slice(), host).pop() else {
            (self.last.acknowledged, self.next_at) = (None, now + AFTER_SUCCESS);
            return;
        };
        let (is_second, member) = (is_second && peer.node == member, peer.node);
        let acknowledged = if is_second { host.sound_out(member) } else { None };
        self.last = Try { member, began_at: now, acknowledged, is_second, outcome: None };
        self.next_at = now + LONGEST_TRY;
        transport.dial_back(&peer);
    }

    /// Of any dial-back of this node's.
    pub fn on_outcome(&mut self, member: NodeId, outcome: DialBack, now: Time) {
        if outcome == DialBack::Worked && self.across.contains(&member) {
            self.across.clear();
            self.is_walled_in = false;
        }
        if member == self.last.member && self.last.outcome.is_none() {
            self.last.outcome = Some(outcome);
            self.next_at = match outcome {
                DialBack::Failed if self.last.is_second => self.last.began_at + AFTER_FAILURE,
                DialBack::Failed => now + AFTER_FAILURE,
                DialBack::Worked | DialBack::Unclear => now + AFTER_SUCCESS,
            };
        }
    }
}
