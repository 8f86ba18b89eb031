//! Pinned stretches of the node's memory.

use std::{fmt, ops::Deref, sync::Arc};

use moorings_ipc::Pin;
use moorings_shm::Arena;

use crate::{Result, error::nonsense, session::Session};

/// Read-only bytes in shared memory. They stay right for as long as this lives, whatever becomes
/// of their handle, worker or node, and in a forked child too.
pub struct Buffer {
    pub(crate) session: Arc<Session>,
    pub(crate) arena: Arc<Arena>,
    pub(crate) pin: Pin,
    len: u64,
}

impl Buffer {
    /// Takes the pin, so that the node keeps it even if this worker is expelled.
    pub(crate) fn new(session: &Arc<Session>, pin: Pin) -> Result<Self> {
        // If it is too late for that, dropping this touches none of its bytes.
        let buffer = Self::untaken(session, pin)?;
        match session.shared.take_pin(pin.id) {
            true => Ok(buffer),
            false => {
                Err(session.check().err().unwrap_or_else(|| nonsense("this worker's standing")))
            }
        }
    }

    /// For a put's room. No caller may see it, because its contents are lost if the worker is expelled.
    pub(crate) fn untaken(session: &Arc<Session>, pin: Pin) -> Result<Self> {
        Ok(Self { session: session.clone(), arena: session.lend(pin)?, pin, len: pin.len })
    }

    /// Hides all but the first `len` bytes.
    pub(crate) fn truncate(mut self, len: u64) -> Result<Self> {
        if len > self.len {
            return Err(nonsense("a value's size"));
        }
        self.len = len;
        Ok(self)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.arena.bytes(self.pin.offset, self.len).expect("checked when the buffer was made")
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.session.take_back(self.pin);
    }
}
