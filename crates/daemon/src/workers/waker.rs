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
    line: Arc<std::sync::Mutex<std::collections::VecDeque<(Instant, Sleeper)>>>,
    idler: thread::Thread,
    woken: std::collections::VecDeque<(Instant, Sleeper)>,
    /// The first is there from the start. Another starts when all have a batch waiting.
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
                sleeper.wake();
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
        let line: Arc<std::sync::Mutex<std::collections::VecDeque<(Instant, Sleeper)>>> = Default::default();
        let its = line.clone();
        let idler = thread::Builder::new().name("idler".into()).spawn(move || {
            moorings_shm::be_idle();
            loop {
                let next = its.lock().unwrap().pop_front();
                match next { Some((_, it)) => it.wake(), None => thread::park() }
            }
        })?.thread().clone();
        Ok(Self {
            line, idler, woken: Default::default(),
            sleepers: Vec::new(),
            threads: vec![Thread::start()?],
            rested_at: Instant::now(),
            is_loop_behind: false,
        })
    }

    pub fn add(&mut self, sleeper: Option<Sleeper>) {
        self.sleepers.extend(sleeper);
    }

    pub fn wake_all(&mut self) {
        use moorings_shm::on;
        let (idle, window) = (on("idle"), on("window"));
        if let Ok(mut line) = self.line.try_lock() {
            let now = Instant::now();
            let limit = Duration::from_millis(if on("b20") { 20 } else if on("b10") { 10 } else if on("b2") { 2 } else { 4 });
            if idle || window { line.extend(self.sleepers.extract_if(.., |it| it.is_for_mail()).map(|it| (now, it))); }
            self.woken.retain(|(at, it)| now < *at + limit && !it.has_run());
            while line.front().is_some_and(|(at, _)| *at + limit <= now || if window { self.woken.front().is_none_or(|(at, _)| on("grace") && now < *at + Duration::from_micros(150)) } else { !idle }) {
                let (_, it) = line.pop_front().unwrap();
                it.wake();
                if window { self.woken.push_back((now, it)); }
            }
            let has = !line.is_empty();
            drop(line);
            if has && idle { self.idler.unpark(); }
        }
        let is_few = self.sleepers.len() < LEAST_HANDED_OVER;
        if !self.is_loop_behind && (is_few || self.takes_time_for_them()) {
            return self.sleepers.drain(..).for_each(|it| it.wake());
        }
        while !self.sleepers.is_empty() {
            let batch = Vec::from_iter(self.sleepers.drain(..BATCH.min(self.sleepers.len())));
            let thread = self.least_busy();
            thread.waiting.fetch_add(batch.len(), Relaxed);
            _ = thread.batches.send(batch);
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

    fn least_busy(&mut self) -> &Thread {
        let are_all_busy = self.threads.iter().all(|thread| thread.batches_waiting() > 0);
        if are_all_busy && self.threads.len() < MOST_THREADS {
            self.threads.extend(Thread::start());
        }
        self.threads.iter().min_by_key(|thread| thread.batches_waiting()).expect("there is one")
    }
}
