//! All of a handle that nodes don't need to know.

use moorings_types::ValueId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) const INLINE_META_BYTES: usize = 16;

pub(crate) type Meta = SmallVec<[u8; INLINE_META_BYTES]>;

/// The end of a value that is none of its user's bytes: twice its length, and 1 if it has handles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tail(u32);

impl Tail {
    /// It only fills a page.
    pub fn padding(len: usize) -> Self {
        Self(2 * len as u32)
    }

    /// It has the carried handles that a container was put with, if it is not empty.
    pub fn of_handles(len: usize) -> Option<Self> {
        Some(Self(u32::try_from(len).ok()?.checked_mul(2)? | u32::from(len > 0)))
    }

    pub fn len(self) -> u64 {
        (self.0 / 2).into()
    }

    pub fn has_handles(self) -> bool {
        self.0 % 2 == 1
    }
}

/// Goes along with its handle, in the body of a message or in a ticket.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Label<'a> {
    /// What users call the value, if it has been put again under another id.
    pub first_saved_as: Option<ValueId>,
    pub tail: Tail,
    #[serde(with = "serde_bytes")]
    pub meta: &'a [u8],
}

impl Label<'_> {
    /// The id that the value was put under, given the one that it has now.
    pub fn first_id(&self, value: ValueId) -> ValueId {
        self.first_saved_as.unwrap_or(value)
    }
}
