//! The sums of a value's pieces. Whoever has just written a piece sums it while it is in the cache, and
//! the sum then goes wherever the piece does. See journal/decisions/one-sum.md.

use std::{
    ops::{Range, RangeInclusive},
    sync::OnceLock,
};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use crc_fast::CrcAlgorithm::Crc64Nvme;
pub use moorings_types::{KeyedSum, Sum};
use rustix::rand::{GetRandomFlags, getrandom};

/// A piece stays in the cache between its sum and its copy, and each thread on its way works on another.
pub const PIECE_BYTES: usize = 256 << 10;
/// A pull resumes, and a disk is read, in chunks of this size.
pub const CHUNK_BYTES: usize = 1 << 20;
/// Copies of values of these sizes have sums, by which all that is taken from them is checked. A longer
/// array gets its sums from its writer or when it is first sent, and only whole pieces are checked by them.
pub const GUARDED_BYTES: RangeInclusive<u64> = PIECE_BYTES as u64..=4 << 20;

pub fn plain(bytes: &[u8]) -> u64 {
    crc_fast::checksum(Crc64Nvme, bytes)
}

pub fn keyed(bytes: &[u8]) -> KeyedSum {
    let mut secret = [0; 16];
    getrandom(&mut secret, GetRandomFlags::empty()).expect("the kernel has random bytes");
    let (key, nonce) = cipher(&secret);
    let tag = key.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []);
    [secret, tag.expect("a piece is short").as_ref().try_into().expect("a tag has 128 bits")]
}

pub fn matches(sum: Sum, bytes: &[u8]) -> bool {
    match sum {
        Sum::Plain(sum) => plain(bytes) == sum,
        Sum::Keyed([secret, tag]) => {
            let (key, nonce) = cipher(&secret);
            key.open_in_place_separate_tag(nonce, Aad::from(bytes), &tag, &mut []).is_ok()
        }
    }
}

/// A key seals only once, so any nonce will do.
fn cipher(secret: &[u8; 16]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_128_GCM, secret).expect("the key has 128 bits");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

/// Those that one copy has. The first of each kind for a piece stays.
#[derive(Clone)]
pub struct Kept {
    len: usize,
    pieces: Box<[(OnceLock<u64>, OnceLock<KeyedSum>)]>,
}

impl Kept {
    pub(crate) fn new(len: usize) -> Self {
        Self { len, pieces: vec![Default::default(); len.div_ceil(PIECE_BYTES)].into() }
    }

    /// `None` unless these bytes are exactly one piece.
    fn piece(&self, bytes: Range<usize>) -> Option<&(OnceLock<u64>, OnceLock<KeyedSum>)> {
        let piece = self.pieces.get(bytes.start / PIECE_BYTES)?;
        let end = self.len.min(bytes.start + PIECE_BYTES);
        (bytes.start.is_multiple_of(PIECE_BYTES) && bytes.end == end).then_some(piece)
    }

    pub fn add(&self, bytes: Range<usize>, sum: Sum) {
        match (self.piece(bytes), sum) {
            (Some((plain, _)), Sum::Plain(sum)) => _ = plain.set(sum),
            (Some((_, keyed)), Sum::Keyed(sum)) => _ = keyed.set(sum),
            (None, _) => {}
        }
    }

    /// The one that is quicker to check.
    pub fn get(&self, bytes: Range<usize>) -> Option<Sum> {
        let (plain, keyed) = self.piece(bytes)?;
        plain.get().copied().map(Sum::Plain).or(keyed.get().copied().map(Sum::Keyed))
    }

    /// Makes one for a piece that has no sum at all. One with a plain sum may have been harmed since that.
    pub fn keyed(&self, start: usize, bytes: &[u8]) -> Option<KeyedSum> {
        let (plain, kept) = self.piece(start..start + bytes.len())?;
        let made = || plain.get().is_none().then(|| kept.get_or_init(|| keyed(bytes)));
        kept.get().or_else(made).copied()
    }

    /// Whether the pieces of `whole` that this part touches match what sums they have. A piece that does gets a
    /// plain sum too, since one that is asked for in parts is checked many times.
    pub(crate) fn vouch_for(&self, whole: &[u8], part: Range<usize>) -> bool {
        let pieces = whole.chunks(PIECE_BYTES).zip(&self.pieces);
        let mut touched =
            pieces.take(part.end.div_ceil(PIECE_BYTES)).skip(part.start / PIECE_BYTES);
        touched.all(|(bytes, (quick, keyed))| match (quick.get(), keyed.get()) {
            (Some(sum), _) => matches(Sum::Plain(*sum), bytes),
            (None, Some(sum)) => {
                matches(Sum::Keyed(*sum), bytes).then(|| quick.set(plain(bytes))).is_some()
            }
            (None, None) => true,
        })
    }
}
