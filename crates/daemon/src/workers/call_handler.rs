//! Answers workers' calls: each exactly once, and none that can be stopped waits for ever.

use std::{ops::Range, sync::Arc, time::Duration};

use moorings_ipc::{
    Call, Failure, LEAST_COLD_DRAFT_BYTES, LONG_BODY_SITE, MAX_INLINE_BODY, Notice, Outcome, Pin,
};
use moorings_protocol::{
    self as protocol, Handle, Host, Misuse, Reason, Slab, Time, ValueId, View, WorkerId,
    admission::{PutKind, PutRequest, State},
};
use moorings_shm::Blob;

use crate::{
    failures, peers,
    store::copies::Copies,
    workers::{
        Workers,
        calls::{CallKey, Calls, GivingWay, NextPut, ROOM_WAIT, UseOfRoom, Waiting},
        names::Names,
        session::PinUse,
    },
};

/// A new call for room first has the older ones tried, until this many have been refused.
const MOST_REFUSALS: usize = 32;

const RESPITE: Duration = Duration::from_secs(2);

/// Of two hosts whose puts wait for each other's room, the one that joined later gives way. The other
/// does if that has not helped, since a put may be unable to.
const GIVE_WAY_AFTER: Duration = Duration::from_millis(100);
const GIVE_WAY_ANYHOW_AFTER: Duration = Duration::from_secs(2);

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
        if matches!(
            call,
            Call::Allocate { .. }
                | Call::AllocateBody { .. }
                | Call::Create { .. }
                | Call::AllocateAndPut { .. }
                | Call::PutBytes { .. }
        ) {
            // Room may have come free this very moment, and those that wait have first choice.
            // That can begin a put, so only afterwards is it known whether this call's id is free.
            self.serve_line_for_room();
        }
        let node = self.host.node_mut().filter(|_| !self.calls.is_open(key)).ok_or(Misuse)?;
        let view = node.view().revision();
        let kind = match call {
            Call::AllocateBody { .. } => PutKind::Body,
            Call::Create { len } if len >= LEAST_COLD_DRAFT_BYTES => PutKind::Draft,
            _ => PutKind::Value,
        };
        let room = |len, purpose, then| Waiting::Room { len, since: self.now, then, purpose, kind };
        let (for_put, room_by) =
            (PinUse::Put { waited_for_room: Duration::ZERO }, self.now + ROOM_WAIT);
        let waiting = match call {
            Call::Resolve(address) => {
                self.find_worker(key, address, true);
                return Ok(());
            }
            Call::Holder(address) => {
                self.find_worker(key, address, false);
                return Ok(());
            }
            Call::Published(call) => return self.on_published_call(key, call),
            Call::Allocate { len } => room(len, for_put, UseOfRoom::Lend),
            Call::AllocateBody { len, to } => {
                if let Some(receiver) = node.view().members.get(&to).map(|it| &it.profile)
                    && len > receiver.store_bytes
                {
                    let failure = failures::too_long_for(receiver, len);
                    self.answer(key, Err(failure));
                    return Ok(());
                }
                room(len, for_put, UseOfRoom::Lend)
            }
            Call::Create { len } => room(len, PinUse::Array, UseOfRoom::Lend),
            Call::CreateWarm { len } => {
                let blob = self.copies.admission.warm_room(len).map(|room| Arc::new(room.lend()));
                let pin = blob.and_then(|blob| self.workers.pin(worker, blob, PinUse::Array));
                self.answer(key, Ok(pin.map_or(Outcome::Nothing, Outcome::Pinned)));
                return Ok(());
            }
            Call::AllocateAndPut { len, put, site, to, tried_for } => {
                let next = NextPut { id: put, site, to, can_give_way: tried_for.is_some() };
                let since = self.now.saturating_sub(tried_for.unwrap_or_default().min(ROOM_WAIT));
                Waiting::Room {
                    len,
                    since,
                    then: UseOfRoom::LendAndPut(next),
                    purpose: for_put,
                    kind,
                }
            }
            Call::PutBytes { ref bytes, .. } if bytes.len() > MAX_INLINE_BODY => {
                return Err(Misuse);
            }
            Call::PutBytes { ref bytes, .. } => {
                room(bytes.len() as u64, for_put, UseOfRoom::Fill(call))
            }
            Call::Put { pin, ref site, ref to } => {
                let blob = self.workers.blob_to_save(worker, pin).ok_or(Misuse)?;
                node.put_to(worker, id, blob.len(), to)?;
                let room_by = room_by.saturating_sub(self.workers.waited_for_room(worker, pin));
                Waiting::Saving {
                    blob,
                    site: site.as_str().into(),
                    room_by,
                    retry: Some((view, call)),
                    giving_way: GivingWay::Never,
                }
            }
            Call::Wrap { pin, to } => {
                let blob = self.workers.blob_to_save(worker, pin).ok_or(Misuse)?;
                node.wrap(worker, id, blob.len(), to)?;
                Waiting::Body(blob)
            }
            Call::Resave(handle) if node.has_keepers(handle) => {
                node.duplicate(worker, handle)?;
                self.answer(key, Ok(Outcome::Handle(handle)));
                return Ok(());
            }
            Call::Resave(handle) if !node.can_fetch_alone(handle) => {
                node.call_lost(worker, handle)?;
                self.answer(key, Err(failures::explain(Reason::ValueLost, &Waiting::Peers(None))));
                return Ok(());
            }
            Call::Resave(handle) if self.copies.is_only_on_disk(handle.value) => {
                self.answer(key, Err(failures::last_copy_spilled()));
                return Ok(());
            }
            Call::Resave(handle) => {
                let blob = self.copies.blob(handle.value).ok_or(Misuse)?;
                node.resave(worker, id, handle)?;
                let site = format!("{}-{}, put again", node.view().cluster, handle.value).into();
                Waiting::Saving {
                    blob,
                    site,
                    room_by,
                    retry: Some((view, call)),
                    giving_way: GivingWay::Never,
                }
            }
            Call::Fetch { handle, .. } if !handle.has_value() => return Err(Misuse),
            Call::Fetch { handle, slab: None } if self.copies.is_only_on_disk(handle.value) => {
                node.duplicate(worker, handle)?;
                Waiting::part(handle, Slab::range(0..handle.size))
            }
            Call::Fetch { handle, slab: None } => {
                node.fetch(worker, id, handle)?;
                Waiting::Fetching { handle, part: None }
            }
            Call::Fetch { handle, slab: Some(part) } => {
                if part.span().end > handle.size {
                    return Err(Misuse);
                }
                node.duplicate(worker, handle)?;
                Waiting::part(handle, part)
            }
            Call::Keepers(value) => {
                let view = node.view();
                let keepers = view.group_of(value).into_iter().flat_map(|group| &group.keepers);
                let mut keepers = Vec::from_iter(keepers.copied());
                keepers.retain(|keeper| view.members.contains_key(keeper));
                keepers.sort_by_key(|&keeper| Some(keeper) != view.owner_of(value));
                self.answer(key, Ok(Outcome::Nodes(keepers)));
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
        // A put's time is for the cluster to save it in, and does not run while its worker has yet to write.
        if let Some(Waiting::Saving { blob, .. }) = self.calls.waiting(key)
            && self.workers.progress_with(key.0, blob).is_some()
            && let Some(saving) = self.calls.close(key)
        {
            self.wait(key, saving);
        }
        // Nor does a flush's, while it waits for a put.
        if let Some(Waiting::Peers(None)) = self.calls.waiting(key)
            && self.host.node().is_some_and(|node| node.is_flush_behind_a_put(key.0, key.1))
        {
            self.wait(key, Waiting::Peers(None));
        }
        match self.calls.waiting(key) {
            Some(&mut Waiting::Room { len, since, purpose, kind, .. }) => {
                self.find_room(PutRequest { call: key, len, since, kind }, purpose)
            }
            Some(Waiting::Part { handle, part, .. }) => {
                let (handle, part) = (*handle, part.clone());
                self.fetch_part(key, handle, part)
            }
            Some(Waiting::Saving { room_by, .. }) if *room_by <= self.now => {
                self.host
                    .node_mut()
                    .into_iter()
                    .for_each(|n| _ = n.abandon_if_refused(key.0, key.1));
            }
            Some(Waiting::Saving { giving_way: GivingWay::Possible, .. }) => self.give_way(key),
            Some(Waiting::Saving { giving_way: GivingWay::Never, .. }) => self.end_deadlock(key),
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

    /// How long past its deadline the chores spare a call. A put that is held back outlasts the
    /// earlier one that it waits for, so that it gets a try of its own.
    pub fn respite(&mut self, key: CallKey) -> Duration {
        match self.calls.waiting(key) {
            Some(Waiting::Room { kind, .. }) if is_held_back(self.host, key.0, *kind) => RESPITE,
            _ => Duration::ZERO,
        }
    }

    /// For the chores. Says whether this is a fetch that is to stop waiting for room on this host.
    /// One that the room of other fetches' `arriving` bytes would take is waiting for other hosts.
    pub fn is_out_of_room(&mut self, key: CallKey, arriving: u64) -> bool {
        let len = match self.calls.waiting(key) {
            // It only gives way for a moment, whether or not there is room.
            Some(Waiting::Fetching { handle, .. } | Waiting::Part { handle, .. })
                if self.copies.admission.is_paused(handle.value, self.now) =>
            {
                return false;
            }
            Some(Waiting::Fetching { handle, .. }) => {
                let state = self.copies.admission.state_of(handle.value);
                matches!(state, Some(State::Waiting(_))).then_some(handle.size)
            }
            Some(Waiting::Part { part, pull, reading, .. }) => {
                (pull.is_none() && reading.is_none()).then(|| part.packed_bytes())
            }
            _ => return false,
        };
        self.calls.note_no_room(key, len.filter(|len| *len > arriving), self.now)
            || len.is_some_and(|len| len > self.copies.usage().capacity)
    }

    pub fn abandon(&mut self, key @ (worker, id): CallKey) {
        let failure = match self.calls.waiting(key) {
            None => return,
            Some(Waiting::Change { name, change }) => {
                failures::not_changed(name, self.names.publications.abandon(self.host, *change))
            }
            Some(Waiting::Mail) => {
                self.host.abandon_securing(worker, id);
                failures::explain(Reason::Abandoned, &Waiting::Mail)
            }
            Some(
                Waiting::Saving { .. }
                | Waiting::Body(_)
                | Waiting::Fetching { .. }
                | Waiting::Peers(_),
            ) => {
                if let Some(node) = self.host.node_mut() {
                    node.abandon(worker, id);
                }
                return;
            }
            Some(Waiting::Room { kind, .. }) if is_held_back(self.host, worker, *kind) => {
                failures::behind_a_sent_put()
            }
            Some(&mut Waiting::Room { len, .. }) => self.store_full(len),
            Some(waiting) => failures::explain(Reason::Abandoned, waiting),
        };
        let failure = self.calls.lacked_room(key).map_or(failure, |len| self.store_full(len));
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
            let mut puts_to_come = Vec::new();
            for (id, waiting) in self.calls.close_all_of(worker) {
                if let Waiting::Change { change, .. } = waiting {
                    self.names.publications.abandon(self.host, change);
                } else if let Waiting::Mail = waiting {
                    self.host.abandon_securing(worker, id);
                } else if self.host.node().is_some_and(|node| node.is_put_awaited(worker, id))
                    && waiting.is_put()
                {
                    puts_to_come.push(id);
                    self.wait((worker, id), waiting);
                }
            }
            self.names.release(worker, self.host);
            if let Some(node) = self.host.node_mut() {
                node.dismiss_worker_before(worker, &puts_to_come);
            }
        }
    }

    pub fn on_adopt(&mut self, key: CallKey, value: ValueId) {
        let (blob, site) = match self.calls.waiting(key) {
            Some(Waiting::Saving { blob, site, .. }) => (blob, site.clone()),
            Some(Waiting::Body(blob)) => (blob, LONG_BODY_SITE.into()),
            _ => return,
        };
        let written = self.workers.progress_with(key.0, blob);
        self.copies.adopt(value, blob.clone(), written, site, self.now);
    }

    pub fn on_done(&mut self, key: CallKey, result: Result<protocol::Outcome, Reason>) {
        match result {
            Ok(protocol::Outcome::Nothing) => self.answer(key, Ok(Outcome::Nothing)),
            Ok(protocol::Outcome::Handle(handle)) => self.answer(key, Ok(Outcome::Handle(handle))),
            Ok(protocol::Outcome::Fetched(value)) => self.on_fetched(key, value),
            Err(reason) => self.on_failed(key, reason),
        }
    }

    pub fn on_part_pulled(&mut self, key: CallKey, blob: Blob) {
        let (whole, blob) = (0..blob.len(), Arc::new(blob));
        if let Some(Waiting::Part { handle, .. }) = self.calls.waiting(key) {
            self.copies.bring_back(handle.value, &blob, self.host);
        }
        self.lend(key, blob, whole);
    }

    /// No keeper has it to give. Only the protocol knows what that means, so the part is to be cut from
    /// a whole fetch.
    fn fetch_whole_for_part(&mut self, key @ (worker, id): CallKey) {
        let Some(Waiting::Part { handle, part, .. }) = self.calls.waiting(key) else { return };
        let (handle, part) = (*handle, part.clone());
        self.wait(key, Waiting::Fetching { handle, part: Some(part) });
        if let Some(node) = self.host.node_mut() {
            // The call made this handle for itself, so the worker holds it.
            _ = node.fetch(worker, id, handle).and_then(|()| node.drop_handle(worker, handle));
        }
    }

    pub fn wait(&mut self, key: CallKey, waiting: Waiting) {
        self.calls.wait(key, waiting, self.now, self.copies.admission.wanted_bytes());
    }

    fn wait_for_view(&mut self, key: CallKey, waiting: Waiting) {
        let deadline = self.calls.deadline_across_views(key).copied();
        self.wait(key, waiting);
        self.keep_deadline(key, deadline);
        self.host.catch_up();
    }

    fn keep_deadline(&mut self, key: CallKey, earlier: Option<Time>) {
        if let Some((deadline, earlier)) = self.calls.deadline_across_views(key).zip(earlier) {
            *deadline = earlier;
        }
    }

    fn call_again(&mut self, key: CallKey) {
        if let Some(Waiting::Backup { call, blob: Some(blob), .. }) = self.calls.waiting(key)
            && matches!(call, Call::Put { .. } | Call::PutBytes { .. })
        {
            let (blob, room_by) = (blob.clone(), self.now + ROOM_WAIT);
            return self.save(key, blob, room_by);
        }
        let deadline = self.calls.deadline_across_views(key).copied();
        if let Some(
            Waiting::View { call, .. }
            | Waiting::Joiner { call, .. }
            | Waiting::Backup { call, .. },
        ) = self.calls.close(key)
            && self.on_call(key, call).is_err()
        {
            self.answer(key, Err(failures::dropped_meanwhile()));
        }
        self.keep_deadline(key, deadline);
    }

    pub fn answer(&mut self, key @ (worker, id): CallKey, answer: Result<Outcome, Failure>) {
        match (self.calls.close(key), self.host.node_mut(), &answer) {
            // The call made this handle for itself, so the worker holds it.
            (Some(Waiting::Part { handle, .. }), Some(node), _) => {
                _ = node.drop_handle(worker, handle)
            }
            (Some(Waiting::Room { then: UseOfRoom::Fill(_), .. }), Some(node), Err(_)) => {
                node.give_up_on_room(worker, id)
            }
            // A put's pledge has stayed open for another try.
            (
                Some(Waiting::Backup { call: Call::Put { .. } | Call::PutBytes { .. }, .. }),
                Some(node),
                _,
            ) => node.abandon(worker, id),
            (
                Some(Waiting::Room { then: UseOfRoom::LendAndPut(put), .. }),
                _,
                Ok(Outcome::Pinned(pin)),
            ) => {
                self.begin_put(worker, put, *pin);
            }
            (Some(Waiting::Room { then: UseOfRoom::LendAndPut(put), .. }), _, Err(failure)) => {
                self.workers.notify(worker, &Notice::Done(put.id, Err(failure.clone())));
            }
            _ => {}
        }
        self.workers.notify(worker, &Notice::Done(id, answer));
    }

    fn begin_put(&mut self, worker: WorkerId, next: NextPut, pin: Pin) {
        let NextPut { id, site, to, can_give_way } = next;
        let begun = (self.workers.note_written(worker, pin.id, 0..0, None))
            .and_then(|()| self.on_call((worker, id), Call::Put { pin: pin.id, site, to }));
        if begun.is_err() {
            self.workers.notify(worker, &Notice::Done(id, Err(failures::dropped_meanwhile())));
        } else if can_give_way
            && let Some(Waiting::Saving { giving_way, .. }) = self.calls.waiting((worker, id))
        {
            *giving_way = GivingWay::Possible;
        }
    }

    /// Ends a put that waits for room on its backups, if another host's put waits for its room in turn.
    fn give_way(&mut self, key @ (worker, id): CallKey) {
        let Some(node) = self.host.node_mut() else { return };
        let is_due = |(value, waited): (ValueId, Duration)| {
            let goes_first = node.view().owner_of(value).is_some_and(|owner| owner < node.id());
            goes_first || waited >= GIVE_WAY_ANYHOW_AFTER
        };
        if kept_out(self.copies, self.calls, self.now).any(is_due)
            && node.abandon_if_refused(worker, id)
            && let Some(Waiting::Saving { giving_way, .. }) = self.calls.waiting(key)
        {
            *giving_way = GivingWay::Done;
        }
    }

    /// The same for a put whose only bytes are in the store. It fails, and only if the other can't give way either.
    fn end_deadlock(&mut self, (worker, id): CallKey) {
        let Some(node) = self.host.node_mut() else { return };
        let mut backups = kept_out(self.copies, self.calls, self.now);
        if backups.any(|(value, _)| node.must_fail_for(worker, id, value)) {
            node.abandon_if_refused(worker, id);
        }
    }

    fn on_failed(&mut self, key: CallKey, reason: Reason) {
        if let (Reason::Abandoned, Some(len)) = (reason, self.calls.lacked_room(key)) {
            return self.answer(key, Err(self.store_full(len)));
        }
        let view = self.view_revision();
        let Some(waiting) = self.calls.waiting(key) else { return };
        let retry = match (reason, &mut *waiting) {
            (Reason::BackupFull, Waiting::Saving { giving_way: GivingWay::Done, .. })
            | (Reason::Down, Waiting::Body(_))
            | (Reason::NoBackup, Waiting::Mail) => {
                return self.answer(key, Ok(Outcome::Nothing));
            }
            (Reason::Behind, Waiting::Peers(call)) => {
                call.take().map(|call| Waiting::View { after: view, call })
            }
            // Its opener has gone, but a backup may be about to have it recorded.
            (Reason::Down, Waiting::Peers(call)) if awaits_record(self.view, call) => {
                call.take().map(|call| Waiting::View { after: view, call })
            }
            (Reason::NoBackup, Waiting::Peers(call)) => {
                call.take().map(|call| Waiting::Backup { after: view, call, blob: None })
            }
            (Reason::NoBackup, Waiting::Saving { retry, blob, .. }) => {
                let blob = Some(blob.clone());
                retry.take().map(|(after, call)| Waiting::Backup { after, call, blob })
            }
            _ => None,
        };
        if let Some(waiting) = retry {
            return self.wait_for_view(key, waiting);
        }
        let failure = failures::explain(reason, waiting);
        self.answer(key, Err(self.allow_for_doubt(reason, failure)));
    }

    /// The chores try the rest of a long line. Doing so for each new call would take its square.
    fn serve_line_for_room(&mut self) {
        let (mut place, mut refusals) = (None, 0);
        while refusals < MOST_REFUSALS
            && let Some(next @ (_, key)) = self.calls.next_in_line(place)
        {
            self.advance(key);
            (place, refusals) = (Some(next), refusals + usize::from(self.calls.is_open(key)));
        }
    }

    fn find_room(&mut self, request: PutRequest, mut purpose: PinUse) {
        let PutRequest { call: key, len, since, kind } = request;
        if let PinUse::Put { waited_for_room } = &mut purpose {
            *waited_for_room = self.now.saturating_sub(since);
        }
        if len > self.copies.usage().capacity {
            return self.answer(key, Err(self.store_full(len)));
        }
        if is_held_back(self.host, key.0, kind) {
            return;
        }
        self.copies.admission.forget_puts_unless(|call| self.calls.is_open(call));
        let Some(mut room) = self.copies.admission.room_for_put(request, self.now) else { return };
        if let Some(Waiting::Room { then: UseOfRoom::Fill(Call::PutBytes { bytes, .. }), .. }) =
            self.calls.waiting(key)
        {
            // Any second try is made from the store.
            room.as_mut_slice().copy_from_slice(&std::mem::replace(bytes, Vec::new().into()));
            self.save(key, Arc::new(room.freeze()), since + ROOM_WAIT);
        } else if let Some(pin) = self.workers.pin(key.0, Arc::new(room.lend()), purpose) {
            self.answer(key, Ok(Outcome::Pinned(pin)));
        }
    }

    /// Makes a put that was waiting, and whose bytes the node has. Its worker may have gone.
    fn save(&mut self, key @ (worker, id): CallKey, blob: Arc<Blob>, room_by: Time) {
        if let Some(
            Waiting::Room { then: UseOfRoom::Fill(call), .. } | Waiting::Backup { call, .. },
        ) = self.calls.close(key)
            && let Call::Put { site, to, .. } | Call::PutBytes { site, to, .. } = &call
            && let Some(node) = self.host.node_mut()
            && node.put_to(worker, id, blob.len(), to).is_ok()
        {
            let (site, retry) = (site.as_str().into(), Some((node.view().revision(), call)));
            self.wait(
                key,
                Waiting::Saving { blob, site, room_by, retry, giving_way: GivingWay::Never },
            );
        } else {
            self.answer(key, Err(failures::dropped_meanwhile()));
        }
    }

    fn store_full(&self, len: u64) -> Failure {
        failures::store_full(len, self.host, self.copies, self.workers)
    }

    fn on_fetched(&mut self, key: CallKey, value: ValueId) {
        let blob = self.copies.use_blob(value).expect("a fetch ends only once its copy is here");
        let part = match self.calls.waiting(key) {
            Some(Waiting::Fetching { part: Some(part), .. }) => part.span(),
            _ => 0..blob.len(),
        };
        self.lend(key, blob, part);
    }

    /// Called again for as long as the fetch waits, since room may come free or the keepers change.
    fn fetch_part(&mut self, key: CallKey, handle: Handle, part: Slab) {
        if self.host.node().is_some_and(|node| node.refuses_to_fetch(handle)) {
            return self.fetch_whole_for_part(key);
        }
        let value = handle.value;
        if let Some(blob) = self.copies.use_blob(value) {
            return self.lend(key, blob, part.span());
        }
        let hosts = self.host.node().map(|node| node.hosts_to_ask(value)).unwrap_or_default();
        let Some(Waiting::Part { reading, lacking, pull, patience, .. }) = self.calls.waiting(key)
        else {
            return;
        };
        if self.copies.is_only_on_disk(value) {
            if let Some(blob) = self.copies.read_back(value, &part, reading, self.now) {
                return self.lend(key, blob, 0..part.packed_bytes());
            }
            // Another keeper races a slow disk. If there is room for only one, they take turns.
            match (reading, pull) {
                (None, Some((pull, _))) if pull.quiet_for() > *patience => {
                    *patience *= 2;
                    return self.calls.end_pull(key);
                }
                (_, Some(_)) => {}
                (Some(reading), None) if reading.is_late(self.now) && !hosts.is_empty() => {}
                _ => return,
            }
        } else if reading.is_some() || hosts.iter().all(|host| lacking.contains(host)) {
            return self.fetch_whole_for_part(key);
        }
        let peers = peers::among(&hosts, self.host);
        if let Some(Waiting::Part { pull: Some((pull, sources)), .. }) = self.calls.waiting(key) {
            if *sources != hosts {
                *sources = hosts;
                pull.set_sources(peers);
            }
            return;
        }
        let mut pull = self.copies.pull_part(value, part.clone(), peers.clone());
        if let (None, Some(Waiting::Part { reading, patience, .. })) =
            (&pull, self.calls.waiting(key))
            && reading.take_if(|reading| reading.quiet_for(self.now) > *patience).is_some()
        {
            pull = self.copies.pull_part(value, part, peers);
        }
        if let Some(pull) = pull {
            self.calls.set_pull(key, pull, hosts);
        }
    }

    /// Answers a fetch with part of a blob.
    fn lend(&mut self, key: CallKey, blob: Arc<Blob>, Range { start, end }: Range<u64>) {
        if let Some(pin) = self.workers.lend(key.0, blob, start, end - start) {
            self.answer(key, Ok(Outcome::Pinned(pin)));
        }
    }

    fn view_revision(&self) -> u64 {
        self.view.map_or(0, |view| view.revision())
    }
}

/// The other hosts' puts that only this host's unsaved ones keep out, each with how long it has waited.
fn kept_out(
    copies: &Copies,
    calls: &Calls,
    now: Time,
) -> impl Iterator<Item = (ValueId, Duration)> {
    let backups = copies.admission.waiting_backups().take(MOST_REFUSALS);
    backups.filter_map(move |(value, len, since)| {
        let is_kept_out = since + GIVE_WAY_AFTER <= now
            && copies.admission.space().fits_only_without(len, || calls.unsaved_bytes());
        is_kept_out.then(|| (value, now - since))
    })
}

fn is_held_back(host: &Host, worker: WorkerId, kind: PutKind) -> bool {
    kind != PutKind::Body && host.node().is_some_and(|node| node.holds_back_puts_of(worker))
}

fn awaits_record(view: Option<&View>, call: &Option<Call>) -> bool {
    let (Some(view), Some(Call::Load { ticket, .. } | Call::Cancel(ticket))) = (view, call) else {
        return false;
    };
    ticket.handles.iter().any(|handle| !view.knows_group(handle.value.group()))
}
