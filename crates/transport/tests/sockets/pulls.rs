use std::{
    collections::HashMap,
    sync::atomic::Ordering::SeqCst,
    thread,
    time::{Duration, Instant},
};

use moorings_shm::Room;
use moorings_transport::{Errand, Event, Peer, Pull};
use moorings_types::NodeId;
use tokio::sync::watch;

use crate::{
    harness::*,
    proxy::{FRAME_BYTES, Lane, Proxy, handshake_bytes, hijack},
};

#[test_fork::test]
fn every_size_and_part_arrives_over_one_short_connection_and_one_for_each_stripe() {
    every_size_and_part_arrives([1, 2].map(Host::new));
    every_size_and_part_arrives([1, 2].map(Host::encrypting));
}

fn every_size_and_part_arrives([puller, source]: [Host; 2]) {
    let proxy = Proxy::on_replies(source.peer(), Lane::default());
    let sources = [proxy.peer.clone()];
    let sizes = [0, 1, 4096, 65536, 65537, MIB - 1, MIB, MIB + 1, 9 * MIB + 7];
    for (serial, len) in (1..).zip(sizes) {
        let (id, bytes) = value(serial, len);
        source.publish(id, &bytes);
        for part in [0..len, len / 3..len - len / 4, len..len] {
            puller.expect_bytes(puller.pull(id, part.start, part.len(), &sources), &bytes[part]);
        }
        source.transport.withdraw(id);
    }
    assert!(
        (2..=1 + moorings_shm::stripes::of(9 * MIB + 7).len())
            .contains(&proxy.connections.load(SeqCst))
    );
    eventually(|| source.store.usage().used == 0 && puller.store.usage().used == 0);
}

#[test_fork::test]
fn a_thousand_pulls_at_once_share_a_few_connections() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let proxy = Proxy::on_replies(source.peer(), Lane::default());
    let mut open = HashMap::new();
    let values: Vec<_> = (0..1000).map(|serial| value(serial, serial as usize * 131)).collect();
    values.iter().for_each(|(id, bytes)| source.publish(*id, bytes));
    for (id, bytes) in &values {
        let pull = puller.pull(*id, 0, bytes.len(), std::slice::from_ref(&proxy.peer));
        open.insert(pull.id(), (pull, bytes));
    }
    while !open.is_empty() {
        let Event::Pulled { pull, blob } = puller.event() else { panic!() };
        assert!(blob.as_slice() == *open.remove(&pull).unwrap().1);
    }
    assert!(proxy.connections.load(SeqCst) <= 8);
}

#[test_fork::test]
fn connections_that_only_a_burst_needed_are_closed_and_one_stays_warm() {
    let ([puller, source, _], id, bytes) = three_hosts(100);
    let proxies = [(); 2].map(|()| Proxy::on_replies(source.peer(), Lane::default()));
    let idler = Host::new(4);
    for (host, proxy) in [&puller, &idler].into_iter().zip(&proxies) {
        proxy.hold();
        let burst = [(); 8].map(|()| host.pull(id, 0, 100, std::slice::from_ref(&proxy.peer)));
        eventually(|| proxy.connections.load(SeqCst) >= 8);
        proxy.release();
        burst.iter().for_each(|_| assert!(matches!(host.event(), Event::Pulled { .. })));
    }
    let dialed = || proxies.each_ref().map(|proxy| proxy.connections.load(SeqCst));
    let after_burst = dialed();
    // One goes on pulling, which must not keep all its connections fresh.
    for _ in 0..60 {
        puller.fetch(id, &bytes, std::slice::from_ref(&proxies[0].peer));
        thread::sleep(Duration::from_millis(500));
    }
    for proxy in &proxies {
        eventually(|| proxy.connections.load(SeqCst) - proxy.replies.ended.load(SeqCst) == 1);
    }
    for (host, proxy) in [&puller, &idler].into_iter().zip(&proxies) {
        host.fetch(id, &bytes, std::slice::from_ref(&proxy.peer));
    }
    assert_eq!(dialed(), after_burst);
}

#[test_fork::test]
fn a_flipped_bit_anywhere_is_caught() {
    thread::scope(|scope| {
        for len in [100, 2 * MIB + 100] {
            // A piece that travels under a sum has no tag.
            scope.spawn(move || flip_bits(Host::new, len, len == 100));
            scope.spawn(move || flip_bits(Host::encrypting, len, true));
        }
    });
}

fn flip_bits(start: fn(u32) -> Host, len: usize, has_tags: bool) {
    const PIECE_BYTES: usize = 256 << 10;
    const TAG_BYTES: usize = 16;
    let (source, (id, bytes), (asked, answered)) = (start(2), value(1, len), handshake_bytes());
    source.publish(id, &bytes);
    // The handshake and the first frames, then each piece's last byte and as many more as a tag has.
    let (first, tag_bytes) = (answered + 2 * FRAME_BYTES, if has_tags { TAG_BYTES } else { 0 });
    let end_of = |n| first + n * (tag_bytes + FRAME_BYTES) + len.min((n + 1) * PIECE_BYTES);
    let ends = (0..len.div_ceil(PIECE_BYTES)).map(end_of);
    let last = ends.clone().next_back().unwrap() + tag_bytes;
    let around_ends = ends.flat_map(|end| end - 1..=end + TAG_BYTES);
    let places = (0..first + 8).step_by(3).chain(around_ends.filter(|&place| place < last));
    for (puller, place) in (10..).map(start).zip(places) {
        let flip = || Lane { flip_at: Some(place), ..Lane::default() };
        let proxy = Proxy::on_replies(source.peer(), flip());
        puller.fetch(id, &bytes, &[proxy.peer]);
        assert_eq!(proxy.connections.load(SeqCst), 2, "reply byte {place}");
        if place < asked + FRAME_BYTES {
            puller.transport.forget(source.id);
            let proxy = Proxy::new(source.peer(), flip(), Lane::default());
            puller.fetch(id, &bytes, &[proxy.peer]);
            assert_eq!(proxy.connections.load(SeqCst), 2, "request byte {place}");
        }
    }
}

#[test_fork::test]
fn only_what_is_allowed_in_the_clear_travels_so_even_by_way_of_another_host() {
    for (start, is_allowed, is_seen) in [
        (Host::new as fn(_) -> _, true, true),
        (Host::new, false, false),
        (Host::encrypting, true, false),
    ] {
        let (hosts, (id, bytes)) = ([1, 2, 3].map(start), value(1, MIB + 5000));
        let mut blob = hosts[0].blob(&bytes);
        if is_allowed {
            blob.prefix(0).allow_in_clear();
        }
        for pair in hosts.windows(2) {
            pair[0].transport.publish(id, blob);
            let proxy = Proxy::on_replies(pair[0].peer(), Lane::recorded());
            let _pull = pair[1].pull(id, 0, bytes.len(), std::slice::from_ref(&proxy.peer));
            let Event::Pulled { blob: pulled, .. } = pair[1].event() else { panic!() };
            let heard = proxy.replies.take_recording();
            for sample in bytes.chunks(100_000).map(|run| &run[..16]) {
                assert_eq!(heard.windows(16).any(|run| run == sample), is_seen);
            }
            assert!(pulled.as_slice() == bytes);
            blob = pulled;
        }
    }
}

#[test_fork::test]
fn a_genuine_reply_passes_for_no_other_on_its_own_connection_or_the_next() {
    use std::io::{Read, Write};
    let ([puller, source, _], id, bytes) = three_hosts(100);
    let (other, other_bytes) = value(2, 100);
    source.publish(other, &other_bytes);
    let relay = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = [Peer { node: source.id, address: relay.local_addr().unwrap().to_string() }];
    let (mut request, mut reply) = ([0; FRAME_BYTES], [0; 2 * FRAME_BYTES + 116]);

    let pull = puller.pull(id, 0, 100, &peer);
    let (mut near, mut far, _) = hijack(&relay, &source);
    near.read_exact(&mut request).and_then(|()| far.write_all(&request)).unwrap();
    far.read_exact(&mut reply).and_then(|()| near.write_all(&reply)).unwrap();
    puller.expect_bytes(pull, &bytes);

    let pull = puller.pull(other, 0, 100, &peer);
    for _ in 0..2 {
        near.read_exact(&mut request).and_then(|()| near.write_all(&reply)).unwrap();
        (near, _, _) = hijack(&relay, &source);
    }
    pull.set_sources(vec![source.peer()]);
    puller.expect_bytes(pull, &other_bytes);
}

#[test_fork::test]
fn a_cut_transfer_resumes_from_its_last_good_chunk() {
    let ([puller, source, _], id, bytes) = three_hosts(16 * MIB);
    let cut = Lane { cut_at: Some(12 * MIB + MIB / 2), ..Lane::default() };
    let proxy = Proxy::on_replies(source.peer(), cut);
    puller.fetch(id, &bytes, std::slice::from_ref(&proxy.peer));
    assert!((16 * MIB + 1000..17 * MIB).contains(&proxy.passed()));
}

#[test_fork::test]
fn a_source_that_refuses_is_passed_over() {
    let ([puller, first, second], id, bytes) = three_hosts(MIB);
    puller.fetch(id, &bytes, &[first.peer()]);
    let sources = [first.peer(), second.peer()];
    drop(first);
    assert!(puller.fetch(id, &bytes, &sources) < PROMPT);
}

#[test_fork::test]
fn a_source_that_was_silent_is_tried_last() {
    let ([puller, first, second], id, bytes) = three_hosts(100);
    let proxy = Proxy::on_replies(first.peer(), Lane::default());
    proxy.hold();
    for _ in 0..20 {
        puller.fetch(id, &bytes, &[proxy.peer.clone(), second.peer()]);
    }
    assert!(proxy.connections.load(SeqCst) <= 3);
    proxy.release();
}

#[test_fork::test]
fn the_only_source_may_pause_for_longer_than_every_limit() {
    let ([puller, source, _], id, bytes) = three_hosts(8 * MIB);
    let hold = Lane { hold_at: (3 * MIB).into(), ..Lane::default() };
    let proxy = Proxy::on_replies(source.peer(), hold);
    let pull = puller.pull(id, 0, bytes.len(), std::slice::from_ref(&proxy.peer));
    assert!(puller.events.recv_timeout(Duration::from_secs(9)).is_err());
    proxy.release();
    puller.expect_bytes(pull, &bytes);
}

#[test_fork::test]
fn sources_that_always_seem_stalled_still_deliver() {
    let ([puller, first, second], id, bytes) = three_hosts(2 * MIB);
    // Every gap is longer than the puller's first patience.
    let slow = || Lane { delay: Duration::from_millis(60), ..Lane::default() };
    let proxies = [first.peer(), second.peer()].map(|peer| Proxy::on_replies(peer, slow()));
    puller.fetch(id, &bytes, &proxies.each_ref().map(|proxy| proxy.peer.clone()));
    assert!(proxies.iter().map(Proxy::passed).sum::<usize>() < 4 * MIB);
}

#[test_fork::test]
fn sources_that_answer_at_once_and_then_crawl_do_not_displace_each_other_for_ever() {
    let ([puller, first, second], id, bytes) = three_hosts(MIB);
    let crawl = || Lane { rest: Duration::from_millis(60), ..Lane::default() };
    let proxies = [first.peer(), second.peer()].map(|peer| Proxy::on_replies(peer, crawl()));
    puller.fetch(id, &bytes, &proxies.each_ref().map(|proxy| proxy.peer.clone()));
    assert!(proxies.iter().map(Proxy::passed).sum::<usize>() < 3 * MIB);
}

#[test_fork::test]
fn lacking_is_reported_with_the_view_and_asked_again_at_a_bounded_rate() {
    let (puller, source) = (Host::new(1), Host::new(2));
    let (id, bytes) = value(1, 5000);
    source.transport.set_view(7);
    let pull = puller.pull(id, 0, bytes.len(), &[source.peer()]);
    let Event::Lacking { pull: which, value, source: who, view } = puller.event() else { panic!() };
    assert_eq!((which, value, who, view), (pull.id(), id, source.id, 7));
    let start = Instant::now();
    thread::sleep(Duration::from_secs(2));
    assert!(puller.events.try_iter().count() as f64 <= 10.0 + 2.0 * start.elapsed().as_secs_f64());
    source.publish(id, &bytes);
    puller.expect_bytes(pull, &bytes);
}

#[test_fork::test]
fn bytes_beyond_a_value_are_never_served() {
    let ([puller, source, _], id, _) = three_hosts(100);
    for (offset, len) in [(0, 101), (100, 1), (101, 0), (usize::MAX, 2)] {
        let pull = puller.pull(id, offset, len, &[source.peer()]);
        while !matches!(puller.event(), Event::Lacking { pull: which, .. } if which == pull.id()) {}
    }
}

#[test_fork::test]
fn sources_can_be_replaced() {
    let ([puller, first, second], id, bytes) = three_hosts(MIB);
    let pull = puller.pull(id, 0, bytes.len(), &[]);
    first.transport.withdraw(id);
    pull.set_sources(vec![first.peer()]);
    assert!(matches!(puller.event(), Event::Lacking { .. }));
    pull.set_sources(vec![first.peer(), second.peer()]);
    puller.expect_bytes(pull, &bytes);
}

#[test_fork::test]
fn a_source_that_has_been_asked_keeps_its_turn_when_another_is_listed() {
    let ([puller, first, second], id, bytes) = three_hosts(5 * MIB);
    let proxy = Proxy::on_replies(first.peer(), Lane::default());
    proxy.hold();
    let began = Instant::now();
    let pull = puller.pull(id, 0, bytes.len(), std::slice::from_ref(&proxy.peer));
    pull.set_sources(vec![proxy.peer.clone(), second.peer()]);
    puller.expect_bytes(pull, &bytes);
    assert!(
        began.elapsed() >= Duration::from_millis(250),
        "a long pull waits so long for each source"
    );
    proxy.release();
}

#[test_fork::test]
fn a_very_large_value_comes_on_several_connections_and_only_a_broken_stripe_comes_again() {
    let len = 130 * MIB + 3;
    let ([puller, source, _], id, bytes) = three_hosts(len);
    let faults = Lane { flip_at: Some(30 * MIB), cut_at: Some(90 * MIB), ..Lane::default() };
    let proxy = Proxy::on_replies(source.peer(), faults);
    let sources = std::slice::from_ref(&proxy.peer);
    puller.expect_bytes(puller.pull(id, 0, len, sources), &bytes);
    assert!(proxy.connections.load(SeqCst) >= 4 && proxy.passed() < len + 40 * MIB);
    puller.expect_bytes(puller.pull(id, 7, len - 9, sources), &bytes[7..len - 2]);

    proxy.hold();
    drop(puller.pull(id, 0, len, sources));
    eventually(|| puller.store.usage().used == 0);
}

#[test_fork::test]
fn a_withdrawn_value_is_kept_until_its_transfer_ends() {
    // The short one lies whole in socket buffers when its pages are reused.
    for len in [MIB / 8, 64 * MIB] {
        let ([puller, source, _], id, bytes) = three_hosts(len);
        let hold = Lane {
            hold_at: 1000.into(),
            counts_by_connection: true,
            holds_each: true,
            ..Lane::default()
        };
        let proxy = Proxy::on_replies(source.peer(), hold);
        let (other, other_bytes) = value(2, len);
        let pull = puller.pull(id, 0, len, std::slice::from_ref(&proxy.peer));
        eventually(|| proxy.replies.held.load(SeqCst) >= moorings_shm::stripes::of(len).len());
        source.transport.withdraw(id);
        thread::sleep(Duration::from_millis(100));
        source.publish(other, &other_bytes);
        proxy.release();
        puller.expect_bytes(pull, &bytes);
        eventually(|| source.store.usage().used == len as u64);
    }
}

#[test_fork::test]
fn a_stalled_puller_does_not_keep_a_withdrawn_value() {
    use std::io::{Read, Write};
    let ([puller, source, _], id, _) = three_hosts(64 * MIB);
    // Relays the handshake and the request, and then neither reads nor hangs up.
    let relay = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let _pull = puller.pull(id, 0, 64 * MIB, &[Peer { node: source.id, address }]);
    let ((mut near, mut far, _), mut frame) = (hijack(&relay, &source), [0; FRAME_BYTES]);
    near.read_exact(&mut frame).and_then(|()| far.write_all(&frame)).unwrap();
    far.read_exact(&mut frame).and_then(|()| near.write_all(&frame)).unwrap();
    source.transport.withdraw(id);
    assert!(source.store.usage().used > 0);
    eventually(|| source.store.usage().used == 0);
}

/// Gives pulls that take all of this errand's turns with the source, and never end.
fn take_every_turn(puller: &Host, errand: Errand, len: usize, source: &Host) -> impl Sized {
    let (id, bytes) = value(2, len);
    source.publish(id, &bytes);
    let lane = Lane {
        hold_at: 1000.into(),
        counts_by_connection: true,
        holds_each: true,
        ..Lane::default()
    };
    let proxy = Proxy::on_replies(source.peer(), lane);
    let pull = |_| puller.pull_for(errand, id, len, &proxy.peer);
    // Each is given up after some seconds, and then waits again ahead of any that came later.
    let pulls: Vec<_> = (0..if len > MIB { 170 } else { 400 }).map(pull).collect();
    eventually(|| proxy.replies.held.load(SeqCst) >= 8);
    (pulls, proxy)
}

/// Its blob is shared, since it is on offer to other hosts.
fn expect_beside_a_backlog(puller: &Host, pull: Pull, expected: &[u8]) {
    let Event::Pulled { pull: id, blob } = puller.event() else { panic!("another event came") };
    assert!(id == pull.id() && blob.as_slice() == expected);
}

#[test_fork::test]
fn a_backlog_of_one_errand_holds_up_no_other() {
    const ERRANDS: [Errand; 4] = [Errand::Fetch, Errand::Backup, Errand::Repair, Errand::Body];
    for (busy, len) in ERRANDS.into_iter().zip([MIB, 5 * MIB, 5 * MIB, MIB]) {
        let ([puller, source, _], id, bytes) = three_hosts(len);
        let _backlog = take_every_turn(&puller, busy, len, &source);
        for errand in ERRANDS.into_iter().filter(|errand| *errand != busy) {
            expect_beside_a_backlog(
                &puller,
                puller.pull_for(errand, id, len, &source.peer()),
                &bytes,
            );
        }
    }
}

#[test_fork::test]
fn a_fetch_that_becomes_a_repair_leaves_the_fetches_backlog() {
    let ([puller, source, _], id, bytes) = three_hosts(MIB);
    let _backlog = take_every_turn(&puller, Errand::Fetch, MIB, &source);
    let pull = puller.pull_for(Errand::Fetch, id, MIB, &source.peer());
    pull.set_errand(Errand::Repair);
    expect_beside_a_backlog(&puller, pull, &bytes);
}

#[test_fork::test]
fn stalled_long_pulls_do_not_hold_up_a_short_one() {
    let ([puller, source, _], id, bytes) = three_hosts(32 * MIB);
    let proxy = Proxy::on_replies(source.peer(), Lane { hold_at: 1.into(), ..Lane::default() });
    let stall = |_| puller.pull(id, 0, bytes.len(), std::slice::from_ref(&proxy.peer));
    let _stalled: Vec<_> = (0..20).map(stall).collect();
    eventually(|| proxy.connections.load(SeqCst) >= 4);
    assert!(puller.fetch(id, &bytes[..MIB], &[source.peer()]) < PROMPT);
    proxy.release();
}

#[test_fork::test]
fn cancelling_returns_the_blob_on_both_sides() {
    let ([puller, source, _], id, bytes) = three_hosts(64 * MIB);
    let proxy = Proxy::on_replies(source.peer(), Lane { hold_at: MIB.into(), ..Lane::default() });
    let pull = puller.pull(id, 0, bytes.len(), std::slice::from_ref(&proxy.peer));
    eventually(|| proxy.passed() > MIB);
    source.transport.withdraw(id);
    drop(pull);
    eventually(|| puller.store.usage().used == 0);
    proxy.release();
    eventually(|| source.store.usage().used == 0);
    assert!(puller.events.try_recv().is_err());
}

#[test_fork::test]
fn a_node_never_answers_under_an_identity_that_it_has_lost() {
    let ([puller, source, _], id, bytes) = three_hosts(100);
    puller.fetch(id, &bytes, &[source.peer()]);
    source.transport.set_identity(Some((CLUSTER, NodeId(9))));
    let pull = puller.pull(id, 0, bytes.len(), &[source.peer()]);
    assert!(puller.events.recv_timeout(Duration::from_millis(300)).is_err());
    pull.set_sources(vec![Peer { node: NodeId(9), ..source.peer() }]);
    puller.expect_bytes(pull, &bytes);
}

#[test_fork::test]
fn a_pull_follows_a_writer_and_never_gets_what_is_not_yet_written() {
    for len in [MIB, 9 * MIB + 7] {
        let ((id, bytes), puller, source) = (value(1, len), Host::new(1), Host::new(2));
        let mut filling =
            source.store.allocate(len as u64, Room::Saved).unwrap().fill(len).remove(0);
        let (progress, written) = watch::channel(filling.finished().clone());
        source.transport.publish_growing(id, vec![written]);
        let pull = puller.pull(id, 0, len, &[source.peer()]);
        for piece in bytes.chunks(len / 3) {
            thread::sleep(Duration::from_millis(60));
            filling.unfinished()[..piece.len()].copy_from_slice(piece);
            filling.advance(piece.len());
            progress.send_replace(filling.finished().clone());
        }
        puller.expect_bytes(pull, &bytes);
        drop(progress);
        puller.fetch(id, &bytes, &[source.peer()]);
    }
}

#[test_fork::test]
fn bytes_that_no_longer_match_their_kept_checksums_are_not_believed() {
    SUMMINGS.into_iter().for_each(pull_beside_a_spoiled_copy);
}

fn pull_beside_a_spoiled_copy(sum: Summing) {
    let ([puller, spoiled, sound], (id, bytes)) = ([1, 2, 3].map(Host::new), value(1, 2 * MIB + 5));
    for host in [&spoiled, &sound] {
        let mut blob = host.store.allocate(bytes.len() as u64, Room::Saved).unwrap();
        blob.as_mut_slice().copy_from_slice(&bytes);
        blob.as_mut_slice()[MIB + 1] ^= u8::from(host.id == spoiled.id);
        let blob = blob.freeze();
        sum(&blob, &bytes);
        host.transport.publish(id, blob);
    }
    puller.fetch(id, &bytes, &[spoiled.peer(), sound.peer()]);
    puller.fetch(id, &bytes, &[sound.peer()]);
    // Now the spoiled one is asked again, for the rest, before the sound one has answered.
    let delay = Duration::from_millis(40);
    let slow = Proxy::on_replies(sound.peer(), Lane { delay, ..Lane::default() });
    Host::new(4).fetch(id, &bytes, &[spoiled.peer(), slow.peer.clone()]);
}

/// The puller can lose its core between its request and its first look for a reply.
#[test_fork::test]
fn a_long_pull_that_is_answered_at_once_keeps_no_hold_on_its_blob() {
    let ([puller, source], (id, bytes)) = ([1, 2].map(Host::new), value(1, 4 * MIB + 1));
    source.publish(id, &bytes);
    (0..200).for_each(|_| _ = puller.fetch(id, &bytes, &[source.peer()]));
}

#[test_fork::test]
fn a_pulled_copy_has_its_sources_own_sums() {
    for len in [MIB + 5, 9 * MIB + 5] {
        let ([puller, source], (id, bytes)) = ([1, 2].map(Host::new), value(1, len));
        let first = source.blob(&bytes);
        first.prefix(0).allow_in_clear();
        source.transport.publish(id, first.clone());
        let _pull = puller.pull(id, 0, len, &[source.peer()]);
        let Event::Pulled { blob: second, .. } = puller.event() else { panic!() };
        for piece in (0..len).step_by(MIB / 4).map(|start| start..len.min(start + MIB / 4)) {
            let [made, kept] = [&first, &second].map(|it| it.sums().unwrap().get(piece.clone()));
            assert!(made.is_some() && made == kept, "{piece:?}");
        }
    }
}
