//! The leader's care of the roster: it hears who is there, and changes one voter at a time.
//!
//! Invariants:
//!
//! - A learner votes only once it has caught up and dialled the leader, and every voter that
//!   answers has dialled it.
//! - A learner that fails gives way to any other change. Until there is one it stays, and may yet pass.
//! - No voter is dropped unless most of the rest have just been heard, and have answered since that became due.
//! - A draining member keeps or takes a vote while nobody who stays can, since it may have the last copies.
//! - A leader that is on its way out hands over first, so the log is not left without one.
//! - Time is counted in the voter's ticks, so a leader that was paused calls nobody silent.

use std::collections::BTreeMap;

use moorings_protocol::{
    Profile, Time,
    table::{
        Table,
        roster::{Change, Role},
    },
};

use crate::{
    choice::{Candidate, Incumbent, Kind, State, choose},
    context::Context,
    voter::{ELECTION_TICKS, TICK, Voter},
};

const SILENT_TICKS: u64 = 15;
/// How long a learner has to prove itself, and for how long one that fails is the last resort.
const TRIAL_TICKS: u64 = 20;
const SHUNNED_TICKS: u64 = 300;

pub struct Staffing {
    began: u64,
    /// A voter's silence counts from then. One that is not heard after a leader has fallen silent probably fell with it.
    listened_since: u64,
    /// The tick of the last review, unless there has been news since.
    reviewed: Option<u64>,
    is_settled: bool,
    /// By the last review, each node that might take a vote had been heard, or had had time to be.
    knew_all_spares: bool,
    /// The voters that the last review took to be there.
    counted_on: Vec<u64>,
    heard: BTreeMap<u64, Heard>,
    enlisting: BTreeMap<u64, Profile>,
    trial: Option<Trial>,
    /// Since when the next change has been to drop a voter.
    shrinks_since: Option<Time>,
    shunned_until: BTreeMap<u64, u64>,
}

struct Heard {
    tick: u64,
    is_leaving: bool,
}

struct Trial {
    learner: u64,
    began: u64,
    /// It has caught up once it has this entry.
    index: u64,
    dialled_by: Vec<u64>,
}

impl Staffing {
    pub fn new(voter: &Voter) -> Self {
        let leaderless = voter.silent_predecessor().map_or(0, |_| ELECTION_TICKS as u64);
        Self {
            began: voter.ticks,
            listened_since: voter.ticks.saturating_sub(leaderless),
            reviewed: None,
            is_settled: false,
            knew_all_spares: false,
            counted_on: Vec::new(),
            heard: BTreeMap::new(),
            enlisting: BTreeMap::new(),
            trial: None,
            shrinks_since: None,
            shunned_until: BTreeMap::new(),
        }
    }

    pub fn on_heard(&mut self, voter: &Voter, store: u64, is_leaving: bool) {
        let before = self.heard.insert(store, Heard { tick: voter.ticks, is_leaving });
        if is_leaving && before.is_none_or(|before| !before.is_leaving) {
            self.review_soon();
        }
    }

    pub fn on_knocked(&mut self, learner: u64, by: Vec<u64>) {
        if let Some(trial) = self.trial.as_mut().filter(|trial| trial.learner == learner) {
            trial.dialled_by = by;
            self.review_soon();
        }
    }

    pub fn enlist(&mut self, arbiter: Profile) {
        self.enlisting.insert(arbiter.store, arbiter);
        self.review_soon();
    }

    pub fn review_soon(&mut self) {
        (self.reviewed, self.is_settled) = (None, false);
    }

    /// Whether the last review found nothing to do, and not only because this leader is new.
    pub fn has_no_choice(&self) -> bool {
        self.is_settled && self.knew_all_spares
    }

    /// Whether it found nothing to do, and each voter that it counted on has been heard since then. One
    /// that has only just died still looks fit, and a joiner is often its successor.
    pub fn is_settled_since(&self, time: Time, voter: &Voter) -> bool {
        self.is_settled && self.counted_on.iter().all(|id| voter.has_heard_since(*id, time))
    }

    /// Ask only while the voter may append, and append what it gives.
    pub fn next_change(
        &mut self,
        cx: &Context,
        table: &Table,
        voter: &mut Voter,
    ) -> Option<Change> {
        if self.reviewed.replace(voter.ticks) == Some(voter.ticks) {
            return None;
        }
        let roster = &table.roster;
        let gone_ticks = cx.config.settings.expel_after.div_duration_f64(TICK) as u64;
        let gone_ticks = gone_ticks.max(SILENT_TICKS);
        self.heard.retain(|_, heard| voter.ticks - heard.tick <= gone_ticks);
        self.shunned_until.retain(|_, until| voter.ticks < *until);
        self.enlisting.retain(|store, _| roster.arbiter_id(*store).is_none());
        self.is_settled = !roster.is_swapping() && roster.with_role(Role::Learner).next().is_none();
        let change = if roster.is_swapping() {
            end_swap(table, voter, self.began)
        } else if let Some((_, arbiter)) = self.enlisting.pop_first() {
            Some(Change::Enlist(arbiter))
        } else {
            let change = self.change_voters(cx.now, table, voter, gone_ticks);
            change.or_else(|| self.dismissal(table, voter, gone_ticks))
        };
        let members = table.view.members.values().map(|member| &member.profile);
        let mut listed = members.chain(roster.arbiters.values());
        self.knew_all_spares = voter.ticks - self.began >= SILENT_TICKS
            || listed.all(|it| it.store == cx.me() || self.heard.contains_key(&it.store));
        let voting = roster.voting().map(|(id, _)| id);
        self.counted_on =
            voting.filter(|id| voter.silence(*id, self.listened_since) < SILENT_TICKS).collect();
        change.inspect(|_| self.review_soon())
    }

    fn change_voters(
        &mut self,
        now: Time,
        table: &Table,
        voter: &mut Voter,
        gone_ticks: u64,
    ) -> Option<Change> {
        let (roster, due) = (&table.roster, self.shrinks_since.take());
        let arbiters = roster.arbiters.values().map(|profile| (profile, Kind::Arbiter));
        let members = (table.view.members.values())
            .map(|it| (&it.profile, if it.draining { Kind::Draining } else { Kind::Member }));
        let listed = arbiters.chain(members);
        let is_shunned = |store: u64| self.shunned_until.contains_key(&store);
        let may_serve = |store: u64| {
            let heard = self.heard.get(&store).map_or(self.began, |heard| heard.tick);
            voter.ticks - heard < SILENT_TICKS && !self.is_leaving(store)
        };
        let has_heir = listed.clone().any(|(it, kind)| {
            kind < Kind::Draining && may_serve(it.store) && !is_shunned(it.store)
        });
        let is_relieved = |kind| kind == Kind::Draining && has_heir;
        let incumbent = |(id, profile): (u64, _)| {
            let profile: &Profile = profile;
            let listing = listed.clone().find(|(other, _)| other.store == profile.store);
            let kind = listing.map_or(Kind::Outsider, |(_, kind)| kind);
            let state = match voter.silence(id, self.listened_since) {
                0..SILENT_TICKS if self.is_leaving(profile.store) => State::Leaving,
                0..SILENT_TICKS if is_relieved(kind) => State::Draining,
                0..SILENT_TICKS => State::Fit,
                ticks if ticks >= gone_ticks || kind == Kind::Outsider => State::Gone,
                _ if self.is_leaving(profile.store) => State::Gone,
                _ => State::Silent,
            };
            Incumbent { id, candidate: Candidate { profile, kind }, state }
        };
        let mut voters: Vec<Incumbent> = roster.voting().map(incumbent).collect();
        voters.sort_by_key(|incumbent| incumbent.id == voter.id);
        let willing = listed.filter(|(profile, kind)| {
            let store = profile.store;
            !is_relieved(*kind)
                && self.heard.contains_key(&store)
                && may_serve(store)
                && voters.iter().all(|incumbent| incumbent.candidate.profile.store != store)
        });
        let mut spares = Vec::from_iter(willing.map(|(profile, kind)| Candidate { profile, kind }));
        let untried =
            Vec::from_iter(spares.iter().copied().filter(|it| !is_shunned(it.profile.store)));
        let best = choose(roster.wanted, &voters, &untried);
        let Some(learner) = roster.with_role(Role::Learner).next() else {
            let swap = best.or_else(|| choose(roster.wanted, &voters, &spares))?;
            return Some(match swap.incoming {
                Some(it) => Change::AddLearner { id: roster.next_voter_id(), profile: it.clone() },
                None if due.is_none_or(|due| {
                    !would_have_quorum(due, now, table, voter, swap.outgoing)
                }) =>
                {
                    if due.is_none() {
                        voter.ping();
                    }
                    self.shrinks_since = due.or(Some(now));
                    self.review_soon();
                    return None;
                }
                None => Change::BeginSwap { learner: None, outgoing: swap.outgoing },
            });
        };
        self.trial.take_if(|trial| trial.learner != learner);
        let (began, index) = (voter.ticks, table.index);
        let trial =
            self.trial.get_or_insert(Trial { learner, began, index, dialled_by: Vec::new() });
        let store = roster.voters[&learner].profile.store;
        spares.retain(|spare| spare.profile.store == store);
        let swap = choose(roster.wanted, &voters, &spares).filter(|swap| swap.incoming.is_some());
        let mut answering = voters.iter().filter(|incumbent| incumbent.state > State::Silent);
        let has_passed = voter.matched(learner) >= trial.index
            && answering.all(|incumbent| trial.dialled_by.contains(&incumbent.id));
        match swap {
            Some(swap) if has_passed => {
                Some(Change::BeginSwap { learner: Some(learner), outgoing: swap.outgoing })
            }
            Some(_) if !is_shunned(store) => {
                if voter.ticks - trial.began >= TRIAL_TICKS {
                    self.shunned_until.insert(store, voter.ticks + SHUNNED_TICKS);
                }
                None
            }
            Some(_) if best.is_none() => {
                self.is_settled = true;
                None
            }
            _ => Some(Change::DropLearner(learner)),
        }
    }

    /// An arbiter with no vote goes once it is stopping, long silent, or silent with a successor.
    fn dismissal(&self, table: &Table, voter: &Voter, gone_ticks: u64) -> Option<Change> {
        let arbiters = &table.roster.arbiters;
        let silence = |profile: &Profile| {
            voter.ticks - self.heard.get(&profile.store).map_or(self.began, |heard| heard.tick)
        };
        let is_gone = |profile: &Profile| {
            let mut namesakes = arbiters.values().filter(|other| other.address == profile.address);
            let is_replaced = silence(profile) >= SILENT_TICKS
                && namesakes.any(|other| silence(other) < SILENT_TICKS);
            self.is_leaving(profile.store) || silence(profile) >= gone_ticks || is_replaced
        };
        let mut idle = arbiters.iter().filter(|(_, it)| table.roster.voter_id(it.store).is_none());
        idle.find(|(_, profile)| is_gone(profile)).map(|(id, _)| Change::Dismiss(*id))
    }

    pub fn is_leaving(&self, store: u64) -> bool {
        self.heard.get(&store).is_some_and(|heard| heard.is_leaving)
    }
}

/// Whether most of the other voters have answered since then, and have just been heard. One that has only
/// just died still looks fit.
fn would_have_quorum(
    since: Time,
    now: Time,
    table: &Table,
    voter: &Voter,
    without: Option<u64>,
) -> bool {
    let rest = table.roster.voting().map(|(id, _)| id).filter(|id| Some(*id) != without);
    let lately = since.max(now.saturating_sub(TICK * 3));
    let is_there = |id| voter.has_answered_since(id, since) && voter.has_heard_since(id, lately);
    let heard = Vec::from_iter(rest.map(is_there));
    heard.iter().filter(|is_heard| **is_heard).count() * 2 > heard.len()
}

fn end_swap(table: &Table, voter: &mut Voter, since: u64) -> Option<Change> {
    let [_, after] = table.roster.sets();
    if after.contains(&voter.id) {
        return Some(Change::EndSwap);
    }
    let fitness = |id: &u64| (voter.silence(*id, since) < 3, voter.matched(*id));
    voter.hand_over(after.into_iter().max_by_key(fitness)?);
    None
}
