//! All of a handle that nodes don't need to know.

use moorings_types::ValueId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) const INLINE_META_BYTES: usize = 16;

pub(crate) type Meta = SmallVec<[u8; INLINE_META_BYTES]>;

/// Goes along with its handle, in the body of a message or in a ticket.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Label<'a> {
    /// What users call the value, if it has been carried and saved again under another id.
    pub first_saved_as: Option<ValueId>,
    /// How much at the end of the value only fills a page.
    pub padding_bytes: u32,
    #[serde(with = "serde_bytes")]
    pub meta: &'a [u8],
}

impl Label<'_> {
    /// The id that the value was put under, given the one that it has now.
    pub fn first_id(&self, value: ValueId) -> ValueId {
        self.first_saved_as.unwrap_or(value)
    }
}
