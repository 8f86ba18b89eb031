//! Which puts' bytes go to their backups on the link, just ahead of the message that has them kept.
//!
//! That saves the backup a pull, and both hosts all work outside their loops, and the puts of a turn
//! share one write. A value goes this way only to a peer that has lately kept one as long.

use moorings_ipc::MAX_INLINE_BODY;
use moorings_protocol::{Host, NodeId};
use moorings_transport::Proof;
use rustc_hash::FxHashMap;

/// Behind more than this, messages would wait long for the bytes of values. It is half of what
/// throttles a link's senders, and takes the short values of 64 ranks that step together.
const MOST_BACKLOG_BYTES: usize = 2 << 20;

pub fn fits_on_link(size: u64, peer: NodeId, host: &Host) -> bool {
    size <= MAX_INLINE_BODY as u64 && host.backlog(peer) < MOST_BACKLOG_BYTES
}

/// For each peer, what puts have shown to reach it.
#[derive(Default)]
pub struct ShortValues(FxHashMap<NodeId, Proof>);

impl ShortValues {
    pub fn note_kept(&mut self, backup: NodeId, size: u64) {
        self.0.entry(backup).or_default().note(size);
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    pub fn goes_on_link(&self, size: u64, backup: NodeId, host: &Host) -> bool {
        fits_on_link(size, backup, host)
            && self.0.get(&backup).copied().unwrap_or_default().covers(size)
    }
}
