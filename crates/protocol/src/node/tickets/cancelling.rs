//! Ending a ticket without loading it.
//!
//! A worker has the whole ticket, so it tells just the nodes that store it. An operator has only
//! the id, and so asks every node to look.

use super::asking::Goal;
use crate::{
    CallId, Content, Ticket, TicketId, TicketKind, TicketOp, WorkerId,
    node::{Misuse, Node},
};

impl Node {
    /// Ends once the ticket holds nothing.
    pub fn cancel(&mut self, worker: WorkerId, call: CallId, ticket: Ticket) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket_call(worker, call, &ticket, &[])? else { return Ok(()) };
        let Ticket { id, kind, handles } = ticket;
        let content = Content::Cancel { call, ticket: id };
        match kind {
            TicketKind::Addressed(to) => self.post_for_receipts(key, &to, &[], content),
            TicketKind::Reusable => self.post_for_receipts(key, &[id.maker], &[], content),
            TicketKind::Open => self.ask_owners(key, Goal::Inform, handles, TicketOp::Spend(id)),
        }
        self.settle();
        Ok(())
    }

    /// Cancels whatever this node has of a ticket, and returns whether there was anything.
    ///
    /// An operator asks every node, and again until none has anything and each
    /// [has confirmed the end](Self::has_confirmed_end_of).
    pub fn cancel_here(&mut self, id: TicketId) -> bool {
        let values = self.values_in_open_ticket(id);
        values.iter().for_each(|value| self.end_open_ticket(*value, id));
        // A witness must be the last to forget it, so that is left to the owner.
        let is_witnessed = self.witnesses_ticket(id);
        let was_stranded = self.cancel_stranded_ticket(id);
        let was_held = self.drop_tickets_where(|_, ticket| ticket == id);
        self.settle();
        !values.is_empty() || is_witnessed || was_stranded || was_held
    }
}
