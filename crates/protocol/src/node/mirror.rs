//! Making what an owner says of its open tickets outlive it.
//!
//! If an owner said "saved" or "spent" and was then lost, the next owner must agree. So the owner
//! first *mirrors* the change, and replies only when it is confirmed by all who could later be
//! believed about that ticket:
//!
//! - the group's backups;
//! - for a container, the witnesses that know its tickets;
//! - the view, if a ticket ends that a keeper may have taken with it when it left.
//!
//! A witness hears of an end last. It may then let the contents go, so no keeper that could be
//! believed must still have the ticket.
//!
//! The view can't record ends for ever. So once the present keepers have every ticket and its value,
//! the owner *settles* the group: the records go, and earlier keepers are no longer believed.
//!
//! An inventory is mirrored in the same way, to the backups alone.

use std::{collections::BTreeSet, mem::take};

use super::{
    Node,
    owner::{Ledger, Record},
};
use crate::{Change, Flaw, GroupId, Message, NodeId, TicketId, TicketOp, ValueId};

/// What to say once a mirroring is confirmed, and to whom.
pub(super) type Reply = (NodeId, Message);

/// Something that the owner has mirrored, and whoever has yet to confirm it.
#[derive(Clone, Debug, Hash)]
pub(super) struct Mirroring {
    pub group: GroupId,
    subject: Subject,
    backups: Vec<NodeId>,
    witnesses: BTreeSet<NodeId>,
    /// The view has yet to record the end of the ticket.
    awaits_view: bool,
    reply: Option<Reply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Subject {
    Inventory,
    Ticket {
        value: ValueId,
        op: TicketOp,
    },
    /// A witness has a ticket that the owner lacks. It has ended, or its making will be repeated.
    Correction {
        value: ValueId,
        id: TicketId,
    },
}

impl Subject {
    fn value(self) -> Option<ValueId> {
        match self {
            Self::Inventory => None,
            Self::Ticket { value, .. } | Self::Correction { value, .. } => Some(value),
        }
    }

    fn ended_ticket(self) -> Option<TicketId> {
        match self {
            Self::Ticket { op: TicketOp::Spend(id), .. } => Some(id),
            _ => None,
        }
    }

    fn erased(self) -> Option<(ValueId, TicketId)> {
        match self {
            Self::Ticket { value, op: TicketOp::Spend(id) } | Self::Correction { value, id } => {
                Some((value, id))
            }
            _ => None,
        }
    }

    /// Whether somebody may still have this ticket until the mirroring is confirmed.
    fn may_erase(self, is_ticket: impl Fn(TicketId) -> bool) -> bool {
        self == Self::Inventory || self.erased().is_some_and(|(_, id)| is_ticket(id))
    }
}

impl Mirroring {
    /// No keeper that returns can undo it any more. Only witnesses may have yet to confirm.
    fn is_backed_up(&self) -> bool {
        self.backups.is_empty() && !self.awaits_view
    }

    /// An inventory takes the place of any op that was under way, so it concerns every value.
    fn concerns(&self, value: ValueId) -> bool {
        self.group == value.group() && self.subject.value().is_none_or(|own| own == value)
    }
}

impl Node {
    /// Sends the backups the message that `inventory` makes from a token.
    pub(super) fn mirror_inventory(
        &mut self,
        group: GroupId,
        inventory: impl FnOnce(u64) -> Message,
    ) {
        let token = self.new_token();
        self.tell_backups(group, &inventory(token));
        let mirroring = Mirroring {
            group,
            subject: Subject::Inventory,
            backups: self.backups_of(group),
            witnesses: BTreeSet::new(),
            awaits_view: false,
            reply: None,
        };
        self.await_confirmation(token, mirroring);
    }

    /// Applies the op to a value that this node owns, and mirrors it.
    pub(super) fn mirror_ticket_op(
        &mut self,
        value: ValueId,
        is_container: bool,
        op: TicketOp,
        reply: Option<Reply>,
    ) {
        let (token, group) = (self.new_token(), value.group());
        self.tell_backups(group, &Message::Mirror { token, value, op });
        // The witnesses are counted after a save, which may appoint one, and before an end, which may
        // free the value and dismiss them.
        if let TicketOp::Save(..) = op {
            self.apply_ticket_op(value, op);
            let maker = reply.as_ref().map_or(self.me, |(asker, _)| *asker);
            self.appoint_ticket_witness(value, maker);
        }
        let witnesses = self.witnesses_to_confirm(value, is_container, op);
        let mut awaits_view = false;
        if let TicketOp::Spend(id) = op {
            self.withheld.extend((!witnesses.is_empty()).then_some(token));
            awaits_view = self.must_record_end(value, id);
            self.awaits_view |= awaits_view;
            if is_container {
                self.delay_free(value, id);
            }
            self.apply_ticket_op(value, op);
        } else {
            self.ask_witnesses(&witnesses, token, value, op);
        }
        let (subject, backups) = (Subject::Ticket { value, op }, self.backups_of(group));
        let mirroring = Mirroring { group, subject, backups, witnesses, awaits_view, reply };
        self.await_confirmation(token, mirroring);
    }

    /// Has a witness forget a ticket. The view keeps any record of its end until the witness confirms.
    pub(super) fn mirror_correction(&mut self, witness: NodeId, value: ValueId, id: TicketId) {
        let token = self.new_token();
        self.withheld.insert(token);
        let mirroring = Mirroring {
            group: value.group(),
            subject: Subject::Correction { value, id },
            backups: Vec::new(),
            witnesses: BTreeSet::from([witness]),
            awaits_view: false,
            reply: None,
        };
        self.await_confirmation(token, mirroring);
    }

    /// A backup's part. It confirms nothing to an owner whose view of the keepers is out of date.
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

    pub(super) fn on_mirrored(&mut self, from: NodeId, token: u64) {
        let Some(mirroring) = self.mirrorings.get_mut(&token) else { return };
        if let Some(index) = mirroring.backups.iter().position(|backup| *backup == from) {
            mirroring.backups.remove(index);
            self.probations.remove(&mirroring.group);
            self.advance_mirroring(token);
            self.release_withheld_ends();
        }
    }

    pub(super) fn on_witnessed(&mut self, from: NodeId, token: u64) {
        if self.mirrorings.get_mut(&token).is_some_and(|m| m.witnesses.remove(&from)) {
            self.advance_mirroring(token);
        }
    }

    /// These groups have new keepers. An inventory will tell the backups everything, and each asker
    /// will ask again, so the old replies are dropped. If this node is still the owner, it keeps
    /// what the inventory does not replace: the waits for witnesses and for the view.
    pub(super) fn void_mirrorings(&mut self, new_keepers: &BTreeSet<GroupId>) {
        let (view, me) = (&self.view, self.me);
        self.mirrorings.retain(|_, mirroring| {
            if !new_keepers.contains(&mirroring.group) {
                return true;
            }
            let Some(group) = view.groups.get(&mirroring.group).filter(|g| g.owner() == me) else {
                return false;
            };
            // A backup may have left without hearing of the end.
            mirroring.awaits_view = group.is_unsettled()
                && mirroring.subject.ended_ticket().is_some()
                && !self.settings.has(Flaw::EndNotRecorded);
            self.awaits_view |= mirroring.awaits_view;
            (mirroring.backups, mirroring.reply) = (Vec::new(), None);
            !mirroring.witnesses.is_empty() || mirroring.awaits_view
        });
    }

    /// Stops waiting for witnesses that the new view has expelled, and for ends that it has recorded
    /// or has no room for.
    pub(super) fn review_mirrorings(&mut self) {
        for mirroring in self.mirrorings.values_mut() {
            mirroring.witnesses.retain(|witness| self.view.members.contains_key(witness));
            let can_record = |id| self.view.can_record_spent(mirroring.group, id);
            mirroring.awaits_view &= mirroring.subject.ended_ticket().is_some_and(can_record);
        }
        for token in self.mirrorings.keys().copied().collect::<Vec<_>>() {
            self.await_replacement_witnesses(token);
            self.advance_mirroring(token);
        }
        self.release_withheld_ends();
    }

    /// Whether all who could outlive this node know that the ticket has ended, if it has. Any
    /// unconfirmed inventory may be what is taking that news to a backup.
    pub fn has_confirmed_end_of(&self, ticket: TicketId) -> bool {
        !self.mirrorings.values().any(|mirroring| mirroring.subject.may_erase(|id| id == ticket))
    }

    /// Whether a backup has yet to confirm an inventory of this group.
    pub(super) fn awaits_inventory(&self, group: GroupId) -> bool {
        self.mirrorings.values().any(|m| m.group == group && m.subject == Subject::Inventory)
    }

    /// Whether the group ought to have a backup, and has none.
    pub(super) fn is_alone_in(&self, group: GroupId) -> bool {
        self.view.backups && self.backups_of(group).is_empty()
    }

    /// Whether this owner and its backups can do without the keepers that have left, and without
    /// the view's record of what has ended.
    pub(super) fn can_settle(&self, id: GroupId) -> bool {
        let (group, ledger) = (&self.view.groups[&id], &self.ledgers[&id]);
        let relies_on_view = |m: &Mirroring| m.subject.may_erase(|id| group.spent.contains(&id));
        let lacks_a_copy = |value, record: &Record| {
            !record.tickets.is_empty()
                && (!self.keeps(value) || !record.unsaved_on.is_empty())
                && !self.settings.has(Flaw::SettleEarly)
        };
        group.is_unsettled()
            && !(self.is_alone_in(id) || ledger.rebuilding || ledger.gap.is_some())
            && !self.mirrorings.values().any(|m| m.group == id && relies_on_view(m))
            && ledger.records.keys_where(lacks_a_copy).is_empty()
    }

    pub(super) fn spends_to_record(&self) -> impl Iterator<Item = Change> {
        let unrecorded = self.mirrorings.values().filter(|mirroring| mirroring.awaits_view);
        unrecorded.filter_map(|m| Some(Change::Spend(m.group, m.subject.ended_ticket()?)))
    }

    fn witnesses_to_confirm(
        &self,
        value: ValueId,
        is_container: bool,
        op: TicketOp,
    ) -> BTreeSet<NodeId> {
        if let TicketOp::Check(_) = op {
            return BTreeSet::new();
        }
        let mut witnesses: BTreeSet<NodeId> = self.ticket_witnesses(value).collect();
        if is_container {
            // An earlier op may have freed it, record and all, before its witnesses heard.
            let earlier = self.mirrorings.values().filter(|m| m.subject.value() == Some(value));
            witnesses.extend(earlier.flat_map(|mirroring| &mirroring.witnesses));
        }
        witnesses
    }

    /// Whether somebody who can't be told of the ticket's end could bring it back: a keeper that has
    /// left, or a witness of that keeper's that has yet to report.
    fn must_record_end(&self, value: ValueId, id: TicketId) -> bool {
        let ticket = self.record(value).and_then(|record| record.tickets.get(&id));
        let made_in = ticket.map_or(0, |ticket| ticket.made_in);
        self.view.groups[&value.group()].may_be_known_to_leaver(made_in)
            && !self.settings.has(Flaw::EndNotRecorded)
            && self.view.can_record_spent(value.group(), id)
    }

    /// A ticket that is being made must have a witness when its maker is told, even if the first one
    /// has just left. Its replacement has been sent the ticket, so any op will do to confirm that.
    fn await_replacement_witnesses(&mut self, token: u64) {
        let Mirroring { subject, ref witnesses, reply: Some(_), .. } = self.mirrorings[&token]
        else {
            return;
        };
        let Subject::Ticket { value, op: TicketOp::Save(id, _) } = subject else { return };
        let unasked: BTreeSet<NodeId> =
            self.ticket_witnesses(value).filter(|node| !witnesses.contains(node)).collect();
        self.ask_witnesses(&unasked, token, value, TicketOp::Prepare(id));
        self.mirrorings.entry(token).and_modify(|mirroring| mirroring.witnesses.extend(unasked));
    }

    fn ask_witnesses(
        &mut self,
        witnesses: &BTreeSet<NodeId>,
        token: u64,
        value: ValueId,
        op: TicketOp,
    ) {
        for &witness in witnesses {
            self.tell(witness, Message::WitnessTicket { token: Some(token), value, op });
        }
    }

    /// Tells the witnesses of each end that no keeper can undo any more.
    fn release_withheld_ends(&mut self) {
        if self.withheld.is_empty() {
            return;
        }
        let unsure = self.mirrorings.values().filter(|m| !m.is_backed_up());
        let unsure = unsure.filter(|m| m.subject.may_erase(|_| true));
        // An inventory has no one ticket, and stands for all those of its group.
        let unsure: BTreeSet<_> = unsure.map(|m| (m.group, m.subject.erased())).collect();
        for token in take(&mut self.withheld) {
            let Some(mirroring) = self.mirrorings.get(&token) else { continue };
            let Some(end @ (value, id)) = mirroring.subject.erased() else { continue };
            if [None, Some(end)].iter().any(|end| unsure.contains(&(mirroring.group, *end))) {
                self.withheld.insert(token);
                continue;
            }
            // A correction is void if the ticket's making has been repeated meanwhile.
            let is_made = self.has_open_ticket(value, id);
            let op = if is_made { TicketOp::Prepare(id) } else { TicketOp::Spend(id) };
            self.ask_witnesses(&mirroring.witnesses.clone(), token, value, op);
        }
    }

    fn await_confirmation(&mut self, token: u64, mirroring: Mirroring) {
        let is_for_witnesses_alone = mirroring.is_backed_up() && self.withheld.contains(&token);
        self.mirrorings.insert(token, mirroring);
        self.advance_mirroring(token);
        if is_for_witnesses_alone {
            self.release_withheld_ends();
        }
    }

    /// A free waits only until the mirroring is backed up. The reply waits for the witnesses too.
    fn advance_mirroring(&mut self, token: u64) {
        let mirroring = &self.mirrorings[&token];
        if !mirroring.is_backed_up() {
            return;
        }
        let is_confirmed = mirroring.witnesses.is_empty();
        for container in self.delayed_frees(mirroring) {
            self.resume_free_if_backed_up(container);
        }
        if is_confirmed
            && let Some((to, message)) = self.mirrorings.remove(&token).and_then(|m| m.reply)
        {
            self.tell(to, message);
        }
    }

    /// Keeps a container whose ticket is ending. Until that end is backed up, a keeper could bring
    /// the ticket back, and the contents must still be there for it.
    fn delay_free(&mut self, container: ValueId, id: TicketId) {
        if let Some(record) = self.record_mut(container) {
            record.is_free_delayed |= record.tickets.contains_key(&id);
        }
    }

    /// The containers whose frees may be waiting for this mirroring.
    fn delayed_frees(&self, mirroring: &Mirroring) -> Vec<ValueId> {
        let Some(Ledger { records, .. }) = self.ledgers.get(&mirroring.group) else {
            return Vec::new();
        };
        match mirroring.subject {
            Subject::Inventory => records.keys_where(|_, record| record.is_free_delayed),
            Subject::Ticket { value, .. } | Subject::Correction { value, .. } => {
                let is_delayed = records.get(&value).is_some_and(|record| record.is_free_delayed);
                Vec::from_iter(is_delayed.then_some(value))
            }
        }
    }

    fn resume_free_if_backed_up(&mut self, container: ValueId) {
        if self.mirrorings.values().filter(|m| m.concerns(container)).all(Mirroring::is_backed_up) {
            if let Some(record) = self.record_mut(container) {
                record.is_free_delayed = false;
            }
            self.free_if_unheld(container);
        }
    }
}
