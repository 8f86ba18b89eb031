//! Keeping a container's contents alive while both its keepers are away.
//!
//! Each copy of a container holds the handles inside it. If both keepers are expelled, those holds
//! go, yet the container may come back. So before a keeper lets any other node hold a container, it
//! tells that node what is inside. That node is a witness, until it hears that the container is freed.
//!
//! A witness holds nothing as a rule, so its silence delays nothing. It steps in when the container
//! gets a new owner. That is a barrier, so its adds arrive before the old keepers' entries are struck.
//! It steps back once the new owner has the container.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::replace,
    time::Duration,
};

use super::{Node, owner::Record};
use crate::{
    Flaw, GroupId, Handle, Holder, Message, NodeId, TicketId, TicketOp, Time, ValueId, View,
    holds::Grip,
};

/// What a keeper knows of one witness. The contents are on the link to it, at least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Witness {
    /// It has them, and has told the owner.
    is_watching: bool,
    /// It confirms each change to the container's open tickets, as a backup does.
    knows_tickets: bool,
}

/// What a witness knows of one container.
#[derive(Clone, Debug, Hash)]
pub(super) struct Witnessed {
    pub inner: Vec<Handle>,
    pub is_holding: bool,
    /// Open tickets, with their deadlines. No holder would tell a new owner of these.
    pub tickets: BTreeMap<TicketId, Option<Time>>,
}

impl Node {
    /// Makes `to` a witness of the value if it needs one, and of the containers inside.
    pub(super) fn appoint_witness(&mut self, to: NodeId, value: ValueId) {
        if self.needs_witness(value, to) {
            self.tell_nest(to, value, Self::needs_witness);
        }
    }

    /// Tells `to` the contents of each container in the nest for which that `is_needed`.
    fn tell_nest(
        &mut self,
        to: NodeId,
        outermost: ValueId,
        is_needed: fn(&Self, ValueId, NodeId) -> bool,
    ) {
        let mut stack = vec![(outermost, None::<Vec<Handle>>)];
        while let Some((value, opened)) = stack.pop() {
            if let Some(inner) = opened {
                // The innermost go first, so a witness never knows of a container that has none.
                self.tell(to, Message::Witness { value, inner });
            } else if is_needed(self, value, to) {
                if let Some(record) = self.record_mut(value) {
                    record.witnesses.insert(to, Witness::default());
                }
                let inner = self.copies[&value].inner.clone().unwrap_or_default();
                stack.push((value, Some(inner.clone())));
                stack.extend(inner.iter().filter(|h| h.nested).map(|h| (h.value, None)));
            }
        }
    }

    /// Sees that a container with open tickets has a witness that knows them. It may have no holder.
    pub(super) fn appoint_ticket_witness(&mut self, value: ValueId, preferred: NodeId) {
        let is_owned = self.owns(value.group()) && self.keeps_container(value);
        let Some(record) = self.record(value).filter(|_| is_owned) else { return };
        let keepers = &self.view.groups[&value.group()].keepers;
        let has_one = (record.witnesses.iter())
            .any(|(node, witness)| witness.knows_tickets && !keepers.contains(node));
        if has_one || record.tickets.is_empty() || self.settings.has(Flaw::NoTicketWitness) {
            return;
        }
        // Otherwise the next after this node, so that no host is everyone's witness.
        // With no third host, a backup that has yet to get its copy will have to do.
        let lacks_copy = |node| !keepers.contains(node) || record.unsaved_on.contains(node);
        let others = self.view.members.iter().filter(|(node, _)| lacks_copy(*node));
        let best = others.min_by_key(|(node, member)| {
            let distance = node.0.wrapping_sub(self.me.0);
            (
                keepers.contains(node),
                **node != preferred,
                self.is_avoided(**node),
                member.draining,
                distance,
            )
        });
        let knows_tickets = |node| record.witnesses.get(node).is_some_and(|w| w.knows_tickets);
        let Some((&to, _)) = best.filter(|(node, _)| !knows_tickets(*node)) else { return };
        self.tell_nest(to, value, Self::lacks_contents);
        self.correct_tickets(to, value, &[]);
    }

    /// Tells each new keeper of the containers that have open tickets, ahead of any inventory.
    ///
    /// Two hosts alone have no witness, and both keep all of a nest. Whoever joins them as its keeper
    /// would otherwise be able to free the contents without ever having heard of the container.
    pub(super) fn brief_new_keepers(&mut self, group: GroupId, old: &View) {
        let (Some(before), Some(after), Some(ledger)) =
            (old.groups.get(&group), self.view.groups.get(&group), self.ledgers.get(&group))
        else {
            return;
        };
        if !after.keepers.contains(&self.me) || self.settings.has(Flaw::NoBriefing) {
            return;
        }
        let newcomers: Vec<NodeId> =
            after.keepers.iter().copied().filter(|node| !before.keepers.contains(node)).collect();
        let ticketed = ledger
            .records
            .keys_where(|value, record| !record.tickets.is_empty() && self.keeps_container(value));
        for value in ticketed {
            for &to in &newcomers {
                self.tell_nest(to, value, Self::lacks_contents);
                let tickets = self.record(value).into_iter().flat_map(|record| &record.tickets);
                let tickets = tickets.map(|(id, ticket)| (*id, ticket.ttl(self.now))).collect();
                self.tell(to, Message::Briefing { value, tickets });
            }
        }
    }

    /// The witnesses that must confirm a change to the container's open tickets.
    pub(super) fn ticket_witnesses(&self, value: ValueId) -> impl Iterator<Item = NodeId> {
        let witnesses = self.record(value).into_iter().flat_map(|record| &record.witnesses);
        witnesses.filter(|(_, witness)| witness.knows_tickets).map(|(node, _)| *node)
    }

    pub(super) fn is_watched(&self, value: ValueId) -> bool {
        self.record(value).is_some_and(|record| record.witnesses.values().any(|w| w.is_watching))
    }

    /// An owner has gained a copy, so witnesses that had stepped in can step back.
    pub(super) fn rest_witnesses(&mut self, value: ValueId) {
        self.tell_witnesses(value, &Message::Rest(value));
        self.replace_witness(value);
    }

    pub(super) fn dismiss_witnesses(&mut self, value: ValueId) {
        self.tell_witnesses(value, &Message::Dismiss(value));
    }

    /// Does a witness's part and a keeper's in a new view, ahead of this node's report.
    pub(super) fn review_witnessing(&mut self, new_owner: &BTreeSet<GroupId>) {
        for value in self.witnessed.keys_where(|value, _| new_owner.contains(&value.group())) {
            self.step_in(value);
            self.watch(value);
        }
        let view = self.view.clone();
        for (group, ledger) in &mut self.ledgers {
            // The last owner may have dismissed some. Those that remain will tell the new one.
            let same_owner = !new_owner.contains(group);
            for (_, record) in ledger.records.iter_mut() {
                record.witnesses.retain(|node, _| same_owner && view.members.contains_key(node));
            }
        }
        for value in self.copies.keys_where(|_, copy| copy.kept && copy.handle.nested) {
            self.replace_witness(value);
        }
    }

    pub(super) fn on_witness(&mut self, view: u64, value: ValueId, inner: Vec<Handle>) {
        if self.witnessed.contains_key(&value) {
            return;
        }
        let witnessed = Witnessed { inner, is_holding: false, tickets: BTreeMap::new() };
        self.witnessed.insert(value, witnessed);
        if self.view.group_of(value).is_some_and(|group| group.owner_since > view) {
            self.step_in(value);
        }
        self.watch(value);
    }

    pub(super) fn on_briefing(
        &mut self,
        from: NodeId,
        value: ValueId,
        tickets: Vec<(TicketId, Option<Duration>)>,
    ) {
        let is_keeper = self.view.group_of(value).is_some_and(|g| g.keepers.contains(&from));
        let Some(witnessed) = self.witnessed.get_mut(&value).filter(|_| is_keeper) else { return };
        let deadline = |ttl: Option<Duration>| ttl.map(|ttl| self.now.saturating_add(ttl));
        witnessed.tickets.extend(tickets.into_iter().map(|(id, ttl)| (id, deadline(ttl))));
        // The owner corrects what the backup had out of date.
        self.watch(value);
    }

    pub(super) fn on_witness_ticket(
        &mut self,
        from: NodeId,
        token: Option<u64>,
        value: ValueId,
        op: TicketOp,
    ) {
        if self.view.owner_of(value) != Some(from) {
            return;
        }
        if let Some(Witnessed { tickets, .. }) = self.witnessed.get_mut(&value) {
            match op {
                TicketOp::Save(id, ttl) => {
                    tickets.insert(id, ttl.map(|ttl| self.now.saturating_add(ttl)));
                }
                TicketOp::Spend(id) => _ = tickets.remove(&id),
                TicketOp::Check(_) | TicketOp::Prepare(_) => {}
            }
        }
        if let Some(token) = token {
            self.tell(from, Message::Mirrored { token });
        }
    }

    pub(super) fn on_watch(
        &mut self,
        from: NodeId,
        view: u64,
        value: ValueId,
        tickets: &[(TicketId, Option<Duration>)],
        is_holding: bool,
    ) {
        let is_owner = self.owned_as_of(value, view);
        let Some(ledger) = self.ledgers.get_mut(&value.group()).filter(|_| is_owner) else {
            return;
        };
        let record = ledger.records.get_or_insert_with(value, Record::of_absent_value);
        record.witnesses.entry(from).or_default().is_watching = true;
        if !tickets.is_empty() {
            self.restore_witnessed_tickets(value, tickets);
            self.correct_tickets(from, value, tickets);
        }
        if is_holding && self.keeps(value) {
            self.tell(from, Message::Rest(value));
        }
        self.free_if_unheld(value);
    }

    pub(super) fn on_rest(&mut self, from: NodeId, value: ValueId) {
        let witnessed = self.witnessed.get(&value).filter(|witnessed| witnessed.is_holding);
        if let Some(inner) = witnessed.map(|witnessed| witnessed.inner.clone())
            && self.view.owner_of(value) == Some(from)
        {
            // A handoff, since nothing else protects the holds of a copy that has come back.
            self.hand_off(from, &inner, Holder::Contained);
            self.tell(from, Message::Contents { value, inner: Some(inner) });
            self.step_back(value);
        }
    }

    pub(super) fn on_dismiss(&mut self, from: NodeId, value: ValueId) {
        if self.view.owner_of(value) == Some(from) {
            self.stop_witnessing(value);
        }
    }

    /// Finds a witness among the holders, after one has gone or has become a keeper.
    fn replace_witness(&mut self, value: ValueId) {
        let Some(record) = self.record(value).filter(|_| self.keeps_container(value)) else {
            return;
        };
        let holders: Vec<NodeId> = record.holders.keys().map(|(node, _)| node).collect();
        for node in holders {
            self.appoint_witness(node, value);
        }
        self.appoint_ticket_witness(value, self.me);
    }

    /// Makes the witness's open tickets, which are `known`, the same as this owner's.
    fn correct_tickets(
        &mut self,
        to: NodeId,
        value: ValueId,
        known: &[(TicketId, Option<Duration>)],
    ) {
        let now = self.now;
        let Some(record) = self.record_mut(value) else { return };
        record.witnesses.entry(to).or_default().knows_tickets = true;
        let ended = known.iter().filter(|(id, _)| !record.tickets.contains_key(id));
        let ended: Vec<TicketId> = ended.map(|(id, _)| *id).collect();
        let open = record.tickets.iter().map(|(id, ticket)| TicketOp::Save(*id, ticket.ttl(now)));
        for op in open.collect::<Vec<_>>() {
            self.tell(to, Message::WitnessTicket { token: None, value, op });
        }
        // These must be confirmed before the view forgets them.
        for id in ended {
            self.change_tickets(value, true, TicketOp::Spend(id), None);
        }
    }

    fn tell_witnesses(&mut self, value: ValueId, message: &Message) {
        let witnesses = self.record(value).map(|r| r.witnesses.clone()).unwrap_or_default();
        witnesses.into_keys().for_each(|witness| self.tell(witness, message.clone()));
    }

    /// Asks the present owner to say when the container is freed.
    fn watch(&mut self, value: ValueId) {
        let Some(owner) = self.view.owner_of(value) else { return self.stop_witnessing(value) };
        let Witnessed { tickets, is_holding, .. } = &self.witnessed[&value];
        let valid = tickets.iter().filter(|(_, at)| at.is_none_or(|at| self.now < at));
        let tickets = valid.map(|(id, at)| (*id, at.map(|at| at - self.now))).collect();
        self.tell(owner, Message::Watch { value, tickets, is_holding: *is_holding });
    }

    fn step_in(&mut self, value: ValueId) {
        for inner in self.set_holding(value, true) {
            self.acquire(inner, Holder::Contained, Grip::Handle);
        }
    }

    fn step_back(&mut self, value: ValueId) {
        for inner in self.set_holding(value, false) {
            self.release(inner, Holder::Contained, Grip::Handle);
            self.peers_to_flush.extend(self.view.owner_of(inner.value));
        }
    }

    /// Returns the contents, if that is a change.
    fn set_holding(&mut self, value: ValueId, is_holding: bool) -> Vec<Handle> {
        let Some(witnessed) = self.witnessed.get_mut(&value) else { return Vec::new() };
        let changed = replace(&mut witnessed.is_holding, is_holding) != is_holding;
        if changed { witnessed.inner.clone() } else { Vec::new() }
    }

    fn stop_witnessing(&mut self, value: ValueId) {
        self.step_back(value);
        self.witnessed.remove(&value);
    }

    pub(super) fn keeps_container(&self, value: ValueId) -> bool {
        self.keeps(value) && self.copies[&value].handle.nested
    }

    fn lacks_contents(&self, value: ValueId, node: NodeId) -> bool {
        let record = self.record(value).filter(|_| self.keeps_container(value));
        record.is_some_and(|record| !record.witnesses.contains_key(&node))
    }

    fn needs_witness(&self, value: ValueId, candidate: NodeId) -> bool {
        let Some(record) = self.record(value).filter(|_| self.keeps_container(value)) else {
            return false;
        };
        let group = &self.view.groups[&value.group()];
        let is_keeper = |node: &NodeId| group.keepers.contains(node);
        // A new backup may outlive the owner without ever getting its copy.
        let has_copy = match group.owner() == self.me {
            true => is_keeper(&candidate) && !record.unsaved_on.contains(&candidate),
            false => [group.owner(), self.me].contains(&candidate),
        };
        let has_one = (record.witnesses.iter())
            .any(|(node, witness)| *node == candidate || (witness.is_watching && !is_keeper(node)));
        let is_member = self.peers.contains_key(&candidate);
        is_member && !has_copy && !has_one && !self.settings.has(Flaw::NoWitness)
    }
}
