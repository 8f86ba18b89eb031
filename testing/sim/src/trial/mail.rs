//! A host that dies while its mail waits for a silent receiver, or for a put.

use std::time::Duration;

use super::{Trial, faults::Fault};
use crate::{oracle::Verdict, seconds_between};

impl Trial {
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
