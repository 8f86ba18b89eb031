use std::{
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use moorings_shm::{
    Blob, Room, Store,
    sums::{self, PIECE_BYTES, Sum},
};
use moorings_transport::{Config, Errand, Event, Peer, Pull, Transport};
use moorings_types::{ClusterId, GroupId, NodeId, ValueId};

pub const CLUSTER: ClusterId = ClusterId(u64::MAX);
pub const SECRET: &[u8] = b"the tide is out";
pub const MIB: usize = 1 << 20;
const WAIT: Duration = Duration::from_secs(20);

pub struct Host {
    pub id: NodeId,
    pub transport: Transport,
    pub store: Store,
    pub events: mpsc::Receiver<Event>,
}

impl Host {
    pub fn new(id: u32) -> Self {
        Self::start(id, "127.0.0.1:0", SECRET)
    }

    pub fn start(id: u32, listen: &str, secret: &[u8]) -> Self {
        let (listen, secret) = (listen.parse().unwrap(), secret.into());
        Self::with(id, Config { listen, secret, encrypts_values: false, store: id.into() })
    }

    pub fn encrypting(id: u32) -> Self {
        let (listen, secret) = (([127, 0, 0, 1], 0).into(), SECRET.into());
        Self::with(id, Config { listen, secret, encrypts_values: true, store: id.into() })
    }

    fn with(id: u32, config: Config) -> Self {
        let (sender, events) = mpsc::channel();
        // These hosts have no links on which to ask for a reversal.
        let on_event = move |event| match event {
            Event::ReversalWanted { .. } => {}
            event => drop(sender.send(event)),
        };
        let transport = Transport::start(config, on_event).unwrap();
        transport.set_identity(Some((CLUSTER, NodeId(id))));
        Self { id: NodeId(id), transport, store: Store::new(1 << 30).unwrap(), events }
    }

    pub fn peer(&self) -> Peer {
        Peer { node: self.id, address: self.transport.local_addr().to_string() }
    }

    /// As an array.
    pub fn publish(&self, value: ValueId, bytes: &[u8]) {
        let blob = self.blob(bytes);
        blob.prefix(0).allow_in_clear();
        self.transport.publish(value, blob);
    }

    pub fn blob(&self, bytes: &[u8]) -> Blob {
        let mut blob = self.store.allocate(bytes.len() as u64, Room::Saved).unwrap();
        blob.as_mut_slice().copy_from_slice(bytes);
        blob.freeze()
    }

    pub fn pull(&self, value: ValueId, offset: usize, len: usize, sources: &[Peer]) -> Pull {
        let into = self.store.allocate(len as u64, Room::Fetched).unwrap();
        self.transport.pull(value, offset as u64, into, sources.to_vec())
    }

    pub fn pull_for(&self, errand: Errand, value: ValueId, len: usize, source: &Peer) -> Pull {
        let into = self.store.allocate(len as u64, Room::Fetched).unwrap();
        self.transport.pull_for(errand, value, into, vec![source.clone()])
    }

    pub fn event(&self) -> Event {
        self.events.recv_timeout(WAIT).expect("no event came")
    }

    #[track_caller]
    pub fn expect_bytes(&self, pull: Pull, expected: &[u8]) {
        let deadline = Instant::now() + WAIT;
        loop {
            match self.event() {
                Event::Pulled { pull: id, blob } => {
                    assert_eq!(id, pull.id());
                    assert!(!blob.is_shared());
                    return assert!(blob.as_slice() == expected, "wrong bytes");
                }
                Event::Lacking { .. } => assert!(Instant::now() < deadline, "always lacking"),
                other => panic!("{other:?}"),
            }
        }
    }

    /// Pulls a whole value, checks it, and returns how long that took.
    #[track_caller]
    pub fn fetch(&self, value: ValueId, expected: &[u8], sources: &[Peer]) -> Duration {
        let start = Instant::now();
        self.expect_bytes(self.pull(value, 0, expected.len(), sources), expected);
        start.elapsed()
    }
}

/// A value whose bytes differ from every other's, and from place to place.
pub fn value(serial: u64, len: usize) -> (ValueId, Vec<u8>) {
    let word = |index: u64| (index + (serial << 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let bytes = (1..).flat_map(|index| word(index).to_le_bytes()).take(len).collect();
    (ValueId::new(GroupId(1), serial), bytes)
}

#[track_caller]
pub fn eventually(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + WAIT;
    while !condition() {
        assert!(Instant::now() < deadline, "it never happened");
        thread::sleep(Duration::from_millis(2));
    }
}

/// Well under every time limit, so a pull this quick did not wait for one.
pub const PROMPT: Duration = Duration::from_secs(1);

/// A puller, and two sources that both have the value.
pub fn three_hosts(len: usize) -> ([Host; 3], ValueId, Vec<u8>) {
    let (id, bytes) = value(1, len);
    let hosts = [1, 2, 3].map(Host::new);
    hosts[1..].iter().for_each(|host| host.publish(id, &bytes));
    (hosts, id, bytes)
}

/// Gives a blob the sums that a worker would have made of these bytes.
pub type Summing = fn(&Blob, &[u8]);

/// Each kind of sum, in the clear and encrypted.
pub const SUMMINGS: [Summing; 4] =
    [sum::<true, true>, sum::<true, false>, sum::<false, true>, sum::<false, false>];

fn sum<const IS_KEYED: bool, const IS_CLEAR: bool>(blob: &Blob, bytes: &[u8]) {
    for (piece, start) in bytes.chunks(PIECE_BYTES).zip((0..).step_by(PIECE_BYTES)) {
        let sum =
            if IS_KEYED { Sum::Keyed(sums::keyed(piece)) } else { Sum::Plain(sums::plain(piece)) };
        blob.sums().unwrap().add(start..start + piece.len(), sum);
    }
    if IS_CLEAR {
        blob.prefix(0).allow_in_clear();
    }
}

/// Waits until the place of a host's first value can be used again, and says whether it still has these bytes.
pub fn first_room_comes_back_with(host: &Host, bytes: &[u8]) -> bool {
    let take = || host.store.allocate(bytes.len() as u64, Room::Warm).filter(|it| it.offset() == 0);
    eventually(|| is_first_room_punched(host) || take().is_some());
    take().is_some_and(|mut room| room.as_mut_slice() == bytes)
}

pub fn is_first_room_punched(host: &Host) -> bool {
    let mut start = [1; 8];
    rustix::io::pread(&host.store, &mut start, 0).unwrap();
    start == [0; 8]
}
