//! Reads any bytes as entries and requests, and gives them to a table and its sequencer. The fuzzer uses it too.

use std::time::Duration;

use moorings_protocol::{
    Change, ClusterId, Profile, Settings, Step, Time,
    table::{Batch, Beat, Changes, Entry, Join, Op, Renewal, Request, Sequencer, Table},
};

/// Most of these fill in the numbers without which the table would ignore them.
#[derive(serde::Deserialize)]
enum Move {
    Entry(Entry),
    Request(Request),
    Wait(u16),
    Join(Profile, Vec<u64>),
    Ops(u8, Vec<Op>),
    Change(u8, Change),
    Step(u8, u8, Step),
    Renew(u8, Renewal),
    Beat(Beat),
    Order(u8, bool),
    /// One byte of the next entry that the sequencer makes is replaced.
    Damage(u16, u8),
    Election,
}

pub fn play(mut bytes: &[u8]) -> Table {
    let settings = Settings { expel_after: Duration::from_secs(3), ..Settings::default() };
    let (mut table, mut now) = (Table::new(ClusterId(1), &settings), Time::ZERO);
    let (mut sequencer, mut damage) = (Sequencer::new(now, &settings, &table), None);
    while let Some((_, after_one)) = bytes.split_first() {
        let Ok((next, rest)) = postcard::take_from_bytes(bytes) else {
            bytes = after_one;
            continue;
        };
        bytes = rest;
        match next {
            Move::Entry(entry) => apply(&mut table, &entry),
            Move::Beat(beat) => {
                let beat = Beat { number: table.liveness.beat + 1, ..beat };
                apply(&mut table, &Entry::Beat(beat));
            }
            Move::Wait(ms) => now += Duration::from_millis(u64::from(ms) * 20),
            Move::Damage(place, byte) => damage = Some((usize::from(place), byte)),
            Move::Election => sequencer = Sequencer::new(now, &settings, &table),
            other => {
                request(&table, other)
                    .into_iter()
                    .for_each(|it| sequencer.on_request(now, &table, it));
            }
        }
        now += Duration::from_millis(5);
        for entry in sequencer.poll(now, &table) {
            let mut encoded = postcard::to_stdvec(&entry).unwrap();
            if let Some((place, byte)) = damage.take() {
                let place = place % encoded.len();
                encoded[place] = byte;
            }
            postcard::from_bytes(&encoded).iter().for_each(|entry| apply(&mut table, entry));
        }
        assert!(sequencer.next_timer().is_none_or(|at| at > now), "the leader would spin");
    }
    table
}

fn apply(table: &mut Table, entry: &Entry) {
    let old = table.view.clone();
    table.apply(table.index + 1, entry);
    assert!(table.view.number >= old.number);
    assert!(!table.view.members.keys().any(|node| old.has_expelled(*node)));
}

fn request(table: &Table, next: Move) -> Option<Request> {
    let view = &table.view;
    let member = |n: u8| view.members.keys().cycle().nth(n.into()).copied();
    let ask = |n, change| {
        let node = member(n)?;
        let number = table.changes_settled(node) + 1;
        Some(Request::Changes(Changes { node, number, changes: vec![change] }))
    };
    match next {
        Move::Request(request) => Some(request),
        Move::Join(profile, predecessors) => Some(Request::Join(Join {
            former: None,
            is_draining: profile.token == 1,
            profile,
            predecessors,
            departures: view.departures(),
            has_reached_members: true,
        })),
        Move::Ops(n, ops) => {
            let node = member(n)?;
            Some(Request::Batch(Batch { node, number: table.receipt(node).0.checked_add(1)?, ops }))
        }
        Move::Change(n, change) => ask(n, change),
        Move::Step(n, group, step) => {
            let (&group, found) = view.groups.iter().cycle().nth(group.into())?;
            ask(n, Change::Step { group, epoch: found.epoch, step })
        }
        Move::Renew(n, renewal) => Some(Request::Renewal(Renewal { node: member(n)?, ..renewal })),
        Move::Order(n, is_dead) => Some(table.order(member(n)?, is_dead)),
        _ => None,
    }
}
