//! Whether the other hosts have room to replace each host, so that an operator hears of it in time.
//!
//! A group is repaired whole, onto one host. So it is not enough that their room adds up.

use std::{cmp::Reverse, collections::BTreeMap};

use moorings_protocol::{GroupId, NodeId, View};
use serde::{Deserialize, Serialize};

/// What one host knows of that.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SpareRoom {
    /// How many more bytes it could keep.
    pub bytes: u64,
    /// No value may be larger, whatever room its disk has.
    pub memory_bytes: u64,
    /// The size of each group that it describes, and of that group's largest value.
    pub groups: Vec<(GroupId, u64, u64)>,
}

/// The keepers whose groups would not all find another. A group that every member keeps is left out,
/// since no amount of memory would help it.
pub fn irreplaceable(view: &View, hosts: &BTreeMap<NodeId, SpareRoom>) -> Vec<NodeId> {
    let mut groups: Vec<_> = hosts.values().flat_map(|host| &host.groups).collect();
    groups.sort_unstable_by_key(|(_, bytes, _)| Reverse(*bytes));
    let can_be_replaced = |keeper: &NodeId| {
        let staying = hosts.iter().filter(|(node, _)| view.is_staying(**node));
        let mut room: Vec<_> = staying.map(|(node, host)| (*node, host.bytes)).collect();
        groups.iter().all(|&&(id, bytes, largest)| {
            let kept = view.groups.get(&id).filter(|group| group.keepers.contains(keeper));
            let Some(group) = kept else { return true };
            let others = room.iter_mut().filter(|(node, _)| !group.keepers.contains(node));
            let takes = |node: &NodeId| largest <= hosts[node].memory_bytes;
            others.max_by_key(|(node, room)| (takes(node), *room)).is_none_or(|(node, room)| {
                takes(node) && room.checked_sub(bytes).map(|left| *room = left).is_some()
            })
        })
    };
    let keepers = view.members.keys().chain(view.absent.keys()).copied();
    keepers.filter(|keeper| !can_be_replaced(keeper)).collect()
}
