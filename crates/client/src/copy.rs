//! Copying a value's bytes into the room that its node has lent.

use std::{collections::BTreeSet, io, sync::Mutex, thread, time::Duration};

use moorings_shm::{Piece, Writable, sums};

use crate::{
    Error, ErrorKind, Result, Wait,
    session::{Loan, Session},
    task,
};

/// A large value is copied in pieces, between which the caller can give up.
const PIECE_BYTES: usize = 4 << 20;

/// Filling fresh pages is slow and spreads well over cores, so each this much earns a thread.
const BYTES_FOR_A_THREAD: usize = 32 << 20;
const MAX_COPYING_THREADS: usize = 4;

pub(crate) type Room = Writable<Loan>;

/// Is told, in order, how many bytes from the start are in place. The last may come with the sums.
type OnProgress<'a> = &'a (dyn Fn(usize, Vec<u64>) + Sync);

pub(crate) fn total_len(parts: &[&[u8]]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

pub(crate) fn copy_in(
    room: &mut Room,
    parts: &[&[u8]],
    wait: Wait,
    on_progress: Option<OnProgress>,
) -> Result<()> {
    let len = total_len(parts) as usize;
    let (whole, loan) = room.whole();
    if len > PIECE_BYTES {
        let on_progress = on_progress.unwrap_or(&|_, _| ());
        return copy_in_pieces(whole, &loan.session, parts, wait, on_progress);
    }
    let mut running = sums::Running::default();
    let on_written = |so_far: &[u8]| {
        let Some(on_progress) = on_progress else { return };
        if so_far.len() < len {
            on_progress(so_far.len(), Vec::new());
        }
        running.catch_up(so_far);
        if so_far.len() == len {
            on_progress(len, running.sums());
        }
    };
    whole.write(parts, on_written).map_err(no_memory)
}

fn copy_in_pieces(
    whole: Piece,
    session: &Session,
    parts: &[&[u8]],
    wait: Wait,
    on_progress: OnProgress,
) -> Result<()> {
    let len = total_len(parts) as usize;
    let pieces = cut_into_pieces(parts);
    let unstarted = Mutex::new(whole.split(PIECE_BYTES).zip(&pieces).enumerate());
    let next = || unstarted.lock().expect("copying does not panic").next();
    let unfinished = Mutex::new((0..pieces.len()).collect::<BTreeSet<_>>());
    let finish = |index| {
        let mut unfinished = unfinished.lock().expect("copying does not panic");
        unfinished.remove(&index);
        on_progress(unfinished.first().map_or(len, |first| first * PIECE_BYTES), Vec::new());
    };
    let copy = |between_pieces: &mut dyn FnMut() -> Result<()>| loop {
        let Some((index, (place, piece))) = next() else { return Ok(()) };
        // The pages of an expelled worker's put have gone back, and it must not bring them in again.
        // Nor may a child that was forked between pieces go on, since the room is not kept for it.
        between_pieces()
            .and_then(|()| session.check())
            .and_then(|()| place.write_uncached(piece).map_err(no_memory))
            .inspect_err(|_| while next().is_some() {})?;
        finish(index);
    };
    thread::scope(|scope| {
        // A thread that can't be started just leaves more for the others.
        let start = |_| thread::Builder::new().spawn_scoped(scope, || copy(&mut || Ok(()))).ok();
        let others: Vec<_> = (1..threads_for(len)).filter_map(start).collect();
        // Asking may take long, as for Python's lock, while the backup waits for the bytes.
        let mut timer = wait.with_grace().without_interruptions().start();
        copy(&mut || {
            timer.next_sleep("a value to be copied")?;
            task::pause(Duration::ZERO, &mut || true)
        })?;
        others.into_iter().try_for_each(|other| other.join().expect("copying does not panic"))
    })
}

fn threads_for(len: usize) -> usize {
    match (len / BYTES_FOR_A_THREAD).min(MAX_COPYING_THREADS) {
        0 | 1 => 1,
        wanted => wanted.min(thread::available_parallelism().map_or(1, usize::from)),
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

pub(crate) fn no_memory(error: io::Error) -> Error {
    let message = format!(
        "could not write to the node's shared memory ({error}); \
        check that this host and this job have as much memory as the node was told to use"
    );
    Error::new(ErrorKind::StoreFull, message)
}
