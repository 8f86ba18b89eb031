use std::time::Duration;

use moorings_client::{ErrorKind, Handle, Terms, Worker};
use rustix::process::Signal;

use crate::cluster::*;

/// A ticket that is all that keeps its value alive.
fn ticket(maker: &Worker, terms: Terms) -> Vec<u8> {
    maker.dumps(b"payload", &[&put(maker, b"tide")], terms, patient()).unwrap()
}

#[track_caller]
fn load(worker: &Worker, ticket: &[u8]) -> Handle {
    let (payload, mut handles) = worker.loads(ticket, patient()).unwrap();
    assert_eq!((payload, handles.len()), (&b"payload"[..], 1));
    assert_holds(&handles[0], b"tide");
    handles.remove(0)
}

#[test]
fn an_addressed_ticket_waits_for_each_addressee_and_admits_nobody_else() {
    let cluster = Cluster::start(3, &[]);
    let (maker, other) = (cluster.worker(0, "maker"), cluster.worker(1, "other"));
    let (b, c) = (cluster.worker(1, "b"), cluster.worker(2, "c"));
    let data = ticket(&maker, Terms { to: Some(&["b".into(), c.id().into()]), ..Terms::default() });
    maker.close(patient()).unwrap();
    assert_eq!(kind(other.loads(&data, patient())), ErrorKind::BadHandle);
    drop(load(&b, &data));
    let_windows_pass();
    drop((load(&c, &data), load(&b, &data)));
    cluster.await_empty();
    assert_eq!(kind(c.loads(&data, patient())), ErrorKind::HandleExpired);
}

#[test]
fn an_open_ticket_outlives_its_maker_until_the_first_load() {
    let cluster = Cluster::start(3, &[]);
    let (maker, loader) = (cluster.worker(0, "maker"), cluster.worker(2, "loader"));
    let data = ticket(&maker, Terms::default());
    maker.close(patient()).unwrap();
    let_windows_pass();
    drop(load(&loader, &data));
    cluster.await_empty();
    assert_eq!(kind(loader.loads(&data, patient())), ErrorKind::HandleExpired);
}

#[test]
fn a_reusable_ticket_lasts_as_long_as_its_maker() {
    let cluster = Cluster::start(2, &[]);
    let (maker, loader) = (cluster.worker(0, "maker"), cluster.worker(1, "loader"));
    let data = ticket(&maker, Terms { reusable: true, ..Terms::default() });
    for _ in 0..2 {
        drop(load(&loader, &data));
        let_windows_pass();
    }
    maker.close(patient()).unwrap();
    cluster.await_empty();
}

#[test]
fn every_kind_of_ticket_can_be_cancelled_or_run_out_and_takes_a_carried_handle() {
    let cluster = Cluster::start(3, &[("--carry-limit", "1024")]);
    let (maker, loader) = (cluster.worker(0, "maker"), cluster.worker(1, "loader"));
    let (open, to) = (Terms::default(), ["loader".into()]);
    for terms in [open, Terms { reusable: true, ..open }, Terms { to: Some(&to), ..open }] {
        let cancelled = ticket(&maker, terms);
        maker.cancel(&cancelled, patient()).unwrap();
        let lapsed = ticket(&maker, Terms { ttl: Some(Duration::from_millis(200)), ..terms });
        cluster.await_empty();
        for data in [cancelled, lapsed] {
            assert_eq!(kind(loader.loads(&data, patient())), ErrorKind::HandleExpired);
        }
        let carried = put(&maker, b"tide");
        assert_holds(&carried, b"tide");
        cluster.await_count("values", 0);
        let data = maker.dumps(b"payload", &[&carried], terms, patient()).unwrap();
        carried.release();
        assert_eq!(load(&loader, &data).id(), carried.id());
        maker.cancel(&data, patient()).unwrap();
    }
    cluster.await_empty();
}

#[test]
fn a_ticket_from_another_cluster_is_refused() {
    let (here, there) = (Cluster::start(2, &[]), Cluster::start(1, &[]));
    let data = ticket(&here.worker(0, "a"), Terms::default());
    assert_eq!(kind(there.worker(0, "a").loads(&data, patient())), ErrorKind::BadHandle);
}

#[test]
fn a_load_that_succeeds_after_its_caller_gave_up_can_be_tried_again() {
    let cluster = Cluster::start(2, &[]);
    let (maker, loader) = (cluster.worker(0, "maker"), cluster.worker(1, "loader"));
    let data = ticket(&maker, Terms { to: Some(&["loader".into()]), ..Terms::default() });
    cluster.signal(1, Signal::STOP);
    assert_eq!(kind(loader.loads(&data, within_ms(100))), ErrorKind::Timeout);
    cluster.signal(1, Signal::CONT);
    // A call makes it read the late answer.
    drop(put(&loader, b"other"));
    let_windows_pass();
    drop(load(&loader, &data));
    cluster.await_empty();
}
