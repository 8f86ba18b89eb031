//! What one node tells another about a worker's message. It goes in front of the body.

use moorings_protocol::Body;

use crate::foresight::Mark;

/// Set in the first byte when a mark follows.
const MARKED: u8 = 0x80;

#[derive(Clone, Copy)]
pub struct Preface {
    /// How long the receiver may be left asleep. Under 128.
    pub wake_ms: u8,
    pub mark: Option<Mark>,
}

impl Preface {
    pub fn before(self, body: &[u8]) -> Body {
        let Some([a, b, c, d]) = self.mark.map(Mark::to_le_bytes) else {
            return Body::concat(&[self.wake_ms], body);
        };
        Body::concat(&[self.wake_ms | MARKED, a, b, c, d], body)
    }

    pub fn split(whole: &[u8]) -> Option<(Self, &[u8])> {
        let (&first, rest) = whole.split_first()?;
        let wake_ms = first & !MARKED;
        if first & MARKED == 0 {
            return Some((Self { wake_ms, mark: None }, rest));
        }
        let (mark, body) = rest.split_first_chunk()?;
        Some((Self { wake_ms, mark: Some(Mark::from_le_bytes(*mark)) }, body))
    }
}
