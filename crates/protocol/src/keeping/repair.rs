//! What a keeper asks of the view, so that its group has enough keepers that answer.
//!
//! A keeper is *fit* if it is a member, is not being drained, is heard from, has room for its inventory, and
//! doubts none of its copies. A group that is short of fit keepers gets a newcomer, which replaces an unfit one once
//! it has everything. So a false alarm costs only copying. A backup is replaced in the same way if
//! all the keepers are in one rack, and a member of another can take its place. A newcomer that
//! can't get some values may take a place that is free, or join beside an absent keeper, so that the
//! others have their copy. The group then has a keeper too many, until enough have everything.
//!
//! Invariant: no step here leaves a group short of keepers. One that may be alive loses its place only to
//! a replacement that has everything, however long ticket calls must wait for that. Only a backup that is
//! being drained does with less: its replacement may lack what it lacks too, and has agreed not to pull.
//! A newcomer that is shut off, or that an isolated owner has named, joins beside a silent keeper.

use std::{collections::BTreeMap, time::Duration};

use super::moves::{Move, keeps_its_racks};
use crate::{
    Flaw, Group, Health, NodeId, Step, Time,
    context::Context,
    placement::choosing::{MOST_GROUPS_PER_NODE, Placement},
};

/// While every member is full, each is tried again this often. A try costs a view and some copying.
const TRY_FULL_EVERY: Duration = Duration::from_secs(10);

/// A repair may lose this much time to slow newcomers before any is spared, since several may be sick.
const FREELY_WASTED: Duration = Duration::from_secs(10);

/// One newcomer's turn at a repair. A slow one gives way, and what it has copied is thrown away.
///
/// Invariant: each has at least as long as all the slow ones before it had together, less
/// [`FREELY_WASTED`]. So even if every host seems slow while it fills, a long repair takes only about
/// three times as long.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Attempt {
    newcomer: NodeId,
    began: Time,
    wasted_before: Duration,
}

impl Attempt {
    pub fn after(last: Option<Self>, newcomer: NodeId, cx: &Context) -> Self {
        let wasted_before = match last {
            Some(last) if last.newcomer == newcomer => return last,
            Some(last) if cx.slow().contains(&last.newcomer) => {
                last.wasted_before + cx.now().saturating_sub(last.began)
            }
            Some(last) => last.wasted_before,
            None => Duration::ZERO,
        };
        Self { newcomer, began: cx.now(), wasted_before }
    }

    pub fn is_spared(&self, now: Time) -> bool {
        now + FREELY_WASTED < self.began + self.wasted_before
    }
}

/// What the owner knows of a group beyond the view.
#[derive(Clone, Debug, Default)]
pub(super) struct Situation {
    pub is_empty: bool,
    pub has_saved_values: bool,
    pub is_newcomer_ready: bool,
    /// It lacks a value that is larger than its store.
    pub is_newcomer_too_small: bool,
    /// It does not give way yet for being slow: see [`Attempt`].
    pub is_newcomer_spared: bool,
    /// The followers that have only the records of some values, though they may be ready.
    pub lacking: Vec<NodeId>,
    /// Those that have long lacked values, in this epoch or in earlier ones.
    pub stuck: Vec<NodeId>,
    /// The followers that have confirmed this epoch's inventory.
    pub informed: Vec<NodeId>,
    /// The backups that have been asked to pull some values no more, each with the followers that have
    /// all that it can ever have.
    pub leavers: BTreeMap<NodeId, Vec<NodeId>>,
    /// It can't read some value, so any other keeper may have the only good copy.
    pub has_unreadable_values: bool,
    /// Nor has it room to mend one of them.
    pub lacks_room: bool,
    /// Its own disk fails to give some value that a backup has. A follower that has such a disk says that it is full.
    pub has_doubts: bool,
    /// They are [last copies](super::last_copies), for which even a crowded host makes room.
    pub is_pressing: bool,
    pub moving: Option<Move>,
    /// See [`super::rooms::Rooms::misfits`].
    pub misfits: BTreeMap<NodeId, usize>,
    /// The members that lately had no room for it, and the keepers that still have none, with the time
    /// since each said so.
    pub full: BTreeMap<NodeId, Duration>,
}

impl Situation {
    fn is_welcome_at(&self, cx: &Context, node: NodeId) -> bool {
        !cx.is_known_to_stop(node) && (self.is_pressing || !cx.is_crowded(node))
    }

    fn has_everything(&self, newcomer: Option<NodeId>) -> bool {
        self.is_newcomer_ready && newcomer.is_some_and(|node| !self.lacking.contains(&node))
    }

    fn can_succeed(&self, leaver: NodeId, follower: NodeId) -> bool {
        self.leavers.get(&leaver).is_some_and(|successors| successors.contains(&follower))
    }

    fn is_whole(&self, follower: &NodeId) -> bool {
        self.informed.contains(follower) && !self.lacking.contains(follower)
    }
}

pub(super) struct Repair<'a> {
    cx: &'a Context,
    health: &'a Health,
    /// Made when it is first needed, since that takes a look at every group.
    placement: Option<Placement<'a>>,
}

impl<'a> Repair<'a> {
    pub fn new(cx: &'a Context, health: &'a Health) -> Self {
        Self { cx, health, placement: None }
    }

    /// A backup replaces a silent owner, which could not repair the group.
    pub fn step_as_follower(&mut self, group: &Group) -> Option<Step> {
        let (view, me) = (self.cx.view(), self.cx.me());
        if !group.owner.is_some_and(|owner| self.health.silent.contains(&owner)) {
            return None;
        }
        if group.newcomer == Some(me) {
            let flawed = Step::Promote { replacing: group.owner };
            return self.cx.has(Flaw::NewcomerOwns).then_some(flawed);
        }
        let can_be_replaced =
            view.members.keys().any(|n| !group.keepers.contains(n) && self.is_fit(*n));
        if !can_be_replaced {
            return None;
        }
        let unknown = Situation::default();
        let is_short =
            group.newcomer.is_none() && self.fit_keepers(group, &unknown).len() < view.copies;
        Some(match is_short.then(|| self.candidate(group, &unknown)).flatten() {
            Some(newcomer) => Step::Succeed { owner: me, newcomer },
            None => Step::TakeOver(me),
        })
    }

    pub fn step_as_owner(&mut self, group: &Group, situation: &Situation) -> Option<Step> {
        let (view, me) = (self.cx.view(), self.cx.me());
        if situation.is_empty && !(group.takes_puts() && view.is_staying(me)) {
            return Some(Step::Retire);
        }
        if situation.leavers.keys().any(|leaver| view.is_staying(*leaver)) {
            // Its drain has been undone. It pulls again in the next epoch, which voids any earlier step.
            return Some(Step::Recruit(group.newcomer));
        }
        // Each backup says anew in each epoch whether it has the same doubts.
        if situation.has_doubts
            && group.keepers.iter().all(|keeper| self.is_fit(*keeper))
            && group.keepers.iter().any(|it| *it != me && !situation.informed.contains(it))
        {
            return None;
        }
        let fit = self.fit_keepers(group, situation);
        // Nobody is replaced while the owner lacks a value. As a backup, this node can be.
        if situation.lacks_room
            && let Some(&whole) = fit.iter().find(|keeper| situation.is_whole(keeper))
        {
            return Some(Step::TakeOver(whole));
        }
        if fit.len() >= view.copies {
            // A slow keeper may be why there is a newcomer, and says anew in each epoch what it lacks.
            let is_untold =
                |k| self.may_be_at_fault(k, group, situation) && !situation.informed.contains(k);
            if group.newcomer.is_some() && fit.iter().any(is_untold) {
                return None;
            }
            let surplus = self.surplus_keeper(group, situation);
            let surplus = surplus.filter(|keeper| self.may_drop(*keeper, group, situation));
            if surplus.is_none()
                && let Some(Move { from, to, .. }) = self.sound_move(group, situation)
            {
                if group.newcomer.is_none() {
                    return Some(Step::Recruit(Some(to)));
                }
                let is_whole = situation.has_everything(group.newcomer);
                return is_whole.then_some(Step::Promote { replacing: Some(from) });
            }
            return surplus.map(Step::Drop).or_else(|| self.step_to_span_racks(group, situation));
        }

        let newcomer = group.newcomer.filter(|node| self.may_be_filled(*node));
        // A copy that nobody can dial is better than none, but not than one that may answer again.
        let may_replace = newcomer.is_some_and(|node| !self.cx.shut_off().contains(&node));
        let is_whole = situation.has_everything(newcomer);
        if newcomer.is_some() && (is_whole || self.cx.has(Flaw::PromoteEarly)) {
            let is_addition = self.health.isolated_in.contains(&group.newcomer_since);
            let replacing = self
                .least_fit(group, situation)
                .filter(|keeper| !(is_addition && self.is_unheard_member(*keeper)))
                .filter(|_| may_replace && group.keepers.len() >= view.copies);
            // The newcomer may have confirmed a copy that it had not read, and that is damaged too.
            let is_safe = replacing.is_none() || !situation.has_unreadable_values;
            return is_safe.then_some(Step::Promote { replacing });
        }
        if let Some(newcomer) = newcomer.filter(|_| may_replace && !situation.has_unreadable_values)
            && let Some(&leaver) =
                situation.leavers.keys().find(|k| situation.can_succeed(**k, newcomer))
        {
            return Some(Step::Promote { replacing: Some(leaver) });
        }
        if self.cx.has(Flaw::DropEarly)
            && let Some(unfit) = self.least_fit(group, situation).filter(|k| *k != me)
        {
            return Some(Step::Drop(unfit));
        }
        // It will never have more, so the other values wait for no expulsion.
        if newcomer.is_some()
            && situation.is_newcomer_ready
            && situation.is_newcomer_too_small
            && view.answering_keepers(group, &self.health.unheard).count() < view.copies
        {
            return Some(Step::Promote { replacing: None });
        }
        if let Some(newcomer) = newcomer.filter(|node| !situation.full.contains_key(node)) {
            let faster = self.faster_than(newcomer, group, situation);
            let present = group.keepers.iter().filter(|keeper| self.cx.is_member(**keeper));
            // Keepers that are all leaving may have to go without what nobody can get.
            let has_a_place = present.count() < view.copies
                || !group.keepers.iter().any(|keeper| view.is_staying(*keeper));
            let may_be_added = situation.is_newcomer_ready && has_a_place;
            let promotion = may_be_added.then_some(Step::Promote { replacing: None });
            return faster.map(|node| Step::Recruit(Some(node))).or(promotion);
        }
        if let Some(candidate) = self.candidate(group, situation) {
            return Some(Step::Recruit(Some(candidate)));
        }
        if self.cx.has(Flaw::DropExpelled)
            && let Some(&absent) = group.keepers.iter().find(|keeper| view.has_expelled(**keeper))
        {
            return Some(Step::Drop(absent));
        }
        // One that was full is better than none: it fills as soon as it has room.
        let longest_full = self.longest_full(group, situation);
        let next = longest_full.map(|(node, _)| node);
        // Answers wait for a newcomer too, so one that is not heard from is worse than none.
        if newcomer.is_none() && next != group.newcomer {
            return Some(Step::Recruit(next));
        }
        let is_due = longest_full.is_some_and(|(_, age)| age >= TRY_FULL_EVERY);
        is_due.then_some(Step::Recruit(next))
    }

    fn sound_move(&self, group: &Group, situation: &Situation) -> Option<Move> {
        situation.moving.filter(|Move { from, to, .. }| {
            group.keepers.contains(from)
                && !group.keepers.contains(to)
                && keeps_its_racks(self.cx, group, *from, *to)
                && self.may_be_filled(*to)
                && situation.is_welcome_at(self.cx, *to)
                && !self.cx.shut_off().contains(to)
                && !self.cx.slow().contains(to)
                && !situation.full.contains_key(to)
                && !situation.lacking.contains(to)
                && !situation.has_unreadable_values
        })
    }

    /// One that can go, since enough fit keepers besides it have confirmed that they have everything.
    fn surplus_keeper(&self, group: &Group, situation: &Situation) -> Option<NodeId> {
        let (copies, me) = (self.cx.view().copies, self.cx.me());
        if group.keepers.len() <= copies || situation.has_unreadable_values {
            return None;
        }
        let backups = group.keepers.iter().copied().filter(|keeper| *keeper != me);
        let leaves_two_racks = |backup: &NodeId| {
            backups.clone().any(|other| other != *backup && self.cx.view().racks_differ(me, other))
        };
        let last_backup = || backups.clone().max_by_key(leaves_two_racks);
        let can_go = |surplus: &NodeId| {
            let is_enough = |k: &NodeId| {
                *k == me || situation.is_whole(k) || situation.can_succeed(*surplus, *k)
            };
            let rest = self.fit_keepers(group, situation).into_iter().filter(|k| k != surplus);
            rest.filter(is_enough).count() >= copies
        };
        let first = self.least_fit(group, situation).or_else(last_backup);
        first.into_iter().chain(situation.leavers.keys().copied()).find(can_go)
    }

    fn is_unheard_member(&self, node: NodeId) -> bool {
        self.cx.is_member(node) && self.health.unheard.contains(&node)
    }

    /// An unheard member stays while this node is isolated, since it may be on the larger side. So it does
    /// while it alone is in another rack, until a sound host of one has a copy.
    fn may_drop(&self, surplus: NodeId, group: &Group, situation: &Situation) -> bool {
        let is_elsewhere = |node: &NodeId| self.cx.view().racks_differ(self.cx.me(), *node);
        let is_sound = |node: &NodeId| {
            let is_sick = self.cx.slow().contains(node) || situation.full.contains_key(node);
            self.is_fit(*node) && !is_sick
        };
        let is_last_elsewhere = || {
            group.keepers.iter().copied().filter(is_elsewhere).eq([surplus])
                && self.cx.view().members.keys().any(|node| is_elsewhere(node) && is_sound(node))
        };
        !(self.is_unheard_member(surplus) && (self.health.is_isolated || is_last_elsewhere()))
    }

    /// For a group that has enough fit keepers. It has a newcomer only while that is of use.
    fn step_to_span_racks(&mut self, group: &Group, situation: &Situation) -> Option<Step> {
        let (view, me) = (self.cx.view(), self.cx.me());
        let backup = group.keepers.iter().copied().rfind(|keeper| *keeper != me);
        // An empty group fits anywhere. But puts need some to stay, for when the other racks are away.
        let spanning = view.open_groups_of(me).filter(|(_, open)| view.spans_racks(&open.keepers));
        let is_in_reserve =
            || !situation.has_saved_values && spanning.count() >= MOST_GROUPS_PER_NODE / 2;
        let is_heard = |keeper: &NodeId| !self.health.unheard.contains(keeper);
        let heard = Vec::from_iter(group.keepers.iter().copied().filter(is_heard));
        // With no rack of its own it would go through every member and group in vain, at each review.
        let has_rack = view.members.get(&me).is_some_and(|it| it.profile.rack.is_some());
        if backup.is_none() || !has_rack || view.spans_racks(&heard) || is_in_reserve() {
            return group.newcomer.map(|_| Step::Recruit(None));
        }
        let is_elsewhere =
            |node: &NodeId| view.racks_differ(me, *node) && self.may_be_filled(*node);
        let elsewhere = view.members.keys().copied().filter(is_elsewhere);
        let useful: Vec<_> = elsewhere.filter(|node| !situation.full.contains_key(node)).collect();
        if group.newcomer.is_some_and(|node| useful.contains(&node)) {
            let is_safe =
                situation.has_everything(group.newcomer) && !situation.has_unreadable_values;
            return is_safe.then_some(Step::Promote { replacing: backup });
        }
        let next = match useful.is_empty() {
            true => None,
            false => self.candidate_where(group, situation, |node| useful.contains(&node)),
        };
        (next != group.newcomer).then_some(Step::Recruit(next))
    }

    /// Of the full members that the group does not name, the one that was tried longest ago.
    fn longest_full(&self, group: &Group, situation: &Situation) -> Option<(NodeId, Duration)> {
        let may_join = |node| !self.health.is_isolated && self.is_fit(node) && !group.names(node);
        let full = situation.full.iter().map(|(node, age)| (*node, *age));
        full.filter(|(node, _)| may_join(*node) && situation.is_welcome_at(self.cx, *node))
            .max_by_key(|(_, age)| *age)
    }

    /// One that is stopping confirms no inventory.
    fn may_be_filled(&self, node: NodeId) -> bool {
        self.is_fit(node) && !self.cx.is_known_to_stop(node)
    }

    fn is_fit(&self, node: NodeId) -> bool {
        self.cx.view().is_staying(node) && !self.health.unheard.contains(&node)
    }

    /// A keeper can lack a value that an earlier owner freed. Answers wait until it has that again.
    fn fit_keepers(&self, group: &Group, situation: &Situation) -> Vec<NodeId> {
        let is_behind = |keeper| {
            situation.lacking.contains(keeper) && self.may_be_at_fault(keeper, group, situation)
                || situation.has_doubts && *keeper == self.cx.me()
        };
        let is_fit =
            |keeper: &&NodeId| self.is_fit(**keeper) && !situation.full.contains_key(keeper);
        group.keepers.iter().filter(is_fit).filter(|keeper| !is_behind(*keeper)).copied().collect()
    }

    /// One that is slow or stuck may itself be why its repair has stalled. But a drain goes first, since
    /// it can end though nobody gets the value.
    fn may_be_at_fault(&self, keeper: &NodeId, group: &Group, situation: &Situation) -> bool {
        let is_drained = |k: &NodeId| self.cx.is_member(*k) && !self.cx.view().is_staying(*k);
        let may_be_had =
            || !situation.has_unreadable_values && !group.keepers.iter().any(is_drained);
        self.cx.slow().contains(keeper) || (situation.stuck.contains(keeper) && may_be_had())
    }

    /// An absent keeper goes first, then one that is unheard, then one that is full or being drained.
    fn least_fit(&self, group: &Group, situation: &Situation) -> Option<NodeId> {
        let fit = self.fit_keepers(group, situation);
        let unfit = group.keepers.iter().copied().filter(|keeper| !fit.contains(keeper));
        unfit.min_by_key(|keeper| {
            (self.cx.is_member(*keeper), !self.health.unheard.contains(keeper))
        })
    }

    fn candidate(&mut self, group: &Group, situation: &Situation) -> Option<NodeId> {
        self.candidate_where(group, situation, |node| !situation.full.contains_key(&node))
    }

    /// A node that hears few others is more likely at fault than they are, so it starts no repair, unless
    /// every other keeper has been expelled or is missed by the beats: nobody else could.
    fn candidate_where(
        &mut self,
        group: &Group,
        situation: &Situation,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let can_act = |k: &&NodeId| self.cx.is_member(**k) && !self.health.lapsed.contains(k);
        let present = group.keepers.iter().filter(can_act);
        let is_last_keeper = present.count() == 1 && self.cx.view().copies > 1;
        if self.health.is_isolated && !is_last_keeper {
            return None;
        }
        let (me, fit) = (self.cx.me(), self.fit_keepers(group, situation));
        let cx = self.cx;
        let is_allowed = |node| {
            !group.keepers.contains(&node) && situation.is_welcome_at(cx, node) && is_allowed(node)
        };
        let placement = self.placement();
        placement.misfits.clone_from(&situation.misfits);
        match group.aim {
            Some(consumer) => placement.aimed_newcomer((me, consumer), &fit, is_allowed),
            None => placement.newcomer(me, &fit, is_allowed),
        }
    }

    fn faster_than(
        &mut self,
        newcomer: NodeId,
        group: &Group,
        situation: &Situation,
    ) -> Option<NodeId> {
        let is_slow = self.cx.slow().contains(&newcomer) && !situation.is_newcomer_spared;
        let candidate = is_slow.then(|| self.candidate(group, situation))??;
        let (fit, placement) = (self.fit_keepers(group, situation), self.placement());
        (placement.faults(candidate, &fit) < placement.faults(newcomer, &fit)).then_some(candidate)
    }

    fn placement(&mut self) -> &mut Placement<'a> {
        let (cx, unheard) = (self.cx, &self.health.unheard);
        self.placement.get_or_insert_with(|| Placement::of_member(cx, unheard).with_slow(cx.slow()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, fixture::*};

    fn step(cx: &Context, unheard: &[NodeId], situation: &Situation) -> Option<Step> {
        let health = Health { unheard: unheard.iter().copied().collect(), ..Health::default() };
        Repair::new(cx, &health).step_as_owner(&cx.group(), situation)
    }

    fn just_full(nodes: &[NodeId]) -> BTreeMap<NodeId, Duration> {
        nodes.iter().map(|node| (*node, Duration::ZERO)).collect()
    }

    #[test]
    fn full_members_take_turns_as_the_newcomer() {
        let mut cx = context(A);
        cx.step(Step::Recruit(Some(C)));
        let mut situation = Situation { full: just_full(&[C, D]), ..Situation::default() };
        assert_eq!(step(&cx, &[B], &situation), None);
        situation.full.insert(D, TRY_FULL_EVERY);
        assert_eq!(step(&cx, &[B], &situation), Some(Step::Recruit(Some(D))));
        situation.full.remove(&C);
        assert_eq!(step(&cx, &[B], &situation), None, "one that is filling stays");
    }

    #[test]
    fn an_unheard_backup_goes_only_once_its_replacement_has_everything() {
        let (mut cx, ready) =
            (context(A), Situation { is_newcomer_ready: true, ..Situation::default() });
        assert_eq!(step(&cx, &[B, C], &Situation::default()), Some(Step::Recruit(Some(D))));
        cx.step(Step::Recruit(Some(D)));
        assert_eq!(step(&cx, &[B], &Situation::default()), None);
        assert_eq!(step(&cx, &[], &ready), Some(Step::Recruit(None)));
        assert_eq!(step(&cx, &[B], &ready), Some(Step::Promote { replacing: Some(B) }));
    }

    #[test]
    fn an_isolated_owner_repairs_only_as_the_last_keeper() {
        let health = Health { unheard: [B, C].into(), is_isolated: true, ..Health::default() };
        let step = |cx: &Context| {
            Repair::new(cx, &health).step_as_owner(&cx.group(), &Situation::default())
        };
        let mut cx = context(A);
        assert_eq!(step(&cx), None);
        cx.change([Change::Dead(B)]);
        assert_eq!(step(&cx), Some(Step::Recruit(Some(D))));
    }

    #[test]
    fn an_isolated_owner_repairs_beside_a_keeper_that_has_been_expelled() {
        let health = Health { unheard: [C].into(), is_isolated: true, ..Health::default() };
        let mut cx = context(A);
        cx.change([Change::Expel(B)]);
        let step = Repair::new(&cx, &health).step_as_owner(&cx.group(), &Situation::default());
        assert_eq!(step, Some(Step::Recruit(Some(D))));
    }

    /// Bug 1611.
    #[test]
    fn a_repair_that_began_before_its_owner_was_isolated_replaces_the_silent_keeper() {
        let mut cx = context(A);
        cx.step(Step::Recruit(Some(D)));
        let ready = Situation { is_newcomer_ready: true, ..Situation::default() };
        let named_in = cx.view().number;
        for (since, replacing) in [(named_in + 1, Some(B)), (named_in, None)] {
            let (unheard, isolated_in) = ([B, C].into(), since..u64::MAX);
            let health = Health { unheard, isolated_in, is_isolated: true, ..Health::default() };
            let step = Repair::new(&cx, &health).step_as_owner(&cx.group(), &ready);
            assert_eq!(step, Some(Step::Promote { replacing }));
        }
    }

    #[test]
    fn a_slow_newcomer_makes_way_unless_every_other_is_slow_too() {
        let (mut cx, filling) = (context(A), Situation::default());
        cx.step(Step::Recruit(Some(C)));
        cx.set_slow(C, true);
        assert_eq!(step(&cx, &[B], &filling), Some(Step::Recruit(Some(D))));
        cx.set_slow(D, true);
        assert_eq!(step(&cx, &[B], &filling), None);
    }

    #[test]
    fn it_makes_way_though_it_alone_is_in_another_rack() {
        let mut cx = context(A);
        cx.step(Step::Recruit(Some(C)));
        let mut view = cx.view().after([]);
        for node in [A, B, C, D] {
            view.members.get_mut(&node).unwrap().profile.rack =
                Some(if node == C { "far" } else { "near" }.into());
        }
        cx.replace_view(view.into());
        cx.set_slow(C, true);
        assert_eq!(step(&cx, &[B], &Situation::default()), Some(Step::Recruit(Some(D))));
    }

    #[test]
    fn the_surplus_keeper_is_not_the_only_one_in_another_rack() {
        let mut cx = context(A);
        cx.step(Step::Recruit(Some(C)));
        cx.step(Step::Promote { replacing: None });
        let whole = Situation { informed: vec![B, C], ..Situation::default() };
        assert_eq!(step(&cx, &[], &whole), Some(Step::Drop(C)));
        let mut view = cx.view().after([]);
        for node in [A, B, C, D] {
            view.members.get_mut(&node).unwrap().profile.rack =
                Some(if node == C { "far" } else { "near" }.into());
        }
        cx.replace_view(view.into());
        assert_eq!(step(&cx, &[], &whole), Some(Step::Drop(B)));
    }

    /// Two keepers of a group can each offer their place at once, to hosts of one rack.
    #[test]
    fn no_move_leaves_a_group_in_one_rack() {
        let mut cx = context(A);
        let mut view = cx.view().after([]);
        for (node, rack) in [(A, "near"), (B, "far"), (C, "near"), (D, "far")] {
            view.members.get_mut(&node).unwrap().profile.rack = Some(rack.into());
        }
        cx.replace_view(view.into());
        for (to, expected) in [(C, None), (D, Some(Step::Recruit(Some(D))))] {
            let moving = Some(Move { from: B, to, asked_at: cx.now() });
            assert_eq!(step(&cx, &[], &Situation { moving, ..Situation::default() }), expected);
        }
    }

    #[test]
    fn two_racks_are_enough_though_the_first_keeper_has_none() {
        let mut cx = context(B);
        for step in [Step::Recruit(Some(C)), Step::Promote { replacing: None }, Step::TakeOver(B)] {
            cx.step(step);
        }
        let mut view = cx.view().after([]);
        view.copies = 3;
        for (node, rack) in [(B, "near"), (C, "far"), (D, "far")] {
            view.members.get_mut(&node).unwrap().profile.rack = Some(rack.into());
        }
        cx.replace_view(view.into());
        assert_eq!(
            step(&cx, &[], &Situation { has_saved_values: true, ..Situation::default() }),
            None
        );
    }

    #[test]
    fn a_keeper_with_no_room_for_its_inventory_is_replaced() {
        let (mut cx, full) =
            (context(A), Situation { full: just_full(&[B]), ..Situation::default() });
        assert_eq!(step(&cx, &[C], &full), Some(Step::Recruit(Some(D))));
        cx.step(Step::Recruit(Some(D)));
        let ready = Situation { is_newcomer_ready: true, ..full };
        assert_eq!(step(&cx, &[], &ready), Some(Step::Promote { replacing: Some(B) }));
    }

    #[test]
    fn an_expelled_keeper_keeps_its_place_though_nobody_has_room() {
        let mut cx = context(A);
        let stuck = Situation { full: just_full(&[C, D]), ..Situation::default() };
        assert_eq!(step(&cx, &[B, D], &stuck), Some(Step::Recruit(Some(C))));
        cx.step(Step::Recruit(Some(C)));
        assert_eq!(step(&cx, &[B], &stuck), None);
        cx.change([Change::Expel(B)]);
        assert_eq!(step(&cx, &[], &stuck), None);
        cx.change([Change::Expel(C), Change::Expel(D)]);
        assert_eq!(step(&cx, &[], &Situation::default()), None);
    }
}
