//! Pins that a node has laid out for a worker, which can take one without asking.
//!
//! Invariant: each is either taken or taken back, never both. Either is one exchange on its id, and no
//! id is used twice, so what was read before a successful exchange belongs to that id.

use std::{
    ops::Range,
    sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release},
};

use crate::sync::AtomicU64;

const PLACES: usize = if cfg!(test) { 2 } else { 128 };

/// Each look asks for so many more, up to one for each place. A worker that only passes handles on
/// therefore costs its node nothing.
const WISHES_PER_LOOK: u64 = 2;

/// A pin's id, which is never zero, and three words that say where it is.
pub type Shelved = (u64, [u64; 3]);

#[cfg_attr(test, derive(Default))]
#[repr(C, align(64))]
pub struct Shelf {
    wishes: AtomicU64,
    places: [Place; PLACES],
}

#[cfg_attr(test, derive(Default))]
#[repr(C)]
struct Place {
    /// Zero while the place is empty. Only then does the node write the rest.
    pin: AtomicU64,
    key: AtomicU64,
    words: [AtomicU64; 3],
}

impl Place {
    fn remove(&self, pin: u64) -> bool {
        self.pin.compare_exchange(pin, 0, AcqRel, Acquire).is_ok()
    }
}

/// The node's side. It believes nothing that it reads here: a worker that lies only keeps its own pins.
impl Shelf {
    pub fn places() -> Range<usize> {
        0..PLACES
    }

    /// Keys with the same place displace each other.
    pub fn place_of(key: u64) -> usize {
        key as usize % PLACES
    }

    /// Whether the worker has asked for one more. The count is only a hint, so a race may lose one.
    #[inline]
    pub fn take_wish(&self) -> bool {
        let left = self.wishes.load(Relaxed).checked_sub(1);
        left.inspect(|left| self.wishes.store(*left, Relaxed)).is_some()
    }

    /// Whatever was last laid in its place must have been [taken back](Self::take_back) first.
    pub fn lay(&self, key: u64, (pin, words): Shelved) {
        let place = &self.places[Self::place_of(key)];
        place.key.store(key, Relaxed);
        place.words.iter().zip(words).for_each(|(cell, word)| cell.store(word, Relaxed));
        place.pin.store(pin, Release);
    }

    /// `false` if the worker came first.
    pub fn take_back(&self, key: u64, pin: u64) -> bool {
        self.places[Self::place_of(key)].remove(pin)
    }
}

/// The worker's side.
impl Shelf {
    pub fn take(&self, key: u64) -> Option<Shelved> {
        let wishes = self.wishes.load(Relaxed).saturating_add(WISHES_PER_LOOK);
        self.wishes.store(wishes.min(PLACES as u64), Relaxed);
        let place = &self.places[Self::place_of(key)];
        let pin = place.pin.load(Acquire);
        let words = place.words.each_ref().map(|cell| cell.load(Relaxed));
        (pin != 0 && place.key.load(Relaxed) == key && place.remove(pin)).then_some((pin, words))
    }
}
