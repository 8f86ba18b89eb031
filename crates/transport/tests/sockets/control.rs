//! The connections of the log.

use std::{
    net::TcpListener,
    sync::atomic::Ordering::SeqCst,
    thread,
    time::{Duration, Instant},
};

use moorings_transport::{ControlEvent, DialFailure, Event, MOST_PACKET_BYTES, Route};

use crate::{
    harness::{Host, PROMPT, SECRET, eventually, value},
    packets::{QUIET, route_to, send_until_it_arrives},
    proxy::{Lane, Proxy},
};

fn next_packet(host: &Host) -> (Route, Vec<u8>) {
    loop {
        if let Event::Control(ControlEvent::Packet(from, packet)) = host.event() {
            return (from, packet.to_vec());
        }
    }
}

fn next_dial(host: &Host) -> Result<(), DialFailure> {
    match host.event() {
        Event::Control(ControlEvent::Dialled { outcome, .. }) => outcome,
        other => panic!("{other:?}"),
    }
}

#[test_fork::test]
fn packets_pass_both_ways_in_order_between_nodes_that_are_not_members() {
    let [dialer, acceptor] = [1, 2].map(Host::new);
    [&dialer, &acceptor].iter().for_each(|host| host.transport.set_identity(None));
    let packets = [0, 1, 70_000, MOST_PACKET_BYTES, 5].map(|len| value(1, len).1);
    for packet in &packets {
        dialer.transport.send_control(route_to(&acceptor), packet.clone());
    }
    for packet in packets {
        let (caller, arrived) = next_packet(&acceptor);
        assert!(matches!(caller, Route::Caller(_)) && arrived == packet);
        acceptor.transport.send_control(caller, arrived);
        assert!(next_packet(&dialer) == (route_to(&acceptor), packet));
    }
}

#[test_fork::test]
fn the_end_of_a_connection_is_reported_with_its_route() {
    let [dialer, acceptor] = [1, 2].map(Host::new);
    let route = route_to(&acceptor);
    send_until_it_arrives(&dialer, &route, &acceptor, &[1]);
    next_dial(&dialer).unwrap();
    drop(acceptor);
    assert!(matches!(dialer.event(), Event::Control(ControlEvent::HungUp(it)) if it == route));
}

#[test_fork::test]
fn a_node_with_another_secret_or_encryption_is_refused_with_the_cause() {
    let acceptor = Host::new(1);
    let stranger = Host::start(2, "127.0.0.1:0", b"the tide is in");
    for (dialer, cause) in [(stranger, "secret"), (Host::encrypting(3), "--encrypt-values")] {
        dialer.transport.send_control(route_to(&acceptor), vec![1]);
        let failure = next_dial(&dialer).unwrap_err();
        assert!(failure.is_refusal && failure.cause.contains(cause), "{failure:?}");
    }
    assert!(acceptor.events.recv_timeout(QUIET).is_err());
}

#[test_fork::test]
fn an_address_is_dialled_less_and_less_often_until_a_node_listens_there() {
    let address = TcpListener::bind("127.254.0.1:0").unwrap().local_addr().unwrap().to_string();
    let (dialer, route, began) = (Host::new(1), Route::Address(address.clone()), Instant::now());
    while began.elapsed() < PROMPT {
        dialer.transport.send_control(route.clone(), vec![1]);
        thread::sleep(Duration::from_millis(1));
    }
    assert!(!next_dial(&dialer).unwrap_err().is_refusal);
    assert!(dialer.events.try_iter().count() < 10);
    send_until_it_arrives(&dialer, &route, &Host::start(2, &address, SECRET), &[1]);
}

#[test_fork::test]
fn an_altered_packet_is_never_given_out_and_a_new_connection_carries_the_next() {
    let [dialer, acceptor] = [1, 2].map(Host::new);
    let requests = Lane { flip_at: Some(50_000), ..Lane::default() };
    let proxy = Proxy::new(acceptor.peer(), requests, Lane::default());
    let route = Route::Address(proxy.peer.address.clone());
    dialer.transport.send_control(route.clone(), value(1, 100_000).1);
    eventually(|| proxy.replies.ended.load(SeqCst) == 1);
    send_until_it_arrives(&dialer, &route, &acceptor, b"next");
    assert_eq!(proxy.connections.load(SeqCst), 2);
}
