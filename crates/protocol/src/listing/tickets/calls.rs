//! Calls about a ticket that must hear from the owners of its values.
//!
//! A load that is not of a ticket held for its own worker has no handoff to protect it, and the
//! values could be freed at any moment. So the node first lists the loader, and then asks each owner,
//! on the same link, whether the values are still there. If they are, the add was in time.
//!
//! That changes nothing, so a load that meets a silent host, or whose worker goes, can be tried again.
//!
//! Invariants: a question stays until it is answered in the epoch in which it was put, and is put
//! again in each new one. Every [`TicketOp`] can be repeated without harm. A call's `unanswered` is
//! the number of its questions.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Flaw, Group, GroupId, Handle, Handles, Holder, Message, NODE_ITSELF, Outcome, Reason, Term,
    Ticket, TicketId, TicketOp, ValueId, View,
    context::{CallKey, Context, Signal, calls_of},
    listing::holder::HoldKind,
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct TicketCalls {
    calls: BTreeMap<CallKey, Call>,
    questions: BTreeMap<u64, Question>,
    /// The token of each question that a call waits for, under that call.
    awaited: BTreeSet<(CallKey, u64)>,
    last_token: u64,
    /// From this host's last membership, until the first view of this one.
    inherited: Vec<Withdrawal>,
}

/// A ticket that owners may still have, though no worker was given it, or one has cancelled it. Only this
/// host knows that.
pub(crate) type Withdrawal = (TicketId, Vec<Handle>);

/// Why a call is asking.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Goal {
    Make(Term),
    /// To load an addressed, reusable or published ticket.
    Check,
    /// The same for an open one, which is ended if it can never be loaded.
    CheckOpen,
    CancelOpen,
    /// Nobody could try again, so this waits for a group that is down, and meanwhile asks the others.
    EndPublished,
}

#[derive(Clone, Debug, Hash)]
struct Call {
    goal: Goal,
    ticket: TicketId,
    handles: Vec<Handle>,
    /// The call fails if one of these is lost.
    required: Vec<ValueId>,
    /// Nothing is held for a worker that has gone, or for the node itself.
    has_worker: bool,
    unanswered: usize,
    are_all_there: bool,
}

/// An unanswered question to one group's owner.
#[derive(Clone, Debug, Hash)]
struct Question {
    /// The call that waits for the answer, if any does.
    call: Option<CallKey>,
    op: TicketOp,
    handles: Vec<Handle>,
    epoch: Option<u64>,
}

impl Question {
    fn group(&self) -> GroupId {
        self.handles[0].value.group()
    }
}

impl Call {
    /// What is held in the worker's name while the call lasts. This is what lists a loader.
    fn held(&self) -> Handles {
        let holds = self.has_worker && self.goal != Goal::CancelOpen;
        if holds { self.handles.as_slice().into() } else { Handles::new() }
    }

    /// Whether it stops when its worker gives up or goes. An end that has begun runs on.
    fn can_stop(&self) -> bool {
        matches!(self.goal, Goal::Make(_) | Goal::Check | Goal::CheckOpen)
    }

    fn op(&self) -> TicketOp {
        match &self.goal {
            Goal::Make(term) => TicketOp::Save(self.ticket, term.clone()),
            Goal::EndPublished => TicketOp::EndInGroup(self.ticket),
            Goal::Check | Goal::CheckOpen => TicketOp::Check,
            Goal::CancelOpen => TicketOp::End(self.ticket),
        }
    }
}

impl TicketCalls {
    pub fn new(inherited: Vec<Withdrawal>) -> Self {
        Self { inherited, ..Self::default() }
    }

    /// What the next membership must finish. Every open call fails with this one.
    pub fn into_withdrawals(self) -> Vec<Withdrawal> {
        let half_made = self.calls.into_values().filter(|call| matches!(call.goal, Goal::Make(_)));
        let half_ended = self.questions.into_values().filter_map(|question| match question.op {
            TicketOp::End(ticket) => Some((ticket, question.handles)),
            _ => None,
        });
        half_made.map(|call| (call.ticket, call.handles)).chain(half_ended).collect()
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        key: CallKey,
        goal: Goal,
        ticket: Ticket,
        required: Vec<ValueId>,
    ) {
        let Ticket { id, handles, .. } = ticket;
        let is_down = |handle: &Handle| cx.view().is_down(handle.value.group());
        if goal != Goal::EndPublished && handles.iter().any(is_down) {
            // The cancel that follows a load may have no worker left to repeat it.
            if goal == Goal::CancelOpen && !self.is_ending(id) {
                self.withdraw(cx, id, &handles);
            }
            cx.want_view();
            return cx.finish(key, Err(Reason::Down));
        }
        let mut call = Call {
            goal,
            ticket: id,
            handles,
            required,
            has_worker: key.0 != NODE_ITSELF,
            unanswered: 0,
            are_all_there: true,
        };
        cx.signal(Signal::Acquire(call.held(), Holder::Worker(key.0), HoldKind::Transit));
        call.unanswered = self.ask_owners(cx, Some(key), call.op(), &call.handles);
        self.calls.insert(key, call);
        self.end_if_answered(cx, key);
    }

    pub fn on_answer(&mut self, cx: &mut Context, token: u64, are_there: bool, lost: &[ValueId]) {
        let Some(key) = self.take_question(token).and_then(|question| question.call) else {
            return;
        };
        let call = self.calls.get_mut(&key).expect("a question outlives no call that it names");
        call.unanswered -= 1;
        call.are_all_there &= are_there;
        call.are_all_there &= !lost.iter().any(|value| call.required.contains(value));
        self.end_if_answered(cx, key);
    }

    pub fn on_no_room(&mut self, cx: &mut Context, token: u64) {
        if let Some(key) = self.take_question(token).and_then(|question| question.call) {
            self.end(cx, key, Err(Reason::BackupFull));
        }
    }

    /// The worker has given up on the call.
    pub fn abandon(&mut self, cx: &mut Context, key: CallKey) {
        if self.calls.get(&key).is_some_and(Call::can_stop) {
            self.end(cx, key, Err(Reason::Abandoned));
        }
    }

    pub fn is_ending(&self, ticket: TicketId) -> bool {
        self.inherited.iter().any(|(id, _)| *id == ticket)
            || self.questions.values().any(|question| question.op == TicketOp::End(ticket))
    }

    /// What the worker's calls held is released now, since an answer may be long in coming. A ticket
    /// that it was making is withdrawn, and one that it was loading stays open.
    pub fn remove_worker(&mut self, cx: &mut Context, worker: u32) {
        for key in self.calls.range(calls_of(worker)).map(|(key, _)| *key).collect::<Vec<_>>() {
            let call = self.calls.get_mut(&key).expect("it was there a moment ago");
            cx.signal(Signal::Release(call.held(), Holder::Worker(worker), HoldKind::Transit));
            call.has_worker = false;
            self.abandon(cx, key);
        }
    }

    /// Asks again, under new tokens, wherever the epoch has moved. An answer to the old question must
    /// not end the call: the ticket could then be ended while the repeated `Save` is on its way.
    pub fn install(&mut self, cx: &mut Context) {
        for (ticket, handles) in std::mem::take(&mut self.inherited) {
            self.withdraw(cx, ticket, &handles);
        }
        let view = cx.view().clone();
        let is_stranded = |question: &&Question| view.is_down(question.group());
        let stranded =
            self.questions.values().filter(is_stranded).filter_map(|question| question.call);
        for key in stranded.collect::<Vec<_>>() {
            if self.calls.get(&key).is_some_and(|call| call.goal != Goal::EndPublished) {
                self.end(cx, key, Err(Reason::Down));
            }
        }

        // An owner that awaits no absent keeper would now confirm an open ticket by itself.
        let is_alone = |group: &Group| group.keepers.len() == 1 && view.lacks_a_backup_for(group);
        let unbacked = (self.questions.values())
            .filter(|question| matches!(question.op, TicketOp::Save(_, Term::Open(_))))
            .filter(|question| view.groups.get(&question.group()).is_some_and(is_alone));
        for key in unbacked.filter_map(|question| question.call).collect::<BTreeSet<_>>() {
            self.end(cx, key, Err(Reason::BackupGone));
        }

        let is_stale =
            |q: &Question| q.epoch != view.groups.get(&q.group()).map(|group| group.epoch);
        let stale = self.questions.iter().filter(|(_, question)| is_stale(question));
        for token in stale.map(|(token, _)| *token).collect::<Vec<_>>() {
            self.take_question(token).into_iter().for_each(|question| self.ask(cx, question));
        }
    }

    /// How many ends of tickets an owner has yet to confirm. Only this host knows of them.
    pub fn unconfirmed_ends(&self, view: &View) -> usize {
        let ends = self.questions.values().filter(|it| matches!(it.op, TicketOp::End(_)));
        ends.filter(|question| view.owner_of(question.handles[0].value).is_some()).count()
    }

    /// The group of each question that a call waits for.
    pub fn awaited_groups(&self) -> impl Iterator<Item = GroupId> {
        self.questions.values().filter(|question| question.call.is_some()).map(Question::group)
    }

    pub fn is_open(&self, key: CallKey) -> bool {
        self.calls.contains_key(&key)
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        self.calls.len() + self.questions.len() + self.awaited.len()
    }

    /// Ends a ticket with nobody waiting. The questions outlast this node's expulsion.
    fn withdraw(&mut self, cx: &mut Context, ticket: TicketId, handles: &[Handle]) {
        self.ask_owners(cx, None, TicketOp::End(ticket), handles);
    }

    /// Returns how many questions that takes.
    fn ask_owners(
        &mut self,
        cx: &mut Context,
        call: Option<CallKey>,
        op: TicketOp,
        handles: &[Handle],
    ) -> usize {
        let mut by_group: BTreeMap<GroupId, Vec<Handle>> = BTreeMap::new();
        for handle in handles {
            by_group.entry(handle.value.group()).or_default().push(*handle);
        }
        let count = by_group.len();
        for handles in by_group.into_values() {
            self.ask(cx, Question { call, op: op.clone(), handles, epoch: None });
        }
        count
    }

    fn ask(&mut self, cx: &mut Context, question: Question) {
        self.last_token += 1;
        let (token, id) = (self.last_token, question.group());
        let group = cx.view().groups.get(&id).map(|group| (group.owner, group.epoch));
        match group {
            None if cx.view().may_have_missed(id) => {}
            // A lost value is not gone: its handles stay valid, and it is the fetch that fails.
            None => {
                let are_there = cx.view().lost.contains(&id);
                cx.tell(cx.me(), Message::Answer { token, are_there, lost: Vec::new() })
            }
            Some((None, _)) => {}
            Some((Some(owner), _)) => {
                let message = Message::Ask {
                    token,
                    op: question.op.clone(),
                    handles: question.handles.clone(),
                };
                if matches!(question.op, TicketOp::Save(..)) || cx.has(Flaw::AskBeforeListed) {
                    cx.tell(owner, message);
                } else {
                    cx.signal(Signal::SendAfterBooks(owner, message));
                }
            }
        }
        self.awaited.extend(question.call.map(|key| (key, token)));
        self.questions.insert(token, Question { epoch: group.map(|(_, epoch)| epoch), ..question });
    }

    /// Any that the call waits for, with its token.
    fn take_question_of(&mut self, key: CallKey) -> Option<(u64, Question)> {
        let &(_, token) = self.awaited.range((key, 0)..=(key, u64::MAX)).next()?;
        Some((token, self.take_question(token).expect("only an open question is awaited")))
    }

    fn take_question(&mut self, token: u64) -> Option<Question> {
        let question = self.questions.remove(&token)?;
        question.call.inspect(|key| _ = self.awaited.remove(&(*key, token)));
        Some(question)
    }

    fn end_if_answered(&mut self, cx: &mut Context, key: CallKey) {
        let call = &self.calls[&key];
        if call.unanswered > 0 {
            return;
        }
        let is_lost = |value: &ValueId| cx.view().lost.contains(&value.group());
        let lost = call.required.iter().copied().find(is_lost);
        // No worker is told why the node's own call failed until it has tried to save the bytes again.
        if let Some(value) = lost.filter(|_| key.0 != NODE_ITSELF) {
            cx.signal(Signal::CallLost(value));
        }
        let result = match call.goal {
            Goal::CancelOpen | Goal::EndPublished => Ok(Outcome::Nothing),
            // Ahead of `Expired`, since an earlier load that found it lost has let the others go.
            _ if lost.is_some() => Err(Reason::ValueLost),
            Goal::Make(_) if !call.are_all_there => Err(Reason::ValueLost),
            _ if !call.are_all_there => Err(Reason::Expired),
            _ => Ok(Outcome::Nothing),
        };
        self.end(cx, key, result);
    }

    fn end(&mut self, cx: &mut Context, key: CallKey, result: Result<Outcome, Reason>) {
        let call = self.calls.remove(&key).expect("a call ends only once");
        while let Some((token, question)) = self.take_question_of(key) {
            // An end that has begun must reach every keeper, whether or not anybody waits.
            if matches!(question.op, TicketOp::End(_)) {
                self.questions.insert(token, Question { call: None, ..question });
            }
        }
        let holder = Holder::Worker(key.0);
        match (&call.goal, &result) {
            // Some owners may have saved the ticket, and no worker has it to cancel.
            (Goal::Make(_), Err(_)) => self.withdraw(cx, call.ticket, &call.handles),
            // It can never be loaded, and would hold its other values for good.
            (Goal::CheckOpen, Err(Reason::Expired | Reason::ValueLost)) => {
                self.withdraw(cx, call.ticket, &call.handles);
            }
            (Goal::Check | Goal::CheckOpen, Ok(_)) => {
                cx.signal(Signal::Acquire(call.held(), holder, HoldKind::Handle));
            }
            _ => {}
        }
        cx.signal(Signal::Release(call.held(), holder, HoldKind::Transit));
        cx.finish(key, result);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, NodeId, Step, TicketKind, fixture::*};

    fn begin(goal: Goal) -> (TicketCalls, Context) {
        let (mut calls, mut cx) = (TicketCalls::default(), context(C));
        let ticket =
            Ticket { id: TICKET, kind: TicketKind::Open, handles: vec![handle(1), handle(2)] };
        calls.begin(&mut cx, CALL, goal, ticket, vec![handle(1).value]);
        (calls, cx)
    }

    fn questions(cx: &mut Context) -> Vec<(NodeId, u64, TicketOp)> {
        let question = |signal| match signal {
            Signal::SendAfterBooks(to, Message::Ask { token, op, .. }) => Some((to, token, op)),
            _ => None,
        };
        cx.signals().into_iter().filter_map(question).collect()
    }

    /// Looking through every question at the end of each call would take minutes.
    #[test]
    fn it_keeps_up_when_a_worker_goes_with_many_calls_open() {
        let (mut calls, mut cx) = (TicketCalls::default(), context(C));
        let (keys, began) =
            ((0..200_000).map(|n| (7, crate::CallId(n))), std::time::Instant::now());
        let ticket = Ticket { id: TICKET, kind: TicketKind::Reusable, handles: vec![handle(1)] };
        keys.clone().for_each(|k| calls.begin(&mut cx, k, Goal::Check, ticket.clone(), Vec::new()));
        for key in keys {
            calls.abandon(&mut cx, key);
            assert!(began.elapsed().as_secs() < 20, "the node would have lost its lease");
        }
        assert_eq!(calls.len(), 0);
    }

    #[test]
    fn a_load_ends_only_with_an_answer_from_the_present_epoch() {
        let (mut calls, mut cx) = begin(Goal::CheckOpen);
        cx.step(Step::TakeOver(B));
        calls.install(&mut cx);
        calls.on_answer(&mut cx, 1, true, &[]);
        assert_eq!(questions(&mut cx), [(A, 1, TicketOp::Check), (B, 2, TicketOp::Check)]);
        assert!(calls.is_open(CALL));
        calls.on_answer(&mut cx, 2, true, &[]);
        assert!(cx.signals().contains(&Signal::Done(CALL, Ok(Outcome::Nothing))));
        assert_eq!(calls.len(), 0);
    }

    #[test]
    fn a_cancel_that_finds_its_group_down_is_made_once_when_the_group_returns() {
        let (mut calls, mut cx) = (TicketCalls::default(), context(C));
        let profile = cx.view().members[&B].profile.clone();
        cx.change([Change::Expel(A), Change::Expel(B)]);
        let ticket = Ticket { id: TICKET, kind: TicketKind::Open, handles: vec![handle(1)] };
        for _ in 0..2 {
            calls.begin(&mut cx, CALL, Goal::CancelOpen, ticket.clone(), Vec::new());
            assert!(cx.signals().contains(&Signal::Done(CALL, Err(Reason::Down))));
        }
        cx.change([Change::Join(profile)]);
        calls.install(&mut cx);
        assert_eq!(questions(&mut cx), [(NodeId(5), 2, TicketOp::End(TICKET))]);
    }

    #[test]
    fn a_ticket_whose_group_goes_down_half_made_is_withdrawn_when_the_group_returns() {
        let (mut calls, mut cx) = begin(Goal::Make(Term::Open(None)));
        let profile = cx.view().members[&B].profile.clone();
        cx.change([Change::Expel(A), Change::Expel(B)]);
        calls.install(&mut cx);
        assert!(cx.signals().contains(&Signal::Done(CALL, Err(Reason::Down))));
        cx.change([Change::Join(profile)]);
        calls.install(&mut cx);
        assert_eq!(questions(&mut cx), [(NodeId(5), 3, TicketOp::End(TICKET))]);
    }
}
