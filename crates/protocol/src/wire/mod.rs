//! Frames as bytes: a length, a check on the length, a checksum, and a postcard body.
//!
//! The length has a check of its own so that a damaged one is noticed at once, and not after
//! waiting for bytes that will never come.

pub(crate) mod link;
pub(crate) mod message;
mod pace;
mod pinned;
mod unhandled;

use moorings_types::append;
use serde::{Deserialize, Serialize};

pub use self::message::Short;
use crate::Message;

const HEADER_LEN: usize = 12;

/// Room for the report or the inventory of some tens of millions of values.
pub const MAX_BODY_LEN: usize = 1 << 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// How many messages the sender has taken from this link.
    pub received: u64,
    /// How many it has put on this link, this one included.
    pub sent: u64,
    /// The sender's view when it made the message, or the bare acknowledgement.
    pub view: u64,
    /// Absent from a frame that only acknowledges.
    pub message: Option<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame is damaged or malformed")]
pub struct Malformed;

fn length_check(length: &[u8]) -> [u8; 4] {
    crc32fast::hash(length).to_le_bytes()
}

/// Appends the frame to `out`.
pub fn encode(frame: &Frame, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([0; HEADER_LEN]);
    append(frame, out);
    let (header, body) = out[start..].split_at_mut(HEADER_LEN);
    assert!(body.len() <= MAX_BODY_LEN, "a frame of {} bytes is too long", body.len());
    let length = (body.len() as u32).to_le_bytes();
    header[..4].copy_from_slice(&length);
    header[4..8].copy_from_slice(&length_check(&length));
    header[8..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
}

/// The first frame in `bytes` and its length, or `None` until all of it is there.
///
/// Memory is allocated only in proportion to bytes that have really arrived.
pub fn decode(bytes: &[u8]) -> Result<Option<(Frame, usize)>, Malformed> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER_LEN>() else { return Ok(None) };
    let length = u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize;
    if header[4..8] != length_check(&header[..4]) || length > MAX_BODY_LEN {
        return Err(Malformed);
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    if header[8..] != crc32fast::hash(body).to_le_bytes() {
        return Err(Malformed);
    }
    match postcard::take_from_bytes(body) {
        Ok((frame, [])) => Ok(Some((frame, HEADER_LEN + length))),
        _ => Err(Malformed),
    }
}
