//! Nonsense from a node that has the secret. `tests/` has all that can be tried without it.

use std::sync::mpsc;

use moorings_shm::{Room, Store};
use moorings_types::GroupId;
use proptest::prelude::*;

use super::*;
use crate::{channel::Channel, socket::within};

const BYTES: [u8; 1000] = [7; 1000];

fn start(node: u32) -> (Transport, mpsc::Receiver<Event>, Peer) {
    let (sender, events) = mpsc::channel();
    let listen = ([127, 0, 0, 1], 0).into();
    let config =
        Config { listen, secret: b"the tide is out".into(), encrypts_values: false, store: 1 };
    let transport = Transport::start(config, move |event| drop(sender.send(event))).unwrap();
    transport.set_identity(Some((ClusterId(1), NodeId(node))));
    let peer = Peer { node: NodeId(node), address: transport.local_addr().to_string() };
    (transport, events, peer)
}

async fn babble(mut channel: Channel, frames: &[[u8; 32]]) {
    for frame in frames {
        _ = channel.send(frame).await;
    }
    _ = within(Duration::from_millis(2), channel.receive::<[u8; 32]>()).await;
}

#[test]
fn senseless_frames_under_a_good_seal_harm_only_their_own_connection() {
    let ((puller, events, _), (source, _, at_source)) = (start(1), start(2));
    let (store, value) = (Store::new(1 << 24).unwrap(), ValueId::new(GroupId(1), 1));
    let room = || store.allocate(BYTES.len() as u64, Room::Saved).unwrap();
    let mut blob = room();
    blob.as_mut_slice().copy_from_slice(&BYTES);
    source.publish(value, blob.freeze());
    let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let byte = prop_oneof![3 => 0..3u8, 1 => any::<u8>(), 1 => Just(0xff)];
    proptest!(|(frames in prop::collection::vec(prop::array::uniform32(byte), 0..5))| {
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        puller.forget(at_source.node);
        let pull = puller.pull(value, 0, room(), vec![Peer { address, ..at_source.clone() }]);
        runtime.block_on(async {
            let socket = listener.accept().await.unwrap().0;
            let (session, ..) = handshake::accept(&source.shared, socket, || ()).await.unwrap();
            babble(session.into_channel(), &frames).await;
            let membership = puller.shared.membership().unwrap();
            for purpose in [Purpose::Bulk(Lane::Short), Purpose::Question] {
                let session = handshake::dial(&puller.shared, &membership, &at_source, purpose);
                babble(session.await.unwrap().into_channel(), &frames).await;
            }
        });
        pull.set_sources(vec![at_source.clone()]);
        loop {
            if let Event::Pulled { blob, .. } = events.recv_timeout(Duration::from_secs(20)).unwrap() {
                break prop_assert_eq!(blob.as_slice(), BYTES);
            }
        }
    });
}
