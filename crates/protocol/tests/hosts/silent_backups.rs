//! A put goes round backups that are silent.

use super::*;

#[test]
fn a_put_whose_every_backup_is_silent_gets_another_long_before_they_are_expelled() {
    let mut hosts = Hosts::new(7);
    let view = hosts.all[0].node_mut().view().clone();
    let own = view.groups.values().filter(|group| group.owner == Some(node(0)));
    hosts.paused.extend(own.map(|group| index(group.keepers[1])));
    assert_eq!(hosts.paused.len(), 3);

    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(2));
    let events = &hosts.all[0].events;
    assert!(events.iter().any(|e| matches!(e, Event::Done { result: Ok(_), .. })), "{events:?}");
    let opened = hosts.view().groups.iter().filter(|(id, _)| !view.knows_group(**id));
    assert_eq!(Vec::from_iter(opened.map(|(_, group)| group.owner)), [Some(node(0))]);
}

#[test]
fn a_put_with_three_copies_goes_round_a_silent_host_only_if_there_is_a_fourth() {
    for (count, silent) in [(3, 2), (4, 1), (4, 2), (4, 3)] {
        let mut hosts = Hosts::with(count, &Settings { copies: 3, ..Settings::default() });
        assert!(hosts.view().groups.values().all(|group| group.keepers.len() == 3));
        hosts.paused.insert(silent);
        hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
        hosts.run(seconds(4));
        if count == 3 {
            assert_eq!(hosts.take_result(0), None);
            hosts.paused.clear();
            hosts.run(seconds(1));
        }
        let Some(Ok(Outcome::Handle(handle))) = hosts.take_result(0) else { panic!("not saved") };
        assert_eq!((0..count).filter(|index| hosts.has_copy(*index, handle.value)).count(), 3);
    }
}

#[test]
fn a_put_asks_for_no_group_while_its_backups_answer_and_have_only_been_slow_for_a_moment() {
    let mut hosts = Hosts::new(7);
    let before = hosts.view().number;
    hosts.are_pulls_held = true;
    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(2));
    assert_eq!(hosts.view().number, before);
    hosts.run(seconds(1));
    assert!(hosts.view().number > before, "they may be unable to pull at all");
}

#[test]
fn with_no_leader_a_put_finds_the_one_host_that_answers_and_its_group_is_recorded_later() {
    for survivor in [4, 8, 11] {
        let mut hosts = Hosts::new(12);
        hosts.log.is_down = true;
        hosts.paused.extend((1..12).filter(|index| *index != survivor));
        hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
        hosts.run(seconds(2));
        let Some(Ok(Outcome::Handle(handle))) = hosts.take_result(0) else { panic!("not saved") };
        assert!(hosts.has_copy(survivor, handle.value));
        assert_eq!(hosts.view().group_of(handle.value), None);

        hosts.paused.clear();
        hosts.elect(seconds(1));
        hosts.run(seconds(2));
        assert_eq!(
            hosts.view().group_of(handle.value).unwrap().keepers[..],
            [node(0), node(survivor)]
        );
    }
}

#[test]
fn a_host_that_is_cut_off_from_everyone_opens_no_group() {
    let mut hosts = Hosts::new(7);
    let before = hosts.all[0].node_mut().view().clone();
    hosts.cut_from_log.insert(0);
    hosts.stalled.extend((1..7).map(|other| (other, 0)));
    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(10));
    assert_eq!(hosts.all[0].node_mut().view(), &before);
}

/// Bug 2902.
#[test]
fn an_owner_that_missed_a_drain_saves_nothing_on_the_drained_host() {
    let mut hosts = Hosts::new(5);
    let groups = || hosts.view().open_groups_of(node(0));
    let drained = (1..5).find(|it| groups().all(|(_, g)| g.keepers[1] != node(*it))).unwrap();
    hosts.cut_off(0);
    hosts.all[drained].host.order(Change::Drain(node(drained)));
    hosts.run(seconds(6));
    assert!(hosts.view().groups.values().all(|it| !it.keepers.contains(&node(drained))));

    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(1));
    hosts.stalled.retain(|&(from, to)| from != drained && to != drained);
    hosts.run(seconds(1));
    hosts.cut_from_log.clear();
    hosts.run_watching(seconds(2), |hosts| {
        assert!(!matches!(hosts.take_result(0), Some(Ok(_))), "saved on a drained host");
    });

    hosts.heal();
    hosts.run(seconds(6));
    let Some(Ok(Outcome::Handle(handle))) = hosts.take_result(0) else { panic!("not saved") };
    assert!((1..5).any(|it| it != drained && hosts.has_copy(it, handle.value)));
    assert!(hosts.view().groups.values().all(|it| !it.names(node(drained))));
}
