//! A value's bytes in memory that a program may write to, and that nobody else sees.

use std::{
    io,
    os::fd::BorrowedFd,
    sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed},
};

use crate::{mapping::Mapping, page_bytes};

/// As the store aligns its values.
const ALIGNMENT: usize = 64;

/// So few are copied in less time than a mapping takes.
const MOST_BYTES_TO_COPY: usize = 16 << 10;

/// A quarter of Linux's usual limit for a process, at which even its heap can't grow.
const MOST_MAPPINGS: usize = 16_384;

static MAPPINGS: AtomicUsize = AtomicUsize::new(0);

/// Without one, a private view is a copy of all its bytes.
pub fn has_spare_mapping() -> bool {
    MAPPINGS.load(Relaxed) < MOST_MAPPINGS
}

pub struct Private {
    memory: Memory,
    /// Where the value starts in that.
    lead: usize,
}

enum Memory {
    /// A page is copied when it is first written.
    Mapped(Mapping),
    Copied(Vec<AtomicU8>),
}

impl Private {
    pub fn copy_of(bytes: &[u8]) -> io::Result<Self> {
        let mut copy = Vec::<AtomicU8>::new();
        copy.try_reserve_exact(bytes.len() + ALIGNMENT)?;
        let lead = copy.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        // SAFETY: there is room, and every byte up to the new length is written first.
        unsafe {
            let start = copy.as_mut_ptr().cast::<u8>();
            start.write_bytes(0, lead);
            start.add(lead).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
            copy.set_len(lead + bytes.len());
        }
        Ok(Self { memory: Memory::Copied(copy), lead })
    }

    /// # Safety
    /// The file has `bytes` at `offset`, and they stay so for as long as the result is in use.
    pub(crate) unsafe fn of(bytes: &[u8], file: BorrowedFd, offset: u64) -> io::Result<Self> {
        if bytes.len() <= MOST_BYTES_TO_COPY || !has_spare_mapping() {
            return Self::copy_of(bytes);
        }
        let lead = offset as usize % page_bytes();
        let (first_page, len) = (offset - lead as u64, lead + bytes.len());
        let mapping = Mapping::reserve_in_step_with(first_page, len)?;
        // SAFETY: the caller's promise. The other bytes of the first and last pages are not shown.
        unsafe { mapping.replace(0..len, file, first_page) }?;
        MAPPINGS.fetch_add(1, Relaxed);
        Ok(Self { memory: Memory::Mapped(mapping), lead })
    }

    pub fn start(&self) -> *mut u8 {
        let first = match &self.memory {
            Memory::Mapped(mapping) => mapping.start(),
            Memory::Copied(copy) => copy.as_ptr().cast_mut().cast(),
        };
        first.wrapping_add(self.lead)
    }
}

impl Drop for Private {
    fn drop(&mut self) {
        if matches!(self.memory, Memory::Mapped(_)) {
            MAPPINGS.fetch_sub(1, Relaxed);
        }
    }
}
