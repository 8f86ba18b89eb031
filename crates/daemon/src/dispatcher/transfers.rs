//! The part of a turn in which the loop moves the bytes of short values itself.
//!
//! Invariant: it comes after the turn's mail has left, and a loop that is busy with mail or calls is given none.

use std::{io, sync::mpsc, time::Duration};

use moorings_protocol::Time;
use moorings_transport::{LoopTasks, Transport};

use super::{Dispatcher, steps::Step};
use crate::{
    inbox::{Inbox, Input},
    pacing::Share,
    poller::{Poller, Source},
};

/// With so many frames and requests in a [`PERIOD`], a transfer would wait behind mail for as long as
/// another thread takes to wake, and mail behind it.
const BUSY_STEPS: u32 = 100;
const PERIOD: Duration = Duration::from_millis(20);
/// With more open calls than this, ranks are stepping together and all wait for the loop.
const BUSY_CALLS: usize = 16;

pub struct Transfers {
    pub(super) tasks: LoopTasks,
    /// In this period, and in the last.
    steps: [u32; 2],
    period_end: Time,
}

impl Transfers {
    pub fn new(transport: &Transport, poller: &Poller, inbox: Inbox) -> io::Result<Self> {
        let tasks = transport.use_loop(move || inbox.wake())?;
        poller.watch(&tasks, Source::Transfers)?;
        Ok(Self { tasks, steps: [0; 2], period_end: Time::ZERO })
    }

    #[inline]
    pub(super) fn note_step(&mut self, step: &Step) {
        self.steps[0] += u32::from(matches!(step, Step::Frame(..) | Step::Request { .. }));
    }

    fn is_busy(&mut self, now: Time) -> bool {
        if self.period_end <= now {
            let last = if now < self.period_end + PERIOD { self.steps[0] } else { 0 };
            (self.steps, self.period_end) = ([0, last], now + PERIOD);
        }
        self.steps.iter().any(|steps| *steps >= BUSY_STEPS)
    }
}

impl Dispatcher {
    pub(super) fn move_bytes(&mut self, inputs: &mpsc::Receiver<Input>) {
        let is_busy = self.transfers.is_busy(self.now) || self.calls.count() > BUSY_CALLS;
        self.transfers.tasks.set_busy(is_busy);
        if self.transfers.tasks.have_work() {
            self.write_to_workers();
            self.step(Step::WriteLinks);
            self.transfers.tasks.run();
            self.has_inputs_left |=
                Share::spend(|| inputs.try_recv().map(|it| self.take_input(it)).is_ok());
        }
    }
}
