//! How each peer has been doing as a backup, and so how long a put should wait for it.
//!
//! A short put is allowed the time that a slow link would need. That would be too long for a long
//! put, so its backup keeps saying that it is pulling, and the put goes round one that stops.

use std::{collections::BTreeMap, time::Duration};

use crate::{Message, NodeId, Time, context::Context};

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

/// A long put goes round a backup that is slower than this, even though it is pulling.
const SLOWEST_PULL_BYTES_PER_S: f64 = 5e6;

/// How long puts avoid a backup that has let one down.
const AVOID_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Backups(BTreeMap<NodeId, Record>);

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Record {
    last_kept_at: Time,
    last_pulling_at: Time,
    /// The other way round: when this node may next tell the peer that it is pulling.
    next_report: Time,
    avoid_until: Time,
    /// How many bytes this node has asked it to keep, so that puts spread evenly.
    bytes_sent: u64,
}

impl Backups {
    pub fn install(&mut self, cx: &Context) {
        self.0.retain(|node, _| cx.is_member(*node));
        cx.view().members.keys().for_each(|member| _ = self.0.entry(*member).or_default());
    }

    pub fn note_sent(&mut self, backup: NodeId, size: u64) {
        self.update(backup, |record| {
            record.bytes_sent = record.bytes_sent.saturating_add(size.max(1))
        });
    }

    pub fn note_kept(&mut self, backup: NodeId, now: Time) {
        self.update(backup, |record| record.last_kept_at = now);
    }

    /// It counts for all that the backup has been asked to keep, since the rest may be waiting their turn.
    pub fn note_pulling(&mut self, backup: NodeId, now: Time) {
        self.update(backup, |record| record.last_pulling_at = now);
    }

    pub fn avoid(&mut self, backup: NodeId, now: Time) {
        self.update(backup, |record| record.avoid_until = now + AVOID_FOR);
    }

    /// As a backup: tells the owner that a long pull is going well, unless it has just been told.
    pub fn report_pull(&mut self, cx: &mut Context, owner: NodeId, quiet_for: Duration) {
        if quiet_for < LONGEST_QUIET_PULL && self.get(owner).next_report <= cx.now() {
            self.update(owner, |record| record.next_report = cx.now() + cx.settings().hedge_after);
            cx.tell(owner, Message::Pulling);
        }
    }

    pub fn is_avoided(&self, backup: NodeId, now: Time) -> bool {
        self.get(backup).avoid_until > now
    }

    pub fn bytes_sent(&self, backup: NodeId) -> u64 {
        self.get(backup).bytes_sent
    }

    /// Whether it has saved anything lately. One that is working through a queue is not stuck.
    pub fn is_working(&self, cx: &Context, backup: NodeId, size: u64) -> bool {
        self.get(backup).last_kept_at > cx.now().saturating_sub(patience(cx, size))
    }

    /// When a long put that asked this backup at `since` should go round it.
    pub fn deadline(&self, cx: &Context, backup: NodeId, size: u64, since: Time) -> Time {
        let Some(record) = self.0.get(&backup) else { return Time::ZERO };
        let slowest = Duration::from_secs_f64(size as f64 / SLOWEST_PULL_BYTES_PER_S);
        let kept_at = since.max(record.last_kept_at);
        (kept_at.max(record.last_pulling_at) + patience(cx, size)).min(kept_at + slowest)
    }

    fn get(&self, backup: NodeId) -> Record {
        self.0.get(&backup).copied().unwrap_or_default()
    }

    fn update(&mut self, backup: NodeId, update: impl FnOnce(&mut Record)) {
        self.0.entry(backup).and_modify(update);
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
