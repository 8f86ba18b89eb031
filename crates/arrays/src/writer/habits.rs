//! Fetching a rank's value whole, if its reader took nearly all of it at the last step, a field at a time.
//!
//! Each read of a part is a round trip to another host, and this makes them one. It is only a guess, so if it fails the
//! parts are fetched as usual. See journal/decisions/steps-beside-sst.md.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, Mutex},
    time::Duration,
};

use moorings_client::{Buffer, ErrorKind, Handle, Result, Wait, Worker, layers::Piece};

use super::received::lock;
use crate::Part;

/// They all need room on the reader's host at once, and parts do not.
const MOST_BYTES: u64 = 256 << 20;
/// It may be waiting for room, or for a silent host that this read does not need.
const PATIENCE: Duration = Duration::from_millis(500);
const STEPS_TO_REST_AFTER_A_FAILURE: u32 = 100;

/// What one reader does with the steps of one layout.
#[derive(Default)]
pub(super) struct Habit {
    /// By the place of each value, at the newest step.
    uses: Arc<Mutex<BTreeMap<usize, Use>>>,
    rest: Arc<Mutex<u32>>,
}

#[derive(Default)]
struct Use {
    reads: usize,
    bytes: u64,
    of_bytes: u64,
}

/// The values of one step that are read whole.
pub(super) struct Wholes {
    habit: Habit,
    /// For each place, the bytes that were read at the last step.
    expected: Mutex<BTreeMap<usize, u64>>,
    /// Each is let go of once so many more bytes have been read.
    fetched: Mutex<BTreeMap<usize, (Arc<Buffer>, u64)>>,
}

impl Habit {
    pub fn next_step(&mut self) -> Wholes {
        let last = mem::take(&mut self.uses);
        let mut uses = mem::take(&mut *lock(&last));
        uses.retain(|_, it| it.reads > 1 && it.bytes >= it.of_bytes / 4 * 3);
        let mut rest = lock(&self.rest);
        if *rest > 0 || uses.values().map(|it| it.of_bytes).sum::<u64>() > MOST_BYTES {
            uses.clear();
        }
        *rest = rest.saturating_sub(1);
        Wholes {
            habit: Self { uses: self.uses.clone(), rest: self.rest.clone() },
            expected: Mutex::new(uses.into_iter().map(|(place, it)| (place, it.bytes)).collect()),
            fetched: Mutex::default(),
        }
    }
}

impl Wholes {
    /// Fills those of the parts whose values are read whole, and gives the indices of the others.
    pub fn fill(
        &self,
        worker: &Worker,
        (parts, places, values): (&[Part], &[usize], &[&Handle]),
        wait: Wait,
    ) -> Result<Vec<usize>> {
        let due = places.iter().zip(values).filter_map(|(place, &value)| {
            lock(&self.expected).remove(place).map(|bytes| ((*place, bytes), value))
        });
        let (due, due_values): (Vec<_>, Vec<_>) = due.unzip();
        if !due.is_empty() {
            match worker.fetch_many(&due_values, wait.cut_to(PATIENCE)) {
                Ok(all) => lock(&self.fetched).extend(
                    due.into_iter().zip(all).map(|((at, left), it)| (at, (it.buffer.into(), left))),
                ),
                Err(error) if error.kind == ErrorKind::Interrupted => return Err(error),
                Err(_) => *lock(&self.habit.rest) = STEPS_TO_REST_AFTER_A_FAILURE,
            }
        }
        let mut others = Vec::new();
        for (index, ((part, &place), value)) in parts.iter().zip(places).zip(values).enumerate() {
            let (span, nbytes) = (part.slab().span(), part.nbytes() as u64);
            let whole = self.note_read(place, nbytes, value.nbytes());
            match whole.as_ref().and_then(|it| it.get(span.start as usize..span.end as usize)) {
                Some(bytes) => part.fill(bytes)?,
                None => others.push(index),
            }
        }
        Ok(others)
    }

    fn note_read(&self, place: usize, bytes: u64, of_bytes: u64) -> Option<Arc<Buffer>> {
        let mut uses = lock(&self.habit.uses);
        let used = uses.entry(place).or_default();
        *used = Use { reads: used.reads + 1, bytes: used.bytes + bytes, of_bytes };
        let mut fetched = lock(&self.fetched);
        let (whole, left) = fetched.remove(&place)?;
        fetched.extend((left > bytes).then(|| (place, (whole.clone(), left - bytes))));
        Some(whole)
    }
}
