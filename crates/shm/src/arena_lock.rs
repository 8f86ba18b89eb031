//! Giving back a dead node's memory, around the arrays that its workers still have.
//!
//! The node knew what was pinned, and the workers don't know each other. So each of them holds a
//! shared lock on the whole arena, which the kernel drops when it dies. A worker that outlives the
//! node shrinks its lock to what it has pinned, and frees whatever nobody has locked. A forked child
//! is given a lock of its own on what it inherits. No lock is ever taken on what is not locked
//! already, so what is found unlocked stays so. Each is held by an [`Anchor`], and outlasts its descriptor.

use std::{
    io,
    ops::Range,
    os::fd::{AsRawFd, BorrowedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use rustix::fs::{FallocateFlags, fallocate};

use crate::{
    Anchor,
    descriptors::{Access, Opened},
    fork, page_bytes,
};

/// To a lock, an empty range means all of the file.
const ALL: Range<u64> = 0..0;

/// The kernel keeps a file's locks in a list, so a child's stretches are joined into this many.
const MOST_LOCKS_FOR_A_CHILD: usize = 256;

/// Locks the whole file for as long as this opening of it lasts, in any process.
pub(crate) fn lock_all(file: BorrowedFd) -> io::Result<()> {
    lock(file, libc::F_OFD_SETLK, libc::F_RDLCK, &ALL).map(drop)
}

/// One worker's lock. Dropping it frees all that nobody else has locked.
pub(crate) struct ArenaLock {
    /// An opening whose only mapping is `anchor`, since a child's mappings would keep its locks alive.
    locked: Opened,
    anchor: Arc<Anchor>,
    /// An opening with no locks, for mapping.
    plain: Opened,
    len: u64,
    /// A child relies on this very lock, or this is a child's copy. Either way it must not shrink.
    is_shared: AtomicBool,
}

impl ArenaLock {
    pub fn on_all_of(file: BorrowedFd) -> io::Result<Arc<Self>> {
        let len = rustix::fs::fstat(file)?.st_size as u64;
        fork::watched(|| {
            let reopen = || Opened::anew(file, Access::ReadWrite);
            let (locked, plain) = (reopen()?, reopen()?);
            lock_all(locked.fd()?)?;
            let anchor = Anchor::new(locked.fd()?)?;
            Ok(Self { locked, anchor, plain, len, is_shared: AtomicBool::new(false) })
        })
    }

    pub fn file_to_map(&self) -> io::Result<Opened> {
        self.plain.try_clone()
    }

    pub fn shrink_to(&self, mut stretches: Vec<Range<u64>>) -> io::Result<()> {
        if self.is_shared.load(SeqCst) {
            return Ok(());
        }
        stretches.sort_unstable_by_key(|stretch| stretch.start);
        let mut kept_until = 0;
        for pages in stretches.into_iter().map(pages_of).chain(std::iter::once(self.len..self.len))
        {
            give_up(self.locked.fd()?, kept_until..pages.start)?;
            kept_until = kept_until.max(pages.end);
        }
        Ok(())
    }

    /// A lock on these stretches that lasts as long as the anchor. Failing that, the child
    /// shares this one.
    pub fn for_child(&self, mut stretches: Vec<Range<u64>>) -> Arc<Anchor> {
        stretches.retain(|stretch| !stretch.is_empty());
        stretches.sort_unstable_by_key(|stretch| stretch.start);
        let own =
            self.plain.fd().and_then(|plain| Opened::anew(plain, Access::Read)).and_then(|own| {
                for run in stretches.chunks(stretches.len() / MOST_LOCKS_FOR_A_CHILD + 1) {
                    let end = run.iter().map(|stretch| stretch.end).fold(0, u64::max);
                    lock(
                        own.fd()?,
                        libc::F_OFD_SETLK,
                        libc::F_RDLCK,
                        &pages_of(run[0].start..end),
                    )?;
                }
                Anchor::new(own.fd()?)
            });
        self.is_shared.fetch_or(own.is_err(), SeqCst);
        let anchor = own.unwrap_or_else(|_| self.anchor.clone());
        anchor.pass_on();
        anchor
    }
}

impl fork::Watcher for ArenaLock {
    fn in_child(&self) {
        self.is_shared.store(true, SeqCst);
        if let (Ok(plain), Ok(locked)) = (self.plain.fd(), self.locked.fd()) {
            // SAFETY: both descriptors are ours, and the number stays taken by a copy of the other.
            unsafe { libc::dup3(plain.as_raw_fd(), locked.as_raw_fd(), libc::O_CLOEXEC) };
        }
    }
}

impl Drop for ArenaLock {
    fn drop(&mut self) {
        let _ = self.shrink_to(Vec::new());
    }
}

pub(crate) fn pages_of(stretch: Range<u64>) -> Range<u64> {
    let page = page_bytes() as u64;
    stretch.start / page * page..stretch.end.next_multiple_of(page)
}

/// Gives up this part of a lock, and frees the pages of it that nobody else has locked.
fn give_up(file: BorrowedFd, pages: Range<u64>) -> io::Result<()> {
    let mut parts = vec![pages];
    while let Some(part) = parts.pop() {
        if part.is_empty() {
            continue;
        }
        lock(file, libc::F_OFD_SETLK, libc::F_UNLCK, &part)?;
        let other = lock(file, libc::F_OFD_GETLK, libc::F_WRLCK, &part)?;
        if i32::from(other.l_type) == libc::F_UNLCK {
            let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(file, mode, part.start, part.end - part.start)?;
        } else {
            let start = other.l_start as u64;
            let end = if other.l_len == 0 { part.end } else { start + other.l_len as u64 };
            parts.extend([part.start..start, end..part.end]);
        }
    }
    Ok(())
}

pub(crate) fn lock(
    file: BorrowedFd,
    command: i32,
    kind: i32,
    bytes: &Range<u64>,
) -> io::Result<libc::flock> {
    let mut lock = libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start: bytes.start as _,
        l_len: (bytes.end - bytes.start) as _,
        l_pid: 0,
    };
    // SAFETY: these commands read and write one `flock`, which outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(lock),
    }
}
