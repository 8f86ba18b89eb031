//! Finding the peers that full packets don't reach, so that a repair does not try them one by one.
//!
//! A trial can't: behind a wall with many hosts, those that it compares do no better than its suspect. So a
//! follower whose repair is held up is sent some padding. If that does not arrive, every other peer is sent
//! some too. It takes a new connection, which may go through a third or be dialled by the peer, as for a pull.
//!
//! Invariant: a peer that is *walled off* counts as slow to this node alone, and only until padding arrives.
//! So it loses no whole copy, and is still chosen when there is no other.

use std::{
    io,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use moorings_types::NodeId;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::trial;
use crate::{
    Shared,
    channel::{Channel, Cover},
    handshake::{self, PADDING_BYTES, Purpose},
    lock,
    peers::{Lane, Membership},
    socket::unless_late,
    wire::Route,
};

/// Long enough for a handshake, and for a lost packet to be sent again.
const NETWORK_LIMIT: Duration = Duration::from_secs(1);
/// A peer that takes longer over one may only be busy, or have to dial this node...
const PROMPT_HANDSHAKE: Duration = Duration::from_millis(250);
/// ...and so has this long.
const LONGEST_TRY: Duration = Duration::from_secs(4);
/// A dial that fails asks the peer to dial instead, so the next try may well work.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Before a peer that has had its padding is sent more.
const REST: Duration = Duration::from_secs(2);
/// Overload looks like a wall to every node at once, so in a large cluster each surveys the same few every time.
const SURVEYED_BEYOND_MESH: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// It has said that its repair crawls.
    Crawl,
    /// It is a newcomer, and its link stands still. It may be paused or dead.
    Silence,
    /// Some other peer has let this node down.
    Survey,
}

struct Watch {
    shared: Arc<Shared>,
    membership: Arc<Membership>,
    peer: NodeId,
}

/// Unless the peer is being watched already.
pub fn watch(shared: &Arc<Shared>, membership: &Arc<Membership>, peer: NodeId, cause: Cause) {
    if membership.introduced(peer).is_some() && lock(&membership.paces).begin_watch(peer) {
        let closed = membership.pool(peer).closed.clone();
        let watch = Watch { shared: shared.clone(), membership: membership.clone(), peer };
        shared.short_runtime.spawn(closed.run_until_cancelled_owned(watch.run(cause)));
    }
}

/// Unless there has just been one.
pub fn survey(shared: &Arc<Shared>, membership: &Arc<Membership>) {
    if !lock(&membership.paces).begin_survey(Instant::now()) {
        return;
    }
    let mut peers = membership.introductions();
    peers.retain(|peer| *peer != membership.me);
    if !membership.is_mesh() {
        peers.sort_unstable_by_key(|peer| (peer.0 ^ membership.me.0).wrapping_mul(0x9e37_79b9));
        peers.truncate(SURVEYED_BEYOND_MESH);
    }
    peers.into_iter().for_each(|peer| watch(shared, membership, peer, Cause::Survey));
}

pub async fn receive_padding(channel: &mut Channel) -> io::Result<()> {
    let mut padding = vec![0; PADDING_BYTES];
    while !channel.receive_piece(&mut padding, Cover::Encrypted, false).await? {}
    Ok(())
}

impl Watch {
    async fn run(self, cause: Cause) {
        match cause {
            Cause::Survey => self.judge(NETWORK_LIMIT, cause).await,
            _ if self.is_prompt().await => self.judge(NETWORK_LIMIT, cause).await,
            Cause::Crawl => self.judge(LONGEST_TRY, cause).await,
            Cause::Silence => {}
        }
        sleep(REST).await;
        lock(&self.membership.paces).end_watch(self.peer);
    }

    /// Ends once padding has arrived.
    async fn judge(&self, limit: Duration, cause: Cause) {
        let mut padding = pin!(self.pad_until_it_arrives());
        if unless_late(limit, &mut padding).await.is_some() {
            return;
        }
        info!("no full packets reach {}, so repairs go round it", self.peer);
        lock(&self.membership.paces).set_walled_off(self.peer, true);
        if cause != Cause::Survey {
            survey(&self.shared, &self.membership);
        }
        padding.await;
        info!("full packets reach {} again", self.peer);
        lock(&self.membership.paces).set_walled_off(self.peer, false);
    }

    async fn is_prompt(&self) -> bool {
        let Self { shared, membership, .. } = self;
        let Some(peer) = membership.introduced(self.peer) else { return false };
        let dial = handshake::dial(shared, membership, &peer, Purpose::Bulk(Lane::Short));
        matches!(timeout(PROMPT_HANDSHAKE, dial).await, Ok(Ok(_)))
    }

    async fn pad_until_it_arrives(&self) {
        let mut pause = FIRST_PAUSE;
        while unless_late(LONGEST_TRY, self.pad()).await != Some(true) {
            sleep(pause).await;
            pause = (pause * 8).min(trial::pause(&self.membership));
        }
    }

    /// Whether the padding arrived.
    async fn pad(&self) -> bool {
        let Self { shared, membership, .. } = self;
        let Some(peer) = membership.introduced(self.peer) else { return false };
        let (pool, padding) = (membership.pool(self.peer), vec![0; PADDING_BYTES]);
        let request = (trial::request(Route::Padding).0, Some(padding.as_slice()));
        pool.request(shared, membership, &peer, request, Lane::Short).await.is_ok()
    }
}
