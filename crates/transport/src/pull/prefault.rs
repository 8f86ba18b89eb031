//! Taking a pull's page faults in bulk, ahead of the arriving bytes.

use std::{ops::Range, sync::Arc, thread};

use moorings_shm::store::Prefaulter;
use tokio::sync::oneshot;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::peers::Lane;

const STEP_BYTES: u64 = 2 << 20;
/// Below this, the system call would cost more on warm pages than it saves on fresh ones.
const LEAST_BYTES: u64 = 64 << 10;

/// A long stripe's helper thread. Dropping this stops it after its current step.
pub struct Prefaulting(Option<(oneshot::Receiver<()>, DropGuard)>);

impl Prefaulting {
    pub fn start(prefaulter: Arc<Prefaulter>, part: Range<u64>) -> Self {
        if part.end - part.start < LEAST_BYTES {
            return Self(None);
        }
        if Lane::for_len(part.end - part.start) == Lane::Short {
            prefaulter.prefault(part);
            return Self(None);
        }
        let stop = CancellationToken::new();
        let guard = stop.clone().drop_guard();
        let (ending, ended) = oneshot::channel();
        // With no thread to be had, the receiver takes the faults itself.
        _ = thread::Builder::new().name("prefault".into()).spawn(move || {
            // The first step is left to the receiver, so that it has nobody to fight with.
            let steps = part.clone().step_by(STEP_BYTES as usize).skip(1);
            for start in steps.take_while(|_| !stop.is_cancelled()) {
                prefaulter.prefault(start..part.end.min(start + STEP_BYTES));
            }
            drop(prefaulter);
            _ = ending.send(());
        });
        Self(Some((ended, guard)))
    }

    /// Returns once its thread no longer refers to the blob.
    pub async fn stop(self) {
        if let Some((ended, guard)) = self.0 {
            drop(guard);
            _ = ended.await;
        }
    }
}
