//! Finding out whether a peer is slow, by moving the same bytes to or from it and another peer,
//! and whether it is unsteady, by pinging both.
//!
//! A late transfer may be this host's fault, or its writer's, or everyone's. In each of those cases the
//! other peer does no better. The bytes are zeros, so no caller waits for them.
//!
//! The receiver does the timing, and counts the real bytes that it gets meanwhile. Otherwise a peer
//! would look slow just because this node was already keeping it busy.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use moorings_types::{GroupId, NodeId, ValueId};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tracing::{debug, info};

use super::{
    Way,
    paces::{Kind, Verdict},
    pings::Pings,
};
use crate::{
    Shared,
    channel::{Channel, Cover, MOST_PIECE_BYTES},
    lock,
    peers::{Lane, Membership},
    wire::{self, Next, Piece, Reply, Request, Route},
};

const TRIAL_BYTES: u64 = 1 << 20;
/// A peer loses a round if it needs this many times as long as the other, and this much more.
const LOSING_FACTOR: u32 = 3;
const GRACE: Duration = Duration::from_millis(10);
/// Another peer that takes this long is late, whatever is usual.
const LONGEST_REFERENCE: Duration = Duration::from_millis(250);
/// For a connection, or for an answer to come through a full queue.
const LONGEST_DELAY: Duration = Duration::from_millis(500);
const COUNT_EVERY: Duration = Duration::from_millis(2);

/// In a row, since a host that is merely busy loses one now and then.
const ROUNDS_TO_LOSE: u32 = 2;
const WELL_TO_RECOVER: u32 = 2;

/// Lost packets and a starved CPU may spare a round. They don't spare a hundred pings.
const PINGING: Duration = Duration::from_millis(1500);
const BETWEEN_PINGS: Duration = Duration::from_millis(10);

const LONGEST_EXAMINATION: Duration = Duration::from_secs(3);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// Every member may be watching one slow host, so each waits this long for each of them.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(200);
/// Beyond a mesh only those that work with it do.
const MOST_WATCHERS: usize = 64;

/// Whose bytes count as having arrived.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Counting {
    Sources,
    /// A host that takes bytes in quickly is not slow, whoever sends them.
    Everyones,
}

pub struct Trial {
    pub shared: Arc<Shared>,
    pub membership: Arc<Membership>,
    pub suspect: NodeId,
    pub ways: &'static [Way],
    /// Of the transfer that was late, if one was.
    pub late: Option<Kind>,
}

impl Trial {
    /// Ends once the suspect is known to be well, which may be when it has recovered.
    pub async fn run(self) {
        let (mut latest, mut well) = (Verdict::Well, 0);
        loop {
            match self.examine(latest).await {
                Verdict::Well if latest == Verdict::Well || well + 1 == WELL_TO_RECOVER => break,
                Verdict::Well => well += 1,
                verdict => {
                    let mut pause = pause(&self.membership);
                    if latest == Verdict::Well {
                        pause = FIRST_PAUSE;
                        let how = if verdict == Verdict::Unsteady { "unsteady" } else { "slow" };
                        info!("{} is {how} beside other hosts, so going round it", self.suspect);
                    }
                    (latest, well) = (verdict, 0);
                    lock(&self.membership.paces).convict(self.suspect, verdict, Instant::now());
                    tokio::join!(self.warn_others(), sleep(pause));
                }
            }
        }
        let mut paces = lock(&self.membership.paces);
        paces.end_trial(self.suspect, Instant::now());
        if latest == Verdict::Well {
            paces.note_vain_trial(self.late);
            debug!("a trial found {} no worse than other hosts", self.suspect);
        } else {
            info!("{} keeps up with other hosts again", self.suspect);
        }
    }

    /// That saves each of them a late transfer. They only shun the peer, so a wrong warning costs nothing.
    /// Beyond a mesh few of them work with it, and each warning would take a handshake.
    async fn warn_others(&self) {
        if !self.membership.is_mesh() {
            return;
        }
        let warn = |node| self.ask(node, Route::Warning(self.suspect), Duration::ZERO);
        join_all(self.others().into_iter().map(warn)).await;
    }

    fn others(&self) -> Vec<NodeId> {
        let mut others = self.membership.introductions();
        others.retain(|node| ![self.suspect, self.membership.me].contains(node));
        others.sort_unstable();
        others
    }

    /// It takes less to stay sick than to be found so.
    async fn examine(&self, latest: Verdict) -> Verdict {
        let was_slow = matches!(latest, Verdict::Slow | Verdict::SlowSource);
        let rounds = if was_slow { 1 } else { ROUNDS_TO_LOSE };
        for &way in self.ways {
            if self.loses_rounds(way, rounds).await {
                let takes_slowly = way == Way::To || self.loses_rounds(Way::To, rounds).await;
                return if takes_slowly { Verdict::Slow } else { Verdict::SlowSource };
            }
        }
        let is_unsteady = match latest {
            Verdict::Well => self.late.is_some() && self.is_unsteady(2).await,
            Verdict::Unsteady | Verdict::SlowSource | Verdict::Slow => self.is_unsteady(1).await,
        };
        if is_unsteady { Verdict::Unsteady } else { Verdict::Well }
    }

    async fn is_unsteady(&self, stalls: usize) -> bool {
        let Some(other) = self.reference(None) else { return false };
        let (own, others) = tokio::join!(self.ping(self.suspect, stalls), self.ping(other, 1));
        others.stalls() == 0 && (own.stalls() >= stalls || own.dawdles_beside(&others))
    }

    async fn ping(&self, node: NodeId, most_stalls: usize) -> Pings {
        let (mut pings, until) = (Pings::default(), Instant::now() + PINGING);
        while Instant::now() < until && pings.stalls() < most_stalls {
            let began = Instant::now();
            pings.push(match self.ask(node, Route::Ping, Duration::ZERO).await {
                Some(Reply::Pong { moved_bytes }) => Some((began.elapsed(), moved_bytes)),
                _ => None,
            });
            sleep(BETWEEN_PINGS).await;
        }
        pings
    }

    async fn loses_rounds(&self, way: Way, count: u32) -> bool {
        for _ in 0..count {
            if !self.loses_round(way).await {
                return false;
            }
        }
        true
    }

    async fn loses_round(&self, way: Way) -> bool {
        let Some((other, others)) = self.time_others(way).await else { return false };
        let counting = if way == Way::To { Counting::Everyones } else { Counting::Sources };
        let limit = |others: Duration| others * LOSING_FACTOR + GRACE;
        let own = self.time(self.suspect, way, limit(others), counting).await;
        debug!("in a trial, {} took {own:?} and {other} took {others:?}", self.suspect);
        let Some(own) = own else { return true };
        // The other's connection had been idle, and may have spent most of its time opening its window.
        own > others * 3 / 2 + GRACE
            && self.time(other, way, others, Counting::Sources).await.is_some_and(|again| {
                lock(&self.membership.paces).note_others_speed(TRIAL_BYTES, again, Instant::now());
                own > limit(again)
            })
    }

    /// Absent if two in turn are late. Then there is nowhere better to go, and few bytes have shown it.
    async fn time_others(&self, way: Way) -> Option<(NodeId, Duration)> {
        let paces = &self.membership.paces;
        let limit = lock(paces).allowance(Kind::of(TRIAL_BYTES), TRIAL_BYTES, Instant::now());
        let limit = limit.min(LONGEST_REFERENCE);
        let mut tried = None;
        for _ in 0..2 {
            let other = self.reference(tried)?;
            tried = Some(other);
            if let Some(time) = self.time(other, way, limit, Counting::Sources).await {
                lock(paces).note_others_speed(TRIAL_BYTES, time, Instant::now());
                return Some((other, time));
            }
        }
        lock(paces).note_others_speed(TRIAL_BYTES, limit, Instant::now());
        None
    }

    /// The peers that are doing best take turns. One that was just `tried` may be as sick as the suspect.
    fn reference(&self, tried: Option<NodeId>) -> Option<NodeId> {
        let mut others = self.others();
        let is_at_hand = |node: &NodeId| {
            let pool = self.membership.pool(*node);
            Some(*node) != tried && pool.is_warm() && !pool.path.has_lapsed()
        };
        if !self.membership.is_mesh() && others.iter().any(is_at_hand) {
            others.retain(is_at_hand);
        }
        let turn = self.membership.references_taken.fetch_add(1, Relaxed);
        let first = (turn + self.membership.me.0 as usize) % others.len().max(1);
        others.rotate_left(first);
        let (paces, now) = (lock(&self.membership.paces), Instant::now());
        others.into_iter().min_by_key(|node| (Some(*node) == tried, paces.rank(*node, now)))
    }

    /// How long the bytes took, unless that was beyond the limit.
    async fn time(
        &self,
        node: NodeId,
        way: Way,
        limit: Duration,
        counting: Counting,
    ) -> Option<Duration> {
        let Self { shared, membership, .. } = self;
        if way == Way::From {
            return time_arrival(shared, membership, node, limit, counting).await;
        }
        let route = Route::TimeZeros { limit_ms: limit.as_millis() as u32, counting };
        let Reply::Timed { micros } = self.ask(node, route, limit).await? else { return None };
        micros.map(|micros| Duration::from_micros(micros.into()))
    }

    /// For a request that takes the node at most this long, and has a reply with no bytes.
    async fn ask(&self, node: NodeId, route: Route, limit: Duration) -> Option<Reply> {
        let Self { shared, membership, .. } = self;
        let (peer, pool) = (membership.introduced(node)?, membership.pool(node));
        let asking = pool.request(shared, membership, &peer, request(route), Lane::Short);
        let (connection, reply) = timeout(limit + LONGEST_DELAY, asking).await.ok()?.ok()?;
        connection.recycle();
        Some(reply)
    }
}

pub(super) fn pause(membership: &Membership) -> Duration {
    PAUSE_PER_MEMBER * membership.introductions().len().min(MOST_WATCHERS) as u32
}

/// A warning lasts until the next is due.
pub fn heed_warning(membership: &Membership, sick: NodeId) {
    if membership.introduced(sick).is_some() {
        let until = Instant::now() + pause(membership) + LONGEST_EXAMINATION;
        lock(&membership.paces).note_warning(sick, until);
    }
}

/// Pulls zeros, and says how long it was until that many bytes of any kind had come.
pub async fn time_arrival(
    shared: &Shared,
    membership: &Membership,
    source: NodeId,
    limit: Duration,
    counting: Counting,
) -> Option<Duration> {
    let (peer, pool) = (membership.introduced(source)?, membership.pool(source));
    timeout(LONGEST_DELAY, pool.warm(shared, membership, &peer)).await.ok()?;
    let received = || match counting {
        Counting::Sources => pool.received_bytes(),
        Counting::Everyones => membership.received_bytes(),
    };
    let (began, enough) = (Instant::now(), received() + TRIAL_BYTES);
    let count = async {
        while received() < enough {
            sleep(COUNT_EVERY).await;
        }
    };
    let pull = async {
        let zeros = request(Route::Zeros);
        let (mut connection, _) =
            pool.clone().request(shared, membership, &peer, zeros, Lane::Short).await?;
        for _ in 0..TRIAL_BYTES / MOST_PIECE_BYTES as u64 {
            let Next::Piece(piece) = connection.channel.receive().await? else {
                return Err(wire::garbled("zeros were not ready"));
            };
            connection.channel.skip_piece(piece).await?;
            connection.count_received(piece.len.into());
        }
        connection.recycle();
        io::Result::Ok(())
    };
    tokio::select! {
        biased;
        pulled = pull => pulled.ok()?,
        () = count => {}
        () = sleep(limit) => return None,
    }
    Some(began.elapsed())
}

pub async fn send_zeros(channel: &mut Channel) -> io::Result<()> {
    let (zeros, cover) = (vec![0; MOST_PIECE_BYTES], Cover::Clear);
    channel.queue(&Reply::Sending);
    for _ in 0..TRIAL_BYTES / MOST_PIECE_BYTES as u64 {
        channel.queue(&Next::Piece(Piece { len: zeros.len() as u32, cover, sum: None }));
        channel.send_piece(&zeros, cover).await?;
    }
    Ok(())
}

/// It is for no bytes of any value, so none that was sent ahead can pass for its answer.
pub(super) fn request(route: Route) -> (Request, Option<&'static [u8]>) {
    (Request { value: ValueId::new(GroupId(0), 0), offset: 0, len: 0, route }, None)
}
