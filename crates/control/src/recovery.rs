//! One attempt to begin a new generation, with this node as its only voter.
//!
//! It surveys the others, seals them, catches up with the best log, and begins.
//!
//! Invariants:
//!
//! - It seals nobody until every node that matters has answered, is named, or is proven dead.
//!   Silence proves nothing.
//! - It begins only while its own seal is the latest that anybody has. Whoever has sealed a node
//!   before matters too, and it seals at least one node that the table names. So of two attempts at
//!   most one begins.
//! - Unapplied entries are adopted only if the sealed voters meet every majority. Otherwise those
//!   may contradict what a follower has applied.
//! - It is never whole once this node has heard of a later generation. One that nobody asked for leaves time for that.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{
    Flaw, Profile, Time,
    table::{
        Entry, Table,
        roster::{Change, Generation},
    },
};

use crate::{
    Outcome, Party, Refusal, Route,
    context::Context,
    office::Office,
    packet::{Body, Kin, Record, Report, Seal, VoterLog},
    replica::decode,
};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// Long enough for a named node to answer, and for a leader with no quorum to step down.
const SURVEY_FOR: Duration = Duration::from_secs(3);
const SURVEY_UNASKED_FOR: Duration = Duration::from_secs(1);
/// A voter that has died may have gone on without this node first. Its generation calls every second, both
/// here and on that voter's successor.
const AWAIT_LATER_GENERATION_FOR: Duration = Duration::from_millis(1750);
const FINISH_WITHIN: Duration = Duration::from_secs(10);

pub struct Recovery {
    /// None if nobody asked for it. It then goes ahead only if no election could.
    pub command: Option<u64>,
    without: Vec<String>,
    may_lose: bool,
    generation: Option<u64>,
    seal: Option<Seal>,
    ends: Time,
    ask_at: Time,
    may_seal_at: Time,
    round: u64,
    has_news: bool,
    /// Some node that the table names has answered.
    has_survivor: bool,
    asked: BTreeMap<u64, Asked>,
    reports: BTreeMap<u64, Report>,
}

struct Asked {
    party: Party,
    seat: u64,
    /// The first round since this node learned of it.
    first_round: u64,
    /// It must answer, unless it is named or dead.
    matters: bool,
    is_dead: bool,
}

impl Recovery {
    pub fn new(
        cx: &mut Context,
        command: Option<u64>,
        without: Vec<String>,
        may_lose: bool,
    ) -> Self {
        Self {
            command,
            without,
            may_lose,
            generation: cx.roster().and_then(|roster| roster.generation()),
            seal: None,
            ends: cx.now + if command.is_some() { SURVEY_FOR } else { SURVEY_UNASKED_FOR },
            ask_at: cx.now,
            may_seal_at: cx.now,
            round: cx.random() >> 1,
            has_news: false,
            has_survivor: false,
            asked: BTreeMap::new(),
            reports: BTreeMap::new(),
        }
    }

    pub fn has_sealed(&self) -> bool {
        self.seal.is_some()
    }

    pub fn on_report(&mut self, cx: &mut Context, kin: Kin, report: Report) {
        let (now, sender) = (cx.now, &report.profile);
        let is_timely = |asked: &Asked| (asked.first_round..=self.round).contains(&report.round);
        if report.recalls_later && self.asked.values().any(is_timely) {
            cx.superseded = self.generation;
        }
        // The sender ran after that one had bound the port, and no two live processes share a seat.
        let predecessors = self.asked.values_mut().filter(|asked| {
            (asked.seat, &asked.party.address) == (sender.seat, &sender.address)
                && asked.party.store != sender.store
                && is_timely(asked)
        });
        for asked in predecessors.filter(|asked| !asked.is_dead) {
            asked.is_dead = true;
            if self.command.is_none() && self.seal.is_none() {
                self.may_seal_at = now + AWAIT_LATER_GENERATION_FOR;
                self.ends = self.may_seal_at;
            }
        }
        if kin == Kin::Same && self.asked.get(&sender.store).is_some_and(is_timely) {
            self.reports.insert(sender.store, report);
        }
        self.has_news = true;
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        office: &mut Office,
    ) -> Option<Result<Outcome, Refusal>> {
        if cx.roster().and_then(|roster| roster.generation()) != self.generation {
            *self = Self::new(cx, self.command, std::mem::take(&mut self.without), self.may_lose);
        }
        let is_late = cx.now >= self.ends;
        let is_due = cx.now >= self.ask_at;
        let may_be_early =
            self.has_sealed() || self.command.is_none() && cx.now >= self.may_seal_at;
        if !(is_late || is_due || (std::mem::take(&mut self.has_news) && may_be_early)) {
            return None;
        }
        self.reports.insert(cx.me(), office.report(cx, self.round));
        self.list(cx);
        if !(is_late || may_be_early) {
            self.ask(cx);
            return None;
        }
        match (self.check(cx), self.has_sealed()) {
            (Ok(_), true) if is_late => return Some(Err(unfinished(Refusal::TooSlow))),
            (Ok(is_whole), true) => return Some(Ok(self.begin(cx, is_whole))),
            (Ok(_), false) if cx.now > self.ends + SURVEY_FOR => {
                return Some(Err(Refusal::TooSlow));
            }
            (Ok(_), false) => {
                let seals = self.reports.values().filter_map(|report| report.seal.as_ref());
                let number = seals.map(|seal| seal.number).max().unwrap_or(0) + 1;
                let seal = Seal { number, by: cx.config.profile.clone() };
                office.on_seal(cx.now, seal.clone());
                (self.seal, self.ends) = (Some(seal), cx.now + FINISH_WITHIN);
                self.ask(cx);
                // It may be the only survivor, and so get no answer.
                self.has_news = true;
                return self.poll(cx, office);
            }
            (Err(Refusal::Overtaken), _) => return Some(Err(Refusal::Overtaken)),
            (Err(refusal), true) if is_late => return Some(Err(unfinished(refusal))),
            (Err(refusal), false) if is_late => return Some(Err(refusal)),
            (Err(_), _) if is_due => self.ask(cx),
            (Err(_), _) => {}
        }
        None
    }

    pub fn next_timer(&self) -> Time {
        self.ask_at.min(self.ends)
    }

    /// Adds whoever it has learned of.
    fn list(&mut self, cx: &Context) {
        let Some(table) = cx.table() else { return };
        let voters = table.roster.voters.values().map(|voter| &voter.profile);
        let sealers = self.reports.values().flat_map(|report| &report.sealers);
        let members = table.view.members.values().map(|member| &member.profile);
        let listed = members.chain(table.roster.arbiters.values());
        let voting: Vec<&Profile> = table.roster.voting().map(|(_, profile)| profile).collect();
        let answers = |profile: &Profile| self.reports.contains_key(&profile.store);
        let has_listed = listed.clone().chain(voting.iter().copied()).any(answers);
        self.has_survivor = has_listed || table.view.absent.values().any(answers);
        let everyone = (voters.map(|profile| (profile, voting.contains(&profile))))
            .chain(sealers.chain([&cx.config.profile]).map(|profile| (profile, true)))
            .chain(listed.map(|profile| (profile, self.may_lose)))
            .chain(table.view.absent.values().map(|profile| (profile, !has_listed)));
        self.asked.values_mut().for_each(|asked| asked.matters = false);
        for (profile, matters) in everyone {
            let is_voter = table.roster.voter_id(profile.store).is_some();
            if matters || is_voter || self.command.is_some() {
                let (seat, first_round) = (profile.seat, self.round + 1);
                let asked = self.asked.entry(profile.store).or_insert_with(|| {
                    let party = Party::new(table, profile);
                    Asked { party, seat, first_round, matters, is_dead: false }
                });
                asked.matters |= matters;
            }
        }
    }

    fn ask(&mut self, cx: &mut Context) {
        (self.round, self.ask_at) = (self.round + 1, cx.now + ASK_EVERY);
        let me = cx.me();
        for (store, asked) in self.asked.iter().filter(|(store, it)| **store != me && !it.is_dead) {
            let route = Route::Address(asked.party.address.clone());
            if self.reports.get(store).is_some_and(|report| Some(report.applied) > cx.applied()) {
                cx.send(route.clone(), Body::Follow(cx.applied()));
            }
            // A node that does not matter goes on as it was, if this attempt fails.
            let is_voter = cx.roster().is_some_and(|roster| roster.voter_id(*store).is_some());
            let seal = self.seal.clone().filter(|_| asked.matters || is_voter);
            cx.send(route, Body::Survey { round: self.round, seal });
        }
    }

    /// Whether it may take its next step, and if so whether the recovery would be whole.
    fn check(&self, cx: &Context) -> Result<bool, Refusal> {
        let table = cx.table().ok_or(Refusal::NoCluster)?;
        let rank = self.seal.as_ref().map(Seal::rank);
        let rank_of = |report: &Report| report.seal.as_ref().map(Seal::rank);
        if self.has_sealed() && self.reports.values().any(|report| rank_of(report) > rank) {
            return Err(Refusal::Overtaken);
        }
        if self.reports.values().any(|report| report.has_leader) {
            return Err(Refusal::HasLeader);
        }
        // An address is the only name of a voter that has no id, so it does not also mean a successor.
        let is_called = |party: &Party, name: &String| {
            let is_own_name = |it: &Asked| it.party.id.is_none() && it.party.address == *name;
            party.to_string() == *name
                || party.address == *name && !self.asked.values().any(is_own_name)
        };
        let is_known = |name: &&String| self.asked.values().any(|it| is_called(&it.party, name));
        if let Some(name) = self.without.iter().find(|name| !is_known(name)) {
            return Err(Refusal::Unknown(name.clone()));
        }
        let mut silent = Vec::new();
        for (store, asked) in &self.asked {
            let is_named = self.without.iter().any(|name| is_called(&asked.party, name));
            match self.reports.get(store) {
                Some(_) if is_named => return Err(Refusal::Answers(asked.party.to_string())),
                Some(report) if rank_of(report) >= rank => {}
                None if is_named || asked.is_dead => {}
                None if cx.config.settings.has(Flaw::RecoverOnSilence) => {}
                _ if asked.matters => silent.push(asked.party.to_string()),
                _ => {}
            }
        }
        if !silent.is_empty() {
            silent.sort();
            return Err(Refusal::Silent(silent));
        }
        if !self.has_survivor {
            return Err(Refusal::NoSurvivor);
        }
        if self.reports.values().any(|report| report.applied > table.index) {
            return Err(Refusal::TooSlow);
        }
        let logs: Vec<&VoterLog> = self.logs().collect();
        let count = |set: &[u64], only_voting: bool| {
            logs.iter()
                .filter(|log| set.contains(&log.id) && !(only_voting && log.is_sealed))
                .count()
        };
        let could_elect = table.roster.sets().iter().all(|set| count(set, true) * 2 > set.len());
        if could_elect && self.command.is_none() {
            return Err(Refusal::HasLeader);
        }
        // A sealer that is gone may have begun a generation, and committed entries there alone.
        let mut sealers = self.reports.values().flat_map(|report| &report.sealers);
        let is_whole = (cx.superseded != self.generation
            || cx.config.settings.has(Flaw::IgnoreLaterGeneration))
            && sealers.all(|sealer| self.reports.contains_key(&sealer.store))
            && voter_sets(table, &logs).iter().all(|set| count(set, false) * 2 >= set.len());
        if is_whole || self.may_lose { Ok(is_whole) } else { Err(Refusal::NotWhole) }
    }

    /// Once it has sealed, only those logs count that can no longer change.
    fn logs(&self) -> impl Iterator<Item = &VoterLog> {
        let logs = self.reports.values().filter_map(|report| report.log.as_ref());
        logs.filter(|log| log.is_sealed || !self.has_sealed())
    }

    fn begin(&self, cx: &mut Context, is_whole: bool) -> Outcome {
        let settings = &cx.config.settings;
        let adopts =
            if is_whole { !settings.has(Flaw::DropTail) } else { settings.has(Flaw::AdoptAnyTail) };
        let best = self.logs().max_by_key(|log| (log.last_term, log.after + log.tail.len() as u64));
        if let (Some(log), Some(applied)) = (best.filter(|_| adopts), cx.applied()) {
            let new = log.tail.iter().skip((applied - log.after) as usize);
            new.for_each(|record| cx.apply(record.clone()));
        }
        let id = cx.random();
        if let Some(replica) = &cx.replica {
            let (term, wanted) = (replica.term + 1, replica.table.roster.wanted);
            let generation = Generation { id, fork: replica.table.index };
            let silent = replica.table.roster.voters.values().map(|it| &it.profile).filter(|it| {
                !self.reports.contains_key(&it.store)
                    && self.asked.get(&it.store).is_none_or(|asked| !asked.is_dead)
            });
            let left_out = silent.map(|it| it.address.clone()).collect();
            let begin =
                Change::Begin { generation, wanted, voter: cx.config.profile.clone(), left_out };
            cx.apply(Record::new(term, &Entry::Recovered { is_whole }));
            cx.apply(Record::new(term, &Entry::Roster(begin)));
        }
        for report in self.reports.values() {
            cx.send_here(Route::to(&report.profile), false);
        }
        Outcome::Recovered { is_whole }
    }
}

/// The sets of voters that are in force, and those that an unapplied entry would bring in.
fn voter_sets(table: &Table, logs: &[&VoterLog]) -> Vec<Vec<u64>> {
    let mut sets = table.roster.sets().to_vec();
    for log in logs {
        let mut roster = table.roster.clone();
        for record in log.tail.iter().skip((table.index - log.after) as usize) {
            if let Some(Entry::Roster(change)) = decode(&record.bytes) {
                roster.apply(&change);
                sets.extend(roster.sets());
            }
        }
    }
    sets
}

fn unfinished(cause: Refusal) -> Refusal {
    Refusal::Unfinished(Box::new(cause))
}
