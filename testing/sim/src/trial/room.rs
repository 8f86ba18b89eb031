//! What a want of room excuses, once the faults are over.
//!
//! It goes by the bytes that each host has, and not by who refused what: a group may be short, or
//! its ticket calls wait, only if no member has had room for it throughout the last 15 s.

use moorings_protocol::{Group, GroupId, NodeId};

use super::{AUDIT_EVERY, Trial};
use crate::oracle::{Goal, RECLAIM_WITHIN, Verdict};

impl Trial {
    pub(super) fn note_who_lacks_room(&mut self) {
        self.note_lack_where(|_, _| true);
    }

    /// Groups that try one member at once can fill it, and leave it again, between two audits.
    pub(super) fn note_refusals(&mut self) {
        if self.cluster.machines.iter().any(|machine| machine.full_until == self.cluster.now) {
            self.note_lack_where(|member, group| group.newcomer == Some(member));
        }
    }

    pub(super) fn check_groups_are_whole(&self, has_time: impl Fn(&Group) -> bool) -> Verdict {
        self.oracle.check_groups_are_whole(&self.cluster, |id, group| {
            has_time(group) || group.newcomer.is_some() && self.fits_no_other(id, group)
        })
    }

    /// A full host may begin a move at any time. So a tight trial's groups that have all their keepers may have
    /// newcomers, but there must be a moment within 15 s when none has.
    pub(super) fn check_groups_become_whole(&mut self) -> Verdict {
        let until = self.cluster.now + RECLAIM_WITHIN;
        loop {
            let (view, verdict) = (&self.cluster.log.view, self.check_groups_are_whole(|_| false));
            if verdict.is_ok() || !self.shape.is_tight() || until <= self.cluster.now {
                return verdict;
            }
            self.check_groups_are_whole(|group| {
                group.newcomer.is_some()
                    && group.keepers.len() == view.copies
                    && group.keepers.iter().all(|keeper| view.is_staying(*keeper))
            })?;
            self.run_until(self.cluster.now + AUDIT_EVERY)?;
        }
    }

    /// A keeper confirms only bytes that it has, and is dropped only for a replacement. So if
    /// one is absent or has no room, and no other member has, a ticket call waits until its worker gives up.
    pub(super) fn give_up_for_want_of_room(&mut self) -> Verdict {
        let is_stuck = |id: GroupId| {
            self.cluster.log.view.groups.get(&id).is_some_and(|group| {
                let is_absent = |keeper| self.cluster.log.view.has_expelled(keeper);
                group.keepers.iter().any(|k| is_absent(*k) || self.lacks_room(*k, id, group))
                    && self.fits_no_other(id, group)
            })
        };
        let mut stuck = Vec::new();
        for (id, worker) in &self.oracle.workers {
            for (call, state) in &worker.calls {
                if matches!(state.goal, Goal::Load(_) | Goal::MakeTicket(_))
                    && state.handles.iter().any(|handle| is_stuck(handle.value.group()))
                {
                    stuck.push(((*id, worker.machine), *call));
                }
            }
        }
        stuck.iter().try_for_each(|(actor, call)| self.abandon(*actor, *call))?;
        if stuck.is_empty() { Ok(()) } else { self.wait_for_calm(self.cluster.now) }
    }

    fn note_lack_where(&mut self, test: impl Fn(NodeId, &Group) -> bool) {
        let (view, is_tight) = (&self.cluster.log.view, self.shape.is_tight());
        for (id, group) in view.groups.iter().filter(|(_, g)| is_tight && g.newcomer.is_some()) {
            for &member in view.members.keys() {
                if test(member, group) && self.lacks_room(member, *id, group) {
                    self.lacked_room_at.insert((member, *id), self.cluster.now);
                }
            }
        }
    }

    fn fits_no_other(&self, id: GroupId, group: &Group) -> bool {
        let view = &self.cluster.log.view;
        let is_other = |node: &NodeId| view.is_staying(*node) && !group.keepers.contains(node);
        let mut others = view.members.keys().copied().filter(is_other);
        let has_lacked_room = |node| {
            let at = self.lacked_room_at.get(&(node, id));
            at.is_some_and(|at| self.cluster.now < *at + RECLAIM_WITHIN)
        };
        self.shape.is_tight() && others.all(has_lacked_room)
    }

    /// Whether the values of the group that this member does not have would overfill it. A withheld copy must be
    /// pulled again, which takes no more room, but which a member that is overfull already refuses.
    fn lacks_room(&self, member: NodeId, id: GroupId, group: &Group) -> bool {
        let node = |id| self.cluster.node(self.cluster.log.machine_of(id));
        let Some((member, owner)) = node(member).zip(group.owner.and_then(node)) else {
            return false;
        };
        let values = || owner.description(&[]).values_in(id);
        let missing: u64 = values().filter(|(v, _)| !member.has_copy(*v)).map(|it| it.1).sum();
        (missing > 0 || values().any(|(value, _)| member.awaits_replacement(value)))
            && member.copy_bytes() + missing > self.cluster.settings.capacity
    }
}
