//! A store that has no bytes, for the simulator and for tests.

use std::{cell::RefCell, rc::Rc};

use super::Space;
use crate::{Budget, Room};

pub struct CountingSpace {
    counts: Counts,
    most_possible: u64,
    most_resident: u64,
}

/// A budget, and how much of that is [`Room::Reserved`].
type Counts = Rc<RefCell<(Budget, u64)>>;

pub struct Counted {
    counts: Counts,
    bytes: u64,
    reserved_bytes: u64,
}

impl CountingSpace {
    pub fn new(capacity: u64) -> Self {
        Self {
            counts: Rc::new((Budget::new(capacity), 0).into()),
            most_possible: u64::MAX,
            most_resident: u64::MAX,
        }
    }

    /// On a host that has only so much memory for it.
    pub fn within(self, most_possible: u64) -> Self {
        Self { most_possible, ..self }
    }

    /// It refuses to go beyond this, whatever the overdraft, as a store of the default size does.
    pub fn limit_resident(self, most_resident: u64) -> Self {
        Self { most_resident, ..self }
    }

    /// Whether or not the limit admits it.
    pub fn take(&self, bytes: u64, limit: Room) -> Counted {
        let reserved_bytes = if limit == Room::Reserved { bytes } else { 0 };
        let (budget, reserved) = &mut *self.counts.borrow_mut();
        budget.take(bytes, limit);
        *reserved += reserved_bytes;
        Counted { counts: self.counts.clone(), bytes, reserved_bytes }
    }
}

impl Space for CountingSpace {
    type Stretch = Counted;

    fn budget(&self) -> Budget {
        self.counts.borrow().0
    }

    fn allocate(&mut self, len: u64, limit: Room) -> Option<Counted> {
        let is_possible = self.budget().used().saturating_add(len) <= self.most_resident;
        (is_possible && self.budget().admits(len, limit)).then(|| self.take(len, limit))
    }

    fn most_possible(&mut self) -> u64 {
        self.most_possible
    }

    fn most_resident(&self) -> u64 {
        self.most_resident
    }

    fn reserved_with(&mut self, len: u64) -> u64 {
        self.counts.borrow().1 + len
    }
}

impl Counted {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let (budget, reserved) = &mut *self.counts.borrow_mut();
        budget.give_back(self.bytes);
        *reserved -= self.reserved_bytes;
    }
}
