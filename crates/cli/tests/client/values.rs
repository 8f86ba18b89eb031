use std::{sync::mpsc, thread};

use moorings_client::{ErrorKind, Value, Wait};

use crate::cluster::*;

#[test]
fn values_of_every_size_cross_hosts_and_are_freed() {
    let cluster = Cluster::start(3, &[]);
    let workers = [0, 1, 2].map(|host| cluster.worker(host, &format!("w{host}")));
    for len in [0, 1, 2048, 2049, 4096, 4097, MB, 4 * MB + 1, 70 * MB + 3] {
        let bytes = pattern(len as u64, len);
        let (head, tail) = bytes.split_at(len / 3);
        let value = Value { meta: b"described", ..Value::new(&[]) };
        let mut handle =
            workers[0].put(Value { parts: &[head, b"", tail], ..value }, patient()).unwrap();
        let id = handle.id();
        for worker in &workers {
            handle = hand(handle, worker);
            assert_eq!((handle.nbytes(), handle.meta()), (len as u64, &b"described"[..]));
            assert_eq!(handle.id(), id);
            for range in [len / 4..len / 2, len..len, 0..len] {
                let part = handle.fetch_range(range.start as u64..range.end as u64, patient());
                assert!(*part.unwrap() == bytes[range]);
            }
            assert_eq!(kind(handle.fetch_range(0..len as u64 + 1, patient())), ErrorKind::Refused);
            assert_holds(&handle, &bytes);
        }
    }
    cluster.await_empty();
}

#[test]
fn a_buffer_outlives_its_handle_and_its_worker() {
    let cluster = Cluster::start(2, &[]);
    let (reader, churner) = (cluster.worker(0, "reader"), cluster.worker(0, "churner"));
    let handle = put(&reader, &pattern(1, MB));
    let buffer = handle.fetch(patient()).unwrap().buffer;
    reader.close(patient()).unwrap();
    assert_eq!(kind(handle.fetch(patient())), ErrorKind::HandleDropped);
    cluster.await_count("values", 0);
    drop((2..20).map(|seed| put(&churner, &pattern(seed, MB))).collect::<Vec<_>>());
    assert!(*buffer == pattern(1, MB));
    drop(buffer);
    cluster.await_empty();
}

#[test]
fn each_handle_is_dropped_by_itself_and_belongs_to_one_worker() {
    let cluster = Cluster::start(2, &[]);
    let (a, b) = (cluster.worker(0, "a"), cluster.worker(0, "b"));
    let first = put(&a, b"tide");
    let second = first.duplicate().unwrap();
    first.release();
    first.release();
    assert_eq!(kind(first.fetch(patient())), ErrorKind::HandleDropped);
    assert_eq!(kind(a.send("b", b"", &[&first], patient())), ErrorKind::HandleDropped);
    assert_eq!(kind(b.send("a", b"", &[&second], patient())), ErrorKind::BadHandle);
    let_windows_pass();
    assert_holds(&second, b"tide");
    drop(second);
    cluster.await_empty();
}

#[test]
fn a_value_keeps_the_handles_inside_it_alive_even_carried_ones() {
    let cluster = Cluster::start(3, &[("--carry-limit", "1024")]);
    let workers = [0, 1, 2].map(|host| cluster.worker(host, &format!("w{host}")));
    let large = Value { meta: b"large", ..Value::default() };
    let large = workers[0].put(Value { parts: &[&pattern(1, MB)], ..large }, patient()).unwrap();
    let small = put(&workers[0], b"small");
    assert_holds(&small, b"small");
    assert!(small.is_carried());
    let ids = [large.id(), small.id(), large.id()];
    let outer = Value { parts: &[b"outer"], inner: &[&large, &small, &large], ..Value::default() };
    let mut outer = workers[0].put(outer, patient()).unwrap();
    drop((large, small));
    for worker in &workers[1..] {
        outer = hand(outer, worker);
        let_windows_pass();
        let fetched = outer.fetch(patient()).unwrap();
        assert_eq!((&*fetched.buffer, outer.nbytes()), (&b"outer"[..], 5));
        assert_eq!(fetched.inner.iter().map(|inner| inner.id()).collect::<Vec<_>>(), ids);
        assert_eq!(fetched.inner[2].meta(), b"large");
        assert_holds(&fetched.inner[0], &pattern(1, MB));
        assert_holds(&fetched.inner[1], b"small");
    }
    drop(outer);
    cluster.await_empty();
}

#[test]
fn a_carried_value_goes_on_after_its_owner_has_freed_it() {
    let cluster = Cluster::start(3, &[("--carry-limit", "2097152")]);
    let workers = [0, 1, 2].map(|host| cluster.worker(host, &format!("w{host}")));
    for len in [0, 100, MB] {
        let handle = hand(put(&workers[0], &pattern(1, len)), &workers[1]);
        assert_holds(&handle, &pattern(1, len));
        cluster.await_count("values", 0);
        let handle = hand(handle, &workers[2]);
        assert!(handle.is_carried());
        assert_holds(&handle, &pattern(1, len));
    }
    cluster.await_empty();
}

#[test]
fn nothing_written_to_a_draft_after_sealing_reaches_the_value() {
    let cluster = Cluster::start(2, &[]);
    let (a, b) = (cluster.worker(0, "a"), cluster.worker(1, "b"));
    for len in [0, 10, MB + 1] {
        let mut draft = a.create(len, patient()).unwrap();
        assert!(draft.bytes_mut().iter().all(|&byte| byte == 0));
        draft.bytes_mut().copy_from_slice(&pattern(1, len));
        let handle = draft.seal(b"", "", patient()).unwrap();
        draft.bytes_mut().fill(0xff);
        assert_eq!(kind(draft.seal(b"", "", patient())), ErrorKind::Refused);
        assert_holds(&handle, &pattern(1, len));
        assert_holds(&hand(handle, &b), &pattern(1, len));
    }
    drop(a.create(MB, patient()).unwrap());
    cluster.await_empty();
}

#[test]
fn many_puts_and_fetches_run_at_once() {
    let cluster = Cluster::start(3, &[]);
    let (a, b) = (cluster.worker(0, "a"), cluster.worker(1, "b"));
    let (done, saved) = mpsc::channel();
    for seed in 0..600 {
        let done = done.clone();
        let report = move |handle| done.send((seed, handle)).unwrap();
        a.put_async(Value::new(&[&pattern(seed, 5000)]), patient(), report).unwrap();
    }
    drop(done);
    let (seeds, handles): (Vec<u64>, Vec<_>) =
        saved.iter().map(|(seed, handle)| (seed, hand(handle.unwrap(), &b))).unzip();
    let fetched = b.fetch_many(&handles.iter().collect::<Vec<_>>(), patient()).unwrap();
    assert_eq!(fetched.len(), 600);
    assert!(seeds.iter().zip(fetched).all(|(&seed, got)| *got.buffer == pattern(seed, 5000)));
    drop(handles);
    cluster.await_empty();
}

#[test]
fn threads_may_fetch_send_and_drop_one_handle_at_once() {
    let cluster = Cluster::start(2, &[("--carry-limit", "1024")]);
    let (a, b) = (cluster.worker(0, "a"), cluster.worker(1, "b"));
    let unless_dropped = |result: moorings_client::Result<()>| match result {
        Ok(()) => true,
        Err(error) if error.kind == ErrorKind::HandleDropped => false,
        Err(error) => panic!("{error}"),
    };
    for seed in 0..300 {
        let (bytes, handle) = (pattern(seed, 100), put(&a, &pattern(seed, 100)));
        let fetch = || handle.fetch(patient()).map(|got| assert_eq!(*got.buffer, bytes));
        thread::scope(|scope| {
            scope.spawn(|| unless_dropped(fetch()));
            scope.spawn(|| {
                if unless_dropped(a.send("b", b"", &[&handle], patient())) {
                    assert_holds(&b.recv(patient()).unwrap().handles[0], &bytes);
                }
            });
            scope.spawn(|| (seed % 2 == 0 && unless_dropped(fetch()), handle.release()));
        });
    }
    cluster.await_empty();
}

#[test]
fn a_full_store_refuses_in_time_and_recovers() {
    let cluster = Cluster::start(2, &[("--memory", "16777216")]);
    let worker = cluster.worker(0, "a");
    let (bytes, kept) = (pattern(2, 10 * MB), put(&worker, &pattern(1, 10 * MB)));
    assert_eq!(kind(worker.put(Value::new(&[&bytes]), within_ms(300))), ErrorKind::StoreFull);
    let ctrl_c = Wait::FOREVER.unless(&|| true);
    assert_eq!(kind(worker.put(Value::new(&[&bytes]), ctrl_c)), ErrorKind::Interrupted);
    assert_holds(&kept, &pattern(1, 10 * MB));
    drop(kept);
    assert_holds(&put(&worker, &bytes), &bytes);
    cluster.await_empty();
}

#[test]
fn one_host_alone_saves_nothing() {
    let cluster = Cluster::start(1, &[]);
    let worker = cluster.worker(0, "a");
    assert_eq!(kind(worker.put(Value::new(&[b"tide"]), within_ms(500))), ErrorKind::NotSaved);
    cluster.await_empty();
}

#[test]
fn a_put_finds_a_backup_that_has_only_just_joined() {
    let mut cluster = Cluster::start(1, &[]);
    let worker = cluster.worker(0, "a");
    let (done, saved) = mpsc::channel();
    // The put comes first, so its node is sure not to know of the other host.
    let report = move |handle| done.send(handle).unwrap();
    worker.put_async(Value::new(&[b"tide"]), patient(), report).unwrap();
    cluster.add_host(&[]);
    assert_holds(&saved.recv().unwrap().unwrap(), b"tide");
}

#[test]
fn a_host_and_port_given_for_a_socket_is_explained() {
    let advice = |address: &str| {
        let worker = moorings_client::Worker::connect(Some(address.as_ref()), None, patient());
        worker.map(drop).unwrap_err().message
    };
    assert!(advice("host-3:7400").contains("--socket"));
    assert!(advice("/nowhere/node:7400").contains("moorings up"));
}

/// An empty value is said to lie at offset 0, where a new store also places its first put.
#[test]
fn letting_go_of_an_empty_array_does_not_disturb_another_threads_put() {
    let cluster = Cluster::start(2, &[]);
    let worker = cluster.worker(0, "worker");
    let (empty, bytes) = (put(&worker, b""), pattern(1, 64 * MB));
    thread::scope(|scope| {
        let putting = scope.spawn(|| put(&worker, &bytes));
        while !putting.is_finished() {
            assert_holds(&empty, b"");
        }
        assert_holds(&putting.join().unwrap(), &bytes);
    });
}
