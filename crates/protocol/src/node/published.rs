//! The keepers' part in a change to a published name.
//!
//! These calls are the node's own, since a transaction outlives the worker that began it. They hold
//! nothing: the worker holds the values while they are saved, and its going abandons that.

use super::Node;
use crate::{
    CallId, Handle, Message, Misuse, NodeId, Reason, Term, Ticket, TicketId, TicketKind, ValueId,
    WorkerId, listing::tickets::calls::Goal, published::KeepersTask, table::Table,
};

/// The index in the [`crate::Event::Done`] of a call that no worker made. No worker has it.
pub const NODE_ITSELF: u32 = 0;

impl Node {
    /// Whether the worker may publish these handles. A long body has no keepers.
    pub fn check_publishable(&self, worker: WorkerId, handles: &[Handle]) -> Result<(), Misuse> {
        self.check_holds(worker, handles)?;
        if handles.iter().any(|handle| handle.is_body) { Err(Misuse) } else { Ok(()) }
    }

    /// Ends with an event for [`NODE_ITSELF`]. `call` must not be open.
    pub fn ask_keepers(&mut self, call: CallId, name: &str, task: KeepersTask) {
        let key = (NODE_ITSELF, call);
        assert!(!self.ticket_calls.is_open(key), "a transaction asks one thing at a time");
        let (goal, id, handles, required) = match task {
            KeepersTask::Save { id, handles, required } => {
                (Goal::Make(Term::Published(name.into())), id, handles, required)
            }
            KeepersTask::End(ticket) => {
                let of = |group| Handle { value: ValueId::new(group, 0), size: 0, is_body: false };
                (Goal::EndPublished, ticket.id, ticket.groups.into_iter().map(of).collect(), 0)
            }
        };
        if handles.iter().all(|handle| self.view().knows_group(handle.value.group())) {
            // Even one that this host can fetch, or it would take the place of an object that is whole.
            // The worker then saves such bytes again.
            let required = handles.iter().take(required).map(|handle| handle.value).collect();
            let ticket = Ticket { id, kind: TicketKind::Open, handles };
            self.ticket_calls.begin(&mut self.cx, key, goal, ticket, required);
        } else {
            self.cx.want_view();
            self.cx.finish(key, Err(Reason::Behind));
        }
        self.route_signals();
    }

    /// Ends the call now if it is saving a ticket. Any other runs to its end.
    pub fn stop_saving(&mut self, call: CallId) {
        self.ticket_calls.abandon(&mut self.cx, (NODE_ITSELF, call));
        self.route_signals();
    }

    /// The name that this ticket keeps the value for, if it is a published one that is kept here.
    pub fn published_name(&self, value: ValueId, ticket: TicketId) -> Option<&str> {
        self.keeper.label(value, ticket)
    }

    /// Answers the loads that would wait for a silent keeper, if their values are published now.
    #[inline]
    pub(crate) fn answer_for_editions(&mut self, table: &Table) {
        if self.keeper.has_new_checks() {
            self.keeper.answer_for_editions(&mut self.cx, table);
            self.route_signals();
        }
    }

    /// Asks a member to say, with [`Self::tell_applied`], when it has applied this entry of the log.
    pub(crate) fn await_entry(&mut self, peer: NodeId, index: u64) {
        self.cx.tell(peer, Message::AwaitEntry(index));
        self.route_signals();
    }

    pub(crate) fn tell_applied(&mut self, peer: NodeId, index: u64) {
        self.cx.tell(peer, Message::Applied(index));
        self.route_signals();
    }

    /// Each value of each published ticket in this node's store.
    pub fn published_entries(&self) -> impl Iterator<Item = (ValueId, TicketId, &str)> {
        let entries = self.keeper.open_tickets(self.cx.now());
        entries.filter_map(|(value, id, _)| Some((value, id, self.keeper.label(value, id)?)))
    }
}
