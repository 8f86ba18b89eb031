//! How a long value is cut, so that several cores can copy it in, and several connections carry it.
//!
//! Workers and hosts must all cut alike: a stripe is sent as it is written, and passed on as it arrives.

use std::ops::Range;

use crate::mapping::{HUGE_PAGE_BYTES, LONGEST_RUN_BYTES};

/// Every stripe but the last is a whole number of these.
pub const UNIT_BYTES: usize = HUGE_PAGE_BYTES;
pub const LONGEST_UNCUT_BYTES: usize = 4 << 20;
/// Stripes share a link, so with more of them each piece comes later. That slows a broadcast of a shorter value.
const LONGEST_IN_FOUR_BYTES: usize = 64 << 20;

/// Of every stripe but the last, which may be shorter.
pub fn len_for(whole_len: usize) -> usize {
    let count = match whole_len {
        ..=LONGEST_UNCUT_BYTES => 1,
        len if len <= LONGEST_IN_FOUR_BYTES => 4,
        _ => 8,
    };
    whole_len.div_ceil(count).max(1).next_multiple_of(UNIT_BYTES)
}

/// There is at least one.
pub fn of(whole_len: usize) -> impl ExactSizeIterator<Item = Range<usize>> {
    let len = len_for(whole_len);
    (0..whole_len.max(1)).step_by(len).map(move |start| start..whole_len.min(start + len))
}

/// The parts of a stripe whose fresh pages are brought in together. The first are short, so that its first bytes are not held up.
pub fn runs(stripe: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let run_from = move |start: usize| {
        let len = (start - stripe.start).clamp(UNIT_BYTES, LONGEST_RUN_BYTES);
        (start < stripe.end).then(|| start..stripe.end.min(start + len))
    };
    std::iter::successors(run_from(stripe.start), move |last| run_from(last.end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_cover_their_stripe_and_double_up_to_the_longest() {
        let stripe = 5 * UNIT_BYTES..29 * UNIT_BYTES + 7;
        let ends = [5, 6, 7, 9, 13, 21, 29].map(|units| units * UNIT_BYTES);
        let expected = ends.iter().zip(ends[1..].iter().chain([&stripe.end])).map(|(a, b)| *a..*b);
        assert!(runs(stripe.clone()).eq(expected));
        assert_eq!(runs(0..0).count(), 0);
    }
}
