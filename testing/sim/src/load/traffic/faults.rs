//! Killing and pausing in a steady load, and how soon memory must then come back.

use std::time::Duration;

use fastrand::Rng;
use moorings_protocol::{GroupId, Handle, Time, View, WorkerId};
use rustc_hash::FxHashSet;

use super::{Holder, PROPER, Traffic};
use crate::{
    cluster::Cluster,
    load::{Crash, Load},
    oracle::{RECLAIM_WITHIN, Verdict, ensure},
};

/// Long enough to make a value late that wrongly waits for it, and too short to be expelled.
pub const PAUSE: Duration = Duration::from_secs(20);

/// A host may still be listed for a value that it dropped this recently.
const STILL_LISTED: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Paused,
    Lost,
}

/// For each [`Fate`], when a value last had to do with a host that meets it.
pub type Contact = [Option<Time>; 2];

#[derive(Default)]
pub struct Faults {
    /// By host. They are drawn at the start, so that contacts with them can be noted.
    fates: Vec<Option<Fate>>,
    struck_at: Option<Time>,
    /// For each [`Fate`], when the last such host returned or was expelled.
    silent_until: [Time; 2],
    /// The groups with new owners, which free nothing until every member has reported.
    taken_over: FxHashSet<GroupId>,
    dead: Vec<bool>,
    pub dead_ids: FxHashSet<WorkerId>,
    /// Values and slots that workers on paused hosts will drop when they wake.
    pub drops_put_off: Vec<(usize, usize)>,
}

impl Faults {
    /// No group loses both its keepers, so every value must survive.
    pub fn plan(load: &Load, cluster: &Cluster) -> Self {
        let mut fates = vec![None; load.hosts];
        let mut hosts: Vec<usize> = (0..load.hosts).filter(|_| load.faults).collect();
        Rng::with_seed(load.seed).shuffle(&mut hosts);
        let host_of = |node: &_| cluster.log.machine_of(*node);
        for fate in [Fate::Lost, Fate::Paused].repeat(load.hosts.div_ceil(200)) {
            let Some(host) = hosts.pop() else { break };
            fates[host] = Some(fate);
            let groups = cluster.log.view.groups.values().filter(|_| fate == Fate::Lost);
            for group in groups.filter(|group| group.keepers.iter().any(|k| host_of(k) == host)) {
                hosts.retain(|other| group.keepers.iter().all(|k| host_of(k) != *other));
            }
        }
        Self { fates, dead: vec![false; load.workers], ..Self::default() }
    }

    pub fn have_struck(&self) -> bool {
        self.struck_at.is_some()
    }

    pub fn is_dead(&self, worker: usize) -> bool {
        self.dead[worker]
    }

    pub fn note(&self, contact: &mut Contact, host: usize, now: Time) {
        if let Some(fate) = self.fates[host] {
            contact[fate as usize] = Some(now);
        }
    }

    /// When the last silent host that may have held the value returned or was expelled.
    fn excused_until(&self, contact: Contact) -> Option<Time> {
        let struck_at = self.struck_at?;
        let is_recent = |at: Option<Time>| at.is_some_and(|at| at + STILL_LISTED >= struck_at);
        contact.into_iter().zip(self.silent_until).filter(|c| is_recent(c.0)).map(|c| c.1).max()
    }
}

impl Traffic {
    pub fn crash(&mut self, what: Crash) {
        let count = if what == Crash::Hosts { self.figures.hosts } else { self.workers.len() };
        let victims = self.rng.choose_multiple(0..count, count / 20);
        self.figures.bytes_at_crash = self.values[self.retired..].iter().map(|v| v.size).sum();
        match what {
            Crash::Hosts => self.kill(&[], &victims),
            Crash::Workers => self.kill(&victims, &[]),
        }
    }

    /// At one instant, a twentieth of the workers crash and the hosts meet their fates.
    pub fn strike(&mut self) -> Verdict {
        self.run_for(Duration::ZERO)?;
        let (now, hosts) = (self.cluster.now, self.figures.hosts);
        self.faults.struck_at = Some(now);
        self.faults.silent_until = [now + PAUSE, Time::MAX];
        for value in &mut self.values {
            let holders = value.holders.iter().filter_map(|holder| match holder {
                Holder::Has(worker) | Holder::Awaits(worker, _) => Some(*worker as usize % hosts),
                Holder::None => None,
            });
            for host in holders.chain(value.copies.iter().map(|(host, _)| *host)) {
                self.faults.note(&mut value.contact, host, now);
            }
        }
        let with = |fate| (0..hosts).filter(|h| self.faults.fates[*h] == Some(fate)).collect();
        let (paused, lost): (Vec<usize>, Vec<usize>) = (with(Fate::Paused), with(Fate::Lost));
        let workers = self.rng.choose_multiple(0..self.workers.len(), self.workers.len() / 20);
        self.kill(&workers, &lost);
        paused.iter().for_each(|host| self.cluster.machines[*host].paused_until = now + PAUSE);
        self.figures.struck = Some([workers.len(), lost.len(), paused.len()]);
        Ok(())
    }

    pub fn wake(&mut self) {
        for (number, slot) in std::mem::take(&mut self.faults.drops_put_off) {
            self.drop_slot(number, slot);
        }
    }

    /// Every value that is still held must be on two members again.
    pub fn check_repaired(&self) -> Verdict {
        let log = &self.cluster.log;
        for value in self.values.iter().filter(|value| value.uses > 0) {
            let Some(id) = value.handle.map(|handle| handle.value) else { continue };
            let keepers = log.view.group_of(id).map_or(&[][..], |group| &group.keepers);
            let has_it = |node: &_| value.copies.contains(&(log.machine_of(*node), id));
            let is_whole = keepers.len() == 2 && keepers.iter().all(has_it);
            ensure!(is_whole, Saved, "{id} is on {:?}, and not {keepers:?}", value.copies);
        }
        Ok(())
    }

    pub(super) fn check_reclaimed_in_time(&mut self) -> Verdict {
        let Some(struck_at) = self.faults.struck_at else { return Ok(()) };
        for (number, value) in self.values.iter().enumerate() {
            ensure!(value.uses == 0, Progress, "a call or a message for {number} never ended");
            let has_moved = |handle: Handle| self.faults.taken_over.contains(&handle.value.group());
            let excused_until = match value.handle.is_some_and(has_moved) {
                true => self.faults.silent_until.into_iter().max(),
                false => self.faults.excused_until(value.contact),
            };
            let due_from = value.last_dropped.max(excused_until.unwrap_or_default());
            let took = value.freed_at.saturating_sub(due_from);
            ensure!(value.copies.is_empty(), Reclaimed, "{number} is still on {:?}", value.copies);
            ensure!(took <= RECLAIM_WITHIN, Reclaimed, "{number} was freed after {took:?}");
            if value.freed_at >= struck_at {
                let has_waited = due_from > value.last_dropped;
                self.figures.frees_after_faults[usize::from(has_waited)].push(took);
            }
        }
        Ok(())
    }

    pub(super) fn can_act(&self, worker: usize) -> bool {
        !self.faults.dead[worker] && self.cluster.is_serving(worker % self.figures.hosts)
    }

    pub(super) fn on_view(&mut self, before: &View) -> Verdict {
        let log = &self.cluster.log;
        let has_moved = |id: &&GroupId| {
            log.view.groups.get(id).is_some_and(|new| new.owner != before.groups[id].owner)
        };
        self.faults.taken_over.extend(before.groups.keys().filter(has_moved));
        for node in before.members.keys().filter(|node| log.view.has_expelled(**node)) {
            let is_down = self.cluster.node(log.machine_of(*node)).is_none();
            ensure!(is_down, Cause, "{node} was expelled");
            self.faults.silent_until[Fate::Lost as usize] = self.cluster.now;
            let struck_at = self.faults.struck_at.unwrap_or(self.cluster.now);
            self.figures.expelled_after = self.cluster.now - struck_at;
        }
        Ok(())
    }

    /// Mail from a lost host is not owed. If it comes, its handle must work, and is dropped.
    pub(super) fn on_delivery_from_the_lost(&mut self, to: WorkerId, number: usize) -> Verdict {
        let (value, host) = (&mut self.values[number], self.cluster.log.machine_of(to.node));
        ensure!(!value.copies.is_empty(), NotFreedEarly, "{to} was given {number}, which is gone");
        let handle = value.handle.expect(PROPER);
        value.uses += 1;
        self.cluster.call(host, |node| node.drop_handle(to, handle)).expect(PROPER);
        self.end_use(number);
        Ok(())
    }

    fn kill(&mut self, workers: &[usize], hosts: &[usize]) {
        for worker in 0..self.workers.len() {
            let (id, host) = self.worker(worker);
            if workers.contains(&worker) || hosts.contains(&host) {
                self.faults.dead[worker] = true;
                self.faults.dead_ids.insert(id);
                if !hosts.contains(&host) {
                    self.cluster.remove_worker(host, id);
                }
            }
        }
        hosts.iter().for_each(|host| self.cluster.crash(*host));

        let is_dead = |worker: u32| self.faults.dead[worker as usize];
        let fetches = self.fetches.extract_if(|_, (_, worker)| is_dead(*worker));
        let mut ended: Vec<usize> = fetches.map(|(_, (number, _))| number).collect();
        for (number, value) in self.values.iter_mut().enumerate() {
            if value.copies.extract_if(.., |(host, _)| hosts.contains(host)).count() > 0 {
                value.freed_at = self.cluster.now;
            }
            ended.extend((value.handle.is_none() && is_dead(value.maker as u32)).then_some(number));
            for holder in &mut value.holders {
                let has_ended = match *holder {
                    Holder::Has(worker) => is_dead(worker),
                    Holder::Awaits(worker, from) => is_dead(worker) || hosts.contains(&from.into()),
                    Holder::None => false,
                };
                if has_ended {
                    *holder = Holder::None;
                    ended.push(number);
                }
            }
        }
        ended.into_iter().for_each(|number| self.end_use(number));
    }
}
