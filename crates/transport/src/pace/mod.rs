//! Noticing a slow peer: transfers are timed, one that is late leads to a [`trial`], and [`paces`] keeps
//! what was found. [`walls`] finds the peers that get no full packets at all.

pub mod paces;
mod pings;
pub mod trial;
pub mod walls;

use std::{
    mem::replace,
    sync::Arc,
    time::{Duration, Instant},
};

use moorings_types::NodeId;

use self::{
    paces::{Kind, Lap, OVERDUE},
    trial::Trial,
};
use crate::{Shared, lock, peers::Membership};

/// A long transfer is judged this often.
const LAP: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Way {
    To,
    From,
}

/// What the timed peer is to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Receiver,
    Source,
    /// It passes on what it gets. So it may be slow either way, or only behind one that is.
    Ahead,
}

/// Times one transfer with one peer.
pub struct Stopwatch {
    shared: Arc<Shared>,
    membership: Arc<Membership>,
    peer: NodeId,
    role: Role,
    kind: Kind,
    lap_began: Instant,
    lap_bytes: u64,
    was_late: bool,
    /// Of the late laps in a row before this one.
    late_for: Duration,
}

impl Stopwatch {
    /// `whole_len` is that of all the stripes.
    pub(crate) fn start(
        shared: &Arc<Shared>,
        peer: NodeId,
        role: Role,
        whole_len: u64,
    ) -> Option<Self> {
        if shared.patience.is_endless() {
            return None;
        }
        let kind = Kind::of(whole_len);
        Some(Self {
            membership: shared.membership()?,
            shared: shared.clone(),
            peer,
            role,
            kind,
            lap_began: Instant::now(),
            lap_bytes: if matches!(kind, Kind::Short { .. }) { whole_len } else { 0 },
            was_late: false,
            late_for: Duration::ZERO,
        })
    }

    /// Notices if it is late by now.
    pub fn look(&mut self) {
        let lap = self.lap();
        match self.kind {
            Kind::Short { .. } => self.judge(lap),
            Kind::Long { .. } if lap.time >= LAP => {
                self.judge(lap);
                self.learn(lap);
                self.late_for =
                    if self.was_late { self.late_for + lap.time } else { Duration::ZERO };
                (self.lap_began, self.lap_bytes, self.was_late) = (Instant::now(), 0, false);
            }
            Kind::Long { .. } => {}
        }
    }

    /// All the bytes have moved.
    pub fn finish(mut self) {
        self.look();
        if self.lap_bytes > 0 {
            self.learn(self.lap());
        }
    }

    pub(crate) fn count(&mut self, bytes: u64) {
        if matches!(self.kind, Kind::Long { .. }) {
            self.lap_bytes += bytes;
        }
        self.look();
    }

    /// This much of the time was not the peer's doing.
    pub(crate) fn excuse(&mut self, time: Duration) {
        self.lap_began += time;
    }

    pub(crate) fn is_peer_slow(&self) -> bool {
        lock(&self.membership.paces).is_slow(self.peer)
    }

    fn lap(&self) -> Lap {
        Lap { kind: self.kind, bytes: self.lap_bytes, time: self.lap_began.elapsed() }
    }

    fn learn(&self, lap: Lap) {
        lock(&self.membership.paces).learn(self.peer, lap, Instant::now());
    }

    fn judge(&mut self, lap: Lap) {
        let (mut paces, now) = (lock(&self.membership.paces), Instant::now());
        let is_late = paces.is_late(self.peer, lap, now) && !replace(&mut self.was_late, true);
        if is_late && lap.would_be_a_stall() && self.role != Role::Ahead {
            paces.note_stall(self.peer, now);
        }
        let is_due =
            matches!(lap.kind, Kind::Long { .. }) && paces.is_due_for_trial(self.peer, now);
        let late_for = if is_late { self.late_for + lap.time } else { Duration::ZERO };
        // A socket takes bytes in lumps, so one late lap may say nothing.
        let is_suspect = is_late && (lap.would_be_a_stall() || !self.late_for.is_zero());
        if (is_suspect || is_due) && paces.begin_trial(self.peer, late_for, now) {
            drop(paces);
            let ways: &[Way] = match self.role {
                Role::Receiver => &[Way::To],
                Role::Source => &[Way::From],
                Role::Ahead => &[Way::From, Way::To],
            };
            let (shared, membership) = (self.shared.clone(), self.membership.clone());
            let (suspect, late) = (self.peer, is_late.then_some(lap.kind));
            spawn(Trial { shared, membership, suspect, ways, late });
        }
    }
}

/// For a peer that has itself found a transfer overdue.
pub(crate) fn try_receiver(shared: Arc<Shared>, suspect: NodeId) {
    let Some(membership) = shared.membership() else { return };
    walls::watch(&shared, &membership, suspect, walls::Cause::Crawl);
    if lock(&membership.paces).begin_trial(suspect, OVERDUE, Instant::now()) {
        spawn(Trial { shared, membership, suspect, ways: &[Way::To], late: None });
    }
}

fn spawn(trial: Trial) {
    let (shared, pool) = (trial.shared.clone(), trial.membership.pool(trial.suspect));
    shared.short_runtime.spawn(pool.closed.clone().run_until_cancelled_owned(trial.run()));
}
