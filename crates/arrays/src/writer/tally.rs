//! How many of a rank's steps are confirmed, for a `publish` that must not get ahead of them.
//!
//! Invariant: that wait takes neither the writer's state nor its news. So it can be made by any thread, or by a signal's
//! handler in the middle of a `write`. Silence never ends it, since a step that is on its way is silent too.

use std::{
    io::{Write, stderr},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use moorings_client::{
    Error, ErrorKind, Result, Wait, awake_time,
    layers::{POLL_INTERVAL, WritesSteps, sleep},
};

use super::{News, TeamWriter, Word};
use crate::round::may_pass;

/// Another rank may be waiting for the name before it writes.
const PATIENCE_FOR_OTHER_RANKS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Tally {
    pub sent: AtomicU64,
    pub confirmed: AtomicU64,
    /// Rank 0 has been asked about the steps up to here.
    asked: AtomicU64,
    /// It has answered that some rank has yet to write one of those up to here.
    pub late: AtomicU64,
    /// The program has been told that the steps up to here may be lost.
    excused: AtomicU64,
    /// How many steps a `publish` last waited for, and when the first of its tries began.
    awaited: Mutex<(u64, Duration)>,
}

impl Tally {
    pub fn unconfirmed(&self) -> u64 {
        self.sent.load(Relaxed).saturating_sub(self.confirmed.load(Relaxed))
    }
}

impl WritesSteps for TeamWriter {
    fn await_steps(&self, wait: Wait) -> Result<()> {
        let Self { tally, name, .. } = self;
        let (ranks, sent) = (&self.calls.ranks, tally.sent.load(Relaxed));
        let mut awaited = ranks.worker.lock(&tally.awaited)?;
        if awaited.0 < sent {
            *awaited = (sent, awake_time());
        }
        let (began, mut timer) = (awaited.1, wait.start());
        drop(awaited);
        // It ends here only as some call of the program's raises, or drops it.
        while !ranks.has_ended() && tally.excused.load(Relaxed) < sent {
            ranks.worker.check()?;
            let (mut confirmed, mut end) = (tally.confirmed.load(Relaxed), None);
            let mut late = tally.late.load(Relaxed);
            let has_rank_0_gone = ranks.peek(|_, word| match postcard::from_bytes(word) {
                Ok(News::Progress { confirmed: count, .. }) => confirmed = count,
                Ok(News::Late(steps)) => late = late.max(steps),
                Ok(News::Ended(ending)) => end = Some(ending.why),
                _ => {}
            });
            if confirmed >= sent {
                break;
            } else if let Some(why) = end.or_else(|| has_rank_0_gone.then(|| ranks.has_gone(0))) {
                tally.excused.fetch_max(sent, Relaxed);
                let message = format!(
                    "nothing was published, since the last steps that this worker wrote to {name:?} may be lost; \
                     publish again if that does not matter. Their writer has ended: {why}"
                );
                return Err(Error::new(
                    if may_pass(&why) { ErrorKind::NotSaved } else { why.kind },
                    message,
                ));
            } else if late >= sent {
                tally.excused.fetch_max(sent, Relaxed);
                _ = writeln!(
                    stderr(),
                    "moorings: publishing ahead of a step of {name:?} that not every rank has written; if the job \
                     stops now, that step is lost. To wait for it, call the writer's `flush` first."
                );
            } else {
                if awake_time() >= began + PATIENCE_FOR_OTHER_RANKS
                    && tally.asked.fetch_max(sent, Relaxed) < sent
                {
                    let word = postcard::to_stdvec(&Word::IsAnyLate(sent));
                    self.shares.tell_at_once(ranks.ids[0], &word.expect("it is plain data"));
                }
                sleep(timer.next_sleep("this worker's steps to be confirmed")?.min(POLL_INTERVAL))?;
            }
        }
        Ok(())
    }
}
