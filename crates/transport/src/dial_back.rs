//! One node dials another, which dials it in turn and exchanges full packets with it.
//!
//! Invariant: a shortage of processors makes it unclear, and does not make it fail. The kernel opens a
//! connection however busy the node is, and the padding is hurried only after a prompt handshake.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use crate::{
    Peer, Shared,
    channel::Channel,
    handshake::{self, Failure, Greeting, Purpose, Session, TIME_LIMIT},
    peers::Membership,
    socket::{self, unless_late},
};

/// Long enough for a lost packet to be sent again.
const NETWORK_LIMIT: Duration = Duration::from_millis(1200);
const PROMPT_HANDSHAKE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DialBack {
    Worked,
    /// No connection opened, something else is at that address, or full packets did not pass.
    Failed,
    /// One of the two may only have been busy.
    Unclear,
}

pub async fn ask(shared: &Shared, membership: &Membership, peer: &Peer) -> DialBack {
    let mut channel = match dial(shared, membership, peer, Purpose::DialBack).await {
        Ok(session) => session.into_channel(),
        Err(outcome) => return outcome,
    };
    let answer = unless_late(TIME_LIMIT * 2, channel.receive()).await;
    answer.and_then(Result::ok).unwrap_or(DialBack::Unclear)
}

pub async fn answer(
    shared: Arc<Shared>,
    membership: Arc<Membership>,
    mut channel: Channel,
    greeting: Greeting,
) {
    // The caller may have only just joined.
    let mut joins = membership.joins.subscribe();
    let caller = unless_late(TIME_LIMIT, async {
        while membership.introduced(greeting.from).is_none() && joins.changed().await.is_ok() {}
        membership.introduced(greeting.from)
    });
    let outcome = match caller.await.flatten() {
        Some(caller) => dial(&shared, &membership, &caller, Purpose::Probe).await.err(),
        None => Some(DialBack::Unclear),
    };
    _ = channel.send(&outcome.unwrap_or(DialBack::Worked)).await;
}

/// By the present path. A failure starts a search for another, so that a cut with a way round is no wall.
async fn dial(
    shared: &Shared,
    membership: &Membership,
    peer: &Peer,
    purpose: Purpose,
) -> Result<Session, DialBack> {
    let path = membership.pool(peer.node).path.clone();
    if let third @ Some(_) = path.through() {
        let session = handshake::dial_through(third, shared, membership, peer, purpose).await;
        return session.map_err(|_| DialBack::Unclear);
    }
    let session = dial_directly(shared, membership, peer, purpose).await;
    if matches!(session, Err(DialBack::Failed)) {
        path.doubt();
    }
    session
}

async fn dial_directly(
    shared: &Shared,
    membership: &Membership,
    peer: &Peer,
    purpose: Purpose,
) -> Result<Session, DialBack> {
    // A name service that fails everybody must shut nobody off.
    let remotes = socket::recall(shared, &peer.address, TIME_LIMIT).await;
    let connecting = socket::connect_to_any(shared, remotes.map_err(|_| DialBack::Failed)?);
    let socket = unless_late(NETWORK_LIMIT, connecting).await;
    let socket = socket.and_then(Result::ok).ok_or(DialBack::Failed)?;
    let (began, greeting) = (Instant::now(), Greeting::new(shared, membership, peer.node, purpose));
    let mut session = match unless_late(TIME_LIMIT, Session::open(shared, socket, greeting)).await {
        Some(Ok(session)) => session,
        None | Some(Err(Failure::Network(_))) => return Err(DialBack::Unclear),
        Some(Err(_)) => return Err(DialBack::Failed),
    };
    let (limit, if_late) = match began.elapsed() < PROMPT_HANDSHAKE {
        true => (NETWORK_LIMIT, DialBack::Failed),
        false => (TIME_LIMIT, DialBack::Unclear),
    };
    let padded = unless_late(limit, session.pad_if_probe(purpose)).await.ok_or(if_late)?;
    padded.map(|()| session).map_err(|_| DialBack::Unclear)
}
