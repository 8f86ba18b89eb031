//! The witness's side: remembering a container's contents, and holding them when nobody else may.
//!
//! ```text
//!              Witness                 the container gets a new owner
//! (nothing) -----------> watching -------------------------------------> stepped in
//!     ^                    |   ^------------- StepBack -------------------'   |
//!     '------ Dismiss -----'--------------------------------------------------'
//! ```
//!
//! A witness that is only watching holds nothing, so its silence delays no free. It steps in, and
//! holds the contents, when the container gets a new owner. That view is a barrier, so by rule 6
//! its adds arrive before the old keepers' entries are struck.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::replace,
};

use crate::{
    GroupId, Handle, Holder, Message, NodeId, TicketId, TicketOp, ValueId,
    holds::Grip,
    node::{Node, tickets::Deadline},
};

/// What a witness knows of one container.
#[derive(Clone, Debug, Hash)]
pub(in crate::node) struct Witnessed {
    pub inner: Vec<Handle>,
    /// This node holds `inner`, as a copy of the container would.
    pub has_stepped_in: bool,
    /// The container's open tickets, if this witness has been told them.
    pub(super) tickets: BTreeMap<TicketId, Deadline>,
}

impl Node {
    /// A keeper appoints this node, in the view `view`.
    pub(in crate::node) fn on_witness(&mut self, view: u64, value: ValueId, inner: Vec<Handle>) {
        if self.witnessed.contains_key(&value) {
            return;
        }
        let witnessed = Witnessed { inner, has_stepped_in: false, tickets: BTreeMap::new() };
        self.witnessed.insert(value, witnessed);
        // The owner may have changed while the message was on its way.
        if self.view.group_of(value).is_some_and(|group| group.owner_since > view) {
            self.step_in(value);
        }
        self.watch(value);
    }

    pub(super) fn watch_new_owners(&mut self, new_owner: &BTreeSet<GroupId>) {
        for value in self.witnessed.keys_where(|value, _| new_owner.contains(&value.group())) {
            self.step_in(value);
            self.watch(value);
        }
    }

    /// The owner mirrors a ticket op. It is confirmed even if the container has been dismissed.
    pub(in crate::node) fn on_witness_ticket(
        &mut self,
        from: NodeId,
        token: Option<u64>,
        value: ValueId,
        op: TicketOp,
    ) {
        if self.view.owner_of(value) != Some(from) {
            return;
        }
        if let Some(Witnessed { tickets, .. }) = self.witnessed.get_mut(&value) {
            match op {
                TicketOp::Save(id, ttl) => _ = tickets.insert(id, Deadline::after(ttl, self.now)),
                TicketOp::Spend(id) => _ = tickets.remove(&id),
                TicketOp::Check(_) | TicketOp::Prepare(_) => {}
            }
        }
        if let Some(token) = token {
            self.tell(from, Message::Witnessed { token });
        }
    }

    /// The owner has the container. Its copy may have come back from an expulsion, with holds that
    /// no handoff protects, so this node hands it the contents before it lets go.
    pub(in crate::node) fn on_step_back(&mut self, from: NodeId, value: ValueId) {
        if self.view.owner_of(value) == Some(from)
            && let Some(Witnessed { inner, has_stepped_in: true, .. }) = self.witnessed.get(&value)
        {
            let inner = inner.clone();
            self.hand_off(from, &inner, Holder::Contained);
            self.tell(from, Message::Contents { value, inner: Some(inner) });
            self.step_back(value);
        }
    }

    pub(in crate::node) fn on_dismiss(&mut self, from: NodeId, value: ValueId) {
        if self.view.owner_of(value) == Some(from) {
            self.stop_witnessing(value);
        }
    }

    pub(in crate::node) fn witnesses_ticket(&self, id: TicketId) -> bool {
        self.witnessed.values().any(|witnessed| witnessed.tickets.contains_key(&id))
    }

    /// Makes this witness known to the present owner, which will say when the container is freed.
    /// With no owner, the group has been retired and the container with it.
    pub(super) fn watch(&mut self, value: ValueId) {
        let Some(owner) = self.view.owner_of(value) else { return self.stop_witnessing(value) };
        let Witnessed { ref tickets, has_stepped_in, .. } = self.witnessed[&value];
        // Even those whose time is up. A keeper's deadline may be later, so the owner must end them.
        let tickets = tickets.iter().map(|(id, deadline)| (*id, deadline.ttl(self.now))).collect();
        self.tell(owner, Message::Watch { value, tickets, has_stepped_in });
    }

    fn step_in(&mut self, value: ValueId) {
        if let Some(witnessed) = self.witnessed.get_mut(&value)
            && !replace(&mut witnessed.has_stepped_in, true)
        {
            for inner in witnessed.inner.clone() {
                self.acquire(inner, Holder::Contained, Grip::Handle);
            }
        }
    }

    fn step_back(&mut self, value: ValueId) {
        if let Some(witnessed) = self.witnessed.get_mut(&value)
            && replace(&mut witnessed.has_stepped_in, false)
        {
            for inner in witnessed.inner.clone() {
                self.release(inner, Holder::Contained, Grip::Handle);
                // Without waiting for the window, as when a copy is discarded.
                self.peers_to_flush.extend(self.view.owner_of(inner.value));
            }
        }
    }

    fn stop_witnessing(&mut self, value: ValueId) {
        self.step_back(value);
        self.witnessed.remove(&value);
    }
}
