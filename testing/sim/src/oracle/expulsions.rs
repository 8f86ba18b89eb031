//! Who was expelled and why: a pause of 29 s is survived, and one of 33 s is not.

use std::{cmp::Reverse, ops::Range, time::Duration};

use moorings_protocol::{Node, NodeId, Time, View, WorkerId};

use super::{Machines, Oracle, Verdict, ensure};
use crate::cluster::{Cluster, Writer};

const SURVIVED: Duration = Duration::from_secs(29);
const FATAL: Duration = Duration::from_secs(33);

/// After an outage of the registry, a node has at least this long to renew.
const GRACE: Duration = Duration::from_secs(9);

/// How long a host has after a pause to find that it was missed.
const WAKING: Duration = Duration::from_secs(10);

/// A link may take this long to connect again when a fault has ended.
const RECONNECTED_WITHIN: Duration = Duration::from_secs(4);

/// A fault that the trial has caused.
#[derive(Clone, Debug)]
pub struct Trouble {
    /// Absent if it concerns the whole network, or the registry.
    pub machine: Option<usize>,
    pub during: Range<Time>,
    pub stops_renewals: bool,
}

impl Oracle {
    pub(super) fn troubled_since(&self, machine: Option<usize>, since: Time) -> bool {
        self.troubles.iter().any(|t| t.machine == machine && t.during.end > since)
    }

    pub(super) fn silent_members(&self, cluster: &Cluster) -> Machines {
        let members = cluster.registry.view.members.keys();
        (members.map(|node| (node, cluster.registry.machine_of(*node))))
            .filter(|(node, m)| self.is_lost(**node) || self.troubled_since(Some(*m), cluster.now))
            .fold(0, |set, (_, machine)| set | 1 << machine)
    }

    pub(super) fn on_worker_expelled(&mut self, now: Time, id: WorkerId) -> Verdict {
        let Some(worker) = self.workers.remove(&id) else { return Ok(()) };
        let Range { start, end } = worker.paused;
        // Its machine's pause is a worker's silence too, though it counts for little.
        let was_helped = self.troubled_since(Some(worker.machine), now.saturating_sub(FATAL));
        let caused = end - start > if was_helped { GRACE } else { SURVIVED };
        ensure!(
            caused && now > start + GRACE,
            Cause,
            "{id} was expelled: paused {start:?}..{end:?}"
        );
        self.last_expulsion = now;
        Ok(())
    }

    pub(super) fn on_condemned(&mut self, cluster: &Cluster, node: NodeId, by: Writer) -> Verdict {
        let (now, view) = (cluster.now, &cluster.registry.view);
        if !view.members.contains_key(&node) {
            return Ok(());
        }
        let (machine, renewed) = (cluster.registry.machine_of(node), self.renewed_at[&node]);
        // One that has only just left may have been counted.
        let renewing = self.renewed_at.iter().filter(|(_, at)| **at > renewed + GRACE);
        let renewing = renewing
            .fold(0, |set: Machines, (node, _)| set | 1 << cluster.registry.machine_of(*node));
        let renewing = renewing.count_ones() as usize;
        let is_gone = cluster.node(machine).is_none_or(|running| running.id() != node);
        let unheard = self.longest_unheard(cluster, node, by.machine);
        ensure!(
            renewing * 2 >= view.members.len() || is_gone || unheard > SURVIVED,
            Cause,
            "a minority expelled {node}, which was kept from answering for only {unheard:?}"
        );

        let since = |machine| {
            (self.troubles.iter().filter(move |t| t.machine == machine && t.stops_renewals))
                .filter(|trouble| trouble.during.end > renewed)
        };
        let first = since(Some(machine)).map(|trouble| trouble.during.start).min();
        let last = since(Some(machine)).map(|trouble| trouble.during.end.min(now)).max();
        let span = last.unwrap_or_default() - first.unwrap_or_default();
        let caused = span > if since(None).count() > 0 { GRACE } else { SURVIVED };
        ensure!(
            caused || self.is_lost(node),
            Cause,
            "{node} was expelled after {span:?} of trouble"
        );

        let process = cluster.machines[machine].process.as_ref();
        let answers = !self.is_lost(node) && process.is_some_and(|p| p.lease_until > now);
        ensure!(!answers, SilentExpelled, "{node} was expelled while it may answer its workers");
        self.must_stop_at.insert(node, now);
        self.lost.insert(node);
        Ok(())
    }

    /// The longest unbroken time since its last renewal in which it was paused, or its answers to that
    /// machine may have been lost.
    fn longest_unheard(&self, cluster: &Cluster, node: NodeId, judge: usize) -> Duration {
        let machine = cluster.registry.machine_of(node);
        let cuts =
            self.cuts.iter().filter(|(cut, _)| cut.contains(&machine) && cut.contains(&judge));
        let mishaps = self.troubles.iter().filter(|t| t.machine.is_none() && !t.stops_renewals);
        let losses = (cuts.map(|(_, during)| during).chain(mishaps.map(|t| &t.during)))
            .map(|during| during.start..during.end + RECONNECTED_WITHIN);
        let pauses = self.pauses.iter().filter(|(paused, _)| *paused == machine);
        let mut spans = Vec::from_iter(losses.chain(pauses.map(|(_, during)| during.clone())));
        spans.sort_by_key(|span| span.start);
        let renewed = self.renewed_at[&node];
        let (mut unbroken, mut longest) = (renewed..renewed, Duration::ZERO);
        for span in spans {
            if span.start > unbroken.end {
                unbroken.start = span.start;
            }
            unbroken.end = unbroken.end.max(span.end.min(cluster.now));
            longest = longest.max(unbroken.end.saturating_sub(unbroken.start));
        }
        longest
    }

    pub(super) fn on_revoked(&mut self, cluster: &Cluster, node: NodeId, by: Writer) -> Verdict {
        // A lease is swapped by itself, so a join can overtake a revocation that is on its way.
        let members = cluster.registry.view.members.keys().copied();
        let known = Vec::from_iter(members.filter(|member| Some(*member) <= by.newest_read));
        let caused = self.is_lost(node) || self.was_stranded(cluster, &known, node);
        ensure!(caused, Cause, "the lease of {node} was revoked");
        self.revoked.insert(node);
        Ok(())
    }

    pub(super) fn note_revoked_that_have_ended(&mut self, cluster: &Cluster) {
        let running = |node| cluster.node(cluster.registry.machine_of(node)).map(Node::id);
        self.lost.extend(self.revoked.iter().filter(|node| running(**node) != Some(**node)));
    }

    /// A host may end its own membership just after an unbroken pause of `expel_after`, if a peer has
    /// missed it since that began. None does in the suspension of a whole job.
    pub(super) fn note_overslept_that_have_ended(&mut self, cluster: &Cluster) {
        for &node in cluster.registry.view.members.keys() {
            let machine = cluster.registry.machine_of(node);
            let is_running = cluster.node(machine).map(Node::id) == Some(node);
            self.have_run.extend(is_running.then_some(node));
            if is_running || !self.have_run.contains(&node) {
                continue;
            }
            let mut unbroken = Time::ZERO..Time::ZERO;
            for (_, pause) in self.pauses.iter().filter(|(paused, _)| *paused == machine) {
                let start = if pause.start > unbroken.end { pause.start } else { unbroken.start };
                unbroken = start..unbroken.end.max(pause.end);
                let is_too_long = start + cluster.settings.expel_after <= unbroken.end;
                let has_just_ended = (unbroken.end..=unbroken.end + WAKING).contains(&cluster.now);
                let was_member = self.joined_at.get(&node).is_some_and(|at| *at < unbroken.end);
                let was_missed = self.missed_at.get(&node).is_some_and(|at| *at > start);
                let is_due = is_too_long && has_just_ended && was_member && was_missed;
                self.lost.extend(is_due.then_some(node));
            }
        }
    }

    pub(super) fn check_members(&mut self, cluster: &Cluster, before: &View) -> Verdict {
        let view = &cluster.registry.view;
        for node in view.members.keys().filter(|node| !before.members.contains_key(node)) {
            let is_new = self.renewed_at.insert(*node, cluster.now).is_none();
            ensure!(is_new, SilentExpelled, "{node} was used twice");
            self.note_return(cluster, *node);
            self.joined_at.insert(*node, cluster.now);
        }
        for &node in before.members.keys().filter(|node| !view.members.contains_key(node)) {
            // A process can ask to join and crash before it hears, so it never was anybody.
            let machine = cluster.registry.machine_of(node);
            let never_ran = cluster.node(machine).is_none_or(|running| running.id() != node);
            let caused = self.is_lost(node) || self.dismissed.contains(&node) || never_ran;
            ensure!(caused, Cause, "{node} was expelled while it may answer its workers");
            // An operator does not wait for its lease to run out.
            self.must_stop_at.entry(node).or_insert(cluster.now + cluster.settings.expel_after);
            self.lost.insert(node);
            self.last_expulsion = cluster.now;
        }
        Ok(())
    }

    fn note_return(&mut self, cluster: &Cluster, node: NodeId) {
        let registry = &cluster.registry;
        let is_same = |old: &&NodeId| registry.process_of(**old) == registry.process_of(node);
        self.returned_as.extend(self.joined_at.keys().filter(is_same).map(|old| (*old, node)));
        if self.drained.iter().any(|old| is_same(&old)) {
            self.drained.insert(node);
        }
    }

    /// Most members are cut off from it, and one has not been able to hear it for long enough.
    fn was_stranded(&self, cluster: &Cluster, members: &[NodeId], node: NodeId) -> bool {
        let peers = members.iter().filter(|peer| **peer != node);
        let times = Vec::from_iter(peers.filter_map(|peer| self.parted_for(cluster, node, *peer)));
        times.len() * 2 > members.len() && times.iter().any(|time| *time > SURVIVED)
    }

    /// For how long these two have been parted, up to now and with no break. That takes a cut, which
    /// the node's own pauses and mishaps on the whole network can prolong.
    fn parted_for(&self, cluster: &Cluster, node: NodeId, peer: NodeId) -> Option<Duration> {
        let pair = [node, peer].map(|node| cluster.registry.machine_of(node));
        let cuts = self.cuts.iter().filter(|(cut, _)| pair.iter().all(|m| cut.contains(m)));
        let cuts = cuts.map(|(_, during)| during);
        let prolongs = |t: &&Trouble| match t.machine {
            Some(machine) => t.stops_renewals && machine == pair[0],
            None => !t.stops_renewals,
        };
        let others = self.troubles.iter().filter(prolongs).map(|trouble| &trouble.during);
        let mut spans = Vec::from_iter(cuts.clone().chain(others));
        spans.sort_by_key(|span| Reverse(span.end));
        let lasts_to = |span: &Range<Time>, time| span.end + RECONNECTED_WITHIN >= time;
        let extend =
            |since: Time, span| if lasts_to(span, since) { since.min(span.start) } else { since };
        let since = spans.into_iter().fold(cluster.now, extend).max(self.joined_at[&node]);
        cuts.into_iter().any(|cut| lasts_to(cut, since)).then(|| cluster.now - since)
    }

    pub(super) fn on_ended(&mut self, cluster: &Cluster, node: NodeId) -> Verdict {
        ensure!(self.is_lost(node), Cause, "{node} takes itself for expelled");
        self.lose_workers(|worker, _| worker.node == node);
        self.last_expulsion = cluster.now;
        Ok(())
    }

    pub(super) fn on_crash(&mut self, cluster: &Cluster, machine: usize, node: Option<NodeId>) {
        let view = &cluster.registry.view;
        let members = view.members.keys().filter(|m| cluster.registry.machine_of(**m) == machine);
        self.lost.extend(members.copied().chain(node));
        self.lose_workers(|_, worker| worker.machine == machine);
        self.stored.clone().into_iter().for_each(|value| self.remove_copy(machine, value));
    }

    pub(super) fn check_silent_are_expelled(&self, cluster: &Cluster) -> Verdict {
        let now = cluster.now;
        for (id, worker) in &self.workers {
            let Range { start, end } = worker.paused;
            let is_due = end.min(now) >= start + FATAL;
            let was_watched = !self.troubled_since(Some(worker.machine), start);
            ensure!(!(is_due && was_watched), SilentExpelled, "{id} is silent since {start:?}");
        }
        let members = &cluster.registry.view.members;
        for node in members.keys() {
            let (machine, renewed) = (cluster.registry.machine_of(*node), self.renewed_at[node]);
            let hinders = |t: &Trouble| t.machine != Some(machine) && t.during.end > renewed;
            let was_watched = !self.troubles.iter().any(hinders)
                && members.keys().any(|m| m < node && !self.is_lost(*m))
                && members.keys().all(|m| m == node || !self.is_lost(*m));
            let is_due = now > renewed + FATAL + cluster.settings.beat();
            ensure!(!(is_due && was_watched), SilentExpelled, "{node} is silent since {renewed:?}");
        }
        Ok(())
    }
}
