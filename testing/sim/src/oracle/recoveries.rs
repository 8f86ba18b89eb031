//! What a verdict may undo. A recovery that loses views may undo only what was on no keeper that lives, and a
//! false death destroys no last copy.

use moorings_protocol::{GroupId, TicketKind, ValueId, View};

use super::{Oracle, Verdict, ensure, roots::Certainty};
use crate::cluster::Cluster;

impl Oracle {
    /// That machine has discarded the value.
    pub(super) fn check_is_no_last_copy(
        &self,
        cluster: &Cluster,
        machine: usize,
        id: ValueId,
    ) -> Verdict {
        let keepers = self.wronged.iter().filter(|(group, _)| *group == id.group());
        let alive = keepers.map(|(_, keeper)| *keeper).filter(|keeper| cluster.is_alive(*keeper));
        let machines = Vec::from_iter(alive.map(|keeper| cluster.log.machine_of(keeper)));
        let is_last = machines.contains(&machine)
            && !machines.iter().any(|it| cluster.has(*it, id))
            && self.values[&id].damaged_on == 0
            && self.trace(cluster.now, Certainty::Must).contains(&id);
        ensure!(
            !is_last,
            Saved,
            "machine {machine} was called dead, and wiped the last copy of {id}"
        );
        Ok(())
    }

    pub(super) fn on_went_back(&mut self, cluster: &Cluster, from: &View, to: &View) {
        for &node in to.members.keys() {
            if cluster.node(cluster.log.machine_of(node)).is_some_and(|it| it.id() == node) {
                self.lost.remove(&node);
                self.must_stop_at.remove(&node);
            }
        }
        self.lost.extend(from.members.keys().filter(|node| !to.knows_node(**node)));
        let has_died = |id: &GroupId| {
            let mut keepers = from.groups.get(id).into_iter().flat_map(|group| &group.keepers);
            keepers.all(|keeper| !cluster.is_alive(*keeper))
        };
        self.lost_groups.extend(from.groups.keys().filter(|id| has_died(id)));
        self.lost_groups.retain(|id| !to.groups.contains_key(id));
        // A keeper that had been replaced is one again, and has missed the tickets made and ended since.
        let is_stale = |id: GroupId| {
            let keepers = |view: &View| view.groups.get(&id).map(|group| group.keepers.clone());
            has_died(&id) && keepers(to).is_some() && keepers(to) != keepers(from)
        };
        for state in self.tickets.iter_mut().filter(|it| it.ticket.kind == TicketKind::Open) {
            if state.ticket.handles.iter().any(|handle| is_stale(handle.value.group())) {
                (state.spent, state.spenders) = (false, state.spenders + 1);
                self.ended_tickets.remove(&state.ticket.id);
            }
        }
    }
}
