//! Addressed and reusable tickets, as a worker's node stores them.
//!
//! Each is held for one worker: an addressee, or the maker of a reusable ticket. To the values'
//! owners it is an ordinary holder, `Holder::Ticket`, so the listing rules need nothing more for it.
//!
//! Invariant: a ticket's handles were acquired before it came here, and are released once, when it ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{
    Handle, Handles, Holder, TicketId, Time,
    context::{Context, Signal},
    deadline::Deadline,
    keeping::FIRST_TICKET,
    listing::holder::HoldKind,
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct HeldTickets {
    tickets: BTreeMap<(u32, TicketId), Held>,
    expiries: BTreeSet<(Time, u32, TicketId)>,
}

#[derive(Clone, Debug, Hash)]
struct Held {
    handles: Handles,
    since: Time,
    deadline: Deadline,
}

impl HeldTickets {
    pub fn hold(
        &mut self,
        cx: &mut Context,
        worker: u32,
        id: TicketId,
        handles: Handles,
        ttl: Option<Duration>,
    ) {
        self.end(cx, worker, id);
        let deadline = Deadline::after(ttl, cx.now());
        self.expiries.extend(deadline.time().map(|at| (at, worker, id)));
        self.tickets.insert((worker, id), Held { handles, since: cx.now(), deadline });
    }

    pub fn holds(&self, worker: u32, id: TicketId, handles: &[Handle]) -> bool {
        self.tickets.get(&(worker, id)).is_some_and(|held| *held.handles == *handles)
    }

    pub fn end(&mut self, cx: &mut Context, worker: u32, id: TicketId) {
        let Some(held) = self.tickets.remove(&(worker, id)) else { return };
        if let Some(at) = held.deadline.time() {
            assert!(self.expiries.remove(&(at, worker, id)), "{id} had a time limit and no expiry");
        }
        cx.signal(Signal::Release(held.handles, Holder::Ticket(worker), HoldKind::Handle));
    }

    /// Returns whether there were any.
    pub fn end_where(&mut self, cx: &mut Context, test: impl Fn(u32, TicketId) -> bool) -> bool {
        let keys: Vec<_> =
            self.tickets.keys().copied().filter(|&(worker, id)| test(worker, id)).collect();
        keys.iter().for_each(|&(worker, id)| self.end(cx, worker, id));
        !keys.is_empty()
    }

    pub fn end_all_of(&mut self, cx: &mut Context, worker: u32) {
        while let Some((&(holder, id), _)) = self.tickets.range((worker, FIRST_TICKET)..).next()
            && holder == worker
        {
            self.end(cx, worker, id);
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        while let Some(&(_, worker, id)) = self.expiries.first().filter(|due| due.0 <= cx.now()) {
            self.end(cx, worker, id);
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.expiries.first().map(|due| due.0)
    }

    /// Each with its worker's index, its handles and its age.
    pub fn iter(&self, now: Time) -> impl Iterator<Item = (TicketId, u32, &[Handle], Duration)> {
        let tickets = self.tickets.iter();
        tickets.map(move |(&(worker, id), held)| {
            (id, worker, &*held.handles, now.saturating_sub(held.since))
        })
    }

    pub fn len(&self) -> usize {
        self.tickets.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn a_ticket_lets_go_once_whether_it_expires_or_is_ended() {
        let (mut tickets, mut cx, handles) =
            (HeldTickets::default(), context(C), Handles::from([handle(1)]));
        tickets.hold(&mut cx, 7, TICKET, handles.clone(), Some(Duration::from_secs(1)));
        cx.set_time(Duration::from_secs(1));
        tickets.advance(&mut cx);
        tickets.end(&mut cx, 7, TICKET);
        assert_eq!(cx.signals(), [Signal::Release(handles, Holder::Ticket(7), HoldKind::Handle)]);
    }
}
