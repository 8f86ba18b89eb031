//! How every connection starts.
//!
//! TLS shows that both ends have the secret. Inside it, the dialer says who it is, whom it wants and
//! what for, and the acceptor gives its verdict. So a connection that is relayed to another node is
//! refused, and one that is relayed to the right node tells the relay nothing.

use std::{
    collections::HashMap,
    io::{self, Read, Write},
    mem::{Discriminant, discriminant},
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use moorings_tls::{AlertDescription, Connection, Endpoint, Error};
use moorings_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    LinkStream, Peer, Shared,
    channel::Channel,
    lock,
    path::Through,
    peers::{Lane, Membership},
    socket::{self, unless_late},
    wire::{self, MESSAGE_BYTES},
};

/// Covers all that nodes say to each other, on links and in the log too.
pub const VERSION: u16 = 43;
pub const TIME_LIMIT: Duration = Duration::from_secs(3);
const COMPLAINT_GAP: Duration = Duration::from_secs(10);
/// Ours are a few hundred bytes at most, so a longer one is not worth waiting for.
const LONGEST_RECORD_BYTES: usize = 2048;
/// More than a jumbo frame, since a path may lose only the packets that are too large for it.
pub const PADDING_BYTES: usize = 10_000;

pub fn endpoint(secret: &[u8]) -> Endpoint {
    Endpoint::new(secret, "node", VERSION)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Purpose {
    Link,
    Bulk(Lane),
    Question,
    /// Only to see whether the handshake succeeds, and full packets then pass both ways.
    Probe,
    /// A probe that only the process with this store answers, whether or not it is a member.
    Seek(u64),
    /// The acceptor seeks that store at that member's address, and says whether it answered.
    ProbeOf(NodeId, u64),
    /// All that follows the handshake is for that member.
    Forward {
        to: NodeId,
        is_link: bool,
    },
    /// For the log, whoever the two are and whether or not they are members.
    Control,
    /// The acceptor probes the dialer, and says how that went.
    DialBack,
    /// Like `Bulk`, but it is the acceptor that pulls.
    Reversed(Lane),
    /// Like `Question` and `Bulk`, for a [salvage](crate::salvage), so whoever the two are.
    SalvageTable,
    SalvageValues,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Greeting {
    cluster: ClusterId,
    pub from: NodeId,
    to: NodeId,
    pub purpose: Purpose,
    pub is_forwarded: bool,
    encrypts_values: bool,
}

impl Greeting {
    pub fn new(shared: &Shared, membership: &Membership, to: NodeId, purpose: Purpose) -> Self {
        let (cluster, from) = (membership.cluster, membership.me);
        let encrypts_values = shared.encrypts_values;
        Self { cluster, from, to, purpose, is_forwarded: false, encrypts_values }
    }

    pub fn as_nobody(shared: &Shared, purpose: Purpose) -> Self {
        Self::new(shared, &Membership::new(ClusterId(0), NodeId(0)), NodeId(0), purpose)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Verdict {
    Welcome,
    WrongCluster,
    WrongNode,
    WrongEncryption,
}

impl Verdict {
    fn into_result(self) -> Result<(), Failure> {
        match self {
            Self::Welcome => Ok(()),
            Self::WrongCluster => Err(Failure::WrongCluster),
            Self::WrongNode => Err(Failure::WrongNode),
            Self::WrongEncryption => Err(Failure::WrongEncryption),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it speaks another version: run the same release on every host")]
    WrongVersion,
    #[error("its secret differs from this node's: give every node the same --secret-file")]
    WrongSecret,
    #[error("it belongs to another cluster: check that both nodes have the same --join")]
    WrongCluster,
    #[error("the node that was dialed is not, or not yet, the member at that address")]
    WrongNode,
    #[error("only one of the two has --encrypt-values: give it to every node, or to none")]
    WrongEncryption,
    #[error(
        "what it sent was garbage, replayed or altered: check that the address is a node's, and \
         that the network is sound"
    )]
    Garbage,
    #[error("it did not finish the handshake in time")]
    TimedOut,
    #[error("{0}: check that `ulimit -n` allows 30 open files for each host")]
    NotAccepted(io::Error),
    #[error(
        "this node forwards for hosts that can't reach each other, and is short of open files: \
         mend the network, or raise `ulimit -n`"
    )]
    TooManyForwarded,
    #[error(transparent)]
    Network(io::Error),
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Garbage,
            _ => Self::Network(error),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::NoApplicationProtocol
            | Error::AlertReceived(AlertDescription::NoApplicationProtocol) => Self::WrongVersion,
            Error::InvalidCertificate(_) | Error::AlertReceived(AlertDescription::AccessDenied) => {
                Self::WrongSecret
            }
            _ => Self::Garbage,
        }
    }
}

/// Logs each kind of failure now and then, however often it happens.
#[derive(Default)]
pub struct Complaints(Mutex<HashMap<Discriminant<Failure>, Instant>>);

impl Complaints {
    pub fn make(&self, address: &str, failure: &Failure) {
        // These come with every restart or lost host, which the node reports in its own words.
        if matches!(failure, Failure::WrongNode | Failure::TimedOut | Failure::Network(_)) {
            return tracing::debug!("no connection with {address}: {failure}");
        }
        let mut last = lock(&self.0);
        if last.get(&discriminant(failure)).is_none_or(|at| at.elapsed() >= COMPLAINT_GAP) {
            last.insert(discriminant(failure), Instant::now());
            tracing::warn!("no connection with {address}: {failure}");
        }
    }

    /// For a channel that has failed. Only bytes that were not genuine are worth a warning.
    pub fn make_if_garbled(&self, node: NodeId, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.make(&node.to_string(), &Failure::Garbage);
        }
    }
}

/// On the present path to that peer, and again on any that replaces it meanwhile.
pub async fn dial(
    shared: &Shared,
    membership: &Membership,
    peer: &Peer,
    purpose: Purpose,
) -> io::Result<Session> {
    let path = membership.pool(peer.node).path.clone();
    loop {
        let taken = path.take();
        let dialing = dial_through(taken.through(), shared, membership, peer, purpose);
        if let Some(outcome) = taken.guard(dialing).await {
            path.note_dial(outcome.as_ref().err());
            let outcome = outcome.inspect_err(|why| {
                path.doubt();
                shared.complaints.make(&peer.address, why);
            });
            return outcome.map_err(io::Error::other);
        }
    }
}

pub async fn dial_through(
    through: Through,
    shared: &Shared,
    membership: &Membership,
    peer: &Peer,
    purpose: Purpose,
) -> Result<Session, Failure> {
    let greeting = |to, purpose, is_forwarded| Greeting {
        is_forwarded,
        ..Greeting::new(shared, membership, to, purpose)
    };
    let directly = async |to: &Peer, purpose| {
        let began = Instant::now();
        let socket = match purpose {
            Purpose::Link if membership.pool(to.node).has_narrow_link.load(Relaxed) => {
                socket::connect_narrowly(shared, &to.address).await?
            }
            _ => socket::connect(shared, &to.address).await?,
        };
        let session = greet(shared, socket, greeting(to.node, purpose, false)).await?;
        lock(&membership.congestion).note_handshake(to.node, began, Instant::now());
        Ok::<_, Failure>(session)
    };
    let handshake = async {
        let Some(third) = through else { return directly(peer, purpose).await };
        let third = membership.introduced(third).ok_or(Failure::WrongNode)?;
        let is_link = matches!(purpose, Purpose::Link);
        let session = directly(&third, Purpose::Forward { to: peer.node, is_link }).await?;
        greet(shared, session.into_socket(), greeting(peer.node, purpose, true)).await
    };
    unless_late(TIME_LIMIT, handshake).await.unwrap_or(Err(Failure::TimedOut))
}

async fn greet(shared: &Shared, socket: TcpStream, greeting: Greeting) -> Result<Session, Failure> {
    let mut session = Session::open(shared, socket, greeting).await?;
    session.pad_if_probe(greeting.purpose).await?;
    Ok(session)
}

/// Also returns who has dialed and why, and the membership under which they were let in. `on_named`
/// is called as soon as the caller has asked for this cluster by its name in TLS.
pub async fn accept(
    shared: &Shared,
    socket: TcpStream,
    on_named: impl FnOnce(),
) -> Result<(Session, Greeting, Arc<Membership>), Failure> {
    let handshake = async {
        let mut session = Session { socket, tls: Box::new(shared.endpoint.accept()?) };
        let hello = session.read_record().await;
        match (&*session.tls, shared.endpoint.was_named_by(&session.tls)) {
            (_, true) => hello.map(|()| on_named())?,
            (Connection::Server(caller), _) if caller.server_name().is_some() => {
                return Err(Failure::WrongSecret);
            }
            _ => return hello.and(Err(Failure::Garbage)),
        }
        session.flush().await?;
        let greeting: Greeting = session.receive().await?;
        let membership = match greeting.purpose {
            Purpose::Seek(store) if store != shared.store => None,
            Purpose::Control
            | Purpose::Seek(_)
            | Purpose::SalvageTable
            | Purpose::SalvageValues => {
                Some(Arc::new(Membership::new(greeting.cluster, greeting.to)))
            }
            _ => shared.membership(),
        };
        let verdict = match &membership {
            Some(here) if here.cluster != greeting.cluster => Verdict::WrongCluster,
            _ if greeting.encrypts_values != shared.encrypts_values => Verdict::WrongEncryption,
            Some(here) if here.me == greeting.to => Verdict::Welcome,
            _ => Verdict::WrongNode,
        };
        session.send(&verdict).await?;
        verdict.into_result()?;
        if let Purpose::Probe | Purpose::Seek(_) = greeting.purpose {
            let mut padding = vec![0; PADDING_BYTES];
            session.socket.read_exact(&mut padding).await?;
            session.socket.write_all(&padding).await?;
        }
        Ok((session, greeting, membership.ok_or(Failure::WrongNode)?))
    };
    unless_late(TIME_LIMIT, handshake).await.unwrap_or(Err(Failure::TimedOut))
}

/// TLS on a socket. It reads one record at a time, and so nothing that comes after the handshake.
pub struct Session {
    socket: TcpStream,
    tls: Box<Connection>,
}

impl Session {
    /// The dialer's side, as far as the verdict.
    pub async fn open(
        shared: &Shared,
        socket: TcpStream,
        greeting: Greeting,
    ) -> Result<Self, Failure> {
        let mut session = Self { socket, tls: Box::new(shared.endpoint.dial()?) };
        while session.tls.is_handshaking() {
            session.flush().await?;
            session.read_record().await?;
        }
        session.send(&greeting).await?;
        session.receive::<Verdict>().await?.into_result()?;
        Ok(session)
    }

    pub async fn pad_if_probe(&mut self, purpose: Purpose) -> io::Result<()> {
        if let Purpose::Probe | Purpose::Seek(_) = purpose {
            let mut padding = vec![0; PADDING_BYTES];
            self.socket.write_all(&padding).await?;
            self.socket.read_exact(&mut padding).await?;
        }
        Ok(())
    }

    pub fn into_link(self) -> io::Result<LinkStream> {
        let (socket, sending, receiving) = self.into_channel().into_parts()?;
        Ok(LinkStream::new(socket.into_std()?, sending, receiving))
    }

    pub fn into_socket(self) -> TcpStream {
        self.socket
    }

    pub fn into_channel(self) -> Channel {
        let [dialers, acceptors] = [b"dialer".as_slice(), b"acceptor"].map(|sender| {
            (self.tls.export_keying_material([0; 32], b"EXPORTER-moorings-channel", Some(sender)))
                .expect("the handshake is over")
        });
        match *self.tls {
            Connection::Client(_) => Channel::new(self.socket, dialers, acceptors),
            Connection::Server(_) => Channel::new(self.socket, acceptors, dialers),
        }
    }

    async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.tls.writer().write_all(&wire::encode(message))?;
        self.flush().await
    }

    /// TLS gives out nothing until its handshake has succeeded.
    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Failure> {
        while self.read_record().await.map(|()| self.tls.wants_read())? {}
        let mut message = [0; MESSAGE_BYTES];
        self.tls.reader().read_exact(&mut message).map_err(|_| Failure::Garbage)?;
        Ok(wire::decode(&message)?)
    }

    async fn flush(&mut self) -> io::Result<()> {
        let mut records = Vec::new();
        while self.tls.wants_write() {
            self.tls.write_tls(&mut records)?;
        }
        self.socket.write_all(&records).await
    }

    async fn read_record(&mut self) -> Result<(), Failure> {
        let mut header = [0; 5];
        self.socket.read_exact(&mut header).await?;
        let [20..=23, 3, 1 | 3, high, low] = header else { return Err(Failure::Garbage) };
        let len = usize::from(u16::from_be_bytes([high, low]));
        if len > LONGEST_RECORD_BYTES {
            return Err(Failure::Garbage);
        }
        let mut record = header.to_vec();
        record.resize(header.len() + len, 0);
        self.socket.read_exact(&mut record[header.len()..]).await?;
        let mut rest = &record[..];
        while !rest.is_empty() && self.tls.read_tls(&mut rest)? > 0 {}
        if let Err(error) = self.tls.process_new_packets() {
            // The alert that tells the other end why.
            _ = self.flush().await;
            return Err(error.into());
        }
        Ok(())
    }
}
