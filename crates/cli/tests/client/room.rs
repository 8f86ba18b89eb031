//! Stores that are short of room, and the memory of a node that has stopped.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use moorings_client::{ErrorKind, Value};
use rustix::process::Signal;

use crate::cluster::*;

#[test]
fn hosts_that_are_full_of_unsaved_puts_still_back_each_other_up() {
    let cluster = Cluster::start(2, &[("--memory", "16777216")]);
    let workers = [cluster.worker(0, "a"), cluster.worker(1, "b")];
    let drafts = workers.iter().flat_map(|w| [(); 8].map(|()| w.create(2 * MB, patient())));
    let drafts: Vec<_> = drafts.map(Result::unwrap).collect();
    thread::scope(|scope| {
        for mut draft in drafts {
            scope.spawn(move || {
                draft.bytes_mut().fill(7);
                assert_holds(&draft.seal(b"", "", within_ms(15_000)).unwrap(), &vec![7; 2 * MB]);
            });
        }
    });
    cluster.await_empty();
}

#[test]
fn hosts_that_are_full_of_large_unsaved_puts_still_back_each_other_up() {
    let cluster = Cluster::start(2, &[("--memory", "16777216")]);
    let workers = [cluster.worker(0, "a"), cluster.worker(1, "b")];
    for (count, len) in [(2, 7 * MB), (1, 12 * MB)] {
        let drafts = workers.iter().flat_map(|w| (0..count).map(|_| w.create(len, patient())));
        let drafts: Vec<_> = drafts.map(Result::unwrap).collect();
        thread::scope(|scope| {
            for mut draft in drafts {
                scope.spawn(move || {
                    draft.bytes_mut().fill(7);
                    assert_holds(&draft.seal(b"", "", within_ms(15_000)).unwrap(), &vec![7; len]);
                });
            }
        });
        cluster.await_empty();
    }
}

/// Sixteen producers wait for room, and each value that they put is dropped 200 ms later.
#[test]
fn small_puts_do_not_starve_a_large_one() {
    let cluster = Cluster::start(2, &[("--memory", "8388608")]);
    let (small, large) = (cluster.worker(0, "small"), cluster.worker(0, "large"));
    let done = AtomicBool::new(false);
    let saved = thread::scope(|scope| {
        for index in 0..16 {
            let (small, done) = (&small, &done);
            scope.spawn(move || {
                while !done.load(Relaxed) {
                    let _handle = put(small, &vec![1; MB]);
                    thread::sleep(Duration::from_millis(200 + 13 * index));
                }
            });
        }
        thread::sleep(Duration::from_secs(1));
        let saved = large.put(Value::new(&[&vec![2; 6 * MB]]), within_ms(15_000)).map(drop);
        done.store(true, Relaxed);
        saved
    });
    saved.unwrap();
    cluster.await_empty();
}

/// The holder asks for its megabyte again just as it gives it up, in the same batch of requests.
#[test]
fn room_that_comes_free_goes_to_a_waiting_put_before_a_new_one() {
    let cluster = Cluster::start(1, &[("--memory", "8388608")]);
    let (holder, waiter) = (cluster.worker(0, "holder"), cluster.worker(0, "waiter"));
    let _rest = holder.create(7 * MB, patient()).unwrap();
    for new_len in [MB, MB / 2].repeat(3) {
        let last = holder.create(MB, patient()).unwrap();
        thread::scope(|scope| {
            let waiting = scope.spawn(|| waiter.create(MB, within_ms(10_000)));
            let_windows_pass();
            drop(last);
            let new = holder.create(new_len, within_ms(200));
            assert!(waiting.join().unwrap().is_ok() && new.is_err(), "{new_len} bytes overtook");
        });
    }
}

#[test]
fn puts_that_fit_pass_a_waiting_one_that_does_not() {
    let cluster = Cluster::start(1, &[("--memory", "8388608")]);
    let (small, large) = (cluster.worker(0, "small"), cluster.worker(0, "large"));
    let kept = small.create(4 * MB, patient()).unwrap();
    thread::scope(|scope| {
        let waiting = scope.spawn(|| large.create(6 * MB, patient()).map(drop));
        let_windows_pass();
        (0..20).for_each(|_| drop(small.create(MB, within_ms(2000)).unwrap()));
        assert!(!waiting.is_finished());
        drop(kept);
        waiting.join().unwrap().unwrap();
    });
}

#[test]
fn a_stopped_node_leaves_only_the_arrays_that_workers_keep() {
    let mut cluster = Cluster::start(2, &[]);
    let worker = cluster.worker(0, "a");
    let handles: Vec<_> = (0..8).map(|seed| put(&worker, &pattern(seed, 4 * MB))).collect();
    let kept = handles[3].fetch(patient()).unwrap().buffer;
    let arena = cluster.arena(0);
    assert!(resident_bytes(&arena) >= 32 * MB);
    cluster.signal(0, Signal::TERM);
    cluster.await_exit(0);
    assert!(resident_bytes(&arena) <= 8 * MB, "{} bytes are left", resident_bytes(&arena));
    assert!(*kept == pattern(3, 4 * MB));
}

fn resident_bytes(file: &std::fs::File) -> usize {
    std::os::unix::fs::MetadataExt::blocks(&file.metadata().unwrap()) as usize * 512
}

/// From this size a put is begun by the node, in the step that finds its room.
#[test]
fn puts_that_give_up_just_as_room_comes_free_leave_nothing() {
    let cluster = Cluster::start(3, &[("--memory", "16777216")]);
    let workers: Vec<_> = (0..9).map(|i| cluster.worker(i % 3, &format!("putter-{i}"))).collect();
    thread::scope(|scope| {
        for (seed, worker) in (0..).zip(&workers) {
            scope.spawn(move || {
                let mut random = fastrand::Rng::with_seed(seed);
                let bytes = pattern(seed, 7 * MB);
                for _ in 0..100 {
                    let bytes = &bytes[random.usize(..MB)..][..random.usize(MB / 4..6 * MB)];
                    let wait = within_ms(random.u64(..30));
                    match worker.put(Value::new(&[bytes]), wait) {
                        Ok(handle) => assert_holds(&handle, bytes),
                        Err(error) => assert!(
                            matches!(
                                error.kind,
                                ErrorKind::StoreFull | ErrorKind::NotSaved | ErrorKind::Timeout
                            ),
                            "{error:?}"
                        ),
                    }
                }
            });
        }
    });
    cluster.await_empty();
    cluster.await_count("used_bytes", 0);
}
