//! Sending the log's packets.

use std::time::{Duration, Instant};

use moorings_transport::{ControlEvent, Event, Route};

use crate::harness::{Host, PROMPT};

pub const QUIET: Duration = Duration::from_millis(500);

pub fn route_to(host: &Host) -> Route {
    Route::Address(host.peer().address)
}

/// Sends it again and again, as the log would.
pub fn send_until_it_arrives(from: &Host, route: &Route, to: &Host, packet: &[u8]) {
    let began = Instant::now();
    loop {
        assert!(began.elapsed() < PROMPT * 10, "it never arrived");
        from.transport.send_control(route.clone(), packet.to_vec());
        let event = to.events.recv_timeout(Duration::from_millis(20));
        if let Ok(Event::Control(ControlEvent::Packet(_, arrived))) = event {
            return assert_eq!(&*arrived, packet);
        }
    }
}
