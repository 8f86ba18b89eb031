//! Which members should keep a group. Any choice is safe, and a good one spreads load and risk.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use crate::{Group, IdMap, NodeId, View, context::Context};

type Keepers = SmallVec<[NodeId; 4]>;

/// How many groups a node has to choose between for a put.
pub(crate) const GROUPS_PER_NODE: usize = 3;

/// A node whose backups all let it down can ask for more, until this many answer.
pub(crate) const MOST_GROUPS_PER_NODE: usize = 12;

/// Makes a series of choices in one view, each of which counts as load for the next.
pub(crate) struct Placement<'a> {
    view: &'a View,
    /// How many groups name each member that may be chosen.
    load: IdMap<NodeId, usize>,
    /// The keepers of each member's open groups. Aimed groups count in neither.
    open: BTreeMap<NodeId, Vec<Keepers>>,
    slow: BTreeSet<NodeId>,
    laden: BTreeSet<NodeId>,
    /// The higher, the less likely a member is to have room for the group in hand.
    pub misfits: BTreeMap<NodeId, usize>,
    crowd: Option<Crowd>,
    /// A new group that is all in one rack could take no put.
    needs_another_rack: bool,
}

/// Beyond a mesh, hundreds of owners choose in one view, and would all find the same member least loaded.
struct Crowd {
    /// Loads up to this count as equal.
    fair_load: usize,
    /// The chooser's fellow keepers, which it has connections to, and probes.
    fellows: BTreeSet<NodeId>,
}

impl<'a> Placement<'a> {
    /// For a member's choices about its own groups.
    pub fn of_member(cx: &'a Context, avoided: &BTreeSet<NodeId>) -> Self {
        let (view, me) = (cx.view(), cx.me());
        let placement = Self::new(view, avoided, |owner| *owner == me);
        let crowd = (!cx.settings().is_mesh(view)).then(|| Crowd {
            fair_load: placement.load.values().sum::<usize>() * 3 / 2 / placement.load.len().max(1),
            fellows: view
                .groups
                .values()
                .filter(|it| it.names(me))
                .flat_map(Group::named)
                .collect(),
        });
        let laden = view.members.keys().copied().filter(|node| cx.is_laden(*node)).collect();
        Self { crowd, laden, needs_another_rack: cx.needs_another_rack(), ..placement }
    }

    fn new(
        view: &'a View,
        avoided: &BTreeSet<NodeId>,
        chooses_for: impl Fn(&NodeId) -> bool,
    ) -> Self {
        let members = view.members.keys().copied();
        let eligible = members.filter(|node| view.is_staying(*node) && !avoided.contains(node));
        let mut load: IdMap<NodeId, usize> = eligible.map(|node| (node, 0)).collect();
        let mut open: BTreeMap<NodeId, Vec<Keepers>> = BTreeMap::new();
        for group in view.groups.values().filter(|group| group.aim.is_none()) {
            group.named().for_each(|node| load.get_mut(&node).into_iter().for_each(|it| *it += 1));
            if let Some(owner) = group.owner.filter(|owner| group.is_open && chooses_for(owner)) {
                open.entry(owner).or_default().push(group.keepers.clone());
            }
        }
        Self {
            view,
            load,
            open,
            slow: BTreeSet::new(),
            laden: BTreeSet::new(),
            misfits: BTreeMap::new(),
            crowd: None,
            needs_another_rack: false,
        }
    }

    /// These become newcomers only if all others are slow too. A copy in another rack can be made later,
    /// while a sound host has one.
    pub fn with_slow(self, slow: &BTreeSet<NodeId>) -> Self {
        Self { slow: slow.clone(), ..self }
    }

    /// What is against a member as a newcomer to these keepers, the worst first.
    pub fn faults(&self, node: NodeId, keepers: &[NodeId]) -> [bool; 2] {
        [self.slow.contains(&node), self.shares_rack(node, keepers)]
    }

    /// Chooses a member to join these keepers of one of the owner's groups.
    pub fn newcomer(
        &mut self,
        owner: NodeId,
        keepers: &[NodeId],
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let chosen = (self.load.keys().copied())
            .filter(|node| !keepers.contains(node) && is_allowed(*node))
            .min_by_key(|&node| {
                (
                    self.faults(node, keepers),
                    self.fullness(node),
                    self.uses(owner, node),
                    self.burden(owner, node),
                )
            })?;
        self.note_choice(chosen);
        Some(chosen)
    }

    /// The same for an aimed group. Dozens of owners choose at once, and would all find the same member
    /// least loaded, so each pair of owner and consumer has an order of its own.
    pub fn aimed_newcomer(
        &self,
        pair: (NodeId, NodeId),
        keepers: &[NodeId],
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        (self.load.keys().copied())
            .filter(|node| !keepers.contains(node) && is_allowed(*node))
            .min_by_key(|&node| {
                (self.faults(node, keepers), self.fullness(node), scramble(pair, node))
            })
    }

    /// Chooses the keepers of one more group for the owner, unless it has `most` already, or every
    /// choice would repeat one that it has.
    pub fn group(&mut self, owner: NodeId, most: usize) -> Option<Vec<NodeId>> {
        let is_wanted = self.load.contains_key(&owner) && self.open_groups(owner).len() < most;
        let keepers = is_wanted.then(|| self.fill(vec![owner]))?;
        // One with too few keepers saves nothing, so it is no substitute.
        let repeats = |open: &Keepers| {
            open.len() == keepers.len() && keepers.iter().all(|keeper| open.contains(keeper))
        };
        let is_useful = keepers.len() >= self.view.copies
            && !self.lacks_a_rack(&keepers)
            && !self.open_groups(owner).iter().any(repeats);
        is_useful.then(|| self.note_group(keepers))
    }

    /// Chooses the keepers of a group that has no backup which is known to be laden.
    pub fn roomy_group(&mut self, owner: NodeId) -> Option<Vec<NodeId>> {
        let (mut keepers, laden) = (vec![owner], self.laden.clone());
        while keepers.len() < self.view.copies {
            keepers.push(self.newcomer(owner, &keepers, |node| !laden.contains(&node))?);
        }
        Some(keepers)
    }

    /// Chooses the keepers of a group for the owner's puts that are aimed at this consumer.
    pub fn aimed_group(&self, owner: NodeId, consumer: NodeId) -> Option<Vec<NodeId>> {
        let are_eligible = self.load.contains_key(&owner) && self.load.contains_key(&consumer);
        let mut keepers = are_eligible.then(|| vec![owner, consumer])?;
        while keepers.len() < self.view.copies
            && let Some(next) = self.aimed_newcomer((owner, consumer), &keepers, |_| true)
        {
            keepers.push(next);
        }
        (keepers.len() >= self.view.copies).then_some(keepers)
    }

    /// Backups that the owner does not use yet come first, since they are what a put goes round to.
    fn fill(&self, mut keepers: Vec<NodeId>) -> Vec<NodeId> {
        while keepers.len() < self.view.copies
            && let Some(next) = (self.load.keys().copied().filter(|node| !keepers.contains(node)))
                .min_by_key(|&n| {
                    (
                        self.lacks_a_rack(&keepers) && self.shares_rack(n, &keepers),
                        self.uses(keepers[0], n),
                        self.shares_rack(n, &keepers),
                        self.burden(keepers[0], n),
                    )
                })
        {
            keepers.push(next);
        }
        keepers
    }

    fn lacks_a_rack(&self, keepers: &[NodeId]) -> bool {
        self.needs_another_rack && self.view.are_in_one_rack(keepers)
    }

    fn fullness(&self, node: NodeId) -> (usize, bool) {
        (self.misfits.get(&node).copied().unwrap_or(0), self.laden.contains(&node))
    }

    fn burden(&self, owner: NodeId, node: NodeId) -> (usize, bool, u32) {
        let load = self.load[&node];
        let Some(Crowd { fair_load, fellows }) = &self.crowd else { return (load, false, 0) };
        (load.max(*fair_load), !fellows.contains(&node), scramble((owner, owner), node))
    }

    fn note_choice(&mut self, node: NodeId) {
        self.load.get_mut(&node).into_iter().for_each(|load| *load += 1);
    }

    fn note_group(&mut self, keepers: Vec<NodeId>) -> Vec<NodeId> {
        keepers.iter().for_each(|node| self.note_choice(*node));
        self.open.entry(keepers[0]).or_default().push(keepers[..].into());
        keepers
    }

    fn open_groups(&self, owner: NodeId) -> &[Keepers] {
        self.open.get(&owner).map_or(&[], Vec::as_slice)
    }

    fn uses(&self, owner: NodeId, node: NodeId) -> usize {
        self.open_groups(owner).iter().filter(|keepers| keepers.contains(&node)).count()
    }

    fn shares_rack(&self, node: NodeId, keepers: &[NodeId]) -> bool {
        let rack = |node| self.view.members.get(node).and_then(|m| m.profile.rack.as_ref());
        rack(&node).is_some_and(|own| keepers.iter().any(|keeper| rack(keeper) == Some(own)))
    }
}

pub(crate) fn scramble((owner, consumer): (NodeId, NodeId), node: NodeId) -> u32 {
    // A checksum is linear, so alone it would give many pairs the same order.
    let sum = crc32fast::hash([owner, consumer, node].map(|n| n.0.to_le_bytes()).as_flattened());
    sum.wrapping_mul(0x9e37_79b9)
}

/// The keepers of the groups to open when a node joins, so that nobody's first put has to wait.
pub(crate) fn groups_for_a_join(view: &View, joiner: NodeId) -> Vec<Vec<NodeId>> {
    let mut placement = Placement::new(view, &BTreeSet::new(), |_| true);
    let mut groups = Vec::new();
    for &owner in view.members.keys() {
        groups.extend(std::iter::from_fn(|| placement.group(owner, GROUPS_PER_NODE)));
    }

    // Nodes that joined before any other rack did have their backups in their own. The neediest of
    // them each get one more group, with the joiner in it.
    let spanning =
        |owner| placement.open_groups(owner).iter().filter(|k| view.spans_racks(k)).count();
    let mut needy: Vec<(usize, NodeId)> = (placement.load.keys())
        .filter(|&&owner| view.racks_differ(owner, joiner) && placement.uses(owner, joiner) == 0)
        .map(|&owner| (spanning(owner), owner))
        .filter(|(spanning, _)| view.copies > 1 && *spanning < GROUPS_PER_NODE)
        .collect();
    needy.sort_unstable();
    for (_, owner) in needy.into_iter().take(GROUPS_PER_NODE) {
        let keepers = placement.fill(vec![owner, joiner]);
        groups.extend((keepers.len() >= view.copies).then(|| placement.note_group(keepers)));
    }
    groups
}
