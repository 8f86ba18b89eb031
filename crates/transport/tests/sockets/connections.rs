use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::mpsc,
    time::Duration,
};

use moorings_transport::{Event, Peer};
use moorings_types::{ClusterId, NodeId};
use proptest::prelude::*;

use crate::{
    harness::*,
    proxy::{Lane, Proxy},
};

#[track_caller]
fn expect_link(host: &Host, other: &Host, expected_dialed: bool) -> TcpStream {
    let Event::Link { me, peer, dialed, stream } = host.event() else { panic!("no link") };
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

/// A frame that gets past the checksum, whatever it says.
fn frame(body: &[u8]) -> Vec<u8> {
    let mut frame = body.to_vec();
    frame.resize(56, 0);
    frame.extend(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &frame).to_le_bytes());
    frame
}

/// Lets `dialer` do a real handshake with `host`, and then takes over both ends.
fn hijack(listener: &TcpListener, host: &Host) -> (TcpStream, TcpStream, Vec<u8>) {
    let mut near = listener.accept().unwrap().0;
    let mut far = TcpStream::connect(host.transport.local_addr()).unwrap();
    let (mut frame, mut said) = ([0; 64], Vec::new());
    for _ in 0..2 {
        near.read_exact(&mut frame).and_then(|()| far.write_all(&frame)).unwrap();
        said.extend(frame);
        far.read_exact(&mut frame).and_then(|()| near.write_all(&frame)).unwrap();
    }
    (near, far, said)
}

fn impostor(node: NodeId) -> (TcpListener, Peer) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, Peer { node, address })
}

#[test]
fn a_link_is_a_clean_socket_from_the_listening_address() {
    let (a, b) =
        (Host::start(u32::MAX, "127.0.0.7:0", SECRET), Host::start(2, "127.0.0.8:0", SECRET));
    a.transport.dial_link(b.peer());
    let mut accepted = expect_link(&b, &a, false);
    accepted.write_all(b"hello").unwrap();
    assert_eq!(accepted.peer_addr().unwrap().ip(), a.transport.local_addr().ip());
    assert_eq!(accepted.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    let mut dialed = expect_link(&a, &b, true);
    assert!(dialed.nodelay().unwrap() && accepted.nodelay().unwrap());
    let mut heard = [0; 5];
    dialed.set_nonblocking(false).and_then(|()| dialed.read_exact(&mut heard)).unwrap();
    assert_eq!(&heard, b"hello");
}

#[test]
fn only_the_right_secret_cluster_and_node_get_a_link() {
    let host = Host::new(1);
    for secret in [&b""[..], b"the tide is in"] {
        let stranger = Host::start(2, "127.0.0.1:0", secret);
        expect_refusal(&stranger, host.peer());
        expect_refusal(&host, stranger.peer());
    }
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

#[test]
fn a_peer_that_never_speaks_fails_the_dial() {
    let (_listener, silent) = impostor(NodeId(2));
    expect_refusal(&Host::new(1), silent);
}

#[test]
fn another_version_gets_only_a_greeting() {
    let host = Host::new(1);
    let greet = |version: u8| {
        let greeting = frame(&[&b"moorings"[..], &[version]].concat());
        let stream = TcpStream::connect(host.transport.local_addr()).unwrap();
        pester(stream, &[greeting, frame(&[])].concat())
    };
    let version = greet(0)[8];
    assert_eq!(greet(version).len(), 128);
    assert!(greet(version + 1).len() <= 64);
}

#[test]
fn a_recorded_handshake_is_worthless() {
    let (a, b) = (Host::new(1), Host::new(2));
    let (listener, peer) = impostor(b.id);
    a.transport.dial_link(peer.clone());
    let (_, _, recording) = hijack(&listener, &b);
    expect_link(&a, &b, true);
    expect_link(&b, &a, false);
    pester(TcpStream::connect(b.transport.local_addr()).unwrap(), &recording);
    assert!(b.events.try_recv().is_err());

    // Nor does the dialer's own signature pass for a welcome.
    a.transport.dial_link(peer);
    let mut stream = listener.accept().unwrap().0;
    let mut heard = [0; 64];
    stream.read_exact(&mut heard).and_then(|()| stream.write_all(&heard)).unwrap();
    stream.read_exact(&mut heard).unwrap();
    stream.write_all(&frame(&heard[12..45])).unwrap();
    assert!(matches!(a.event(), Event::DialFailed { .. }));
}

#[test]
fn a_restarted_node_gets_its_port_back() {
    let (a, b) = (Host::new(1), Host::start(2, "127.0.0.9:0", SECRET));
    a.transport.dial_link(b.peer());
    let _links = (expect_link(&a, &b, true), expect_link(&b, &a, false));
    let address = b.peer().address;
    drop(b);
    Host::start(3, &address, SECRET);
}

#[test]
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

#[test]
fn garbage_before_or_after_the_handshake_harms_only_its_own_connection() {
    let (a, b) = (Host::new(1), Host::new(2));
    let (id, bytes) = value(1, 100_000);
    b.publish(id, &bytes);
    let (listener, peer) = impostor(b.id);
    let byte = prop_oneof![0..3u8, any::<u8>(), Just(0xff)];
    let body = || prop::collection::vec(byte.clone(), 0..56);
    let piece = prop_oneof![
        body(),
        body().prop_map(|body| frame(&body)),
        body().prop_map(|rest| frame(&[&[1, 1], &rest[..]].concat())),
        Just(frame(b"moorings\x01")),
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
        prop_assert!(answers.recv().unwrap()[0].as_ref().is_none_or(Vec::is_empty));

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

#[test]
fn answers_come_back_in_order_with_a_gap_for_each_failure() {
    let asker = Host::new(1);
    let [quick, mute, rude, garbled, wordy] = [2, 3, 4, 5, 6].map(Host::new);
    let proxy = Proxy::on_replies(garbled.peer(), Lane { flip_at: Some(193), ..Lane::default() });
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
