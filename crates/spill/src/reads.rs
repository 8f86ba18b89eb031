//! The reads that the disk has yet to answer.
//!
//! Invariant: a block that hangs keeps at most [`MOST_OF_A_CHUNK`] threads, however often it is asked for.

use std::{
    sync::{Condvar, Mutex, MutexGuard},
    time::Duration,
};

use moorings_shm::awake_time;

/// A read that takes this long has hung.
pub(crate) const HUNG_AFTER: Duration = Duration::from_secs(2);
/// The second may succeed where the first was lost.
const MOST_OF_A_CHUNK: usize = 2;
const WAIT_FOR_A_TURN: Duration = Duration::from_millis(250);

/// A copy's address in memory, and the chunk's index in it.
type Chunk = (usize, usize);

#[derive(Default)]
pub(crate) struct Reads {
    /// Each with when it began.
    under_way: Mutex<Vec<(Chunk, Duration)>>,
    ended: Condvar,
}

impl Reads {
    /// Gives `None` if earlier reads of this chunk have hung.
    pub fn in_turn<T>(&self, chunk: Chunk, read: impl FnOnce() -> T) -> Option<T> {
        let mut under_way = self.lock();
        let earlier = |all: &[(Chunk, Duration)]| {
            let mut began = all.iter().filter(|(it, _)| *it == chunk).map(|(_, began)| *began);
            began.nth(MOST_OF_A_CHUNK - 1)
        };
        while earlier(&under_way).is_some() {
            under_way = self.ended.wait_timeout(under_way, WAIT_FOR_A_TURN).ok()?.0;
            if earlier(&under_way).is_some_and(has_hung) {
                return None;
            }
        }
        let own = (chunk, awake_time());
        under_way.push(own);
        drop(under_way);
        let outcome = read();
        let mut under_way = self.lock();
        under_way.iter().position(|it| *it == own).map(|at| under_way.remove(at));
        self.ended.notify_all();
        Some(outcome)
    }

    pub fn hung(&self) -> usize {
        self.lock().iter().filter(|(_, began)| has_hung(*began)).count()
    }

    fn lock(&self) -> MutexGuard<'_, Vec<(Chunk, Duration)>> {
        self.under_way.lock().expect("nothing here panics")
    }
}

fn has_hung(began: Duration) -> bool {
    began + HUNG_AFTER <= awake_time()
}
