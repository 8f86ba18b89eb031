//! Where each value's copies are: never too few while it is held, and none for long after.

use moorings_protocol::{CallId, Handle, NodeId, Time, ValueId, View, WorkerId};

use super::{Goal, Machines, Oracle, RECLAIM_WITHIN, Verdict, ensure, roots::Certainty};
use crate::cluster::{Cluster, Tag};

#[derive(Debug)]
pub(super) struct Value {
    pub bytes: Tag,
    pub inner: Vec<Handle>,
    pub copies: Machines,
    /// The copies that the system has said it relies on, by ending a put or reporting a repair.
    relied_on: Machines,
    /// The keeper that it has lost, until it has been repaired.
    exposed: Option<NodeId>,
    /// It once lost another keeper before that, which explains errors.
    pub was_lost: bool,
    /// It was inside such a value, which may have had no witness left.
    pub forfeit: bool,
    /// The values inside it that were already lost when it was put, if a lone host put it.
    lost_at_lone_put: Vec<ValueId>,
    /// Those of them that it no longer keeps, since it was lost too and never had a witness.
    pub unguarded: Vec<ValueId>,
    /// It was lost, and so was one more host that it had reached, or the cluster's last member.
    pub lost_thrice: bool,
    freed: bool,
    /// When an owner that had a copy was last lost.
    owner_lost_at: Option<Time>,
    /// The last copy to go went with a crash, so no node chose to let go of it.
    crashed_out: bool,
    /// The nodes that had a copy when they crashed.
    crashed_with: Vec<NodeId>,
    /// A full set of keepers that all had it at once, since a host last brought it back.
    taken_back_by: Vec<NodeId>,
    /// The keepers that were lost with a copy while another was on offer. They may have answered.
    lost_takers: Machines,
    /// The nodes that had been expelled before it was put, as far as its creator knew.
    gone_before: Vec<NodeId>,
    /// The copies that hosts have brought back from an expulsion.
    stranded: Machines,
    /// Those of them that nobody can have taken over yet.
    on_offer: Machines,
    /// Every machine that has kept it, held it, been sent it, or gone for a container's bytes.
    may_hold: Machines,
    /// Those, and every machine that a value around it has reached, or one in the same ticket.
    touched: Machines,
    pub containers: Vec<ValueId>,
    /// The values that share a ticket with it, itself included.
    pub bundled_with: Vec<ValueId>,
    /// Its witnesses, past and present. For an open ticket, one may be a host that it never reached.
    witnesses: Machines,
    /// A value around it was lost, at whatever depth.
    is_inside_lost: bool,
    /// When it last had a reason to stay.
    excused_at: Time,
}

impl Value {
    fn neighbours(&self) -> impl Iterator<Item = &ValueId> {
        self.containers.iter().chain(&self.bundled_with)
    }
}

impl Oracle {
    pub fn contents(&self, value: ValueId) -> (Tag, Vec<Handle>) {
        (self.values[&value].bytes, self.values[&value].inner.clone())
    }

    pub fn note_touched(&mut self, handles: &[Handle], machine: usize) {
        for handle in handles {
            self.touch(handle.value, 1 << machine);
            if handle.carried {
                self.note_copying(handle.value, 1 << machine);
            }
        }
    }

    /// A host that has a value's bytes, or is getting them, holds the handles inside.
    pub(super) fn note_copying(&mut self, id: ValueId, machines: Machines) {
        self.touch(id, machines);
        self.value(id).inner.clone().iter().for_each(|inner| self.touch(inner.value, machines));
    }

    pub(super) fn note_bundled(&mut self, handles: &[Handle]) {
        for handle in handles {
            self.value(handle.value).bundled_with.extend(handles.iter().map(|other| other.value));
        }
    }

    fn note_witnesses(&mut self, cluster: &Cluster, id: ValueId) {
        let value = self.value(id);
        if !value.inner.is_empty() {
            let nodes = (0..cluster.machines.len()).filter_map(|machine| cluster.node(machine));
            let named: Vec<NodeId> = nodes.flat_map(|node| node.witnesses_of(id)).collect();
            value.witnesses |= machines(cluster, &named);
        }
    }

    pub(super) fn on_adopted(
        &mut self,
        cluster: &Cluster,
        machine: usize,
        worker: WorkerId,
        call: CallId,
        id: ValueId,
    ) -> Verdict {
        let call = self.workers.get_mut(&worker).and_then(|worker| worker.calls.get_mut(&call));
        let Some(super::Call { goal: Goal::Put { bytes, .. }, handles, attempts, .. }) = call
        else {
            ensure!(false, RightBytes, "{id} was made for no put");
            return Ok(());
        };
        attempts.push(id);
        let (bytes, inner) = (*bytes, handles.clone());
        inner.iter().for_each(|handle| self.value(handle.value).containers.push(id));
        let keepers = cluster.node(machine).map_or(&[][..], |node| keepers(node.view(), id));
        let lost: Vec<NodeId> = keepers.iter().copied().filter(|k| self.is_lost(*k)).collect();
        let is_gone = |n: &NodeId| cluster.node(machine).is_some_and(|o| o.view().has_expelled(*n));
        let is_lone = cluster.node(machine).is_some_and(|node| node.view().members.len() == 1);
        let inside = inner.iter().map(|handle| handle.value);
        let lost_at_lone_put = inside.filter(|id| is_lone && self.values[id].was_lost).collect();
        let value = Value {
            bytes,
            inner,
            copies: 1 << machine,
            relied_on: 0,
            exposed: None,
            was_lost: false,
            forfeit: false,
            lost_at_lone_put,
            unguarded: Vec::new(),
            lost_thrice: false,
            freed: false,
            owner_lost_at: None,
            crashed_out: false,
            crashed_with: Vec::new(),
            taken_back_by: Vec::new(),
            lost_takers: 0,
            gone_before: self.lost.iter().copied().filter(is_gone).collect(),
            stranded: 0,
            on_offer: 0,
            may_hold: 0,
            touched: 0,
            containers: Vec::new(),
            bundled_with: Vec::new(),
            witnesses: 0,
            is_inside_lost: false,
            excused_at: cluster.now,
        };
        ensure!(self.values.insert(id, value).is_none(), RightBytes, "{id} was used twice");
        self.stored.insert(id);
        self.note_copying(id, 1 << machine | machines(cluster, keepers));
        lost.into_iter().for_each(|keeper| self.lose_keeper(cluster, id, keeper));
        self.forfeit_if_unwitnessed(cluster, id);
        Ok(())
    }

    pub(super) fn on_stored(&mut self, cluster: &Cluster, machine: usize, id: ValueId) {
        let (now, disturbed) = (cluster.now, self.disturbed);
        let value = self.value(id);
        // A host that returns with a container revives its contents, until it hears that it's unwanted.
        if value.copies == 0 || value.copies & disturbed != 0 {
            value.excused_at = now;
        }
        value.copies |= 1 << machine;
        value.on_offer = 0;
        let keepers = keepers(&cluster.registry.view, id);
        let on_keepers = value.copies & !value.stranded & machines(cluster, keepers);
        if value.stranded != 0
            && on_keepers.count_ones() >= copies_due(cluster).max(keepers.len() as u32)
        {
            value.taken_back_by = keepers.to_vec();
        }
        self.note_copying(id, 1 << machine);
        self.stored.insert(id);
    }

    pub(super) fn on_saved(&mut self, cluster: &Cluster, worker: WorkerId, id: ValueId) -> Verdict {
        let value = self.value(id);
        value.relied_on = value.copies;
        let enough = value.exposed.is_some() || value.copies.count_ones() >= copies_due(cluster);
        let enough = enough || self.is_lost(worker.node);
        let value = &self.values[&id];
        ensure!(enough, Saved, "{worker} was told that {id} is saved: {value:?}");
        Ok(())
    }

    /// A late load may rightly find a freed value, if its owner was replaced before the backup heard
    /// or a returning host brought it back. From then on it is held to every promise, contents too.
    /// It must still have a copy, unless its owner had one during the load and crashes took them all.
    pub(super) fn on_loaded(&mut self, handles: &[Handle], began: Time) {
        let disturbed = self.disturbed;
        for handle in handles.iter().filter(|handle| !handle.carried) {
            let value = self.value(handle.value);
            let lost_meanwhile = value.crashed_out && value.owner_lost_at >= Some(began);
            let was_found = value.copies != 0 || lost_meanwhile;
            value.freed &= value.touched & disturbed == 0 || !was_found;
        }
    }

    /// A host can bring back a freed container together with its contents. Those must then be on
    /// their keepers or on offer to them, and every such copy is relied on.
    /// Unguarded contents may be gone instead, if they were freed while nothing else held them.
    pub(super) fn on_unpacked(&mut self, cluster: &Cluster, container: ValueId) {
        let Value { inner, unguarded, .. } = &self.values[&container];
        let unguarded = unguarded.clone();
        for handle in inner.clone() {
            let on_keepers = machines(cluster, keepers(&cluster.registry.view, handle.value));
            let value = self.value(handle.value);
            let revived = value.copies & (on_keepers | value.stranded);
            if value.freed && value.exposed.is_some() && revived != 0 {
                (value.freed, value.relied_on) = (false, revived);
            } else if value.freed && unguarded.contains(&handle.value) {
                self.mark_within(vec![handle], |value| &mut value.forfeit);
            }
        }
    }

    pub(super) fn note_stranded(&mut self, machine: usize) {
        for value in self.values.values_mut().filter(|value| value.copies & 1 << machine != 0) {
            value.stranded |= 1 << machine;
            value.on_offer |= value.relied_on & 1 << machine;
            value.taken_back_by.clear();
        }
    }

    /// The hosts that have come back with a copy that is relied on, and that nobody has pulled.
    pub(super) fn offering(&self, id: ValueId) -> Machines {
        let value = &self.values[&id];
        if value.freed || value.forfeit { 0 } else { value.on_offer & value.relied_on }
    }

    /// A keeper that a drain has relieved is no longer relied on, so the others must have the value.
    pub(super) fn note_reliefs(&mut self, cluster: &Cluster, before: &View) -> Verdict {
        let view = &cluster.registry.view;
        for id in self.stored.clone() {
            let (old, new) = (keepers(before, id), keepers(view, id));
            let is_relieved =
                |node: &NodeId| view.members.contains_key(node) && !new.contains(node);
            let relieved: Vec<NodeId> = old.iter().copied().filter(is_relieved).collect();
            let relieved = machines(cluster, &relieved);
            // A keeper that this same view has added can have no more than a spare.
            let on_keepers = machines(cluster, old) & machines(cluster, new);
            let value = self.value(id);
            if value.relied_on & relieved == 0 {
                continue;
            }
            value.relied_on &= !relieved;
            value.relied_on |= if value.was_lost { 0 } else { value.copies & on_keepers };
            let is_short = (value.copies & on_keepers).count_ones() < copies_due(cluster);
            if is_short && value.exposed.is_none() && !value.forfeit {
                let is_held = self.trace(cluster.now, Certainty::Must).contains(&id);
                ensure!(!is_held, Saved, "a drain ended before {new:?} all had {id}");
            }
        }
        Ok(())
    }

    /// A worker has been given these handles, so they must work.
    pub(super) fn check_usable(&self, worker: WorkerId, handles: &[Handle]) -> Verdict {
        let machine = self.workers[&worker].machine;
        for handle in handles.iter().filter(|_| !self.is_lost(worker.node)) {
            let value = &self.values[&handle.value];
            let usable = match handle.carried {
                true => value.copies & 1 << machine != 0,
                false => !value.freed || value.forfeit,
            };
            ensure!(usable, NotFreedEarly, "{worker} was given {handle:?}, which is gone");
        }
        Ok(())
    }

    pub(super) fn on_discarded(
        &mut self,
        cluster: &Cluster,
        machine: usize,
        id: ValueId,
    ) -> Verdict {
        for (worker_id, worker) in self.workers.iter().filter(|(_, w)| w.machine == machine) {
            let mut handles = worker.handles.iter().chain(worker.mailbox.iter().flatten());
            let carries = handles.any(|handle| handle.carried && handle.value == id);
            // A node that learns of its expulsion discards first, and then says why.
            let runs = cluster.node(machine).is_some() && self.is_live(*worker_id);
            ensure!(!(carries && runs), NotFreedEarly, "{worker_id} still carries {id}");
        }
        let on_keepers = machines(cluster, keepers(&cluster.registry.view, id));
        let was_relied_on = self.value(id).relied_on & 1 << machine != 0;
        let is_keeper = cluster.node(machine).is_some_and(|node| {
            keepers(&cluster.registry.view, id).contains(&node.id()) && !self.is_lost(node.id())
        });
        let frees = is_keeper && self.value(id).stranded & 1 << machine == 0;
        // A node that is behind may have handed it to keepers of its own view, unaware that it has
        // been expelled or that they have. Their copies are then relied on instead.
        let heirs = cluster.node(machine).filter(|_| was_relied_on).map_or(&[][..], |node| {
            let heirs = keepers(node.view(), id);
            let is_stale = self.is_lost(node.id()) || heirs.iter().any(|heir| self.is_lost(*heir));
            if is_stale { heirs } else { &[] }
        });
        let was_offered = self.value(id).stranded & 1 << machine != 0;
        self.remove_copy(machine, id);
        let value = self.value(id);
        value.crashed_out = false;
        let heirs = machines(cluster, heirs) | if was_relied_on { value.lost_takers } else { 0 };
        value.relied_on |= if was_offered { value.copies & heirs } else { 0 };
        let left = value.relied_on | value.copies & on_keepers;
        let due = if value.exposed.is_some() { 1 } else { copies_due(cluster) };
        // The keepers may have called the offer unwanted, and crashed before a repair was noted.
        let takers_crashed = was_offered
            && !value.taken_back_by.is_empty()
            && value.taken_back_by.iter().all(|keeper| value.crashed_with.contains(keeper));
        let is_short = left.count_ones() < due && !takers_crashed;
        if was_relied_on && (frees || is_short) && !value.forfeit {
            value.freed = true;
            let is_held = self.trace(cluster.now, Certainty::Must).contains(&id);
            ensure!(!is_held, NotFreedEarly, "machine {machine} let go of {id}, which is held");
        }
        if self.stored.contains(&id) { Ok(()) } else { self.check_no_ticket_needs(cluster.now, id) }
    }

    pub(super) fn lose_copies(&mut self, machine: usize, node: Option<NodeId>) {
        for id in self.stored.clone() {
            let value = self.value(id);
            let had_copy = value.copies & 1 << machine != 0;
            value.crashed_out |= had_copy;
            value.crashed_with.extend(node.filter(|_| had_copy));
            self.remove_copy(machine, id);
        }
    }

    pub(super) fn lose_keeper_of_all(&mut self, cluster: &Cluster, view: &View, node: NodeId) {
        for id in self.stored.clone() {
            let (value, its_machine) = (self.value(id), machines(cluster, &[node]));
            if keepers(view, id).first() == Some(&node) && value.copies & its_machine != 0 {
                value.owner_lost_at = Some(cluster.now);
            }
            if keepers(view, id).contains(&node) {
                if value.stranded & !its_machine != 0 {
                    value.lost_takers |= value.copies & its_machine;
                }
                self.lose_keeper(cluster, id, node);
            }
        }
        self.review_the_lost(cluster);
    }

    pub(super) fn review_the_lost(&mut self, cluster: &Cluster) {
        let lost = self.values.iter().filter(|(_, value)| value.was_lost);
        for id in lost.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.forfeit_if_unwitnessed(cluster, id);
        }
    }

    /// Takes the owner's word that a repair is over, as an operator would, and looks for the copies.
    pub fn note_repairs(&mut self, cluster: &Cluster, view: &View) {
        for id in &self.stored.clone() {
            let keepers = keepers(view, *id);
            let settled = keepers.len() == copies_due(cluster) as usize
                && keepers.iter().all(|keeper| !self.lost.contains(keeper));
            let on_keepers = machines(cluster, keepers);
            self.note_copying(*id, on_keepers);
            self.note_witnesses(cluster, *id);
            let value = self.value(*id);
            if !settled || value.freed || (value.exposed.is_none() && value.relied_on == on_keepers)
            {
                continue;
            }
            let owner = cluster.node(cluster.registry.machine_of(keepers[0]));
            let keepers_since = |view: &View| view.group_of(*id).map(|group| group.keepers_since);
            let listing = owner.filter(|owner| keepers_since(owner.view()) == keepers_since(view));
            let listing = listing.and_then(|owner| owner.listing(*id));
            let is_saved = value.relied_on != 0 || value.was_lost;
            if let Some(listing) = listing.filter(|l| l.size.is_some() && !l.under_replicated)
                && value.copies & on_keepers == on_keepers
                && is_saved
            {
                (value.exposed, value.relied_on) = (None, on_keepers);
                self.note_tickets_repaired(&listing, on_keepers);
            }
        }
    }

    pub(super) fn check_repaired(&mut self, cluster: &Cluster) -> Verdict {
        self.note_repairs(cluster, &cluster.registry.view);
        let view = &cluster.registry.view;
        for id in self.trace(cluster.now, Certainty::Must) {
            let (value, keepers) = (&self.values[&id], keepers(view, id));
            let on_keepers = machines(cluster, keepers);
            let is_whole = on_keepers != 0 && value.copies & on_keepers == on_keepers;
            let is_gone = value.forfeit || (value.was_lost && value.relied_on == 0);
            ensure!(is_whole || is_gone, Saved, "{id} is not on {keepers:?}: {value:?}");
        }
        Ok(())
    }

    pub(super) fn check_reclaimed(&mut self, cluster: &Cluster) -> Verdict {
        let now = cluster.now;
        let may_be_held = self.trace(now, Certainty::May);
        let silent = self.silent_members(cluster);
        let all_may_wait = self.troubled_since(None, now);
        let recent = |m: &usize| self.troubled_since(Some(*m), now.saturating_sub(RECLAIM_WITHIN));
        let troubled = (0..cluster.machines.len()).filter(recent).fold(0, |set, m| set | 1 << m);
        if silent != 0 || all_may_wait || troubled != 0 {
            self.calm_since = now;
        } else if now > self.calm_since + RECLAIM_WITHIN {
            self.unsettled = 0;
        }
        for id in &self.stored {
            let value = &self.values[id];
            let touched = self.reach_of(value);
            let bundle = value.bundled_with.iter().map(|other| self.values[other].may_hold);
            let may_hold = bundle.fold(value.may_hold, |all, more| all | more);
            // Cleaning up after a loss needs every member, and so may a lost container's contents.
            let upset = if value.is_inside_lost { self.disturbed } else { self.unsettled };
            let may_wait = may_hold & silent != 0 || (silent != 0 && touched & upset != 0);
            // It shares a container's excuses only for as long as that is stored.
            let around = value.containers.iter().filter(|other| self.stored.contains(other));
            let shared = around.map(|other| self.values[other].excused_at).max();
            let Some(value) = self.values.get_mut(id) else { continue };
            (value.touched, value.may_hold) = (touched, may_hold);
            value.excused_at = value.excused_at.max(shared.unwrap_or_default());
            if all_may_wait || may_wait || may_be_held.contains(id) {
                value.excused_at = now;
            }
            let in_time = now <= value.excused_at + RECLAIM_WITHIN || value.copies & !troubled == 0;
            ensure!(in_time, Reclaimed, "nobody holds {id}: {value:?}");
        }
        Ok(())
    }

    fn value(&mut self, id: ValueId) -> &mut Value {
        self.values.get_mut(&id).expect("every value was once put")
    }

    fn touch(&mut self, id: ValueId, machines: Machines) {
        let value = self.value(id);
        value.may_hold |= machines;
        value.touched |= machines;
    }

    fn remove_copy(&mut self, machine: usize, id: ValueId) {
        let value = self.value(id);
        value.copies &= !(1 << machine);
        value.relied_on &= !(1 << machine);
        value.stranded &= !(1 << machine);
        value.lost_takers &= if value.stranded == 0 { 0 } else { !(1 << machine) };
        if value.copies == 0 {
            // A host that was sent the container may still be its witness.
            let (inner, touched) = (value.inner.clone(), value.touched);
            inner.iter().for_each(|handle| self.value(handle.value).touched |= touched);
            self.stored.remove(&id);
        }
    }

    fn lose_keeper(&mut self, cluster: &Cluster, id: ValueId, keeper: NodeId) {
        let value = self.value(id);
        if *value.exposed.get_or_insert(keeper) != keeper || !cluster.settings.backups {
            value.was_lost = true;
            let inside = value.inner.clone();
            self.mark_within(inside, |value| &mut value.is_inside_lost);
        }
    }

    /// Contents outlast the loss of their container's keepers, but perhaps not that of one host more.
    fn forfeit_if_unwitnessed(&mut self, cluster: &Cluster, id: ValueId) {
        let value = &self.values[&id];
        if !value.was_lost || value.lost_thrice {
            return;
        }
        let reach = self.reach_of(value) | value.witnesses;
        let upsets = self.lost.union(&self.drained).filter(|node| {
            reach & machines(cluster, &[**node]) != 0 && !value.gone_before.contains(node)
        });
        if upsets.count() as u32 > copies_due(cluster) || cluster.registry.view.members.is_empty() {
            let inside = value.inner.clone();
            self.value(id).lost_thrice = true;
            self.mark_within(inside, |value| &mut value.forfeit);
        } else if value.witnesses == 0 {
            // With nobody to be its witness, it relies on its contents having the same keepers.
            let (unguarded, others): (Vec<_>, _) =
                value.lost_at_lone_put.iter().partition(|inner| {
                    self.values[inner].exposed.is_some_and(|node| value.gone_before.contains(&node))
                });
            let value = self.value(id);
            value.lost_at_lone_put = others;
            value.unguarded.extend(unguarded);
        }
    }

    fn reach_of(&self, value: &Value) -> Machines {
        value.neighbours().fold(value.touched, |all, other| all | self.values[other].touched)
    }

    /// Sets a flag on these values and on all that is inside them.
    fn mark_within(&mut self, mut handles: Vec<Handle>, flag: fn(&mut Value) -> &mut bool) {
        while let Some(handle) = handles.pop() {
            let value = self.value(handle.value);
            if !std::mem::replace(flag(value), true) {
                handles.extend(&value.inner);
            }
        }
    }
}

pub(super) fn copies_due(cluster: &Cluster) -> u32 {
    1 + u32::from(cluster.settings.backups)
}

pub(super) fn keepers(view: &View, value: ValueId) -> &[NodeId] {
    view.group_of(value).map_or(&[], |group| &group.keepers)
}

pub(super) fn machines(cluster: &Cluster, nodes: &[NodeId]) -> Machines {
    nodes.iter().fold(0, |set, node| set | 1 << cluster.registry.machine_of(*node))
}
