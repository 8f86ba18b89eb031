//! What a rank last wrote under a step, so that a repeat can be told from other fields with the same step.
//!
//! The tiles are compared with their stored value, so that no step pays for a checksum. Holding that value takes no
//! room, as long as it is on its way or the stream's newest.

use moorings_client::{Handle, Order, Result, StartedPut, Wait, layers::refused};
use moorings_streams::Fingerprint;

use super::Outgoing;

pub(super) struct LastStep {
    plain: Fingerprint,
    put: Option<StartedPut>,
    value: Option<Result<Handle>>,
}

impl LastStep {
    pub fn new(own: &Outgoing, put: Option<StartedPut>) -> Self {
        Self { plain: own.plain_fingerprint(), put, value: None }
    }

    /// The inner error is a refusal, which has done nothing.
    pub fn check_repeat(
        &mut self,
        own: &Outgoing,
        layout: &[u8],
        wait: Wait,
    ) -> Result<Result<()>> {
        if own.layout == layout && own.plain_fingerprint() == self.plain && self.has(own, wait)? {
            return Ok(Ok(()));
        }
        Ok(Err(refused(format!(
            "nothing was added, since this rank has already written other fields as step {}; give all of a step's \
             fields in one write, and each step a higher number than the last",
            own.step.unwrap_or_default()
        ))))
    }

    /// For tiles of the same layout.
    fn has(&mut self, own: &Outgoing, wait: Wait) -> Result<bool> {
        if let Some(put) = &mut self.put {
            (self.value, self.put) = (Some(put.await_end(wait)?), None);
        }
        let Some(value) = &self.value else { return Ok(true) };
        let stored = value.as_ref().map_err(Clone::clone)?.fetch(wait)?.buffer;
        let mut rest = &stored[..];
        Ok(own.tiles.iter().enumerate().all(|(index, tile)| {
            let significant = own.significant.get(index).filter(|it| !it.is_empty());
            let (new, masks) = (tile.to_vec(Order::C), significant.map_or(&[0xFF][..], |it| it));
            rest.split_off(..new.len()).is_some_and(|old| {
                old.iter()
                    .zip(&new)
                    .zip(masks.iter().cycle())
                    .all(|((a, b), mask)| (a ^ b) & mask == 0)
            })
        }))
    }
}
