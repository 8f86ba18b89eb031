//! When a host gives its mail for a peer to that peer's [deputy](crate::mail::deputy) as well,
//! and how long it waits for its own.

use std::{collections::BTreeMap, time::Duration};

use super::{Host, TURNS};
use crate::{Handle, NodeId, Relay, Time, ValueId, mail::deputy::deputies_of, wire::link::Link};

/// A peer that answers has this long to pull a body, beyond the window in which it would say so.
const PULL_WITHIN: Duration = Duration::from_secs(1);

/// A deputy is told of the same bodies this often, since it may have lacked room for them.
const REMIND_EVERY: Duration = Duration::from_secs(2);

/// All the members share this much of a deputy's memory, for the messages to one of them.
const DEPUTYS_BYTES: usize = 256 << 20;

/// Deposits wait while the link to the deputy has this much, so that they throttle no worker.
const MOST_BACKLOG: usize = 2 << 20;

/// A second deputy seldom has anything, so its silence should not hide a sender's death for long.
const SECOND_ANSWERS_WITHIN: Duration = Duration::from_secs(5);

/// Present while a peer's deputies have anything, or the peer may lack a long body.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Deposited {
    given: BTreeMap<NodeId, Given>,
    /// The first body that the peer may lack, and since when it has been that.
    oldest_body: Option<(ValueId, Time)>,
    /// A deputy has had no room for one, since the peer last lacked none.
    is_crowded_out: bool,
}

/// What one deputy has.
#[derive(Clone, Debug, Default, Hash)]
struct Given {
    /// The deputy has the messages after `handled`, up to `last`.
    handled: u64,
    last: u64,
    bodies: Vec<Handle>,
    /// Absent if there are no bodies.
    remind_at: Option<Time>,
}

/// A longer gap between two looks is this host's own pause, and no silence of its deputy's.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// A question that this host's deputies have yet to answer.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Unanswered {
    view: u64,
    looked_at: Time,
    waited: Duration,
}

impl Host {
    /// A deputy that only this host can't hear is never expelled, so it gets as long as one that is.
    pub(super) fn review_own_deputy(&mut self) {
        let old = self.unanswered.take();
        let Some(node) = &mut self.node else { return };
        let Some((view, [first, _])) = node.awaited_deputies() else { return };
        let waited = old
            .filter(|old| old.view == view)
            .map_or(Duration::ZERO, |old| old.waited + (self.now - old.looked_at).min(LONGEST_GAP));
        if waited < self.settings.expel_after && (first.is_some() || waited < SECOND_ANSWERS_WITHIN)
        {
            self.unanswered = Some(Unanswered { view, looked_at: self.now, waited });
        } else {
            node.give_up_on_deputy();
            self.turns_left = TURNS;
        }
    }

    pub(super) fn review_deposits(&mut self) {
        for peer in self.reach.doubts() {
            self.deposited.entry(*peer).or_default();
        }
        let crowded_out = self.node.as_mut().map(|it| it.take_crowded_out()).unwrap_or_default();
        for (peer, mut deposited) in std::mem::take(&mut self.deposited) {
            deposited.is_crowded_out |= crowded_out.contains(&peer);
            if self.review_deposit(peer, &mut deposited) {
                self.deposited.insert(peer, deposited);
            }
        }
    }

    /// Returns whether there will be more to do.
    fn review_deposit(&mut self, to: NodeId, all: &mut Deposited) -> bool {
        let (Some(node), Some(link)) = (&mut self.node, self.links.get(&to)) else { return false };
        let deputies @ [Some(first), _] = deputies_of(node.view(), to, Some(node.id())) else {
            return false;
        };
        all.given.retain(|deputy, _| deputies.contains(&Some(*deputy)));
        let (lacked, handled) = (node.bodies_for(to), link.unhandled.forgotten());
        all.oldest_body = lacked.first().map(|body| {
            all.oldest_body.filter(|old| old.0 == body.value).unwrap_or((body.value, self.now))
        });
        all.is_crowded_out &= !lacked.is_empty();
        let doubts = self.reach.doubts();
        let is_silent = doubts.contains(&to) && !self.reach.is_misled();
        let patience = PULL_WITHIN + self.settings.window;
        let is_late = all.oldest_body.is_some_and(|(_, since)| since + patience <= self.now);

        for deputy in deputies.into_iter().flatten().filter(|it| !doubts.contains(it)) {
            let is_needed = deputy == first || doubts.contains(&first) || all.is_crowded_out;
            let (done, mut bodies) = (all.given.entry(deputy).or_default(), lacked.clone());
            if !(is_needed && (is_silent || is_late)) {
                let newest = done.bodies.last();
                let told = bodies.iter().position(|body| Some(body) == newest);
                bodies.truncate(told.map_or(0, |index| index + 1));
            }
            let is_due = done.remind_at.is_some_and(|at| at <= self.now);
            if is_due || bodies != done.bodies || done.handled < handled.min(done.last) {
                done.bodies.clone_from(&bodies);
                done.remind_at = (!bodies.is_empty()).then(|| self.now + REMIND_EVERY);
                node.relay(deputy, Relay::Outstanding { to, handled, bodies });
                self.turns_left = TURNS;
            }
            done.handled = handled;

            let mut backlog = self.links.get(&deputy).map_or(0, Link::backlog);
            // One member may be the second deputy of all that are silent.
            let sharers = if deputy == first { 1 } else { doubts.len().max(1) };
            let (share, mut bytes) = (DEPUTYS_BYTES / node.view().members.len() / sharers, 0);
            for kept in link.unhandled.iter() {
                bytes += kept.bytes();
                if !(is_needed && is_silent) || bytes > share || backlog > MOST_BACKLOG {
                    break;
                }
                if kept.number > done.last {
                    (done.last, backlog) = (kept.number, backlog + kept.bytes());
                    node.deposit(deputy, to, kept.number, kept.parcel.clone());
                    self.turns_left = TURNS;
                }
            }
        }
        let has_any = |done: &Given| done.handled < done.last || !done.bodies.is_empty();
        all.given.values().any(has_any) || all.oldest_body.is_some()
    }
}
