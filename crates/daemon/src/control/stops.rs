//! The times for which this node was stopped, and how much of them its peers ran through.
//!
//! A node can't tell a stop of its own from the suspension of the whole job, so it counts none against
//! its workers. But once a peer says that it ran on, that time was no suspension.
//!
//! A worker that has been paused for `expel_after` may go on before any peer has said so. It then waits
//! for a [`Verdict`], for which all the peers are asked at once.
//!
//! Invariant: a stretch is given out once, and only if this node did not count it and a peer ran in all of it.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::mpsc::{self, TryRecvError},
    time::Duration,
};

use moorings_protocol::{NodeId, Settings};
use moorings_shm::{awake_time, boottime};
use serde::{Deserialize, Serialize};

use crate::report::Answer;

const RUNS_REMEMBERED: usize = 64;

/// A peer that has not answered by then may still be suspended.
const VERDICT_WITHIN: Duration = Duration::from_secs(1);

/// All times are by [`boottime`].
pub struct Stops {
    settings: Settings,
    last: Reading,
    running_since: Duration,
    earlier_runs: VecDeque<Range<Duration>>,
    /// No peer is yet known to have run in these.
    excused: Vec<Range<Duration>>,
    /// Each with a time before it was asked.
    questions: Vec<(Duration, mpsc::Receiver<Answer>)>,
    asked: usize,
    next_question_at: Duration,
    inquiry: Inquiry,
}

/// A time in which a node ran without a stop. Hosts' clocks need not agree.
#[derive(Serialize, Deserialize)]
pub struct Run {
    began_ago: Duration,
    ended_ago: Duration,
}

/// On a worker's long pause.
pub enum Verdict {
    /// Some host ran for as much of it as a worker may be silent.
    Blamed,
    Excused,
    /// Ask again after the next look.
    Open,
}

/// Whether all the peers have been asked since this node's last stop.
#[derive(Clone, Copy, Default, PartialEq)]
enum Inquiry {
    #[default]
    Unneeded,
    Due,
    AskedAt(Duration),
}

/// Of both clocks, with no stop between any two of the three. It would be in no list.
#[derive(Clone, Copy)]
struct Reading {
    before: Duration,
    awake: Duration,
    after: Duration,
}

impl Reading {
    fn take() -> Self {
        loop {
            let reading = Self { before: boottime(), awake: awake_time(), after: boottime() };
            if reading.after < reading.before + Duration::from_millis(10) {
                return reading;
            }
        }
    }
}

impl Stops {
    pub fn new(settings: &Settings) -> Self {
        let (settings, last) = (settings.clone(), Reading::take());
        let (earlier_runs, excused, questions, asked, next_question_at, inquiry) =
            Default::default();
        Self {
            settings,
            last,
            running_since: last.after,
            earlier_runs,
            excused,
            questions,
            asked,
            next_question_at,
            inquiry,
        }
    }

    /// What this node tells a peer that asks.
    pub fn runs(&self) -> Vec<Run> {
        let now = Reading::take();
        let end = if self.stop_before(now).is_some() { self.last.after } else { now.before };
        let runs = self.earlier_runs.iter().cloned().chain([self.running_since..end]);
        runs.map(|run| Run { began_ago: now.before - run.start, ended_ago: now.before - run.end })
            .collect()
    }

    /// Call it at each look at the workers. Forgets the stops that none has been silent since, and gives
    /// the stretches that a peer has now been heard to have run through.
    pub fn look(&mut self, silent_since: Option<Duration>) -> Vec<Range<Duration>> {
        let now = Reading::take();
        if let Some(stop) = self.stop_before(now) {
            self.excused.push(stop);
            self.earlier_runs.push_front(self.running_since..self.last.after);
            self.earlier_runs.truncate(RUNS_REMEMBERED);
            (self.running_since, self.inquiry) = (now.after, Inquiry::Unneeded);
        }
        self.last = now;
        let mut blamed = Vec::new();
        for run in self.take_answers() {
            blamed.extend(self.excused.iter().filter_map(|stop| overlap(stop, &run)));
            let rest = |stop: &Range<Duration>| {
                [stop.start..stop.end.min(run.start), stop.start.max(run.end)..stop.end]
            };
            self.excused = self.excused.iter().flat_map(rest).filter(|it| !it.is_empty()).collect();
        }
        self.excused.retain(|stop| silent_since.is_some_and(|at| at.max(stop.start) < stop.end));
        blamed
    }

    /// For a pause that ended before the last look, whose start each look since has been given.
    pub fn judge(&mut self, pause: &Range<Duration>) -> Verdict {
        let length = |time: &Range<Duration>| time.end.saturating_sub(time.start);
        let mut stops =
            self.excused.iter().filter_map(|stop| overlap(stop, pause)).map(|it| length(&it));
        let blamed = length(pause).saturating_sub(stops.clone().sum());
        if blamed + self.settings.heartbeat() * 2 >= self.settings.expel_after {
            return Verdict::Blamed;
        }
        // If a peer ran through so long a stop, the whole host is expelled. So a suspension waits for none.
        if stops.any(|stop| stop >= self.settings.expel_after) {
            return Verdict::Excused;
        }
        let Inquiry::AskedAt(at) = self.inquiry else {
            self.inquiry = Inquiry::Due;
            return Verdict::Open;
        };
        let is_awaited = self.questions.iter().any(|(asked_at, _)| *asked_at == at);
        if is_awaited && self.last.before < at + VERDICT_WITHIN {
            Verdict::Open
        } else {
            Verdict::Excused
        }
    }

    /// The peers to ask for their [`Self::runs`], if any, and where to send the answers. Unless a worker
    /// waits, they take turns.
    pub fn next_question(
        &mut self,
        peers: impl Iterator<Item = NodeId>,
    ) -> Option<(Vec<NodeId>, mpsc::Sender<Answer>)> {
        let now = self.last.before;
        let peers = if self.inquiry == Inquiry::Due {
            self.inquiry = Inquiry::AskedAt(now);
            Vec::from_iter(peers)
        } else {
            // Workers that were stopped with the node first have a beat in which to show life.
            self.excused.first().filter(|stop| stop.end + self.settings.beat() <= now)?;
            if now < self.next_question_at {
                return None;
            }
            self.next_question_at = self.last.after + self.settings.heartbeat() / 2;
            let peers = Vec::from_iter(peers);
            let peer = peers[self.asked.checked_rem(peers.len())?];
            self.asked += 1;
            vec![peer]
        };
        let (sender, replies) = mpsc::channel();
        self.questions.push((now, replies));
        Some((peers, sender))
    }

    /// The peers' runs, each shortened at both ends by as much as the time of its answer is uncertain.
    fn take_answers(&mut self) -> Vec<Range<Duration>> {
        let mut heard = Vec::new();
        self.questions.retain(|(asked_at, replies)| {
            loop {
                let text = match replies.try_recv() {
                    Ok((_, text)) => text.unwrap_or_default(),
                    Err(error) => return error == TryRecvError::Empty,
                };
                let (runs, now) = (serde_json::from_slice::<Vec<Run>>(&text), boottime());
                heard.extend(runs.into_iter().flatten().map(|run| {
                    now.saturating_sub(run.began_ago)..asked_at.saturating_sub(run.ended_ago)
                }));
            }
        });
        heard.retain(|run| !run.is_empty());
        heard
    }

    /// The part of the time since the last look that [`Silence`](moorings_protocol::Silence) leaves out.
    fn stop_before(&self, now: Reading) -> Option<Range<Duration>> {
        let counted = (now.awake - self.last.awake).min(self.settings.longest_step());
        let was_stopped = self.last.before + counted + self.settings.heartbeat() < now.after;
        was_stopped.then(|| self.last.after + counted..now.before)
    }
}

fn overlap(one: &Range<Duration>, other: &Range<Duration>) -> Option<Range<Duration>> {
    Some(one.start.max(other.start)..one.end.min(other.end)).filter(|both| !both.is_empty())
}
