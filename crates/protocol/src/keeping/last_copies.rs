//! Backups give way to the last copies of a node that is stopping.
//!
//! Once every host has had no room for such a group, its owner *presses* its newcomer, and lets it [overdraw](super::overdrafts). That host is then
//! [`Load::Crowded`](crate::Load::Crowded): it is a newcomer in no other kind of group, and *yields* its place in groups
//! that have another keeper.
//!
//! Invariant: from when it asks to yield until it is refused, or the epoch ends, a keeper is nobody's heir to that group.
//! It goes only if another has since said that it is one. So of two that yield or stop, at most one counts on the other.

use std::{collections::BTreeSet, time::Duration};

use super::{Keeper, Replica, Role};
use crate::{Group, GroupId, Health, Message, NodeId, Step, Time, context::Context};

/// Time for a view, and for the room of what it takes away to come back.
const YIELD_EVERY: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// What a newcomer that has been pressed last found.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(super) struct Pressure {
    review_at: Time,
    may_fit: bool,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) enum Yielding {
    Asked(Time),
    Refused(Time),
    To(NodeId),
}

impl Replica {
    pub(super) fn is_yielding(&self) -> bool {
        matches!(self.yielding, Some(Yielding::Asked(_) | Yielding::To(_)))
    }

    pub(super) fn press_newcomer(&self, cx: &mut Context, id: GroupId) {
        let newcomer = cx.view().groups[&id].newcomer.filter(|_| self.is_pressing);
        newcomer.into_iter().for_each(|node| cx.tell(node, Message::MakeRoom(id)));
    }

    pub(super) fn step_to_give_way(
        &self,
        cx: &Context,
        group: &Group,
        health: &Health,
        is_crowded: bool,
    ) -> Option<Step> {
        if let Some(Yielding::To(heir)) = self.yielding {
            // Only a new epoch takes back a step that it has asked for.
            let may_go = is_crowded && !health.unheard.contains(&heir);
            return Some(if may_go { Step::Drop(cx.me()) } else { Step::Recruit(group.newcomer) });
        }
        let is_in_the_way = self.pressure.is_none() && !self.values.is_empty();
        (is_crowded && is_in_the_way && group.newcomer == Some(cx.me()))
            .then_some(Step::Recruit(None))
    }
}

impl Keeper {
    /// For a node that is stopping. Call it again and again.
    pub fn press_newcomers(&mut self, cx: &mut Context, silent: &BTreeSet<NodeId>) {
        let view = cx.view().clone();
        for (&id, replica) in &mut self.replicas {
            let (Role::Owner(_), Some(group)) = (&replica.role, view.groups.get(&id)) else {
                continue;
            };
            let is_ending = |keeper| keeper == cx.me() || cx.is_known_to_stop(keeper);
            let was_refused = || {
                !replica.full_until.is_empty() || view.members.keys().any(|it| cx.is_crowded(*it))
            };
            if !view.answering_keepers(group, silent).all(is_ending) {
                replica.is_pressing = false;
            } else if !replica.is_pressing
                && !replica.may_fit_somewhere(cx, group, silent)
                && was_refused()
            {
                replica.is_pressing = true;
                replica.allow_overdraft(cx, id, group);
                replica.press_newcomer(cx, id);
            }
        }
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.replicas.values().any(|replica| replica.pressure.is_some())
    }

    /// For a group that finds no room here. Returns whether this host is making enough.
    pub(super) fn makes_room_for(&mut self, cx: &mut Context, id: GroupId) -> bool {
        let Some(pressure) = self.replicas.get(&id).and_then(|it| it.pressure) else {
            return false;
        };
        if cx.now() < pressure.review_at {
            return pressure.may_fit;
        }
        let may_fit = self.yield_for(cx, id);
        self.replica(id).pressure = Some(Pressure { review_at: cx.now() + YIELD_EVERY, may_fit });
        may_fit
    }

    /// Nothing is given up for a group that would still not fit.
    fn yield_for(&mut self, cx: &mut Context, pressed: GroupId) -> bool {
        let (mut leaving_bytes, mut offers) = (0, Vec::new());
        for (&id, replica) in self.replicas.iter().filter(|(_, it)| it.pressure.is_none()) {
            let (Some(group), bytes) = (cx.view().groups.get(&id), replica.values.bytes()) else {
                continue;
            };
            match replica.yielding {
                _ if group.newcomer == Some(cx.me()) => leaving_bytes += bytes,
                Some(Yielding::To(_)) => leaving_bytes += bytes,
                Some(Yielding::Asked(at)) if cx.now() < at + YIELD_EVERY => leaving_bytes += bytes,
                Some(Yielding::Asked(_)) => {}
                Some(Yielding::Refused(at)) if cx.now() < at + ASK_AGAIN_AFTER => {}
                _ => offers.extend(Self::possible_heir(cx, group).map(|heir| {
                    ((group.keepers.len(), group.owner != Some(cx.me())), id, heir, bytes)
                })),
            }
        }
        let lacking =
            |replica: &Replica| Vec::from_iter(replica.values.amiss().map(|it| it.0.size));
        // What is free is less than the value that was refused.
        let own = lacking(&self.replicas[&pressed]);
        let least = own.iter().sum::<u64>() - own.iter().max().unwrap_or(&0);
        if leaving_bytes + offers.iter().map(|(.., bytes)| bytes).sum::<u64>() <= least {
            return false;
        }
        let is_rival = |(id, it): &(&GroupId, &Replica)| {
            **id != pressed && it.pressure.is_some_and(|pressure| pressure.may_fit)
        };
        let rivals = self.replicas.iter().filter(is_rival).flat_map(|(_, it)| lacking(it));
        let needed_bytes: u64 = rivals.chain(own).sum();
        offers.retain(|(.., bytes)| *bytes > 0);
        offers.sort_unstable();
        while leaving_bytes < needed_bytes
            && let Some((_, id, heir, bytes)) = offers.pop()
        {
            self.replica(id).yielding = Some(Yielding::Asked(cx.now()));
            cx.tell(heir, Message::Yield(id));
            leaving_bytes += bytes;
        }
        true
    }

    fn possible_heir(cx: &Context, group: &Group) -> Option<NodeId> {
        group.keepers.iter().copied().find(|keeper| {
            *keeper != cx.me()
                && cx.view().is_staying(*keeper)
                && !cx.is_known_to_stop(*keeper)
                && !cx.shut_off().contains(keeper)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Handle, Sequel, ValueId, ValuePage, fixture::*};

    /// `B` backs up 100 bytes for `A`, and has no room for these last copies of `C`'s.
    fn pressed(sizes: [u64; 2]) -> (Keeper, Context) {
        let (mut keeper, mut cx) = (Keeper::default(), context(B));
        let found = cx.view().open_groups_of(C).find(|(_, it)| !it.names(B));
        let (group, epoch) = found.map(|(id, it)| (id, it.epoch)).unwrap();
        cx.change([Change::Step { group, epoch, step: Step::Recruit(Some(B)) }]);
        keeper.install(&mut cx);
        let last =
            |(serial, size)| Handle { value: ValueId::new(group, serial), size, is_body: false };
        let (values, sequel) =
            ((1..).zip(sizes).map(last).collect(), Sequel::Tickets(Default::default()));
        let page = ValuePage { values, lost: Vec::new(), sequel };
        let inventory = Message::Inventory { group, puts: Vec::new(), page };
        for (from, message) in
            [(A, Message::Keep(handle(1))), (C, inventory), (C, Message::MakeRoom(group))]
        {
            keeper.receive(&mut cx, from, 2, message);
        }
        keeper.on_arrived(&mut cx, handle(1).value);
        keeper.on_no_room(&mut cx, ValueId::new(group, 1));
        (keeper, cx)
    }

    fn wants_to_go(keeper: &Keeper, cx: &Context, unheard: &[NodeId]) -> bool {
        let health = Health { unheard: unheard.iter().copied().collect(), ..Health::default() };
        let step = Change::Step { group: GROUP, epoch: cx.group().epoch, step: Step::Drop(B) };
        keeper.wanted_changes(cx, &health, &health).contains(&step)
    }

    #[test]
    fn a_keeper_that_yields_is_no_heir_and_goes_only_once_it_has_one() {
        for is_heir in [false, true] {
            let (mut keeper, mut cx) = pressed([50, 50]);
            assert!(cx.sent_to(A).contains(&Message::Yield(GROUP)));
            assert!(!keeper.heir_to(&cx).contains(&GROUP) && !wants_to_go(&keeper, &cx, &[]));
            keeper.receive(&mut cx, A, 2, Message::Inherits { group: GROUP, is_heir });
            assert_eq!(wants_to_go(&keeper, &cx, &[]), is_heir);
            assert_eq!(keeper.heir_to(&cx).contains(&GROUP), !is_heir);
            assert!(!wants_to_go(&keeper, &cx, &[A]));
        }
    }

    #[test]
    fn no_backup_gives_way_to_a_group_that_would_still_not_fit() {
        let (keeper, mut cx) = pressed([100, 100]);
        assert!(keeper.heir_to(&cx).contains(&GROUP));
        assert!(cx.sent_to(C).iter().any(|it| matches!(it, Message::NoRoomForInventory(_))));
    }
}
