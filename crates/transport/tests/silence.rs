//! How soon a pull passes over a silent source.
//!
//! It has a process of its own, as `lines.rs` has. Beside thirty other tests, whose hosts share this
//! address space and its lock, a pull that takes 265 ms took up to 2 s.

#[allow(dead_code)]
#[path = "sockets/harness.rs"]
mod harness;
#[allow(dead_code)]
#[path = "sockets/proxy.rs"]
mod proxy;

use std::time::Instant;

use crate::{
    harness::*,
    proxy::{Lane, Proxy, handshake_bytes},
};

#[test]
fn a_source_that_falls_silent_at_any_point_is_passed_over() {
    // In the handshake, before the reply, at the start of the first chunk, in it, and in a later one.
    for place in [1, handshake_bytes().1 + 2, 1000, MIB / 2, 3 * MIB] {
        let ([puller, first, second], id, bytes) = three_hosts(8 * MIB);
        let hold = Lane { hold_at: place.into(), ..Lane::default() };
        let first = Proxy::on_replies(first.peer(), hold);
        // On a busy machine the second could otherwise win before the first had reached its place.
        let second = Proxy::on_replies(second.peer(), Lane::default());
        second.hold();
        let start = Instant::now();
        let pull = puller.pull(id, 0, bytes.len(), &[first.peer.clone(), second.peer.clone()]);
        eventually(|| first.passed() > place);
        second.release();
        puller.expect_bytes(pull, &bytes);
        assert!(start.elapsed() < PROMPT, "silent at {place}");
        first.release();
    }
}
