//! Pulls on the thread that starts them.

use std::{os::fd::OwnedFd, sync::atomic::Ordering::SeqCst, thread, time::Duration};

use moorings_transport::{Event, InlinePulls, Pull};
use rustix::event::{EventfdFlags, epoll, eventfd};

use crate::{
    harness::*,
    proxy::{Lane, Proxy},
};

fn lend_this_thread(host: &Host) -> (InlinePulls, OwnedFd) {
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
    (host.transport.pull_inline(poller.try_clone().unwrap()).unwrap(), poller)
}

fn sleep_until_pulled(inline: &mut InlinePulls, host: &Host, pull: Pull, expected: &[u8]) {
    for _ in 0..2000 {
        inline.sleep(Duration::from_millis(10), thread::sleep);
        if let Ok(Event::Pulled { pull: id, blob }) = host.events.try_recv() {
            return assert!(id == pull.id() && blob.as_slice() == expected);
        }
    }
    panic!("it never came");
}

#[test]
fn a_crowded_thread_leaves_its_pulls_to_another_and_they_share_a_connection() {
    let ([puller, source, _], id, bytes) = three_hosts(MIB);
    let proxy = Proxy::on_replies(source.peer(), Lane::default());
    let pull = || puller.pull(id, 0, MIB, std::slice::from_ref(&proxy.peer));
    let (mut inline, _poller) = lend_this_thread(&puller);
    for _ in 0..3 {
        let waiting = pull();
        assert!(puller.events.recv_timeout(Duration::from_millis(100)).is_err());
        sleep_until_pulled(&mut inline, &puller, waiting, &bytes);

        thread::sleep(Duration::from_millis(200));
        inline.sleep(Duration::ZERO, drop);
        puller.expect_bytes(pull(), &bytes);

        inline.sleep(Duration::from_millis(500), thread::sleep);
        inline.sleep(Duration::ZERO, drop);
    }
    assert_eq!(proxy.connections.load(SeqCst), 1);
}

#[test]
fn pulls_from_a_silent_host_hold_up_neither_the_thread_nor_other_pulls() {
    let ([puller, silent, source], id, bytes) = three_hosts(MIB);
    let proxy = Proxy::on_replies(silent.peer(), Lane { hold_at: 1.into(), ..Lane::default() });
    let (mut inline, poller) = lend_this_thread(&puller);
    let stuck = [(); 4].map(|()| puller.pull(id, 0, MIB, std::slice::from_ref(&proxy.peer)));
    puller.fetch(id, &bytes, &[source.peer()]);

    let rung = eventfd(1, EventfdFlags::CLOEXEC).unwrap();
    epoll::add(&poller, &rung, epoll::EventData::new_u64(0), epoll::EventFlags::IN).unwrap();
    inline.sleep(Duration::from_secs(3600), |rest| assert!(rest.is_zero()));

    drop(stuck);
    inline.sleep(Duration::ZERO, drop);
    assert_eq!(puller.store.usage().used, 0);
    inline.sleep(PROMPT, |rest| assert_eq!(rest, PROMPT));
}
