//! The table's part of a recovery, and joins that most members miss.

use moorings_protocol::{
    GroupId,
    table::{Entry, Join},
};

use super::*;

#[test]
fn silences_restart_so_that_a_lease_from_a_lost_beat_runs_out_first() {
    let mut hosts = Hosts::new(3);
    hosts.cut_off(1);
    hosts.run(seconds(25));
    hosts.log.append(Entry::Recovered { is_whole: false });
    hosts.elect(Duration::ZERO);
    hosts.run(seconds(30));
    assert_eq!(hosts.members(), [1, 2, 3]);
    hosts.run(seconds(3));
    assert_eq!(hosts.members(), [1, 3]);
}

#[test]
fn only_a_recovery_that_may_have_lost_entries_skips_ids_and_leaves_the_table_in_doubt() {
    for is_whole in [true, false] {
        let mut hosts = Hosts::new(3);
        let value = hosts.put(0);
        let ticket = hosts.leave_in_ticket(0, &[value]);
        let unseen = hosts.view().after([Change::Join(profile(9))]);
        let unseen_view = unseen.number;
        let unseen: GroupId = *unseen.groups.keys().next_back().unwrap();
        hosts.log.append(Entry::Recovered { is_whole });
        hosts.elect(Duration::ZERO);
        assert_eq!(hosts.view().lost.contains(&unseen), !is_whole);
        assert_eq!(hosts.log.table.is_in_doubt, !is_whole);
        assert_eq!(hosts.log.table.has_lost_view(unseen_view), !is_whole);
        let new = hosts.start(profile(3));
        hosts.run(seconds(2));
        assert_eq!(hosts.all[new].id(), Some(NodeId(if is_whole { 4 } else { 4 + 65_536 })));
        assert_eq!(hosts.load_within(seconds(1), 2, ticket), Some(Ok(Outcome::Nothing)));
    }
}

/// Bugs 3641 and 3931.
#[test]
fn a_place_from_a_lost_view_counts_only_once_the_keepers_have_died_without_serving() {
    let recover = |hosts: &mut Hosts| {
        hosts.log.append(Entry::Recovered { is_whole: false });
        hosts.elect(Duration::ZERO);
        hosts.run(seconds(1));
    };
    for case in 0..32 {
        let [has_served, recovers_again, is_expelled, was_lost, returns] =
            [1, 2, 4, 8, 16].map(|it| case & it != 0);
        let mut hosts = Hosts::new(5);
        let value = hosts.put(0);
        hosts.leave_in_ticket(0, &[value]);
        let keepers = Vec::from_iter(hosts.group(value).keepers.iter().map(|it| index(*it)));
        let kept = [(value.value.group(), hosts.view().number + u64::from(was_lost))].into();
        hosts.paused.extend(&keepers[usize::from(has_served)..]);
        recover(&mut hosts);
        hosts.paused.extend(&keepers);
        if recovers_again {
            recover(&mut hosts);
        }
        if is_expelled {
            hosts.log.change(keepers.iter().map(|it| Change::Expel(node(*it))));
        }
        let join = Join {
            profile: profile(9),
            predecessors: Vec::new(),
            departures: hosts.view().departures(),
            is_draining: false,
            has_reached_members: true,
            kept,
            discarded: Default::default(),
        };
        hosts.log.ask(hosts.now, Request::Join(join));
        hosts.run(STEP * 2);
        assert_eq!(hosts.members().len(), if is_expelled { 4 } else { 6 });
        let heir = *hosts.view().members.keys().next_back().unwrap();
        let is_reserve = was_lost && !has_served;
        assert_eq!(hosts.group(value).has_in_reserve(heir), is_reserve, "{case}");
        assert!(!hosts.group(value).names(heir), "{case}");
        if returns {
            hosts.paused.retain(|it| *it != keepers[0]);
            hosts.run(seconds(8));
            assert_eq!(hosts.group(value).reserves, [], "{case}");
            continue;
        }
        hosts.log.change(hosts.group(value).named().map(Change::Dead).collect::<Vec<_>>());
        assert_eq!(hosts.view().owner_of(value.value), is_reserve.then_some(heir), "{case}");
        assert_eq!(hosts.view().lost.contains(&value.value.group()), !is_reserve, "{case}");
    }
}

/// Bug 4171.
#[test]
fn a_keeper_that_has_discarded_a_group_leaves_it_to_a_reserve() {
    for case in 0..8 {
        let [has_discarded, has_reserve, join_together] = [1, 2, 4].map(|it| case & it != 0);
        let mut hosts = Hosts::new(5);
        let value = hosts.put(0);
        hosts.leave_in_ticket(0, &[value]);
        let (id, keepers) = (value.value.group(), hosts.group(value).keepers.clone());
        let backup = hosts.view().members[&keepers[1]].profile.clone();
        let kept = Vec::from_iter(has_reserve.then_some((id, hosts.view().number + 1)));
        hosts.paused.extend(keepers.iter().map(|it| index(*it)));
        hosts.log.append(Entry::Recovered { is_whole: false });
        hosts.elect(Duration::ZERO);
        hosts.run(seconds(1));
        hosts.log.change(vec![Change::Dead(keepers[0]), Change::Expel(keepers[1])]);
        let departures = hosts.view().departures();
        let join = |profile| Join {
            profile,
            predecessors: Vec::new(),
            departures,
            is_draining: false,
            has_reached_members: true,
            kept: Default::default(),
            discarded: Default::default(),
        };
        let heir = Join { kept: kept.into_iter().collect(), ..join(profile(9)) };
        hosts.log.ask(hosts.now, Request::Join(heir));
        if !join_together {
            hosts.run(STEP * 2);
        }
        let discarded = has_discarded.then_some(id).into_iter().collect();
        hosts.log.ask(hosts.now, Request::Join(Join { discarded, ..join(backup.clone()) }));
        hosts.run(STEP * 2);
        let (group, forfeits) = (hosts.group(value).clone(), has_discarded && has_reserve);
        let owner = hosts.view().members[&group.owner.unwrap()].profile.store;
        assert_eq!(owner, if forfeits { profile(9).store } else { backup.store }, "{case}");
        assert_eq!((group.keepers.len(), group.has_gaps), (1, forfeits), "{case}");
    }
}

/// Bug 1150. They are expelled, and join again while they are cut off from the rest, which lack the log.
#[test]
fn keepers_that_join_unheard_keep_what_they_had_and_what_they_have_saved_since() {
    for keepers in [&[2][..], &[2, 3]] {
        let mut hosts = Hosts::with(5, &Settings { copies: 1, ..Settings::default() });
        let value = hosts.put(2);
        let old = hosts.leave_in_ticket(2, &[value]);
        let rest = Vec::from_iter((0..5).filter(|host| !keepers.contains(host)));
        for &keeper in keepers {
            rest.iter().for_each(|member| hosts.cut(keeper, *member));
            hosts.all[0].host.order(Change::Expel(node(keeper)));
        }
        hosts.pause_for(keepers.iter().copied(), seconds(2));
        hosts.cut_from_log.extend(rest);
        hosts.run(seconds(10));

        let maker = hosts.all[2].node_mut().add_worker();
        hosts.all[2].node_mut().put(maker, CallId(0), 1000).unwrap();
        hosts.run(seconds(1));
        let Some(Ok(Outcome::Handle(value))) = hosts.take_result(2) else { panic!("no put") };
        let new = hosts.leave_in_ticket_as(2, maker, &[value]);
        hosts.elect(seconds(5));
        hosts.heal();
        hosts.run(seconds(3));
        assert_eq!(hosts.members().len(), 5);
        for ticket in [old, new] {
            assert!(hosts.has_copy(2, ticket.handles[0].value));
            assert_eq!(hosts.load_within(seconds(2), 0, ticket), Some(Ok(Outcome::Nothing)));
        }
    }
}
