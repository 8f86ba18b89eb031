//! Fetching many slabs of values, each to a place of the caller's.
//!
//! The node is asked for them together, and so asks each host once. Each is copied from the store to its
//! place and let go of at once, so a read may be far larger than the store.

use std::{collections::VecDeque, time::Duration};

use moorings_ipc::Request;

use crate::{
    Handle, Result, Slab, Wait, Worker, error::refused, fetch::receive, session::Pending, task,
};

const WHAT: &str = "a part of a value to arrive";

/// A longer part is cut up, so that one piece is copied while the next arrives.
pub const MOST_PIECE_BYTES: usize = 4 << 20;
/// Enough to keep every link busy, and few enough that one worker can't swamp its node.
const MOST_OPEN_BYTES: usize = 32 << 20;
const MOST_OPEN_PIECES: usize = 1024;
/// If the oldest piece takes longer, later ones may have the room that it is waiting for.
const PATIENCE: Duration = Duration::from_millis(20);

/// Some bytes of a value, and where they are to go.
pub trait Piece: Clone {
    fn slab(&self) -> Slab;

    fn nbytes(&self) -> usize;

    /// Into pieces of about [`MOST_PIECE_BYTES`] at most.
    fn cut_up(self, each: &mut impl FnMut(Self));

    /// From the slab's packed bytes, or else from its span of the value.
    fn fill(&self, bytes: &[u8]) -> Result<()>;
}

struct Open<'a, P> {
    call: Pending<'a>,
    piece: P,
}

impl Worker {
    /// Fills each part from its handle's value. If this fails, some may have been filled.
    pub fn fetch_pieces<P: Piece>(
        &self,
        handles: &[&Handle],
        parts: &[P],
        wait: Wait,
    ) -> Result<()> {
        assert_eq!(handles.len(), parts.len(), "each part has its handle");
        self.admit(handles, wait)?;
        let mut unasked = VecDeque::with_capacity(parts.len());
        for (&handle, part) in handles.iter().zip(parts).filter(|(_, it)| it.nbytes() > 0) {
            let (span, nbytes) = (part.slab().span(), handle.nbytes());
            if span.end > nbytes {
                return Err(refused(format!("bytes {span:?} are not within a value of {nbytes}")));
            }
            if part.nbytes() <= MOST_PIECE_BYTES
                && let Some(listed) = self.session().request(|_| handle.listed())?
                && let Some(answered) = self.session().fetch_from_shelf(listed.value)
            {
                let whole = receive(self, answered.finish(WHAT, wait)?)?.truncate(span.end)?;
                part.fill(&whole[span.start as usize..])?;
                continue;
            }
            part.clone().cut_up(&mut |piece| unasked.push_back((handle, piece)));
        }
        let (mut open, mut open_bytes) = (VecDeque::<Open<P>>::new(), 0);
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
                open_bytes -= piece.nbytes();
                copied += piece.nbytes();
            }
            if copied >= MOST_PIECE_BYTES {
                copied = 0;
                task::pause(Duration::ZERO, &mut || true)?;
            }
        }
        Ok(())
    }

    fn ask_for_more<'a, P: Piece>(
        &'a self,
        unasked: &mut VecDeque<(&Handle, P)>,
        open: &mut VecDeque<Open<'a, P>>,
        open_bytes: &mut usize,
    ) -> Result<()> {
        let (session, mut bytes) = (self.session(), *open_bytes);
        let fitting =
            unasked.iter().take(MOST_OPEN_PIECES - open.len()).take_while(|(_, piece)| {
                bytes += piece.nbytes();
                bytes - piece.nbytes() < MOST_OPEN_BYTES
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
            *open_bytes += piece.nbytes();
            open.push_back(Open { call: session.pending(call), piece });
        }
        carried.into_iter().try_for_each(|(handle, piece)| {
            let span = piece.slab().span();
            piece.fill(&handle.bytes()?[span.start as usize..span.end as usize])
        })
    }
}
