//! Who gets room in this host's store, who waits for it, and which copies make way.
//!
//! It stands beside the node. Its driver has the bytes, behind a [`Space`], and takes room in no other way.
//!
//! | who asks | is held to | and if refused |
//! | --- | --- | --- |
//! | a put | the capacity | is asked for again, oldest first. The largest has the `reservation`. |
//! | a long body | the same, or on its way in a fetch's limit, and a small reserve | as they do |
//! | a backup | the capacity, and what this host's own puts have yet to save | waits in line, and its owner is told |
//! | a fetch | a quarter beyond the capacity | waits in line, and later fetches behind it |
//! | a prefetch | the same | is given up |
//! | a repair | the capacity | keeps its turn among the `repairs` |
//! | one that fits nowhere | twice the capacity, within the memory that is really free | the same |
//!
//! A put or a backup that has waited may take an `overdraft` of what other hosts have shed onto this one.
//! Beside a huge value, a short put, backup or fetch that would have to wait is `passing` instead.
//!
//! Invariant: each refusal but a repair's is noted as a shortfall, which `eviction` makes up for.
//! Repairs see to that themselves, less often.

mod counting;
mod eviction;
mod overdraft;
mod passing;
mod pulls;
mod repairs;
mod reservation;

use std::time::Duration;

use rustc_hash::FxHashMap;

pub use self::{
    counting::{Counted, CountingSpace},
    eviction::{Eviction, Holdings},
    pulls::{State, Wait},
};
use self::{
    passing::Passing,
    pulls::Wanted,
    repairs::Repairs,
    reservation::{Asker, Request, Reservations},
};
use crate::{Budget, CallId, Room, Time, ValueId, WorkerId};

/// A put or a backup that has waited this long no longer counts the room of what is still arriving.
const WAIT_FOR_ARRIVALS: Duration = Duration::from_secs(2);

/// A host's store.
pub trait Space {
    /// Room, which goes back when it is dropped.
    type Stretch;

    fn budget(&self) -> Budget;

    /// It may round the length up, so it can refuse what the budget would admit.
    fn allocate(&mut self, len: u64, limit: Room) -> Option<Self::Stretch>;

    /// The most that the store could have in all, were it to take the memory that its host and job have free.
    fn most_possible(&mut self) -> u64;

    /// The most that it may ever have, with any overdraft.
    fn most_resident(&self) -> u64;

    /// How much of what was given as [`Room::Reserved`] has yet to come back, were so much added.
    fn reserved_with(&mut self, len: u64) -> u64;
}

/// Whether copies can leave memory for a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Absent,
    Failing,
    Working,
}

/// A worker's call for room.
#[derive(Clone, Copy, Debug)]
pub struct PutRequest {
    pub call: (WorkerId, CallId),
    pub len: u64,
    pub since: Time,
    pub kind: PutKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutKind {
    Value,
    Draft,
    Body,
}

pub struct Admission<S> {
    space: S,
    disk: Disk,
    body_reserve_bytes: u64,
    /// The most that an allocation has been short of since the last eviction.
    shortfall: u64,
    reservations: Reservations,
    passing: Passing,
    /// As of the last time that anything waited for room. It is zero without a disk.
    arriving_bytes: u64,
    wanted: FxHashMap<ValueId, Wanted>,
    wanted_bytes: u64,
    /// Has all that are [`State::Waiting`], in the order of their refusals.
    line: Vec<ValueId>,
    /// The fetch that later ones are [`Wait::Behind`].
    first_fetch: Option<ValueId>,
    repairs: Repairs,
}

impl<S: Space> Admission<S> {
    /// Long bodies may take `body_reserve_bytes` beyond a full store, so that a worker can always send
    /// what it carries. That keeps no fetch out, or two hosts could each wait for the other to pull its body.
    pub fn new(space: S, disk: Disk, body_reserve_bytes: u64) -> Self {
        Self {
            body_reserve_bytes: body_reserve_bytes.min(space.budget().capacity() / 2),
            space,
            disk,
            shortfall: 0,
            reservations: Reservations::default(),
            passing: Passing::default(),
            arriving_bytes: 0,
            wanted: FxHashMap::default(),
            wanted_bytes: 0,
            line: Vec::new(),
            first_fetch: None,
            repairs: Repairs::default(),
        }
    }

    pub fn space(&self) -> &S {
        &self.space
    }

    pub fn set_disk(&mut self, disk: Disk) {
        self.disk = disk;
    }

    /// The membership has ended, and every request with it.
    pub fn forget_all(&mut self) {
        (self.wanted, self.wanted_bytes, self.line, self.first_fetch) = Default::default();
        (self.repairs, self.reservations) = Default::default();
    }

    /// `is_open` says whether a call is still waiting.
    pub fn forget_puts_unless(&mut self, is_open: impl Fn((WorkerId, CallId)) -> bool) {
        self.reservations.forget_unless(is_open);
    }

    pub fn room_for_put(&mut self, request: PutRequest, now: Time) -> Option<S::Stretch> {
        let PutRequest { call, len, since, kind } = request;
        let request = Request { by: Asker::Put(call), len, since };
        let limit = if kind == PutKind::Draft { Room::Cold } else { Room::Saved };
        let stretch = self.allocate_in_turn(request, limit, now).ok();
        stretch.or_else(|| (kind == PutKind::Body).then(|| self.lend_to_a_body(len))?)
    }

    fn lend_to_a_body(&mut self, len: u64) -> Option<S::Stretch> {
        let fits = self.space.reserved_with(len) <= self.body_reserve_bytes;
        fits.then(|| self.space.allocate(len, Room::Reserved))?
    }

    /// In exchange for a draft's room, which is about to go back. So it waits for nobody, and evicts nothing.
    pub fn warm_room(&mut self, len: u64) -> Option<S::Stretch> {
        self.space.allocate(len, Room::Warm)
    }

    /// For bytes that someone here is to read, and that need no place in line.
    pub fn room_to_read(&mut self, len: u64) -> Option<S::Stretch> {
        let limit = Room::FetchedBesides(self.space.reserved_with(0));
        self.allocate(len, limit).ok()
    }

    /// The same, if they are to come from the disk.
    pub fn room_to_read_back(&mut self, value: ValueId, len: u64, now: Time) -> Option<S::Stretch> {
        (!self.is_paused(value, now)).then(|| self.room_to_read(len))?
    }

    /// Room for bytes that are still to come can't be spilled, however long they take. So a put that
    /// has waited is let in as if it had come before them, if the disk can make up for that later.
    pub fn note_arrivals(&mut self, bytes: impl FnOnce() -> u64) {
        let can_spill = self.disk == Disk::Working && !self.repairs.lack_room();
        self.arriving_bytes = if can_spill { bytes() } else { 0 };
    }

    /// Whether a large put has this value's fetch or backup wait a moment, for the disk to make room.
    pub fn is_paused(&self, value: ValueId, now: Time) -> bool {
        self.disk != Disk::Absent && self.reservations.pauses_overdrafts(value, now)
    }

    fn allocate(&mut self, len: u64, limit: Room) -> Result<S::Stretch, Wait> {
        let excess = self.space.budget().excess_with(len);
        let stretch = self.space.allocate(len, limit);
        // Lengths are rounded up, so a refusal can come without an excess.
        self.shortfall = self.shortfall.max(excess).max(if stretch.is_none() { len } else { 0 });
        stretch.ok_or(Wait::ForRoom)
    }

    /// Room for a value that is to be kept, unless it must give way to a larger one.
    fn allocate_in_turn(
        &mut self,
        request: Request,
        limit: Room,
        now: Time,
    ) -> Result<S::Stretch, Wait> {
        self.passing.note_request(request.len, self.space.budget().capacity(), now);
        if self.reservations.holds_back(&request, now) {
            return self.pass(request.len, now).ok_or(Wait::GivingWay);
        }
        let stretch = self.allocate(request.len, limit);
        if stretch.is_ok() && self.space.budget().excess_with(0) == 0 {
            self.passing.note_room();
        }
        let stretch = stretch.or_else(|wait| self.overtake_arrivals(request, now).ok_or(wait));
        // One that passes has been refused too, so the reservation holds the line against the next.
        if stretch.is_err() && request.len <= self.space.budget().capacity() {
            let missing = self.space.budget().excess_with(request.len);
            self.reservations.note_refusal(request, missing, now);
        }
        let stretch = stretch.or_else(|wait| self.pass(request.len, now).ok_or(wait));
        stretch.inspect(|_| self.reservations.forget(request.by))
    }

    fn pass(&mut self, len: u64, now: Time) -> Option<S::Stretch> {
        let before = self.space.budget();
        let may_pass = self.passing.allows(len, before.capacity(), now);
        let stretch = may_pass.then(|| self.space.allocate(len, Room::Passing))??;
        // Others may give room back meanwhile, and the store rounds lengths up.
        let bytes = self.space.budget().used().saturating_sub(before.used()).max(len);
        self.passing.note_passed(bytes);
        self.reservations.note_passed(bytes);
        Some(stretch)
    }

    /// The overdraft is the one that those fetches would have had, so it has the same limit.
    fn overtake_arrivals(&mut self, request: Request, now: Time) -> Option<S::Stretch> {
        let may_overtake = self.arriving_bytes > 0
            && request.since + WAIT_FOR_ARRIVALS <= now
            && self.space.budget().excess_with(request.len) <= self.arriving_bytes;
        may_overtake.then(|| self.space.allocate(request.len, Room::Fetched))?
    }
}
