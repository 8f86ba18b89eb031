//! What a host asked for while it was being drained, and is done only after the drain was undone.

use super::*;

#[test]
fn a_late_retirement_wipes_no_group_that_has_taken_puts_again() {
    for is_drained_again in [false, true] {
        let mut hosts = Hosts::new(4);
        hosts.log.change([Change::Drain(node(1))]);
        let view = hosts.log.table.view.clone();
        // The leader would hold these for as long as it is paused.
        let retire = |(group, open): (_, &Group)| Change::Step {
            group,
            epoch: open.epoch,
            step: moorings_protocol::Step::Retire,
        };
        let late = Vec::from_iter(view.open_groups_of(node(1)).map(retire));
        let (settings, store) = Default::default();
        let mut owner = moorings_protocol::Node::new(node(1), &view, settings, store);
        owner.install(view.clone());
        let wanted = owner.wanted_changes(&Default::default());
        assert!(late.iter().all(|step| wanted.contains(step)));

        hosts.log.change([Change::Undrain(node(1))]);
        hosts.run(seconds(2));
        let handle = hosts.put(1);
        if is_drained_again {
            hosts.log.change([Change::Drain(node(1))]);
        }
        hosts.log.change(late);
        hosts.run(seconds(2));
        let group = hosts.view().group_of(handle.value).expect("the group was retired");
        assert!(group.keepers.iter().all(|keeper| hosts.has_copy(index(*keeper), handle.value)));
    }
}

#[test]
fn a_drain_that_lands_after_it_was_called_off_is_undone() {
    let mut hosts = Hosts::new(2);
    hosts.put(1);
    hosts.log.waiting = Some(Vec::new());
    hosts.all[1].host.order(Change::Drain(node(1)));
    hosts.run(seconds(1));
    hosts.all[1].host.withdraw(&Change::Drain(node(1)));
    hosts.all[1].host.order(Change::Undrain(node(1)));
    hosts.run(seconds(1));
    hosts.log.resume(hosts.now);
    assert!(!hosts.view().is_staying(node(1)));
    hosts.run(seconds(1));
    assert!(hosts.view().is_staying(node(1)));
}

#[test]
fn a_drain_is_not_carried_out_again_by_a_request_that_arrives_twice() {
    shows(Flaw::RepeatChanges, "it is drained again", |settings| {
        let mut hosts = Hosts::with(2, settings);
        hosts.put(1);
        for order in [Change::Drain, Change::Undrain] {
            hosts.all[1].host.order(order(node(1)));
            hosts.run(seconds(1));
        }
        for request in hosts.all[1].asked.clone() {
            hosts.run(STEP);
            hosts.log.ask(hosts.now, request);
            assert!(hosts.view().is_staying(node(1)), "it is drained again");
        }
    });
}
