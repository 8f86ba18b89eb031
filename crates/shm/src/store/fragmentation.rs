//! The real space map, with no memory behind it, through loads that scatter values over its addresses.
//! Whatever has gone before, a value that fits the capacity must find a place.

use std::{cmp::Reverse, collections::BinaryHeap};

use super::{Room, ceilings::Ceilings, space_map::SpaceMap};

const PAGE: u64 = 4096;
const MB: u64 = 1 << 20;
const GB: u64 = 1 << 30;

/// Time is counted in sweeps, of half a second.
const MINUTE: u64 = 120;
const DAY: u64 = 24 * 60 * MINUTE;
const WARM_FOR: usize = 18;

struct Host {
    map: SpaceMap,
    now: u64,
    /// When each value is dropped, with its offset and length.
    live: BinaryHeap<Reverse<(u64, u64, u64)>>,
    placed: u64,
}

impl Host {
    fn new(capacity: u64) -> Self {
        let map = SpaceMap::new(capacity, Ceilings::new(capacity, PAGE), PAGE, WARM_FOR);
        Self { map, now: 0, live: BinaryHeap::new(), placed: 0 }
    }

    /// `None` if the store is too full for it.
    fn place(&mut self, len: u64) -> Option<u64> {
        self.reclaim();
        let usage = self.map.usage();
        let fits = usage.used + len.next_multiple_of(PAGE) <= usage.capacity;
        let offset = self.map.allocate(len, Room::Saved);
        assert_eq!(
            offset.is_some(),
            fits,
            "{len} bytes in minute {}, {usage:?}",
            self.now / MINUTE
        );
        self.placed += u64::from(fits);
        offset
    }

    fn put(&mut self, len: u64, lasts: u64) {
        if let Some(offset) = self.place(len) {
            self.live.push(Reverse((self.now + lasts, offset, len)));
        }
    }

    fn tick(&mut self) {
        self.now += 1;
        while let Some(&Reverse((due, offset, len))) = self.live.peek()
            && due <= self.now
        {
            self.map.release(offset, len);
            self.live.pop();
        }
        self.map.sweep();
        self.reclaim();
    }

    /// What the background thread does.
    fn reclaim(&mut self) {
        if let Some(pages) = self.map.begin_warming() {
            self.map.finish_warming(pages);
        }
        while let Some(pages) = self.map.begin_punch() {
            self.map.finish_punch(pages);
        }
    }
}

struct Dice(u64);

impl Dice {
    fn fraction(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Each order of magnitude is as likely as another.
    fn between(&mut self, least: u64, most: u64) -> u64 {
        (least as f64 * (most as f64 / least as f64).powf(self.fraction())) as u64
    }
}

/// Arrays of 1 MB to 2 GB. Most last for seconds, some for minutes, and some small ones for hours.
fn live_through_a_day(capacity: u64, share_kept_for_hours: f64, seed: u64) {
    let (mut host, mut dice) = (Host::new(capacity), Dice(seed));
    while host.now < DAY {
        // Each step of the simulation has a phase of large arrays, and one of many small ones.
        host.put(dice.between(GB, 2 * GB), 1);
        host.tick();
        for _ in 0..40 {
            let len = dice.between(MB, 64 * MB);
            let lasts = match dice.fraction() {
                roll if roll < share_kept_for_hours && len < 4 * MB => dice.between(DAY / 24, DAY),
                roll if roll > 0.99 => dice.between(MINUTE, 10 * MINUTE),
                _ => dice.between(1, 10),
            };
            host.put(len, lasts);
        }
        host.put(dice.between(MB, 2 * GB), dice.between(1, 20));
        (0..dice.between(10, 120)).for_each(|_| host.tick());
    }
    assert!(host.placed > 100_000, "only {} were placed", host.placed);
}

#[test]
fn a_day_of_mixed_sizes_and_lifetimes_never_refuses_a_value_that_fits() {
    std::thread::scope(|scope| {
        for (seed, capacity) in [3 * GB, 4 * GB, 8 * GB].into_iter().enumerate() {
            for share in [0.01, 0.03, 0.1] {
                scope.spawn(move || live_through_a_day(capacity, share, seed as u64));
            }
        }
    });
}

#[test]
fn small_values_that_outlive_large_ones_leave_room_for_the_next() {
    let mut host = Host::new(256 * MB);
    for _ in 0..80 {
        host.put(170 * MB, 1);
        host.tick();
        (0..150).for_each(|index| host.put(MB, if index == 149 { DAY } else { 1 }));
        host.tick();
    }
    assert_eq!(host.placed, 80 * 151);
}

/// The worst that is known for any allocator: fill the store, keep only enough to leave no gap for
/// the next size, and fill it with that.
#[test]
fn a_program_that_keeps_just_the_values_in_the_way_leaves_room_for_the_next() {
    let (capacity, mut live) = (512 * MB, Vec::new());
    let mut host = Host::new(capacity);
    for len in (0..=(capacity / PAGE).ilog2()).map(|doublings| PAGE << doublings) {
        live.extend(std::iter::from_fn(|| host.place(len)).map(|offset| offset..offset + len));
        live.sort_by_key(|value| value.start);
        let mut kept_until = 0;
        let nexts: Vec<_> = live.iter().skip(1).map(|next| next.start).chain([u64::MAX]).collect();
        let mut nexts = nexts.into_iter();
        live.retain(|value| {
            let is_in_the_way = nexts.next().is_some_and(|next| next - kept_until >= 2 * len);
            match is_in_the_way {
                true => kept_until = value.end,
                false => host.map.release(value.start, value.end - value.start),
            }
            is_in_the_way
        });
    }
}
