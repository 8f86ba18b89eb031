//! Keeping small requests from taking all the room that comes free while a large one waits.
//!
//! The largest put or backup that has been refused has the *reservation*. Once a smaller one has been refused
//! too, later ones give way to it. But it may never fit, or fit only after they have gone through.
//!
//! Invariant: nothing gives way for long to a reservation that is not getting nearer to its room.

use std::time::Duration;

use crate::{CallId, Time, ValueId, WorkerId};

type CallKey = (WorkerId, CallId);

/// A reservation lapses unless this share of what it lacks comes free in this time.
const GAIN_SHARE: u64 = 8;
const GAIN_WITHIN: Duration = Duration::from_secs(5);

/// Those that may overdraw the store give way for this long, and then go on for as long.
const PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asker {
    Put(CallKey),
    Backup(ValueId),
}

#[derive(Clone, Copy)]
pub struct Request {
    pub by: Asker,
    pub len: u64,
    pub since: Time,
}

#[derive(Default)]
pub struct Reservations {
    current: Option<Reservation>,
    /// Whoever was waiting when a reservation lapsed has none, or a crowd would hold the line one by one.
    lapsed_at: Time,
}

struct Reservation {
    request: Request,
    made_at: Time,
    /// Smaller requests have been refused too, and they would take all room as it came free.
    holds_line: bool,
    /// When it last gained, and how much it then lacked.
    gained_at: Time,
    missing: u64,
}

impl Reservation {
    fn lapses_at(&self) -> Time {
        self.gained_at + GAIN_WITHIN
    }
}

impl Reservations {
    pub fn holds_back(&self, request: &Request, now: Time) -> bool {
        self.current.as_ref().is_some_and(|reservation| {
            reservation.holds_line
                && now < reservation.lapses_at()
                && reservation.request.len > request.len
                && reservation.request.since <= request.since
        })
    }

    /// On a host that spills, fetches and backups are hardly ever refused, and can keep any room from
    /// coming free. They may also be what a program needs before it lets go of anything, so they only
    /// pause.
    pub fn pauses_overdrafts(&self, besides: ValueId, now: Time) -> bool {
        self.current.as_ref().is_some_and(|reservation| {
            let pauses = now.saturating_sub(reservation.made_at).as_millis() / PAUSE.as_millis();
            reservation.request.by != Asker::Backup(besides) && pauses % 2 == 1
        })
    }

    pub fn note_refusal(&mut self, request: Request, missing: u64, now: Time) {
        if let Some(reservation) = &mut self.current {
            if reservation.request.by == request.by {
                if missing < reservation.missing - reservation.missing / GAIN_SHARE {
                    (reservation.gained_at, reservation.missing) = (now, missing);
                }
                return;
            }
            if reservation.lapses_at() <= now {
                self.lapsed_at = reservation.lapses_at();
            } else if reservation.request.len >= request.len {
                // An older request counts too: newer ones may each find room that they just freed.
                reservation.holds_line |= reservation.request.len > request.len;
                return;
            }
        }
        if request.since >= self.lapsed_at {
            let (made_at, gained_at) = (now, now);
            self.current =
                Some(Reservation { request, made_at, holds_line: false, gained_at, missing });
        }
    }

    /// The room that is given past the reservation does not count against its gains.
    pub fn note_passed(&mut self, bytes: u64) {
        if let Some(reservation) = &mut self.current {
            reservation.missing += bytes;
        }
    }

    pub fn forget(&mut self, asker: Asker) {
        self.current.take_if(|reservation| reservation.request.by == asker);
    }

    /// `is_open` says whether a call is still waiting.
    pub fn forget_unless(&mut self, is_open: impl Fn(CallKey) -> bool) {
        self.current.take_if(
            |reservation| matches!(reservation.request.by, Asker::Put(key) if !is_open(key)),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GroupId;

    fn request(serial: u64, len: u64, since_s: u64) -> Request {
        let by = Asker::Backup(ValueId::new(GroupId(1), serial));
        Request { by, len, since: Time::from_secs(since_s) }
    }

    fn holds_after_12_s(missing_at: impl Fn(u64) -> u64) -> bool {
        let (mut reservations, small) = (Reservations::default(), request(2, 10, 0));
        for second in 0..12 {
            let now = Time::from_secs(second);
            reservations.note_refusal(request(1, 1000, 0), missing_at(second), now);
            reservations.note_refusal(small, 10, now);
        }
        reservations.holds_back(&small, Time::from_secs(12))
    }

    #[test]
    fn a_reservation_holds_the_line_only_while_its_room_is_coming() {
        assert!(holds_after_12_s(|second| 1000 - 50 * second));
        assert!(!holds_after_12_s(|second| 1000 - second));
    }
}
