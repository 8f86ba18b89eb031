use std::{
    env,
    process::{Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use moorings_client::{ErrorKind, Terms, Value, Wait, Worker};
use rustix::process::Signal;

use crate::cluster::*;

#[test]
fn a_missing_node_is_explained() {
    let error = Worker::connect(Some("/no/such.sock".as_ref()), None, patient()).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.message.contains("/no/such.sock") && error.message.contains("moorings up"));
}

#[test]
fn a_paused_node_hangs_no_call_and_late_answers_leak_nothing() {
    let cluster = Cluster::start(2, &[]);
    let (worker, handle) = (cluster.worker(0, "a"), put(&cluster.worker(1, "b"), b"tide"));
    let handle = hand(handle, &worker);
    let open = worker.dumps(b"", &[&handle], Terms::default(), patient()).unwrap();
    let draft = worker.create(MB, patient()).unwrap();
    cluster.signal(0, Signal::STOP);
    let start = Instant::now();
    // Far more than the ring holds.
    (0..50_000).for_each(|_| drop(handle.duplicate().unwrap()));
    let failures = [
        kind(worker.put(Value::new(&[b"late"]), within_ms(100))),
        kind(draft.seal(b"", "", within_ms(100))),
        kind(handle.fetch(within_ms(100))),
        kind(worker.fetch_many(&[&handle; 300], within_ms(100))),
        kind(worker.dumps(b"", &[&handle], Terms::default(), within_ms(100))),
        kind(worker.loads(&open, within_ms(100))),
        kind(worker.send("b", b"", &[&handle], within_ms(100))),
        kind(worker.stats(within_ms(100))),
        kind(Worker::connect(Some(worker.address()), None, within_ms(100))),
    ];
    assert_eq!(failures, [ErrorKind::Timeout; 9]);
    assert!(start.elapsed() < Duration::from_secs(5));
    cluster.signal(0, Signal::CONT);
    assert_holds(&handle, b"tide");
    worker.cancel(&open, patient()).unwrap();
    drop((handle, draft));
    cluster.await_empty();
}

#[test]
fn past_its_nodes_lease_a_worker_uses_nothing_not_even_a_message_that_has_come() {
    let cluster = Cluster::start(1, &[("--expel-after", "2")]);
    let worker = cluster.worker(0, "a");
    worker.send("a", b"tide", &[], patient()).unwrap();
    worker.flush(patient()).unwrap();
    cluster.signal(0, Signal::STOP);
    thread::sleep(Duration::from_secs(3));
    assert_eq!(kind(worker.recv(within_ms(100))), ErrorKind::Unavailable);
    cluster.signal(0, Signal::CONT);
    assert_eq!(&*worker.recv(patient()).unwrap().body, b"tide");
}

#[test]
fn the_death_of_a_node_ends_every_wait_and_spares_fetched_bytes() {
    let cluster = Cluster::start(2, &[]);
    let (worker, elsewhere) = (cluster.worker(0, "a"), cluster.worker(1, "b"));
    let handle = put(&worker, &pattern(1, MB));
    let buffer = handle.fetch(patient()).unwrap().buffer;
    let (done, saved) = mpsc::channel();
    cluster.signal(1, Signal::STOP);
    worker.put_async(Value::new(&[b"x"]), patient(), move |it| done.send(it).unwrap()).unwrap();
    thread::scope(|scope| {
        let receiving = scope.spawn(|| kind(worker.recv(patient())));
        cluster.signal(0, Signal::KILL);
        assert_eq!(receiving.join().unwrap(), ErrorKind::Expelled);
    });
    cluster.signal(1, Signal::CONT);
    assert_eq!(kind(saved.recv().unwrap()), ErrorKind::Expelled);
    assert_eq!(kind(handle.fetch(patient())), ErrorKind::Expelled);
    assert_eq!(kind(elsewhere.send("b", b"", &[&handle], patient())), ErrorKind::Expelled);
    assert!(*buffer == pattern(1, MB));
    worker.close(patient()).unwrap();
}

#[test]
fn as_many_new_nodes_expel_those_that_were_all_killed() {
    let flags = [("--expel-after", "2")];
    let mut cluster = Cluster::start(3, &flags);
    (0..3).for_each(|host| cluster.signal(host, Signal::KILL));
    (0..3).for_each(|_| cluster.add_host(&flags));
    let handle = put(&cluster.worker(3, "a"), b"tide");
    let reader = cluster.worker(5, "b");
    assert_holds(&hand(handle, &reader), b"tide");
    let hosts = || {
        let status = serde_json::from_str::<serde_json::Value>(&reader.stats(patient()).unwrap());
        status.unwrap()["hosts"].as_object().unwrap().len()
    };
    let began = Instant::now();
    while hosts() > 3 {
        assert!(began.elapsed() < Duration::from_secs(15), "the dead nodes are still members");
        thread::sleep(Duration::from_millis(50));
    }
}

#[cfg(debug_assertions)]
#[test]
fn a_panic_in_applying_an_entry_stops_the_applying_and_not_the_nodes() {
    let cluster = Cluster::start(3, &[("--flaw", "PanicOnNames")]);
    let connect = |host, name, wait| Worker::connect(Some(&cluster.address(host)), name, wait);
    let workers = [0, 1, 2].map(|host| connect(host, None, patient()).unwrap());
    let handle = hand(put(&workers[0], &pattern(1, MB)), &workers[2]);
    assert!(connect(1, Some("fatal"), within_ms(1000)).is_err());
    for worker in &workers {
        assert!(worker.stats(patient()).unwrap().contains("could not be applied"));
    }
    assert_holds(&handle, &pattern(1, MB));
}

/// Runs one of the ignored tests below as a worker in a process of its own.
fn spawn(cluster: &Cluster, role: &str) -> Child {
    Command::new(env::current_exe().unwrap())
        .args(["--ignored", "--exact", &format!("faults::{role}"), "--nocapture"])
        .env("MOORINGS_NODE", cluster.address(0))
        .stdout(Stdio::null())
        .spawn()
        .unwrap()
}

#[test]
fn what_a_process_sent_just_before_it_exited_arrives() {
    let cluster = Cluster::start(2, &[]);
    let parent = cluster.worker(1, "parent");
    let mut child = spawn(&cluster, "send_and_exit");
    for index in 0..10_000u32 {
        let message = parent.recv(patient()).unwrap();
        assert_eq!(*message.body, index.to_le_bytes());
        if index == 9_999 {
            assert!(child.wait().unwrap().success());
            let_windows_pass();
            assert_holds(&message.handles[0], b"tide");
        }
    }
    child.wait().unwrap();
    cluster.await_empty();
}

#[test]
#[ignore = "run by another test"]
fn send_and_exit() {
    let worker = Worker::connect(None, None, patient()).unwrap();
    let handle = put(&worker, b"tide");
    for index in 0..10_000u32 {
        worker.send("parent", &index.to_le_bytes(), &[&handle], patient()).unwrap();
    }
    std::process::exit(0);
}

#[test]
fn a_worker_that_wakes_after_its_expulsion_has_its_arrays_and_nothing_else() {
    let cluster = Cluster::start(2, &[("--expel-after", "3"), ("--carry-limit", "1024")]);
    let parent = cluster.worker(0, "parent");
    let mut child = spawn(&cluster, "sleep_through_expulsion");
    parent.recv(patient()).unwrap();
    send_signal(&child, Signal::STOP);
    cluster.await_count("values", 0);
    let others: Vec<_> = (2..10).map(|seed| (seed, put(&parent, &pattern(seed, MB)))).collect();
    send_signal(&child, Signal::CONT);
    assert!(child.wait().unwrap().success());
    others.into_iter().for_each(|(seed, handle)| assert_holds(&handle, &pattern(seed, MB)));
    cluster.await_empty();
}

#[test]
#[ignore = "run by another test"]
fn sleep_through_expulsion() {
    let worker = Worker::connect(None, Some("sleeper"), patient()).unwrap();
    let handles = [put(&worker, &pattern(1, MB)), put(&worker, b"carried")];
    let buffers = handles.each_ref().map(|handle| handle.fetch(patient()).unwrap().buffer);
    let mut draft = worker.create(MB, patient()).unwrap();
    worker.send("parent", b"ready", &[], patient()).unwrap();
    assert_eq!(kind(worker.recv(Wait::FOREVER)), ErrorKind::Expelled);
    draft.bytes_mut().fill(0xff);
    assert_eq!(kind(draft.seal(b"", "", patient())), ErrorKind::Expelled);
    let reborn = Worker::connect(None, Some("sleeper"), patient()).unwrap();
    for handle in &handles {
        assert_eq!(kind(handle.fetch(patient())), ErrorKind::Expelled);
        assert_eq!(kind(reborn.send("parent", b"", &[handle], patient())), ErrorKind::Expelled);
    }
    assert!(*buffers[0] == pattern(1, MB) && *buffers[1] == *b"carried");
}

#[test]
fn a_lost_receiver_fails_one_flush_and_not_the_next() {
    let mut cluster = Cluster::start(3, &[]);
    let [sender, lost, other] = [0, 1, 2].map(|host| cluster.worker(host, &format!("w{host}")));
    sender.send(lost.id(), b"", &[], patient()).unwrap();
    cluster.signal(1, Signal::TERM);
    cluster.await_exit(1);
    while sender.resolve(lost.id(), patient()).is_ok() {
        thread::sleep(Duration::from_millis(10));
    }
    sender.send(other.id(), b"", &[], patient()).unwrap();
    cluster.signal(2, Signal::STOP);
    sender.send(other.id(), b"", &[], patient()).unwrap();
    assert_eq!(kind(sender.flush(patient())), ErrorKind::PeerGone);
    // The failed flush vouched for nothing, so the next still waits for the other host.
    assert_eq!(kind(sender.flush(within_ms(200))), ErrorKind::Unavailable);
    cluster.signal(2, Signal::CONT);
    sender.flush(patient()).unwrap();
}
