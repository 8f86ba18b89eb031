//! A call that must hear from the owner of each value in a ticket.
//!
//! The node puts one question to each owner, and the call ends with the worst of the answers. An
//! owner may be replaced before it answers, so a question is put again whenever the value's keepers
//! change. Every [`TicketOp`] can be repeated without harm.

use crate::{
    Fate, Flaw, GroupId, Handle, Holder, Message, TicketId, TicketOp,
    holds::Grip,
    node::{Call, CallKey, Node, Outcome, Reason},
};

/// An unanswered question to one value's owner.
#[derive(Clone, Copy, Debug, Hash)]
pub(in crate::node) struct Ask {
    /// The call that waits for the answer, if any does.
    call: Option<CallKey>,
    handle: Handle,
    op: TicketOp,
}

/// A call that waits for answers.
#[derive(Clone, Debug, Hash)]
pub(in crate::node) struct Asks {
    goal: Goal,
    /// Held in the worker's name until the call ends or the worker goes. This is what lists a loader.
    handles: Vec<Handle>,
    unanswered: usize,
    worst: Fate,
}

/// Why a call is asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Goal {
    MakeOpen(TicketId),
    /// To load an addressed or reusable ticket that is not held for this worker.
    Load,
    /// The first round of loading an open ticket, which changes nothing.
    PrepareSpend(TicketId),
    /// The second round. The first has settled the result, and there is no going back.
    Spend,
    /// The owners need only have heard. The call holds nothing, and can't fail.
    Inform,
}

impl Asks {
    fn can_be_abandoned(&self) -> bool {
        matches!(self.goal, Goal::MakeOpen(_) | Goal::Load | Goal::PrepareSpend(_))
    }

    /// The open ticket to spend, now that every owner has answered. If a value may yet come back,
    /// the ticket must go on holding the others.
    fn ticket_to_spend(&self) -> Option<TicketId> {
        let Goal::PrepareSpend(id) = self.goal else { return None };
        (self.worst != Fate::Lost && !self.handles.is_empty()).then_some(id)
    }
}

impl Node {
    /// Begins the call. A carried handle has no owner, so nobody is asked about it.
    pub(super) fn ask_owners(
        &mut self,
        key @ (worker, _): CallKey,
        goal: Goal,
        handles: Vec<Handle>,
        op: TicketOp,
    ) {
        let listed: Vec<Handle> = handles.iter().copied().filter(|h| !h.carried).collect();
        let handles = if goal == Goal::Inform { Vec::new() } else { handles };
        for &handle in &handles {
            self.acquire(handle, Holder::Worker(worker), Grip::Transit);
        }
        let asks = Asks { goal, handles, unanswered: listed.len(), worst: Fate::Alive };
        self.calls.insert(key, Call::Asks(asks));
        for handle in listed {
            self.ask_owner(Some(key), handle, op);
        }
        self.go_on_if_answered(key);
    }

    pub(super) fn ask_owner(&mut self, call: Option<CallKey>, handle: Handle, op: TicketOp) {
        self.put_question(Ask { call, handle, op }, false);
    }

    fn put_question(&mut self, ask @ Ask { handle, op, .. }: Ask, is_repeat: bool) {
        let token = self.new_token();
        self.asks.insert(token, ask);
        let Some(owner) = self.view.owner_of(handle.value) else {
            return self.tell(self.me, Message::Answer { token, fate: Fate::Gone });
        };
        // The loader's add goes ahead on the same link, so it is listed before the ticket is spent.
        if !matches!(op, TicketOp::Save(..)) && !self.settings.has(Flaw::SpendBeforeListed) {
            self.send_books(owner, true);
        }
        self.tell(owner, Message::Ask { token, handle, op, is_repeat });
    }

    /// Asks again under new tokens. An answer to the old question must not end the call: the ticket
    /// could then be spent while the repeated `Save` is still on its way.
    pub(in crate::node) fn ask_again(&mut self, has_new_keepers: impl Fn(GroupId) -> bool) {
        let stale = self.asks.iter().filter(|(_, ask)| has_new_keepers(ask.handle.value.group()));
        for token in stale.map(|(token, _)| *token).collect::<Vec<_>>() {
            if let Some(ask) = self.asks.remove(&token) {
                self.put_question(ask, true);
            }
        }
    }

    pub(in crate::node) fn on_answer(&mut self, token: u64, fate: Fate) {
        let Some(key) = self.asks.remove(&token).and_then(|ask| ask.call) else { return };
        if let Some(Call::Asks(asks)) = self.calls.get_mut(&key) {
            asks.unanswered -= 1;
            if asks.goal != Goal::Spend {
                asks.worst = asks.worst.max(fate);
            }
            self.go_on_if_answered(key);
        }
    }

    /// The worker has given up on the call. One that has begun to end a ticket runs on.
    pub(in crate::node) fn abandon_asks(&mut self, key: CallKey) {
        if let Some(asks) = self.asks_of(key).filter(|asks| asks.can_be_abandoned()).cloned() {
            self.stop_asking(key, &asks);
            self.release_asked(key, &asks);
            self.finish(key, Err(Reason::Abandoned));
        }
    }

    /// The worker has gone. What its call held is released now, since an answer may be long in
    /// coming. A ticket that it was making is withdrawn, and one that it was loading is still spent.
    pub(in crate::node) fn orphan_asks(&mut self, key: CallKey) {
        let Some(asks) = self.asks_of(key).cloned() else { return };
        if let Goal::MakeOpen(_) = asks.goal {
            self.stop_asking(key, &asks);
        }
        self.release_asked(key, &asks);
    }

    fn asks_of(&self, key: CallKey) -> Option<&Asks> {
        match self.calls.get(&key) {
            Some(Call::Asks(asks)) => Some(asks),
            _ => None,
        }
    }

    fn go_on_if_answered(&mut self, key: CallKey) {
        let Some(Call::Asks(asks @ Asks { unanswered: 0, .. })) = self.calls.get_mut(&key) else {
            return;
        };
        if let Some(id) = asks.ticket_to_spend() {
            (asks.goal, asks.unanswered) = (Goal::Spend, asks.handles.len());
            for handle in asks.handles.clone() {
                self.ask_owner(Some(key), handle, TicketOp::Spend(id));
            }
        } else if let Some(Call::Asks(asks)) = self.calls.remove(&key) {
            self.conclude_asks(key, &asks);
        }
    }

    fn conclude_asks(&mut self, key @ (worker, _): CallKey, asks: &Asks) {
        if !self.workers.contains_key(&worker) {
            // `orphan_asks` has already released the handles.
            return;
        }
        let result = match asks.goal {
            Goal::MakeOpen(id) => self.conclude_making(id, &asks.handles, asks.worst),
            Goal::Load | Goal::PrepareSpend(_) | Goal::Spend => {
                self.conclude_load(worker, &asks.handles, asks.worst)
            }
            Goal::Inform => Ok(Outcome::Nothing),
        };
        self.release_asked(key, asks);
        self.finish(key, result);
    }

    fn stop_asking(&mut self, key: CallKey, asks: &Asks) {
        self.calls.remove(&key);
        let unanswered = self.asks.iter().filter(|(_, ask)| ask.call == Some(key));
        for (token, value) in unanswered.map(|(t, ask)| (*t, ask.handle.value)).collect::<Vec<_>>()
        {
            self.asks.remove(&token);
            // The owner may have postponed it. A `Save` must not take effect after its withdrawal,
            // and retries must not pile up.
            if let Some(owner) = self.view.owner_of(value) {
                self.tell(owner, Message::Retract { token, group: value.group() });
            }
        }
        if let Goal::MakeOpen(id) = asks.goal {
            self.withdraw(id, &asks.handles);
        }
    }

    fn release_asked(&mut self, (worker, _): CallKey, asks: &Asks) {
        for &handle in &asks.handles {
            self.release(handle, Holder::Worker(worker), Grip::Transit);
        }
    }
}
