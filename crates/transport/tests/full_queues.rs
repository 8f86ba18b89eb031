//! The bound on the log's queues. It has a process to itself, since it takes a silence for the end.

#[allow(dead_code)]
#[path = "sockets/harness.rs"]
mod harness;
#[path = "sockets/packets.rs"]
mod packets;

use std::{iter, thread, time::Duration};

use moorings_transport::{ControlEvent, Event};

use crate::{
    harness::{Host, MIB},
    packets::{QUIET, route_to, send_until_it_arrives},
};

#[test]
fn packets_for_a_node_that_takes_none_are_dropped_once_the_queues_are_full() {
    let [dialer, acceptor] = [1, 2].map(Host::new);
    for _ in 0..300 {
        dialer.transport.send_control(route_to(&acceptor), vec![0; MIB]);
        thread::sleep(Duration::from_millis(2));
    }
    let events = iter::from_fn(|| acceptor.events.recv_timeout(QUIET).ok());
    let arrived =
        events.filter(|it| matches!(it, Event::Control(ControlEvent::Packet(..)))).count();
    assert!((30..120).contains(&arrived), "{arrived}");
    send_until_it_arrives(&dialer, &route_to(&acceptor), &acceptor, b"next");
}
