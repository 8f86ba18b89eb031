//! Groups that an owner opens by itself, because a put needs one and the log has no leader.
//!
//! A new group is empty, so all its keepers are in sync, and nobody need agree to it. It needs only an id that
//! nobody else will use, and each member is given some when it joins. The log *records* it later.
//!
//! Invariants:
//!
//! - An unrecorded group never changes. It has its opener as its owner or else none, so only that node frees,
//!   and nothing is confirmed without every keeper. The record is therefore true however late it comes.
//! - A node hears of such a group before any handle or message of it, on the same link.
//! - A host that has heard of one keeps that, with its copies, through any expulsion, and asks for the record
//!   until a view has it. A group is recorded once at most.
//!
//! See journal/decisions/opening-groups.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{Group, GroupId, Message, NodeId, Profile, View};

/// The ids that members are given, beyond any that a view gives to a group.
pub(crate) const OWN_IDS: Range<u32> = 0xc0_0000..0xff_0000;
pub(crate) const OWN_IDS_EACH: u32 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Opening {
    pub group: GroupId,
    /// The view that its opener had.
    pub view: u64,
    /// The opener first. By the time of the record, the view may have forgotten any of them.
    pub keepers: Vec<(NodeId, Profile)>,
}

impl Opening {
    pub(super) fn as_opened(&self) -> Group {
        Group::new(self.keepers.iter().map(|(node, _)| *node).collect(), None, self.view)
    }
}

impl View {
    /// This view as it is for a node that has heard of these groups.
    pub fn with_unrecorded<'a>(
        mut self: Arc<Self>,
        openings: impl IntoIterator<Item = &'a Arc<Opening>>,
    ) -> Arc<Self> {
        for opening in openings {
            if !self.awaits(opening) {
                continue;
            }
            let mut group = opening.as_opened();
            if group.owner.take_if(|owner| self.has_expelled(*owner)).is_some() {
                // Another owner needs a barrier, which comes with the record.
                (group.is_open, group.owner_since, group.epoch) = (false, 0, 0);
            }
            Arc::make_mut(&mut self).groups.insert(opening.group, group);
        }
        self
    }

    /// Whether this is a proper opening, and has yet to be recorded.
    pub fn awaits(&self, Opening { group, view, keepers }: &Opening) -> bool {
        (OWN_IDS.start..self.next_own_group).contains(&group.0)
            && !self.recorded.contains(group)
            && (1..=self.number).contains(view)
            && !keepers.is_empty()
            && keepers.iter().all(|(node, _)| node.0 > 0 && self.knows_node(*node))
    }

    /// Whether a node may have opened a group with this id, without this view's knowing.
    pub(crate) fn may_have_missed(&self, group: GroupId) -> bool {
        (OWN_IDS.start..self.next_own_group).contains(&group.0) && !self.knows_group(group)
    }

    /// The member that has been given this id.
    pub(crate) fn opener_of(&self, group: GroupId) -> Option<NodeId> {
        self.members.iter().find(|(_, it)| it.own_groups.contains(&group.0)).map(|(node, _)| *node)
    }

    /// For the first of these members, if this is its own view. Absent once it has used up its ids.
    pub(crate) fn opening(&self, keepers: &[NodeId]) -> Option<Opening> {
        let mut ids = self.members[&keepers[0]].own_groups.clone().map(GroupId);
        let keepers = keepers.iter().map(|it| (*it, self.members[it].profile.clone())).collect();
        Some(Opening { group: ids.find(|id| !self.knows_group(*id))?, view: self.number, keepers })
    }
}

/// The unrecorded groups that a node has heard of, each with the peers that it has told.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Unrecorded(BTreeMap<GroupId, (Arc<Opening>, BTreeSet<NodeId>)>);

impl Unrecorded {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, group: GroupId) -> Option<&Arc<Opening>> {
        self.0.get(&group).map(|(opening, _)| opening)
    }

    pub fn openings(&self) -> impl Iterator<Item = &Arc<Opening>> {
        self.0.values().map(|(opening, _)| opening)
    }

    pub fn insert(&mut self, opening: Arc<Opening>) {
        self.0.insert(opening.group, (opening, BTreeSet::new()));
    }

    pub fn install(&mut self, view: &View) {
        self.0.retain(|_, (opening, _)| view.awaits(opening));
    }

    /// Those that the peer must be told of ahead of this message.
    pub fn take_news(&mut self, peer: NodeId, message: &Message) -> Vec<Arc<Opening>> {
        let (parcels, expected) = match message {
            Message::Parcel(parcel) => (std::slice::from_ref(parcel), None),
            Message::Relay(relay) => (relay.parcels(), None),
            Message::Expect(handle) => (&[][..], Some(handle)),
            _ => (&[][..], None),
        };
        let handles = parcels.iter().flat_map(|parcel| &parcel.handles).chain(expected);
        let news = |group| {
            let (opening, told) = self.0.get_mut(&group)?;
            told.insert(peer).then(|| opening.clone())
        };
        handles.map(|it| it.value.group()).chain(message.group()).filter_map(news).collect()
    }
}
