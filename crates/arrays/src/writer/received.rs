//! A step as its reader has it.
//!
//! A reader pays for the tiles that it reads. The layout, which has every rank's, is a value of its own that it fetches once.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use moorings_client::{Handle, Result, Wait, Worker, layers::nonsense};
use moorings_streams::{Contents, Item, STEP_MARK};

use super::{
    habits::{Habit, Wholes},
    layout::{Digest, StepBody, StepField, fields_of},
};
use crate::{Part, Span, Target, fetch_parts};

/// A model may take turns among a few, as when it writes some fields daily and others monthly.
const MOST_KNOWN_LAYOUTS: usize = 8;

/// Those that one reader has last met, the newest first.
#[derive(Default)]
pub struct KnownLayouts(Mutex<VecDeque<Known>>);

type Known = (Digest, Arc<[StepField]>, Habit);

/// Each rank's value is held from when it is first read.
pub struct ReceivedStep {
    /// A plot's loan lasts as long as this.
    item: Item,
    contents: Contents,
    fields: Arc<[StepField]>,
    held: Mutex<BTreeMap<usize, Arc<Handle>>>,
    wholes: Wholes,
}

/// The parts of one read, and the place of each one's value.
pub struct StepParts<'a>(Vec<Part<'a>>, Vec<usize>);

impl ReceivedStep {
    pub fn is_one(contents: &Contents) -> bool {
        contents.payload().first() == Some(&STEP_MARK)
    }

    pub fn open(item: &Item, contents: Contents, known: &KnownLayouts, wait: Wait) -> Result<Self> {
        // First, since a forked child must take no lock.
        item.worker().check()?;
        let StepBody { layout, rank_values, .. } = StepBody::from_bytes(contents.payload())?;
        let found = lock(&known.0).iter().find(|it| it.0 == layout).map(|it| it.1.clone());
        let fields = match found {
            Some(fields) => fields,
            None => {
                let value = contents.hold(&[rank_values], wait)?.pop();
                let value = value.ok_or_else(|| nonsense("a team's step"))?;
                fields_of(&value.fetch(wait)?.buffer)?.into()
            }
        };
        let mut known = lock(&known.0);
        let old = known.iter().position(|it| it.0 == layout).and_then(|at| known.remove(at));
        let mut habit = old.map(|it| it.2).unwrap_or_default();
        let wholes = habit.next_step();
        known.push_front((layout, fields.clone(), habit));
        known.truncate(MOST_KNOWN_LAYOUTS);
        Ok(Self { item: item.clone(), contents, fields, held: Mutex::default(), wholes })
    }

    pub fn worker(&self) -> &Worker {
        self.item.worker()
    }

    pub fn fields(&self) -> &[StepField] {
        &self.fields
    }

    /// Rank 0's other keys, as a message's body. It is empty if there are none.
    pub fn plain(&self) -> &[u8] {
        self.body().plain
    }

    pub fn plain_handles(&self, wait: Wait) -> Result<Vec<Handle>> {
        let places = self.body().rank_values + 1..self.contents.handle_count();
        self.contents.hold(&Vec::from_iter(places), wait)
    }

    /// A new handle for each of a field's tiles.
    pub fn tiles(&self, field: &StepField, wait: Wait) -> Result<Vec<Handle>> {
        self.hold(&field.places, wait)?.iter().map(|it| it.duplicate()).collect()
    }

    pub fn fetch(&self, StepParts(parts, places): &StepParts, wait: Wait) -> Result<()> {
        let held = self.hold(places, wait)?;
        let values = Vec::from_iter(held.iter().map(|it| &**it));
        let others = self.wholes.fill(self.worker(), (parts, places, &values), wait)?;
        let (values, parts): (Vec<_>, Vec<_>) =
            others.into_iter().map(|index| (values[index], parts[index].clone())).unzip();
        fetch_parts(self.worker(), &values, &parts, wait)
    }

    fn body(&self) -> StepBody<'_> {
        StepBody::from_bytes(self.contents.payload()).expect("it has been read before")
    }

    fn hold(&self, places: &[usize], wait: Wait) -> Result<Vec<Arc<Handle>>> {
        self.worker().check()?;
        let held = || lock(&self.held);
        let mut lacking =
            Vec::from_iter(places.iter().copied().filter(|it| !held().contains_key(it)));
        lacking.sort_unstable();
        lacking.dedup();
        if !lacking.is_empty() {
            let new = self.contents.hold(&lacking, wait)?;
            held().extend(lacking.into_iter().zip(new.into_iter().map(Arc::new)));
        }
        Ok(places.iter().map(|it| held()[it].clone()).collect())
    }
}

impl StepField {
    /// Fills any gaps, and gives what [`ReceivedStep::fetch`] needs to fill the rest.
    pub fn parts<'a>(&self, spans: &[Span], into: &Target<'a>) -> Result<StepParts<'a>> {
        let places = self.tiling.tiles_of(spans)?.into_iter().map(|tile| self.places[tile]);
        Ok(StepParts(self.tiling.parts(spans, &[], into)?, places.collect()))
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
