//! Reading every copy again and again, so that a bad one is found while another host still has a good one.
//!
//! Invariant: an error or a hang condemns no copy here. It only makes it one that [has failed](Spilled::has_failed),
//! until it has been read whole. See journal/decisions/scrubbing.md.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use moorings_shm::{awake_time, sums::CHUNK_BYTES};

use crate::{Spilled, files::Buffer, reads::HUNG_AFTER, spilled::READ_AGAIN_AFTER};

const CHECK_EVERY: Duration = Duration::from_secs(4);
const CHECK_FAILED_EVERY: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The rest of the disk's time is for real work. A short read counts as a longer one. Damage seldom
/// comes alone, so after a find there is no such limit until every copy has been read again.
const MOST_BYTES_PER_S: f64 = 64e6;
const LEAST_COUNTED_BYTES: usize = 64 << 10;

/// Once it has spent this long on finding only bad copies, the rest are not likely to be better.
const OUT_AFTER: Duration = Duration::from_secs(3);
/// Each keeps a thread.
const MOST_HUNG_READS: usize = 32;

pub(crate) enum Errand {
    Written(Weak<Spilled>),
    Failed(Weak<Spilled>),
    /// Some copy has turned out to be bad, whoever was reading it.
    Hurry,
}

/// A chunk that differs is condemned only at a second look, and other copies are read meanwhile.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Look {
    First,
    Second,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Verdict {
    Sound,
    Differs,
    Bad,
}

/// Copies, each with when it is due.
#[derive(Default)]
struct Round {
    line: VecDeque<(Duration, Weak<Spilled>)>,
    tidy_at_len: usize,
}

impl Round {
    fn push(&mut self, copy: Weak<Spilled>, after: Duration) {
        // A round can take hours, in which millions of copies come and go.
        if self.line.len() > self.tidy_at_len {
            self.line.retain(|(_, copy)| copy.strong_count() > 0);
            self.tidy_at_len = 2 * self.line.len();
        }
        self.line.push_back((awake_time() + after, copy));
    }

    fn pop_due(&mut self, by: Duration) -> Option<Weak<Spilled>> {
        while self.line.front()?.0 <= by {
            let (_, copy) = self.line.pop_front()?;
            if copy.strong_count() > 0 {
                return Some(copy);
            }
        }
        None
    }
}

#[derive(Default)]
struct Scrub {
    all: Round,
    failed: Round,
    /// Chunks, each with when its second look is due.
    differing: VecDeque<(Duration, Weak<Spilled>, usize)>,
    /// When the last of those is due that have not been read since the latest find.
    hurry_through: Duration,
    reader: Option<Reader>,
    /// Spent on copies that turned out to be bad, since one was last found sound.
    in_vain: Duration,
}

pub(crate) fn start(is_out: Arc<AtomicBool>) -> io::Result<mpsc::Sender<Errand>> {
    let (sender, errands) = mpsc::channel();
    thread::Builder::new().name("spill-scrub".into()).spawn(move || {
        let mut scrub = Scrub::default();
        loop {
            match errands.try_recv() {
                Ok(Errand::Written(copy)) => scrub.all.push(copy, CHECK_EVERY),
                Ok(Errand::Failed(copy)) => scrub.failed.push(copy, CHECK_FAILED_EVERY),
                Ok(Errand::Hurry) => scrub.hurry_through = awake_time() + CHECK_EVERY,
                Err(mpsc::TryRecvError::Empty) => scrub.take_turn(),
                Err(mpsc::TryRecvError::Disconnected) => return,
            }
            is_out.store(scrub.in_vain >= OUT_AFTER, Relaxed);
        }
    })?;
    Ok(sender)
}

impl Scrub {
    fn take_turn(&mut self) {
        let now = awake_time();
        let due = self.differing.partition_point(|(due, ..)| *due <= now);
        for (_, copy, index) in Vec::from_iter(self.differing.drain(..due)) {
            _ = copy.upgrade().map(|copy| self.check(copy, index, Look::Second));
        }
        let failed = self.failed.pop_due(now);
        let hurried = self.all.pop_due(self.hurry_through);
        let (is_hurried, next) = (hurried.is_some(), hurried.or_else(|| self.all.pop_due(now)));
        if failed.is_none() && next.is_none() {
            // Each copy has had its own verdict.
            self.in_vain = Duration::ZERO;
            thread::sleep(LOOK_EVERY);
        }
        if let Some(copy) = failed {
            match self.is_sound(&copy, false) {
                Some(true) => copy.upgrade().into_iter().for_each(|copy| copy.note_recovery()),
                _ => self.failed.push(copy, CHECK_FAILED_EVERY),
            }
        }
        if let Some(copy) = next {
            let began = awake_time();
            let is_trusted = copy.upgrade().is_some_and(|it| !it.has_failed() && !it.is_damaged());
            if is_trusted && self.is_sound(&copy, is_hurried) == Some(false) {
                self.in_vain += awake_time().saturating_sub(began).min(HUNG_AFTER);
            }
            self.all.push(copy, CHECK_EVERY);
        }
    }

    /// It holds the copy for one chunk at a time, so that a dropped one soon leaves the disk. That gives
    /// `None`, unless it was found bad first.
    fn is_sound(&mut self, copy: &Weak<Spilled>, is_hurried: bool) -> Option<bool> {
        let size = copy.upgrade()?.size() as usize;
        let counted = size.clamp(LEAST_COUNTED_BYTES, CHUNK_BYTES);
        let counted = if is_hurried { 0 } else { counted };
        let pause = Duration::from_secs_f64(counted as f64 / MOST_BYTES_PER_S);
        for index in 0..size.div_ceil(CHUNK_BYTES) {
            let began = awake_time();
            let verdict = self.check(copy.upgrade()?, index, Look::First);
            if verdict == Verdict::Differs {
                self.differing.push_back((awake_time() + READ_AGAIN_AFTER[1], copy.clone(), index));
            }
            if verdict != Verdict::Sound {
                thread::sleep(pause);
                return Some(false);
            }
            // A slow disk has as long again for its real work.
            thread::sleep(pause.max(awake_time().saturating_sub(began)));
        }
        self.in_vain = Duration::ZERO;
        Some(true)
    }

    fn check(&mut self, copy: Arc<Spilled>, index: usize, look: Look) -> Verdict {
        if self.reader.is_none() && copy.hung_reads() < MOST_HUNG_READS {
            match Reader::start() {
                Ok(reader) => self.reader = Some(reader),
                // A limit on threads says nothing of the disk.
                Err(_) => return copy.check(index, look, &mut Buffer::default()),
            }
        }
        let verdict =
            self.reader.as_ref().and_then(|reader| reader.check(copy.clone(), index, look));
        verdict.unwrap_or_else(|| {
            self.reader = None;
            copy.note_hang();
            Verdict::Bad
        })
    }
}

/// A thread that is left behind if its read hangs.
struct Reader {
    chunks: mpsc::Sender<(Arc<Spilled>, usize, Look)>,
    verdicts: mpsc::Receiver<Verdict>,
}

impl Reader {
    fn start() -> io::Result<Self> {
        let ((chunks, asked), (tell, verdicts)) = (mpsc::channel(), mpsc::channel());
        let mut buffer = Buffer::default();
        let check = move |(copy, index, look): (Arc<Spilled>, usize, Look)| {
            _ = tell.send(copy.check(index, look, &mut buffer));
        };
        let thread = thread::Builder::new().name("spill-check".into());
        thread.spawn(move || asked.into_iter().for_each(check))?;
        Ok(Self { chunks, verdicts })
    }

    /// A pause of the whole process does not count as the disk's.
    fn check(&self, copy: Arc<Spilled>, index: usize, look: Look) -> Option<Verdict> {
        let deadline = awake_time() + HUNG_AFTER;
        self.chunks.send((copy, index, look)).ok()?;
        loop {
            match self.verdicts.recv_timeout(LOOK_EVERY) {
                Err(RecvTimeoutError::Timeout) if awake_time() < deadline => {}
                verdict => return verdict.ok(),
            }
        }
    }
}
