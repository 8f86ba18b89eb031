//! Moving groups off a host, so that one which fits nowhere can be repaired onto it.
//!
//! An owner stays with a full newcomer, or comes back to it, only once every other host has been full too. That
//! newcomer then asks who has room, and asks the owners of some of its groups to put such a host in its place.
//! If none has room for a group that would be enough, it asks one to make way for that group in turn.
//!
//! Invariants: a move is a repair, so a keeper goes only once its successor has everything. Nothing is moved for
//! a group that would still not fit, and a move that meets any trouble is called off. See journal/making-way.md.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use super::{Keeper, Role};
use crate::{Group, GroupId, Message, NodeId, Time, ValueId, View, context::Context};

/// An owner that has another host to try has left by then.
const JAMMED_AFTER: Duration = Duration::from_secs(1);
const ANSWERS_WITHIN: Duration = Duration::from_millis(250);
/// Also the time in which a move must begin.
const ASK_EVERY: Duration = Duration::from_secs(2);
/// How long a newcomer may put off saying that it is full, which would end its turn.
const LONGEST_STAY: Duration = Duration::from_secs(3);
/// Hosts that make way at once would take each other's room.
const PASS_ON_EVERY: Duration = Duration::from_secs(10);
/// Longer than an owner takes to come back to a full host.
const REMEMBER_FOR: Duration = Duration::from_secs(90);

/// What an owner has been asked.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Move {
    pub from: NodeId,
    pub to: NodeId,
    pub asked_at: Time,
}

impl Move {
    pub fn stands(&self, group: &Group, now: Time) -> bool {
        group.newcomer.map_or(now < self.asked_at + ASK_EVERY, |node| node == self.to)
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Jams {
    refusals: BTreeMap<GroupId, Refusal>,
    asked_at: Option<Time>,
    /// As in [`Message::Room`].
    answers: BTreeMap<NodeId, [u64; 2]>,
    /// When each move was asked for. One that has failed is not soon tried again.
    moves: BTreeMap<(GroupId, NodeId), Time>,
    /// When each host was asked to make way for a group that is kept here.
    passed_on: BTreeMap<(GroupId, NodeId), Time>,
}

/// Of a group that this host has had no room for, as its newcomer.
#[derive(Clone, Copy, Debug, Hash)]
struct Refusal {
    first: Time,
    last: Time,
    /// The view in which its latest turn began, and when that first found no room.
    turn: (u64, Time),
    planned_at: Option<Time>,
}

impl Jams {
    pub fn on_answer(&mut self, from: NodeId, measures: [u64; 2]) {
        self.answers.extend(self.asked_at.map(|_| (from, measures)));
    }

    pub fn forget_old(&mut self, now: Time) {
        self.refusals.retain(|_, it| now < it.last + REMEMBER_FOR);
        self.moves.retain(|_, at| now < *at + REMEMBER_FOR);
        self.passed_on.retain(|_, at| now < *at + REMEMBER_FOR);
    }

    fn has_moves_under_way(&self, view: &View, now: Time) -> bool {
        self.moves.iter().any(|(&(moved, to), &at)| {
            now < at + ASK_EVERY
                || view.groups.get(&moved).is_some_and(|it| it.newcomer == Some(to))
        })
    }

    fn start(&mut self, cx: &mut Context, moves: Vec<(GroupId, NodeId)>) {
        for (group, to) in moves {
            self.moves.insert((group, to), cx.now());
            ask_to_move(cx, group, cx.me(), to);
        }
    }
}

impl Keeper {
    /// For a value that finds no room here. Returns whether its owner should not be told so yet.
    pub(super) fn makes_way(
        &mut self,
        cx: &mut Context,
        value: ValueId,
        unused_bytes: u64,
    ) -> bool {
        let (view, now, id) = (cx.view().clone(), cx.now(), value.group());
        let (Some(group), Some(replica)) = (view.groups.get(&id), self.replicas.get(&id)) else {
            return false;
        };
        // For last copies, backups give way without moving.
        if group.newcomer != Some(cx.me())
            || !matches!(&replica.role, Role::Follower(it) if it.is_missing(value))
            || group.owner.is_some_and(|owner| cx.is_known_to_stop(owner))
            || !cx.stays()
            || self.is_crowded()
        {
            return false;
        }
        let (jams, turn) = (&mut self.jams, (group.newcomer_since, now));
        let is_moving = jams.has_moves_under_way(&view, now);
        let new = Refusal { first: now, last: now, turn, planned_at: None };
        let refusal = jams.refusals.entry(id).or_insert(new);
        refusal.last = now;
        if refusal.turn.0 != turn.0 {
            (refusal.turn, refusal.planned_at) = (turn, None);
        }
        if now < refusal.first + JAMMED_AFTER {
            return false;
        }
        let may_stay = now < refusal.turn.1 + LONGEST_STAY;
        if is_moving {
            return may_stay;
        }
        let Some(asked_at) = jams.asked_at.filter(|at| now < *at + ASK_EVERY) else {
            jams.forget_old(now);
            (jams.asked_at, jams.answers) = (Some(now), BTreeMap::new());
            let me = cx.me();
            let others = view.members.keys().filter(|it| **it != me && view.is_staying(**it));
            others.for_each(|host| cx.tell(*host, Message::AskRoom));
            return may_stay;
        };
        if now < asked_at + ANSWERS_WITHIN {
            return may_stay;
        }
        if refusal.planned_at.is_some_and(|at| now < at + ANSWERS_WITHIN * 4) {
            return false;
        }
        refusal.planned_at = Some(now);
        let Some(shortfall) = self.shortfall(cx, id, unused_bytes) else { return false };
        match self.plan(cx, shortfall, self.jams.answers.clone()) {
            Some(moves) => self.jams.start(cx, moves),
            None => return self.passes_on(cx, shortfall, unused_bytes) && may_stay,
        }
        may_stay
    }

    /// Finds the host that is nearest to having room for one group that would free enough here, and asks it for
    /// the rest. A later plan finds that room. Returns whether anything was asked.
    fn passes_on(&mut self, cx: &mut Context, shortfall: u64, unused_bytes: u64) -> bool {
        let (now, mut rooms) = (cx.now(), self.jams.answers.clone());
        rooms.retain(|host, _| may_receive(cx, *host));
        let is_due = self.jams.passed_on.values().all(|at| now >= *at + PASS_ON_EVERY);
        let mut choices = Vec::new();
        for (id, group, bytes) in self.movable(cx.view()).filter(|it| it.2 >= shortfall) {
            for (&host, [_, keepable]) in &rooms {
                let needed_bytes = bytes.saturating_sub(*keepable);
                let may_ask = is_due && !self.jams.passed_on.contains_key(&(id, host));
                if (needed_bytes == 0 || may_ask) && self.may_move(cx, id, group, host) {
                    choices.push((needed_bytes, bytes, id, host));
                }
            }
        }
        let Some((needed_bytes, bytes, id, host)) = choices.into_iter().min() else { return false };
        // The plan gave this room to smaller groups, perhaps to those that have just left it.
        if needed_bytes == 0 {
            self.jams.start(cx, vec![(id, host)]);
            return true;
        }
        rooms.remove(&host);
        rooms.insert(cx.me(), [unused_bytes.min(bytes - shortfall); 2]);
        self.jams.passed_on.insert((id, host), now);
        cx.tell(host, Message::MakeWay { needed_bytes, rooms: Vec::from_iter(rooms) });
        true
    }

    /// It moves enough or nothing, and passes nothing on.
    pub fn on_make_way(
        &mut self,
        cx: &mut Context,
        needed_bytes: u64,
        rooms: Vec<(NodeId, [u64; 2])>,
    ) {
        self.jams.forget_old(cx.now());
        if cx.stays()
            && !self.is_crowded()
            && !self.jams.has_moves_under_way(cx.view(), cx.now())
            && let Some(moves) = self.plan(cx, needed_bytes, BTreeMap::from_iter(rooms))
        {
            self.jams.start(cx, moves);
        }
    }

    /// How much more room the group needs here. Absent if no room would help, or another host has enough by now.
    fn shortfall(&self, cx: &Context, id: GroupId, unused_bytes: u64) -> Option<u64> {
        let (group, values) = (&cx.view().groups[&id], &self.replicas[&id].values);
        let lacking = || values.amiss().map(|(it, _)| it.size);
        let has_room = |(host, room): (&NodeId, &[u64; 2])| {
            !group.names(*host) && room.iter().all(|it| *it >= values.bytes())
        };
        if lacking().max()? > cx.settings().store_bytes.min(cx.settings().capacity)
            || self.jams.answers.iter().any(has_room)
        {
            return None;
        }
        let kept = self.replicas.iter().map(|(other, it)| {
            let absent = it.values.amiss().filter(|_| *other != id).map(|(it, _)| it.size);
            absent.fold(it.values.bytes(), u64::saturating_sub)
        });
        let to_keep = kept.fold(0, u64::saturating_add).saturating_sub(cx.settings().capacity);
        let to_store = lacking().fold(0, u64::saturating_add).saturating_sub(unused_bytes);
        Some(to_keep.max(to_store)).filter(|bytes| *bytes > 0)
    }

    /// Moves that free so much: of the smallest group that is enough, or else the largest, and so on.
    fn plan(
        &self,
        cx: &Context,
        mut needed_bytes: u64,
        mut rooms: BTreeMap<NodeId, [u64; 2]>,
    ) -> Option<Vec<(GroupId, NodeId)>> {
        let (me, mut moves) = (cx.me(), Vec::new());
        let mut groups = Vec::from_iter(self.movable(cx.view()));
        rooms.retain(|host, _| may_receive(cx, *host));
        while needed_bytes > 0 {
            // A change of owner costs every host a report, so backups go first.
            let (index, _) = groups.iter().enumerate().min_by_key(|(_, (_, group, bytes))| {
                (group.owner == Some(me), *bytes < needed_bytes, bytes.abs_diff(needed_bytes))
            })?;
            let (id, group, bytes) = groups.swap_remove(index);
            let hosts = rooms.iter_mut().filter(|(host, [_, keepable])| {
                *keepable >= bytes && self.may_move(cx, id, group, **host)
            });
            if let Some((host, room)) = hosts.min_by_key(|(_, room)| Reverse(**room)) {
                *room = room.map(|it| it.saturating_sub(bytes));
                needed_bytes = needed_bytes.saturating_sub(bytes);
                moves.push((id, *host));
            }
        }
        Some(moves)
    }

    /// The groups here that need no repair, each with its bytes.
    fn movable<'a>(&self, view: &'a View) -> impl Iterator<Item = (GroupId, &'a Group, u64)> {
        self.replicas.iter().filter_map(|(id, replica)| {
            let (group, bytes) = (view.groups.get(id)?, replica.values.bytes());
            let is_settled = group.newcomer.is_none()
                && group.keepers.len() == view.copies
                && group.keepers.iter().all(|keeper| view.is_staying(*keeper));
            (is_settled && bytes > 0).then_some((*id, group, bytes))
        })
    }

    fn may_move(&self, cx: &Context, id: GroupId, group: &Group, to: NodeId) -> bool {
        !group.names(to)
            && !self.jams.moves.contains_key(&(id, to))
            && keeps_its_racks(cx, group, to)
    }
}

fn may_receive(cx: &Context, host: NodeId) -> bool {
    cx.view().is_staying(host) && !cx.is_known_to_stop(host)
}

/// Asks for the places that this node had in that view, and has lost to others since.
pub(crate) fn take_places_back(cx: &mut Context, before: &View) {
    let (view, me) = (cx.view().clone(), cx.me());
    for (id, old) in before.groups.iter().filter(|(_, it)| it.keepers.contains(&me)) {
        if let Some(group) = view.groups.get(id).filter(|it| !it.names(me))
            && let Some(&successor) = group.keepers.iter().find(|it| !old.keepers.contains(it))
        {
            ask_to_move(cx, *id, successor, me);
        }
    }
}

fn ask_to_move(cx: &mut Context, group: GroupId, from: NodeId, to: NodeId) {
    if let Some(owner) = cx.view().groups[&group].owner {
        cx.tell(owner, Message::Move { group, from, to });
    }
}

fn keeps_its_racks(cx: &Context, group: &Group, successor: NodeId) -> bool {
    let after = group.keepers.iter().map(|it| if *it == cx.me() { successor } else { *it });
    cx.view().spans_racks(&Vec::from_iter(after)) || !cx.view().spans_racks(&group.keepers)
}
