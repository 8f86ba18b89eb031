//! The way to one peer: direct, or through a third member that [forwards](crate::forward) it.
//!
//! Whoever has waited long for the peer *doubts* the path. That starts a search, in which a probe is
//! a whole handshake with the peer. So a peer that is dead, paused or busy fails on every path alike,
//! and nothing changes. While most peers are slow, searches are [rationed](crate::congestion).
//!
//! Invariant: a path is left only for one that has just answered. A detour is left for the direct
//! path as soon as that does, and any other path only if it failed both before and after the new one.

use std::{
    future::{pending, ready},
    hash::{BuildHasher, RandomState},
    io,
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use moorings_types::NodeId;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, MissedTickBehavior, interval, sleep},
};

use crate::{
    Event, Peer, Shared,
    channel::Channel,
    handshake::{self, Failure, Purpose},
    lock,
    peers::Membership,
    socket::{STALL_LIMIT, within},
};

/// How long a handshake, a request or a reply may stand still before its path is doubted.
const DOUBT_AFTER: Duration = Duration::from_millis(500);
/// How long the present path has to itself in a search, and again once another has answered.
const HEAD_START: Duration = Duration::from_millis(250);
const BETWEEN_PROBES: Duration = Duration::from_millis(50);
const BETWEEN_SEARCHES: Duration = Duration::from_millis(500);
const THIRDS_IN_A_SEARCH: usize = 24;
/// Just after one that found nothing, or beyond a mesh. Each probe waits in a paused peer's queue of connections.
const THIRDS_IN_A_FURTHER_SEARCH: usize = 2;
/// A seek is repeated, with others, for as long as it fails.
const THIRDS_IN_A_SEEK: usize = 3;
/// A member that has just joined may be the only third, and the peer may not know of it yet.
const FULL_SEARCHES_AFTER_A_JOIN: u32 = 2;
const BETWEEN_TRIES_OF_DIRECT: Duration = Duration::from_secs(1);

/// The third member, or `None` for the direct path.
pub type Through = Option<NodeId>;

#[derive(Default)]
pub struct Path {
    through: watch::Sender<Through>,
    doubts: Notify,
    /// The peer is silent to the log too, so it is probably dead or paused, and on every path alike.
    has_lapsed: AtomicBool,
    dial_failure: Mutex<Option<String>>,
}

/// The path as it was when a connection was taken into use.
pub struct Taken {
    path: Arc<Path>,
    through: Through,
}

impl Path {
    pub fn through(&self) -> Through {
        *self.through.borrow()
    }

    /// Only for the pool, whose connections depend on it.
    pub fn replace(&self, through: Through) -> Through {
        self.through.send_replace(through)
    }

    /// It is ignored during a search and just after one, so say it again while the wait lasts.
    pub fn doubt(&self) {
        self.doubts.notify_waiters();
    }

    pub fn set_lapsed(&self, has_lapsed: bool) {
        self.has_lapsed.store(has_lapsed, Relaxed);
    }

    pub fn has_lapsed(&self) -> bool {
        self.has_lapsed.load(Relaxed)
    }

    pub fn note_dial(&self, failure: Option<&Failure>) {
        *lock(&self.dial_failure) = failure.map(Failure::to_string);
    }

    pub fn dial_failure(&self) -> Option<String> {
        lock(&self.dial_failure).clone()
    }

    pub fn take(self: &Arc<Self>) -> Taken {
        Taken { path: self.clone(), through: self.through() }
    }
}

impl Taken {
    pub fn through(&self) -> Through {
        self.through
    }

    pub fn is_left(&self) -> bool {
        self.path.through() != self.through
    }

    /// For a connection that has been quiet for so long. Says whether to give it up for a new path.
    pub fn is_dead_end(&self, quiet_for: Duration) -> bool {
        if quiet_for >= DOUBT_AFTER {
            self.path.doubt();
        }
        self.is_left()
    }

    /// Waits until another path is taken.
    pub async fn left(&self) {
        _ = self.path.through.subscribe().wait_for(|through| *through != self.through).await;
    }

    /// Doubts the path while `work` takes long, and gives `None` if the path is then left.
    pub async fn guard<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let doubting = async {
            loop {
                tokio::select! {
                    () = sleep(DOUBT_AFTER) => self.path.doubt(),
                    () = self.left() => break,
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = doubting => None,
        }
    }
}

async fn answers(through: Through, shared: &Shared, membership: &Membership, peer: &Peer) -> bool {
    match handshake::dial_through(through, shared, membership, peer, Purpose::Probe).await {
        // Whatever answers at that address is as wrong on any other path.
        Err(Failure::WrongNode) => through.is_none(),
        outcome => outcome.is_ok(),
    }
}

async fn store_answers(shared: &Shared, membership: &Membership, peer: &Peer, store: u64) -> bool {
    handshake::dial_through(None, shared, membership, peer, Purpose::Seek(store)).await.is_ok()
}

/// For a node that is no member, so that nobody forwards for it. Says whether it could reach `peer`
/// if it were one: directly, or through one of the `thirds` that it reaches.
pub async fn could_reach(
    shared: &Shared,
    nobody: &Membership,
    (peer, store): (&Peer, u64),
    mut thirds: Vec<Peer>,
) -> bool {
    let order = RandomState::new();
    thirds.sort_by_cached_key(|third| order.hash_one(third.node));
    let ways = [None].into_iter().chain(thirds.iter().take(THIRDS_IN_A_SEEK).map(Some));
    let tries = ways.map(|third| async move {
        let Some(third) = third else { return store_answers(shared, nobody, peer, store).await };
        sleep(HEAD_START).await;
        let asking = async {
            let purpose = Purpose::ProbeOf(peer.node, store);
            let session = handshake::dial_through(None, shared, nobody, third, purpose).await;
            session.map_err(io::Error::other)?.into_channel().receive().await
        };
        within(STALL_LIMIT, asking).await.unwrap_or(false)
    });
    FuturesUnordered::from_iter(tries).any(ready).await
}

/// The third's side of [`could_reach`].
pub async fn probe_for_caller(
    shared: Arc<Shared>,
    membership: Arc<Membership>,
    mut caller: Channel,
    (member, store): (NodeId, u64),
) {
    let has_answered = match membership.introduced(member) {
        Some(peer) => store_answers(&shared, &membership, &peer, store).await,
        None => false,
    };
    _ = caller.send(&has_answered).await;
}

/// Chooses the path to one member, for as long as it is one.
pub struct Pathfinder {
    pub shared: Arc<Shared>,
    pub membership: Arc<Membership>,
    pub peer: Peer,
    pub path: Arc<Path>,
}

impl Pathfinder {
    pub async fn run(self) {
        tokio::join!(self.answer_doubts(), self.end_detours());
    }

    async fn answer_doubts(&self) {
        let mut failed_at: Option<Instant> = None;
        let (mut joins, mut full_searches_left) = (self.membership.joins.subscribe(), 0_u32);
        loop {
            self.path.doubts.notified().await;
            if failed_at.is_none_or(|at| at.elapsed() >= BETWEEN_SEARCHES * 4) {
                joins.mark_unchanged();
                full_searches_left = 1;
            }
            let found = loop {
                let is_full = full_searches_left > 0 && self.membership.is_mesh();
                let thirds = if is_full { THIRDS_IN_A_SEARCH } else { THIRDS_IN_A_FURTHER_SEARCH };
                full_searches_left = full_searches_left.saturating_sub(1);
                tokio::select! {
                    biased;
                    Ok(()) = joins.changed() => full_searches_left = FULL_SEARCHES_AFTER_A_JOIN,
                    // Boxed, so that a path that nobody doubts does not keep room for it.
                    found = Box::pin(self.search(thirds)) => break found,
                }
            };
            failed_at = (!found).then(Instant::now);
            sleep(BETWEEN_SEARCHES).await;
        }
    }

    async fn end_detours(&self) {
        let mut changes = self.path.through.subscribe();
        while changes.wait_for(Option::is_some).await.is_ok() {
            sleep(BETWEEN_TRIES_OF_DIRECT).await;
            // One that answers only slowly would be left again by the next search.
            let began = Instant::now();
            let detour = async {
                if !self.probe(self.path.through()).await {
                    return pending().await;
                }
                sleep(HEAD_START + began.elapsed()).await;
            };
            let direct = self.probe(None);
            let race = async {
                tokio::select! { works = direct => works, () = detour => false }
            };
            if Box::pin(race).await {
                self.choose(None);
            }
        }
    }

    /// Says whether any path answered.
    async fn search(&self, thirds: usize) -> bool {
        let is_admitted =
            lock(&self.membership.congestion).admits_search(Instant::now().into_std());
        if !is_admitted || !self.may_probe() {
            return false;
        }
        let present = self.path.through();
        let (mut staying, mut leaving) =
            (pin!(self.probe(present)), pin!(self.find_better(present, thirds)));
        let better = tokio::select! {
            biased;
            works = &mut staying => if works { return true } else { leaving.await },
            better = &mut leaving => if better.is_none() { return staying.await } else { better },
        };
        better.map(|through| self.choose(through)).is_some()
    }

    /// The first other path to answer, or the present one if that then answers too.
    async fn find_better(&self, present: Through, thirds: usize) -> Option<Through> {
        sleep(HEAD_START).await;
        let (found, took) = self.first_to_answer(present, thirds).await?;
        // The peer may just have woken, or the network healed, and then every path works.
        let again = tokio::time::timeout(HEAD_START.max(took), self.probe(present)).await;
        Some(if again == Ok(true) { present } else { found })
    }

    /// Also gives how long its probe took.
    async fn first_to_answer(
        &self,
        present: Through,
        thirds: usize,
    ) -> Option<(Through, Duration)> {
        let (mut tried, mut probes) = (vec![present], FuturesUnordered::new());
        let (mut turns, mut has_more) = (interval(BETWEEN_PROBES), true);
        turns.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(answer) = probes.next() => if let Some(found) = answer { return Some(found) },
                _ = turns.tick(), if has_more => {
                    let next = self.most_promising(&tried).filter(|_| tried.len() <= thirds);
                    let next = next.filter(|_| self.may_probe());
                    has_more = next.is_some();
                    tried.extend(next);
                    probes.extend(next.map(async |through| {
                        let began = Instant::now();
                        self.probe(through).await.then(|| (through, began.elapsed()))
                    }));
                }
                else => return None,
            }
        }
    }

    /// A third that already forwards for this node probably spans the same cut. The rest come at
    /// random, which spreads the load, and in the end tries every member.
    fn most_promising(&self, tried: &[Through]) -> Option<Through> {
        let (detours, order) = (self.membership.detours(), RandomState::new());
        let thirds = self.membership.reached_directly().into_iter();
        let thirds = thirds.filter(|third| *third != self.peer.node).map(Some);
        let untried = [None].into_iter().chain(thirds).filter(|path| !tried.contains(path));
        untried.min_by_key(|path| {
            path.map(|third| {
                (detours.iter().all(|(_, used)| *used != third), order.hash_one(third))
            })
        })
    }

    /// If not, the search ends. It would be out of date by its turn, and the next doubt begins another.
    fn may_probe(&self) -> bool {
        !self.path.has_lapsed()
            && lock(&self.membership.congestion).admits_probe(Instant::now().into_std())
    }

    async fn probe(&self, through: Through) -> bool {
        let Self { shared, membership, peer, .. } = self;
        answers(through, shared, membership, peer).await
    }

    fn choose(&self, through: Through) {
        let peer = self.peer.node;
        if !self.membership.pool(peer).change_path(through) {
            return;
        }
        match through {
            Some(third) => tracing::warn!(
                "{peer} can't be reached directly, so {third} forwards all for it; check the \
                 network between this host and {}",
                self.peer.address
            ),
            None => tracing::info!("{peer} is reached directly again"),
        }
        lock(&self.membership.congestion).note_new_path();
        (self.shared.on_event)(Event::NewPath { peer });
    }
}
