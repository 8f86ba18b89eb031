//! A name that is published after a step was written may be a checkpoint, so it must not outlast that step.

use std::sync::Weak;

use crate::{Result, Wait, Worker};

/// A team's writer, whose `write` returns before its step is confirmed.
pub trait WritesSteps: Send + Sync {
    /// For those that it has sent so far.
    fn await_steps(&self, wait: Wait) -> Result<()>;
}

impl Worker {
    pub fn note_writer(&self, writer: Weak<dyn WritesSteps>) {
        let writers = &mut self.session().inbox().teams.writers;
        writers.retain(|it| it.strong_count() > 0);
        writers.push(writer);
    }

    pub(crate) fn await_steps(&self, wait: Wait) -> Result<()> {
        self.check()?;
        let writers = self.session().inbox().teams.writers.clone();
        writers.iter().filter_map(Weak::upgrade).try_for_each(|it| it.await_steps(wait))
    }
}
