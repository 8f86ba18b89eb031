//! The bytes on this host: who gets room, the copies that fill it, and the disk behind it.

pub mod allocator;
pub mod copies;
pub mod memory;
pub mod precedence;
pub mod reading;
pub mod refetches;
pub mod repairs;
pub mod spare_room;
pub mod spill_order;
pub mod spills;
