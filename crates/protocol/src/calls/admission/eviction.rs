//! Which spare copies make way for what has been refused.
//!
//! A spare that awaits its replacement may be the last good copy. So it goes last, and only for what
//! puts and fetches have missed, or for a whole group's repair.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
};

use super::{Admission, Disk, Space};
use crate::{GroupId, Node, Purpose, Time, ValueId};

/// What only the driver knows of its copies.
pub trait Holdings {
    /// Its size, if it is in memory and no worker is using it.
    fn unused_bytes(&self, value: ValueId) -> Option<u64>;

    /// See [`Event::Withhold`](crate::Event::Withhold).
    fn withheld(&self) -> &BTreeSet<ValueId>;
}

#[derive(Debug, Default)]
pub struct Eviction {
    /// Each should be given to [`Node::evict`].
    pub spares: Vec<ValueId>,
    /// What is still missing then, and is for the disk to take.
    pub bytes_to_spill: u64,
}

impl<S: Space> Admission<S> {
    /// Whether an allocation has missed since [`Self::make_room`] was last called.
    pub fn has_shortfall(&self) -> bool {
        self.shortfall > 0
    }

    /// Makes up for what allocations have missed since the last call, or `wished_bytes` if that is more.
    pub fn make_room(
        &mut self,
        wished_bytes: u64,
        node: &Node,
        holdings: &impl Holdings,
    ) -> Eviction {
        let missed_bytes = take(&mut self.shortfall);
        self.free(missed_bytes, wished_bytes, node, holdings)
    }

    /// The same for the repairs that lack room, if it is time to.
    pub fn make_room_for_repairs(
        &mut self,
        node: &Node,
        holdings: &impl Holdings,
        now: Time,
    ) -> Option<Eviction> {
        let bytes = self.repairs.take_room_wanted(now)?;
        let excess = self.space.budget().excess_with(bytes);
        // Lengths are rounded up, so a refusal can come without an excess.
        Some(self.free(0, if excess > 0 { excess } else { bytes }, node, holdings))
    }

    /// If some group's repairs would all fit but for other groups' spares that await their replacements,
    /// gives enough of those. A disk would make room without that.
    pub fn make_room_for_a_group(&self, node: &Node, holdings: &impl Holdings) -> Option<Eviction> {
        let withheld = holdings.withheld();
        if withheld.is_empty() || self.disk == Disk::Working {
            return None;
        }
        let mut lacking = BTreeMap::<GroupId, u64>::new();
        for (size, value) in self.repairs.without_room() {
            let more = if withheld.contains(&value) { 0 } else { size };
            *lacking.entry(value.group()).or_default() += more;
        }
        let awaiting = withheld.iter().copied().filter(|value| node.awaits_replacement(*value));
        lacking.into_iter().find_map(|(group, bytes)| {
            let (excess, mut spares) = (self.space.budget().excess_with(bytes).max(1), Vec::new());
            let others = awaiting.clone().filter(|value| value.group() != group);
            let is_enough = self.choose(others, excess, holdings, &mut spares) >= excess;
            is_enough.then_some(Eviction { spares, bytes_to_spill: 0 })
        })
    }

    /// Its size, if evicting it would free that. A prefetch has its room from the start, and would keep
    /// it for as long as its source was silent.
    pub fn evictable_bytes(&self, value: ValueId, holdings: &impl Holdings) -> Option<u64> {
        let prefetch = self.wanted(value).filter(|(purpose, _)| *purpose == Purpose::Prefetch);
        holdings.unused_bytes(value).or(prefetch.map(|(_, size)| size))
    }

    fn free(&self, missed: u64, wished: u64, node: &Node, holdings: &impl Holdings) -> Eviction {
        let (bytes, mut spares) = (missed.max(wished), Vec::new());
        if bytes == 0 {
            return Eviction::default();
        }
        let (last, first): (Vec<_>, _) =
            node.spares().into_iter().partition(|value| node.awaits_replacement(*value));
        let mut freed = self.choose(first, bytes, holdings, &mut spares);
        freed += self.choose(last, missed.saturating_sub(freed), holdings, &mut spares);
        Eviction { spares, bytes_to_spill: bytes.saturating_sub(freed) }
    }

    /// Stops at `enough` bytes, and says how many it has chosen.
    fn choose(
        &self,
        among: impl IntoIterator<Item = ValueId>,
        enough: u64,
        holdings: &impl Holdings,
        chosen: &mut Vec<ValueId>,
    ) -> u64 {
        let mut freed = 0;
        for value in among {
            if freed < enough
                && let Some(bytes) = self.evictable_bytes(value, holdings)
            {
                freed += bytes;
                chosen.push(value);
            }
        }
        freed
    }
}
