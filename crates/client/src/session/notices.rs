//! What the node has said: answers to calls, and news of other workers.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed};

use moorings_ipc::{Address, Call, Notice, Outcome, Request, frame};
use moorings_shm::Inlet;
use moorings_types::{CallId, Ticket, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    Peers, Session, Undo,
    allowance::Share,
    orphans::{self, Orphan},
    unflushed::Beginning,
};

use crate::{ErrorKind, Result};

pub(crate) type Completion = Box<dyn FnOnce(Result<Outcome>) + Send>;

pub(crate) struct Notices {
    inlet: Inlet,
    reader: frame::Reader,
    /// Answers that their callers have yet to pick up.
    pub answers: FxHashMap<CallId, Result<Outcome>>,
    /// Unanswered calls that their callers should give up on.
    pub overdue: FxHashSet<CallId>,
    /// Unanswered calls whose long bodies have had to wait for their receivers.
    pub in_line: FxHashSet<CallId>,
    abandoned: FxHashMap<CallId, Undo>,
    shares: FxHashMap<CallId, Share>,
    /// The tickets whose withdrawal the node has yet to answer.
    withdrawing: FxHashMap<CallId, Orphan>,
    /// Those to withdraw again when their makers have gone, and the unanswered calls that ask about that.
    awaiting_makers: FxHashMap<WorkerId, Vec<Ticket>>,
    makers_asked_for: FxHashMap<CallId, WorkerId>,
    /// Calls that nobody waits for, before and after their answers.
    pub in_background: FxHashMap<CallId, Completion>,
    pub completed: VecDeque<(Completion, Result<Outcome>)>,
    /// For each live peer, the calls in the background that end when it goes. The node knows nothing of them.
    pub watches: FxHashMap<WorkerId, Vec<CallId>>,
    /// The flushes of one receiver that go ahead of a team's news. Nobody waits for them.
    pub confirming: FxHashMap<CallId, (WorkerId, Beginning)>,
    pub peers: Peers,
    pub log_trouble: Option<String>,
    pub should_move_bodies: bool,
}

impl Notices {
    pub fn new(inlet: Inlet) -> Self {
        Self {
            inlet,
            reader: frame::Reader::default(),
            answers: FxHashMap::default(),
            overdue: FxHashSet::default(),
            in_line: FxHashSet::default(),
            abandoned: FxHashMap::default(),
            shares: FxHashMap::default(),
            withdrawing: FxHashMap::default(),
            awaiting_makers: FxHashMap::default(),
            makers_asked_for: FxHashMap::default(),
            in_background: FxHashMap::default(),
            completed: VecDeque::new(),
            watches: FxHashMap::default(),
            confirming: FxHashMap::default(),
            peers: Peers::default(),
            log_trouble: None,
            should_move_bodies: false,
        }
    }

    pub fn catch_up(&mut self, session: &Session) {
        match self.inlet.read(self.reader.buffer()) {
            Ok(0) => return,
            Ok(_) => {}
            Err(_) => return session.disconnect(),
        }
        loop {
            match self.reader.take() {
                Ok(Some(notice)) => self.note(notice, session),
                Ok(None) => return,
                Err(_) => return session.disconnect(),
            }
        }
    }

    fn note(&mut self, notice: Notice, session: &Session) {
        match notice {
            Notice::Done(call, answer) => self.note_answer(call, answer, session),
            Notice::Overdue(call) => _ = self.overdue.insert(call),
            Notice::InLine(call) => _ = self.in_line.insert(call),
            Notice::Throttle(peer) => _ = self.peers.throttled.insert(peer),
            Notice::Resume(peer) => _ = self.peers.throttled.remove(&peer),
            Notice::Gone(peer) => self.note_gone(peer, session),
            Notice::Bounced(peer) => {
                self.peers.bounced.insert(peer);
                self.note_gone(peer, session);
            }
            Notice::NameInDoubt(peer) => self.peers.doubt_name_of(peer),
            Notice::MoveBodies => self.should_move_bodies = true,
            Notice::Replaced => session.replaced.store(true, Relaxed),
            Notice::LogTrouble(trouble) => self.log_trouble = trouble,
        }
    }

    pub(super) fn note_gone(&mut self, peer: WorkerId, session: &Session) {
        self.peers.forget(peer);
        self.withdraw_again(peer, session);
        for call in self.watches.remove(&peer).unwrap_or_default() {
            self.note_answer(call, Ok(Outcome::Nothing), session);
        }
    }

    fn note_answer(&mut self, call: CallId, answer: Result<Outcome>, session: &Session) {
        self.overdue.remove(&call);
        self.in_line.remove(&call);
        self.shares.remove(&call);
        if let Some((to, flush)) = self.confirming.remove(&call) {
            if answer.is_ok() && !self.peers.bounced.contains(&to) {
                session.with_outbox(|outbox| outbox.unflushed.confirm_one(to, flush));
            }
            return;
        }
        if let Some(orphan) = self.withdrawing.remove(&call)
            && answer.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable)
        {
            orphans::add(session.welcome.cluster, orphan);
        }
        match (self.makers_asked_for.remove(&call), &answer) {
            (Some(maker), Err(error)) if error.kind == ErrorKind::PeerGone => {
                self.withdraw_again(maker, session)
            }
            (Some(maker), Err(_)) => {
                pass_on(self.awaiting_makers.remove(&maker).unwrap_or_default(), session)
            }
            _ => {}
        }
        // Noted here rather than by the caller, so that it can't overtake the peer's going.
        if let Ok(Outcome::Worker(peer)) = answer {
            self.peers.live.insert(peer.worker);
        }
        if let Some(completion) = self.in_background.remove(&call) {
            return self.completed.push_back((completion, answer));
        }
        self.answers.insert(call, answer);
        if let Some(undo) = self.abandoned.remove(&call) {
            self.give_up(call, undo, session);
        }
    }

    pub fn keep_until_answered(&mut self, call: CallId, share: Share) {
        if !self.answers.contains_key(&call) {
            self.shares.insert(call, share);
        }
    }

    /// Discards the call's answer, now or when it comes.
    pub fn give_up(&mut self, call: CallId, undo: Undo, session: &Session) {
        match self.answers.remove(&call) {
            // Now, since the node may be expelled before this worker hears that the ticket was made.
            None if matches!(undo, Undo::Cancel(_)) => {
                self.abandoned.insert(call, Undo::Nothing);
                self.undo(undo, session);
            }
            None => _ = self.abandoned.insert(call, undo),
            Some(Err(_)) => {}
            Some(Ok(outcome)) => {
                session.discard(outcome);
                self.undo(undo, session);
            }
        }
    }

    pub(super) fn undo(&mut self, undo: Undo, session: &Session) {
        match undo {
            Undo::Nothing => {}
            Undo::Drop(handles) => session.drop_all(&handles),
            Undo::Cancel(ticket) => {
                self.withdraw(Orphan { ticket, may_be_overtaken: false }, session)
            }
        }
    }

    /// Withdraws a ticket that another of this process's workers could not.
    pub(super) fn adopt(&mut self, Orphan { ticket, may_be_overtaken }: Orphan, session: &Session) {
        if may_be_overtaken {
            let maker = ticket.id.maker;
            if !self.awaiting_makers.contains_key(&maker) {
                let id = self.call_unawaited(Call::Resolve(Address::Id(maker)), session);
                self.makers_asked_for.insert(id, maker);
            }
            self.awaiting_makers.entry(maker).or_default().push(ticket.clone());
        }
        self.withdraw(Orphan { ticket, may_be_overtaken: false }, session);
    }

    fn withdraw_again(&mut self, maker: WorkerId, session: &Session) {
        for ticket in self.awaiting_makers.remove(&maker).unwrap_or_default() {
            // If this is passed on in turn, the next node may not know yet that the maker has gone.
            self.withdraw(Orphan { ticket, may_be_overtaken: true }, session);
        }
    }

    fn withdraw(&mut self, orphan: Orphan, session: &Session) {
        let id = self.call_unawaited(Call::Cancel(orphan.ticket.clone()), session);
        self.withdrawing.insert(id, orphan);
        self.pass_on_withdrawals(session);
    }

    /// For a cancel that has been written. If its node dies first, another worker repeats it.
    pub(super) fn see_through(&mut self, cancel: CallId, ticket: Ticket, session: &Session) {
        self.abandoned.insert(cancel, Undo::Nothing);
        self.withdrawing.insert(cancel, Orphan { ticket, may_be_overtaken: false });
        self.pass_on_withdrawals(session);
    }

    fn call_unawaited(&mut self, call: Call, session: &Session) -> CallId {
        let id = session.new_call_id();
        session.tell(&Request::Call(id, call), true);
        self.abandoned.insert(id, Undo::Nothing);
        id
    }

    /// Leaves them to this process's other workers, once this one has ended and so may hear no answer.
    pub(super) fn pass_on_withdrawals(&mut self, session: &Session) {
        if session.ended().is_none() {
            return;
        }
        pass_on(self.awaiting_makers.drain().flat_map(|(_, tickets)| tickets), session);
        for (_, mut orphan) in self.withdrawing.drain() {
            orphan.may_be_overtaken |= orphan.ticket.id.maker == session.welcome.worker;
            orphans::add(session.welcome.cluster, orphan);
        }
    }
}

pub(super) fn pass_on(tickets: impl IntoIterator<Item = Ticket>, session: &Session) {
    for ticket in tickets {
        orphans::add(session.welcome.cluster, Orphan { ticket, may_be_overtaken: true });
    }
}
