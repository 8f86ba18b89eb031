//! How much a worker may put without first asking for room.
//!
//! The bytes of such a put go through the ring, and wait in the node's own memory while the store is
//! full. Beyond its allowance a worker asks first, so that a full store still holds it back.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use moorings_ipc::MAX_INLINE_BODY;

const ALLOWANCE_BYTES: u64 = 128 << 10;
/// For what the node keeps beside the bytes.
const LEAST_SHARE_BYTES: u64 = 1 << 10;

#[derive(Default)]
pub(crate) struct Allowance(Arc<AtomicU64>);

/// One put's, until it is answered.
pub(crate) struct Share(Arc<AtomicU64>, u64);

impl Allowance {
    pub fn take(&self, len: u64) -> Option<Share> {
        let bytes = (len <= MAX_INLINE_BODY as u64).then_some(len.max(LEAST_SHARE_BYTES))?;
        let add = |taken| Some(taken + bytes).filter(|all| *all <= ALLOWANCE_BYTES);
        self.0.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Share(self.0.clone(), bytes))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}
