//! Which pins a worker has taken, so that its node can take back the rest if it is expelled.
//!
//! Each pin's id names a slot, in which the worker keeps the highest id that it has taken. A pin
//! that was taken is therefore never missed, whichever slot it was given. One that has a slot to
//! itself is never taken for an array by mistake either.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The lowest are used first, and the pages of the rest cost nothing.
const SLOTS: usize = if cfg!(test) { 2 } else { 1 << 24 };

/// For all the pins that find no slot free.
const SHARED_SLOT: usize = SLOTS - 1;

/// An id is a slot, above a count of that slot's uses in this many bits.
const COUNT_BITS: u32 = u64::BITS - SLOTS.ilog2();

fn slot_of(pin: u64) -> usize {
    (pin >> COUNT_BITS) as usize
}

#[cfg_attr(test, derive(Default))]
#[repr(C)]
pub(crate) struct PinsTaken([AtomicU64; SLOTS]);

impl PinsTaken {
    pub fn add(&self, pin: u64) {
        self.0[slot_of(pin)].fetch_max(pin, SeqCst);
    }

    pub fn last_in_slot_of(&self, pin: u64) -> u64 {
        self.0[slot_of(pin)].load(SeqCst)
    }
}

/// The node's source of ids for one worker's pins. No id is used twice.
#[derive(Default)]
pub struct PinIds {
    slots_used: usize,
    shared_slot_uses: u64,
    /// For each slot that is free again, its next id.
    free: Vec<u64>,
}

impl PinIds {
    pub fn begin(&mut self) -> u64 {
        self.free.pop().unwrap_or_else(|| {
            let slot = self.slots_used;
            self.slots_used = SHARED_SLOT.min(slot + 1);
            self.shared_slot_uses += u64::from(slot == SHARED_SLOT);
            (slot as u64) << COUNT_BITS | self.shared_slot_uses.max(1)
        })
    }

    /// A slot whose count has run out is not used again.
    pub fn end(&mut self, pin: u64) {
        if slot_of(pin) != SHARED_SLOT && slot_of(pin + 1) == slot_of(pin) {
            self.free.push(pin + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So a pin that was taken is never above the highest taken in its slot.
    #[test]
    fn with_more_pins_than_slots_each_slots_ids_still_only_rise() {
        let (mut ids, mut live, mut highest) = (PinIds::default(), Vec::new(), [0; SLOTS]);
        for round in 0..1000 {
            let pin = ids.begin();
            assert!(pin > std::mem::replace(&mut highest[slot_of(pin)], pin));
            live.push(pin);
            if live.len() > 5 {
                ids.end(live.swap_remove(round % 5));
            }
        }
    }
}
