//! What a node needs in order to pull a short value on its link: whom to ask, and for how long.
//!
//! What it then sees of that source counts as a pull's would.

use std::time::{Duration, Instant};

use moorings_types::NodeId;

use crate::{Transport, lock};

/// A value of this size has filled a packet on any network.
const FULL_PACKET_BYTES: u64 = 9000;
const LATELY: Duration = Duration::from_secs(2);

/// The longest packet that has lately passed in one direction between two hosts. A link that is given
/// packets which its path drops stands still, with all its messages.
#[derive(Clone, Copy, Default)]
pub struct Proof(Option<(u64, Instant)>);

impl Proof {
    pub fn note(&mut self, len: u64) {
        if self.bytes() <= len {
            self.0 = Some((len.min(FULL_PACKET_BYTES), Instant::now()));
        }
    }

    pub fn covers(&self, len: u64) -> bool {
        len.min(FULL_PACKET_BYTES) <= self.bytes()
    }

    fn bytes(&self) -> u64 {
        self.0.filter(|(_, at)| at.elapsed() < LATELY).map_or(0, |(bytes, _)| bytes)
    }
}

impl Transport {
    /// The source that a pull would ask first, and how long it would wait. `None` unless that one is
    /// well, and has lately sent as much.
    pub fn prompt_source(&self, sources: &[NodeId], len: u64) -> Option<(NodeId, Duration)> {
        let membership = self.shared.membership()?;
        let ranked = sources.iter().map(|node| (membership.rank(*node), *node));
        let ((is_slow, is_suspected, _), node) = ranked.min_by_key(|(rank, _)| *rank)?;
        let pool = membership.pool(node);
        (!is_slow && !is_suspected && pool.has_lately_sent(len)).then(|| (node, pool.patience()))
    }

    pub fn note_answer_on_link(&self, source: NodeId, len: u64, took: Duration) {
        self.shared.membership().inspect(|it| it.pool(source).note_delivery(len, took));
    }

    /// The next pull asks it last.
    pub fn note_silence_on_link(&self, source: NodeId) {
        if let Some(membership) = self.shared.membership() {
            lock(&membership.paces).note_stall(source, Instant::now());
            membership.pool(source).suspect();
        }
    }
}
