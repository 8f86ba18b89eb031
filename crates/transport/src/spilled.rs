//! Serving a copy that is on the disk.
//!
//! The bytes pass through a few buffers and never enter the store, so a host with no room can serve
//! them. While the disk is slow nothing is sent, and so the puller asks another source too.

use std::{io, ops::Range};

use moorings_spill::Chunks;
use moorings_types::{Slab, ValueId};
use tokio::sync::mpsc;

use crate::{
    Shared,
    channel::{Channel, Cover, MOST_PIECE_BYTES},
    lock,
    socket::{STALL_LIMIT, within},
    wire::{Next, Piece, Reply},
};

/// So that the disk and the network work at the same time.
const CHUNKS_READ_AHEAD: usize = 2;

pub struct Source {
    reader: Chunks,
    cover: Cover,
}

impl Source {
    /// For this part of the slab's packed bytes, or with no slab of the value's. Nothing is read yet.
    pub fn find(
        shared: &Shared,
        value: ValueId,
        slab: Option<Slab>,
        part: &Range<usize>,
    ) -> Option<Self> {
        let spilled = lock(&shared.spilled).get(&value).cloned()?;
        let slab = slab.unwrap_or(Slab::range(0..spilled.size()));
        let part = part.start as u64..part.end as u64;
        let is_clear = spilled.is_allowed_in_clear() && !shared.encrypts_values;
        let cover = if is_clear { Cover::Clear } else { Cover::Encrypted };
        (slab.span().end <= spilled.size() && part.end <= slab.packed_bytes())
            .then(|| Self { reader: spilled.read(slab, part), cover })
    }

    /// If the first chunk is damaged, the value is lacking in `view`. Damage further on ends the connection.
    pub async fn send(self, channel: &mut Channel, view: u64) -> io::Result<()> {
        let Self { mut reader, cover } = self;
        let (sender, mut chunks) = mpsc::channel(CHUNKS_READ_AHEAD);
        tokio::task::spawn_blocking(move || {
            while !sender.is_closed()
                && let Some(chunk) = reader.next()
            {
                _ = sender.blocking_send(chunk);
            }
        });
        let mut next = async || within(STALL_LIMIT, async { Ok(chunks.recv().await) }).await;
        let Ok(mut chunk) = next().await?.unwrap_or(Ok(Vec::new())) else {
            return channel.send(&Reply::Lacking { view }).await;
        };
        channel.queue(&Reply::Sending);
        loop {
            // Even an empty part is one piece.
            for piece in chunk.chunks(MOST_PIECE_BYTES).chain(chunk.is_empty().then_some(&[][..])) {
                channel.queue(&Next::Some(Piece { len: piece.len() as u32, cover, sum: None }));
                channel.send_piece(piece, cover).await?;
            }
            let Some(read) = next().await? else { return Ok(()) };
            chunk = read.map_err(|_| io::ErrorKind::ConnectionAborted)?;
        }
    }
}
