//! Bulk connections that the source dials, for a puller that can't.
//!
//! A firewall or a wrong address may let connections open only one way. The link still works then, so a
//! puller whose dial has failed asks there for a *reversal*. Its pool takes the connection like any other.
//!
//! Invariant: a puller goes on dialling, so a reversal that never comes costs nothing. For each peer and lane
//! it asks again only when a reversal has come, or after a second, so a peer that is only busy gets little more work.

use std::{
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use moorings_types::NodeId;
use tokio::{sync::Notify, time::sleep};

use crate::{
    Event, Peer, Shared,
    channel::Channel,
    handshake::{self, Purpose},
    lock,
    peers::{Lane, Membership},
    server,
};

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

/// The puller's side, for one peer and lane.
#[derive(Default)]
pub struct Reversals {
    state: Mutex<State>,
    arrivals: Notify,
}

#[derive(Default)]
struct State {
    has_dial_failed: bool,
    /// Of the reversal that has not come yet.
    asked_at: Option<Instant>,
}

impl Reversals {
    /// Gives `None` if a reversal came first, whose connection is then in the pool.
    pub async fn dial(
        &self,
        shared: &Shared,
        membership: &Membership,
        peer: &Peer,
        lane: Lane,
    ) -> io::Result<Option<Channel>> {
        let asking = async {
            loop {
                self.ask_if_due(shared, peer.node, lane);
                sleep(BETWEEN_LOOKS).await;
            }
        };
        let has_dial_failed = lock(&self.state).has_dial_failed;
        let outcome = tokio::select! {
            biased;
            outcome = handshake::dial(shared, membership, peer, Purpose::Bulk(lane)) => outcome,
            () = self.arrivals.notified() => return Ok(None),
            never = asking, if has_dial_failed => never,
        };
        lock(&self.state).has_dial_failed = outcome.is_err();
        self.ask_if_due(shared, peer.node, lane);
        outcome.map(|session| Some(session.into_channel()))
    }

    pub fn note_arrival(&self) {
        lock(&self.state).asked_at = None;
        self.arrivals.notify_one();
    }

    fn ask_if_due(&self, shared: &Shared, peer: NodeId, lane: Lane) {
        let mut state = lock(&self.state);
        if state.has_dial_failed && state.asked_at.is_none_or(|at| at.elapsed() >= ASK_AGAIN_AFTER)
        {
            state.asked_at = Some(Instant::now());
            drop(state);
            (shared.on_event)(Event::ReversalWanted { peer, lane });
        }
    }
}

/// The source's side.
pub async fn make(shared: Arc<Shared>, membership: Arc<Membership>, puller: Peer, lane: Lane) {
    let pool = membership.pool(puller.node);
    let dialling = handshake::dial(&shared, &membership, &puller, Purpose::Reversed(lane));
    if let Some(Ok(session)) = pool.closed.run_until_cancelled(dialling).await {
        server::start(shared, session.into_channel(), puller.node, lane, pool);
    }
}
