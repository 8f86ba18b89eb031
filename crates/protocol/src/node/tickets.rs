//! Tickets: handles that travel on the user's own channel, such as MPI or a file.
//!
//! Moorings can't see that channel, so no handoff protects the handles on their way. Instead the
//! ticket itself holds them, from when it is made until it ends.
//!
//! | ticket | is stored by | until |
//! | --- | --- | --- |
//! | addressed | each addressee's node | that worker cancels its share or is gone |
//! | reusable | its maker's node | the maker is gone |
//! | open | the keepers of each of its values | a cancel |
//!
//! Any of them also ends when it is cancelled, or when its time limit passes. A load ends none: the
//! worker cancels the ticket, or its share, once its program is about to have the handles.

use std::{collections::BTreeSet, time::Duration};

use super::{NODE_ITSELF, Node};
use crate::{
    CallId, Content, Handle, Holder, Misuse, Outcome, Reason, Term, Ticket, TicketId, TicketKind,
    ValueId, WorkerId, context::CallKey, listing::holder::HoldKind, listing::tickets::calls::Goal,
};

impl Node {
    /// Ends once the ticket holds its handles. The worker keeps its own. An open ticket is refused if
    /// one of its first `required` handles is of a lost value that this host can't fetch.
    pub fn make_ticket(
        &mut self,
        worker: WorkerId,
        call: CallId,
        ticket: Ticket,
        required: usize,
        ttl: Option<Duration>,
    ) -> Result<(), Misuse> {
        // One in a node's own name would pass for a published name's, which nobody may cancel.
        if ticket.id.maker.index == NODE_ITSELF {
            return Err(Misuse);
        }
        let Some(key) = self.check_ticket_call(worker, call, &ticket, &ticket.handles)? else {
            return Ok(());
        };
        // A reusable one ends with its maker.
        let ttl =
            ttl.or(self.cx.settings().ticket_ttl.filter(|_| ticket.kind != TicketKind::Reusable));
        match &ticket.kind {
            TicketKind::Addressed(to) => {
                let content = Content::Ticket { call, ticket: ticket.id, ttl };
                self.post_for_receipts(key, to, &ticket.handles, content);
            }
            TicketKind::Reusable => {
                self.hold_ticket(worker, ticket, ttl);
                self.cx.finish(key, Ok(Outcome::Nothing));
            }
            TicketKind::Open if self.lacks_a_backup_for(&ticket) => {
                self.cx.finish(key, Err(Reason::NoBackup));
            }
            TicketKind::Open => {
                let required = self.needing_keepers(&ticket, required);
                self.ticket_calls.begin(
                    &mut self.cx,
                    key,
                    Goal::Make(Term::Open(ttl)),
                    ticket,
                    required,
                );
            }
        }
        self.route_signals();
        Ok(())
    }

    /// Ends once the worker holds one of each of the ticket's handles. A value that is lost fails
    /// the load only if it is among the first `required`, and this host can't fetch it. The ticket
    /// stays as it was, unless it is an open one that can never be loaded.
    pub fn load(
        &mut self,
        worker: WorkerId,
        call: CallId,
        ticket: Ticket,
        required: usize,
    ) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket_call(worker, call, &ticket, &[])? else { return Ok(()) };
        if self.held_tickets.holds(worker.index, ticket.id, &ticket.handles) {
            let holder = Holder::Worker(worker.index);
            ticket
                .handles
                .iter()
                .for_each(|handle| self.acquire(*handle, holder, HoldKind::Handle));
            self.cx.finish(key, Ok(Outcome::Nothing));
        } else {
            let goal = if ticket.kind == TicketKind::Open { Goal::CheckOpen } else { Goal::Check };
            let required = self.needing_keepers(&ticket, required);
            self.ticket_calls.begin(&mut self.cx, key, goal, ticket, required);
        }
        self.route_signals();
        Ok(())
    }

    /// Ends what this node holds of a ticket for one addressee. The others can still load it.
    pub fn cancel_share(&mut self, worker: WorkerId, ticket: TicketId) {
        self.held_tickets.end(&mut self.cx, worker.index, ticket);
        self.route_signals();
    }

    /// Whether this node has asked an open ticket's keepers to end it, and some have yet to confirm.
    pub fn is_ending(&self, ticket: TicketId) -> bool {
        self.ticket_calls.is_ending(ticket)
    }

    /// Ends once the ticket holds nothing. If that fails because a group is down, an open ticket still
    /// ends when the group returns.
    pub fn cancel(&mut self, worker: WorkerId, call: CallId, ticket: Ticket) -> Result<(), Misuse> {
        let Some(key) = self.check_ticket_call(worker, call, &ticket, &[])? else { return Ok(()) };
        let content = Content::Cancel { call, ticket: ticket.id };
        match &ticket.kind {
            TicketKind::Addressed(to) => self.post_for_receipts(key, to, &[], content),
            TicketKind::Reusable => self.post_for_receipts(key, &[ticket.id.maker], &[], content),
            TicketKind::Open => {
                self.ticket_calls.begin(&mut self.cx, key, Goal::CancelOpen, ticket, Vec::new())
            }
        }
        self.route_signals();
        Ok(())
    }

    /// Cancels whatever this node can of a ticket, and returns whether it had any of it.
    ///
    /// An operator has only the id, and so asks every node, again and again until none has anything
    /// and each [has confirmed its end](Self::has_confirmed_end).
    pub fn cancel_here(&mut self, id: TicketId) -> bool {
        let was_open = self.keeper.cancel(&mut self.cx, id);
        let was_held = self.held_tickets.end_where(&mut self.cx, |_, ticket| ticket == id);
        self.route_signals();
        was_open || was_held
    }

    /// Whether all who could own this node's groups after it know what has become of a ticket.
    pub fn has_confirmed_end(&self, ticket: TicketId) -> bool {
        self.keeper.is_confirmed(ticket)
    }

    /// Whether one host alone could keep the ticket. A value that is down or lost has its own error.
    fn lacks_a_backup_for(&self, ticket: &Ticket) -> bool {
        let view = self.view();
        let mut groups = ticket.handles.iter().filter_map(|handle| view.group_of(handle.value));
        groups.any(|group| view.lacks_a_backup_for(group))
            && !ticket.handles.iter().any(|handle| view.is_down(handle.value.group()))
    }

    fn hold_ticket(&mut self, worker: WorkerId, ticket: Ticket, ttl: Option<Duration>) {
        let holder = Holder::Ticket(worker.index);
        ticket.handles.iter().for_each(|handle| self.acquire(*handle, holder, HoldKind::Handle));
        self.held_tickets.hold(&mut self.cx, worker.index, ticket.id, ticket.handles.into(), ttl);
    }

    /// Of the ticket's first `count` values, those that this host can't fetch by itself. To call any
    /// other lost would throw away what may be its last copy.
    fn needing_keepers(&self, ticket: &Ticket, count: usize) -> Vec<ValueId> {
        let first = ticket.handles.iter().take(count);
        first.filter(|handle| !self.can_fetch_alone(**handle)).map(|handle| handle.value).collect()
    }

    /// Checks a call about a ticket, for which the worker must hold the handles `held`.
    ///
    /// Gives no key if the ticket is of a view or a group that this node has yet to see. The call has then
    /// already failed with [`Reason::Behind`].
    fn check_ticket_call(
        &mut self,
        worker: WorkerId,
        call: CallId,
        ticket: &Ticket,
        held: &[Handle],
    ) -> Result<Option<CallKey>, Misuse> {
        let key = self.check_call(worker, call, held)?;
        if ticket.handles.iter().any(|handle| handle.is_body) {
            return Err(Misuse);
        }
        let addressees = match &ticket.kind {
            TicketKind::Addressed(to) => to.as_slice(),
            _ => &[],
        };
        let (view, mut workers) = (self.cx.view(), addressees.iter().chain([&ticket.id.maker]));
        let groups = ticket.handles.iter().map(|handle| handle.value.group());
        let unknown =
            BTreeSet::from_iter(groups.filter(|id| !view.knows_group(*id) && !view.is_down(*id)));
        let is_known = workers.all(|worker| view.knows_node(worker.node)) && unknown.is_empty();
        if !is_known {
            unknown.into_iter().for_each(|id| self.ask_about_group(id, ticket.id.maker.node));
            self.cx.finish(key, Err(Reason::Behind));
            self.route_signals();
        }
        Ok(is_known.then_some(key))
    }
}
