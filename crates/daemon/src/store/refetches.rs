//! The spilled copies that the disk has failed to read, and that are to be pulled from another keeper.
//!
//! Such a file may be sound, and may be the last copy, so it is kept until another has come. Meanwhile
//! the protocol has it in doubt, and looks for another host.
//!
//! Invariant: only the first is pulled, so all of them together take the room of one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_protocol::ValueId;
use moorings_shm::awake_time;
use moorings_transport::{Pull, PullId};

/// A pull that is quiet for this long gives its room back.
const PATIENCE: Duration = Duration::from_secs(2);
/// The next read that fails after this asks again. Tries with no break would have the other keeper condemn its block.
const REST: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Mends {
    first: Option<(ValueId, Option<Pull>)>,
    others: BTreeSet<ValueId>,
    resting_until: BTreeMap<ValueId, Duration>,
}

impl Mends {
    pub fn add(&mut self, value: ValueId) {
        if !self.resting_until.contains_key(&value)
            && self.first.as_ref().is_none_or(|(first, _)| *first != value)
        {
            self.others.insert(value);
        }
    }

    pub fn first_unless_quiet(&mut self) -> Option<ValueId> {
        let quiet =
            self.first.take_if(|(_, pull)| pull.as_ref().is_some_and(|p| p.quiet_for() > PATIENCE));
        self.resting_until.extend(quiet.map(|(value, _)| (value, awake_time() + REST)));
        self.resting_until.retain(|_, until| awake_time() < *until);
        if self.first.is_none() {
            self.first = Some((self.others.pop_first()?, None));
        }
        self.first.as_ref().map(|(value, _)| *value)
    }

    /// Unless it has its pull. `start` gives none if there is no room.
    pub fn pull_first(&mut self, start: impl FnOnce() -> Option<Pull>) {
        if let Some((_, pull @ None)) = &mut self.first {
            *pull = start();
        }
    }

    pub fn end_first(&mut self) {
        self.first = None;
    }

    pub fn value_of(&self, id: PullId) -> Option<ValueId> {
        let (value, pull) = self.first.as_ref()?;
        (pull.as_ref()?.id() == id).then_some(*value)
    }
}
