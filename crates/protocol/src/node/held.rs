//! Addressed and reusable tickets, as a worker's node stores them.
//!
//! Each is held for one worker: an addressee, or the maker of a reusable ticket. To the values'
//! owners it is an ordinary holder, `Holder::Ticket`, so the six rules need nothing more for it.

use std::time::Duration;

use crate::{
    Handle, Holder, TicketId, Time,
    deadline::Deadline,
    holds::Grip,
    node::{Node, Timer},
};

#[derive(Clone, Debug, Hash)]
pub(super) struct HeldTicket {
    pub handles: Vec<Handle>,
    pub since: Time,
    deadline: Deadline,
}

impl Node {
    /// Stores a ticket whose handles have already been acquired as `Holder::Ticket(worker)`.
    pub(super) fn hold_ticket(
        &mut self,
        worker: u32,
        id: TicketId,
        handles: Vec<Handle>,
        ttl: Option<Duration>,
    ) {
        self.drop_ticket(worker, id);
        let deadline = Deadline::after(ttl, self.cx.now());
        self.timers.extend(deadline.time().map(|at| (at, Timer::HeldTicket(worker, id))));
        self.tickets.insert((worker, id), HeldTicket { handles, since: self.cx.now(), deadline });
    }

    pub(super) fn holds_ticket(&self, worker: u32, id: TicketId, handles: &[Handle]) -> bool {
        self.tickets.get(&(worker, id)).is_some_and(|held| held.handles == handles)
    }

    pub(super) fn drop_ticket(&mut self, worker: u32, id: TicketId) {
        let Some(held) = self.tickets.remove(&(worker, id)) else { return };
        if let Some(at) = held.deadline.time() {
            self.timers.remove(&(at, Timer::HeldTicket(worker, id)));
        }
        for handle in held.handles {
            self.release(handle, Holder::Ticket(worker), Grip::Handle);
        }
    }

    /// Returns whether there were any.
    pub(super) fn drop_tickets_where(&mut self, test: impl Fn(u32, TicketId) -> bool) -> bool {
        let keys = self.tickets.keys().copied();
        let keys: Vec<_> = keys.filter(|&(worker, id)| test(worker, id)).collect();
        keys.iter().for_each(|&(worker, id)| self.drop_ticket(worker, id));
        !keys.is_empty()
    }
}
