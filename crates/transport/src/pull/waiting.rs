//! A pull whose bytes are [coming unasked](crate::standing). It has no thread until they arrive, or are late.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use moorings_shm::store::BlobMut;
use moorings_types::NodeId;
use tokio::sync::oneshot;

use super::{Begun, Pull};
use crate::{crew::Seat, lock, peers::Connection, standing::inlets::Claim};

/// Nearly all bytes have come by then. It is less than any source's patience.
const WITHOUT_A_THREAD: Duration = Duration::from_millis(10);

/// The connection on which that source's bytes have begun to arrive, once they have.
pub type Promise = (NodeId, oneshot::Receiver<Connection>);

/// Empty once it has begun.
pub struct Waiting(Mutex<Option<(Begun, BlobMut, Promise)>>);

impl Waiting {
    pub fn begin(&self, at: Option<Seat>) {
        let taken = lock(&self.0).take();
        taken.into_iter().for_each(|(pull, into, promise)| pull.race_at(at, into, Some(promise)));
    }
}

impl Begun {
    /// For all of a short value. It begins at once, unless one of its sources is sending that.
    pub fn race_or_wait(self, into: BlobMut) -> Option<Arc<Waiting>> {
        let (value, len) = (self.order.value, into.len());
        let sender = self.order.shared.membership().and_then(|membership| {
            let sources = self.updates.borrow();
            let mut pools = sources.iter().map(|peer| (peer.node, membership.pool(peer.node)));
            pools.find(|(_, pool)| pool.arrivals.is_coming(value))
        });
        let Some((source, pool)) = sender else {
            self.race(into);
            return None;
        };
        let (reply, arriving) = oneshot::channel();
        let waiting = Arc::new(Waiting(Some((self, into, (source, arriving))).into()));
        if !pool.arrivals.claim(value, Claim { len, reply, pull: Arc::downgrade(&waiting) }) {
            waiting.begin(None);
        }
        Some(waiting)
    }
}

impl Pull {
    /// Whether it is waiting for bytes that are [expected](crate::Transport::expect). Such a pull has no clock, so
    /// this must be asked every few hundredths of a second until it is false. Otherwise it might wait for ever.
    pub fn still_waits(&self) -> bool {
        let Some(waiting) = self.waiting.as_ref().filter(|it| lock(&it.0).is_some()) else {
            return false;
        };
        let is_late = self.quiet_for() >= WITHOUT_A_THREAD;
        if is_late {
            waiting.begin(None);
        }
        !is_late
    }
}
