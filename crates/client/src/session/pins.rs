//! Which stretches of the node's memory are in use here, through forks and the node's death.
//!
//! This is the client's only `unsafe` code, since it is where the node's word about a pin is believed.

#![allow(unsafe_code)]

use std::{
    ops::Range,
    os::fd::OwnedFd,
    sync::{Arc, Weak},
    time::Duration,
};

use moorings_ipc::{Pin, Request};
use moorings_shm::{Arena, Readable, Writable};
use rustc_hash::FxHashMap;

use super::Session;
use crate::{Result, Wait, error::nonsense};

/// Letting go of this much memory is worth waking the node for.
pub(super) const LARGE_BYTES: u64 = 64 << 20;

/// How long a fork waits for a full ring to take its request.
const FORK_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Pins {
    /// Given up when the worker has ended, so that stale handles keep no memory mapped.
    arena: Option<Arc<Arena>>,
    /// The same, for as long as a buffer has it.
    in_use: Weak<Arena>,
    live: FxHashMap<u64, Pin>,
}

impl Pins {
    pub fn new(arena: Arena) -> Self {
        let arena = Arc::new(arena);
        let in_use = Arc::downgrade(&arena);
        Self { arena: Some(arena), in_use, live: FxHashMap::default() }
    }

    /// Hands out no more buffers, and says whether the last has gone.
    pub fn close(&mut self) -> bool {
        self.arena = None;
        self.live.is_empty()
    }

    pub fn arena(&self) -> Option<Arc<Arena>> {
        self.in_use.upgrade()
    }

    /// Should the node die, no worker frees what is pinned now while the descriptor is open.
    pub fn lock_for_child(&self) -> Option<OwnedFd> {
        self.arena().filter(|_| !self.live.is_empty())?.keep_for_child(self.stretches())
    }

    fn stretches(&self) -> Vec<Range<u64>> {
        self.live.values().map(|pin| pin.offset..pin.offset + pin.len).collect()
    }
}

/// Keeps a pin in force, through forks and the node's death, until it is dropped.
pub(crate) struct Loan {
    pub session: Arc<Session>,
    pin: Pin,
}

impl Loan {
    pub fn id(&self) -> u64 {
        self.pin.id
    }

    /// Tells the node to keep the stretch even if this worker is expelled.
    pub fn take(&self) -> Result<()> {
        let too_late =
            || self.session.check().err().unwrap_or_else(|| nonsense("this worker's standing"));
        self.session.shared.take_pin(self.pin.id).then_some(()).ok_or_else(too_late)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.session.take_back(self.pin);
    }
}

impl Session {
    /// For a pin that came with a fetched value.
    pub fn lend_value(self: &Arc<Self>, pin: Pin) -> Result<Readable<Loan>> {
        let (arena, loan) = self.lend(pin)?;
        loan.take()?;
        // SAFETY: the node lends only finished values, and changes none while its pin is taken.
        unsafe { arena.readable(pin.offset, pin.len, loan) }
            .ok_or_else(|| nonsense("a value's address"))
    }

    /// For a pin that answered a request for room. Until its loan is taken, what is written there is
    /// lost if the worker is expelled.
    pub fn lend_room(self: &Arc<Self>, pin: Pin) -> Result<Writable<Loan>> {
        let (arena, loan) = self.lend(pin)?;
        // SAFETY: the node gives these addresses to nobody else until they are unpinned, and reads
        // only what it is told has been written. It may take the pages of an expelled worker's put,
        // and the worst that comes of that is a wrong checksum for a put that has failed.
        unsafe { arena.writable(pin.offset, pin.len, loan) }
            .ok_or_else(|| nonsense("a value's address"))
    }

    fn lend(self: &Arc<Self>, pin: Pin) -> Result<(Arc<Arena>, Loan)> {
        let mut pins = self.pins();
        let Some(arena) = pins.arena.clone() else {
            drop(pins);
            self.unpin(pin);
            return Err(self.check().expect_err("pins close only after the end"));
        };
        pins.live.insert(pin.id, pin);
        Ok((arena, Loan { session: self.clone(), pin }))
    }

    fn take_back(&self, pin: Pin) {
        if self.is_inherited() {
            return;
        }
        self.unpin(pin);
        self.pins().live.remove(&pin.id);
        if self.ended().is_some() {
            self.connection.nudge();
        }
    }

    pub(super) fn unpin(&self, pin: Pin) {
        if !self.connection.is_shared_with_children() && !self.is_disconnected() {
            let request = Request::Unpin(pin.id);
            let _ = self.with_outbox(|outbox| outbox.push(&request, pin.len >= LARGE_BYTES));
        }
    }

    /// A dead node frees nothing, so its workers free all but their buffers. No more can be made.
    pub(super) fn free_around_buffers(&self) {
        let mut pins = self.pins();
        pins.close();
        let Some(arena) = pins.arena() else { return };
        let stretches = pins.stretches();
        drop(pins);
        // SAFETY: every stretch has a loan among these, and no more are made once the pins are closed.
        let _ = unsafe { arena.keep_only(stretches) };
    }

    /// Tells the node to keep what is pinned now for as long as the returned descriptor is open.
    pub(super) fn pin_for_child(&self) -> Option<OwnedFd> {
        if self.pins().live.is_empty() || self.is_disconnected() {
            return None;
        }
        let pipe = self.connection.send_pipe().ok().filter(|_| {
            self.with_outbox(|outbox| outbox.push(&Request::Fork, true)).is_ok()
                && self.await_empty_outbox(Wait::at_most(FORK_PATIENCE)).is_ok()
        });
        if pipe.is_none() {
            // The node could not be told. Never unpinning, and letting the child hold the socket
            // open, wastes memory but keeps the child's arrays right.
            self.connection.share_with_children();
        }
        pipe
    }
}
