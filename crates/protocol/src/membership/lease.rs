//! A node's own lease, and whether it has been away for too long to take another.
//!
//! The leader times a silence only to within a second, and must wait for the lease to end. The node
//! times its own stops well, but only cluster time tells one from the suspension of the whole job. So
//! the node judges itself, by both.
//!
//! Invariant: a lease ends `expel_after` after the renewal that earned it was sent, on a clock that
//! counts pauses. None is taken before the silence or stop that it ends has been judged.

use std::{collections::VecDeque, time::Duration};

use crate::{
    Flaw, Settings, Time,
    table::{Liveness, Report, Stamp, Standing},
};

/// Older ones are added to the next.
const STOPS_KEPT: usize = 64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Lease {
    /// The first and the latest reading of the clock that counts pauses.
    clock: Option<(Time, Time)>,
    /// When each stop since the last renewal that counted ended, and its length.
    stops: VecDeque<(Stamp, Duration)>,
    report: Report,
    renewed: Option<Stamp>,
    /// The last beat whose ended silence has been judged.
    judged: u64,
    fence: Option<Fence>,
    until: Time,
}

/// After a stop that may have been too long.
#[derive(Clone, Copy, Debug, Hash)]
struct Fence {
    woke: Stamp,
    /// What cluster time would be now, had it stood still in the stop.
    time_without_stop: Duration,
}

/// The node must end its membership.
pub(crate) struct TooLate;

impl Lease {
    /// On the clock that counts pauses.
    pub fn until(&self) -> Time {
        self.until
    }

    pub fn is_over(&self) -> bool {
        self.clock.is_none_or(|(_, clock)| self.until <= clock)
    }

    pub fn stamp(&self) -> Stamp {
        self.clock.map_or(0, |(origin, clock)| (clock - origin).as_millis() as Stamp)
    }

    pub fn report(&self) -> Report {
        self.report
    }

    pub fn note_running(&mut self, clock: Time, settings: &Settings) {
        let (_, last) = self.clock.get_or_insert((clock, clock));
        let gap = clock.saturating_sub(*last);
        *last += gap;
        if gap <= settings.timing().least_stop() {
            self.report.time = self.report.time.saturating_add(gap);
            self.report.since_beat += gap;
            if let Some(Fence { time_without_stop: time, .. }) = &mut self.fence {
                *time = time.saturating_add(gap);
            }
            return;
        }
        let woke = self.stamp();
        self.stops.push_back((woke, gap));
        if self.stops.len() > STOPS_KEPT {
            self.stops[1].1 = self.stops[1].1 + self.stops[0].1;
            self.stops.pop_front();
        }
        // Before its first lease it has no workers, and may know only a time from before an outage.
        let is_judged = self.renewed.is_some() && !settings.has(Flaw::SurviveStop);
        if gap >= settings.timing().fatal_stop() && is_judged {
            let time_without_stop = self.fence.map_or(self.report.time, |it| it.time_without_stop);
            (self.fence, self.until) = (Some(Fence { woke, time_without_stop }), Time::ZERO);
        }
    }

    /// Call it whenever the table has changed, member or not.
    pub fn note_time(&mut self, liveness: &Liveness) {
        if liveness.beat != self.report.beat {
            let time = self.report.time.max(liveness.time);
            self.report = Report { time, beat: liveness.beat, since_beat: Duration::ZERO };
        }
    }

    /// For the start or the end of a membership.
    pub fn reset(&mut self, liveness: &Liveness) {
        (self.renewed, self.judged, self.fence, self.until) = Default::default();
        self.report.time = liveness.time;
    }

    /// Takes whatever lease the table now gives this member.
    pub fn review(
        &mut self,
        liveness: &Liveness,
        standing: &Standing,
        settings: &Settings,
    ) -> Result<(), TooLate> {
        let timing = settings.timing();
        let (ended_by, ended) = standing.ended_silence;
        let ended = if ended_by > self.judged { ended } else { Duration::ZERO };
        let ran_unheard = ended.max(standing.watched_silence).saturating_sub(self.stopped());
        let was_cut_off = ran_unheard >= timing.fatal_silence() && !settings.has(Flaw::SurviveCut);
        if was_cut_off || standing.is_marked {
            return Err(TooLate);
        }
        self.judged = ended_by;
        let Some(sent) = standing.renewed.filter(|_| standing.renewed > self.renewed) else {
            return Ok(());
        };
        let Some((origin, _)) = self.clock.filter(|_| sent <= self.stamp()) else { return Ok(()) };
        self.renewed = Some(sent);
        self.stops.retain(|(ended, _)| *ended > sent);
        // A beat can be committed long after it was appended, so this node's own count may be better.
        let ran_since = Duration::from_millis(self.stamp() - sent).saturating_sub(self.stopped());
        self.report.time = self.report.time.min(liveness.time.saturating_add(ran_since));

        if let Some(fence) = self.fence.take_if(|fence| fence.woke <= sent)
            && liveness.time.saturating_sub(fence.time_without_stop) > timing.fatal_advance()
        {
            return Err(TooLate);
        }
        if self.fence.is_none() {
            self.until = origin + Duration::from_millis(sent) + settings.expel_after;
        }
        Ok(())
    }

    fn stopped(&self) -> Duration {
        self.stops.iter().map(|(_, length)| *length).sum()
    }
}
