//! What is true once nothing more happens: no call waits, nothing leaks, and every repair is done.

use std::{collections::BTreeSet, time::Duration};

use moorings_protocol::{GroupId, Handle, NodeId, Ticket, TicketId, ValueId};

use super::{ensure, tickets::TicketFacts};
use crate::{Cluster, Op, Step, Violation};

/// No timer of a healthy cluster is set again and again for this long.
const LONGEST_RUN: Duration = Duration::from_secs(15);

impl Cluster {
    /// May instead give a step that has to be taken first.
    pub fn check_at_rest(&self) -> Result<Option<Step>, Violation> {
        if let Some(step) = self.repair_steps().pop() {
            return Ok(Some(step));
        }
        let timers = self
            .members()
            .filter_map(|m| Some((m.node.next_timer()?.saturating_sub(m.waited), m.node.id())));
        if let Some((at, node)) = timers.min() {
            ensure(at < LONGEST_RUN, || format!("{node} sets a timer again and again"))?;
            return Ok(Some(Step::Timer(node)));
        }
        if let Some(group) = self.unrepaired_group() {
            return Err(format!("{group:?} is never repaired"));
        }
        let in_calls = self.check_calls()?;
        for pair @ &(sender, receiver) in &self.oracle.mail {
            let is_whole = self.oracle.arrived.contains(pair);
            ensure(!(self.is_member(sender.node) || is_whole) || !self.is_live(receiver), || {
                format!("a message from {sender} to {receiver} never arrives")
            })?;
        }

        self.check_handoffs(&in_calls)?;

        // An operator asks again for as long as any member shows the ticket.
        let lingers = |facts: &&TicketFacts| {
            self.may_linger(facts) && (!facts.is_swept || self.is_shown(facts.ticket.id))
        };
        let lingering: Vec<&TicketFacts> = self.oracle.tickets.values().filter(lingers).collect();
        let in_tickets = lingering.iter().flat_map(|facts| facts.ticket.handles.iter().copied());
        self.check_leaks(&in_tickets.chain(in_calls).collect::<Vec<_>>())?;
        let is_all_dropped = !self.oracle.handles.iter().any(|(worker, _)| self.is_live(*worker));
        Ok(lingering.first().filter(|_| is_all_dropped).map(|facts| Step::Sweep(facts.ticket.id)))
    }

    /// A group that is up has as many keepers that are staying as it can, and is retired once empty.
    fn unrepaired_group(&self) -> Option<GroupId> {
        let view = self.view();
        let staying = view.members.keys().filter(|node| view.is_staying(**node)).count();
        let unrepaired = view.groups.iter().find(|(id, group)| {
            // One that is unrecorded must get an owner, unless no member has heard of it.
            let Some(owner) = group.owner else {
                return group.keepers.iter().any(|keeper| self.is_member(*keeper))
                    && self.members().any(|machine| machine.node.view().knows_group(**id));
            };
            let fit = group.keepers.iter().filter(|keeper| view.is_staying(**keeper)).count();
            let is_used = || self.node(owner).described_values(&[]).any(|(v, _)| v.group() == **id);
            fit < view.copies.min(staying)
                || group.newcomer.is_some()
                || !(group.takes_puts() || is_used())
        });
        unrepaired.map(|(id, _)| *id)
    }

    /// A ticket call can wait for an absent keeper that no member can replace. Returns what such calls hold.
    fn check_calls(&self) -> Result<Vec<Handle>, Violation> {
        let mut held = Vec::new();
        for ((worker, _), op) in self.oracle.calls.iter().filter(|call| self.is_live(call.0.0)) {
            match op {
                Op::MakeTicket(ticket, _)
                | Op::Load(ticket)
                | Op::Spend(ticket)
                | Op::Cancel(ticket)
                    if self.awaits_absent_keeper(ticket) =>
                {
                    held.extend(&ticket.handles);
                }
                _ => return Err(format!("{worker} waits for ever in {op:?}")),
            }
        }
        Ok(held)
    }

    fn awaits_absent_keeper(&self, ticket: &Ticket) -> bool {
        let view = self.view();
        let listed = self.oracle.with_nest(&ticket.handles).into_iter();
        listed.filter_map(|handle| view.group_of(handle.value)).any(|group| {
            let may_replace = |n: &NodeId| view.is_staying(*n) && !group.keepers.contains(n);
            group.owner.is_some()
                && group.keepers.iter().any(|keeper| view.has_expelled(*keeper))
                && !view.members.keys().any(may_replace)
        })
    }

    /// Every handoff is covered, even while its group is down, so its sender holds nothing for it.
    fn check_handoffs(&self, in_calls: &[Handle]) -> Result<(), Violation> {
        let in_calls = self.oracle.with_nest(in_calls);
        for (_, Handle { value, .. }) in self.promised() {
            // A waiting call holds its handles in the same way.
            let is_loading = in_calls.iter().any(|handle| handle.value == value);
            for node in self.members().map(|machine| &machine.node) {
                let mut holds = node.local_holds(value).into_iter();
                ensure(holds.all(|hold| hold.in_transit == 0 || is_loading), || {
                    format!("a handoff of {value} from {} is never covered", node.id())
                })?;
            }
        }
        Ok(())
    }

    fn is_shown(&self, ticket: TicketId) -> bool {
        self.members().map(|machine| &machine.node).any(|node| {
            node.open_tickets(&[]).any(|entry| entry.1 == ticket)
                || node.held_tickets().any(|entry| entry.0 == ticket)
        })
    }

    fn check_leaks(&self, may_be_held: &[Handle]) -> Result<(), Violation> {
        let promised = self.promised().into_iter().map(|(_, handle)| handle);
        let held = self.oracle.with_nest(may_be_held).into_iter().chain(promised);
        let held: BTreeSet<ValueId> = held.map(|handle| handle.value).collect();
        // The end of a ticket is remembered until its keepers can confirm it.
        let may_owe_an_end = self.oracle.tickets.values().any(|TicketFacts { ticket, .. }| {
            self.has_value_down(ticket, self.view()) || self.awaits_absent_keeper(ticket)
        });
        for machine in self.members() {
            let id = machine.node.id();
            if let Some(value) = machine.bytes.difference(&held).next() {
                return Err(format!("nobody holds {value}, and {id} keeps it for ever"));
            }
            let entries = machine.node.census(&[]).entries + machine.pulls.len();
            ensure(entries == 0 || !held.is_empty() || may_owe_an_end, || {
                format!("nothing is held, and {id} keeps {entries} entries for ever")
            })?;
        }
        Ok(())
    }
}
