//! The times for which this node was stopped, and how much of them its peers ran through.
//!
//! A node can't tell a stop of its own from the suspension of the whole job, so it counts none against
//! its workers. But once a peer says that it ran on, that time was no suspension.
//!
//! Invariant: a stretch is given out once, and only if this node did not count it and a peer ran in all of it.

use std::{
    ops::Range,
    sync::mpsc::{self, TryRecvError},
    time::Duration,
};

use moorings_protocol::{NodeId, Settings};
use moorings_shm::{awake_time, boottime};

use crate::inbox::Answer;

/// All times are by [`boottime`].
pub struct Stops {
    settings: Settings,
    last: Reading,
    running_since: Duration,
    /// No peer is yet known to have run in these.
    excused: Vec<Range<Duration>>,
    /// Each with the latest end of a stop that its answer may speak of.
    questions: Vec<(Duration, mpsc::Receiver<Answer>)>,
    asked: usize,
    next_question_at: Duration,
}

/// Of both clocks. A stop may fall between any two of the three.
#[derive(Clone, Copy)]
struct Reading {
    before: Duration,
    awake: Duration,
    after: Duration,
}

impl Reading {
    fn take() -> Self {
        Self { before: boottime(), awake: awake_time(), after: boottime() }
    }
}

impl Stops {
    pub fn new(settings: &Settings) -> Self {
        let (settings, last) = (settings.clone(), Reading::take());
        let (excused, questions, asked, next_question_at) = Default::default();
        Self {
            settings,
            last,
            running_since: last.after,
            excused,
            questions,
            asked,
            next_question_at,
        }
    }

    /// What this node tells a peer that asks.
    pub fn running_for(&self) -> Duration {
        let now = Reading::take();
        if self.stop_before(now).is_some() {
            Duration::ZERO
        } else {
            now.before - self.running_since
        }
    }

    /// Call it at each look at the workers. Forgets the stops that none has been silent since, and gives
    /// the stretches that a peer has now been heard to have run through.
    pub fn look(&mut self, oldest_heartbeat: Option<Duration>) -> Vec<Range<Duration>> {
        let now = Reading::take();
        if let Some(stop) = self.stop_before(now) {
            self.excused.push(stop);
            self.running_since = now.after;
        }
        self.last = now;
        let mut blamed = Vec::new();
        self.questions.retain(|(latest_end, reply)| {
            let text = match reply.try_recv() {
                Ok((_, text)) => text,
                Err(error) => return error == TryRecvError::Empty,
            };
            if let Some(running_for) = text.and_then(|text| serde_json::from_slice(&text).ok()) {
                let since = boottime().saturating_sub(running_for);
                let is_covered = |end| since < end && end <= *latest_end;
                for stop in self.excused.iter_mut().filter(|stop| is_covered(stop.end)) {
                    blamed.push(stop.start.max(since)..stop.end);
                    stop.end = since;
                }
            }
            false
        });
        self.excused
            .retain(|stop| oldest_heartbeat.is_some_and(|at| at.max(stop.start) < stop.end));
        blamed
    }

    /// The peer to ask for its [`Self::running_for`], if any, and where to send the answer. They take turns.
    pub fn next_question(
        &mut self,
        peers: impl Iterator<Item = NodeId>,
    ) -> Option<(NodeId, mpsc::Sender<Answer>)> {
        // Workers that were stopped with the node first have a beat in which to show life.
        let latest_end = self.last.before.saturating_sub(self.settings.beat());
        self.excused.first().filter(|stop| stop.end <= latest_end)?;
        if self.last.before < self.next_question_at {
            return None;
        }
        self.next_question_at = self.last.after + self.settings.heartbeat() / 2;
        let peers = Vec::from_iter(peers);
        let peer = peers[self.asked.checked_rem(peers.len())?];
        self.asked += 1;
        let (sender, reply) = mpsc::channel();
        self.questions.push((latest_end, reply));
        Some((peer, sender))
    }

    /// The part of the time since the last look that [`Silence`](moorings_protocol::Silence) leaves out.
    fn stop_before(&self, now: Reading) -> Option<Range<Duration>> {
        let counted = (now.awake - self.last.awake).min(self.settings.longest_step());
        let was_stopped = self.last.before + counted + self.settings.heartbeat() < now.after;
        was_stopped.then(|| self.last.after + counted..now.before)
    }
}
