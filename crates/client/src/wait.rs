//! How long a call may wait, and how to stop it sooner.

use std::time::Duration;

use moorings_shm::{READ_AWAKE_TIME_EVERY, awake_time};

use crate::{Error, ErrorKind, Result};

const INTERRUPT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// How far a call may overrun its deadline to hear from the node why it was waiting.
pub(crate) const GRACE: Duration = Duration::from_millis(100);

/// A node waits 10 s for the log. What it says much sooner is a verdict.
const LEAST_WAIT_FOR_LOG: Duration = Duration::from_secs(5);

/// The limits on one blocking call. Time for which the process is suspended does not count.
#[derive(Clone, Copy)]
pub struct Wait<'a> {
    deadline: Option<Duration>,
    interrupted: Option<&'a dyn Fn() -> bool>,
    /// The deadline does not stop a put's copy once it has begun.
    pub(crate) spares_copies: bool,
}

impl<'a> Wait<'a> {
    /// No deadline of the caller's. The node still bounds puts, fetches and waits for a name.
    pub const FOREVER: Self = Self { deadline: None, interrupted: None, spares_copies: false };

    pub fn at_most(timeout: Duration) -> Self {
        Self { deadline: awake_time().checked_add(timeout), ..Self::FOREVER }
    }

    /// A time as a caller gave it. A negative one has passed. An endless one is thirty years, since
    /// giving none means the node's default.
    pub fn duration_of(seconds: f64) -> Duration {
        Duration::try_from_secs_f64(seconds.clamp(0.0, 1e9)).unwrap_or_default()
    }

    pub fn new(timeout: Option<Duration>) -> Self {
        timeout.map_or(Self::FOREVER, Self::at_most)
    }

    /// Asks `interrupted` after each 100 ms of waiting, on the calling thread and with no lock
    /// held. If it says yes, the call fails with [`ErrorKind::Interrupted`].
    pub fn unless(self, interrupted: &'a dyn Fn() -> bool) -> Self {
        Self { interrupted: Some(interrupted), ..self }
    }

    /// Asks now, before a step that can't be taken back.
    pub fn check_interrupted(&self, what: &str) -> Result<()> {
        if self.interrupted.is_some_and(|interrupted| interrupted()) {
            let message = format!("interrupted while waiting for {what}");
            return Err(Error::new(ErrorKind::Interrupted, message));
        }
        Ok(())
    }

    pub(crate) fn without_interruptions(self) -> Self {
        Self { interrupted: None, ..self }
    }

    pub fn has_run_out(&self) -> bool {
        self.deadline.is_some_and(|deadline| awake_time() >= deadline)
    }

    /// Whether the caller has named a time, and that is still to come.
    pub(crate) fn has_time_left(&self) -> bool {
        self.deadline.is_some() && !self.has_run_out()
    }

    /// Asks again whenever the node gives up on the log, since its limit is for callers who give none.
    pub(crate) fn outlast_node<T>(self, mut ask: impl FnMut() -> Result<T>) -> Result<T> {
        let mut cause = None;
        loop {
            let began = awake_time();
            match ask() {
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && self.has_time_left()
                        && awake_time() >= began + LEAST_WAIT_FOR_LOG =>
                {
                    cause = Some(error)
                }
                Err(error) if error.kind == ErrorKind::Timeout => {
                    return Err(cause.unwrap_or(error));
                }
                outcome => return outcome,
            }
        }
    }

    pub fn with_grace(self) -> Self {
        self.extended_by(GRACE)
    }

    pub fn extended_by(self, time: Duration) -> Self {
        Self { deadline: self.deadline.and_then(|at| at.checked_add(time)), ..self }
    }

    pub(crate) fn without_deadline(self) -> Self {
        Self { deadline: None, ..self }
    }

    pub fn but_for_copies(self) -> Self {
        Self { spares_copies: true, ..self }
    }

    /// With a new deadline, and the same interruptions.
    pub fn for_at_most(self, timeout: Duration) -> Self {
        Self { deadline: Self::at_most(timeout).deadline, ..self }
    }

    /// With that deadline, if it is the later.
    pub fn for_at_least(self, time: Duration) -> Self {
        let deadlines = self.deadline.zip(Self::at_most(time).deadline);
        Self { deadline: deadlines.map(|(own, least)| own.max(least)), ..self }
    }

    /// With that deadline, if it is the sooner.
    pub fn cut_to(self, timeout: Duration) -> Self {
        let deadlines = [self.deadline, Self::at_most(timeout).deadline];
        Self { deadline: deadlines.into_iter().flatten().min(), ..self }
    }

    pub fn start(self) -> Timer<'a> {
        Timer { wait: self, next_check: None }
    }
}

/// A [`Wait`] in progress.
pub struct Timer<'a> {
    wait: Wait<'a>,
    next_check: Option<Duration>,
}

impl Timer<'_> {
    /// How long to sleep before asking again, or why to stop waiting for `what`.
    pub fn next_sleep(&mut self, what: &str) -> Result<Duration> {
        self.next_sleep_within(READ_AWAKE_TIME_EVERY, what)
    }

    /// The same for one of many waiters on a live worker, whose heartbeat reads the clock for them.
    pub fn next_long_sleep(&mut self, what: &str) -> Result<Duration> {
        self.next_sleep_within(Duration::MAX, what)
    }

    #[inline]
    fn next_sleep_within(&mut self, most: Duration, what: &str) -> Result<Duration> {
        let now = awake_time();
        let mut sleep = Duration::from_secs(3600);
        if self.wait.interrupted.is_some() {
            let next_check = self.next_check.get_or_insert(now + INTERRUPT_CHECK_INTERVAL);
            if now >= *next_check {
                self.wait.check_interrupted(what)?;
                *next_check = now + INTERRUPT_CHECK_INTERVAL;
            }
            sleep = *next_check - now;
        }
        match self.wait.deadline {
            None => Ok(sleep),
            Some(deadline) if now < deadline => Ok(sleep.min(deadline - now).min(most)),
            Some(_) => Err(Error::new(
                ErrorKind::Timeout,
                format!("timed out waiting for {what}; try again, or allow more time"),
            )),
        }
    }
}
