//! Owned mappings, most of them of shared files.
//!
//! MPI libraries keep RDMA registrations by address, and end them by hooks in libc. So whatever takes pages
//! from behind a program's addresses goes through libc, and not through rustix, which passes it by.

use std::{
    ffi::c_void,
    io,
    marker::PhantomData,
    ops::{Deref, Range},
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    ptr,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::{
    fs::{self, FallocateFlags, MemfdFlags, SealFlags},
    io::Errno,
    mm::{self, Advice, MapFlags, MprotectFlags, ProtFlags},
};

use crate::{boottime, cpu_time};

pub(crate) const READ_WRITE: ProtFlags = ProtFlags::READ.union(ProtFlags::WRITE);

/// A huge page costs a quarter as much to bring in as the small ones that it replaces, and almost
/// nothing to map or to give back.
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Each call for huge pages first waits for the other cores, and on a busy host that takes far longer than
/// making one. So one call makes up to this much. See journal/decisions/real-sizes-in-full-stores.md.
pub(crate) const LONGEST_RUN_BYTES: usize = 8 * HUGE_PAGE_BYTES;

/// A stretch is taken for warm if pages this far apart are.
const SAMPLED_EVERY_BYTES: usize = 512 << 10;

/// Linux 6.1 and later. Unlike other advice, it works where shared huge pages are off by default.
const MADV_COLLAPSE: libc::c_int = 25;

/// Where memory is fragmented the kernel looks for a huge page by moving other programs' pages, often in
/// vain. So once it has taken too much CPU beyond these for each, small pages do for a thousand times as long.
/// One that it makes may take long: memory that a virtual machine has yet to get from its host costs about
/// 8 ms for this much, in pages of either size. See journal/decisions/full-stores.md.
const WORTH_OF_A_HUGE_PAGE: Duration = Duration::from_millis(40);
const WORTH_OF_A_TRY: Duration = Duration::from_millis(1);
const MOST_EXCESS: Duration = Duration::from_millis(100);
const PAUSE_PER_TIME_TAKEN: u32 = 1000;

/// Elsewhere a mapping that refused them would also map the store's own huge pages as small ones.
fn are_shared_huge_pages_unasked() -> bool {
    // No lock, which a fork could leave taken. Zero means that it has not been read.
    static ANSWER: AtomicU8 = AtomicU8::new(0);
    if ANSWER.load(Relaxed) == 0 {
        let setting = std::fs::read_to_string("/sys/kernel/mm/transparent_hugepage/shmem_enabled");
        let is_on =
            |it: String| ["[always]", "[within_size]", "[force]"].iter().any(|on| it.contains(on));
        ANSWER.store(1 + u8::from(setting.is_ok_and(is_on)), Relaxed);
    }
    ANSWER.load(Relaxed) == 2
}

/// Calls [`seed`] for the place in the file of this byte of a mapping.
pub(crate) type Seed<'a> = &'a dyn Fn(usize);

/// Gives the file a page here, if it can, and does not map it.
pub(crate) fn seed(file: BorrowedFd, offset: usize) {
    let _ = fs::fallocate(file, FallocateFlags::KEEP_SIZE, offset as u64, 1);
}

pub(crate) struct Mapping {
    start: *mut c_void,
    len: usize,
}

// SAFETY: a mapping is only an address range. Whoever reads or writes it answers for that.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn shared(file: BorrowedFd, offset: u64, len: usize, prot: ProtFlags) -> io::Result<Self> {
        // Touching a page beyond the end of the file would raise SIGBUS.
        if offset.saturating_add(len as u64) > fs::fstat(file)?.st_size as u64 {
            return Err(io::Error::other("the shared memory is shorter than expected"));
        }
        if len >= HUGE_PAGE_BYTES {
            let place = Self::reserve_in_step_with(offset, len)?;
            // SAFETY: this replaces only the addresses that were just reserved for it.
            unsafe {
                // After `mlockall`, a mapping that could be read would get every page of a sparse file.
                let flags = MapFlags::SHARED | MapFlags::FIXED;
                mm::mmap(place.start, len, ProtFlags::empty(), flags, file, offset)?;
                _ = mm::munlock(place.start, len);
                mm::mprotect(place.start, len, MprotectFlags::from_bits_retain(prot.bits()))?;
            }
            place.allow_huge_pages(0..len, false);
            return Ok(place);
        }
        // SAFETY: the kernel picks an unused address, so no existing memory is affected.
        let start =
            unsafe { mm::mmap(ptr::null_mut(), len, prot, MapFlags::SHARED, file, offset) }?;
        let mapping = Self { start, len };
        mapping.allow_huge_pages(0..len, false);
        Ok(mapping)
    }

    /// A kernel that makes shared huge pages unasked would give a whole one to each small value, and fill in
    /// the holes around it again. There a mapping allows them only where one is being made.
    fn allow_huge_pages(&self, bytes: Range<usize>, are_allowed: bool) {
        if are_shared_huge_pages_unasked() {
            let advice = if are_allowed { Advice::LinuxHugepage } else { Advice::LinuxNoHugepage };
            // SAFETY: the range is ours, and this advice changes no contents.
            _ = unsafe { mm::madvise(self.start.byte_add(bytes.start), bytes.len(), advice) };
        }
    }

    /// Memory of this process's own, at addresses that suit a file's bytes from `offset`.
    pub fn zeros(offset: u64, len: usize) -> io::Result<Self> {
        let place = Self::reserve_in_step_with(offset, len)?;
        // SAFETY: the range was just reserved, and the advice changes no contents.
        unsafe {
            mm::mprotect(place.start, len, MprotectFlags::READ | MprotectFlags::WRITE)?;
            let _ = mm::madvise(place.start, len, Advice::LinuxHugepage);
        }
        Ok(place)
    }

    /// Addresses at which the file's huge pages can be mapped whole.
    pub fn reserve_in_step_with(offset: u64, len: usize) -> io::Result<Self> {
        let len = len.next_multiple_of(rustix::param::page_size());
        let (all, flags) = (len + HUGE_PAGE_BYTES, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the kernel picks an unused address, so no existing memory is affected.
        let base = unsafe { mm::mmap_anonymous(ptr::null_mut(), all, ProtFlags::empty(), flags) }?;
        let lead = (offset as usize).wrapping_sub(base.addr()) % HUGE_PAGE_BYTES;
        let start = base.wrapping_byte_add(lead);
        drop(Self { start: base, len: lead });
        drop(Self { start: start.wrapping_byte_add(len), len: HUGE_PAGE_BYTES - lead });
        Ok(Self { start, len })
    }

    pub fn start(&self) -> *mut u8 {
        self.start.cast()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// A dump would read every page of a sparse file, and so allocate it.
    pub fn leave_out_of_core_dumps(&self) {
        // SAFETY: the range is ours, and this advice changes no contents.
        let _ = unsafe { mm::madvise(self.start, self.len, Advice::LinuxDontDump) };
    }

    /// Brings in these bytes' pages, as huge ones where they fill any. A few system calls in place of
    /// a fault for each page, and an error in place of SIGBUS.
    pub fn populate(&self, bytes: Range<usize>, seed: Seed) -> io::Result<()> {
        assert!(bytes.start <= bytes.end && bytes.end <= self.len);
        let (start, end) = (self.start.addr() + bytes.start, self.start.addr() + bytes.end);
        let huge = start.next_multiple_of(HUGE_PAGE_BYTES)..end - end % HUGE_PAGE_BYTES;
        let offsets = huge.step_by(HUGE_PAGE_BYTES).map(|address| address - self.start.addr());
        // Warm pages are quicker as they are: even for one that is huge already, the kernel would
        // wait for every core.
        let mut cold = offsets.filter(|offset| !self.is_resident(*offset)).peekable();
        while let Some(first) = cold.next() {
            let mut run = first..first + HUGE_PAGE_BYTES;
            while run.len() < LONGEST_RUN_BYTES && cold.next_if_eq(&run.end).is_some() {
                run.end += HUGE_PAGE_BYTES;
            }
            self.try_huge_pages(run, seed);
        }
        self.populate_small(bytes)
    }

    /// The same, making no huge pages.
    pub fn populate_small(&self, bytes: Range<usize>) -> io::Result<()> {
        assert!(bytes.start <= bytes.end && bytes.end <= self.len);
        let (start, end) = (self.start.addr() + bytes.start, self.start.addr() + bytes.end);
        match self.bring_in(start..end) {
            Err(error @ (Errno::NOMEM | Errno::FAULT)) => Err(error.into()),
            Err(_) => {
                // Kernels before 5.14 don't know that advice, so take the faults one by one.
                let page = rustix::param::page_size();
                for address in (start - start % page..end).step_by(page) {
                    // SAFETY: the page is ours and can be read. The byte is not used.
                    unsafe { self.start.with_addr(address).cast::<u8>().read_volatile() };
                }
                Ok(())
            }
            Ok(()) => Ok(()),
        }
    }

    /// Reading maps many pages with each fault, and in shared memory leaves them writable too.
    fn bring_in(&self, addresses: Range<usize>) -> Result<(), Errno> {
        let start = addresses.start - addresses.start % rustix::param::page_size();
        // SAFETY: the range is ours, and this advice changes no contents.
        unsafe {
            mm::madvise(
                self.start.with_addr(start),
                addresses.end - start,
                Advice::LinuxPopulateRead,
            )
        }
    }

    fn try_huge_pages(&self, bytes: Range<usize>, seed: Seed) {
        static PAUSED_UNTIL_S: AtomicU64 = AtomicU64::new(0);
        static EXCESS_US: AtomicU64 = AtomicU64::new(0);
        let began = boottime();
        if began.as_secs() < PAUSED_UNTIL_S.load(Relaxed) {
            return;
        }
        let (took, are_all_made) = self.make_huge_pages(bytes.clone(), seed);
        // One that was not made has only its seed, at the start.
        let is_made = |offset| are_all_made || self.is_resident(offset + HUGE_PAGE_BYTES - 1);
        let worth_of = |offset| if is_made(offset) { WORTH_OF_A_HUGE_PAGE } else { WORTH_OF_A_TRY };
        let worth = bytes.step_by(HUGE_PAGE_BYTES).map(worth_of).sum();
        let excess = Duration::from_micros(EXCESS_US.swap(0, Relaxed));
        let excess = (excess + took).saturating_sub(worth);
        if excess > MOST_EXCESS {
            PAUSED_UNTIL_S.store((began + excess * PAUSE_PER_TIME_TAKEN).as_secs(), Relaxed);
        } else {
            EXCESS_US.fetch_add(excess.as_micros() as u64, Relaxed);
        }
    }

    /// Whether the file has pages all over these bytes, by a sample.
    pub fn is_warm(&self, bytes: Range<usize>) -> bool {
        let last = bytes.clone().next_back();
        bytes.step_by(SAMPLED_EVERY_BYTES).chain(last).all(|at| self.is_resident(at))
    }

    /// Whether the file has the page with this byte, mapped or not.
    pub fn is_resident(&self, offset: usize) -> bool {
        let offset = offset - offset % rustix::param::page_size();
        let mut found = 0;
        // SAFETY: the kernel writes one byte for the one page.
        unsafe { libc::mincore(self.start.wrapping_byte_add(offset), 1, &raw mut found) };
        found & 1 == 1
    }

    /// Only a hint. Says how much CPU the kernel took for it, and whether it made them all.
    pub fn make_huge_pages(&self, bytes: Range<usize>, seed: Seed) -> (Duration, bool) {
        assert!(bytes.end <= self.len);
        // The kernel will only collapse a stretch that has a page already. One that was mapped would
        // need a page table, and to take that away again the kernel interrupts every core.
        bytes.clone().step_by(HUGE_PAGE_BYTES).for_each(seed);
        let before = cpu_time();
        self.allow_huge_pages(bytes.clone(), true);
        // SAFETY: the range is ours, and this advice changes no contents.
        let outcome =
            unsafe { libc::madvise(self.start.byte_add(bytes.start), bytes.len(), MADV_COLLAPSE) };
        self.allow_huge_pages(bytes, false);
        (cpu_time() - before, outcome == 0)
    }

    /// Makes the pages of these bytes writable for a while, in a mapping that is read-only. They stay
    /// mapped afterwards, so the next write or read of them takes no faults.
    ///
    /// # Safety
    /// `bytes` starts on a page, and none of its pages is in another opening.
    pub unsafe fn open(&self, bytes: Range<usize>) -> io::Result<Opening<'_>> {
        assert!(bytes.start <= bytes.end && bytes.end <= self.len);
        let start = self.start.wrapping_byte_add(bytes.start);
        let opening = Opening { start, len: bytes.len(), mapping: PhantomData };
        // SAFETY: the range is ours, and can still be read.
        unsafe { mm::mprotect(start, bytes.len(), MprotectFlags::READ | MprotectFlags::WRITE) }?;
        Ok(opening)
    }

    /// Swaps a copy-on-write mapping of the file in for these pages, in one step.
    ///
    /// # Safety
    /// The file has the same bytes at `offset`, and they stay so for as long as this lives.
    pub unsafe fn replace(
        &self,
        pages: Range<usize>,
        file: BorrowedFd,
        offset: u64,
    ) -> io::Result<()> {
        assert!(pages.start <= pages.end && pages.end <= self.len);
        let start = self.start.wrapping_byte_add(pages.start);
        let flags = libc::MAP_PRIVATE | libc::MAP_FIXED | libc::MAP_NORESERVE;
        let (prot, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: the range is ours, and the caller vouches for its bytes.
        if unsafe { libc::mmap(start, pages.len(), prot, flags, fd, offset as _) }
            == libc::MAP_FAILED
        {
            return Err(io::Error::last_os_error());
        }
        Ok(())
    }

    /// Says that the file may soon have other pages behind these bytes.
    ///
    /// # Safety
    /// The mapping is a shared one.
    pub unsafe fn forget_pages(&self, bytes: Range<usize>) {
        assert!(bytes.start <= bytes.end && bytes.end <= self.len);
        if !bytes.is_empty() {
            let page = rustix::param::page_size();
            let (start, end) = (bytes.start - bytes.start % page, bytes.end.next_multiple_of(page));
            // SAFETY: the range is ours, and in a shared mapping this advice changes no contents.
            unsafe { libc::madvise(self.start.byte_add(start), end - start, libc::MADV_DONTNEED) };
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is ours, and every borrow of it has ended.
        unsafe { libc::munmap(self.start, self.len) };
    }
}

/// Places kept under the kernel's limit on a process's mappings. At that limit the heap can't grow, and
/// an allocation that fails ends the process.
pub(crate) struct Headroom([Option<Mapping>; Self::PLACES]);

impl Headroom {
    /// Enough for all the large allocations that are live at once in preparing for a fork.
    const PLACES: usize = 8;

    pub const NONE: Self = Self([const { None }; Self::PLACES]);

    /// Takes as many of its places as it can.
    pub fn fill(&mut self) -> io::Result<()> {
        for place in self.0.iter_mut().filter(|place| place.is_none()) {
            let (len, prot) = (rustix::param::page_size(), ProtFlags::empty());
            // SAFETY: the kernel picks an unused address. It never joins shared mappings such as this.
            let start =
                unsafe { mm::mmap_anonymous(ptr::null_mut(), len, prot, MapFlags::SHARED) }?;
            *place = Some(Mapping { start, len });
        }
        Ok(())
    }
}

/// Keeps an opening of a file, and so its locks, for as long as this process keeps its memory. It is
/// a mapping, which unlike a descriptor no program closes in passing.
///
/// A forked child has none until it is passed on, and must never drop its copy of this.
pub struct Anchor(Mapping);

impl Anchor {
    /// It fails rather than take the last of the places that a fork needs.
    pub(crate) fn new(file: BorrowedFd) -> io::Result<Arc<Self>> {
        let mut left_over = Headroom::NONE;
        left_over.fill()?;
        let (len, prot) = (rustix::param::page_size(), ProtFlags::READ);
        // SAFETY: the kernel picks an unused address, so no existing memory is affected.
        let start = unsafe { mm::mmap(ptr::null_mut(), len, prot, MapFlags::SHARED, file, 0) }?;
        let mapping = Mapping { start, len };
        drop(left_over);
        // SAFETY: the range is ours, and this advice changes no contents.
        unsafe { mm::madvise(start, len, Advice::LinuxDontFork) }?;
        Ok(Arc::new(Self(mapping)))
    }

    /// From now on, forked children have it too, and so do theirs.
    pub(crate) fn pass_on(&self) {
        // SAFETY: as above. It can't fail, since it splits no mapping.
        let _ = unsafe { mm::madvise(self.0.start, self.0.len, Advice::LinuxDoFork) };
    }
}

pub(crate) struct Opening<'a> {
    start: *mut c_void,
    len: usize,
    mapping: PhantomData<&'a Mapping>,
}

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        // SAFETY: the range is the mapping's, and its only writer has finished.
        let _ = unsafe { mm::mprotect(self.start, self.len, MprotectFlags::READ) };
    }
}

/// A type that may lie in memory which another process writes.
///
/// # Safety
/// Every bit pattern must be valid, and every field must be an atomic or an `UnsafeCell`.
pub(crate) unsafe trait Shareable: Sync + crate::sync::Fresh {}

/// One `T` in a file of its own.
pub(crate) struct Shared<T> {
    mapping: Mapping,
    content: PhantomData<T>,
}

impl<T: Shareable> Shared<T> {
    /// Starts as zeros. The size is sealed, so no peer can cut the memory from under us.
    pub fn create(name: &str) -> io::Result<(Self, OwnedFd)> {
        let file = fs::memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, size_of::<T>() as u64)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let shared = Self::open(file.as_fd(), READ_WRITE)?;
        #[cfg(test)]
        // SAFETY: the mapping is aligned, holds a whole `T`, and nobody else has it yet.
        unsafe {
            shared.mapping.start().cast::<T>().write(T::default())
        };
        Ok((shared, file))
    }

    pub fn open(file: BorrowedFd, prot: ProtFlags) -> io::Result<Self> {
        let mapping = Mapping::shared(file, 0, size_of::<T>(), prot)?;
        mapping.leave_out_of_core_dumps();
        Ok(Self { mapping, content: PhantomData })
    }
}

impl<T: Shareable> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: the mapping is page-aligned, holds a whole `T` and lives as long as `self`.
        // `Shareable` vouches for the contents.
        unsafe { &*self.mapping.start().cast() }
    }
}
