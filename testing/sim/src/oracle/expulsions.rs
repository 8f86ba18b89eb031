//! Who was expelled and why: a pause of 29 s is survived, and so is a cut of 27 s. Neither is at 33 s.

use std::{cmp::Reverse, ops::Range, time::Duration};

use moorings_protocol::{Node, NodeId, Time, View, WorkerId};

use super::{Machines, Oracle, Verdict, ensure};
use crate::cluster::Cluster;

const SURVIVED: Duration = Duration::from_secs(29);
const CUT_SURVIVED: Duration = Duration::from_secs(27);
const FATAL: Duration = Duration::from_secs(33);

/// An operator's word that a node is dead counts only if it has not been heard for this long.
const SILENT_IF_DEAD: Duration = Duration::from_secs(2);

/// After an outage of the log, a node has at least this long to renew.
const GRACE: Duration = Duration::from_secs(9);

/// The hosts of a job that is suspended may stop and go on this far apart.
const SKEW: Duration = Duration::from_secs(26);

/// A link may take this long to connect again when a fault has ended.
pub(super) const RECONNECTED_WITHIN: Duration = Duration::from_secs(4);

/// The leader takes this long to find that it no longer hears a node.
const MISSED_WITHIN: Duration = Duration::from_secs(2);

/// A fault that the trial has caused.
#[derive(Clone, Debug)]
pub struct Trouble {
    /// Absent if it concerns the whole network, or the log.
    pub machine: Option<usize>,
    pub during: Range<Time>,
    pub stops_renewals: bool,
}

impl Oracle {
    pub(super) fn troubled_since(&self, machine: Option<usize>, since: Time) -> bool {
        self.troubles.iter().any(|t| t.machine == machine && t.during.end > since)
    }

    pub(super) fn silent_members(&self, cluster: &Cluster) -> Machines {
        let members = cluster.log.view.members.keys();
        (members.map(|node| (node, cluster.log.machine_of(*node))))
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

    pub(super) fn on_renewed(&mut self, cluster: &Cluster, node: NodeId) {
        let (now, members) = (cluster.now, &cluster.log.view.members);
        let machine = cluster.log.machine_of(node);
        let is_cut = |peer: &&NodeId| {
            let pair = [machine, cluster.log.machine_of(**peer)];
            let mut cuts = self.cuts.iter().filter(|(_, it)| it.end + RECONNECTED_WITHIN >= now);
            **peer != node && cuts.any(|(cut, _)| pair.iter().all(|it| cut.contains(it)))
        };
        if members.keys().filter(is_cut).count() * 2 > members.len() {
            self.parted_during.entry(node).or_insert(now..now).end = now;
            if members.contains_key(&node) && self.was_stranded(cluster, &cluster.log.view, node) {
                self.overdue_at.insert(node, (now, members.keys().copied().collect()));
            }
        } else {
            self.parted_during.remove(&node);
        }
        self.renewed_at.insert(node, now);
    }

    pub(super) fn on_condemned(&mut self, cluster: &Cluster, view: &View, node: NodeId) -> Verdict {
        self.check_deserves_expulsion(cluster, view, node, self.renewed_at[&node])?;
        let process = cluster.machines[cluster.log.machine_of(node)].process.as_ref();
        // A join can land after its process has died, and another runs there.
        let process = process.filter(|_| cluster.is_alive(node));
        let answers = !self.is_lost(node) && process.is_some_and(|p| p.lease_until > cluster.now);
        ensure!(!answers, SilentExpelled, "{node} was expelled while it may answer its workers");
        self.must_stop_at.insert(node, cluster.now);
        self.lost.insert(node);
        Ok(())
    }

    /// A host may end its own membership, on the grounds on which the log might.
    pub(super) fn check_those_that_have_ended(&mut self, cluster: &Cluster) -> Verdict {
        for &node in cluster.log.view.members.keys() {
            let running = cluster.node(cluster.log.machine_of(node)).map(Node::id);
            if running == Some(node) {
                self.have_run.insert(node);
            } else if self.have_run.contains(&node) {
                self.check_own_end(cluster, node)?;
            }
        }
        Ok(())
    }

    fn check_own_end(&mut self, cluster: &Cluster, node: NodeId) -> Verdict {
        let view = &cluster.log.view;
        if view.members.contains_key(&node) && cluster.is_alive(node) && !self.is_lost(node) {
            let leased = self.leased_at.get(&node).copied().unwrap_or_default();
            self.check_deserves_expulsion(cluster, view, node, leased.max(self.joined_at[&node]))?;
            self.lost.insert(node);
        }
        Ok(())
    }

    fn check_deserves_expulsion(
        &self,
        cluster: &Cluster,
        view: &View,
        node: NodeId,
        renewed: Time,
    ) -> Verdict {
        let now = cluster.now;
        // The members can change between the beat that strands it and its hearing of that.
        let was_overdue = self.overdue_at.get(&node).is_some_and(|(at, members)| {
            Some(at) > self.leased_at.get(&node) && !members.iter().eq(view.members.keys())
        });
        if self.is_lost(node) || was_overdue || self.was_stranded(cluster, view, node) {
            return Ok(());
        }
        let machine = cluster.log.machine_of(node);
        // One that has only just left may have been counted.
        let renewing = self.renewed_at.iter().filter(|(_, at)| **at > renewed + GRACE);
        let renewing =
            renewing.fold(0, |set: Machines, (node, _)| set | 1 << cluster.log.machine_of(*node));
        let renewing = (renewing & !(1 << machine)).count_ones() as usize;
        // It answers no member whose join it has not read.
        let has_stranger = self.joined_at.iter().any(|(stranger, at)| {
            let hides_it = |t: &Trouble| {
                t.machine == Some(machine) && t.stops_renewals && t.during.contains(at)
            };
            let judges =
                view.members.contains_key(stranger) && self.renewed_at[stranger] > renewed + GRACE;
            let table = cluster.host(machine).and_then(|host| host.table());
            let has_read_it = table.is_some_and(|table| table.view.knows_node(*stranger));
            *at > renewed && judges && !has_read_it && self.troubles.iter().any(hides_it)
        });
        let judges = (0..cluster.machines.len()).filter(|judge| *judge != machine);
        let unheard = judges.map(|judge| self.longest_unheard(cluster, node, judge, renewed)).max();
        ensure!(
            renewing * 2 >= view.members.len()
                || has_stranger
                || unheard > Some(CUT_SURVIVED)
                || !self.have_run.contains(&node),
            Cause,
            "a minority expelled {node}, which was kept from answering for only {unheard:?}"
        );

        let since = |machine| {
            (self.troubles.iter().filter(move |t| t.machine == machine && t.stops_renewals))
                .filter(|trouble| trouble.during.end > renewed)
        };
        // A joiner renews only once it has read its join, which a log that loses packets can put off.
        let is_joining = !self.leased_at.contains_key(&node);
        let own = || since(Some(machine)).chain(since(None).filter(|_| is_joining));
        let first = own().map(|trouble| trouble.during.start).min();
        let last = own().map(|trouble| trouble.during.end.min(now)).max();
        // A stranded node's renewals end no silence, so one that stops renewing has a start.
        let stranded = self.parted_during.get(&node).map(|during| during.start);
        let first = first.map(|first| stranded.map_or(first, |since| since.min(first)));
        let span = last.unwrap_or_default() - first.unwrap_or_default();
        let is_pause = |it: &Trouble| self.pauses.contains(&(machine, it.during.clone()));
        let survived = if since(Some(machine)).all(is_pause) { SURVIVED } else { CUT_SURVIVED };
        let caused = span > if since(None).count() > 0 { GRACE } else { survived };
        ensure!(caused, Cause, "{node} was expelled after {span:?} of trouble");
        let ran =
            self.time_that_any_ran(cluster, stranded.map_or(renewed, |since| since.min(renewed)));
        ensure!(ran > SKEW, Cause, "{node} was expelled though all but {ran:?} was a suspension");
        Ok(())
    }

    /// How much of the time since then was not a pause of every machine.
    fn time_that_any_ran(&self, cluster: &Cluster, since: Time) -> Duration {
        let ends = self.pauses.iter().flat_map(|(_, pause)| [pause.start, pause.end]);
        let mut times = Vec::from_iter(ends.filter(|at| (since..cluster.now).contains(at)));
        times.extend([since, cluster.now]);
        times.sort();
        let runs =
            |machine, at| !self.pauses.iter().any(|(m, it)| *m == machine && it.contains(&at));
        let any_runs = |span: &&[Time]| (0..cluster.machines.len()).any(|m| runs(m, span[0]));
        times.windows(2).filter(any_runs).map(|span| span[1] - span[0]).sum()
    }

    /// The longest unbroken time since its last renewal in which it was paused, or its answers to that
    /// machine may have been lost, or no answer could save it, since half of the members were still heard.
    fn longest_unheard(
        &self,
        cluster: &Cluster,
        node: NodeId,
        judge: usize,
        renewed: Time,
    ) -> Duration {
        let machine = cluster.log.machine_of(node);
        let cuts =
            self.cuts.iter().filter(|(cut, _)| cut.contains(&machine) && cut.contains(&judge));
        let mishaps = self.troubles.iter().filter(|t| t.machine.is_none() && !t.stops_renewals);
        let losses = (cuts.map(|(_, during)| during).chain(mishaps.map(|t| &t.during)))
            .map(|during| during.start..during.end + RECONNECTED_WITHIN);
        let pauses = self.pauses.iter().filter(|(paused, _)| *paused == machine);
        let mut spans = Vec::from_iter(losses.chain(pauses.map(|(_, during)| during.clone())));
        let mut renewals = Vec::from_iter(
            cluster.log.view.members.keys().filter_map(|it| self.renewed_at.get(it)),
        );
        renewals.sort();
        spans.extend(renewals.get(renewals.len() / 2).map(|at| renewed..**at + MISSED_WITHIN));
        spans.sort_by_key(|span| span.start);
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

    pub(super) fn check_members(&mut self, cluster: &Cluster, before: &View) -> Verdict {
        let view = &cluster.log.view;
        for node in view.members.keys().filter(|node| !before.members.contains_key(node)) {
            let is_new = self.renewed_at.insert(*node, cluster.now).is_none();
            ensure!(is_new, SilentExpelled, "{node} was used twice");
            self.note_return(cluster, *node);
            self.joined_at.insert(*node, cluster.now);
            if !cluster.is_alive(*node) {
                self.lost.insert(*node);
            }
        }
        for &node in before.members.keys().filter(|node| !view.members.contains_key(node)) {
            // A process can ask to join and crash before it hears, so it never was anybody.
            let machine = cluster.log.machine_of(node);
            let never_ran = cluster.node(machine).is_none_or(|running| running.id() != node);
            let is_silent = cluster.now >= self.renewed_at[&node] + SILENT_IF_DEAD;
            let is_taken_for_dead = self.called_dead.contains(&node) && is_silent;
            let caused = self.is_lost(node)
                || self.dismissed.contains(&node)
                || is_taken_for_dead
                || never_ran;
            ensure!(caused, Cause, "{node} was expelled while it may answer its workers");
            // An operator does not wait for its lease to run out.
            self.must_stop_at.entry(node).or_insert(cluster.now + cluster.settings.expel_after);
            self.lost.insert(node);
            self.last_expulsion = cluster.now;
        }
        Ok(())
    }

    fn note_return(&mut self, cluster: &Cluster, node: NodeId) {
        let log = &cluster.log;
        let is_same = |old: &&NodeId| log.process_of(**old) == log.process_of(node);
        self.returned_as.extend(self.joined_at.keys().filter(is_same).map(|old| (*old, node)));
        if self.drained.iter().any(|old| is_same(&old)) {
            self.drained.insert(node);
        }
    }

    /// Most members are cut off from it, and one has not been able to hear it for long enough.
    fn was_stranded(&self, cluster: &Cluster, view: &View, node: NodeId) -> bool {
        let members = &view.members;
        let peers = members.keys().filter(|peer| **peer != node);
        let times = Vec::from_iter(peers.filter_map(|peer| self.parted_for(cluster, node, *peer)));
        times.len() * 2 > members.len() && times.iter().any(|time| *time > CUT_SURVIVED)
    }

    /// For how long these two have been parted, up to now and with no break. That takes a cut, which
    /// the node's own pauses and mishaps on the whole network can prolong.
    fn parted_for(&self, cluster: &Cluster, node: NodeId, peer: NodeId) -> Option<Duration> {
        let pair = [node, peer].map(|node| cluster.log.machine_of(node));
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
        // It may have heard in one burst that it had joined, and that it had been silent ever since.
        // Then it has had no lease, and has answered nobody.
        if self.leased_at.contains_key(&node) {
            self.have_run.insert(node);
        }
        self.check_those_that_have_ended(cluster)?;
        self.check_own_end(cluster, node)?;
        ensure!(self.is_lost(node), Cause, "{node} takes itself for expelled");
        self.lose_workers(|worker, _| worker.node == node);
        self.last_expulsion = cluster.now;
        Ok(())
    }

    pub(super) fn on_crash(&mut self, cluster: &Cluster, machine: usize, node: Option<NodeId>) {
        let view = &cluster.log.view;
        let members = view.members.keys().filter(|m| cluster.log.machine_of(**m) == machine);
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
        let members = &cluster.log.view.members;
        for node in members.keys() {
            let (machine, renewed) = (cluster.log.machine_of(*node), self.renewed_at[node]);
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
