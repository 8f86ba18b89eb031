//! Which parts of a worker's mapping of the arena can be read.
//!
//! `mlockall` brings in every page that can be read, and the arena's file is many times the store. So a part
//! becomes readable only when the worker is first lent something there.
//!
//! Invariant: each part is opened once, before any use. A second time would close it to a writer.

use std::{
    io,
    ops::Range,
    sync::{
        Mutex,
        atomic::{
            AtomicBool,
            Ordering::{Acquire, Release},
        },
    },
};

use crate::mapping::{HUGE_PAGE_BYTES, Mapping};

/// At worst each counts towards the kernel's limit on a process's mappings.
const MOST_PARTS: usize = 1024;

pub(crate) struct Reach {
    part_bytes: usize,
    are_open: Vec<AtomicBool>,
    opening: Mutex<()>,
}

impl Reach {
    pub fn none_of(mapping: &Mapping) -> Self {
        let part_bytes = mapping.len().div_ceil(MOST_PARTS).next_multiple_of(HUGE_PAGE_BYTES);
        let are_open = (0..mapping.len().div_ceil(part_bytes)).map(|_| false.into()).collect();
        Self { part_bytes, are_open, opening: Mutex::new(()) }
    }

    pub fn extend(&self, mapping: &Mapping, bytes: Range<usize>) -> io::Result<()> {
        for part in bytes.start / self.part_bytes..bytes.end.div_ceil(self.part_bytes) {
            if self.are_open[part].load(Acquire) {
                continue;
            }
            let _turn = self.opening.lock().expect("nothing panics under this lock");
            if !self.are_open[part].load(Acquire) {
                let start = part * self.part_bytes;
                // SAFETY: it could not be touched until now.
                unsafe { mapping.allow_reads(start..mapping.len().min(start + self.part_bytes)) }?;
                self.are_open[part].store(true, Release);
            }
        }
        Ok(())
    }
}
