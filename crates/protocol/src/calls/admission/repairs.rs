//! The order in which values that are short of a copy are pulled.
//!
//! Repairs go a few at a time, so that they leave the network to the real work. Those that have the
//! same sources share a queue, so a silent host holds up only the repairs that need it. In a queue
//! they go group by group, since only a whole one is of use, and a group that stalls goes to the back.
//! So does a value within its group, since its source may be unable to read it, and able to read the rest.
//! The groups that calls wait for go first. Those that share a link with one, here or on another host, rest for most
//! of the time. They never stop, since the awaited one may be slow for a reason of its own.
//!
//! One that finds no room is tried again in every turn, so that it never has to be lucky. Groups that
//! share out too little room would all leave together, for the same next host. So one is left to finish.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    time::Duration,
};

use rustc_hash::FxHashMap;

use crate::{GroupId, Node, NodeId, Time, ValueId};

const RUNNING_PER_QUEUE: usize = 2;

/// Small values cost round trips and not bandwidth, and ticket calls wait for them. So more go at
/// once while few bytes are under way, but never so many as to take all of a peer's connections.
const SMALL_RUNNING_PER_QUEUE: usize = 6;
const FEW_BYTES: u64 = 4 << 20;

/// Until a source has failed to deliver them, short values go in bundles of up to this much, each of
/// which takes one connection and one round trip.
const BUNDLED_BYTES: u64 = 16 << 20;
const MOST_BUNDLED: usize = 256;

/// A search for spares looks at every copy, and a store can stay full for hours.
const MAKE_ROOM_EVERY: Duration = Duration::from_millis(500);

/// How long a group waits for the room of those that have been sent elsewhere.
const RIVALS_LEAVE_WITHIN: Duration = Duration::from_secs(2);

/// How long a pull may be quiet while another group waits. It doubles each time that the group gives
/// way, so that groups on a slow disk don't keep stopping each other. A group that has hung for hours
/// has no more than the one that waits.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);

/// A call says every second that it still waits.
const AWAITED_FOR: Duration = Duration::from_secs(3);

/// Groups that give way stop their pulls, and rest for this long. After that they rest for this many times as long
/// as their last pulls took.
const FIRST_REST: Duration = Duration::from_secs(10);
const REST_FOR_EACH_TURN: u32 = 7;

#[derive(Default)]
pub struct Repairs {
    /// The groups that calls wait for, and until when.
    awaited: BTreeMap<GroupId, Time>,
    /// The same, of any newcomer, if their bytes are moving.
    ahead: BTreeMap<GroupId, Time>,
    /// The groups here that give way to those.
    behind: BTreeSet<GroupId>,
    /// Those whose pulls have been stopped for that. It throws bytes away, so it happens once.
    stopped: BTreeSet<GroupId>,
    rest_until: Time,
    /// Those that it has been too full for. Full hosts take turns for ever, so their copying is no progress.
    refused: BTreeSet<GroupId>,
    /// Those whose refusal was forgotten when they were allowed to overdraw. That happens once.
    forgiven: BTreeSet<GroupId>,
    queues: FxHashMap<Vec<NodeId>, Queue>,
    bytes_without_room: u64,
    /// How long each that has given way to the rest of its group may next be quiet.
    patience: FxHashMap<ValueId, Duration>,
    /// Since when some repair has found no room at every try.
    refused_since: Option<Time>,
    /// Whether one has started since room was last made, which shows that it is worth making more.
    has_advanced: bool,
    next_making_of_room: Time,
    /// The group that is to have the room of the others, since that refusal.
    favoured: Option<GroupId>,
}

/// Whether a repair has started.
pub enum Start {
    Yes,
    NoRoom,
    /// It has ended or changed its sources since it was queued.
    NotDue,
}

#[derive(Default)]
struct Queue {
    backlogs: Vec<Backlog>,
    /// Each with its size.
    running: Vec<(u64, ValueId)>,
    /// A bundle has failed, so each value goes by itself.
    is_wary: bool,
    /// Since when it has been pulling for groups that give way.
    behind_since: Option<Time>,
}

/// Those of one group that wait, each with its size.
struct Backlog {
    group: GroupId,
    due: VecDeque<(u64, ValueId)>,
    without_room: BTreeSet<(u64, ValueId)>,
    patience: Duration,
    /// The room that it has been given so far.
    taken_bytes: u64,
}

impl Backlog {
    fn is_empty(&self) -> bool {
        self.due.is_empty() && self.without_room.is_empty()
    }
}

impl Queue {
    fn backlog(&mut self, group: GroupId) -> &mut Backlog {
        let index = self.backlogs.iter().position(|backlog| backlog.group == group);
        let index = index.unwrap_or_else(|| {
            let (due, without_room) = Default::default();
            let patience = FIRST_PATIENCE;
            self.backlogs.push(Backlog { group, due, without_room, patience, taken_bytes: 0 });
            self.backlogs.len() - 1
        });
        &mut self.backlogs[index]
    }

    /// Absent while no other group waits. One that lacks room may not use a turn, so it hurries nobody.
    fn patience_with(&self, backlog: &Backlog) -> Option<Duration> {
        let waiting = self.backlogs.iter().filter(|b| b.group != backlog.group && !b.is_empty());
        let allowed = waiting.map(|b| if b.due.is_empty() { backlog.patience } else { b.patience });
        Some(allowed.min()?.min(backlog.patience))
    }

    fn send_to_the_back(&mut self, group: GroupId, stopped: Vec<(u64, ValueId)>, after: Duration) {
        let backlog = self.backlog(group);
        backlog.due.extend(stopped);
        backlog.patience = backlog.patience.max(after * 2);
        self.backlogs.sort_by_key(|backlog| (backlog.group == group, backlog.patience));
    }

    fn is_running(&self, group: GroupId) -> bool {
        self.running.iter().any(|(_, value)| value.group() == group)
    }

    /// Returns whether there is still anything in it.
    fn tidy(&mut self) -> bool {
        let is_running = |group| self.running.iter().any(|(_, value)| value.group() == group);
        self.backlogs.retain(|backlog| !backlog.is_empty() || is_running(backlog.group));
        !self.backlogs.is_empty()
    }
}

fn has_a_turn(running: &[(u64, ValueId)]) -> bool {
    let is_light = running.iter().map(|(size, _)| size).sum::<u64>() < FEW_BYTES;
    running.len() < if is_light { SMALL_RUNNING_PER_QUEUE } else { RUNNING_PER_QUEUE }
}

fn can_bundle_more(running: &[(u64, ValueId)]) -> bool {
    let sizes = running.iter().map(|(size, _)| *size);
    running.len() < MOST_BUNDLED
        && sizes.clone().sum::<u64>() < BUNDLED_BYTES
        && sizes.filter(|size| *size >= FEW_BYTES).count() < RUNNING_PER_QUEUE
}

impl Repairs {
    /// For one that its bundle has not delivered. Enqueue it again.
    pub fn give_back(&mut self, value: ValueId, size: u64, sources: &[NodeId]) {
        self.forget(value, size, sources);
        self.queues.entry(sources.to_vec()).or_default().is_wary = true;
    }

    pub fn enqueue(&mut self, value: ValueId, size: u64, sources: &[NodeId]) {
        let queue = self.queues.entry(sources.to_vec()).or_default();
        queue.backlog(value.group()).due.push_back((size, value));
    }

    /// For one that was running already when its sources changed.
    pub fn started(&mut self, value: ValueId, size: u64, sources: &[NodeId]) {
        let queue = self.queues.entry(sources.to_vec()).or_default();
        queue.backlog(value.group());
        queue.running.push((size, value));
    }

    /// Returns whether it was running.
    pub fn forget(&mut self, value: ValueId, size: u64, sources: &[NodeId]) -> bool {
        self.patience.remove(&value);
        let Some(queue) = self.queues.get_mut(sources) else { return false };
        let mut backlogs = queue.backlogs.iter_mut();
        if backlogs.any(|backlog| backlog.without_room.remove(&(size, value))) {
            self.bytes_without_room -= size;
        }
        queue.running.extract_if(.., |(_, running)| *running == value).count() > 0
    }

    /// The smallest go first, which makes the waits shortest. One that has stalled keeps its place at the back.
    pub fn prefer(&mut self, groups: &[GroupId], now: Time) {
        self.awaited.extend(groups.iter().map(|group| (*group, now + AWAITED_FOR)));
        for queue in self.queues.values_mut() {
            queue.backlogs.sort_by_cached_key(|backlog| {
                let bytes = || backlog.due.iter().map(|(size, _)| size).sum();
                let is_awaited = self.awaited.contains_key(&backlog.group);
                (backlog.patience, if is_awaited { bytes() } else { u64::MAX })
            });
        }
    }

    pub fn let_pass(&mut self, groups: &[GroupId], now: Time) {
        self.ahead.extend(groups.iter().map(|group| (*group, now + AWAITED_FOR)));
    }

    pub fn review_wishes(&mut self, node: &Node, now: Time) {
        self.awaited.retain(|_, until| now < *until);
        self.ahead.retain(|_, until| now < *until);
        self.behind.clear();
        if self.ahead.is_empty() {
            self.rest_until = Time::ZERO;
        } else {
            let groups = self.queues.values().flat_map(|queue| &queue.backlogs).map(|it| it.group);
            self.behind.extend(groups.filter(|id| {
                !(self.awaited.contains_key(id) || self.ahead.contains_key(id))
                    && node.is_rival(*id, self.ahead.keys().copied())
            }));
        }
        let is_short = |id| node.view().groups.get(&id).is_some_and(|it| it.newcomer.is_some());
        self.forgiven.retain(|id| is_short(*id));
        self.stopped.retain(|id| is_short(*id));
        self.refused.retain(|&id| {
            is_short(id) && !(node.overdraft_for(id).is_some() && self.forgiven.insert(id))
        });
    }

    pub fn is_worth_awaiting(&self, group: GroupId) -> bool {
        self.awaited.contains_key(&group) && !self.refused.contains(&group)
    }

    /// Offers `start` each one whose turn it is, with the sources that it was queued for, and whether
    /// it is to go in one bundle with the others that have those.
    pub fn start_due(
        &mut self,
        now: Time,
        mut start: impl FnMut(ValueId, &[NodeId], bool) -> Start,
    ) {
        self.queues.retain(|_, queue| queue.tidy());
        let mut is_refused = false;
        let is_rest_over = self.rest_until <= now;
        for (sources, Queue { backlogs, running, is_wary, behind_since }) in &mut self.queues {
            let is_busy = |running: &[(u64, ValueId)]| {
                !self.behind.is_empty()
                    && running.iter().any(|it| self.behind.contains(&it.1.group()))
            };
            let may_pull_behind = is_rest_over && behind_since.is_none();
            let is_bundling = !*is_wary && has_a_turn(running);
            for Backlog { group, due, without_room, taken_bytes, .. } in backlogs {
                if !may_pull_behind && self.behind.contains(group) {
                    continue;
                }
                // If the smallest does not fit, none does.
                let mut may_fit = true;
                while has_a_turn(running) || is_bundling && can_bundle_more(running) {
                    let again = if may_fit { without_room.pop_first() } else { None };
                    self.bytes_without_room -= again.map_or(0, |(size, _)| size);
                    let Some((size, value)) = again.or_else(|| due.pop_front()) else { break };
                    match start(value, sources, is_bundling) {
                        Start::Yes => {
                            running.push((size, value));
                            *taken_bytes += size;
                            self.has_advanced = true;
                        }
                        Start::NoRoom => {
                            (may_fit, is_refused) = (false, true);
                            if without_room.insert((size, value)) {
                                self.bytes_without_room += size;
                            }
                        }
                        Start::NotDue => {}
                    }
                }
            }
            if is_busy(running) {
                behind_since.get_or_insert(now);
            } else if let Some(since) = behind_since.take() {
                let rest = now.saturating_sub(since) * REST_FOR_EACH_TURN;
                self.rest_until = self.rest_until.max(now + rest);
            }
        }
        if !is_refused {
            (self.refused_since, self.favoured) = (None, None);
        } else if self.refused_since.is_none() {
            (self.refused_since, self.has_advanced) = (Some(now), true);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn are_running(&self) -> bool {
        self.queues.values().any(|queue| !queue.running.is_empty())
    }

    pub fn lack_room(&self) -> bool {
        self.refused_since.is_some()
    }

    /// Each with its size.
    pub fn without_room(&self) -> impl Iterator<Item = (u64, ValueId)> {
        self.short_of_room().flat_map(|backlog| &backlog.without_room).copied()
    }

    /// The largest of each group that lacks room, if it is larger than this.
    pub fn larger_than(&mut self, bytes: u64) -> Vec<ValueId> {
        let largest = self.short_of_room().filter_map(|backlog| backlog.without_room.last());
        self.refuse(largest.filter(|(size, _)| *size > bytes).map(|(_, value)| *value).collect())
    }

    /// The size of all that lack room, if it is time to make some.
    pub fn take_room_wanted(&mut self, now: Time) -> Option<u64> {
        let is_due =
            self.lack_room() && (take(&mut self.has_advanced) || self.next_making_of_room <= now);
        is_due.then(|| {
            self.next_making_of_room = now + MAKE_ROOM_EVERY;
            self.bytes_without_room
        })
    }

    /// One of each group that has no room although there has been time to make it.
    pub fn stuck(&mut self, now: Time) -> Vec<ValueId> {
        let stuck_for = self.refused_since.and_then(|at| now.checked_sub(at + MAKE_ROOM_EVERY));
        let Some(stuck_for) = stuck_for else { return Vec::new() };
        self.favoured = match stuck_for < RIVALS_LEAVE_WITHIN {
            true => self.favoured.or_else(|| self.nearest_to_fitting()),
            false => None,
        };
        let others = self.short_of_room().filter(|backlog| Some(backlog.group) != self.favoured);
        let stuck = others.filter_map(|backlog| backlog.without_room.last());
        self.refuse(stuck.map(|(_, value)| *value).collect())
    }

    fn refuse(&mut self, values: Vec<ValueId>) -> Vec<ValueId> {
        self.refused.extend(values.iter().map(|value| value.group()));
        values
    }

    /// Of the groups that might fit if the others left, the one that lacks least.
    fn nearest_to_fitting(&self) -> Option<GroupId> {
        let taken: u64 = self.short_of_room().map(|backlog| backlog.taken_bytes).sum();
        let shortfalls = self.short_of_room().filter_map(|backlog| {
            // What is free now is less than its smallest.
            let lacking: u64 = backlog.without_room.iter().skip(1).map(|(size, _)| size).sum();
            (lacking < taken - backlog.taken_bytes).then_some((lacking, backlog.group))
        });
        shortfalls.min().map(|(_, group)| group)
    }

    fn short_of_room(&self) -> impl Iterator<Item = &Backlog> {
        let backlogs = self.queues.values().flat_map(|queue| &queue.backlogs);
        backlogs.filter(|backlog| !backlog.without_room.is_empty())
    }

    /// Takes their turns from the pulls of groups that have begun to give way. The caller must stop them.
    pub fn take_overtaken(&mut self, now: Time) -> Vec<ValueId> {
        let (new, mut overtaken) = (&self.behind - &self.stopped, Vec::new());
        for queue in self.queues.values_mut() {
            let running = queue.running.extract_if(.., |(_, value)| new.contains(&value.group()));
            for (size, value) in Vec::from_iter(running) {
                queue.backlog(value.group()).due.push_front((size, value));
                (queue.behind_since, self.rest_until) = (None, now + FIRST_REST);
                overtaken.push(value);
            }
        }
        self.stopped.extend(new);
        overtaken
    }

    /// Takes their turns from the pulls that keep others waiting. The caller must stop them.
    pub fn take_stalled(&mut self, quiet_for: impl Fn(ValueId) -> Duration) -> Vec<ValueId> {
        let mut stalled = Vec::new();
        for queue in self.queues.values_mut().filter(|queue| !has_a_turn(&queue.running)) {
            let running = queue.backlogs.iter().filter(|backlog| queue.is_running(backlog.group));
            let awaited = running.filter_map(|b| Some((b.group, queue.patience_with(b)?)));
            for (group, patience) in awaited.collect::<Vec<_>>() {
                let is_stalled = |(_, value): &mut (u64, ValueId)| {
                    value.group() == group && quiet_for(*value) >= patience
                };
                let stopped: Vec<_> = queue.running.extract_if(.., is_stalled).collect();
                if !stopped.is_empty() {
                    stalled.extend(stopped.iter().map(|(_, value)| *value));
                    queue.send_to_the_back(group, stopped, patience);
                }
            }
            for backlog in queue.backlogs.iter_mut().filter(|backlog| !backlog.due.is_empty()) {
                let patience = |value| self.patience.get(&value).copied().unwrap_or(FIRST_PATIENCE);
                let is_stalled = |&mut (_, value): &mut (u64, ValueId)| {
                    value.group() == backlog.group && quiet_for(value) >= patience(value)
                };
                for (size, value) in queue.running.extract_if(.., is_stalled).collect::<Vec<_>>() {
                    *self.patience.entry(value).or_insert(FIRST_PATIENCE) *= 2;
                    backlog.due.push_back((size, value));
                    stalled.push(value);
                }
            }
        }
        stalled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enqueue(repairs: &mut Repairs, group: u32) {
        for serial in 0..2 {
            repairs.enqueue(ValueId::new(GroupId(group), serial), FEW_BYTES, &[NodeId(1)]);
        }
    }

    /// Stops those that have been quiet for this long, if they must give way. Gives the groups that start.
    fn turn(repairs: &mut Repairs, quiet_for: Duration) -> BTreeSet<u32> {
        repairs.take_stalled(|_| quiet_for);
        let mut started = BTreeSet::new();
        repairs.start_due(Time::ZERO, |value, _, _| {
            started.insert(value.group().0);
            Start::Yes
        });
        started
    }

    #[test]
    fn a_new_group_soon_has_its_turn_however_long_others_have_hung() {
        let mut repairs = Repairs::default();
        (1..=2).for_each(|group| enqueue(&mut repairs, group));
        for _ in 0..20 {
            assert_eq!(turn(&mut repairs, Duration::from_secs(3600)).len(), 1);
        }
        assert_eq!(turn(&mut repairs, FIRST_PATIENCE), [].into());
        enqueue(&mut repairs, 3);
        assert_eq!(turn(&mut repairs, FIRST_PATIENCE), [3].into());
    }

    #[test]
    fn of_groups_that_share_out_too_little_room_one_waits_for_the_others_to_leave() {
        let (mut repairs, mut room) = (Repairs::default(), 3);
        for serial in 0..2 {
            for group in 1..=3 {
                let value = ValueId::new(GroupId(group), serial);
                repairs.enqueue(value, FEW_BYTES, &[NodeId(group)]);
            }
            repairs.start_due(Time::ZERO, |_, _, _| {
                room -= 1;
                if room >= 0 { Start::Yes } else { Start::NoRoom }
            });
        }
        assert_eq!(repairs.stuck(MAKE_ROOM_EVERY).len(), 2);
        assert_eq!(repairs.stuck(MAKE_ROOM_EVERY + RIVALS_LEAVE_WITHIN).len(), 3);
    }

    #[test]
    fn groups_on_a_slow_disk_soon_cease_to_stop_each_other() {
        let mut repairs = Repairs::default();
        (1..=3).for_each(|group| enqueue(&mut repairs, group));
        assert!((0..12).any(|_| turn(&mut repairs, FIRST_PATIENCE * 5).is_empty()));
    }
}
