//! Memory that is kept for processes which have arrays and no session: forked children, and workers
//! whose sockets have closed. Each lot stays until no process has any of its marks.

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    os::{fd::OwnedFd, unix::net::UnixStream},
    sync::Arc,
    time::Duration,
};

use moorings_protocol::Time;
use moorings_shm::{
    Blob, Fence, Marks, PinTable, Row, Store,
    janitor::{self, Lifeline},
};

const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// The kernel goes through all the marks to find one, so a turn looks for only so many.
const MOST_LOTS_IN_A_LOOK: usize = 256;

/// A blob that some process may be using, and that the janitor therefore knows of.
pub struct Pinned {
    pub blob: Arc<Blob>,
    pub row: Row,
}

impl Pinned {
    pub fn new(blob: Arc<Blob>, marks: &Range<u64>, table: &PinTable) -> Self {
        Self { row: table.record(marks, blob.offset()..blob.offset() + blob.len()), blob }
    }

    /// The same, but only once its worker has taken it.
    pub fn on_offer(blob: Arc<Blob>, marks: &Range<u64>, table: &PinTable) -> Self {
        Self { row: table.offer(marks, blob.offset()..blob.offset() + blob.len()), blob }
    }
}

pub struct Lot {
    pub marks: Range<u64>,
    pub blobs: Vec<Pinned>,
    pub fences: Vec<Fence>,
}

pub struct Heirs {
    marks: Marks,
    pins: PinTable,
    /// In the order in which they will be looked at.
    lots: VecDeque<Lot>,
    next_look: Time,
}

impl Heirs {
    pub fn new() -> io::Result<Self> {
        let pins = PinTable::new()?;
        Ok(Self {
            marks: Marks::new(pins.clone()),
            pins,
            lots: VecDeque::new(),
            next_look: Time::ZERO,
        })
    }

    pub fn issue_marks(&mut self) -> io::Result<(OwnedFd, Range<u64>)> {
        self.marks.issue()
    }

    pub fn pin_table(&self) -> PinTable {
        self.pins.clone()
    }

    pub fn brief_janitor(&mut self, socket: UnixStream, store: &Store) -> io::Result<Lifeline> {
        janitor::brief(socket, store, &mut self.marks, &self.pins)
    }

    pub fn keep(&mut self, lot: Lot) {
        let is_empty = lot.blobs.is_empty() && lot.fences.is_empty();
        if !is_empty && self.marks.is_any_held(&lot.marks) {
            self.lots.push_back(lot);
        }
    }

    pub fn next_look(&self) -> Option<Time> {
        (!self.lots.is_empty()).then_some(self.next_look)
    }

    /// Lets go of the lots whose processes have all ended.
    pub fn look(&mut self, now: Time) {
        if self.next_look <= now {
            self.next_look = now + LOOK_INTERVAL;
            let count = self.lots.len().min(MOST_LOTS_IN_A_LOOK);
            let due: Vec<_> = self.lots.drain(..count).collect();
            due.into_iter().for_each(|lot| self.keep(lot));
        }
    }

    pub fn blobs(&self) -> impl Iterator<Item = &Arc<Blob>> {
        self.lots.iter().flat_map(|lot| &lot.blobs).map(|pinned| &pinned.blob)
    }
}
