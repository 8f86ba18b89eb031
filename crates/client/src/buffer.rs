//! Pinned stretches of the node's memory.

use std::{fmt, ops::Deref, sync::Arc};

use moorings_ipc::Pin;
use moorings_shm::Readable;

use crate::{
    Result,
    error::nonsense,
    session::{Loan, Session},
};

/// Read-only bytes in shared memory. They stay right for as long as this lives, whatever becomes
/// of their handle, worker or node, and in a forked child too.
pub struct Buffer(Readable<Loan>);

impl Buffer {
    /// `pin` must be the node's answer to a fetch.
    pub(crate) fn new(session: &Arc<Session>, pin: Pin) -> Result<Self> {
        session.lend_value(pin).map(Self)
    }

    /// Hides all but the first `len` bytes.
    pub(crate) fn truncate(self, len: u64) -> Result<Self> {
        self.0.truncate(len).map(Self).ok_or_else(|| nonsense("a value's size"))
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len())
    }
}
