//! Waking the workers that have been given messages or answers.
//!
//! A wake-up is a system call and an interrupt, and costs more than all else that the node does for
//! a message. So a loop that has many to make hands them to other threads. One that has time makes
//! them itself, since waking such a thread costs as much as waking a worker, and makes each later.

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

use moorings_shm::Sleeper;

const LEAST_HANDED_OVER: usize = 4;
/// What one thread takes on at a time, the loop included. It lasts about 50 µs.
const BATCH: usize = 16;
/// The loop has time for one in each of these, on average over [`SAVED_UP`].
const BETWEEN_OWN: Duration = Duration::from_micros(100);
const SAVED_UP: Duration = Duration::from_millis(10);
const MOST_THREADS: usize = 4;

pub struct Waker {
    sleepers: Vec<Sleeper>,
    /// One starts when there is none without a batch waiting.
    threads: Vec<Thread>,
    /// When the loop will have made up for the wake-ups that it has made itself.
    rested_at: Instant,
    /// Workers are waiting for it, so it has time for none.
    pub is_loop_behind: bool,
}

struct Thread {
    batches: mpsc::Sender<Vec<Sleeper>>,
    waiting: Arc<AtomicUsize>,
}

impl Thread {
    fn start() -> io::Result<Self> {
        let (batches, received) = mpsc::channel::<Vec<Sleeper>>();
        let waiting = Arc::new(AtomicUsize::new(0));
        let left = waiting.clone();
        thread::Builder::new().name("waker".into()).spawn(move || {
            for sleeper in received.into_iter().flatten() {
                drop(sleeper);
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
    pub fn new() -> Self {
        Self {
            sleepers: Vec::new(),
            threads: Vec::new(),
            rested_at: Instant::now(),
            is_loop_behind: false,
        }
    }

    pub fn add(&mut self, sleeper: Option<Sleeper>) {
        self.sleepers.extend(sleeper);
    }

    /// Wakes those whose calls have been answered, if they are few. Those that only have messages wait for
    /// [`Self::wake_all`], unless they are a whole batch.
    pub fn wake_urgent(&mut self) {
        let answered = self.sleepers.iter().filter(|sleeper| sleeper.has_notices()).count();
        if answered < LEAST_HANDED_OVER && !self.is_loop_behind {
            self.sleepers.retain(|sleeper| !sleeper.has_notices());
        }
        if answered >= LEAST_HANDED_OVER || self.is_loop_behind || self.sleepers.len() >= BATCH {
            self.wake_all();
        }
    }

    pub fn wake_all(&mut self) {
        let is_few = self.sleepers.len() < LEAST_HANDED_OVER;
        if !self.is_loop_behind && (is_few || self.takes_time_for_them()) {
            return self.sleepers.clear();
        }
        while !self.sleepers.is_empty() {
            let batch = Vec::from_iter(self.sleepers.drain(..BATCH.min(self.sleepers.len())));
            // If no thread can be started, dropping the batch wakes them from here.
            if let Some(thread) = self.least_busy() {
                thread.waiting.fetch_add(batch.len(), Relaxed);
                _ = thread.batches.send(batch);
            }
        }
    }

    fn takes_time_for_them(&mut self) -> bool {
        let (now, count) = (Instant::now(), self.sleepers.len());
        let has_time = count <= BATCH && self.rested_at < now + SAVED_UP;
        if has_time {
            self.rested_at = self.rested_at.max(now) + BETWEEN_OWN * count as u32;
        }
        has_time
    }

    fn least_busy(&mut self) -> Option<&Thread> {
        let are_all_busy = self.threads.iter().all(|thread| thread.batches_waiting() > 0);
        if are_all_busy && self.threads.len() < MOST_THREADS {
            self.threads.extend(Thread::start());
        }
        self.threads.iter().min_by_key(|thread| thread.batches_waiting())
    }
}
