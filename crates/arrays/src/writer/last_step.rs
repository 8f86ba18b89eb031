//! What a rank last wrote under a step, so that a repeat can be told from other fields with the same step.
//!
//! No `write` pays for a checksum of its tiles. That is taken from their stored value, when a repeat needs it or once the
//! writer has been idle for a while.
//!
//! Invariant: the value is held only until then, since its stream may have let go of it.

use std::{
    ops::Range,
    sync::{Arc, Mutex, Weak},
    thread,
    time::{Duration, Instant},
};

use moorings_client::{
    ErrorKind, Handle, Order, Result, StartedPut, Wait, Worker, layers::refused,
};
use moorings_streams::Fingerprint;

use super::Outgoing;
use crate::round::may_pass;

/// A model that writes more often than this takes no checksum at all.
const HOLD_FOR: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(super) struct LastStep {
    step: Option<i64>,
    written_at: Instant,
    plain: Fingerprint,
    padded: Padded,
    tiles: Tiles,
}

/// Where the tiles that have padding lie, and the bits of their elements that count.
type Padded = Vec<(Range<usize>, Vec<u8>)>;

enum Tiles {
    Saving(StartedPut),
    Stored(Handle),
    Summed(Result<u32>),
}

/// It is apart from the writer's state, so that an abort can empty it.
#[derive(Default)]
pub(super) struct Slot(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    last: Option<LastStep>,
    /// A thread is waiting to let go of the value.
    is_watched: bool,
}

impl LastStep {
    pub fn new(own: &Outgoing, put: Option<StartedPut>) -> Self {
        let (mut padded, mut end) = (Vec::new(), 0);
        for (tile, significant) in own.tiles.iter().zip(&own.significant) {
            let start = end;
            end += tile.nbytes();
            padded.extend((!significant.is_empty()).then(|| (start..end, significant.clone())));
        }
        let tiles = put.map_or_else(|| Tiles::Summed(Ok(sum_of(&[], &padded))), Tiles::Saving);
        let (step, written_at) = (own.step, Instant::now());
        Self { step, written_at, plain: own.plain_fingerprint(), padded, tiles }
    }

    /// The inner error is a refusal, which has done nothing.
    pub fn check_repeat(
        &mut self,
        own: &Outgoing,
        layout: &[u8],
        wait: Wait,
    ) -> Result<Result<()>> {
        if own.layout == layout && own.plain_fingerprint() == self.plain && self.has(own, wait)? {
            return Ok(Ok(()));
        }
        Ok(Err(refused(format!(
            "nothing was added, since this rank has already written other fields as step {}; give all of a step's \
             fields in one write, and each step a higher number than the last",
            own.step.unwrap_or_default()
        ))))
    }

    /// For tiles of the same layout.
    fn has(&mut self, own: &Outgoing, wait: Wait) -> Result<bool> {
        self.await_put(wait)?;
        if let Tiles::Stored(value) = &self.tiles {
            self.tiles = Tiles::Summed(Ok(sum_of(&value.fetch(wait)?.buffer, &self.padded)));
        }
        let Tiles::Summed(sum) = &self.tiles else { unreachable!("it has just been taken") };
        let mut bytes = Vec::new();
        own.tiles.iter().for_each(|tile| tile.append_to(&mut bytes, Order::C));
        Ok(sum.clone()? == sum_of(&bytes, &self.padded))
    }

    fn await_put(&mut self, wait: Wait) -> Result<()> {
        if let Tiles::Saving(put) = &mut self.tiles {
            self.tiles =
                put.await_end(wait)?.map_or_else(|it| Tiles::Summed(Err(it)), Tiles::Stored);
        }
        Ok(())
    }

    fn holds_its_value(&self) -> bool {
        !matches!(self.tiles, Tiles::Summed(_))
    }
}

impl Slot {
    pub fn replace(&self, worker: &Worker, last: Option<LastStep>) -> Option<LastStep> {
        let mut contents = worker.lock(&self.0).ok()?;
        if !contents.is_watched && last.as_ref().is_some_and(LastStep::holds_its_value) {
            let slot = Arc::downgrade(&self.0);
            let thread = thread::Builder::new().name("moorings-sum".into());
            // The step has been sent, so this can't fail it. The next one tries again.
            contents.is_watched = thread.spawn(move || while watch(&slot).is_some() {}).is_ok();
        }
        std::mem::replace(&mut contents.last, last)
    }
}

/// One look, after a pause. It gives nothing once no value is held.
fn watch(slot: &Weak<Mutex<Contents>>) -> Option<()> {
    thread::sleep(LOOK_EVERY);
    let slot = slot.upgrade()?;
    let mut contents = slot.lock().ok()?;
    contents.is_watched = contents.last.as_ref().is_some_and(LastStep::holds_its_value);
    let last = contents.last.as_mut().filter(|it| it.holds_its_value())?;
    if last.written_at.elapsed() < HOLD_FOR {
        return Some(());
    }
    if let Err(error) = last.await_put(Wait::at_most(Duration::ZERO))
        && !may_pass(&error)
    {
        last.tiles = Tiles::Summed(Err(error));
    }
    let Tiles::Stored(value) = &last.tiles else { return Some(()) };
    let (value, step, padded) = (value.duplicate(), last.step, last.padded.clone());
    // No `write` is to wait for this.
    drop(contents);
    let sum = value.and_then(|it| it.fetch(Wait::FOREVER)).map(|it| sum_of(&it.buffer, &padded));
    let mut contents = slot.lock().ok()?;
    if let Some(last) = contents.last.as_mut().filter(|it| it.step == step && it.holds_its_value())
    {
        match sum {
            Err(error) if may_pass(&error) || error.kind == ErrorKind::StoreFull => {}
            sum => last.tiles = Tiles::Summed(sum),
        }
    }
    Some(())
}

fn sum_of(bytes: &[u8], padded: &Padded) -> u32 {
    let (mut hasher, mut done) = (crc32fast::Hasher::new(), 0);
    for (tile, significant) in padded {
        hasher.update(&bytes[done..tile.start]);
        let mut masks = significant.iter().cycle();
        for piece in bytes[tile.clone()].chunks(1 << 16) {
            hasher.update(&Vec::from_iter(piece.iter().zip(&mut masks).map(|(a, b)| a & b)));
        }
        done = tile.end;
    }
    hasher.update(&bytes[done..]);
    hasher.finalize()
}
