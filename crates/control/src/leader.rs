//! One term's leader: it takes the questions, appends entries, and has reads confirmed.
//!
//! Invariants:
//!
//! - It appends only once it has applied all that it has appended, so each entry is made from the
//!   table that it will meet. What is asked meanwhile makes one batch.
//! - A read is answered only when a majority has confirmed this leader since it arrived.

use std::collections::BTreeMap;

use moorings_protocol::{
    Time,
    table::{Entry, ReadId, Sequencer, Table},
};

use crate::{
    Route,
    context::Context,
    packet::{Answer, Question, Up},
    staffing::Staffing,
    voter::Voter,
};

/// The way back to whoever asked.
pub struct Asker {
    /// None for this node itself.
    pub route: Option<Route>,
    pub path: Vec<u64>,
}

pub struct Leader {
    pub term: u64,
    pub staffing: Staffing,
    pub refuses_joins: bool,
    sequencer: Sequencer,
    is_asked_to_accept: bool,
    new_reads: Vec<(Asker, ReadId)>,
    /// The reads that wait for each round of confirmations.
    rounds: BTreeMap<Vec<u8>, Vec<(Asker, ReadId)>>,
    /// Each with when it first asked.
    await_settling: BTreeMap<u64, (Time, Asker)>,
}

impl Leader {
    pub fn new(cx: &Context, table: &Table, voter: &Voter) -> Self {
        Self {
            term: voter.term(),
            staffing: Staffing::new(voter),
            sequencer: Sequencer::new(cx.now, &cx.config.settings, table)
                .succeeding(table, voter.silent_predecessor()),
            refuses_joins: false,
            is_asked_to_accept: false,
            new_reads: Vec::new(),
            rounds: BTreeMap::new(),
            await_settling: BTreeMap::new(),
        }
    }

    pub fn on_question(&mut self, cx: &Context, voter: &Voter, route: Option<Route>, up: Up) {
        let (Some(table), Some(&store)) = (cx.table(), up.path.first()) else { return };
        self.staffing.on_heard(voter, store, up.is_leaving);
        let asker = Asker { route, path: up.path };
        match up.question {
            Question::Request(request) => self.sequencer.on_request(cx.now, table, request),
            Question::Read(read) => self.new_reads.push((asker, read)),
            Question::Present { arbiter, wants_settled } => {
                if let Some(profile) = arbiter.filter(|_| table.roster.arbiter_id(store).is_none())
                {
                    self.staffing.enlist(profile);
                }
                if wants_settled {
                    let since = self.await_settling.get(&store).map_or(cx.now, |(at, _)| *at);
                    self.await_settling.insert(store, (since, asker));
                    self.staffing.review_soon();
                }
            }
            Question::Accept => self.is_asked_to_accept = true,
        }
    }

    pub fn poll(&mut self, cx: &mut Context, voter: &mut Voter) -> Vec<(Asker, Answer)> {
        if !self.new_reads.is_empty() {
            self.rounds.insert(voter.confirm_read(cx), std::mem::take(&mut self.new_reads));
        }
        while voter.may_append() && cx.halt.is_none() {
            let entries = self.next_entries(cx, voter);
            if entries.is_empty() {
                break;
            }
            entries.iter().for_each(|entry| voter.append(cx, entry));
            voter.run(cx);
        }
        voter.run(cx);
        let mut answers = Vec::new();
        for confirmed in voter.confirmed.drain(..) {
            let (reads, index) = (self.rounds.remove(&confirmed.request_ctx), confirmed.index);
            let answer = |(asker, read)| (asker, Answer::Read { read, index });
            answers.extend(reads.into_iter().flatten().map(answer));
        }
        for (store, (since, asker)) in std::mem::take(&mut self.await_settling) {
            if self.staffing.is_settled_since(since, voter) {
                answers.push((asker, Answer::Settled));
            } else {
                self.await_settling.insert(store, (since, asker));
            }
        }
        answers
    }

    pub fn next_timer(&self, voter: &Voter) -> Option<Time> {
        self.sequencer.next_timer().filter(|_| voter.may_append())
    }

    fn next_entries(&mut self, cx: &Context, voter: &mut Voter) -> Vec<Entry> {
        let Some(table) = cx.table() else { return Vec::new() };
        if let Some(change) = self.staffing.next_change(cx, table, voter) {
            return vec![Entry::Roster(change)];
        }
        if !voter.may_append() {
            return Vec::new();
        }
        if std::mem::take(&mut self.is_asked_to_accept) && table.awaits_acceptance() {
            return vec![Entry::Accepted];
        }
        if self.refuses_joins {
            // A joiner might be left alone, with no vote.
            self.sequencer.drop_joins();
        }
        self.sequencer.poll(cx.now, table)
    }
}

#[cfg(test)]
mod tests {
    use moorings_protocol::{Profile, Settings};

    use super::*;
    use crate::{Config, founding};

    /// Bug 3221.
    #[test]
    fn a_confirmation_that_an_earlier_leader_left_behind_answers_no_read() {
        let profile = Profile {
            address: "m0:7400".into(),
            rack: None,
            token: 1,
            store: 1,
            seat: 1,
            store_bytes: u64::MAX,
        };
        let settings = Settings::default();
        let config = Config {
            profile,
            is_arbiter: true,
            join: Vec::new(),
            settings,
            seed: 1,
            started_at: Time::ZERO,
            outlived: Vec::new(),
            last_founded_at: None,
            latest_members: None,
        };
        let cx = &mut Context::new(Time::ZERO, config);
        founding::found(cx, 1);
        let mut voter = Voter::new(cx, 1);
        voter.run(cx);
        voter.confirm_read(cx);
        voter.run(cx);
        voter.append(cx, &Entry::Accepted);
        voter.run(cx);

        let committed = cx.applied().unwrap();
        let mut leader = Leader::new(cx, cx.table().unwrap(), &voter);
        let question = Question::Read(ReadId(1));
        let up = Up { path: vec![2], applied: None, is_leaving: false, question };
        leader.on_question(cx, &voter, None, up);
        let answers = leader.poll(cx, &mut voter);
        assert!(matches!(answers[..], [(_, Answer::Read { index, .. })] if index >= committed));
    }
}
