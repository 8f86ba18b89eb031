//! Making a ticket.
//!
//! The worker may drop its own handles as soon as the call ends. So the call ends only once the
//! ticket is stored wherever its kind belongs, and holds the values from there.

use std::time::Duration;

use super::asking::Goal;
use crate::{
    CallId, Content, Fate, Handle, Holder, Ticket, TicketId, TicketKind, TicketOp, WorkerId,
    holds::Grip,
    node::{CallKey, Misuse, Node, Outcome, Reason},
};

impl Node {
    /// Makes a ticket, and ends once it holds its handles. The worker keeps its own.
    pub fn make_ticket(
        &mut self,
        worker: WorkerId,
        call: CallId,
        ticket: Ticket,
        ttl: Option<Duration>,
    ) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket_call(worker, call, &ticket, &ticket.handles)? else {
            return Ok(());
        };
        let Ticket { id, kind, handles } = ticket;
        match kind {
            TicketKind::Addressed(to) => {
                let content = Content::Ticket { call, ticket: id, ttl };
                self.post_for_receipts(key, &to, &handles, content);
            }
            TicketKind::Reusable => self.make_reusable(key, id, handles, ttl),
            TicketKind::Open => {
                self.ask_owners(key, Goal::MakeOpen(id), handles, TicketOp::Save(id, ttl));
            }
        }
        self.settle();
        Ok(())
    }

    /// The result of making an open ticket, given the worst of the owners' answers.
    pub(super) fn conclude_making(
        &mut self,
        id: TicketId,
        handles: &[Handle],
        worst: Fate,
    ) -> Result<Outcome, Reason> {
        let reason = match worst {
            Fate::Alive => return Ok(Outcome::Nothing),
            Fate::NoBackup => Reason::NoBackup,
            Fate::Lost | Fate::Gone => Reason::ValueLost,
        };
        self.withdraw(id, handles);
        Err(reason)
    }

    /// Ends an open ticket whose making failed or was abandoned. Some owners may have saved it, and
    /// no worker has it to cancel.
    pub(super) fn withdraw(&mut self, id: TicketId, handles: &[Handle]) {
        for &handle in handles {
            self.ask_owner(None, handle, TicketOp::Spend(id));
        }
    }

    fn make_reusable(
        &mut self,
        key @ (maker, _): CallKey,
        id: TicketId,
        handles: Vec<Handle>,
        ttl: Option<Duration>,
    ) {
        for &handle in &handles {
            self.acquire(handle, Holder::Ticket(maker), Grip::Handle);
        }
        self.hold_ticket(maker, id, handles.clone(), ttl);
        // An owner that took over may refuse a load unless it lists the ticket: see
        // `Record::is_vouched_for`. Any question takes the ticket's add to it first.
        let has_changed_owner = |handle: &Handle| {
            self.view.group_of(handle.value).is_some_and(|group| group.owner() != group.creator)
        };
        let taken_over = handles.into_iter().filter(has_changed_owner).collect();
        self.ask_owners(key, Goal::Inform, taken_over, TicketOp::Check(id));
    }
}
