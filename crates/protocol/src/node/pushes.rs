//! Sending a saved value's bytes to a host that is about to get its handle. The driver guesses when that pays.
//!
//! That host is then as one that the put was aimed at: it pulls a spare copy, and is told when the value has gone.

use super::Node;
use crate::{Handle, NodeId};

/// A shorter value comes on the link, when it is asked for.
pub const LEAST_PUSHED_BYTES: u64 = (32 << 10) + 1;

impl Node {
    /// Whether this node owns the value, and that host would have to pull it.
    pub fn may_push(&self, handle: Handle, to: NodeId) -> bool {
        let is_own = |group: &&crate::Group| group.owner == Some(self.id());
        handle.has_value()
            && self.copies.is_kept(handle)
            && self.cx.is_member(to)
            && !self.puts.is_expected_at(handle.value, to)
            && self.view().group_of(handle.value).filter(is_own).is_some_and(|it| !it.names(to))
    }

    /// Does nothing unless it [may](Self::may_push).
    pub fn push(&mut self, handle: Handle, to: NodeId) {
        if self.may_push(handle, to) {
            self.puts.expect_at(&mut self.cx, handle, to);
        }
    }

    /// A worker has the bytes. If they came unasked, their owner hears once that they were of use.
    pub fn note_fetched(&mut self, handle: Handle) {
        if self.copies.take_first_use(handle) {
            self.puts.guesses.report(&mut self.cx, handle);
        }
    }
}
