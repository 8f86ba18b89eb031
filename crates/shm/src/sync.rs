//! What the rings and the store synchronise with. In this crate's unit tests these are loom's, so
//! those tests can use a ring or a store only inside `loom::model`.

#[cfg(test)]
pub use modelled::*;
#[cfg(not(test))]
pub use real::*;

#[cfg(not(test))]
mod real {
    pub use std::{
        sync::{
            Condvar, Mutex, MutexGuard,
            atomic::{AtomicU32, AtomicU64, fence},
        },
        thread,
    };

    pub use rustix::thread::futex;

    /// What a type needs in order to start in a new file. Here its zeros will do.
    pub trait Fresh {}
    impl<T> Fresh for T {}

    /// Tells loom which bytes of a ring are touched. Here it is empty, and does nothing.
    #[repr(C)]
    pub struct Accesses;

    impl Accesses {
        pub fn note_read(&self, _start: usize, _len: usize) {}
        pub fn note_write(&self, _start: usize, _len: usize) {}
    }
}

#[cfg(test)]
mod modelled {
    /// Loom's atomics must be constructed. Each is then only an index, which any mapping can use.
    pub use std::default::Default as Fresh;

    pub use loom::{
        sync::{
            Condvar, Mutex, MutexGuard,
            atomic::{AtomicU32, AtomicU64, fence},
        },
        thread,
    };

    use crate::RING_BYTES;

    /// A cell for each byte of a ring, so that loom reports a race on any of them.
    #[derive(Default)]
    pub struct Accesses([loom::cell::UnsafeCell<()>; RING_BYTES]);

    impl Accesses {
        pub fn note_read(&self, start: usize, len: usize) {
            (start..start + len).for_each(|at| self.0[at % RING_BYTES].with(|_| ()));
        }

        pub fn note_write(&self, start: usize, len: usize) {
            (start..start + len).for_each(|at| self.0[at % RING_BYTES].with_mut(|_| ()));
        }
    }

    /// As in the kernel, the word is compared under the lock that a waker takes. No wait times
    /// out, so a lost wake-up is a deadlock, which loom reports.
    pub mod futex {
        use std::sync::atomic::Ordering::Relaxed;

        pub use rustix::thread::futex::{Flags, Timespec};

        use super::{AtomicU32, Condvar, Mutex};

        loom::lazy_static! {
            static ref SLEEPERS: (Mutex<()>, Condvar) = Default::default();
        }

        pub fn wait(word: &AtomicU32, _: Flags, expected: u32, _: Option<&Timespec>) -> bool {
            let lock = SLEEPERS.0.lock().unwrap();
            word.load(Relaxed) == expected && SLEEPERS.1.wait(lock).is_ok()
        }

        pub fn wake(_: &AtomicU32, _: Flags, _: u32) -> bool {
            SLEEPERS.0.lock().map(|_lock| SLEEPERS.1.notify_all()).is_ok()
        }
    }
}
