//! An operator's command, or a recovery that needs none. A node carries out one at a time.

use std::time::Duration;

use moorings_protocol::Time;

use super::Control;
use crate::{
    Command, MOST_VOTERS, Outcome, Output, Refusal,
    founding::{Init, found},
    recovery::Recovery,
};

/// A voter with no leader for this long looks whether a whole recovery is possible.
const RECOVER_AFTER: Duration = Duration::from_secs(1);
/// It leaves this long for an attempt that has sealed it.
const YIELD_FOR: Duration = Duration::from_secs(2);
const ACCEPT_WITHIN: Duration = Duration::from_secs(10);

pub enum Task {
    Init(Init),
    Recovery(Box<Recovery>),
    Accept { command: u64, ends: Time },
}

impl Task {
    pub fn next_timer(&self) -> Time {
        match self {
            Self::Init(init) => init.next_timer(),
            Self::Recovery(recovery) => recovery.next_timer(),
            Self::Accept { ends, .. } => *ends,
        }
    }
}

impl Control {
    /// It ends with an [`Output::Done`] that has this number.
    pub fn command(&mut self, now: Time, number: u64, command: Command) {
        self.advance(now);
        match self.task_for(number, command) {
            Ok(task) => (self.task, self.present_at) = (Some(task), now),
            Err(refusal) => self.cx.outputs.push(Output::Done(number, Err(refusal))),
        }
    }

    fn task_for(&mut self, number: u64, command: Command) -> Result<Task, Refusal> {
        let cx = &mut self.cx;
        if let Some(halt) = &cx.halt {
            return Err(Refusal::Halted(halt.clone()));
        }
        match &self.task {
            None => {}
            Some(Task::Recovery(it)) if it.command.is_none() && !it.has_sealed() => {}
            Some(_) => return Err(Refusal::Busy),
        }
        match command {
            Command::Init { .. } if !cx.is_free() && cx.lead.is_none() => {
                Err(Refusal::InLeaderlessCluster)
            }
            Command::Init { .. } if !cx.is_free() => Err(Refusal::InCluster),
            Command::Init { voters: voters @ 1..=MOST_VOTERS } => {
                Ok(Task::Init(Init::new(cx, number, voters)))
            }
            Command::Init { .. } => Err(Refusal::VoterCount),
            _ if cx.replica.is_none() => Err(Refusal::NoCluster),
            Command::Recover { without, is_forced } => {
                Ok(Task::Recovery(Box::new(Recovery::new(cx, Some(number), without, is_forced))))
            }
            Command::Accept => Ok(Task::Accept { command: number, ends: cx.now + ACCEPT_WITHIN }),
        }
    }

    pub(super) fn poll_task(&mut self) {
        let cx = &mut self.cx;
        let votes =
            cx.roster().is_some_and(|it| it.voting().any(|(_, voter)| voter.store == cx.me()));
        let is_lost =
            self.follower.lost_since().is_some_and(|since| cx.now >= since + RECOVER_AFTER);
        let must_yield = self.office.seal.is_some() && cx.now < self.office.sealed_at + YIELD_FOR;
        if self.task.is_none() && votes && is_lost && !must_yield {
            self.task = Some(Task::Recovery(Box::new(Recovery::new(cx, None, Vec::new(), false))));
        }
        let result = match &mut self.task {
            None => return,
            Some(Task::Init(init)) => init.poll(cx),
            Some(Task::Recovery(recovery)) => recovery.poll(cx, &mut self.office),
            Some(Task::Accept { ends, .. }) => {
                match cx.table().is_some_and(|it| it.awaits_acceptance()) {
                    true => (cx.now >= *ends).then_some(Err(Refusal::NoLeader)),
                    false => Some(Ok(Outcome::Accepted)),
                }
            }
        };
        if let Some(result) = result {
            if let (Ok(Outcome::Founded), Some(Task::Init(Init { voters, .. }))) =
                (&result, &self.task)
            {
                let voters = *voters;
                self.forget_cluster();
                found(&mut self.cx, voters);
            }
            self.end_task(result);
        }
        self.settle();
    }

    pub(super) fn end_task(&mut self, result: Result<Outcome, Refusal>) {
        let command = match self.task.take() {
            Some(Task::Init(init)) => Some(init.command),
            Some(Task::Recovery(recovery)) => recovery.command,
            Some(Task::Accept { command, .. }) => Some(command),
            None => None,
        };
        self.cx.outputs.extend(command.map(|command| Output::Done(command, result)));
    }
}
