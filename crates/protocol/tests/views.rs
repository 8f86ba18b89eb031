//! Where views put values.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use moorings_protocol::{
    CallId, Change, ClusterId, Group, Health, Node, NodeId, Profile, Settings, Step, Store, View,
};
use proptest::prelude::*;

fn profile(number: usize) -> Profile {
    let number = number as u64;
    Profile {
        address: format!("host{number}"),
        rack: None,
        token: number << 32,
        store: number,
        seat: 0,
        store_bytes: u64::MAX,
    }
}

fn node(id: NodeId, view: &View) -> Node {
    let mut node = Node::new(id, view, Settings::default(), Store::default());
    node.install(Arc::new(view.clone()));
    node
}

/// Each member in turn gets what it asks for, and each newcomer is filled at once.
fn repaired(mut view: View) -> View {
    loop {
        let number = view.number;
        for id in view.members.keys().copied().collect::<Vec<_>>() {
            let owned =
                view.groups.iter().filter(|(_, g)| g.owner == Some(id) && g.newcomer.is_some());
            let promotions = owned.map(|(id, group)| {
                let unfit = group.keepers.iter().copied().find(|k| !view.is_staying(*k));
                let in_the_rack =
                    group.followers().next().filter(|_| group.keepers.len() == view.copies);
                let replacing = unfit.or(in_the_rack);
                Change::Step { group: *id, epoch: group.epoch, step: Step::Promote { replacing } }
            });
            let mut changes = node(id, &view).wanted_changes(&Health::default());
            changes.extend(promotions);
            if !changes.is_empty() {
                view = view.after(changes);
            }
        }
        if view.number == number {
            return view;
        }
    }
}

fn backups_of(node: NodeId, view: &View) -> BTreeSet<NodeId> {
    view.open_groups_of(node).flat_map(|(_, group)| group.followers()).collect()
}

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
    let backs_up =
        |node: &NodeId| view.groups.values().filter(|g| g.followers().any(|f| f == *node)).count();
    view.members.keys().map(|node| (*node, backs_up(node))).collect()
}

fn shares_a_rack(view: &View, group: &Group) -> bool {
    let rack = |node: NodeId| &view.members[&node].profile.rack;
    group.followers().any(|backup| rack(backup) == rack(group.owner.unwrap()))
}

#[test]
fn each_node_can_choose_between_three_different_backups() {
    let view = cluster(60, 0);
    for node in view.members.keys() {
        assert_eq!(backups_of(*node, &view).len(), 3, "{node}");
    }
}

#[test]
fn it_still_can_when_any_node_leaves() {
    let departures = [5, 6, 8, 13].map(|nodes| cluster(nodes, 0)).map(|view| {
        let changes = view.members.keys().flat_map(|n| [Change::Expel(*n), Change::Drain(*n)]);
        changes.map(|change| repaired(view.after([change]))).collect::<Vec<_>>()
    });
    for view in departures.concat() {
        for node in view.members.keys().filter(|node| view.is_staying(**node)) {
            let backups = backups_of(*node, &view);
            assert!(backups.len() == 3 && !backups.contains(node), "{node} has {backups:?}");
            assert!(backups.iter().all(|backup| view.is_staying(*backup)));
        }
    }
}

#[test]
fn backups_go_back_to_another_rack_once_it_has_returned() {
    let away = [1, 3, 5, 7];
    let view = repaired(cluster(8, 2).after(away.map(|node| Change::Dead(NodeId(node)))));
    assert!(view.groups.values().all(|group| shares_a_rack(&view, group)));
    let view = repaired(view.after(away.map(|node| join(node as usize, 2))));
    assert!(!view.groups.values().any(|group| shares_a_rack(&view, group)));
}

/// A put opens such a group when the other rack is full, and its node may have only twelve.
#[test]
fn not_every_empty_group_moves_to_another_rack() {
    let mut view = cluster(3, 2);
    let in_one_rack = vec![NodeId(1), NodeId(3)];
    assert!(!view.spans_racks(&in_one_rack));
    let has_one =
        |view: &View| view.open_groups_of(NodeId(1)).any(|(_, group)| shares_a_rack(view, group));
    while view.open_groups_of(NodeId(1)).count() < 12 {
        view = repaired(view.after([Change::Open(in_one_rack.clone())]));
    }
    assert!(has_one(&view));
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
    let moved = before.groups.iter().filter(|(_, group)| group.owner == Some(lost));
    let heirs: BTreeSet<_> = moved.map(|(id, _)| after.groups[id].owner.unwrap()).collect();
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
    let mut backups = BTreeMap::new();
    for id in view.members.keys() {
        let mut node = node(*id, &view);
        let worker = node.add_worker();
        (0..30).for_each(|call| node.put(worker, CallId(call), 1000).unwrap());
        for group in node.described_values(&[]).map(|(value, _)| view.group_of(value).unwrap()) {
            assert!(!shares_a_rack(&view, group));
            *backups.entry(group.keepers[1]).or_insert(0) += 1;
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
        assert!(group.keepers.contains(&after.groups[id].owner.unwrap()));
    }
}

#[test]
fn a_drained_node_stays_a_keeper_until_it_is_replaced() {
    let (before, node) = (cluster(8, 0), NodeId(3));
    let draining = before.after([Change::Drain(node)]);
    assert_eq!(draining.groups, before.groups);
    assert!(repaired(draining).groups.values().all(|g| g.keepers.len() == 2 && !g.names(node)));
}

#[test]
fn no_group_has_a_keeper_twice_when_both_its_keepers_go_at_once() {
    for before in [4, 5, 8].map(|nodes| cluster(nodes, 0)) {
        for group in before.groups.values() {
            let (owner, backup) = (group.keepers[0], group.keepers[1]);
            for second in [Change::Expel(backup), Change::Drain(backup)] {
                let after = before.after([Change::Expel(owner), second]);
                for group in after.groups.values().chain(repaired(after.clone()).groups.values()) {
                    let distinct = BTreeSet::from_iter(&group.keepers).len();
                    assert!(distinct == 2 && distinct == group.keepers.len(), "{group:?}");
                }
            }
        }
    }
}

#[test]
fn a_drained_node_is_not_let_go_if_that_would_leave_one_copy() {
    let drained = repaired(cluster(2, 0).after([Change::Drain(NodeId(1))]));
    let keepers: Vec<_> = drained.groups.values().map(|group| &group.keepers[..]).collect();
    assert_eq!(keepers, [&[NodeId(2), NodeId(1)]]);
}

#[test]
fn a_group_is_down_while_its_keepers_are_absent_and_lost_once_they_are_dead() {
    let before = cluster(5, 0);
    for (id, group) in &before.groups {
        let [owner, backup] = [0, 1].map(|index| profile(group.keepers[index].0 as usize));
        let down =
            repaired(before.after(group.keepers.iter().map(|keeper| Change::Expel(*keeper))));
        assert!(down.is_down(*id) && down.groups[id].keepers == group.keepers);

        let successor = Change::Join(Profile { store: 99, ..owner });
        let restarted = down.after([Change::Dead(group.keepers[0]), successor]);
        assert!(restarted.is_down(*id) && restarted.groups[id].keepers[..] == group.keepers[1..]);
        let returned = restarted.after([Change::Join(backup.clone())]);
        assert_eq!(
            (returned.groups[id].owner, returned.barrier),
            (Some(NodeId(7)), returned.number)
        );

        let lost = restarted.after([Change::Dead(group.keepers[1])]).after([Change::Join(backup)]);
        assert!(lost.lost.contains(id) && !lost.groups.contains_key(id) && lost.absent.is_empty());
    }
}

#[test]
fn a_return_counts_the_same_in_the_view_that_expels_the_node_as_in_the_next() {
    let (view, back) = (cluster(4, 0), Change::Join(profile(1)));
    let keepers = |view: View| {
        view.groups.values().cloned().map(|g| (g.owner, g.keepers)).collect::<Vec<_>>()
    };
    let in_turn = view.after([Change::Expel(NodeId(1))]).after([back.clone()]);
    assert_eq!(keepers(view.after([back])), keepers(in_turn));
}

/// Turns two random numbers into a change that makes sense in this view.
fn change(view: &View, kind: u8, which: usize) -> Change {
    let node = view.members.keys().nth(which % view.members.len().max(1)).copied();
    let group = view.groups.iter().nth(which % view.groups.len().max(1));
    let step =
        |step| group.map(|(id, group)| Change::Step { group: *id, epoch: group.epoch, step });
    let change = match (kind, group.map(|(_, group)| group)) {
        (0 | 1, _) => node.map(Change::Expel),
        (2, _) => node.map(Change::Drain),
        (3, _) => node.map(Change::Dead),
        (4 | 5, Some(group)) if group.newcomer.is_some() => {
            let replacing = group.keepers.get(view.copies - 1).copied();
            step(Step::Promote { replacing })
        }
        (4..=6, Some(group)) => step(Step::Recruit(node.filter(|node| !group.names(*node)))),
        (7, _) => view.absent.values().next().cloned().map(Change::Join),
        _ => None,
    };
    change.unwrap_or(join(which, 3))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    /// `View::after` asserts what must hold of one view. This checks what must hold between two.
    #[test]
    fn any_history_keeps_the_rules_of_keepers(
        copies in 1..4usize,
        history in prop::collection::vec(prop::collection::vec((0..11u8, 0..1000usize), 1..3), 1..80),
    ) {
        let mut old = View::empty(ClusterId(1), &Settings { copies, ..Settings::default() });
        for draws in history {
            let changes: Vec<_> = draws.into_iter().map(|(kind, which)| change(&old, kind, which)).collect();
            let new = old.after(changes.clone());
            let has_death = changes.iter().any(|change| matches!(change, Change::Dead(_)));
            let promotes = changes.iter().any(|c| matches!(c, Change::Step { step: Step::Promote { .. }, .. }));
            let expels = old.members.keys().any(|node| !new.members.contains_key(node));
            prop_assert!(!expels || new.barrier == new.number);
            prop_assert!(new.members.keys().all(|node| !old.has_expelled(*node)));

            let stores = |view: &View, group: &Group| -> BTreeSet<u64> {
                let profile = |node| view.members.get(node).map_or_else(|| &view.absent[node], |m| &m.profile);
                group.keepers.iter().map(|keeper| profile(keeper).store).collect()
            };
            for (id, group) in &new.groups {
                prop_assert_eq!(stores(&new, group).len(), group.keepers.len());
                let Some(before) = old.groups.get(id) else {
                    prop_assert!(!old.knows_group(*id) && group.is_open);
                    prop_assert!(group.keepers.len() >= new.copies);
                    continue;
                };
                // Only a promotion adds a keeper, and only that or a death removes one.
                let (had, has) = (stores(&old, before), stores(&new, group));
                prop_assert!(promotes || has.is_subset(&had));
                prop_assert!(has_death || has.len() >= had.len());

                let cast = |view: &View, group: &Group| {
                    let present = group.named().map(|node| (node, view.members.contains_key(&node)));
                    (group.owner, group.newcomer, present.collect::<Vec<_>>())
                };
                prop_assert!(cast(&old, before) == cast(&new, group) || group.epoch == new.number);
                prop_assert_eq!(group.owner_since == new.number, group.owner != before.owner);
                prop_assert!(group.owner == before.owner || (new.barrier == new.number && !group.is_open));
            }
            let is_kept = |id| new.groups.contains_key(id) || new.lost.contains(id);
            prop_assert!(old.groups.keys().all(is_kept) && old.lost.is_subset(&new.lost));
            old = new;
        }
        let view = repaired(old);
        let wanted = view.members.keys().filter(|node| view.is_staying(**node)).count().min(copies);
        for group in view.groups.values().filter(|group| group.owner.is_some()) {
            prop_assert_eq!(group.keepers.iter().filter(|k| view.is_staying(**k)).count(), wanted);
        }
    }
}

#[test]
fn a_step_from_a_later_view_is_void_although_its_epoch_matches() {
    let view = cluster(4, 0);
    let (&group, Group { keepers, .. }) = view.groups.iter().next_back().unwrap();
    let death = Change::Dead(keepers[1]);
    for step in [Step::Promote { replacing: None }, Step::Recruit(Some(keepers[0])), Step::Retire] {
        let early = Change::Step { group, epoch: view.number + 1, step };
        assert_eq!(view.after([death.clone(), early]), view.after([death.clone()]));
    }
}

/// What the leader makes of the join of a process that has restarted.
fn succeed(view: &View, new: Profile) -> Vec<Change> {
    let old = view.known().filter(|(_, old)| old.address == new.address);
    old.map(|(node, _)| Change::Dead(node)).chain([Change::Join(new.clone())]).collect()
}

fn after_restarts_of_every_host(hosts: usize, rounds: usize) -> View {
    let restarted = |view: View, round: usize| {
        let new =
            |host| Profile { address: profile(host).address, ..profile(round * hosts + host) };
        let view = view.after((0..hosts).flat_map(|host| succeed(&view, new(host))));
        let members = Vec::from_iter(view.members.keys().copied());
        let pairs = members.iter().flat_map(|a| members.iter().map(|b| vec![*a, *b]));
        view.after(pairs.filter(|pair| pair[0] != pair[1]).map(Change::OpenAimed))
    };
    (0..rounds).fold(View::empty(ClusterId(1), &Settings::default()), restarted)
}

#[test]
fn restarting_every_host_adds_little_to_the_view() {
    const HOSTS: usize = 12;
    let view = after_restarts_of_every_host(HOSTS, 50);
    assert!(view.lost.len() > 49 * HOSTS * (HOSTS - 1));
    let bytes = postcard::to_stdvec(&view.lost).unwrap().len();
    assert!(bytes < 50 * 2 * HOSTS, "the lost groups take {bytes} bytes");
}

#[test]
fn a_group_in_use_is_not_called_lost_however_many_are_lost_around_it() {
    let join = |view: View, host, store| {
        view.after(succeed(&view, Profile { address: profile(host).address, ..profile(store) }))
    };
    let mut view = View::empty(ClusterId(1), &Settings { copies: 1, ..Settings::default() });
    for round in 1..200 {
        view = join(view, 0, round);
        if round % 50 == 3 {
            view = join(view, round, 1000 + round);
        }
        let unlisted = view.members.values().map(|member| &member.unlisted_group);
        assert!(view.groups.keys().chain(unlisted).all(|id| !view.lost.contains(id)));
    }
    let bytes = postcard::to_stdvec(&view.lost).unwrap().len();
    assert!(!view.lost.is_empty() && bytes < 160, "the lost groups take {bytes} bytes");
}

#[test]
fn restarting_every_host_again_and_again_adds_nothing_in_the_end() {
    let bytes =
        |rounds| postcard::to_stdvec(&after_restarts_of_every_host(3, rounds).lost).unwrap().len();
    assert!(bytes(200) < bytes(100) + 8, "the view keeps growing");
}
