//! A bad network between a dialer and its peer.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use moorings_transport::{Event, Peer};

use crate::harness::Host;

/// A message on a bulk connection, and its tag.
pub const FRAME_BYTES: usize = 72;

/// Tests count a proxy's connections. On 127.0.0.1 it could be given the port of a host that another
/// test has just stopped, and whose peers still dial it.
const ADDRESS: &str = "127.255.0.1";

/// Places count one direction's bytes over all connections, so each fault strikes once.
#[derive(Default)]
pub struct Lane {
    pub bytes: AtomicUsize,
    /// Places count each connection's own bytes instead, and the first to get there is struck. So a
    /// fault that is meant for a value can't fall on the zeros of a trial. A hold then stops them all.
    pub counts_by_connection: bool,
    /// So many more are struck after the first, as for the other stripes of a value.
    pub further_strikes: usize,
    pub strikes: AtomicUsize,
    /// With that, a hold stops each connection at its own place instead.
    pub holds_each: bool,
    /// How many times a connection has come to a hold.
    pub held: AtomicUsize,
    /// How many connections have ended.
    pub ended: AtomicUsize,
    /// All that has passed, if there is somewhere to keep it.
    pub recording: Option<Mutex<Vec<u8>>>,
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
    pub requests: Arc<Lane>,
    pub replies: Arc<Lane>,
}

impl Proxy {
    pub fn new(target: Peer, requests: Lane, replies: Lane) -> Self {
        let listener = TcpListener::bind((ADDRESS, 0)).unwrap();
        let peer = Peer { node: target.node, address: listener.local_addr().unwrap().to_string() };
        let (requests, replies) = (Arc::new(requests), Arc::new(replies));
        let connections = Arc::new(AtomicUsize::new(0));
        let proxy = Self {
            peer,
            connections: connections.clone(),
            requests: requests.clone(),
            replies: replies.clone(),
        };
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
    pub fn recorded() -> Self {
        Self { recording: Some(Mutex::default()), ..Self::default() }
    }

    pub fn take_recording(&self) -> Vec<u8> {
        std::mem::take(&mut self.recording.as_ref().unwrap().lock().unwrap())
    }

    fn join(self: Arc<Self>, from: TcpStream, to: TcpStream) {
        thread::spawn(move || {
            let _ = self.forward(&from, &to);
            let _ = to.shutdown(Shutdown::Both);
            self.ended.fetch_add(1, SeqCst);
        });
    }

    fn forward(&self, mut from: &TcpStream, mut to: &TcpStream) -> io::Result<()> {
        to.set_nodelay(true)?;
        let (mut buffer, mut own_bytes) = (vec![0; 64 << 10], 0);
        loop {
            let count = from.read(&mut buffer)?;
            let all_bytes = self.bytes.fetch_add(count, SeqCst);
            let start = if self.counts_by_connection { own_bytes } else { all_bytes };
            own_bytes += count;
            let here = |place: &usize| {
                (start..start + count).contains(place)
                    && !(self.counts_by_connection
                        && self.strikes.fetch_add(1, SeqCst) > self.further_strikes)
            };
            if count == 0 || self.cut_at.is_some_and(|place| here(&place)) {
                return Ok(());
            }
            if let Some(place) = self.flip_at.filter(here) {
                buffer[place - start] ^= 0x10;
            }
            let is_held = || (1..start + count).contains(&self.hold_at.load(SeqCst));
            self.held.fetch_add(is_held().into(), SeqCst);
            while is_held() {
                if self.counts_by_connection && !self.holds_each {
                    _ = self.hold_at.fetch_min(1, SeqCst);
                }
                thread::sleep(Duration::from_millis(5));
            }
            self.recording.iter().for_each(|kept| kept.lock().unwrap().extend(&buffer[..count]));
            thread::sleep(self.delay);
            to.write_all(&buffer[..count])?;
            if count > 1000 {
                thread::sleep(self.rest);
            }
        }
    }
}

/// How much the dialer sends in a handshake, and how much the acceptor.
pub fn handshake_bytes() -> (usize, usize) {
    static MEASURED: std::sync::OnceLock<(usize, usize)> = std::sync::OnceLock::new();
    *MEASURED.get_or_init(|| {
        let (dialer, acceptor) = (Host::new(1), Host::new(2));
        let proxy = Proxy::on_replies(acceptor.peer(), Lane::default());
        dialer.transport.dial_link(proxy.peer.clone());
        assert!(matches!(dialer.event(), Event::Link { .. }));
        (proxy.requests.bytes.load(SeqCst), proxy.passed())
    })
}

/// Lets a dialer do a real handshake with `host`, and then takes over both ends. Also gives what
/// the dialer said, and what the host did.
pub fn hijack(listener: &TcpListener, host: &Host) -> (TcpStream, TcpStream, [Vec<u8>; 2]) {
    let (asked, answered) = handshake_bytes();
    let near = listener.accept().unwrap().0;
    let far = TcpStream::connect(host.transport.local_addr()).unwrap();
    let relay = |from: &TcpStream, mut to: &TcpStream, len: usize| {
        let (mut said, mut done) = (vec![0; len], 0);
        while done < len {
            let count = { from }.read(&mut said[done..]).unwrap();
            assert!(count > 0, "the handshake failed");
            to.write_all(&said[done..done + count]).unwrap();
            done += count;
        }
        said
    };
    let said = thread::scope(|scope| {
        let hosts = scope.spawn(|| relay(&far, &near, answered));
        [relay(&near, &far, asked), hosts.join().unwrap()]
    });
    (near, far, said)
}
