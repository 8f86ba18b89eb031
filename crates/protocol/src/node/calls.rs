//! What workers ask of a node. Nothing that a worker says is trusted until it has been checked here.

use std::collections::BTreeSet;

use super::Node;
use crate::{
    Body, CallId, Content, Flaw, Handle, Handles, Holder, Message, Misuse, NodeId, Parcel, Reason,
    WorkerId, context::CallKey, listing::holder::HoldKind,
};

impl Node {
    pub fn add_worker(&mut self) -> WorkerId {
        self.last_worker += 1;
        self.mail.add_worker(self.last_worker);
        self.cx.worker(self.last_worker)
    }

    pub fn has_worker(&self, worker: WorkerId) -> bool {
        worker.node == self.id() && self.mail.has_worker(worker.index)
    }

    /// Whether a message between these two has come, and waits for a put.
    pub fn holds_back_mail(&self, receiver: WorkerId, sender: WorkerId) -> bool {
        self.mail.holds_back((receiver.index, sender))
    }

    /// The worker has left, died or been expelled. What it had sent stays held until it is covered.
    pub fn remove_worker(&mut self, worker: WorkerId) {
        self.dismiss_worker(worker);
        self.release_departed();
    }

    /// The same, but its handles stay until [`Self::release_departed`].
    pub fn dismiss_worker(&mut self, worker: WorkerId) {
        self.dismiss_worker_before(worker, &[]);
    }

    /// The same, if messages wait for these puts, and the driver may yet make them.
    pub fn dismiss_worker_before(&mut self, worker: WorkerId, puts: &[CallId]) {
        if !self.has_worker(worker) {
            return;
        }
        self.leave_pledges(worker.index, puts);
        self.end_wraps(Err(Reason::Abandoned), |key, _, _| key.0 == worker.index);
        let (index, cx) = (worker.index, &mut self.cx);
        let unfinished: Vec<_> = self.mail.unfinished_shares_of(index).collect();
        for share in if cx.has(Flaw::NoWithdrawal) { Vec::new() } else { unfinished } {
            self.withdrawals.withdraw(cx, index, share);
        }
        self.mail.remove_worker(cx, index);
        self.puts.abandon_all_of(cx, index, |key| self.pledges.is_awaited(key));
        self.puts.guesses.remove_worker(index);
        self.copies.abandon_all_of(cx, index);
        self.ticket_calls.remove_worker(cx, index);
        self.held_tickets.end_all_of(cx, index);
        self.departed.insert(index);
        // The parts release what they held for it one by one, so they go before the rest is swept.
        self.route_signals();
    }

    pub fn has_departed(&self) -> bool {
        !self.departed.is_empty()
    }

    /// Begins one pass over all that is held here, however many workers have been dismissed. If that
    /// is long, [`Self::advance`] takes the rest of it.
    pub fn release_departed(&mut self) {
        let departed = std::mem::take(&mut self.departed);
        if !departed.is_empty() && !self.cx.has(Flaw::DeadWorkerHolds) {
            self.holdings.release_handles_of(&mut self.cx, &departed);
            self.copies.release_handles_of(&mut self.cx, &departed);
            self.route_signals();
        }
    }

    /// The driver says whether a worker has more messages waiting than it should.
    pub fn set_mailbox_full(&mut self, worker: WorkerId, is_full: bool) {
        if self.has_worker(worker) {
            self.mail.set_mailbox_full(&mut self.cx, worker.index, is_full);
            self.route_signals();
        }
    }

    /// The receiver has passed over too many of this sender's messages, or no longer has.
    pub fn defer(&mut self, receiver: WorkerId, sender: WorkerId, deferred: bool) {
        if self.has_worker(receiver) {
            self.mail.set_passed_over(&mut self.cx, (receiver.index, sender), deferred);
            self.route_signals();
        }
    }

    /// Asks for one [`Event::Exhausted`]. `is_gone` if the sender's own node has
    /// said so. If the sender's node is of a later view, only a going after that is heard of.
    pub fn follow(&mut self, receiver: WorkerId, sender: WorkerId, is_gone: bool) {
        if self.has_worker(receiver) {
            self.mail.follow(&mut self.cx, receiver.index, sender, is_gone);
            self.route_signals();
        }
    }

    /// Brings an [`Event::Gone`] if the worker went before now.
    pub fn inquire(&mut self, worker: WorkerId) {
        self.cx.tell(worker.node, Message::Inquire { worker: worker.index });
        self.route_signals();
    }

    /// Saves bytes that the driver has. Ends with a new handle.
    pub fn put(&mut self, worker: WorkerId, call: CallId, size: u64) -> Result<(), Misuse> {
        self.put_to(worker, call, size, &[])
    }

    /// The same, and gets the bytes to these hosts at once if it can. They may be any nodes at all.
    pub fn put_to(
        &mut self,
        worker: WorkerId,
        call: CallId,
        size: u64,
        consumers: &[NodeId],
    ) -> Result<(), Misuse> {
        let key = (worker.index, call);
        if self.has_worker(worker) || self.puts.is_open(key) || !self.is_put_awaited(worker, call) {
            self.check_call(worker, call, &[])?;
        }
        self.puts.begin(&mut self.cx, key, size, consumers);
        self.route_signals();
        Ok(())
    }

    /// Says that the puts from now on come at one moment, with no input from a peer between them, or
    /// that they no longer do.
    pub fn set_puts_together(&mut self, are_together: bool) {
        self.puts.set_together(are_together);
    }

    /// Saves a lost value again, under a new id. Ends with a new handle.
    pub fn resave(&mut self, worker: WorkerId, call: CallId, handle: Handle) -> Result<(), Misuse> {
        self.check_holds(worker, &[handle])?;
        self.put(worker, call, self.copies.size_of(handle.value).ok_or(Misuse)?)
    }

    /// The driver is about to tell the worker that this value, which has no keepers, is lost.
    pub fn call_lost(&mut self, worker: WorkerId, handle: Handle) -> Result<(), Misuse> {
        self.check_holds(worker, &[handle])?;
        self.copies.call_lost(&mut self.cx, handle.value);
        self.route_signals();
        Ok(())
    }

    /// The sender keeps its own handles, and may drop them or go at once. Only the last can be a long body,
    /// which was made for the receiver's host.
    pub fn send(
        &mut self,
        sender: WorkerId,
        receiver: WorkerId,
        handles: impl Into<Handles>,
        body: impl Into<Body>,
    ) -> Result<(), Misuse> {
        let mut handles = handles.into();
        if self.check_holds(sender, &handles).is_err() {
            self.check_holds(sender, &[])?;
            handles.iter().try_for_each(|&handle| match handle.has_value() {
                true => self.check_holds(sender, &[handle]).map(drop),
                false => self.check_valueless(sender, handle),
            })?;
        }
        let is_astray =
            |body: &Handle| self.copies.host_for_body(body.value) != Some(receiver.node);
        if handles.iter().rev().enumerate().any(|(at, it)| it.is_body && (at > 0 || is_astray(it)))
        {
            return Err(Misuse);
        }
        if self.mail.admit(&mut self.cx, sender, receiver) {
            for pledge in handles.iter_mut().filter(|handle| !handle.has_value()) {
                self.send_pledge(sender.index, receiver, pledge);
            }
            self.post(sender.index, receiver, handles, Content::Body(body.into()));
            self.route_signals();
        }
        Ok(())
    }

    /// Ends when all that the worker has sent to these receivers has reached their hosts.
    pub fn flush_mail(
        &mut self,
        worker: WorkerId,
        call: CallId,
        receivers: &[WorkerId],
    ) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[])?;
        if receivers.iter().all(|receiver| self.cx.is_member(receiver.node)) {
            self.post_for_receipts(key, receivers, &[], Content::Probe(call));
        } else {
            self.cx.finish(key, Err(Reason::PeerGone));
        }
        self.route_signals();
        Ok(())
    }

    /// Brings the whole value to this host. The node holds the handle until the call ends.
    pub fn fetch(&mut self, worker: WorkerId, call: CallId, handle: Handle) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[handle])?;
        self.acquire(handle, Holder::Worker(worker.index), HoldKind::Transit);
        self.copies.fetch(&mut self.cx, key, handle);
        self.route_signals();
        if self.copies.take_first_use(handle) || self.copies.is_open(key) {
            self.puts.guesses.report(&mut self.cx, handle);
        }
        Ok(())
    }

    pub fn duplicate(&mut self, worker: WorkerId, handle: Handle) -> Result<(), Misuse> {
        if !handle.has_value() {
            return self.count_valueless(worker, handle, |count| count + 1);
        }
        let holder = self.check_holds(worker, &[handle])?;
        self.acquire(handle, holder, HoldKind::Handle);
        Ok(())
    }

    pub fn drop_handle(&mut self, worker: WorkerId, handle: Handle) -> Result<(), Misuse> {
        if !handle.has_value() {
            return self.count_valueless(worker, handle, |count| count - 1);
        }
        let holder = self.check_holds(worker, &[handle])?;
        self.release(handle, holder, HoldKind::Handle);
        self.route_signals();
        Ok(())
    }

    /// Ends a put, a wrap, a fetch, a flush or the making of an open ticket now, and a load once its ticket is
    /// as it was. Others run to their end.
    pub fn abandon(&mut self, worker: WorkerId, call: CallId) {
        if self.has_worker(worker) || self.is_put_awaited(worker, call) {
            self.void_if_idle((worker.index, call));
            self.end_wrap((worker.index, call), Err(Reason::Abandoned));
            let (key, cx) = ((worker.index, call), &mut self.cx);
            self.puts.abandon(cx, key);
            self.copies.abandon(cx, key);
            self.mail.abandon(cx, key);
            self.ticket_calls.abandon(cx, key);
            self.route_signals();
        }
    }

    /// Ends a put if all that it waits for is room on its backups. One that is moving goes on. Says whether it ended.
    pub fn abandon_if_refused(&mut self, worker: WorkerId, call: CallId) -> bool {
        let has_ended = (self.has_worker(worker) || self.is_put_awaited(worker, call))
            && self.puts.abandon_if_refused(&mut self.cx, (worker.index, call));
        self.route_signals();
        has_ended
    }

    /// Posts a parcel to each receiver whose host is a member. The call ends when all have arrived.
    pub(super) fn post_for_receipts(
        &mut self,
        key: CallKey,
        receivers: &[WorkerId],
        handles: &[Handle],
        content: Content,
    ) {
        let members = receivers.iter().copied().filter(|receiver| self.cx.is_member(receiver.node));
        let receivers: BTreeSet<WorkerId> = members.collect();
        receivers.iter().for_each(|to| self.post(key.0, *to, handles.into(), content.clone()));
        let awaited = receivers.iter().map(|receiver| receiver.node).collect();
        let shares = match content {
            Content::Ticket { ticket, .. } | Content::Cancel { ticket, .. } => {
                receivers.iter().map(|receiver| (*receiver, ticket)).collect()
            }
            _ => Vec::new(),
        };
        self.mail.await_receipts(&mut self.cx, key, awaited, shares);
    }

    #[inline]
    pub(super) fn post(&mut self, sender: u32, to: WorkerId, handles: Handles, content: Content) {
        let parcel = Parcel { sender, receiver: to.index, handles, content };
        if !self.cx.has(Flaw::NoHoldInTransit) {
            self.hand_off(to.node, &parcel);
        }
        self.cx.tell(to.node, Message::Parcel(parcel));
    }

    pub(super) fn check_holds(
        &self,
        worker: WorkerId,
        handles: &[Handle],
    ) -> Result<Holder, Misuse> {
        let holder = Holder::Worker(worker.index);
        let holds = |&handle: &Handle| match handle.is_body {
            true => self.copies.has_handle(holder, handle),
            false => self.holdings.has_handle(holder, handle),
        };
        (self.has_worker(worker) && handles.iter().all(holds)).then_some(holder).ok_or(Misuse)
    }

    pub(super) fn check_call(
        &self,
        worker: WorkerId,
        call: CallId,
        handles: &[Handle],
    ) -> Result<CallKey, Misuse> {
        self.check_holds(worker, handles)?;
        let key = (worker.index, call);
        let is_open = self.puts.is_open(key)
            || self.copies.is_open(key)
            || self.mail.is_open(key)
            || self.wraps.contains_key(&key)
            || self.ticket_calls.is_open(key);
        if is_open { Err(Misuse) } else { Ok(key) }
    }
}
