//! Which stretches of the node's memory are in use here, through forks and the node's death.
//!
//! This is the client's only `unsafe` code, since it is where the node's word about a pin is believed.

#![allow(unsafe_code)]

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use moorings_ipc::{Pin, Request};
use moorings_shm::{Anchor, Arena, Mark, Readable, Writable, fork};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{End, Session};
use crate::{Result, error::nonsense};

/// Letting go of this much memory is worth waking the node for.
pub(super) const LARGE_BYTES: u64 = 64 << 20;

/// So that no request is too long.
const MOST_PINS_IN_A_REQUEST: usize = 1 << 20;

pub(super) struct Pins {
    /// Given up when the worker has ended, so that stale handles keep no memory mapped.
    arena: Option<Arc<Arena>>,
    /// The same, for as long as a buffer has it.
    in_use: Weak<Arena>,
    live: FxHashMap<u64, Pin>,
    /// Those of them that the program can see, and that a child therefore inherits.
    arrays: FxHashSet<u64>,
    /// Given up after the last pin.
    mark: Option<Mark>,
}

impl Pins {
    pub fn new(arena: Arena, mark: Mark) -> Self {
        let arena = Arc::new(arena);
        let in_use = Arc::downgrade(&arena);
        let (live, arrays) = Default::default();
        Self { arena: Some(arena), in_use, live, arrays, mark: Some(mark) }
    }

    /// Hands out no more buffers, and says whether the last has gone.
    pub fn close(&mut self) -> bool {
        self.arena = None;
        self.live.is_empty()
    }

    pub fn arena(&self) -> Option<Arc<Arena>> {
        self.in_use.upgrade()
    }

    pub fn give_up_mark(&mut self) {
        self.mark = None;
    }

    /// Whether a mark that children have is now theirs alone.
    fn advance_mark(&mut self) -> bool {
        self.mark.as_mut().is_some_and(|mark| mark.is_passed_on() && mark.advance().is_ok())
    }
}

fn stretch_of(pin: &Pin) -> Range<u64> {
    pin.offset..pin.offset + pin.len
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

    /// Tells the node to keep the stretch even if this worker is expelled or the node dies, and for its children.
    pub fn take(&self) -> Result<()> {
        let _no_fork = fork::postpone();
        self.session.pins().arrays.insert(self.pin.id);
        let too_late =
            || self.session.check().err().unwrap_or_else(|| nonsense("this worker's standing"));
        self.session.shared.take_pin(self.pin.id).then_some(()).ok_or_else(too_late)?;
        let is_kept = self.session.pins().mark.as_ref().is_some_and(|m| m.take_row(self.pin.row));
        is_kept.then_some(()).ok_or_else(|| self.session.explain(End::Disconnected))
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
        self.pins().arrays.remove(&pin.id);
        self.unpin(pin);
        self.pins().live.remove(&pin.id);
        if self.ended().is_some() {
            self.connection.nudge();
        }
    }

    pub(super) fn unpin(&self, pin: Pin) {
        if !self.is_disconnected() {
            let request = Request::Unpin(pin.id);
            let _ = self.with_outbox(|outbox| outbox.push(&request, pin.len >= LARGE_BYTES));
        }
    }

    /// A dead node frees nothing, so its workers free all but their buffers. No more can be made.
    pub(super) fn free_around_buffers(&self, arena: Option<&Arc<Arena>>) {
        let mut pins = self.pins();
        pins.close();
        let Some(arena) = arena.cloned().or_else(|| pins.arena()) else { return };
        let stretches: Vec<_> = pins.live.values().map(stretch_of).collect();
        let leftovers = pins.mark.as_ref().and_then(|mark| mark.leftovers().ok());
        drop(pins);
        // SAFETY: every stretch has a loan among these, and no more are made once the pins are closed.
        // A fork passes the mark on under the same lock.
        unsafe {
            let _ = leftovers.map(|leftovers| arena.free_unpinned(&leftovers, &stretches));
            let _ = arena.keep_only(stretches);
        }
    }

    /// Just before a fork. It can't fail, and waits for nothing: the requests are queued ahead of any
    /// `Unpin`, and if they never arrive the node keeps all of this worker's pins for the child.
    pub(super) fn keep_arrays_for_child(&self) -> Vec<Arc<Anchor>> {
        self.with_outbox(|outbox| {
            let mut pins = self.pins();
            let ids: Vec<_> = pins.arrays.iter().copied().collect();
            let Some(arena) = pins.arena().filter(|_| !ids.is_empty()) else { return Vec::new() };
            let lock =
                arena.keep_for_child(ids.iter().map(|id| stretch_of(&pins.live[id])).collect());
            let mark = pins.mark.as_mut().map(Mark::pass_on);
            let has_advanced = pins.advance_mark();
            if !self.is_disconnected() {
                let forks = ids.chunks(MOST_PINS_IN_A_REQUEST).map(|ids| Request::Fork(ids.into()));
                for request in forks.chain(has_advanced.then_some(Request::NextMark)) {
                    outbox.push(&request, true).expect("it is short enough");
                }
            }
            lock.into_iter().chain(mark).collect()
        })
    }

    /// In case that could not be done at the fork, for want of a descriptor.
    pub(super) fn leave_mark_to_children(&self) {
        // Or every heartbeat would wait for a slow fork.
        if !self.pins().mark.as_ref().is_some_and(Mark::is_passed_on) {
            return;
        }
        let _no_fork = fork::postpone();
        self.with_outbox(|outbox| {
            // Once it is disconnected, its forks are not reported, so the node must count every mark.
            let has_advanced = self.pins().advance_mark();
            if has_advanced && !self.is_disconnected() {
                let _ = outbox.push(&Request::NextMark, false);
            }
        });
    }
}
