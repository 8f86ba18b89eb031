//! Streams in the whole cluster: writers put values and append them, and readers fetch and do them.
//!
//! - [`actor`] is one worker, which makes the calls that a library would.
//! - [`judge`] holds what workers are told against the promises.
//! - [`trial`] draws a small cluster and its faults from a seed.

mod actor;
mod judge;
pub mod trial;

use std::{collections::BTreeSet, time::Duration};

use moorings_protocol::{Event, Settings, Time, WorkerId, streams::Terms};
use rustc_hash::FxHashMap;

use self::actor::{Actor, News};
pub use self::{
    actor::Role,
    judge::{Judge, Tally},
};
use crate::{
    cluster::{Cluster, Notice, Voters},
    oracle::{Verdict, ensure},
};

/// How often a worker whose node can't serve it looks again.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub struct Queues {
    pub cluster: Cluster,
    /// One for each stream. Its place here is the stream's name.
    pub judges: Vec<Judge>,
    actors: FxHashMap<WorkerId, Actor>,
    /// Those that have news to act on, each with when it may.
    due: BTreeSet<(Time, WorkerId)>,
    /// How many values have been written.
    tags: u64,
}

impl Queues {
    /// Returns once every host serves. There is a stream for each of the `terms`.
    pub fn start(
        seed: u64,
        hosts: usize,
        voters: Voters,
        settings: Settings,
        terms: &[Terms],
    ) -> Self {
        let mut cluster = Cluster::new(seed, hosts, settings, voters);
        cluster.has_streams = true;
        (0..hosts).for_each(|machine| cluster.boot_at(machine, Time::ZERO));
        let has_met_all = |cluster: &Cluster, machine| {
            let node = cluster.node(machine).filter(|_| cluster.is_serving(machine));
            node.is_some_and(|node| node.view().members.len() == hosts)
        };
        while !(0..hosts).all(|machine| has_met_all(&cluster, machine)) {
            let until = cluster.now + Duration::from_millis(500);
            assert!(until < Duration::from_secs(60), "the hosts never met");
            while cluster.step(until) {
                cluster.notices.clear();
            }
        }
        let judges = terms.iter().cloned().map(Judge::new).collect();
        Self { cluster, judges, actors: FxHashMap::default(), due: BTreeSet::new(), tags: 0 }
    }

    /// On a machine that is serving. It rests so long before each item.
    pub fn add(&mut self, machine: usize, stream: usize, role: Role, rest: Duration) -> WorkerId {
        let worker = self.cluster.add_worker(machine);
        self.actors.insert(worker, Actor::new((machine, worker), stream, role, rest));
        self.due.insert((self.cluster.now, worker));
        worker
    }

    /// Those that live, in order.
    pub fn workers(&self, is_wanted: impl Fn(Role) -> bool) -> Vec<WorkerId> {
        let wanted = self.actors.iter().filter(|(_, actor)| is_wanted(actor.role));
        Vec::from_iter(BTreeSet::from_iter(wanted.map(|(worker, _)| *worker)))
    }

    /// It closes its stream after the item that it is writing.
    pub fn dismiss(&mut self, writer: WorkerId) {
        self.actors.entry(writer).and_modify(|actor| actor.is_dismissed = true);
    }

    /// Does nothing unless its machine is serving.
    pub fn kill(&mut self, worker: WorkerId) {
        if let Some(machine) = self.actors.get(&worker).map(|it| it.machine)
            && self.cluster.is_serving(machine)
        {
            self.forget(worker);
            self.cluster.remove_worker(machine, worker);
        }
    }

    pub fn run_for(&mut self, length: Duration) -> Verdict {
        let until = self.cluster.now + length;
        loop {
            while let Some(notice) = self.cluster.notices.pop_front() {
                self.on_notice(notice)?;
            }
            match self.due.first().copied() {
                Some((at, worker)) if at <= self.cluster.now => {
                    self.due.pop_first();
                    self.wake(worker)?;
                }
                next => {
                    let next = next.map_or(until, |(at, _)| at.min(until));
                    if !self.cluster.step(next) && next == until {
                        return Ok(());
                    }
                }
            }
        }
    }

    fn wake(&mut self, worker: WorkerId) -> Verdict {
        let Some(actor) = self.actors.get_mut(&worker) else { return Ok(()) };
        if !self.cluster.is_serving(actor.machine) {
            self.due.insert((self.cluster.now + LOOK_AGAIN_AFTER, worker));
            return Ok(());
        }
        match actor.act(&mut self.cluster, &mut self.judges[actor.stream], &mut self.tags)? {
            actor::Next::Await => {}
            actor::Next::Rest(length) => _ = self.due.insert((self.cluster.now + length, worker)),
            actor::Next::Exit => self.kill(worker),
        }
        Ok(())
    }

    fn forget(&mut self, worker: WorkerId) {
        if let Some(actor) = self.actors.remove(&worker) {
            self.judges[actor.stream].on_gone(worker);
        }
    }

    fn on_notice(&mut self, notice: Notice) -> Verdict {
        let (worker, news) = match notice {
            Notice::Stream((worker, _), reply) => (worker, News::Reply(*reply)),
            Notice::ForWorker(Event::Done { worker, result, .. }, bytes) => {
                (worker, News::Done(result, bytes))
            }
            Notice::Ended(node) | Notice::Crashed { node: Some(node), .. } => {
                let gone = self.workers(|_| true).into_iter().filter(|it| it.node == node);
                gone.for_each(|worker| self.forget(worker));
                return Ok(());
            }
            // Their hosts may hear of that much later.
            Notice::ViewAfter(_) => {
                let view = &self.cluster.log.view;
                let expelled = self.actors.iter().filter(|(it, _)| view.has_expelled(it.node));
                expelled.for_each(|(it, actor)| self.judges[actor.stream].on_closing(*it));
                return Ok(());
            }
            Notice::WorkerExpelled(worker) => {
                self.forget(worker);
                return Ok(());
            }
            other => {
                ensure!(!matches!(other, Notice::Forked { .. }), OneLog, "{other:?}");
                return Ok(());
            }
        };
        if let Some(actor) = self.actors.get_mut(&worker) {
            ensure!(
                actor.news.replace(news).is_none(),
                Cause,
                "{worker} got two answers to a call"
            );
            self.due.insert((self.cluster.now, worker));
        }
        Ok(())
    }
}
