//! An owner answers for its open tickets only once whoever would outlive it knows the same.
//!
//! That is its backups, and a container's witness. An owner that is alone has only the registry.

use std::collections::BTreeSet;

use super::Node;
use crate::{Change, Flaw, GroupId, Message, NodeId, TicketId, TicketOp, ValueId};

/// An inventory or a change to a ticket that has yet to be confirmed.
#[derive(Clone, Debug, Hash)]
pub(super) struct Mirroring {
    pub group: GroupId,
    value: Option<ValueId>,
    backups: Vec<NodeId>,
    witnesses: BTreeSet<NodeId>,
    /// The ticket that this ends, and whether the view has yet to show that.
    ended: Option<TicketId>,
    is_unrecorded: bool,
    /// What to say, and to whom, once it is.
    then: Option<(NodeId, Message)>,
}

impl Mirroring {
    fn is_backed_up(&self) -> bool {
        self.backups.is_empty() && !self.is_unrecorded
    }
}

impl Node {
    pub(super) fn mirror_inventory(
        &mut self,
        group: GroupId,
        then: Option<(NodeId, Message)>,
        inventory: impl FnOnce(u64) -> Message,
    ) {
        let (token, backups) = (self.new_token(), self.backups_of(group));
        self.tell_backups(group, &inventory(token));
        let witnesses = BTreeSet::new();
        let mirroring = Mirroring {
            group,
            value: None,
            backups,
            witnesses,
            ended: None,
            is_unrecorded: false,
            then,
        };
        self.mirrorings.insert(token, mirroring);
        self.end_mirroring_if_confirmed(token);
    }

    /// Makes a change to an owned value's open tickets, for a call on the node that `then` names.
    pub(super) fn change_tickets(
        &mut self,
        value: ValueId,
        is_container: bool,
        op: TicketOp,
        then: Option<(NodeId, Message)>,
    ) {
        let (token, group) = (self.new_token(), value.group());
        let backups = self.backups_of(group);
        self.tell_backups(group, &Message::Mirror { token, value, op });
        if let TicketOp::Save(..) = op {
            self.apply_ticket_op(value, op);
            self.appoint_ticket_witness(value, then.as_ref().map_or(self.me, |(asker, _)| *asker));
        }
        let witnesses = match op {
            TicketOp::Check(_) => BTreeSet::new(),
            _ => self.witnesses_to_confirm(value, is_container),
        };
        for witness in &witnesses {
            self.tell(*witness, Message::WitnessTicket { token: Some(token), value, op });
        }
        let (mut ended, mut is_unrecorded) = (None, false);
        if let TicketOp::Spend(id) = op {
            // An old backup could bring it back, and so could a witness that has yet to report.
            let is_out_of_reach =
                self.is_alone_in(group) || (is_container && self.ledgers[&group].rebuilding);
            let needs_record = is_out_of_reach && !self.settings.has(Flaw::SpendAlone);
            (ended, is_unrecorded) =
                (Some(id), needs_record && self.view.can_record_spent(group, id));
            self.awaits_view |= is_unrecorded;
            if let Some(record) = self.record_mut(value) {
                record.is_ending |= is_container && record.tickets.contains_key(&id);
            }
            self.apply_ticket_op(value, op);
        }
        let value = Some(value);
        self.mirrorings.insert(
            token,
            Mirroring { group, value, backups, witnesses, ended, is_unrecorded, then },
        );
        self.end_mirroring_if_confirmed(token);
    }

    pub(super) fn on_mirror(
        &mut self,
        from: NodeId,
        view: u64,
        token: u64,
        value: ValueId,
        op: TicketOp,
    ) {
        if self.is_current(value.group(), view) {
            self.apply_ticket_op(value, op);
            self.tell(from, Message::Mirrored { token });
        }
    }

    /// A witness that has become a backup confirms as each, in that order.
    pub(super) fn on_mirrored(&mut self, from: NodeId, token: u64) {
        let Some(mirroring) = self.mirrorings.get_mut(&token) else { return };
        match mirroring.backups.iter().position(|backup| *backup == from) {
            Some(index) => _ = mirroring.backups.remove(index),
            None => _ = mirroring.witnesses.remove(&from),
        }
        self.end_mirroring_if_confirmed(token);
    }

    /// The questions will be put again, and their answers must still wait for the same witnesses.
    pub(super) fn void_mirrorings(&mut self, new_keepers: &BTreeSet<GroupId>) {
        let (view, me) = (&self.view, self.me);
        self.mirrorings.retain(|_, m| {
            if !new_keepers.contains(&m.group) {
                return true;
            }
            let Some(group) = view.groups.get(&m.group).filter(|g| g.owner() == me) else {
                return false;
            };
            // With no backup left, no inventory will tell anyone of a ticket's end.
            m.is_unrecorded = m.ended.is_some() && view.backups && group.backups().is_empty();
            self.awaits_view |= m.is_unrecorded;
            (m.backups, m.then) = (Vec::new(), None);
            !m.witnesses.is_empty() || m.is_unrecorded
        });
    }

    /// Stops waiting for witnesses that the new view has expelled, and for what it has recorded.
    pub(super) fn review_mirrorings(&mut self) {
        for mirroring in self.mirrorings.values_mut() {
            mirroring.witnesses.retain(|witness| self.view.members.contains_key(witness));
            let can_record = |id| self.view.can_record_spent(mirroring.group, id);
            mirroring.is_unrecorded &= mirroring.ended.is_some_and(can_record);
        }
        for token in self.mirrorings.keys().copied().collect::<Vec<_>>() {
            self.end_mirroring_if_confirmed(token);
        }
    }

    /// Whether all that could outlive this node know that the ticket has ended, if it has. When
    /// the keepers change, an inventory takes the place of the news.
    pub fn has_confirmed_end_of(&self, ticket: TicketId) -> bool {
        self.mirrorings.values().all(|m| m.value.is_some() && m.ended != Some(ticket))
    }

    pub(super) fn awaits_inventory(&self, group: GroupId) -> bool {
        self.mirrorings.values().any(|m| m.group == group && m.value.is_none())
    }

    pub(super) fn is_alone_in(&self, group: GroupId) -> bool {
        self.view.backups && self.backups_of(group).is_empty()
    }

    pub(super) fn spends_to_record(&self) -> impl Iterator<Item = Change> {
        let unrecorded = self.mirrorings.values().filter(|m| m.is_unrecorded);
        unrecorded.filter_map(|m| Some(Change::Spend(m.group, m.ended?)))
    }

    fn witnesses_to_confirm(&self, value: ValueId, is_container: bool) -> BTreeSet<NodeId> {
        let mut witnesses: BTreeSet<NodeId> = self.ticket_witnesses(value).collect();
        if is_container {
            // An earlier change may have freed it, record and all, before its witnesses heard.
            let earlier = self.mirrorings.values().filter(|earlier| earlier.value == Some(value));
            witnesses.extend(earlier.flat_map(|earlier| &earlier.witnesses));
        }
        witnesses
    }

    fn end_mirroring_if_confirmed(&mut self, token: u64) {
        let mirroring @ &Mirroring { group, value, .. } = &self.mirrorings[&token];
        if !mirroring.is_backed_up() {
            return;
        }
        let is_confirmed = mirroring.witnesses.is_empty();
        self.free_ended(group, value);
        if is_confirmed
            && let Some((to, message)) = self.mirrorings.remove(&token).and_then(|m| m.then)
        {
            self.tell(to, message);
        }
    }

    /// An inventory takes the place of the changes that it voids, so it concerns every value.
    fn free_ended(&mut self, group: GroupId, value: Option<ValueId>) {
        let ending = match (value, self.ledgers.get(&group)) {
            (None, Some(ledger)) => ledger.records.keys_where(|_, record| record.is_ending),
            _ => Vec::from_iter(value.filter(|v| self.record(*v).is_some_and(|r| r.is_ending))),
        };
        for value in ending {
            let of_it = |m: &&Mirroring| m.group == group && m.value.is_none_or(|v| v == value);
            if self.mirrorings.values().filter(of_it).all(Mirroring::is_backed_up) {
                self.record_mut(value).into_iter().for_each(|record| record.is_ending = false);
                self.free_if_unheld(value);
            }
        }
    }
}
