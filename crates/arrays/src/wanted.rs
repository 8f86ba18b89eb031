//! Which elements of a field a tuple of slices means, where some axes wrap round.

use serde::{Deserialize, Serialize};

use super::regions::{Dims, Span};

/// A box that wraps round into more stretches than this is surely a mistake, and rank 0 would have to list them all.
const MOST_STRETCHES: usize = 4096;

/// A slice, as in Python.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cut {
    pub start: Option<i64>,
    pub stop: Option<i64>,
    pub step: Option<i64>,
}

impl Cut {
    /// The lower and the upper.
    fn bounds(self) -> (Option<i64>, Option<i64>) {
        let is_descending = self.step.is_some_and(|step| step < 0);
        if is_descending { (self.stop, self.start) } else { (self.start, self.stop) }
    }

    /// Whether its lower bound counts from the end and its upper from the start, as in a halo of `-1:5`.
    fn crosses_the_start(self) -> bool {
        let (low, high) = self.bounds();
        low.is_some_and(|low| low < 0) && high.is_some_and(|high| high >= 0)
    }

    /// Its elements, in ascending order. `None` if its step is 0.
    fn span(self, length: u64) -> Option<Span> {
        let (length, step) = (i128::from(length), self.step.unwrap_or(1));
        // Going down, a bound stands for the edge above its element.
        let edge = |bound: Option<i64>, default| match bound.map(i128::from) {
            Some(at) => {
                (at + if at < 0 { length } else { 0 } + i128::from(step < 0)).clamp(0, length)
            }
            None => default,
        };
        let (low, high) = self.bounds();
        let (low, high, by) = (edge(low, 0) as u64, edge(high, length) as u64, step.unsigned_abs());
        let count = (by > 0).then(|| high.saturating_sub(low).div_ceil(by))?;
        let start = if step < 0 && count > 0 { high - 1 - (count - 1) * by } else { low };
        Some(Span { start, count, step: by })
    }

    /// The same on an axis that wraps, where -1 is the point before the first: a span for each time round.
    fn wrapped(self, length: u64) -> Result<Vec<Span>, &'static str> {
        let (length, step) = (i128::from(length), i128::from(self.step.unwrap_or(1)));
        let edge = |bound: i64| i128::from(bound) + i128::from(step < 0);
        let (low, high) = self.bounds();
        if high.is_some_and(|high| high < 0) && low.is_none_or(|low| low >= 0) {
            return Err(
                "is empty, since -1 is the point before the first there; count from the start",
            );
        }
        let (low, high, by) = (low.map_or(0, edge), high.map_or(length, edge), step.abs());
        let mut left = ((high - low).max(0) + by - 1) / by;
        let (mut at, mut spans) = (if step < 0 { high - 1 - (left - 1) * by } else { low }, vec![]);
        while left > 0 && length > 0 {
            if spans.len() == MOST_STRETCHES {
                return Err("goes round thousands of times; give it an end");
            }
            let start = at.rem_euclid(length);
            let count = left.min((length - start + by - 1) / by);
            spans.push(Span { start: start as u64, count: count as u64, step: by as u64 });
            (at, left) = (at + count * by, left - count);
        }
        Ok(spans)
    }
}

/// A box that a rank wants, with each axis ascending.
pub(super) struct Wanted {
    pub shape: Dims<u64>,
    /// Its parts that do not wrap: where each starts in the box, and its elements in the field.
    pub stretches: Vec<(Dims<u64>, Dims<Span>)>,
}

impl Wanted {
    /// Any axes after those of `cuts` are wanted whole. An error's words follow the rank's name.
    pub fn new(cuts: &[Cut], shape: &[u64], periodic: &[i64]) -> Result<Self, String> {
        if cuts.len() > shape.len() {
            return Err(format!("gives {} slices for a field of shape {shape:?}", cuts.len()));
        }
        let axes = shape.len() as i64;
        if let Some(axis) = periodic.iter().find(|axis| !(-axes..axes).contains(axis)) {
            return Err(format!("gives {axis} as a periodic axis of a field of shape {shape:?}"));
        }
        let mut wanted = Self { shape: Dims::new(), stretches: vec![Default::default()] };
        for (axis, &length) in shape.iter().enumerate() {
            let cut = cuts.get(axis).copied().unwrap_or_default();
            let plain = cut.span(length).ok_or("gives a slice whose step is 0")?;
            let spans = if periodic.iter().any(|it| it.rem_euclid(axes) == axis as i64) {
                cut.wrapped(length).map_err(|why| {
                    format!("wants a slice of the periodic axis {axis} that {why}")
                })?
            } else if cut.crosses_the_start() {
                return Err(format!(
                    "wants a slice that passes the start of axis {axis}, where a negative bound counts from the \
                     end; that axis does not wrap, so stop the slice at the edge, or make the axis periodic"
                ));
            } else {
                vec![plain]
            };
            if spans.len() * wanted.stretches.len() > MOST_STRETCHES {
                return Err("wants a box that goes round thousands of times".into());
            }
            wanted.add_axis(&spans);
        }
        Ok(wanted)
    }

    fn add_axis(&mut self, spans: &[Span]) {
        let (mut stretches, mut length) = (Vec::new(), 0u64);
        for &span in spans {
            for (mut start, mut elements) in self.stretches.iter().cloned() {
                start.push(length);
                elements.push(span);
                stretches.push((start, elements));
            }
            length = length.saturating_add(span.count);
        }
        self.shape.push(length);
        self.stretches = stretches;
    }
}
