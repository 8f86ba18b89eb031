//! How long the log's messages may be. A packet that was too long to send would stop the log for good.

use serde::Serialize;

/// A batch's operations take no more than this, but for the few bytes around a [`Piece`](super::Op::Piece).
pub const BATCH_BYTES: usize = 128 << 10;

/// An entry takes no further batch once it has so many bytes.
pub const FULL_ENTRY_BYTES: usize = 128 << 10;

/// The leader appends no further batch until it has committed so many bytes. A beat waits for no more
/// than that, and a recovery is sent all of a voter's uncommitted entries in one packet.
pub const FULL_ROUND_BYTES: usize = 1 << 20;

pub fn encoded_bytes(message: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
        .expect("the log's types can all be encoded")
}
