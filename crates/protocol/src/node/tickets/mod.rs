//! Tickets: handles that travel on the user's own channel, such as MPI or a file.
//!
//! Moorings can't see that channel, so no handoff protects the handles on their way. Instead the
//! ticket itself holds them, from when it is made until it ends. It ends when a load spends it, when
//! it is cancelled, when its time limit passes, or when the worker that it is held for goes.
//!
//! | a worker's call | where a ticket is stored | the question to a value's owner |
//! | --- | --- | --- |
//! | [`making`] | [`held`]: addressed and reusable, on a worker's node | [`asking`] |
//! | [`loading`] | [`open`]: at the keepers of each of its values | [`answering`] |
//! | [`cancelling`] | [`stranded`]: open, on a keeper that was expelled | |
//!
//! Two more modules keep open tickets safe when hosts are lost: [`super::mirror`] for the loss of
//! one keeper, and [`super::gap`] for the loss of both.

mod answering;
mod asking;
mod cancelling;
mod held;
mod loading;
mod making;
mod open;
mod stranded;

use std::time::Duration;

pub(super) use self::{
    asking::{Ask, Asks},
    held::HeldTicket,
    open::OpenTicket,
    stranded::StrandedTickets,
};
use super::{CallKey, Misuse, Node, Reason};
use crate::{CallId, Handle, Ticket, TicketKind, Time, WorkerId};

/// When a ticket's time limit passes, if it has one. Hosts' clocks need not agree, so a message
/// gives the time that is left (`ttl`), and each host turns that into a deadline of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Deadline(Option<Time>);

impl Deadline {
    pub fn after(ttl: Option<Duration>, now: Time) -> Self {
        Self(ttl.map(|ttl| now.saturating_add(ttl)))
    }

    pub fn ttl(self, now: Time) -> Option<Duration> {
        self.0.map(|at| at.saturating_sub(now))
    }

    pub fn has_passed(self, now: Time) -> bool {
        self.0.is_some_and(|at| at <= now)
    }

    fn time(self) -> Option<Time> {
        self.0
    }
}

impl Node {
    /// Checks a call about a ticket, for which the worker must hold the handles `held`.
    ///
    /// Gives no key if the ticket is from a view that this node has yet to see. The call has then
    /// already failed with [`Reason::Behind`].
    fn check_ticket_call(
        &mut self,
        worker: WorkerId,
        call: CallId,
        ticket: &Ticket,
        held: &[Handle],
    ) -> Result<Option<CallKey>, Misuse> {
        let key = self.check_call(worker, call, held)?;
        let addressees = match &ticket.kind {
            TicketKind::Addressed(to) => to.as_slice(),
            // Only an addressee's host can be given the bytes that a carried handle needs.
            _ if ticket.handles.iter().any(|handle| handle.carried) => return Err(Misuse),
            _ => &[],
        };
        let mut workers = addressees.iter().chain([&ticket.id.maker]);
        let is_known = workers.all(|worker| self.view.knows_node(worker.node))
            && ticket.handles.iter().all(|handle| self.view.knows_group(handle.value.group()));
        if !is_known {
            self.finish(key, Err(Reason::Behind));
        }
        Ok(is_known.then_some(key))
    }
}
