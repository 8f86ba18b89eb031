//! Loads of tickets that may yet have to be taken back.
//!
//! A load has spent its ticket before its worker hears of that, and the worker may be interrupted or
//! killed before its program has the handles. So the worker settles each load afterwards, and one that
//! it never settles is taken back.
//!
//! Invariant: a load that has been answered has a second set of the ticket's handles, in its worker's
//! name, until it is settled. So it can be taken back whatever has been done with the first.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use moorings_protocol::{CallId, Node, Ticket, TicketKind, WorkerId};

use crate::calls::CallKey;

#[derive(Default)]
pub struct Loads(BTreeMap<CallKey, Load>);

struct Load {
    ticket: Ticket,
    ttl: Option<Duration>,
    is_answered: bool,
}

// Only a worker that writes garbage can make the node refuse any of these, and it harms only itself.
impl Loads {
    pub fn begin(&mut self, key: CallKey, ticket: &Ticket, ttl: Option<Duration>) {
        if ticket.kind != TicketKind::Reusable {
            self.0.insert(key, Load { ticket: ticket.clone(), ttl, is_answered: false });
        }
    }

    /// Any call has been answered.
    pub fn on_answer(&mut self, key: CallKey, has_succeeded: bool, node: &mut Node) {
        let Some(load) = self.0.get_mut(&key).filter(|load| !load.is_answered) else { return };
        if has_succeeded {
            load.is_answered = true;
            load.ticket.handles.iter().for_each(|&handle| _ = node.duplicate(key.0, handle));
        } else {
            self.0.remove(&key);
        }
    }

    /// One that is still under way is the protocol's to take back, when it is abandoned.
    pub fn settle(&mut self, key @ (worker, call): CallKey, is_kept: bool, node: &mut Node) {
        let Some(Load { ticket, ttl, is_answered: true }) = self.0.remove(&key) else { return };
        match is_kept {
            true => node.confirm_load(worker, &ticket),
            false => _ = node.unload(worker, call, ticket.clone(), ttl),
        }
        ticket.handles.into_iter().for_each(|handle| _ = node.drop_handle(worker, handle));
    }

    /// Takes back all but those that it had `kept`, and had no room to say so.
    pub fn settle_all_of(
        &mut self,
        worker: WorkerId,
        kept: impl Iterator<Item = RangeInclusive<u64>>,
        node: &mut Node,
    ) {
        for (calls, is_kept) in kept.map(|calls| (calls, true)).chain([(0..=u64::MAX, false)]) {
            let [first, last] = [calls.start(), calls.end()].map(|&call| (worker, CallId(call)));
            for key in self.0.range(first..=last).map(|(key, _)| *key).collect::<Vec<_>>() {
                self.settle(key, is_kept, node);
            }
        }
    }
}
