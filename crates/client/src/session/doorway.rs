//! Waiting for mail at the door as well as at the ring.
//!
//! A worker opens its door when it first sleeps for mail while its node has a directory. One thread at a
//! time sleeps there, and the others on their signals. Invariant: when that one leaves, or anyone finds a
//! datagram, all that are waiting for mail look again.

use std::{
    cell::Cell,
    sync::atomic::{
        AtomicBool, AtomicU8, AtomicU64, AtomicUsize,
        Ordering::{Relaxed, SeqCst},
    },
    time::Duration,
};

use moorings_ipc::{Direct, Request};
use moorings_shm::Signal;

use super::Session;

const UNOPENED: u8 = 0;
const OPEN: u8 = 1;
const SHUT: u8 = 2;

#[derive(Default)]
pub(super) struct Doorway {
    /// It only rises, and only under the outbox's lock.
    state: AtomicU8,
    waiters: AtomicUsize,
    has_sleeper: AtomicBool,
    sleeps: AtomicU64,
    /// The socket is read only when this says that it is worth a system call.
    is_readable: AtomicBool,
}

impl Doorway {
    pub fn sleeps(&self) -> u64 {
        self.sleeps.load(Relaxed)
    }

    pub fn is_open(&self) -> bool {
        self.state.load(Relaxed) == OPEN
    }

    pub fn set_readable(&self) {
        self.is_readable.store(true, SeqCst);
    }

    pub fn take_readable(&self) -> bool {
        self.is_readable.load(SeqCst) && self.is_readable.swap(false, SeqCst)
    }
}

/// A thread that is waiting for mail.
pub(crate) struct Waiter<'a> {
    session: &'a Session,
    has_dozed: Cell<bool>,
}

impl Session {
    pub fn wait_at_door(&self) -> Waiter<'_> {
        self.doorway.waiters.fetch_add(1, SeqCst);
        Waiter { session: self, has_dozed: Cell::new(false) }
    }

    /// It is for good. What is sent meanwhile comes through the node.
    pub fn shut_door(&self) {
        if self.doorway.state.load(Relaxed) != SHUT {
            self.set_door(None);
        }
    }

    fn set_door(&self, port: Option<u16>) {
        let state = if port.is_some() { OPEN } else { SHUT };
        let _ = self.request(|outbox| match (self.doorway.state.fetch_max(state, SeqCst), state) {
            (UNOPENED, OPEN) | (OPEN, SHUT) => {
                outbox.push(&Request::Direct(Direct::Door(port)), true)
            }
            _ => Ok(()),
        });
    }
}

impl Waiter<'_> {
    /// Like [`Signal::wait`].
    pub fn sleep(&self, signal: &Signal, key: u32, timeout: Duration) {
        let (session, doorway) = (self.session, &self.session.doorway);
        doorway.sleeps.fetch_add(1, Relaxed);
        if doorway.state.load(Relaxed) == UNOPENED && session.directory.number().is_some() {
            session.set_door(session.port());
        }
        if doorway.state.load(SeqCst) != OPEN || doorway.has_sleeper.swap(true, SeqCst) {
            return signal.wait(key, timeout);
        }
        self.has_dozed.set(true);
        let outcome = session.shared.doze(signal, key, timeout);
        doorway.has_sleeper.store(false, SeqCst);
        match outcome {
            Some(true) => doorway.set_readable(),
            Some(false) => return,
            None => session.shut_door(),
        }
        self.wake_others();
    }

    /// For one that has had no time to sleep. Says whether another look is worth making.
    pub fn glance(&self) -> bool {
        let session = self.session;
        let has_one = session.doorway.is_open() && session.shared.door().has_datagram();
        if has_one {
            session.doorway.set_readable();
            self.wake_others();
        }
        has_one
    }

    fn wake_others(&self) {
        if self.session.doorway.waiters.load(SeqCst) > 1 {
            self.session.shared.wake_all();
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if self.has_dozed.get() && !self.session.doorway.has_sleeper.load(SeqCst) {
            self.wake_others();
        }
        self.session.doorway.waiters.fetch_sub(1, SeqCst);
    }
}
