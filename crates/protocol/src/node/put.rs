//! Saving a value, and going round a backup that is slow or full.
//!
//! A put makes one attempt in one of this node's groups. If that stalls it makes another, under a
//! new id in a group with another backup. The first to be saved wins, and the rest are freed like
//! any value that nobody holds.
//!
//! A short put is allowed the time that a slow link would need. That would be too long for a long
//! put, so its backup keeps saying that it is pulling, and the put goes round one that stops.

use std::time::Duration;

use super::{Call, CallKey, Node, Timer};
use crate::{
    CallId, Change, Event, GroupId, Handle, Health, Holder, Message, Misuse, NodeId, Outcome,
    Reason, Time, ValueId, WorkerId,
    holds::Grip,
    placement::{GROUPS_PER_NODE, MOST_GROUPS_PER_NODE, Placement},
};

/// A short put allows for a link this slow before it suspects the backup.
const SLOWEST_BYTES_PER_S: f64 = 25e6;

/// From this size, the backup's driver must call [`Node::note_pull`] while it pulls.
pub const LONG_PUT_BYTES: u64 = 8 << 20;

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

#[derive(Clone, Debug, Hash)]
pub(super) struct Put {
    size: u64,
    attempts: Vec<ValueId>,
    hedge_at: Option<Time>,
    /// Only for a long put: when its latest attempt began.
    long_since: Option<Time>,
    backup_was_full: bool,
}

impl Put {
    fn is_out_of_groups(&self) -> bool {
        self.hedge_at.is_none()
    }

    pub fn why_waiting(&self) -> Reason {
        if self.backup_was_full { Reason::BackupFull } else { Reason::Abandoned }
    }
}

/// How a peer has been doing as a backup.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct BackupRecord {
    last_kept_at: Time,
    last_pulling_at: Time,
    /// The other way round: when this node may next tell the peer that it is pulling.
    next_report: Time,
    avoid_until: Time,
    /// How many bytes this node has asked it to keep, so that puts spread evenly.
    bytes_sent: u64,
}

impl Node {
    /// Saves bytes that the driver has. Ends with a new handle.
    pub fn put(&mut self, worker: WorkerId, call: CallId, size: u64) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[])?;
        self.start_put(key, size);
        Ok(())
    }

    /// Saves a carried value again, under a new id. Ends with a new, listed handle.
    pub fn resave(&mut self, worker: WorkerId, call: CallId, handle: Handle) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[handle])?;
        self.has_copy(handle.value).then_some(()).ok_or(Misuse)?;
        self.start_put(key, handle.size);
        Ok(())
    }

    /// Makes bytes that the driver has into a value that is carried from birth, and never listed.
    pub fn wrap(&mut self, worker: WorkerId, call: CallId, size: u64) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[])?;
        let value = self.new_value(key, self.cx.view().members[&self.cx.me()].unlisted_group);
        let handle = Handle { value, size, carried: true };
        self.adopt_copy(handle, false);
        self.acquire(handle, Holder::Worker(worker.index), Grip::Handle);
        self.finish(key, Ok(Outcome::Handle(handle)));
        Ok(())
    }

    /// The driver can't reach this peer, so puts should go round it without waiting.
    pub fn suspect(&mut self, peer: NodeId) {
        self.avoid(peer);
        for key in self.puts_where(|put| self.latest_backups(put).contains(&peer)) {
            self.attempt(key);
        }
        self.settle();
    }

    /// The driver is pulling a long put's value, and that began or last heard from the owner
    /// `quiet_for` ago. Call it several times in each `hedge_after`.
    pub fn note_pull(&mut self, value: ValueId, quiet_for: Duration) {
        if quiet_for < LONGEST_QUIET_PULL
            && let Some(owner) = self.cx.view().owner_of(value)
            && let Some(peer) = self.peers.get_mut(&owner)
            && peer.as_backup.next_report <= self.cx.now()
        {
            peer.as_backup.next_report = self.cx.now() + self.cx.settings().hedge_after;
            self.cx.tell(owner, Message::Pulling);
            self.settle();
        }
    }

    /// It counts for all that the backup has been asked to keep, since the rest may be waiting their turn.
    pub(super) fn on_pulling(&mut self, backup: NodeId) {
        self.peers.entry(backup).and_modify(|peer| peer.as_backup.last_pulling_at = self.cx.now());
    }

    pub(super) fn note_backup_progress(&mut self, backup: NodeId) {
        self.peers.entry(backup).and_modify(|peer| peer.as_backup.last_kept_at = self.cx.now());
    }

    pub(super) fn on_no_room(&mut self, from: NodeId, value: ValueId) {
        self.avoid(from);
        let Some(key) = self.attempts.get(&value).copied() else { return };
        if let Some(Call::Put(put)) = self.calls.get_mut(&key) {
            put.backup_was_full = true;
            if put.attempts.last() == Some(&value) {
                self.attempt(key);
            }
        }
    }

    pub(super) fn hedge_if_stuck(&mut self, key: CallKey) {
        let Some(Call::Put(put)) = self.calls.get(&key) else { return };
        let next_look = match put.long_since {
            Some(since) => self.next_look_at_long_put(put, since),
            None => self.next_look_at_short_put(put),
        };
        if next_look > self.cx.now() {
            return self.set_hedge(key, Some(next_look));
        }
        for backup in self.latest_backups(put) {
            self.avoid(backup);
        }
        self.attempt(key);
    }

    /// A backup that is working through a queue is not stuck, and a hedge would add to the load.
    fn next_look_at_short_put(&self, put: &Put) -> Time {
        let patience = self.patience(put.size);
        let quiet_since = self.cx.now().saturating_sub(patience);
        let is_working = |backup: &NodeId| {
            self.peers.get(backup).is_some_and(|peer| peer.as_backup.last_kept_at > quiet_since)
        };
        if self.latest_backups(put).iter().all(is_working) {
            self.cx.now() + patience
        } else {
            self.cx.now()
        }
    }

    fn next_look_at_long_put(&self, put: &Put, since: Time) -> Time {
        let patience = self.patience(put.size);
        // This node was paused itself, so it has served nothing and read no report.
        if put.hedge_at.is_some_and(|at| self.cx.now() > at + self.cx.settings().hedge_after) {
            return self.cx.now() + patience;
        }
        let slowest = Duration::from_secs_f64(put.size as f64 / SLOWEST_PULL_BYTES_PER_S);
        let deadline = |backup: &NodeId| {
            let Some(record) = self.peers.get(backup).map(|peer| &peer.as_backup) else {
                return Time::ZERO;
            };
            let kept_at = since.max(record.last_kept_at);
            (kept_at.max(record.last_pulling_at) + patience).min(kept_at + slowest)
        };
        let awaited = put.attempts.last().into_iter().flat_map(|v| self.keeper.awaited_for(*v));
        awaited.map(deadline).min().unwrap_or(self.cx.now() + patience)
    }

    pub(super) fn on_saved(&mut self, value: ValueId) {
        if let Some(&key) = self.attempts.get(&value) {
            self.end_put(key, Ok(value));
        }
    }

    pub(super) fn end_put(&mut self, key: CallKey, saved: Result<ValueId, Reason>) {
        self.set_hedge(key, None);
        let Some(Call::Put(put)) = self.calls.remove(&key) else { return };
        let holder = Holder::Worker(key.0);
        let result = saved.map(|value| {
            let handle = Handle { value, size: put.size, carried: false };
            self.acquire(handle, holder, Grip::Handle);
            Outcome::Handle(handle)
        });
        for value in put.attempts {
            self.attempts.remove(&value);
            self.keeper.end_put(&mut self.cx, value, (saved == Ok(value)).then_some(holder));
        }
        self.finish(key, result);
    }

    /// Forgets the attempts in groups that this node has lost, and tries any new group for the puts
    /// that need one.
    pub(super) fn review_puts(&mut self) {
        let view = self.cx.view().clone();
        let is_own = |value: &ValueId| view.group_of(*value).is_some_and(|group| group.is_open);
        self.attempts.retain(|value, _| is_own(value));
        for key in self.puts_where(|_| true) {
            let Some(Call::Put(put)) = self.calls.get_mut(&key) else { continue };
            let has_lost_latest = !put.attempts.last().is_some_and(is_own);
            put.attempts.retain(is_own);
            if has_lost_latest
                || put.is_out_of_groups()
                || view.members.len() < view.copies_to_save()
            {
                self.attempt(key);
            }
        }
    }

    /// More groups, if this node has too few or a put has tried them all.
    pub(super) fn wanted_groups(&self, health: &Health) -> Vec<Change> {
        let (view, me) = (self.cx.view(), self.cx.me());
        let open = view.open_groups_of(me).count();
        let most = match self.puts_where(Put::is_out_of_groups).is_empty() {
            true => GROUPS_PER_NODE,
            false => (open + 1).clamp(GROUPS_PER_NODE, MOST_GROUPS_PER_NODE),
        };
        if open >= most || health.is_isolated {
            return Vec::new();
        }
        let mut placement = Placement::new(view, &health.unheard);
        std::iter::from_fn(|| placement.group(me, most).map(Change::Open)).collect()
    }

    fn start_put(&mut self, key: CallKey, size: u64) {
        let put = Put {
            size,
            attempts: Vec::new(),
            hedge_at: None,
            long_since: None,
            backup_was_full: false,
        };
        self.calls.insert(key, Call::Put(put));
        self.attempt(key);
        self.settle();
    }

    fn attempt(&mut self, key: CallKey) {
        let Some(Call::Put(put)) = self.calls.get(&key) else { return };
        let view = self.cx.view();
        let (is_alone, is_draining) =
            (view.members.len() < view.copies_to_save(), !view.is_staying(self.cx.me()));
        let Some(group) = self.best_group(put) else {
            return match put.attempts.is_empty() {
                true if is_draining => self.end_put(key, Err(Reason::Draining)),
                _ if is_alone => self.end_put(key, Err(Reason::NoBackup)),
                is_first => {
                    if is_first {
                        self.cx.want_view();
                    }
                    self.set_hedge(key, None)
                }
            };
        };
        let size = put.size;
        let value = self.new_value(key, group);
        let handle = Handle { value, size, carried: false };
        self.adopt_copy(handle, true);
        self.attempts.insert(value, key);
        self.keeper.begin_put(&mut self.cx, handle);
        for backup in self.backups_of(group) {
            self.peers.entry(backup).and_modify(|peer| {
                peer.as_backup.bytes_sent = peer.as_backup.bytes_sent.saturating_add(size.max(1));
            });
        }
        if let Some(Call::Put(put)) = self.calls.get_mut(&key) {
            put.attempts.push(value);
            put.long_since = (size >= LONG_PUT_BYTES).then_some(self.cx.now());
        }
        self.set_hedge(key, Some(self.cx.now() + self.patience(size)));
    }

    fn best_group(&self, put: &Put) -> Option<GroupId> {
        let (view, me) = (self.cx.view(), self.cx.me());
        let untried = |id: &&GroupId| put.attempts.iter().all(|value| value.group() != **id);
        (self.open_groups.iter().filter(untried).map(|id| (*id, &view.groups[id])))
            .filter(|(_, group)| {
                view.is_staying(me)
                    && group.keepers.len() >= view.copies_to_save()
                    && group.keepers.iter().all(|keeper| view.members.contains_key(keeper))
            })
            .min_by_key(|(_, group)| {
                let records = group.followers().map(|backup| &self.peers[&backup].as_backup);
                let avoided = group.followers().any(|backup| self.is_avoided(backup));
                // A group with a newcomer is being repaired, and should be left to finish.
                let bytes_sent = records.map(|record| record.bytes_sent).max();
                (avoided, group.newcomer.is_some(), !view.spans_racks(&group.keepers), bytes_sent)
            })
            .map(|(id, _)| id)
    }

    fn backups_of(&self, group: GroupId) -> Vec<NodeId> {
        self.cx.view().groups[&group].followers().collect()
    }

    fn new_value(&mut self, (index, call): CallKey, group: GroupId) -> ValueId {
        self.next_serial += 1;
        let value = ValueId::new(group, self.next_serial);
        self.cx.emit(Event::Adopt { worker: self.cx.worker(index), call, value });
        value
    }

    fn puts_where(&self, test: impl Fn(&Put) -> bool) -> Vec<CallKey> {
        let calls = self.calls.iter();
        calls
            .filter(|(_, call)| matches!(call, Call::Put(put) if test(put)))
            .map(|c| *c.0)
            .collect()
    }

    fn latest_backups(&self, put: &Put) -> Vec<NodeId> {
        put.attempts.last().map(|value| self.backups_of(value.group())).unwrap_or_default()
    }

    pub(super) fn is_avoided(&self, peer: NodeId) -> bool {
        self.peers[&peer].as_backup.avoid_until > self.cx.now()
    }

    fn avoid(&mut self, peer: NodeId) {
        self.peers
            .entry(peer)
            .and_modify(|peer| peer.as_backup.avoid_until = self.cx.now() + AVOID_FOR);
    }

    fn patience(&self, size: u64) -> Duration {
        if size >= LONG_PUT_BYTES {
            return self.cx.settings().hedge_after * (1 + MOST_MISSED_REPORTS);
        }
        self.cx.settings().hedge_after + Duration::from_secs_f64(size as f64 / SLOWEST_BYTES_PER_S)
    }

    fn set_hedge(&mut self, key: CallKey, at: Option<Time>) {
        let Some(Call::Put(put)) = self.calls.get(&key) else { return };
        if let Some(old) = put.hedge_at {
            self.timers.remove(&(old, Timer::Hedge(key)));
        }
        self.timers.extend(at.map(|at| (at, Timer::Hedge(key))));
        if let Some(Call::Put(put)) = self.calls.get_mut(&key) {
            put.hedge_at = at;
        }
    }
}
