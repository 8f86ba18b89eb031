//! How much room the values that parcels carry need, and which parcels must wait for it.
//!
//! Those values can't be received until all of their parcel's are here. A parcel is *bulky* if it could
//! fill the room that is kept for fetches while it still lacked one.
//!
//! Invariant: a parcel that can't have room for all of its values keeps none, and neither do the parcels
//! that are held back behind it. So no parcel waits for room that only a waiting parcel on its host has.
//! A sender's room is free only once its values are vouched for here (bug 530).

use std::{collections::BTreeSet, mem::replace};

use crate::{Handle, Parcel, ValueId};

const LEAST_PAGE_BYTES: u64 = 4096;
const LEAST_SLOT_BYTES: u64 = 64;

/// A fetch is let in unless the store has more than this.
pub(crate) fn limit_for_fetches(store_bytes: u64) -> u64 {
    store_bytes.saturating_add(store_bytes / 4)
}

/// What a value of this size takes of the store.
pub fn room_in_store(size: u64) -> u64 {
    match size {
        // The store cuts pages into slots for these.
        1..LEAST_PAGE_BYTES => size.next_power_of_two().max(LEAST_SLOT_BYTES),
        _ => size.next_multiple_of(LEAST_PAGE_BYTES),
    }
}

pub(crate) fn room_for_all<'a>(handles: impl IntoIterator<Item = &'a Handle>) -> u64 {
    // Slots of different sizes share no page.
    let mut totals = [0u64; LEAST_PAGE_BYTES.ilog2() as usize + 1];
    for handle in handles {
        let room = room_in_store(handle.size);
        let total = &mut totals[room.clamp(1, LEAST_PAGE_BYTES).ilog2() as usize];
        *total = total.saturating_add(room);
    }
    let pages = totals.map(|total| total.div_ceil(LEAST_PAGE_BYTES));
    pages.iter().sum::<u64>().saturating_mul(LEAST_PAGE_BYTES)
}

pub(crate) fn is_bulky(handles: &[Handle], store_bytes: u64) -> bool {
    room_for_all(handles.iter().filter(|handle| handle.carried).rev().skip(1)) > store_bytes / 4
}

/// Where a held-back parcel's carried value is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Whereabouts {
    LacksRoom,
    /// In the store, which it could leave, since only parcels that are held back need it there.
    Movable,
    /// It has room, and keeps it.
    Settled,
}

/// Which carried values have room in the store for now.
#[derive(Debug, Default)]
pub struct RoomPlan {
    /// These are to be given room, in this order.
    pub admitted: Vec<ValueId>,
    /// These must go without, and leave the store if they are there.
    pub postponed: BTreeSet<ValueId>,
    /// Of the first parcel in a queue that does not fit, the one that is nearest to it.
    pub shortage: Option<Shortage>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shortage {
    /// How many bytes must leave the store.
    pub missing_bytes: u64,
    /// One of the parcel's values, to know it by.
    pub value: ValueId,
}

impl RoomPlan {
    /// Each queue has one sender's parcels for one receiver, in order.
    pub(crate) fn among<'a>(
        queues: impl Iterator<Item = impl Iterator<Item = &'a Parcel>>,
        store_bytes: u64,
        used_bytes: u64,
        whereabouts: impl Fn(ValueId) -> Whereabouts,
    ) -> Self {
        let queues = Vec::from_iter(queues.map(Vec::from_iter));
        let carried = |parcel: &&'a Parcel| parcel.handles.iter().filter(|handle| handle.carried);
        let lacks_room = |handle: &Handle| whereabouts(handle.value) == Whereabouts::LacksRoom;
        // Those that wait only for their bytes keep their room.
        let split = |queue: &[&'a Parcel]| {
            queue.iter().take_while(|parcel| !carried(parcel).any(lacks_room)).count()
        };
        let (under_way, waiting): (Vec<_>, Vec<_>) =
            queues.iter().map(|queue| queue.split_at(split(queue))).unzip();
        let under_way = under_way.into_iter().flatten().flat_map(carried);
        let mut counted = BTreeSet::from_iter(under_way.map(|handle| handle.value));

        let mut seen = counted.clone();
        let movable = waiting.iter().copied().flatten().flat_map(carried).filter(|handle| {
            whereabouts(handle.value) == Whereabouts::Movable && seen.insert(handle.value)
        });
        let mut used_bytes = used_bytes.saturating_sub(room_for_all(movable));
        let mut plan = Self::default();
        for queue in waiting {
            let mut is_stopped = false;
            for parcel in queue {
                let mut seen = BTreeSet::new();
                let unsettled = carried(parcel).filter(|handle| {
                    whereabouts(handle.value) != Whereabouts::Settled
                        && !counted.contains(&handle.value)
                        && seen.insert(handle.value)
                });
                let (lacking, present): (Vec<_>, Vec<_>) = unsettled.partition(|h| lacks_room(h));
                let all = || present.iter().chain(&lacking).copied();
                let Some(value) = seen.first().copied() else { continue };
                // The last is let in whatever its size.
                let needed_bytes = room_for_all(all().rev().skip(lacking.len().min(1)));
                let missing_bytes = used_bytes
                    .saturating_add(needed_bytes)
                    .saturating_sub(limit_for_fetches(store_bytes));
                // A lone value can't half arrive, so it waits in line with the fetches.
                if is_stopped || (missing_bytes > 0 && needed_bytes > 0) {
                    plan.postponed.extend(seen);
                } else {
                    counted.extend(seen);
                    plan.admitted.extend(lacking.iter().map(|handle| handle.value));
                    used_bytes = used_bytes.saturating_add(room_for_all(all()));
                }
                if missing_bytes > 0 && !replace(&mut is_stopped, true) && needed_bytes > 0 {
                    let shortage = Shortage { missing_bytes, value };
                    plan.shortage = Some(plan.shortage.map_or(shortage, |old| old.min(shortage)));
                }
            }
        }
        plan.postponed.retain(|value| !counted.contains(value));
        plan
    }
}
