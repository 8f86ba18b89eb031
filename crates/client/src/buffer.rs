//! Fetched bytes: pinned stretches of the node's memory, or copies of what a handle carries.

use std::{
    fmt, io,
    ops::{Deref, Range},
    sync::{Arc, OnceLock},
};

use moorings_ipc::Pin;
use moorings_shm::{Private, Readable};

use crate::{
    Result,
    error::nonsense,
    session::{Loan, Session},
};

/// As the store aligns its values.
const ALIGNMENT: usize = 64;

/// Read-only bytes. They stay right for as long as this lives, whatever becomes
/// of their handle, worker or node, and in a forked child too.
pub struct Buffer {
    // Declared first, so that it is unmapped before the node may reuse the pages.
    private: OnceLock<Box<Private>>,
    bytes: Bytes,
}

enum Bytes {
    Pinned(Readable<Loan>),
    Copied(Vec<u8>, Range<usize>),
}

impl Buffer {
    fn of(bytes: Bytes) -> Self {
        Self { private: OnceLock::new(), bytes }
    }

    /// `pin` must be the node's answer to a fetch.
    pub(crate) fn new(session: &Arc<Session>, pin: Pin) -> Result<Self> {
        session.lend_value(pin).map(|pinned| Self::of(Bytes::Pinned(pinned)))
    }

    /// No page protects a copy from a program that writes to it all the same, so none is shared.
    pub(crate) fn copy_of(bytes: &[u8]) -> Self {
        let mut copy = Vec::<u8>::with_capacity(bytes.len() + ALIGNMENT);
        let start = copy.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        copy.resize(start, 0);
        copy.extend_from_slice(bytes);
        Self::of(Bytes::Copied(copy, start..start + bytes.len()))
    }

    /// Hides all but the first `len` bytes.
    pub fn truncate(self, len: u64) -> Result<Self> {
        let bytes = match self.bytes {
            Bytes::Pinned(pinned) => pinned.truncate(len).map(Bytes::Pinned),
            Bytes::Copied(copy, Range { start, end }) => (len <= (end - start) as u64)
                .then(|| Bytes::Copied(copy, start..start + len as usize)),
        };
        bytes.map(Self::of).ok_or_else(|| nonsense("a value's size"))
    }

    /// The start of a second view of these bytes, which may be written to for as long as this lives.
    /// Nothing else sees the writes, and only their pages are copied. Each call gives the same view.
    pub fn private_view(&self) -> io::Result<*mut u8> {
        let made = match (self.private.get(), &self.bytes) {
            (Some(private), _) => return Ok(private.start()),
            (None, Bytes::Pinned(pinned)) => pinned.private()?,
            (None, Bytes::Copied(..)) => Private::copy_of(self)?,
        };
        Ok(self.private.get_or_init(|| made.into()).start())
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.bytes {
            Bytes::Pinned(pinned) => pinned,
            Bytes::Copied(copy, range) => &copy[range.clone()],
        }
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len())
    }
}
