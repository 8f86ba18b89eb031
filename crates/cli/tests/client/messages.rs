use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    thread,
};

use moorings_client::{ErrorKind, Wait, Worker};

use crate::cluster::*;

#[test]
fn messages_of_any_length_arrive_once_and_in_order() {
    let cluster = Cluster::start(2, &[]);
    let sender = cluster.worker(0, "sender");
    let lengths = || [0, 5, 32_000, 33_000, 7, 3 * MB, 9].into_iter().cycle().take(70).enumerate();
    for receiver in [cluster.worker(0, "near"), cluster.worker(1, "far")] {
        thread::scope(|scope| {
            scope.spawn(|| {
                for (seed, len) in lengths() {
                    let (body, handle) = (pattern(seed as u64, len), put(&sender, &[seed as u8]));
                    sender.send(receiver.id(), &body, &[&handle], patient()).unwrap();
                }
            });
            for (seed, len) in lengths() {
                let message = receiver.recv(patient()).unwrap();
                assert_eq!(receiver.id_of(message.sender), sender.id());
                assert!(*message.body == pattern(seed as u64, len), "message {seed}");
                assert_holds(&message.handles[0], &[seed as u8]);
            }
        });
        assert_eq!(kind(receiver.recv(within_ms(0))), ErrorKind::Timeout);
    }
    cluster.await_empty();
}

#[test]
fn a_message_may_have_more_handles_than_a_ring_holds() {
    let cluster = Cluster::start(2, &[]);
    let (a, b) = (cluster.worker(0, "a"), cluster.worker(1, "b"));
    let handle = put(&a, b"tide");
    a.send("b", b"many", &vec![&handle; 50_000], patient()).unwrap();
    drop(handle);
    let mut message = b.recv(patient()).unwrap();
    assert_eq!((&*message.body, message.handles.len()), (&b"many"[..], 50_000));
    let last = message.handles.pop().unwrap();
    drop(message);
    let_windows_pass();
    assert_holds(&last, b"tide");
    drop(last);
    cluster.await_empty();
}

#[test]
fn a_message_outlives_its_sender() {
    let cluster = Cluster::start(3, &[]);
    let receiver = cluster.worker(1, "receiver");
    for (name, closes) in [("closes", true), ("is dropped", false)] {
        let sender = cluster.worker(0, name);
        sender.send("receiver", &pattern(1, MB), &[&put(&sender, b"tide")], patient()).unwrap();
        if closes {
            sender.close(patient()).unwrap();
        }
        drop(sender);
        let_windows_pass();
        let message = receiver.recv(patient()).unwrap();
        assert!(*message.body == pattern(1, MB));
        assert_holds(&message.handles[0], b"tide");
    }
    cluster.await_empty();
}

#[test]
fn a_name_belongs_to_one_worker_at_a_time() {
    let cluster = Cluster::start(2, &[]);
    let (sender, first) = (cluster.worker(0, "sender"), cluster.worker(1, "rank"));
    let again = Worker::connect(Some(&cluster.address(0)), Some("rank"), patient());
    assert_eq!(kind(again), ErrorKind::Refused);
    sender.send("rank", b"1", &[], patient()).unwrap();
    sender.flush(patient()).unwrap();
    assert_eq!(&*first.recv(patient()).unwrap().body, b"1");
    first.close(patient()).unwrap();
    let late = sender.send(first.id(), b"", &[], patient()).and_then(|()| sender.flush(patient()));
    assert_eq!(kind(late), ErrorKind::PeerGone);
    let second = cluster.worker(0, "rank");
    sender.send("rank", b"2", &[], patient()).unwrap();
    sender.flush(patient()).unwrap();
    assert_eq!(&*second.recv(patient()).unwrap().body, b"2");
    assert_eq!(kind(sender.send("nobody", b"", &[], within_ms(200))), ErrorKind::PeerGone);
}

#[test]
fn a_slow_receiver_holds_up_only_what_is_sent_to_it() {
    let cluster = Cluster::start(2, &[]);
    let sender = cluster.worker(0, "sender");
    let (slow, quick) = (cluster.worker(1, "slow"), cluster.worker(1, "quick"));
    sender.resolve("slow", patient()).unwrap();
    let body = |index: u64| [index.to_le_bytes(); 2000].concat();
    let is_refused =
        |&index: &u64| sender.send("slow", &body(index), &[], within_ms(1000)).is_err();
    let sent = (0..20_000).find(is_refused).expect("320 MB should meet back-pressure");
    sender.send("quick", b"tide", &[], patient()).unwrap();
    assert_eq!(&*quick.recv(patient()).unwrap().body, b"tide");
    thread::scope(|scope| {
        scope.spawn(|| sender.send("slow", &body(sent), &[], patient()).unwrap());
        let mut next = 0;
        while next <= sent {
            for message in slow.recv_many(100, patient()).unwrap() {
                assert!(*message.body == body(next));
                next += 1;
            }
        }
    });
}

#[test]
fn threads_share_one_mailbox_and_closing_wakes_them() {
    let cluster = Cluster::start(2, &[]);
    let (a, b) = (cluster.worker(0, "a"), cluster.worker(1, "b"));
    let mut seen: Vec<u32> = thread::scope(|scope| {
        let echo = || {
            while let Ok(message) = b.recv(Wait::FOREVER) {
                b.send(message.sender, &message.body, &[], patient()).unwrap();
            }
        };
        let _threads = [(); 4].map(|()| scope.spawn(echo));
        scope.spawn(|| {
            for index in 0..20_000u32 {
                let padding = vec![0; if index % 100 == 0 { 40_000 } else { 0 }];
                a.send("b", &[&index.to_le_bytes(), &padding[..]].concat(), &[], patient())
                    .unwrap();
            }
        });
        let index = |_| Some(u32::from_le_bytes(*a.recv(patient()).ok()?.body.first_chunk()?));
        let seen = (0..20_000).map_while(index).collect();
        b.close(patient()).unwrap();
        seen
    });
    seen.sort_unstable();
    assert!(seen.into_iter().eq(0..20_000));
}

#[test]
fn a_wait_goes_on_until_it_is_interrupted() {
    let cluster = Cluster::start(1, &[]);
    let (worker, asked) = (cluster.worker(0, "a"), AtomicU32::new(0));
    let third_time = || asked.fetch_add(1, Relaxed) == 2;
    assert_eq!(kind(worker.recv(patient().unless(&third_time))), ErrorKind::Interrupted);
    assert_eq!(asked.load(Relaxed), 3);
}

#[test]
fn a_thread_that_polls_does_not_hide_a_message_from_one_that_sleeps() {
    use std::time::{Duration, Instant};

    let cluster = Cluster::start(2, &[]);
    let sender = cluster.worker(0, "a");
    let receivers: Vec<_> = (0..5).map(|i| cluster.worker(1, &format!("b{i}"))).collect();
    let handle = put(&sender, b"tide");
    for receiver in &receivers {
        sender.resolve(receiver.id(), patient()).unwrap();
        std::thread::scope(|scope| {
            let sleeper = scope.spawn(|| receiver.recv(within_ms(10_000)).unwrap());
            std::thread::sleep(Duration::from_millis(100));
            (0..2).for_each(|_| sender.send(receiver.id(), b"", &[&handle], patient()).unwrap());
            let sent = Instant::now();
            while receiver.try_recv(Default::default()).unwrap().is_none() {}
            sleeper.join().unwrap();
            assert!(sent.elapsed() < Duration::from_secs(5), "the sleeper was not woken");
        });
    }
}
