//! Pages that a socket sends from where they lie. See journal/decisions/lent-pages.md.
//!
//! The kernel reads such a page whenever it likes, until the other end has the bytes. It keeps the page for
//! that even if the file loses it, provided that the file loses the whole huge page around it.
//!
//! Invariant: a stretch with a loan that was never returned is punched out before its addresses are used again,
//! and only huge pages that are all its own are lent. So a lent page never has another value's bytes.

use std::{
    ops::Range,
    os::fd::BorrowedFd,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use super::blob::{Lease, Prefix};
use crate::{mapping::HUGE_PAGE_BYTES, page_bytes};

/// With larger pages than these, the kernel's huge ones are larger than ours.
const PAGE_BYTES: usize = 4096;

/// To drop it is safe at any time, and costs the stretch's next user fresh pages.
pub struct PageLoan(Arc<Lease>);

impl Prefix {
    /// Whether these bytes of the stretch may be sent under a loan.
    pub fn can_lend(&self, bytes: Range<usize>) -> bool {
        let (origin, huge) = (self.lease.offset as usize, HUGE_PAGE_BYTES);
        let own = origin.next_multiple_of(huge)..(origin + self.whole_len() as usize) / huge * huge;
        page_bytes() == PAGE_BYTES
            && own.start <= origin + bytes.start
            && origin + bytes.end <= own.end
    }

    pub fn lend_pages(&self) -> PageLoan {
        self.lease.loans.fetch_add(1, Relaxed);
        PageLoan(self.lease.clone())
    }
}

impl PageLoan {
    /// The file, and where this byte of the stretch is in it.
    pub fn place_of(&self, byte: usize) -> (BorrowedFd<'_>, u64) {
        (self.0.store.shared().file.fd(), self.0.offset + byte as u64)
    }

    /// The kernel will not read these pages again.
    pub fn end(self) {
        self.0.loans.fetch_sub(1, Relaxed);
    }
}
