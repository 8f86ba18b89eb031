//! How much room the values that parcels carry need, and which parcels must wait for it.
//!
//! Those values can be neither received nor evicted until all of their parcel's are here. A parcel is
//! *bulky* if it could fill the room that is kept for fetches while it still lacked one.
//!
//! Invariant: a bulky parcel is given room for all of its values or for none, and while it has none,
//! neither have the parcels that are held back behind it.

use std::collections::BTreeSet;

use crate::{Handle, Parcel, ValueId};

const LEAST_PAGE_BYTES: u64 = 4096;
const LEAST_SLOT_BYTES: u64 = 64;

/// A fetch is let in unless the store has more than this.
pub(crate) fn limit_for_fetches(store_bytes: u64) -> u64 {
    store_bytes.saturating_add(store_bytes / 4)
}

pub(crate) fn room_for_all<'a>(handles: impl IntoIterator<Item = &'a Handle>) -> u64 {
    // Slots of different sizes share no page.
    let mut totals = [0u64; LEAST_PAGE_BYTES.ilog2() as usize + 1];
    for handle in handles {
        let room = match handle.size {
            // The store cuts pages into slots for these.
            size @ 1..LEAST_PAGE_BYTES => size.next_power_of_two().max(LEAST_SLOT_BYTES),
            size => size.next_multiple_of(LEAST_PAGE_BYTES),
        };
        let total = &mut totals[room.clamp(1, LEAST_PAGE_BYTES).ilog2() as usize];
        *total = total.saturating_add(room);
    }
    let pages = totals.map(|total| total.div_ceil(LEAST_PAGE_BYTES));
    pages.iter().sum::<u64>().saturating_mul(LEAST_PAGE_BYTES)
}

pub(crate) fn is_bulky(handles: &[Handle], store_bytes: u64) -> bool {
    room_before_last(handles) > store_bytes / 4
}

/// The last is let in whatever its size.
fn room_before_last(handles: &[Handle]) -> u64 {
    room_for_all(handles.iter().filter(|handle| handle.carried).rev().skip(1))
}

/// The carried values that must not be given room yet.
#[derive(Debug, Default)]
pub struct Postponed {
    pub values: BTreeSet<ValueId>,
    /// How many bytes must leave the store for the nearest of their parcels to fit.
    pub missing_bytes: u64,
}

impl Postponed {
    /// Each queue has one sender's parcels for one receiver, in order.
    pub(crate) fn among<'a>(
        queues: impl Iterator<Item = impl Iterator<Item = &'a Parcel>>,
        store_bytes: u64,
        mut used_bytes: u64,
        lacks_room: impl Fn(ValueId) -> bool,
    ) -> Self {
        let (mut admitted, mut values, mut missing) = (BTreeSet::new(), BTreeSet::new(), None);
        for queue in queues {
            let mut is_stopped = false;
            for parcel in queue {
                let mut seen = BTreeSet::new();
                let lacking = Vec::from_iter(parcel.handles.iter().copied().filter(|handle| {
                    handle.carried
                        && lacks_room(handle.value)
                        && !admitted.contains(&handle.value)
                        && seen.insert(handle.value)
                }));
                let needed = used_bytes.saturating_add(room_before_last(&lacking));
                let excess = needed.saturating_sub(limit_for_fetches(store_bytes));
                if !is_stopped && excess > 0 && is_bulky(&lacking, store_bytes) {
                    (is_stopped, missing) = (true, Some(excess.min(missing.unwrap_or(excess))));
                }
                if is_stopped {
                    values.extend(seen);
                } else {
                    admitted.extend(seen);
                    used_bytes = used_bytes.saturating_add(room_for_all(&lacking));
                }
            }
        }
        Self { values: &values - &admitted, missing_bytes: missing.unwrap_or(0) }
    }
}
