//! Waking a crowded host's receivers in turn, as its cores come free.
//!
//! To wake them all at once only moves them to the kernel's queues. There they share the cores equally with
//! the puts and fetches that are under way, and every step of those waits behind all of them. So their alarms
//! go to a thread that the kernel runs only on a free core. See journal/cpu-of-a-handoff.md.
//!
//! Invariants: each message is in its ring before it joins the line, so a worker that looks finds it. Nobody
//! waits here for over [`LONGEST_WAIT`], whatever becomes of the thread. The loop never waits for the thread,
//! which takes no lock and frees nothing while it serves.

use std::{
    collections::VecDeque,
    io,
    mem::take,
    sync::{
        Arc,
        atomic::{
            AtomicUsize,
            Ordering::{Acquire, Release},
        },
        mpsc::{self, TryRecvError},
    },
    thread,
    time::Duration,
};

use moorings_protocol::Time;
use moorings_shm::Alarm;

/// The loop then rings the alarm itself.
const LONGEST_WAIT: Duration = Duration::from_millis(20);
/// If every wait is that long for this time, no core ever comes free, and the line closes for [`REST`].
const PATIENCE: Duration = Duration::from_millis(100);
const REST: Duration = Duration::from_secs(2);
/// The thread ends after this long with no use, since a process that dies has to wait for it to get a core.
const UNUSED_FOR: Duration = Duration::from_secs(2);
const PLACES: usize = 1024;

#[derive(Default)]
pub struct WakeLine {
    usher: Option<Usher>,
    /// All that the thread has yet to finish with, and when each joined.
    waiting: VecDeque<(Alarm, Time)>,
    /// The loop has rung so many of the first of those.
    overdue: usize,
    /// Since when the loop has had to ring them all.
    failing_since: Option<Time>,
    closed_until: Time,
    used_at: Time,
    has_newcomers: bool,
}

struct Usher {
    alarms: mpsc::SyncSender<Alarm>,
    thread: thread::Thread,
    /// How many it has finished with since the loop last looked.
    finished: Arc<AtomicUsize>,
}

impl Usher {
    fn start() -> io::Result<Self> {
        let (alarms, received) = mpsc::sync_channel::<Alarm>(PLACES);
        let finished = Arc::new(AtomicUsize::new(0));
        let count = finished.clone();
        let thread = thread::Builder::new().name("usher".into()).spawn(move || {
            moorings_shm::run_only_on_free_cores();
            loop {
                // A receive that blocks would share a lock with the loop.
                match received.try_recv().map(|alarm| alarm.ring()) {
                    Ok(()) => _ = count.fetch_add(1, Release),
                    Err(TryRecvError::Empty) => thread::park(),
                    Err(TryRecvError::Disconnected) => return,
                }
            }
        })?;
        Ok(Self { alarms, thread: thread.thread().clone(), finished })
    }
}

impl WakeLine {
    /// `false` if the caller must ring it. Otherwise [`Self::set_going`] must follow.
    pub fn join(&mut self, alarm: &Alarm, now: Time) -> bool {
        if now < self.closed_until || self.waiting.len() == PLACES {
            return false;
        }
        if self.usher.is_none() {
            self.usher = Usher::start().inspect_err(|_| self.closed_until = now + REST).ok();
        }
        let is_sent =
            self.usher.as_ref().is_some_and(|it| it.alarms.try_send(alarm.clone()).is_ok());
        if is_sent {
            self.waiting.push_back((alarm.clone(), now));
            (self.used_at, self.has_newcomers) = (now, true);
        }
        is_sent
    }

    pub fn set_going(&mut self) {
        if take(&mut self.has_newcomers) {
            self.usher.iter().for_each(|usher| usher.thread.unpark());
        }
    }

    /// When [`Self::tend`] must next be called.
    pub fn next_due(&self) -> Option<Time> {
        self.waiting.get(self.overdue).map(|(_, since)| *since + LONGEST_WAIT)
    }

    pub fn tend(&mut self, now: Time) {
        let Some(usher) = &self.usher else { return };
        let finished = usher.finished.swap(0, Acquire);
        self.waiting.drain(..finished);
        self.failing_since.take_if(|_| finished > self.overdue);
        self.overdue = self.overdue.saturating_sub(finished);
        while self.next_due().is_some_and(|at| at <= now) {
            self.waiting[self.overdue].0.insist();
            self.overdue += 1;
            if self.failing_since.get_or_insert(now).saturating_add(PATIENCE) <= now {
                (self.closed_until, self.failing_since) = (now + REST, None);
            }
        }
        let is_unused = self.waiting.is_empty() && self.used_at + UNUSED_FOR <= now;
        if let Some(Usher { alarms, thread, .. }) = self.usher.take_if(|_| is_unused) {
            drop(alarms);
            thread.unpark();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use moorings_shm::{Bellpull, Doorbell, NodeSession, WorkerEnds, WorkerSession};

    use super::*;

    const START: Time = Time::from_secs(100);

    struct Receiver(NodeSession, WorkerEnds);

    impl Receiver {
        fn new() -> Self {
            let ((node, file), doorbell) =
                (NodeSession::create().unwrap(), Doorbell::new().unwrap());
            let bell =
                Bellpull::open(doorbell.descriptors().map(|it| it.try_clone_to_owned().unwrap()));
            Self(node, WorkerSession::open(file.as_fd(), bell.unwrap()).unwrap())
        }

        fn sleep_through_a_message(&mut self) -> Alarm {
            self.1.session.delivery_signal().listen();
            self.0.write_deliveries(b"tide").1.unwrap().into_alarm()
        }

        fn wake_ups(&self) -> u32 {
            self.1.session.delivery_signal().wake_count()
        }
    }

    /// A line whose thread never gets a core.
    fn starved() -> (WakeLine, mpsc::Receiver<Alarm>) {
        let (alarms, unread) = mpsc::sync_channel(PLACES);
        let usher = Usher { alarms, thread: thread::current(), finished: Arc::default() };
        (WakeLine { usher: Some(usher), ..WakeLine::default() }, unread)
    }

    #[test]
    fn the_thread_wakes_a_receiver_once_for_two_messages_and_ends_when_unused() {
        let (mut line, mut receiver) = (WakeLine::default(), Receiver::new());
        for alarm in [(); 2].map(|()| receiver.sleep_through_a_message()) {
            assert!(line.join(&alarm, START));
        }
        line.set_going();
        while line.next_due().is_some() {
            thread::sleep(Duration::from_millis(1));
            line.tend(START);
        }
        assert_eq!(receiver.wake_ups(), 1);
        line.tend(START + UNUSED_FOR);
        assert!(line.usher.is_none());
    }

    #[test]
    fn the_loop_wakes_whoever_has_waited_too_long_and_the_late_thread_wakes_nobody() {
        let ((mut line, unread), mut receiver) = (starved(), Receiver::new());
        assert!(line.join(&receiver.sleep_through_a_message(), START));
        line.tend(START + LONGEST_WAIT / 2);
        assert_eq!((receiver.wake_ups(), line.next_due()), (0, Some(START + LONGEST_WAIT)));
        line.tend(START + LONGEST_WAIT);
        assert_eq!((receiver.wake_ups(), line.next_due()), (1, None));
        receiver.1.session.delivery_signal().listen();
        unread.try_recv().unwrap().ring();
        assert_eq!(receiver.wake_ups(), 1);
    }

    #[test]
    fn it_closes_for_a_while_if_no_core_ever_comes_free() {
        let ((mut line, _unread), mut receiver) = (starved(), Receiver::new());
        let mut now = START;
        while line.join(&receiver.sleep_through_a_message(), now) {
            now += LONGEST_WAIT;
            line.tend(now);
        }
        assert_eq!(now, START + LONGEST_WAIT + PATIENCE);
        assert!(line.join(&receiver.sleep_through_a_message(), now + REST));
    }
}
