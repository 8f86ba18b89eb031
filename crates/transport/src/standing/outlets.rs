//! The source's ends of the standing connections to one peer.
//!
//! Invariant: there are at most [`MOST`], and a value is given to one only once the last has left this host. So a
//! slow or silent peer is sent no more than a pull of as many values at once would have brought it.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use moorings_shm::store::Prefix;
use moorings_types::{NodeId, ValueId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::{
    Shared,
    channel::Channel,
    crew::Seat,
    handshake::{self, Purpose},
    lock,
    peers::{IDLE_LIMIT, Lane, Membership, Pool, SHORT_PULLS_AT_ONCE},
    serve,
    socket::STALL_LIMIT,
    wire::Unwanted,
};

const MOST: usize = SHORT_PULLS_AT_ONCE;
/// A peer that has thrown a value away has no room, or is behind. For this long it must ask for what it wants.
const REST: Duration = Duration::from_secs(1);
/// It may be that only the peer can dial.
const BETWEEN_FAILED_DIALS: Duration = Duration::from_secs(10);
/// The answers to a value have come by then, unless the peer is held up.
const ANSWERED_WITHIN: Duration = Duration::from_millis(700);

pub struct Outlets {
    places: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The one that has been idle longest is first, and is taken first, since the peer may still be reading the others.
    idle: VecDeque<Outlet>,
    /// A peer that gets a single value is not worth a handshake.
    has_missed: bool,
    is_dialling: bool,
    no_dial_until: Option<Instant>,
    rests_until: Option<Instant>,
}

struct Outlet {
    channel: Box<Channel>,
    used_at: Instant,
    _place: OwnedSemaphorePermit,
}

impl Default for Outlets {
    fn default() -> Self {
        Self { places: Semaphore::new(MOST).into(), state: Mutex::default() }
    }
}

/// Returns whether the value goes.
pub fn offer(
    shared: &Arc<Shared>,
    membership: &Arc<Membership>,
    to: NodeId,
    (value, here): (ValueId, watch::Receiver<Prefix>),
) -> bool {
    let pool = membership.pool(to);
    let mut outlet = match pool.outlets.take(pool.path.through().is_none()) {
        Ok(outlet) => outlet,
        Err(place) => {
            place.into_iter().for_each(|place| dial(shared, membership, to, place));
            return false;
        }
    };
    let seat = if std::env::var_os("X_SENDLOOP").is_some() { Seat::LOOP } else { Seat::FIRST };
    let job = shared.crew(Lane::Short).take_on(here.borrow().whole_len(), seat);
    let shared = shared.clone();
    job.runner.clone().spawn(async move {
        let sending = serve::send_ahead(&shared, &mut outlet.channel, value, here);
        if let Some(Ok(())) = pool.closed.run_until_cancelled(sending).await {
            pool.outlets.put_back(outlet);
            shared.has_sent_ahead.notify_one();
        }
        drop(job);
    });
    true
}

fn dial(
    shared: &Arc<Shared>,
    membership: &Arc<Membership>,
    to: NodeId,
    place: OwnedSemaphorePermit,
) {
    let (runtime, shared, membership) = (&shared.long_runtime, shared.clone(), membership.clone());
    let pool: Arc<Pool> = membership.pool(to);
    runtime.spawn(async move {
        let dialling = async {
            let peer = membership.introduced(to)?;
            handshake::dial_through(None, &shared, &membership, &peer, Purpose::Standing).await.ok()
        };
        let session = pool.closed.run_until_cancelled(dialling).await.flatten();
        let (mut state, now) = (lock(&pool.outlets.state), Instant::now());
        state.is_dialling = false;
        state.no_dial_until = session.is_none().then_some(now + BETWEEN_FAILED_DIALS);
        let channel = session.map(|session| Box::new(session.into_channel()));
        state.idle.extend(channel.map(|channel| Outlet { channel, used_at: now, _place: place }));
    });
}

impl Outlets {
    /// Failing that, it may give the place for another, which must then be dialled. A detour has none, since each
    /// would take two of the third's open files.
    fn take(&self, is_direct: bool) -> Result<Outlet, Option<OwnedSemaphorePermit>> {
        let (mut state, now) = (lock(&self.state), Instant::now());
        if !is_direct {
            state.idle.clear();
        }
        if !is_direct || state.rests_until.is_some_and(|end| now < end) {
            return Err(None);
        }
        let free = state.idle.iter().position(|outlet| outlet.channel.has_sent_all());
        if let Some(outlet) = free.and_then(|index| state.idle.remove(index)) {
            return Ok(outlet);
        }
        let is_due = std::mem::replace(&mut state.has_missed, true)
            && !state.is_dialling
            && state.no_dial_until.is_none_or(|end| end <= now);
        let place = is_due.then(|| self.places.clone().try_acquire_owned().ok()).flatten();
        state.is_dialling |= place.is_some();
        Err(place)
    }

    fn put_back(&self, mut outlet: Outlet) {
        outlet.channel.unwatch();
        outlet.used_at = Instant::now();
        lock(&self.state).idle.push_back(outlet);
    }

    /// Reads what has come on those that were lately used, or on all. It closes those that have ended or are stuck,
    /// and all but one of those that have long been idle. Returns whether more may come soon. Call it in a runtime.
    pub fn look(&self, at_all: bool) -> bool {
        let is_fresh = |outlet: &Outlet| outlet.used_at.elapsed() < ANSWERED_WITHIN;
        let State { idle, rests_until, .. } = &mut *lock(&self.state);
        if !at_all && !idle.iter().any(is_fresh) {
            return false;
        }
        idle.retain_mut(|Outlet { channel, used_at, .. }| {
            while channel.has_input() {
                match tokio::task::coop::unconstrained(channel.receive()).now_or_never() {
                    Some(Ok(Unwanted)) => *rests_until = Some(Instant::now() + REST),
                    Some(Err(_)) => return false,
                    None => channel.unwatch(),
                }
            }
            used_at.elapsed() < STALL_LIMIT || channel.has_sent_all()
        });
        while idle.len() > 1 && idle[0].used_at.elapsed() >= IDLE_LIMIT {
            idle.pop_front();
        }
        idle.iter().any(is_fresh)
    }
}
