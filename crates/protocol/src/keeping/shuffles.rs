//! Moving groups at random, for a repair that has no room though every host has made way and tried to overdraw.
//!
//! Such a repair may need a host to become fuller first, which no other [move](super::moves) allows. Its owner asks the hosts
//! for their room, has one of them move one group to wherever that fits, and asks again. Nobody
//! plans. See journal/decisions/shuffles.md.
//!
//! Invariants:
//!
//! - Each step is an ordinary move, so no group loses a copy or a rack by it.
//! - An owner does this for one group at a time, until that is whole. It takes at most [`MOST_STEPS`], and none unless the
//!   hosts' rooms add up to that group.

use std::{collections::BTreeMap, time::Duration};

use super::{
    Keeper, Role,
    moves::{ANSWERS_WITHIN, BEGIN_WITHIN, Need, hosts_to_ask, is_whole, may_take_my_place},
};
use crate::{
    Flaw, GroupId, Health, Message, NodeId, Occupancy, Time, context::Context,
    placement::choosing::scramble,
};

const MOST_STEPS: u32 = 128;
/// While no move could help.
const REST: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Shuffles {
    /// As an owner.
    walk: Option<Walk>,
    /// See [`Message::Shuffle`].
    asked: Option<Vec<(NodeId, u64)>>,
}

#[derive(Clone, Debug, Hash)]
struct Walk {
    group: GroupId,
    steps: u32,
    stage: Stage,
    until: Time,
}

#[derive(Clone, Debug, Hash)]
enum Stage {
    Resting,
    Asking(BTreeMap<NodeId, Option<Occupancy>>),
    Moving { asked_in: u64 },
}

impl Occupancy {
    fn beside_its_groups(&self) -> u64 {
        self.store_bytes.saturating_sub(self.kept_bytes)
    }
}

impl Shuffles {
    pub fn on_room(&mut self, cx: &mut Context, from: NodeId, room: Occupancy) {
        if let Some(Walk { stage: Stage::Asking(answers), .. }) = &mut self.walk {
            answers.entry(from).and_modify(|answer| *answer = Some(room));
            if answers.values().all(Option::is_some) {
                cx.want_view();
            }
        }
    }
}

impl Keeper {
    pub fn on_shuffle(&mut self, cx: &mut Context, rooms: Vec<(NodeId, u64)>) {
        self.shuffles.asked = Some(rooms);
        cx.want_view();
    }

    pub fn review_shuffles(&mut self, cx: &mut Context, health: &Health) {
        if let Some(rooms) = self.shuffles.asked.take() {
            self.move_any_group(cx, health, rooms);
        }
        let is_short =
            |it: &Walk| self.replicas.get(&it.group).is_some_and(|replica| replica.may_overdraw);
        let walk = self.shuffles.walk.clone().filter(is_short).or_else(|| {
            let stuck = self.replicas.iter().filter(|(id, _)| self.is_stuck(cx, health, **id));
            let (&group, _) = stuck.min_by_key(|(_, replica)| replica.values.bytes())?;
            Some(Walk { group, steps: 0, stage: Stage::Resting, until: cx.now() })
        });
        self.shuffles.walk = walk.map(|walk| self.walk_on(cx, health, walk));
    }

    /// Whether this node owns the group, and every other host has been unable even to overdraw for it.
    fn is_stuck(&self, cx: &Context, health: &Health, id: GroupId) -> bool {
        let replica = &self.replicas[&id];
        replica.may_overdraw
            && !cx.has(Flaw::NeverShuffle)
            && matches!(replica.role, Role::Owner(_))
            && cx.stays()
            && !health.is_isolated
            && cx.view().groups.get(&id).is_some_and(|group| {
                group.newcomer.is_some_and(|it| replica.full_until.contains_key(&it))
                    && !replica.may_fit_somewhere(cx, group, &health.unheard)
            })
    }

    fn walk_on(&mut self, cx: &mut Context, health: &Health, mut walk: Walk) -> Walk {
        let is_late = walk.until <= cx.now();
        let is_due = match &walk.stage {
            Stage::Resting => is_late,
            Stage::Asking(answers) => is_late || answers.values().all(Option::is_some),
            Stage::Moving { asked_in } => is_late || *asked_in < cx.view().number,
        };
        if !is_due || walk.steps > MOST_STEPS || !self.is_stuck(cx, health, walk.group) {
            return walk;
        }
        if let Stage::Asking(answers) = &walk.stage {
            let rooms = answers.iter().filter_map(|(host, room)| Some((*host, (*room)?))).collect();
            self.take_a_step(cx, &mut walk, rooms);
        } else if !is_any_move_under_way(cx, health) {
            let hosts = hosts_to_ask(cx, health).into_iter().chain([cx.me()]);
            let answers = BTreeMap::from_iter(hosts.map(|host| (host, None)));
            answers.keys().for_each(|host| cx.tell(*host, Message::AskRoom));
            (walk.stage, walk.until) = (Stage::Asking(answers), cx.now() + ANSWERS_WITHIN);
        }
        walk
    }

    fn take_a_step(&mut self, cx: &mut Context, walk: &mut Walk, rooms: Vec<(NodeId, Occupancy)>) {
        let (view, replica) = (cx.view().clone(), self.replicas.get_mut(&walk.group).unwrap());
        let (group, bytes) = (&view.groups[&walk.group], replica.values.bytes());
        let others = || rooms.iter().filter(|(host, _)| !group.keepers.contains(host));
        let all_the_room = rooms.iter().map(|(_, it)| it.beside_its_groups());
        (walk.stage, walk.until) = (Stage::Resting, cx.now() + REST);

        if let Some((host, _)) = others().find(|(_, it)| bytes <= it.beside_its_groups()) {
            // A newcomer fills as soon as it can. Any other host would have to wait for its turn.
            if walk.steps > 0 && group.newcomer != Some(*host) {
                walk.steps += 1;
                replica.full_until.remove(host);
                cx.want_view();
            }
        } else if walk.steps < MOST_STEPS
            && others().any(|(_, it)| bytes <= it.store_bytes)
            && bytes <= all_the_room.fold(0, u64::saturating_add)
        {
            let usable = |it: &Occupancy| it.beside_its_groups().min(it.keepable_bytes);
            let mut rooms = Vec::from_iter(rooms.iter().map(|(host, it)| (*host, usable(it))));
            rooms.sort_by_cached_key(|(host, _)| luck(cx, walk.steps, *host));
            cx.tell(rooms[0].0, Message::Shuffle(rooms));
            walk.steps += 1;
            walk.stage = Stage::Moving { asked_in: view.number };
            walk.until = cx.now() + BEGIN_WITHIN;
        }
    }

    fn move_any_group(&self, cx: &mut Context, health: &Health, rooms: Vec<(NodeId, u64)>) {
        let (from, mut choices) = (cx.me(), Vec::new());
        for (id, group, bytes) in self.movable(cx, health, Need::Overdrawn) {
            for &(to, room) in &rooms {
                if bytes <= room && may_take_my_place(cx, group, to) {
                    choices.extend(group.owner.map(|it| (luck(cx, id.0, to), it, id, to)));
                }
            }
        }
        if let Some((_, owner, group, to)) = choices.into_iter().min() {
            cx.tell(owner, Message::Move { group, from, to });
        } else if let Some(&(next, _)) =
            rooms.iter().rposition(|(host, _)| *host == from).and_then(|it| rooms.get(it + 1))
        {
            cx.tell(next, Message::Shuffle(rooms));
        }
    }
}

fn is_any_move_under_way(cx: &Context, health: &Health) -> bool {
    let mut filling = cx.view().groups.values().filter(|it| it.newcomer.is_some());
    filling.any(|group| is_whole(cx, health, group))
}

/// It differs in each view.
fn luck(cx: &Context, number: u32, host: NodeId) -> u32 {
    scramble((NodeId(cx.view().number as u32), NodeId(number)), host)
}
