//! The receiver's ends of the standing connections from one peer, where each value meets its pull.
//!
//! The word that a value is coming, its pull and its bytes can come in any order, and any may never come. Each
//! connection stays on one thread, which begins the pull.

use std::{
    collections::HashMap,
    io,
    mem::replace,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use moorings_types::{NodeId, ValueId};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    Shared,
    channel::Channel,
    crew::Seat,
    lock,
    peers::{Connection, Lane, Pool, skip_value},
    pull::waiting::Waiting,
    socket::{STALL_LIMIT, within},
    wire::{self, Reply, Unwanted},
};

/// A value that is announced and still has no pull after this long has been refused. The next may be right behind it.
const PULLED_WITHIN: Duration = Duration::from_millis(20);
/// The link may have lost a packet.
const ANNOUNCED_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Arrivals(Mutex<HashMap<ValueId, (Arrival, Instant)>>);

enum Arrival {
    Announced,
    Wanted(Claim),
    Here { listener: oneshot::Sender<Claim>, is_announced: bool },
    ThrownAway,
}

/// A pull's, on the bytes that are coming.
pub struct Claim {
    pub len: u64,
    pub reply: oneshot::Sender<Connection>,
    pub pull: Weak<Waiting>,
}

impl Arrivals {
    pub fn note_announced(&self, value: ValueId) {
        let mut all = lock(&self.0);
        let (arrival, _) = all.entry(value).or_insert((Arrival::Announced, Instant::now()));
        if let Arrival::Here { is_announced, .. } = arrival {
            *is_announced = true;
        }
    }

    pub fn is_coming(&self, value: ValueId) -> bool {
        matches!(lock(&self.0).get(&value), Some((Arrival::Announced | Arrival::Here { .. }, _)))
    }

    /// Returns false if the bytes are no longer coming.
    pub fn claim(&self, value: ValueId, claim: Claim) -> bool {
        let mut all = lock(&self.0);
        match all.remove(&value) {
            Some((Arrival::Announced, since)) => {
                all.insert(value, (Arrival::Wanted(claim), since));
                true
            }
            Some((Arrival::Here { listener, .. }, _)) => listener.send(claim).is_ok(),
            _ => false,
        }
    }

    /// For bytes that have begun to arrive.
    async fn await_claim(&self, value: ValueId) -> Option<Claim> {
        let (listener, mut claimed) = oneshot::channel();
        let came_at = Instant::now();
        {
            let mut all = lock(&self.0);
            let is_announced = match all.remove(&value) {
                Some((Arrival::Wanted(claim), _)) => return Some(claim),
                earlier => earlier.is_some(),
            };
            all.insert(value, (Arrival::Here { listener, is_announced }, came_at));
        }
        loop {
            let was_announced = self.is_announced(value);
            if let Ok(claim) = timeout(PULLED_WITHIN, &mut claimed).await {
                return claim.ok();
            }
            if was_announced || came_at.elapsed() >= ANNOUNCED_WITHIN {
                let mut all = lock(&self.0);
                let _listener =
                    all.get_mut(&value).map(|it| replace(&mut it.0, Arrival::ThrownAway));
                return claimed.try_recv().ok();
            }
        }
    }

    fn is_announced(&self, value: ValueId) -> bool {
        matches!(lock(&self.0).get(&value), Some((Arrival::Here { is_announced: true, .. }, _)))
    }

    pub fn forget_old(&self) {
        let mut all = lock(&self.0);
        all.retain(|_, (_, since)| since.elapsed() < STALL_LIMIT);
        all.shrink_to_fit();
    }
}

/// Where a connection goes back to when a pull has read a value from it.
pub struct Inlet {
    shared: Arc<Shared>,
    source: NodeId,
    seat: Seat,
}

impl Inlet {
    pub fn new(shared: Arc<Shared>, source: NodeId) -> Self {
        Self { seat: shared.crew(Lane::Short).next_seat(), shared, source }
    }

    pub fn listen(self, mut channel: Box<Channel>, pool: Arc<Pool>) {
        self.shared.crew(Lane::Short).take_on_at(0, self.seat).runner.spawn(async move {
            match pool.closed.run_until_cancelled(next_wanted(&mut channel, &pool)).await {
                Some(Ok(claim)) => self.hand_over(channel, pool, claim),
                Some(Err(error)) => self.shared.complaints.make_if_garbled(self.source, &error),
                None => {}
            }
        });
    }

    fn hand_over(self, channel: Box<Channel>, pool: Arc<Pool>, claim: Claim) {
        let seat = self.seat;
        if claim.reply.send(Connection::standing(channel, pool, self)).is_ok()
            && let Some(pull) = claim.pull.upgrade()
        {
            pull.begin(Some(seat));
        }
    }
}

/// Passes over the values that no pull is waiting for.
async fn next_wanted(channel: &mut Channel, pool: &Pool) -> io::Result<Claim> {
    loop {
        let Reply::Ahead(value, len) = channel.receive().await? else {
            return Err(wire::garbled("a reply came where nothing is asked"));
        };
        match pool.arrivals.await_claim(value).await {
            Some(claim) if claim.len == len && !claim.reply.is_closed() => return Ok(claim),
            _ => channel.send(&Unwanted).await?,
        }
        within(STALL_LIMIT, skip_value(channel, len)).await?;
        channel.send_receipt(true)?;
    }
}
