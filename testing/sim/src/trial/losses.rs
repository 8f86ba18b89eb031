//! A plot that loses one group's keepers again and again, while its open tickets are made and ended.
//!
//! Each host is away for a time of its own, so they return in any order. Each loss waits for a
//! moment when the cluster is in the middle of something.

use moorings_protocol::{Handle, NodeId, TicketKind, ValueId};

use super::{Trial, actions::Actor};
use crate::{log_uniform, oracle::Verdict, seconds_between};

/// The values that the plot has put, and the tickets that it has made for them.
#[derive(Default)]
struct Stakes {
    handles: Vec<Handle>,
    tickets: Vec<usize>,
}

impl Trial {
    pub(super) fn lose_keepers_in_turn(&mut self) -> Verdict {
        let Some(actor) = self.any_worker() else { return Ok(()) };
        let stakes = &mut self.lay_stakes(actor)?;
        let Some(value) = stakes.handles.first().map(|handle| handle.value) else { return Ok(()) };
        let (has_deaths, has_drains) = (self.rng.u8(..4) == 0, self.rng.u8(..4) == 0);
        let longest_away_s = log_uniform(&mut self.rng, 4.0, 28.0);
        let (mut lost, goal) = (Vec::new(), self.rng.usize(3..=6));
        for _ in 0..3 * goal {
            if lost.len() >= goal {
                break;
            }
            if has_drains && self.rng.u8(..3) == 0 {
                self.drain_a_keeper(value);
                self.await_awkward_moment()?;
            }
            for victim in self.choose_victims(value, &lost) {
                if self.send_away(victim, longest_away_s) {
                    lost.push(victim);
                }
            }
            if has_deaths && !lost.is_empty() && self.rng.u8(..3) == 0 {
                let victim = lost[self.rng.usize(..lost.len())];
                self.crash_for_a_while(victim)?;
            }
            self.await_awkward_moment()?;
            self.play_with(stakes)?;
        }
        self.report.plots += u64::from(lost.len() >= 3);
        for _ in 0..self.rng.usize(..4) {
            self.await_awkward_moment()?;
            self.play_with(stakes)?;
        }
        Ok(())
    }

    fn lay_stakes(&mut self, actor: Actor) -> Result<Stakes, crate::Violation> {
        let mut stakes = Stakes::default();
        for _ in 0..self.rng.usize(2..=5) {
            let depth = usize::from(self.rng.u8(..5) == 0);
            let is_able = self.can_act(actor);
            let Some(handle) = is_able.then(|| self.put_nest(actor, depth)).transpose()?.flatten()
            else {
                break;
            };
            stakes.handles.push(handle);
            // Whoever gets it can make a ticket later.
            if self.rng.bool() {
                self.send(actor, vec![handle])?;
            }
            self.stake_ticket(&mut stakes, actor, handle)?;
        }
        self.pass(0.005, 1.0).map(|()| stakes)
    }

    /// A keeper or all of them, and now and then another member, which may be named next.
    fn choose_victims(&mut self, value: ValueId, lost: &[NodeId]) -> Vec<NodeId> {
        let mut victims = self.keepers_of(value);
        victims.retain(|keeper| !lost.contains(keeper));
        self.rng.shuffle(&mut victims);
        if self.rng.u8(..5) < 3 {
            victims.truncate(1);
        }
        let bystander = self.rng.usize(..self.shape.machines);
        let until = self.cluster.now + seconds_between(&mut self.rng, 0.5, 10.0);
        match self.rng.u8(..8) {
            0 => self.isolate(&[bystander], until),
            // Its repair will have the tickets and not the bytes.
            1 | 2 => self.fill(bystander, until),
            _ => {}
        }
        victims
    }

    /// Returns whether there was another member to expel it.
    fn send_away(&mut self, node: NodeId, longest_s: f64) -> bool {
        let machine = self.cluster.log.machine_of(node);
        let Some(from) = self.any_operator(machine) else { return false };
        let until = self.cluster.now + seconds_between(&mut self.rng, longest_s / 10.0, longest_s);
        self.log(format_args!("a plot sends {node} on machine {machine} away until {until:?}"));
        if self.rng.u8(..4) == 0 {
            // It goes on talking to those that have not heard.
            self.cut_from_log(machine, until);
        } else {
            self.isolate(&[machine], until);
        }
        self.expel(from, node);
        true
    }

    fn drain_a_keeper(&mut self, value: ValueId) {
        let Some(node) = self.rng.choice(self.keepers_of(value)) else { return };
        let machine = self.cluster.log.machine_of(node);
        if let Some(from) = self.any_operator(machine) {
            self.drain(from, node);
        }
    }

    /// Another machine, whose orders will reach the log.
    pub(super) fn any_operator(&mut self, except: usize) -> Option<usize> {
        let (cluster, oracle) = (&self.cluster, &self.oracle);
        let able = (0..self.shape.machines).filter(|&machine| {
            machine != except
                && cluster.is_serving(machine)
                && cluster.machines[machine].cut_from_log_until <= cluster.now
                && cluster.node(machine).is_some_and(|node| !oracle.dismissed.contains(&node.id()))
        });
        self.rng.choice(able.collect::<Vec<_>>())
    }

    /// Waits until a repair is over, or until just after the next view or the next return.
    fn await_awkward_moment(&mut self) -> Verdict {
        let view = self.cluster.log.view.clone();
        let awaits_return = match self.rng.u8(..3) {
            0 => return self.pass(0.2, 5.0),
            choice => choice == 1,
        };
        let has_come = |now: &moorings_protocol::View| match awaits_return {
            true => now.members.keys().any(|node| !view.knows_node(*node)),
            false => now.number > view.number,
        };
        let patience = self.cluster.now + seconds_between(&mut self.rng, 2.0, 10.0);
        while self.cluster.now < patience && !has_come(&self.cluster.log.view) {
            let glance = std::time::Duration::from_millis(2).max(self.shape.latency);
            self.next_fault += glance;
            self.run_until(self.cluster.now + glance)?;
        }
        self.pass(self.shape.latency.as_secs_f64() / 3.0, 1.5)
    }

    /// Ends tickets, makes new ones, and drops handles.
    fn play_with(&mut self, stakes: &mut Stakes) -> Verdict {
        for _ in 0..self.rng.usize(..=3) {
            let handle = stakes.handles[self.rng.usize(..stakes.handles.len())];
            let workers = self.oracle.workers.iter().map(|(id, worker)| (*id, worker.machine));
            let mut holders: Vec<Actor> = workers.filter(|actor| self.can_act(*actor)).collect();
            holders.iter().try_for_each(|actor| self.read_mail(*actor))?;
            holders.retain(|actor| self.can_use(*actor, handle));
            match (self.rng.u8(..6), self.rng.choice(holders)) {
                (0..=2, Some(holder)) => self.stake_ticket(stakes, holder, handle)?,
                (3, Some(holder)) => self.drop(holder, handle)?,
                (4, Some(holder)) => self.fetch(holder, handle)?,
                (0 | 1, None) => {}
                _ => {
                    let ticket = stakes.tickets[self.rng.usize(..stakes.tickets.len())];
                    self.end_ticket(ticket)?;
                }
            }
            self.pass(0.001, 0.5)?;
        }
        Ok(())
    }

    /// Mostly the ticket is then all that the maker has of it.
    fn stake_ticket(&mut self, stakes: &mut Stakes, maker: Actor, handle: Handle) -> Verdict {
        stakes.tickets.push(self.oracle.tickets.len());
        self.make_ticket_for(maker, TicketKind::Open, vec![handle], Vec::new())?;
        if self.rng.u8(..4) > 0 { self.drop_if_able(maker, handle) } else { Ok(()) }
    }
}
