//! The ids that a recovery skips.

use std::sync::Arc;

use moorings_protocol::{
    Change, ClusterId, Profile, Settings,
    table::{Entry, Loss, Table},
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

/// The node that made the first recovery dies before any other has its entries.
#[test]
fn a_second_recovery_gives_out_no_id_that_an_unheard_one_gave() {
    let fork = after(&Table::new(ClusterId(1), &Settings::default()), [1, 2].map(join));
    let [first, second] = [(3, 1), (4, 2)].map(|(store, skips)| {
        let mut table = fork.clone();
        table.apply(1, &Entry::Recovered { loss: Loss::MayBeHeard, skips });
        after(&table, [join(store)]).view.members.keys().copied().max()
    });
    assert_ne!(first, second, "two nodes have one id");
}
