//! What workers have been told about each ticket, and so what it must, may and must not hold.

use moorings_protocol::{NodeId, Reason, Ticket, TicketId, TicketKind, WorkerId};

use super::{Oracle, insert_sorted, is_lost, remove_one};
use crate::{Cluster, Op, Step};

#[derive(Clone, Hash)]
pub(crate) struct TicketFacts {
    pub ticket: Ticket,
    pub is_made: bool,
    has_ttl: bool,
    /// Its time may be up, or somebody has begun to cancel it.
    may_have_ended: bool,
    /// Somebody has been told that no keeper has it any more.
    pub has_ended: bool,
    /// Those whose loads of an open ticket have been answered, and who have yet to cancel it.
    spenders: Vec<WorkerId>,
    /// Somebody has been told that one of its values has been freed.
    pub has_expired: bool,
    pub is_swept: bool,
    /// Those that have begun to load an addressed one, and to cancel any, less those that were told to try again.
    loaders: Vec<WorkerId>,
    cancellers: Vec<WorkerId>,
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
                    spenders: Vec::new(),
                    has_expired: false,
                    is_swept: false,
                    loaders: Vec::new(),
                    cancellers: Vec::new(),
                };
                self.tickets.insert(ticket.id, facts);
            }
            Op::Load(ticket) if ticket.kind != TicketKind::Open => {
                insert_sorted(&mut self.ticket(ticket.id).loaders, worker);
            }
            Op::Spend(ticket) | Op::Cancel(ticket) => {
                let facts = self.ticket(ticket.id);
                if matches!(op, Op::Spend(_)) {
                    remove_one(&mut facts.spenders, &worker);
                }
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
    /// A worker that goes first, or whose load was abandoned, leaves the ticket in force.
    pub(crate) fn owed_spendings(&self) -> impl Iterator<Item = Step> {
        self.oracle.tickets.values().flat_map(move |facts| {
            let can_act = |worker: &&WorkerId| {
                self.oracle.workers.contains(worker) && self.machine(worker.node).is_some()
            };
            let spend = |worker: &WorkerId| Step::Work(*worker, Op::Spend(facts.ticket.clone()));
            facts.spenders.iter().filter(can_act).map(spend)
        })
    }

    pub(super) fn end_ticket_call(
        &mut self,
        worker: WorkerId,
        op: &Op,
        failure: Option<Reason>,
        is_abandoned: bool,
    ) {
        let (Op::MakeTicket(ticket, _) | Op::Load(ticket) | Op::Spend(ticket) | Op::Cancel(ticket)) =
            op
        else {
            return;
        };
        let is_open = ticket.kind == TicketKind::Open;
        self.oracle.edit(|oracle| {
            let facts = oracle.ticket(ticket.id);
            facts.has_expired |= matches!(op, Op::Load(_)) && failure == Some(Reason::Expired);
            match (op, failure) {
                (Op::MakeTicket(..), _) => facts.is_made = failure.is_none(),
                (Op::Load(_), None) if is_open && !is_abandoned => {
                    insert_sorted(&mut facts.spenders, worker)
                }
                // Its node cancels a ticket that can never be loaded.
                (Op::Load(_), Some(Reason::Expired | Reason::ValueLost)) if is_open => {
                    insert_sorted(&mut facts.cancellers, worker);
                    facts.may_have_ended = true;
                }
                (Op::Load(_), None | Some(Reason::Expired | Reason::ValueLost)) => {}
                (Op::Load(_), _) if is_open => {}
                (Op::Load(_), _) => remove_one(&mut facts.loaders, &worker),
                (_, None) => facts.has_ended |= is_open,
                (_, Some(Reason::Down)) => {}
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
            // A load lets nothing go, whatever becomes of its worker or host.
            (TicketKind::Open, _) => vec![id.maker.node],
            _ => Vec::new(),
        }
    }

    /// Whether the ticket may rightly still hold its handles, once the cluster is at rest.
    pub(super) fn may_linger(&self, facts: &TicketFacts) -> bool {
        let Ticket { id, kind, .. } = &facts.ticket;
        let is_present = |node| {
            let store = self.log.profile_of(node).store;
            self.view().members.values().any(|member| member.profile.store == store)
        };
        // A host goes on cancelling an open ticket in its next membership.
        let gets_through = |worker: &WorkerId| {
            self.is_member(worker.node) || *kind == TicketKind::Open && is_present(worker.node)
        };
        let is_over = facts.has_ended || facts.has_ttl || facts.cancellers.iter().any(gets_through);
        // The maker's host withdraws a ticket that nobody got, unless it has died or stays away.
        let can_withdraw = is_present(id.maker.node);
        !is_over
            && (facts.is_made || !can_withdraw)
            && match kind {
                TicketKind::Addressed(to) => {
                    to.iter().any(|worker| self.is_live(*worker) && !facts.loaders.contains(worker))
                }
                TicketKind::Reusable => self.is_live(id.maker),
                TicketKind::Open => true,
            }
    }
}

impl TicketFacts {
    /// An open ticket that nobody has begun to end.
    pub(super) fn is_untouched(&self) -> bool {
        self.ticket.kind == TicketKind::Open && self.is_made && !self.may_have_ended
    }
}
