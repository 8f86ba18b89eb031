//! Copies of values on a local disk.
//!
//! The files have no name, so the kernel frees them when the process ends in any way, and nothing can
//! find them after a restart. The checksums stay in memory, so a disk that returns another value's
//! bytes is caught too.
//!
//! Writing and reading block. Dropping never does, so any thread may drop a [`Spilled`].

mod disk;
mod files;
mod reads;
mod scrub;
mod spilled;

pub use disk::Disk;
pub use spilled::{Chunks, ReadError, Spilled};
