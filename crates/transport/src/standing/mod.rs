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

use std::{
    collections::HashMap,
    mem::take,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use moorings_types::{NodeId, ValueId};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{
    Shared, Transport, lock,
    peers::{Lane, Pool},
};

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

/// Where each value has gone since the last look. Nothing watches a source's idle connections, since each receipt
/// for [lent](crate::lending) pages would then wake a thread. They are read when the value is freed, or else a little later.
#[derive(Default)]
pub struct LatelySent {
    values: Mutex<HashMap<ValueId, Vec<Arc<Pool>>>>,
    has_some: Notify,
}

impl LatelySent {
    fn note(&self, value: ValueId, to: Arc<Pool>) {
        lock(&self.values).entry(value).or_default().push(to);
        self.has_some.notify_one();
    }

    pub fn note_withdrawn(&self, value: ValueId) {
        let pools = lock(&self.values).get(&value).cloned();
        pools.iter().flatten().for_each(|pool| pool.outlets.read_receipts());
    }

    /// Each peer once.
    fn take_peers(&self) -> Vec<Arc<Pool>> {
        let values = take(&mut *lock(&self.values));
        let mut pools = Vec::from_iter(values.into_values().flatten());
        pools.sort_by_key(Arc::as_ptr);
        pools.dedup_by_key(|pool| Arc::as_ptr(pool));
        pools
    }
}

pub async fn tend(shared: Arc<Shared>) {
    // Each is looked at twice, since the first look may come before its answer.
    let (mut swept_at, mut earlier) = (Instant::now(), Vec::<Arc<Pool>>::new());
    loop {
        let sending = timeout(LOOK_AT_ALL_EVERY, shared.lately_sent.has_some.notified());
        if !earlier.is_empty() || sending.await.is_ok() {
            sleep(LOOK_AFTER_SENDING).await;
        }
        let later = shared.lately_sent.take_peers();
        earlier.iter().chain(&later).for_each(|pool| pool.outlets.look());
        earlier = later;
        if swept_at.elapsed() >= LOOK_AT_ALL_EVERY {
            swept_at = Instant::now();
            for pool in shared.membership().iter().flat_map(|membership| membership.pools()) {
                pool.outlets.look();
                pool.arrivals.forget_old();
            }
        }
    }
}
