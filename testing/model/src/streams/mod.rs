//! One stream in the real table, whose parties ask in every order, and die at any point.
//!
//! Each request is one entry. How a ticket gets to its keepers and is ended is the same as for a
//! [published name](crate::Published), so here it is only followed through the table.

mod judge;

use std::{
    collections::BTreeSet,
    hash::{Hash, Hasher},
    sync::Arc,
    time::Instant,
};

use moorings_protocol::{
    Change, ClusterId, Flaw, GroupId, Handle, NodeId, TicketId, ValueId, WorkerId,
    meaning::Meaning,
    streams::{Answer, Object, Refusal, Request, Terms, WhenFull},
    table::{
        self, Batch, Difference, Entry, Loss, Table, names,
        published::{Effect, Op, OpResult, PublishedTicket, Restored},
        streams::Party,
    },
};

use self::judge::Judge;
use crate::{Model, Report, Violation, profile, settings};

const NAME: &str = "ocean";

/// Every writer makes this one.
const CURSOR: &str = "x";

/// Each is a worker on a node of its own.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Role {
    Writer,
    /// It leaves the stream open.
    Pausing,
    /// It gives steps, and each team begins at the first.
    Team,
    Reader,
    /// It stores a state with each item.
    Counter,
    /// Of a second cursor, with two items at a time.
    Other,
    Plot,
}

/// How often each thing may happen.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct StreamBudget {
    pub keep: u32,
    pub drops: bool,
    pub appends: u8,
    pub deaths: u8,
    /// Giving an item back, and giving up a read or an append.
    pub regrets: u8,
    /// Removing a cursor or the stream, loading a save of it, and a recovery that leaves the table in doubt.
    pub upsets: u8,
}

#[derive(Clone)]
pub struct Streams {
    table: Table,
    judge: Judge,
    players: Vec<Player>,
    left: StreamBudget,
    /// How many tickets have been made.
    tickets: u64,
}

#[derive(Clone, Hash)]
struct Player {
    role: Role,
    has_opened: bool,
    has_finished: bool,
    /// Its appends or reads so far.
    count: u64,
    told: u64,
    is_waiting: bool,
    /// A team's writer may, once after each append.
    may_await_room: bool,
    /// The step and the ticket of its last append.
    offer: Option<(Option<i64>, TicketId)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StreamStep {
    Open(usize),
    Append(usize),
    AwaitRoom(usize),
    Withdraw(usize),
    Read(usize),
    Unread(usize),
    Done(usize, u64),
    GiveBack(usize, u64),
    Close(usize),
    Die(usize),
    Expel(usize),
    TakeName(usize),
    RemoveCursor,
    Unpublish,
    /// A save, and at once a load of that.
    Reload,
    Doubt,
    Accept,
}

impl Hash for Streams {
    /// Without the numbers of entries and batches, which change nothing here.
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self { table, judge, players, left, tickets } = self;
        (table.published.streams(), table.is_in_doubt, judge, players, left, tickets).hash(state);
    }
}

fn party(index: usize) -> Party {
    Party { worker: WorkerId { node: NodeId(index as u32 + 1), index: 1 }, number: 1 }
}

impl Streams {
    pub fn new(roles: &[Role], left: StreamBudget, flaw: Option<Flaw>) -> Self {
        let mut table = Table::new(ClusterId(1), &settings(flaw));
        table.view =
            Arc::new(table.view.after((0..=roles.len()).map(|n| Change::Join(profile(n)))));
        let player = |&role| {
            let (has_opened, has_finished, is_waiting, count, told, offer) = Default::default();
            Player {
                role,
                has_opened,
                has_finished,
                count,
                told,
                is_waiting,
                may_await_room: false,
                offer,
            }
        };
        let players = roles.iter().map(player).collect();
        let mut model = Self { table, judge: Judge::default(), players, left, tickets: 0 };
        (0..roles.len()).for_each(|index| _ = model.claim(party(index).worker, index));
        model
    }

    /// So many random walks, for bounds within which a search would never end.
    pub fn wander(&self, count: u64) -> Report {
        let (began, mut states) = (Instant::now(), 0);
        let mut walk = |seed| {
            let (mut model, mut rng) = (self.clone(), fastrand::Rng::with_seed(seed));
            let mut steps = Vec::new();
            // A party that closes ends its part, so that is drawn again as a rule.
            let is_last = |it: &StreamStep| {
                use StreamStep::*;
                matches!(
                    it,
                    Close(_) | Die(_) | Expel(_) | TakeName(_) | Unpublish | Reload | RemoveCursor
                )
            };
            while let all @ [_, ..] = &[model.owed_steps(), model.optional_steps()].concat()[..] {
                let draws = (0..4).map(|_| all[rng.usize(..all.len())]);
                let step = draws.min_by_key(is_last).expect("there are four");
                states += 1;
                steps.push(model.describe(&step));
                if let Err(violation) = model.take(&step).and_then(|()| model.check()) {
                    return Some((violation, steps));
                }
            }
            None
        };
        let counter_example = (0..count).find_map(&mut walk);
        Report { states, states_at_rest: count, took: began.elapsed(), counter_example }
    }

    /// A node that has no party, and is never expelled.
    fn bystander(&self) -> Party {
        party(self.players.len())
    }

    fn submit(&mut self, node: NodeId, op: table::Op) -> Vec<table::Effect> {
        let number = self.table.receipt(node).0 + 1;
        self.append(&Entry::Batches(vec![Batch { node, number, ops: vec![op] }]))
    }

    fn append(&mut self, entry: &Entry) -> Vec<table::Effect> {
        self.table.apply(self.table.index + 1, entry)
    }

    fn claim(&mut self, worker: WorkerId, name_of: usize) -> Vec<table::Effect> {
        let (name, from) = (name_of.to_string(), Some(party(name_of).worker));
        let claim = names::Op::Claim { name, worker: worker.index, from };
        self.submit(worker.node, table::Op::Name(claim))
    }

    fn intend(&mut self, node: NodeId) -> TicketId {
        self.tickets += 1;
        let id = TicketId { maker: WorkerId { node, index: 0 }, serial: self.tickets };
        let ticket = PublishedTicket { id, groups: BTreeSet::new() };
        self.submit(node, table::Op::Published(Op::Intend { name: NAME.into(), ticket }));
        id
    }

    fn reload(&mut self) -> Result<Vec<table::Effect>, Violation> {
        self.left.upsets -= 1;
        let Some((name, Meaning { stream: Some(image), objects })) =
            self.table.published.meanings("").pop()
        else {
            return Ok(Vec::new());
        };
        if !image.is_sound() || image.object_count() != objects.len() {
            return Err(format!("a load would refuse {image:?}"));
        }
        let (node, old) = (self.bystander().worker.node, objects.iter().filter_map(|it| it.1));
        let tickets = Vec::from_iter(old.map(|old| (old, self.intend(node))));
        self.judge.reloaded(&tickets);
        let body = Handle { value: ValueId::new(GroupId(0), 0), size: 0, is_body: false };
        let objects = tickets.iter().map(|(_, new)| (*new, body)).collect();
        let streams = vec![Restored { name, image, objects }];
        Ok(self.submit(
            node,
            table::Op::Published(Op::CommitAll { intents: Vec::new(), streams, by: None }),
        ))
    }

    /// With a new ticket, if the request has an object. One that the stream leaves is ended.
    fn ask(
        &mut self,
        party: Party,
        request: Request,
    ) -> (Answer, Option<TicketId>, Vec<table::Effect>) {
        let node = party.worker.node;
        let intent = request.object().map(|_| self.intend(node));
        let effects =
            self.submit(node, table::Op::Published(Op::Stream { party, request, intent }));
        let table::OpResult::Published(OpResult::Stream { answer, has_taken }) =
            self.table.receipt(node).1[0]
        else {
            unreachable!("a member's request about a stream gets an answer")
        };
        if let Some(left) = intent.filter(|_| !has_taken) {
            self.submit(node, table::Op::Published(Op::Ended(left)));
        }
        (answer, intent, effects)
    }

    fn held(&self) -> BTreeSet<TicketId> {
        self.table.published.streams().tickets().map(|ticket| ticket.id).collect()
    }

    fn ticket_in(&self, index: usize, answer: Answer) -> Option<TicketId> {
        self.table.published.streams().reply(party(index), answer).object?.1
    }

    fn open(&mut self, index: usize) -> Result<Vec<table::Effect>, Violation> {
        let (role, name, is_named) = (self.players[index].role, NAME.into(), true);
        let terms = Terms {
            keep: self.left.keep,
            when_full: if self.left.drops { WhenFull::Drop } else { WhenFull::Wait },
            cursors: vec![CURSOR.into()],
            end: role != Role::Pausing,
            resume: index % 2 == 1,
            is_team: role == Role::Team,
        };
        let (cursor, hold) = match role {
            Role::Other => (Some("y"), 2),
            _ => ((role != Role::Plot).then_some(CURSOR), 1),
        };
        let request = match role.writes() {
            true => Request::OpenWriter { name, terms: terms.clone(), is_named },
            false => Request::OpenReader { name, cursor: cursor.map(String::from), hold, is_named },
        };
        let (answer, _, effects) = self.ask(party(index), request);
        self.players[index].has_opened = true;
        match answer {
            Answer::Opened { last_step } if last_step != self.judge.highest_step() => {
                return Err(format!("{last_step:?} is not the highest step"));
            }
            Answer::Opened { .. } if role.writes() => self.judge.writer_opened(index, &terms),
            Answer::Opened { .. } => {
                self.judge.reader_opened(index, cursor, self.ticket_in(index, answer))?;
            }
            _ if self.table.is_in_doubt => self.players[index].has_finished = true,
            _ => return Err(format!("an opening got {answer:?}")),
        }
        Ok(effects)
    }

    /// To an append or a read, at once or after a wait.
    fn hear(&mut self, index: usize, answer: Answer) -> Result<(), Violation> {
        let ticket = self.ticket_in(index, answer);
        let player = &mut self.players[index];
        player.is_waiting = answer == Answer::Waiting;
        let is_low = |(step, _)| step <= self.judge.highest_step();
        match answer {
            Answer::Appended(number) => {
                let (step, ticket) = player.offer.expect("it has made one");
                return self.judge.appended(index, (number, step, ticket));
            }
            Answer::Skipped
                if player
                    .offer
                    .is_some_and(|it| is_low(it) && self.judge.may_skip(index, it.0)) => {}
            Answer::Refused(Refusal::LowStep(_)) if player.offer.is_some_and(is_low) => {}
            Answer::Done
                if player.role.writes() && player.offer.is_none() && self.judge.has_room(index) => {
            }
            Answer::End => player.has_finished = true,
            Answer::WriterDied(told) => player.told = told,
            Answer::Refused(Refusal::Closed) if !self.judge.is_open(index) => {
                player.has_finished = true
            }
            Answer::Refused(Refusal::InDoubt) if self.table.is_in_doubt => {}
            Answer::Waiting | Answer::Withdrawn | Answer::Lent(_) => {}
            _ => return Err(format!("party {index} got {answer:?} for no reason")),
        }
        self.judge.read(index, answer, ticket)
    }

    /// Those that wait hear only through an effect, as their nodes do.
    fn spread(&mut self, effects: Vec<table::Effect>) -> Result<(), Violation> {
        for effect in effects {
            if let table::Effect::Published(Effect::Answered(party, _)) = effect
                && let index = party.worker.node.0 as usize - 1
                && self.players[index].is_waiting
            {
                self.hear(index, self.table.published.streams().answer(party))?;
            }
        }
        Ok(())
    }

    fn end(&mut self, index: usize, has_died: bool) {
        self.left.deaths -= u8::from(has_died);
        self.judge.closed(index, has_died);
        self.players[index].has_finished = true;
    }

    fn take_step(&mut self, step: StreamStep) -> Result<Vec<table::Effect>, Violation> {
        let object = || Object::Inline(Vec::new().into());
        Ok(match step {
            StreamStep::Open(index) => self.open(index)?,
            StreamStep::Append(index) | StreamStep::Read(index) => {
                let player = &mut self.players[index];
                player.count += 1;
                let step = (player.role == Role::Team).then_some(player.count as i64);
                player.may_await_room = step.is_some();
                let request = match player.role.writes() {
                    true => Request::Append { object: object(), step },
                    false => Request::Read { read: player.count, told: player.told },
                };
                let (answer, ticket, effects) = self.ask(party(index), request);
                self.left.appends -= u8::from(ticket.is_some());
                self.players[index].offer = ticket.map(|ticket| (step, ticket));
                self.hear(index, answer)?;
                effects
            }
            StreamStep::AwaitRoom(index) => {
                let (answer, _, effects) = self.ask(party(index), Request::AwaitRoom);
                (self.players[index].offer, self.players[index].may_await_room) = (None, false);
                self.hear(index, answer)?;
                effects
            }
            StreamStep::Withdraw(index) => {
                self.left.regrets -= 1;
                self.ask(party(index), Request::Withdraw).2
            }
            StreamStep::Unread(index) => {
                let read = self.players[index].count;
                (self.left.regrets, self.players[index].is_waiting) =
                    (self.left.regrets - 1, false);
                self.judge.given_back(index, read, false);
                self.ask(party(index), Request::Unread(read)).2
            }
            StreamStep::GiveBack(index, loan) => {
                self.left.regrets -= 1;
                self.judge.given_back(index, loan, true);
                self.ask(party(index), Request::GiveBack(loan)).2
            }
            StreamStep::Done(index, loan) => {
                let state = (self.players[index].role == Role::Counter).then(object);
                let may = self.judge.may_do(index, loan, state.is_some());
                let (answer, ticket, effects) =
                    self.ask(party(index), Request::Done { loan, state });
                match (answer, may) {
                    (Answer::Done, true) => self.judge.done(index, loan, ticket),
                    // It goes on without a state.
                    (Answer::Refused(_), false) => self.players[index].role = Role::Reader,
                    _ => return Err(format!("a done got {answer:?}")),
                }
                effects
            }
            StreamStep::Close(index) => {
                self.end(index, false);
                self.ask(party(index), Request::Close).2
            }
            StreamStep::Die(index) => {
                self.end(index, true);
                self.submit(party(index).worker.node, table::Op::Published(Op::Gone(1)))
            }
            StreamStep::TakeName(index) => {
                self.end(index, true);
                self.claim(WorkerId { index: index as u32 + 2, ..self.bystander().worker }, index)
            }
            StreamStep::Expel(index) => {
                self.end(index, true);
                let next = self.table.view.after([Change::Expel(party(index).worker.node)]);
                let difference = Difference::between(&self.table.view, &next);
                self.append(&Entry::View { difference, settled: Vec::new() })
            }
            StreamStep::RemoveCursor => {
                self.left.upsets -= 1;
                self.judge.cursor_removed(CURSOR);
                let (name, cursor) = (NAME.into(), CURSOR.into());
                self.ask(self.bystander(), Request::RemoveCursor { name, cursor, is_named: false })
                    .2
            }
            StreamStep::Unpublish => {
                (self.left.upsets, self.judge) = (self.left.upsets - 1, Judge::default());
                let remove = Op::Remove { name: NAME.into(), by: None };
                self.submit(self.bystander().worker.node, table::Op::Published(remove))
            }
            StreamStep::Reload => self.reload()?,
            StreamStep::Doubt => {
                self.left.upsets -= 1;
                self.judge.doubted();
                self.append(&Entry::Recovered { loss: Loss::MayBeHeard, skips: 1 })
            }
            StreamStep::Accept => self.append(&Entry::Accepted),
        })
    }
}

impl Role {
    fn writes(self) -> bool {
        matches!(self, Self::Writer | Self::Pausing | Self::Team)
    }
}

impl Model for Streams {
    type Step = StreamStep;

    fn owed_steps(&self) -> Vec<StreamStep> {
        if self.table.is_in_doubt {
            return vec![StreamStep::Accept];
        }
        let mut steps = Vec::new();
        for (index, player) in self.players.iter().enumerate() {
            let loans = self.judge.loans_of(index);
            steps.extend(loans.iter().map(|loan| StreamStep::Done(index, *loan)));
            let hold = if player.role == Role::Other { 2 } else { 1 };
            steps.extend(match player.role.writes() {
                _ if player.has_finished || player.is_waiting => None,
                _ if !player.has_opened => Some(StreamStep::Open(index)),
                true => Some(StreamStep::Close(index)),
                false => (loans.len() < hold).then_some(StreamStep::Read(index)),
            });
        }
        steps
    }

    fn optional_steps(&self) -> Vec<StreamStep> {
        let (left, mut steps) = (self.left, Vec::new());
        let mut offer = |is_possible: bool, step| steps.extend(is_possible.then_some(step));
        for (index, player) in self.players.iter().enumerate() {
            if !player.has_opened || player.has_finished {
                continue;
            }
            let (writes, waits, loans) =
                (player.role.writes(), player.is_waiting, self.judge.loans_of(index));
            offer(writes && !waits && left.appends > 0, StreamStep::Append(index));
            offer(player.may_await_room && !waits, StreamStep::AwaitRoom(index));
            offer(writes && waits && left.regrets > 0, StreamStep::Withdraw(index));
            let has_read = !writes && (waits || loans.contains(&player.count));
            offer(has_read && left.regrets > 0, StreamStep::Unread(index));
            loans.iter().for_each(|it| offer(left.regrets > 0, StreamStep::GiveBack(index, *it)));
            for death in [StreamStep::Die, StreamStep::Expel, StreamStep::TakeName] {
                offer(left.deaths > 0, death(index));
            }
        }
        for upset in
            [StreamStep::RemoveCursor, StreamStep::Unpublish, StreamStep::Reload, StreamStep::Doubt]
        {
            offer(left.upsets > 0 && !self.table.is_in_doubt, upset);
        }
        steps
    }

    fn take(&mut self, step: &StreamStep) -> Result<(), Violation> {
        let before = self.held();
        let effects = self.take_step(*step)?;
        self.spread(effects)?;
        let discards = BTreeSet::from_iter(self.table.published.discards());
        let (held, node) = (self.held(), self.bystander().worker.node);
        if !(&before - &held).is_subset(&discards) || !held.is_disjoint(&discards) {
            return Err(format!("of {before:?} it holds {held:?}, and has discarded {discards:?}"));
        }
        discards
            .into_iter()
            .for_each(|id| _ = self.submit(node, table::Op::Published(Op::Ended(id))));
        Ok(())
    }

    fn check(&self) -> Result<(), Violation> {
        let waiting = || self.players.iter().enumerate().filter(|(_, player)| player.is_waiting);
        let is_alone = waiting().filter(|(_, it)| it.role.writes()).count() == 1;
        waiting().try_for_each(|(index, _)| self.judge.check_waiting(index, is_alone))?;
        let mut cursors =
            self.table.published.streams().get(NAME).into_iter().flat_map(|it| it.cursors());
        if let Some((name, _)) = cursors.find(|(name, it)| it.lag() != self.judge.lag_of(name)) {
            return Err(format!("operators are told a wrong lag of {name}"));
        }
        let mut due = self.judge.tickets();
        due.extend(waiting().filter_map(|(_, player)| Some(player.offer?.1)));
        match (self.held(), self.table.published.intents().next()) {
            (held, _) if held != due => Err(format!("it holds {held:?} in place of {due:?}")),
            (_, Some(intent)) => Err(format!("{intent} stays in the table for ever")),
            _ => self.judge.check_missed(),
        }
    }

    fn check_at_rest(&self) -> Result<Option<StreamStep>, Violation> {
        Ok(None)
    }

    fn describe(&self, step: &StreamStep) -> String {
        format!("{step:?}")
    }
}
