//! Long bodies, which go ahead of their messages.
//!
//! Invariant: a worker gets the handle of a body only once the host that it is for has the bytes. That host
//! expects the body, and so keeps it, until the maker's has let go, which it says behind any message.
//! It pulls a body only once it has [granted](crate::mail::grants) it room.

use super::Node;
use crate::{
    CallId, Flaw, Handle, Holder, Message, Misuse, NodeId, Outcome, Reason, ValueId, WorkerId,
    context::CallKey, listing::holder::HoldKind, mail::grants::Offer,
};

/// A long body that its receiver's host has yet to pull.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Wrap {
    pub body: Handle,
    host: NodeId,
    /// That host has said that it waits for the receiver to read others.
    is_in_line: bool,
}

impl Node {
    /// Makes bytes that the driver has into a long body, which is never listed, and can be sent only to
    /// the workers of `receiver`'s host. It ends with [`Reason::Down`] if that is silent, and a put would do better.
    pub fn wrap(
        &mut self,
        worker: WorkerId,
        call: CallId,
        size: u64,
        receiver: WorkerId,
    ) -> Result<(), Misuse> {
        let WorkerId { node: host, index: receiver } = receiver;
        let key = self.check_call(worker, call, &[])?;
        let group = self.view().members[&self.id()].unlisted_group;
        let value = self.puts.name_value(&mut self.cx, key, group);
        let body = Handle { value, size, is_body: true };
        self.copies.adopt_body(body, host);
        self.acquire(body, Holder::Worker(worker.index), HoldKind::Transit);
        self.wraps.insert(key, Wrap { body, host, is_in_line: false });
        if !self.cx.is_member(host) {
            self.end_wrap(key, Err(Reason::PeerGone));
        } else if host == self.id() || self.cx.has(Flaw::DeliverWithoutBody) {
            self.end_wrap(key, Ok(()));
        } else {
            self.cx.tell(host, Message::OfferBody { body, receiver });
        }
        self.route_signals();
        Ok(())
    }

    /// Whether the call's body waits for its receiver to read others, which may take any time.
    pub fn is_body_in_line(&self, worker: WorkerId, call: CallId) -> bool {
        self.wraps.get(&(worker.index, call)).is_some_and(|wrap| wrap.is_in_line)
    }

    /// The hosts that have yet to pull a body.
    pub(crate) fn hosts_lacking_bodies(&self) -> impl Iterator<Item = NodeId> {
        self.wraps.values().map(|wrap| wrap.host)
    }

    pub(crate) fn give_up_bodies_for(&mut self, silent: NodeId) {
        self.end_wraps(Err(Reason::Down), |_, _, host| host == silent);
        self.route_signals();
    }

    pub(super) fn on_body_pulled(&mut self, value: ValueId) {
        self.end_wraps(Ok(()), |_, body, _| body == value);
    }

    pub(super) fn on_body_in_line(&mut self, value: ValueId, is_in_line: bool) {
        let wrap = self.wraps.values_mut().find(|wrap| wrap.body.value == value);
        wrap.into_iter().for_each(|wrap| wrap.is_in_line = is_in_line);
    }

    pub(super) fn end_wraps(
        &mut self,
        result: Result<(), Reason>,
        is_over: impl Fn(CallKey, ValueId, NodeId) -> bool,
    ) {
        let over = self.wraps.iter().filter(|(key, it)| is_over(**key, it.body.value, it.host));
        for key in Vec::from_iter(over.map(|(key, _)| *key)) {
            self.end_wrap(key, result);
        }
    }

    pub(super) fn end_wrap(&mut self, key: CallKey, result: Result<(), Reason>) {
        let Some(Wrap { body, .. }) = self.wraps.remove(&key) else { return };
        if result.is_ok() {
            self.acquire(body, Holder::Worker(key.0), HoldKind::Handle);
        }
        self.cx.finish(key, result.map(|()| Outcome::Handle(body)));
        self.release(body, Holder::Worker(key.0), HoldKind::Transit);
    }
}

/// As the receiver's host.
impl Node {
    pub(super) fn on_body_offered(&mut self, offer @ Offer { body, from, .. }: Offer) {
        match self.grants.offer(offer, &self.cx) {
            true => self.copies.expect(&mut self.cx, body, from),
            false => self.cx.tell(from, Message::BodyInLine(body.value, true)),
        }
    }

    /// For a value whose copy has just been reviewed.
    #[inline]
    pub(super) fn review_grant(&mut self, value: ValueId) {
        if self.grants.is_unread(value) && !self.copies.is_body(value) {
            self.grants.end(value);
            self.serve_line_of_bodies();
        }
    }

    /// For each look. Says whether there must be another.
    pub(crate) fn review_line_of_bodies(&mut self) -> bool {
        if self.grants.has_line() {
            self.serve_line_of_bodies();
            self.route_signals();
        }
        self.grants.has_line()
    }

    /// The bodies that wait for their receivers here to read others, oldest first.
    pub fn bodies_held_up(&self) -> impl Iterator<Item = (WorkerId, ValueId)> {
        let offers = self.grants.held_up(self.cx.settings());
        offers.map(|it| (WorkerId { node: self.id(), index: it.receiver }, it.body.value))
    }

    pub(crate) fn note_body_progress(&mut self, value: ValueId) {
        self.grants.note_bytes(value, self.cx.now());
    }

    fn serve_line_of_bodies(&mut self) {
        for Offer { body, from, .. } in self.grants.serve_line(&self.cx, |it| self.copies.has(it)) {
            self.cx.tell(from, Message::BodyInLine(body.value, false));
            self.copies.expect(&mut self.cx, body, from);
        }
    }
}
