//! Which pins a worker has taken, so that its node can take back the rest if it is expelled.
//!
//! Each pin's id names a slot, in which the worker keeps the highest id that it has taken. A pin
//! that was taken is therefore never missed, whichever slot it was given. One that has a slot to
//! itself is never taken for an array by mistake either.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The lowest are used first, and the pages of the rest cost nothing.
const SLOTS: usize = if cfg!(test) { 2 } else { 1 << 13 };

/// For all the pins that find no slot free.
const SHARED_SLOT: u16 = SLOTS as u16 - 1;

/// An id is a slot, above a serial of this many bits.
const SERIAL_BITS: u32 = u64::BITS - SLOTS.ilog2();

fn slot_of(pin: u64) -> u16 {
    (pin >> SERIAL_BITS) as u16
}

#[cfg_attr(test, derive(Default))]
#[repr(C)]
pub(crate) struct PinsTaken([AtomicU64; SLOTS]);

impl PinsTaken {
    pub fn add(&self, pin: u64) {
        self.0[usize::from(slot_of(pin))].fetch_max(pin, SeqCst);
    }

    pub fn last_in_slot_of(&self, pin: u64) -> u64 {
        self.0[usize::from(slot_of(pin))].load(SeqCst)
    }
}

/// The node's source of ids for one worker's pins. No id is used twice.
#[derive(Default)]
pub struct PinIds {
    last_serial: u64,
    slots_used: u16,
    free_slots: Vec<u16>,
}

impl PinIds {
    pub fn begin(&mut self) -> u64 {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            let unused = self.slots_used;
            self.slots_used = SHARED_SLOT.min(unused + 1);
            unused
        });
        self.last_serial += 1;
        u64::from(slot) << SERIAL_BITS | self.last_serial
    }

    pub fn end(&mut self, pin: u64) {
        self.free_slots.extend(Some(slot_of(pin)).filter(|slot| *slot != SHARED_SLOT));
    }
}
