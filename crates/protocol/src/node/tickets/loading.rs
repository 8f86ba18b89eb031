//! Loading a ticket: turning it back into handles.
//!
//! If the ticket is held on this node for the worker that loads it, its handles are already here.
//! Any other load has no handoff to protect it, and the values could be freed at any moment. So the
//! node first lists the loader, and then asks each owner, on the same link, whether the value is
//! still there. If it is, the add was in time.
//!
//! An open ticket is spent only in a second round, when every owner has answered the first. So a
//! load that finds a value lost or a host silent has spent nothing, and can be tried again.

use super::asking::Goal;
use crate::{
    CallId, Fate, Handle, Holder, Ticket, TicketKind, TicketOp, WorkerId,
    holds::Grip,
    node::{Misuse, Node, Outcome, Reason},
};

impl Node {
    /// Ends once the worker holds one of each of the ticket's handles.
    pub fn load(&mut self, worker: WorkerId, call: CallId, ticket: Ticket) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket_call(worker, call, &ticket, &[])? else { return Ok(()) };
        let Ticket { id, kind, handles } = ticket;
        let lacks_bytes = |handle: &Handle| handle.carried && !self.can_carry_again(*handle);
        if self.holds_ticket(worker.index, id, &handles) {
            self.give_handles(worker.index, &handles);
            if kind != TicketKind::Reusable {
                self.drop_ticket(worker.index, id);
            }
            self.finish(key, Ok(Outcome::Nothing));
        } else if handles.iter().any(lacks_bytes) {
            self.finish(key, Err(Reason::Expired));
        } else if kind == TicketKind::Open {
            self.ask_owners(key, Goal::PrepareSpend(id), handles, TicketOp::Prepare(id));
        } else {
            self.ask_owners(key, Goal::Load, handles, TicketOp::Check(id));
        }
        self.settle();
        Ok(())
    }

    /// The result of a load, given the worst of the owners' answers.
    pub(super) fn conclude_load(
        &mut self,
        worker: u32,
        handles: &[Handle],
        worst: Fate,
    ) -> Result<Outcome, Reason> {
        match worst {
            Fate::Alive => {
                self.give_handles(worker, handles);
                Ok(Outcome::Nothing)
            }
            Fate::Lost => Err(Reason::ValueLost),
            Fate::NoBackup | Fate::Gone => Err(Reason::Expired),
        }
    }

    fn give_handles(&mut self, worker: u32, handles: &[Handle]) {
        for &handle in handles {
            self.acquire(handle, Holder::Worker(worker), Grip::Handle);
        }
    }
}
