//! What a worker's call waits for, and until when: room in the store, the saving of a put, and other hosts' bytes.

pub mod admission;
pub mod fetch;
pub mod progress;
pub mod put_calls;
pub(crate) mod puts;

pub type CallKey = (crate::WorkerId, crate::CallId);
