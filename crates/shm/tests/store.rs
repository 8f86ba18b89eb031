//! The store, judged by what the operating system says that it holds.

#![allow(unsafe_code)]

use std::{
    fs::File,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::{FileExt, MetadataExt},
    },
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{Arena, Blob, Room, Store, store::Warmth};
use proptest::prelude::*;

const MIB: u64 = 1 << 20;

fn file(store: &Store) -> File {
    store.as_fd().try_clone_to_owned().unwrap().into()
}

fn resident(store: &Store) -> u64 {
    file(store).metadata().unwrap().blocks() * 512
}

fn filled(store: &Store, len: u64, room: Room, byte: u8) -> Option<Blob> {
    let mut blob = store.allocate(len, room)?;
    blob.as_mut_slice().fill(byte);
    Some(blob.freeze())
}

fn saved(store: &Store, len: u64) -> Blob {
    filled(store, len, Room::Saved, 1).unwrap()
}

#[track_caller]
fn within(seconds: u64, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !condition() {
        assert!(Instant::now() < deadline, "not within {seconds} s");
        thread::sleep(Duration::from_millis(1));
    }
}

#[derive(Clone, Debug)]
enum Step {
    Allocate(u64, Room),
    Drop(prop::sample::Index),
}

fn step() -> impl Strategy<Value = Step> {
    let len = prop_oneof![0..130u64, 0..9000u64, 0..MIB / 4, 0..MIB + 10_000];
    let room = prop_oneof![Just(Room::Saved), Just(Room::Fetched)];
    prop_oneof![
        4 => (len, room).prop_map(|(len, room)| Step::Allocate(len, room)),
        3 => any::<prop::sample::Index>().prop_map(Step::Drop),
    ]
}

proptest! {
    #[test]
    fn blobs_keep_their_bytes_and_the_counts_balance(steps in prop::collection::vec(step(), 0..300)) {
        let store = Store::new(MIB).unwrap();
        let page = rustix::param::page_size() as u64;
        let mut live: Vec<(Blob, u8)> = Vec::new();
        for (step, byte) in steps.into_iter().zip((1..=255).cycle()) {
            match step {
                Step::Allocate(len, room) => {
                    let before = store.usage();
                    let cost = len.next_multiple_of(page);
                    let blob = filled(&store, len, room, byte);
                    if room == Room::Saved && len > 0 {
                        prop_assert!(blob.is_some() || before.used + cost > MIB || before.warm > MIB);
                        prop_assert!(blob.is_none() || store.usage().used <= MIB);
                    }
                    live.extend(blob.map(|blob| (blob, byte)));
                }
                Step::Drop(which) if !live.is_empty() => {
                    let (blob, byte) = live.swap_remove(which.index(live.len()));
                    prop_assert!(blob.as_slice() == vec![byte; blob.len() as usize]);
                }
                Step::Drop(_) => {}
            }
            // In this order, because the pool may shrink in between.
            let (usage, resident) = (store.usage(), resident(&store));
            prop_assert!(resident <= usage.used + usage.warm && resident <= MIB * 9 / 4);
            live.sort_by_key(|(blob, _)| blob.offset());
            let (mut end, mut pages) = (0, std::collections::BTreeSet::new());
            for (blob, _) in live.iter().filter(|(blob, _)| !blob.is_empty()) {
                prop_assert!(blob.offset() >= end);
                prop_assert_eq!(blob.offset() % if blob.len() >= 4096 { page } else { 64 }, 0);
                end = blob.offset() + blob.len();
                pages.extend(blob.offset() / page..end.div_ceil(page));
            }
            prop_assert_eq!(usage.used, pages.len() as u64 * page);
        }
        drop(live);
        prop_assert_eq!(store.usage().used, 0);
        store.empty_pool();
 within(10, || resident(&store) == 0);
    }
}

#[test]
fn threads_and_the_reclaimer_never_touch_each_others_bytes() {
    let store = Store::new(4 * MIB).unwrap();
    let churn = |byte: u8| {
        for len in (1..2000).map(|round| (round * 7919 * u64::from(byte)) % (1 << (round % 21))) {
            if let Some(blob) = filled(&store, len, Room::Fetched, byte) {
                thread::yield_now();
                assert!(blob.as_slice().iter().all(|&found| found == byte));
            }
        }
    };
    thread::scope(|scope| (1..=4).for_each(|byte| drop(scope.spawn(move || churn(byte)))));
    assert_eq!(store.usage().used, 0);
}

#[test]
fn a_worker_shares_the_bytes_but_cannot_resize_the_file() {
    let store = Store::new(MIB).unwrap();
    let _first = saved(&store, 5000);
    let blob = store.allocate(4, Room::Saved).unwrap();
    file(&store).write_all_at(b"tide", blob.offset()).unwrap();
    assert!(file(&store).set_len(0).is_err() && file(&store).set_len(1 << 50).is_err());
    drop(store);
    let blob = blob.freeze();
    assert_eq!(blob.as_slice(), b"tide");
    assert!(blob.clone().is_shared() && !blob.is_shared());
}

#[test]
fn tiny_values_share_pages() {
    let store = Store::new(100 * MIB).unwrap();
    let _blobs: Vec<_> = (0..10_000).map(|_| saved(&store, 50)).collect();
    assert!(resident(&store) <= 10_000 * 70);
}

#[test]
fn a_full_store_can_fetch_a_value_of_its_whole_capacity_but_not_two() {
    let store = Store::new(8 * MIB).unwrap();
    let _full = saved(&store, 8 * MIB);
    assert!(store.allocate(1, Room::Saved).is_none());
    assert!(store.allocate(0, Room::Saved).is_some());
    for absurd in [8 * MIB + 1, u64::MAX - 4096, u64::MAX] {
        assert!(store.allocate(absurd, Room::Fetched).is_none());
    }
    let _kept = store.allocate(MIB, Room::Fetched).unwrap();
    let _large = store.allocate(8 * MIB, Room::Fetched).unwrap();
    assert!(store.allocate(1, Room::Fetched).is_none());
}

#[test]
fn a_refusal_is_followed_by_a_call_when_there_is_room() {
    let store = Store::new(MIB).unwrap();
    let (sender, calls) = mpsc::channel();
    let inner = store.clone();
    store.on_release(move || sender.send(inner.usage().used).unwrap());
    drop(saved(&store, MIB));
    let blob = saved(&store, MIB);
    assert!(store.allocate(MIB, Room::Saved).is_none());
    thread::spawn(move || drop(blob));
    // A punch that ends meanwhile may call early, and then the retry is refused in its turn.
    loop {
        calls.recv_timeout(Duration::from_secs(10)).unwrap();
        if store.allocate(MIB, Room::Saved).is_some() {
            break;
        }
    }
}

#[test]
fn warm_pages_are_reused_first_even_for_a_longer_value() {
    let store = Store::new(100 * MIB).unwrap();
    let [_low, gap, _middle, top] = [1, 2, 1, 1].map(|mib| saved(&store, mib * MIB));
    drop((gap, top));
    let _same = saved(&store, 2 * MIB);
    assert_eq!(resident(&store), 5 * MIB);
    let _longer = saved(&store, 3 * MIB);
    assert_eq!(resident(&store), 7 * MIB);
}

#[test]
fn warm_pages_that_a_long_value_cannot_use_are_traded_for_those_that_it_takes() {
    let warmth = Warmth { lasts: Duration::from_secs(600), ..Warmth::default() };
    let store = Store::with_warmth(1000 * MIB, warmth).unwrap();
    let (gaps, _walls): (Vec<_>, Vec<_>) =
        (0..8).map(|_| (saved(&store, 16 * MIB), saved(&store, 6 * MIB))).unzip();
    drop(gaps);
    let _long = saved(&store, 64 * MIB);
    within(30, || store.usage().warm <= 66 * MIB);
    thread::sleep(Duration::from_millis(200));
    assert!(store.usage().warm >= 60 * MIB, "more went than was owed");
    assert!(resident(&store) <= (8 * 22 + 4) * MIB);
}

#[test]
fn freed_pages_wait_for_the_next_value_and_are_back_within_10_s() {
    let store = Store::new(200 * MIB).unwrap();
    drop(saved(&store, 200 * MIB));
    thread::sleep(Duration::from_secs(7));
    assert_eq!(resident(&store), 200 * MIB);
    within(3, || resident(&store) <= 4_000_000);
}

#[test]
fn warm_pages_go_at_once_when_memory_is_short() {
    static IS_SHORT: AtomicBool = AtomicBool::new(false);
    let is_memory_short = Box::new(|| IS_SHORT.load(Relaxed));
    let warmth = Warmth { is_memory_short, ..Warmth::default() };
    let store = Store::with_warmth(200 * MIB, warmth).unwrap();
    drop(saved(&store, 200 * MIB));
    thread::sleep(Duration::from_secs(1));
    assert_eq!(resident(&store), 200 * MIB);
    IS_SHORT.store(true, Relaxed);
    within(2, || resident(&store) <= 16 * MIB);
    drop(saved(&store, 200 * MIB));
    within(2, || resident(&store) <= 16 * MIB);
}

#[test]
fn warm_pages_that_keep_a_store_beyond_its_capacity_go_at_once() {
    let store = Store::new(100 * MIB).unwrap();
    let _full = saved(&store, 100 * MIB);
    drop(filled(&store, 100 * MIB, Room::Fetched, 1).unwrap());
    within(2, || resident(&store) <= 110 * MIB);
}

#[test]
fn a_reserve_is_there_from_the_start_and_is_all_that_stays() {
    let (reserve_bytes, is_memory_short) = (33 * MIB, Box::new(|| true));
    let warmth = Warmth { reserve_bytes, lasts: Duration::from_secs(1), is_memory_short };
    let store = Store::with_warmth(200 * MIB, warmth).unwrap();
    assert_eq!(resident(&store), reserve_bytes);
    let fitting = saved(&store, 30 * MIB);
    assert_eq!(resident(&store), reserve_bytes);
    drop((saved(&store, 100 * MIB), fitting));
    within(5, || resident(&store) <= reserve_bytes + 4_000_000);
    thread::sleep(Duration::from_secs(2));
    let first_hole = rustix::fs::seek(&store, rustix::fs::SeekFrom::Hole(0)).unwrap();
    assert!(first_hole >= reserve_bytes);
    store.empty_pool();
    assert_eq!(resident(&store), 0);
}

#[test]
fn a_busy_store_keeps_only_the_pool_that_it_reuses() {
    let store = Store::new(1000 * MIB).unwrap();
    drop(saved(&store, 90 * MIB));
    within(10, || {
        let mut blob = store.allocate(10 * MIB, Room::Saved).unwrap();
        assert_eq!(blob.as_mut_slice()[5 << 20], 1, "a page in constant use was given back");
        resident(&store) <= 14 * MIB
    });
}

#[test]
fn small_values_find_pages_waiting_for_them_and_all_go_back() {
    let store = Store::new(1000 * MIB).unwrap();
    let mut blobs = vec![saved(&store, MIB)];
    for _ in 0..20 {
        within(2, || resident(&store) >= store.usage().used + 2 * MIB);
        assert!(store.usage().warm <= 6 * MIB);
        blobs.push(saved(&store, MIB));
    }
    // Every other one goes, so that huge pages must be split to give their halves back.
    let kept: Vec<_> = blobs.into_iter().step_by(2).collect();
    within(10, || resident(&store) <= store.usage().used + 4_000_000);
    assert!(kept.iter().all(|blob| blob.as_slice().iter().all(|&byte| byte == 1)));
}

#[test]
fn workers_free_around_their_stretches_only_once_the_node_and_every_other_worker_agree() {
    let store = Store::new(100 * MIB).unwrap();
    // The node's own account of what is stored ends with it, so these are not blobs.
    file(&store).write_all_at(&vec![7; 16 * MIB as usize], 0).unwrap();
    let open = || Arc::new(Arena::open(store.as_fd().try_clone_to_owned().unwrap()).unwrap());
    let keep_only = |arena: &Arena, stretches: &[_]| {
        // SAFETY: nothing is read until the end, and then only what is kept.
        unsafe { arena.keep_only(stretches.to_vec()) }.unwrap()
    };
    let (first, second) = (open(), open());
    let path = format!("/proc/self/fd/{}", store.as_fd().as_raw_fd());
    let pages = File::open(path).unwrap();
    let resident = || pages.metadata().unwrap().blocks() * 512;
    let (firsts, seconds) =
        (vec![MIB + 64..MIB + 128, 0..0], vec![9 * MIB..10 * MIB, MIB..MIB + 64]);

    keep_only(&first, &firsts);
    keep_only(&second, &seconds);
    assert_eq!(resident(), 16 * MIB, "the node is alive");

    let paused = open();
    drop(store);
    thread::sleep(Duration::from_millis(200));
    keep_only(&first, &firsts);
    assert_eq!(resident(), 16 * MIB, "one worker has not said what it has");

    drop(paused);
    within(10, || {
        keep_only(&first, &firsts);
        resident() == MIB + rustix::param::page_size() as u64
    });
    for stretch in firsts.iter().chain(&seconds) {
        // SAFETY: nobody writes to the store any more.
        let bytes =
            unsafe { second.clone().readable(stretch.start, stretch.end - stretch.start, ()) };
        assert!(bytes.unwrap().iter().all(|&byte| byte == 7));
    }
}

#[test]
fn a_fence_keeps_addresses_but_no_memory() {
    let store = Store::new(64 * MIB).unwrap();
    let arena = Arc::new(Arena::open_unlocked(file(&store).into()).unwrap());
    let (neighbour, room) = (saved(&store, 5000), saved(&store, 63 * MIB));
    let (fence, offset) = (room.fence().unwrap(), room.offset());
    thread::sleep(Duration::from_millis(50));
    assert!(room.as_slice().iter().all(|&byte| byte == 1));
    drop(room);
    within(5, || store.usage().used < MIB && resident(&store) <= 4 * MIB);

    let next = saved(&store, 63 * MIB);
    // SAFETY: the fence keeps everyone else from these addresses.
    let mut fenced = unsafe { arena.writable(offset, 63 * MIB, ()) }.unwrap();
    fenced.whole().0.write(&[&vec![9; 63 * MIB as usize]], |_| ()).unwrap();
    assert!([&neighbour, &next].iter().all(|blob| blob.as_slice().iter().all(|&byte| byte == 1)));
    drop((next, fence));
    within(10, || resident(&store) <= 8 * MIB);
    assert!(saved(&store, 100).fence().is_none());
}

#[test]
fn no_slice_reaches_the_part_of_lent_room_that_may_still_be_written() {
    let room = Store::new(1 << 20).unwrap().allocate(100, Room::Saved).unwrap().lend();
    let lens = || (room.as_slice().len(), room.prefix(100).as_slice().len(), room.is_whole());
    assert_eq!(lens(), (0, 0, false));
    for (written, expected) in [(40, (40, 40, false)), (500, (100, 100, true))] {
        // SAFETY: nobody else has this store.
        unsafe { room.note_written(written) };
        assert_eq!(lens(), expected);
    }
}

#[test]
fn a_draft_leaves_the_warm_pages_until_its_seal_and_its_own_never_pass_for_warm() {
    let (store, len) = (Store::new(64 << 20).unwrap(), 3 << 20);
    assert!(store.allocate(len, Room::Warm).is_none());
    let mut first = store.allocate(len, Room::Saved).unwrap();
    first.as_mut_slice().fill(1);
    let warm_offset = first.freeze().offset();
    let cold = store.allocate(len, Room::Cold).unwrap();
    let warm = store.allocate(len, Room::Warm).unwrap();
    assert_eq!(warm.offset(), warm_offset);
    drop(cold);
    assert_eq!((store.usage().used, store.usage().warm), (len, 0));
}

#[test]
fn pages_that_are_reused_in_steps_keep_their_bytes_and_all_go_back() {
    let warmth = Warmth { lasts: Duration::from_secs(2), ..Warmth::default() };
    let store = Store::with_warmth(512 * MIB, warmth).unwrap();
    let mut kept = Vec::new();
    for step in 1..=8 {
        let fill = |_| filled(&store, MIB + 20_000, Room::Saved, step).unwrap();
        let mut blobs = Vec::from_iter((0..24).map(fill));
        assert!(blobs.iter().all(|blob| blob.as_slice().iter().all(|byte| *byte == step)));
        kept.push((step, blobs.swap_remove(step.into())));
        drop(blobs);
        // So that some steps begin while pages are being made huge.
        thread::sleep(Duration::from_millis(70));
    }
    assert!(kept.drain(..).all(|(step, blob)| blob.as_slice().iter().all(|byte| *byte == step)));
    within(30, || resident(&store) <= 4 * MIB);
}
