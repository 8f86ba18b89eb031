//! Making the host that will probably fetch a value its backup, so that one transfer both saves and delivers.
//!
//! A host that has to pull a value for a fetch tells its owner, which learns each worker's [`Habit`]. A guess only
//! chooses among backups that are otherwise as good, so a wrong one costs nothing, and any is safe.
//!
//! Invariants:
//!
//! - Beyond its ordinary backups, a node guesses at no more than [`MOST_NEIGHBOURS`] hosts. It gives one up
//!   for another only while that keeps none of its bytes, so no more than those are paired with it by guesses.
//! - A guess leaves a host with no more of this node's bytes than its part of a quarter of that store.
//!
//! See journal/decisions/learned-backups.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use smallvec::SmallVec;

use super::{MOST_BYTES_IN_COMPANY, Puts, aims::Aims, habits::Habit, sizes::Sizes};
use crate::{
    Flaw, Group, Handle, Message, NodeId, Table, Time, ValueId,
    context::{CallKey, Context},
};

/// A shorter value gains too little to be worth a message.
const LEAST_BYTES: u64 = 4 << 10;

/// As many as a cell of a grid in three dimensions has. Each is one more pair of hosts whose deaths lose something.
const MOST_NEIGHBOURS: usize = 6;

/// A neighbour that has not been guessed at for this long may be replaced. Its group stays open, and empty.
const NEIGHBOUR_IDLE_AFTER: Duration = Duration::from_secs(60);

/// Guesses take no more than one part in this many of a store.
const PARTS_OF_A_STORE: u64 = 4;

/// A host that takes in far more than it puts, from more hosts than this, asks not to be guessed at. Their
/// puts would all wait for its one link, where other backups let them go on.
const MOST_FEEDERS: usize = 4;

/// With an even load, a host takes in up to twice what it puts: once as a backup, and once for fetches.
const INTAKE_FOR_A_BYTE_PUT: u64 = 3;
const FEEDERS_COUNT_FOR: Duration = Duration::from_secs(600);

/// A worker, and whether these are its long values. Short ones often come in another rhythm.
type Series = (u32, bool);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Guesses {
    habits: BTreeMap<Series, Habit>,
    remembered: Table<ValueId, Series>,
    /// The keepers of this node's ordinary groups.
    ordinary: BTreeSet<NodeId>,
    /// The other members that it guesses at, each with when it last did.
    neighbours: BTreeMap<NodeId, Time>,
    /// For each of its backups, how many of this node's bytes a guess may leave there.
    shares: BTreeMap<NodeId, u64>,
    /// How much this host may still take in for what it has put.
    credit: u64,
    /// The owners of what it has taken in beyond that, each with when that was, until it has credit for them.
    feeders: BTreeMap<NodeId, Time>,
}

fn series((worker, _): CallKey, size: u64) -> Option<Series> {
    (size >= LEAST_BYTES).then_some((worker, size > MOST_BYTES_IN_COMPANY))
}

impl Puts {
    /// A host that does not keep the value has fetched it. It is named if it may become a backup.
    pub fn on_fetching(&mut self, cx: &mut Context, host: Option<NodeId>, value: ValueId) {
        self.guesses.on_fetched(cx, host, value, (&mut self.aims, &self.sizes));
    }
}

/// As an owner.
impl Guesses {
    pub fn install(&mut self, cx: &Context) {
        let view = cx.view();
        let own = || view.open_groups_of(cx.me()).map(|(_, group)| group);
        self.ordinary = own().filter(|it| it.aim.is_none()).flat_map(Group::followers).collect();
        self.neighbours.retain(|node, _| view.is_staying(*node) && !self.ordinary.contains(node));
        self.feeders.retain(|node, _| cx.is_member(*node));

        let mut owners: BTreeMap<NodeId, BTreeSet<NodeId>> =
            own().flat_map(Group::followers).map(|backup| (backup, BTreeSet::new())).collect();
        for group in view.groups.values().filter(|group| group.is_open) {
            for backup in group.followers() {
                owners.entry(backup).and_modify(|owners| owners.extend(group.owner));
            }
        }
        let share = |(backup, owners): (NodeId, BTreeSet<NodeId>)| {
            Some((backup, for_guesses(cx, backup)? / owners.len().max(1) as u64))
        };
        self.shares = owners.into_iter().filter_map(share).collect();
    }

    /// For a new put. Gives the host that should be its backup, if any.
    pub(super) fn begin(
        &mut self,
        cx: &Context,
        (key, size): (CallKey, u64),
        is_aimed: bool,
        sizes: &Sizes,
    ) -> Option<NodeId> {
        let earned = size.saturating_mul(INTAKE_FOR_A_BYTE_PUT);
        self.credit = self.credit.saturating_add(earned).min(cx.settings().store_bytes);
        let series = series(key, size).filter(|_| !is_aimed)?;
        let (guess, forgotten) = self.habits.entry(series).or_default().begin(key.1);
        forgotten.into_iter().for_each(|value| _ = self.remembered.remove(&value));
        let host = guess?;
        if !self.ordinary.contains(&host) {
            *self.neighbours.get_mut(&host)? = cx.now();
        }
        let fits = sizes.kept_by(cx, host).saturating_add(size) <= *self.shares.get(&host)?;
        (fits || cx.has(Flaw::GuessBeyondShare)).then_some(host)
    }

    pub fn note_saved(&mut self, cx: &Context, key: CallKey, Handle { value, size, .. }: Handle) {
        let Some(series) = series(key, size) else { return };
        let backups: SmallVec<[NodeId; 4]> = cx.view().groups[&value.group()].followers().collect();
        if self.habits.get_mut(&series).is_some_and(|it| it.note_saved(key.1, value, &backups)) {
            self.remembered.insert(value, series);
        }
    }

    fn on_fetched(
        &mut self,
        cx: &mut Context,
        host: Option<NodeId>,
        value: ValueId,
        (aims, sizes): (&mut Aims, &Sizes),
    ) {
        let habit = self.remembered.get(&value).and_then(|series| self.habits.get_mut(series));
        if habit.is_some_and(|habit| habit.note_fetched(value, host))
            && let Some(host) = host
            && !self.ordinary.contains(&host)
            && !cx.is_laden(host)
            && let Some(replaced) = self.place_for(cx, host, aims, sizes)
            && aims.learn(cx, host)
        {
            self.neighbours.remove(&replaced);
            self.neighbours.insert(host, cx.now());
        }
    }

    /// The neighbour whose place this host would take, which is itself if it needs nobody's.
    fn place_for(&self, cx: &Context, host: NodeId, aims: &Aims, sizes: &Sizes) -> Option<NodeId> {
        if self.neighbours.len() < MOST_NEIGHBOURS || self.neighbours.contains_key(&host) {
            return Some(host);
        }
        let is_idle = |(node, at): &(&NodeId, &Time)| {
            **at + NEIGHBOUR_IDLE_AFTER <= cx.now() && sizes.kept_by(cx, **node) == 0
        };
        let idle = self.neighbours.iter().find(is_idle)?;
        aims.can_spare_a_group_for(cx, host).then_some(*idle.0)
    }

    pub fn remove_worker(&mut self, worker: u32) {
        for habit in [false, true].map(|is_long| self.habits.remove(&(worker, is_long))) {
            habit.iter().flat_map(Habit::values).for_each(|it| _ = self.remembered.remove(&it));
        }
    }
}

fn for_guesses(cx: &Context, host: NodeId) -> Option<u64> {
    Some(cx.view().members.get(&host)?.profile.store_bytes / PARTS_OF_A_STORE)
}

/// As a consumer.
impl Guesses {
    /// A worker here fetches the value, which this host does not keep.
    pub fn report(&mut self, cx: &mut Context, handle: Handle) {
        let Some(owner) = self.take_in(cx, handle) else { return };
        if self.feeders.len() > MOST_FEEDERS {
            self.feeders.retain(|_, at| cx.now() < *at + FEEDERS_COUNT_FOR);
        }
        let is_fed = self.feeders.len() > MOST_FEEDERS;
        cx.tell(owner, Message::Fetching { value: handle.value, is_fed });
    }

    /// For a fetch, or as a backup. Gives the value's owner, if guesses are made for such a value.
    pub fn take_in(&mut self, cx: &Context, handle: Handle) -> Option<NodeId> {
        let is_guessed = handle.size >= LEAST_BYTES && !handle.is_body;
        let owner = is_guessed.then(|| cx.view().owner_of(handle.value))??;
        if owner == cx.me() || !cx.is_member(owner) {
            return None;
        }
        match self.credit.checked_sub(handle.size) {
            Some(left) => {
                self.credit = left;
                self.feeders.remove(&owner);
            }
            None => _ = self.feeders.insert(owner, cx.now()),
        }
        Some(owner)
    }
}
