//! Which offsets are in use, which are free, and which of the free ones still have memory behind
//! them. Only arithmetic: no system call, clock or thread.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Budget, Room, Usage, ages::Ages, ceilings::Ceilings, promotion::Promotion, stretches::Stretches,
};

/// Values of at most half a page share pages, cut into slots of 64, 128 ... 2048 bytes.
const SLOT_SIZES: usize = 6;
const SMALLEST_SLOT_BYTES: u64 = 64;
const PAGE_BYTES: u64 = 4096;
/// The warm pool that is never too old to keep.
const IDLE_POOL_BYTES: u64 = 4_000_000;
/// The system takes pages back at 6 to 8 GB/s, so a large pool must begin to go sooner.
const BYTES_PUNCHED_IN_A_SWEEP: u64 = 2 << 30;
const HUGE_PAGE_BYTES: u64 = crate::mapping::HUGE_PAGE_BYTES as u64;
/// A store smaller than this warms nothing ahead of need.
const LEAST_CAPACITY_TO_WARM: u64 = 256 << 20;
/// The most that is brought in at once ahead of need, while short values make the store grow.
const MOST_BYTES_TO_WARM: u64 = 16 << 20;
/// Growth of up to this in one sweep is no burst.
const STEADY_GROWTH_BYTES: u64 = 32 << 20;
/// A value that needs this much cold memory has the pool give as much back first.
const LEAST_BYTES_TO_TRADE: u64 = 32 << 20;

pub(super) struct SpaceMap {
    budget: Budget,
    /// Used and warm pages together never pass this, but for what is [`Room::Reserved`].
    pub most_resident: u64,
    /// Since the last sweep, something has been refused that would fit without the warm pages.
    is_pool_in_the_way: bool,
    /// The system's page: the unit in which memory comes and goes.
    page_bytes: u64,
    ceilings: Ceilings,
    free: Stretches,
    /// The part of `free` that may be resident.
    warm: Stretches,
    /// The pages below this offset stay warm for good.
    reserve: u64,
    /// The rest of `warm`.
    ages: Ages,
    is_memory_short: bool,
    /// How much of the pool must go at once, in trade for cold room that a long value has just been given.
    /// The system hands out first what it got back last, so the same memory only changes its place.
    owed: u64,
    /// The part of `free` that the system would not take back, until the next sweep.
    stuck: Stretches,
    /// Bytes that are out of `free` while the system takes them back, or brings them in.
    set_aside: u64,
    /// A short value has left the pool without a stretch of [`Self::bytes_to_warm`].
    wants_warming: bool,
    /// What has been brought in for short values since the last sweep, by them or ahead of them.
    growth: u64,
    pub promotion: Promotion,
    /// For each slot size, the pages that have room, each with a bit for every vacant slot.
    vacancies: [BTreeMap<u64, u64>; SLOT_SIZES],
}

impl SpaceMap {
    /// Warm pages are given back once `sweeps` calls of [`Self::sweep`] have found them unused.
    pub fn new(capacity: u64, ceilings: Ceilings, page_bytes: u64, sweeps: usize) -> Self {
        let mut free = Stretches::default();
        free.insert(0..ceilings.span_bytes());
        Self {
            budget: Budget::new(capacity),
            most_resident: u64::MAX,
            is_pool_in_the_way: false,
            page_bytes,
            ceilings,
            free,
            warm: Stretches::default(),
            reserve: 0,
            ages: Ages::up_to(sweeps),
            is_memory_short: false,
            owed: 0,
            stuck: Stretches::default(),
            set_aside: 0,
            wants_warming: false,
            growth: 0,
            promotion: Promotion::default(),
            vacancies: Default::default(),
        }
    }

    /// For a new space map, whose first `bytes` have been brought in.
    pub fn reserve(&mut self, bytes: u64) {
        self.reserve = bytes;
        self.add_to_pool(0..bytes, 0);
    }

    pub fn budget(&self) -> Budget {
        self.budget
    }

    pub fn usage(&self) -> Usage {
        Usage {
            used: self.budget.used(),
            warm: self.warm.bytes() + self.set_aside,
            capacity: self.budget.capacity(),
        }
    }

    /// Finds an offset for `len` bytes, which must not be 0.
    pub fn allocate(&mut self, len: u64, room: Room) -> Option<u64> {
        let Some(slots) = Slots::for_len(len) else {
            return self.take_pages(len.checked_next_multiple_of(self.page_bytes)?, room);
        };
        let (page, vacant) = match self.vacancies[slots.index].first_key_value() {
            Some((&page, &vacant)) => self.budget.admits(0, room).then_some((page, vacant))?,
            None => (self.take_pages(self.page_bytes, room)?, slots.all(self.page_bytes)),
        };
        match vacant & (vacant - 1) {
            0 => self.vacancies[slots.index].remove(&page),
            rest => self.vacancies[slots.index].insert(page, rest),
        };
        Some(page + u64::from(vacant.trailing_zeros()) * slots.bytes(self.page_bytes))
    }

    /// Takes back what [`Self::allocate`] gave for the same `len`.
    pub fn release(&mut self, offset: u64, len: u64) {
        let Some(slots) = Slots::for_len(len) else {
            return self.return_pages(offset..offset + len.next_multiple_of(self.page_bytes));
        };
        let page = offset - offset % self.page_bytes;
        let vacant = self.vacancies[slots.index].entry(page).or_default();
        *vacant |= 1 << ((offset - page) / slots.bytes(self.page_bytes));
        if *vacant == slots.all(self.page_bytes) {
            self.vacancies[slots.index].remove(&page);
            self.return_pages(page..page + self.page_bytes);
        }
    }

    pub fn free_bytes_in(&self, pages: &Range<u64>) -> u64 {
        self.free.overlap(pages)
    }

    /// The pages of an allocation, unless it shares one.
    pub fn own_pages(&self, offset: u64, len: u64) -> Option<Range<u64>> {
        Slots::for_len(len)
            .is_none()
            .then(|| offset..offset + len.next_multiple_of(self.page_bytes))
    }

    fn take_pages(&mut self, bytes: u64, room: Room) -> Option<u64> {
        if !self.budget.admits(bytes, room) {
            return None;
        }
        let cold = (room == Room::Cold).then(|| self.cold_place(bytes)).flatten();
        let start = cold.or_else(|| self.place(bytes))?;
        let pages = start..start + bytes;
        let warm_bytes = self.warm.overlap(&pages);
        if room == Room::Warm && warm_bytes < bytes / 2 {
            return None;
        }
        // Freeing can outrun punching, and then only waiting keeps the bound on resident memory.
        let resident = self.budget.used() + self.usage().warm + bytes - warm_bytes;
        if resident > self.budget.overdraft_limit() + self.budget.capacity() {
            return None;
        }
        if resident > self.most_resident && room != Room::Reserved {
            self.is_pool_in_the_way |= self.budget.used() + bytes <= self.most_resident;
            return None;
        }
        self.remove_from_free(&pages);
        self.budget.take(bytes, room);
        if bytes - warm_bytes >= LEAST_BYTES_TO_TRADE && room != Room::Cold {
            self.owed = self.surplus().min(self.owed + bytes - warm_bytes);
        }
        if warm_bytes == bytes {
            self.promotion.note_reuse(&pages);
        }
        if (self.page_bytes + 1..=HUGE_PAGE_BYTES).contains(&bytes)
            && self.budget.capacity() >= LEAST_CAPACITY_TO_WARM
        {
            self.growth += bytes - warm_bytes;
            self.wants_warming |= self.warm.shortest_of_at_least(self.bytes_to_warm()).is_none();
        }
        Some(start)
    }

    /// A store that has grown quickly is likely to go on, and each call for huge pages waits for every core.
    fn bytes_to_warm(&self) -> u64 {
        let burst = self.growth.saturating_sub(STEADY_GROWTH_BYTES);
        burst.clamp(1, MOST_BYTES_TO_WARM).next_multiple_of(HUGE_PAGE_BYTES)
    }

    /// Below the ceiling for its size, prefers a place that is all warm, then one that is partly warm.
    fn place(&self, bytes: u64) -> Option<u64> {
        let last_start = self.ceilings.of(bytes).checked_sub(bytes)?;
        let partly_warm = || {
            let warm = self.warm.longest()?;
            let around = self.free.last_starting_before(warm.end)?;
            let start = warm.start.min(around.end.checked_sub(bytes)?);
            (around.start..=last_start).contains(&start).then_some(start)
        };
        let fit = |among: &Stretches| among.fit(bytes, last_start);
        let start = fit(&self.warm).or_else(partly_warm).or_else(|| fit(&self.free))?;
        // A large value is brought in piece by piece, which makes huge pages only if it starts on one.
        let aligned = start.next_multiple_of(HUGE_PAGE_BYTES);
        let fits =
            || aligned <= last_start && self.free.overlap(&(aligned..aligned + bytes)) == bytes;
        Some(if bytes > 2 * HUGE_PAGE_BYTES && fits() { aligned } else { start })
    }

    /// Above all that is used or warm, if the ceiling allows.
    fn cold_place(&self, bytes: u64) -> Option<u64> {
        let free = self.free.last_starting_before(u64::MAX)?;
        let warm_end = self.warm.last_starting_before(u64::MAX).map_or(0, |warm| warm.end);
        let start = free.start.max(warm_end).next_multiple_of(HUGE_PAGE_BYTES);
        (start + bytes <= free.end.min(self.ceilings.of(bytes))).then_some(start)
    }

    /// Like [`Self::release`], for whole pages that have no memory behind them.
    pub fn release_cold(&mut self, pages: Range<u64>) {
        self.stop_counting(&pages);
        self.free.insert(pages);
    }

    fn return_pages(&mut self, pages: Range<u64>) {
        self.stop_counting(&pages);
        self.reopen(pages);
    }

    /// The first half of a release, for pages that the system has taken back.
    pub fn stop_counting(&mut self, pages: &Range<u64>) {
        self.budget.give_back(pages.end - pages.start);
    }

    /// The second half. They may have been written to in between, so they count as warm.
    pub fn reopen(&mut self, pages: Range<u64>) {
        self.promotion.note_freed(&pages);
        self.free.insert(pages.clone());
        self.add_to_pool(pages, 0);
    }

    fn add_to_pool(&mut self, pages: Range<u64>, age: usize) {
        self.ages.insert(pages.start.max(self.reserve)..pages.end, age);
        self.warm.insert(pages);
    }

    fn remove_from_free(&mut self, pages: &Range<u64>) {
        for set in [&mut self.free, &mut self.warm, &mut self.stuck] {
            set.remove(pages);
        }
        self.ages.remove(pages);
    }

    /// It holds until the next sweep.
    pub fn set_memory_short(&mut self, is_short: bool) {
        self.is_memory_short = is_short;
    }

    /// Whether some of the pool must go at once. It may fill the room that no value has, and a
    /// store that is full needs some too.
    pub fn has_excess(&self) -> bool {
        let is_too_large = self.budget.used() + self.warm.bytes() > self.budget.capacity()
            && self.ages.bytes() > self.budget.capacity() / 10;
        let is_wanted = self.is_memory_short || self.is_pool_in_the_way || self.owed > 0;
        is_too_large || (is_wanted && self.surplus() > 0)
    }

    /// Bytes that the pool must lose unless they are reused soon.
    pub fn surplus(&self) -> u64 {
        self.ages.bytes().saturating_sub(IDLE_POOL_BYTES)
    }

    pub fn needs_sweeping(&self) -> bool {
        self.surplus() > 0 || self.stuck.bytes() > 0
    }

    /// Makes the warm pages older, and condemns the stuck ones again.
    pub fn sweep(&mut self) {
        self.ages.sweep();
        self.growth = 0;
        (self.is_memory_short, self.is_pool_in_the_way) = (false, false);
        while let Some(pages) = self.stuck.pop() {
            self.add_to_pool(pages, self.ages.greatest());
        }
    }

    /// Sets aside the next pages to give back, until [`Self::finish_punch`]. They can't be allocated
    /// meanwhile, so it goes one huge page at a time.
    pub fn begin_punch(&mut self) -> Option<Range<u64>> {
        let (oldest, age) = self.ages.oldest()?;
        let sweeps_needed = (self.surplus() / BYTES_PUNCHED_IN_A_SWEEP) as usize;
        let is_due = self.surplus() > 0 && age + sweeps_needed >= self.ages.greatest();
        (is_due || self.has_excess()).then_some(())?;
        let start = (oldest.end - 1) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        let pages = oldest.start.max(start)..oldest.end;
        // The kernel can't free part of a huge page that a socket still refers to, so some may be
        // stuck. It can always free the whole.
        let whole = start..start + HUGE_PAGE_BYTES;
        let is_all_free = start >= self.reserve && self.free.overlap(&whole) == HUGE_PAGE_BYTES;
        // It counts as resident meanwhile, which a tiny store can't afford.
        let is_widened = is_all_free && self.budget.capacity() >= 16 * HUGE_PAGE_BYTES;
        let before = self.warm.bytes();
        let pages = self.set_aside(if is_widened { whole } else { pages });
        self.owed = self.owed.saturating_sub(before - self.warm.bytes()).min(self.surplus());
        Some(pages)
    }

    /// The same for any stretch of the pool, however long.
    pub fn begin_last_punch(&mut self) -> Option<Range<u64>> {
        self.warm.longest().map(|pages| self.set_aside(pages))
    }

    pub fn finish_punch(&mut self, pages: Range<u64>) {
        self.promotion.note_punched(&pages);
        self.set_aside -= pages.end - pages.start;
        self.free.insert(pages);
    }

    /// In place of [`Self::finish_punch`], if the pages are still there.
    pub fn finish_failed_punch(&mut self, pages: Range<u64>) {
        self.finish_punch(pages.clone());
        self.stuck.insert(pages);
    }

    pub fn wants_warming(&self) -> bool {
        self.wants_warming
    }

    /// Sets aside huge pages to bring in, until [`Self::finish_warming`], so that the next small
    /// values don't wait for fresh pages.
    pub fn begin_warming(&mut self) -> Option<Range<u64>> {
        std::mem::take(&mut self.wants_warming).then_some(())?;
        let len = if self.is_memory_short { HUGE_PAGE_BYTES } else { self.bytes_to_warm() };
        let free = self.free.shortest_of_at_least(len + HUGE_PAGE_BYTES)?;
        // What is left of the last stretch stays at hand meanwhile.
        let warm = self.warm.last_starting_before(free.start + HUGE_PAGE_BYTES);
        let start =
            warm.map_or(0, |warm| warm.end).max(free.start).next_multiple_of(HUGE_PAGE_BYTES);
        let start = start.min((free.end - len) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES);
        // Small values that live long must not be scattered over all the addresses.
        let is_low = start < 2 * self.budget.capacity();
        let has_room = self.budget.used() + self.usage().warm + len <= self.budget.capacity();
        (is_low && has_room).then(|| self.set_aside(start..start + len))
    }

    pub fn finish_warming(&mut self, pages: Range<u64>) {
        self.finish_punch(pages.clone());
        self.promotion.note_huge(&pages);
        self.growth += pages.end - pages.start;
        self.add_to_pool(pages, 0);
        self.wants_warming = false;
    }

    /// See [`Promotion::begin`].
    pub fn begin_promotion(&mut self) -> Option<Range<u64>> {
        let can_afford = self.budget.capacity() >= LEAST_CAPACITY_TO_WARM && !self.is_memory_short;
        can_afford.then(|| self.promotion.begin(&self.warm))?
    }

    fn set_aside(&mut self, pages: Range<u64>) -> Range<u64> {
        self.remove_from_free(&pages);
        self.set_aside += pages.end - pages.start;
        pages
    }
}

/// One way of cutting up a page.
#[derive(Clone, Copy)]
struct Slots {
    index: usize,
}

impl Slots {
    fn for_len(len: u64) -> Option<Self> {
        (len <= PAGE_BYTES / 2).then(|| Self {
            index: len.div_ceil(SMALLEST_SLOT_BYTES).next_power_of_two().ilog2() as usize,
        })
    }

    /// Where pages are larger than usual, slots grow so that one word still covers a page.
    fn bytes(self, page_bytes: u64) -> u64 {
        (SMALLEST_SLOT_BYTES << self.index).max(page_bytes / u64::from(u64::BITS))
    }

    fn all(self, page_bytes: u64) -> u64 {
        u64::MAX >> (u64::from(u64::BITS) - page_bytes / self.bytes(page_bytes))
    }
}
