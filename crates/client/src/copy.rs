//! Copying a value's bytes into the room that its node has lent.

use std::{
    io,
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use moorings_shm::{
    Piece, Writable, stripes,
    sums::{self, Sum},
};

use crate::{
    Error, ErrorKind, Result, Wait,
    session::{Loan, Session},
    task,
};

/// A large value is copied in pieces, between which the caller can give up.
const PIECE_BYTES: usize = stripes::UNIT_BYTES;

pub(crate) type Room = Writable<Loan>;

/// With fewer cores, the node's threads sum a long value sooner than the copy's could.
const LEAST_CORES_TO_SUM: usize = 4;

/// Is told, in order, what is in place from the start of a stripe. A sum is that of the piece which ends
/// where the range does. One that is made before its stripe has reached it comes with an empty range.
type OnProgress<'a> = &'a (dyn Fn(Range<u64>, Option<Sum>) + Sync);
pub(crate) type SumOf = fn(&[u8]) -> Sum;

pub(crate) fn total_len(parts: &[&[u8]]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

pub(crate) fn copy_in(
    room: &mut Room,
    parts: &[&[u8]],
    wait: Wait,
    follower: Option<(OnProgress, Option<SumOf>)>,
) -> Result<()> {
    let len = total_len(parts) as usize;
    let wait = if wait.spares_copies { wait.without_deadline() } else { wait };
    let (whole, loan) = room.whole();
    let (on_progress, sum_of) = follower.unwrap_or((&|_, _| (), None));
    if len > stripes::LONGEST_UNCUT_BYTES {
        let follower = (on_progress, sum_of.filter(|_| cores() >= LEAST_CORES_TO_SUM));
        let copy = |whole: Piece| copy_in_pieces(whole, &loan.session, parts, wait, follower);
        return whole.share_out(copy).map_err(no_memory)?;
    }
    let on_written = |so_far: &[u8]| on_progress(0..so_far.len() as u64, last_sum(so_far, sum_of));
    whole.write(parts, on_written).map_err(no_memory)
}

fn last_sum(written: &[u8], sum_of: Option<SumOf>) -> Option<Sum> {
    written.chunks(sums::PIECE_BYTES).next_back().map(sum_of?)
}

fn copy_in_pieces(
    whole: Piece,
    session: &Session,
    parts: &[&[u8]],
    wait: Wait,
    (on_progress, sum_of): (OnProgress, Option<SumOf>),
) -> Result<()> {
    let len = total_len(parts) as usize;
    let (pieces, per_stripe) = (cut_into_pieces(parts), stripes::len_for(len) / PIECE_BYTES);
    let mut in_turn = Vec::from_iter(whole.split(PIECE_BYTES).zip(&pieces).enumerate());
    // All the stripes grow together, however few threads there are, so each connection has work.
    in_turn.sort_by_key(|(index, _)| index % per_stripe);
    let unstarted = Mutex::new(in_turn.into_iter());
    let next = || unstarted.lock().expect("copying does not panic").next();
    let progress = Mutex::new(Progress::new(len));
    let note = |index: usize, written: usize, sum: Option<Sum>| {
        let mut progress = progress.lock().expect("copying does not panic");
        let (so_far, end) = (progress.note(index, written), (index * PIECE_BYTES + written) as u64);
        if sum.is_some() && so_far.end != end {
            on_progress(end..end, sum);
        }
        on_progress(so_far.clone(), sum.filter(|_| so_far.end == end));
    };
    let write = |index, place: Piece, piece: &[&[u8]]| {
        // A connection is waiting for a stripe's first bytes. After them a mere copy stays ahead of it.
        if sum_of.is_some() || index % per_stripe == 0 {
            return place
                .write(piece, |so_far| note(index, so_far.len(), last_sum(so_far, sum_of)));
        }
        place.write_uncached(piece).map(|()| note(index, total_len(piece) as usize, None))
    };
    let copy = |between_pieces: &mut dyn FnMut() -> Result<()>| loop {
        let Some((index, (place, piece))) = next() else { return Ok(()) };
        // The pages of an expelled worker's put have gone back, and it must not bring them in again.
        // Nor may a child that was forked between pieces go on, since the room is not kept for it.
        between_pieces()
            .and_then(|()| session.check())
            .and_then(|()| write(index, place, piece).map_err(no_memory))
            .inspect_err(|_| while next().is_some() {})?;
    };
    thread::scope(|scope| {
        // A thread that can't be started just leaves more for the others.
        let start = |_| thread::Builder::new().spawn_scoped(scope, || copy(&mut || Ok(()))).ok();
        let others: Vec<_> = (1..stripes::of(len).len().min(cores())).filter_map(start).collect();
        // Asking may take long, as for Python's lock, while the backup waits for the bytes.
        let mut timer = wait.with_grace().without_interruptions().start();
        copy(&mut || {
            timer.next_sleep("a value to be copied")?;
            task::pause(Duration::ZERO, &mut || true)
        })?;
        others.into_iter().try_for_each(|other| other.join().expect("copying does not panic"))
    })
}

/// Then that core is as a rule its own, and only its node competes for it.
pub(crate) fn is_bound_to_a_core() -> bool {
    cores() == 1
}

/// Finding out reads several files, which would hold up every copy.
fn cores() -> usize {
    static CORES: AtomicUsize = AtomicUsize::new(0);
    if CORES.load(Relaxed) == 0 {
        CORES.store(thread::available_parallelism().map_or(1, usize::from), Relaxed);
    }
    CORES.load(Relaxed)
}

/// Pieces are finished in any order, and a stripe counts only up to its first gap.
struct Progress {
    stripe_len: usize,
    of_pieces: Vec<usize>,
    of_stripes: Vec<Range<usize>>,
}

impl Progress {
    fn new(len: usize) -> Self {
        Self {
            stripe_len: stripes::len_for(len),
            of_pieces: vec![0; len.div_ceil(PIECE_BYTES)],
            of_stripes: stripes::of(len).map(|stripe| stripe.start..stripe.start).collect(),
        }
    }

    /// Gives what is in place of that piece's stripe.
    fn note(&mut self, piece: usize, written: usize) -> Range<u64> {
        self.of_pieces[piece] = written;
        let stripe = &mut self.of_stripes[piece * PIECE_BYTES / self.stripe_len];
        while stripe.end - stripe.start < self.stripe_len
            && let Some(&written) = self.of_pieces.get(stripe.end / PIECE_BYTES)
            && written > stripe.end % PIECE_BYTES
        {
            stripe.end += written - stripe.end % PIECE_BYTES;
        }
        stripe.start as u64..stripe.end as u64
    }
}

/// Every piece but the last has exactly `PIECE_BYTES`.
fn cut_into_pieces<'a>(parts: &[&'a [u8]]) -> Vec<Vec<&'a [u8]>> {
    let (mut pieces, mut room) = (Vec::new(), 0);
    for mut part in parts.iter().copied() {
        while !part.is_empty() {
            if room == 0 {
                pieces.push(Vec::new());
                room = PIECE_BYTES;
            }
            let (head, tail) = part.split_at(part.len().min(room));
            pieces.last_mut().expect("one was just made").push(head);
            (part, room) = (tail, room - head.len());
        }
    }
    pieces
}

pub fn no_memory(error: io::Error) -> Error {
    let message = format!(
        "could not write to the node's shared memory ({error}); \
        check that this host and this job have as much memory as the node was told to use"
    );
    Error::new(ErrorKind::StoreFull, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stripe_is_reported_up_to_its_first_gap_and_never_into_the_next() {
        let len = 23 * PIECE_BYTES + 5;
        let (mut progress, piece) = (Progress::new(len), PIECE_BYTES as u64);
        let each = stripes::len_for(len) / PIECE_BYTES;
        assert_eq!(progress.note(each, 7), each as u64 * piece..each as u64 * piece + 7);
        (1..each).for_each(|index| assert_eq!(progress.note(index, PIECE_BYTES), 0..0));
        assert_eq!(progress.note(0, 9), 0..9);
        assert_eq!(progress.note(0, PIECE_BYTES), 0..each as u64 * piece);
        (each..23).for_each(|index| _ = progress.note(index, PIECE_BYTES));
        assert_eq!(progress.note(23, 5), (24 - each) as u64 * piece..len as u64);
    }
}
