//! What workers ask for, and their going.

use moorings_ipc::{Request, frame};
use moorings_protocol::{Body, Misuse, RUN, WorkerId};
use smallvec::SmallVec;

use super::{Dispatcher, steps::Step};
use crate::{pacing::Share, workers::session::Staged};

/// Once so many calls have begun, their messages should leave. Otherwise all the workers move as one
/// convoy, and this node, its peers and the workers take turns to stand idle.
const MOST_CALLS_OF_A_TURN: usize = 32;

impl Dispatcher {
    pub(super) fn on_worker_socket(&mut self, worker: WorkerId) {
        if self.workers.has_hung_up(worker) {
            self.see_off(worker);
            self.workers.detach(worker);
        }
    }

    pub(super) fn expel(&mut self, worker: WorkerId, why: &str) {
        // This comes first, so that nothing which the worker believes it sent is left unread.
        let was_member = self.workers.is_member(worker);
        self.workers.cut_off(worker, why);
        self.see_off(worker);
        if was_member {
            self.workers.keep_only_arrays(worker);
            self.workers.mark_mail_later(worker);
        }
    }

    /// What it sent before it went still counts.
    fn see_off(&mut self, worker: WorkerId) {
        self.serve(worker);
        self.step(Step::RemoveWorker(worker));
    }

    /// Takes all that they have asked so far.
    pub(super) fn serve_workers(&mut self) {
        self.ready.clear();
        self.ready.extend(self.workers.with_work());
        while self.serve_next() {}
    }

    /// Those that this turn has no time for come first in the next.
    pub(super) fn serve_some_workers(&mut self) {
        if self.ready.is_empty() {
            self.ready.extend(self.workers.with_work());
        }
        if self.ready.is_empty() {
            // To touch the node would keep it from resting.
            self.workers.waker.is_loop_behind = false;
            return;
        }
        let most_open = self.calls.count() + MOST_CALLS_OF_A_TURN;
        self.host.node_mut().into_iter().for_each(|node| node.set_puts_together(true));
        Share::spend(|| self.serve_next() && self.calls.count() < most_open);
        self.host.node_mut().into_iter().for_each(|node| node.set_puts_together(false));
        self.workers.waker.is_loop_behind = !self.ready.is_empty();
    }

    fn serve_next(&mut self) -> bool {
        self.ready.pop_front().map(|worker| self.serve(worker)).is_some()
    }

    fn serve(&mut self, worker: WorkerId) {
        let Some(requests) = self.workers.take_requests(worker) else { return };
        match requests.and_then(|mut read| self.on_requests(worker, &mut read).map(|()| read)) {
            Ok(requests) => self.workers.hand_back(worker, requests),
            Err(Misuse) => self.expel(worker, "wrote garbage"),
        }
    }

    fn on_requests(&mut self, worker: WorkerId, read: &mut frame::Reader) -> Result<(), Misuse> {
        let (mut requests, mut run) = (read.take_each::<Request>(), SmallVec::<[_; RUN]>::new());
        loop {
            run.extend(requests.by_ref().take(RUN));
            if run.is_empty() {
                return Ok(());
            }
            let values = run.iter().flatten().filter_map(|request| Some(request.handle()?.value));
            self.host.node().inspect(|node| node.expect(values));
            for request in run.drain(..) {
                let request = request.map_err(|_| Misuse)?;
                self.try_step(Step::Request { worker, request }).map_err(|_| Misuse)?;
            }
        }
    }

    pub(super) fn on_request(&mut self, worker: WorkerId, request: Request) -> Result<(), Misuse> {
        if let Request::Send { to, handles, staged_as: None, .. } = &request {
            self.push_with_message(handles, to.node);
        }
        match (request, self.host.node_mut()) {
            (Request::Unpin(pin), _) => self.workers.unpin(worker, pin),
            (Request::Fork(pins), _) => self.workers.keep_for_child(worker, &pins),
            (Request::NextMark, _) => self.workers.advance_mark(worker)?,
            (_, None) => {}
            _ if !self.workers.is_member(worker) => {}
            (Request::Send { to, handles, body, staged_as: None }, Some(node)) => {
                self.workers.tally.handoffs += handles.len() as u64;
                node.send(worker, to, handles, Body::from(body))?;
            }
            (Request::Send { to, handles, body, staged_as: Some(id) }, _) => {
                self.workers.staged(worker)?.insert(id, Staged { to, handles, body: body.into() });
            }
            (Request::Release { staged, is_sent }, _) => {
                let Staged { to, handles, body } =
                    self.workers.staged(worker)?.remove(&staged).ok_or(Misuse)?;
                if is_sent {
                    let send = Request::Send { to, handles, body: &body, staged_as: None };
                    self.on_request(worker, send)?;
                }
            }
            (Request::Written { pin, bytes, sum }, _) => {
                self.workers.note_written(worker, pin, bytes, sum)?
            }
            (Request::AllowInClear(pin), _) => self.workers.allow_in_clear(worker, pin)?,
            (Request::Drop(handle), Some(node)) => node.drop_handle(worker, handle)?,
            (Request::Duplicate(handle), Some(node)) => node.duplicate(worker, handle)?,
            (Request::Defer(sender, is_deferred), Some(node)) => {
                node.defer(worker, sender, is_deferred)
            }
            (Request::Follow(sender), Some(node)) => {
                node.follow(worker, sender, self.names.watches.has_left(sender, node))
            }
            (Request::Call(id, call), _) => self.call_handler().on_call((worker, id), call)?,
            (Request::FetchParts(parts), _) => self.call_handler().on_parts(worker, parts)?,
            (Request::CancelShare(ticket), Some(node)) => node.cancel_share(worker, ticket),
            (Request::Pledge(put), Some(node)) => node.pledge(worker, put)?,
            (Request::Fetched(handle), Some(node)) => node.note_fetched(handle),
            (Request::MovedBodies(bytes), _) => self.workers.note_moved_bodies(worker, bytes)?,
            (Request::HoldMailbox(is_held), _) => self.workers.hold_mailbox(worker, is_held)?,
            (Request::Overslept, _) => self.workers.look_at_once(),
            (Request::Abandon(id), _) => self.call_handler().abandon((worker, id)),
        }
        Ok(())
    }

    pub(super) fn write_to_workers(&mut self) {
        self.fill_rings();
        self.workers.waker.wake_all();
    }

    /// Wakes nobody.
    pub(super) fn fill_rings(&mut self) {
        while let Some((worker, is_full)) = self.workers.write() {
            self.step(Step::MailboxFull(worker, is_full));
        }
    }
}
