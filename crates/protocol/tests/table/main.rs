//! A panic in applying an entry would stop every node at once. No entry or request causes one.

mod play;
mod recoveries;
mod sizes;
mod work;

use moorings_protocol::{
    Change, ClusterId, NodeId, Profile, Settings,
    table::{Beat, Difference, Entry, Table},
};

/// Mostly small numbers, which make short lists and name nodes that exist, and some of the largest.
fn bytes(seed: u64, length: usize) -> Vec<u8> {
    let (mut state, mut bytes) = (seed, Vec::new());
    while bytes.len() < length {
        state =
            state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        let (kind, number) = ((state >> 56) as u8, (state >> 32) as u8);
        match kind {
            0..150 => bytes.push(number % 3),
            150..248 => bytes.push(number % 12),
            248..252 => bytes.push(number),
            252..254 => bytes.extend([255, 255, 255, 255, 15]),
            _ => bytes.extend([255, 255, 255, 255, 255, 255, 255, 255, 255, 1]),
        }
    }
    bytes
}

#[test]
fn arbitrary_entries_and_requests_cause_no_panic() {
    let (mut views, mut beats, mut groups) = (0, 0, 0);
    for seed in 0..3000 {
        let table = play::play(&bytes(seed, 6000));
        views += table.view.number % 65_536;
        (beats, groups) = (beats + table.liveness.beat, groups + table.view.groups.len());
        let snapshot = postcard::to_stdvec(&table).unwrap();
        assert!(postcard::from_bytes::<Table>(&snapshot).unwrap() == table, "seed {seed}");
    }
    assert!(views > 30_000 && beats > 10_000 && groups > 10_000, "{views}, {beats}, {groups}");
}

#[test]
fn a_difference_or_a_beat_that_does_not_follow_the_last_changes_nothing() {
    let mut table = Table::new(ClusterId(1), &Settings::default());
    let view = |table: &Table, store| {
        let profile = Profile {
            address: String::new(),
            rack: None,
            token: 0,
            store,
            seat: 0,
            store_bytes: u64::MAX,
        };
        let next = table.view.after([Change::Join(profile)]);
        Entry::View {
            difference: Difference::between(&table.view, &next),
            settled: vec![NodeId(1)],
        }
    };
    let beat = |stamp| {
        Entry::Beat(Beat { number: 1, heard: [(NodeId(1), stamp)].into(), ..Beat::default() })
    };
    for (entry, stale) in [(view(&table, 1), view(&table, 2)), (beat(1), beat(2))] {
        table.apply(1, &entry);
        let before = table.clone();
        table.apply(1, &stale);
        assert_eq!(table, before);
    }
    assert_eq!(table.liveness.standing(NodeId(1)).unwrap().renewed, Some(1));
}
