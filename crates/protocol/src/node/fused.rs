//! The fused put and send: what joins a put's end to the messages that wait for it.

use smallvec::smallvec;

use super::Node;
use crate::{
    CallId, Content, Event, Flaw, Handle, Holder, Misuse, NodeId, Outcome, Reason, Unsaved,
    ValueId, WorkerId, context::CallKey, listing::holder::HoldKind,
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
        self.pledges.awaited_of(worker).next().is_some()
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

    /// Whether this is a flush that may wait for a put, which has a time limit of its own.
    pub fn is_flush_behind_a_put(&self, worker: WorkerId, call: CallId) -> bool {
        self.mail.is_open((worker.index, call))
            && self.pledges.awaited_of(worker.index).next().is_some()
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

    /// For a handle with no value. A pledge goes as it is only while its put is open.
    #[cold]
    pub(super) fn send_pledge(&mut self, sender: u32, to: WorkerId, handle: &mut Handle) {
        let Some(key) = handle.value.pledged_put().map(|put| (sender, put)) else { return };
        if let Some(value) =
            self.puts.first_attempt(key).filter(|_| self.cx.has(Flaw::SendBeforeSaved))
        {
            handle.value = value;
        } else if let Some(outcome) = self.pledges.send(key, to) {
            *handle = handle.settled_as(outcome);
        }
    }

    /// Ends the puts that were only for these workers, if their own have gone too.
    pub(super) fn forget_receivers(&mut self, has_gone: impl Fn(WorkerId) -> bool) {
        for key @ (sender, call) in self.pledges.forget_receivers(has_gone) {
            if !self.mail.has_worker(sender) && self.puts.is_open(key) {
                self.puts.abandon(&mut self.cx, key);
                let (worker, result) = (self.cx.worker(sender), Err(Reason::Abandoned));
                self.cx.emit(Event::Done { worker, call, result });
            }
        }
    }

    /// A put with an open pledge has ended.
    pub(super) fn on_pledged_put(&mut self, key: CallKey, result: Result<Outcome, Reason>) {
        let (has_worker, holder) = (self.mail.has_worker(key.0), Holder::Worker(key.0));
        match result {
            Ok(Outcome::Handle(saved)) => {
                self.settle(key, saved);
                if !has_worker {
                    // The put has listed its worker. A hold that came and went unsaid would leave that.
                    let me = self.id();
                    self.holdings.flush_everything(&mut self.cx, me);
                    self.release(saved, holder, HoldKind::Handle);
                }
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

    /// For a worker that is about to go.
    pub(super) fn leave_pledges(&mut self, sender: u32, to_come: &[CallId]) {
        for key in Vec::from_iter(self.pledges.held_by(sender)) {
            self.pledges.set_held(&mut self.cx, key, |_| 0);
        }
        let idle = self.pledges.awaited_of(sender).filter(|key| !to_come.contains(&key.1));
        Vec::from_iter(idle).into_iter().for_each(|key| self.void_if_idle(key));
    }

    fn void(&mut self, key: CallKey, cause: Unsaved) {
        let value = self.puts.name_void(cause);
        self.settle(key, Handle { value, size: 0, is_body: false });
    }

    fn settle(&mut self, key: CallKey, outcome: Handle) {
        if self.pledges.is_held(key) {
            self.acquire(outcome, Holder::Worker(key.0), HoldKind::Transit);
        }
        for to in self.pledges.settle(key, outcome) {
            self.post(key.0, to, smallvec![outcome], Content::Outcome(key.1));
        }
    }
}
