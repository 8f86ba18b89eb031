//! What a worker's client does about nests: whoever holds a container holds all that is within it.
//!
//! The client holds one handle to each such value, and adds those to each message and each ticket.
//! The oracle is told only of the program's own handles, and finds the nests for itself.

use std::collections::BTreeSet;

use moorings_protocol::{Event, Handle, WorkerId};

use super::{Trial, actions::Actor};
use crate::{
    cluster::Notice,
    oracle::{Bundle, Goal, Verdict},
};

/// A rule that the client leaves out on purpose, as a [`moorings_protocol::Flaw`] is for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientFlaw {
    NoNestInParcel,
    NoNestInTicket,
}

/// What the client has to do now that a call has ended.
#[derive(Default)]
pub(super) struct Unpacking {
    /// Handles that a fetch has given the program, from the container's nest.
    pub taken_out: Vec<Handle>,
    /// Handles that came behind a ticket's own.
    pub arrived: Vec<Handle>,
}

impl Trial {
    /// These handles, and their nests unless that is the planted flaw.
    pub(super) fn pack(&self, outer: Vec<Handle>, flaw: ClientFlaw) -> Bundle {
        let nest = self.nest_of(&outer).into_iter().filter(|_| self.client_flaw != Some(flaw));
        Bundle { nest: nest.collect(), outer }
    }

    pub(super) fn nest_of<'a>(
        &self,
        outer: impl IntoIterator<Item = &'a Handle>,
    ) -> BTreeSet<Handle> {
        let inner = |handle: &Handle| self.oracle.contents(handle.value).1;
        let mut unopened: Vec<Handle> = outer.into_iter().flat_map(inner).copied().collect();
        let mut nest = BTreeSet::new();
        while let Some(handle) = unopened.pop() {
            if nest.insert(handle) {
                unopened.extend(inner(&handle));
            }
        }
        nest
    }

    /// Call it before the oracle hears that the call has ended.
    pub(super) fn unpacking_for(&self, notice: &Notice) -> Option<(WorkerId, Unpacking)> {
        let Notice::ForWorker(Event::Done { worker, call, result }, _) = notice else {
            return None;
        };
        let call = self.oracle.workers.get(worker)?.calls.get(call)?;
        let mut unpacking = Unpacking::default();
        match (&call.goal, result) {
            (Goal::Fetch, Ok(_)) => {
                unpacking.taken_out.extend(self.oracle.contents(call.handles[0].value).1);
            }
            (Goal::Load(index), Ok(_)) => {
                unpacking.arrived.extend(&call.handles[self.oracle.tickets[*index].outer..]);
            }
            _ => {}
        }
        Some((*worker, unpacking))
    }

    /// Cancels an open ticket that has been loaded. Call it before the oracle hears of the load.
    pub(super) fn spend_ticket(&mut self, notice: &Notice) -> Verdict {
        let &Notice::ForWorker(Event::Done { worker: id, call, result: Ok(_) }, _) = notice else {
            return Ok(());
        };
        let Some(worker) = self.oracle.workers.get(&id) else { return Ok(()) };
        match worker.calls.get(&call).filter(|call| !call.abandoned).map(|call| &call.goal) {
            Some(&Goal::Load(index)) if self.oracle.is_open(index) => {
                let (actor, ticket) =
                    ((id, worker.machine), self.oracle.tickets[index].ticket.clone());
                let call = self.begin(actor, Goal::Cancel(index), Vec::new());
                self.oracle.note_ending(index, id);
                self.call_without_judging(actor, |node| node.cancel(id, call, ticket))
            }
            _ => Ok(()),
        }
    }

    /// Makes the client hold exactly the nests of the program's handles and open calls.
    pub(super) fn hold_nests(&mut self, actor @ (id, _): Actor, unpacking: Unpacking) -> Verdict {
        let worker = &self.oracle.workers[&id];
        let calls = |is_put: bool| {
            let suits = move |goal: &Goal| match goal {
                Goal::Put { .. } => is_put,
                Goal::Fetch => !is_put,
                _ => false,
            };
            worker.calls.values().filter(move |call| suits(&call.goal)).flat_map(|c| &c.handles)
        };
        let mut due = self.nest_of(worker.handles.iter().chain(calls(true)).chain(calls(false)));
        due.extend(calls(true));
        let held = self.nests.entry(id).or_default();
        let Unpacking { taken_out: mut more, arrived: mut spare } = unpacking;
        more.extend(due.difference(held));
        spare.extend(held.difference(&due));
        *held = due;
        if more.is_empty() && spare.is_empty() {
            return Ok(());
        }
        self.call_without_judging(actor, |node| {
            let duplicates = more.iter().map(|handle| node.duplicate(id, *handle));
            let result = duplicates.fold(Ok(()), Result::and);
            spare.iter().map(|handle| node.drop_handle(id, *handle)).fold(result, Result::and)
        })
    }
}
