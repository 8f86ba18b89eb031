//! Visits every state that a model can reach. Stateright does the search, and this file adds the
//! notion of a state at rest, in which nothing more happens unless a worker or a fault makes it.

use std::{
    fmt,
    hash::{Hash, Hasher},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use stateright::{Checker, Property};

use crate::fingerprint;

const PROMISES: &str = "the promises hold";

/// A breadth-first search keeps whole states, so it is given up after this many steps.
const MOST_STEPS_BREADTH_FIRST: usize = 2_000_000;

/// Each thread works out again what the others have remembered, so many gain little. A large
/// machine is better used by several searches at once.
const MOST_THREADS: usize = 4;

/// A broken promise, in words.
pub type Violation = String;

pub trait Model: Clone + Hash + Send + Sync + 'static {
    type Step: Clone + PartialEq + Send + Sync;

    /// Steps that a healthy system takes sooner or later. Those that change nothing are ignored.
    fn owed_steps(&self) -> Vec<Self::Step>;

    /// Steps that may never be taken: what workers choose to do, and faults.
    fn optional_steps(&self) -> Vec<Self::Step>;

    fn take(&mut self, step: &Self::Step) -> Result<(), Violation>;

    /// What must be true in every state.
    fn check(&self) -> Result<(), Violation>;

    /// What must be true once no owed step changes anything. It may give a step that only then
    /// becomes owed, such as waiting for a timer.
    fn check_at_rest(&self) -> Result<Option<Self::Step>, Violation>;

    fn describe(&self, step: &Self::Step) -> String;
}

pub struct Report {
    pub states: u64,
    pub states_at_rest: u64,
    pub took: Duration,
    /// The first violation that was found, and the steps that lead to it.
    pub counter_example: Option<(Violation, Vec<String>)>,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states, {} at rest, {:.1?}", self.states, self.states_at_rest, self.took)?;
        if let Some((violation, steps)) = &self.counter_example {
            steps.iter().try_for_each(|step| write!(f, "\n    {step}"))?;
            write!(f, "\n    => {violation}")?;
        }
        Ok(())
    }
}

/// `$MODEL_THREADS`, or one for each core.
pub fn threads() -> usize {
    let chosen = std::env::var("MODEL_THREADS").ok().and_then(|text| text.parse().ok());
    chosen.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from))
}

/// Goes depth first, which needs little memory. If that finds a violation it starts again breadth
/// first, for a counter-example that is short enough to read.
pub fn search<M: Model>(start: M) -> Report {
    let began = Instant::now();
    let checker = |start| {
        stateright::Model::checker(Search { start, at_rest: AtomicU64::new(0) })
            .threads(threads().min(MOST_THREADS))
    };
    let deep = checker(start.clone()).spawn_dfs().join();
    let (states, took) = (deep.unique_state_count() as u64, began.elapsed());
    let states_at_rest = deep.model().at_rest.load(Relaxed);
    let counter_example = deep.discovery(PROMISES).map(|long| {
        let wide = checker(start).target_state_count(MOST_STEPS_BREADTH_FIRST).spawn_bfs().join();
        let path = wide.discovery(PROMISES).unwrap_or(long);
        let violation = path.last_state().violation().expect("the path ends in one");
        let steps = path
            .into_vec()
            .into_iter()
            .filter_map(|(state, next)| Some(state.0.ok()?.describe(&next?.0?)));
        (violation, steps.collect())
    });
    Report { states, states_at_rest, took, counter_example }
}

struct Search<M> {
    start: M,
    at_rest: AtomicU64,
}

#[derive(Clone)]
struct State<M>(Result<M, Violation>);

impl<M: Hash> Hash for State<M> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl<M: Hash> PartialEq for State<M> {
    fn eq(&self, other: &Self) -> bool {
        fingerprint(self) == fingerprint(other)
    }
}

impl<M: Model> State<M> {
    fn violation(&self) -> Option<Violation> {
        self.0
            .as_ref()
            .map_or_else(|violation| Some(violation.clone()), |model| model.check().err())
    }
}

impl<M: Model> stateright::Model for Search<M> {
    type State = State<M>;
    /// A step comes with its result, since only the results show whether a state is at rest.
    type Action = (Option<M::Step>, State<M>);

    fn init_states(&self) -> Vec<State<M>> {
        vec![State(Ok(self.start.clone()))]
    }

    fn actions(&self, state: &State<M>, actions: &mut Vec<Self::Action>) {
        let Ok(model) = &state.0 else { return };
        let follow = |step| {
            let mut next = model.clone();
            let result = next.take(&step).map(|()| next);
            (Some(step), State(result))
        };
        let (before, mut optional) = (fingerprint(state), model.optional_steps());
        let owed = model.owed_steps().into_iter().map(follow);
        let mut next: Vec<_> = owed.filter(|(_, after)| fingerprint(after) != before).collect();
        if next.is_empty() {
            self.at_rest.fetch_add(1, Relaxed);
            match model.check_at_rest() {
                Ok(step) => optional.extend(step),
                Err(violation) => next.push((None, State(Err(violation)))),
            }
        }
        actions.extend(next.into_iter().chain(optional.into_iter().map(follow)));
    }

    fn next_state(&self, _: &State<M>, (_, next): Self::Action) -> Option<State<M>> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROMISES, |_, state: &State<M>| state.violation().is_none())]
    }
}
