//! What workers have been told about each ticket, and so what it must, may and must not hold.

use moorings_protocol::{NodeId, Reason, Ticket, TicketId, TicketKind, WorkerId};

use super::{Oracle, insert_sorted, is_lost, remove_one};
use crate::{Cluster, Op};

#[derive(Clone, Hash)]
pub(crate) struct TicketFacts {
    pub ticket: Ticket,
    pub is_made: bool,
    has_ttl: bool,
    /// Its time may be up, or somebody has begun to cancel it.
    may_have_ended: bool,
    /// Somebody, or a loader's node, has been told that no keeper has it any more.
    has_ended: bool,
    /// Until then, those whose loads of an open ticket have returned, and are not settled...
    pub unsettled: Vec<WorkerId>,
    /// ...and those whose hosts are telling the keepers that they are.
    settling: Vec<WorkerId>,
    /// Somebody has been told that one of its values has been freed.
    pub has_expired: bool,
    pub is_swept: bool,
    /// One of its groups has been down, which fails a call whose worker may not be there to hear.
    has_been_down: bool,
    /// Those that have begun to load it, and to cancel it, less those that were told to try again.
    loaders: Vec<WorkerId>,
    cancellers: Vec<WorkerId>,
    /// Those whose loads of an open ticket have had no answer.
    unanswered: Vec<WorkerId>,
}

impl Oracle {
    pub fn note_time_passing(&mut self) {
        self.tickets.values_mut().for_each(|facts| facts.may_have_ended |= facts.has_ttl);
    }

    pub fn note_sweep(&mut self, id: TicketId, is_confirmed: bool) {
        let facts = self.ticket(id);
        (facts.is_swept, facts.may_have_ended) = (true, true);
        facts.has_ended |= is_confirmed && facts.is_made && facts.ticket.kind == TicketKind::Open;
    }

    pub(super) fn begin_ticket_call(&mut self, worker: WorkerId, op: &Op) {
        match op {
            Op::MakeTicket(ticket, ttl) => {
                let facts = TicketFacts {
                    ticket: ticket.clone(),
                    is_made: false,
                    has_ttl: ttl.is_some(),
                    may_have_ended: false,
                    has_ended: false,
                    unsettled: Vec::new(),
                    settling: Vec::new(),
                    has_expired: false,
                    is_swept: false,
                    has_been_down: false,
                    loaders: Vec::new(),
                    cancellers: Vec::new(),
                    unanswered: Vec::new(),
                };
                self.tickets.insert(ticket.id, facts);
            }
            Op::Load(ticket) => {
                let facts = self.ticket(ticket.id);
                insert_sorted(&mut facts.loaders, worker);
                if ticket.kind == TicketKind::Open {
                    insert_sorted(&mut facts.unanswered, worker);
                }
            }
            Op::Settle(ticket) => {
                let facts = self.ticket(ticket.id);
                remove_one(&mut facts.unsettled, &worker);
                insert_sorted(&mut facts.settling, worker);
            }
            Op::Cancel(ticket) => {
                let facts = self.ticket(ticket.id);
                insert_sorted(&mut facts.cancellers, worker);
                facts.may_have_ended = true;
            }
            _ => {}
        }
    }

    fn ticket(&mut self, id: TicketId) -> &mut TicketFacts {
        self.tickets.get_mut(&id).expect("a ticket is made before it is used")
    }
}

impl Cluster {
    pub(crate) fn note_down_groups(&mut self) {
        for (&id, facts) in &self.oracle.clone().tickets {
            if self.has_value_down(&facts.ticket, self.view()) {
                self.oracle.edit(|oracle| oracle.ticket(id).has_been_down = true);
            }
        }
    }

    /// A host goes on settling its loads in its next membership.
    pub(crate) fn note_settlements(&mut self, node: NodeId) {
        let store = |node| self.registry.profile_of(node).store;
        let is_settled = |facts: &&TicketFacts| {
            facts.settling.iter().any(|loader| store(loader.node) == store(node))
                && !self.node(node).is_ending(facts.ticket.id)
        };
        let settled = self.oracle.tickets.values().filter(is_settled).map(|facts| facts.ticket.id);
        for id in settled.collect::<Vec<_>>() {
            self.oracle.edit(|oracle| {
                let facts = oracle.ticket(id);
                (facts.has_ended, facts.settling) = (true, Vec::new());
            });
        }
    }

    /// A load that has returned may leave its ticket only if its host is lost before it is settled.
    pub(super) fn is_spent(&self, facts: &TicketFacts) -> bool {
        facts.has_ended || facts.spenders().any(|loader| self.is_member(loader.node))
    }

    pub(super) fn end_ticket_call(&mut self, worker: WorkerId, op: &Op, failure: Option<Reason>) {
        let (Op::MakeTicket(ticket, _) | Op::Load(ticket) | Op::Cancel(ticket)) = op else {
            return;
        };
        self.oracle.edit(|oracle| {
            let facts = oracle.ticket(ticket.id);
            if matches!(op, Op::Load(_)) && ticket.kind == TicketKind::Open {
                remove_one(&mut facts.unanswered, &worker);
            }
            match (op, failure) {
                (Op::MakeTicket(..), _) => facts.is_made = failure.is_none(),
                (Op::Load(_), None) if ticket.kind == TicketKind::Open => {
                    insert_sorted(&mut facts.unsettled, worker);
                }
                (Op::Load(_), Some(Reason::ValueLost)) if ticket.kind == TicketKind::Open => {
                    insert_sorted(&mut facts.settling, worker);
                }
                (_, None | Some(Reason::Expired | Reason::ValueLost)) => {
                    facts.has_ended |= ticket.kind == TicketKind::Open;
                    facts.has_expired |= failure == Some(Reason::Expired);
                }
                (Op::Load(_), _) => remove_one(&mut facts.loaders, &worker),
                _ => remove_one(&mut facts.cancellers, &worker),
            }
        });
    }

    /// Whether nothing had to keep one of the ticket's values for this worker.
    pub(super) fn may_have_expired(&self, ticket: &Ticket) -> bool {
        let promised = self.promised();
        let has_let_go = self.relying_on(&self.oracle.tickets[&ticket.id]).is_empty();
        self.oracle.with_nest(&ticket.handles).iter().any(|handle| {
            // A late load holds a lost value whether or not it had been freed first.
            !promised.iter().any(|(_, other)| other == handle)
                || has_let_go && is_lost(handle, self.view())
        })
    }

    /// The hosts for whose sake the ticket must keep its handles alive.
    pub(super) fn relying_on(&self, facts: &TicketFacts) -> Vec<NodeId> {
        if !facts.is_made || facts.may_have_ended {
            return Vec::new();
        }
        let Ticket { id, kind, .. } = &facts.ticket;
        let is_loading = |worker: WorkerId| {
            let mut calls = self.oracle.calls.iter().filter(|(key, _)| key.0 == worker);
            self.is_live(worker) && calls.any(|(_, op)| matches!(op, Op::Load(t) if t.id == *id))
        };
        match (kind, facts.loaders.as_slice()) {
            (TicketKind::Addressed(to), loaders) => (to.iter())
                .filter(|&&worker| match loaders.iter().filter(|l| **l == worker).count() {
                    0 => self.is_live(worker),
                    loads => loads == 1 && is_loading(worker),
                })
                .map(|worker| worker.node)
                .collect(),
            (TicketKind::Reusable, _) if self.is_live(id.maker) => vec![id.maker.node],
            // A load that has not returned lets nothing go, whatever becomes of its worker or host.
            (TicketKind::Open, _) if !facts.has_ended && facts.spenders().next().is_none() => {
                vec![id.maker.node]
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn is_being_reopened(&self, facts: &TicketFacts) -> bool {
        let has_exited = |worker: &WorkerId| self.is_member(worker.node) && !self.is_live(*worker);
        facts.unanswered.iter().any(has_exited)
    }

    /// Whether the ticket may rightly still hold its handles, once the cluster is at rest.
    pub(super) fn may_linger(&self, facts: &TicketFacts) -> bool {
        let gets_through = |worker: &WorkerId| {
            self.is_member(worker.node) && (self.is_live(*worker) || !facts.has_been_down)
        };
        let Ticket { id, kind, .. } = &facts.ticket;
        let is_over =
            self.is_spent(facts) || facts.has_ttl || facts.cancellers.iter().any(gets_through);
        let store = self.registry.profile_of(id.maker.node).store;
        // The maker's host withdraws a ticket that nobody got, unless it has died or stays away.
        let can_withdraw = self.view().members.values().any(|member| member.profile.store == store);
        !is_over
            && (facts.is_made || !can_withdraw)
            && match kind {
                TicketKind::Addressed(to) => {
                    to.iter().any(|worker| self.is_live(*worker) && !facts.loaders.contains(worker))
                }
                TicketKind::Reusable => self.is_live(id.maker),
                TicketKind::Open => !facts.loaders.iter().any(|worker| self.is_live(*worker)),
            }
    }
}

impl TicketFacts {
    fn spenders(&self) -> impl Iterator<Item = &WorkerId> {
        self.unsettled.iter().chain(&self.settling)
    }

    /// An open ticket that nobody has begun to end.
    pub(super) fn is_untouched(&self) -> bool {
        self.ticket.kind == TicketKind::Open
            && self.is_made
            && !self.may_have_ended
            && self.loaders.is_empty()
    }
}
