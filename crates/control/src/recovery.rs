//! One attempt to begin a new generation, with this node as its only voter.
//!
//! It surveys the others, seals them, catches up with the best log, and begins.
//!
//! Invariants:
//!
//! - It seals nobody unless it is safe or forced. Silence proves nothing, and nor does an operator's word.
//! - It is *safe* if everyone answers or is proven dead. It is also safe if it is whole, and the voters that
//!   may still run unheard are fewer than half. So nobody else can go on, or has applied what it loses.
//! - It begins only while its own seal is the latest that anybody has. Whoever has sealed a node
//!   before matters too, and it seals at least one node that the table names. So of two attempts at
//!   most one begins.
//! - Unapplied entries are adopted only if the sealed voters meet every majority. Otherwise those
//!   may contradict what a follower has applied.
//! - It is never safe or whole once this node has heard of a later generation. One that nobody asked for leaves time for that.

use std::{collections::BTreeMap, time::Duration};

use moorings_protocol::{
    Flaw, NodeId, Profile, Time,
    table::{
        Entry, Loss, Table,
        roster::{Change, Generation},
    },
};

use crate::{
    Outcome, Party, Refusal, Route,
    context::Context,
    office::Office,
    packet::{Body, Kin, LatestMembers, Record, Report, Seal, VoterLog},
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
/// There are group ids for only about 190.
const MOST_SKIPS: u64 = 16;

pub struct Recovery {
    /// None if nobody asked for it. It then goes ahead only if no election could.
    pub command: Option<u64>,
    without: Vec<String>,
    is_forced: bool,
    generation: Option<u64>,
    seal: Option<Seal>,
    ends: Time,
    ask_at: Time,
    may_seal_at: Time,
    round: u64,
    has_news: bool,
    /// Some node that the table names has answered.
    has_survivor: bool,
    /// The members that earlier processes at the voters' places knew of.
    recalled: BTreeMap<NodeId, Profile>,
    asked: BTreeMap<u64, Asked>,
    reports: BTreeMap<u64, Report>,
}

struct Asked {
    party: Party,
    seat: u64,
    /// The first round since this node learned of it.
    first_round: u64,
    /// It is sealed if it answers, and its silence counts against the recovery.
    matters: bool,
    is_dead: bool,
}

impl Recovery {
    pub fn new(
        cx: &mut Context,
        command: Option<u64>,
        without: Vec<String>,
        is_forced: bool,
    ) -> Self {
        Self {
            command,
            without,
            is_forced,
            generation: cx.roster().and_then(|roster| roster.generation()),
            seal: None,
            ends: cx.now + if command.is_some() { SURVEY_FOR } else { SURVEY_UNASKED_FOR },
            ask_at: cx.now,
            may_seal_at: cx.now,
            round: cx.random() >> 1,
            has_news: false,
            has_survivor: false,
            recalled: recalled(cx, cx.config.latest_members.as_ref()).collect(),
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
        self.recalled.extend(recalled(cx, report.recalls_members.as_ref()));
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
            *self = Self::new(cx, self.command, std::mem::take(&mut self.without), self.is_forced);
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
            (Ok(loss), true) => return Some(Ok(self.begin(cx, loss))),
            (Ok(_), false) if cx.now > self.ends + SURVEY_FOR => {
                return Some(Err(Refusal::TooSlow));
            }
            (Ok(_), false) => {
                let seals = self.reports.values().filter_map(|report| report.seal.as_ref());
                let number = seals.map(|seal| seal.number).max().unwrap_or(0) + 1;
                let dead = self.asked.iter().filter(|(_, it)| it.is_dead).map(|(store, _)| *store);
                let seal = Seal { number, by: cx.config.profile.clone(), dead: dead.collect() };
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
        let is_asked_for = self.command.is_some();
        let unknown = Vec::from_iter(self.unknown_members(table).filter(|_| is_asked_for).cloned());
        let everyone = (voters.map(|profile| (profile, voting.contains(&profile))))
            .chain(sealers.chain([&cx.config.profile]).map(|profile| (profile, true)))
            .chain(listed.map(|profile| (profile, is_asked_for)))
            .chain(table.view.absent.values().map(|profile| (profile, is_asked_for || !has_listed)))
            .chain(unknown.iter().map(|profile| (profile, true)));
        self.asked.values_mut().for_each(|asked| asked.matters = false);
        for (profile, matters) in everyone {
            let is_voter = table.roster.voter_id(profile.store).is_some();
            if matters || is_voter || is_asked_for {
                let (seat, first_round) = (profile.seat, self.round + 1);
                let asked = self.asked.entry(profile.store).or_insert_with(|| {
                    let party = Party::new(table, profile);
                    Asked { party, seat, first_round, matters, is_dead: false }
                });
                asked.matters |= matters;
            }
        }
    }

    /// Those that joined in entries which the table lacks.
    fn unknown_members(&self, table: &Table) -> impl Iterator<Item = &Profile> {
        self.recalled.iter().filter(|(node, _)| !table.view.knows_node(**node)).map(|(_, it)| it)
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

    /// Whether it may take its next step, and if so what the recovery could lose.
    fn check(&self, cx: &Context) -> Result<Loss, Refusal> {
        let table = cx.table().ok_or(Refusal::NoCluster)?;
        let rank = self.seal.as_ref().map(Seal::rank);
        let rank_of = |report: &Report| report.seal.as_ref().map(Seal::rank);
        if self.has_sealed() && self.reports.values().any(|report| rank_of(report) > rank) {
            return Err(Refusal::Overtaken);
        }
        if self.reports.values().any(|report| report.has_leader) {
            return Err(Refusal::HasLeader);
        }
        // An address is the only name of a process that has no id, so it does not also mean a successor.
        let is_called = |party: &Party, name: &String| {
            let is_silent_namesake = |(store, it): (&u64, &Asked)| {
                it.party.id.is_none()
                    && it.party.address == *name
                    && !self.reports.contains_key(store)
            };
            let is_meant = match party.id {
                None if !self.reports.contains_key(&party.store) => true,
                _ => !self.asked.iter().any(is_silent_namesake),
            };
            party.id.is_some() && party.to_string() == *name || party.address == *name && is_meant
        };
        let is_known = |name: &&String| self.asked.values().any(|it| is_called(&it.party, name));
        if let Some(name) = self.without.iter().find(|name| !is_known(name)) {
            return Err(Refusal::Unknown(name.clone()));
        }
        let (mut silent, mut unnamed, mut unsealed) = (Vec::new(), Vec::new(), Vec::new());
        for (store, asked) in &self.asked {
            let is_named = self.without.iter().any(|name| is_called(&asked.party, name));
            let name = || asked.party.to_string();
            match self.reports.get(store) {
                Some(_) if is_named => return Err(Refusal::Answers(name())),
                _ if !asked.matters => {}
                Some(report) => unsealed.extend((rank_of(report) < rank).then(name)),
                None if asked.is_dead || cx.config.settings.has(Flaw::RecoverOnSilence) => {}
                None => {
                    silent.push(name());
                    unnamed.extend((!is_named).then(name));
                }
            }
        }
        [&mut silent, &mut unnamed].into_iter().for_each(|names| names.sort());
        if !unsealed.is_empty() {
            return Err(Refusal::Silent(unsealed));
        }
        if self.reports.values().any(|report| report.applied > table.index) {
            return Err(Refusal::TooSlow);
        }
        let is_superseded = cx.superseded == self.generation
            && !cx.config.settings.has(Flaw::IgnoreLaterGeneration);
        let sets = voter_sets(table, &Vec::from_iter(self.logs()));
        let is_whole = !is_superseded && self.has_every_entry(&sets);
        let may_ignore_silence =
            self.command.is_some() && is_whole && !self.could_others_go_on(table, &sets);
        match self.is_forced {
            _ if may_ignore_silence => {}
            false if !silent.is_empty() => return Err(Refusal::Silent(silent)),
            true if !unnamed.is_empty() => return Err(Refusal::Unnamed(unnamed)),
            _ => {}
        }
        if !self.has_survivor {
            return Err(Refusal::NoSurvivor);
        }
        if self.command.is_none() && self.could_elect(table) {
            return Err(Refusal::HasLeader);
        }
        let mut hosts = table.view.known().map(|(_, it)| it).chain(self.unknown_members(table));
        let have_all_hosts_answered = hosts.all(|it| self.reports.contains_key(&it.store));
        match (is_whole, self.command) {
            (true, _) => Ok(Loss::Nothing),
            (false, None) => Err(Refusal::NotWhole),
            _ if is_superseded && !self.is_forced => Err(Refusal::Superseded),
            _ if have_all_hosts_answered && !is_superseded => Ok(Loss::Unheard),
            _ => Ok(Loss::MayBeHeard),
        }
    }

    fn could_elect(&self, table: &Table) -> bool {
        let voting =
            |set: &[u64]| self.logs().filter(|it| set.contains(&it.id) && !it.is_sealed).count();
        table.roster.sets().iter().all(|set| voting(set) * 2 > set.len())
    }

    /// Whether the logs that it has meet every majority of these sets of voters.
    fn has_every_entry(&self, sets: &[Vec<u64>]) -> bool {
        let answering = |set: &[u64]| self.logs().filter(|log| set.contains(&log.id)).count();
        self.have_sealers_answered() && sets.iter().all(|set| answering(set) * 2 >= set.len())
    }

    /// A sealer that is gone may have begun a generation, and committed entries there alone.
    fn have_sealers_answered(&self) -> bool {
        let mut sealers = self.reports.values().flat_map(|report| &report.sealers);
        sealers.all(|sealer| self.reports.contains_key(&sealer.store))
    }

    /// More than such a generation has, since its seal had a lower number, and any that a recalled member joined.
    fn skips(&self, table: &Table) -> u8 {
        let seal = self.seal.as_ref().filter(|_| !self.have_sealers_answered());
        let past_members = self.recalled.keys().map(|node| table.view.skips_past(*node).into());
        past_members.fold(seal.map_or(1, |seal| seal.number), u64::max).min(MOST_SKIPS) as u8
    }

    /// Whether the voters that neither answer nor are proven dead could make a whole recovery of their own.
    fn could_others_go_on(&self, table: &Table, sets: &[Vec<u64>]) -> bool {
        let is_accounted_for = |id: &u64| {
            let store = table.roster.voters.get(id).map(|voter| voter.profile.store);
            self.logs().any(|log| log.id == *id)
                || store.and_then(|it| self.asked.get(&it)).is_some_and(|asked| asked.is_dead)
        };
        sets.iter()
            .any(|set| set.iter().filter(|id| !is_accounted_for(id)).count() * 2 >= set.len())
    }

    /// Once it has sealed, only those logs count that can no longer change.
    fn logs(&self) -> impl Iterator<Item = &VoterLog> {
        let logs = self.reports.values().filter_map(|report| report.log.as_ref());
        logs.filter(|log| log.is_sealed || !self.has_sealed())
    }

    fn begin(&self, cx: &mut Context, loss: Loss) -> Outcome {
        let (settings, is_whole) = (&cx.config.settings, loss == Loss::Nothing);
        let adopts =
            if is_whole { !settings.has(Flaw::DropTail) } else { settings.has(Flaw::AdoptAnyTail) };
        let best = self.logs().max_by_key(|log| (log.last_term, log.after + log.tail.len() as u64));
        if let (Some(log), Some(applied)) = (best.filter(|_| adopts), cx.applied()) {
            let new = log.tail.iter().skip((applied - log.after) as usize);
            new.for_each(|record| cx.apply(record.clone()));
        }
        let id = cx.random();
        if let Some(replica) = &cx.replica {
            let skips = self.skips(&replica.table);
            let (term, wanted) = (replica.term + 1, replica.table.roster.wanted);
            let generation = Generation { id, fork: replica.table.index };
            let silent = replica.table.roster.voters.values().map(|it| &it.profile).filter(|it| {
                !self.reports.contains_key(&it.store)
                    && self.asked.get(&it.store).is_none_or(|asked| !asked.is_dead)
            });
            let left_out = silent.map(|it| it.address.clone()).collect();
            let begin =
                Change::Begin { generation, wanted, voter: cx.config.profile.clone(), left_out };
            cx.apply(Record::new(term, &Entry::Recovered { loss, skips }));
            cx.apply(Record::new(term, &Entry::Roster(begin)));
        }
        for report in self.reports.values() {
            cx.send_here(Route::to(&report.profile), false);
        }
        Outcome::Recovered(loss)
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

fn recalled(
    cx: &Context,
    latest: Option<&LatestMembers>,
) -> impl Iterator<Item = (NodeId, Profile)> {
    let is_of_this_cluster =
        |it: &&LatestMembers| cx.table().is_some_and(|own| own.view.cluster == it.cluster);
    latest.filter(is_of_this_cluster).into_iter().flat_map(|it| it.members.clone())
}

fn unfinished(cause: Refusal) -> Refusal {
    Refusal::Unfinished(Box::new(cause))
}
