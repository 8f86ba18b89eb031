//! When a process may give up a table whose last entries a recovery has lost.

use std::sync::Arc;

use moorings_protocol::{
    Change, ClusterId, NodeId, Profile, Settings, Step,
    table::{Entry, Table},
};

fn after(table: &Table, changes: impl IntoIterator<Item = Change>) -> Table {
    let mut next = table.clone();
    next.view = Arc::new(table.view.after(changes));
    next
}

#[test]
fn a_keeper_that_a_lost_view_dropped_waits_while_it_could_overrule_another() {
    let join = |store: u64| {
        let (address, store_bytes) = (format!("host{store}"), u64::MAX);
        Change::Join(Profile { address, rack: None, token: store, store, seat: store, store_bytes })
    };
    let fork = after(&Table::new(ClusterId(1), &Settings::default()), [1, 2].map(join));
    let drops = fork.view.groups.iter().map(|(id, group)| Change::Step {
        group: *id,
        epoch: group.epoch,
        step: Step::Drop(NodeId(1)),
    });
    let lost = after(&fork, drops);
    let mut recovered = fork.clone();
    recovered.apply(1, &Entry::Recovered { is_whole: false });
    assert!(lost.may_yield_to(&recovered, 2));
    assert!(!lost.may_yield_to(&recovered, 1));
    assert!(lost.may_yield_to(&after(&recovered, [Change::Dead(NodeId(2))]), 1));
}
