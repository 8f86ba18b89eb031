//! A lock that may be held while its call waits. Callers get it in order, and each wakes the next as it leaves.
//!
//! Invariant: nobody waits for a call that is lower on its own thread's stack, as a signal's handler would.

use std::{
    collections::{BTreeMap, HashMap},
    ops::{Deref, DerefMut},
    sync::Mutex,
    thread::ThreadId,
};

use moorings_client::{
    Result, Wait, Worker,
    layers::{Sleeper, interrupts_its_own},
};

pub struct Turns<T> {
    worker: Worker,
    line: Mutex<Line<T>>,
}

struct Line<T> {
    /// Unless the first caller has it.
    value: Option<T>,
    callers: BTreeMap<u64, Sleeper>,
    last_number: u64,
    /// How many of the callers each thread has, and whether they are tasks.
    threads: HashMap<ThreadId, (usize, bool)>,
}

/// A place in the line. It has the value once it has been reached.
pub struct Turn<'a, T> {
    turns: &'a Turns<T>,
    number: u64,
    caller: Sleeper,
    value: Option<T>,
}

impl<T> Turns<T> {
    pub fn new(worker: &Worker, value: T) -> Self {
        let (callers, threads) = Default::default();
        let line = Line { value: Some(value), callers, last_number: 0, threads };
        Self { worker: worker.clone(), line: Mutex::new(line) }
    }

    /// Only if nobody has it or waits for it.
    pub fn try_take(&self) -> Option<Turn<'_, T>> {
        let mut line = self.worker.lock(&self.line).ok().filter(|it| it.callers.is_empty())?;
        Some(self.add(&mut line, Sleeper::this_caller()))
    }

    pub fn take(&self, what: &str, wait: Wait) -> Result<Turn<'_, T>> {
        let mut turn = self.join()?;
        turn.reach(what, wait).map(|()| turn)
    }

    /// Stands in line, without waiting.
    pub fn join(&self) -> Result<Turn<'_, T>> {
        let (mut line, caller) = (self.worker.lock(&self.line)?, Sleeper::this_caller());
        match line.threads.get(&caller.thread()) {
            Some(&(_, are_tasks)) if !(are_tasks && caller.is_a_task()) => {
                Err(interrupts_its_own())
            }
            _ => Ok(self.add(&mut line, caller)),
        }
    }

    fn add(&self, line: &mut Line<T>, caller: Sleeper) -> Turn<'_, T> {
        let value = line.value.take_if(|_| line.callers.is_empty());
        line.last_number += 1;
        line.callers.insert(line.last_number, caller.clone());
        line.threads.entry(caller.thread()).or_insert((0, caller.is_a_task())).0 += 1;
        Turn { turns: self, number: line.last_number, caller, value }
    }
}

impl<T> Turn<'_, T> {
    /// Returns once all who joined earlier have left.
    pub fn reach(&mut self, what: &str, wait: Wait) -> Result<()> {
        let (Turns { worker, line }, mut timer) = (self.turns, wait.start());
        while self.value.is_none() {
            let mut line = worker.lock(line)?;
            if line.callers.keys().next() == Some(&self.number) {
                self.value = line.value.take();
            } else {
                drop(line);
                self.caller.sleep(worker, timer.next_long_sleep(what)?)?;
            }
        }
        Ok(())
    }
}

impl<T> Deref for Turn<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.as_ref().expect("the turn has been reached")
    }
}

impl<T> DerefMut for Turn<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.value.as_mut().expect("the turn has been reached")
    }
}

impl<T> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        let Turns { worker, line } = self.turns;
        let Ok(mut line) = worker.lock(line) else { return };
        let was_first = line.callers.keys().next() == Some(&self.number);
        line.callers.remove(&self.number);
        line.value = line.value.take().or(self.value.take());
        let thread = self.caller.thread();
        if line.threads.entry(thread).and_modify(|it| it.0 -= 1).or_default().0 == 0 {
            line.threads.remove(&thread);
        }
        self.caller.forget_waking(worker);
        line.callers.values().next().filter(|_| was_first).inspect(|next| next.wake(worker));
    }
}
