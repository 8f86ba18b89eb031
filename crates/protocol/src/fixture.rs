//! What the tests of one part need in order to run without the others.

use std::sync::Arc;

use crate::{
    context::{CallKey, Context, Signal},
    *,
};

pub const A: NodeId = NodeId(1);
pub const B: NodeId = NodeId(2);
pub const C: NodeId = NodeId(3);
pub const D: NodeId = NodeId(4);
/// Owned by `A`, and backed up by `B`.
pub const GROUP: GroupId = GroupId(5);
pub const CALL: CallKey = (7, CallId(1));
pub const WORKER: Holder = Holder::Worker(7);
pub const TICKET: TicketId = TicketId { maker: WorkerId { node: C, index: 7 }, serial: 1 };

pub fn handle(serial: u64) -> Handle {
    Handle { value: ValueId::new(GROUP, serial), size: 100, is_body: false }
}

/// The context of one of four members.
pub fn context(me: NodeId) -> Context {
    let join = |n: u64| {
        Change::Join(Profile {
            address: n.to_string(),
            rack: None,
            token: n,
            store: n,
            seat: 0,
            store_bytes: u64::MAX,
        })
    };
    let view = View::empty(ClusterId(1), &Settings::default()).after((1..=4).map(join));
    assert_eq!(view.groups[&GROUP].keepers[..], [A, B]);
    Context::new(me, Arc::new(view), Settings::default())
}

impl Context {
    /// Moves to the next view, and returns the last.
    pub fn change(&mut self, changes: impl IntoIterator<Item = Change>) -> Arc<View> {
        self.replace_view(Arc::new(self.view().after(changes)))
    }

    pub fn step(&mut self, step: Step) {
        self.change([Change::Step { group: GROUP, epoch: self.group().epoch, step }]);
    }

    pub fn group(&self) -> Group {
        self.view().groups[&GROUP].clone()
    }

    pub fn events(&mut self) -> Vec<Event> {
        std::iter::from_fn(|| self.next_event()).collect()
    }

    pub fn signals(&mut self) -> Vec<Signal> {
        std::iter::from_fn(|| self.next_signal()).collect()
    }

    /// Takes every event, and gives the messages for this node.
    pub fn sent_to(&mut self, node: NodeId) -> Vec<Message> {
        let message = |event| match event {
            Event::Send { to, message, .. } if to == node => Some(message),
            _ => None,
        };
        self.events().into_iter().filter_map(message).collect()
    }
}
