//! Sequences of calls and faults that chance alone seldom lines up.
//!
//! A plot asserts nothing, since the oracle judges it like any other history. Other faults may
//! strike in the middle of one, so it skips each step that has become impossible.

use moorings_protocol::{Handle, NodeId, TicketKind, Time, ValueId};

use super::{Trial, actions::Actor};
use crate::{Violation, cluster::Tag, oracle::Verdict, seconds_between};

impl Trial {
    pub(super) fn play_any_plot(&mut self) -> Verdict {
        let Some(actor) = self.any_worker() else { return Ok(()) };
        let (plot, depth) = (self.rng.u8(..4), self.rng.usize(..3));
        let Some(handle) = self.put_nest(actor, depth + usize::from(plot < 2))? else {
            return Ok(());
        };
        match plot {
            0 => self.lose_both_keepers_of_a_ticket(actor, handle),
            1 => self.silence_a_bystander(actor, handle),
            2 => self.end_a_ticket_on_a_lone_host(actor, handle),
            _ => self.load_what_a_backup_never_freed(actor, handle),
        }
    }

    /// Both keepers are cut off and expelled, and at least one returns.
    fn lose_both_keepers_of_a_ticket(&mut self, actor: Actor, handle: Handle) -> Verdict {
        let ticket = self.leave_in_open_ticket(actor, handle)?;
        let keepers = self.keepers_of(handle.value);
        let members = self.cluster.log.view.members.keys();
        let others = members.filter(|node| !keepers.contains(node)).copied().collect::<Vec<_>>();
        let Some(operator) = self.rng.choice(others) else { return Ok(()) };
        let back_at = self.cut_off_and_expel(&keepers, operator);
        self.pass(0.001, 3.0)?;
        match self.rng.u8(..6) {
            0 | 1 => self.end_ticket(ticket)?,
            2 | 3 if !keepers.is_empty() => {
                let victim = keepers[self.rng.usize(..keepers.len())];
                self.crash_for_a_while(victim)?;
            }
            _ => {}
        }
        self.pass_until(back_at)?;
        self.pass(0.1, 8.0)?;
        self.load_and_unpack(ticket)
    }

    /// A host that has seen the container, or any host, is silent when the container is let go.
    fn silence_a_bystander(&mut self, actor: Actor, handle: Handle) -> Verdict {
        self.send(actor, vec![handle])?;
        self.pass(0.1, 1.0)?;
        let mut bystander = self.rng.usize(..self.shape.machines);
        let workers = self.oracle.workers.iter().map(|(id, worker)| (*id, worker.machine));
        for other in workers.filter(|other| *other != actor).collect::<Vec<_>>() {
            if self.can_act(other) {
                self.read_mail(other)?;
            }
            if self.can_use(other, handle) {
                bystander = other.1;
                self.drop(other, handle)?;
            }
        }
        let is_ticketed = self.rng.bool() && self.can_use(actor, handle);
        let ticket = is_ticketed.then(|| self.leave_in_open_ticket(actor, handle)).transpose()?;
        self.pass(0.01, 3.0)?;
        let until = self.cluster.now + seconds_between(&mut self.rng, 17.0, 35.0);
        self.log(format_args!("a plot pauses machine {bystander} until {until:?}"));
        self.report.plots += 1;
        self.pause(bystander, until);
        self.drop_if_able(actor, handle)?;
        ticket.map_or(Ok(()), |ticket| self.end_ticket(ticket))?;
        self.pass_until(until)
    }

    /// The owner is left alone to end a ticket, and crashes about when the others return.
    fn end_a_ticket_on_a_lone_host(&mut self, actor: Actor, handle: Handle) -> Verdict {
        let ticket = self.leave_in_open_ticket(actor, handle)?;
        let Some(&owner) = self.keepers_of(handle.value).first() else { return Ok(()) };
        let members = self.cluster.log.view.members.keys();
        let others = members.filter(|node| **node != owner).copied().collect::<Vec<_>>();
        let back_at = self.cut_off_and_expel(&others, owner);
        self.pass(0.05, 2.0)?;
        self.end_ticket(ticket)?;
        if self.rng.bool() {
            self.pass_until(back_at)?;
        }
        self.pass(0.001, 3.0)?;
        self.crash_for_a_while(owner)?;
        self.pass_until(back_at)?;
        self.pass(0.1, 8.0)
    }

    /// The owner frees a value and falls silent. A backup that did not hear takes over, and is asked.
    fn load_what_a_backup_never_freed(&mut self, actor: Actor, handle: Handle) -> Verdict {
        let (ticket, keepers) = (self.oracle.tickets.len(), self.keepers_of(handle.value));
        let [owner, .., backup] = keepers[..] else { return Ok(()) };
        let [owner, backup] = [owner, backup].map(|node| self.cluster.log.machine_of(node));
        match self.rng.bool() {
            true => {
                self.make_ticket_for(actor, TicketKind::Reusable, vec![handle], vec![actor.0])?
            }
            false => self.make_ticket_for(actor, TicketKind::Open, vec![handle], Vec::new())?,
        }
        self.pass(0.1, 0.5)?;
        if self.oracle.tickets[ticket].made_at.is_none() || !self.can_use(actor, handle) {
            return Ok(());
        }
        let until = self.cluster.now + seconds_between(&mut self.rng, 3.0, 40.0);
        self.log(format_args!("a plot cuts machine {owner} from {backup} until {until:?}"));
        self.report.plots += 1;
        self.cut(owner, backup, (true, false), until);
        self.drop(actor, handle)?;
        self.cancel(actor, ticket)?;
        self.pass(0.01, 1.5)?;
        self.isolate(&[owner], until);
        self.pass(0.01, 4.0)?;
        self.load_and_unpack(ticket)
    }

    /// Puts a value inside this many containers, and keeps only the outermost.
    pub(super) fn put_nest(
        &mut self,
        actor: Actor,
        depth: usize,
    ) -> Result<Option<Handle>, Violation> {
        let mut outermost = None;
        for level in 0..=depth {
            let mut inner = Vec::from_iter(outermost);
            if level > 0 {
                // These are likely to have other keepers.
                inner.extend(self.some_contents(actor.0, 0));
            }
            let bytes = Tag(self.serial + 1);
            self.put(actor, inner)?;
            outermost.map_or(Ok(()), |handle| self.drop(actor, handle))?;
            let wait = seconds_between(&mut self.rng, 0.3, 1.5);
            self.run_until(self.cluster.now + wait)?;
            let held = self.oracle.workers.get(&actor.0).map_or(&[][..], |w| &w.handles);
            outermost = held.iter().copied().find(|h| self.oracle.contents(h.value).0 == bytes);
            if outermost.is_none() || !self.can_act(actor) {
                return Ok(None);
            }
        }
        Ok(outermost)
    }

    fn leave_in_open_ticket(&mut self, actor: Actor, handle: Handle) -> Result<usize, Violation> {
        let ticket = self.oracle.tickets.len();
        self.make_ticket_for(actor, TicketKind::Open, vec![handle], Vec::new())?;
        self.drop(actor, handle)?;
        self.pass(0.005, 2.0).map(|()| ticket)
    }

    pub(super) fn end_ticket(&mut self, ticket: usize) -> Verdict {
        match self.worker_for(ticket) {
            Some(actor) if self.rng.bool() => self.cancel(actor, ticket),
            Some(actor) => self.load_ticket(actor, ticket),
            None => Ok(()),
        }
    }

    fn load_and_unpack(&mut self, ticket: usize) -> Verdict {
        let Some(actor) = self.worker_for(ticket) else { return Ok(()) };
        self.load_ticket(actor, ticket)?;
        let mut handles = self.oracle.tickets[ticket].outer().to_vec();
        for _ in 0..4 {
            self.pass(0.2, 1.5)?;
            for handle in std::mem::take(&mut handles) {
                if self.can_use(actor, handle) {
                    handles.extend(self.oracle.contents(handle.value).1);
                    self.fetch(actor, handle)?;
                }
            }
        }
        Ok(())
    }

    /// One on a member that can be reached, if the ticket has been given out.
    fn worker_for(&mut self, ticket: usize) -> Option<Actor> {
        self.oracle.tickets[ticket].made_at?;
        let workers = self.oracle.workers.iter().map(|(id, worker)| (*id, worker.machine));
        let able = workers.filter(|actor| self.can_act(*actor) && self.oracle.is_live(actor.0));
        let able: Vec<Actor> = able.collect();
        self.rng.choice(able)
    }

    /// Returns when the first of them can be back.
    fn cut_off_and_expel(&mut self, nodes: &[NodeId], operator: NodeId) -> Time {
        let from = self.cluster.log.machine_of(operator);
        let waits_for_leases = self.rng.u8(..4) == 0 || !self.cluster.is_serving(from);
        let (least, most) = if waits_for_leases { (34.0, 45.0) } else { (1.0, 20.0) };
        let mut back_at = self.cluster.now + std::time::Duration::from_secs_f64(most);
        for &node in nodes {
            let machine = self.cluster.log.machine_of(node);
            let until = self.cluster.now + seconds_between(&mut self.rng, least, most);
            self.log(format_args!("a plot isolates machine {machine} until {until:?}"));
            self.isolate(&[machine], until);
            back_at = back_at.min(until);
            if !waits_for_leases {
                self.expel(from, node);
            }
        }
        self.report.plots += 1;
        back_at
    }

    pub(super) fn crash_for_a_while(&mut self, node: NodeId) -> Verdict {
        let machine = self.cluster.log.machine_of(node);
        if self.cluster.host(machine).is_some() {
            let until = self.cluster.now + seconds_between(&mut self.rng, 0.05, 40.0);
            self.crash(machine, until);
        }
        self.judge()
    }

    pub(super) fn keepers_of(&self, value: ValueId) -> Vec<NodeId> {
        self.cluster.log.view.group_of(value).map(|g| g.keepers.to_vec()).unwrap_or_default()
    }

    pub(super) fn can_use(&self, actor: Actor, handle: Handle) -> bool {
        self.can_act(actor) && self.oracle.workers[&actor.0].handles.contains(&handle)
    }

    pub(super) fn drop_if_able(&mut self, actor: Actor, handle: Handle) -> Verdict {
        if self.can_use(actor, handle) { self.drop(actor, handle) } else { Ok(()) }
    }

    pub(super) fn pass(&mut self, least_s: f64, most_s: f64) -> Verdict {
        let length = seconds_between(&mut self.rng, least_s, most_s);
        self.pass_until(self.cluster.now + length)
    }

    /// Mostly the other workers and faults hold still, so that the plot is not spoilt.
    fn pass_until(&mut self, end: Time) -> Verdict {
        if self.rng.u8(..4) == 0 {
            return self.work_until(end);
        }
        self.next_fault += end.saturating_sub(self.cluster.now);
        self.run_until(end)
    }
}
