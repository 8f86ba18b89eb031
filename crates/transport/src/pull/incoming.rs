//! Reading one source's reply into a stripe. A short blob is finished a chunk at a time,
//! and a long one a piece at a time, so that it is passed on sooner.

use std::{io, mem::replace};

use moorings_shm::{
    store::Filling,
    sums::{self, GUARDED_BYTES, Sum},
};
use moorings_types::NodeId;
use tokio::time::Instant;

use crate::{
    channel::Cover,
    pace::Stopwatch,
    peers::Connection,
    wire::{self, CHUNK_BYTES, Next, Piece},
};

pub struct Incoming {
    pub source: NodeId,
    pub heard_at: Instant,
    pub connection: Connection,
    pub stopwatch: Option<Stopwatch>,
    /// The reply has ended short, and must be read no further.
    pub is_stalled: bool,
    has_begun: bool,
    /// The piece that is arriving, once it has been announced.
    piece: Option<Piece>,
    /// How much of the current chunk came before that piece.
    arrived: usize,
}

impl Incoming {
    pub fn new(source: NodeId, connection: Connection, stopwatch: Option<Stopwatch>) -> Self {
        let (heard_at, has_begun) = (Instant::now(), false);
        Self {
            source,
            heard_at,
            connection,
            stopwatch,
            is_stalled: false,
            has_begun,
            piece: None,
            arrived: 0,
        }
    }

    /// How much has come beyond what is finished of the blob.
    pub fn unfinished_bytes(&self) -> usize {
        self.arrived + self.connection.channel.unchecked_bytes()
    }

    /// Reads a little, and says whether the blob is now whole. Nothing is lost if this is cancelled.
    pub async fn read(&mut self, blob: &mut Filling) -> io::Result<bool> {
        let channel = &mut self.connection.channel;
        if self.piece.is_none() {
            match channel.receive().await? {
                Next::Piece(piece) => self.piece = Some(piece),
                Next::Waiting => {}
                Next::Stalled => self.is_stalled = true,
            }
            let waited = replace(&mut self.heard_at, Instant::now()).elapsed();
            // A host far down a line waits for its first bytes, however well all is.
            if !self.has_begun {
                self.stopwatch.iter_mut().for_each(|stopwatch| stopwatch.excuse(waited));
            }
            self.has_begun |= self.piece.is_some();
        }
        let Some(Piece { len, cover, sum }) = self.piece else { return Ok(false) };
        let (missing, whole_len) = (blob.unfinished().len(), blob.finished().whole_len());
        let chunk = &mut blob.unfinished()[..missing.min(CHUNK_BYTES)];
        let end = self.arrived + len as usize;
        let piece = chunk.get_mut(self.arrived..end);
        let piece = piece.ok_or_else(|| wire::garbled("a piece went beyond its chunk"))?;
        let is_whole = channel.receive_piece(piece, cover, end < missing).await?;
        self.heard_at = Instant::now();
        let counted = if is_whole { len.into() } else { 0 };
        self.connection.count_received(counted);
        self.stopwatch.iter_mut().for_each(|stopwatch| stopwatch.count(counted));
        if !is_whole {
            return Ok(false);
        }
        if sum.is_some_and(|sum| !sums::matches(sum, piece)) {
            return Err(wire::garbled("the source's copy no longer matches its checksum"));
        }
        let sum = match cover {
            Cover::Summed(sum) | Cover::Lent(sum) => Some(Sum::Keyed(sum)),
            _ => sum.or_else(|| {
                GUARDED_BYTES.contains(&whole_len).then(|| Sum::Plain(sums::plain(piece)))
            }),
        };
        let (chunk_len, start) = (chunk.len(), blob.finished().range().end);
        if let (Some(sum), Some(kept)) = (sum, blob.finished().sums()) {
            kept.add(start + self.arrived..start + end, sum);
        }
        (self.piece, self.arrived) = (None, end);
        if end < chunk_len && whole_len <= *GUARDED_BYTES.end() {
            return Ok(false);
        }
        if cover != Cover::Encrypted {
            blob.finished().allow_in_clear();
        }
        blob.advance(end);
        self.arrived = 0;
        Ok(blob.unfinished().is_empty())
    }
}
