//! `init`, and the first entries of a cluster.
//!
//! Only the node with the first join address may found one, and only while every join address
//! answers and has none. So two clusters can't come from one list.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{
    ClusterId, Flaw, Time,
    table::{
        Entry, Table,
        roster::{Change, Generation},
    },
};

use crate::{
    Outcome, Refusal, Route,
    context::Context,
    packet::{Body, Report},
};

/// Long enough for a cluster that has lost all of these nodes to invite them back.
const WAIT: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(250);
/// An answer counts only if it is to one of the last few rounds.
const ROUNDS_BELIEVED: u64 = 6;

pub struct Init {
    pub command: u64,
    pub voters: usize,
    ends: Time,
    ask_at: Time,
    round: u64,
    answers: BTreeMap<String, Report>,
}

impl Init {
    pub fn new(cx: &mut Context, command: u64, voters: usize) -> Self {
        let (ends, round) = (cx.now + WAIT, cx.random() >> 1);
        Self { command, voters, ends, ask_at: cx.now, round, answers: BTreeMap::new() }
    }

    pub fn on_report(&mut self, route: &Route, report: &Report) {
        if let Route::Address(address) = route
            && self.is_fresh(report)
        {
            self.answers.insert(address.clone(), report.clone());
        }
    }

    /// If it says that the cluster is founded, the caller must see to that.
    pub fn poll(&mut self, cx: &mut Context) -> Option<Result<Outcome, Refusal>> {
        if !cx.is_free() {
            return Some(Err(Refusal::InCluster));
        }
        if cx.now >= self.ends {
            return Some(self.check(cx).map(|()| Outcome::Founded));
        }
        if cx.now >= self.ask_at {
            (self.round, self.ask_at) = (self.round + 1, cx.now + ASK_EVERY);
            for address in cx.config.join.clone() {
                cx.send(Route::Address(address), Body::Survey { round: self.round, seal: None });
            }
        }
        None
    }

    pub fn next_timer(&self) -> Time {
        self.ask_at.min(self.ends)
    }

    fn is_fresh(&self, report: &Report) -> bool {
        self.round.checked_sub(report.round).is_some_and(|age| age < ROUNDS_BELIEVED)
    }

    fn check(&self, cx: &Context) -> Result<(), Refusal> {
        // If this process was paused, what it heard before is too old.
        let was_paused = cx.now > self.ask_at + ASK_EVERY * ROUNDS_BELIEVED as u32;
        let mut silent = Vec::new();
        for (place, address) in cx.config.join.iter().enumerate() {
            let answer = self.answers.get(address).filter(|it| self.is_fresh(it) && !was_paused);
            let Some(report) = answer else {
                silent.push(address.clone());
                continue;
            };
            let is_me = report.profile.store == cx.me();
            let refusal = if !report.is_free {
                Refusal::ClusterAt
            } else if place == 0 && !is_me {
                Refusal::NotFirst
            } else if report.terms != cx.terms() {
                Refusal::OtherSettings
            } else if report.is_founding && !is_me {
                Refusal::OtherInit
            } else {
                continue;
            };
            return Err(refusal(address.clone()));
        }
        let is_sure = silent.is_empty() || cx.config.settings.has(Flaw::FoundUnanswered);
        if is_sure { Ok(()) } else { Err(Refusal::NoAnswer(silent)) }
    }
}

/// Makes a new cluster, with this node as its only voter.
pub fn found(cx: &mut Context, wanted: usize) {
    let mut table = Table::new(ClusterId(cx.random()), &cx.config.settings);
    table.roster.founded_at = cx.config.started_at;
    let generation = Generation { id: cx.random(), fork: 0 };
    let me = cx.config.profile.clone();
    let first = match cx.config.is_arbiter {
        true => Entry::Roster(Change::Enlist(me.clone())),
        false => Entry::Nothing,
    };
    table.apply(1, &first);
    table.apply(
        2,
        &Entry::Roster(Change::Begin { generation, wanted, voter: me, left_out: Vec::new() }),
    );
    cx.install(table, 1);
}
