//! What a damaged copy excuses, and no more.
//!
//! 1. A keeper may lack a value if its own copy was damaged or its repair stalled, or if no keeper has
//!    had a good one since some moment.
//! 2. A fetch fails for good only while no living keeper has a good copy, and then none ever has.
//! 3. Once the hosts are healthy, a keeper that has found its damage has a good copy again, if any has.
//! 4. No step of the view leaves a held value fewer copies than it had good ones, up to `copies`.

use moorings_protocol::{Handle, Node, NodeId, ValueId, View};

use super::{Oracle, Verdict, ensure, keeping::living_keepers, roots::Certainty};
use crate::cluster::Cluster;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fate {
    #[default]
    Sound,
    /// At some moment, none of its keepers had a good copy.
    Doomed,
    /// A fetch has been told that it is lost.
    Lost,
}

impl Oracle {
    pub(super) fn on_damaged(&mut self, cluster: &Cluster, machine: usize, id: ValueId) {
        self.value(id).damaged_on |= 1 << machine;
        self.damaged.insert(id);
        self.note_doomed(cluster, &cluster.log.view);
    }

    /// A step of the view that left the last good copy behind would be the protocol's fault, so the
    /// keepers `before` count too.
    pub(super) fn note_doomed(&mut self, cluster: &Cluster, before: &View) {
        let is_dead = |keeper| self.is_dead(cluster, keeper);
        let had_good_copy = |id: ValueId| {
            let mut keepers = before.group_of(id).into_iter().flat_map(|group| &group.keepers);
            keepers.any(|k| !is_dead(*k) && cluster.can_read(cluster.log.machine_of(*k), id))
        };
        let is_doomed = |id: &&ValueId| !had_good_copy(**id) && !has_good_copy(cluster, **id);
        for id in self.damaged.iter().filter(is_doomed).copied().collect::<Vec<_>>() {
            self.value(id).fate = self.value(id).fate.max(Fate::Doomed);
        }
        self.damaged.retain(|id| self.stored.contains(id));
    }

    /// Statement 1.
    pub(super) fn may_lack(&self, machine: usize, id: ValueId) -> bool {
        let value = &self.values[&id];
        value.damaged_on & 1 << machine != 0 || value.fate != Fate::Sound
    }

    /// Statement 2.
    pub(super) fn is_unreadable(&self, cluster: &Cluster, handle: &Handle) -> bool {
        let value = &self.values[&handle.value];
        (value.damaged_on != 0 || value.fate != Fate::Sound)
            && !has_good_copy(cluster, handle.value)
    }

    pub(super) fn check_stays_lost(&self, cluster: &Cluster, id: ValueId) -> Verdict {
        let is_back = self.values[&id].fate == Fate::Lost && has_good_copy(cluster, id);
        ensure!(!is_back, Saved, "{id} was called lost, and a keeper has it");
        Ok(())
    }

    /// The node's own copy is bad, and all the other keepers that it knows of have been expelled.
    pub(super) fn awaits_absent_keeper(&self, machine: usize, node: &Node, id: ValueId) -> bool {
        let keepers = node.view().group_of(id).map_or(&[][..], |group| &group.keepers);
        self.may_lack(machine, id)
            && keepers.len() > 1
            && keepers.iter().all(|keeper| *keeper == node.id() || self.is_lost(*keeper))
    }

    /// Statement 3.
    pub(super) fn check_mended(&self, cluster: &Cluster) -> Verdict {
        let held = self.trace(cluster.now, Certainty::Must);
        for &id in self.damaged.iter().filter(|id| held.contains(id)) {
            let lacking = living_keepers(cluster, id).find(|machine| !cluster.offers(*machine, id));
            let is_due = lacking.is_some() && has_good_copy(cluster, id);
            ensure!(!is_due, Progress, "machine {lacking:?} has not mended {id}");
        }
        Ok(())
    }

    /// Statement 4. Nobody can know of damage that has not been read, or that the newcomer has just
    /// died or been called dead, or of its damage while word of that is on its way. So those
    /// copies count after the step. A keeper whose death came too late to hold back a drop is
    /// counted as if it had died just after it.
    pub(super) fn check_none_left_behind(&self, cluster: &Cluster, before: &View) -> Verdict {
        let machine = |keeper: &NodeId| cluster.log.machine_of(*keeper);
        let is_alive = |keeper: &&NodeId| !self.is_dead(cluster, **keeper);
        for &id in &self.damaged {
            let [old, new] = [before, &cluster.log.view]
                .map(|view| view.group_of(id).map_or(&[][..], |group| &group.keepers));
            let had = old.iter().filter(is_alive).filter(|k| cluster.can_read(machine(k), id));
            let epoch = before.group_of(id).map_or(0, |group| group.epoch);
            let has_only_a_spare = |k: &NodeId| {
                cluster.word_of_damage.has_forgone(*k, id, epoch)
                    && cluster.node(machine(k)).is_some_and(|node| node.spares().contains(&id))
            };
            let had = had.filter(|k| !has_only_a_spare(k));
            let is_news = |k| cluster.word_of_damage.was_on_its_way((k, machine(&k)), id, epoch);
            // A request that has left can't be called back.
            let is_drop = new.iter().all(|k| old.contains(k));
            let is_too_late =
                |k| is_drop && cluster.word_of_damage.came_after_the_drop(machine(k), id, epoch);
            let has = new.iter().filter(|k| match self.is_dead(cluster, **k) {
                true => !old.contains(k) && self.values[&id].ever_stored_on & 1 << machine(k) != 0,
                false => {
                    cluster.offers(machine(k), id)
                        || !old.contains(k) && is_news(**k)
                        || is_too_late(*k)
                }
            });
            let owner = before.group_of(id).and_then(|group| group.owner).filter(|_| is_drop);
            let died_unnoticed = |k: &&NodeId| {
                owner.is_some_and(|it| cluster.word_of_damage.died_unnoticed(it, **k, id, epoch))
            };
            let just_died = new.iter().filter(died_unnoticed).count();
            let (had, has) = (had.count() + just_died, has.count() + just_died);
            let is_short = has < had.min(cluster.settings.copies)
                && self.trace(cluster.now, Certainty::Must).contains(&id);
            ensure!(!is_short, Saved, "{id} went from {had} good copies to {has}");
        }
        Ok(())
    }
}

fn has_good_copy(cluster: &Cluster, id: ValueId) -> bool {
    living_keepers(cluster, id).any(|machine| cluster.can_read(machine, id))
}
