//! The keeper's side: seeing that each container has the witness that it needs.
//!
//! There are two reasons to appoint one. A node with no copy is about to hold the container, and is
//! told the contents first, on the same link, so that nobody waits. Or the container gets an open
//! ticket, and may soon have no holder at all. That witness must know the tickets too, since nobody
//! else would tell a new owner that the container is still held.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    Flaw, GroupId, Handle, Message, NodeId, TicketId, TicketOp, ValueId,
    node::{Node, owner::Record},
};

/// What a keeper knows of one witness. The contents have been sent to it, and may not have arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(in crate::node) struct Witness {
    /// They have arrived: it has sent this owner a `Watch`.
    is_watching: bool,
    /// It has been sent the container's open tickets, and must confirm each change to them.
    pub(super) knows_tickets: bool,
}

impl Node {
    /// `holder` is about to hold the value. Makes it a witness if that is a container which needs
    /// one, and likewise of the containers inside.
    pub(in crate::node) fn appoint_witness(&mut self, holder: NodeId, value: ValueId) {
        if self.needs_as_witness(value, holder) {
            self.tell_nest(holder, value, Self::needs_as_witness);
        }
    }

    /// Sees that an owned container with open tickets has a witness that knows them.
    pub(in crate::node) fn appoint_ticket_witness(&mut self, value: ValueId, preferred: NodeId) {
        if let Some(witness) = self.choose_ticket_witness(value, preferred) {
            self.tell_nest(witness, value, Self::is_untold);
            self.correct_tickets(witness, value, &[]);
        }
    }

    /// A witness makes itself known to this owner, with the open tickets that it believes in.
    pub(in crate::node) fn on_watch(
        &mut self,
        from: NodeId,
        view: u64,
        value: ValueId,
        tickets: &[(TicketId, Option<Duration>)],
        has_stepped_in: bool,
    ) {
        let is_owner = self.owned_as_of(value, view);
        let Some(ledger) = self.ledgers.get_mut(&value.group()).filter(|_| is_owner) else {
            return;
        };
        let record = ledger.records.get_or_insert_with(value, Record::of_absent_value);
        record.witnesses.entry(from).or_default().is_watching = true;
        if !tickets.is_empty() {
            tickets.iter().for_each(|&(id, ttl)| self.restore_ticket(value, id, ttl));
            self.correct_tickets(from, value, tickets);
        }
        if has_stepped_in && self.keeps(value) {
            self.tell(from, Message::StepBack(value));
        }
        // If the container has been freed already, this dismisses the witness.
        self.free_if_unheld(value);
    }

    /// This owner now has the container, so its own copy can hold the contents.
    pub(in crate::node) fn take_over_from_witnesses(&mut self, value: ValueId) {
        self.tell_witnesses(value, &Message::StepBack(value));
        self.appoint_missing_witnesses(value);
    }

    /// The container is being freed.
    pub(in crate::node) fn dismiss_witnesses(&mut self, value: ValueId) {
        self.tell_witnesses(value, &Message::Dismiss(value));
    }

    /// In a new view, a witness may have been expelled or have become a keeper.
    pub(super) fn replace_lost_witnesses(&mut self, new_owner: &BTreeSet<GroupId>) {
        for (group, ledger) in &mut self.ledgers {
            // The last owner may have dismissed some. Those that remain will watch the new one.
            let has_same_owner = !new_owner.contains(group);
            let remains = |node: &NodeId| has_same_owner && self.view.members.contains_key(node);
            for (_, record) in ledger.records.iter_mut() {
                record.witnesses.retain(|node, _| remains(node));
            }
        }
        for value in self.copies.keys_where(|_, copy| copy.kept && copy.handle.nested) {
            self.appoint_missing_witnesses(value);
        }
    }

    /// The witnesses that must confirm a change to the container's open tickets.
    pub(in crate::node) fn ticket_witnesses(&self, value: ValueId) -> impl Iterator<Item = NodeId> {
        let witnesses = self.record(value).into_iter().flat_map(|record| &record.witnesses);
        witnesses.filter(|(_, witness)| witness.knows_tickets).map(|(node, _)| *node)
    }

    pub(in crate::node) fn is_watched(&self, value: ValueId) -> bool {
        self.record(value).is_some_and(|record| record.witnesses.values().any(|w| w.is_watching))
    }

    /// Makes `to` a witness of `outermost` and of the containers inside it, as far as `should_tell`
    /// allows. The innermost go first, so that it never knows a container but not those inside.
    pub(super) fn tell_nest(
        &mut self,
        to: NodeId,
        outermost: ValueId,
        should_tell: fn(&Self, ValueId, NodeId) -> bool,
    ) {
        enum Step {
            Open(ValueId),
            Tell(ValueId, Vec<Handle>),
        }
        let mut steps = vec![Step::Open(outermost)];
        while let Some(step) = steps.pop() {
            match step {
                Step::Open(value) if should_tell(self, value, to) => {
                    if let Some(record) = self.record_mut(value) {
                        record.witnesses.insert(to, Witness::default());
                    }
                    let inner = self.copies[&value].inner.clone().unwrap_or_default();
                    steps.push(Step::Tell(value, inner.clone()));
                    steps.extend(inner.iter().filter(|h| h.nested).map(|h| Step::Open(h.value)));
                }
                Step::Open(_) => {}
                Step::Tell(value, inner) => self.tell(to, Message::Witness { value, inner }),
            }
        }
    }

    /// Whether this is a container that this node keeps, and `node` is not yet its witness.
    pub(super) fn is_untold(&self, value: ValueId, node: NodeId) -> bool {
        self.container_record(value).is_some_and(|record| !record.witnesses.contains_key(&node))
    }

    /// Whether `holder` must be made a witness before it may hold the value. One that is watching is
    /// enough, unless it has become a keeper, and so could be lost with the other.
    fn needs_as_witness(&self, value: ValueId, holder: NodeId) -> bool {
        let Some(record) = self.container_record(value) else { return false };
        let group = &self.view.groups[&value.group()];
        // A new backup may outlive the owner without ever getting its copy, so being a keeper is
        // not enough. Only the owner knows which backups have theirs.
        let has_copy = match group.owner() == self.me {
            true => group.keepers.contains(&holder) && !record.unsaved_on.contains(&holder),
            false => [group.owner(), self.me].contains(&holder),
        };
        let is_told = record.witnesses.contains_key(&holder);
        let has_enough = (record.witnesses.iter())
            .any(|(node, witness)| witness.is_watching && !group.keepers.contains(node));
        self.peers.contains_key(&holder)
            && !(has_copy || is_told || has_enough)
            && !self.settings.has(Flaw::NoWitness)
    }

    /// None if the container needs no new one, or if nobody can be one.
    fn choose_ticket_witness(&self, value: ValueId, preferred: NodeId) -> Option<NodeId> {
        let record = self.container_record(value).filter(|_| self.owns(value.group()))?;
        let is_keeper = |node| self.view.groups[&value.group()].keepers.contains(&node);
        let has_enough = self.ticket_witnesses(value).any(|node| !is_keeper(node));
        if has_enough || record.tickets.is_empty() || self.settings.has(Flaw::NoTicketWitness) {
            return None;
        }
        // With no third host, a backup that has yet to get its copy will have to do.
        let lacks_copy = |node| !is_keeper(node) || record.unsaved_on.contains(&node);
        let candidates = self.view.members.iter().filter(|(node, _)| lacks_copy(**node));
        let (&best, _) = candidates.min_by_key(|&(&node, member)| {
            // All else being equal, the next after this node, so that no host is everyone's witness.
            let distance = node.0.wrapping_sub(self.me.0);
            (is_keeper(node), node != preferred, self.is_avoided(node), member.draining, distance)
        })?;
        self.ticket_witnesses(value).all(|node| node != best).then_some(best)
    }

    fn appoint_missing_witnesses(&mut self, value: ValueId) {
        let Some(record) = self.container_record(value) else { return };
        let holders: Vec<NodeId> = record.holders.keys().map(|(node, _)| node).collect();
        for holder in holders {
            self.appoint_witness(holder, value);
        }
        self.appoint_ticket_witness(value, self.me);
    }

    /// Makes the open tickets that a witness believes in the same as this owner's.
    fn correct_tickets(
        &mut self,
        witness: NodeId,
        value: ValueId,
        believed: &[(TicketId, Option<Duration>)],
    ) {
        let Some(record) = self.record_mut(value) else { return };
        record.witnesses.entry(witness).or_default().knows_tickets = true;
        let believed = believed.iter().map(|(id, _)| *id);
        let unknown: Vec<TicketId> =
            believed.filter(|id| !record.tickets.contains_key(id)).collect();
        for (id, ttl) in self.open_tickets(value) {
            let op = TicketOp::Save(id, ttl);
            self.tell(witness, Message::WitnessTicket { token: None, value, op });
        }
        for id in unknown {
            self.mirror_correction(witness, value, id);
        }
    }

    fn tell_witnesses(&mut self, value: ValueId, message: &Message) {
        for witness in self.witnesses_of(value).collect::<Vec<_>>() {
            self.tell(witness, message.clone());
        }
    }
}
