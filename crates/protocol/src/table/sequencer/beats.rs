//! When the leader appends a beat, and what time it gives it.
//!
//! Invariants:
//!
//! - A step is never longer than the real time since the last beat was appended, in whatever term.
//! - Cluster time advances only on the word of a member that has run.
//! - Nobody is marked until all have had time to get through after a gap.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use super::opinions::Poll;
use crate::{
    Flaw, NodeId, Settings, Time,
    membership::timing::Timing,
    table::{Beat, Renewal, Stamp, Standing, Table},
};

/// The least time between two beats, however many nodes wait for one.
const HURRIED_INTERVAL: Duration = Duration::from_millis(10);
/// A beat names every member, and every member applies it. So from twice this many, that time grows with
/// their square, and hurried beats cost a large cluster no more than a small one.
const MEMBERS_AT_FULL_HASTE: u32 = 32;

#[derive(Clone, Debug, Hash)]
pub(super) struct Beats {
    settings: Settings,
    timing: Timing,
    /// When the last beat was appended, or else when this term began.
    last_at: Time,
    /// The number of this term's last beat that followed a gap, if it has had a beat.
    unbroken_since: Option<u64>,
    /// The sum of the steps since that beat.
    calm: Duration,
    next: Option<Next>,
    poll: Poll,
    /// When each frozen node was last heard, by its address.
    frozen: BTreeMap<String, Time>,
    ran_at: Time,
    /// Since then the leader has run without a break, and heard no member.
    lonely_since: Time,
    /// The last leader. Most voters have missed it for a while, so the first beat does not wait for it.
    pub deposed: Option<NodeId>,
}

/// What has come in for the next beat.
#[derive(Clone, Debug, Default, Hash)]
struct Next {
    heard: BTreeMap<NodeId, Stamp>,
    highest_report: Option<Duration>,
    /// The longest that any member has run since it applied the last beat.
    proven_elapsed: Duration,
    /// How soon it may follow the last, if some node waits for it.
    hurried_interval: Option<Duration>,
    /// When it stops gathering renewals, if it follows a gap.
    gathers_until: Option<Time>,
}

impl Beats {
    pub fn new(now: Time, settings: &Settings) -> Self {
        Self {
            settings: settings.clone(),
            timing: settings.timing(),
            last_at: now,
            unbroken_since: None,
            calm: Duration::ZERO,
            next: None,
            poll: Poll::default(),
            frozen: BTreeMap::new(),
            ran_at: now,
            lonely_since: now,
            deposed: None,
        }
    }

    pub fn note_running(&mut self, now: Time) {
        if now > std::mem::replace(&mut self.ran_at, now) + self.timing.gap() {
            self.lonely_since = now;
        }
        if self.next.is_some() {
            self.call_for_one(now);
        }
    }

    pub fn hears_no_member(&self, now: Time) -> bool {
        now >= self.lonely_since + self.timing.freshness()
    }

    /// The number of the beat since which there has been no gap. Absent during one.
    pub fn unbroken_since(&self, now: Time) -> Option<u64> {
        self.unbroken_since.filter(|_| now <= self.last_at + self.timing.gap())
    }

    /// Has a beat appended when the next is due.
    pub fn call_for_one(&mut self, now: Time) {
        let is_after_gap = self.unbroken_since(now).is_none();
        let next = self.next.get_or_insert_default();
        if is_after_gap {
            next.gathers_until.get_or_insert(now + self.timing.gathering());
        }
    }

    pub fn hear(&mut self, now: Time, table: &Table, renewal: Renewal) {
        // One that a later has overtaken says nothing of the present.
        let is_late = |it: &Standing| it.renewed > Some(renewal.sent);
        if table.view.profile_of(renewal.node).is_none()
            || table.liveness.standing(renewal.node).is_some_and(is_late)
        {
            return;
        }
        self.call_for_one(now);
        let next = self.next.get_or_insert_default();
        let stamp = next.heard.entry(renewal.node).or_default();
        *stamp = renewal.sent.max(*stamp);
        let is_member = table.view.members.contains_key(&renewal.node);
        let Some(report) = renewal.report.filter(|_| is_member) else { return };
        self.lonely_since = now;
        next.highest_report = next.highest_report.max(Some(report.time));
        if report.beat == table.liveness.beat {
            next.proven_elapsed = next.proven_elapsed.max(report.since_beat);
        }
        if renewal.lacks_lease | self.poll.hear(now, renewal) {
            let size = (table.view.members.len() as u32 / MEMBERS_AT_FULL_HASTE).max(1);
            next.hurried_interval = Some(HURRIED_INTERVAL * size.saturating_mul(size));
        }
        if next.gathers_until.is_some() && self.has_gathered_all(now, table) {
            self.next.get_or_insert_default().gathers_until = Some(now);
        }
    }

    pub fn hear_of_freeze(&mut self, now: Time, address: String) {
        self.frozen.insert(address, now);
    }

    pub fn next_timer(&self) -> Option<Time> {
        let next = self.next.as_ref()?;
        let interval = self.timing.interval();
        let interval = next.hurried_interval.map_or(interval, |hurried| hurried.min(interval));
        Some(next.gathers_until.unwrap_or(self.last_at + interval))
    }

    pub fn poll(
        &mut self,
        now: Time,
        table: &Table,
        accused: impl FnOnce() -> BTreeSet<NodeId>,
    ) -> Option<Beat> {
        self.next_timer().filter(|at| *at <= now)?;
        let mut next = self.next.take()?;
        let (time, step) = self.time_and_step(now, table, &next);
        let (number, follows_gap) = (table.liveness.beat + 1, next.gathers_until.is_some());
        (self.last_at, self.deposed) = (now, None);
        self.calm = if follows_gap { Duration::ZERO } else { self.calm.saturating_add(step) };
        if follows_gap {
            self.unbroken_since = Some(number);
        }

        let heard = take(&mut next.heard);
        let mut opinions = self.poll.count(now, &self.settings, table, &heard);
        opinions.accused = accused();
        self.frozen.retain(|_, at| now <= *at + self.timing.freshness());
        opinions.frozen = self.frozen.keys().cloned().collect();
        let missed = table.liveness.lapsed(&table.view).filter(|node| !heard.contains_key(node));
        let excuses_the_reached = missed.count() * 2 > table.view.members.len()
            && !self.settings.has(Flaw::ExpelInMinority);
        let marked = Vec::new();
        let beat =
            Beat { number, time, step, follows_gap, heard, opinions, excuses_the_reached, marked };
        Some(Beat { marked: self.overdue_after(&beat, table), ..beat })
    }

    /// Renewals that have waited for a paused leader come oldest first. So it goes on gathering until
    /// their reports have caught up, unless no member has had a lease whose stop could be misjudged.
    fn has_gathered_all(&self, now: Time, table: &Table) -> bool {
        let Some(next) =
            self.next.as_ref().filter(|it| it.heard.len() + 1 >= table.view.members.len())
        else {
            return false;
        };
        let unlimited = table.liveness.time.saturating_add(now.saturating_sub(self.last_at));
        let are_new = || table.liveness.standings().all(|(_, standing)| standing.renewed.is_none());
        table
            .view
            .members
            .keys()
            .all(|node| next.heard.contains_key(node) || self.deposed == Some(*node))
            && (self.time_and_step(now, table, next).0 >= unlimited || are_new())
    }

    fn time_and_step(&self, now: Time, table: &Table, next: &Next) -> (Duration, Duration) {
        let before = table.liveness.time;
        let Some(report) = next.highest_report else { return (before, Duration::ZERO) };
        let mut elapsed = now.saturating_sub(self.last_at);
        let mut time = before.saturating_add(elapsed);
        if self.unbroken_since.is_none() {
            // Only the members know how long there was no leader.
            (elapsed, time) = (elapsed.max(next.proven_elapsed), time.max(report));
        }
        if !self.settings.has(Flaw::LeaderClock) {
            time = time.min(report.saturating_add(self.timing.lead())).max(before);
        }
        let step = elapsed.min(time - before);
        let is_limited = !self.settings.has(Flaw::CountOwnPause);
        (time, if is_limited { step.min(self.timing.longest_step()) } else { step })
    }

    fn overdue_after(&self, beat: &Beat, table: &Table) -> Vec<NodeId> {
        let has_no_calm = [Flaw::NoCalm, Flaw::CountOwnPause].iter().any(|f| self.settings.has(*f));
        if self.calm < self.timing.calm() && !has_no_calm {
            return Vec::new();
        }
        let is_early = self.settings.has(Flaw::ExpelUnderLease);
        let limit = if is_early { self.timing.mark() / 2 } else { self.timing.mark() };
        let mut after = table.liveness.clone();
        after.apply(beat, &table.view);
        let overdue = after.standings().filter(|(_, standing)| standing.silence >= limit);
        overdue.map(|(node, _)| node).filter(|node| !table.view.has_expelled(*node)).collect()
    }
}
