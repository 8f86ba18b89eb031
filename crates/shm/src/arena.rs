//! A worker's view of its node's values.
//!
//! What makes these slices sound is the node's promise not to change or reuse a pinned stretch, so
//! a caller may ask only for stretches that it has pinned.

use std::{
    io,
    ops::Range,
    os::fd::{AsFd, OwnedFd},
    ptr, slice,
    sync::Arc,
};

use rustix::mm::ProtFlags;

use crate::{
    claim::Claim,
    fork,
    mapping::{HUGE_PAGE_BYTES, Mapping, READ_WRITE},
};

/// A write can be followed in steps of this size, each still in the cache when it is shown.
const STEP_BYTES: usize = 256 << 10;

/// The whole arena, mapped once and read-only, so that a stray write can't reach any value.
pub struct Arena {
    file: OwnedFd,
    mapping: Mapping,
    /// Without one, `file` is the node's own opening, whose claim then outlives the node.
    claim: Option<Arc<Claim>>,
}

impl Arena {
    /// If the node is dead by the time that this is dropped, that frees all that no other process keeps.
    pub fn open(file: OwnedFd) -> io::Result<Self> {
        let claim = Claim::on_all_of(file.as_fd()).ok();
        let file = claim.as_ref().map_or(Ok(file), |claim| claim.file_to_map())?;
        Ok(Self { claim, ..Self::open_unclaimed(file)? })
    }

    /// For a file that is not a node's. None of it is ever freed.
    pub fn open_unclaimed(file: OwnedFd) -> io::Result<Self> {
        let len = rustix::fs::fstat(&file)?.st_size as usize;
        let mapping = Mapping::shared(file.as_fd(), 0, len, ProtFlags::READ)?;
        mapping.leave_out_of_core_dumps();
        Ok(Self { file, mapping, claim: None })
    }

    /// If the node is dead, frees all that neither these stretches nor another process's cover. The
    /// caller must never again use anything outside them.
    pub fn keep_only(&self, stretches: Vec<Range<u64>>) -> io::Result<()> {
        self.claim.as_ref().map_or(Ok(()), |claim| claim.shrink_to(stretches))
    }

    /// Just before a fork: keeps these stretches from [`Self::keep_only`], in any process, for as
    /// long as the descriptor is open.
    pub fn keep_for_child(&self, stretches: Vec<Range<u64>>) -> Option<OwnedFd> {
        self.claim.as_ref()?.for_child(stretches)
    }

    /// `None` if the stretch is not inside the arena.
    pub fn bytes(&self, offset: u64, len: u64) -> Option<&[u8]> {
        let inside = offset.checked_add(len)? <= self.mapping.len() as u64;
        // SAFETY: the stretch is inside the mapping, and nobody writes to it while it is pinned.
        inside.then(|| unsafe {
            slice::from_raw_parts(self.mapping.start().add(offset as usize), len as usize)
        })
    }

    /// Copies `parts`, end to end, to `offset`, through a mapping that lasts only as long as the
    /// copy. `pwrite` would be as safe, but the kernel lets only one process at a time use it.
    /// `on_written` is shown all that is in place after each step, and at the end.
    pub fn write(
        &self,
        offset: u64,
        parts: &[&[u8]],
        mut on_written: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        if len == 0 {
            on_written(&[]);
            return Ok(());
        }
        // One fault maps a whole huge page, where part of one takes an entry for every small page.
        let grain = if len < STEP_BYTES { page_bytes() } else { HUGE_PAGE_BYTES };
        let (lead, wanted_end) = (offset as usize % grain, (offset as usize).saturating_add(len));
        let end = wanted_end.next_multiple_of(grain).min(self.mapping.len()).max(wanted_end);
        let start = offset as usize - lead;
        let pages = Mapping::shared(self.file.as_fd(), start as u64, end - start, READ_WRITE)?;
        pages.populate(lead..lead + len)?;
        let mut written = 0;
        for mut part in parts.iter().copied() {
            while !part.is_empty() {
                let step;
                (step, part) = part.split_at(part.len().min(STEP_BYTES - written % STEP_BYTES));
                // SAFETY: the mapping has room for all the parts, and is too new to overlap any.
                // The slice is of the bytes that have been written, and ends with this step.
                let in_place = unsafe {
                    let first = pages.start().add(lead);
                    ptr::copy_nonoverlapping(step.as_ptr(), first.add(written), step.len());
                    written += step.len();
                    slice::from_raw_parts(first, written)
                };
                if written % STEP_BYTES == 0 || written == len {
                    on_written(in_place);
                }
            }
        }
        Ok(())
    }

    /// Maps whole pages for writing, and fills them with zeros.
    pub fn window(self: &Arc<Self>, offset: u64, len: usize) -> io::Result<Window> {
        let pages = fork::watched(|| {
            let mapping = Mapping::shared(self.file.as_fd(), offset, len, READ_WRITE)?;
            Ok(Pages { mapping, arena: self.clone(), offset })
        })?;
        pages.mapping.populate(0..len)?;
        let mut window = Window(pages);
        window.bytes_mut().fill(0);
        Ok(window)
    }
}

/// A writable mapping of one stretch of the arena. A forked child gets it detached.
pub struct Window(Arc<Pages>);

struct Pages {
    mapping: Mapping,
    arena: Arc<Arena>,
    offset: u64,
}

impl Window {
    pub fn start(&self) -> *mut u8 {
        self.0.mapping.start()
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: the whole mapping is writable, and nobody else writes to this stretch.
        unsafe { slice::from_raw_parts_mut(self.start(), self.0.mapping.len()) }
    }

    /// The same addresses keep the same bytes, but from now on writes go to private copies.
    pub fn detach(&self) -> io::Result<()> {
        self.0.detach()
    }
}

impl Pages {
    fn detach(&self) -> io::Result<()> {
        self.mapping.make_private(self.arena.file.as_fd(), self.offset)
    }
}

impl fork::Watcher for Pages {
    fn in_child(&self) {
        if self.detach().is_err() {
            // The child could otherwise change a value after its parent has sealed it.
            std::process::abort();
        }
    }
}

pub fn page_bytes() -> usize {
    rustix::param::page_size()
}
