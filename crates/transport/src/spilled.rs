//! Serving a copy that is on the disk.
//!
//! The bytes pass through a few buffers and never enter the store, so a host with no room can serve
//! them. While the disk is slow nothing is sent, and so the puller asks another source too.

use std::{io, ops::Range};

use moorings_spill::{Chunks, ReadError};
use moorings_types::{Slab, ValueId};
use tokio::{runtime, sync::Semaphore};

use crate::{
    Shared,
    channel::{Channel, Cover, MOST_PIECE_BYTES},
    lock,
    socket::{STALL_LIMIT, within},
    wire::{Next, Piece, Reply},
};

/// A disk that hangs must not gather reads, and their buffers, without end.
static DISK_TURNS: Semaphore = Semaphore::const_new(16);

pub struct Source {
    pub whole_len: u64,
    reader: Chunks,
    cover: Cover,
    /// Its blocking threads do the reading.
    runtime: runtime::Handle,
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
        (slab.span().end <= spilled.size() && part.end <= slab.packed_bytes()).then(|| Self {
            whole_len: spilled.size(),
            reader: spilled.read(slab, part),
            cover,
            runtime: shared.long_runtime.clone(),
        })
    }

    /// If the first chunk is damaged, the value is lacking in `view`. Damage further on ends the
    /// connection, and so does an error of the disk's, after which the puller will ask again.
    pub async fn send(self, channel: &mut Channel, view: u64) -> io::Result<()> {
        let (mut reader, first) = read_chunk(&self.runtime, self.reader).await?;
        let mut chunk = match first.unwrap_or(Ok(Vec::new())) {
            Ok(chunk) => chunk,
            Err(ReadError::Damaged) => return channel.send(&Reply::Lacking { view }).await,
            Err(ReadError::Failed) => return Err(io::ErrorKind::ConnectionAborted.into()),
        };
        channel.queue(&Reply::Sending);
        loop {
            let sending = send_chunk(channel, &chunk, self.cover);
            let ((rest, next), ()) = tokio::try_join!(read_chunk(&self.runtime, reader), sending)?;
            let Some(next) = next else { return Ok(()) };
            (reader, chunk) = (rest, next.map_err(|_| io::ErrorKind::ConnectionAborted)?);
        }
    }
}

async fn read_chunk(
    runtime: &runtime::Handle,
    mut reader: Chunks,
) -> io::Result<(Chunks, Option<Result<Vec<u8>, ReadError>>)> {
    if reader.is_finished() {
        return Ok((reader, None));
    }
    let reading = async {
        let turn = DISK_TURNS.acquire().await.map_err(io::Error::other)?;
        let read = move || {
            let (_turn, chunk) = (turn, reader.next());
            (reader, chunk)
        };
        Ok(runtime.spawn_blocking(read).await?)
    };
    within(STALL_LIMIT, reading).await
}

/// Even an empty part is one piece.
async fn send_chunk(channel: &mut Channel, chunk: &[u8], cover: Cover) -> io::Result<()> {
    for piece in chunk.chunks(MOST_PIECE_BYTES).chain(chunk.is_empty().then_some(chunk)) {
        channel.queue(&Next::Piece(Piece { len: piece.len() as u32, cover, sum: None }));
        channel.send_piece(piece, cover).await?;
    }
    Ok(())
}
