//! Fetching many parts of values into the caller's own memory.

use moorings_client::{
    Axis, Handle, Order, Result, Slab, Wait, Worker,
    layers::{MOST_PIECE_BYTES, Piece, nonsense, refused},
};

use super::{
    elements::{Source, Target, fastest_first, packed_strides},
    regions::{Dims, Span, are_within, counts},
};

/// Some elements of a value, and where they are to go.
#[derive(Clone)]
pub struct Part<'a> {
    first_byte: u64,
    strides: Dims<isize>,
    order: Order,
    into: Target<'a>,
}

impl<'a> Part<'a> {
    /// These `spans` of the array with this shape and order that starts at this byte of a value.
    pub fn new(
        (start, shape, order): (u64, &[u64], Order),
        spans: &[Span],
        into: Target<'a>,
    ) -> Result<Self> {
        let item_bytes = into.item_bytes();
        let nbytes = shape.iter().fold(item_bytes as u64, |bytes, &n| bytes.saturating_mul(n));
        if !are_within(spans, shape) || start.saturating_add(nbytes) > isize::MAX as u64 {
            return Err(refused(format!("that part is not within an array of shape {shape:?}")));
        }
        check_shape(&into, &counts(spans))?;
        let (mut first_byte, mut strides) = (start, packed_strides(item_bytes, shape, order));
        for (span, stride) in spans.iter().zip(&mut strides).filter(|_| into.nbytes() > 0) {
            first_byte += span.start * *stride as u64;
            *stride *= if span.count > 1 { span.step as isize } else { 1 };
        }
        Ok(Self { first_byte, strides, order, into })
    }
}

impl Piece for Part<'_> {
    fn nbytes(&self) -> usize {
        self.into.nbytes()
    }

    fn slab(&self) -> Slab {
        let shape = self.into.shape();
        let axes = fastest_first(shape.len(), self.order)
            .map(|axis| Axis { count: shape[axis], stride_bytes: self.strides[axis] as u64 });
        Slab::new(self.first_byte, self.into.item_bytes() as u64, axes.collect())
            .expect("it is part of an array")
    }

    fn cut_up(self, each: &mut impl FnMut(Self)) {
        let shape = self.into.shape();
        let slowest = fastest_first(shape.len(), self.order).filter(|&axis| shape[axis] > 1).last();
        let pieces = self.into.nbytes().div_ceil(MOST_PIECE_BYTES) as u64;
        let Some(axis) = slowest.filter(|_| pieces > 1) else { return each(self) };
        let mut spans = Dims::from_iter(shape.iter().map(|&count| Span::run(0, count)));
        let count = (shape[axis] / pieces).max(1);
        for start in (0..shape[axis]).step_by(count as usize) {
            spans[axis] = Span::run(start, count.min(shape[axis] - start));
            let first_byte = self.first_byte + start * self.strides[axis] as u64;
            Self { first_byte, into: self.into.section(&spans), ..self.clone() }.cut_up(each);
        }
    }

    fn fill(&self, bytes: &[u8]) -> Result<()> {
        let (item_bytes, shape) = (self.into.item_bytes(), self.into.shape());
        let source = match bytes.len() == self.into.nbytes() {
            true => Source::packed(bytes, item_bytes, shape, self.order),
            false => Source::within(bytes, item_bytes, shape, &self.strides),
        };
        self.into.copy_from(&source.ok_or_else(|| nonsense("a slab's size"))?);
        Ok(())
    }
}

pub(super) fn check_shape(into: &Target, needed: &[u64]) -> Result<()> {
    let given = into.shape();
    match given == needed {
        true => Ok(()),
        false => Err(refused(format!("the array to fill has shape {given:?}, not {needed:?}"))),
    }
}

/// Fills each part from its handle's value. If this fails, some may have been filled.
pub fn fetch_parts(worker: &Worker, handles: &[&Handle], parts: &[Part], wait: Wait) -> Result<()> {
    worker.fetch_pieces(handles, parts, wait)
}
