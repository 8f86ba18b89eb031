//! Views and memberships: taking up each group's role, and asking for changes.

use std::{mem::take, time::Duration};

use super::{
    Bytes, FULL_FOR, Follower, Keeper, Owner, Replica, Role, Store, Wait,
    repair::{Attempt, Repair, Situation},
};
use crate::{Change, Flaw, Group, GroupId, Health, NodeId, TicketOp, Time, context::Context};

/// A backup that lacks values for this long may never get them all, though some trickle in.
const STUCK_AFTER: Duration = Duration::from_secs(30);

impl Keeper {
    pub fn from_store(store: Store) -> Self {
        store.keeper
    }

    /// Even a newcomer keeps what it has, since a view that it has not seen may have promoted it.
    pub fn into_store(mut self) -> Store {
        for replica in self.replicas.values_mut() {
            let awaited = replica.values.that_are(Bytes::Awaited);
            for value in awaited.into_iter().chain(replica.puts()).map(|handle| handle.value) {
                replica.values.remove(&value);
                self.tickets.end_all_of(value);
            }
            *replica = Replica {
                values: take(&mut replica.values).without_doubts(),
                ..Replica::default()
            };
        }
        Store {
            keeper: Self { replicas: self.replicas, tickets: self.tickets, ..Self::default() },
            ..Store::default()
        }
    }

    pub fn install(&mut self, cx: &mut Context) {
        let (view, me) = (cx.view().clone(), cx.me());
        self.lists.install(cx);
        self.offers.install(cx);
        // An unrecorded group may name this store by an earlier membership.
        let is_named = |id: &GroupId| {
            view.groups.get(id).is_some_and(|group| group.names(me))
                || cx.unrecorded().get(*id).is_some()
        };
        for id in self.replicas.keys().copied().filter(|id| !is_named(id)).collect::<Vec<_>>() {
            let replica = self.replicas.remove(&id).filter(|_| !cx.has(Flaw::KeepDisowned));
            replica.into_iter().for_each(|replica| self.disown(id, replica.values));
        }
        self.forget_some_disowned(cx);
        for (&id, group) in view.groups.iter().filter(|(_, group)| group.names(me)) {
            if self.replicas.entry(id).or_default().epoch != group.epoch {
                self.begin_epoch(cx, id, group);
            }
            if let Some(owner) = self.owner(id) {
                for (ticket, values) in owner.end_unanswered_saves(cx) {
                    self.apply(cx, &TicketOp::End(ticket), &values);
                }
            }
            self.owner(id).into_iter().for_each(|owner| owner.ask_leavers_to_forgo(cx));
            self.resume_saves(cx, id, Wait::Keepers);
        }
        if cx.has(Flaw::NoBarrier) {
            self.free_all_unheld(cx);
        }
        self.review_load(cx);
    }

    /// The steps that this node knows to be safe and useful in the present view.
    /// `wary` takes the members that are shut off for unheard. A group goes by that unless it is short
    /// of keepers that answer and has no other host to turn to, since a copy there is better than none.
    pub fn wanted_changes(&self, cx: &Context, health: &Health, wary: &Health) -> Vec<Change> {
        let (mut last_resort, mut repair) = (Repair::new(cx, health), Repair::new(cx, wary));
        let view = cx.view();
        let is_stuck = |group: &Group| {
            let answers = |node: &&NodeId| cx.is_member(**node) && !health.unheard.contains(node);
            let is_sound = |node: &NodeId| view.is_staying(*node) && !wary.unheard.contains(node);
            group.keepers.iter().filter(answers).count() < view.copies
                && !view.members.keys().any(|n| is_sound(n) && !group.keepers.contains(n))
        };
        let is_crowded = self.is_crowded();
        let change = |(&id, replica): (&GroupId, &Replica)| {
            let group = &view.groups[&id];
            let repair = if is_stuck(group) { &mut last_resort } else { &mut repair };
            let step = if let Some(step) = replica.step_to_give_way(cx, group, health, is_crowded) {
                Some(step)
            } else if let Role::Owner(owner) = &replica.role {
                // No newcomer could get such a value, and its tries would count towards a bad block.
                let doubted = replica.values.doubted();
                let is_stranded = doubted.iter().any(|value| owner.backups_of(*value) == 0);
                let full = replica
                    .full_until
                    .iter()
                    .filter(|(node, until)| cx.now() < **until || group.names(**node))
                    .filter(|(node, _)| !(is_stranded && group.keepers.contains(node)));
                let age = |until: &Time| FULL_FOR.saturating_sub(until.saturating_sub(cx.now()));
                let stuck =
                    replica.lacking_since.iter().filter(|it| *it.1 + STUCK_AFTER <= cx.now());
                let situation = Situation {
                    is_empty: replica.values.is_empty(),
                    has_saved_values: replica.values.len() > owner.unsaved_puts(),
                    is_newcomer_ready: owner.is_newcomer_ready(),
                    is_newcomer_too_small: group.newcomer.is_some_and(|node| {
                        let store_bytes = view.profile_of(node).map_or(0, |it| it.store_bytes);
                        let mut lacked =
                            owner.lacked_by(node).filter_map(|v| replica.values.get(&v));
                        lacked.any(|stored| stored.size > store_bytes)
                    }),
                    is_newcomer_spared: replica.attempt.is_some_and(|it| it.is_spared(cx.now())),
                    lacking: owner.lacking().collect(),
                    stuck: stuck.map(|(node, _)| *node).collect(),
                    informed: owner.informed().collect(),
                    leavers: owner.leavers(),
                    has_unreadable_values: owner.inquiries.len() > 0,
                    has_doubts: !doubted.is_empty() && !is_stranded,
                    is_pressing: replica.is_pressing,
                    moving: replica.moving.filter(|it| it.stands(group, cx.now())),
                    misfits: match replica.full_until.is_empty() {
                        true => Default::default(),
                        false => self.rooms.misfits(cx, replica.values.bytes()),
                    },
                    lacks_room: owner.inquiries.lack_room(),
                    full: full.map(|(node, until)| (*node, age(until))).collect(),
                };
                repair.step_as_owner(group, &situation)
            } else {
                repair.step_as_follower(group)
            };
            step.map(|step| Change::Step { group: id, epoch: group.epoch, step })
        };
        self.replicas.iter().filter_map(change).collect()
    }

    fn begin_epoch(&mut self, cx: &mut Context, id: GroupId, group: &Group) {
        let Some(owner) = group.owner else { return self.replica(id).role = Role::None };
        let role = if owner == cx.me() {
            // What a keeper lacks was never saved, or has been freed.
            let mut gone = self.replicas[&id].values.that_are(Bytes::Awaited);
            if cx.has(Flaw::ForgetUnreadable) {
                gone.extend(self.replicas[&id].values.that_are(Bytes::Unreadable));
            }
            gone.into_iter().for_each(|handle| self.forget(cx, handle.value));
            let replica = &self.replicas[&id];
            let puts = if group.is_open { replica.puts() } else { Vec::new() };
            let (page, _) = self.page(cx, id, None, |v| group.is_open && replica.is_saving(v));
            let is_same_tenure = group.owner_since <= replica.epoch;
            let mut owner = Owner::begin(cx, id, group, puts, page);
            if let Some(last) = self.owner(id).filter(|_| is_same_tenure) {
                owner.unconfirmed = take(&mut last.unconfirmed);
            }
            Role::Owner(owner)
        } else {
            Role::Follower(Follower::new(id, owner))
        };
        let replica = self.replicas.get_mut(&id).expect("the caller has made it");
        let is_named_anew = group.newcomer == Some(cx.me()) && replica.epoch < group.newcomer_since;
        replica.may_overdraw &= owner == cx.me() && matches!(replica.role, Role::Owner(_));
        (replica.epoch, replica.role) = (group.epoch, role);
        (replica.pressure, replica.yielding) = (None, None);
        replica.is_pressing &= owner == cx.me();
        replica.moving.take_if(|it| owner != cx.me() || group.newcomer != Some(it.to));
        replica.tell_of_overdraft(cx, id);
        replica.press_newcomer(cx, id);
        if is_named_anew {
            // If it has copies, it has skipped a view that left it out. They are no better than spares.
            for handle in replica.values.that_are(Bytes::Here) {
                replica.values.set_bytes(handle.value, Bytes::Awaited);
            }
        }
        let newcomer = group.newcomer.filter(|_| owner == cx.me());
        replica.attempt = newcomer.map(|node| Attempt::after(replica.attempt, node, cx));
        replica.lacking_since.retain(|node, _| owner == cx.me() && group.names(*node));
        replica.full_until.retain(|node, until| {
            let is_recent = cx.now() < *until && group.newcomer != Some(*node);
            cx.is_member(*node) && (is_recent || group.keepers.contains(node))
        });
        if owner == cx.me() {
            replica.values.that_are(Bytes::Unreadable).into_iter().for_each(|h| self.mend(cx, h));
        }
    }
}
