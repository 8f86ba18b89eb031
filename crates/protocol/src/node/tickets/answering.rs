//! An owner's answer to a question about a ticket and one of its values.
//!
//! The answer must still be true if this owner is lost the moment after. So a new owner postpones
//! what the members' reports could change, and nearly every answer waits for the backups.

use crate::{
    Fate, Flaw, GroupId, Handle, Holder, Message, NodeId, TicketId, TicketOp, ValueId,
    node::{Node, lost::Question},
};

/// Whether the owner has the value that a question is about.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Here,
    /// A returning host brought it back, and it may have been freed in between. A late load must not
    /// revive it: its contents may be gone, and its group may be about to be retired.
    Unvouched,
    Absent,
}

impl Node {
    pub(in crate::node) fn on_ask(
        &mut self,
        from: NodeId,
        view: u64,
        token: u64,
        handle: Handle,
        op: TicketOp,
        is_repeat: bool,
    ) {
        let (value, group) = (handle.value, handle.value.group());
        if !self.is_current(group, view) {
            // The asker will ask again when it has the new view.
            return;
        }
        let presence = self.presence(handle, op);
        let fate = self.fate(value, presence, op);
        let would_be_called_lost = fate == Fate::Lost || matches!(op, TicketOp::Save(..));
        if (self.ledgers[&group].rebuilding && self.could_reports_change(group, presence, op))
            || (would_be_called_lost && self.may_come_back(value))
            || (fate == Fate::Lost && self.keeps(value) && self.may_hear_from_a_keeper(group))
        {
            return self.postpone(
                group,
                (from, Question::Token(token)),
                view,
                Message::Ask { token, handle, op, is_repeat },
            );
        }
        let answer = Message::Answer { token, fate };
        if self.can_answer_alone(group, fate, op) {
            return self.tell(from, answer);
        }
        let op = match op {
            // Nothing is saved, but the refusal waits for the backups like any other.
            TicketOp::Save(id, _) if fate != Fate::Alive => TicketOp::Check(id),
            _ => op,
        };
        let mut reply = Some((from, answer));
        if self.settings.has(Flaw::TicketWithoutBackup)
            && let Some((to, answer)) = reply.take()
        {
            self.tell(to, answer);
        }
        self.mirror_ticket_op(value, handle.nested, op, reply);
        if let (TicketOp::Save(id, _), false) = (op, is_repeat) {
            self.note_made_in(value, id, view);
        }
    }

    fn presence(&self, handle: Handle, op: TicketOp) -> Presence {
        let value = handle.value;
        if !self.keeps(value) || self.copies[&value].handle != handle {
            return Presence::Absent;
        }
        // Whoever makes a ticket has a proper handle, which shows that the value was never freed.
        let is_vouched_for = matches!(op, TicketOp::Save(..))
            || self.record(value).is_some_and(|record| record.is_vouched_for());
        if is_vouched_for { Presence::Here } else { Presence::Unvouched }
    }

    /// A report may list an addressed or reusable ticket that holds the value. That would vouch for
    /// a value that is here, and show that an absent one is lost rather than gone.
    fn could_reports_change(&self, group: GroupId, presence: Presence, op: TicketOp) -> bool {
        match presence {
            Presence::Here => false,
            Presence::Unvouched => true,
            Presence::Absent => matches!(op, TicketOp::Check(_)) && self.joined_late(group),
        }
    }

    fn fate(&self, value: ValueId, presence: Presence, op: TicketOp) -> Fate {
        let group = value.group();
        match (presence, op) {
            // An old backup could return with the value and without the ticket.
            (Presence::Here, TicketOp::Save(..)) if self.is_alone_in(group) => Fate::NoBackup,
            (Presence::Here, _) => Fate::Alive,
            (_, TicketOp::Check(id)) if self.is_lost_in_reusable(value, id) => Fate::Lost,
            (_, TicketOp::Prepare(id)) if self.may_hold_again(value, id) => Fate::Lost,
            _ => Fate::Gone,
        }
    }

    /// Only a yes that changes nothing needs no confirmation. Even a plain no does: a backup may
    /// have taken over, and still have the value. And until the backups have this owner's inventory,
    /// they may yet obey the last owner's `Free`.
    fn can_answer_alone(&self, group: GroupId, fate: Fate, op: TicketOp) -> bool {
        fate == Fate::Alive && matches!(op, TicketOp::Check(_)) && !self.awaits_inventory(group)
    }

    /// No keeper has the value, but the ticket's maker is listed for it, so it has not been freed.
    fn is_lost_in_reusable(&self, value: ValueId, TicketId { maker, .. }: TicketId) -> bool {
        let entry = (maker.node, Holder::Ticket(maker.index));
        self.joined_late(value.group())
            && !self.keeps(value)
            && self.record(value).is_some_and(|record| record.holders.keys().any(|e| e == entry))
    }
}
