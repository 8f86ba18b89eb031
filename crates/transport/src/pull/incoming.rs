//! Reading one source's reply into the blob.

use std::io::{self, IoSliceMut};

use crc_fast::Digest;
use moorings_shm::{store::Filling, sums};
use moorings_types::{NodeId, ValueId};
use tokio::{
    io::{AsyncReadExt, Interest},
    time::Instant,
};

use crate::{
    peers::Connection,
    wire::{self, CHUNK_BYTES, CHUNK_FOLLOWS, CRC_BYTES, STILL_WAITING},
};

pub struct Incoming {
    pub source: NodeId,
    pub heard_at: Instant,
    pub connection: Connection,
    /// Of the chunks that this reply has brought.
    pub sums: Vec<u64>,
    value: ValueId,
    /// Where in the value the current chunk starts.
    offset: u64,
    /// The source is still pulling the value itself, so it announces each chunk.
    is_passed_on: bool,
    awaits_announcement: bool,
    /// How much of the current chunk, and then of its CRC, has arrived.
    arrived: usize,
    digest: Digest,
    crc: [u8; CRC_BYTES],
}

impl Incoming {
    pub fn new(
        source: NodeId,
        connection: Connection,
        value: ValueId,
        offset: u64,
        is_passed_on: bool,
    ) -> Self {
        Self {
            source,
            heard_at: Instant::now(),
            connection,
            sums: Vec::new(),
            value,
            offset,
            is_passed_on,
            awaits_announcement: is_passed_on,
            arrived: 0,
            digest: sums::digest(),
            crc: [0; CRC_BYTES],
        }
    }

    /// Reads once, and says whether the blob is now whole. Nothing is lost if this is cancelled.
    pub async fn read(&mut self, blob: &mut Filling) -> io::Result<bool> {
        if self.awaits_announcement {
            return self.read_announcement().await.map(|()| false);
        }
        let chunk_len = blob.unfinished().len().min(CHUNK_BYTES);
        let chunk = &mut blob.unfinished()[..chunk_len];
        let before = self.arrived.min(chunk_len);
        let mut parts = [
            IoSliceMut::new(&mut chunk[before..]),
            IoSliceMut::new(&mut self.crc[self.arrived - before..]),
        ];
        let stream = &self.connection.stream;
        let read = || Ok(rustix::io::readv(stream, &mut parts)?);
        match stream.async_io(Interest::READABLE, read).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => self.arrived += count,
        }
        // Now, while the bytes are still in the cache.
        self.digest.update(&chunk[before..self.arrived.min(chunk_len)]);
        self.heard_at = Instant::now();
        if self.arrived < chunk_len + CRC_BYTES {
            return Ok(false);
        }
        let sum = self.digest.finalize();
        if wire::seal(sum, self.value, self.offset) != self.crc {
            return Err(wire::garbled("a chunk failed its checksum"));
        }
        blob.advance(chunk_len);
        self.sums.push(sum);
        self.offset += chunk_len as u64;
        (self.arrived, self.awaits_announcement) = (0, self.is_passed_on);
        self.digest = sums::digest();
        Ok(blob.unfinished().is_empty())
    }

    async fn read_announcement(&mut self) -> io::Result<()> {
        match self.connection.stream.read_u8().await? {
            CHUNK_FOLLOWS => self.awaits_announcement = false,
            STILL_WAITING => {}
            _ => return Err(wire::garbled("a chunk was not announced")),
        }
        self.heard_at = Instant::now();
        Ok(())
    }
}
