//! Finds out whether this host can dial others, and be dialled.
//!
//! A link is one connection that either end may have opened long ago, and it carries short messages. So it
//! says nothing of pulls. This node therefore keeps asking one member to dial it back, which takes a new
//! connection and full packets each way. If that fails it asks the next, and after a few it is *shut off*.
//! So it is if it is [walled in](crate::wall) with a few others.
//!
//! Invariant: only a try with a member that answered on its link meanwhile counts against it. So a pause,
//! a death or a cut shuts nobody off, and one success ends it, unless that is on this side of a wall.

use std::{sync::Arc, time::Duration};

use moorings_protocol::{Host, NodeId, Time};
use moorings_transport::{DialBack, Transport};
use tracing::{info, warn};

use crate::{peers, wall::Wall};

const AFTER_SUCCESS: Duration = Duration::from_secs(4);
/// The least, so that the member has time to answer on its link.
const BETWEEN_TRIES: Duration = Duration::from_secs(1);
/// Three failures, or twelve tries that were unclear.
const BLAME_TO_SHUT_OFF: u32 = 12;
const BLAME_FOR_FAILURE: u32 = 4;

pub struct DialBacks {
    transport: Arc<Transport>,
    /// Absent while this host is not a member, and until there is another.
    state: Option<State>,
}

struct State {
    me: NodeId,
    /// The member that was asked last. It is asked for as long as that works.
    partner: NodeId,
    /// How much it had acknowledged when it was given more. The try after a success gives it nothing.
    acknowledged: Option<u64>,
    /// Absent while the try is under way.
    outcome: Option<DialBack>,
    next_at: Time,
    blame: u32,
    has_verdict: bool,
    wall: Wall,
    /// No other member is staying.
    is_last: bool,
}

impl DialBacks {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self { transport, state: None }
    }

    /// Until then it must pull no repair, or it could replace a keeper before the owner has been warned.
    pub fn has_verdict(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.has_verdict || state.is_last)
    }

    pub fn next_at(&self) -> Option<Time> {
        let state = self.state.as_ref()?;
        state.outcome.map(|_| state.next_at).into_iter().chain([state.wall.next_at()]).min()
    }

    pub fn tend(&mut self, host: &mut Host, now: Time) {
        self.state.take_if(|state| host.node().is_none_or(|node| node.id() != state.me));
        let Some(node) = host.node() else { return };
        let (me, view) = (node.id(), node.view());
        if self.state.is_none() && view.members.len() < 2 {
            return;
        }
        let state = self.state.get_or_insert_with(|| State::new(me, now));
        // It may be the fault of those that have gone or are going, and their values have nowhere else to go.
        state.is_last = view.members.len() < 2
            || view.is_staying(me) && view.members.keys().all(|n| *n == me || !view.is_staying(*n));
        if state.is_last {
            state.blame = 0;
        }
        state.wall.tend(&self.transport, host, now);
        state.announce(host);
        let is_awaited =
            || state.outcome.is_none() && !host.health().unheard.contains(&state.partner);
        if now < state.next_at || is_awaited() {
            return;
        }
        state.begin_try(host, now);
        state.announce(host);
        match peers::among(&[state.partner], host).pop().filter(|peer| peer.node != state.me) {
            Some(partner) => self.transport.dial_back(&partner),
            None => state.outcome = Some(DialBack::Unclear),
        }
    }

    /// Of a try that this host began as `me`.
    pub fn on_outcome(
        &mut self,
        [me, peer]: [NodeId; 2],
        outcome: DialBack,
        host: &mut Host,
        now: Time,
    ) {
        let is_member = host.node().is_some_and(|node| node.id() == me);
        let Some(state) = self.state.as_mut().filter(|s| is_member && s.me == me) else { return };
        state.wall.on_outcome(peer, outcome, now);
        if outcome == DialBack::Worked {
            (state.partner, state.acknowledged, state.outcome) = (peer, None, Some(outcome));
            (state.next_at, state.blame, state.has_verdict) = (now + AFTER_SUCCESS, 0, true);
            state.announce(host);
        } else if peer == state.partner {
            state.outcome.get_or_insert(outcome);
        }
    }
}

impl State {
    fn new(me: NodeId, next_at: Time) -> Self {
        let (acknowledged, outcome) = (None, Some(DialBack::Unclear));
        let (blame, has_verdict, wall, is_last) = (0, false, Wall::new(next_at), false);
        Self { me, partner: me, acknowledged, outcome, next_at, blame, has_verdict, wall, is_last }
    }

    fn begin_try(&mut self, host: &mut Host, now: Time) {
        self.next_at = now + BETWEEN_TRIES;
        let blame = match self.outcome.take() {
            Some(DialBack::Worked) => return,
            Some(DialBack::Failed) => BLAME_FOR_FAILURE,
            Some(DialBack::Unclear) | None => 1,
        };
        if self.acknowledged.is_some_and(|before| host.acknowledged_by(self.partner) > before) {
            self.blame = (self.blame + blame).min(BLAME_TO_SHUT_OFF);
        }
        self.partner = self.next_partner(host).unwrap_or(self.me);
        self.acknowledged = host.sound_out(self.partner);
    }

    /// Each in turn, by id. One that is shut off would prove nothing, unless both are so by mistake.
    fn next_partner(&self, host: &Host) -> Option<NodeId> {
        let node = host.node()?;
        let members = &node.view().members;
        let after = members.keys().filter(|member| **member > self.partner);
        let turns = after.chain(members.keys()).copied().filter(|member| *member != self.me);
        turns.min_by_key(|member| {
            let is_useless = node.is_shut_off(*member) && !node.is_shut_off(self.me);
            (host.health().unheard.contains(member), is_useless)
        })
    }

    /// Tells the protocol what has changed.
    fn announce(&mut self, host: &mut Host) {
        if host.node().is_some_and(|node| node.across() != self.wall.across()) {
            host.node_mut()
                .into_iter()
                .for_each(|node| node.set_across(self.wall.across().clone()));
        }
        let is_alone = self.blame >= BLAME_TO_SHUT_OFF;
        let is_shut_off = !self.is_last && (is_alone || self.wall.is_walled_in());
        self.has_verdict |= is_shut_off;
        if host.node().is_none_or(|node| node.is_shut_off(self.me) == is_shut_off) {
            return;
        }
        let Some(node) = host.node_mut() else { return };
        node.set_shut_off(is_shut_off);
        if !is_shut_off {
            return info!("this host is no longer shut off, so it keeps copies again");
        }
        warn!(
            "{} that this host has asked could dial it back at {}, so its copies don't count; check \
             --advertise, the firewalls, the hosts' names and the MTU",
            if is_alone { "no member" } else { "too few of the members" },
            node.view().members[&self.me].profile.address
        );
    }
}
