//! Finds out whether this host can dial others, and be dialled.
//!
//! A link is one connection that either end may have opened long ago, and it carries short messages. So it
//! says nothing of pulls. This node therefore keeps asking one member to dial it back, which takes a new
//! connection and full packets each way. If that fails it asks the next, and after a few it is *shut off*.
//!
//! Invariant: only a try with a member that answered on its link meanwhile counts against it. So a pause,
//! a death or a cut shuts nobody off, and one success ends it.

use std::{sync::Arc, time::Duration};

use moorings_protocol::{Host, NodeId, Time};
use moorings_transport::{DialBack, Transport};
use tracing::{info, warn};

use crate::peers;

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
}

impl DialBacks {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self { transport, state: None }
    }

    /// Until then it must pull no repair, or it could replace a keeper before the owner has been warned.
    pub fn has_verdict(&self) -> bool {
        self.state.as_ref().is_some_and(|state| state.has_verdict)
    }

    pub fn next_at(&self) -> Option<Time> {
        self.state.as_ref().filter(|state| state.outcome.is_some()).map(|state| state.next_at)
    }

    pub fn tend(&mut self, host: &mut Host, now: Time) {
        self.state.take_if(|state| host.node().is_none_or(|node| node.id() != state.me));
        let Some(node) = host.node() else { return };
        let is_alone = node.view().members.len() < 2;
        if self.state.is_none() && is_alone {
            return;
        }
        let state = self.state.get_or_insert_with(|| State::new(node.id(), now));
        // It may have been the fault of those that have gone.
        if is_alone && std::mem::take(&mut state.blame) >= BLAME_TO_SHUT_OFF {
            host.node_mut().into_iter().for_each(|node| node.set_shut_off(false));
        }
        let is_awaited =
            || state.outcome.is_none() && !host.health().unheard.contains(&state.partner);
        if now < state.next_at || is_awaited() {
            return;
        }
        state.begin_try(host, &self.transport, now);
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
        if outcome == DialBack::Worked {
            if state.blame >= BLAME_TO_SHUT_OFF {
                info!("{peer} has dialled this host back, so it keeps copies again");
                host.node_mut().into_iter().for_each(|node| node.set_shut_off(false));
            }
            let fresh = State::new(me, now + AFTER_SUCCESS);
            *state = State { partner: peer, outcome: Some(outcome), has_verdict: true, ..fresh };
        } else if peer == state.partner {
            state.outcome.get_or_insert(outcome);
        }
    }
}

impl State {
    fn new(me: NodeId, next_at: Time) -> Self {
        let (acknowledged, outcome) = (None, Some(DialBack::Unclear));
        Self { me, partner: me, acknowledged, outcome, next_at, blame: 0, has_verdict: false }
    }

    fn begin_try(&mut self, host: &mut Host, transport: &Transport, now: Time) {
        self.next_at = now + BETWEEN_TRIES;
        let blame = match self.outcome.take() {
            Some(DialBack::Worked) => return,
            Some(DialBack::Failed) => BLAME_FOR_FAILURE,
            Some(DialBack::Unclear) | None if host.senses_overload() => {
                self.next_at = now + AFTER_SUCCESS;
                0
            }
            Some(DialBack::Unclear) | None => 1,
        };
        if self.acknowledged.is_some_and(|before| host.acknowledged_by(self.partner) > before) {
            if blame == BLAME_FOR_FAILURE && self.blame < BLAME_FOR_FAILURE {
                // The next few may all be behind one wall, and this host be needed for repairs before it.
                transport.survey_walls();
            }
            self.add_blame(blame, host);
        }
        self.partner = self.next_partner(host, transport).unwrap_or(self.me);
        self.acknowledged = host.sound_out(self.partner);
    }

    /// Each in turn, by id. One that is shut off would prove nothing, unless both are so by mistake.
    /// One that is walled off is sure to fail.
    fn next_partner(&self, host: &Host, transport: &Transport) -> Option<NodeId> {
        let node = host.node()?;
        let members = &node.view().members;
        let after = members.keys().filter(|member| **member > self.partner);
        let turns = after.chain(members.keys()).copied().filter(|member| *member != self.me);
        turns.min_by_key(|member| {
            let is_useless = node.is_shut_off(*member) && !node.is_shut_off(self.me);
            (host.health().unheard.contains(member), transport.is_walled_off(*member), is_useless)
        })
    }

    fn add_blame(&mut self, blame: u32, host: &mut Host) {
        if self.blame >= BLAME_TO_SHUT_OFF {
            return;
        }
        self.blame += blame;
        let Some(node) = host.node_mut().filter(|_| self.blame >= BLAME_TO_SHUT_OFF) else {
            return;
        };
        self.has_verdict = true;
        node.set_shut_off(true);
        warn!(
            "no member that this host has asked could dial it back at {}, so its copies don't \
             count; check --advertise, the firewalls, the hosts' names and the MTU",
            node.view().members[&self.me].profile.address
        );
    }
}
