//! Waking the workers that have been given messages or answers.
//!
//! A wake-up is a system call and an interrupt, and costs more than all else that the node does for
//! a message. So a loop that has many to make hands them to other threads. One that has time makes
//! them itself, since waking such a thread costs as much as waking a worker, and makes each later.
//! On a crowded host, receivers are woken from a [`WakeLine`] instead.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use moorings_protocol::Time;
use moorings_shm::{Alarm, Sleeper};

use super::{crowding::Crowding, wake_line::WakeLine};

const LEAST_HANDED_OVER: usize = 4;
/// What one thread takes on at a time, the loop included. It lasts about 50 µs.
const BATCH: usize = 16;
/// The loop has time for one in each of these, on average over [`SAVED_UP`].
const BETWEEN_OWN: Duration = Duration::from_micros(100);
const SAVED_UP: Duration = Duration::from_millis(10);
const MOST_THREADS: usize = 4;
/// The line costs CPU, and gains only for calls. So it is used for this long after a worker has slept through one.
const AFTER_A_CALL: Duration = Duration::from_secs(1);

pub struct Waker {
    alarms: Vec<Alarm>,
    /// The time of this turn.
    now: Time,
    has_calls_until: Time,
    crowding: Crowding,
    line: WakeLine,
    /// The first is there from the start. Another starts when all have a batch waiting.
    threads: Vec<Thread>,
    /// When the loop will have made up for the wake-ups that it has made itself.
    rested_at: Instant,
    /// Workers are waiting for it, so it has time for none.
    pub is_loop_behind: bool,
}

struct Thread {
    batches: mpsc::Sender<Vec<Alarm>>,
    waiting: Arc<AtomicUsize>,
}

impl Thread {
    fn start() -> io::Result<Self> {
        let (batches, received) = mpsc::channel::<Vec<Alarm>>();
        let waiting = Arc::new(AtomicUsize::new(0));
        let left = waiting.clone();
        thread::Builder::new().name("waker".into()).spawn(move || {
            for alarm in received.into_iter().flatten() {
                alarm.ring();
                left.fetch_sub(1, Relaxed);
            }
        })?;
        Ok(Self { batches, waiting })
    }

    fn batches_waiting(&self) -> usize {
        self.waiting.load(Relaxed) / BATCH
    }
}

impl Waker {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            alarms: Vec::new(),
            now: Time::ZERO,
            has_calls_until: Time::ZERO,
            crowding: Crowding::default(),
            line: WakeLine::default(),
            threads: vec![Thread::start()?],
            rested_at: Instant::now(),
            is_loop_behind: false,
        })
    }

    pub fn tick(&mut self, now: Time) {
        self.now = now;
        self.crowding.forget_the_stale(now);
        self.line.tend(now);
    }

    /// When [`Self::tick`] is next needed.
    pub fn next_tick(&self) -> Option<Time> {
        self.line.next_due()
    }

    /// For a worker that has been given answers or other notices.
    pub fn add_caller(&mut self, sleeper: Option<Sleeper>) {
        let Some(alarm) = sleeper.map(Sleeper::into_alarm) else { return };
        self.has_calls_until = self.now + AFTER_A_CALL;
        self.alarms.push(alarm);
    }

    /// For a worker that has been given messages.
    pub fn add_receiver(&mut self, sleeper: Option<Sleeper>) {
        let Some(alarm) = sleeper.map(Sleeper::into_alarm) else { return };
        self.crowding.note(&alarm, self.now);
        let should_wait = self.now < self.has_calls_until && self.crowding.is_crowded(self.now);
        if !(should_wait && self.line.join(&alarm, self.now)) {
            self.alarms.push(alarm);
        }
    }

    pub fn wake_all(&mut self) {
        self.line.set_going();
        let is_few = self.alarms.len() < LEAST_HANDED_OVER;
        if !self.is_loop_behind && (is_few || self.takes_time_for_them()) {
            return self.alarms.drain(..).for_each(|alarm| alarm.ring());
        }
        while !self.alarms.is_empty() {
            let batch = Vec::from_iter(self.alarms.drain(..BATCH.min(self.alarms.len())));
            let thread = self.least_busy();
            thread.waiting.fetch_add(batch.len(), Relaxed);
            _ = thread.batches.send(batch);
        }
    }

    fn takes_time_for_them(&mut self) -> bool {
        let (now, count) = (Instant::now(), self.alarms.len());
        let has_time = count <= BATCH && self.rested_at < now + SAVED_UP;
        if has_time {
            self.rested_at = self.rested_at.max(now) + BETWEEN_OWN * count as u32;
        }
        has_time
    }

    fn least_busy(&mut self) -> &Thread {
        let are_all_busy = self.threads.iter().all(|thread| thread.batches_waiting() > 0);
        if are_all_busy && self.threads.len() < MOST_THREADS {
            self.threads.extend(Thread::start());
        }
        self.threads.iter().min_by_key(|thread| thread.batches_waiting()).expect("there is one")
    }
}
