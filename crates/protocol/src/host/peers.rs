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

    /// All the members that are.
    pub fn away(&self) -> impl Iterator<Item = NodeId> {
        let table = self.table.iter().filter(|_| self.has_fresh_beats());
        table.flat_map(|table| table.liveness.lapsed(&table.view))
    }

    /// Whether, beyond a mesh, this node doubts most of its neighbours, or has lately doubted a live one.
    pub fn senses_overload(&self) -> bool {
        self.reach.is_misled()
    }

    /// Which peers answer, as of the last look.
    pub fn health(&self) -> &Health {
        self.reach.health()
    }

    /// The newcomers of this node's groups that it doubts.
    pub fn doubted_newcomers(&self) -> BTreeSet<NodeId> {
        &self.probes.newcomers & self.reach.doubts()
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
        let progress = |link: &Link| Progress {
            acknowledged: link.acknowledged(),
            is_awaited: link.awaits_acknowledgement(),
        };
        let links = self.links.iter().filter(|(peer, _)| table.view.members.contains_key(peer));
        let links = links.map(|(peer, link)| (*peer, progress(link))).collect();
        let neighbours = self.probes.neighbours(self.reach.doubts());
        let facts = (node.id(), &*table.view, &table.liveness);
        let step = self.reach.step_to(self.now);
        self.reach.look(self.now, facts, &self.settings, &links, &neighbours);

        let health = self.reach.health();
        if *health != old_health {
            self.wishes.review_at(Time::ZERO);
        }
        // Beyond a mesh, that would multiply the leader's work just when it has most.
        let may_hurry =
            self.settings.is_mesh(&table.view) || !table.liveness.opinions.accused.is_empty();
        let opinions = (self.reach.doubts(), self.reach.reaches());
        if may_hurry && opinions != (&old_opinions.0, &old_opinions.1) {
            self.membership.hurry();
        }
        for (peer, link) in self.links.iter_mut().filter(|(peer, _)| health.unheard.contains(peer))
        {
            link.allow_for_silence(health.unheard.len());
            node.set_link_full(*peer, link.is_full());
        }
        if !health.is_isolated {
            health.unheard.difference(&old_health.unheard).for_each(|peer| node.suspect(*peer));
        }
        self.reach.tried().collect::<Vec<_>>().into_iter().for_each(|peer| self.probe(peer));
        if self.review_mail(step)
            || !self.reach.reaches().is_empty()
            || self.links.values().any(Link::awaits_acknowledgement)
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
