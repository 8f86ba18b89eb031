//! Checksums of a value's chunks. Whoever has just written a chunk sums it while it is in the cache.

use crc_fast::{CrcAlgorithm, Digest};

/// A value is summed, and travels, in chunks of this size.
pub const CHUNK_BYTES: usize = 1 << 20;

pub fn digest() -> Digest {
    Digest::new(CrcAlgorithm::Crc64Nvme)
}

pub fn of_chunk(chunk: &[u8]) -> u64 {
    let mut digest = digest();
    digest.update(chunk);
    digest.finalize()
}

/// Sums a value as it grows.
#[derive(Default)]
pub struct Running {
    len: usize,
    chunks: Vec<Digest>,
}

impl Running {
    /// Takes in what is new at the end of `so_far`.
    pub fn catch_up(&mut self, so_far: &[u8]) {
        self.chunks.resize_with(so_far.len().div_ceil(CHUNK_BYTES), digest);
        while self.len < so_far.len() {
            let index = self.len / CHUNK_BYTES;
            let end = so_far.len().min((index + 1) * CHUNK_BYTES);
            self.chunks[index].update(&so_far[self.len..end]);
            self.len = end;
        }
    }

    pub fn sums(&self) -> Vec<u64> {
        self.chunks.iter().map(Digest::finalize).collect()
    }
}
