//! Keeping small requests from taking all the room that comes free while a large one waits.
//!
//! The largest put or backup that has been refused has the *claim*. Once a smaller one has been refused
//! too, later ones give way to it. But it may never fit, or fit only after they have gone through.
//!
//! A parcel that waits for room has the claim before any of those, since it is looked at less often than they
//! are. It never times out to be tried again, so it asks afresh now and then. Later fetches give way to it
//! too, but they may be what a program needs before it lets go. So they do only until the claim has once
//! gone a moment without a gain. That moment is longer if the parcel's last claim gained, and not enough.
//!
//! Invariant: nothing gives way for long to a claim that is not getting nearer to its room.

use std::{mem::take, time::Duration};

use moorings_protocol::{Shortage, Time, ValueId};

use crate::calls::CallKey;

/// A claim lapses unless this share of what it lacks comes free in this time.
const GAIN_SHARE: u64 = 8;
const GAIN_WITHIN: Duration = Duration::from_secs(5);

/// Those that may overdraw the store give way for this long, and then go on for as long.
const PAUSE: Duration = Duration::from_secs(2);

/// Fetches wait this long for a parcel's next gain, unless its last claim gained.
const QUICK_GAIN_WITHIN: Duration = Duration::from_secs(1);

const PARCEL_ASKS_EVERY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Claimant {
    Put(CallKey),
    Backup(ValueId),
    /// Known by one of its values.
    Parcel(ValueId),
}

#[derive(Clone, Copy)]
pub struct Request {
    pub by: Claimant,
    pub len: u64,
    pub since: Time,
}

#[derive(Default)]
pub struct Precedence {
    claim: Option<Claim>,
    /// Whoever was waiting when a claim lapsed has none, or a crowd would hold the line one by one.
    lapsed_at: Time,
    /// Of the parcel that is nearest to its room.
    parcel: Option<Request>,
    /// Its present claim has gained.
    has_parcel_gained: bool,
    /// How long fetches wait for each of that claim's gains, and when they stop. They don't start again.
    patience: Duration,
    fetches_wait_until: Time,
}

struct Claim {
    request: Request,
    made_at: Time,
    /// Smaller requests have been refused too, and they would take all room as it came free.
    holds_line: bool,
    /// When it last gained, and how much it then lacked.
    gained_at: Time,
    missing: u64,
}

impl Claim {
    fn lapses_at(&self) -> Time {
        self.gained_at + GAIN_WITHIN
    }
}

impl Precedence {
    pub fn holds_back(&self, request: &Request, now: Time) -> bool {
        self.claim.as_ref().is_some_and(|claim| {
            claim.holds_line
                && now < claim.lapses_at()
                && claim.request.len > request.len
                && claim.request.since <= request.since
        })
    }

    /// Whether a fetch that began at `since` must give way to a parcel.
    pub fn holds_back_fetch(&self, since: Time, now: Time) -> bool {
        self.claim.as_ref().is_some_and(|claim| {
            matches!(claim.request.by, Claimant::Parcel(_))
                && claim.request.since <= since
                && now < self.fetches_wait_until
        })
    }

    /// On a host that spills, fetches and backups are hardly ever refused, and can keep any room from
    /// coming free. They may also be what a program needs before it lets go of anything, so they only
    /// pause.
    pub fn pauses_overdrafts(&self, besides: ValueId, now: Time) -> bool {
        self.claim.as_ref().is_some_and(|claim| {
            let pauses = now.saturating_sub(claim.made_at).as_millis() / PAUSE.as_millis();
            let is_parcel = matches!(claim.request.by, Claimant::Parcel(_));
            !is_parcel && claim.request.by != Claimant::Backup(besides) && pauses % 2 == 1
        })
    }

    /// In each of the chores, with what the parcel that is nearest to its room still lacks, if any does.
    pub fn note_parcel(&mut self, shortage: Option<Shortage>, now: Time) {
        let by = shortage.map(|shortage| Claimant::Parcel(shortage.value));
        let is_over =
            |old: &mut Request| Some(old.by) != by || old.since + PARCEL_ASKS_EVERY <= now;
        if let Some(old) = self.parcel.take_if(is_over) {
            self.forget(old.by);
            self.has_parcel_gained &= Some(old.by) == by;
        }
        if let Some((by, shortage)) = by.zip(shortage) {
            if self.parcel.is_none() {
                let gains_slowly = take(&mut self.has_parcel_gained);
                self.patience = if gains_slowly { GAIN_WITHIN } else { QUICK_GAIN_WITHIN };
                self.fetches_wait_until = now + self.patience;
            }
            let request = *self.parcel.get_or_insert(Request { by, len: u64::MAX, since: now });
            self.note_refusal(request, shortage.missing_bytes, now);
        }
    }

    pub fn note_refusal(&mut self, request: Request, missing: u64, now: Time) {
        if let Some(claim) = &mut self.claim {
            if claim.request.by == request.by {
                if missing < claim.missing - claim.missing / GAIN_SHARE {
                    (claim.gained_at, claim.missing) = (now, missing);
                    let is_parcel = matches!(request.by, Claimant::Parcel(_));
                    self.has_parcel_gained |= is_parcel;
                    if is_parcel && now < self.fetches_wait_until {
                        self.fetches_wait_until = now + self.patience;
                    }
                }
                return;
            }
            if claim.lapses_at() <= now {
                self.lapsed_at = claim.lapses_at();
            } else if claim.request.len >= request.len {
                // An older request counts too: newer ones may each find room that they just freed.
                claim.holds_line |= claim.request.len > request.len;
                return;
            }
        }
        if request.since >= self.lapsed_at {
            let (made_at, gained_at) = (now, now);
            self.claim = Some(Claim { request, made_at, holds_line: false, gained_at, missing });
        }
    }

    pub fn forget(&mut self, claimant: Claimant) {
        self.claim.take_if(|claim| claim.request.by == claimant);
    }

    /// `is_open` says whether a call is still waiting.
    pub fn forget_unless(&mut self, is_open: impl Fn(CallKey) -> bool) {
        self.claim.take_if(|claim| matches!(claim.request.by, Claimant::Put(key) if !is_open(key)));
    }
}

#[cfg(test)]
mod tests {
    use moorings_protocol::GroupId;

    use super::*;

    fn request(serial: u64, len: u64, since_s: u64) -> Request {
        let by = Claimant::Backup(ValueId::new(GroupId(1), serial));
        Request { by, len, since: Time::from_secs(since_s) }
    }

    fn holds_after_12_s(missing_at: impl Fn(u64) -> u64) -> bool {
        let (mut precedence, small) = (Precedence::default(), request(2, 10, 0));
        for second in 0..12 {
            let now = Time::from_secs(second);
            precedence.note_refusal(request(1, 1000, 0), missing_at(second), now);
            precedence.note_refusal(small, 10, now);
        }
        precedence.holds_back(&small, Time::from_secs(12))
    }

    /// The tenths of a second in which a new fetch gives way to a parcel that lacks so much.
    fn fetches_held(tenths: u64, missing_at: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut precedence, value) = (Precedence::default(), ValueId::new(GroupId(1), 1));
        let is_held = |&tenth: &u64| {
            let now = Time::from_millis(100 * tenth);
            precedence.note_parcel(Some(Shortage { missing_bytes: missing_at(tenth), value }), now);
            precedence.holds_back_fetch(now, now)
        };
        (0..tenths).filter(is_held).collect()
    }

    #[test]
    fn a_late_gain_does_not_make_fetches_wait_again() {
        let held = fetches_held(300, |tenth| 1 << (20 - tenth / 60));
        assert_eq!(held, Vec::from_iter(0..10));
    }

    #[test]
    fn a_parcel_that_gains_slowly_has_fetches_wait_for_its_next_claim() {
        let held = fetches_held(450, |tenth| 1 << (20 - tenth / 40));
        assert_eq!(held, Vec::from_iter((0..10).chain(300..450)));
        let held = fetches_held(450, |_| 1000);
        assert_eq!(held, Vec::from_iter((0..10).chain(300..310)));
    }

    #[test]
    fn a_claim_holds_the_line_only_while_its_room_is_coming() {
        assert!(holds_after_12_s(|second| 1000 - 50 * second));
        assert!(!holds_after_12_s(|second| 1000 - second));
    }
}
