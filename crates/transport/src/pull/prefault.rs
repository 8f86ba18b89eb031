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
/// A run takes up to about 60 ms where a virtual machine must first get the memory from its host.
const LONGEST_RUN: Duration = Duration::from_millis(100);

/// A long stripe's helper thread. Dropping this stops it after its current run.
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
            let runs = stripes::runs(part.start as usize..part.end as usize).skip(1);
            for run in runs.take_while(|_| !stop.is_cancelled()) {
                helpers.prefault(run.start as u64..run.end as u64);
                reaching.send_replace(run.end as u64);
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
            _ = timeout(LONGEST_RUN, self.reached.wait_for(|reached| *reached > offset)).await;
        }
    }

    /// Returns once its thread no longer refers to the blob.
    pub async fn stop(mut self) {
        drop(self.going);
        while self.reached.changed().await.is_ok() {}
    }
}
