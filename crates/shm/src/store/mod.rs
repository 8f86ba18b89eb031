//! The node's allocator of shared memory.
//!
//! All of a host's values lie in one sparse file, which every worker maps once. Fresh shared pages
//! are several times slower to fill than used ones, so freed pages wait in a *warm pool* and are reused
//! first. A background thread punches out those that wait too long, or that the host needs.

mod ages;
mod blob;
mod ceilings;
mod file;
#[cfg(test)]
mod fragmentation;
mod loan;
mod promotion;
mod space_map;
mod stretches;

use std::{
    io,
    ops::Range,
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
    time::{Duration, Instant},
};

pub use blob::{Blob, BlobMut, Fence, Filling, Prefaulter, Prefix, WeakBlob};
use ceilings::Ceilings;
use file::{Allowance, MappedFile};
pub use loan::PageLoan;
pub use moorings_types::{Budget, Room};
use space_map::SpaceMap;

use crate::{
    mapping::HUGE_PAGE_BYTES,
    sync::{Condvar, Mutex, MutexGuard, thread},
};

/// The unit in which warm pages age.
const SWEEP_PERIOD: Duration = Duration::from_millis(500);
/// How often a pool that is worth taking back is checked against the host's need for it.
const LOOK_PERIOD: Duration = Duration::from_millis(100);
const LEAST_BYTES_TO_LOOK: u64 = 8 << 20;
const GREATEST_CAPACITY: u64 = 2 << 40;
const POISONED: &str = "the store's space map is broken";
const PUNCHABLE: &str = "a memfd that is not write-sealed can be punched";

/// In bytes, counting whole pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    pub used: u64,
    /// Free, but not yet given back to the system.
    pub warm: u64,
    pub capacity: u64,
}

/// How long free pages stay warm.
pub struct Warmth {
    /// This much of the store is brought in at the start, and never goes back.
    pub reserve_bytes: u64,
    /// Any other page has gone back this long after it was freed, unless it was used again.
    pub lasts: Duration,
    /// While this says so, they go back at once. It is asked only while there are some.
    pub is_memory_short: Box<dyn Fn() -> bool + Send>,
}

impl Default for Warmth {
    fn default() -> Self {
        Self {
            reserve_bytes: 0,
            lasts: Duration::from_secs(9),
            is_memory_short: Box::new(|| false),
        }
    }
}

/// A host's shared memory. Clones are the same store, which lasts until its last blob is dropped.
#[derive(Clone)]
pub struct Store(Arc<StopOnDrop>);

/// The reclaiming thread needs `Shared` too, so something else must notice the last user leave.
struct StopOnDrop(Arc<Shared>);

struct Shared {
    file: MappedFile,
    state: Mutex<State>,
    wake_reclaimer: Condvar,
    credit: loan::Credit,
}

struct State {
    space_map: SpaceMap,
    /// Fenced stretches that nothing refers to any more, whose memory is still to be given back.
    to_clear: Vec<Fence>,
    debts: loan::Debts,
    /// The reclaimer is waiting with no timer.
    dormant: bool,
    refused: bool,
    on_release: Option<Arc<dyn Fn() + Send + Sync>>,
    stopped: bool,
}

impl Store {
    pub fn new(capacity: u64) -> io::Result<Self> {
        Self::with_warmth(capacity, Warmth::default())
    }

    pub fn with_warmth(capacity: u64, warmth: Warmth) -> io::Result<Self> {
        let Warmth { reserve_bytes, lasts, is_memory_short } = warmth;
        if reserve_bytes > capacity {
            let problem = "the reserve is part of the node's memory, and can't be more than that: \
                           lower --reserve or raise --memory";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        if capacity > GREATEST_CAPACITY {
            let problem = "a node can manage at most 2 TiB: give it less memory";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        let page_bytes = rustix::param::page_size() as u64;
        let ceilings = Ceilings::new(capacity, page_bytes);
        let span = ceilings.span_bytes();
        let sweeps = lasts.div_duration_f64(SWEEP_PERIOD) as usize;
        let mut space_map = SpaceMap::new(capacity, ceilings, page_bytes, sweeps);
        let file = MappedFile::new(span)?;
        let reserve_bytes = reserve_bytes.next_multiple_of(page_bytes);
        file.reserve(reserve_bytes)?;
        space_map.reserve(reserve_bytes);
        let shared = Arc::new(Shared {
            file,
            state: Mutex::new(State {
                space_map,
                to_clear: Vec::new(),
                debts: loan::Debts::new(),
                dormant: false,
                refused: false,
                on_release: None,
                stopped: false,
            }),
            wake_reclaimer: Condvar::new(),
            credit: loan::Credit::new(capacity),
        });
        let reclaimer = shared.clone();
        let reclaim = move || reclaimer.reclaim(&is_memory_short);
        thread::Builder::new().name("reclaimer".into()).spawn(reclaim)?;
        Ok(Self(Arc::new(StopOnDrop(shared))))
    }

    /// From now on, nothing is given room that would leave the store with more memory than this.
    pub fn limit_resident(&self, bytes: u64) {
        self.shared().lock().space_map.most_resident = bytes;
    }

    pub fn most_resident(&self) -> u64 {
        self.shared().lock().space_map.most_resident
    }

    /// `None` means that there is no room now. The stretch starts on a page if it is over half a
    /// page long, and otherwise on a multiple of 64 bytes.
    pub fn allocate(&self, len: u64, room: Room) -> Option<BlobMut> {
        if len == 0 {
            return Some(BlobMut::new(self.clone(), 0, 0, room));
        }
        let mut state = self.shared().lock();
        let offset = state.space_map.allocate(len, room);
        state.refused |= offset.is_none();
        if state.space_map.wants_warming() || state.space_map.has_excess() {
            self.shared().wake_reclaimer.notify_one();
        }
        Some(BlobMut::new(self.clone(), offset?, len, room))
    }

    pub fn usage(&self) -> Usage {
        self.shared().lock().space_map.usage()
    }

    /// The memory that the system says is behind it, used or warm.
    pub fn resident_bytes(&self) -> u64 {
        let status = rustix::fs::fstat(self.as_fd()).expect("the store's file is open");
        status.st_blocks as u64 * 512
    }

    /// Differs from that of every other store on this host.
    pub fn id(&self) -> u64 {
        rustix::fs::fstat(self.as_fd()).expect("the store's file is open").st_ino
    }

    /// For a worker that is about to write there: see [`Arena::with_pager`](crate::Arena::with_pager).
    pub fn bring_in(&self, bytes: Range<u64>) {
        let file = &self.shared().file;
        if !bytes.is_empty() && bytes.end <= file.len() {
            file.prefault(bytes);
        }
    }

    pub fn budget(&self) -> Budget {
        self.shared().lock().space_map.budget()
    }

    /// Gives the whole warm pool back to the system before it returns.
    pub fn empty_pool(&self) {
        let mut state = self.shared().lock();
        while let Some(pages) = state.space_map.begin_last_punch() {
            self.shared().file.punch(&pages).expect(PUNCHABLE);
            state.space_map.finish_punch(pages);
        }
    }

    /// Sets what to call the first time that room appears after a refused allocation. It runs on
    /// whichever thread made the room, with no lock of the store's held.
    pub fn on_release(&self, callback: impl Fn() + Send + Sync + 'static) {
        let _replaced = self.shared().lock().on_release.replace(Arc::new(callback));
    }

    fn shared(&self) -> &Shared {
        &self.0.0
    }
}

/// The file for workers to map. Its size never changes.
impl AsFd for Store {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared().file.fd()
    }
}

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.lock().stopped = true;
        self.0.wake_reclaimer.notify_one();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISONED)
    }

    fn release(&self, offset: u64, len: u64) {
        let mut state = self.lock();
        state.space_map.release(offset, len);
        self.on_pool_grown(state);
    }

    /// A draft's room that was never written must not pass for warm.
    fn release_draft(&self, offset: u64, len: u64) {
        // No promotion begins in pages that are in use.
        let pages = {
            let space_map = &self.lock().space_map;
            space_map.own_pages(offset, len).filter(|pages| !space_map.promotion.may_fill(pages))
        };
        let Some(pages) = pages.filter(|pages| !self.file.has_memory_in(pages)) else {
            return self.release(offset, len);
        };
        let mut state = self.lock();
        state.space_map.release_cold(pages);
        announce_room(state);
    }

    fn unfence(&self, pages: Range<u64>) {
        let mut state = self.lock();
        state.space_map.reopen(pages);
        self.on_pool_grown(state);
    }

    fn on_pool_grown(&self, state: MutexGuard<'_, State>) {
        if state.space_map.has_excess() || (state.dormant && state.space_map.surplus() > 0) {
            self.wake_reclaimer.notify_one();
        }
        announce_room(state);
    }

    fn clear_soon(&self, fence: Fence) {
        self.lock().to_clear.push(fence);
        self.wake_reclaimer.notify_one();
    }

    /// In short steps, as all punching is, so that no worker waits long for the file's locks.
    fn clear(&self, fence: Fence) {
        let (mut rest, step) = (fence.pages(), HUGE_PAGE_BYTES as u64);
        while !rest.is_empty() {
            let pages = rest.start..(rest.start + 1).next_multiple_of(step).min(rest.end);
            self.file.punch(&pages).expect(PUNCHABLE);
            let mut state = self.lock();
            state.space_map.stop_counting(&pages);
            announce_room(state);
            rest.start = pages.end;
        }
    }

    /// The background thread. It has no timer while the pool is small enough to keep for ever.
    fn reclaim(&self, is_memory_short: &dyn Fn() -> bool) {
        let mut state = self.lock();
        let (mut next_sweep, mut allowance) = (Instant::now(), Allowance::default());
        let (mut next_look, mut for_promotion) = (next_sweep, Allowance::default());
        while !state.stopped {
            let now = Instant::now();
            if next_sweep <= now {
                state.space_map.sweep();
                next_sweep = now + SWEEP_PERIOD;
            }
            let is_worth_a_look = state.space_map.surplus() > LEAST_BYTES_TO_LOOK;
            if is_worth_a_look && next_look <= now {
                drop(state);
                let is_short = is_memory_short();
                state = self.lock();
                state.space_map.set_memory_short(is_short);
                next_look = now + LOOK_PERIOD;
            } else if let Some(fence) = state.to_clear.pop() {
                drop(state);
                self.clear(fence);
                state = self.lock();
            } else if let Some(due) = state.debts.first_entry().filter(|it| it.key().0 <= now) {
                let debt = due.remove();
                drop(state);
                self.collect(debt);
                state = self.lock();
            } else if let Some(pages) = state.space_map.begin_warming() {
                drop(state);
                self.file.warm(&pages, &mut allowance);
                state = self.lock();
                state.space_map.finish_warming(pages);
            } else if let Some(pages) = state.space_map.begin_punch() {
                drop(state);
                self.file.punch(&pages).expect(PUNCHABLE);
                let has_failed = self.file.has_memory_in(&pages);
                state = self.lock();
                match has_failed {
                    true => state.space_map.finish_failed_punch(pages),
                    false => state.space_map.finish_punch(pages),
                }
                announce_room(state);
                state = self.lock();
            } else if for_promotion.has_some_left()
                && let Some(pages) = state.space_map.begin_promotion()
            {
                drop(state);
                self.file.make_huge(&pages, &mut for_promotion);
                state = self.lock();
                state.space_map.promotion.finish();
            } else if state.space_map.needs_sweeping() || !state.debts.is_empty() {
                let until = if is_worth_a_look { next_sweep.min(next_look) } else { next_sweep };
                state = self.wake_reclaimer.wait_timeout(state, until - now).expect(POISONED).0;
            } else {
                state.dormant = true;
                state = self.wake_reclaimer.wait(state).expect(POISONED);
                state.dormant = false;
            }
        }
    }
}

fn announce_room(mut state: MutexGuard<'_, State>) {
    if std::mem::take(&mut state.refused)
        && let Some(callback) = state.on_release.clone()
    {
        drop(state);
        callback();
    }
}
