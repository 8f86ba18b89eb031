//! The least that a driver does for values: it puts each under an open ticket, and moves their bytes.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{
    CallId, Event, Node, NodeId, Outcome, Reason, Ticket, TicketId, TicketKind, ValueId, WorkerId,
};

const PUT: CallId = CallId(1);
const MAKE: CallId = CallId(2);
const LOAD: CallId = CallId(3);

#[derive(Default)]
pub struct Values {
    pub bytes: BTreeSet<ValueId>,
    /// With the sources of each.
    pub pulls: BTreeMap<ValueId, Vec<NodeId>>,
    /// Those that have been confirmed.
    pub tickets: Vec<Ticket>,
    pub loads: Vec<Result<Outcome, Reason>>,
    making: BTreeMap<WorkerId, Ticket>,
}

impl Values {
    pub fn save(node: &mut Node) {
        let worker = node.add_worker();
        node.put(worker, PUT, 1000).unwrap();
    }

    pub fn load(node: &mut Node, ticket: Ticket) {
        let worker = node.add_worker();
        node.load(worker, LOAD, ticket, 1).unwrap();
    }

    /// `node` is absent if the event is from a membership that has ended.
    pub fn on_event(&mut self, node: Option<&mut Node>, event: Event) {
        match event {
            Event::Adopt { value, .. } => _ = self.bytes.insert(value),
            Event::Pull { value, sources, .. } => _ = self.pulls.insert(value, sources),
            Event::Discard(value) => _ = (self.bytes.remove(&value), self.pulls.remove(&value)),
            Event::Done { call: LOAD, result, .. } => self.loads.push(result),
            Event::Done { worker, call, result } => {
                let Some(node) = node.filter(|node| node.has_worker(worker)) else { return };
                if let (PUT, &Ok(Outcome::Handle(handle))) = (call, &result) {
                    let id = TicketId { maker: worker, serial: 1 };
                    let ticket = Ticket { id, kind: TicketKind::Open, handles: vec![handle] };
                    self.making.insert(worker, ticket.clone());
                    return node.make_ticket(worker, MAKE, ticket, 1, None).unwrap();
                }
                self.tickets.extend(self.making.remove(&worker).filter(|_| result.is_ok()));
                node.remove_worker(worker);
            }
            _ => {}
        }
    }
}
