//! The source's ends of the standing connections to one peer.
//!
//! Invariant: there are at most [`MOST`], and a value is given to one only once the last has left this host. So a
//! slow or silent peer is sent no more than a pull of as many values at once would have brought it.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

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
/// A peer that has thrown a value away has no room, or is behind. It must then ask for this many times as much.
const ASKED_PER_WASTED: u64 = 64;
/// It may be that only the peer can dial.
const BETWEEN_FAILED_DIALS: Duration = Duration::from_secs(10);
/// A peer has as a rule read a value by then.
const READ_WITHIN: Duration = Duration::from_millis(5);

pub struct Outlets {
    places: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The one that has been idle longest is first.
    idle: VecDeque<Outlet>,
    /// A peer that gets a single value is not worth a handshake.
    has_missed: bool,
    is_dialling: bool,
    no_dial_until: Option<Instant>,
    /// How many more bytes the peer must ask for.
    debt: u64,
}

struct Outlet {
    channel: Box<Channel>,
    used_at: Instant,
    /// Of the values that it has carried. Each that is thrown away counts as that long.
    longest: u64,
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
    let (pool, len) = (membership.pool(to), here.borrow().whole_len());
    let mut outlet = match pool.outlets.take(len, pool.path.through().is_none()) {
        Ok(outlet) => outlet,
        Err(place) => {
            place.into_iter().for_each(|place| dial(shared, membership, to, place));
            return false;
        }
    };
    let job = shared.crew(Lane::Short).take_on(len, Seat::LOOP);
    let shared = shared.clone();
    job.runner.clone().spawn(async move {
        let sending = serve::send_ahead(&shared, &mut outlet.channel, value, here);
        if let Some(Ok(())) = pool.closed.run_until_cancelled(sending).await {
            pool.outlets.put_back(outlet);
            shared.lately_sent.note(value, pool);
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
        state.idle.extend(channel.map(|channel| Outlet {
            channel,
            used_at: now,
            longest: 0,
            _place: place,
        }));
    });
}

impl Outlets {
    /// Failing that, it may give the place for another, which must then be dialled. A detour has none, since each
    /// would take two of the third's open files.
    fn take(&self, len: u64, is_direct: bool) -> Result<Outlet, Option<OwnedSemaphorePermit>> {
        let (mut state, now) = (lock(&self.state), Instant::now());
        if !is_direct {
            state.idle.clear();
        }
        if !is_direct || state.debt > 0 {
            state.debt = state.debt.saturating_sub(len);
            return Err(None);
        }
        // The latest has the widest window. But while the peer may be reading it, a value would wait behind that.
        let read = state.idle.partition_point(|outlet| outlet.used_at + READ_WITHIN <= now);
        let mut by_merit = (0..read).rev().chain(read..state.idle.len());
        let free = by_merit.find(|index| state.idle[*index].channel.has_sent_all());
        if let Some(outlet) = free.and_then(|index| state.idle.remove(index)) {
            return Ok(Outlet { longest: outlet.longest.max(len), ..outlet });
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
        let mut state = lock(&self.state);
        if outlet.read_answers(&mut state.debt).is_ok() {
            state.idle.push_back(Outlet { used_at: Instant::now(), ..outlet });
        }
    }

    /// For a value that has been freed, whose room would otherwise wait for them.
    pub fn read_receipts(&self) {
        let State { idle, debt, .. } = &mut *lock(&self.state);
        idle.retain_mut(|it| !it.channel.has_loans() || it.read_answers(debt).is_ok());
    }

    /// Reads what has come on the idle ones. It closes those that have ended or are stuck, and all but one of
    /// those that have long been idle.
    pub fn look(&self) {
        let State { idle, debt, .. } = &mut *lock(&self.state);
        idle.retain_mut(|it| {
            it.read_answers(debt).is_ok()
                && (it.used_at.elapsed() < STALL_LIMIT || it.channel.has_sent_all())
        });
        while idle.len() > 1 && idle[0].used_at.elapsed() >= IDLE_LIMIT {
            idle.pop_front();
        }
    }
}

impl Outlet {
    fn read_answers(&mut self, debt: &mut u64) -> io::Result<()> {
        while let Some(Unwanted) = self.channel.try_receive()? {
            *debt = debt.saturating_add(self.longest * ASKED_PER_WASTED);
        }
        Ok(())
    }
}
