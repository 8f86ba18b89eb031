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
    /// The size of each group that it describes.
    pub groups: Vec<(GroupId, u64)>,
}

/// The keepers whose groups would not all find another. A group that every member keeps is left out,
/// since no amount of memory would help it.
pub fn irreplaceable(view: &View, hosts: &BTreeMap<NodeId, SpareRoom>) -> Vec<NodeId> {
    let mut groups: Vec<_> = hosts.values().flat_map(|host| &host.groups).collect();
    groups.sort_unstable_by_key(|(_, bytes)| Reverse(*bytes));
    let can_be_replaced = |keeper: &NodeId| {
        let staying = hosts.iter().filter(|(node, _)| view.is_staying(**node));
        let mut room: Vec<_> = staying.map(|(node, host)| (*node, host.bytes)).collect();
        let kept = groups.iter().filter_map(|(id, bytes)| Some((view.groups.get(id)?, *bytes)));
        kept.filter(|(group, _)| group.keepers.contains(keeper)).all(|(group, bytes)| {
            let others = room.iter_mut().filter(|(node, _)| !group.keepers.contains(node));
            others
                .max_by_key(|(_, room)| *room)
                .is_none_or(|(_, room)| room.checked_sub(bytes).map(|left| *room = left).is_some())
        })
    };
    let keepers = view.members.keys().chain(view.absent.keys()).copied();
    keepers.filter(|keeper| !can_be_replaced(keeper)).collect()
}
