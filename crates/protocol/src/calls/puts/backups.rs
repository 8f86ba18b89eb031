//! How each peer has been doing as a backup, and so how long a put should wait for it.
//!
//! A short put is allowed the time that a slow link would need. That would be too long for a long
//! put, so its backup keeps saying that it is pulling, and the put goes round one that stops. The backup
//! of a short put says so too if the link is slower still, since another attempt would only add to its load.

use std::{collections::BTreeMap, time::Duration};

use crate::{Message, NodeId, Time, ValueId, context::Context};

/// From this size, the backup's driver must call [`crate::Node::note_pull`] while it pulls.
pub const LONG_PUT_BYTES: u64 = 8 << 20;

/// A short put allows for a link this slow before it suspects the backup.
const SLOWEST_BYTES_PER_S: f64 = 25e6;

/// A backup says that it is pulling once in each `hedge_after`, and may miss this many. That
/// outlasts TCP's 200 ms for sending one again.
const MOST_MISSED_REPORTS: u32 = 3;

/// It stops saying so once its pull has had no byte for this long. Opening a connection through a
/// full queue takes several slow round trips, so this is far longer.
const LONGEST_QUIET_PULL: Duration = Duration::from_secs(2);

/// A long put goes round a backup that is slower than this, even though it is pulling, unless the driver
/// has compared it with others. All links may be as slow.
const SLOWEST_PULL_BYTES_PER_S: f64 = 5e6;

/// The longest that a save has lately taken halves in this time, and counts for no more than the second.
const SLOWNESS_HALVES_IN: Duration = Duration::from_secs(4);
const MOST_SLOWNESS: Duration = Duration::from_secs(1);

/// How long puts avoid a backup that has let one down.
const AVOID_FOR: Duration = Duration::from_secs(3);

/// A backup that has been left out for a while gets no more than this in a row when it is back.
const MOST_BYTES_TO_CATCH_UP: u64 = 4 << 20;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Backups {
    records: BTreeMap<NodeId, Record>,
    /// The size of each long value that has not been freed, and who was asked to keep it.
    long_values: BTreeMap<ValueId, (u64, Vec<NodeId>)>,
    /// Of any one backup.
    most_short_bytes: u64,
    /// The longest that the winning attempt of a short put has lately taken, and when that was.
    slowest_save: (Duration, Time),
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Record {
    last_kept_at: Time,
    last_pulling_at: Time,
    /// When it last answered a hail, and whether another is on its way.
    answered_at: Option<Time>,
    is_hailed: bool,
    /// The other way round: when this node may next tell the peer that it is pulling.
    next_report: Time,
    avoid_until: Time,
    shun_until: Time,
    has_had_trial: bool,
    /// Of all the short values that this node has ever asked it to keep.
    short_bytes: u64,
    /// Of the long ones that have not been freed.
    long_bytes: u64,
}

impl Backups {
    pub fn install(&mut self, cx: &Context) {
        self.records.retain(|node, _| cx.is_member(*node));
    }

    pub fn note_sent(&mut self, value: ValueId, size: u64, to: impl Iterator<Item = NodeId>) {
        if size < LONG_PUT_BYTES {
            let least = self.most_short_bytes.saturating_sub(MOST_BYTES_TO_CATCH_UP);
            for backup in to {
                self.update(backup, |r| r.short_bytes = r.short_bytes.max(least) + size.max(1));
                self.most_short_bytes = self.most_short_bytes.max(self.get(backup).short_bytes);
            }
            return;
        }
        let to: Vec<_> = to.collect();
        for &backup in &to {
            self.update(backup, |r| r.long_bytes = r.long_bytes.saturating_add(size));
        }
        self.long_values.insert(value, (size, to));
    }

    pub fn note_freed(&mut self, value: ValueId) {
        let Some((size, backups)) = self.long_values.remove(&value) else { return };
        for backup in backups {
            self.update(backup, |r| r.long_bytes = r.long_bytes.saturating_sub(size));
        }
    }

    pub fn len(&self) -> usize {
        self.long_values.len()
    }

    pub fn note_kept(&mut self, backup: NodeId, now: Time) {
        self.update(backup, |record| record.last_kept_at = now);
    }

    /// It counts for all that the backup has been asked to keep, since the rest may be waiting their turn.
    pub fn note_pulling(&mut self, backup: NodeId, now: Time) {
        self.update(backup, |record| record.last_pulling_at = now);
    }

    /// When any backup last said that it was pulling.
    pub fn last_pull(&self) -> Option<Time> {
        self.records.values().map(|record| record.last_pulling_at).max()
    }

    /// A quick one says nothing, since quick and slow come mixed.
    pub fn note_saved(&mut self, cx: &Context, took: Duration) {
        if took > self.slowness(cx.now()).max(cx.settings().hedge_after / 2) {
            self.slowest_save = (took.min(MOST_SLOWNESS), cx.now());
        }
    }

    /// How long a backup that works may now take.
    pub fn slowness(&self, now: Time) -> Duration {
        let (took, at) = self.slowest_save;
        took / (1 << (now.saturating_sub(at).as_secs() / SLOWNESS_HALVES_IN.as_secs()).min(31))
    }

    pub fn hail(&mut self, cx: &mut Context, backup: NodeId) {
        if !self.get(backup).is_hailed {
            self.update(backup, |record| record.is_hailed = true);
            cx.tell(backup, Message::Hail);
        }
    }

    pub fn note_hailed(&mut self, backup: NodeId, now: Time) {
        self.update(backup, |record| (record.answered_at, record.is_hailed) = (Some(now), false));
    }

    pub fn has_answered_since(&self, backup: NodeId, since: Time) -> bool {
        self.get(backup).answered_at >= Some(since)
    }

    pub fn avoid(&mut self, backup: NodeId, now: Time) {
        self.update(backup, |record| record.avoid_until = now + AVOID_FOR);
    }

    pub fn shun(&mut self, backup: NodeId, until: Time) {
        self.update(backup, |record| record.shun_until = until);
    }

    pub fn note_trial(&mut self, backup: NodeId) {
        self.update(backup, |record| record.has_had_trial = true);
    }

    /// The longer, the more often it has stalled.
    pub fn shunned_for(&self, backup: NodeId, now: Time) -> Duration {
        self.get(backup).shun_until.saturating_sub(now)
    }

    /// As a backup: tells the owner that a pull is going well, unless it has just been told.
    pub fn report_pull(&mut self, cx: &mut Context, owner: NodeId, quiet_for: Duration) {
        if quiet_for < LONGEST_QUIET_PULL && self.get(owner).next_report <= cx.now() {
            self.update(owner, |record| record.next_report = cx.now() + cx.settings().hedge_after);
            cx.tell(owner, Message::Pulling);
        }
    }

    pub fn is_avoided(&self, backup: NodeId, now: Time) -> bool {
        self.get(backup).avoid_until > now
    }

    /// A value of this size goes where this is least. Short values take turns. A long one goes where
    /// the fewest are kept, which is as even, and is where the last was freed and left warm pages.
    pub fn burden(&self, backup: NodeId, size: u64) -> u64 {
        let record = self.get(backup);
        if size < LONG_PUT_BYTES { record.short_bytes } else { record.long_bytes }
    }

    /// Whether it has saved or pulled anything lately. One that is working through a queue is not stuck.
    pub fn is_working(&self, cx: &Context, backup: NodeId, size: u64) -> bool {
        let Record { last_kept_at, last_pulling_at, .. } = self.get(backup);
        last_kept_at.max(last_pulling_at) > cx.now().saturating_sub(patience(cx, size))
    }

    /// When a long put that asked this backup at `since` should go round it. It shares this host's link with
    /// the other puts, so it has the time for all the `unsaved_bytes`.
    pub fn deadline(&self, cx: &Context, backup: NodeId, unsaved_bytes: u64, since: Time) -> Time {
        let Some(record) = cx.is_member(backup).then(|| self.get(backup)) else {
            return Time::ZERO;
        };
        let slowest = Duration::from_secs_f64(unsaved_bytes as f64 / SLOWEST_PULL_BYTES_PER_S);
        let kept_at = since.max(record.last_kept_at);
        let stopped = kept_at.max(record.last_pulling_at) + patience(cx, LONG_PUT_BYTES);
        if record.has_had_trial { stopped } else { stopped.min(kept_at + slowest) }
    }

    fn get(&self, backup: NodeId) -> Record {
        self.records.get(&backup).copied().unwrap_or_default()
    }

    fn update(&mut self, backup: NodeId, update: impl FnOnce(&mut Record)) {
        update(self.records.entry(backup).or_default());
    }
}

/// How long a put of this size waits for any sign of progress.
pub(super) fn patience(cx: &Context, size: u64) -> Duration {
    let hedge_after = cx.settings().hedge_after;
    if size >= LONG_PUT_BYTES {
        return hedge_after * (1 + MOST_MISSED_REPORTS);
    }
    hedge_after + Duration::from_secs_f64(size as f64 / SLOWEST_BYTES_PER_S)
}
