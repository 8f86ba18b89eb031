//! However long an operation is, and however many come at once, nothing that the log sends is long.

use std::collections::BTreeMap;

use moorings_protocol::{
    Change, ClusterId, NodeId, Profile, Settings, Time,
    table::{Difference, Entry, Op, OpId, OpResult, Proposer, Sequencer, Table, ToLog, published},
};

const LONGEST_MESSAGE: usize = 300 << 10;
const LONGEST_ROUND: usize = 2 << 20;

struct Log {
    table: Table,
    sequencer: Sequencer,
    proposers: BTreeMap<NodeId, Proposer>,
    results: Vec<(NodeId, OpId, OpResult)>,
}

impl Log {
    fn of(members: u64) -> Self {
        let settings = Settings::default();
        let mut table = Table::new(ClusterId(1), &settings);
        let join = |store: u64| {
            let address = format!("m{store}:7400");
            let (token, seat, store_bytes) = (store, store, u64::MAX);
            Change::Join(Profile { address, rack: None, token, store, seat, store_bytes })
        };
        change_view(&mut table, (1..=members).map(join));
        let proposers = table.view.members.keys().map(|it| (*it, Proposer::default())).collect();
        let sequencer = Sequencer::new(Time::ZERO, &settings, &table);
        Self { table, sequencer, proposers, results: Vec::new() }
    }

    fn submit(&mut self, node: NodeId, op: Op) -> OpId {
        self.proposers.get_mut(&node).unwrap().submit(op)
    }

    /// Every member sends what it has, and the leader commits what it will.
    fn round(&mut self) {
        for (node, proposer) in &mut self.proposers {
            if let Some(ToLog::Request(request)) = proposer.poll(Time::ZERO, *node, &self.table) {
                assert!(postcard::to_stdvec(&request).unwrap().len() < LONGEST_MESSAGE);
                self.sequencer.on_request(Time::ZERO, &self.table, request);
            }
        }
        let mut total = 0;
        for entry in self.sequencer.poll(Time::ZERO, &self.table) {
            let bytes = postcard::to_stdvec(&entry).unwrap().len();
            total += bytes;
            assert!(bytes < LONGEST_MESSAGE && total < LONGEST_ROUND, "{bytes}, {total}");
            // As after an election, which may have a batch appended again.
            (0..2).for_each(|_| _ = self.table.apply(self.table.index + 1, &entry));
        }
        for (node, proposer) in &mut self.proposers {
            let results = proposer.take_results(&self.table);
            self.results.extend(results.into_iter().map(|(id, result)| (*node, id, result)));
        }
    }

    fn run_until_results(&mut self, count: usize) {
        for _ in 0..1000 {
            if self.results.len() == count {
                return;
            }
            self.round();
        }
        panic!("only {} of {count} operations were applied", self.results.len());
    }

    fn marks(&self) -> usize {
        self.table.published.marks("").count()
    }
}

fn change_view(table: &mut Table, changes: impl IntoIterator<Item = Change>) {
    let difference = Difference::between(&table.view, &table.view.after(changes));
    table.apply(table.index + 1, &Entry::View { difference, settled: Vec::new() });
}

/// Sets so many marks, each of about a kilobyte.
fn long(start: &str, count: usize) -> Op {
    Op::Published(published::Op::Mark(
        (0..count).map(|it| (format!("{start}{it:1000}"), 1)).collect(),
    ))
}

#[test]
fn a_long_operation_takes_effect_at_once_and_in_its_turn_even_across_a_snapshot() {
    let (mut log, node) = (Log::of(1), NodeId(1));
    let ids =
        [("a", 1), ("b", 17_000), ("c", 1)].map(|(start, n)| log.submit(node, long(start, n)));
    (0..5).for_each(|_| log.round());
    assert_eq!((log.marks(), log.results.len()), (1, 1));
    assert!(!log.proposers.get_mut(&node).unwrap().withdraw(ids[1]));
    log.table = postcard::from_bytes(&postcard::to_stdvec(&log.table).unwrap()).unwrap();
    log.run_until_results(3);
    let noted = OpResult::Published(published::OpResult::Noted);
    assert_eq!(log.results, ids.map(|id| (node, id, noted.clone())));
    assert_eq!(log.marks(), 17_002);
}

#[test]
fn many_members_with_much_to_say_take_turns() {
    let mut log = Log::of(40);
    for node in (1..=40).map(NodeId) {
        (0..10).for_each(|it| _ = log.submit(node, long(&format!("{node}/{it}"), 100)));
    }
    (0..4).for_each(|_| log.round());
    assert!((1..=40).all(|node| log.results.iter().any(|it| it.0 == NodeId(node))));
    log.run_until_results(400);
    assert_eq!(log.marks(), 40_000);
}

#[test]
fn the_pieces_of_a_member_that_is_expelled_are_forgotten() {
    let mut log = Log::of(2);
    log.submit(NodeId(2), long("", 1000));
    (0..3).for_each(|_| log.round());
    change_view(&mut log.table, [Change::Expel(NodeId(2))]);
    assert_eq!(log.marks(), 0);
    assert!(postcard::to_stdvec(&log.table).unwrap().len() < 10_000);
}
