//! A host that dies while its mail waits for a silent receiver, or for a put. And bodies that wait in line.

use std::{collections::BTreeMap, time::Duration};

use super::{Trial, faults::Fault};
use crate::{
    oracle::{Verdict, Worker, ensure},
    seconds_between,
};

impl Trial {
    /// A body may wait for as long as others are unread. So the workers read theirs, and each time that they
    /// have, the line must be shorter.
    pub(super) fn read_long_bodies(&mut self) -> Verdict {
        let mut waiting = self.bodies_in_line();
        if waiting > 0 {
            self.check_only_bodies_wait()?;
        }
        while waiting > 0 {
            let workers = self.oracle.workers.iter().map(|(id, worker)| (*id, worker.machine));
            for actor in Vec::from_iter(workers) {
                self.read_mail(actor)?;
                while let Some(&body) = self.worker(actor.0).handles.iter().find(|it| it.is_body) {
                    self.drop(actor, body)?;
                }
            }
            self.wait_for_calm(self.cluster.now)?;
            let before = std::mem::replace(&mut waiting, self.bodies_in_line());
            ensure!(
                waiting < before,
                Progress,
                "{waiting} bodies wait, though all others were read"
            );
        }
        Ok(())
    }

    /// All else must have healed by now, and the workers must have enough unread to explain a line.
    fn check_only_bodies_wait(&mut self) -> Verdict {
        self.give_up_for_want_of_room()?;
        let held = self.oracle.workers.values().flat_map(|worker| worker.held());
        let unread =
            BTreeMap::from_iter(held.filter(|it| it.is_body).map(|it| (it.value, it.size)));
        let stores = self.cluster.machines.iter().filter_map(|it| Some(it.memory?.capacity));
        let half = stores.fold(self.cluster.settings.capacity, u64::min) / 2;
        let bytes: u64 = unread.values().sum();
        ensure!(bytes > 16 << 20 && bytes >= half, Progress, "bodies wait behind {bytes} bytes");
        let mut in_line = Vec::new();
        for (id, worker) in &mut self.oracle.workers {
            let node = self.cluster.node(worker.machine);
            let is_in_line = |call: &_| node.is_some_and(|it| it.is_body_in_line(*id, *call));
            for call in Vec::from_iter(worker.calls.keys().copied().filter(is_in_line)) {
                in_line.extend(worker.calls.remove(&call).map(|state| (*id, call, state)));
            }
        }
        self.oracle.check_healed(&self.cluster)?;
        self.oracle.check_covered(&self.cluster)?;
        for (id, call, state) in in_line {
            self.worker(id).calls.insert(call, state);
        }
        Ok(())
    }

    fn bodies_in_line(&self) -> usize {
        let count = |(id, worker): (_, &Worker)| {
            let node = self.cluster.node(worker.machine);
            let is_in_line = |call: &&_| node.is_some_and(|it| it.is_body_in_line(id, **call));
            worker.calls.keys().filter(is_in_line).count()
        };
        self.oracle.workers.iter().map(|(id, worker)| count((*id, worker))).sum()
    }

    pub(super) fn die_with_mail(&mut self) -> Verdict {
        let mut machines = Vec::from_iter(0..self.shape.machines);
        self.rng.shuffle(&mut machines);
        let until = self.cluster.now + seconds_between(&mut self.rng, 12.0, 25.0);
        let (sender, receiver, others) = (machines[0], machines[1], &machines[2..]);
        if let Some(&bystander) = others.first().filter(|_| self.rng.bool()) {
            self.pause(bystander, until);
            self.work_until(self.cluster.now + Duration::from_secs(3))?;
        }
        match self.rng.u8(..4) {
            0 => self.cut(sender, receiver, (true, true), until),
            1 => machines[1..].iter().for_each(|backup| self.fill(*backup, until)),
            _ => self.pause(receiver, until),
        }
        let lasts = seconds_between(&mut self.rng, 3.0, 8.0);
        self.work_until(self.cluster.now + lasts)?;
        let death = if self.rng.bool() { Fault::Crash } else { Fault::CrashAndTell };
        self.inject(death, sender);
        self.judge()?;
        self.work_until(self.calm_at + Duration::from_secs(5))
    }
}
