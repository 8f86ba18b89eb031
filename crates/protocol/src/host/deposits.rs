//! When a host gives its mail for a peer to that peer's [deputy](crate::mail::deputy) as well,
//! and how long it waits for its own.

use std::time::Duration;

use super::{Host, TURNS};
use crate::{Handle, NodeId, Relay, Time, ValueId, mail::deputy::deputy_of, wire::link::Link};

/// A peer that answers has this long to pull a body, beyond the window in which it would say so.
const PULL_WITHIN: Duration = Duration::from_secs(1);

/// A deputy is told of the same bodies this often, since it may have lacked room for them.
const REMIND_EVERY: Duration = Duration::from_secs(2);

/// All the members share this much of a deputy's memory, for the messages to one of them.
const DEPUTYS_BYTES: usize = 256 << 20;

/// Deposits wait while the link to the deputy has this much, so that they throttle no worker.
const MOST_BACKLOG: usize = 2 << 20;

/// Present while a peer's deputy has anything, or the peer may lack a long body.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Deposited {
    deputy: Option<NodeId>,
    /// The deputy has the messages after `handled`, up to `last`.
    handled: u64,
    last: u64,
    bodies: Vec<Handle>,
    /// Absent if there are no bodies.
    remind_at: Option<Time>,
    /// The first body that the peer may lack, and since when it has been that.
    oldest_body: Option<(ValueId, Time)>,
}

/// A longer gap between two looks is this host's own pause, and no silence of its deputy's.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// A question that this host's deputy has yet to answer.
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
        let Some(view) = node.asked_deputy_in() else { return };
        let waited = old
            .filter(|old| old.view == view)
            .map_or(Duration::ZERO, |old| old.waited + (self.now - old.looked_at).min(LONGEST_GAP));
        if waited < self.settings.expel_after {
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
        for (peer, mut deposited) in std::mem::take(&mut self.deposited) {
            if self.review_deposit(peer, &mut deposited) {
                self.deposited.insert(peer, deposited);
            }
        }
    }

    /// Returns whether there will be more to do.
    fn review_deposit(&mut self, to: NodeId, done: &mut Deposited) -> bool {
        let (Some(node), Some(link)) = (&mut self.node, self.links.get(&to)) else { return false };
        let Some(deputy) = deputy_of(node.view(), to, Some(node.id())) else { return false };
        if done.deputy != Some(deputy) {
            *done = Deposited { deputy: Some(deputy), ..Deposited::default() };
        }
        let (mut bodies, handled) = (node.bodies_for(to), link.unhandled.forgotten());
        done.oldest_body = bodies.first().map(|body| {
            done.oldest_body.filter(|old| old.0 == body.value).unwrap_or((body.value, self.now))
        });
        let is_doubted = |peer| self.reach.doubts().contains(&peer);
        if !is_doubted(deputy) {
            let is_silent = is_doubted(to) && !self.reach.is_misled();
            let patience = PULL_WITHIN + self.settings.window;
            if !is_silent && done.oldest_body.is_none_or(|(_, since)| self.now < since + patience) {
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
            let (share, mut bytes) = (DEPUTYS_BYTES / node.view().members.len(), 0);
            for kept in link.unhandled.iter() {
                bytes += kept.bytes();
                if !is_silent || bytes > share || backlog > MOST_BACKLOG {
                    break;
                }
                if kept.number > done.last {
                    (done.last, backlog) = (kept.number, backlog + kept.bytes());
                    node.deposit(deputy, to, kept.number, kept.parcel.clone());
                    self.turns_left = TURNS;
                }
            }
        }
        done.handled < done.last || !done.bodies.is_empty() || done.oldest_body.is_some()
    }
}
