//! The ids and plain containers that every other crate shares.
//!
//! There are no rules here, so a worker and the transport can use these without the protocol.

#![forbid(unsafe_code)]

mod body;
mod encoding;
mod ids;
pub mod meaning;
mod room;
mod slab;
pub mod streams;
mod sum;
mod table;
mod unsaved;

pub use body::{Body, Handles};
pub use encoding::append;
pub use ids::*;
pub use room::{Budget, Room};
pub use slab::{Axis, Slab};
pub use sum::{KeyedSum, Sum};
pub use table::{Table, room_for};
pub use unsaved::Unsaved;
