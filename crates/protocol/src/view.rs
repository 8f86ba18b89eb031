//! Who is in the cluster and where values live. Views are numbered, and each follows from the last.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{ClusterId, GroupId, NodeId, Settings, TicketId, ValueId, lineage::Lineage};

/// How many different backups a node can choose between for a put.
const GROUPS_PER_NODE: usize = 3;

/// A node whose backups all let it down can ask for more, up to this many.
const MOST_GROUPS_PER_NODE: usize = 12;

/// The view is read every second, so it must stay small however long a group is unsettled.
const MOST_SPENT: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    pub cluster: ClusterId,
    pub number: u64,
    /// The latest view that expelled a node or gave a group a new owner. Every member reports for it.
    pub barrier: u64,
    pub expel_after: Duration,
    pub backups: bool,
    pub encrypts_values: bool,
    pub members: BTreeMap<NodeId, Member>,
    pub groups: BTreeMap<GroupId, Group>,
    next_node: u32,
    next_group: u32,
}

/// What a node says of itself when it joins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Profile {
    pub address: String,
    pub rack: Option<String>,
    /// Random, so that a node which never heard whether its join succeeded can find itself.
    pub token: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    pub draining: bool,
    /// Names the values that are carried from birth on this node. It has no owner.
    pub unlisted_group: GroupId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Group {
    /// Only this node puts values in the group, so no other can repeat an id.
    pub creator: NodeId,
    /// The owner, then its backups, longest-serving first. There are three only during a drain.
    pub keepers: Vec<NodeId>,
    /// The view in which the owner last changed.
    pub owner_since: u64,
    /// The view in which any keeper last changed.
    pub keepers_since: u64,
    /// The same for the latest keepers that were enough to make an open ticket.
    full_since: u64,
    /// For each keeper that was not there from the start, `full_since` just before it came, or
    /// before the backup that was passed over for it.
    pub predecessors_since: BTreeMap<NodeId, u64>,
    pub(crate) lineage: Lineage,
    /// The latest view in which a keeper left, perhaps taking open tickets with it.
    left_in: u64,
    /// The `keepers_since` of the latest keepers that were known to have every open ticket and its
    /// value. Nobody needs what earlier keepers know.
    settled_since: u64,
    /// Open tickets that have ended, and that a keeper which has left may still have.
    pub spent: BTreeSet<TicketId>,
}

impl Group {
    pub fn owner(&self) -> NodeId {
        self.keepers[0]
    }

    pub fn backups(&self) -> &[NodeId] {
        &self.keepers[1..]
    }

    /// Whether a keeper has left that would be believed about open tickets, if the others went too.
    pub fn is_unsettled(&self) -> bool {
        self.settled_since < self.left_in
    }

    /// Whether such a keeper may have a ticket whose making began in this view.
    pub(crate) fn may_be_known_to_leaver(&self, made_in: u64) -> bool {
        self.is_unsettled() && made_in < self.left_in
    }

    /// Whether the view no longer records the ends that the keepers of this view have missed.
    pub(crate) fn has_superseded(&self, keepers_since: u64) -> bool {
        keepers_since < self.settled_since
    }

    fn settle(&mut self) {
        self.settled_since = self.keepers_since;
        self.spent.clear();
        self.lineage = Lineage::default();
    }

    /// No ticket was made with a backup that confirmed nothing, so its successor has the same
    /// predecessors. An owner tries no host twice, so one that is named again still gets a new number.
    fn replace_backup(&mut self, successor: NodeId) {
        if let [_, backup] = &mut self.keepers[..] {
            let since = self.predecessors_since.get(backup).copied();
            self.predecessors_since.extend(since.map(|since| (successor, since)));
            *backup = successor;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    Join(Profile),
    /// A host that joins was once this node, and saw no view after this one.
    Return {
        node: NodeId,
        last_view: u64,
    },
    Expel(NodeId),
    /// Start to move this node's copies elsewhere.
    Drain(NodeId),
    /// The group's other keepers have everything, so those that are draining can go.
    Relieve(GroupId),
    /// The group's only backup is new and has confirmed nothing, so this node takes its place.
    ReplaceBackup(GroupId, NodeId),
    /// None of this node's backups takes its puts, so it needs a group with another.
    Widen(NodeId),
    /// The group is empty, and nobody can put in it any more.
    Retire(GroupId),
    /// This open ticket has ended, and a keeper that has left can't be told.
    Spend(GroupId, TicketId),
    /// The group's keepers have all its open tickets, and the values in them.
    Settle(GroupId),
}

impl View {
    /// The view before the first, which has no members.
    pub fn empty(cluster: ClusterId, settings: &Settings) -> Self {
        Self {
            cluster,
            number: 0,
            barrier: 1,
            expel_after: settings.expel_after,
            backups: settings.backups,
            encrypts_values: settings.encrypts_values,
            members: BTreeMap::new(),
            groups: BTreeMap::new(),
            next_node: 1,
            next_group: 1,
        }
    }

    pub fn group_of(&self, value: ValueId) -> Option<&Group> {
        self.groups.get(&value.group())
    }

    pub fn owner_of(&self, value: ValueId) -> Option<NodeId> {
        self.group_of(value).map(Group::owner)
    }

    /// False for a node that joins in a later view.
    pub fn knows_node(&self, node: NodeId) -> bool {
        node.0 < self.next_node
    }

    /// False for a group that is made in a later view.
    pub fn knows_group(&self, group: GroupId) -> bool {
        group.0 < self.next_group
    }

    pub fn has_expelled(&self, node: NodeId) -> bool {
        self.knows_node(node) && !self.members.contains_key(&node)
    }

    pub fn spans_racks(&self, group: &Group) -> bool {
        group.backups().iter().any(|backup| self.racks_differ(group.owner(), *backup))
    }

    /// The keepers that would remain if those that are draining went, provided they are enough.
    pub fn relieved_keepers(&self, group: &Group) -> Option<Vec<NodeId>> {
        let staying = self.staying(&group.keepers);
        (staying.len() < group.keepers.len() && staying.len() >= self.copies()).then_some(staying)
    }

    /// False once it is recorded or need not be, or if there is no room.
    pub fn can_record_spent(&self, group: GroupId, ticket: TicketId) -> bool {
        self.groups.get(&group).is_some_and(|g| g.is_unsettled() && !g.spent.contains(&ticket))
            && self.groups.values().map(|group| group.spent.len()).sum::<usize>() < MOST_SPENT
    }

    /// The least busy member that keeps none of this node's groups, if the node may have another.
    pub fn untried_backup(&self, creator: NodeId) -> Option<NodeId> {
        let own: Vec<&Group> = self.groups.values().filter(|g| g.creator == creator).collect();
        let is_staying = self.members.get(&creator).is_some_and(|member| !member.draining);
        if !self.backups || !is_staying || own.len() >= MOST_GROUPS_PER_NODE {
            return None;
        }
        (self.members.iter().filter(|(_, member)| !member.draining).map(|(node, _)| *node))
            .filter(|node| *node != creator && own.iter().all(|g| !g.keepers.contains(node)))
            .min_by_key(|node| self.groups_kept_by(*node))
    }

    /// The least busy of these members that can back the owner up, in another rack if there is one.
    ///
    /// It must not depend on the group. Groups that had the same keepers need the same new one, so
    /// that whoever gets the contents of a nest has been briefed on its container.
    pub fn best_backup(
        &self,
        owner: NodeId,
        nodes: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        nodes
            .filter(|node| *node != owner && !self.members[node].draining)
            .min_by_key(|node| (!self.racks_differ(owner, *node), self.groups_kept_by(*node)))
    }

    /// The next view: this one with the changes made, and every group given its keepers.
    pub fn after(&self, changes: impl IntoIterator<Item = Change>) -> View {
        let mut next = self.clone();
        next.number += 1;
        // A host can return in the very view that expels it, and so adds its sets to the lineages.
        let (returns, others): (Vec<_>, Vec<_>) =
            changes.into_iter().partition(|change| matches!(change, Change::Return { .. }));
        others.into_iter().for_each(|change| next.apply(change));
        next.place_groups(self);
        (self.next_node..next.next_node).for_each(|joined| next.reach_across_racks(NodeId(joined)));
        for (id, group) in &mut next.groups {
            let Some(before) = self.groups.get(id) else { continue };
            if group.keepers != before.keepers {
                group.keepers_since = next.number;
                if before.keepers.iter().any(|keeper| !group.keepers.contains(keeper)) {
                    group.left_in = next.number;
                }
                if group.keepers.len() >= self.copies() {
                    group.full_since = next.number;
                }
                if before.keepers.len() >= self.copies() {
                    group.lineage.push(before.keepers_since, before.keepers.clone());
                }
                group.predecessors_since.retain(|keeper, _| group.keepers.contains(keeper));
                for newcomer in group.keepers.iter().filter(|k| !before.keepers.contains(k)) {
                    group.predecessors_since.entry(*newcomer).or_insert(before.full_since);
                }
            }
            if group.owner() != before.owner() {
                group.owner_since = next.number;
                next.barrier = next.number;
            }
        }
        returns.into_iter().for_each(|change| next.apply(change));
        next
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Join(profile) => {
                let member = Member { profile, draining: false, unlisted_group: self.new_group() };
                self.members.insert(NodeId(self.next_node), member);
                self.next_node += 1;
            }
            Change::Return { node, last_view } => {
                self.groups.values_mut().for_each(|g| g.lineage.note_absence(node, last_view));
            }
            Change::Expel(node) => {
                if self.members.remove(&node).is_some() {
                    self.groups.values_mut().for_each(|group| group.keepers.retain(|k| *k != node));
                    self.barrier = self.number;
                }
            }
            Change::Drain(node) => {
                self.members.entry(node).and_modify(|member| member.draining = true);
            }
            Change::Relieve(id) => {
                if let Some(staying) = self.groups.get(&id).and_then(|g| self.relieved_keepers(g)) {
                    self.groups.entry(id).and_modify(|group| group.keepers = staying);
                }
            }
            Change::ReplaceBackup(id, successor) => {
                if self.members.contains_key(&successor) {
                    self.groups.entry(id).and_modify(|group| group.replace_backup(successor));
                }
            }
            Change::Widen(creator) => {
                if let Some(backup) = self.untried_backup(creator) {
                    self.add_group(vec![creator, backup]);
                }
            }
            Change::Retire(id) => {
                self.groups.remove(&id);
            }
            Change::Spend(id, ticket) => {
                if self.can_record_spent(id, ticket) {
                    self.groups.entry(id).and_modify(|group| _ = group.spent.insert(ticket));
                }
            }
            Change::Settle(id) => {
                self.groups.entry(id).and_modify(Group::settle);
            }
        }
    }

    fn copies(&self) -> usize {
        if self.backups { 2 } else { 1 }
    }

    fn groups_kept_by(&self, node: NodeId) -> usize {
        self.groups.values().filter(|group| group.keepers.contains(&node)).count()
    }

    fn staying(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        nodes.iter().copied().filter(|node| !self.members[node].draining).collect()
    }

    fn racks_differ(&self, one: NodeId, other: NodeId) -> bool {
        let rack = |node| self.members.get(&node).and_then(|member| member.profile.rack.as_ref());
        rack(one).zip(rack(other)).is_some_and(|(one, other)| one != other)
    }

    fn add_group(&mut self, keepers: Vec<NodeId>) -> GroupId {
        let (id, creator, since) = (self.new_group(), keepers[0], self.number);
        self.groups.insert(
            id,
            Group {
                creator,
                keepers,
                owner_since: since,
                keepers_since: since,
                full_since: since,
                predecessors_since: BTreeMap::new(),
                lineage: Lineage::default(),
                left_in: 0,
                settled_since: 0,
                spent: BTreeSet::new(),
            },
        );
        id
    }

    fn new_group(&mut self) -> GroupId {
        self.next_group += 1;
        GroupId(self.next_group - 1)
    }

    fn place_groups(&mut self, before: &View) {
        let mut load: BTreeMap<NodeId, usize> = self.members.keys().map(|n| (*n, 0)).collect();
        let mut created: BTreeMap<NodeId, Vec<GroupId>> = BTreeMap::new();
        for (id, group) in &self.groups {
            group.keepers.iter().for_each(|keeper| *load.entry(*keeper).or_default() += 1);
            created.entry(group.creator).or_default().push(*id);
        }

        let staying = self.staying(&load.keys().copied().collect::<Vec<_>>());
        let choices = if self.backups { staying.len().saturating_sub(1) } else { 1 };
        for &creator in &staying {
            let own = created.entry(creator).or_default();
            while own.len() < choices.clamp(1, GROUPS_PER_NODE) {
                own.push(self.add_group(vec![creator]));
                *load.entry(creator).or_default() += 1;
            }
        }

        // Groups that had the same keepers get the same new ones. A nest that only two hosts know of
        // then reaches each newcomer whole.
        let mut chosen: BTreeMap<[BTreeSet<NodeId>; 2], NodeId> = BTreeMap::new();
        // The choice goes to a node that can still put, since it needs its backups to differ.
        let mut created = Vec::from_iter(created);
        created.sort_by_key(|(creator, _)| staying.binary_search(creator).is_err());
        for (_, siblings) in &created {
            for id in siblings {
                while let Some(mut keeper) = self.next_keeper(*id, siblings, &load) {
                    if let Some(old) = before.groups.get(id) {
                        let company = [old, &self.groups[id]];
                        let company = company.map(|group| group.keepers.iter().copied().collect());
                        keeper = *chosen.entry(company).or_insert(keeper);
                    }
                    *load.entry(keeper).or_default() += 1;
                    self.groups.entry(*id).and_modify(|group| group.keepers.push(keeper));
                }
            }
        }
        // Only when the last member has gone.
        self.groups.retain(|_, group| !group.keepers.is_empty());
    }

    /// Nodes that joined before any other rack did have their backups in their own. The neediest of
    /// them each get one more group, with this newcomer as its backup.
    fn reach_across_racks(&mut self, newcomer: NodeId) {
        let staying = self.staying(&self.members.keys().copied().collect::<Vec<_>>());
        if !self.backups || !staying.contains(&newcomer) {
            return;
        }
        let mut needy = Vec::new();
        for creator in staying.into_iter().filter(|node| self.racks_differ(*node, newcomer)) {
            let own = self.groups.values().filter(|g| g.creator == creator && self.spans_racks(g));
            let backups: Vec<_> = own.flat_map(Group::backups).collect();
            if backups.len() < GROUPS_PER_NODE && !backups.contains(&&newcomer) {
                needy.push((backups.len(), creator));
            }
        }
        needy.sort_unstable();
        for (_, creator) in needy.into_iter().take(GROUPS_PER_NODE) {
            self.add_group(vec![creator, newcomer]);
        }
    }

    /// The best node to add to a group that is short of keepers. A group that lost them all still
    /// gets an owner, which lists its holders in case a copy comes back.
    fn next_keeper(
        &self,
        id: GroupId,
        siblings: &[GroupId],
        load: &BTreeMap<NodeId, usize>,
    ) -> Option<NodeId> {
        let keepers = &self.groups[&id].keepers;
        let staying = self.staying(keepers);
        if staying.len() >= self.copies() {
            return None;
        }
        let shares_rack = |member: &Member| {
            let rack = &member.profile.rack;
            rack.is_some() && staying.iter().any(|k| self.members[k].profile.rack == *rack)
        };
        let keeps_sibling = |node| siblings.iter().any(|s| self.groups[s].keepers.contains(node));
        self.members
            .iter()
            .filter(|(node, member)| {
                !keepers.contains(node) && (!member.draining || keepers.is_empty())
            })
            .min_by_key(|(node, member)| {
                (member.draining, shares_rack(member), keeps_sibling(node), load[node])
            })
            .map(|(node, _)| *node)
    }
}
