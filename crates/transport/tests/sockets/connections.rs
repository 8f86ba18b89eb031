use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::mpsc,
    time::Duration,
};

use moorings_transport::{Event, LinkStream, Peer};
use moorings_types::{ClusterId, NodeId};
use proptest::prelude::*;

use crate::{
    harness::*,
    proxy::{FRAME_BYTES, Lane, Proxy, handshake_bytes, hijack},
};

#[track_caller]
fn expect_link(host: &Host, other: &Host, expected_dialed: bool) -> LinkStream {
    let Event::Link { me, peer, dialed, stream, .. } = host.event() else { panic!("no link") };
    assert_eq!((me, peer, dialed), (host.id, other.id, expected_dialed));
    stream
}

#[track_caller]
fn expect_refusal(dialer: &Host, target: Peer) {
    dialer.transport.dial_link(target.clone());
    assert!(matches!(dialer.event(), Event::DialFailed { peer } if peer == target.node));
}

/// Sends `bytes`, and returns all that comes back before the other side hangs up.
fn pester(mut stream: TcpStream, bytes: &[u8]) -> Vec<u8> {
    let mut heard = Vec::new();
    let _ = stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write));
    stream.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let end = stream.read_to_end(&mut heard).map_err(|error| error.kind());
    assert_ne!(end, Err(ErrorKind::WouldBlock), "the other side never hung up");
    heard
}

fn impostor(node: NodeId) -> (TcpListener, Peer) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, Peer { node, address })
}

#[test_fork::test]
fn a_link_is_encrypted_and_comes_from_the_listening_address() {
    let (a, b) =
        (Host::start(u32::MAX, "127.0.0.7:0", SECRET), Host::start(2, "127.0.0.8:0", SECRET));
    a.transport.dial_link(b.peer());
    let mut accepted = expect_link(&b, &a, false);
    accepted.write_all(b"hello").unwrap();
    assert_eq!(accepted.socket().peer_addr().unwrap().ip(), a.transport.local_addr().ip());
    assert_eq!(accepted.read(&mut [0], |_| panic!()).unwrap_err().kind(), ErrorKind::WouldBlock);
    let mut dialed = expect_link(&a, &b, true);
    assert!(dialed.socket().nodelay().unwrap() && accepted.socket().nodelay().unwrap());
    let (mut on_the_wire, mut heard) = ([0; 100], Vec::new());
    dialed.socket().set_nonblocking(false).unwrap();
    assert!(dialed.socket().peek(&mut on_the_wire).unwrap() > 5);
    dialed.read(&mut [0; 100], |bytes| heard.write_all(bytes)).unwrap();
    assert!(heard == b"hello" && !on_the_wire.windows(5).any(|bytes| bytes == heard));
}

#[test_fork::test]
fn a_link_whose_socket_fills_loses_nothing() {
    let (a, b, bytes) = (Host::new(1), Host::new(2), value(1, 40 * MIB).1);
    a.transport.dial_link(b.peer());
    let (mut writer, mut reader) = (expect_link(&a, &b, true), expect_link(&b, &a, false));
    let (mut rest, mut heard, mut scratch, mut times_full) =
        (&bytes[..], Vec::new(), [0; 50_000], 0);
    while heard.len() < bytes.len() {
        while let Ok(taken @ 1..) = writer.write(rest) {
            rest = &rest[taken..];
        }
        times_full += usize::from(writer.flush().is_err());
        while reader.read(&mut scratch, |bytes| heard.write_all(bytes)).is_ok() {}
    }
    assert!(heard == bytes && times_full > 0);
}

#[test_fork::test]
fn only_the_right_secret_cluster_and_node_get_a_link() {
    let host = Host::new(1);
    for secret in [&b""[..], b"the tide is in"] {
        let stranger = Host::start(2, "127.0.0.1:0", secret);
        expect_refusal(&stranger, host.peer());
        expect_refusal(&host, stranger.peer());
    }
    let encrypting = Host::encrypting(2);
    expect_refusal(&encrypting, host.peer());
    expect_refusal(&host, encrypting.peer());
    let other = Host::new(3);
    expect_refusal(&other, Peer { node: NodeId(4), ..host.peer() });
    for identity in [None, Some((ClusterId(5), other.id))] {
        other.transport.set_identity(identity);
        expect_refusal(&other, host.peer());
        expect_refusal(&host, other.peer());
    }
    expect_refusal(&host, Peer { node: other.id, address: "no port".into() });
    expect_refusal(&host, impostor(other.id).1);
    assert!(host.events.try_recv().is_err());
}

#[test_fork::test]
fn a_peer_that_never_speaks_fails_the_dial() {
    let (_listener, silent) = impostor(NodeId(2));
    expect_refusal(&Host::new(1), silent);
}

#[test_fork::test]
fn another_version_is_told_so_and_gets_nothing() {
    let host = Host::new(1);
    let mut tls = moorings_tls::Endpoint::new(SECRET, "node", 0).dial().unwrap();
    let mut stream = TcpStream::connect(host.transport.local_addr()).unwrap();
    let why = moorings_tls::AlertDescription::NoApplicationProtocol;
    let error = tls.complete_io(&mut stream).unwrap_err().downcast().ok();
    assert_eq!(error, Some(moorings_tls::Error::AlertReceived(why)));
    assert!(pester(stream, &[]).is_empty() && host.events.try_recv().is_err());
}

#[test_fork::test]
fn a_recorded_handshake_is_worthless() {
    let (a, b) = (Host::new(1), Host::new(2));
    let (listener, peer) = impostor(b.id);
    a.transport.dial_link(peer.clone());
    let (_, _, [dialers, acceptors]) = hijack(&listener, &b);
    expect_link(&a, &b, true);
    expect_link(&b, &a, false);
    pester(TcpStream::connect(b.transport.local_addr()).unwrap(), &dialers);
    assert!(b.events.try_recv().is_err());

    // Nor does the recorded welcome pass, nor the dialer's own words.
    a.transport.dial_link(peer.clone());
    pester(listener.accept().unwrap().0, &acceptors);
    assert!(matches!(a.event(), Event::DialFailed { .. }));
    a.transport.dial_link(peer);
    let mirror = listener.accept().unwrap().0;
    _ = std::io::copy(&mut &mirror, &mut &mirror);
    assert!(matches!(a.event(), Event::DialFailed { .. }));
}

#[test_fork::test]
fn a_restarted_node_gets_its_port_back() {
    let (a, b) = (Host::new(1), Host::start(2, "127.0.0.9:0", SECRET));
    a.transport.dial_link(b.peer());
    let _links = (expect_link(&a, &b, true), expect_link(&b, &a, false));
    let address = b.peer().address;
    drop(b);
    Host::start(3, &address, SECRET);
}

#[test_fork::test]
fn silent_strangers_are_bounded_and_keep_nobody_out() {
    let (a, b) = (Host::new(1), Host::new(2));
    let connect = |_| TcpStream::connect(b.transport.local_addr()).unwrap();
    let mut strangers: Vec<_> = (0..270).map(connect).collect();
    a.transport.dial_link(b.peer());
    expect_link(&a, &b, true);
    for (stranger, limit) in [(0, 1), (269, 10)] {
        strangers[stranger].set_read_timeout(Some(Duration::from_secs(limit))).unwrap();
        strangers[stranger].read_to_end(&mut Vec::new()).unwrap();
    }
}

#[test_fork::test]
fn strangers_who_keep_coming_do_not_push_out_a_slow_member() {
    let (a, b) = (Host::new(1), Host::new(2));
    let proxy = Proxy::on_replies(b.peer(), Lane::default());
    proxy.hold();
    a.transport.dial_link(proxy.peer.clone());
    eventually(|| proxy.passed() > 0);
    let connect = |_| TcpStream::connect(b.transport.local_addr()).unwrap();
    let mut strangers: Vec<_> = (0..300).map(connect).collect();
    strangers[40].set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    strangers[40].read_to_end(&mut Vec::new()).unwrap();
    proxy.release();
    expect_link(&a, &b, true);
}

#[test_fork::test]
fn garbage_before_or_after_the_handshake_harms_only_its_own_connection() {
    let (a, b) = (Host::new(1), Host::new(2));
    let (id, bytes) = value(1, 100_000);
    b.publish(id, &bytes);
    let (listener, peer) = impostor(b.id);
    let byte = prop_oneof![0..3u8, any::<u8>(), Just(0xff)];
    let body = || prop::collection::vec(byte.clone(), 0..56);
    let piece = prop_oneof![
        body(),
        // What looks like a record of TLS, and what has the length of a frame.
        (20..24u8, body())
            .prop_map(|(kind, body)| [vec![kind, 3, 3, 0, body.len() as u8], body].concat()),
        prop::collection::vec(byte.clone(), FRAME_BYTES),
    ];
    proptest!(|(pieces in prop::collection::vec(piece, 0..5))| {
        let garbage = pieces.concat();
        pester(TcpStream::connect(b.transport.local_addr()).unwrap(), &garbage);

        let (sender, answers) = mpsc::channel();
        let done = move |answers| sender.send(answers).unwrap();
        a.transport.ask(vec![peer.clone()], Vec::new(), Duration::from_secs(20), done);
        let (near, far, _) = hijack(&listener, &b);
        pester(far, &garbage);
        pester(near, &garbage);
        prop_assert!(answers.recv().unwrap()[0].is_none());

        let (listener, peer) = impostor(b.id);
        a.transport.forget(b.id);
        let pull = a.pull(id, 0, bytes.len(), &[peer]);
        let (near, far, _) = hijack(&listener, &b);
        pester(far, &garbage);
        pester(near, &garbage);
        pull.set_sources(vec![b.peer()]);
        a.expect_bytes(pull, &bytes);
    });
}

#[test_fork::test]
fn answers_come_back_in_order_with_a_gap_for_each_failure() {
    let asker = Host::new(1);
    let [quick, mute, rude, garbled, wordy] = [2, 3, 4, 5, 6].map(Host::new);
    let flip_at = Some(handshake_bytes().1 + FRAME_BYTES + 1);
    let proxy = Proxy::on_replies(garbled.peer(), Lane { flip_at, ..Lane::default() });
    let gone = impostor(NodeId(7)).1;
    let peers = vec![mute.peer(), rude.peer(), quick.peer(), proxy.peer, wordy.peer(), gone];
    let (sender, answers) = mpsc::channel();
    let done = move |answers| sender.send(answers).unwrap();
    asker.transport.ask(peers, b"status".to_vec(), Duration::from_secs(3), done);
    let long = value(1, 5 * MIB).1;
    let replies = [(quick, long.clone()), (garbled, vec![1; 9]), (wordy, vec![0; 64 * MIB + 1])];
    for (host, reply) in &replies {
        let Event::Question { question, answer } = host.event() else { panic!() };
        assert_eq!(question, b"status");
        answer.send(reply.clone());
    }
    drop(rude.event());
    assert!(answers.recv().unwrap() == [None, None, Some(long), None, None, None]);
}

#[test_fork::test]
fn a_seek_is_answered_only_by_the_store_that_is_sought_whoever_that_now_is() {
    let [seeker, sought] = [1, 2].map(Host::new);
    seeker.transport.seek(CLUSTER, sought.peer(), 3, Vec::new());
    assert!(seeker.events.recv_timeout(PROMPT).is_err());
    for identity in [None, Some((CLUSTER, NodeId(9)))] {
        sought.transport.set_identity(identity);
        seeker.transport.seek(CLUSTER, sought.peer(), 2, Vec::new());
        assert!(matches!(seeker.event(), Event::Reached { peer } if peer == sought.id));
    }
}

#[test_fork::test]
fn no_detour_is_looked_for_while_a_peer_has_lapsed() {
    let [seeker, third] = [1, 2].map(Host::new);
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = Peer { node: NodeId(3), address: mute.local_addr().unwrap().to_string() };
    let to_third = Proxy::new(third.peer(), Lane::default(), Lane::default());
    seeker.transport.warm(peer.clone());
    seeker.transport.warm(to_third.peer.clone());
    let dials_after_doubting = |has_lapsed| {
        seeker.transport.set_lapsed(peer.node, has_lapsed);
        for _ in 0..40 {
            seeker.transport.doubt_path(peer.node);
            std::thread::sleep(Duration::from_millis(50));
        }
        to_third.connections.load(std::sync::atomic::Ordering::SeqCst)
    };
    assert_eq!(dials_after_doubting(true), 1);
    assert!(dials_after_doubting(false) > 1);
}
