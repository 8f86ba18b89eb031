//! What a client does about containers: whoever holds one holds every value that it leads to.
//!
//! A real client shares one handle among the containers that need it. These workers hold one for
//! each path to it, which is the same to a node, since that lists a worker however many it has.

use moorings_protocol::{Handle, Holder, WorkerId};

use crate::{Cluster, Op};

/// A client's rule, left out on purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NestFlaw {
    NoNestInParcel,
    NoNestInTicket,
}

impl Cluster {
    pub fn with_nest_flaw(self, nest_flaw: Option<NestFlaw>) -> Self {
        Self { nest_flaw, ..self }
    }

    /// The inner handles that go with the op.
    pub(crate) fn nest_for(&self, worker: WorkerId, op: &Op) -> Vec<Handle> {
        let nest = |handles: &[Handle]| self.oracle.nest(handles);
        let mut needed = match (op, self.nest_flaw) {
            (Op::Send(..), Some(NestFlaw::NoNestInParcel))
            | (
                Op::MakeTicket(..) | Op::Load(_) | Op::Spend(_) | Op::Cancel(_),
                Some(NestFlaw::NoNestInTicket),
            )
            | (Op::PutTo(_) | Op::PutAndSend(_) | Op::Wrap(_) | Op::FlushMail(_), _)
            | (Op::Abandon(_) | Op::Exit, _) => Vec::new(),
            (Op::Load(ticket) | Op::Spend(ticket) | Op::Cancel(ticket), _) => {
                return nest(&ticket.handles);
            }
            (Op::Put(inner), _) => self.oracle.with_nest(inner),
            (Op::Send(_, handles), _) => nest(handles),
            (Op::MakeTicket(ticket, _), _) => nest(&ticket.handles),
            (Op::Drop(handle) | Op::Fetch(handle), _) => nest(&[*handle]),
        };
        // A flawed worker does not use what it was never given, so the flaw shows as an early free.
        if self.nest_flaw.is_some() {
            needed.retain(|handle| {
                let mut holds = self.node(worker.node).local_holds(handle.value).into_iter();
                holds.any(|hold| hold.holder == Holder::Worker(worker.index) && hold.handles > 0)
            });
        }
        needed
    }
}
