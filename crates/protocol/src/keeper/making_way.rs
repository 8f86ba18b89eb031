//! Moving groups off a host, so that one which fits nowhere can be repaired onto it.
//!
//! An owner stays with a full newcomer, or comes back to it, only once every other host has been full too. That
//! newcomer then asks who has room, and asks the owners of some of its groups to put such a host in its place.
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
        let is_under_way = |(&(moved, to), &at): (&(GroupId, NodeId), &Time)| {
            now < at + ASK_EVERY
                || view.groups.get(&moved).is_some_and(|it| it.newcomer == Some(to))
        };
        if jams.moves.iter().any(is_under_way) {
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
        let shortfall = self.shortfall(cx, id, unused_bytes);
        let Some(moves) = shortfall.and_then(|bytes| self.plan(cx, bytes)) else { return false };
        for (group, to) in moves {
            self.jams.moves.insert((group, to), now);
            ask_to_move(cx, group, cx.me(), to);
        }
        may_stay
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
    fn plan(&self, cx: &Context, mut needed_bytes: u64) -> Option<Vec<(GroupId, NodeId)>> {
        let (view, me) = (cx.view(), cx.me());
        let mut groups = Vec::from_iter(self.replicas.iter().filter_map(|(id, replica)| {
            let (group, bytes) = (view.groups.get(id)?, replica.values.bytes());
            let is_settled = group.newcomer.is_none()
                && group.keepers.len() == view.copies
                && group.keepers.iter().all(|keeper| view.is_staying(*keeper));
            (is_settled && bytes > 0).then_some((*id, group, bytes))
        }));
        let (mut rooms, mut moves) = (self.jams.answers.clone(), Vec::new());
        rooms.retain(|host, _| view.is_staying(*host) && !cx.is_known_to_stop(*host));
        while needed_bytes > 0 {
            // A change of owner costs every host a report, so backups go first.
            let (index, _) = groups.iter().enumerate().min_by_key(|(_, (_, group, bytes))| {
                (group.owner == Some(me), *bytes < needed_bytes, bytes.abs_diff(needed_bytes))
            })?;
            let (id, group, bytes) = groups.swap_remove(index);
            let hosts = rooms.iter_mut().filter(|(host, [_, keepable])| {
                *keepable >= bytes
                    && !group.names(**host)
                    && !self.jams.moves.contains_key(&(id, **host))
                    && keeps_its_racks(cx, group, **host)
            });
            if let Some((host, room)) = hosts.min_by_key(|(_, room)| Reverse(**room)) {
                *room = room.map(|it| it.saturating_sub(bytes));
                needed_bytes = needed_bytes.saturating_sub(bytes);
                moves.push((id, *host));
            }
        }
        Some(moves)
    }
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
