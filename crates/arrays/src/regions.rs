//! Boxes in an array, and which of them a selection overlaps.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One of these for each axis.
pub type Dims<T> = SmallVec<[T; 4]>;

/// The elements that are chosen along one axis. They ascend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: u64,
    pub count: u64,
    pub step: u64,
}

impl Span {
    pub fn run(start: u64, count: u64) -> Self {
        Self { start, count, step: 1 }
    }

    pub fn is_within(self, length: u64) -> bool {
        let last = |count: u64| count.checked_mul(self.step)?.checked_add(self.start);
        self.step > 0 && (self.count == 0 || last(self.count - 1).is_some_and(|at| at < length))
    }

    /// How many of them lie before this position.
    fn count_before(self, position: u64) -> u64 {
        position.saturating_sub(self.start).div_ceil(self.step).min(self.count)
    }
}

pub(super) fn are_within(spans: &[Span], shape: &[u64]) -> bool {
    spans.len() == shape.len() && spans.iter().zip(shape).all(|(span, &n)| span.is_within(n))
}

pub(super) fn counts(spans: &[Span]) -> Dims<u64> {
    spans.iter().map(|span| span.count).collect()
}

pub(super) fn size(spans: &[Span]) -> u64 {
    spans.iter().fold(1, |size, span| size.saturating_mul(span.count))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub offset: Dims<u64>,
    pub shape: Dims<u64>,
}

/// The elements of a selection that one region has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Overlap {
    pub in_region: Dims<Span>,
    pub in_selection: Dims<Span>,
}

impl Region {
    /// The smallest that has all these selections, none of which is empty.
    pub(super) fn around(all: &[&[Span]]) -> Option<Self> {
        let along = |axis: usize| {
            let spans = all.iter().map(|spans| spans[axis]);
            let start = spans.clone().fold(u64::MAX, |start, it| start.min(it.start));
            (
                start,
                spans.fold(0, |last, it| (it.start + (it.count - 1) * it.step).max(last)) + 1
                    - start,
            )
        };
        let (offset, shape) = (0..all.first()?.len()).map(along).unzip();
        Some(Self { offset, shape })
    }

    pub fn spans(&self) -> Dims<Span> {
        self.offset.iter().zip(&self.shape).map(|(&start, &n)| Span::run(start, n)).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.shape.contains(&0)
    }

    pub(super) fn end(&self, axis: usize) -> u64 {
        self.offset[axis].saturating_add(self.shape[axis])
    }

    /// Says what is wrong, in words that follow the region's name.
    pub(super) fn check_within(&self, shape: &[u64]) -> Result<(), String> {
        if [self.offset.len(), self.shape.len()] != [shape.len(); 2] {
            let Self { offset, shape: own } = self;
            return Err(format!(
                "has offset {offset:?} and shape {own:?}, but the array has {} dimensions",
                shape.len()
            ));
        }
        match self.is_empty() || are_within(&self.spans(), shape) {
            true => Ok(()),
            false => Err(format!("at {self} is out of bounds for an array of shape {shape:?}")),
        }
    }

    fn share_of(&self, axis: usize, span: Span) -> Span {
        let first = span.count_before(self.offset[axis]);
        Span::run(first, span.count_before(self.end(axis)) - first)
    }

    fn meets(&self, spans: &[Span]) -> bool {
        spans.iter().enumerate().all(|(axis, &span)| self.share_of(axis, span).count > 0)
    }

    pub(super) fn overlap(&self, spans: &[Span]) -> Overlap {
        let both = spans.iter().enumerate().map(|(axis, &span)| {
            let share = self.share_of(axis, span);
            let start = span.start + share.start * span.step - self.offset[axis];
            (Span { start, count: share.count, step: span.step }, share)
        });
        let (in_region, in_selection) = both.unzip();
        Overlap { in_region, in_selection }
    }
}

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let along = |axis| format!("{}:{}", self.offset[axis], self.end(axis));
        write!(f, "[{}]", Vec::from_iter((0..self.shape.len()).map(along)).join(", "))
    }
}

/// Regions of one array, in a tree of bounding boxes, so that a search costs about what it finds.
pub(super) struct Regions {
    all: Vec<Region>,
    root: Option<Branch>,
}

enum Branch {
    Leaf(usize),
    Fork(Box<(Region, [Branch; 2])>),
}

impl Regions {
    /// They must all have the same number of axes.
    pub fn new(all: Vec<Region>) -> Self {
        let mut filled = Vec::from_iter((0..all.len()).filter(|&index| !all[index].is_empty()));
        Self { root: (!filled.is_empty()).then(|| Branch::new(&all, &mut filled)), all }
    }

    pub fn all(&self) -> &[Region] {
        &self.all
    }

    /// The indices of those that have any of these elements, in order.
    pub fn meeting(&self, spans: &[Span]) -> Vec<usize> {
        let (mut found, mut unseen) = (Vec::new(), Vec::from_iter(&self.root));
        while let Some(branch) = unseen.pop() {
            match branch {
                Branch::Leaf(index) if self.all[*index].meets(spans) => found.push(*index),
                Branch::Fork(fork) if fork.0.meets(spans) => unseen.extend(&fork.1),
                _ => {}
            }
        }
        found.sort_unstable();
        found
    }

    pub fn overlaps(&self, spans: &[Span]) -> Vec<(usize, Overlap)> {
        let found = self.meeting(spans).into_iter();
        found.map(|index| (index, self.all[index].overlap(spans))).collect()
    }

    /// Two that share an element.
    pub fn clash(&self) -> Option<[usize; 2]> {
        self.all.iter().enumerate().find_map(|(one, region)| {
            let other = self.meeting(&region.spans()).into_iter().find(|&other| other != one)?;
            Some([one, other])
        })
    }

    /// An element of the selection that none of its `overlaps` has. There must be no clash.
    pub fn gap(&self, spans: &[Span], overlaps: &[(usize, Overlap)]) -> Option<Dims<u64>> {
        let is_covered = |spans: &[Span], overlaps: &[(usize, Overlap)]| {
            let sizes = overlaps.iter().map(|(_, overlap)| size(&overlap.in_selection));
            sizes.fold(0, u64::saturating_add) == size(spans)
        };
        if is_covered(spans, overlaps) {
            return None;
        }
        let mut spans = Dims::from_slice(spans);
        while let Some(axis) = spans.iter().position(|span| span.count > 1) {
            let Span { start, count, step } = spans[axis];
            spans[axis].count = count / 2;
            if is_covered(&spans, &self.overlaps(&spans)) {
                spans[axis] =
                    Span { start: start + count / 2 * step, count: count.div_ceil(2), step };
            }
        }
        Some(spans.iter().map(|span| span.start).collect())
    }
}

impl Branch {
    fn new(all: &[Region], some: &mut [usize]) -> Self {
        if let [only] = some {
            return Self::Leaf(*only);
        }
        let (regions, axes) = (some.iter().map(|&index| &all[index]), 0..all[some[0]].shape.len());
        let along = |axis: usize| {
            let start = regions.clone().fold(u64::MAX, |start, it| start.min(it.offset[axis]));
            (start, regions.clone().fold(0, |end, it| it.end(axis).max(end)) - start)
        };
        let (offset, shape): (_, Dims<u64>) = axes.clone().map(along).unzip();
        // The halves are most apart on the axis along which the most regions lie in a row.
        let in_a_row = |&axis: &usize| {
            shape[axis] as f64 / regions.clone().map(|it| it.shape[axis] as f64).sum::<f64>()
        };
        if let Some(axis) = axes.max_by(|a, b| in_a_row(a).total_cmp(&in_a_row(b))) {
            some.select_nth_unstable_by_key(some.len() / 2, |&index| {
                (all[index].offset[axis], &all[index].offset)
            });
        }
        let (low, high) = some.split_at_mut(some.len() / 2);
        let halves = [Self::new(all, low), Self::new(all, high)];
        Self::Fork(Box::new((Region { offset, shape }, halves)))
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    fn grid(side: u64) -> Vec<Region> {
        let cell =
            |n| Region { offset: smallvec![n / side * 3, n % side * 5], shape: smallvec![3, 5] };
        (0..side * side).map(cell).collect()
    }

    /// Comparing every pair would take many minutes.
    #[test]
    fn a_clash_is_found_among_a_quarter_of_a_million_regions() {
        let mut all = grid(500);
        all.push(Region { offset: smallvec![1499, 2499], shape: smallvec![1, 1] });
        assert_eq!(Regions::new(all).clash(), Some([249_999, 250_000]));
    }

    #[test]
    fn a_gap_is_named_unless_the_steps_pass_over_it() {
        let mut all = grid(3);
        all.remove(4);
        let regions = Regions::new(all);
        let gap = |spans: [Span; 2]| regions.gap(&spans, &regions.overlaps(&spans));
        assert_eq!(gap([Span::run(0, 9), Span::run(0, 15)]), Some(smallvec![3, 5]));
        assert_eq!(gap([Span { start: 2, count: 2, step: 4 }, Span::run(0, 15)]), None);
    }
}
