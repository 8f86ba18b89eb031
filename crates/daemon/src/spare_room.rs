//! Whether the other hosts have room to replace each host, so that an operator hears of it in time.
//!
//! A group is repaired whole, onto one host. So it is not enough that their room adds up.
//!
//! Invariant: all that the store has in use counts as taken, unless a repair could evict or spill it.
//!
//! A repair needs no second room for a value that its host carries. But a carried copy outlives its value's
//! listing, and only the keepers know of that. So where it matters, they are asked about what is [`Carried`].

use std::{cmp::Reverse, collections::BTreeMap};

use moorings_protocol::{Description, GroupId, NodeId, ValueId, View, room_in_store};
use moorings_shm::Usage;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{copies::Copies, spills::Spills};

/// So many ids fit in one answer.
const MOST_CARRIED: usize = 2_000_000;

/// What one host knows of that.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SpareRoom {
    free: Amounts,
    /// No value may be larger, whatever room its disk has.
    memory_bytes: u64,
    /// What each group that it describes needs, and the size of that group's largest value.
    groups: Vec<(GroupId, Amounts, u64)>,
    /// The room that its workers' arrays take, and that a repair of their group would not need again.
    at_hand: BTreeMap<GroupId, Amounts>,
    /// The same of the copies that it carries, if all of their values were still in their groups.
    carried: BTreeMap<GroupId, Amounts>,
}

/// The values that a host carries and does not keep, with its room at the same moment.
#[derive(Serialize, Deserialize)]
pub struct Carried {
    room: SpareRoom,
    pub values: Vec<ValueId>,
}

impl Carried {
    pub fn of(part: Description, copies: &Copies) -> Self {
        let values = copies.only_carried(part.node).map(|(value, _)| value);
        Self { room: SpareRoom::of(part, copies), values: values.take(MOST_CARRIED).collect() }
    }
}

/// A repair must fit by each of these measures.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Amounts {
    /// The lengths of kept copies, by which the protocol goes.
    kept_bytes: u64,
    /// Pages and slots, in memory or on the disk.
    stored_bytes: u64,
    /// Those of them that must be in memory.
    unspillable_bytes: u64,
}

impl Amounts {
    fn add(&mut self, size: u64, carry_limit: u64) {
        self.kept_bytes += size;
        self.stored_bytes += room_in_store(size);
        self.unspillable_bytes += if size <= carry_limit { room_in_store(size) } else { 0 };
    }

    /// What is left of this room, if it is enough.
    fn after(self, needed: Self, at_hand: [Option<&Self>; 2]) -> Option<Self> {
        let left = |bytes: fn(Self) -> u64| {
            let at_hand = at_hand.into_iter().flatten().map(|it| bytes(*it)).sum();
            bytes(self).checked_sub(bytes(needed).saturating_sub(at_hand))
        };
        Some(Self {
            kept_bytes: self.kept_bytes.checked_sub(needed.kept_bytes)?,
            stored_bytes: left(|it| it.stored_bytes)?,
            unspillable_bytes: left(|it| it.unspillable_bytes)?,
        })
    }
}

impl SpareRoom {
    /// Takes time in proportion to the host's copies.
    pub fn of(part: Description, copies: &Copies) -> Self {
        let (node, spills) = (part.node, copies.spills());
        let Usage { mut used, capacity, .. } = copies.allocator.usage();
        let (mut evictable, mut at_hand) = (FxHashSet::default(), BTreeMap::<_, Amounts>::new());
        for value in node.spares() {
            if let Some(size) = copies.unused_bytes(value) {
                used = used.saturating_sub(room_in_store(size));
                evictable.insert(value);
            } else if let Some(size) = copies.keepable_bytes(value) {
                at_hand.entry(value.group()).or_default().add(size, node.carry_limit());
            }
        }
        let mut carried = BTreeMap::<_, Amounts>::new();
        for (value, size) in copies.only_carried(node) {
            carried.entry(value.group()).or_default().add(size, node.carry_limit());
        }
        let mut unwritten_bytes = 0;
        for (value, size) in copies.spillable(node).filter(|(v, _)| !evictable.contains(v)) {
            used = used.saturating_sub(room_in_store(size));
            unwritten_bytes +=
                if spills.and_then(|it| it.file(value)).is_some() { 0 } else { size };
        }
        // The way to the disk is through the memory.
        let disk_bytes = spills.filter(|_| used <= capacity).map_or(0, Spills::free_bytes);
        let unspillable_bytes = capacity.saturating_sub(used);
        let free = Amounts {
            kept_bytes: node.room_to_keep(spills.map_or(0, Spills::capacity)),
            stored_bytes: unspillable_bytes
                .saturating_add(disk_bytes)
                .saturating_sub(unwritten_bytes),
            unspillable_bytes,
        };
        let groups = part.groups().map(|(id, sizes)| {
            let mut needed = Amounts::default();
            let largest = sizes.inspect(|size| needed.add(*size, node.carry_limit())).max();
            (id, needed, largest.unwrap_or(0))
        });
        Self { free, memory_bytes: capacity, groups: groups.collect(), at_hand, carried }
    }

    /// Takes the host's later word of its room. `listed` has the sizes of values that are in their groups.
    pub fn count_carried(&mut self, carried: Carried, listed: &FxHashMap<ValueId, u64>) {
        (self.free, self.at_hand) = (carried.room.free, carried.room.at_hand);
        for value in carried.values {
            if let Some(&size) = listed.get(&value) {
                // It is within the carry limit.
                self.at_hand.entry(value.group()).or_default().add(size, size);
            }
        }
    }

    pub fn describes(&self, group: GroupId) -> bool {
        self.groups.iter().any(|(id, ..)| *id == group)
    }
}

/// The hosts that carry values, unless those could spare no keeper its warning.
pub fn carriers_that_matter(view: &View, hosts: &BTreeMap<NodeId, SpareRoom>) -> Vec<NodeId> {
    let warned = irreplaceable(view, hosts);
    if warned.is_empty() || warned == without_room(view, hosts, true) {
        return Vec::new();
    }
    hosts.iter().filter(|(_, host)| !host.carried.is_empty()).map(|(node, _)| *node).collect()
}

/// The keepers whose groups would not all find another. A group that every member keeps is left out,
/// since no amount of memory would help it.
pub fn irreplaceable(view: &View, hosts: &BTreeMap<NodeId, SpareRoom>) -> Vec<NodeId> {
    without_room(view, hosts, false)
}

fn without_room(
    view: &View,
    hosts: &BTreeMap<NodeId, SpareRoom>,
    trusts_carried: bool,
) -> Vec<NodeId> {
    let mut groups: Vec<_> = hosts.values().flat_map(|host| &host.groups).collect();
    groups.sort_unstable_by_key(|(_, needed, _)| Reverse(needed.stored_bytes));
    let can_be_replaced = |keeper: &NodeId| {
        let staying = hosts.iter().filter(|(node, _)| view.is_staying(**node));
        let mut room: Vec<_> = staying.map(|(node, host)| (node, host, host.free)).collect();
        groups.iter().all(|&&(id, needed, largest)| {
            let kept = view.groups.get(&id).filter(|group| group.keepers.contains(keeper));
            let Some(group) = kept else { return true };
            let others = room.iter_mut().filter(|(node, ..)| !group.keepers.contains(node));
            let offers = others.map(|(_, host, free)| {
                let at_hand =
                    [host.at_hand.get(&id), host.carried.get(&id).filter(|_| trusts_carried)];
                let left = free.after(needed, at_hand);
                (left.filter(|_| largest <= host.memory_bytes), free)
            });
            let best = offers.max_by_key(|(left, _)| left.map(|left| left.stored_bytes));
            best.is_none_or(|(left, free)| left.map(|left| *free = left).is_some())
        })
    };
    let keepers = view.members.keys().chain(view.absent.keys()).copied();
    keepers.filter(|keeper| !can_be_replaced(keeper)).collect()
}
