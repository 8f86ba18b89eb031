//! One stream in a small cluster, under faults that are drawn from a seed.
//!
//! The readers of one cursor share its items. Those of another count them in its state, which must come out
//! exact. At most one host crashes, so nothing may be lost.

use std::{panic::catch_unwind, time::Duration};

use fastrand::Rng;
use moorings_protocol::{Flaw, Settings, Time, streams::Terms};

use super::{Queues, Role, Tally};
use crate::{
    Promise, Violation,
    cluster::{Mishaps, Voters},
    oracle::{RECLAIM_WITHIN, Verdict, ensure},
    seconds_between,
};

const SHARING: Role = Role::Reader { cursor: 0, counts: false };
const COUNTING: Role = Role::Reader { cursor: 1, counts: true };
const TURNS: usize = 60;
/// After the last fault. A host that it has cut off must be expelled, and join again.
const CALM_WITHIN: Duration = Duration::from_secs(60);
const FINISH_WITHIN: Duration = Duration::from_secs(60);

struct Trial {
    queues: Queues,
    rng: Rng,
    hosts: usize,
    has_crashed: bool,
    faults_end: Time,
}

pub fn run(seed: u64, flaw: Option<Flaw>) -> Result<Tally, Violation> {
    catch_unwind(|| Trial::new(seed, flaw).run()).unwrap_or_else(|_| {
        Err(Violation { promise: Promise::NoPanic, detail: "its message is above".into() })
    })
}

impl Trial {
    #[cfg_attr(not(debug_assertions), expect(unused_variables))]
    fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        let mut rng = Rng::with_seed(!seed);
        let hosts = rng.usize(3..=7);
        let voters = [Voters::Arbiters(1), Voters::Arbiters(3), Voters::Hosts(5)][rng.usize(..3)];
        let cursors = vec!["sharing".into(), "counting".into()];
        let terms = Terms { keep: rng.u32(1..=6), cursors, ..Terms::default() };
        let settings = Settings::default();
        #[cfg(debug_assertions)]
        let settings = Settings { flaw, ..settings };
        let queues = Queues::start(seed, hosts, voters, settings, &[terms]);
        Self { faults_end: queues.cluster.now, queues, rng, hosts, has_crashed: false }
    }

    fn run(mut self) -> Result<Tally, Violation> {
        for _ in 0..TURNS {
            for (role, most) in [(Role::Writer, 3), (SHARING, 3), (COUNTING, 2)] {
                if self.queues.workers(|it| it == role).len() < self.rng.usize(1..=most) {
                    self.add(role);
                }
            }
            self.queues.run_for(seconds_between(&mut self.rng, 0.0005, 1.0))?;
            self.inject();
            self.queues.run_for(Duration::ZERO)?;
        }
        self.queues
            .workers(|it| it == Role::Writer)
            .into_iter()
            .for_each(|it| self.queues.dismiss(it));
        self.queues
            .run_for(self.faults_end.saturating_sub(self.queues.cluster.now) + CALM_WITHIN)?;
        self.finish()?;
        Ok(self.queues.judges[0].tally)
    }

    fn add(&mut self, role: Role) {
        let machine = self.rng.usize(..self.hosts);
        if self.queues.cluster.is_serving(machine) {
            self.queues.add(machine, 0, role, seconds_between(&mut self.rng, 0.01, 0.3));
        }
    }

    fn inject(&mut self) {
        let Self { queues, rng, hosts, .. } = self;
        let (machine, other) = (rng.usize(..*hosts), rng.usize(..*hosts));
        let longest = if rng.u8(..12) == 0 { 60.0 } else { 3.0 };
        let until = queues.cluster.now + seconds_between(rng, longest / 30.0, longest);
        self.faults_end = until.max(self.faults_end);
        let cluster = &mut queues.cluster;
        match rng.u8(..24) {
            0..6 => rng.choice(queues.workers(|_| true)).into_iter().for_each(|it| queues.kill(it)),
            6 => rng.choice(queues.workers(|_| true)).into_iter().for_each(|it| queues.dismiss(it)),
            7 => cluster.pause(machine, until),
            8 => _ = cluster.network.cut_until.insert((machine, other), until),
            9 => cluster.machines[machine].cut_from_log_until = until,
            10 => cluster.machines[machine].slow_log = (until, seconds_between(rng, 0.01, 1.0)),
            11 => match cluster.leader() {
                Some(place) if place < *hosts => cluster.pause(place, until),
                leader => leader.into_iter().for_each(|place| cluster.pause_arbiter(place, until)),
            },
            12 => {
                (cluster.log.failing_until, cluster.log.failure_chance) = (until, rng.f64() / 2.0)
            }
            13 => {
                cluster.network.mishaps = Mishaps { loss: 0.02, split: 0.2, ..Mishaps::default() };
                cluster.network.mishaps_until = until;
            }
            14 if !self.has_crashed && cluster.can_spare(machine) => {
                self.has_crashed = true;
                cluster.crash(machine);
                cluster.boot_at(machine, until);
            }
            _ => {}
        }
    }

    /// A last writer closes or dies, and new readers must hear which. Then the stream is removed.
    fn finish(&mut self) -> Verdict {
        let Self { queues, rng, hosts, .. } = self;
        let absent = (0..*hosts).find(|machine| !queues.cluster.is_serving(*machine));
        ensure!(absent.is_none(), Progress, "machine {absent:?} does not serve");
        let drain = |queues: &mut Queues| {
            // Each is started again whenever it has gone, since a reader's state may be refused.
            let until = queues.cluster.now + FINISH_WITHIN;
            for role in [SHARING, COUNTING] {
                queues.add(0, 0, role, Duration::ZERO);
            }
            while let left @ [_, ..] = &queues.workers(|_| true)[..] {
                ensure!(queues.cluster.now < until, Progress, "{left:?} wait for ever");
                queues.run_for(Duration::from_secs(1))?;
                if !queues.workers(|it| it == Role::Writer).is_empty()
                    && queues.workers(|it| it == COUNTING).is_empty()
                {
                    queues.add(0, 0, COUNTING, Duration::ZERO);
                }
            }
            Ok(())
        };
        let first = queues.add(0, 0, Role::Writer, Duration::ZERO);
        queues.dismiss(first);
        drain(queues)?;

        let (last, closes) =
            (queues.add(*hosts - 1, 0, Role::Writer, Duration::from_millis(50)), rng.bool());
        queues.run_for(Duration::from_secs(1))?;
        if closes {
            queues.dismiss(last)
        } else {
            queues.kill(last)
        }
        queues.judges[0].last_words.clear();
        drain(queues)?;
        // This pair finds nothing to do, and so sees the final state.
        drain(queues)?;
        let judge = &queues.judges[0];
        ensure!(
            judge.last_words == [closes; 4],
            Streams,
            "loops ended as {:?}, not {closes}",
            judge.last_words
        );
        let (items, counted) = (judge.check_finished()?, judge.last_count);
        ensure!(items == counted, Streams, "a state counts {counted} of {items} items");

        queues.run_for(RECLAIM_WITHIN)?;
        let stores = queues.cluster.machines.iter().filter_map(|it| it.process.as_ref());
        let mut kept = Vec::from_iter(stores.flat_map(|it| it.store.keys().copied()));
        kept.dedup();
        ensure!(
            kept.len() == usize::from(items > 0),
            Reclaimed,
            "it keeps {kept:?}, and not just its newest item"
        );
        queues.cluster.unpublish(0, "0");
        queues.run_for(RECLAIM_WITHIN)?;
        ensure!(queues.cluster.are_streams_idle(), Reclaimed, "a transaction or a discard is left");
        queues.cluster.check_empty()
    }
}
