//! The messages between workers that a link's peer is not known to have handled, for its deputy.

use std::collections::VecDeque;

use super::link::Place;
use crate::{Handle, Parcel};

/// A message that would bring their memory above this is not kept.
const MOST_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Unhandled {
    count: u64,
    kept: VecDeque<Kept>,
    bytes: usize,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Kept {
    pub number: u64,
    place: Place,
    pub parcel: Parcel,
}

impl Kept {
    pub fn bytes(&self) -> usize {
        let body = self.parcel.body().map_or(0, |body| body.len());
        size_of::<Self>() + body + self.parcel.handles.len() * size_of::<Handle>()
    }
}

impl Unhandled {
    pub fn push(&mut self, place: Place, parcel: Parcel) {
        self.count += 1;
        let kept = Kept { number: self.count, place, parcel };
        if self.bytes + kept.bytes() <= MOST_BYTES {
            self.bytes += kept.bytes();
            self.kept.push_back(kept);
        }
    }

    /// The peer has acknowledged so many frames, and has that view.
    pub fn forget_up_to(&mut self, (frames, view): Place) {
        while let Some(kept) = self.kept.front()
            && kept.place.0 <= frames
            && kept.place.1 <= view
        {
            self.bytes -= kept.bytes();
            self.kept.pop_front();
        }
        if self.kept.capacity() > (8 * self.kept.len()).max(64) {
            self.kept.shrink_to((2 * self.kept.len()).max(32));
        }
    }

    /// No message up to this number is kept.
    pub fn forgotten(&self) -> u64 {
        self.kept.front().map_or(self.count, |kept| kept.number - 1)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Kept> {
        self.kept.iter()
    }
}
