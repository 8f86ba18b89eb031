//! Keeping a group's values and open tickets on all its keepers, and taking copies back from a node
//! that returns.
//!
//! Whenever a group's keepers change, its owner sends them an inventory. So anything that was said
//! about the group in an earlier view can be ignored, and is.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use super::{Node, Purpose, Timer, tickets::StrandedTickets};
use crate::{
    Change, Flaw, Gap, GroupId, Handle, Message, NodeId, TicketId, TicketOp, Time, ValueId,
};

const OFFER_EVERY: Duration = Duration::from_millis(500);

/// What a node was keeping when it was expelled. Nobody else may have it any more.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Stranded {
    Copy { handle: Handle, inner: Vec<Handle> },
    Tickets(StrandedTickets),
}

impl Node {
    /// What to tell the view when this host joins again.
    pub fn farewell(&self) -> Change {
        Change::Return { node: self.me, last_view: self.view.number }
    }

    /// What to take into the next membership, and the values to discard.
    pub fn into_stranded(self) -> (Vec<Stranded>, Vec<ValueId>) {
        let (mut stranded, mut unwanted) = (Vec::new(), Vec::new());
        for value in self.copies.keys_where(|_, _| true) {
            let copy = &self.copies[&value];
            let wanted = (copy.kept || copy.stranded) && !self.settings.has(Flaw::NoOffer);
            match copy.inner.clone().filter(|_| wanted && copy.is_complete()) {
                Some(inner) => stranded.push(Stranded::Copy { handle: copy.handle, inner }),
                None => unwanted.push(value),
            }
        }
        stranded.extend(self.tickets_to_strand().map(Stranded::Tickets));
        (stranded, unwanted)
    }

    /// The driver has no room yet for a value that it was asked to pull as a backup.
    pub fn no_room(&mut self, value: ValueId) {
        if let Some(owner) = self.view.owner_of(value) {
            self.tell(owner, Message::NoRoom(value));
            self.settle();
        }
    }

    pub(super) fn backups_of(&self, group: GroupId) -> Vec<NodeId> {
        self.view.groups.get(&group).map(|group| group.backups().to_vec()).unwrap_or_default()
    }

    pub(super) fn tell_backups(&mut self, group: GroupId, message: &Message) {
        for backup in self.backups_of(group) {
            self.tell(backup, message.clone());
        }
    }

    /// Whether a message from the view `view` is about the group's present keepers, this node among them.
    pub(super) fn is_current(&self, group: GroupId, view: u64) -> bool {
        self.ledgers.contains_key(&group) && self.view.groups[&group].keepers_since <= view
    }

    /// Whether this node has all of the value as one of its keepers.
    pub(super) fn keeps(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|copy| copy.kept && copy.is_complete())
    }

    /// A copy that this node keeps is complete: the owner passes it on, and a backup says so.
    pub(super) fn confirm_copy(&mut self, handle: Handle) {
        let value = handle.value;
        if self.owns(value.group()) {
            let backups = self.backups_of(value.group());
            let Some(record) = self.record_mut(value) else { return };
            record.unsaved_on = backups;
            let keep = Message::Keep { handle, was_absent: record.was_absent };
            self.tell_backups(value.group(), &keep);
            self.take_over_from_witnesses(value);
            self.end_put_if_saved(value);
            self.answer_postponed(value.group());
        } else if let Some(owner) = self.view.owner_of(value) {
            self.tell(owner, Message::Kept(value));
        }
    }

    pub(super) fn on_keep(&mut self, view: u64, handle: Handle, was_absent: bool) {
        if self.is_current(handle.value.group(), view) {
            self.keep(handle, was_absent, Purpose::Backup);
        }
    }

    pub(super) fn on_kept(&mut self, from: NodeId, view: u64, value: ValueId) {
        self.note_backup_progress(from);
        if self.is_current(value.group(), view)
            && let Some(record) = self.record_mut(value)
        {
            record.unsaved_on.retain(|backup| *backup != from);
            self.end_put_if_saved(value);
        }
    }

    pub(super) fn on_free(&mut self, view: u64, value: ValueId) {
        if self.is_current(value.group(), view) {
            self.forget_record(value);
        }
    }

    pub(super) fn keep(&mut self, handle: Handle, was_absent: bool, purpose: Purpose) {
        if let Some(record) = self.open_record(handle.value) {
            record.was_absent |= was_absent;
            let copy = self.copy_of(handle);
            (copy.kept, copy.unconfirmed) = (true, Some(purpose));
            self.copies_to_review.push(handle.value);
        }
    }

    pub(super) fn send_inventory(&mut self, group: GroupId) {
        let backups = self.backups_of(group);
        let (mut values, mut tickets) = (Vec::new(), Vec::new());
        let now = self.now;
        for value in self.ledgers[&group].records.keys_where(|_, _| true) {
            let handle = self.keeps(value).then(|| self.copies[&value].handle);
            let Some(record) = self.record_mut(value) else { continue };
            record.unsaved_on = if handle.is_some() { backups.clone() } else { Vec::new() };
            values.extend(handle.map(|handle| (handle, record.was_absent)));
            tickets.extend(
                record.tickets.iter().map(|(id, ticket)| (value, *id, ticket.deadline.ttl(now))),
            );
        }
        let gap = self.ledgers[&group].gap.clone();
        let inventory = |token| Message::Inventory { token, group, values, tickets, gap };
        self.mirror_inventory(group, inventory);
    }

    pub(super) fn on_inventory(
        &mut self,
        group: GroupId,
        values: &[(Handle, bool)],
        tickets: &[(ValueId, TicketId, Option<Duration>)],
        gap: Option<Gap>,
    ) {
        self.ledgers.entry(group).and_modify(|l| (l.is_informed, l.gap) = (true, gap));
        let named: BTreeSet<ValueId> = values.iter().map(|(handle, _)| handle.value).collect();
        for value in self.ledgers[&group].records.keys_where(|_, _| true) {
            // A copy that is named again is kept again before anything reviews it.
            if named.contains(&value) || !self.settings.has(Flaw::NoReconcile) {
                self.forget_record(value);
            }
        }
        for &(handle, was_absent) in values {
            self.keep(handle, was_absent, Purpose::Repair);
        }
        for &(value, ticket, ttl) in tickets {
            self.apply_ticket_op(value, TicketOp::Save(ticket, ttl));
        }
    }

    pub(super) fn keep_stranded(&mut self, stranded: Stranded) {
        match stranded {
            Stranded::Copy { handle, inner } => {
                self.returned_containers.extend(handle.nested.then_some(handle.value));
                let copy = self.adopt_copy(handle, inner);
                (copy.stranded, copy.is_in_doubt) = (true, handle.nested);
                self.offer_at(self.now);
            }
            Stranded::Tickets(tickets) => self.stranded_tickets.push(tickets),
        }
    }

    /// Offers each stranded copy to its present owner, again and again until it is unwanted.
    pub(super) fn offer_stranded(&mut self) {
        self.next_offer = None;
        if self.view.number == 0 {
            self.offer_at(self.now + Duration::from_nanos(1));
            return;
        }
        let mut offers: BTreeMap<NodeId, Vec<Handle>> = BTreeMap::new();
        // A container that has been freed still holds its contents here, and would revive them.
        let in_doubt = self.copies.keys_where(|_, copy| copy.stranded && copy.is_in_doubt);
        let contents = in_doubt.iter().flat_map(|value| self.copies[value].inner.iter().flatten());
        let held_back: BTreeSet<ValueId> = contents.map(|handle| handle.value).collect();
        for value in self.copies.keys_where(|_, copy| copy.stranded) {
            match self.view.owner_of(value) {
                Some(_) if held_back.contains(&value) => {}
                Some(owner) => offers.entry(owner).or_default().push(self.copies[&value].handle),
                None => self.abandon_stranded(value),
            }
        }
        if !offers.is_empty() || !held_back.is_empty() {
            self.offer_at(self.now + OFFER_EVERY);
        }
        self.announce_stranded();
        for (owner, handles) in offers {
            if let Some(peer) = self.peers.get_mut(&owner).filter(|p| p.open_offer.is_none()) {
                peer.stranded.answer_due = Some(self.now + OFFER_EVERY);
                peer.open_offer =
                    Some(handles.iter().filter(|h| h.nested).map(|h| h.value).collect());
                self.tell(owner, Message::Offer(handles));
            }
        }
    }

    pub(super) fn on_offer(&mut self, from: NodeId, handles: Vec<Handle>) {
        let mut unwanted = Vec::new();
        for handle in handles {
            let value = handle.value;
            if !self.owns(value.group()) {
                continue;
            }
            match self.record(value) {
                None if self.ledgers[&value.group()].rebuilding => {}
                None => unwanted.push(value),
                Some(record) if self.keeps(value) => {
                    unwanted.extend(record.unsaved_on.is_empty().then_some(value));
                }
                Some(_) => {
                    self.keep(handle, false, Purpose::Repair);
                    self.copy_of(handle).offered_by.insert(from);
                }
            }
        }
        self.tell(from, Message::Unwanted(unwanted));
    }

    pub(super) fn on_unwanted(&mut self, from: NodeId, values: Vec<ValueId>) {
        let containers = self.peers.get_mut(&from).and_then(|peer| {
            peer.stranded.answer_due = None;
            peer.open_offer.take()
        });
        for container in containers.unwrap_or_default() {
            if self.copies.get_mut(&container).is_some_and(|copy| take(&mut copy.is_in_doubt)) {
                self.offer_at(self.now);
            }
        }
        for value in values {
            self.abandon_stranded(value);
        }
        self.announce_stranded();
    }

    /// Lets workers use each container that has come back, once its contents are listed.
    pub(super) fn review_returned_containers(&mut self) {
        let is_ready = |value: &&ValueId| {
            let copy = self.copies.get(*value);
            copy.iter().flat_map(|c| c.inner.iter().flatten()).all(|h| self.is_listed(h.value))
        };
        for value in self.returned_containers.iter().filter(is_ready).copied().collect::<Vec<_>>() {
            self.returned_containers.remove(&value);
            self.copies_to_review.push(value);
        }
    }

    fn offer_at(&mut self, at: Time) {
        if let Some(old) = self.next_offer.replace(at) {
            self.timers.remove(&(old, Timer::Offer));
        }
        self.timers.insert((at, Timer::Offer));
    }

    fn abandon_stranded(&mut self, value: ValueId) {
        self.forget_stranded_tickets(value);
        self.copies.entry(value).and_modify(|copy| copy.stranded = false);
        self.copies_to_review.push(value);
    }
}
