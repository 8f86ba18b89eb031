//! Whether the other hosts have room to replace each host, so that an operator hears of it in time.
//!
//! A group is repaired whole, onto one host. So it is not enough that their room adds up.
//!
//! Invariant: all that the store has in use counts as taken, unless a repair could evict or spill it.

use std::{cmp::Reverse, collections::BTreeMap};

use moorings_protocol::{Description, GroupId, NodeId, View};
use moorings_shm::Usage;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::store::{copies::Copies, spills::Spills};

const LEAST_PAGE_BYTES: u64 = 4096;
const LEAST_SLOT_BYTES: u64 = 64;

/// Groups of smaller values jam only in the very worst order, which most healthy clusters would be warned of.
const LARGE_VALUE_SHARE: u64 = 16;

/// What a value of this size takes of the store.
fn room_in_store(size: u64) -> u64 {
    match size {
        // The store cuts pages into slots for these.
        1..LEAST_PAGE_BYTES => size.next_power_of_two().max(LEAST_SLOT_BYTES),
        _ => size.next_multiple_of(LEAST_PAGE_BYTES),
    }
}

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
    /// Whether it is pulling a repair. The room that this has taken no longer counts as free.
    pub is_filling: bool,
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
    fn add(&mut self, (size, count): (u64, u64), small_bytes: u64) {
        let room = room_in_store(size) * count;
        self.kept_bytes += size * count;
        self.stored_bytes += room;
        self.unspillable_bytes += if size <= small_bytes { room } else { 0 };
    }

    /// What is left of this room, if it is enough.
    fn after(self, needed: Self, at_hand: Option<&Self>) -> Option<Self> {
        let left = |bytes: fn(Self) -> u64| {
            let at_hand = at_hand.map_or(0, |it| bytes(*it));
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
    /// Takes time in proportion to the host's spares, and its copies that could be spilled.
    pub fn of(part: Description, copies: &Copies) -> Self {
        let (node, spills) = (part.node, copies.spills());
        let small_bytes = node.small_bytes();
        let Usage { mut used, capacity, .. } = copies.usage();
        let (mut evictable, mut at_hand) = (FxHashSet::default(), BTreeMap::<_, Amounts>::new());
        for value in node.spares() {
            if let Some(size) = copies.unused_bytes(value) {
                used = used.saturating_sub(room_in_store(size));
                evictable.insert(value);
            } else if let Some(size) = copies.keepable_bytes(value) {
                at_hand.entry(value.group()).or_default().add((size, 1), small_bytes);
            }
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
            let largest =
                sizes.inspect(|it| needed.add(*it, small_bytes)).map(|(size, _)| size).max();
            (id, needed, largest.unwrap_or(0))
        });
        let is_filling = copies.admission.has_running_repairs();
        Self { free, memory_bytes: capacity, groups: groups.collect(), at_hand, is_filling }
    }
}

/// Values that have one keeper are left out, since they are short of a backup anyway.
pub fn bytes_in_one_rack(view: &View, hosts: &BTreeMap<NodeId, SpareRoom>) -> u64 {
    if view.copies == 1 || !view.spans_racks(&Vec::from_iter(view.members.keys().copied())) {
        return 0;
    }
    let rack = |node| view.members.get(node).and_then(|it| it.profile.rack.as_ref());
    let is_in_one = |id| {
        let keepers = view.groups.get(&id).map_or(&[][..], |group| &group.keepers);
        keepers.len() > 1
            && keepers.iter().all(|it| rack(it).is_some() && rack(it) == rack(&keepers[0]))
    };
    let groups = hosts.values().flat_map(|host| &host.groups);
    groups.filter(|(id, ..)| is_in_one(*id)).map(|(_, needed, _)| needed.kept_bytes).sum()
}

/// The keepers whose groups might not all find another. A group that every member keeps is left out,
/// since no amount of memory would help it. A member that is `late` may have no room.
pub fn irreplaceable(
    view: &View,
    hosts: &BTreeMap<NodeId, SpareRoom>,
    late: &[NodeId],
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
                let left = free.after(needed, host.at_hand.get(&id));
                (left.filter(|_| largest <= host.memory_bytes), free)
            });
            let best = offers.max_by_key(|(left, _)| left.map(|left| left.stored_bytes));
            let may_join = |node: &NodeId| view.is_staying(*node) && !group.keepers.contains(node);
            if best.is_none() && largest > 0 && late.iter().any(may_join) {
                return false;
            }
            best.is_none_or(|(left, free)| left.map(|left| *free = left).is_some())
        })
    };
    let keepers = view.members.keys().chain(view.absent.keys()).copied();
    let measures: [fn(Amounts) -> u64; 3] =
        [|it| it.kept_bytes, |it| it.stored_bytes, |it| it.unspillable_bytes];
    let may_jam = |keeper| measures.iter().any(|bytes| may_jam(view, hosts, keeper, *bytes));
    keepers.filter(|keeper| !can_be_replaced(keeper) || may_jam(*keeper)).collect()
}

/// Whether some of a keeper's groups could take the only room for one with a large value. Owners choose each for itself.
fn may_jam(
    view: &View,
    hosts: &BTreeMap<NodeId, SpareRoom>,
    keeper: NodeId,
    bytes: fn(Amounts) -> u64,
) -> bool {
    let all = hosts.values().flat_map(|host| &host.groups);
    let groups = Vec::from_iter(all.filter_map(|(id, needed, largest)| {
        let keepers = &view.groups.get(id).filter(|it| it.keepers.contains(&keeper))?.keepers;
        let (mut slack, mut most_taken) = (BTreeMap::new(), 0);
        for (node, host) in hosts.iter().filter(|(_, it)| (1..=it.memory_bytes).contains(largest)) {
            if let Some(left) = host.free.after(*needed, host.at_hand.get(id))
                && view.is_staying(*node)
                && !keepers.contains(node)
            {
                slack.insert(*node, bytes(left));
                most_taken = most_taken.max(bytes(host.free) - bytes(left));
            }
        }
        (!slack.is_empty()).then_some((id, most_taken, slack, *largest))
    }));
    groups.iter().any(|(id, _, slack, largest)| {
        if slack.keys().all(|node| *largest <= hosts[node].memory_bytes / LARGE_VALUE_SHARE) {
            return false;
        }
        let rivals = groups.iter().filter(|(other, _, places, _)| {
            other != id && places.keys().any(|node| slack.contains_key(node))
        });
        let to_shut_out =
            slack.values().fold(0, |sum: u64, left| sum.saturating_add(*left).saturating_add(1));
        rivals.map(|(_, bytes, ..)| bytes).sum::<u64>() >= to_shut_out
    })
}
