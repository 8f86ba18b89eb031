//! Descriptors in a process that is not ours.
//!
//! A program may have closed its standard streams and still print, so none of ours takes their
//! numbers. It may also close ours and open its own files under the same numbers.

use std::{
    fs::File,
    io, iter,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd},
};

use rustix::fs::{self, Mode, OFlags};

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

/// An opening of a file, which knows whether its number still means that file.
pub(crate) struct Opened {
    fd: OwnedFd,
    identity: (u64, u64),
}

impl Opened {
    pub fn new(fd: OwnedFd) -> io::Result<Self> {
        Ok(Self { identity: identity_of(fd.as_fd())?, fd })
    }

    /// Another opening of the same file, with locks of its own.
    pub fn anew(file: BorrowedFd, access: Access) -> io::Result<Self> {
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let open = || File::options().read(true).write(access == Access::ReadWrite).open(path);
        let [fd] = clear_of_streams(|| Ok([open()?.into()]))?;
        Self::new(fd)
    }

    pub fn fd(&self) -> io::Result<BorrowedFd<'_>> {
        let is_same = identity_of(self.fd.as_fd())? == self.identity;
        let closed = || io::Error::other("the program has closed this descriptor");
        is_same.then(|| self.fd.as_fd()).ok_or_else(closed)
    }

    pub fn into_fd(self) -> OwnedFd {
        self.fd
    }
}

fn identity_of(file: BorrowedFd) -> io::Result<(u64, u64)> {
    fs::fstat(file).map(|found| (found.st_dev, found.st_ino)).map_err(Into::into)
}
