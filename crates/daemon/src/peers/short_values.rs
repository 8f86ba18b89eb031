//! Which puts' bytes go to their backups on the link, just ahead of the message that has them kept.
//!
//! That saves the backup a pull, and both hosts all work outside their loops, and the puts of a turn
//! share one write. But a link that is given packets which its path drops stands still, with all its
//! messages. So a value goes this way only to a peer that has lately kept one as long.

use std::time::Duration;

use moorings_ipc::MAX_INLINE_BODY;
use moorings_protocol::{Host, NodeId, Time};
use rustc_hash::FxHashMap;

/// Behind more than this, messages would wait long for the bytes of values.
const MOST_BACKLOG_BYTES: usize = 512 << 10;

/// A value of this size has filled a packet on any network.
const FULL_PACKET_BYTES: u64 = 9000;
const LATELY: Duration = Duration::from_secs(2);

/// For each peer, the longest packet that a put has shown to reach it, and when.
#[derive(Default)]
pub struct ShortValues(FxHashMap<NodeId, (u64, Time)>);

impl ShortValues {
    pub fn note_kept(&mut self, backup: NodeId, size: u64, now: Time) {
        if self.proven_bytes(backup, now) <= size {
            self.0.insert(backup, (size.min(FULL_PACKET_BYTES), now));
        }
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    pub fn goes_on_link(&self, size: u64, backup: NodeId, host: &Host, now: Time) -> bool {
        size <= MAX_INLINE_BODY as u64
            && size.min(FULL_PACKET_BYTES) <= self.proven_bytes(backup, now)
            && host.backlog(backup) < MOST_BACKLOG_BYTES
    }

    fn proven_bytes(&self, peer: NodeId, now: Time) -> u64 {
        self.0.get(&peer).filter(|(_, at)| now < *at + LATELY).map_or(0, |(bytes, _)| *bytes)
    }
}
