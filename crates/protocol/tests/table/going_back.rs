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

fn join(store: u64) -> Change {
    let (address, store_bytes) = (format!("host{store}"), u64::MAX);
    Change::Join(Profile { address, rack: None, token: store, store, seat: store, store_bytes })
}

#[test]
fn a_keeper_that_a_lost_view_dropped_waits_while_it_could_overrule_another() {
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

/// Bug 3876. The node that made the first recovery dies before any other has its entries.
#[test]
#[should_panic(expected = "two nodes have one id")]
fn a_second_recovery_gives_out_no_id_that_an_unheard_one_gave() {
    let fork = after(&Table::new(ClusterId(1), &Settings::default()), [1, 2].map(join));
    let [first, second] = [3, 4].map(|store| {
        let mut table = fork.clone();
        table.apply(1, &Entry::Recovered { is_whole: false });
        after(&table, [join(store)]).view.members.keys().copied().max()
    });
    assert_ne!(first, second, "two nodes have one id");
}
