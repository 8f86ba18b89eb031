//! Checksums of a value's chunks. Whoever has just written a chunk sums it while it is in the cache.

use crc_fast::{CrcAlgorithm, Digest};

/// A value is summed, and travels, in chunks of this size.
pub const CHUNK_BYTES: usize = 1 << 20;

pub fn digest() -> Digest {
    Digest::new(CrcAlgorithm::Crc64Nvme)
}

pub fn of_chunks(bytes: &[u8]) -> Vec<u64> {
    let sum = |chunk| {
        let mut digest = digest();
        digest.update(chunk);
        digest.finalize()
    };
    bytes.chunks(CHUNK_BYTES).map(sum).collect()
}
