//! What this node has seen of each peer's speed, and what it concludes. It has no clock and no I/O.
//!
//! Choosing another peer costs nothing, so one *stall* is reason enough to *shun* a peer for a while.
//! Starting again elsewhere costs bytes, so that takes a peer that is *slow*.
//!
//! Invariant: a peer is found *sick*, slow or unsteady, only in a trial against other peers, and never
//! by its history. So when every link is as slow as the next, none is. One that full packets
//! don't reach at all is [walled off](super::walls), and counts as slow without a trial.

use std::{
    collections::BTreeMap,
    mem::{replace, take},
    time::{Duration, Instant},
};

use moorings_types::NodeId;

use crate::peers::Lane;

/// A transfer is late once it has taken this many times the usual...
const LATE_FACTOR: f64 = 3.0;
/// ...and a short one this much more, since a busy host can lose that to its scheduler.
const SHORT_GRACE: Duration = Duration::from_millis(20);
/// A lap that is late stalled only if it outlasted most of TCP's wait for a lost packet.
const STALLED_LAP: Duration = Duration::from_millis(150);

/// The usual speed, until transfers have shown another.
const FIRST_BYTES_PER_S: f64 = 100e6;
/// Below this, a peer has a trial even if it is usual, unless it has had one. A long put would go round it.
const CRAWLING_BYTES_PER_S: f64 = 10e6;
/// A transfer's time depends little on its size, up to this.
const SMALL_BYTES: u64 = 64 << 10;

/// How long a peer is shunned for its first stall, and for each that it has soon after a return.
const SHUNNED_FOR: [Duration; 4] = [secs(2), secs(8), secs(30), secs(60)];
/// Each verdict renews this.
const SHUNNED_WHILE_SICK: Duration = secs(300);
const FORGIVEN_AFTER: Duration = secs(30);

/// No more is expected of a transfer than others managed in a trial, for this long.
const OTHERS_SPEED_LASTS: Duration = secs(30);
const BYTES_BETWEEN_TRIALS: u64 = 128 << 20;
const BETWEEN_TRIALS: Duration = Duration::from_millis(500);
/// A busy cluster is full of late transfers. So in the long run a node has one trial in this time...
const ONE_TRIAL_IN: Duration = secs(5);
/// ...and may save up this many...
const MOST_TRIALS_SAVED: u32 = 8;
/// ...or this many in a large cluster, where one failure makes transfers late on every node at once...
const SAVED_BEYOND_MESH: u32 = 2;
/// ...of which half are kept for a transfer that has been late for this long.
const LONG_LATE: Duration = Duration::from_millis(250);
/// A transfer that has been this late has one whatever is saved, or it could run into its timeout...
pub const OVERDUE: Duration = secs(1);
/// ...but its peer has no more than one in this time.
const BETWEEN_OVERDUE_TRIALS: Duration = secs(3);
/// On slow links a trial is a real load. So one that finds nothing also costs the time for this many bytes.
const VAIN_TRIAL_COSTS_BYTES: f64 = 200e6;
/// A survey for walls costs a handshake with every peer.
const BETWEEN_SURVEYS: Duration = secs(5);

const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Transfers that can be compared with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Timed as a whole. Each class has four times the bytes of the last.
    Short { class: u32 },
    /// Timed in laps. Stripes share their link.
    Long { stripes: usize },
}

impl Kind {
    pub fn of(whole_len: u64) -> Self {
        match Lane::for_len(whole_len) {
            Lane::Short => Self::Short { class: (whole_len.max(SMALL_BYTES) * 2).ilog(4) },
            Lane::Long => {
                Self::Long { stripes: moorings_shm::stripes::of(whole_len as usize).len() }
            }
        }
    }

    /// How many share the link.
    fn streams(self) -> f64 {
        if let Self::Long { stripes } = self { stripes as f64 } else { 1.0 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Lap {
    pub kind: Kind,
    pub bytes: u64,
    pub time: Duration,
}

impl Lap {
    pub fn would_be_a_stall(&self) -> bool {
        matches!(self.kind, Kind::Short { .. }) || self.time >= STALLED_LAP
    }

    fn counted_bytes(&self) -> f64 {
        self.bytes.max(SMALL_BYTES) as f64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Well,
    /// It stalls or dawdles while others don't, as with lost packets or too little CPU.
    Unsteady,
    /// It is slow in sending to this node, but takes its bytes as fast as others do.
    SlowSource,
    Slow,
}

/// What the node should know of a peer when it chooses a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// In taking this node's bytes. Absent until it has had a trial.
    pub is_slow: Option<bool>,
    pub shunned_until: Option<Instant>,
}

#[derive(Default)]
pub struct Paces {
    pub is_beyond_mesh: bool,
    records: BTreeMap<NodeId, Record>,
    usual_s_per_byte: BTreeMap<Kind, f64>,
    /// What the latest trial showed, and when.
    others_s_per_byte: Option<(f64, Instant)>,
    /// When all the trials that can be saved up will be there again.
    trials_saved_at: Option<Instant>,
    surveyed_at: Option<Instant>,
    changed: Vec<NodeId>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    verdict: Option<Verdict>,
    was_sick_before: bool,
    is_on_trial: bool,
    is_watched: bool,
    is_walled_off: bool,
    trial_ended_at: Option<Instant>,
    bytes_since_trial: u64,
    /// Another host has found it sick.
    warned_until: Option<Instant>,
    /// Those in one spell of being shunned count as one.
    stalls: usize,
    shunned_until: Option<Instant>,
}

impl Record {
    fn is_slow(&self) -> bool {
        self.is_slow_receiver() || self.verdict == Some(Verdict::SlowSource)
    }

    fn is_slow_receiver(&self) -> bool {
        self.is_walled_off || self.verdict == Some(Verdict::Slow)
    }

    fn is_sick(&self) -> bool {
        self.verdict.is_some_and(|verdict| verdict != Verdict::Well)
    }

    fn shunned_for(&self, now: Instant) -> Duration {
        let until = self.shunned_until.max(self.warned_until);
        until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }

    fn recent_stalls(&self, now: Instant) -> usize {
        self.shunned_until.filter(|until| now < *until + FORGIVEN_AFTER).map_or(0, |_| self.stalls)
    }
}

impl Paces {
    pub fn is_late(&self, peer: NodeId, lap: Lap, now: Instant) -> bool {
        let is_crawling = matches!(lap.kind, Kind::Long { .. })
            && lap.time.as_secs_f64()
                > lap.counted_bytes() * lap.kind.streams() / CRAWLING_BYTES_PER_S;
        lap.time > self.allowance(lap.kind, lap.bytes, now)
            || is_crawling && self.get(peer).verdict.is_none()
    }

    /// How long this many bytes may take without being late.
    pub fn allowance(&self, kind: Kind, bytes: u64, now: Instant) -> Duration {
        let usual_s = self.expected(kind, now) * bytes.max(SMALL_BYTES) as f64;
        let grace = if matches!(kind, Kind::Short { .. }) { SHORT_GRACE } else { Duration::ZERO };
        Duration::from_secs_f64(usual_s * LATE_FACTOR) + grace
    }

    /// A late transfer teaches nothing, or a slow peer could make its own speed usual.
    pub fn learn(&mut self, peer: NodeId, lap: Lap, now: Instant) {
        if !self.is_sick(peer) && !self.is_late(peer, lap, now) {
            let (usual, seen) =
                (self.usual(lap.kind), lap.time.as_secs_f64() / lap.counted_bytes());
            self.usual_s_per_byte.insert(lap.kind, usual + (seen - usual) / 8.0);
            self.records.entry(peer).or_default().bytes_since_trial += lap.bytes;
        }
    }

    /// In a trial, the peers that were not suspected took at least this long.
    pub fn note_others_speed(&mut self, bytes: u64, time: Duration, now: Instant) {
        self.others_s_per_byte = Some((time.as_secs_f64() / bytes as f64, now));
    }

    pub fn note_stall(&mut self, peer: NodeId, now: Instant) {
        let record = self.records.entry(peer).or_default();
        if record.shunned_for(now).is_zero() {
            record.stalls = record.recent_stalls(now) + 1;
            record.shunned_until =
                Some(now + SHUNNED_FOR[record.stalls.min(SHUNNED_FOR.len()) - 1]);
            self.note_change(peer);
        }
    }

    pub fn note_warning(&mut self, peer: NodeId, until: Instant) {
        self.records.entry(peer).or_default().warned_until = Some(until);
        self.note_change(peer);
    }

    /// A trial can acquit by chance, and the peer's speed may then become usual. So one that is much used
    /// has another now and then, while none is needed for anything else.
    pub fn is_due_for_trial(&self, peer: NodeId, now: Instant) -> bool {
        self.get(peer).bytes_since_trial >= BYTES_BETWEEN_TRIALS
            && self.trials_saved_at.is_none_or(|at| at <= now)
    }

    /// Whether the caller is to hold one, and then call [`Self::end_trial`].
    pub fn begin_trial(&mut self, peer: NodeId, late_for: Duration, now: Instant) -> bool {
        let most = if self.is_beyond_mesh { SAVED_BEYOND_MESH } else { MOST_TRIALS_SAVED };
        let most = if late_for < LONG_LATE { most / 2 } else { most };
        let record = self.records.entry(peer).or_default();
        let saved_at = self.trials_saved_at.unwrap_or(now).max(now) + ONE_TRIAL_IN;
        let has_rested = |time| record.trial_ended_at.is_none_or(|at| now >= at + time);
        let is_saved_up = saved_at <= now + ONE_TRIAL_IN * most && has_rested(BETWEEN_TRIALS);
        let is_overdue = late_for >= OVERDUE && has_rested(BETWEEN_OVERDUE_TRIALS);
        let may_begin = !record.is_on_trial && (is_saved_up || is_overdue);
        if may_begin {
            let all_spent = now + ONE_TRIAL_IN * MOST_TRIALS_SAVED;
            (record.is_on_trial, self.trials_saved_at) = (true, Some(saved_at.min(all_spent)));
        }
        may_begin
    }

    /// The trial goes on for as long as the peer is not well.
    pub fn convict(&mut self, peer: NodeId, verdict: Verdict, now: Instant) {
        self.records.entry(peer).and_modify(|record| {
            record.was_sick_before = record.is_sick();
            (record.verdict, record.shunned_until) =
                (Some(verdict), Some(now + SHUNNED_WHILE_SICK));
        });
        self.note_change(peer);
    }

    /// The peer does no worse than the others, if there were any to compare it with.
    pub fn end_trial(&mut self, peer: NodeId, now: Instant) {
        self.records.entry(peer).and_modify(|record| {
            if record.is_sick() {
                record.shunned_until = Some(now);
            }
            (record.verdict, record.is_on_trial) = (Some(Verdict::Well), false);
            (record.trial_ended_at, record.bytes_since_trial) = (Some(now), 0);
        });
        self.note_change(peer);
    }

    /// The trial found nothing, although a transfer of this kind may have been late.
    pub fn note_vain_trial(&mut self, late: Option<Kind>) {
        if let Some(kind) = late {
            self.usual_s_per_byte.insert(kind, self.usual(kind) * 1.25);
        }
        if let (Some(at), Some((s_per_byte, _))) =
            (&mut self.trials_saved_at, self.others_s_per_byte)
        {
            *at += Duration::from_secs_f64(s_per_byte * VAIN_TRIAL_COSTS_BYTES);
        }
    }

    /// Whether the caller is to make one.
    pub fn begin_survey(&mut self, now: Instant) -> bool {
        let is_due = self.surveyed_at.is_none_or(|at| now >= at + BETWEEN_SURVEYS);
        if is_due {
            self.surveyed_at = Some(now);
        }
        is_due
    }

    /// Whether the caller is to watch for a wall before this peer, and then call [`Self::end_watch`].
    pub fn begin_watch(&mut self, peer: NodeId) -> bool {
        !replace(&mut self.records.entry(peer).or_default().is_watched, true)
    }

    pub fn end_watch(&mut self, peer: NodeId) {
        self.records.entry(peer).and_modify(|record| record.is_watched = false);
    }

    pub fn set_walled_off(&mut self, peer: NodeId, is_walled_off: bool) {
        self.records.entry(peer).and_modify(|record| {
            record.is_walled_off = is_walled_off;
            record.verdict.get_or_insert(Verdict::Well);
        });
        self.note_change(peer);
    }

    pub fn is_walled_off(&self, peer: NodeId) -> bool {
        self.get(peer).is_walled_off
    }

    pub fn is_slow(&self, peer: NodeId) -> bool {
        self.get(peer).is_slow()
    }

    pub fn is_sick(&self, peer: NodeId) -> bool {
        self.get(peer).is_sick()
    }

    pub fn is_said_to_be_sick(&self, peer: NodeId, now: Instant) -> bool {
        self.is_sick(peer) || self.get(peer).warned_until.is_some_and(|until| now < until)
    }

    /// For operators. A host that is busy for a moment is worth going round, but not naming.
    pub fn lastingly_sick(&self) -> Vec<NodeId> {
        let sick = self.records.iter().filter(|(_, r)| r.is_sick() && r.was_sick_before);
        sick.map(|(peer, _)| *peer).collect()
    }

    /// The least is the best.
    pub fn rank(&self, peer: NodeId, now: Instant) -> (bool, Duration) {
        (self.is_slow(peer), self.get(peer).shunned_for(now))
    }

    pub fn take_changes(&mut self) -> Vec<(NodeId, Pace)> {
        let pace = |r: Record| Pace {
            is_slow: r.verdict.map(|_| r.is_slow_receiver()),
            shunned_until: r.shunned_until.max(r.warned_until),
        };
        let changed = take(&mut self.changed);
        changed.into_iter().map(|peer| (peer, pace(self.get(peer)))).collect()
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.records.remove(&peer);
    }

    fn note_change(&mut self, peer: NodeId) {
        if !self.changed.contains(&peer) {
            self.changed.push(peer);
        }
    }

    fn expected(&self, kind: Kind, now: Instant) -> f64 {
        let others = self.others_s_per_byte.filter(|(_, at)| now < *at + OTHERS_SPEED_LASTS);
        others.map_or(0.0, |(s_per_byte, _)| s_per_byte * kind.streams()).max(self.usual(kind))
    }

    fn usual(&self, kind: Kind) -> f64 {
        self.usual_s_per_byte.get(&kind).copied().unwrap_or(kind.streams() / FIRST_BYTES_PER_S)
    }

    fn get(&self, peer: NodeId) -> Record {
        self.records.get(&peer).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);

    fn megabyte_in(ms: u64) -> Lap {
        Lap { kind: Kind::of(1 << 20), bytes: 1 << 20, time: Duration::from_millis(ms) }
    }

    #[test]
    fn a_lower_speed_becomes_usual_only_once_other_peers_have_shown_it_too() {
        let (mut paces, now) = (Paces::default(), Instant::now());
        (0..100).for_each(|_| paces.learn(A, megabyte_in(100), now));
        assert!(paces.is_late(A, megabyte_in(100), now));
        paces.note_others_speed(1 << 20, Duration::from_millis(50), now);
        (0..10).for_each(|_| paces.learn(A, megabyte_in(100), now));
        assert!(!paces.is_late(B, megabyte_in(100), now + OTHERS_SPEED_LASTS * 2));
    }

    #[test]
    fn a_peer_that_stalls_after_each_return_is_shunned_for_longer_but_is_not_called_slow() {
        let (mut paces, mut now) = (Paces::default(), Instant::now());
        for shunned_for in SHUNNED_FOR {
            now += paces.rank(A, now).1;
            (0..5).for_each(|_| paces.note_stall(A, now));
            assert_eq!(paces.rank(A, now), (false, shunned_for));
        }
        now += secs(60) + FORGIVEN_AFTER;
        paces.note_stall(A, now);
        assert_eq!(paces.rank(A, now).1, SHUNNED_FOR[0]);
    }

    #[test]
    fn however_many_transfers_are_late_there_are_few_trials() {
        let (mut paces, start, mut trials) = (Paces::default(), Instant::now(), 0);
        for tick in 0..6000 {
            let (peer, now) = (NodeId(tick % 60), start + Duration::from_millis(10) * tick);
            if paces.begin_trial(peer, LONG_LATE, now) {
                paces.end_trial(peer, now);
                trials += 1;
            }
        }
        assert_eq!(trials, MOST_TRIALS_SAVED + 60 / 5 - 1);
        let (peer, now) = (NodeId(60), start + secs(59));
        assert!(!paces.begin_trial(peer, LONG_LATE, now) && paces.begin_trial(peer, OVERDUE, now));
        paces.end_trial(peer, now);
        assert!(!paces.begin_trial(peer, OVERDUE, now + secs(2)));
    }
}
