//! One worker, with one writer or reader and one call at a time.

use std::time::Duration;

use moorings_protocol::{
    CallId, Handle, Node, Outcome, Reason, Ticket, TicketKind, Time, WorkerId,
    published::Failure,
    streams::{Answer, Call, Loan, Object, Refusal, Reply, Request},
};

use super::Judge;
use crate::{
    Violation,
    cluster::{Cluster, Tag},
    oracle::{Promise, ensure},
};

const VALUE_BYTES: u64 = 1 << 10;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(200);
const PROPER: &str = "a worker uses only what it holds";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Writer,
    /// Of the stream's cursor at this place. It may store, with each item, how many its cursor has done.
    Reader {
        cursor: usize,
        counts: bool,
    },
}

#[derive(Debug)]
pub(super) enum News {
    Reply(Result<Reply, Failure>),
    Done(Result<Outcome, Reason>, Option<Tag>),
}

pub(super) enum Next {
    Await,
    Rest(Duration),
    Exit,
}

pub(super) struct Actor {
    pub machine: usize,
    pub stream: usize,
    pub role: Role,
    pub news: Option<News>,
    pub is_dismissed: bool,
    worker: WorkerId,
    rest: Duration,
    stage: Stage,
    calls: u64,
    /// When it began its present item.
    began: Time,
    count: u64,
}

#[derive(Clone, Debug)]
enum Stage {
    Opening,
    Putting(Tag),
    Appending(Tag, Handle),
    /// For room, if it has a value.
    Waiting(Option<(Tag, Handle)>),
    Confirming(Tag, Handle, u64),
    Closing,
    Reading,
    Loading(Loan, Ticket),
    Fetching(Loan, Handle),
    Doing(Loan, Handle),
}

impl Actor {
    pub fn new(
        (machine, worker): (usize, WorkerId),
        stream: usize,
        role: Role,
        rest: Duration,
    ) -> Self {
        let (news, is_dismissed, calls, began, count) = Default::default();
        let stage = Stage::Opening;
        Self { machine, stream, role, news, is_dismissed, worker, rest, stage, calls, began, count }
    }

    /// With no news, it makes its stage's call.
    pub fn act(
        &mut self,
        cluster: &mut Cluster,
        judge: &mut Judge,
        tags: &mut u64,
    ) -> Result<Next, Violation> {
        let (worker, now) = (self.worker, cluster.now);
        let Some(news) = self.news.take() else {
            self.call(cluster, judge);
            return Ok(Next::Await);
        };
        let (answer, object) = match news {
            News::Reply(Ok(Reply { answer, object, .. })) => (answer, object),
            News::Done(Ok(outcome), bytes) => return self.on_done(outcome, bytes, judge),
            // With one crash at most, nothing that is held is ever lost.
            News::Done(Err(why), _) | News::Reply(Err(Failure::NotSaved(why))) => {
                let is_gone = matches!(why, Reason::Expired | Reason::ValueLost);
                ensure!(!is_gone, NotFreedEarly, "{worker} got {why:?} while {:?}", self.stage);
                return Ok(Next::Rest(TRY_AGAIN_AFTER));
            }
            News::Reply(Err(why)) => return Err(self.surprise(why)),
        };
        self.stage = match (self.stage.clone(), answer, object) {
            (Stage::Opening, Answer::Opened { .. }, state) => {
                if let Some((Object::Inline(bytes), _)) = state {
                    self.count = bytes.first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
                }
                judge.on_opened(worker, self.role, self.count);
                return Ok(self.go_on(now, tags));
            }
            (Stage::Appending(tag, handle), Answer::Waiting, _) => {
                judge.tally.waits_for_room += 1;
                Stage::Waiting(Some((tag, handle)))
            }
            (Stage::Waiting(Some((tag, handle))), Answer::Appended(number), _) => {
                Stage::Confirming(tag, handle, number)
            }
            (Stage::Appending(tag, handle), Answer::Appended(number), _)
            | (Stage::Confirming(tag, handle, number), Answer::Done, _) => {
                judge.on_confirmed(number, tag, now - self.began)?;
                cluster.call(self.machine, |node| node.drop_handle(worker, handle)).expect(PROPER);
                return Ok(self.go_on(now, tags));
            }
            (Stage::Reading, Answer::Waiting, _) => Stage::Waiting(None),
            (
                Stage::Reading | Stage::Waiting(None),
                Answer::Lent(loan),
                Some((Object::Value(value), Some(id))),
            ) => {
                judge.on_lent(self.role, loan)?;
                Stage::Loading(
                    loan,
                    Ticket { id, kind: TicketKind::Reusable, handles: vec![value] },
                )
            }
            (Stage::Reading | Stage::Waiting(None), Answer::End | Answer::WriterDied(_), _) => {
                judge.on_last_word(worker, self.role, answer == Answer::End)?;
                return Ok(Next::Exit);
            }
            (Stage::Doing(loan, handle), Answer::Done, _) => {
                judge.on_done(worker, self.role, loan.number)?;
                self.count += 1;
                cluster.call(self.machine, |node| node.drop_handle(worker, handle)).expect(PROPER);
                return Ok(self.go_on(now, tags));
            }
            (Stage::Doing(..), Answer::Refused(Refusal::StateChanged), _) => {
                judge.on_outdone(worker);
                return Ok(Next::Exit);
            }
            (Stage::Closing, Answer::Done, _) => return Ok(Next::Exit),
            (_, answer, _) => return Err(self.surprise(answer)),
        };
        Ok(Next::Rest(Duration::ZERO))
    }

    fn on_done(
        &mut self,
        outcome: Outcome,
        bytes: Option<Tag>,
        judge: &mut Judge,
    ) -> Result<Next, Violation> {
        self.stage = match (&self.stage, outcome) {
            (Stage::Putting(tag), Outcome::Handle(handle)) => Stage::Appending(*tag, handle),
            (Stage::Loading(loan, ticket), _) => Stage::Fetching(*loan, ticket.handles[0]),
            (Stage::Fetching(loan, handle), Outcome::Fetched(_)) => {
                judge.on_fetched(loan.number, bytes)?;
                Stage::Doing(*loan, *handle)
            }
            (_, outcome) => return Err(self.surprise(outcome)),
        };
        Ok(Next::Rest(Duration::ZERO))
    }

    fn go_on(&mut self, now: Time, tags: &mut u64) -> Next {
        *tags += 1;
        self.began = now + self.rest;
        self.stage = match self.role {
            Role::Writer if self.is_dismissed => Stage::Closing,
            Role::Writer => Stage::Putting(Tag(*tags)),
            Role::Reader { .. } => Stage::Reading,
        };
        Next::Rest(self.rest)
    }

    fn call(&mut self, cluster: &mut Cluster, judge: &mut Judge) {
        self.calls += 1;
        let (machine, worker, id) = (self.machine, self.worker, CallId(self.calls));
        let ask = |request, handles| Call::Ask { party: 1, request, handles };
        let mut of_node =
            |call: &dyn Fn(&mut Node) -> Result<(), _>| cluster.call(machine, call).expect(PROPER);
        let call = match self.stage.clone() {
            Stage::Opening => ask(self.opening(judge), Vec::new()),
            Stage::Putting(tag) => {
                cluster.write_draft(machine, worker, id, tag);
                return cluster
                    .call(machine, |node| node.put(worker, id, VALUE_BYTES))
                    .expect(PROPER);
            }
            Stage::Appending(_, value) => {
                ask(Request::Append { object: Object::Value(value), step: None }, vec![value])
            }
            Stage::Waiting(_) => Call::Await { party: 1 },
            Stage::Confirming(_, value, _) => Call::Confirm(value),
            Stage::Closing => {
                judge.on_closing(worker);
                ask(Request::Close, Vec::new())
            }
            Stage::Reading => {
                judge.on_reading(worker);
                ask(Request::Read { read: self.calls, told: 0 }, Vec::new())
            }
            Stage::Loading(_, ticket) => {
                return of_node(&|node| node.load(worker, id, ticket.clone(), 0));
            }
            Stage::Fetching(_, value) => return of_node(&|node| node.fetch(worker, id, value)),
            Stage::Doing(loan, _) => {
                judge.on_doing(worker, self.role, loan.number);
                let counts = matches!(self.role, Role::Reader { counts: true, .. });
                let state =
                    counts.then(|| Object::Inline((self.count + 1).to_le_bytes().to_vec().into()));
                ask(Request::Done { loan: loan.read, state }, Vec::new())
            }
        };
        cluster.call_stream(machine, (worker, id), call);
    }

    fn opening(&self, judge: &Judge) -> Request {
        let (name, terms, is_named) = (self.stream.to_string(), judge.terms.clone(), false);
        match self.role {
            Role::Writer => Request::OpenWriter { name, terms, is_named },
            Role::Reader { cursor, .. } => Request::OpenReader {
                name,
                cursor: Some(terms.cursors[cursor].clone()),
                hold: 1,
                is_named,
            },
        }
    }

    fn surprise(&self, news: impl std::fmt::Debug) -> Violation {
        let detail = format!("{} got {news:?} while {:?}", self.worker, self.stage);
        Violation { promise: Promise::Cause, detail }
    }
}
