//! This host's workers: their sessions, their forked children, and who has fallen silent.

pub mod call_handler;
pub mod calls;
mod fetch_calls;
mod idle_receivers;
pub mod inherited_pins;
pub mod name_calls;
pub mod names;
mod put_calls;
mod safe_mail;
pub mod session;
mod shelves;
mod stream_calls;
pub mod waker;
pub mod watches;
mod writing;

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    os::{fd::OwnedFd, unix::net::UnixStream},
    sync::Arc,
    time::Duration,
};

use moorings_ipc::{Delivery, FailureKind, Notice, Pin, frame};
use moorings_protocol::{CallId, ClusterId, Flaw, Misuse, Node, Settings, Silence, Time, WorkerId};
use moorings_shm::{Blob, NodeSession, Wake, sums::Sum};
use moorings_transport::Stripes;
use rustc_hash::FxHashMap;
use tracing::warn;

use crate::{
    control::{
        stops::{Stops, Verdict},
        with_trouble,
    },
    poller::{Poller, Source},
    workers::{
        idle_receivers::IdleReceivers,
        inherited_pins::Heirs,
        safe_mail::Unmarked,
        session::{PinUse, Session, Staged},
        shelves::Shelves,
        waker::Waker,
    },
};

/// Senders are throttled once this much of long bodies waits for a worker, or this share of a
/// small store. A share alone would let a few slow receivers fill a store of any size, and so hold
/// up everyone's puts.
const MAILBOX_BODY_BYTES: u64 = 32 << 20;
const MAILBOX_SHARE_OF_STORE: u64 = 4;

pub fn mailbox_body_bytes(memory_bytes: u64) -> u64 {
    MAILBOX_BODY_BYTES.min(memory_bytes / MAILBOX_SHARE_OF_STORE)
}

const EXPELLED_REMEMBERED: usize = 16;

/// While a worker waits to hear whether its pause is excused.
const VERDICT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// `None` while the node is not a member.
pub type Attached = io::Result<Option<Newcomer>>;

/// What a worker is told of itself.
pub struct Newcomer {
    pub cluster: ClusterId,
    pub worker: WorkerId,
    pub marks: Range<u64>,
    /// Its session, and the file of marks.
    pub descriptors: [OwnedFd; 2],
    pub wants_long_sums: bool,
}

pub struct Workers {
    pub tally: Tally,
    pub heirs: Heirs,
    pub stops: Stops,
    settings: Settings,
    poller: Poller,
    pub waker: Waker,
    mailbox_body_bytes: u64,
    sessions: FxHashMap<WorkerId, Session>,
    shelves: Shelves,
    idle: IdleReceivers,
    unmarked: Unmarked,
    silence: Silence<WorkerId>,
    next_look: Time,
    lease: Time,
    name_lease: Duration,
    /// Why the log stands still, while it does.
    log_trouble: Option<String>,
    /// Sessions that have something new to write.
    written_to: Vec<WorkerId>,
}

/// For operators.
#[derive(Default)]
pub struct Tally {
    pub handoffs: u64,
    pub expelled: u64,
    pub lately_expelled: VecDeque<String>,
}

impl Workers {
    pub fn new(settings: &Settings, memory_bytes: u64, poller: Poller) -> io::Result<Self> {
        Ok(Self {
            tally: Tally::default(),
            settings: settings.clone(),
            poller,
            waker: Waker::new(),
            mailbox_body_bytes: mailbox_body_bytes(memory_bytes),
            sessions: FxHashMap::default(),
            shelves: Shelves::default(),
            idle: IdleReceivers::new(memory_bytes),
            unmarked: Unmarked::default(),
            silence: Silence::of_workers(settings),
            next_look: Time::ZERO,
            lease: Time::ZERO,
            name_lease: Duration::ZERO,
            log_trouble: None,
            written_to: Vec::new(),
            heirs: Heirs::new()?,
            stops: Stops::new(settings),
        })
    }

    pub fn attach(
        &mut self,
        socket: UnixStream,
        name: Option<String>,
        node: &mut Node,
    ) -> Attached {
        let (shared, file) = NodeSession::create()?;
        shared.set_lease(self.lease);
        shared.set_name_lease(self.name_lease);
        shared.set_long_pause(self.settings.expel_after);
        let (marks_file, marks) = self.heirs.issue_marks()?;
        let session = Session::new(name, socket, shared, marks.clone(), self.heirs.pin_table())?;
        let worker = node.add_worker();
        (self.poller.watch(session.socket(), Source::Worker(worker)))
            .inspect_err(|_| node.remove_worker(worker))?;
        self.sessions.insert(worker, session);
        if self.log_trouble.is_some() {
            self.notify(worker, &Notice::LogTrouble(self.log_trouble.clone()));
        }
        let (cluster, descriptors) = (node.view().cluster, [file, marks_file]);
        let has_backups = node.view().copies > 1 && node.view().members.len() > 1;
        let wants_long_sums = has_backups && !node.view().encrypts_values;
        Ok(Some(Newcomer { cluster, worker, marks, descriptors, wants_long_sums }))
    }

    /// Reads the worker's socket, and says whether it has closed.
    pub fn has_hung_up(&mut self, worker: WorkerId) -> bool {
        self.sessions.get_mut(&worker).is_some_and(|session| !session.read_socket())
    }

    /// Ends the session, and with it the pins, unless some process may still use them.
    pub fn detach(&mut self, worker: WorkerId) {
        if let Some(session) = self.sessions.remove(&worker) {
            self.heirs.keep(session.into_lot());
        }
    }

    pub fn is_member(&self, worker: WorkerId) -> bool {
        self.sessions.get(&worker).is_some_and(Session::is_member)
    }

    pub fn name_of(&self, worker: WorkerId) -> Option<String> {
        self.sessions.get(&worker)?.name.clone()
    }

    /// Not those whose names are still being claimed, which may be another's.
    pub fn named(&self) -> Vec<WorkerId> {
        self.members().filter(|(_, name, _)| name.is_some()).map(|(worker, ..)| worker).collect()
    }

    /// Each member, with its name and its process.
    pub fn members(&self) -> impl Iterator<Item = (WorkerId, Option<&str>, u32)> {
        let members = self.sessions.iter().filter(|(_, s)| s.is_member() && !s.is_claiming);
        members.map(|(worker, session)| (*worker, session.name.as_deref(), session.pid))
    }

    pub fn confirm_name(&mut self, worker: WorkerId) {
        self.sessions.entry(worker).and_modify(|session| session.is_claiming = false);
    }

    /// Another has claimed the name that this worker had.
    pub fn unname(&mut self, worker: WorkerId) {
        if self.member(worker).and_then(|session| session.name.take()).is_some() {
            self.notify(worker, &Notice::Replaced);
        }
    }

    /// Returns whether it was a member.
    pub fn end_membership(&mut self, worker: WorkerId) -> bool {
        self.clear_shelf(worker);
        self.member(worker).map(Session::end_membership).is_some()
    }

    /// Makes a member's calls fail from now on. What it has already written still counts.
    pub fn cut_off(&mut self, worker: WorkerId, why: &str) {
        let Some(session) = self.member(worker) else { return };
        warn!("worker {worker} (process {}) {why}, and is expelled", session.pid);
        session.shared.expel();
        let called = session.name.clone().unwrap_or_else(|| worker.to_string());
        self.tally.expelled += 1;
        self.tally.lately_expelled.push_front(called);
        self.tally.lately_expelled.truncate(EXPELLED_REMEMBERED);
    }

    /// Follows [`Self::cut_off`], once the worker's last requests have been served.
    pub fn keep_only_arrays(&mut self, worker: WorkerId) {
        self.sessions.entry(worker).and_modify(Session::keep_only_arrays);
    }

    /// The node's own membership has ended.
    pub fn expel_all(&mut self) {
        self.lease = Time::ZERO;
        // What is unsafe now never becomes safe.
        self.unmarked = Unmarked::default();
        self.clear_shelves();
        for session in self.sessions.values_mut().filter(|session| session.is_member()) {
            session.shared.expel_unheard();
            session.end_membership();
            session.keep_only_arrays();
            self.tally.expelled += 1;
        }
    }

    pub fn has_lease(&self) -> bool {
        !self.lease.is_zero()
    }

    pub fn set_lease(&mut self, until: Time) {
        self.lease = until;
        let members = self.sessions.values().filter(|session| session.is_member());
        members.for_each(|session| session.shared.set_lease(until));
    }

    /// For the calls that fail meanwhile, here or in a worker that has no lease.
    pub fn set_log_trouble(&mut self, trouble: Option<String>) {
        if self.log_trouble != trouble {
            let notice = Notice::LogTrouble(trouble.clone());
            for (worker, session) in self.sessions.iter_mut().filter(|(_, it)| it.is_member()) {
                session.notify(&notice);
                self.written_to.push(*worker);
            }
            self.log_trouble = trouble;
        }
    }

    /// One with notices that are not yet in its ring must do without, until the next renewal.
    pub fn set_name_lease(&mut self, until: Duration) {
        if std::mem::replace(&mut self.name_lease, until) != until {
            let told = self.sessions.values().filter(|session| session.has_every_notice());
            told.for_each(|session| session.shared.set_name_lease(until));
        }
    }

    /// Lets go of empty buffers, which would otherwise stay as large as the worst stall made them.
    pub fn free_buffers(&mut self) {
        self.written_to = self.written_to.to_vec();
        self.sessions.values_mut().for_each(Session::free_buffers);
    }

    pub fn next_look(&self) -> Time {
        self.heirs.next_look().into_iter().fold(self.next_look, Time::min)
    }

    pub fn look_at_once(&mut self) {
        self.next_look = Time::ZERO;
    }

    /// Gives the workers that have been silent for too long.
    pub fn look(&mut self, now: Time) -> Vec<WorkerId> {
        self.heirs.look(now);
        let members = self.sessions.iter().filter(|(_, session)| session.is_member());
        // Nothing else says when a worker has read deliveries that all fitted in its ring.
        self.written_to.extend(members.filter(|(_, s)| s.is_mailbox_full()).map(|s| *s.0));
        if now < self.next_look {
            return Vec::new();
        }
        self.next_look = now + self.settings.heartbeat();
        for session in self.sessions.values_mut().filter(|session| session.is_member()) {
            session.look_for_life(2 * self.settings.heartbeat());
        }
        let members = self.sessions.iter().filter(|(_, session)| session.is_member());
        let heartbeats = Vec::from_iter(members.clone().map(|(id, s)| (*id, s.shared.heartbeat())));
        // After the heartbeats, so that no worker's pause is missing from both.
        let pauses =
            Vec::from_iter(members.filter_map(|(id, s)| Some((*id, s.shared.long_pause()?))));
        let counter = |at: Option<Duration>| at.map_or(0, |at| at.as_nanos() as u64);
        self.silence.observe(now, heartbeats.iter().map(|(id, at)| (*id, counter(*at))));
        let silent_since = (heartbeats.iter().map(|(_, at)| at.unwrap_or_default()))
            .chain(pauses.iter().map(|(_, pause)| pause.start));
        for stop in self.stops.look(silent_since.min()) {
            for (worker, at) in heartbeats.iter().filter_map(|(id, at)| Some((*id, (*at)?))) {
                self.silence.add(worker, stop.end.saturating_sub(stop.start.max(at)));
            }
        }
        let expels = !self.settings.has(Flaw::NeverExpel);
        let mut overdue = Vec::from_iter(self.silence.overdue().filter(|_| expels));
        for (worker, pause) in pauses {
            match self.stops.judge(&pause) {
                _ if overdue.contains(&worker) => {}
                Verdict::Blamed if expels => overdue.push(worker),
                Verdict::Open => self.next_look = self.next_look.min(now + VERDICT_POLL_INTERVAL),
                _ => self.sessions[&worker].shared.excuse_long_pause(),
            }
        }
        overdue
    }

    /// Those that have missed several heartbeats, and for how long.
    pub fn silent(&self) -> impl Iterator<Item = (WorkerId, Duration)> {
        self.silence.silent()
    }

    pub fn have_work(&self, wake: Wake) -> bool {
        !self.written_to.is_empty() || self.sessions.values().any(|session| session.has_work(wake))
    }

    pub fn have_a_full_mailbox(&self) -> bool {
        self.sessions.values().any(Session::is_mailbox_full)
    }

    pub fn with_work(&self) -> impl Iterator<Item = WorkerId> {
        self.sessions.iter().filter(|(_, s)| s.has_work(Wake::Anything)).map(|(id, _)| *id)
    }

    /// Takes all that the worker has asked, or finds garbage. Until the reader is handed back,
    /// which it must not be if that holds garbage too, no more is taken.
    pub fn take_requests(&mut self, worker: WorkerId) -> Option<Result<frame::Reader, Misuse>> {
        let session = self.sessions.get_mut(&worker)?;
        let mut requests = session.requests.take()?;
        if session.shared.has_new_room() {
            self.written_to.push(worker);
        }
        Some(session.shared.read_requests(requests.buffer()).map(|_| requests).map_err(|_| Misuse))
    }

    pub fn hand_back(&mut self, worker: WorkerId, mut requests: frame::Reader) {
        requests.tidy();
        self.sessions.entry(worker).and_modify(|session| session.requests = Some(requests));
    }

    pub fn notify(&mut self, worker: WorkerId, notice: &Notice) {
        if matches!(notice, Notice::Done(_, Err(it)) if it.kind == FailureKind::ValueLost) {
            self.clear_shelves();
        }
        if let Some(session) = self.sessions.get_mut(&worker) {
            match (notice, self.log_trouble.as_deref()) {
                (Notice::Done(call, Err(failure)), trouble @ Some(_)) => session
                    .notify(&Notice::Done(*call, Err(with_trouble(failure.clone(), trouble)))),
                _ => session.notify(notice),
            }
            self.written_to.push(worker);
        }
    }

    pub fn deliver(&mut self, to: WorkerId, delivery: &Delivery) {
        if let Some(session) = self.member(to) {
            session.deliver(delivery);
            self.written_to.push(to);
        }
    }

    /// Writes to the rings, as far as the first mailbox that has become full or ceased to be.
    pub fn write(&mut self) -> Option<(WorkerId, bool)> {
        while let Some(worker) = self.written_to.pop() {
            let session = self.sessions.get_mut(&worker);
            if let Some(is_full) =
                session.and_then(|s| s.write(self.mailbox_body_bytes, &mut self.waker))
            {
                return Some((worker, is_full));
            }
        }
        None
    }

    /// Keeps a blob in place for a member to write.
    pub fn pin(&mut self, worker: WorkerId, blob: Arc<Blob>, purpose: PinUse) -> Option<Pin> {
        let len = blob.len();
        Some(self.member(worker)?.pin(blob, 0, len, purpose))
    }

    /// The same with part of one, for reading.
    pub fn lend(&mut self, worker: WorkerId, blob: Arc<Blob>, start: u64, len: u64) -> Option<Pin> {
        let pin = self.member(worker)?.pin(blob, start, len, PinUse::Array);
        if self.settings.has(Flaw::ReusePinned) {
            self.unpin(worker, pin.id);
        }
        Some(pin)
    }

    pub fn note_written(
        &mut self,
        worker: WorkerId,
        pin: u64,
        bytes: std::ops::Range<u64>,
        sum: Option<Sum>,
    ) -> Result<(), Misuse> {
        self.member(worker).and_then(|session| session.note_written(pin, bytes, sum)).ok_or(Misuse)
    }

    pub fn staged(&mut self, worker: WorkerId) -> Result<&mut FxHashMap<CallId, Staged>, Misuse> {
        self.member(worker).map(|session| &mut session.staged).ok_or(Misuse)
    }

    pub fn allow_in_clear(&mut self, worker: WorkerId, pin: u64) -> Result<(), Misuse> {
        let blob = self.member(worker).and_then(|session| session.pinned_blob(pin));
        blob.map(|blob| blob.prefix(0).allow_in_clear()).ok_or(Misuse)
    }

    pub fn progress_with(&self, worker: WorkerId, blob: &Blob) -> Option<Stripes> {
        self.sessions.get(&worker)?.progress_with(blob)
    }

    pub fn unpin(&mut self, worker: WorkerId, pin: u64) {
        self.sessions.entry(worker).and_modify(|session| session.unpin(pin));
    }

    pub fn blob_to_save(&self, worker: WorkerId, pin: u64) -> Option<Arc<Blob>> {
        self.sessions.get(&worker)?.blob_to_save(pin)
    }

    pub fn waited_for_room(&self, worker: WorkerId, pin: u64) -> Duration {
        self.sessions.get(&worker).map_or(Duration::ZERO, |session| session.waited_for_room(pin))
    }

    /// Every blob that a worker or a forked child has pinned, with repeats.
    pub fn pinned(&self) -> impl Iterator<Item = &Arc<Blob>> {
        self.sessions.values().flat_map(Session::pinned).chain(self.heirs.blobs())
    }

    pub fn keep_for_child(&mut self, worker: WorkerId, pins: &[u64]) {
        if let Some(session) = self.sessions.get(&worker) {
            self.heirs.keep(session.lot_for_child(pins));
        }
    }

    pub fn advance_mark(&mut self, worker: WorkerId) -> Result<(), Misuse> {
        self.sessions.get_mut(&worker).and_then(Session::advance_mark).ok_or(Misuse)
    }

    fn member(&mut self, worker: WorkerId) -> Option<&mut Session> {
        self.sessions.get_mut(&worker).filter(|session| session.is_member())
    }
}
