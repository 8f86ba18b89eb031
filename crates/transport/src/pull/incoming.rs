//! Reading one source's reply into a stripe. A short blob is finished a chunk at a time, as its
//! checksums are, and a long one a piece at a time, so that it is passed on sooner.

use std::{
    io,
    mem::{replace, take},
};

use moorings_shm::{store::Filling, sums};
use moorings_types::NodeId;
use tokio::time::Instant;

use crate::{
    channel::Cover,
    pace::Stopwatch,
    peers::Connection,
    serve::SUMMED_BYTES,
    wire::{self, CHUNK_BYTES, Next, Piece},
};

pub struct Incoming {
    pub source: NodeId,
    pub heard_at: Instant,
    pub connection: Connection,
    /// Of the chunks that this reply has brought, if the blob is one that keeps them.
    pub sums: Vec<u64>,
    pub stopwatch: Option<Stopwatch>,
    /// The reply has ended short, and must be read no further.
    pub is_stalled: bool,
    has_begun: bool,
    /// The piece that is arriving, once it has been announced.
    piece: Option<Piece>,
    /// How much of the current chunk came before that piece.
    arrived: usize,
    /// Of those bytes. Each piece is summed while the next is on its way.
    running: sums::Running,
}

impl Incoming {
    pub fn new(source: NodeId, connection: Connection, stopwatch: Option<Stopwatch>) -> Self {
        let (heard_at, sums, has_begun) = (Instant::now(), Vec::new(), false);
        Self {
            source,
            heard_at,
            connection,
            sums,
            stopwatch,
            is_stalled: false,
            has_begun,
            piece: None,
            arrived: 0,
            running: sums::Running::default(),
        }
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
        let missing = blob.unfinished().len();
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
        (self.piece, self.arrived) = (None, end);
        let (chunk_len, whole_len) = (chunk.len(), blob.finished().whole_len());
        let is_summed = sum.is_some() || SUMMED_BYTES.contains(&whole_len);
        if is_summed {
            self.running.catch_up(&blob.unfinished()[..end]);
        }
        if end < chunk_len && whole_len <= *SUMMED_BYTES.end() {
            return Ok(false);
        }
        if is_summed {
            let found = take(&mut self.running).sums().pop().unwrap_or_default();
            if sum.is_some_and(|sum| sum != found) {
                return Err(wire::garbled("the source's copy no longer matches its checksum"));
            }
            self.sums.push(found);
        }
        if cover == Cover::Clear {
            blob.finished().allow_in_clear();
        }
        blob.advance(end);
        self.arrived = 0;
        Ok(blob.unfinished().is_empty())
    }
}
