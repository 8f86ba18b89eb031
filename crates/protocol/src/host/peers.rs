//! Finding out which peers answer.

use std::{collections::BTreeSet, time::Duration};

use super::Host;
use crate::{
    Health, Message, Node, NodeId, Time,
    membership::reach::{LOOK_EVERY, Progress},
    wire::link::Link,
};

impl Host {
    /// Peers whose renewals several beats have missed, and for how long.
    pub fn silent_peers(&self) -> impl Iterator<Item = (NodeId, Duration)> {
        let least = self.settings.timing().noticeable();
        self.table.iter().zip(&self.node).flat_map(move |(table, node)| {
            let missed = table.liveness.standings().map(|(peer, it)| (peer, it.missed_for));
            missed.filter(move |(peer, missed_for)| {
                *missed_for >= least && *peer != node.id() && !table.view.has_expelled(*peer)
            })
        })
    }

    /// Whether the latest beats, which are fresh, have missed this peer. No detour would lead to it.
    pub fn is_away(&self, peer: NodeId) -> bool {
        let table = self.table.as_ref().filter(|_| self.has_fresh_beats());
        table.is_some_and(|table| table.liveness.has_lapsed(peer, &table.view))
    }

    /// Which peers answer, as of the last look.
    pub fn health(&self) -> &Health {
        self.reach.health()
    }

    /// The newcomers of this node's groups that it doubts.
    pub fn doubted_newcomers(&self) -> BTreeSet<NodeId> {
        let doubts = self.reach.doubts();
        let Some(node) = self.node.as_ref().filter(|_| !doubts.is_empty()) else {
            return BTreeSet::new();
        };
        let owned = node.view().groups.values().filter(|group| group.owner == Some(node.id()));
        owned.filter_map(|group| group.newcomer).filter(|peer| doubts.contains(peer)).collect()
    }

    /// Gives a member something to acknowledge, and says how many messages it has so far, which grows
    /// while it lives. Absent if it is taken for silent, and not only by this node unless that can't ask others.
    pub fn sound_out(&mut self, peer: NodeId) -> Option<u64> {
        let Health { unheard, silent, is_isolated, .. } = self.reach.health();
        let is_alone = *is_isolated || !self.has_fresh_beats();
        if silent.contains(&peer) || is_alone && unheard.contains(&peer) {
            return None;
        }
        self.probe(peer);
        self.links.get(&peer)?.awaited_after()
    }

    /// The driver can't reach this peer. Puts go round it, and the host finds out whether it answers.
    pub fn suspect(&mut self, peer: NodeId) {
        if let Some(node) = self.node_mut() {
            node.suspect(peer);
            self.probe(peer);
        }
    }

    /// The answer to a [`HostEvent::Seek`](super::HostEvent::Seek).
    pub fn on_reached(&mut self, node: NodeId) {
        if self.node.is_some() {
            self.reach.on_reached(self.now, node);
            self.next_look = Some(self.now);
        } else if let Some(table) = &self.table {
            self.membership.on_reached(node, table);
        }
    }

    pub(super) fn has_fresh_beats(&self) -> bool {
        self.membership.lease().report().since_beat <= self.settings.timing().freshness()
    }

    pub(super) fn look_at_peers(&mut self) {
        self.next_look = None;
        let (Some(node), Some(table)) = (&mut self.node, &self.table) else { return };
        let old_health = self.reach.health().clone();
        let old_opinions = (self.reach.doubts().clone(), self.reach.reaches().clone());
        let progress = |peer| {
            let link = self.links.get(&peer);
            Progress {
                acknowledged: link.map_or(0, Link::acknowledged),
                is_awaited: link.is_some_and(Link::awaits_acknowledgement),
            }
        };
        let facts = (node.id(), &*table.view, &table.liveness);
        self.reach.look(self.now, facts, &self.settings, progress);

        let health = self.reach.health();
        if *health != old_health {
            self.wishes.review_at(Time::ZERO);
        }
        if (self.reach.doubts(), self.reach.reaches()) != (&old_opinions.0, &old_opinions.1) {
            self.membership.hurry();
        }
        for (peer, link) in self.links.iter_mut().filter(|(peer, _)| health.unheard.contains(peer))
        {
            link.allow_for_silence(health.unheard.len(), &self.settings);
            node.set_link_full(*peer, link.is_full());
        }
        if !health.is_isolated {
            health.unheard.difference(&old_health.unheard).for_each(|peer| node.suspect(*peer));
        }
        self.reach.tried().collect::<Vec<_>>().into_iter().for_each(|peer| self.probe(peer));
        if !self.reach.reaches().is_empty() || self.links.values().any(Link::awaits_acknowledgement)
        {
            self.next_look = Some(self.now + LOOK_EVERY);
        }
    }

    /// Gives a peer something to acknowledge, unless it has that already.
    pub(super) fn probe(&mut self, peer: NodeId) {
        let is_peer = |node: &Node| node.id() != peer && node.view().members.contains_key(&peer);
        if self.node.as_ref().is_some_and(is_peer) && !self.awaits_acknowledgement(peer) {
            self.tell_host(peer, Message::Probe);
        }
    }
}
