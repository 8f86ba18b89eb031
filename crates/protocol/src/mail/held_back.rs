//! One sender's parcels for one receiver here, which wait for [puts](super::pledges), or behind one that does.

use std::collections::{BTreeMap, VecDeque};

use crate::{CallId, Handle, Parcel};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct HeldBack {
    /// Each with how many pledges it still has.
    parcels: VecDeque<(Parcel, usize)>,
    /// How many have gone from the front.
    taken: usize,
    /// Where each put's pledges are: in which parcel, counting those taken, and which of its handles.
    pledges: BTreeMap<CallId, Vec<(usize, usize)>>,
}

impl HeldBack {
    pub fn push(&mut self, parcel: Parcel) {
        let mut count = 0;
        for (index, handle) in parcel.handles.iter().enumerate() {
            if let Some(put) = handle.value.pledged_put() {
                self.pledges.entry(put).or_default().push((self.taken + self.parcels.len(), index));
                count += 1;
            }
        }
        self.parcels.push_back((parcel, count));
    }

    /// Says how many pledges the outcome has replaced.
    pub fn settle(&mut self, put: CallId, outcome: Handle) -> usize {
        let places = self.pledges.remove(&put).unwrap_or_default();
        for &(number, index) in &places {
            let (parcel, count) = &mut self.parcels[number - self.taken];
            parcel.handles[index] = parcel.handles[index].settled_as(outcome);
            *count -= 1;
        }
        places.len()
    }

    pub fn awaited_put(&self) -> Option<CallId> {
        self.pledges.keys().next().copied()
    }

    pub fn take_ready(&mut self) -> Option<Parcel> {
        self.parcels.front().filter(|(_, count)| *count == 0)?;
        self.taken += 1;
        self.parcels.pop_front().map(|(parcel, _)| parcel)
    }

    pub fn into_parcels(self) -> impl Iterator<Item = Parcel> {
        self.parcels.into_iter().map(|(parcel, _)| parcel)
    }

    pub fn len(&self) -> usize {
        self.parcels.len()
    }
}
