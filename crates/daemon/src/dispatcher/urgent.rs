//! What a blocked worker is waiting for leaves ahead of the turn's other output.
//!
//! Where cores are short, each wake-up and each write to a link may cost the loop its core. A put visits
//! loops four times, and would wait behind several of those on each visit. See
//! journal/decisions/trips-of-a-put.md.
//!
//! Invariant: the rings are written first, so no peer hears of a delivery that its receiver can't read yet.

use moorings_ipc::MAX_INLINE_BODY;
use moorings_protocol::NodeId;

use super::{Dispatcher, steps::Step};

impl Dispatcher {
    /// That peer is being told of a value of this size, for which somebody waits. Short values come
    /// in crowds, and gain more by sharing a write.
    pub(super) fn hurry_link(&mut self, peer: NodeId, size: u64) {
        if size > MAX_INLINE_BODY as u64 {
            self.links.hurry(peer);
        }
    }

    pub(super) fn send_urgent(&mut self) {
        self.fill_rings();
        if self.links.has_urgent() {
            self.step(Step::WriteUrgentLinks);
        }
        self.workers.waker.wake_urgent();
    }
}
