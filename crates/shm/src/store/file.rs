//! The sparse file behind a store, and the node's own mapping of it.

use std::{
    io,
    ops::Range,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    ptr, thread,
    time::Duration,
};

use rustix::{
    fs::{self, FallocateFlags, MemfdFlags, SealFlags, SeekFrom},
    mm::{self, Advice},
    process::{Resource, getrlimit},
};

use crate::{
    arena_lock::lock_all,
    boottime, cpu_time,
    mapping::{HUGE_PAGE_BYTES, Mapping, READ_WRITE, seed},
};

/// Huge pages that are made ahead of need may take a hundredth of a core, saved up for a minute.
const SHARES_OF_A_CORE: u32 = 100;
const LONGEST_SAVING: Duration = Duration::from_secs(60);

/// For bringing in the reserve.
const MOST_THREADS: usize = 8;

/// Counts CPU time. On a busy host most of the making is waiting for other cores, which is free.
#[derive(Default)]
pub(super) struct Allowance {
    spent_until: Duration,
}

impl Allowance {
    pub fn has_some_left(&self) -> bool {
        self.spent_until <= boottime() + LONGEST_SAVING
    }

    fn spend_on(&mut self, work: impl FnOnce()) {
        let (now, before) = (boottime(), cpu_time());
        if self.has_some_left() {
            work();
            self.spent_until = self.spent_until.max(now) + (cpu_time() - before) * SHARES_OF_A_CORE;
        }
    }
}

/// Shared machines often set these. Going beyond the first would kill the node without a word.
fn check_limits(len: u64) -> io::Result<()> {
    for (resource, flag) in [(Resource::Fsize, "-f"), (Resource::As, "-v")] {
        if getrlimit(resource).current.is_some_and(|limit| limit <= len) {
            return Err(io::Error::other(format!(
                "`ulimit {flag}` is too low for the store, a sparse file of {} GiB that uses memory \
                 only for its values: raise the limit, or give the node less memory",
                len >> 30
            )));
        }
    }
    Ok(())
}

pub(super) struct MappedFile {
    fd: OwnedFd,
    mapping: Mapping,
}

impl MappedFile {
    pub fn new(len: u64) -> io::Result<Self> {
        check_limits(len)?;
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let fd = fs::memfd_create("moorings-arena", flags)?;
        fs::fchmod(&fd, fs::Mode::RUSR | fs::Mode::WUSR)?;
        fs::ftruncate(&fd, len)?;
        // A worker that shrank the file would kill the node with SIGBUS.
        fs::fcntl_add_seals(&fd, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        lock_all(fd.as_fd())?;
        let bytes = usize::try_from(len).map_err(io::Error::other)?;
        let mapping = Mapping::shared(fd.as_fd(), 0, bytes, READ_WRITE)?;
        mapping.leave_out_of_core_dumps();
        Ok(Self { fd, mapping })
    }

    pub fn fd(&self) -> BorrowedFd<'_> {
        self.fd.as_fd()
    }

    pub fn len(&self) -> u64 {
        self.mapping.len() as u64
    }

    pub fn pointer(&self, offset: u64, len: u64) -> *mut [u8] {
        let (offset, len) = (offset as usize, len as usize);
        assert!(offset <= self.mapping.len() && len <= self.mapping.len() - offset);
        ptr::slice_from_raw_parts_mut(self.mapping.start().wrapping_add(offset), len)
    }

    /// Gives the memory behind `pages` back to the system, in every process that maps it.
    pub fn punch(&self, pages: &Range<u64>) -> io::Result<()> {
        // Punching would unmap them too, but under the file's locks. Done first, it leaves a gap
        // between punches in which workers can take those locks.
        let mapped = self.pointer(pages.start, pages.end - pages.start);
        // SAFETY: the range lies in the mapping, and no blob covers it.
        let _ = unsafe { mm::madvise(mapped.cast(), mapped.len(), Advice::LinuxDontNeed) };
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::io::retry_on_intr(|| {
            fs::fallocate(&self.fd, mode, pages.start, pages.end - pages.start)
        })?)
    }

    pub fn has_memory_in(&self, pages: &Range<u64>) -> bool {
        fs::seek(&self.fd, SeekFrom::Data(pages.start)).is_ok_and(|found| found < pages.end)
    }

    /// Brings in the first `len` bytes.
    pub fn reserve(&self, len: u64) -> io::Result<()> {
        let (len, threads) =
            (len as usize, thread::available_parallelism()?.get().min(MOST_THREADS));
        let bring_in = |first| {
            (first..len).step_by(threads * HUGE_PAGE_BYTES).try_for_each(|start| {
                self.mapping
                    .populate(start..len.min(start + HUGE_PAGE_BYTES), &|at| seed(self.fd(), at))
            })
        };
        thread::scope(|scope| {
            let firsts = (0..len).step_by(HUGE_PAGE_BYTES).take(threads);
            let start = |first| thread::Builder::new().spawn_scoped(scope, move || bring_in(first));
            let all: Vec<_> = firsts.map(|first| (first, start(first))).collect();
            all.into_iter().try_for_each(|(first, thread)| match thread {
                Ok(thread) => thread.join().expect("this does not panic"),
                Err(_) => bring_in(first),
            })
        })
        .map_err(|error| io::Error::other(format!("no memory for the reserve ({error}): lower it")))
    }

    /// Brings in whole huge pages that nobody waits for yet.
    pub fn warm(&self, pages: &Range<u64>, allowance: &mut Allowance) {
        self.make_huge(pages, allowance);
        let _ = self.mapping.populate_small(pages.start as usize..pages.end as usize);
    }

    pub fn make_huge(&self, pages: &Range<u64>, allowance: &mut Allowance) {
        let bytes = pages.start as usize..pages.end as usize;
        allowance.spend_on(|| _ = self.mapping.make_huge_pages(bytes, &|at| seed(self.fd(), at)));
    }

    /// Takes the page faults of a coming write in one go. Only a hint.
    pub fn prefault(&self, range: Range<u64>) {
        // Warm pages are mapped here already, and only walking them costs as much as their checksum.
        if !self.is_warm(&range) {
            let bytes = range.start as usize..range.end as usize;
            let _ = self.mapping.populate(bytes, &|at| seed(self.fd(), at));
        }
    }

    pub fn is_warm(&self, range: &Range<u64>) -> bool {
        self.mapping.is_warm(range.start as usize..range.end as usize)
    }
}
