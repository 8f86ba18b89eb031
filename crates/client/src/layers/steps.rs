//! A name that is published after a step was written may be a checkpoint, so it must not outlast that step.

use std::sync::Weak;

use moorings_ipc::{Call, Outcome};
use moorings_types::WorkerId;

use crate::{Result, Wait, Worker, error::nonsense};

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

    /// Whether a message from that worker has reached this host, and waits for a put to be saved.
    pub fn is_mail_held_back(&self, sender: WorkerId, wait: Wait) -> Result<bool> {
        match self.session().call(Call::IsHeldBack(sender), "this host's node", wait)? {
            Outcome::IsHeldBack(is_so) => Ok(is_so),
            _ => Err(nonsense("the node's answer about a message")),
        }
    }

    pub(crate) fn await_steps(&self, wait: Wait) -> Result<()> {
        self.check()?;
        let writers = self.session().inbox().teams.writers.clone();
        writers.iter().filter_map(Weak::upgrade).try_for_each(|it| it.await_steps(wait))
    }
}
