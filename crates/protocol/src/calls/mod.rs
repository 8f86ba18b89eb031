//! What a worker's call waits for: room in the store, and the saving of a put.

pub mod admission;
pub(crate) mod puts;
