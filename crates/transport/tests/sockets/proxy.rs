//! A bad network between a dialer and its peer.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use moorings_transport::Peer;

/// Tests count a proxy's connections. On 127.0.0.1 it could be given the port of a host that another
/// test has just stopped, and whose peers still dial it.
const ADDRESS: &str = "127.255.0.1";

/// Places count one direction's bytes over all connections, so each fault strikes once.
#[derive(Default)]
pub struct Lane {
    pub bytes: AtomicUsize,
    /// How many connections have ended.
    pub ended: AtomicUsize,
    pub flip_at: Option<usize>,
    pub cut_at: Option<usize>,
    /// Nothing passes this place until it is reset to 0.
    pub hold_at: AtomicUsize,
    /// Before each 64 KiB or less.
    pub delay: Duration,
    /// After each 64 KiB or less of a value, so that handshakes and headers pass at once.
    pub rest: Duration,
}

pub struct Proxy {
    pub peer: Peer,
    pub connections: Arc<AtomicUsize>,
    pub replies: Arc<Lane>,
}

impl Proxy {
    pub fn new(target: Peer, requests: Lane, replies: Lane) -> Self {
        let listener = TcpListener::bind((ADDRESS, 0)).unwrap();
        let peer = Peer { node: target.node, address: listener.local_addr().unwrap().to_string() };
        let (requests, replies) = (Arc::new(requests), Arc::new(replies));
        let connections = Arc::new(AtomicUsize::new(0));
        let proxy = Self { peer, connections: connections.clone(), replies: replies.clone() };
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                connections.fetch_add(1, SeqCst);
                if let Ok(far) = TcpStream::connect(&target.address) {
                    requests.clone().join(near.try_clone().unwrap(), far.try_clone().unwrap());
                    replies.clone().join(far, near);
                }
            }
        });
        proxy
    }

    pub fn on_replies(target: Peer, replies: Lane) -> Self {
        Self::new(target, Lane::default(), replies)
    }

    pub fn passed(&self) -> usize {
        self.replies.bytes.load(SeqCst)
    }

    pub fn hold(&self) {
        self.replies.hold_at.store(self.passed().max(1), SeqCst);
    }

    pub fn release(&self) {
        self.replies.hold_at.store(0, SeqCst);
    }
}

impl Lane {
    fn join(self: Arc<Self>, from: TcpStream, to: TcpStream) {
        thread::spawn(move || {
            let _ = self.forward(&from, &to);
            let _ = to.shutdown(Shutdown::Both);
            self.ended.fetch_add(1, SeqCst);
        });
    }

    fn forward(&self, mut from: &TcpStream, mut to: &TcpStream) -> io::Result<()> {
        to.set_nodelay(true)?;
        let mut buffer = vec![0; 64 << 10];
        loop {
            let count = from.read(&mut buffer)?;
            let start = self.bytes.fetch_add(count, SeqCst);
            let here = |place: &usize| (start..start + count).contains(place);
            if count == 0 || self.cut_at.is_some_and(|place| here(&place)) {
                return Ok(());
            }
            if let Some(place) = self.flip_at.filter(here) {
                buffer[place - start] ^= 0x10;
            }
            while (1..start + count).contains(&self.hold_at.load(SeqCst)) {
                thread::sleep(Duration::from_millis(5));
            }
            thread::sleep(self.delay);
            to.write_all(&buffer[..count])?;
            if count > 1000 {
                thread::sleep(self.rest);
            }
        }
    }
}
