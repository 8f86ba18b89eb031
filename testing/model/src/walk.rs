//! Random walks, for budgets that are too large to search in full.
//!
//! The simulator's network is plausible, so it seldom lets one link lag behind an expulsion. A walk
//! has no clock. It gives each link and each node a speed, often a million times another's.

use std::{
    hash::Hash,
    mem::discriminant,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Instant,
};

use fastrand::Rng;
use moorings_protocol::Ticket;
use rayon::prelude::*;

use crate::{
    Exploration, Model, Op, Report, Step, Violation, fingerprint, machine::forget_effects,
};

/// Far more steps than any budget can cause.
const LONGEST: usize = 10_000;

/// Takes one walk for each seed. A counter-example is shortened before it is reported.
pub fn wander(start: &Exploration, seeds: Range<u64>) -> Report {
    let (began, states, rests) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let failure = seeds.par_bridge().find_map_any(|seed| {
        let mut walk = Walk::from(start);
        let result = walk.at_random(&mut Rng::with_seed(seed));
        states.fetch_add(walk.steps.len() as u64, Relaxed);
        rests.fetch_add(walk.rests, Relaxed);
        result.err().map(|violation| (violation, walk.steps))
    });
    let counter_example = failure.map(|(violation, steps)| {
        let (violation, steps) = shorten(start, violation, steps);
        let mut model = start.clone();
        let describe = |step| {
            let words = model.describe(step);
            _ = model.take(step);
            words
        };
        (violation, steps.iter().map(describe).collect())
    });
    let (states, states_at_rest) = (states.into_inner(), rests.into_inner());
    Report { states, states_at_rest, took: began.elapsed(), counter_example }
}

/// Leaves out each step in turn, for as long as a shorter walk still breaks a promise.
fn shorten(start: &Exploration, violation: Violation, steps: Vec<Step>) -> (Violation, Vec<Step>) {
    let shorter = (0..steps.len()).into_par_iter().find_map_last(|skipped| {
        let mut walk = Walk::from(start);
        let violation = walk.follow(steps[..skipped].iter().chain(&steps[skipped + 1..])).err()?;
        (walk.steps.len() < steps.len()).then_some((violation, walk.steps))
    });
    match shorter {
        Some((violation, steps)) => shorten(start, violation, steps),
        None => (violation, steps),
    }
}

struct Walk {
    model: Exploration,
    steps: Vec<Step>,
    rests: u64,
}

impl Walk {
    fn from(start: &Exploration) -> Self {
        Self { model: start.clone(), steps: Vec::new(), rests: 0 }
    }

    /// Goes on until the budget is spent and everything is dropped.
    fn at_random(&mut self, rng: &mut Rng) -> Result<(), Violation> {
        let (tastes, mut speeds, mut eagerness) = (rng.u64(..), 0, 0.0);
        while self.steps.len() < LONGEST {
            if self.steps.is_empty() || rng.u8(..50) == 0 {
                forget_effects();
                (speeds, eagerness) = (rng.u64(..), 0.5 * 0.03_f64.powf(rng.f64()));
            }
            if rng.f64() < eagerness && self.take_optional(rng, tastes)? {
                continue;
            }
            // A race: each step's time is random, and shorter in a faster lane.
            let time = |step: &Step| (rng.f64() * 1e6_f64.powf(draw(speeds, lane(step)))).to_bits();
            let mut owed = self.model.owed_steps();
            owed.sort_by_cached_key(time);
            if !self.take_first_that_matters(owed)?
                && !self.rest()?
                && !self.take_optional(rng, tastes)?
            {
                return Ok(());
            }
        }
        Err("it goes round for ever".into())
    }

    /// Takes those of the steps that are possible, and then lets the cluster come to rest.
    fn follow<'a>(&mut self, steps: impl Iterator<Item = &'a Step>) -> Result<(), Violation> {
        for step in steps {
            if self.model.owed_steps().contains(step) || self.model.optional_steps().contains(step)
            {
                self.take_first_that_matters([step.clone()])?;
            }
        }
        while self.take_first_that_matters(self.model.owed_steps())? || self.rest()? {}
        Ok(())
    }

    /// A race between the kinds of step, so that those with many variants don't crowd out the rest.
    /// Each walk has its own tastes, and does some things only when it has run out of others.
    fn take_optional(&mut self, rng: &mut Rng, tastes: u64) -> Result<bool, Violation> {
        let (mut steps, luck) = (self.model.optional_steps(), rng.u64(..));
        let clings = draw(tastes, ()) < 0.8;
        rng.shuffle(&mut steps);
        steps.sort_by_cached_key(|step| {
            let time = draw(luck, kind(step)) * 1e3_f64.powf(draw(tastes, kind(step)));
            (clings && self.model.lets_go_last(step), time.to_bits())
        });
        if !self.take_first_that_matters(steps)? {
            return Ok(false);
        }
        // Nothing can be freed early unless whoever hands it on lets go.
        if let Some(Step::Work(worker, op)) = self.steps.last()
            && let Op::Send(_, handles)
            | Op::Put(handles)
            | Op::MakeTicket(Ticket { handles, .. }, _) = op
            && rng.f64() < 0.7
        {
            let drop = handles.first().map(|handle| Step::Work(*worker, Op::Drop(*handle)));
            self.take_first_that_matters(drop)?;
        }
        Ok(true)
    }

    /// Returns whether there was then a step to take, such as a timer.
    fn rest(&mut self) -> Result<bool, Violation> {
        self.rests += 1;
        self.take_first_that_matters(self.model.check_at_rest()?)
    }

    fn take_first_that_matters(
        &mut self,
        steps: impl IntoIterator<Item = Step>,
    ) -> Result<bool, Violation> {
        let before = fingerprint(&self.model);
        for step in steps {
            let result = self.model.take(&step);
            if result.is_err() || fingerprint(&self.model) != before {
                self.steps.push(step);
                return result.and_then(|()| self.model.check()).map(|()| true);
            }
        }
        Ok(false)
    }
}

/// Steps in one lane share a speed.
fn lane(step: &Step) -> u64 {
    let nodes = match *step {
        Step::Deliver(from, to) | Step::Flush(from, to) => Some((from, to)),
        Step::Pull { node, source, .. } => Some((source, node)),
        Step::Install(node, _) | Step::Propose(node, _) => Some((node, node)),
        _ => None,
    };
    fingerprint(&(discriminant(step), nodes))
}

fn kind(step: &Step) -> impl Hash {
    let op = if let Step::Work(_, op) = step { Some(discriminant(op)) } else { None };
    (discriminant(step), op)
}

/// A number from 0 to 1, which is the same whenever the seed and the key are.
fn draw(seed: u64, key: impl Hash) -> f64 {
    Rng::with_seed(fingerprint(&(seed, key))).f64()
}
