//! Who is in the cluster and where values live. Views are numbered, and each follows from the last.
//!
//! A view records decisions and makes almost none. It keeps these true, whatever is asked of it:
//!
//! - A group's owner is a member and one of its keepers. It has one whenever a keeper is a member.
//! - A node becomes a keeper only when the group is made, or by [`Step::Promote`].
//! - A keeper that is expelled keeps its place, and has it again when the same store returns.
//! - A group's epoch moves whenever anyone that it names comes, goes or changes role, and whenever it
//!   can take puts again.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    ClusterId, GroupId, GroupSet, IdMap, KeptMail, NodeId, Opening, Settings, ValueId,
    placement::{
        choosing,
        openings::{OWN_IDS, OWN_IDS_EACH},
    },
};

/// How many view numbers, node ids and group ids a recovery skips, if it may have lost entries.
const IDS_SKIPPED: u32 = 1 << 16;

/// How many stretches of retired groups a view tells apart from the lost ones around them.
const GAPS_KEPT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    pub cluster: ClusterId,
    pub number: u64,
    /// The latest view that expelled a node or gave a group a new owner. Its members report for it.
    pub barrier: u64,
    /// The first id to be given out after that view.
    pub(crate) first_after_barrier: u32,
    pub expel_after: Duration,
    /// How many keepers a group should have.
    pub copies: usize,
    pub encrypts_values: bool,
    pub members: IdMap<NodeId, Member>,
    /// Nodes that were expelled, and are still keepers.
    pub absent: IdMap<NodeId, Profile>,
    pub groups: IdMap<GroupId, Group>,
    /// Groups whose keepers all died. Any other that is gone was retired, because it was empty.
    /// In the end this also takes in those that were retired long ago, between ones that were lost.
    pub lost: GroupSet,
    pub(crate) next_node: u32,
    pub(crate) next_group: u32,
    pub(crate) next_own_group: u32,
    /// The groups that members have opened by themselves, and that a view has had.
    pub(crate) recorded: GroupSet,
}

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    pub address: String,
    pub rack: Option<String>,
    /// Random, so that a node which never heard whether its join succeeded can find itself.
    pub token: u64,
    /// Random too, and the same for as long as the process lasts, through any expulsions.
    pub store: u64,
    /// Stands for the port that it listens on, in that network of that machine until it boots again.
    /// So no two processes that live have the same.
    pub seat: u64,
    /// The size of its store, and so of the longest message that it can be sent.
    pub store_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    pub draining: bool,
    /// Names the long bodies that are made on this node. It has no keepers.
    pub unlisted_group: GroupId,
    /// The ids of the groups that it may open by itself.
    pub own_groups: Range<u32>,
    /// What it keeps as a deputy.
    pub kept_mail: Vec<KeptMail>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    /// With none, the group is down, or is [unrecorded](super::openings) and has lost its opener.
    pub owner: Option<NodeId>,
    /// The nodes that are in sync: each has every saved value and every open ticket.
    pub keepers: SmallVec<[NodeId; 4]>,
    /// A member that is being filled. It counts for nothing until it is promoted.
    pub newcomer: Option<NodeId>,
    /// The view in which that member was named. Zero if there is none.
    pub newcomer_since: u64,
    /// Its first owner still owns it. Only that node puts values in it, so no id is repeated.
    pub is_open: bool,
    /// Its first owner has given it away for want of room.
    pub is_shed: bool,
    /// If it was opened for the puts that are aimed at one of its keepers, that node.
    pub aim: Option<NodeId>,
    /// The view in which the owner last changed.
    pub owner_since: u64,
    /// The view in which anything above last changed. What was said of the group before is void.
    pub epoch: u64,
}

impl Group {
    /// The first keeper owns it.
    pub(super) fn new(keepers: Vec<NodeId>, aim: Option<NodeId>, since: u64) -> Self {
        Self {
            owner: keepers.first().copied(),
            keepers: SmallVec::from_slice(&keepers),
            newcomer: None,
            newcomer_since: 0,
            is_open: true,
            is_shed: false,
            aim,
            owner_since: since,
            epoch: since,
        }
    }

    /// An aimed group is of no more use once it has lost the keeper that it was opened for.
    pub fn takes_puts(&self) -> bool {
        self.is_open && self.aim.is_none_or(|node| self.keepers.contains(&node))
    }

    /// The keepers, and then the newcomer.
    pub fn named(&self) -> impl Iterator<Item = NodeId> {
        self.keepers.iter().copied().chain(self.newcomer)
    }

    #[inline]
    pub fn names(&self, node: NodeId) -> bool {
        self.keepers.iter().any(|keeper| keeper.0 == node.0) || self.newcomer == Some(node)
    }

    /// Everyone that is named but the owner.
    pub fn followers(&self) -> impl Iterator<Item = NodeId> {
        self.named().filter(|node| Some(*node) != self.owner)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// An absent keeper with the same store gives it its places.
    Join(Profile),
    /// Ends the node's workers and holds. Its store keeps its place.
    Expel(NodeId),
    /// The node's process has ended, so its store is gone. A member is expelled too.
    Dead(NodeId),
    /// Start to move this node's copies elsewhere.
    Drain(NodeId),
    /// The drain has been refused, so the node takes puts and copies again.
    Undrain(NodeId),
    /// This is all that the member keeps as a deputy.
    KeepMail(NodeId, Vec<KeptMail>),
    /// A new, empty group with these keepers, of which the first owns it.
    Open(Vec<NodeId>),
    /// The same, for the puts that are aimed at the second.
    OpenAimed(Vec<NodeId>),
    /// Has no effect unless the group is still in this epoch.
    Step { group: GroupId, epoch: u64, step: Step },
    /// A group that its owner has opened already. A keeper that the view has forgotten is absent again.
    Record(Arc<Opening>),
    /// Retires a group that was empty when its owner left, unless it has had another since this view.
    Vacate { group: GroupId, owner_since: u64 },
}

/// What a group's keepers can ask for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    /// Names a newcomer, or none, in place of any that there is. A keeper counts as none.
    Recruit(Option<NodeId>),
    /// The newcomer has everything. It becomes a keeper, perhaps in place of another.
    Promote { replacing: Option<NodeId> },
    /// A keeper goes from a group that has too many.
    Drop(NodeId),
    /// This keeper becomes the owner.
    TakeOver(NodeId),
    /// The group is empty, and nobody will put in it any more.
    Retire,
    /// A take-over that names a newcomer too, which saves a repair one view.
    Succeed { owner: NodeId, newcomer: NodeId },
}

impl View {
    /// The view before the first, which has no members.
    pub fn empty(cluster: ClusterId, settings: &Settings) -> Self {
        Self {
            cluster,
            number: 0,
            barrier: 1,
            first_after_barrier: 1,
            expel_after: settings.expel_after,
            copies: settings.copies,
            encrypts_values: settings.encrypts_values,
            members: IdMap::default(),
            absent: IdMap::default(),
            groups: IdMap::default(),
            lost: GroupSet::default(),
            next_node: 1,
            next_group: 1,
            next_own_group: OWN_IDS.start,
            recorded: GroupSet::default(),
        }
    }

    pub fn group_of(&self, value: ValueId) -> Option<&Group> {
        self.groups.get(&value.group())
    }

    pub fn owner_of(&self, value: ValueId) -> Option<NodeId> {
        self.group_of(value)?.owner
    }

    /// Whether one member alone could keep the group, where there should be more copies. A member that
    /// is being drained becomes a keeper of nothing more.
    pub(crate) fn lacks_a_backup_for(&self, group: &Group) -> bool {
        let may_keep = |node: &&NodeId| self.is_staying(**node) || group.keepers.contains(node);
        self.copies > 1 && self.members.keys().filter(may_keep).nth(1).is_none()
    }

    /// Whether the group's keepers are all absent, or all that this view knows of.
    pub fn is_down(&self, group: GroupId) -> bool {
        match self.groups.get(&group) {
            Some(it) => it.owner.is_none() && it.keepers.iter().all(|k| self.has_expelled(*k)),
            None => self.may_have_missed(group) && self.opener_of(group).is_none(),
        }
    }

    /// Rises with each view, and with each unrecorded group that a node hears of in one.
    pub fn revision(&self) -> u64 {
        self.number << 24 | self.groups.len() as u64
    }

    /// False for a node that joins in a later view.
    pub fn knows_node(&self, node: NodeId) -> bool {
        node.0 < self.next_node
    }

    /// The id of the next node to join.
    pub(crate) fn next_joiner(&self) -> NodeId {
        NodeId(self.next_node)
    }

    /// Of a member, or an absent keeper.
    pub fn profile_of(&self, node: NodeId) -> Option<&Profile> {
        self.members.get(&node).map(|member| &member.profile).or(self.absent.get(&node))
    }

    /// The members, and then the absent keepers.
    pub fn known(&self) -> impl Iterator<Item = (NodeId, &Profile)> {
        let members = self.members.iter().map(|(node, member)| (node, &member.profile));
        members.chain(&self.absent).map(|(node, profile)| (*node, profile))
    }

    /// False for a group that is made in a later view, or is unrecorded and has not been heard of.
    pub fn knows_group(&self, group: GroupId) -> bool {
        group.0 < self.next_group
            || self.recorded.contains(&group)
            || self.groups.contains_key(&group)
    }

    pub fn has_expelled(&self, node: NodeId) -> bool {
        self.knows_node(node) && !self.members.contains_key(&node)
    }

    /// Whether a later member has that node's address, so that its host has been restarted already.
    pub(crate) fn has_successor(&self, node: NodeId, profile: &Profile) -> bool {
        self.members.iter().any(|(id, it)| *id > node && it.profile.address == profile.address)
    }

    /// Rises whenever a node leaves or is expelled.
    pub fn departures(&self) -> usize {
        self.next_node as usize - 1 - self.members.len()
    }

    /// A drain that is finished stays so, since somebody may have been told.
    pub(crate) fn can_undrain(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| member.draining)
            && self.groups.values().any(|group| group.names(node))
    }

    /// The members of the barrier's view. All are members still, since a departure is a barrier. A node that
    /// joins later can hold only what a member hands it, and has taken nothing over, so it has no part in it.
    pub(crate) fn reporters(&self) -> impl Iterator<Item = NodeId> {
        self.members.keys().copied().take_while(|member| self.is_reporter(*member))
    }

    pub(crate) fn is_reporter(&self, member: NodeId) -> bool {
        member.0 < self.first_after_barrier
    }

    /// True of a node's first view, too.
    pub(crate) fn has_barrier_since(&self, old: &View) -> bool {
        self.barrier > old.number
    }

    /// Whether the node is a member that is not being drained.
    pub fn is_staying(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| !member.draining)
    }

    /// The keepers whose copies can be counted on, by a node that these members don't answer.
    pub(crate) fn answering_keepers(
        &self,
        group: &Group,
        silent: &BTreeSet<NodeId>,
    ) -> impl Iterator<Item = NodeId> {
        let answers = |node: &NodeId| self.members.contains_key(node) && !silent.contains(node);
        group.keepers.iter().copied().filter(answers)
    }

    /// The keepers, absent or not, whose stores are large enough to have this value.
    pub fn keepers_of(&self, value: ValueId, size: u64) -> impl Iterator<Item = NodeId> {
        let keepers = self.group_of(value).into_iter().flat_map(|group| &group.keepers);
        keepers
            .copied()
            .filter(move |keeper| self.profile_of(*keeper).is_none_or(|it| size <= it.store_bytes))
    }

    /// The groups that this node can put values in.
    pub fn open_groups_of(&self, node: NodeId) -> impl Iterator<Item = (GroupId, &Group)> {
        let groups = self.groups.iter().map(|(id, group)| (*id, group));
        groups.filter(move |(_, group)| group.owner == Some(node) && group.takes_puts())
    }

    pub fn spans_racks(&self, keepers: &[NodeId]) -> bool {
        let mut racks = keepers.iter().filter_map(|it| self.members.get(it)?.profile.rack.as_ref());
        racks.next().is_some_and(|first| racks.any(|other| other != first))
    }

    pub(crate) fn racks_differ(&self, one: NodeId, other: NodeId) -> bool {
        let rack = |node| self.members.get(&node).and_then(|member| member.profile.rack.as_ref());
        rack(one).zip(rack(other)).is_some_and(|(one, other)| one != other)
    }

    /// The next view: this one with the changes made. Steps come last, so that one which relies on a
    /// node is void if the same view expels that node. Records come first, so that a death strikes their keepers.
    /// So do vacated groups, which a death would otherwise leave lost.
    pub fn after(&self, changes: impl IntoIterator<Item = Change>) -> View {
        let mut next = self.clone();
        next.number += 1;
        let mut changes = Vec::from_iter(changes);
        changes.sort_by_key(|it| {
            (
                !matches!(it, Change::Record(_) | Change::Vacate { .. }),
                matches!(it, Change::Step { .. }),
            )
        });
        changes.into_iter().for_each(|change| next.apply(change));
        let keepers = next.groups.values().flat_map(Group::named);
        next.absent = keepers.filter_map(|it| Some((it, next.absent.get(&it)?.clone()))).collect();
        for joined in (self.next_node..next.next_node).map(NodeId) {
            let groups = choosing::groups_for_a_join(&next, joined);
            groups.into_iter().for_each(|keepers| next.open(keepers, None));
        }
        next.shorten_lost(self);
        next.note_reporters();
        debug_assert!(next.is_sound(), "a malformed view: {next:?}");
        next
    }

    /// A view past any that a recovery may have lost, as if all their nodes had died with their groups.
    pub(crate) fn skipping_ids(&self, skips: u8) -> View {
        let (mut next, skipped) = (self.clone(), IDS_SKIPPED * u32::from(skips));
        next.number += u64::from(skipped);
        next.barrier = next.number;
        next.next_node = self.next_node.saturating_add(skipped);
        next.next_group = self.next_group.saturating_add(skipped);
        next.next_own_group = self.next_own_group.saturating_add(skipped).min(OWN_IDS.end);
        next.lost.insert_run(self.next_group..next.next_group);
        next.note_reporters();
        next
    }

    /// How many skips take this view past the generation in which that node joined.
    pub fn skips_past(&self, node: NodeId) -> u32 {
        node.0.saturating_sub(self.next_node) / IDS_SKIPPED + 1
    }

    /// For a view that is otherwise complete.
    pub(crate) fn note_reporters(&mut self) {
        if self.barrier == self.number {
            self.first_after_barrier = self.next_node;
        }
    }

    /// Nobody holds a value of a group that has been retired, so calling it lost changes only which error
    /// a dead ticket gives.
    fn shorten_lost(&mut self, before: &View) {
        if self.lost != before.lost {
            let members = before.members.values().chain(self.members.values());
            let mut in_use = BTreeSet::from_iter(members.map(|member| member.unlisted_group));
            in_use.extend(before.groups.keys().chain(self.groups.keys()));
            self.lost.fill_early_gaps(GAPS_KEPT, |gap| {
                gap.end.0 < OWN_IDS.start && in_use.range(gap).next().is_none()
            });
        }
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Join(profile) => self.join(profile),
            Change::Expel(node) => self.expel(node),
            Change::Dead(node) => self.strike(node),
            Change::Drain(node) => {
                self.members.get_mut(&node).into_iter().for_each(|it| it.draining = true)
            }
            Change::KeepMail(node, kept) => {
                if let Some(member) = self.members.get_mut(&node) {
                    member.kept_mail = kept;
                }
            }
            Change::Undrain(node) => self.undrain(node),
            Change::Open(keepers) => self.open(keepers, None),
            Change::OpenAimed(keepers) => self.open(keepers.clone(), keepers.get(1).copied()),
            Change::Record(opening) => self.record(&opening),
            Change::Vacate { group, owner_since } => {
                if self.groups.get(&group).is_some_and(|it| it.owner_since == owner_since) {
                    self.take_step(group, Step::Retire);
                }
            }
            Change::Step { group, epoch, step } => {
                // A request can come from a later view, whose epoch this one may be using too.
                let is_known = epoch < self.number;
                if is_known && self.groups.get(&group).is_some_and(|group| group.epoch == epoch) {
                    self.take_step(group, step);
                }
            }
        }
    }

    fn join(&mut self, profile: Profile) {
        let joiner = self.next_joiner();
        let former = self.known().find(|(_, old)| old.store == profile.store).map(|(node, _)| node);
        let own_groups =
            self.next_own_group..self.next_own_group.saturating_add(OWN_IDS_EACH).min(OWN_IDS.end);
        self.next_own_group = own_groups.end;
        let member = Member {
            profile,
            draining: false,
            unlisted_group: self.new_group_id(),
            own_groups,
            kept_mail: Vec::new(),
        };
        self.members.insert(joiner, member);
        self.next_node += 1;
        if let Some(old) = former {
            self.expel(old);
            self.edit_groups_naming(old, |group| {
                group.keepers.iter_mut().filter(|k| **k == old).for_each(|k| *k = joiner);
            });
        }
    }

    fn expel(&mut self, node: NodeId) {
        if let Some(member) = self.members.remove(&node) {
            self.absent.insert(node, member.profile);
            self.barrier = self.number;
            self.edit_groups_naming(node, |group| _ = group.newcomer.take_if(|n| *n == node));
        }
    }

    fn strike(&mut self, node: NodeId) {
        self.expel(node);
        self.edit_groups_naming(node, |group| group.keepers.retain(|keeper| *keeper != node));
    }

    /// The node may have asked to retire its empty groups, which can now take puts again.
    fn undrain(&mut self, node: NodeId) {
        self.members.get_mut(&node).into_iter().for_each(|member| member.draining = false);
        for id in self.open_groups_of(node).map(|(id, _)| id).collect::<Vec<_>>() {
            self.edit_group(id, |_| ());
        }
    }

    fn open(&mut self, keepers: Vec<NodeId>, aim: Option<NodeId>) {
        let staying = BTreeSet::from_iter(keepers.iter().filter(|node| self.is_staying(**node)));
        if !keepers.is_empty() && staying.len() == keepers.len() {
            let id = self.new_group_id();
            self.groups.insert(id, Group::new(keepers, aim, self.number));
        }
    }

    /// Each store has the place that it would have, had the group been in every view since it was opened.
    fn record(&mut self, opening: &Opening) {
        if !self.awaits(opening) {
            return;
        }
        let mut keepers = SmallVec::new();
        for (node, profile) in &opening.keepers {
            let present = self.known().find(|(id, it)| id == node || it.store == profile.store);
            let present = present.map(|(id, _)| id);
            if present.is_none() {
                self.absent.insert(*node, profile.clone());
            }
            keepers.push(present.unwrap_or(*node));
        }
        self.recorded.insert(opening.group);
        self.groups.insert(opening.group, opening.as_opened());
        self.edit_group(opening.group, |group| group.keepers = keepers);
    }

    fn take_step(&mut self, id: GroupId, step: Step) {
        match step {
            Step::Recruit(newcomer) => {
                let keepers = &self.groups[&id].keepers;
                let newcomer =
                    newcomer.filter(|n| self.members.contains_key(n) && !keepers.contains(n));
                self.edit_group(id, |group| group.newcomer = newcomer);
            }
            Step::Promote { replacing } => {
                let stays = replacing.is_some_and(|keeper| self.is_staying(keeper));
                self.edit_group(id, |group| {
                    if let Some(newcomer) = group.newcomer.take() {
                        group.is_shed |= stays && group.is_open && replacing == group.owner;
                        group.keepers.retain(|keeper| Some(*keeper) != replacing);
                        group.keepers.push(newcomer);
                    }
                })
            }
            Step::Drop(node) => self.edit_group(id, |group| group.keepers.retain(|k| *k != node)),
            Step::TakeOver(keeper) => self.edit_group(id, |group| group.owner = Some(keeper)),
            Step::Succeed { owner, newcomer } => {
                self.take_step(id, Step::TakeOver(owner));
                if self.groups[&id].owner == Some(owner) {
                    self.take_step(id, Step::Recruit(Some(newcomer)));
                }
            }
            Step::Retire => _ = self.groups.remove(&id),
        }
    }

    fn edit_groups_naming(&mut self, node: NodeId, edit: impl Fn(&mut Group)) {
        let naming = self.groups.iter().filter(|(_, it)| it.names(node));
        for id in naming.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.edit_group(id, &edit);
        }
    }

    /// Every change to a group comes through here, so each begins an epoch and leaves a proper owner.
    fn edit_group(&mut self, id: GroupId, edit: impl FnOnce(&mut Group)) {
        let group = self.groups.get_mut(&id).expect("the caller has seen the group");
        let (old_owner, old_newcomer) = (group.owner, group.newcomer);
        edit(group);
        group.epoch = self.number;

        let may_own =
            |node: &NodeId| group.keepers.contains(node) && self.members.contains_key(node);
        group.owner = group.owner.into_iter().chain(group.keepers.iter().copied()).find(may_own);
        if group.owner != old_owner {
            (group.owner_since, group.is_open) = (self.number, false);
            self.barrier = self.number;
        }
        if group.owner.is_none() {
            group.newcomer = None;
        }
        if group.newcomer != old_newcomer {
            group.newcomer_since = group.newcomer.map_or(0, |_| self.number);
        }
        if group.keepers.is_empty() {
            self.groups.remove(&id);
            self.lost.insert(id);
        }
    }

    fn new_group_id(&mut self) -> GroupId {
        self.next_group += 1;
        GroupId(self.next_group - 1)
    }

    pub(crate) fn is_sound(&self) -> bool {
        let is_member = |node: &NodeId| self.members.contains_key(node);
        let is_sound = |(id, group): (&GroupId, &Group)| {
            (id.0 < self.next_group || self.recorded.contains(id))
                && group.owner.is_some() == group.keepers.iter().any(is_member)
                && group.owner.is_none_or(|it| is_member(&it) && group.keepers.contains(&it))
                && group.newcomer.is_none_or(|it| is_member(&it) && !group.keepers.contains(&it))
                && group.keepers.iter().all(|k| is_member(k) || self.absent.contains_key(k))
                && !group.keepers.is_empty()
        };
        self.groups.iter().all(is_sound)
            && self.known().all(|(node, _)| node.0 > 0 && self.knows_node(node))
            && !self.absent.keys().any(is_member)
    }
}
