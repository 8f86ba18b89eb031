//! Fetches of short values that are asked and answered on a link.
//!
//! They need no thread but the two loops, wait behind no long value, and those of a turn share one write.
//!
//! Invariant: this is only a first try. One that is refused or late becomes an ordinary pull, and its
//! answer then counts for nothing.

use std::sync::Arc;

use moorings_protocol::{Host, NodeId, Time, ValueId, wire::Short};
use moorings_shm::{Blob, BlobMut, awake_time};
use moorings_transport::Transport;
use rustc_hash::FxHashMap;

use crate::peers::short_values::fits_on_link;

/// The transport's threads move more than this at once sooner than the two loops do.
const MOST_BYTES_AT_ONCE: u64 = 512 << 10;

pub struct LinkPulls {
    transport: Arc<Transport>,
    open: FxHashMap<ValueId, LinkPull>,
    last_token: u64,
}

struct LinkPull {
    token: u64,
    source: NodeId,
    room: BlobMut,
    asked_at: Time,
    late_at: Time,
}

impl LinkPulls {
    pub fn new(transport: Arc<Transport>) -> Self {
        Self { transport, open: FxHashMap::default(), last_token: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// Gives the room back if no link will do.
    pub fn start(
        &mut self,
        value: ValueId,
        room: BlobMut,
        sources: &[NodeId],
        host: &mut Host,
    ) -> Result<(), BlobMut> {
        let len = room.len();
        if !(1..=MOST_BYTES_AT_ONCE / (self.open.len() as u64 + 1)).contains(&len) {
            return Err(room);
        }
        let choice = self.transport.prompt_source(sources, len);
        let Some((source, patience)) = choice.filter(|it| fits_on_link(len, it.0, host)) else {
            return Err(room);
        };
        self.last_token += 1;
        let (token, asked_at) = (self.last_token, awake_time());
        host.send_short(source, Short::Wanted { value, token });
        let late_at = asked_at + patience;
        self.open.insert(value, LinkPull { token, source, room, asked_at, late_at });
        Ok(())
    }

    /// The value, or its room if it was refused. `None` if that answer is not awaited.
    pub fn finish(
        &mut self,
        value: ValueId,
        token: u64,
        bytes: &[u8],
    ) -> Option<Result<Blob, BlobMut>> {
        self.open.get(&value).filter(|pull| pull.token == token)?;
        let LinkPull { source, mut room, asked_at, .. } = self.open.remove(&value)?;
        if bytes.len() as u64 != room.len() {
            return Some(Err(room));
        }
        self.transport.note_answer_on_link(source, room.len(), awake_time() - asked_at);
        room.as_mut_slice().copy_from_slice(bytes);
        Some(Ok(room.freeze()))
    }

    pub fn stop(&mut self, value: ValueId) -> Option<BlobMut> {
        self.open.remove(&value).map(|pull| pull.room)
    }

    pub fn stop_all(&mut self) {
        self.open = FxHashMap::default();
    }

    pub fn take_late(&mut self, now: Time) -> Vec<(ValueId, BlobMut)> {
        let late = self.open.extract_if(|_, pull| pull.late_at <= now);
        let late = late.inspect(|(_, pull)| self.transport.note_silence_on_link(pull.source));
        let late = late.map(|(value, pull)| (value, pull.room)).collect();
        self.open.shrink_to(4 * self.open.len() + 16);
        late
    }
}
