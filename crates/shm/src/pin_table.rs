//! Every stretch that a node has lent, and to whom, in memory that its janitor reads once it is dead.
//!
//! Invariant: a stretch is in the table from before any worker hears of it until no process can use it.
//! The node may be killed between any two writes, so a row counts only while its end is set, which is
//! written last and cleared first.

use std::{
    io,
    ops::Range,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{
        Arc, Mutex,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Release},
        },
    },
};

use rustix::{
    fs::{FallocateFlags, fallocate},
    mm::ProtFlags,
};

use crate::mapping::{Shareable, Shared};

/// The lowest are used first, and the pages of the rest cost nothing.
const ROWS: usize = if cfg!(test) { 2 } else { 1 << 25 };

/// A table that has had more rows than this gives their memory back when it is next empty.
const ROWS_KEPT: usize = 4096;

#[cfg_attr(test, derive(Default))]
#[repr(C)]
struct Layout {
    /// How many rows may be in use. Over `ROWS`, some stretch has found none.
    extent: AtomicU64,
    /// The first mark and the end of the marks, and then the same of the stretch.
    rows: [[AtomicU64; 4]; ROWS],
}

// SAFETY: only atomic integers.
unsafe impl Shareable for Layout {}

/// The node's side.
#[derive(Clone)]
pub struct PinTable(Arc<Table>);

struct Table {
    shared: Shared<Layout>,
    file: OwnedFd,
    free_rows: Mutex<Vec<usize>>,
}

/// Keeps one stretch in the table until it is dropped.
pub struct Row {
    table: Arc<Table>,
    index: usize,
}

/// A stretch that any process with one of these marks may be using.
pub(crate) struct Lent {
    pub marks: Range<u64>,
    pub stretch: Range<u64>,
}

impl PinTable {
    pub fn new() -> io::Result<Self> {
        let (shared, file) = Shared::create("moorings-pins")?;
        Ok(Self(Arc::new(Table { shared, file, free_rows: Mutex::default() })))
    }

    pub fn record(&self, marks: &Range<u64>, stretch: Range<u64>) -> Row {
        let Table { shared, free_rows, .. } = &*self.0;
        let mut free_rows = free_rows.lock().expect("this does not panic");
        let index = free_rows.pop().unwrap_or_else(|| shared.extent.fetch_add(1, Release) as usize);
        let fields = [marks.start, marks.end, stretch.start, stretch.end];
        let cells = shared.rows.get(index).into_iter().flatten();
        cells.zip(fields).for_each(|(cell, field)| cell.store(field, Release));
        Row { table: self.0.clone(), index }
    }
}

impl AsFd for PinTable {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.file.as_fd()
    }
}

impl Drop for Row {
    fn drop(&mut self) {
        let Table { shared, file, free_rows } = &*self.table;
        shared.rows.get(self.index).inspect(|[.., end]| end.store(0, Release));
        let mut free_rows = free_rows.lock().expect("this does not panic");
        free_rows.push(self.index);
        if free_rows.len() > ROWS_KEPT && free_rows.len() as u64 == shared.extent.load(Acquire) {
            *free_rows = Vec::new();
            shared.extent.store(0, Release);
            let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(file, mode, 0, size_of::<Layout>() as u64);
        }
    }
}

/// All that a dead node had lent. It fails if the table does not have it all.
pub(crate) fn read(file: BorrowedFd) -> io::Result<Vec<Lent>> {
    let shared = Shared::<Layout>::open(file, ProtFlags::READ)?;
    let rows = shared.rows.get(..shared.extent.load(Acquire) as usize);
    let lent = rows.ok_or(io::ErrorKind::QuotaExceeded)?.iter().map(|row| {
        let [first_mark, marks_end, start, end] = row.each_ref().map(|cell| cell.load(Acquire));
        Lent { marks: first_mark..marks_end, stretch: start..end }
    });
    Ok(lent.filter(|lent| !lent.stretch.is_empty()).collect())
}
