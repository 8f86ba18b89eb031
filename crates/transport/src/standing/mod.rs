//! Short values that go to a peer unasked, on connections that stand open for that alone.
//!
//! The source [sends](outlets) the bytes, and its node tells the peer's that they are coming, just before the
//! message that makes that one want them. The peer gives them room as it does for any pull. But that pull asks
//! nobody and has no thread until they [arrive](inlets), so a transfer wakes one thread on each host. See
//! journal/decisions/standing-connections.md.
//!
//! Invariant: the bytes only stand for the reply to a pull's first request. So that pull checks them, and goes to
//! other sources, as it would have. Bytes that no pull wants are thrown away, and those that don't come are asked for.

pub mod inlets;
pub mod outlets;

use std::{sync::Arc, time::Duration};

use moorings_types::{NodeId, ValueId};
use tokio::time::{sleep, timeout};

use crate::{Shared, Transport, lock, peers::Lane};

/// A receipt for [lent](crate::lending) pages has come by then.
const LOOK_AFTER_SENDING: Duration = Duration::from_millis(250);
const LOOK_AT_ALL_EVERY: Duration = Duration::from_secs(5);

impl Transport {
    /// Starts to send a short value that `to` is about to pull. If this returns true, `to` must be told to
    /// [expect](Self::expect) it. It doesn't while no connection is free, but then opens another.
    pub fn send_ahead(&self, value: ValueId, to: NodeId) -> bool {
        let is_short = |len| len > 0 && Lane::for_len(len) == Lane::Short;
        let here = lock(&self.shared.published).get(&value).and_then(|it| it.watch(0));
        (here.filter(|here| is_short(here.borrow().whole_len())).zip(self.shared.membership()))
            .is_some_and(|(here, membership)| {
                outlets::offer(&self.shared, &membership, to, (value, here))
            })
    }

    /// That peer has begun to send this value. The next [`Self::pull_for`] of it [waits](crate::Pull::still_waits) for that.
    pub fn expect(&self, value: ValueId, from: NodeId) {
        self.shared.membership().inspect(|it| it.pool(from).arrivals.note_announced(value));
    }
}

/// Nothing watches a source's idle connections, since each receipt would then wake a thread.
pub async fn tend(shared: Arc<Shared>) {
    let mut swept_at = tokio::time::Instant::now();
    loop {
        if timeout(LOOK_AT_ALL_EVERY, shared.has_sent_ahead.notified()).await.is_ok() {
            sleep(LOOK_AFTER_SENDING).await;
        }
        let is_sweep = swept_at.elapsed() >= LOOK_AT_ALL_EVERY;
        swept_at = if is_sweep { tokio::time::Instant::now() } else { swept_at };
        for pool in shared.membership().iter().flat_map(|membership| membership.pools()) {
            if pool.outlets.look(is_sweep) {
                shared.has_sent_ahead.notify_one();
            }
            if is_sweep {
                pool.arrivals.forget_old();
            }
        }
    }
}
