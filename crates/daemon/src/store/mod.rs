//! The bytes on this host: the shared memory, the copies that fill it, and the disk behind it.

pub mod copies;
mod link_pulls;
pub mod memory;
pub mod pushes;
pub mod reading;
pub mod refetches;
pub mod space;
pub mod spare_room;
pub mod spill_order;
pub mod spills;
mod threads;
