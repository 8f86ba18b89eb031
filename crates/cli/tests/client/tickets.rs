use std::time::Duration;

use moorings_client::{ErrorKind, Handle, Operation, Terms, Worker, operate, ticket_id};
use rustix::process::Signal;

use crate::cluster::*;

/// A way to end a ticket.
type Ending<'a> = &'a dyn Fn(&[u8]);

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

#[track_caller]
fn assert_listed(cluster: &Cluster, ticket: &[u8]) {
    let listing = operate(Some(&cluster.address(0)), Operation::List { limit: 10 }, patient());
    let listing: serde_json::Value = serde_json::from_str(&listing.unwrap()).unwrap();
    let listed = listing["tickets"][0]["id"].as_str();
    assert!(listed.is_some_and(|id| ticket_id(ticket).unwrap().ends_with(id)), "{listing}");
}

/// The loader's node is paused, so the load goes through only after its caller has given up.
fn load_too_late(cluster: &Cluster, loader: &Worker, ticket: &[u8]) {
    cluster.signal(1, Signal::STOP);
    assert_eq!(kind(loader.loads(ticket, within_ms(100))), ErrorKind::Timeout);
    cluster.signal(1, Signal::CONT);
    drop(put(loader, b"other"));
    let_windows_pass();
}

#[test]
fn a_ticket_that_was_loaded_too_late_is_still_listed_and_ends_as_any_other() {
    let cluster = Cluster::start(2, &[]);
    let (maker, loader) = (cluster.worker(0, "maker"), cluster.worker(1, "loader"));
    let ask = |operation| operate(Some(&cluster.address(0)), operation, patient()).unwrap();
    let to = ["loader".into()];
    let terms = Terms { to: Some(&to), ..Terms::default() };
    let ends: [Ending; 3] = [
        &|data| maker.cancel(data, patient()).unwrap(),
        &|data| loader.cancel(data, patient()).unwrap(),
        &|data| drop(ask(Operation::Cancel { ticket: ticket_id(data).unwrap() })),
    ];
    for end in ends {
        let data = ticket(&maker, terms);
        load_too_late(&cluster, &loader, &data);
        assert_listed(&cluster, &data);
        end(&data);
        cluster.await_empty();
        assert_eq!(kind(loader.loads(&data, patient())), ErrorKind::HandleExpired);
    }
    let data = ticket(&maker, Terms { ttl: Some(Duration::from_secs(4)), ..terms });
    load_too_late(&cluster, &loader, &data);
    cluster.await_empty();
}

/// An open ticket's load is called off if its node hears in time that the caller has given up. So
/// this caller is interrupted, and only once its node has answered.
#[test]
fn an_open_ticket_whose_load_was_interrupted_can_be_loaded_again_or_cancelled() {
    let cluster = Cluster::start(2, &[]);
    let (maker, loader) = (cluster.worker(0, "maker"), cluster.worker(1, "loader"));
    let ask = |operation| operate(Some(&cluster.address(0)), operation, patient()).unwrap();
    let ends: [Ending; 3] = [
        &|data| drop(load(&loader, data)),
        &|data| loader.cancel(data, patient()).unwrap(),
        &|data| drop(ask(Operation::Cancel { ticket: ticket_id(data).unwrap() })),
    ];
    for end in ends {
        let data = ticket(&maker, Terms::default());
        cluster.signal(1, Signal::STOP);
        let once_answered = || {
            cluster.signal(1, Signal::CONT);
            let_windows_pass();
            true
        };
        assert!(loader.loads(&data, patient().unless(&once_answered)).is_err());
        let_windows_pass();
        assert_listed(&cluster, &data);
        end(&data);
        cluster.await_empty();
    }
}

#[test]
fn a_page_of_tickets_is_short_however_many_workers_each_is_for() {
    let cluster = Cluster::start(2, &[]);
    let names: Vec<String> = (0..30).map(|n| format!("loader-{n}")).collect();
    let crowd: Vec<_> =
        names.iter().zip(0..).map(|(name, n)| cluster.worker(n % 2, name)).collect();
    let (to, handle): (Vec<_>, _) = (names.iter().map(Into::into).collect(), put(&crowd[0], b"a"));
    for _ in 0..200 {
        let terms = Terms { to: Some(&to), ..Terms::default() };
        crowd[0].dumps(b"", &[&handle], terms, patient()).unwrap();
    }
    let (mut lengths, mut ticket) = (Vec::new(), None);
    while lengths.last() != Some(&0) {
        let page =
            operate(Some(&cluster.address(0)), Operation::TicketsAfter { ticket }, patient());
        let page: serde_json::Value = serde_json::from_str(&page.unwrap()).unwrap();
        let parts = page["tickets"].as_array().unwrap();
        ticket = parts.last().and_then(|part| part["id"].as_str()).map(String::from);
        lengths.push(parts.len());
    }
    assert_eq!(lengths, [2010, 2010, 1980, 0]);
}
