//! Which warm pages are worth making into huge ones.
//!
//! A store that grows in a burst takes small pages, since huge ones are made one at a time and nobody
//! can wait for that. Every later value in them then costs its writer and its reader far more to map.
//! So a stretch that is used again is made huge while it next lies free. See
//! journal/decisions/room-ahead.md.

use std::{collections::BTreeSet, ops::Range};

use super::stretches::Stretches;

const HUGE_PAGE_BYTES: u64 = crate::mapping::HUGE_PAGE_BYTES as u64;
/// Shorter values gain little, and longer ones make huge pages for themselves.
const GAINING_BYTES: Range<u64> = 256 << 10..4 * HUGE_PAGE_BYTES;

/// Each set has the numbers of huge pages.
#[derive(Default)]
pub(super) struct Promotion {
    /// Huge already, or tried in vain.
    done: BTreeSet<u64>,
    reused: BTreeSet<u64>,
    /// Those of `reused` in which something has been freed since they were last looked at.
    to_look_at: BTreeSet<u64>,
    under_way: Option<u64>,
}

fn numbers_of(pages: &Range<u64>) -> Range<u64> {
    pages.start / HUGE_PAGE_BYTES..pages.end.div_ceil(HUGE_PAGE_BYTES)
}

impl Promotion {
    /// For a value that was given warm pages.
    pub fn note_reuse(&mut self, pages: &Range<u64>) {
        if GAINING_BYTES.contains(&(pages.end - pages.start)) {
            self.reused.extend(numbers_of(pages).filter(|number| !self.done.contains(number)));
        }
    }

    pub fn note_freed(&mut self, pages: &Range<u64>) {
        self.to_look_at.extend(self.reused.range(numbers_of(pages)));
    }

    pub fn note_huge(&mut self, pages: &Range<u64>) {
        self.done.extend(numbers_of(pages));
    }

    pub fn note_punched(&mut self, pages: &Range<u64>) {
        for number in numbers_of(pages) {
            for set in [&mut self.done, &mut self.reused, &mut self.to_look_at] {
                set.remove(&number);
            }
        }
    }

    /// The next one that is all warm, so that making it huge brings in nothing that is not accounted for.
    /// It changes no byte, so the pages can be given out meanwhile.
    pub fn begin(&mut self, warm: &Stretches) -> Option<Range<u64>> {
        let pages_of = |number| number * HUGE_PAGE_BYTES..(number + 1) * HUGE_PAGE_BYTES;
        let number = std::iter::from_fn(|| self.to_look_at.pop_first())
            .find(|number| warm.overlap(&pages_of(*number)) == HUGE_PAGE_BYTES)?;
        self.reused.remove(&number);
        self.done.insert(number);
        self.under_way = Some(number);
        Some(pages_of(number))
    }

    pub fn finish(&mut self) {
        self.under_way = None;
    }

    /// Whether some of these pages may be brought in again, although their owner has given them back.
    pub fn may_fill(&self, pages: &Range<u64>) -> bool {
        self.under_way.is_some_and(|number| numbers_of(pages).contains(&number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn a_page_is_made_huge_once_when_it_has_been_reused_and_is_all_free() {
        let (mut promotion, mut warm) = (Promotion::default(), Stretches::default());
        let cycle = |promotion: &mut Promotion, warm: &Stretches| {
            promotion.note_reuse(&(0..MIB));
            promotion.note_freed(&(0..4 * MIB));
            Vec::from_iter(std::iter::from_fn(|| promotion.begin(warm)).map(|pages| pages.end))
        };
        warm.insert(0..MIB);
        assert_eq!(cycle(&mut promotion, &warm), [0; 0]);
        warm.insert(MIB..4 * MIB);
        assert_eq!(cycle(&mut promotion, &warm), [2 * MIB]);
        assert_eq!(cycle(&mut promotion, &warm), [0; 0]);
        promotion.note_punched(&(0..4096));
        assert_eq!(cycle(&mut promotion, &warm), [2 * MIB]);
    }
}
