//! Waking the workers that have been given messages.
//!
//! A wake-up is a system call and an interrupt, and costs more than all else that the node does for
//! a message. So the loop makes only a few at a time, and hands more to a thread of their own.

use std::{io, mem::take, sync::mpsc, thread};

use moorings_shm::Sleeper;

/// Waking that thread costs as much as waking a worker, and makes each of them a little later.
const LEAST_HANDED_OVER: usize = 4;

pub struct Waker {
    sleepers: Vec<Sleeper>,
    thread: mpsc::Sender<Vec<Sleeper>>,
}

impl Waker {
    pub fn start() -> io::Result<Self> {
        let (thread, batches) = mpsc::channel();
        thread::Builder::new().name("waker".into()).spawn(|| batches.into_iter().for_each(drop))?;
        Ok(Self { sleepers: Vec::new(), thread })
    }

    pub fn add(&mut self, sleeper: Option<Sleeper>) {
        self.sleepers.extend(sleeper);
    }

    pub fn wake_all(&mut self) {
        if self.sleepers.len() < LEAST_HANDED_OVER {
            self.sleepers.clear();
        } else {
            _ = self.thread.send(take(&mut self.sleepers));
        }
    }
}
