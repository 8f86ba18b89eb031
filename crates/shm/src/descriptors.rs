//! Descriptors in a process that is not ours.
//!
//! A program may have closed its standard streams and still print, so none of ours takes their
//! numbers. It may also close ours and open its own files under the same numbers.

use std::{
    ffi::c_int,
    fs::File,
    io, iter, mem,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use rustix::fs::{self, Mode, OFlags, SeekFrom};

const FIRST_UNSTANDARD: RawFd = 3;

/// Makes descriptors, and sees to it that none is 0, 1 or 2, even for a moment in which another
/// thread could print. Meanwhile those numbers stand for something that acts as if it were closed.
pub fn clear_of_streams<All: AsMut<[OwnedFd]>>(
    make: impl FnOnce() -> io::Result<All>,
) -> io::Result<All> {
    let stand_in = || fs::open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok();
    let is_standard = |fd: &OwnedFd| fd.as_raw_fd() < FIRST_UNSTANDARD;
    let _stand_ins: Vec<_> = iter::from_fn(stand_in).take_while(is_standard).collect();
    let mut all = make()?;
    // Another thread may have let a number go since.
    for fd in all.as_mut().iter_mut().filter(|fd| is_standard(fd)) {
        *fd = rustix::io::fcntl_dupfd_cloexec(&*fd, FIRST_UNSTANDARD)?;
    }
    Ok(all)
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Access {
    Read,
    ReadWrite,
}

/// An opening of a file, which knows whether its number still means it, and otherwise leaves that alone.
pub(crate) struct Opened {
    /// Absent only as this ends.
    fd: Option<OwnedFd>,
    inode: (u64, u64),
    /// A position that no other opening of the file has in this process. Nothing reads or writes there.
    tag: Option<u64>,
}

impl Opened {
    /// It can't be told from another opening of the same file, nor one eventfd from another.
    pub fn new(fd: OwnedFd) -> io::Result<Self> {
        Ok(Self { inode: inode_of(fd.as_fd())?, fd: Some(fd), tag: None })
    }

    /// For an opening that no other process uses. It can be told from that of a later worker.
    pub fn tagged(fd: OwnedFd) -> io::Result<Self> {
        static NEXT_TAG: AtomicU64 = AtomicU64::new(1);
        let tag = fs::seek(&fd, SeekFrom::Start(NEXT_TAG.fetch_add(1, Relaxed)))?;
        Ok(Self { inode: inode_of(fd.as_fd())?, fd: Some(fd), tag: Some(tag) })
    }

    /// Another opening of the same file, with locks of its own.
    pub fn anew(file: BorrowedFd, access: Access) -> io::Result<Self> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let open = || File::options().read(true).write(access == Access::ReadWrite).open(path);
        let [fd] = clear_of_streams(|| Ok([open()?.into()]))?;
        Self::tagged(fd)
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        let [copy] = clear_of_streams(|| Ok([self.fd()?.try_clone_to_owned()?]))?;
        Ok(Self { fd: Some(copy), ..*self })
    }

    pub fn fd(&self) -> io::Result<BorrowedFd<'_>> {
        let fd = self.unchecked_fd();
        let is_same =
            inode_of(fd)? == self.inode && self.tag.is_none_or(|tag| fs::tell(fd) == Ok(tag));
        let closed = || io::Error::other("the program has closed this descriptor");
        is_same.then_some(fd).ok_or_else(closed)
    }

    pub fn unchecked_fd(&self) -> BorrowedFd<'_> {
        self.fd.as_ref().expect("it has not ended").as_fd()
    }

    pub fn into_fd(mut self) -> OwnedFd {
        self.fd.take().expect("it has not ended")
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        if self.fd.is_some() && self.fd().is_err() {
            mem::forget(self.fd.take());
        }
    }
}

/// `libc` lacks these two.
const F_SETSIG: c_int = 10;
const F_GETSIG: c_int = 11;

/// The C library keeps this signal for itself, so no program chooses it for a file of its own.
const BRAND: c_int = 32;

/// Makes an eventfd one that can be told from all of a program's files, its eventfds included.
/// This chooses the signal that would announce input, and an eventfd never sends one.
pub(crate) fn brand(event: BorrowedFd) -> io::Result<()> {
    // SAFETY: it takes an integer, and touches no memory.
    let failed = unsafe { libc::fcntl(event.as_raw_fd(), F_SETSIG, BRAND) } == -1;
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

pub(crate) fn is_branded(file: BorrowedFd) -> bool {
    // SAFETY: it takes no argument, and changes nothing.
    unsafe { libc::fcntl(file.as_raw_fd(), F_GETSIG) == BRAND }
}

fn inode_of(file: BorrowedFd) -> io::Result<(u64, u64)> {
    fs::fstat(file).map(|found| (found.st_dev, found.st_ino)).map_err(Into::into)
}
