//! Fetching many parts of values into the caller's own memory.
//!
//! The node is asked for them together, and so asks each host once. Each is copied from the store to its
//! place and let go of at once, so a read may be far larger than the store.

use std::{collections::VecDeque, time::Duration};

use moorings_ipc::Request;

use super::{
    elements::{Source, Target, fastest_first, packed_strides},
    regions::{Dims, Span, are_within, counts},
};
use crate::{
    Axis, Handle, Order, Result, Slab, Wait, Worker,
    error::{nonsense, refused},
    fetch::receive,
    session::Pending,
    task,
};

const WHAT: &str = "a part of a value to arrive";

/// A longer part is cut up, so that one piece is copied while the next arrives.
const MOST_PIECE_BYTES: usize = 4 << 20;
/// Enough to keep every link busy, and few enough that one worker can't swamp its node.
const MOST_OPEN_BYTES: usize = 32 << 20;
const MOST_OPEN_PIECES: usize = 1024;
/// If the oldest piece takes longer, later ones may have the room that it is waiting for.
const PATIENCE: Duration = Duration::from_millis(20);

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
        check_shape(&into, spans)?;
        let (mut first_byte, mut strides) = (start, packed_strides(item_bytes, shape, order));
        for (span, stride) in spans.iter().zip(&mut strides).filter(|_| into.nbytes() > 0) {
            first_byte += span.start * *stride as u64;
            *stride *= if span.count > 1 { span.step as isize } else { 1 };
        }
        Ok(Self { first_byte, strides, order, into })
    }

    fn slab(&self) -> Slab {
        let shape = self.into.shape();
        let axes = fastest_first(shape.len(), self.order)
            .map(|axis| Axis { count: shape[axis], stride_bytes: self.strides[axis] as u64 });
        Slab::new(self.first_byte, self.into.item_bytes() as u64, axes.collect())
            .expect("it is part of an array")
    }

    pub(super) fn cut_up(self, each: &mut impl FnMut(Self)) {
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

    /// From the slab's packed bytes, or else from its span of the value.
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

pub(super) fn check_shape(into: &Target, spans: &[Span]) -> Result<()> {
    let (given, needed) = (into.shape(), counts(spans));
    match *given == *needed {
        true => Ok(()),
        false => Err(refused(format!("the array to fill has shape {given:?}, not {needed:?}"))),
    }
}

struct Open<'a> {
    call: Pending<'a>,
    piece: Part<'a>,
}

impl Worker {
    /// Fills each part from its handle's value. If this fails, some may have been filled.
    pub fn fetch_parts(&self, handles: &[&Handle], parts: &[Part], wait: Wait) -> Result<()> {
        assert_eq!(handles.len(), parts.len(), "each part has its handle");
        self.admit(handles, wait)?;
        let mut unasked = VecDeque::with_capacity(parts.len());
        for (&handle, part) in handles.iter().zip(parts).filter(|(_, it)| it.into.nbytes() > 0) {
            let (span, nbytes) = (part.slab().span(), handle.nbytes());
            if span.end > nbytes {
                return Err(refused(format!("bytes {span:?} are not within a value of {nbytes}")));
            }
            if part.into.nbytes() <= MOST_PIECE_BYTES
                && let Some(listed) = self.session().request(|_| handle.listed())?
                && let Some(answered) = self.session().fetch_from_shelf(listed.value)
            {
                let whole = receive(self, answered.finish(WHAT, wait)?)?.truncate(span.end)?;
                part.fill(&whole[span.start as usize..])?;
                continue;
            }
            part.clone().cut_up(&mut |piece| unasked.push_back((handle, piece)));
        }
        let (mut open, mut open_bytes) = (VecDeque::<Open>::new(), 0);
        // Each fetch may overrun the deadline a little, but not all of them in turn.
        let (mut overrun, mut copied) = (wait.with_grace().start(), 0);
        while !(open.is_empty() && unasked.is_empty()) {
            overrun.next_sleep(WHAT)?;
            if open.len() <= MOST_OPEN_PIECES / 2 && open_bytes <= MOST_OPEN_BYTES / 2 {
                self.ask_for_more(&mut unasked, &mut open, &mut open_bytes)?;
            }
            let Some(oldest) = open.front_mut() else { continue };
            let mut due = 1;
            if !wait.has_run_out() && !oldest.call.is_answered_within(PATIENCE, WHAT, wait)? {
                let answered: VecDeque<_>;
                (answered, open) = open.into_iter().partition(|it| it.call.is_answered());
                due = answered.len();
                answered.into_iter().for_each(|it| open.push_front(it));
            }
            for Open { call, piece } in open.drain(..due) {
                piece.fill(&receive(self, call.finish(WHAT, wait)?)?)?;
                open_bytes -= piece.into.nbytes();
                copied += piece.into.nbytes();
            }
            if copied >= MOST_PIECE_BYTES {
                copied = 0;
                task::pause(Duration::ZERO, &mut || true)?;
            }
        }
        Ok(())
    }

    fn ask_for_more<'a>(
        &'a self,
        unasked: &mut VecDeque<(&Handle, Part<'a>)>,
        open: &mut VecDeque<Open<'a>>,
        open_bytes: &mut usize,
    ) -> Result<()> {
        let (session, mut bytes) = (self.session(), *open_bytes);
        let fitting =
            unasked.iter().take(MOST_OPEN_PIECES - open.len()).take_while(|(_, piece)| {
                bytes += piece.into.nbytes();
                bytes - piece.into.nbytes() < MOST_OPEN_BYTES
            });
        let (count, mut asked, mut carried) = (fitting.count(), Vec::new(), Vec::new());
        if count == 0 {
            return Ok(());
        }
        session.request(|outbox| {
            let mut calls = Vec::with_capacity(count);
            for (handle, piece) in unasked.drain(..count) {
                let Some(held) = handle.listed()? else {
                    carried.push((handle, piece));
                    continue;
                };
                let call = session.new_call_id();
                calls.push((call, held, piece.slab()));
                asked.push((call, piece));
            }
            if calls.is_empty() { Ok(()) } else { outbox.push(&Request::FetchParts(calls), true) }
        })?;
        for (call, piece) in asked {
            *open_bytes += piece.into.nbytes();
            open.push_back(Open { call: session.pending(call), piece });
        }
        carried.into_iter().try_for_each(|(handle, piece)| {
            let span = piece.slab().span();
            piece.fill(&handle.bytes()?[span.start as usize..span.end as usize])
        })
    }
}
