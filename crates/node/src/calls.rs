//! Workers' calls: each is answered exactly once, and none that can be stopped waits for ever.

use std::{sync::Arc, time::Duration};

use moorings_ipc::{Address, Call, Failure, Notice, Outcome};
use moorings_protocol::{self as protocol, CallId, Flaw, Handle, Misuse, Reason, Time, WorkerId};
use moorings_shm::Blob;
use moorings_transport::Pull;

use crate::{copies::Claim, daemon::Daemon, failures};

/// Beyond the time to expel a silent host: enough to fail over, and for memory to come back.
const SLACK: Duration = Duration::from_secs(15);

/// Longer than any memory that has been let go can take to come back.
const ROOM_WAIT: Duration = Duration::from_secs(20);

/// How long a put that has no backup waits to see if one has joined without this node's knowing.
const BACKUP_WAIT: Duration = Duration::from_secs(2);

/// A call is given time to move its bytes at this rate.
const SLOWEST_BYTES_PER_S: u64 = 5 << 20;

pub struct OpenCall {
    pub waiting: Waiting,
    deadline: Time,
}

pub enum Waiting {
    /// `is_unused` once the registry has said that no live worker has the name.
    Name {
        name: String,
        is_unused: bool,
    },
    /// A call that names a node or a group of a later view than this one.
    View {
        after: u64,
        call: Call,
    },
    Room {
        len: u64,
    },
    Saving {
        blob: Arc<Blob>,
        site: Arc<str>,
        /// The view that it began in, and the call to make again if that has no backup for it.
        retry: Option<(u64, Call)>,
    },
    /// `part` is a start and a length, if the caller wants no more.
    Fetching {
        size: u64,
        part: Option<(u64, u64)>,
    },
    /// `pull` is absent while there is no room.
    Range {
        handle: Handle,
        start: u64,
        len: u64,
        pull: Option<Pull>,
        sources: Vec<protocol::NodeId>,
    },
    /// The protocol has it. A ticket's call is kept in case it must be made again in a later view.
    Peers(Option<Call>),
}

impl Daemon {
    pub(crate) fn on_call(
        &mut self,
        worker: WorkerId,
        id: CallId,
        call: Call,
    ) -> Result<(), Misuse> {
        let session = self.workers.member(worker).ok_or(Misuse)?;
        let node =
            self.host.node_mut().filter(|_| !session.calls.contains_key(&id)).ok_or(Misuse)?;
        let pinned = |pin| session.pins.get(&pin).cloned().ok_or(Misuse);
        let view = node.view().number;
        let waiting = match call {
            Call::Resolve(address) => {
                self.resolve(worker, id, address);
                return Ok(());
            }
            Call::Allocate { len } => Waiting::Room { len },
            Call::Put { pin, ref inner, ref site } => {
                let blob = pinned(pin)?;
                node.put(worker, id, blob.len(), inner.clone())?;
                Waiting::Saving { blob, site: site.as_str().into(), retry: Some((view, call)) }
            }
            Call::Wrap { pin } => {
                let blob = pinned(pin)?;
                node.wrap(worker, id, blob.len())?;
                Waiting::Saving { blob, site: "a long message".into(), retry: None }
            }
            Call::Resave(handle) => {
                let blob = self.copies.blob(handle.value).ok_or(Misuse)?;
                node.resave(worker, id, handle)?;
                let site = "a carried value, saved again".into();
                Waiting::Saving { blob, site, retry: Some((view, call)) }
            }
            Call::Fetch { handle, range: None } => {
                node.fetch(worker, id, handle)?;
                Waiting::Fetching { size: handle.size, part: None }
            }
            Call::Fetch { handle, range: Some((start, end)) } => {
                let len = end.checked_sub(start).filter(|_| end <= handle.size).ok_or(Misuse)?;
                node.duplicate(worker, handle)?;
                Waiting::Range { handle, start, len, pull: None, sources: Vec::new() }
            }
            Call::Flush(receivers) => {
                node.flush_mail(worker, id, &receivers)?;
                Waiting::Peers(None)
            }
            Call::Issue { ref ticket, ttl } => {
                node.issue(worker, id, ticket.clone(), ttl)?;
                self.workers.handoffs += ticket.handles.len() as u64;
                Waiting::Peers(Some(call))
            }
            Call::Load(ref ticket) => {
                node.load(worker, id, ticket.clone())?;
                Waiting::Peers(Some(call))
            }
            Call::Cancel(ref ticket) => {
                node.cancel(worker, id, ticket.clone())?;
                Waiting::Peers(Some(call))
            }
            Call::Leave => {
                self.remove_worker(worker);
                self.answer(worker, id, Ok(Outcome::Nothing));
                return Ok(());
            }
        };
        self.wait(worker, id, waiting);
        self.advance_call(worker, id);
        Ok(())
    }

    pub(crate) fn wait(&mut self, worker: WorkerId, id: CallId, waiting: Waiting) {
        let expel_after = self.settings.expel_after;
        let moving = |len| expel_after + SLACK + Duration::from_secs(len / SLOWEST_BYTES_PER_S);
        let patience = match &waiting {
            Waiting::Name { .. } => expel_after,
            Waiting::Room { .. } => ROOM_WAIT,
            Waiting::Saving { blob, .. } => moving(blob.len() + self.bytes_being_saved_by(worker)),
            Waiting::Range { len, .. } => moving(*len),
            // The copy may be queued behind others, so the measure is all that is on its way.
            Waiting::Fetching { size, .. } => moving(size + self.copies.wanted_bytes()),
            Waiting::View { call: Call::Put { .. } | Call::Resave(_), .. } => BACKUP_WAIT,
            Waiting::View { .. } | Waiting::Peers(_) => moving(0),
        };
        let call = OpenCall { waiting, deadline: self.now + patience };
        if let Some(session) = self.workers.member(worker) {
            session.calls.insert(id, call);
        }
    }

    /// A put queues behind those that its worker has not waited for.
    fn bytes_being_saved_by(&self, worker: WorkerId) -> u64 {
        let calls = self.workers.sessions.get(&worker).into_iter().flat_map(|s| s.calls.values());
        let size = |call: &OpenCall| match &call.waiting {
            Waiting::Saving { blob, .. } => blob.len(),
            _ => 0,
        };
        calls.map(size).sum()
    }

    pub(crate) fn waiting(&mut self, worker: WorkerId, id: CallId) -> Option<&mut Waiting> {
        Some(&mut self.workers.member(worker)?.calls.get_mut(&id)?.waiting)
    }

    /// The bytes of the puts that wait for their backups.
    pub(crate) fn unsaved_bytes(&self) -> u64 {
        let calls = self.workers.sessions.values().flat_map(|session| session.calls.values());
        let len = |call: &OpenCall| match &call.waiting {
            Waiting::Saving { blob, .. } => blob.len(),
            _ => 0,
        };
        calls.map(len).sum()
    }

    pub(crate) fn answer(
        &mut self,
        worker: WorkerId,
        id: CallId,
        answer: Result<Outcome, Failure>,
    ) {
        let call = self.workers.member(worker).and_then(|session| session.calls.remove(&id));
        if let Some(Waiting::Range { handle, pull, .. }) = call.map(|call| call.waiting) {
            if let Some(pull) = pull {
                self.copies.forget_pull(&pull);
            }
            if let Some(node) = self.host.node_mut() {
                // The call made this handle for itself, so the worker holds it.
                _ = node.drop_handle(worker, handle);
            }
        }
        self.workers.notify(worker, &Notice::Done(id, answer));
    }

    /// No keeper has the value. Only the protocol knows whether it can be had from another host,
    /// such as one that has returned, so the part is cut from a whole fetch.
    pub(crate) fn fetch_whole_for_part(&mut self, worker: WorkerId, id: CallId) {
        let Some(Waiting::Range { handle, start, len, pull, .. }) = self.waiting(worker, id) else {
            return;
        };
        let (handle, part) = (*handle, Some((*start, *len)));
        pull.take().inspect(|pull| self.copies.forget_pull(pull));
        self.wait(worker, id, Waiting::Fetching { size: handle.size, part });
        if let Some(node) = self.host.node_mut() {
            // The call made this handle for itself, so the worker holds it.
            _ = node.fetch(worker, id, handle).and_then(|()| node.drop_handle(worker, handle));
        }
    }

    /// Answers a fetch with part of a blob.
    pub(crate) fn lend(
        &mut self,
        (worker, id): (WorkerId, CallId),
        blob: Arc<Blob>,
        (start, len): (u64, u64),
        inner: Vec<Handle>,
    ) {
        let Some(session) = self.workers.member(worker) else { return };
        let pin = session.pin(blob, start, len);
        if self.settings.has(Flaw::ReusePinned) {
            session.pins.remove(&pin.id);
        }
        self.answer(worker, id, Ok(Outcome::Fetched { pin, inner }));
    }

    pub(crate) fn on_done(
        &mut self,
        worker: WorkerId,
        id: CallId,
        result: Result<protocol::Outcome, Reason>,
    ) {
        let answer = match result {
            Ok(protocol::Outcome::Nothing) => Ok(Outcome::Nothing),
            Ok(protocol::Outcome::Handle(handle)) => Ok(Outcome::Handle(handle)),
            Ok(protocol::Outcome::Fetched { value, inner }) => {
                let blob =
                    self.copies.blob(value).expect("a fetch ends only once its copy is here");
                if let Some(&mut Waiting::Fetching { part: Some(part), .. }) =
                    self.waiting(worker, id)
                {
                    if let Some(node) = self.host.node_mut() {
                        inner.into_iter().for_each(|handle| _ = node.drop_handle(worker, handle));
                    }
                    return self.lend((worker, id), blob, part, Vec::new());
                }
                let whole = (0, blob.len());
                return self.lend((worker, id), blob, whole, inner);
            }
            Err(reason) => {
                let Some(waiting) = self.waiting(worker, id) else { return };
                if let (Reason::Behind, Waiting::Peers(call)) = (reason, &mut *waiting)
                    && let Some(call) = call.take()
                {
                    return self.wait_for_view(worker, id, call);
                }
                if let (Reason::NoBackup, Waiting::Saving { retry, .. }) = (reason, &mut *waiting)
                    && let Some((after, call)) = retry.take()
                {
                    self.wait(worker, id, Waiting::View { after, call });
                    return self.host.catch_up();
                }
                Err(failures::explain(reason, waiting))
            }
        };
        self.answer(worker, id, answer);
    }

    pub(crate) fn wait_for_view(&mut self, worker: WorkerId, id: CallId, call: Call) {
        let after = self.view.as_ref().map_or(0, |view| view.number);
        self.wait(worker, id, Waiting::View { after, call });
        self.host.catch_up();
    }

    pub(crate) fn abandon(&mut self, worker: WorkerId, id: CallId) {
        let failure = match self.waiting(worker, id) {
            None => return,
            Some(Waiting::Saving { .. } | Waiting::Fetching { .. } | Waiting::Peers(_)) => {
                if let Some(node) = self.host.node_mut() {
                    node.abandon(worker, id);
                }
                return;
            }
            Some(&mut Waiting::Room { len }) => self.store_full(len),
            Some(waiting) => failures::explain(Reason::Abandoned, waiting),
        };
        self.answer(worker, id, Err(failure));
    }

    /// Ends the calls that are overdue, and gives the rest another try.
    pub(crate) fn review_calls(&mut self) {
        let mut calls = Vec::new();
        for (&worker, session) in &self.workers.sessions {
            calls.extend(session.calls.iter().map(|(&id, call)| (call.deadline, worker, id)));
        }
        // Those that have waited longest get the first chance of room.
        calls.sort_unstable();
        for (deadline, worker, id) in calls {
            self.advance_call(worker, id);
            if deadline <= self.now {
                self.abandon(worker, id);
            }
            self.act();
        }
    }

    /// Takes a call as far as it can go, if it waits on this node rather than on the protocol.
    fn advance_call(&mut self, worker: WorkerId, id: CallId) {
        let view = self.view.as_ref().map_or(0, |view| view.number);
        match self.waiting(worker, id) {
            Some(&mut Waiting::Room { len }) => {
                let since = self.workers.sessions[&worker].calls[&id].deadline - ROOM_WAIT;
                self.allocate_for(Claim { call: (worker, id), len, since, holds_line: false });
            }
            Some(&mut Waiting::Range { handle, start, len, .. }) => {
                self.fetch_range((worker, id), handle.value, start, len);
            }
            Some(Waiting::View { after, .. }) if *after < view => self.call_again(worker, id),
            Some(Waiting::Name { name, .. }) => {
                let name = name.clone();
                self.look_up(worker, id, name);
            }
            _ => {}
        }
    }

    fn call_again(&mut self, worker: WorkerId, id: CallId) {
        let call = self.workers.member(worker).and_then(|session| session.calls.remove(&id));
        if let Some(Waiting::View { call, .. }) = call.map(|call| call.waiting)
            && self.on_call(worker, id, call).is_err()
        {
            self.answer(worker, id, Err(failures::dropped_meanwhile()));
        }
    }

    fn resolve(&mut self, worker: WorkerId, id: CallId, address: Address) {
        match address {
            Address::Name(name) => {
                self.wait(worker, id, Waiting::Name { name: name.clone(), is_unused: false });
                self.look_up(worker, id, name);
            }
            Address::Id(peer) if self.is_gone(peer) => {
                self.answer(worker, id, Err(failures::peer_gone(peer)));
            }
            Address::Id(peer) if self.view.as_ref().is_some_and(|v| v.knows_node(peer.node)) => {
                self.introduce(worker, id, peer);
            }
            Address::Id(_) => self.wait_for_view(worker, id, Call::Resolve(address)),
        }
    }
}
