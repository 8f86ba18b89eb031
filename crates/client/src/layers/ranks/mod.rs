//! A team on one rank: who the ranks are, how far this one has come, and whether the team has ended.
//!
//! Invariant: a rank that will say no more tells those who might wait for it. One that fails tells all, and so does
//! each that this makes fail, since the first may die meanwhile. They still finish the calls that it had finished.
//! In a team that is led, as a writer's is, rank 0 alone tells all.

mod kin;

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use moorings_shm::awake_time;
use moorings_types::WorkerId;
use rustc_hash::FxHashSet;

use self::kin::Kin;
use super::Heading;
use crate::{
    Error, ErrorKind, Result, Tag, Wait, Worker,
    error::refused,
    session::{Ending, Filter, Leaving, TeamId},
    task,
};

/// So that news of an end always fits in one short message.
const MOST_CHARS_OF_A_CAUSE: usize = 1000;

/// How long a team's first call waits for other threads to enter the earlier teams, over all its tries.
const MOST_WAIT_FOR_EARLIER_TEAMS: Duration = Duration::from_secs(5);
const LOOK_AT_EARLIER_TEAMS_EVERY: Duration = Duration::from_millis(5);

pub struct Ranks {
    pub worker: Worker,
    pub ids: Vec<WorkerId>,
    pub rank: usize,
    pub tag: Tag,
    /// What errors call it.
    kind: &'static str,
    /// Rank 0 always listens, and the others hear only from it. So they need tell nobody else of a failure.
    is_led: bool,
    /// The name under which its ranks joined, if they did.
    joined_as: Option<String>,
    team: TeamId,
    kin: Arc<Kin>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    first_entered_at: Option<Duration>,
    /// How many calls are over, and how many of those were the team's own.
    finished: u64,
    own_calls: u64,
    /// Those who expect messages of this rank.
    partners: FxHashSet<WorkerId>,
    /// The rank whose worker a call has just found to be gone.
    found_gone: Option<usize>,
    /// What every call raises from now on.
    end: Option<Ending>,
}

/// What the other ranks raise for this one's error.
pub fn reported(rank: usize, error: &Error) -> Error {
    let cause = String::from_iter(error.message.chars().take(MOST_CHARS_OF_A_CAUSE));
    refused(format!("rank {rank} reports: {cause}"))
}

pub fn out_of_step(rank: usize) -> Error {
    refused(format!(
        "rank {rank} is in another call; all ranks must make the same calls in turn, \
         even the runs of a plan in which they have no part"
    ))
}

fn gone(rank: usize, worker: WorkerId) -> Ending {
    let why = format!("the worker of rank {rank} has left or was expelled; connect a new team");
    Ending { gone: Some(worker), ..alone(Error::new(ErrorKind::PeerGone, why)) }
}

/// An end of one team, which leaves the rest of its family be.
fn alone(why: Error) -> Ending {
    Ending { why, unused: None, gone: None }
}

impl Ranks {
    pub fn new(worker: &Worker, ids: Vec<WorkerId>, rank: usize, name: &str) -> Arc<Self> {
        Self::make(worker, (ids, rank), name, |_| {})
    }

    /// A join gives each team a name of its own, so none need be matched by its order, or can be left unused.
    pub fn joined(
        worker: &Worker,
        ids: Vec<WorkerId>,
        rank: usize,
        name: &str,
        id: u64,
    ) -> Arc<Self> {
        let own_name = format!("{name} {id:016x}");
        let ranks =
            Self::make(worker, (ids, rank), &own_name, |it| it.joined_as = Some(name.into()));
        ranks.enter(None, None);
        ranks
    }

    /// One of the teams of the writer that this team opens in this call.
    pub fn for_writer(&self, purpose: &str, call: u64) -> Arc<Self> {
        let name = format!("{purpose} of call {call} of {:?}", self.tag);
        let ranks = Self::make(&self.worker, (self.ids.clone(), self.rank), &name, |it| {
            (it.kind, it.is_led, it.kin) = ("writer", true, self.kin.clone());
            it.joined_as.clone_from(&self.joined_as);
        });
        ranks.enter(None, None);
        ranks
    }

    fn make(
        worker: &Worker,
        (ids, rank): (Vec<WorkerId>, usize),
        name: &str,
        adjust: impl FnOnce(&mut Self),
    ) -> Arc<Self> {
        Arc::new_cyclic(|own| {
            let team = worker.session().inbox().teams.make(&ids, name, own.clone());
            let (worker, tag, kind) = (worker.clone(), team.tag(), "team");
            let (is_led, joined_as, kin, state) = Default::default();
            let mut ranks =
                Self { worker, ids, rank, tag, kind, is_led, joined_as, team, kin, state };
            ranks.add_partners(0..if rank == 0 { ranks.ids.len() } else { 1 });
            adjust(&mut ranks);
            ranks
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Such a team has nobody to disagree with, so it never ends and waits for no earlier one. A writer has its readers.
    pub fn is_of_one(&self) -> bool {
        self.ids.len() == 1 && !self.is_led
    }

    pub fn add_partners(&self, partners: impl Iterator<Item = usize>) {
        self.state().partners.extend(partners.map(|rank| self.ids[rank]));
    }

    /// Gives the next call's heading. The team counts as used from here, whatever becomes of that call.
    pub fn enter(&self, plan: Option<u64>, step: Option<i64>) -> Heading {
        if !self.is_led && !self.has_ended() {
            self.kin.writers().lost = None;
        }
        let mut state = self.state();
        let heading = Heading { number: state.finished, own_calls: state.own_calls, plan, step };
        if state.first_entered_at.is_none() {
            state.first_entered_at = Some(awake_time());
            drop(state);
            self.worker.session().inbox().teams.note_entered(self.team);
        }
        heading
    }

    pub fn note_finished(&self, call: &Heading) {
        let mut state = self.state();
        state.finished += 1;
        state.own_calls += u64::from(call.plan.is_none());
    }

    /// Sends a few bytes to every other rank. It never waits, and never fails.
    pub fn tell_all_at_once(&self, body: &[u8]) {
        let others = self.ids.iter().copied().filter(|id| *id != self.ids[self.rank]);
        self.worker.session().send_at_once(others, &self.tag, body);
    }

    /// The same for one rank's worker, which may be this one.
    pub fn tell_at_once(&self, to: WorkerId, body: &[u8]) {
        self.worker.session().send_at_once([to].into_iter(), &self.tag, body);
    }

    /// Lets go of the parts that have come for this plan, and of any that come later.
    pub fn drop_plan(&self, plan: u64) {
        let session = self.worker.session();
        let mut inbox = session.inbox();
        inbox.teams.drop_plan(self.team, plan);
        inbox.sort_again(&self.tag, session);
        session.sort_mail(&mut inbox, u64::MAX);
    }

    /// Waits while this worker has an earlier team that it has not used. If that stays so, gives this team's end.
    ///
    /// No other end of this team cuts the wait short, since other ranks may be waiting in the earlier one.
    pub fn await_earlier_teams(&self, wait: Wait) -> Result<Option<Ending>> {
        if self.is_of_one() || self.has_ended() {
            return Ok(None);
        }
        let (session, mut timer) = (self.worker.session(), wait.start());
        let entered_at = self.state().first_entered_at.expect("a call has been entered");
        loop {
            let Some(unused) = session.inbox().teams.find_unused_before(self.team) else {
                return Ok(None);
            };
            if awake_time() >= entered_at + MOST_WAIT_FOR_EARLIER_TEAMS {
                return Ok(Some(self.left_unused(unused)));
            }
            let what = "a call in an earlier team of these workers and this name";
            task::sleep(timer.next_sleep(what)?.min(LOOK_AT_EARLIER_TEAMS_EVERY))?;
            self.worker.check()?;
        }
    }

    fn left_unused(&self, count: u64) -> Ending {
        let why = refused(format!(
            "rank {} has made more teams of these workers than it has used, so its later ones can't be \
             matched with the other ranks'; give each team a new name, the same on every rank",
            self.rank
        ));
        Ending { why, unused: Some(count), gone: None }
    }

    /// Why this call can't go on, if it has yet to hear from the `awaited` ranks.
    pub fn find_end(&self, call: &Heading, awaited: &[usize]) -> Option<Ending> {
        if let Some(end) = &self.state().end {
            return Some(end.clone());
        }
        let session = self.worker.session();
        let inbox = &mut *session.inbox();
        session.sort_mail(inbox, u64::MAX);
        if let Some(end) = inbox.teams.find_family_end(self.team) {
            return Some(end.clone());
        }
        let has_spoken = |rank: &usize| {
            let filter = Filter { sender: Some(self.ids[*rank]), tag: Some(self.tag.clone()) };
            inbox.aside.oldest(&filter).is_some()
        };
        let silent = Vec::from_iter(awaited.iter().copied().filter(|rank| !has_spoken(rank)));
        let stopping = inbox.teams.leavers(self.team).find(|(id, it)| {
            call.number >= it.finished && (it.has_failed || call.plan.is_none())
                || silent.iter().any(|&rank| self.ids[rank] == *id)
        });
        if let Some((_, leaving)) = stopping {
            return Some(leaving.end.clone());
        }
        let rank = silent.into_iter().find(|&rank| inbox.await_sender(self.ids[rank], session))?;
        Some(gone(rank, self.ids[rank]))
    }

    /// The team's end, if a message that has been set aside shows that its sender makes other calls.
    pub fn find_stray(&self, call: &Heading) -> Option<Ending> {
        let inbox = self.worker.session().inbox();
        let (_, stray) = inbox.aside.tagged(&self.tag).find(|(_, letter)| {
            letter.bytes().and_then(Heading::of).is_some_and(|unread| !call.allows(&unread))
        })?;
        let rank = self.ids.iter().position(|id| *id == stray.sender)?;
        Some(self.end_for(&out_of_step(rank)))
    }

    /// Shows each unread word with its sender, and takes none. A long one looks empty. Says whether rank 0 has gone.
    pub fn peek(&self, mut visit: impl FnMut(WorkerId, &[u8])) -> bool {
        let session = self.worker.session();
        let inbox = &mut *session.inbox();
        session.sort_mail(inbox, u64::MAX);
        for (_, letter) in inbox.aside.tagged(&self.tag) {
            visit(letter.sender, letter.bytes().unwrap_or_default());
        }
        self.rank != 0 && inbox.await_sender(self.ids[0], session)
    }

    pub fn has_ended(&self) -> bool {
        self.state().end.is_some()
    }

    pub fn end(&self) -> Option<Ending> {
        self.state().end.clone()
    }

    /// For an end that every rank hears of by itself.
    pub fn end_here(&self, end: Ending) {
        self.leave(end, false);
    }

    /// The error of a call that finds this rank's worker gone.
    pub fn has_gone(&self, rank: usize) -> Error {
        self.state().found_gone = Some(rank);
        gone(rank, self.ids[rank]).why
    }

    /// For an error that every rank is told as it is.
    pub fn end_with(&self, why: Error) -> Ending {
        let rank = self.state().found_gone.filter(|_| why.kind == ErrorKind::PeerGone);
        Ending { gone: rank.map(|rank| self.ids[rank]), ..alone(why) }
    }

    /// For an error that the other ranks may not have had.
    pub fn end_for(&self, error: &Error) -> Ending {
        self.end_with(match error.kind {
            ErrorKind::PeerGone => error.clone(),
            _ => refused(format!(
                "this {} has ended, so make a new one on every rank; {}",
                self.kind,
                reported(self.rank, error)
            )),
        })
    }

    pub fn fail(&self, end: Ending) {
        if !self.is_of_one() {
            self.leave(end, true);
        }
    }

    /// It is like going: it fails only the calls that need this rank.
    pub fn let_go(&self, what: &str) {
        let why = format!("rank {} has let go of {what}; make a new {}", self.rank, self.kind);
        let is_unused = self.state().first_entered_at.is_none() && !self.is_of_one();
        let end = match is_unused {
            true => self.left_unused(self.team.count),
            false => alone(Error::new(ErrorKind::PeerGone, why)),
        };
        self.leave(end, false);
    }

    fn leave(&self, end: Ending, has_failed: bool) {
        if self.leave_alone(end.clone(), has_failed) {
            self.end_kin(&end, has_failed);
        }
    }

    /// Says whether it had yet to end.
    fn leave_alone(&self, end: Ending, has_failed: bool) -> bool {
        let (finished, mut partners) = {
            let mut state = self.state();
            if state.end.is_some() {
                return false;
            }
            state.end = Some(end.clone());
            (state.finished, mem::take(&mut state.partners))
        };
        partners.remove(&self.ids[self.rank]);
        let tells_all = has_failed && !self.is_led;
        let told = if tells_all { self.ids.clone() } else { Vec::from_iter(partners.clone()) };
        let leaving = Leaving { team: self.team, finished, has_failed, end };
        let session = self.worker.session();
        let mut inbox = session.inbox();
        inbox.teams.leave(&leaving, partners);
        inbox.end_tag(&self.tag, session);
        session.sort_mail(&mut inbox, u64::MAX);
        drop(inbox);
        session.send_news(told.into_iter(), &leaving);
        true
    }
}

impl Drop for Ranks {
    fn drop(&mut self) {
        // A forked child must not touch the inbox, which another thread may have had locked.
        if self.worker.is_alive() {
            self.let_go("this team");
        }
    }
}
