//! Lets the commands that would each ask every member share one asking.
//!
//! Invariant: a round begins after all who share it have asked, and at most one begins in each [`GAP`].
//! So the load on the members is bounded, however many commands there are. Rounds may overlap.

use std::{
    mem,
    sync::{Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

const GAP: Duration = Duration::from_millis(100);

pub struct Rounds<Q, A>(Mutex<Next<Q, A>>);

struct Next<Q, A> {
    /// The first of these runs the round.
    askers: Vec<(Q, mpsc::Sender<A>)>,
    not_before: Instant,
}

impl<Q, A> Default for Rounds<Q, A> {
    fn default() -> Self {
        Self(Mutex::new(Next { askers: Vec::new(), not_before: Instant::now() }))
    }
}

impl<Q, A: Clone> Rounds<Q, A> {
    /// One asker's `run` is given the questions of all, and all get what it returns.
    pub fn share(&self, question: Q, run: impl FnOnce(Vec<Q>) -> A) -> A {
        let lock = || self.0.lock().expect("nothing panics under this lock");
        let (reply, answer) = mpsc::channel();
        let mut next = lock();
        next.askers.push((question, reply));
        let (is_first, not_before) = (next.askers.len() == 1, next.not_before);
        drop(next);
        if is_first {
            thread::sleep(not_before.saturating_duration_since(Instant::now()));
            let after = Next { askers: Vec::new(), not_before: Instant::now() + GAP };
            let round = mem::replace(&mut *lock(), after);
            let (questions, replies): (_, Vec<_>) = round.askers.into_iter().unzip();
            let outcome = run(questions);
            replies.into_iter().for_each(|reply| _ = reply.send(outcome.clone()));
        }
        answer.recv().expect("the first asker answers all")
    }
}
