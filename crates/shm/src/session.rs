//! The memory that one worker shares with its node: three rings, a heartbeat, two leases and a shelf.

use std::{
    io,
    ops::Range,
    os::fd::{BorrowedFd, OwnedFd},
    sync::{
        Arc,
        atomic::Ordering::{Acquire, Relaxed, Release, SeqCst},
    },
    time::Duration,
};

use crate::{
    Bellpull, Corrupt, RING_BYTES, Shelf, Signal, Wake, boottime, boottime_offset_ns,
    mapping::{READ_WRITE, Shareable, Shared},
    pins::PinsTaken,
    ring::Ring,
    sync::{AtomicU64, fence},
};

/// The worker is expelled, and whichever side comes first will say how many of its requests count.
const UNDECIDED: u64 = u64::MAX;

/// Read on every use of a handle and seldom written, so it has a cache line to itself.
#[cfg_attr(test, derive(Default))]
#[repr(C, align(64))]
struct Standing {
    /// By the host's own clock, since each side may be in a time namespace.
    lease_boottime_ns: AtomicU64,
    name_lease_boottime_ns: AtomicU64,
    heartbeat_boottime_ns: AtomicU64,
    /// Zero, or the least time between two heartbeats that is a long pause.
    long_pause_ns: AtomicU64,
    paused_boottime_ns: AtomicU64,
    /// Zero, or the end of a long pause. These two are written only while it is zero, and only the
    /// node clears it.
    woke_boottime_ns: AtomicU64,
    /// Zero, [`UNDECIDED`], or one more than the bytes of requests that count though it was expelled.
    expelled: AtomicU64,
    /// For those who wait for a delivery or a notice, whichever comes first.
    news: Signal,
}

impl Standing {
    /// Lets so many bytes of requests count, unless the other side has decided. Gives `expelled`.
    fn decide(&self, written: u64) -> u64 {
        let mark = written.saturating_add(1);
        self.expelled.compare_exchange(UNDECIDED, mark, SeqCst, SeqCst).err().unwrap_or(mark)
    }

    /// Notes that the worker ran at that time, and says whether that ends a long pause.
    /// If both sides do so at once, the pause may be judged twice.
    fn beat(&self, nanos: u64) -> bool {
        let last = self.heartbeat_boottime_ns.load(Acquire);
        let is_late = nanos >= self.overslept_at_ns();
        let has_overslept = is_late && !self.awaits_excuse();
        if has_overslept {
            self.paused_boottime_ns.store(last, Relaxed);
            self.woke_boottime_ns.store(nanos, Release);
        }
        self.heartbeat_boottime_ns.fetch_max(nanos, Release);
        if is_late {
            // The node may have excused the pause already, and then this gives the lease back.
            self.news.notify();
        }
        has_overslept
    }

    fn overslept_at_ns(&self) -> u64 {
        match (self.heartbeat_boottime_ns.load(Acquire), self.long_pause_ns.load(Acquire)) {
            (0, _) | (_, 0) => u64::MAX,
            (heartbeat, long_pause) => heartbeat.saturating_add(long_pause),
        }
    }

    fn awaits_excuse(&self) -> bool {
        self.woke_boottime_ns.load(Acquire) != 0
    }
}

/// A time by [`boottime`], as the shared memory has it.
fn host_nanos(time: Duration, clock_offset_ns: i64) -> u64 {
    u64::try_from(time.as_nanos()).unwrap_or(u64::MAX).saturating_add_signed(-clock_offset_ns)
}

#[cfg_attr(test, derive(Default))]
#[repr(C)]
struct Layout {
    standing: Standing,
    requests: Ring,
    to_worker: [Ring; 2],
    shelf: Shelf,
    pins_taken: PinsTaken,
    /// The worker need not worry about the messages in so many bytes of its requests. It outlasts the node.
    safe_requests: AtomicU64,
}

const DELIVERIES: usize = 0;
const NOTICES: usize = 1;

// SAFETY: only atomic integers and byte arrays in `UnsafeCell`s.
unsafe impl Shareable for Layout {}

impl Layout {
    fn signals_of(&self, which: usize) -> [&Signal; 2] {
        [&self.to_worker[which].reader.signal, &self.standing.news]
    }

    fn wake_worker(&self) {
        self.requests.reader.signal.notify();
        self.to_worker.iter().for_each(|ring| ring.reader.signal.notify());
        self.standing.news.notify();
    }
}

/// The node's end of a session. Nothing that the worker writes can make it panic, block or spin.
pub struct NodeSession {
    shared: Arc<Shared<Layout>>,
    read: u64,
    /// Where the next read must stop, since the worker has been told that no more counts.
    last_look: Option<u64>,
    written: [u64; 2],
    stalled: [bool; 2],
    corrupt: bool,
    clock_offset_ns: i64,
}

/// A worker that sleeps although it has something to read. Dropping this wakes it, with a system call.
pub struct Sleeper {
    shared: Arc<Shared<Layout>>,
    which: usize,
}

impl Sleeper {
    /// As opposed to deliveries.
    pub fn has_notices(&self) -> bool {
        self.which == NOTICES
    }
}

impl Drop for Sleeper {
    fn drop(&mut self) {
        Signal::notify_all(self.shared.signals_of(self.which));
    }
}

/// A worker's first requests. It can be shown that their messages are safe even after its session has ended.
pub struct UnmarkedRequests {
    shared: Arc<Shared<Layout>>,
    bytes: u64,
}

impl UnmarkedRequests {
    pub fn mark_safe(self) {
        self.shared.safe_requests.fetch_max(self.bytes, Release);
    }
}

impl NodeSession {
    /// Also gives the descriptor to pass to the worker. The lease starts out expired.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let (shared, file) = Shared::create("moorings-session")?;
        let shared = Arc::new(shared);
        Ok((
            Self {
                shared,
                read: 0,
                last_look: None,
                written: [0; 2],
                stalled: [false; 2],
                corrupt: false,
                clock_offset_ns: boottime_offset_ns()?,
            },
            file,
        ))
    }

    /// Appends what the worker has written, which may end in the middle of a frame.
    pub fn read_requests(&mut self, out: &mut Vec<u8>) -> Result<usize, Corrupt> {
        if self.corrupt {
            return Err(Corrupt);
        }
        let end = self.last_look.take().unwrap_or(u64::MAX);
        let len = self.shared.requests.read_up_to(end, &mut self.read, out)?;
        if len > 0 {
            self.shared.requests.reader.signal.notify();
        }
        Ok(len)
    }

    /// Writes as much as fits. After a short write, the worker's making room counts as work until
    /// a write (even an empty one) is taken whole.
    pub fn write_deliveries(&mut self, bytes: &[u8]) -> (usize, Option<Sleeper>) {
        self.write_for_sleeper(DELIVERIES, bytes)
    }

    /// Like [`write_deliveries`](Self::write_deliveries).
    pub fn write_notices(&mut self, bytes: &[u8]) -> (usize, Option<Sleeper>) {
        self.write_for_sleeper(NOTICES, bytes)
    }

    fn write_for_sleeper(&mut self, which: usize, bytes: &[u8]) -> (usize, Option<Sleeper>) {
        let len = self.write(which, bytes);
        let is_asleep = len > 0 && Signal::any_has_listeners(self.shared.signals_of(which));
        (len, is_asleep.then(|| Sleeper { shared: self.shared.clone(), which }))
    }

    fn write(&mut self, which: usize, bytes: &[u8]) -> usize {
        if bytes.is_empty() && !self.stalled[which] {
            return 0;
        }
        let ring = &self.shared.to_worker[which];
        let len = ring.write(&mut self.written[which], bytes).unwrap_or_else(|Corrupt| {
            self.corrupt = true;
            0
        });
        self.stalled[which] = len < bytes.len();
        ring.writer.stalled.store(self.stalled[which].into(), Release);
        len
    }

    /// Whether there are requests worth waking for, or room in a ring that was full.
    pub fn has_work(&self, wake: Wake) -> bool {
        let worker = &self.shared.requests.writer;
        let written = worker.written.load(Acquire);
        let requests = written != self.read
            && (wake == Wake::Anything || worker.urgent.load(Relaxed) > self.read);
        requests || self.corrupt || self.has_new_room()
    }

    /// Whether a ring that was full can now take more.
    pub fn has_new_room(&self) -> bool {
        (0..2).any(|i| self.stalled[i] && self.shared.to_worker[i].room(self.written[i]) != Ok(0))
    }

    /// All that have been read, unless those are marked as safe already.
    pub fn unmarked_requests(&self) -> Option<UnmarkedRequests> {
        (self.read > self.shared.safe_requests.load(Relaxed))
            .then(|| UnmarkedRequests { shared: self.shared.clone(), bytes: self.read })
    }

    /// How many bytes of deliveries the worker has taken, ever.
    pub fn deliveries_read(&self) -> u64 {
        let written = self.written[DELIVERIES];
        let room = self.shared.to_worker[DELIVERIES].room(written).unwrap_or(0);
        written.saturating_sub((crate::RING_BYTES - room) as u64)
    }

    /// When the worker's process last showed that it runs, by [`boottime`], if it ever has.
    pub fn heartbeat(&self) -> Option<Duration> {
        self.time(&self.shared.standing.heartbeat_boottime_ns)
    }

    /// In place of a heartbeat, for a worker that is known to have run since that time.
    pub fn note_run(&self, since: Duration) {
        self.shared.standing.beat(host_nanos(since, self.clock_offset_ns));
    }

    /// After so long without a heartbeat the worker has no lease, until its pause is excused.
    pub fn set_long_pause(&self, length: Duration) {
        let nanos = u64::try_from(length.as_nanos()).unwrap_or(u64::MAX);
        self.shared.standing.long_pause_ns.store(nanos, Release);
    }

    /// Such a pause, if it has ended. It shows here no later than its end does in the heartbeat.
    pub fn long_pause(&self) -> Option<Range<Duration>> {
        let end = self.time(&self.shared.standing.woke_boottime_ns)?;
        Some(self.time(&self.shared.standing.paused_boottime_ns).unwrap_or(end)..end)
    }

    pub fn excuse_long_pause(&self) {
        self.shared.standing.woke_boottime_ns.store(0, Release);
        self.shared.standing.news.notify();
    }

    fn time(&self, place: &AtomicU64) -> Option<Duration> {
        let nanos = place.load(Acquire);
        (nanos > 0).then(|| Duration::from_nanos(nanos.saturating_add_signed(self.clock_offset_ns)))
    }

    /// Lets the worker use its handles until [`boottime`](crate::boottime) reaches `deadline`. It is
    /// woken if the last lease has lapsed.
    pub fn set_lease(&self, deadline: Duration) {
        let Standing { lease_boottime_ns, news, .. } = &self.shared.standing;
        let last = self.time(lease_boottime_ns);
        self.set_deadline(lease_boottime_ns, deadline);
        // The clock is read after the store, so later than by any worker that missed that.
        fence(SeqCst);
        if last.is_none_or(|last| last <= boottime()) {
            news.notify();
        }
    }

    /// The same for the names that it remembers, once it has read the notices written so far.
    pub fn set_name_lease(&self, deadline: Duration) {
        self.set_deadline(&self.shared.standing.name_lease_boottime_ns, deadline);
    }

    fn set_deadline(&self, place: &AtomicU64, deadline: Duration) {
        place.store(host_nanos(deadline, self.clock_offset_ns), Release);
    }

    /// Makes every call of the worker fail from now on, including those that are waiting.
    /// The next read gives exactly the requests that the worker takes to have counted.
    pub fn expel(&mut self) {
        self.shared.standing.expelled.store(UNDECIDED, SeqCst);
        fence(SeqCst);
        let written = self.shared.requests.writer.written.load(Acquire);
        self.last_look = Some(self.shared.standing.decide(written).saturating_sub(1));
        self.shared.wake_worker();
    }

    /// The same for a node that will heed no more of its requests.
    pub fn expel_unheard(&self) {
        self.shared.standing.expelled.store(self.read + 1, SeqCst);
        self.shared.wake_worker();
    }

    #[inline]
    pub fn shelf(&self) -> &Shelf {
        &self.shared.shelf
    }

    /// If this is read after [`expel`](Self::expel), the worker will never take a later pin there.
    pub fn last_taken_in_slot_of(&self, pin: u64) -> u64 {
        self.shared.pins_taken.last_in_slot_of(pin)
    }
}

/// The worker's end of a session, apart from the positions in its rings.
pub struct WorkerSession {
    shared: Shared<Layout>,
    bell: Bellpull,
    clock_offset_ns: i64,
}

/// A worker's session, in parts that can be locked separately.
pub struct WorkerEnds {
    pub session: Arc<WorkerSession>,
    pub requests: Outlet,
    pub deliveries: Inlet,
    pub notices: Inlet,
}

impl WorkerSession {
    /// Whether a spin would take nothing from anybody, as of the node's last count.
    pub fn has_idle_cores(&self) -> bool {
        self.bell.has_idle_cores()
    }

    pub fn open(file: BorrowedFd, bell: Bellpull) -> io::Result<WorkerEnds> {
        let session = Arc::new(Self {
            shared: Shared::open(file, READ_WRITE)?,
            bell,
            clock_offset_ns: boottime_offset_ns()?,
        });
        let inlet = |which| Inlet { session: session.clone(), which, read: 0 };
        Ok(WorkerEnds {
            requests: Outlet { session: session.clone(), written: 0 },
            deliveries: inlet(DELIVERIES),
            notices: inlet(NOTICES),
            session,
        })
    }

    /// Says whether this ends a long pause, which the node has to judge.
    pub fn beat(&self) -> bool {
        self.shared.standing.beat(host_nanos(boottime(), self.clock_offset_ns))
    }

    pub fn is_expelled(&self) -> bool {
        self.shared.standing.expelled.load(Acquire) != 0
    }

    pub fn shelf(&self) -> &Shelf {
        &self.shared.shelf
    }

    /// Whether the pin may be used. Each side writes before it reads, so either the node sees that
    /// it is taken, or the worker sees that it is expelled.
    pub fn take_pin(&self, pin: u64) -> bool {
        self.shared.pins_taken.add(pin);
        self.shared.standing.expelled.load(SeqCst) == 0
    }

    /// It ends with a long pause, even for a thread that goes on before the one that beats.
    pub fn lease(&self) -> Duration {
        let standing = &self.shared.standing;
        let overslept_at = standing.overslept_at_ns().saturating_add_signed(self.clock_offset_ns);
        if standing.awaits_excuse() {
            return Duration::ZERO;
        }
        Duration::from_nanos(overslept_at).min(self.deadline(&standing.lease_boottime_ns))
    }

    pub fn name_lease(&self) -> Duration {
        self.deadline(&self.shared.standing.name_lease_boottime_ns)
    }

    fn deadline(&self, place: &AtomicU64) -> Duration {
        Duration::from_nanos(place.load(Acquire).saturating_add_signed(self.clock_offset_ns))
    }

    /// Notified when the node has read requests.
    pub fn room_signal(&self) -> &Signal {
        &self.shared.requests.reader.signal
    }

    pub fn delivery_signal(&self) -> &Signal {
        &self.shared.to_worker[DELIVERIES].reader.signal
    }

    pub fn notice_signal(&self) -> &Signal {
        &self.shared.to_worker[NOTICES].reader.signal
    }

    /// Notified with each of the last two, and when a lease that had lapsed is back.
    pub fn news_signal(&self) -> &Signal {
        &self.shared.standing.news
    }

    /// Wakes every thread that waits on one of the signals.
    pub fn wake_all(&self) {
        self.shared.wake_worker();
    }
}

/// Where a worker writes its requests.
pub struct Outlet {
    session: Arc<WorkerSession>,
    written: u64,
}

impl Outlet {
    pub fn room(&self) -> Result<usize, Corrupt> {
        self.session.shared.requests.room(self.written)
    }

    /// Writes as much as fits, and wakes the node if need be. A half-full ring is always urgent.
    pub fn write(&mut self, bytes: &[u8], urgent: bool) -> Result<usize, Corrupt> {
        let ring = &self.session.shared.requests;
        let len = ring.write(&mut self.written, bytes)?;
        if urgent || self.room()? < RING_BYTES / 2 {
            self.hurry();
        } else {
            self.session.bell.ring(false);
        }
        Ok(len)
    }

    /// Whether the node ignores the last write, because it came after the expulsion.
    /// It raises the flag before its last look, so a write that finds the flag down does count.
    pub fn was_cut_off(&self) -> bool {
        let standing = &self.session.shared.standing;
        let mark = match standing.expelled.load(Acquire) {
            UNDECIDED => standing.decide(self.written),
            mark => mark,
        };
        (1..=self.written).contains(&mark)
    }

    /// How many bytes have been written, ever.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// In how many of those the node has found every message to be safe.
    pub fn safe(&self) -> u64 {
        self.session.shared.safe_requests.load(Acquire)
    }

    /// Makes all that has been written urgent.
    pub fn hurry(&self) {
        self.session.shared.requests.writer.urgent.store(self.written, Relaxed);
        self.session.bell.ring(true);
    }
}

/// Where a worker reads its deliveries or its notices.
pub struct Inlet {
    session: Arc<WorkerSession>,
    which: usize,
    read: u64,
}

impl Inlet {
    /// Whether the node has written more, or has more that did not fit.
    pub fn has_more(&self) -> bool {
        let writer = &self.session.shared.to_worker[self.which].writer;
        writer.stalled.load(Acquire) != 0 || writer.written.load(Acquire) != self.read
    }

    /// Appends what the node has written, which may end in the middle of a frame.
    pub fn read(&mut self, out: &mut Vec<u8>) -> Result<usize, Corrupt> {
        let ring = &self.session.shared.to_worker[self.which];
        let len = ring.read(&mut self.read, out)?;
        if len > 0 {
            // Pairs with the fence in `arm`: either we see the stall, or the node sees the room.
            fence(SeqCst);
            if ring.writer.stalled.load(Relaxed) != 0 {
                self.session.bell.ring(true);
            }
        }
        Ok(len)
    }
}
