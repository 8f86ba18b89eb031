//! What a team and all its plans share on one rank: who the ranks are, and whether the team has ended.
//!
//! Invariant: a rank that will say no more tells those who might wait for it. One that fails tells all, and so does
//! each that this makes fail, since the first may die meanwhile. They still finish the calls that it had finished.

use std::{
    hash::BuildHasher,
    mem,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    time::Duration,
};

use moorings_types::WorkerId;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::calls::Series;
use crate::{
    Error, ErrorKind, Result, Tag, Wait, Worker,
    error::refused,
    session::{Filter, Leaving, News},
    task,
};

/// So that news of an end always fits in one short message.
const MOST_CHARS_OF_A_CAUSE: usize = 1000;

/// Each list of workers has its own count of teams.
const BEGIN_AFRESH: &str = "connect new workers, or have every rank list the ids in a new order";

/// No bell rings for news.
const LOOK_AT_DOUBTS_EVERY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub(super) enum Kind {
    /// `plan` or `put_global`, which needs every rank.
    Team,
    /// It needs only the neighbours.
    Run,
}

pub(super) struct Ranks {
    pub worker: Worker,
    pub ids: Vec<WorkerId>,
    pub rank: usize,
    /// Among the teams of these workers.
    pub count: u64,
    /// The hash of `ids`.
    workers: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    is_used: bool,
    /// How many calls of each kind are over.
    finished: [u64; 2],
    /// Those who expect messages of this rank.
    partners: FxHashSet<WorkerId>,
    series: Vec<Weak<Series>>,
    /// What every call raises from now on.
    end: Option<Error>,
}

/// Why a team ends, and the counts of all that end for that reason.
pub(super) type End = (Error, Range<u64>);

/// What the other ranks raise for this one's error.
pub(super) fn reported(rank: usize, error: &Error) -> Error {
    let cause = String::from_iter(error.message.chars().take(MOST_CHARS_OF_A_CAUSE));
    refused(format!("rank {rank} reports: {cause}"))
}

impl Ranks {
    pub fn new(worker: &Worker, ids: Vec<WorkerId>, rank: usize) -> Arc<Self> {
        let workers = FxBuildHasher.hash_one(&ids);
        let count = worker.session().inbox().teams.of(workers).make();
        let (worker, state) = (worker.clone(), Mutex::default());
        Arc::new(Self { worker, ids, rank, count, workers, state })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// That of the team's own calls, or of the plan that the call with this number made.
    pub fn tag(&self, plan: Option<u64>) -> Tag {
        Tag::Team(FxBuildHasher.hash_one((self.workers, self.count, plan)).max(1))
    }

    pub fn add(&self, series: &Arc<Series>) {
        let all = &mut self.state().series;
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(series));
    }

    pub fn add_partners(&self, partners: impl Iterator<Item = usize>) {
        self.state().partners.extend(partners.map(|rank| self.ids[rank]));
    }

    /// The first call of a team compares its count with the other ranks'.
    pub fn note_entered(&self) {
        if mem::replace(&mut self.state().is_used, true) {
            return;
        }
        self.add_partners(0..if self.rank == 0 { self.ids.len() } else { 1 });
        let session = self.worker.session();
        // Under the lock, so that two threads' news leaves in the order in which it was made.
        let mut inbox = session.inbox();
        if let Some(news) = inbox.teams.of(self.workers).begin_to_use(self.count) {
            session.send_news(self.ids.iter().copied(), self.workers, &news);
        }
    }

    /// Rank 0 answers only once it has heard every rank.
    pub fn note_answered(&self) {
        self.worker.session().inbox().teams.of(self.workers).note_met(self.count);
    }

    pub fn note_finished(&self, kind: Kind) {
        self.state().finished[kind as usize] += 1;
    }

    /// Waits while an earlier team is in doubt, since this one's number may mean another step on another rank.
    pub fn await_earlier_teams(&self, wait: Wait) -> Result<()> {
        let (session, mut timer) = (self.worker.session(), wait.start());
        let find_doubted = || session.inbox().teams.of(self.workers).find_doubted(self.count);
        while let Some(other) = find_doubted().and_then(|id| self.rank_of(id)) {
            task::sleep(timer.next_sleep(&self.doubt_of(other))?.min(LOOK_AT_DOUBTS_EVERY))?;
            self.worker.check()?;
            session.sort_mail(&mut session.inbox(), u64::MAX);
            if find_doubted().is_some() && !wait.has_run_out() {
                self.worker.keep_track_of(self.ids[other], wait)?;
            }
        }
        Ok(())
    }

    fn doubt_of(&self, other: usize) -> String {
        format!(
            "rank {other}, which had made more teams of these workers than rank {}, \
             to use an earlier one (if that is a spare, {BEGIN_AFRESH})",
            self.rank
        )
    }

    fn rank_of(&self, worker: WorkerId) -> Option<usize> {
        self.ids.iter().position(|id| *id == worker)
    }

    /// Why a call of this kind can't go on, if it has yet to hear from the `awaited` ranks under this tag.
    pub fn find_end(&self, kind: Kind, tag: &Tag, awaited: &[usize]) -> Option<End> {
        let finished = match &*self.state() {
            State { end: Some(why), .. } => return Some(self.alone(why.clone())),
            state => state.finished[kind as usize],
        };
        let session = self.worker.session();
        let inbox = &mut *session.inbox();
        session.sort_mail(inbox, u64::MAX);
        let has_spoken = |rank: &usize| {
            let filter = Filter { sender: Some(self.ids[*rank]), tag: Some(tag.clone()) };
            inbox.aside.oldest(&filter).is_some()
        };
        let mut silent = Vec::from_iter(awaited.iter().copied().filter(|rank| !has_spoken(rank)));
        let teams = inbox.teams.of(self.workers);
        teams.note_doubts(self.count);
        let spare = teams.find_spare(self.count).and_then(|(ahead, counts)| {
            let (other, own) = (self.rank_of(ahead)?, self.rank);
            let why = format!("rank {other} has made more teams of these workers than rank {own}");
            let why = format!("{why}, or left one unused, so later ones may be refused too");
            Some((refused(format!("{why}; {BEGIN_AFRESH}")), counts))
        });
        let stopping = teams.leavers(self.count).filter(|(id, it)| {
            finished >= it.allowed[kind as usize] || silent.iter().any(|&n| self.ids[n] == *id)
        });
        let ends =
            spare.into_iter().chain(stopping.map(|(_, it)| (it.why.clone(), it.counts.clone())));
        let doubted = teams.find_doubted(self.count).and_then(|id| self.rank_of(id));
        // One that ends later teams too comes first.
        if let Some((mut why, counts)) = ends.min_by_key(|(_, counts)| u64::MAX - counts.end) {
            if let Some(other) = doubted.filter(|_| why.kind == ErrorKind::PeerGone) {
                why.message =
                    format!("this team ended while it waited for {}", self.doubt_of(other));
            }
            return Some((why, counts));
        }
        silent.extend(doubted);
        let gone = silent.into_iter().find(|&rank| inbox.await_sender(self.ids[rank], session))?;
        Some(self.alone(has_gone(gone)))
    }

    pub fn has_ended(&self) -> bool {
        self.state().end.is_some()
    }

    fn alone(&self, why: Error) -> End {
        (why, self.count..self.count + 1)
    }

    /// Ends the team for an error that the other ranks may not have had.
    pub fn fail(&self, error: &Error) {
        self.end(self.alone(match error.kind {
            ErrorKind::PeerGone => error.clone(),
            _ => refused(format!(
                "this team has ended, so make a new one on every rank; {}",
                reported(self.rank, error)
            )),
        }));
    }

    /// A team of one never ends, since it has nobody to disagree with.
    pub fn end(&self, (why, counts): End) {
        let (allowed, series) = {
            let mut state = self.state();
            if state.end.is_some() || self.ids.len() == 1 {
                return;
            }
            state.end = Some(why.clone());
            (state.finished, mem::take(&mut state.series))
        };
        self.leave(self.ids.iter().copied(), Leaving { counts, allowed, why });
        series.iter().filter_map(Weak::upgrade).for_each(|series| series.discard());
    }

    fn leave(&self, told: impl Iterator<Item = WorkerId>, leaving: Leaving) {
        let session = self.worker.session();
        let mut partners = mem::take(&mut self.state().partners);
        partners.remove(&self.ids[self.rank]);
        session.inbox().teams.end((self.workers, self.count), leaving.counts.end, partners);
        session.send_news(told, self.workers, &News::Left(leaving));
    }
}

pub(super) fn has_gone(rank: usize) -> Error {
    let why = format!("the worker of rank {rank} has left or was expelled; connect a new team");
    Error::new(ErrorKind::PeerGone, why)
}

/// Letting go of a team and all its plans is like going: it fails only the calls that need this rank.
impl Drop for Ranks {
    fn drop(&mut self) {
        let state = self.state.get_mut().unwrap_or_else(PoisonError::into_inner);
        // A forked child must not touch the inbox, which another thread may have had locked.
        if state.end.is_some() || self.worker.check().is_err() {
            return;
        }
        let allowed = [state.finished[Kind::Team as usize], u64::MAX];
        let partners = state.partners.clone();
        if !state.is_used {
            let session = self.worker.session();
            let news = session.inbox().teams.of(self.workers).news_of_spare(self.count);
            news.inspect(|news| session.send_news(self.ids.iter().copied(), self.workers, news));
        }
        let why = format!("rank {} has let go of this team; make a new one", self.rank);
        let (why, counts) = self.alone(Error::new(ErrorKind::PeerGone, why));
        self.leave(partners.into_iter(), Leaving { counts, allowed, why });
    }
}
