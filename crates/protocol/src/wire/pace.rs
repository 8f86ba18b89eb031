//! How much unsafe mail a slow link may have. The protocol's own words queue behind it, so it is bounded in time.
//!
//! Invariant: there is a limit only after mail has grown old while the peer was taking it, and only for as long
//! as senders keep reaching it. A silent peer has none, since deputies see to its mail, unless a slow link may only have stalled.

use std::time::Duration;

use super::unhandled::Unhandled;

/// Mail of this age is queueing, and a peer that has handled none for as long is not merely slow.
const OLD: Duration = Duration::from_secs(1);

/// The limit is what the peer has handled in so many looks, divided by [`SHARE`]. That is a third of a second's worth.
const LOOKS: usize = 4;
const SHARE: u64 = 3;
const LEAST_LIMIT_BYTES: u64 = 64 << 10;

/// A limit that is not half reached for this long is lifted.
const LIFTED_AFTER: Duration = Duration::from_secs(2);

/// A link on which old mail has moved for this long is slow. If it is crowded too, lost packets stop it for seconds...
const SLOW_AFTER: Duration = Duration::from_secs(2);
/// ...so it keeps its limit through a silence of up to this. Or else each stall would let megabytes in.
const LONGEST_STALL: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Pace {
    /// All the bytes that the peer had handled at each of the last looks, the oldest first.
    handled: [u64; LOOKS],
    /// With how long it has not been needed.
    limit: Option<(u64, Duration)>,
    /// For how long old mail has moved under that limit.
    queued_for: Duration,
}

impl Pace {
    pub fn look(&mut self, mail: &Unhandled, step: Duration) {
        let lately = mail.handled_bytes() - self.handled[0];
        self.handled.rotate_left(1);
        self.handled[LOOKS - 1] = mail.handled_bytes();
        if self.queued_for >= SLOW_AFTER && (OLD..LONGEST_STALL).contains(&mail.still_for()) {
            return;
        }
        let unneeded_for = match self.limit {
            _ if mail.still_for() >= OLD => None,
            _ if mail.age_after(mail.safe()) >= OLD => {
                self.queued_for = SLOW_AFTER.min(self.queued_for + step);
                Some(Duration::ZERO)
            }
            Some((limit, _)) if mail.unsafe_bytes() > limit / 2 => Some(Duration::ZERO),
            Some((_, time)) => Some(time + step).filter(|time| *time < LIFTED_AFTER),
            None => None,
        };
        self.limit = unneeded_for.map(|time| ((lately / SHARE).max(LEAST_LIMIT_BYTES), time));
        if self.limit.is_none() {
            self.queued_for = Duration::ZERO;
        }
    }

    /// While it is, looks must go on.
    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    pub fn is_exceeded_by(&self, unsafe_bytes: u64) -> bool {
        self.limit.is_some_and(|(limit, _)| unsafe_bytes > limit)
    }
}
