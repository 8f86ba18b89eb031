//! Where views put values.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use moorings_model::profile;
use moorings_protocol::{CallId, Change, ClusterId, Group, Node, NodeId, Profile, Settings, View};
use proptest::prelude::*;

fn join(number: usize, racks: usize) -> Change {
    let rack = (racks > 0).then(|| format!("rack{}", number % racks));
    Change::Join(Profile { rack, ..profile(number) })
}

/// The nodes join one by one, as they do in a real cluster.
fn cluster(nodes: usize, racks: usize) -> View {
    let empty = View::empty(ClusterId(1), &Settings::default());
    (1..=nodes).fold(empty, |view, number| view.after([join(number, racks)]))
}

/// How many groups each member backs up.
fn backup_counts(view: &View) -> BTreeMap<NodeId, usize> {
    let backs_up = |node| view.groups.values().filter(|g| g.backups().contains(node)).count();
    view.members.keys().map(|node| (*node, backs_up(node))).collect()
}

fn shares_a_rack(view: &View, group: &Group) -> bool {
    let rack = |node: NodeId| &view.members[&node].profile.rack;
    group.backups().iter().any(|backup| rack(*backup) == rack(group.owner()))
}

#[test]
fn each_node_can_choose_between_three_different_backups() {
    let view = cluster(60, 0);
    for node in view.members.keys() {
        let own = view.groups.values().filter(|group| group.owner() == *node);
        let backups: BTreeSet<_> = own.flat_map(Group::backups).collect();
        assert_eq!(backups.len(), 3, "{node}");
    }
}

#[test]
fn it_still_can_when_any_node_leaves() {
    let departures = [5, 6, 8, 13].map(|nodes| cluster(nodes, 0)).map(|view| {
        let changes = view.members.keys().flat_map(|n| [Change::Expel(*n), Change::Drain(*n)]);
        changes.map(|change| view.after([change])).collect::<Vec<_>>()
    });
    for view in departures.concat() {
        let is_staying = |node: &&NodeId| !view.members[node].draining;
        for node in view.members.keys().filter(is_staying) {
            let own = view.groups.values().filter(|group| group.creator == *node);
            let backups: BTreeSet<_> = own.flat_map(Group::backups).filter(is_staying).collect();
            assert!(backups.len() == 3 && !backups.contains(node), "{node} has {backups:?}");
        }
    }
}

#[test]
fn backups_are_spread_evenly_when_nodes_join_one_by_one() {
    for racks in [0, 4] {
        let counts = backup_counts(&cluster(60, racks));
        // The sixth to join needs three backups, and finds only two nodes with fewer than four.
        let most = |node: &NodeId| if node.0 <= 4 { 5 } else { 3 };
        assert!(counts.iter().all(|(node, count)| *count <= most(node)), "{counts:?}");
        assert!(counts.values().filter(|count| **count > 4).count() <= 2, "{counts:?}");
        // The mean is three. Only the newest have had no later node to choose them.
        assert!(counts.values().filter(|count| **count < 2).count() <= 4, "{counts:?}");
    }
}

#[test]
fn a_lost_nodes_groups_are_shared_among_several_owners() {
    let (before, lost) = (cluster(60, 0), NodeId(30));
    let after = before.after([Change::Expel(lost)]);
    let moved = before.groups.iter().filter(|(_, group)| group.owner() == lost);
    let heirs: BTreeSet<_> = moved.map(|(id, _)| after.groups[id].owner()).collect();
    assert_eq!(heirs.len(), 3);
}

#[test]
fn backups_are_in_another_rack_when_racks_take_turns_to_join() {
    let view = cluster(60, 4);
    assert_eq!(view.groups.values().filter(|group| shares_a_rack(&view, group)).count(), 0);
}

#[test]
fn puts_go_to_another_rack_when_one_rack_joins_before_the_other() {
    let mut view = View::empty(ClusterId(1), &Settings::default());
    for number in 0..20 {
        let rack = Some(format!("rack{}", number / 10));
        view = view.after([Change::Join(Profile { rack, ..profile(number) })]);
    }
    // The first rack keeps its old groups, but no put uses them while a better one is working.
    let view = Arc::new(view);
    let mut backups = BTreeMap::new();
    for id in view.members.keys() {
        let mut node = Node::new(*id, &view, Settings::default(), Vec::new());
        node.install(view.clone());
        let worker = node.add_worker();
        (0..30).for_each(|call| node.put(worker, CallId(call), 1000, Vec::new()).unwrap());
        for group in node.owned_values().map(|value| view.group_of(value).unwrap()) {
            assert!(!shares_a_rack(&view, group));
            *backups.entry(group.backups()[0]).or_insert(0) += 1;
        }
    }
    assert!(backups.values().all(|puts| *puts <= 2 * 30), "{backups:?}");
}

#[test]
fn losing_a_whole_rack_leaves_every_group_one_of_its_keepers() {
    let before = cluster(60, 4);
    let rack = before.members.iter().filter(|m| m.1.profile.rack.as_deref() == Some("rack0"));
    let after = before.after(rack.map(|(node, _)| Change::Expel(*node)));
    for (id, group) in &before.groups {
        assert!(group.keepers.contains(&after.groups[id].owner()));
    }
}

#[test]
fn a_drained_node_stays_a_keeper_until_it_is_relieved() {
    let (before, node) = (cluster(8, 0), NodeId(3));
    let draining = before.after([Change::Drain(node)]);
    let kept = before.groups.iter().filter(|(_, group)| group.keepers.contains(&node));
    let kept: Vec<_> = kept.map(|(id, _)| *id).collect();
    for id in &kept {
        let keepers = &draining.groups[id].keepers;
        assert_eq!((keepers.len(), &keepers[..2]), (3, &before.groups[id].keepers[..]));
    }
    let drained = draining.after(kept.into_iter().map(Change::Relieve));
    assert!(drained.groups.values().all(|g| g.keepers.len() == 2 && !g.keepers.contains(&node)));
}

#[test]
fn no_group_has_a_keeper_twice_when_both_its_keepers_go_at_once() {
    for before in [4, 5, 8].map(|nodes| cluster(nodes, 0)) {
        for group in before.groups.values() {
            let (owner, backup) = (group.keepers[0], group.keepers[1]);
            for second in [Change::Expel(backup), Change::Drain(backup)] {
                for group in before.after([Change::Expel(owner), second]).groups.values() {
                    let distinct = BTreeSet::from_iter(&group.keepers).len();
                    assert!(distinct >= 2 && distinct == group.keepers.len(), "{group:?}");
                }
            }
        }
    }
}

#[test]
fn a_node_is_not_relieved_if_that_would_leave_one_copy() {
    let draining = cluster(2, 0).after([Change::Drain(NodeId(1))]);
    let after = draining.after(draining.groups.keys().map(|id| Change::Relieve(*id)));
    assert_eq!(after.groups, draining.groups);
}

/// Turns two random numbers into a change that makes sense in this view.
fn change(view: &View, kind: u8, which: usize) -> Change {
    let node = view.members.keys().nth(which % view.members.len().max(1));
    let group = view.groups.keys().nth(which % view.groups.len().max(1));
    match (kind, node, group) {
        (0 | 1, Some(node), _) => Change::Expel(*node),
        (2, Some(node), _) => Change::Drain(*node),
        (3 | 4, _, Some(group)) => Change::Relieve(*group),
        _ => join(which, 3),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn any_history_keeps_the_rules_of_placement(
        backups: bool,
        history in prop::collection::vec(prop::collection::vec((0..9u8, 0..1000usize), 1..3), 1..40),
    ) {
        let mut old = View::empty(ClusterId(1), &Settings { backups, ..Settings::default() });
        for changes in history {
            let new = old.after(changes.into_iter().map(|(kind, which)| change(&old, kind, which)));
            let is_staying = |node: &&NodeId| !new.members[node].draining;
            let wanted = new.members.keys().filter(is_staying).count().min(1 + usize::from(backups));
            let expels = old.members.keys().any(|node| !new.members.contains_key(node));
            prop_assert!(!expels || new.barrier == new.number);
            prop_assert!(new.members.keys().all(|node| !old.has_expelled(*node)));

            for (id, group) in &new.groups {
                let distinct: BTreeSet<_> = group.keepers.iter().collect();
                prop_assert_eq!(distinct.len(), group.keepers.len());
                prop_assert!(distinct.iter().all(|keeper| new.members.contains_key(keeper)));
                prop_assert_eq!(group.keepers.iter().filter(is_staying).count(), wanted);
                let Some(before) = old.groups.get(id) else {
                    prop_assert!(!old.knows_group(*id) && group.owner() == group.creator);
                    continue;
                };
                // Copies never move without cause, and a newcomer never goes ahead of an old keeper.
                let remaining = before.keepers.iter().filter(|k| group.keepers.contains(k));
                prop_assert!(group.keepers.starts_with(&remaining.copied().collect::<Vec<_>>()));
                let mut left = before.keepers.iter().filter(|k| !group.keepers.contains(k));
                prop_assert!(left.all(|k| new.members.get(k).is_none_or(|member| member.draining)));

                prop_assert_eq!(group.keepers_since == new.number, group.keepers != before.keepers);
                prop_assert_eq!(group.owner_since == new.number, group.owner() != before.owner());
                prop_assert!(group.owner() == before.owner() || new.barrier == new.number);
            }
            // Groups that had the same keepers, and kept the same of them, have the same again.
            let mut fates = BTreeMap::new();
            for (id, before) in old.groups.iter().filter(|(id, _)| new.groups.contains_key(id)) {
                let [had, has] = [before, &new.groups[id]].map(|g| BTreeSet::from_iter(&g.keepers));
                let kept = &had & &has;
                prop_assert_eq!(&*fates.entry((had, kept)).or_insert(has.clone()), &has);
            }
            prop_assert!(new.members.is_empty() || old.groups.keys().all(|id| new.groups.contains_key(id)));
            old = new;
        }
    }
}

#[test]
fn a_return_counts_the_same_in_the_view_that_expels_the_node_as_in_the_next() {
    let empty = View::empty(ClusterId(1), &Settings::default());
    let view = empty.after((1..=4).map(|n| Change::Join(profile(n))));
    let (expel, back) =
        (Change::Expel(NodeId(1)), Change::Return { node: NodeId(1), last_view: 0 });
    let (at_once, expelled) = (view.after([expel.clone(), back.clone()]), view.after([expel]));
    assert_ne!(at_once.groups, expelled.groups);
    assert_eq!(at_once.groups, expelled.after([back]).groups);
}
