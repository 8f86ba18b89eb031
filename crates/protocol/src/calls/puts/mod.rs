//! Saving a value, and going round a backup that is slow or full.
//!
//! A put makes one attempt in one of this node's open groups. If that stalls it makes another, under a
//! new id in a group with another backup. The first to be saved wins, and the rest are freed like
//! any value that nobody holds.
//!
//! Invariants: no id is used twice. Each attempt is in a group that is open and that this node owns,
//! and ends with one [`Signal::EndPut`], unless the group is taken from this node first. A worker with
//! a put that [stands aside](Puts::stand_aside_for) also has one that does not.

mod aims;
mod backups;
mod guesses;
mod habits;
mod search;
mod sizes;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use smallvec::smallvec;

pub use self::backups::LONG_PUT_BYTES;
use self::{
    aims::Aims,
    backups::{Backups, patience},
    guesses::Guesses,
    sizes::{Sizes, are_twins, most_twins},
};
use crate::{
    Change, Event, Group, GroupId, Handle, Health, Holder, NodeId, Outcome, Reason, Time, Unsaved,
    ValueId,
    context::{CallKey, Context, Signal, calls_of},
    listing::holder::HoldKind,
    placement::choosing::{GROUPS_PER_NODE, MOST_GROUPS_PER_NODE, Placement},
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Puts {
    puts: BTreeMap<CallKey, Put>,
    /// The put that each unsaved value is an attempt of, and when that attempt began.
    attempts: BTreeMap<ValueId, (CallKey, Time)>,
    hedges: BTreeSet<(Time, CallKey)>,
    /// The puts for which some backup has had no room.
    refused: BTreeSet<CallKey>,
    /// These have no attempts, and make none.
    aside: BTreeSet<CallKey>,
    open_groups: Vec<GroupId>,
    backups: Backups,
    aims: Aims,
    pub guesses: Guesses,
    sizes: Sizes,
    /// Of all the puts.
    unsaved_bytes: u64,
    last_serial: u64,
    company: Company,
    /// Until then a group with room may be on its way, and a put waits for that rather than load a laden backup.
    roomy_group_by: Time,
    /// Of the short puts that have gone on all the same, since that wait began.
    unheld_bytes: u64,
    /// The view in which that wait began.
    awaited_room_in: u64,
    /// When this node may next ask another host's put to give way. Thousands of its own may be waiting for that.
    next_request: Time,
    /// When it may next [`search`] for a backup that has room.
    next_search: Time,
}

const ROOMY_GROUP_WITHIN: Duration = Duration::from_secs(1);

/// The most that a put may have to go wherever the last one went.
const MOST_BYTES_IN_COMPANY: u64 = 32 << 10;

/// Short puts that come together share a backup, and so one write and one answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Company {
    #[default]
    Absent,
    Gathering,
    /// The latest was this worker's. A worker's own puts still take turns among the backups.
    Going(GroupId, u32),
}

#[derive(Clone, Debug, Default, Hash)]
struct Put {
    size: u64,
    /// The other members that it is aimed at.
    consumers: Vec<NodeId>,
    /// The host that is likely to fetch it, if it is not aimed.
    guess: Option<NodeId>,
    /// The attempt that they were told of, which is the first.
    announced: Option<ValueId>,
    attempts: Vec<ValueId>,
    /// Only for a long put: an earlier attempt that has found room since the last was made. It counts as the latest.
    resumed: Option<ValueId>,
    /// Absent once it has tried every group, and waits for another. With no attempt, it is when to make the first.
    hedge_at: Option<Time>,
    /// Only for a long put: when its latest attempt began.
    long_since: Option<Time>,
    /// When it hailed its backups, if it has.
    hailed_at: Option<Time>,
    /// Each attempt for which a backup still has no room, and that backup.
    refusals: BTreeSet<(ValueId, NodeId)>,
    /// One of those has said that only its own put is in the way, and that this one must end first.
    must_give_way: bool,
}

impl Put {
    /// The attempt whose stalling or refusal calls for another.
    fn latest(&self) -> Option<ValueId> {
        self.resumed.or(self.attempts.last().copied())
    }

    fn latest_backups(&self, cx: &Context) -> Vec<NodeId> {
        let group = self.latest().map(|value| &cx.view().groups[&value.group()]);
        group.into_iter().flat_map(Group::followers).collect()
    }

    fn waits_only_for_room(&self, cx: &Context) -> bool {
        let is_refused = |value: &ValueId| {
            let mut backups = cx.view().groups[&value.group()].followers();
            backups.any(|backup| self.refusals.contains(&(*value, backup)))
        };
        !self.attempts.is_empty() && self.attempts.iter().all(is_refused)
    }

    /// For a put that has no group left to try: none of its attempts can be saved as the view stands,
    /// and no other group can be opened.
    fn why_hopeless(&self, cx: &Context) -> Option<Reason> {
        let view = cx.view();
        let staying = view.members.keys().filter(|node| view.is_staying(**node));
        if self.attempts.iter().any(|value| can_save(cx, &view.groups[&value.group()])) {
            None
        } else if !view.is_staying(cx.me()) {
            Some(Reason::Draining)
        } else {
            (staying.count() < view.copies).then_some(Reason::NoBackup)
        }
    }
}

fn can_save(cx: &Context, group: &Group) -> bool {
    group.keepers.len() >= cx.view().copies
        && group.keepers.iter().all(|keeper| cx.is_member(*keeper))
        && group.keepers.iter().all(|keeper| *keeper == cx.me() || !cx.shut_off().contains(keeper))
        && !lacks_a_rack(cx, group)
}

fn lacks_a_rack(cx: &Context, group: &Group) -> bool {
    cx.needs_another_rack() && cx.view().are_in_one_rack(&group.keepers)
}

impl Puts {
    pub fn new(last_serial: u64) -> Self {
        Self { last_serial, ..Self::default() }
    }

    pub fn begin(&mut self, cx: &mut Context, key: CallKey, size: u64, consumers: &[NodeId]) {
        let others =
            consumers.iter().copied().filter(|node| *node != cx.me() && cx.is_member(*node));
        let guess = self.guesses.begin(cx, (key, size), !consumers.is_empty(), &self.sizes);
        let consumers = others.collect::<BTreeSet<_>>().into_iter().collect();
        self.unsaved_bytes = self.unsaved_bytes.saturating_add(size);
        self.puts.insert(key, Put { size, consumers, guess, ..Put::default() });
        self.attempt(cx, key);
    }

    pub fn set_together(&mut self, are_together: bool) {
        self.company = if are_together { Company::Gathering } else { Company::Absent };
    }

    /// This node has freed the value, or no longer keeps its group.
    pub fn on_unkept(&mut self, cx: &mut Context, value: ValueId) {
        self.aims.withdraw(cx, value);
        self.backups.note_freed(value);
    }

    /// This node has freed the value, as its owner.
    pub fn on_freed(&mut self, handle: Handle) {
        self.sizes.note_freed(handle.value.group(), handle.size);
    }

    /// Makes a new id, and has the driver serve the call's bytes under it.
    pub fn name_value(
        &mut self,
        cx: &mut Context,
        (index, call): CallKey,
        group: GroupId,
    ) -> ValueId {
        self.last_serial += 1;
        let value = ValueId::new(group, self.last_serial);
        cx.emit(Event::Adopt { worker: cx.worker(index), call, value });
        value
    }

    /// Makes the id that a failed put has in a message.
    pub fn name_void(&mut self, cause: Unsaved) -> ValueId {
        self.last_serial += 1;
        ValueId::void(self.last_serial, cause)
    }

    pub fn first_attempt(&self, key: CallKey) -> Option<ValueId> {
        self.puts.get(&key)?.attempts.first().copied()
    }

    pub fn on_saved(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(&(key, began)) = self.attempts.get(&value) {
            if cx.needs_another_rack() && lacks_a_rack(cx, &cx.view().groups[&value.group()]) {
                return self.replace_attempt(cx, key, value);
            }
            if self.puts[&key].long_since.is_none() && !self.refused.contains(&key) {
                self.backups.note_saved(cx, cx.now().saturating_sub(began));
            }
            self.end(cx, key, Ok(value));
        }
    }

    /// For one whose group has been repaired into one rack meanwhile, or was chosen while the others were away.
    fn replace_attempt(&mut self, cx: &mut Context, key: CallKey, value: ValueId) {
        self.attempts.remove(&value);
        let put = self.put(key);
        let was_latest = put.latest() == Some(value);
        put.attempts.retain(|other| *other != value);
        put.refusals.retain(|(other, _)| *other != value);
        put.resumed.take_if(|other| *other == value);
        if was_latest {
            self.attempt(cx, key);
        }
        cx.signal(Signal::EndPut(value, None));
    }

    pub fn abandon(&mut self, cx: &mut Context, key: CallKey) {
        if self.is_open(key) {
            let was_refused = self.refused.contains(&key);
            self.end(
                cx,
                key,
                Err(if was_refused { Reason::BackupFull } else { Reason::Abandoned }),
            );
        }
    }

    pub fn abandon_if_refused(&mut self, cx: &mut Context, key: CallKey) -> bool {
        let is_refused = self.puts.get(&key).is_some_and(|put| put.waits_only_for_room(cx));
        if is_refused {
            self.abandon(cx, key);
        }
        is_refused
    }

    pub fn abandon_all_of(
        &mut self,
        cx: &mut Context,
        worker: u32,
        spare: impl Fn(CallKey) -> bool,
    ) {
        let keys = self.puts.range(calls_of(worker)).map(|(key, _)| *key);
        for key in keys.filter(|key| !spare(*key)).collect::<Vec<_>>() {
            self.abandon(cx, key);
        }
    }

    pub fn on_kept(&mut self, cx: &Context, backup: NodeId) {
        self.backups.note_kept(backup, cx.now());
    }

    pub fn on_hailed(&mut self, cx: &Context, backup: NodeId) {
        self.backups.note_hailed(backup, cx.now());
    }

    pub fn on_pulling(&mut self, cx: &Context, backup: NodeId) {
        self.backups.note_pulling(backup, cx.now());
    }

    pub fn report_pull(&mut self, cx: &mut Context, owner: NodeId, quiet_for: Duration) {
        self.backups.report_pull(cx, owner, quiet_for);
    }

    pub fn on_no_room(&mut self, cx: &mut Context, backup: NodeId, value: ValueId) {
        self.backups.avoid(backup, cx.now());
        if let Some(&(key, _)) = self.attempts.get(&value) {
            self.refused.insert(key);
            let put = self.put(key);
            put.refusals.insert((value, backup));
            if put.latest() == Some(value) {
                self.attempt(cx, key);
            }
        }
    }

    /// The worker's later puts give back all the room that they have on other hosts.
    pub fn stand_aside_for(&mut self, cx: &mut Context, first: CallKey) {
        let keys = self
            .attempts
            .values()
            .map(|(key, _)| key)
            .filter(|key| key.0 == first.0 && **key > first);
        for key in BTreeSet::from_iter(keys.copied()) {
            self.set_hedge(key, None);
            self.aside.insert(key);
            let Put { size, consumers, attempts, .. } = std::mem::take(self.put(key));
            *self.put(key) = Put { size, consumers, ..Put::default() };
            for value in attempts {
                self.attempts.remove(&value);
                cx.signal(Signal::EndPut(value, None));
            }
        }
    }

    /// Two go on for each put that ends. If all did, each refusal would cost a try of every one.
    pub fn resume_some(&mut self, cx: &mut Context, worker: u32) {
        for key in Vec::from_iter(self.aside.range(calls_of(worker)).copied().take(2)) {
            self.aside.remove(&key);
            self.put(key).consumers.retain(|node| cx.is_member(*node));
            self.attempt(cx, key);
        }
    }

    #[inline]
    pub fn has_some_aside(&self, worker: u32) -> bool {
        !self.aside.is_empty() && self.aside.range(calls_of(worker)).next().is_some()
    }

    pub fn put_of(&self, attempt: ValueId) -> Option<CallKey> {
        self.attempts.get(&attempt).map(|(key, _)| *key)
    }

    pub fn on_found_room(&mut self, cx: &Context, backup: NodeId, value: ValueId) {
        if let Some(&(key, _)) = self.attempts.get(&value) {
            let put = self.put(key);
            put.refusals.remove(&(value, backup));
            put.must_give_way = false;
            if put.long_since.is_some() && put.refusals.iter().all(|(other, _)| *other != value) {
                (put.resumed, put.long_since) = (Some(value), Some(cx.now()));
                self.set_hedge(key, Some(cx.now() + patience(cx, LONG_PUT_BYTES)));
            }
        }
    }

    pub fn ask_to_give_way(&mut self, cx: &mut Context, owner: NodeId, value: ValueId) {
        if self.next_request <= cx.now() {
            self.next_request = cx.now() + cx.settings().hedge_after;
            cx.tell(owner, crate::Message::GiveWay(value));
        }
    }

    pub fn on_asked_to_give_way(&mut self, value: ValueId) {
        self.put_of(value).into_iter().for_each(|key| self.put(key).must_give_way = true);
    }

    pub fn must_give_way(&self, key: CallKey) -> bool {
        self.puts.get(&key).is_some_and(|put| put.must_give_way)
    }

    /// Whether it waits only for room, and this host is one of those that have none for it.
    pub fn is_refused_by(&self, cx: &Context, key: CallKey, host: NodeId) -> bool {
        self.puts.get(&key).is_some_and(|put| {
            put.waits_only_for_room(cx) && put.refusals.iter().any(|(_, backup)| *backup == host)
        })
    }

    /// Goes round this peer without waiting.
    pub fn suspect(&mut self, cx: &mut Context, peer: NodeId) {
        self.backups.avoid(peer, cx.now());
        for key in self.keys_where(|_, put| put.latest_backups(cx).contains(&peer)) {
            self.attempt(cx, key);
        }
    }

    pub fn shun(&mut self, peer: NodeId, until: Time) {
        self.backups.shun(peer, until);
    }

    pub fn on_trial<'a>(
        &mut self,
        cx: &mut Context,
        peer: NodeId,
        awaited: impl Fn(ValueId) -> &'a [NodeId],
    ) {
        self.backups.note_trial(peer);
        if cx.slow().contains(&peer) {
            self.go_round(cx, peer, 0, awaited);
        }
    }

    /// One put stays, since it may be what has made the peer laden, and so came in time.
    pub fn on_laden<'a>(
        &mut self,
        cx: &mut Context,
        peer: NodeId,
        awaited: impl Fn(ValueId) -> &'a [NodeId],
    ) {
        self.go_round(cx, peer, 1, awaited);
        self.await_roomy_group(cx);
    }

    /// Its link is shared by many more hosts than this one's.
    pub fn on_crowded<'a>(
        &mut self,
        cx: &mut Context,
        peer: NodeId,
        awaited: impl Fn(ValueId) -> &'a [NodeId],
    ) {
        self.backups.avoid(peer, cx.now());
        self.go_round(cx, peer, 0, awaited);
    }

    /// Once in a view, since the log may have no leader.
    fn await_roomy_group(&mut self, cx: &mut Context) {
        if self.awaited_room_in != cx.view().number
            && self.wanted_for_room(cx, &Health::default()).is_some()
        {
            (self.awaited_room_in, self.roomy_group_by) =
                (cx.view().number, cx.now() + ROOMY_GROUP_WITHIN);
            self.unheld_bytes = 0;
            cx.want_view();
        }
    }

    /// Ends that wait once no such group is asked for: a backup has room again, or no host has.
    pub fn review_wait_for_room(&mut self, cx: &mut Context, health: &Health) {
        if cx.now() < self.roomy_group_by && self.wanted_for_room(cx, health).is_none() {
            self.roomy_group_by = Time::ZERO;
            let is_held = |_, put: &Put| put.announced.is_none() && put.hedge_at.is_some();
            self.keys_where(is_held).into_iter().for_each(|key| self.attempt(cx, key));
        }
    }

    /// Hedges the puts that wait for this peer, but for so many, if there is a better group.
    fn go_round<'a>(
        &mut self,
        cx: &mut Context,
        peer: NodeId,
        spared: usize,
        awaited: impl Fn(ValueId) -> &'a [NodeId],
    ) {
        let is_held_up = |_, put: &Put| {
            put.latest().filter(|value| awaited(*value).contains(&peer)).is_some_and(|latest| {
                let faults = |group| self.faults(cx, &cx.view().groups[&group]);
                self.best_group(cx, put)
                    .is_some_and(|better| faults(better) < faults(latest.group()))
            })
        };
        self.keys_where(is_held_up).into_iter().skip(spared).for_each(|key| self.attempt(cx, key));
    }

    /// Hedges the puts that are stuck. `awaited` says who has yet to confirm an attempt.
    pub fn advance<'a>(&mut self, cx: &mut Context, awaited: impl Fn(ValueId) -> &'a [NodeId]) {
        while let Some(&(_, key)) = self.hedges.first().filter(|(at, _)| *at <= cx.now()) {
            let put = &self.puts[&key];
            let Some(latest) = put.latest() else {
                self.attempt(cx, key);
                continue;
            };
            let next_look = self.next_look(cx, put, awaited(latest));
            if next_look > cx.now() {
                self.set_hedge(key, Some(next_look));
            } else {
                put.latest_backups(cx).into_iter().for_each(|b| self.backups.avoid(b, cx.now()));
                self.attempt(cx, key);
                self.hail_backups(cx, key);
                self.await_roomy_group(cx);
            }
        }
    }

    /// As a put tries the last of the usual groups, so that it has the answers before it would ask for another.
    fn hail_backups(&mut self, cx: &mut Context, key: CallKey) {
        let is_due =
            |put: &&mut Put| put.attempts.len() >= GROUPS_PER_NODE && put.long_since.is_none();
        let Some(put) = self.puts.get_mut(&key).filter(is_due) else { return };
        put.hailed_at.get_or_insert(cx.now());
        let view = cx.view().clone();
        for backup in put.attempts.iter().flat_map(|it| view.groups[&it.group()].followers()) {
            self.backups.hail(cx, backup);
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        self.hedges.first().map(|(at, _)| *at)
    }

    /// Forgets the attempts in groups that this node has lost, and tries again where that may help.
    pub fn install(&mut self, cx: &mut Context) {
        let view = cx.view().clone();
        self.company = Company::Absent;
        self.backups.install(cx);
        self.open_groups = view.open_groups_of(cx.me()).map(|(id, _)| id).collect();
        self.sizes.install(&self.open_groups);
        self.aims.install(cx);
        self.guesses.install(cx);
        let is_own = |value: &ValueId| view.group_of(*value).is_some_and(|group| group.is_open);
        self.attempts.retain(|value, _| is_own(value));
        for key in self.keys_where(|key, _| !self.aside.contains(&key)) {
            let put = self.put(key);
            let latest = put.latest().filter(is_own);
            let is_under_way = latest.is_some_and(|v| can_save(cx, &view.groups[&v.group()]));
            put.attempts.retain(is_own);
            put.resumed = put.resumed.filter(is_own);
            if !is_under_way || put.hedge_at.is_none() {
                self.attempt(cx, key);
            }
        }
    }

    pub fn wanted_changes(&self, cx: &Context, health: &Health) -> Vec<Change> {
        let roomy = Vec::from_iter(self.wanted_for_room(cx, health));
        let twins = self.sizes.wanted_twins(cx, health);
        [self.wanted_groups(cx, health), self.aims.wanted_groups(cx, health), twins, roomy].concat()
    }

    /// One more, if a put could otherwise go only to a laden backup, or stay in its own rack.
    fn wanted_for_room(&self, cx: &Context, health: &Health) -> Option<Change> {
        let view = cx.view();
        let rank = |keepers: &[NodeId]| {
            (!view.spans_racks(keepers), keepers.iter().any(|keeper| cx.is_laden(*keeper)))
        };
        let is_avoided = |node: &NodeId| self.backups.is_avoided(*node, cx.now());
        let open = self.open_groups.iter().map(|id| &view.groups[id]);
        let open = open.filter(|it| !it.keepers.iter().any(is_avoided));
        let best @ (_, is_laden) =
            open.filter(|it| can_save(cx, it)).map(|it| rank(&it.keepers)).min()?;
        if !is_laden || !cx.stays() || health.is_isolated || self.has_most_groups(cx, health) {
            return None;
        }
        let avoided =
            view.members.keys().copied().filter(is_avoided).chain(health.unheard.iter().copied());
        let mut placement = Placement::of_member(cx, &avoided.collect()).with_slow(cx.slow());
        placement.roomy_group(cx.me()).filter(|keepers| rank(keepers) < best).map(Change::Open)
    }

    /// Whether a put has tried them all, and this node may have another.
    pub fn lacks_a_group(&self, cx: &Context, health: &Health) -> bool {
        !self.has_most_groups(cx, health)
            && self.puts.values().any(|put| put.hedge_at.is_none() && !self.is_only_slow(cx, put))
    }

    /// Only groups whose keepers all answer count, so the limit never leaves a put with none to try.
    fn has_most_groups(&self, cx: &Context, health: &Health) -> bool {
        let answers = |group: &&Group| {
            can_save(cx, group) && !group.named().any(|node| health.unheard.contains(&node))
        };
        let answering: Vec<_> =
            self.ordinary_groups(cx).filter(answers).map(|group| &group.keepers).collect();
        BTreeSet::from_iter(&answering).len() >= MOST_GROUPS_PER_NODE
            || answering.len() >= MOST_GROUPS_PER_NODE + most_twins(cx)
    }

    /// Whether all the backups of some attempt answer, and have room. Another group would then only add to
    /// everyone's load. That holds only for a while, since a host may answer and be unable to pull.
    fn is_only_slow(&self, cx: &Context, put: &Put) -> bool {
        let Some(since) = put.hailed_at.filter(|at| cx.now() < *at + cx.settings().repair_after)
        else {
            return false;
        };
        put.attempts.iter().any(|value| {
            let group = &cx.view().groups[&value.group()];
            let is_busy = |backup| {
                self.backups.has_answered_since(backup, since)
                    && !put.refusals.contains(&(*value, backup))
            };
            can_save(cx, group) && group.followers().all(is_busy)
        })
    }

    fn ordinary_groups<'a>(&self, cx: &'a Context) -> impl Iterator<Item = &'a Group> {
        self.open_groups.iter().map(|id| &cx.view().groups[id]).filter(|it| it.aim.is_none())
    }

    fn wanted_groups(&self, cx: &Context, health: &Health) -> Vec<Change> {
        let open = self.ordinary_groups(cx).count();
        let most = GROUPS_PER_NODE.max(open + usize::from(self.lacks_a_group(cx, health)));
        // What is left after the loss of a larger rack is isolated too.
        if open >= most || health.is_isolated && !cx.are_other_racks_away() {
            return Vec::new();
        }
        let mut placement = Placement::of_member(cx, &health.unheard);
        std::iter::from_fn(|| placement.group(cx.me(), most).map(Change::Open)).collect()
    }

    /// Of the values that this node has put, and still owns.
    pub fn own_bytes(&self) -> u64 {
        self.sizes.total()
    }

    pub fn last_pull(&self) -> Option<Time> {
        self.backups.last_pull()
    }

    pub fn is_open(&self, key: CallKey) -> bool {
        self.puts.contains_key(&key)
    }

    /// This worker's puts for which some backup still has no room.
    pub fn lacking_room(&self, worker: u32) -> impl Iterator<Item = CallKey> {
        let refused = self.refused.range(calls_of(worker)).copied();
        refused.filter(|key| !self.puts[key].refusals.is_empty())
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        self.puts.len()
            + self.attempts.len()
            + self.hedges.len()
            + self.refused.len()
            + self.aside.len()
            + self.aims.len()
            + self.backups.len()
    }

    fn attempt(&mut self, cx: &mut Context, key: CallKey) {
        let Some(group) = self.choose_group(cx, key) else { return self.wait_for_a_group(cx, key) };
        if cx.now() < self.roomy_group_by
            && self.puts[&key].announced.is_none()
            && cx.view().groups[&group].followers().any(|backup| cx.is_laden(backup))
            && !self.is_too_short_to_hold(cx, self.puts[&key].size)
        {
            return self.set_hedge(key, Some(self.roomy_group_by));
        }
        let size = self.puts[&key].size;
        let value = self.name_value(cx, key, group);
        let handle = Handle { value, size, is_body: false };
        cx.signal(Signal::BeginPut(handle));
        if *self.put(key).announced.get_or_insert(value) == value {
            self.aims.deliver(cx, handle, self.puts[&key].consumers.clone());
        }
        self.backups.note_sent(value, size, cx.view().groups[&group].followers());
        self.sizes.note_put(cx, group, size);
        self.attempts.insert(value, (key, cx.now()));
        let put = self.put(key);
        put.attempts.push(value);
        put.resumed = None;
        put.long_since = (size >= LONG_PUT_BYTES).then_some(cx.now());
        // One slow backup may be sick. If a second is slow too, as all have lately been, a third would only add load.
        let slack = if put.attempts.len() > 1 {
            self.backups.slowness(cx.now()) * 2
        } else {
            Duration::ZERO
        };
        self.set_hedge(key, Some(cx.now() + patience(cx, size) + slack));
    }

    /// A few short puts hardly add to a laden backup's load, so they don't wait for a roomy group.
    fn is_too_short_to_hold(&mut self, cx: &Context, size: u64) -> bool {
        let store_bytes = cx.settings().store_bytes;
        let is_short = store_bytes != u64::MAX && size <= store_bytes / 1024;
        self.unheld_bytes += if is_short { size } else { 0 };
        is_short && self.unheld_bytes <= store_bytes / 64
    }

    fn wait_for_a_group(&mut self, cx: &mut Context, key: CallKey) {
        let put = &self.puts[&key];
        if let Some(reason) = put.why_hopeless(cx) {
            return self.end(cx, key, Err(reason));
        }
        if put.attempts.is_empty() || put.hedge_at.is_some() && put.refusals.is_empty() {
            cx.want_view();
        }
        self.set_hedge(key, None);
    }

    fn choose_group(&mut self, cx: &Context, key @ (worker, _): CallKey) -> Option<GroupId> {
        let put = &self.puts[&key];
        let is_free = put.consumers.is_empty() && put.guess.is_none() && put.announced.is_none();
        if self.company == Company::Absent || !is_free || put.size > MOST_BYTES_IN_COMPANY {
            return self.best_group(cx, put);
        }
        let group = match self.company {
            Company::Going(group, last) if last != worker => group,
            _ => self.best_group(cx, put)?,
        };
        self.company = Company::Going(group, worker);
        Some(group)
    }

    fn best_group(&self, cx: &Context, put: &Put) -> Option<GroupId> {
        let view = cx.view();
        let is_untried = |id: &&GroupId| {
            let mut tried = put.attempts.iter().map(|value| value.group());
            !tried.any(|group| group == **id || are_twins(cx, group, **id))
        };
        let rank = |group: &Group| {
            let shunned_for =
                group.followers().map(|backup| self.backups.shunned_for(backup, cx.now())).max();
            let burden =
                group.followers().map(|backup| self.backups.burden(backup, put.size)).max();
            let misses = put.announced.is_none()
                && !put.consumers.iter().any(|consumer| group.keepers.contains(consumer));
            let is_guessed = put.announced.is_none()
                && shunned_for == Some(Duration::ZERO)
                && put.guess.is_some_and(|host| group.keepers.contains(&host));
            (self.faults(cx, group), misses, !is_guessed, group.aim.is_some(), shunned_for, burden)
        };
        let groups = self.open_groups.iter().filter(is_untried).map(|id| (*id, &view.groups[id]));
        groups
            .filter(|(_, group)| view.is_staying(cx.me()) && can_save(cx, group))
            .min_by_key(|(id, group)| {
                (rank(group), self.sizes.excess(cx, *id, put.size), self.sizes.last_turn(cx, *id))
            })
            .map(|(id, _)| id)
    }

    /// The worst first. A group with a newcomer is being repaired, and should be left to finish. Speed
    /// is no reason to keep every copy in one rack.
    fn faults(&self, cx: &Context, group: &Group) -> [bool; 5] {
        [
            group.followers().any(|backup| self.backups.is_avoided(backup, cx.now())),
            group.newcomer.is_some(),
            !cx.view().spans_racks(&group.keepers),
            group.followers().any(|backup| cx.slow().contains(&backup)),
            group.followers().any(|backup| cx.is_laden(backup)),
        ]
    }

    /// Not after now, if the put is stuck.
    fn next_look(&self, cx: &Context, put: &Put, awaited: &[NodeId]) -> Time {
        let (now, patience) = (cx.now(), patience(cx, put.size));
        let Some(since) = put.long_since else {
            let is_working = |backup: &NodeId| self.backups.is_working(cx, *backup, put.size);
            return if put.latest_backups(cx).iter().all(is_working) {
                now + patience
            } else {
                now
            };
        };
        // This node was paused itself, so it has served nothing and read no report.
        if put.hedge_at.is_some_and(|at| now > at + cx.settings().hedge_after) {
            return now + patience;
        }
        let deadlines = awaited
            .iter()
            .map(|backup| self.backups.deadline(cx, *backup, self.unsaved_bytes, since));
        deadlines.min().unwrap_or(now + patience)
    }

    fn end(&mut self, cx: &mut Context, key: CallKey, saved: Result<ValueId, Reason>) {
        self.set_hedge(key, None);
        let put = self.puts.remove(&key).expect("a put ends only once");
        self.unsaved_bytes = self.unsaved_bytes.saturating_sub(put.size);
        self.refused.remove(&key);
        self.aside.remove(&key);
        let holder = Holder::Worker(key.0);
        let handle = saved.map(|value| Handle { value, size: put.size, is_body: false });
        if let Ok(handle) = handle {
            self.guesses.note_saved(cx, key, handle);
            cx.signal(Signal::Acquire(smallvec![handle], holder, HoldKind::Handle));
            if put.announced != Some(handle.value) {
                let consumers = put.consumers.into_iter().filter(|node| cx.is_member(*node));
                let consumers = consumers.collect();
                self.aims.deliver(cx, handle, consumers);
            }
        }
        for value in put.attempts {
            self.attempts.remove(&value);
            cx.signal(Signal::EndPut(value, (saved == Ok(value)).then_some(holder)));
        }
        cx.finish(key, handle.map(Outcome::Handle));
    }

    fn set_hedge(&mut self, key: CallKey, at: Option<Time>) {
        if let Some(old) = std::mem::replace(&mut self.put(key).hedge_at, at) {
            self.hedges.remove(&(old, key));
        }
        self.hedges.extend(at.map(|at| (at, key)));
    }

    fn put(&mut self, key: CallKey) -> &mut Put {
        self.puts.get_mut(&key).expect("attempts and hedges end with their put")
    }

    fn keys_where(&self, test: impl Fn(CallKey, &Put) -> bool) -> Vec<CallKey> {
        self.puts.iter().filter(|(key, put)| test(**key, put)).map(|(key, _)| *key).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::*;

    #[test]
    fn a_long_value_goes_where_the_last_was_freed_and_those_that_stay_are_spread() {
        let (mut puts, mut cx) = (Puts::new(0), context(A));
        puts.install(&mut cx);
        let mut put = |is_freed| {
            puts.begin(&mut cx, CALL, LONG_PUT_BYTES, &[]);
            let value = puts.puts[&CALL].attempts[0];
            puts.on_saved(&mut cx, value);
            if is_freed {
                puts.on_unkept(&mut cx, value);
            }
            value.group()
        };
        let groups = [true, true, false, true, true, false].map(&mut put);
        assert_ne!(groups[0], groups[3]);
        assert_eq!(groups, [0, 0, 0, 3, 3, 3].map(|same_as| groups[same_as]));
    }

    #[test]
    fn short_puts_of_several_workers_share_a_backup_only_while_they_come_together() {
        let (mut puts, mut cx, mut calls) = (Puts::new(0), context(A), (0..).map(crate::CallId));
        puts.install(&mut cx);
        let mut groups_of = |are_together, size, workers: [u32; 2]| {
            puts.set_together(are_together);
            workers.map(|worker| {
                let key = (worker, calls.next().unwrap());
                puts.begin(&mut cx, key, size, &[]);
                puts.puts[&key].attempts[0].group()
            })
        };
        let [first, second] = [(); 2].map(|()| groups_of(true, 100, [1, 2]));
        assert!(first[0] == first[1] && second[0] == second[1] && first != second);
        for (together, size, workers) in
            [(false, 1000, [1, 2]), (true, 9000, [1, 1]), (true, 1 << 20, [1, 2])]
        {
            let [one, other] = groups_of(together, size, workers);
            assert_ne!(one, other);
        }
    }

    #[test]
    fn consumers_are_told_of_a_later_attempt_only_if_that_is_the_one_saved() {
        let (mut puts, mut cx) = (Puts::new(0), context(A));
        puts.install(&mut cx);
        puts.begin(&mut cx, CALL, 100, &[B, C, D]);
        let backup = puts.puts[&CALL].latest_backups(&cx)[0];
        cx.sent_to(backup);
        puts.suspect(&mut cx, backup);
        assert_eq!(cx.sent_to(backup), []);
        let value = puts.puts[&CALL].attempts[1];
        puts.on_saved(&mut cx, value);
        let saved = Handle { value, size: 100, is_body: false };
        assert_eq!(cx.sent_to(backup), [crate::Message::Expect(saved)]);
    }

    #[test]
    fn the_put_that_makes_its_backup_laden_is_not_sent_twice_but_later_ones_are() {
        let (mut puts, mut cx) = (Puts::new(0), context(A));
        puts.install(&mut cx);
        let keys = [1, 2].map(|call| (7, crate::CallId(call)));
        keys.iter().for_each(|key| puts.begin(&mut cx, *key, 100, &[B]));
        cx.set_load(B, crate::Load::Laden);
        puts.on_laden(&mut cx, B, |_| &[B]);
        assert_eq!(keys.map(|key| puts.puts[&key].attempts.len()), [1, 2]);
    }

    /// All its backups are laden, and one other host is not.
    fn awaiting_a_roomy_group() -> (Puts, Context) {
        let mut view = context(A).view().clone();
        let newcomer = crate::Profile { token: 5, store: 5, ..view.members[&B].profile.clone() };
        view =
            view.after([Change::Join(crate::Profile { address: "5".into(), ..newcomer })]).into();
        let settings = crate::Settings { store_bytes: 1 << 20, ..Default::default() };
        let (mut puts, mut cx) = (Puts::new(0), Context::new(A, view, settings));
        puts.install(&mut cx);
        for backup in [B, C, D] {
            cx.set_load(backup, crate::Load::Laden);
        }
        puts.on_laden(&mut cx, B, |_| &[]);
        (puts, cx)
    }

    /// Bug 6431.
    #[test]
    fn a_put_waits_for_a_roomy_group_only_while_one_is_asked_for() {
        for is_newcomer in [false, true] {
            let (mut puts, mut cx) = awaiting_a_roomy_group();
            puts.begin(&mut cx, CALL, 1 << 18, &[]);
            puts.review_wait_for_room(&mut cx, &Health::default());
            assert_eq!(puts.first_attempt(CALL), None);
            let newcomer = *cx.view().members.keys().last().unwrap();
            match is_newcomer {
                true => cx.set_load(newcomer, crate::Load::Laden),
                false => cx.set_load(B, crate::Load::Light),
            }
            puts.review_wait_for_room(&mut cx, &Health::default());
            assert!(puts.first_attempt(CALL).is_some());
        }
    }

    #[test]
    fn only_a_few_short_puts_go_on_while_a_roomy_group_is_awaited() {
        let (mut puts, mut cx) = awaiting_a_roomy_group();
        let mut calls = (0..).map(crate::CallId);
        let mut goes_on = |size| {
            let key = (7, calls.next().unwrap());
            puts.begin(&mut cx, key, size, &[]);
            !puts.puts[&key].attempts.is_empty()
        };
        assert!(!goes_on(1025));
        assert!((0..16).all(|_| goes_on(1024)));
        assert!(!goes_on(1));
    }

    #[test]
    fn a_put_is_refused_only_while_every_attempt_lacks_room() {
        let (mut puts, mut cx) = (Puts::new(0), context(A));
        puts.install(&mut cx);
        puts.begin(&mut cx, CALL, 100, &[]);
        let mut refused = Vec::new();
        while let Some(&value) = puts.puts[&CALL].attempts.get(refused.len()) {
            puts.abandon_if_refused(&mut cx, CALL);
            let backup = puts.puts[&CALL].latest_backups(&cx)[0];
            puts.on_no_room(&mut cx, backup, value);
            refused.push((backup, value));
        }
        let (backup, value) = refused[0];
        puts.on_found_room(&cx, backup, value);
        puts.abandon_if_refused(&mut cx, CALL);
        assert!(refused.len() > 1 && puts.is_open(CALL));
        puts.on_no_room(&mut cx, backup, value);
        puts.abandon_if_refused(&mut cx, CALL);
        assert_eq!(cx.signals().pop(), Some(Signal::Done(CALL, Err(Reason::BackupFull))));
    }

    /// Bug 5771.
    #[test]
    fn a_long_put_makes_no_attempt_beside_one_that_has_found_room_until_that_stalls() {
        let (mut puts, mut cx) = (Puts::new(0), context(A));
        puts.install(&mut cx);
        puts.begin(&mut cx, CALL, 2 << 30, &[]);
        let latest = |puts: &Puts, cx: &Context| {
            (puts.puts[&CALL].latest_backups(cx)[0], puts.puts[&CALL].latest().unwrap())
        };
        let (backup, first) = latest(&puts, &cx);
        puts.on_no_room(&mut cx, backup, first);
        let (other, second) = latest(&puts, &cx);
        puts.on_found_room(&cx, backup, first);
        puts.on_no_room(&mut cx, other, second);
        let backups = [[backup], [other]];
        for is_pulling in [true, true, true, false] {
            assert_eq!(puts.puts[&CALL].attempts, [first, second]);
            cx.set_time(puts.next_timer().unwrap());
            is_pulling.then(|| puts.on_pulling(&cx, backup));
            puts.install(&mut cx);
            puts.advance(&mut cx, |value| &backups[usize::from(value == second)]);
        }
        assert_eq!(puts.puts[&CALL].attempts.len(), 3);
    }

    /// Bug 6463. The one that is under way may be crawling.
    #[test]
    fn a_backup_that_finds_room_late_races_one_that_is_under_way() {
        let (mut puts, mut cx) = (Puts::new(0), context(A));
        puts.install(&mut cx);
        puts.begin(&mut cx, CALL, 2 << 30, &[]);
        let (backup, first) = (puts.puts[&CALL].latest_backups(&cx)[0], puts.first_attempt(CALL));
        puts.on_no_room(&mut cx, backup, first.unwrap());
        let both = puts.puts[&CALL].attempts.clone();
        cx.set_time(cx.now() + cx.settings().hedge_after * 2);
        puts.on_found_room(&cx, backup, first.unwrap());
        assert_eq!((&puts.puts[&CALL].attempts, both.len()), (&both, 2));
    }

    #[test]
    fn a_stuck_put_tries_another_backup_and_the_first_to_be_saved_wins() {
        let (mut puts, mut cx) = (Puts::new(0), context(A));
        puts.install(&mut cx);
        puts.begin(&mut cx, CALL, 100, &[]);
        cx.set_time(puts.next_timer().unwrap());
        puts.advance(&mut cx, |_| &[]);
        let [Signal::BeginPut(first), Signal::BeginPut(second)] = cx.signals()[..] else {
            panic!()
        };
        assert_ne!(cx.view().group_of(first.value), cx.view().group_of(second.value));

        [second, first].iter().for_each(|handle| puts.on_saved(&mut cx, handle.value));
        let ends = [Signal::EndPut(first.value, None), Signal::EndPut(second.value, Some(WORKER))];
        let done = Signal::Done(CALL, Ok(Outcome::Handle(second)));
        assert_eq!((&cx.signals()[1..], puts.len()), (&[&ends[..], &[done]].concat()[..], 0));
    }
}
