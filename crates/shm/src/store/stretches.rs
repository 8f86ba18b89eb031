//! A set of offsets, kept as the longest possible ranges.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

#[derive(Clone, Default)]
pub(super) struct Stretches {
    end_by_start: BTreeMap<u64, u64>,
    by_len_and_start: BTreeSet<(u64, u64)>,
    bytes: u64,
}

impl Stretches {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds offsets that are not in the set yet.
    pub fn insert(&mut self, mut new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        if let Some(before) = self.last_starting_before(new.end) {
            assert!(before.end <= new.start, "{new:?} was freed twice");
            if before.end == new.start {
                new.start = before.start;
                self.unlist(before);
            }
        }
        if let Some(&end) = self.end_by_start.get(&new.end) {
            self.unlist(new.end..end);
            new.end = end;
        }
        self.list(new);
    }

    /// Takes out whatever part of `gone` is in the set.
    pub fn remove(&mut self, gone: &Range<u64>) {
        while let Some(hit) = self.last_starting_before(gone.end).filter(|s| s.end > gone.start) {
            self.unlist(hit.clone());
            self.list(hit.start..gone.start);
            self.list(gone.end..hit.end);
        }
    }

    pub fn pop(&mut self) -> Option<Range<u64>> {
        self.longest().inspect(|stretch| self.unlist(stretch.clone()))
    }

    /// How many offsets of `range` are in the set.
    pub fn overlap(&self, range: &Range<u64>) -> u64 {
        let hits = self.end_by_start.range(..range.end).rev();
        hits.take_while(|&(_, &end)| end > range.start)
            .map(|(&start, &end)| end.min(range.end) - start.max(range.start))
            .sum()
    }

    pub fn shortest_of_at_least(&self, len: u64) -> Option<Range<u64>> {
        self.by_len_and_start.range((len, 0)..).next().map(|&(len, start)| start..start + len)
    }

    /// The start of a stretch of at least `len`, no later than `last_start`. It is the shortest such
    /// stretch if that is low enough. The lowest are tried by turns, so that neither many that are too
    /// high nor many that are too short make the search long.
    pub fn fit(&self, len: u64, last_start: u64) -> Option<u64> {
        let shortest = self.by_len_and_start.range((len, 0)..).copied();
        let lowest =
            self.end_by_start.range(..=last_start).map(|(&start, &end)| (end - start, start));
        let mut by_turns = shortest.zip(lowest).flat_map(<[_; 2]>::from);
        by_turns.find(|&(found, start)| found >= len && start <= last_start).map(|(_, start)| start)
    }

    pub fn longest(&self) -> Option<Range<u64>> {
        self.by_len_and_start.last().map(|&(len, start)| start..start + len)
    }

    pub fn last_starting_before(&self, offset: u64) -> Option<Range<u64>> {
        self.end_by_start.range(..offset).next_back().map(|(&start, &end)| start..end)
    }

    fn list(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.end_by_start.insert(range.start, range.end);
            self.by_len_and_start.insert((range.end - range.start, range.start));
            self.bytes += range.end - range.start;
        }
    }

    fn unlist(&mut self, range: Range<u64>) {
        self.end_by_start.remove(&range.start);
        self.by_len_and_start.remove(&(range.end - range.start, range.start));
        self.bytes -= range.end - range.start;
    }
}
