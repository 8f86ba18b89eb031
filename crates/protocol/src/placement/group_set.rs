//! A set of groups that is small if their ids come in runs, as do those that a restart loses.
//!
//! Invariant: the runs are in order, none is empty, and no two touch. So equal sets have equal bytes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::GroupId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Steps", into = "Steps")]
pub struct GroupSet(Vec<Range<u32>>);

/// For each run, the gap before it and its length. Most take a byte each.
type Steps = Vec<(u32, u32)>;

impl GroupSet {
    pub fn contains(&self, id: &GroupId) -> bool {
        self.0.get(self.0.partition_point(|run| run.end <= id.0)).is_some_and(|r| r.contains(&id.0))
    }

    pub fn insert(&mut self, GroupId(id): GroupId) {
        self.insert_run(id..id.saturating_add(1));
    }

    pub(crate) fn insert_run(&mut self, new: Range<u32>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|run| run.end < new.start);
        let touched = first..self.0.partition_point(|run| run.start <= new.end);
        let join =
            |all: Range<u32>, run: &Range<u32>| all.start.min(run.start)..all.end.max(run.end);
        let run = self.0[touched.clone()].iter().fold(new, join);
        self.0.splice(touched, [run]);
    }

    /// Joins runs across the gaps that `may_fill` allows, except for the last `kept` of those.
    pub(crate) fn fill_early_gaps(
        &mut self,
        kept: usize,
        may_fill: impl Fn(Range<GroupId>) -> bool,
    ) {
        let gap = |at: usize| GroupId(self.0[at - 1].end)..GroupId(self.0[at].start);
        let early = (1..self.0.len()).rev().filter(|at| may_fill(gap(*at))).skip(kept);
        for at in early.collect::<Vec<_>>() {
            self.0[at - 1].end = self.0.remove(at).end;
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Range::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.iter().cloned().flatten().all(|id| other.contains(&GroupId(id)))
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        other.is_subset(self)
    }
}

impl From<GroupSet> for Steps {
    fn from(set: GroupSet) -> Self {
        let ends = [0].into_iter().chain(set.0.iter().map(|run| run.end));
        ends.zip(&set.0).map(|(end, run)| (run.start - end, run.end - run.start)).collect()
    }
}

impl From<Steps> for GroupSet {
    fn from(steps: Steps) -> Self {
        let run = |end: &mut u32, (gap, len): (u32, u32)| {
            let start = end.saturating_add(gap);
            *end = start.saturating_add(len);
            Some(start..*end)
        };
        Self(steps.into_iter().scan(0, run).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_is_a_set_whatever_the_order(ids in prop::collection::vec(0..40u32, 0..60)) {
            let (plain, mut set, mut sorted) =
                (BTreeSet::from_iter(ids.clone()), GroupSet::default(), GroupSet::default());
            ids.iter().for_each(|id| set.insert(GroupId(*id)));
            plain.iter().for_each(|id| sorted.insert(GroupId(*id)));
            prop_assert!((0..42).all(|id| set.contains(&GroupId(id)) == plain.contains(&id)));
            prop_assert_eq!(set.len(), plain.len());
            prop_assert_eq!(GroupSet::from(Steps::from(set)), sorted);
        }
    }
}
