//! The order in which copies leave memory: by rank, and within a rank the least lately used first.
//!
//! Invariant: `line` and `places` have the same entries.

use std::collections::BTreeMap;

use moorings_protocol::{Table, ValueId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// It is on the disk too, so it leaves at no cost.
    Written,
    /// It is kept for another host, and no worker here has fetched it.
    Backup,
    /// It was put or fetched here.
    Used,
}

type Place = (Rank, u64);

#[derive(Default)]
pub struct SpillOrder {
    line: BTreeMap<Place, ValueId>,
    places: Table<ValueId, Place>,
    uses: u64,
}

impl SpillOrder {
    pub fn put_last(&mut self, value: ValueId, rank: Rank) {
        self.remove(value);
        self.uses += 1;
        self.places.insert(value, (rank, self.uses));
        self.line.insert((rank, self.uses), value);
    }

    pub fn remove(&mut self, value: ValueId) -> Option<Rank> {
        let place = self.places.remove(&value)?;
        self.line.remove(&place);
        Some(place.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ValueId, Rank)> {
        self.line.iter().map(|(&(rank, _), &value)| (value, rank))
    }
}

#[cfg(test)]
mod tests {
    use moorings_protocol::GroupId;

    use super::*;

    #[test]
    fn a_backup_goes_before_older_copies_until_it_is_used() {
        let [a, b, c] = [1, 2, 3].map(|serial| ValueId::new(GroupId(1), serial));
        let mut order = SpillOrder::default();
        for (value, rank) in [(a, Rank::Used), (b, Rank::Backup), (c, Rank::Backup)] {
            order.put_last(value, rank);
        }
        assert!(order.iter().map(|(value, _)| value).eq([b, c, a]));
        order.put_last(b, Rank::Used);
        assert!(order.iter().map(|(value, _)| value).eq([c, a, b]));
    }
}
