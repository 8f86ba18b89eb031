//! A lock that may be held while its call waits. A task that waits for it lets its event loop run.

use std::{
    ops::{Deref, DerefMut},
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use moorings_client::{Result, Wait, layers::sleep};

const LOOK_EVERY: Duration = Duration::from_micros(500);

pub struct Turns<T>(Mutex<Option<T>>);

pub struct Turn<'a, T>(&'a Turns<T>, Option<T>);

impl<T> Turns<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(Some(value)))
    }

    pub fn try_take(&self) -> Option<Turn<'_, T>> {
        let value = lock(&self.0).take()?;
        Some(Turn(self, Some(value)))
    }

    pub fn take(&self, what: &str, wait: Wait) -> Result<Turn<'_, T>> {
        self.take_in_line(|| 0, what, wait)
    }

    /// Once no other is `ahead`. Those that are far behind look seldom, so that a long line costs little.
    pub fn take_in_line(
        &self,
        ahead: impl Fn() -> usize,
        what: &str,
        wait: Wait,
    ) -> Result<Turn<'_, T>> {
        let mut timer = wait.start();
        loop {
            let ahead = ahead();
            if let Some(turn) = (ahead == 0).then(|| self.try_take()).flatten() {
                return Ok(turn);
            }
            sleep(timer.next_sleep(what)?.min(LOOK_EVERY * ahead.clamp(1, 1000) as u32))?;
        }
    }
}

impl<T> Deref for Turn<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.1.as_ref().expect("it is there until the turn ends")
    }
}

impl<T> DerefMut for Turn<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        self.1.as_mut().expect("it is there until the turn ends")
    }
}

impl<T> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        *lock(&self.0.0) = self.1.take();
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
