//! What an entry costs grows with a stream's items, cursors and readers, and not with their product.
//!
//! Each is held against the time that plain appends take. The product is over twenty times that, and the sum a
//! small part of it.

use std::time::{Duration, Instant};

use moorings_protocol::{
    Change, ClusterId, GroupId, Handle, NodeId, Profile, Settings, TicketId, ValueId, WorkerId,
    streams::{Answer, MAX_CURSORS, Object, Request, Terms},
    table::{
        self, Batch, Difference, Entry, Table,
        published::{Op, OpResult, PublishedTicket, Restored},
        streams::Party,
    },
};

const ITEMS: u32 = 50_000;
const NODE: NodeId = NodeId(1);

fn submit(table: &mut Table, op: Op) -> OpResult {
    let batch = Batch {
        node: NODE,
        number: table.receipt(NODE).0 + 1,
        ops: vec![table::Op::Published(op)],
    };
    table.apply(table.index + 1, &Entry::Batches(vec![batch]));
    let [table::OpResult::Published(result)] = table.receipt(NODE).1 else { panic!("no result") };
    *result
}

fn party(number: u64) -> Party {
    Party { worker: WorkerId { node: NODE, index: 1 }, number }
}

fn ask(table: &mut Table, number: u64, request: Request) -> Answer {
    match submit(table, Op::Stream { party: party(number), request, intent: None }) {
        OpResult::Stream { answer: Answer::Refused(why), .. } => panic!("{why:?}"),
        OpResult::Stream { answer, .. } => answer,
        other => panic!("{other:?}"),
    }
}

fn open_writer(table: &mut Table, number: u64, name: &str, cursors: usize) {
    let cursors = (0..cursors).map(|it| it.to_string()).collect();
    let terms = Terms { keep: ITEMS, cursors, ..Terms::default() };
    ask(table, number, Request::OpenWriter { name: name.into(), terms, is_named: false });
}

fn append(table: &mut Table, number: u64) {
    ask(table, number, Request::Append { object: Object::Inline(vec![1].into()), step: None });
}

/// A table with the stream "long", and how long it took to fill that.
fn filled() -> (Table, Duration) {
    let mut table = Table::new(ClusterId(1), &Settings::default());
    let (address, store_bytes) = (String::new(), u64::MAX);
    let profile = Profile { address, rack: None, token: 1, store: 1, seat: 1, store_bytes };
    let difference = Difference::between(&table.view, &table.view.after([Change::Join(profile)]));
    table.apply(1, &Entry::View { difference, settled: Vec::new() });
    open_writer(&mut table, 0, "long", 1);
    let began = Instant::now();
    (0..ITEMS).for_each(|_| append(&mut table, 0));
    (table, began.elapsed())
}

/// The best of a few tries counts, since the machine may be busy.
fn assert_takes_under(limit: Duration, table: &Table, work: impl Fn(&mut Table)) {
    let is_quick = |_| {
        let (mut table, began) = (table.clone(), Instant::now());
        work(&mut table);
        began.elapsed() < limit
    };
    assert!((0..5).any(is_quick), "it takes over {limit:?}");
}

#[test]
fn many_cursors_are_added_to_a_long_stream_in_one_pass() {
    let (table, filling) = filled();
    assert_takes_under(filling * 2, &table, |table| {
        open_writer(table, 1, "long", MAX_CURSORS);
        let stream = table.published.streams().get("long").unwrap();
        assert!(stream.cursors().all(|(_, it)| it.lag() == u64::from(ITEMS)));
    });
}

#[test]
fn such_a_stream_is_restored_in_one_pass() {
    let (mut table, filling) = filled();
    open_writer(&mut table, 1, "long", MAX_CURSORS);
    let image = table.published.meanings("").remove(0).1.stream.unwrap();
    let body = Handle { value: ValueId::new(GroupId(1), 1), size: 1, is_body: false };
    let id = |serial| TicketId { maker: party(0).worker, serial };
    let objects = Vec::from_iter((0..ITEMS.into()).map(|serial| (id(serial), body)));
    for &(id, _) in &objects {
        let ticket = PublishedTicket { id, groups: [].into() };
        submit(&mut table, Op::Intend { name: "copy".into(), ticket });
    }
    let streams = vec![Restored { name: "copy".into(), image, objects }];
    assert_takes_under(filling * 5, &table, |table| {
        submit(table, Op::CommitAll { intents: Vec::new(), streams: streams.clone(), by: None });
        let stream = table.published.streams().get("copy").unwrap();
        assert!(
            stream.backlog() == ITEMS as usize
                && stream.cursors().all(|(_, it)| it.lag() == u64::from(ITEMS))
        );
    });
}

#[test]
fn a_readers_request_looks_at_no_other_cursor_or_plot() {
    let (mut table, filling) = filled();
    open_writer(&mut table, 1, "wide", 4000);
    let readers = 2..8002;
    for number in readers.clone() {
        let cursor = (number < 4002).then(|| (number - 2).to_string());
        let open = Request::OpenReader { name: "wide".into(), cursor, hold: 1, is_named: false };
        ask(&mut table, number, open);
    }
    assert_takes_under(filling * 3, &table, |table| {
        for number in readers.clone() {
            assert_eq!(ask(table, number, Request::Read { read: 1, told: 0 }), Answer::Waiting);
        }
        append(table, 1);
        let answer = |number| table.published.streams().answer(party(number));
        assert!(readers.clone().all(|it| matches!(answer(it), Answer::Lent(_))));
    });
}
