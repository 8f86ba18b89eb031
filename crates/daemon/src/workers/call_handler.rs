//! Answers workers' calls: each exactly once, and none that can be stopped waits for ever.

use std::sync::Arc;

use moorings_ipc::{Call, Failure, LONG_BODY_SITE, Notice, Outcome};
use moorings_protocol::{
    self as protocol, Handle, Host, Misuse, NodeId, Reason, Slab, Time, ValueId, View, WorkerId,
    calls::{fetch::Fetch, progress::Word},
};

use crate::{
    failures,
    store::copies::Copies,
    workers::{
        Workers,
        calls::{CallKey, Calls, Waiting},
        names::Names,
        put_calls::Bytes,
        session::PinUse,
    },
};

/// All that a call can need, borrowed for one step. The lender then acts on the protocol's events.
pub struct CallHandler<'a> {
    pub host: &'a mut Host,
    pub calls: &'a mut Calls,
    pub workers: &'a mut Workers,
    pub copies: &'a mut Copies,
    pub names: &'a mut Names,
    pub view: Option<&'a View>,
    pub now: Time,
}

impl CallHandler<'_> {
    pub fn on_call(&mut self, key @ (worker, id): CallKey, call: Call) -> Result<(), Misuse> {
        let node = self.host.node_mut().filter(|_| !self.calls.is_open(key)).ok_or(Misuse)?;
        let waiting = match call {
            Call::Resolve(address) => {
                self.find_worker(key, address, true);
                return Ok(());
            }
            Call::Holder(address) => {
                self.find_worker(key, address, false);
                return Ok(());
            }
            Call::Stream(call) => return self.on_stream_call(key, *call),
            Call::Published(call) => return self.on_published_call(key, call),
            Call::Allocate { .. }
            | Call::AllocateBody { .. }
            | Call::Create { .. }
            | Call::AllocateAndPut { .. }
            | Call::PutBytes { .. } => return self.ask_for_room(key, call),
            Call::CreateWarm { len } => {
                let blob = self.copies.admission.warm_room(len).map(|room| Arc::new(room.lend()));
                let pin = blob.and_then(|blob| self.workers.pin(worker, blob, PinUse::Array));
                self.answer(key, Ok(pin.map_or(Outcome::Nothing, Outcome::Pinned)));
                return Ok(());
            }
            Call::Put { pin, site, to } => return self.put_pinned(key, pin, &site, to, false),
            Call::Resave(handle) => return self.resave(key, handle, self.now),
            Call::Wrap { pin, to } => {
                let blob = self.workers.blob_to_save(worker, pin).ok_or(Misuse)?;
                node.wrap(worker, id, blob.len(), to)?;
                Waiting::Body { blob, is_told: false }
            }
            Call::Fetch { handle, slab } => {
                let is_spilled = self.copies.is_only_on_disk(handle.value);
                let part = slab.or_else(|| is_spilled.then(|| Slab::range(0..handle.size)));
                Waiting::Fetch(Fetch::begin(node, key, handle, part, self.now)?, Default::default())
            }
            Call::Keepers { value, size } => {
                let view = node.view();
                let mut keepers = Vec::from_iter(view.keepers_of(value, size));
                keepers.retain(|keeper| view.members.contains_key(keeper));
                keepers.sort_by_key(|&keeper| Some(keeper) != view.owner_of(value));
                self.answer(key, Ok(Outcome::Nodes(keepers)));
                return Ok(());
            }
            Call::IsHeldBack(sender) => {
                let is_so = node.holds_back_mail(worker, sender);
                self.answer(key, Ok(Outcome::IsHeldBack(is_so)));
                return Ok(());
            }
            Call::Flush(receivers) => {
                node.flush_mail(worker, id, &receivers)?;
                Waiting::Peers(None)
            }
            Call::MakeTicket { ref ticket, required, ttl } => {
                node.make_ticket(worker, id, ticket.clone(), required, ttl)?;
                self.workers.tally.handoffs += ticket.handles.len() as u64;
                Waiting::Peers(Some(call))
            }
            Call::Load { ref ticket, required } => {
                node.load(worker, id, ticket.clone(), required)?;
                Waiting::Peers(Some(call))
            }
            Call::Cancel(ref ticket) => {
                node.cancel(worker, id, ticket.clone())?;
                Waiting::Peers(Some(call))
            }
            Call::Secure(hosts) => {
                self.host.secure_mail(worker, id, &hosts);
                Waiting::Mail
            }
            Call::Leave(hosts) => {
                self.remove_worker(worker);
                self.host.secure_mail(worker, id, &hosts);
                Waiting::Mail
            }
        };
        self.wait(key, waiting);
        self.advance(key);
        Ok(())
    }

    pub fn on_parts(
        &mut self,
        worker: WorkerId,
        parts: Vec<(protocol::CallId, Handle, Slab)>,
    ) -> Result<(), Misuse> {
        self.copies.parts = Some(Default::default());
        let begun = parts.into_iter().try_for_each(|(id, handle, slab)| {
            self.on_call((worker, id), Call::Fetch { handle, slab: Some(slab) })
        });
        self.copies.parts = None;
        begun
    }

    /// Takes a call as far as it can go, if it waits on this node rather than on the protocol.
    pub fn advance(&mut self, key: CallKey) {
        let view = self.view_revision();
        if self.calls.puts.is_open(key) {
            return self.advance_put(key);
        }
        // A flush's time does not run while it waits for a put.
        if let Some(Waiting::Peers(None)) = self.calls.waiting(key)
            && self.host.node().is_some_and(|node| node.is_flush_behind_a_put(key.0, key.1))
        {
            self.wait(key, Waiting::Peers(None));
        }
        match self.calls.waiting(key) {
            Some(Waiting::Fetch(..)) => self.advance_fetch(key),
            // Nor does a body's, while it waits for its receiver.
            Some(Waiting::Body { blob, is_told })
                if self.host.node().is_some_and(|node| node.is_body_in_line(key.0, key.1)) =>
            {
                if !*is_told {
                    self.workers.notify(key.0, &Notice::InLine(key.1));
                }
                let waiting = Waiting::Body { blob: blob.clone(), is_told: true };
                self.wait(key, waiting);
            }
            Some(Waiting::View { after, .. } | Waiting::Backup { after, .. }) if *after < view => {
                self.call_again(key)
            }
            Some(&mut Waiting::Joiner { node, .. })
                if self.view.is_some_and(|view| view.knows_node(node)) =>
            {
                self.call_again(key)
            }
            _ => self.consult_table(key),
        }
    }

    /// For the chores. Tells the protocol whose bytes have moved.
    pub fn review_progress(&mut self) {
        Vec::from_iter(self.copies.take_advances()).into_iter().for_each(|it| self.note_pull(it));
        self.calls.progress.review(self.host, self.now);
    }

    pub fn note_pull(&mut self, value: ValueId) {
        if let Some(node) = self.host.node_mut() {
            self.calls.progress.note_pull(value, node, &self.copies.admission, self.now);
        }
    }

    pub fn on_progress(&mut self, from: NodeId, word: Word) {
        let (Some(node), admission) = (self.host.node_mut(), &mut self.copies.admission) else {
            return;
        };
        for call in self.calls.progress.on_word(from, word, node, admission, self.now) {
            self.calls.note_advance(call, self.now);
        }
    }

    pub fn abandon(&mut self, key @ (worker, id): CallKey) {
        let failure = match self.calls.waiting(key) {
            None => {
                self.abandon_stream_call(key);
                return self.abandon_put(key);
            }
            Some(Waiting::Change { name, change }) => {
                failures::not_changed(name, self.names.publications.abandon(self.host, *change))
            }
            Some(Waiting::Mail) => {
                self.host.abandon_securing(worker, id);
                failures::explain(Reason::Abandoned, &Waiting::Mail)
            }
            Some(Waiting::Fetch(fetch, _)) if fetch.own_part().is_some() => {
                return self.on_failed(key, Reason::Abandoned);
            }
            Some(Waiting::Body { .. } | Waiting::Fetch(..) | Waiting::Peers(_)) => {
                if let Some(node) = self.host.node_mut() {
                    node.abandon(worker, id);
                }
                return;
            }
            Some(waiting) => failures::explain(Reason::Abandoned, waiting),
        };
        self.answer(key, Err(failure));
    }

    /// A call that has begun to hand over or end a ticket outlasts being abandoned.
    pub fn warn_if_unstoppable(&mut self, key @ (worker, id): CallKey) {
        if let Some(Waiting::Peers(call)) = self.calls.waiting(key) {
            let waiting = Waiting::Peers(call.take());
            self.wait(key, waiting);
            self.workers.notify(worker, &Notice::Overdue(id));
        }
    }

    /// Ends the worker's membership, and leaves its session.
    pub fn remove_worker(&mut self, worker: WorkerId) {
        if self.workers.end_membership(worker) {
            for (id, waiting) in self.calls.close_all_of(worker) {
                if let Waiting::Change { change, .. } = waiting {
                    self.names.publications.abandon(self.host, change);
                } else if let Waiting::Mail = waiting {
                    self.host.abandon_securing(worker, id);
                }
            }
            let puts_to_come = self.calls.puts.remove_worker(worker, self.host.node());
            self.names.release(worker, self.host);
            if let Some(node) = self.host.node_mut() {
                node.dismiss_worker_before(worker, &puts_to_come);
            }
        }
    }

    pub fn on_adopt(&mut self, key: CallKey, value: ValueId) {
        let (blob, site) = if let Some((_, Bytes { blob, site })) = self.calls.puts.saving(key) {
            (blob.clone(), site.clone())
        } else if let Some(Waiting::Body { blob, .. }) = self.calls.waiting(key) {
            (blob.clone(), LONG_BODY_SITE.into())
        } else {
            return;
        };
        let written = self.workers.progress_with(key.0, &blob);
        self.copies.adopt(value, blob, written, site, self.now);
    }

    pub fn on_done(&mut self, key: CallKey, result: Result<protocol::Outcome, Reason>) {
        if self.calls.puts.is_open(key) {
            return self.on_put_done(key, result);
        }
        match result {
            Ok(protocol::Outcome::Nothing) => self.answer(key, Ok(Outcome::Nothing)),
            Ok(protocol::Outcome::Handle(body)) => {
                self.calls.note_advance(key, self.now);
                self.answer(key, Ok(Outcome::Handle(body)));
            }
            Ok(protocol::Outcome::Fetched(value)) => self.on_fetched(key, value),
            Err(reason) => self.on_failed(key, reason),
        }
    }

    pub fn wait(&mut self, key: CallKey, waiting: Waiting) {
        self.calls.wait(key, waiting, self.now);
    }

    fn wait_for_view(&mut self, key: CallKey, waiting: Waiting) {
        let began = self.calls.began_across_views(key).copied();
        self.wait(key, waiting);
        self.keep_deadline(key, began);
        self.host.catch_up();
    }

    fn keep_deadline(&mut self, key: CallKey, first_began: Option<Time>) {
        if let Some((began, first)) = self.calls.began_across_views(key).zip(first_began) {
            *began = first;
        }
    }

    fn call_again(&mut self, key: CallKey) {
        let began = self.calls.began_across_views(key).copied();
        if let Some(
            Waiting::View { call, .. }
            | Waiting::Joiner { call, .. }
            | Waiting::Backup { call, .. },
        ) = self.calls.close(key)
            && self.on_call(key, call).is_err()
        {
            self.answer(key, Err(failures::dropped_meanwhile()));
        }
        self.keep_deadline(key, began);
    }

    pub fn answer(&mut self, key @ (worker, id): CallKey, answer: Result<Outcome, Failure>) {
        if let (Some(Waiting::Fetch(fetch, _)), Some(node)) =
            (self.calls.close(key), self.host.node_mut())
        {
            fetch.end(node, worker);
        }
        self.workers.notify(worker, &Notice::Done(id, answer));
    }

    /// For a fetch of a value whose group has no member left but some that are too small for it.
    fn why_none_has(&mut self, key: CallKey) -> Option<Reason> {
        let (handle, view) = (self.calls.fetch(key)?.0.handle, self.host.node()?.view());
        view.owner_of(handle.value)?;
        match view
            .keepers_of(handle.value, handle.size)
            .map(|keeper| view.members.contains_key(&keeper))
            .max()
        {
            None => Some(Reason::ValueLost),
            Some(false) => Some(Reason::Down),
            Some(true) => None,
        }
    }

    fn on_failed(&mut self, key: CallKey, mut reason: Reason) {
        if reason == Reason::Abandoned {
            reason = self.why_none_has(key).unwrap_or(reason);
        }
        let lacked_room = self.calls.fetch(key).and_then(|(fetch, ..)| fetch.lacked_room());
        if let (Reason::Abandoned, Some(len)) = (reason, lacked_room) {
            return self.answer(key, Err(self.store_full(len)));
        }
        let view = self.view_revision();
        let Some(waiting) = self.calls.waiting(key) else { return };
        let retry = match (reason, &mut *waiting) {
            (Reason::Down, Waiting::Body { .. }) => return self.answer(key, Ok(Outcome::Nothing)),
            (Reason::Behind, Waiting::Peers(call)) => {
                call.take().map(|call| Waiting::View { after: view, call })
            }
            // Its opener has gone, but a backup may be about to have it recorded.
            (Reason::Down, Waiting::Peers(call)) if awaits_record(self.view, call) => {
                call.take().map(|call| Waiting::View { after: view, call })
            }
            (Reason::NoBackup, Waiting::Peers(call)) => {
                call.take().map(|call| Waiting::Backup { after: view, call })
            }
            _ => None,
        };
        if let Some(waiting) = retry {
            return self.wait_for_view(key, waiting);
        }
        let failure = failures::explain(reason, waiting);
        self.answer(key, Err(self.allow_for_doubt(reason, failure)));
    }

    pub(super) fn store_full(&self, len: u64) -> Failure {
        failures::store_full(len, self.host, self.copies, self.workers)
    }

    fn view_revision(&self) -> u64 {
        self.view.map_or(0, |view| view.revision())
    }
}

fn awaits_record(view: Option<&View>, call: &Option<Call>) -> bool {
    let (Some(view), Some(Call::Load { ticket, .. } | Call::Cancel(ticket))) = (view, call) else {
        return false;
    };
    ticket.handles.iter().any(|handle| !view.knows_group(handle.value.group()))
}
