//! Gathers joins, expulsions and members' changes into the next view.
//!
//! Invariants:
//!
//! - A join is carried out once at most, and never after its sender has left.
//! - Nor after its sender was declared dead, unless that has seen so.
//! - A join strikes only stores that it names, and that had its seat and address.
//! - Each number of a member's changes is carried out once at most.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use crate::{
    Change, Flaw, GroupId, NodeId, Settings, Time, View,
    table::{Changes, Difference, Entry, Join, Table},
};

/// A view takes this many joins, or one for each this many members if that is more. Every member goes through
/// every view, so with a fixed number the work of a start would grow with the cube of the hosts.
const JOINS_IN_A_VIEW: usize = 16;

/// Every member works on each view. So the next waits this long for each member, up to a limit.
const REST: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(100));

/// A view with no join rests at least this long for each member, so a large failure is repaired in few views.
const LEAST_REPAIR_REST: Duration = Duration::from_micros(500);

/// After a view that opens groups for which no put waits, the next of those wait for longer.
const AIMED_REST: (Duration, Duration) = (Duration::from_millis(30), Duration::from_secs(2));

#[derive(Clone, Debug, Hash)]
pub(super) struct Views {
    settings: Settings,
    /// Expulsions and deaths that need no more evidence.
    decided: Vec<Change>,
    /// The empty groups of those that leave, each with the view since which its owner has had it.
    left_empty: BTreeMap<GroupId, u64>,
    /// By store.
    joins: BTreeMap<u64, Join>,
    /// Each with whether it can wait.
    asked: BTreeMap<NodeId, (Changes, bool)>,
    rests_until: Time,
    aimed_rest_until: Time,
}

impl Views {
    pub fn new(settings: &Settings) -> Self {
        let (decided, left_empty, joins, asked, rests_until, aimed_rest_until) = Default::default();
        Self {
            settings: settings.clone(),
            decided,
            left_empty,
            joins,
            asked,
            rests_until,
            aimed_rest_until,
        }
    }

    pub fn decide(&mut self, change: Change) {
        if !self.decided.contains(&change) {
            self.decided.push(change);
        }
    }

    pub fn ask_to_join(&mut self, join: Join) {
        let is_later = |other: &Join| other.departures > join.departures;
        if !self.joins.get(&join.profile.store).is_some_and(is_later) {
            self.joins.insert(join.profile.store, join);
        }
    }

    pub fn drop_joins(&mut self) {
        self.joins.clear();
    }

    /// The next view is made at once.
    pub fn end_rest(&mut self) {
        self.rests_until = Time::ZERO;
    }

    pub fn leave(&mut self, view: &View, store: u64, empty: Vec<(GroupId, u64)>) {
        self.joins.remove(&store);
        self.left_empty.extend(empty);
        let own = view.known().filter(|(_, profile)| profile.store == store);
        own.for_each(|(node, _)| self.decide(Change::Dead(node)));
    }

    pub fn ask_for(&mut self, table: &Table, changes: Changes) {
        if self.is_awaited(table, &changes) {
            let can_wait = changes.changes.iter().all(|change| self.can_wait(&table.view, change));
            self.asked.insert(changes.node, (changes, can_wait));
        }
    }

    pub fn next_timer(&self, are_orders_due: bool) -> Option<Time> {
        let is_urgent = are_orders_due
            || !self.decided.is_empty()
            || !self.joins.is_empty()
            || !self.asked.values().all(|(_, can_wait)| *can_wait);
        let aimed = (!self.asked.is_empty()).then_some(self.aimed_rest_until.max(self.rests_until));
        is_urgent.then_some(self.rests_until).or(aimed)
    }

    pub fn poll(
        &mut self,
        now: Time,
        table: &Table,
        orders: impl FnOnce() -> Vec<Change>,
    ) -> Option<Entry> {
        let view = &*table.view;
        let mut changes = (self.rests_until <= now).then(orders)?;
        changes.append(&mut self.decided);
        changes.retain(|change| match change {
            Change::Expel(node) => view.members.contains_key(node),
            Change::Dead(node) => table.may_run(*node),
            _ => false,
        });
        let is_dead = |node| !table.may_run(node) || changes.contains(&Change::Dead(node));
        self.joins.retain(|_, join| !join.former.is_some_and(is_dead));
        changes.extend(self.take_joins(view));
        let empty =
            take(&mut self.left_empty).into_iter().filter(|it| view.groups.contains_key(&it.0));
        changes.extend(empty.map(|(group, owner_since)| Change::Vacate { group, owner_since }));

        let mut settled = Vec::new();
        let is_resting = now < self.aimed_rest_until;
        for (node, (asked, can_wait)) in take(&mut self.asked) {
            if is_resting && can_wait {
                self.asked.insert(node, (asked, can_wait));
            } else if self.is_awaited(table, &asked) {
                settled.push(node);
                changes.extend(asked.changes.into_iter().filter(|it| is_allowed(view, it)));
            }
        }
        if changes.is_empty() && settled.is_empty() {
            return None;
        }
        let rest = |(each, most): (Duration, Duration)| most.min(each * view.members.len() as u32);
        let least = match changes.iter().filter(|it| matches!(it, Change::Join(_))).count() {
            0 => LEAST_REPAIR_REST * view.members.len() as u32,
            joins => rest(REST) * (joins / JOINS_IN_A_VIEW) as u32,
        };
        self.rests_until = now + rest(REST).max(least);
        if changes.iter().any(|change| self.can_wait(view, change)) {
            self.aimed_rest_until = now + rest(AIMED_REST);
        }
        Some(Entry::View { difference: Difference::made_by(changes, view), settled })
    }

    /// No put waits for an aimed group or a twin. Beyond a mesh, hundreds of owners want twins at about the same time.
    fn can_wait(&self, view: &View, change: &Change) -> bool {
        match change {
            Change::Open(keepers) if !self.settings.is_mesh(view) => {
                view.groups.values().any(|it| it.is_open && it.keepers[..] == keepers[..])
            }
            other => matches!(other, Change::OpenAimed(_)),
        }
    }

    fn is_awaited(&self, table: &Table, changes: &Changes) -> bool {
        table.view.members.contains_key(&changes.node)
            && (changes.number == table.changes_settled(changes.node) + 1
                || self.settings.has(Flaw::RepeatChanges))
    }

    /// If nobody has left since a join was asked for, and its store is no member, it has not been
    /// carried out. Its sender asks again in each view.
    fn take_joins(&mut self, view: &View) -> Vec<Change> {
        if self.joins.is_empty() {
            return Vec::new();
        }
        let stores = BTreeSet::from_iter(view.members.values().map(|member| member.profile.store));
        self.joins.retain(|store, join| {
            (join.departures == view.departures() || self.settings.has(Flaw::StaleJoin))
                && !stores.contains(store)
        });
        let mut changes = Vec::new();
        let most = JOINS_IN_A_VIEW.max(view.members.len() / JOINS_IN_A_VIEW);
        let joins = std::iter::from_fn(|| self.joins.pop_first()).take(most);
        for (id, (_, join)) in (view.next_joiner().0..).zip(joins) {
            let Join { profile, predecessors, is_draining, .. } = join;
            let struck = view.known().filter(|(_, old)| {
                let is_proven = predecessors.contains(&old.store) && old.seat == profile.seat;
                (old.address == profile.address && old.store != profile.store)
                    && (is_proven || self.settings.has(Flaw::StrikeNamesake))
            });
            changes.extend(struck.map(|(node, _)| Change::Dead(node)));
            changes.push(Change::Join(profile));
            changes.extend(is_draining.then_some(Change::Drain(NodeId(id))));
        }
        changes
    }
}

/// Joins, expulsions, deaths and goodbyes have requests and rules of their own.
fn is_allowed(view: &View, change: &Change) -> bool {
    match change {
        Change::Join(_) | Change::Expel(_) | Change::Dead(_) | Change::Vacate { .. } => false,
        Change::Undrain(node) => view.can_undrain(*node),
        _ => true,
    }
}
