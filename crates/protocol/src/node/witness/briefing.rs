//! Telling a new keeper of the containers that have open tickets, before anything else.
//!
//! Two hosts alone have no third to be a witness. That is safe while they are alone, since both keep
//! all of every nest. But a host that joins as a keeper gets one inventory for each group, and both
//! may be lost after the first. It could then free the contents without ever having heard of the
//! container. So each old keeper first makes it a witness, and tells it the tickets. Both do, since
//! either may be silent.

use std::time::Duration;

use crate::{
    Flaw, GroupId, Message, NodeId, TicketId, ValueId, View,
    node::{Node, tickets::Deadline},
};

impl Node {
    /// Must be done for every group before any inventory is sent.
    pub(in crate::node) fn brief_new_keepers(&mut self, group: GroupId, old: &View) {
        let (Some(before), Some(after)) = (old.groups.get(&group), self.view.groups.get(&group))
        else {
            return;
        };
        if !after.keepers.contains(&self.me) || self.settings.has(Flaw::NoBriefing) {
            return;
        }
        let newcomers: Vec<NodeId> =
            after.keepers.iter().copied().filter(|node| !before.keepers.contains(node)).collect();
        for value in self.containers_in_tickets(group) {
            for &newcomer in &newcomers {
                self.tell_nest(newcomer, value, Self::is_untold);
                self.tell(newcomer, Message::Briefing { value, tickets: self.open_tickets(value) });
            }
        }
    }

    /// A new backup keeps its briefing even if it is passed over, so it must hear of each ticket's end.
    pub(in crate::node) fn count_as_ticket_witness(&mut self, group: GroupId, backup: NodeId) {
        for value in self.containers_in_tickets(group) {
            if let Some(record) = self.record_mut(value) {
                record.witnesses.entry(backup).or_default().knows_tickets = true;
            }
        }
    }

    pub(in crate::node) fn on_briefing(
        &mut self,
        from: NodeId,
        value: ValueId,
        tickets: Vec<(TicketId, Option<Duration>)>,
    ) {
        let is_keeper = self.view.group_of(value).is_some_and(|g| g.keepers.contains(&from));
        let Some(witnessed) = self.witnessed.get_mut(&value).filter(|_| is_keeper) else { return };
        for (id, ttl) in tickets {
            witnessed.tickets.insert(id, Deadline::after(ttl, self.now));
        }
        // A backup's tickets may be out of date. The owner corrects them in reply to this.
        self.watch(value);
    }

    fn containers_in_tickets(&self, group: GroupId) -> Vec<ValueId> {
        let Some(ledger) = self.ledgers.get(&group) else { return Vec::new() };
        (ledger.records)
            .keys_where(|value, record| !record.tickets.is_empty() && self.keeps_container(value))
    }
}
