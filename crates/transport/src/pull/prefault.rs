//! Taking a pull's page faults in bulk, ahead of the arriving bytes.

use std::{ops::Range, sync::Arc, thread, time::Duration};

use moorings_shm::{store::Prefaulter, stripes};
use tokio::{sync::watch, time::timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::peers::Lane;

const STEP_BYTES: u64 = stripes::UNIT_BYTES as u64;
/// Below this, the system call would cost more on warm pages than it saves on fresh ones.
const LEAST_BYTES: u64 = 64 << 10;
/// To find that a longer stripe is warm would hold up its first bytes for longer than starting a thread does.
const MOST_BYTES_TO_SAMPLE: u64 = 32 << 20;
/// A helper that takes longer over a step is waiting for a core.
const LONGEST_STEP: Duration = Duration::from_millis(10);

/// A long stripe's helper thread. Dropping this stops it after its current step.
pub struct Prefaulting {
    /// Closes once the thread no longer refers to the blob.
    reached: watch::Receiver<u64>,
    going: DropGuard,
}

impl Prefaulting {
    /// Does a short part at once, and the first step of a long one.
    pub fn start(prefaulter: Arc<Prefaulter>, part: Range<u64>) -> Option<Self> {
        if Lane::for_len(part.end - part.start) == Lane::Short {
            if part.end - part.start >= LEAST_BYTES {
                prefaulter.prefault(part);
            }
            return None;
        }
        if part.end - part.start <= MOST_BYTES_TO_SAMPLE && prefaulter.is_needless(part.clone()) {
            return None;
        }
        let (stop, first) = (CancellationToken::new(), part.start..part.start + STEP_BYTES);
        let (going, helpers) = (stop.clone().drop_guard(), prefaulter.clone());
        let (reaching, reached) = watch::channel(first.end);
        // With no thread to be had, the receiver takes the faults itself.
        _ = thread::Builder::new().name("prefault".into()).spawn(move || {
            let steps = part.clone().step_by(STEP_BYTES as usize).skip(1);
            for start in steps.take_while(|_| !stop.is_cancelled()) {
                helpers.prefault(start..part.end.min(start + STEP_BYTES));
                reaching.send_replace(start + STEP_BYTES);
            }
            drop(helpers);
            drop(reaching);
        });
        prefaulter.prefault(first);
        Some(Self { reached, going })
    }

    /// Before writing from `offset` on. A step that the receiver enters first gets small pages for good,
    /// which slow every later value there, and all its readers.
    pub async fn stay_behind(&mut self, offset: u64) {
        if offset.is_multiple_of(STEP_BYTES) {
            _ = timeout(LONGEST_STEP, self.reached.wait_for(|reached| *reached > offset)).await;
        }
    }

    /// Returns once its thread no longer refers to the blob.
    pub async fn stop(mut self) {
        drop(self.going);
        while self.reached.changed().await.is_ok() {}
    }
}
