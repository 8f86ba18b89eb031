//! What other designs would pay for the same puts, sends and drops. These are models, not protocols.
//!
//! Each is given the benefit of the doubt: none pays for a backup or for a link's acknowledgements,
//! and none lists a sender whose handoff is in transit. Sizes are those of our own wire format.

use std::{mem::take, time::Duration};

use moorings_protocol::Time;
use rustc_hash::FxHashMap;

use super::{Cost, Load};

const FRAME_BYTES: u64 = 25;
const VALUE_BYTES: u64 = 4;
const HOLDER_BYTES: u64 = 2;
const COVER_BYTES: u64 = 1;

/// A weight travels with its handle as a power of two.
const EXPONENT_BYTES: u64 = 1;
const FULL_WEIGHT: u64 = 1 << 56;
/// A sender gives no more than this, so that it can send to many before it must ask for more.
const LARGEST_GIFT: u64 = 1 << 48;

/// Which handle of a value, and the worker that has it.
type Place = (usize, usize);

pub(super) struct Rivals {
    window: Duration,
    next_flush: Time,
    /// By the value's number.
    owners: FxHashMap<usize, usize>,
    listings: Vec<Listing>,
    countings: Vec<Counting>,
}

/// Counts messages between workers, or between their hosts.
#[derive(Clone)]
struct Post {
    name: &'static str,
    hosts: usize,
    by_host: bool,
    batched: bool,
    batches: FxHashMap<(usize, usize), u64>,
    cost: Cost,
    measured: Cost,
}

struct Listing {
    post: Post,
    coalesces: bool,
    /// The net change in this window, by value and worker.
    changes: FxHashMap<(usize, usize), i32>,
    /// Pairs of a holder and an owner, for the batches that this window has.
    to_acknowledge: Vec<(usize, usize)>,
}

struct Counting {
    post: Post,
    /// A sender that is about to drop says so, and its whole weight moves.
    moves: bool,
    /// By value, the weight of each handle, and what the owner has lent and not had back.
    weights: FxHashMap<usize, (Vec<u64>, u128)>,
}

impl Post {
    fn send(&mut self, from: usize, to: usize, bytes: u64) {
        let hosts = (from % self.hosts, to % self.hosts);
        if hosts.0 == hosts.1 {
            return;
        }
        *self.batches.entry(if self.by_host { hosts } else { (from, to) }).or_default() += bytes;
        if !self.batched {
            self.flush();
        }
    }

    fn flush(&mut self) {
        for (_, bytes) in self.batches.drain() {
            self.cost.messages += 1;
            self.cost.bytes += FRAME_BYTES + bytes;
        }
    }
}

impl Listing {
    fn change(&mut self, value: usize, worker: usize, owner: usize, change: i32) {
        if self.coalesces {
            *self.changes.entry((value, worker)).or_default() += change;
        } else {
            self.tell_owner(worker, owner);
        }
    }

    fn tell_owner(&mut self, worker: usize, owner: usize) {
        self.post.send(worker, owner, VALUE_BYTES + HOLDER_BYTES);
        self.to_acknowledge.push((worker, owner));
    }

    fn flush(&mut self, owners: &FxHashMap<usize, usize>) {
        for ((value, worker), _) in take(&mut self.changes).into_iter().filter(|c| c.1 != 0) {
            self.tell_owner(worker, owners[&value]);
        }
        self.post.flush();
        self.to_acknowledge.drain(..).for_each(|(worker, owner)| self.post.send(owner, worker, 0));
    }
}

impl Counting {
    fn send(&mut self, value: usize, owner: usize, (from, sender): Place, to: usize) {
        let Some((weights, lent)) = self.weights.get_mut(&value) else { return };
        self.post.cost.bytes += EXPONENT_BYTES;
        if from == to && self.moves {
            return;
        }
        if weights[from] == 1 {
            // The send must wait for this round trip, so it can't be batched.
            weights[from] += FULL_WEIGHT;
            *lent += u128::from(FULL_WEIGHT);
            self.post.cost.messages += 2;
            self.post.cost.bytes += 2 * (FRAME_BYTES + VALUE_BYTES);
        }
        let gift = LARGEST_GIFT.min(1 << (weights[from] / 2).ilog2());
        weights[from] -= gift;
        if from == to {
            self.give_back(value, owner, (from, sender));
        }
        let Some((weights, _)) = self.weights.get_mut(&value) else { return };
        weights.resize(weights.len().max(to + 1), 0);
        weights[to] = gift;
    }

    fn give_back(&mut self, value: usize, owner: usize, (slot, worker): Place) {
        let Some((weights, lent)) = self.weights.get_mut(&value) else { return };
        let weight = take(&mut weights[slot]);
        let varint_bytes = u64::from(weight.ilog2() / 7 + 1);
        let bytes = if weight.is_power_of_two() { EXPONENT_BYTES } else { varint_bytes };
        self.post.send(worker, owner, VALUE_BYTES + bytes);
        *lent -= u128::from(weight);
        if *lent == 0 {
            self.weights.remove(&value);
        }
    }
}

impl Rivals {
    pub fn new(load: &Load) -> Self {
        let post = |name, by_host, batched| Post {
            name,
            hosts: load.hosts,
            by_host,
            batched,
            batches: FxHashMap::default(),
            cost: Cost::default(),
            measured: Cost::default(),
        };
        let listing = |name, by_host, coalesces| Listing {
            post: post(name, by_host, true),
            coalesces,
            changes: FxHashMap::default(),
            to_acknowledge: Vec::new(),
        };
        let counting = |name, batched, moves| Counting {
            post: post(name, true, batched),
            moves,
            weights: FxHashMap::default(),
        };
        Self {
            window: Duration::from_millis(load.window_ms),
            next_flush: Time::ZERO,
            owners: FxHashMap::default(),
            listings: vec![
                listing("listing, batched by worker, coalesced", false, true),
                listing("listing, batched by host, not coalesced", true, false),
                listing("listing, batched by host, coalesced", true, true),
            ],
            countings: vec![
                counting("weights, unbatched", false, false),
                counting("weights, batched by host", true, false),
                counting("weights, batched by host, with moves", true, true),
            ],
        }
    }

    pub fn advance(&mut self, now: Time) {
        if now >= self.next_flush {
            self.next_flush = now + self.window;
            self.listings.iter_mut().for_each(|listing| listing.flush(&self.owners));
            self.countings.iter_mut().for_each(|counting| counting.post.flush());
        }
    }

    pub fn put(&mut self, value: usize, owner: usize) {
        self.owners.insert(value, owner);
        for counting in &mut self.countings {
            counting.weights.insert(value, (vec![FULL_WEIGHT], FULL_WEIGHT.into()));
        }
    }

    /// If both places are the same handle, the sender drops it.
    pub fn send(&mut self, value: usize, from @ (slot, sender): Place, (to, receiver): Place) {
        let owner = self.owners[&value];
        for listing in &mut self.listings {
            listing.change(value, receiver, owner, 1);
            listing.post.send(receiver, sender, COVER_BYTES);
            if slot == to {
                listing.change(value, sender, owner, -1);
            }
        }
        self.countings.iter_mut().for_each(|counting| counting.send(value, owner, from, to));
    }

    pub fn drop(&mut self, value: usize, slot: usize, worker: usize) {
        let owner = self.owners[&value];
        self.listings.iter_mut().for_each(|listing| listing.change(value, worker, owner, -1));
        self.countings.iter_mut().for_each(|c| c.give_back(value, owner, (slot, worker)));
    }

    pub fn start_measuring(&mut self) {
        self.posts().for_each(|post| post.cost = Cost::default());
    }

    pub fn stop_measuring(&mut self) {
        self.posts().for_each(|post| post.measured = post.cost);
    }

    /// A value is pinned if some of its weight never came back, because its holder crashed.
    pub fn results(self, size_of: impl Fn(usize) -> u64) -> Vec<(&'static str, Cost, Option<u64>)> {
        let listings = self.listings.iter().map(|listing| (&listing.post, None));
        let countings = self.countings.iter().map(|counting| {
            (&counting.post, Some(counting.weights.keys().map(|value| size_of(*value)).sum()))
        });
        listings.chain(countings).map(|(post, pinned)| (post.name, post.measured, pinned)).collect()
    }

    fn posts(&mut self) -> impl Iterator<Item = &mut Post> {
        let listings = self.listings.iter_mut().map(|listing| &mut listing.post);
        listings.chain(self.countings.iter_mut().map(|counting| &mut counting.post))
    }
}
