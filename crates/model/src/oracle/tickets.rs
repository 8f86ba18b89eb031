//! Open tickets through any number of losses: one that has ended stays ended, and one that has not
//! keeps its values unless the hosts that had them stay away.
//!
//! Which tickets hold a value is read from its owner's listing, as `moorings why` would show it.

use moorings_protocol::{NodeId, Ticket, TicketId, TicketKind, ValueId, WorkerId};

use super::{TicketFacts, ensure};
use crate::{Cluster, Violation};

impl Cluster {
    pub(super) fn note_made(&mut self, maker: WorkerId, ticket: &Ticket) {
        let view = self.node(maker.node).view();
        let copies = ticket.handles.iter().map(|handle| {
            let keepers = view.group_of(handle.value).into_iter().flat_map(|g| &g.keepers);
            let keeps = |keeper: &&NodeId| {
                self.has_bytes(**keeper, handle.value)
                    && !self.node(**keeper).spares().contains(&handle.value)
            };
            keepers.filter(keeps).count().clamp(1, 1 + usize::from(view.backups))
        });
        let is_open = ticket.kind == TicketKind::Open;
        let lives = copies.min().filter(|_| is_open && self.is_member(maker.node)).unwrap_or(0);
        self.oracle.edit(|oracle| {
            let facts = oracle.ticket(ticket.id);
            (facts.is_made, facts.lives) = (true, lives);
        });
    }

    /// What a worker on an expelled node is told binds nobody.
    pub(super) fn note_ended(&mut self, worker: WorkerId, ticket: &Ticket) {
        if ticket.kind == TicketKind::Open && self.is_member(worker.node) {
            self.oracle.edit(|oracle| {
                let facts = oracle.ticket(ticket.id);
                (facts.ended, facts.lives) = (true, 0);
            });
        }
    }

    /// An operator asks again until every node has confirmed the end. A container's witness hears
    /// last, so it may still have the ticket if this node is lost before that.
    pub(super) fn note_unfinished_sweeps(&mut self, lost: NodeId) {
        for (&id, facts) in &self.oracle.clone().tickets {
            if facts.awaits_confirmation && !self.node(lost).has_confirmed_end_of(id) {
                self.oracle.edit(|oracle| oracle.ticket(id).may_be_back = true);
            }
        }
    }

    /// Once all have confirmed, the operator's command has returned, and nobody asks again.
    pub(crate) fn note_confirmed_sweeps(&mut self) {
        for (&id, facts) in &self.oracle.clone().tickets {
            if facts.awaits_confirmation && self.members().all(|m| m.node.has_confirmed_end_of(id))
            {
                self.oracle.edit(|oracle| oracle.ticket(id).awaits_confirmation = false);
            }
        }
    }

    /// Whether the ticket must work once enough hosts are back, however many have been away.
    pub(super) fn outlasts_losses(&self, facts: &TicketFacts) -> bool {
        facts.lives > 0 && !self.relying_on(facts).is_empty()
    }

    pub(super) fn check_no_ticket_revives(&self) -> Result<(), Violation> {
        for Ticket { id, handles, .. } in
            self.oracle.tickets.values().filter(|facts| facts.ended).map(|facts| &facts.ticket)
        {
            for value in handles.iter().map(|handle| handle.value) {
                ensure(!self.holds(*id, value), || {
                    format!("{id:?} has ended, and holds {value} again")
                })?;
            }
        }
        Ok(())
    }

    /// At rest, a host that is away is as good as dead.
    pub(super) fn check_tickets_are_back(&self) -> Result<(), Violation> {
        let is_due = |t: &&TicketFacts| self.outlasts_losses(t) && self.oracle.hosts_away < t.lives;
        for Ticket { id, handles, .. } in
            self.oracle.tickets.values().filter(is_due).map(|facts| &facts.ticket)
        {
            for value in handles.iter().map(|handle| handle.value) {
                let mut keepers = self.view().group_of(value).into_iter().flat_map(|g| &g.keepers);
                let is_back = self.holds(*id, value) && keepers.all(|k| self.has_bytes(*k, value));
                ensure(is_back, || format!("{value} or its {id:?} never comes back"))?;
            }
        }
        Ok(())
    }

    /// Once all hosts are back and nothing is stored, no trace of a loss may be left in the view.
    /// A group that stayed there would go on calling its ended tickets lost.
    pub(crate) fn check_view_is_tidy(&self) -> Result<(), Violation> {
        if self.oracle.hosts_away > 0 || self.members().any(|m| m.node.census().entries > 0) {
            return Ok(());
        }
        self.view().groups.iter().try_for_each(|(id, group)| {
            let is_tidy = group.owner() == group.creator && group.spent.is_empty();
            ensure(is_tidy, || {
                format!("all are back, and the view keeps {id:?} for ever: {group:?}")
            })
        })
    }

    /// As the value's present owner has it, once that knows that it is the owner.
    fn holds(&self, ticket: TicketId, value: ValueId) -> bool {
        self.view().group_of(value).is_some_and(|group| {
            let owner = self.node(group.owner());
            let mut tickets = owner.listing(value).into_iter().flat_map(|l| l.open_tickets);
            owner.view().number >= group.owner_since && tickets.any(|(id, _)| id == ticket)
        })
    }
}
