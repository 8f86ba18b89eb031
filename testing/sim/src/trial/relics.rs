//! An ending in which a lost value's bytes reach a host that has called it lost. Chance seldom does that.

use moorings_protocol::Handle;

use super::{Trial, actions::Actor};
use crate::oracle::Verdict;

impl Trial {
    /// One value is fetched on one host and only held on another, and then its keepers die.
    pub(super) fn bring_lost_bytes(&mut self) -> Verdict {
        let Some((reader, other, handle)) = self.small_value_and_two_bystanders() else {
            return Ok(());
        };
        self.send_to(reader, other, vec![handle])?;
        self.fetch(reader, handle)?;
        self.heal()?;
        self.read_mail(other)?;
        self.carry(reader, handle)?;
        for keeper in self.keepers_machines(handle) {
            self.crash(keeper, self.cluster.now);
        }
        self.heal()?;
        let carried = Handle { carried: true, ..handle };
        if self.can_use(other, handle) && self.can_use(reader, carried) {
            self.fetch(other, handle)?;
            self.wait_for_calls()?;
            self.send_to(reader, other, vec![carried])?;
            self.heal()?;
            self.fetch(other, handle)?;
        }
        self.wait_for_calls()
    }

    fn small_value_and_two_bystanders(&self) -> Option<(Actor, Actor, Handle)> {
        let actors = || self.oracle.workers.iter().map(|(id, worker)| (*id, worker.machine));
        actors().find_map(|reader| {
            let handles = self.oracle.workers[&reader.0].handles.iter().copied();
            handles.filter(|h| !h.carried && h.size <= self.shape.carry_limit).find_map(|handle| {
                let keepers = self.keepers_machines(handle);
                let other = actors().find(|a| a.1 != reader.1 && !keepers.contains(&a.1))?;
                let suits = !keepers.is_empty() && !keepers.contains(&reader.1);
                suits.then_some((reader, other, handle))
            })
        })
    }

    fn keepers_machines(&self, handle: Handle) -> Vec<usize> {
        let registry = &self.cluster.registry;
        let keepers = registry.view.group_of(handle.value).into_iter().flat_map(|g| &g.keepers);
        keepers.map(|keeper| registry.machine_of(*keeper)).collect()
    }
}
