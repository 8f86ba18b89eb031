//! Finding a backup for a put that has tried every group, while the log says nothing.
//!
//! With no beats there is no word of who lives, and a node has only so many ids. So it probes some members,
//! and opens a group only with those that have answered since. One that is cut off opens none.

use std::collections::BTreeSet;

use super::Host;
use crate::{NodeId, placement::choosing::scramble, wire::link::Link};

/// How many more members each round probes.
const PROBED_IN_A_ROUND: usize = 4;

impl Host {
    /// Takes one round, if that is called for.
    pub(super) fn canvass(&mut self) {
        self.next_canvass = self.now + self.settings.hedge_after;
        let is_log_late =
            self.membership.lease().report().since_beat > self.settings.renew_every() * 3 / 2;
        let health = self.reach.health();
        let Some(node) = self.node.as_mut().filter(|it| is_log_late && it.lacks_a_group(health))
        else {
            return self.canvassed.clear();
        };
        node.advance(self.now);
        let acknowledged = |peer: &NodeId| self.links.get(peer).map_or(0, Link::acknowledged);
        let answering = self.canvassed.iter().filter(|(peer, then)| acknowledged(peer) > **then);
        if node.open_group(&BTreeSet::from_iter(answering.map(|(peer, _)| *peer))) {
            return self.canvassed.clear();
        }
        let (me, view) = (node.id(), node.view());
        let mut next = Vec::from_iter(view.members.keys().copied().filter(|peer| {
            *peer != me && view.is_staying(*peer) && !self.canvassed.contains_key(peer)
        }));
        next.sort_by_cached_key(|it| (health.unheard.contains(it), scramble((me, me), *it)));
        next.truncate(PROBED_IN_A_ROUND);
        self.canvassed.extend(next.iter().map(|peer| (*peer, acknowledged(peer))));
        next.into_iter().for_each(|peer| self.probe(peer));
    }
}
