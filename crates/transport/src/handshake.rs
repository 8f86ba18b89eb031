//! How every connection starts.
//!
//! Both sides send a greeting with a fresh nonce. The dialer then makes its claim, signed over both
//! nonces, and the acceptor gives a signed verdict. The dialer signs first, so a stranger who
//! connects learns nothing to guess the secret from.

use std::{
    collections::HashMap,
    io,
    mem::{Discriminant, discriminant},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use hmac::{Hmac, Mac};
use moorings_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tokio::{net::TcpStream, time::timeout};

use crate::{
    Peer, Shared, lock,
    peers::{Lane, Membership},
    socket, wire,
};

const MAGIC: [u8; 8] = *b"moorings";
/// Covers all that nodes say to each other, on links too.
const VERSION: u16 = 12;
const TIME_LIMIT: Duration = Duration::from_secs(3);
const COMPLAINT_GAP: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Purpose {
    Link,
    Bulk(Lane),
    Question,
}

/// Keeps this shape in every version, so that a mismatch can be explained.
#[derive(Serialize, Deserialize)]
struct Greeting {
    magic: [u8; 8],
    version: u16,
    nonce: Nonce,
}

type Nonce = [u8; 32];
type Signature = [u8; 32];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    cluster: ClusterId,
    pub from: NodeId,
    to: NodeId,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Verdict {
    Welcome,
    WrongSecret,
    WrongCluster,
    WrongNode,
}

impl Verdict {
    fn into_result(self) -> Result<(), Failure> {
        match self {
            Self::Welcome => Ok(()),
            Self::WrongSecret => Err(Failure::WrongSecret),
            Self::WrongCluster => Err(Failure::WrongCluster),
            Self::WrongNode => Err(Failure::WrongNode),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it speaks version {0} and this node {VERSION}: run the same release on every host")]
    WrongVersion(u16),
    #[error("its secret differs from this node's: give every node the same --secret-file")]
    WrongSecret,
    #[error("it belongs to another cluster: check that both nodes have the same --registry")]
    WrongCluster,
    #[error("the node that was dialed is not, or not yet, the member at that address")]
    WrongNode,
    #[error("it sent garbage: check that the address is a node's, and that the network is sound")]
    Garbage,
    #[error("it did not finish the handshake in time")]
    TimedOut,
    #[error("{0}: check that `ulimit -n` allows 30 open files for each host")]
    NotAccepted(io::Error),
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
}

pub async fn dial(
    shared: &Shared,
    membership: &Membership,
    peer: &Peer,
    purpose: Purpose,
) -> io::Result<TcpStream> {
    let claim = Claim { cluster: membership.cluster, from: membership.me, to: peer.node, purpose };
    let handshake = async {
        let mut stream = socket::connect(shared.local_addr, &peer.address).await?;
        let (mine, theirs) = greet(&mut stream).await?;
        let transcript = Transcript { secret: &shared.secret, nonces: [mine, theirs], claim };
        wire::send(&mut stream, &(claim, transcript.sign(None))).await?;
        let (verdict, signature): (Verdict, _) = wire::receive(&mut stream).await?;
        if !transcript.verify(Some(verdict), &signature) {
            return Err(Failure::WrongSecret);
        }
        verdict.into_result().map(|()| stream)
    };
    let outcome = timeout(TIME_LIMIT, handshake).await.unwrap_or(Err(Failure::TimedOut));
    outcome.inspect_err(|why| shared.complaints.make(&peer.address, why)).map_err(io::Error::other)
}

/// Returns who has dialed and why, and the membership under which they were let in.
pub async fn accept(
    shared: &Shared,
    stream: &mut TcpStream,
) -> Result<(Claim, Arc<Membership>), Failure> {
    let handshake = async {
        let (mine, theirs) = greet(stream).await?;
        let (claim, signature): (Claim, _) = wire::receive(stream).await?;
        let transcript = Transcript { secret: &shared.secret, nonces: [theirs, mine], claim };
        if !transcript.verify(None, &signature) {
            wire::send(stream, &(Verdict::WrongSecret, Signature::default())).await?;
            return Err(Failure::WrongSecret);
        }
        let membership = shared.membership();
        let verdict = match &membership {
            Some(here) if here.cluster != claim.cluster => Verdict::WrongCluster,
            Some(here) if here.me == claim.to => Verdict::Welcome,
            _ => Verdict::WrongNode,
        };
        wire::send(stream, &(verdict, transcript.sign(Some(verdict)))).await?;
        verdict.into_result()?;
        Ok((claim, membership.ok_or(Failure::WrongNode)?))
    };
    timeout(TIME_LIMIT, handshake).await.unwrap_or(Err(Failure::TimedOut))
}

/// Returns this side's nonce and the other's.
async fn greet(stream: &mut TcpStream) -> Result<(Nonce, Nonce), Failure> {
    let mut nonce = Nonce::default();
    getrandom::fill(&mut nonce).map_err(|error| io::Error::other(error.to_string()))?;
    wire::send(stream, &Greeting { magic: MAGIC, version: VERSION, nonce }).await?;
    match wire::receive(stream).await? {
        Greeting { magic: MAGIC, version: VERSION, nonce: theirs } => Ok((nonce, theirs)),
        Greeting { magic: MAGIC, version, .. } => Err(Failure::WrongVersion(version)),
        Greeting { .. } => Err(Failure::Garbage),
    }
}

/// What both sides sign. The acceptor adds its verdict, so neither signature can pass as the other.
struct Transcript<'a> {
    secret: &'a [u8],
    /// The dialer's, then the acceptor's.
    nonces: [Nonce; 2],
    claim: Claim,
}

impl Transcript<'_> {
    fn mac(&self, verdict: Option<Verdict>) -> Hmac<Sha256> {
        Hmac::new_from_slice(self.secret)
            .expect("HMAC takes a key of any length")
            .chain_update(self.nonces.as_flattened())
            .chain_update(wire::frame(&(MAGIC, VERSION, self.claim, verdict)))
    }

    fn sign(&self, verdict: Option<Verdict>) -> Signature {
        self.mac(verdict).finalize().into_bytes().into()
    }

    fn verify(&self, verdict: Option<Verdict>, signature: &Signature) -> bool {
        self.mac(verdict).verify_slice(signature).is_ok()
    }
}
