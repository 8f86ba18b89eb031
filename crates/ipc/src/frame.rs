//! Frames: postcard behind a little-endian `u32` length.

use serde::{Deserialize, Serialize};

use crate::MAX_FRAME;

pub const HEADER_BYTES: usize = 4;

/// The most that a header can say. A worker trusts its node, and takes any frame up to this.
pub const LONGEST: usize = u32::MAX as usize - 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
    #[error("a frame could not be decoded")]
    Malformed,
}

/// Appends one frame.
pub fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; HEADER_BYTES]);
    moorings_types::append(message, out);
    let len = u32::try_from(out.len() - start - HEADER_BYTES).unwrap_or(u32::MAX);
    out[start..start + HEADER_BYTES].copy_from_slice(&len.to_le_bytes());
}

/// The first frame in `bytes` and how many bytes it took, or `None` until all of it is there.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<Option<(T, usize)>, BadFrame> {
    decode_within(MAX_FRAME, bytes)
}

fn decode_within<'a, T: Deserialize<'a>>(
    limit: usize,
    bytes: &'a [u8],
) -> Result<Option<(T, usize)>, BadFrame> {
    let Some(len) = complete(limit, bytes)? else { return Ok(None) };
    match postcard::take_from_bytes(&bytes[HEADER_BYTES..len]) {
        Ok((message, [])) => Ok(Some((message, len))),
        _ => Err(BadFrame::Malformed),
    }
}

/// The length of the first frame with its header, if all of it is there.
fn complete(limit: usize, bytes: &[u8]) -> Result<Option<usize>, BadFrame> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    match u32::from_le_bytes(*header) as usize {
        len if len > limit => Err(BadFrame::TooLong(len)),
        len => Ok((len <= rest.len()).then_some(HEADER_BYTES + len)),
    }
}

/// Cuts a stream that arrives in arbitrary pieces into frames.
#[derive(Debug)]
pub struct Reader {
    bytes: Vec<u8>,
    taken: usize,
    limit: usize,
}

impl Default for Reader {
    fn default() -> Self {
        Self { bytes: Vec::new(), taken: 0, limit: LONGEST }
    }
}

impl Reader {
    /// The most memory that is kept once a long frame or a burst has passed.
    const KEPT_BYTES: usize = 4 << 10;

    /// For a node, which does not trust its workers.
    pub fn of_requests() -> Self {
        Self { limit: MAX_FRAME, ..Self::default() }
    }

    /// Where to append what arrives.
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        self.tidy();
        &mut self.bytes
    }

    /// Lets go of the frames that have been taken.
    pub fn tidy(&mut self) {
        self.bytes.drain(..std::mem::take(&mut self.taken));
        if self.bytes.is_empty() && self.bytes.capacity() > Self::KEPT_BYTES {
            // Shrinking in place would leave a small block in the way of the next large one.
            self.bytes = Vec::new();
        }
    }

    /// Whether [`take`](Self::take) has a frame or an error to give.
    pub fn is_ready(&self) -> bool {
        complete(self.limit, &self.bytes[self.taken..]) != Ok(None)
    }

    pub fn take<'a, T: Deserialize<'a>>(&'a mut self) -> Result<Option<T>, BadFrame> {
        Ok(decode_within(self.limit, &self.bytes[self.taken..])?.map(|(message, len)| {
            self.taken += len;
            message
        }))
    }

    /// Like [`take`](Self::take) over and over, so that several frames can be in use at once.
    pub fn take_each<'a, T: Deserialize<'a>>(
        &'a mut self,
    ) -> impl Iterator<Item = Result<T, BadFrame>> {
        let (bytes, taken, limit) = (&self.bytes, &mut self.taken, self.limit);
        std::iter::from_fn(move || {
            let frame = decode_within(limit, &bytes[*taken..]).transpose()?;
            *taken = frame.as_ref().map_or(bytes.len(), |(_, len)| *taken + len);
            Some(frame.map(|(message, _)| message))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_survive_being_cut_anywhere() {
        let words = ["", "tide", "a much longer word than the others"];
        let mut stream = Vec::new();
        words.iter().for_each(|word| encode(word, &mut stream));
        for piece_len in 1..stream.len() {
            let (mut reader, mut got) = (Reader::default(), Vec::new());
            for piece in stream.chunks(piece_len) {
                reader.buffer().extend_from_slice(piece);
                while let Some(word) = reader.take::<String>().unwrap() {
                    got.push(word);
                }
            }
            assert_eq!(got, words);
        }
    }

    #[test]
    fn taking_each_leaves_an_unfinished_frame_and_ends_at_garbage() {
        let (mut reader, mut stream) = (Reader::default(), Vec::new());
        ["ebb", "flood", "slack"].iter().for_each(|word| encode(word, &mut stream));
        let last_byte = stream.pop();
        reader.buffer().extend(stream);
        assert_eq!(reader.take_each().collect::<Vec<_>>(), [Ok("ebb"), Ok("flood")]);
        reader.buffer().extend(last_byte.into_iter().chain([1, 0, 0, 0, 7]));
        assert_eq!(reader.take_each().collect::<Vec<_>>(), [Ok("slack"), Err(BadFrame::Malformed)]);
    }

    #[test]
    fn garbage_is_refused() {
        assert_eq!(decode::<u8>(&[0xff; 4]), Err(BadFrame::TooLong(u32::MAX as usize)));
        assert_eq!(decode::<u8>(&[2, 0, 0, 0, 7, 7]), Err(BadFrame::Malformed));
    }
}
