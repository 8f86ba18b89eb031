//! Long bodies, which go ahead of their messages.
//!
//! Invariant: a worker gets the handle of a body only once the host that it is for has the bytes. That host
//! expects the body, and so keeps it, until the maker's has let go, which it says behind any message.

use super::Node;
use crate::{
    CallId, Flaw, Handle, Holder, Message, Misuse, NodeId, Outcome, Reason, ValueId, WorkerId,
    context::CallKey, listing::holder::HoldKind,
};

impl Node {
    /// Makes bytes that the driver has into a long body, which is never listed, and can be sent only to
    /// the workers of `host`. It ends with [`Reason::Down`] if that is silent, and a put would do better.
    pub fn wrap(
        &mut self,
        worker: WorkerId,
        call: CallId,
        size: u64,
        host: NodeId,
    ) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[])?;
        let group = self.view().members[&self.id()].unlisted_group;
        let value = self.puts.name_value(&mut self.cx, key, group);
        let body = Handle { value, size, is_body: true };
        self.copies.adopt_body(body, host);
        self.acquire(body, Holder::Worker(worker.index), HoldKind::Transit);
        self.wraps.insert(key, (body, host));
        if !self.cx.is_member(host) {
            self.end_wrap(key, Err(Reason::PeerGone));
        } else if host == self.id() || self.cx.has(Flaw::DeliverWithoutBody) {
            self.end_wrap(key, Ok(()));
        } else {
            self.cx.tell(host, Message::Expect(body));
        }
        self.route_signals();
        Ok(())
    }

    /// The hosts that have yet to pull a body.
    pub(crate) fn hosts_lacking_bodies(&self) -> impl Iterator<Item = NodeId> {
        self.wraps.values().map(|(_, host)| *host)
    }

    pub(crate) fn give_up_bodies_for(&mut self, silent: NodeId) {
        self.end_wraps(Err(Reason::Down), |_, _, host| host == silent);
        self.route_signals();
    }

    pub(super) fn on_body_pulled(&mut self, value: ValueId) {
        self.end_wraps(Ok(()), |_, body, _| body == value);
    }

    pub(super) fn end_wraps(
        &mut self,
        result: Result<(), Reason>,
        is_over: impl Fn(CallKey, ValueId, NodeId) -> bool,
    ) {
        let over =
            self.wraps.iter().filter(|(key, (body, host))| is_over(**key, body.value, *host));
        for key in Vec::from_iter(over.map(|(key, _)| *key)) {
            self.end_wrap(key, result);
        }
    }

    pub(super) fn end_wrap(&mut self, key: CallKey, result: Result<(), Reason>) {
        let Some((body, _)) = self.wraps.remove(&key) else { return };
        if result.is_ok() {
            self.acquire(body, Holder::Worker(key.0), HoldKind::Handle);
        }
        self.cx.finish(key, result.map(|()| Outcome::Handle(body)));
        self.release(body, Holder::Worker(key.0), HoldKind::Transit);
    }
}
