//! What a host asked for while it was being drained, and is done only after the drain was undone.

use super::*;

#[test]
fn a_late_retirement_wipes_no_group_that_has_taken_puts_again() {
    for is_drained_again in [false, true] {
        let mut hosts = Hosts::new(4);
        hosts.store.view = Some(hosts.view().after([Change::Drain(node(1))]).into());
        let view = hosts.store.view.clone().unwrap();
        // The member that gathers requests would hold these for as long as it is paused.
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

        hosts.store.view = Some(view.after([Change::Undrain(node(1))]).into());
        hosts.run(seconds(2));
        let handle = hosts.put(1);
        if is_drained_again {
            hosts.store.view = Some(hosts.view().after([Change::Drain(node(1))]).into());
        }
        hosts.store.view = Some(hosts.view().after(late).into());
        hosts.run(seconds(2));
        let group = hosts.view().group_of(handle.value).expect("the group was retired");
        assert!(group.keepers.iter().all(|keeper| hosts.has_copy(index(*keeper), handle.value)));
    }
}
