//! A mapping that only a thread which holds its key can touch.
//!
//! Taking and giving up a protection key is one instruction. `mprotect` does the same job on any machine,
//! but it goes through every page, breaks up huge ones, interrupts the process's other threads, and makes
//! those that copy queue for one lock. See journal/decisions/page-tables.md.

use std::{
    os::fd::BorrowedFd,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use rustix::{
    mm::ProtFlags,
    process::{Resource, getrlimit},
};

use crate::{
    are_system_calls_filtered,
    mapping::{Mapping, READ_WRITE},
};

const PKEY_DISABLE_ACCESS: libc::c_ulong = 1;

pub(crate) struct Keyed {
    mapping: Mapping,
    key: u32,
}

impl Keyed {
    /// Of the file's first `len` bytes. `None` on a machine with no key to give, and where addresses are
    /// rationed, since the program may need them.
    pub fn new(file: BorrowedFd, len: usize) -> Option<Self> {
        if !cfg!(target_arch = "x86_64") || getrlimit(Resource::As).current.is_some() {
            return None;
        }
        let (key, mapping) = (key()?, Mapping::shared(file, 0, len, ProtFlags::empty()).ok()?);
        mapping.leave_out_of_core_dumps();
        let (start, prot) = (mapping.start(), READ_WRITE.bits() as usize);
        // SAFETY: the range is ours, and nothing refers to it yet.
        let outcome =
            unsafe { libc::syscall(libc::SYS_pkey_mprotect, start, len, prot, key as usize) };
        (outcome == 0).then_some(Self { mapping, key })
    }

    pub fn len(&self) -> usize {
        self.mapping.len()
    }

    /// A thread that `work` started would keep the key. A signal handler does not get it.
    pub fn with_key<T>(&self, work: impl FnOnce(&Mapping) -> T) -> T {
        struct Restore(u32);
        impl Drop for Restore {
            fn drop(&mut self) {
                change_denials(|_| self.0);
            }
        }
        let _restore = Restore(change_denials(|denials| denials & !(0b11 << (2 * self.key))));
        work(&self.mapping)
    }
}

/// One for the process, which has only fifteen. Every thread starts without it.
fn key() -> Option<u32> {
    // No lock, which a fork could leave taken.
    static KEY: AtomicU32 = AtomicU32::new(0);
    if KEY.load(Relaxed) == 0 {
        if are_system_calls_filtered() {
            return None;
        }
        // SAFETY: no memory has the new key.
        let new = unsafe { libc::syscall(libc::SYS_pkey_alloc, 0usize, PKEY_DISABLE_ACCESS) };
        if KEY.compare_exchange(0, u32::try_from(new).ok()?, Relaxed, Relaxed).is_err() {
            // SAFETY: as above.
            unsafe { libc::syscall(libc::SYS_pkey_free, new) };
        }
    }
    Some(KEY.load(Relaxed))
}

/// This thread's two bits for each key. Gives what they were.
#[cfg(target_arch = "x86_64")]
fn change_denials(change: impl FnOnce(u32) -> u32) -> u32 {
    use std::arch::asm;
    let before;
    // SAFETY: the kernel has given a key, so the processor has these. The compiler moves no access to
    // memory across them.
    unsafe {
        asm!("rdpkru", in("ecx") 0, out("eax") before, out("edx") _, options(nostack));
        asm!("wrpkru", in("eax") change(before), in("ecx") 0, in("edx") 0, options(nostack));
    }
    before
}

#[cfg(not(target_arch = "x86_64"))]
fn change_denials(_: impl FnOnce(u32) -> u32) -> u32 {
    unreachable!("no key is taken on this processor")
}

#[cfg(test)]
mod tests {
    use std::{
        os::fd::{AsFd, AsRawFd},
        sync::mpsc,
        thread,
    };

    use rustix::fs::{MemfdFlags, ftruncate, memfd_create};

    use super::*;

    #[test]
    fn only_the_thread_that_holds_the_key_can_write_and_only_then() {
        let file = memfd_create("keyed", MemfdFlags::CLOEXEC).unwrap();
        ftruncate(&file, 4096).unwrap();
        let Some(keyed) = Keyed::new(file.as_fd(), 4096) else {
            return eprintln!("this machine has no protection keys");
        };
        // SAFETY: the byte is in the mapping. Where a write would fault, the kernel gives an error.
        let can_write =
            || unsafe { libc::pread(file.as_raw_fd(), keyed.mapping.start().cast(), 1, 1) == 1 };
        thread::scope(|scope| {
            let (tell, told) = mpsc::channel();
            let other = scope.spawn(move || told.recv().map(|()| can_write()));
            assert!(!can_write());
            keyed.with_key(|_| {
                tell.send(()).unwrap();
                assert_eq!((can_write(), other.join().unwrap()), (true, Ok(false)));
            });
            assert!(!can_write());
        });
    }
}
