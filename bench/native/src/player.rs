//! A worker that goes through the same phases as the one in `player.py`, and answers as it does.

use std::{error::Error, fs, path::PathBuf, time::Duration};

use moorings_client::{ErrorKind, Message, Result, Wait, Worker};
use serde::Serialize;

use crate::{
    BATCH, PATIENCE,
    counts::Counts,
    parent::Parent,
    part::{Note, Part},
    patience,
    script::{Birth, Exchange, Script},
};

const FLUSH_TRIES: usize = 3;
const WARM_UP_BYTES: u64 = 1 << 20;
/// The longest that a worker sleeps, without a load and with one.
const IDLE_TICK_S: f64 = 0.25;
const LOADED_TICK_S: f64 = 0.02;

type Outcome = std::result::Result<(), Box<dyn Error>>;

#[derive(Debug, clap::Args)]
pub struct Play {
    /// This worker's script, as JSON. Standard input is a socket to the benchmark.
    script: PathBuf,
}

impl Play {
    pub fn run(&self) -> Outcome {
        let script: Script = serde_json::from_slice(&fs::read(&self.script)?)?;
        let mut parent = Parent::on_stdin()?;
        let worker = Worker::connect(Some(&script.node), None, patience())?;
        parent.send(worker.id())?;
        let part = Part::new(&script, &worker, parent.recv()?)?;
        let counts = script.load.as_ref().map(|load| Counts::new(&script, load));
        Player { script: &script, part, counts }.play(&mut parent)?;
        worker.close(patience())?;
        Ok(parent.send(())?)
    }
}

enum Event<'a> {
    Mark,
    Bear(&'a Birth),
    Start(&'a Exchange),
}

struct Player<'a> {
    script: &'a Script,
    part: Part<'a>,
    counts: Option<Counts<'a>>,
}

impl<'a> Player<'a> {
    fn play(mut self, parent: &mut Parent) -> Outcome {
        self.warm_up()?;
        self.prepare()?;
        self.flush();
        self.meet(parent, ())?;
        while self.receive(0.0)? {}
        parent.send(())?;
        self.part.origin_s = parent.recv()?;
        self.run()?;
        self.await_stragglers()?;
        self.flush();
        self.meet(parent, ())?;
        while self.receive(0.0)? {}
        self.counts.iter_mut().for_each(|counts| counts.let_go(&mut self.part));
        let findings = std::mem::take(&mut self.part.findings);
        self.meet(parent, findings)
    }

    /// Answers the parent, and goes on receiving until it replies.
    fn meet(&mut self, parent: &mut Parent, data: impl Serialize) -> Outcome {
        parent.send(data)?;
        while !parent.has_spoken()? {
            self.receive(IDLE_TICK_S)?;
        }
        Ok(parent.recv()?)
    }

    /// A long job has met all its peers and run every path, so a short run should have too.
    fn warm_up(&mut self) -> Result<()> {
        let &Script { index, workers, .. } = self.script;
        for step in 1..workers {
            self.part.greet((index + step) % workers);
            if step % 64 == 0 {
                self.receive(0.0)?;
            }
        }
        self.part.start_exchange(&Exchange {
            number: None,
            start: 0.0,
            size: WARM_UP_BYTES,
            offset: 0,
            watched: false,
            paths: vec![vec![(index + 1) % workers, (index + 2) % workers]],
        })
    }

    /// This worker's births: those before the run, and those in it.
    fn births(&self) -> (Vec<&'a Birth>, Vec<&'a Birth>) {
        let script = self.script;
        let all = script.load.iter().flat_map(|load| &load.births);
        all.partition(|birth| birth.start < -script.warm_up_s)
    }

    /// Makes the values that would have been born before the run, and not yet have died.
    fn prepare(&mut self) -> Result<()> {
        for birth in self.births().0 {
            self.act(Event::Bear(birth))?;
            self.receive(0.0)?;
        }
        Ok(())
    }

    fn agenda(&self) -> Vec<(f64, Event<'a>)> {
        let script = self.script;
        let mut agenda = vec![(0.0, Event::Mark), (script.duration_s, Event::Mark)];
        agenda.extend(self.births().1.into_iter().map(|birth| (birth.start, Event::Bear(birth))));
        agenda.extend(script.starts.iter().map(|planned| (planned.start, Event::Start(planned))));
        agenda.push((script.load_ends_s, Event::Mark));
        agenda.sort_by(|a, b| a.0.total_cmp(&b.0));
        agenda
    }

    fn run(&mut self) -> Result<()> {
        let tick_s = if self.counts.is_some() { LOADED_TICK_S } else { IDLE_TICK_S };
        for (due_s, event) in self.agenda() {
            if self.part.now_s() > due_s + tick_s {
                // A worker that has fallen behind must still pass on and drop what it holds.
                self.work();
                self.receive(0.0)?;
            }
            while self.part.now_s() < due_s {
                self.work();
                self.receive((due_s - self.part.now_s()).clamp(0.0, tick_s))?;
            }
            let outcome = self.act(event);
            self.part.note(outcome);
        }
        Ok(())
    }

    fn act(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Mark => {
                let mark = self.counts.as_ref().map(|counts| (counts.handoffs, counts.held()));
                self.part.findings.marks.push(mark.unwrap_or_default());
                Ok(())
            }
            Event::Bear(birth) => {
                self.counts.as_ref().expect("only a load has births").bear(&mut self.part, birth)
            }
            Event::Start(exchange) => self.part.start_exchange(exchange),
        }
    }

    fn work(&mut self) {
        if let Some(counts) = &mut self.counts {
            let now_s = self.part.now_s();
            counts.work(&mut self.part, now_s);
        }
    }

    /// Whether anything arrived.
    fn receive(&mut self, timeout_s: f64) -> Result<bool> {
        match self.part.worker.recv_many(BATCH, Wait::at_most(Duration::from_secs_f64(timeout_s))) {
            Ok(messages) => {
                messages.into_iter().for_each(|message| self.take(message));
                Ok(true)
            }
            Err(error) if error.kind == ErrorKind::Timeout => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn take(&mut self, mut message: Message) {
        match (message.handles.pop(), postcard::from_bytes(&message.body), &mut self.counts) {
            (None, ..) if message.body.is_empty() => {}
            (Some(handle), Ok(Note::Exchange(leg)), _) => self.part.pass_exchange_on(&handle, leg),
            (Some(handle), Ok(Note::Load(tag)), Some(counts)) => {
                counts.take(&mut self.part, handle, tag);
            }
            _ => panic!("a message came back changed: {message:?}"),
        }
    }

    fn await_stragglers(&mut self) -> Result<()> {
        let deadline_s = self.script.duration_s + PATIENCE.as_secs_f64();
        while self.part.findings.finishes.len() < self.script.expected
            && self.part.now_s() < deadline_s
        {
            self.receive(IDLE_TICK_S)?;
        }
        Ok(())
    }

    /// A flush that reports a lost receiver has not waited for the others. The next does.
    fn flush(&mut self) {
        for _ in 0..FLUSH_TRIES {
            let outcome = self.part.worker.flush(patience());
            let again = outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::PeerGone);
            self.part.note(outcome);
            if !again {
                return;
            }
        }
    }
}
