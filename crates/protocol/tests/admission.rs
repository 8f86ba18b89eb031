//! The rules for puts' room, on a store that only counts. The simulator runs those for pulls.

use moorings_protocol::{
    CallId, NodeId, Room, Time, WorkerId,
    admission::{Admission, CountingSpace, Disk, PutKind, PutRequest, Space},
};

const CAPACITY: u64 = 1000;
const BODY_RESERVE: u64 = 100;

fn admission(disk: Disk) -> Admission<CountingSpace> {
    Admission::new(CountingSpace::new(CAPACITY), disk, BODY_RESERVE)
}

fn put(call: u64, len: u64, since: Time) -> PutRequest {
    let call = (WorkerId { node: NodeId(1), index: 1 }, CallId(call));
    PutRequest { call, len, since, kind: PutKind::Value }
}

#[test]
fn small_puts_do_not_starve_a_large_one_while_room_keeps_coming_free() {
    let mut admission = admission(Disk::Absent);
    let mut held = Vec::from_iter((0..100).map(|_| admission.space().take(10, Room::Saved)));
    let got_room = (1..200).any(|turn| {
        let now = Time::from_millis(20 * turn);
        held.pop();
        let large = admission.room_for_put(put(0, 600, Time::ZERO), now);
        for call in [2 * turn, 2 * turn + 1] {
            held.extend(admission.room_for_put(put(call, 10, now), now));
        }
        large.is_some()
    });
    assert!(got_room);
}

#[test]
fn a_large_put_that_gets_no_nearer_holds_small_ones_back_for_only_seconds() {
    let (mut admission, start) = (admission(Disk::Absent), Time::ZERO);
    let (_kept, freed) = [900, 100].map(|len| admission.space().take(len, Room::Saved)).into();
    assert!(admission.room_for_put(put(0, 600, start), start).is_none());
    assert!(admission.room_for_put(put(1, 10, start), start).is_none());
    drop(freed);
    assert!(admission.room_for_put(put(1, 10, start), Time::from_secs(1)).is_none());
    assert!(admission.room_for_put(put(1, 10, start), Time::from_secs(5)).is_some());
}

#[test]
fn bodies_have_a_small_reserve_that_keeps_no_fetch_out() {
    let (mut admission, now) = (admission(Disk::Absent), Time::ZERO);
    let _full = admission.space().take(admission.space().budget().overdraft_limit(), Room::Fetched);
    let body = |call| PutRequest { kind: PutKind::Body, ..put(call, 60, now) };
    let first = admission.room_for_put(body(1), now).unwrap();
    assert!(admission.room_for_put(body(2), now).is_none());
    assert!(admission.room_to_read(500).is_some());
    drop(first);
    assert!(admission.room_for_put(body(2), now).is_some());
}

#[test]
fn a_put_that_has_waited_overtakes_bytes_still_to_come_only_if_a_disk_works() {
    for (disk, waited_s, overtakes) in
        [(Disk::Working, 2, true), (Disk::Working, 1, false), (Disk::Failing, 2, false)]
    {
        let mut admission = admission(disk);
        let _arriving = admission.room_to_read(CAPACITY).unwrap();
        admission.note_arrivals(|| CAPACITY);
        let room = admission.room_for_put(put(1, 100, Time::ZERO), Time::from_secs(waited_s));
        assert_eq!(room.is_some(), overtakes);
    }
}

const MIB: u64 = 1 << 20;

#[test]
fn short_puts_pass_a_huge_value_for_a_while_and_by_a_sixteenth_of_the_store() {
    let mut admission = Admission::new(CountingSpace::new(1024 * MIB), Disk::Absent, 0);
    let (now, later) = (Time::from_secs(1), Time::from_secs(7));
    let _kept = admission.space().take(512 * MIB, Room::Saved);
    let _huge = admission.room_for_put(put(0, 512 * MIB, now), now).unwrap();
    assert!(admission.room_for_put(put(1, 5 * MIB, now), now).is_none());
    assert!(admission.room_for_put(put(2, MIB, later), later).is_none());
    let short = (3..).map_while(|call| admission.room_for_put(put(call, MIB, now), now));
    let passed = Vec::from_iter(short);
    assert_eq!(passed.len(), 64);
    // Another huge put that finds no room lets no more through.
    assert!(admission.room_for_put(put(100, 512 * MIB, now), now).is_none());
    assert!(admission.room_for_put(put(101, MIB, now), now).is_none());
}

#[test]
fn short_puts_that_pass_a_huge_one_that_waits_do_not_starve_it() {
    let mut admission = Admission::new(CountingSpace::new(1024 * MIB), Disk::Absent, 0);
    let mut old = Vec::from_iter((0..256).map(|_| admission.space().take(4 * MIB, Room::Saved)));
    let mut passed = Vec::new();
    let got_room = (1..256).any(|turn| {
        let now = Time::from_millis(20 * turn);
        old.pop();
        let huge = admission.room_for_put(put(0, 600 * MIB, Time::ZERO), now);
        for call in [2 * turn, 2 * turn + 1] {
            passed.extend(admission.room_for_put(put(call, 4 * MIB, now), now));
        }
        huge.is_some()
    });
    assert!(got_room && !passed.is_empty());
}

/// A full store frees `mib_per_s`, and short puts want more than that. Gives how long a long put waits, in seconds.
fn wait_among_short_puts(capacity_mib: u64, long_mib: u64, mib_per_s: u64) -> Option<u64> {
    let mut admission = Admission::new(CountingSpace::new(capacity_mib * MIB), Disk::Absent, 0);
    let mut held =
        Vec::from_iter((0..capacity_mib).map(|_| admission.space().take(MIB, Room::Saved)));
    let mut calls = 1..;
    let got_room = (0..20 * mib_per_s).find(|turn| {
        let now = Time::from_millis(1000 * turn / mib_per_s);
        held.pop();
        let long = admission.room_for_put(put(0, long_mib * MIB, Time::ZERO), now);
        for call in calls.by_ref().take(8) {
            held.extend(admission.room_for_put(put(call, MIB, now), now));
        }
        long.is_some()
    });
    got_room.map(|turn| turn / mib_per_s)
}

/// Bug 5611.
#[test]
fn those_that_pass_add_at_most_an_eighth_to_its_wait_however_large_the_store_is() {
    for capacity_mib in [1024, 2048, 65536] {
        for (long_mib, mib_per_s) in [(128, 8), (128, 20), (128, 100), (1000, 60)] {
            let waited = wait_among_short_puts(capacity_mib, long_mib, mib_per_s);
            let most = (long_mib + long_mib / 8) / mib_per_s;
            assert!(
                waited.is_some_and(|it| it <= most),
                "{long_mib} of {capacity_mib}: {waited:?}"
            );
        }
    }
}
