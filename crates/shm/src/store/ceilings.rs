//! How high among the store's addresses a value may lie, so that small ones can't leave a large one
//! without a gap. Values never move, so only their placing can see to that.
//!
//! Invariant: every value ends below the ceiling for its size. The ceiling is three capacities for one
//! page, and rises by one with each doubling of the size.
//!
//! Then a value of `n` pages that fits the capacity `C` always has a gap. For suppose that all gaps
//! below its ceiling are shorter. Where only values of `j` pages or more may lie, over `j / (j + n)` of the
//! addresses are then in use. Up to the ceiling that comes to `3C / (1 + n) + C log2(2n / (1 + n))`,
//! which is at least `C`, less `n / 2` for a last gap. So the value did not fit. This is Robson's bound
//! for first fit (1977), and it holds for any choice among the gaps below the ceiling.

const CAPACITIES_FOR_ONE_PAGE: f64 = 3.0;

/// Addresses cost nothing, and a small store may have as many fences as a large one.
const LEAST_SPAN_BYTES: u64 = 4 << 30;

#[derive(Clone, Copy)]
pub(super) struct Ceilings {
    page_bytes: u64,
    capacity: u64,
    /// The capacity, or more for a small store.
    step_bytes: f64,
}

impl Ceilings {
    pub fn new(capacity: u64, page_bytes: u64) -> Self {
        let capacity = capacity.max(1).next_multiple_of(page_bytes);
        let least_step = LEAST_SPAN_BYTES as f64 / steps_for(capacity / page_bytes);
        Self { page_bytes, capacity, step_bytes: least_step.max(capacity as f64) }
    }

    /// For a whole number of pages.
    pub fn of(self, bytes: u64) -> u64 {
        let ceiling = self.step_bytes * steps_for(bytes / self.page_bytes);
        (ceiling as u64).next_multiple_of(self.page_bytes)
    }

    /// All the addresses.
    pub fn span_bytes(self) -> u64 {
        self.of(self.capacity)
    }
}

fn steps_for(pages: u64) -> f64 {
    CAPACITIES_FOR_ONE_PAGE + (pages as f64).log2()
}
