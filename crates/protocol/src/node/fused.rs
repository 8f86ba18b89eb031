//! The fused put and send: what joins a put's end to the messages that wait for it.

use super::Node;
use crate::{
    CallId, Content, Event, Flaw, Handle, Handles, Holder, Message, Misuse, NodeId, Outcome,
    Parcel, Reason, Unsaved, ValueId, WorkerId, context::CallKey, holder::HoldKind,
    mail::pledges::Route,
};

impl Node {
    /// Gives the worker one [pledge](crate::ValueId::pledge) for the put that it is about to make as
    /// `call`. It can send, duplicate and drop that.
    ///
    /// A put that ends with [`Reason::NoBackup`] may be made again, so its pledge stays open until
    /// the call is [abandoned](Self::abandon).
    pub fn pledge(&mut self, worker: WorkerId, call: CallId) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[])?;
        self.pledges.make(key).then_some(()).ok_or(Misuse)
    }

    /// Whether a message waits for this put. It then outlasts its worker, and still ends with
    /// [`Event::Done`].
    pub fn is_put_awaited(&self, worker: WorkerId, call: CallId) -> bool {
        worker.node == self.id() && self.pledges.is_awaited((worker.index, call))
    }

    /// Whether the driver must keep this worker's new puts waiting, because one that it has sent lacks
    /// room on a backup. They would take that room as it came free, and keep it behind that message.
    pub fn holds_back_puts_of(&self, worker: WorkerId) -> bool {
        self.puts.has_some_aside(worker.index) || self.has_refused_pledge(worker.index)
    }

    fn has_refused_pledge(&self, worker: u32) -> bool {
        self.pledges.receivers_of(worker).next().is_some()
            && self.puts.lacking_room(worker).any(|key| self.pledges.is_awaited(key))
    }

    /// The puts that began while the refusal was on its way are held back like the rest.
    pub(super) fn on_refusal(&mut self, backup: NodeId, value: ValueId) {
        if let Some(key) = self.puts.put_of(value).filter(|key| self.pledges.is_awaited(*key)) {
            self.puts.stand_aside_for(&mut self.cx, key);
        }
        self.puts.on_no_room(&mut self.cx, backup, value);
    }

    /// One of its calls has ended.
    #[inline]
    pub(super) fn resume_puts_of(&mut self, worker: u32) {
        if self.puts.has_some_aside(worker) && !self.has_refused_pledge(worker) {
            self.puts.resume_some(&mut self.cx, worker);
        }
    }

    /// Whether this is a flush that waits for a put, which has a time limit of its own.
    pub fn is_flush_behind_a_put(&self, worker: WorkerId, call: CallId) -> bool {
        self.pledges.has_probe((worker.index, call))
    }

    /// The driver has given up a put that was waiting for room on this host.
    pub fn give_up_on_room(&mut self, worker: WorkerId, call: CallId) {
        let key = (worker.index, call);
        if worker.node == self.id() && self.pledges.is_open(key) && !self.puts.is_open(key) {
            self.void(key, Unsaved::NoRoom);
            self.route_signals();
        }
    }

    /// For a handle with no value. Anybody may have one that is void.
    #[cold]
    pub(super) fn check_valueless(&self, worker: WorkerId, handle: Handle) -> Result<(), Misuse> {
        let is_held = |put| self.pledges.is_held((worker.index, put));
        let is_right = !handle.is_body && handle.value.pledged_put().is_none_or(is_held);
        (self.has_worker(worker) && is_right).then_some(()).ok_or(Misuse)
    }

    /// Duplicates or drops such a handle.
    pub(super) fn count_valueless(
        &mut self,
        worker: WorkerId,
        handle: Handle,
        count: impl FnOnce(u64) -> u64,
    ) -> Result<(), Misuse> {
        self.check_valueless(worker, handle)?;
        if let Some(put) = handle.value.pledged_put() {
            self.pledges.set_held(&mut self.cx, (worker.index, put), count);
            self.route_signals();
        }
        Ok(())
    }

    /// For a parcel that has a pledge, or is behind one that does.
    pub(super) fn post_in_turn(&mut self, route: Route, handles: Handles, content: Content) {
        let (sender, receiver) = (route.0, route.1.index);
        for &handle in &handles {
            self.acquire(handle, Holder::Worker(sender), HoldKind::Transit);
        }
        let holds_values = handles.iter().any(|handle| handle.has_value());
        self.pledges.enqueue(route, Parcel { sender, receiver, handles, content });
        self.post_ready(route);
        if holds_values {
            self.pledges.ask_after_receiver(&mut self.cx, route);
        }
    }

    /// Returns what waits to go to workers that have gone, and ends the puts that were only for them.
    pub(super) fn give_up_routes(&mut self, has_gone: impl Fn(WorkerId) -> bool) {
        for route @ (sender, to) in self.pledges.routes_to(has_gone) {
            let (cx, puts) = (&mut self.cx, self.pledges.keys_of(sender));
            while let Some(parcel) =
                self.pledges.take_ready(cx, route, |key| Some(ValueId::pledge(key.1)))
            {
                match parcel.content {
                    Content::Probe(call) => self.mail.on_receipt(cx, (sender, call), to.node),
                    _ => self.mail.on_bounced(cx, sender, to),
                }
            }
            for key in puts.into_iter().filter(|_| !self.mail.has_worker(sender)) {
                if self.puts.is_open(key) && !self.pledges.is_awaited(key) {
                    self.puts.abandon(cx, key);
                    let result = Err(Reason::Abandoned);
                    cx.emit(Event::Done { worker: cx.worker(sender), call: key.1, result });
                }
            }
            self.post_ready(route);
        }
    }

    /// A put with an open pledge has ended.
    pub(super) fn on_pledged_put(&mut self, key: CallKey, result: Result<Outcome, Reason>) {
        let (has_worker, holder) = (self.mail.has_worker(key.0), Holder::Worker(key.0));
        match result {
            Ok(Outcome::Handle(saved)) => {
                self.acquire(saved, holder, HoldKind::Transit);
                if !has_worker {
                    // The put has listed its worker. A hold that came and went unsaid would leave that.
                    let me = self.id();
                    self.holdings.flush_everything(&mut self.cx, me);
                    self.release(saved, holder, HoldKind::Handle);
                }
                self.settle(key, saved);
            }
            Err(Reason::NoBackup) => {}
            Err(Reason::BackupFull) => self.void(key, Unsaved::BackupFull),
            Err(Reason::Draining) => self.void(key, Unsaved::Draining),
            _ => self.void(key, Unsaved::Overdue),
        }
        self.cx.emit(Event::Done { worker: self.cx.worker(key.0), call: key.1, result });
    }

    /// Its put found no backup, and will not be made again.
    pub(super) fn void_if_idle(&mut self, key: CallKey) {
        if self.pledges.is_open(key) && !self.puts.is_open(key) {
            self.void(key, Unsaved::NoBackup);
        }
    }

    /// For a worker that is about to go. Its receivers must hear what it owes them before they hear that.
    pub(super) fn leave_pledges(&mut self, sender: u32, to_come: &[CallId]) {
        for key in self.pledges.keys_of(sender) {
            if !to_come.contains(&key.1) {
                self.void_if_idle(key);
            }
            self.pledges.set_held(&mut self.cx, key, |_| 0);
        }
        for to in Vec::from_iter(self.pledges.receivers_of(sender)) {
            self.pledges.ask_after_receiver(&mut self.cx, (sender, to));
            self.cx.tell(to.node, Message::Owes { sender, receiver: to.index, owes: true });
        }
    }

    fn void(&mut self, key: CallKey, cause: Unsaved) {
        let value = self.puts.name_void(cause);
        self.settle(key, Handle { value, size: 0, is_body: false });
    }

    fn settle(&mut self, key: CallKey, outcome: Handle) {
        self.pledges.settle(key, outcome).into_iter().for_each(|route| self.post_ready(route));
    }

    fn post_ready(&mut self, route @ (sender, to): Route) {
        let is_hasty = self.cx.has(Flaw::SendBeforeSaved);
        while let Some(parcel) = (self.pledges).take_ready(&mut self.cx, route, |key| {
            self.puts.first_attempt(key).filter(|_| is_hasty)
        }) {
            match self.cx.is_member(to.node) {
                true => self.post_now(sender, to, parcel.handles, parcel.content),
                false => self.mail.on_bounced(&mut self.cx, sender, to),
            }
        }
        self.mail.set_backed_up(&mut self.cx, route, self.pledges.is_full(route));
        if !self.mail.has_worker(sender) && !self.pledges.has_queue(route) {
            self.cx.tell(to.node, Message::Owes { sender, receiver: to.index, owes: false });
        }
    }
}
