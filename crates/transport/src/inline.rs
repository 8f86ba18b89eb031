//! Running short pulls on the thread that starts them, while it would otherwise sleep.
//!
//! Handing a pull to another thread and back costs two wake-ups, which is as much as its bytes do.
//!
//! Invariant: the lending thread's own work waits for at most one piece of each of a few pulls. A pull
//! that would break that, or that would itself wait for a crowded thread, goes to the transport's own.

use std::{
    io,
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::{self, Runtime},
};

const MOST_PULLS: usize = 4;
/// A pull's page faults are taken all at once.
const MOST_BYTES: u64 = 2 << 20;
/// A thread is crowded if it spent over half of the last such period on its own work.
const PERIOD: Duration = Duration::from_millis(20);

/// The transport's end.
pub struct Offer {
    runtime: runtime::Handle,
    is_crowded: AtomicBool,
}

impl Offer {
    pub fn runtime_for(&self, len: u64) -> Option<&runtime::Handle> {
        let has_room = self.runtime.metrics().num_alive_tasks() < MOST_PULLS;
        (len <= MOST_BYTES && has_room && !self.is_crowded.load(Relaxed)).then_some(&self.runtime)
    }
}

/// The lending thread's end. Its pulls move only during [`Self::sleep`].
pub struct InlinePulls {
    poller: AsyncFd<OwnedFd>,
    runtime: Runtime,
    offer: Arc<Offer>,
    woke_at: Instant,
    period_began: Instant,
    worked: Duration,
}

impl InlinePulls {
    pub(crate) fn new(poller: OwnedFd) -> io::Result<(Self, Arc<Offer>)> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let poller = {
            let _context = runtime.enter();
            #[allow(
                deprecated,
                reason = "it is unsound only for a descriptor that it does not own"
            )]
            AsyncFd::with_interest(poller, Interest::READABLE)?
        };
        let offer = Arc::new(Offer { runtime: runtime.handle().clone(), is_crowded: false.into() });
        let (woke_at, worked) = (Instant::now(), Duration::ZERO);
        let period_began = woke_at;
        Ok((Self { poller, runtime, offer: offer.clone(), woke_at, period_began, worked }, offer))
    }

    /// Runs the pulls, if there are any, until the poller has a new event or `limit` has passed. Then
    /// calls `poll` with how long that may still sleep. Events that `poll` leaves are not new.
    pub fn sleep<T>(&mut self, limit: Duration, poll: impl FnOnce(Duration) -> T) -> T {
        self.note_work();
        let has_pulls = self.runtime.metrics().num_alive_tasks() > 0;
        if has_pulls {
            self.runtime.block_on(self.pause(limit));
        }
        let outcome = poll(if has_pulls { Duration::ZERO } else { limit });
        self.woke_at = Instant::now();
        outcome
    }

    /// Every pull that can move gets a step, however soon this could end.
    async fn pause(&self, limit: Duration) {
        if limit.is_zero() {
            return tokio::task::yield_now().await;
        }
        if let Ok(Ok(mut ready)) = tokio::time::timeout(limit, self.poller.readable()).await {
            ready.clear_ready();
        }
    }

    fn note_work(&mut self) {
        let now = Instant::now();
        self.worked += now - self.woke_at;
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            self.offer.is_crowded.store(self.worked * 2 > elapsed, Relaxed);
            (self.period_began, self.worked) = (now, Duration::ZERO);
        }
    }
}
