//! The table's part of a recovery, and joins that most members miss.

use moorings_protocol::{
    GroupId,
    table::{Entry, Loss},
};

use super::*;

#[test]
fn silences_restart_so_that_a_lease_from_a_lost_beat_runs_out_first() {
    let mut hosts = Hosts::new(3);
    hosts.cut_off(1);
    hosts.run(seconds(25));
    hosts.log.append(Entry::Recovered { loss: Loss::MayBeHeard, skips: 1 });
    hosts.elect(Duration::ZERO);
    hosts.run(seconds(30));
    assert_eq!(hosts.members(), [1, 2, 3]);
    hosts.run(seconds(3));
    assert_eq!(hosts.members(), [1, 3]);
}

#[test]
fn only_a_recovery_that_may_have_lost_entries_skips_ids_and_only_heard_ones_leave_doubt() {
    for loss in [Loss::Nothing, Loss::Unheard, Loss::MayBeHeard] {
        let is_whole = loss == Loss::Nothing;
        let mut hosts = Hosts::new(3);
        let value = hosts.put(0);
        let ticket = hosts.leave_in_ticket(0, &[value]);
        let unseen = hosts.view().after([Change::Join(profile(9))]);
        let unseen_view = unseen.number;
        let unseen: GroupId = *unseen.groups.keys().next_back().unwrap();
        hosts.log.append(Entry::Recovered { loss, skips: 1 });
        hosts.elect(Duration::ZERO);
        assert_eq!(hosts.view().lost.contains(&unseen), !is_whole);
        assert_eq!(hosts.log.table.is_in_doubt, loss == Loss::MayBeHeard);
        assert_eq!(hosts.log.table.has_lost_view(unseen_view), !is_whole);
        let new = hosts.start(profile(3));
        hosts.run(seconds(2));
        assert_eq!(hosts.all[new].id(), Some(NodeId(if is_whole { 4 } else { 4 + 65_536 })));
        assert_eq!(hosts.load_within(seconds(1), 2, ticket), Some(Ok(Outcome::Nothing)));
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
