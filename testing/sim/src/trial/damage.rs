//! Copies that go bad on a host's disk. Nobody knows until one is read.

use moorings_protocol::ValueId;

use super::{Trial, actions::Actor};
use crate::oracle::{Goal, Verdict};

impl Trial {
    /// Strikes a value that this worker holds: one copy, most of them, or all that one host has.
    pub(super) fn damage_some(&mut self, (id, _): Actor) -> Verdict {
        if self.shape.damage_chance == 0.0 || self.rng.f64() >= self.shape.damage_chance {
            return Ok(());
        }
        let handles = self.oracle.workers.get(&id).map_or(&[][..], |worker| &worker.handles);
        let Some(value) = self.rng.choice(handles).map(|handle| handle.value) else {
            return Ok(());
        };
        let machines = (0..self.shape.machines).filter(|m| self.cluster.has(*m, value));
        let mut machines: Vec<usize> = machines.collect();
        self.rng.shuffle(&mut machines);
        let Some(&first) = machines.first() else { return Ok(()) };
        let copies: Vec<(usize, ValueId)> = match self.rng.u8(..20) {
            0 => self.cluster.stored_on(first).into_iter().map(|value| (first, value)).collect(),
            1..=6 => {
                machines.iter().filter(|_| self.rng.u8(..5) > 0).map(|m| (*m, value)).collect()
            }
            _ => vec![(first, value)],
        };
        for (machine, value) in copies {
            if self.may_be_on_disk(machine, value) {
                self.report.copies_damaged += 1;
                self.cluster.damage(machine, value);
                self.judge()?;
                // As when a worker reads a part of it.
                if self.cluster.is_serving(machine) && self.rng.bool() {
                    self.cluster.read(machine, value);
                    self.judge()?;
                }
            }
        }
        Ok(())
    }

    /// A daemon spills nothing small, and nothing that a put has pinned.
    fn may_be_on_disk(&self, machine: usize, value: ValueId) -> bool {
        let workers = self.oracle.workers.values().filter(|worker| worker.machine == machine);
        let mut calls = workers.flat_map(|worker| worker.calls.values());
        self.oracle.listed_size(value).is_some_and(|size| size > self.shape.small_bytes)
            && !calls.any(|c| matches!(c.goal, Goal::Put { .. }) && c.attempts.contains(&value))
    }
}
