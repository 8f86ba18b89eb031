//! What one node tells another about a worker's message. It goes in front of the body.

use moorings_protocol::Body;

use crate::foresight::Mark;

/// Set in the first byte when a forecast follows.
const MARKED: u8 = 0x80;

#[derive(Clone, Copy)]
pub struct Preface {
    /// How long the receiver may be left asleep. Under 128.
    pub wake_ms: u8,
    pub forecast: Option<Forecast>,
}

/// For a message with a handle that is leaving the host where it was put.
#[derive(Clone, Copy)]
pub struct Forecast {
    pub mark: Mark,
    pub is_sent_ahead: bool,
}

impl Preface {
    pub fn before(self, body: &[u8]) -> Body {
        let Some(Forecast { mark, is_sent_ahead }) = self.forecast else {
            return Body::concat(&[self.wake_ms], body);
        };
        let [a, b, c, d] = mark.to_le_bytes();
        Body::concat(&[self.wake_ms | MARKED, is_sent_ahead.into(), a, b, c, d], body)
    }

    pub fn split(whole: &[u8]) -> Option<(Self, &[u8])> {
        let (&first, rest) = whole.split_first()?;
        let wake_ms = first & !MARKED;
        if first & MARKED == 0 {
            return Some((Self { wake_ms, forecast: None }, rest));
        }
        let (&[is_sent_ahead, mark @ ..], body) = rest.split_first_chunk::<5>()?;
        let forecast =
            Forecast { mark: Mark::from_le_bytes(mark), is_sent_ahead: is_sent_ahead != 0 };
        Some((Self { wake_ms, forecast: Some(forecast) }, body))
    }
}
