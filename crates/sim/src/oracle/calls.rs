//! How calls end: with the right answer, or with an error that a fault explains.

use moorings_protocol::{
    CallId, Handle, NodeId, Outcome, Reason, TicketKind, Time, ValueId, WorkerId,
};

use super::{Oracle, Verdict, ensure, values::keepers};
use crate::cluster::{Cluster, Tag};

#[derive(Debug)]
pub struct Call {
    pub goal: Goal,
    /// What is fetched, what goes inside a new value, or what a ticket has.
    pub handles: Vec<Handle>,
    /// The ids that a put has been given so far.
    pub attempts: Vec<ValueId>,
    pub abandoned: bool,
    began: Time,
    /// The number of its node's view then.
    began_in_view: u64,
    /// How many nodes had been lost then, and which of its values some member surely had.
    losses_before: usize,
    within_reach: Vec<ValueId>,
}

/// Tickets are named by their index in [`Oracle::tickets`].
#[derive(Debug)]
pub enum Goal {
    Put {
        bytes: Tag,
        size: u64,
        carried: bool,
    },
    Fetch,
    /// Covers the messages to these workers up to this number.
    Flush(Vec<WorkerId>, u64),
    MakeTicket(usize),
    Load(usize),
    Cancel(usize),
}

impl Oracle {
    pub fn begin(
        &mut self,
        cluster: &Cluster,
        worker: WorkerId,
        id: CallId,
        goal: Goal,
        handles: Vec<Handle>,
    ) {
        let Some(machine) = self.workers.get(&worker).map(|worker| worker.machine) else { return };
        self.note_touched(&handles, machine);
        match goal {
            Goal::Fetch => self.note_copying(handles[0].value, 1 << machine),
            Goal::MakeTicket(_) => self.note_bundled(&handles),
            Goal::Load(index) if self.tickets[index].ticket.kind != TicketKind::Open => {}
            Goal::Load(index) | Goal::Cancel(index) => self.tickets[index].spenders += 1,
            _ => {}
        }
        let (began, began_in_view) =
            (cluster.now, cluster.node(machine).map_or(0, |n| n.view().number));
        let values = handles.iter().map(|handle| handle.value);
        let within_reach =
            values.filter(|value| self.is_within_reach(cluster, machine, &goal, *value)).collect();
        let call = Call {
            goal,
            handles,
            attempts: Vec::new(),
            abandoned: false,
            began,
            began_in_view,
            losses_before: self.lost.len(),
            within_reach,
        };
        self.workers.get_mut(&worker).map(|worker| worker.calls.insert(id, call));
    }

    /// Whether a value that was once lost is back on a member that this machine knows of. For the
    /// load of an open ticket, that member must have the ticket too.
    fn is_within_reach(&self, cluster: &Cluster, machine: usize, goal: &Goal, id: ValueId) -> bool {
        let Some(view) = cluster.node(machine).map(|node| node.view()) else { return false };
        let its_keepers = keepers(view, id);
        if !self.values[&id].was_lost
            || its_keepers.is_empty()
            || its_keepers.iter().any(|keeper| self.is_lost(*keeper))
        {
            return false;
        }
        let mut on_owner = self.listing(cluster, id).is_some_and(|listing| listing.size.is_some());
        let mut offering = self.offering(id);
        if let Goal::Load(index) = goal {
            let state = &self.tickets[*index];
            if !self.is_unspent(state, cluster.now, 1) {
                return false;
            } else if state.ticket.kind == TicketKind::Open {
                on_owner &= self.tickets_holding(cluster, id).contains(&state.ticket.id);
                offering &= self.bearers(state, id);
            }
        }
        let offers = |member: &NodeId| {
            !self.is_lost(*member) && offering & 1 << cluster.registry.machine_of(*member) != 0
        };
        on_owner || view.members.keys().any(offers)
    }

    pub(super) fn on_done(
        &mut self,
        cluster: &Cluster,
        worker: WorkerId,
        id: CallId,
        result: Result<Outcome, Reason>,
        bytes: Option<Tag>,
    ) -> Verdict {
        let Some(state) = self.workers.get_mut(&worker) else { return Ok(()) };
        let call = state.calls.remove(&id);
        ensure!(call.is_some(), Cause, "{worker} was answered twice for {id:?}");
        let Some(call) = call else { return Ok(()) };
        let gained = match result {
            Ok(outcome) => self.on_success(cluster, worker, call, outcome, bytes)?,
            Err(reason) => {
                let caused =
                    self.is_lost(worker.node) || self.has_cause(cluster, worker, &call, reason);
                ensure!(caused, Cause, "{worker} got {reason:?} for {call:?}");
                if let Goal::MakeTicket(index) = call.goal {
                    self.tickets[index].refused = true;
                    self.tickets[index].spent |= reason == Reason::Behind;
                }
                if let (Goal::Load(index), Reason::ValueLost | Reason::Abandoned) =
                    (&call.goal, reason)
                    && self.tickets[*index].ticket.kind == TicketKind::Open
                {
                    self.tickets[*index].spenders -= 1;
                }
                Vec::new()
            }
        };
        self.check_usable(worker, &gained)?;
        self.workers.entry(worker).and_modify(|worker| worker.handles.extend(gained));
        Ok(())
    }

    /// Returns the handles that the worker has gained.
    fn on_success(
        &mut self,
        cluster: &Cluster,
        worker: WorkerId,
        call: Call,
        outcome: Outcome,
        found: Option<Tag>,
    ) -> Result<Vec<Handle>, super::Violation> {
        let is_live = self.is_live(worker);
        match (call.goal, outcome) {
            (Goal::Put { size, carried, .. }, Outcome::Handle(handle)) => {
                let nested = !call.handles.is_empty();
                let right = call.attempts.contains(&handle.value)
                    && handle == Handle { size, carried, nested, ..handle };
                ensure!(right, RightBytes, "{worker} put {size} bytes, and got {handle:?}");
                if !carried {
                    self.on_saved(cluster, worker, handle.value)?;
                }
                return Ok(vec![handle]);
            }
            (Goal::Fetch, Outcome::Fetched { value, inner }) => {
                let written = &self.values[&call.handles[0].value];
                let right = found == Some(written.bytes) && inner == written.inner;
                ensure!(right, RightBytes, "{worker} read {found:?} and {inner:?} in {value}");
                self.on_unpacked(cluster, call.handles[0].value);
                return Ok(inner);
            }
            (Goal::Flush(receivers, last), Outcome::Nothing) => {
                for to in receivers.into_iter().filter(|to| self.is_owed(worker, *to)) {
                    let next = self.mail.get(&(worker, to)).and_then(|letters| letters.front());
                    let arrived = next.is_none_or(|(id, _)| *id > last);
                    ensure!(arrived, OnceInOrder, "{worker} flushed, and {to} lacks {next:?}");
                }
            }
            (Goal::MakeTicket(index), Outcome::Nothing) => {
                self.tickets[index].made_at = is_live.then_some(cluster.now);
                if let Some(node) = cluster.node(self.workers[&worker].machine) {
                    self.note_made(cluster, node.view(), index);
                }
            }
            (Goal::Load(index), Outcome::Nothing) => {
                let state = &mut self.tickets[index];
                match state.ticket.kind {
                    TicketKind::Addressed(_) => state.kept_for.retain(|other| *other != worker),
                    TicketKind::Open => self.note_spent(index, is_live),
                    TicketKind::Reusable => {}
                }
                self.on_loaded(&call.handles, call.began);
                return Ok(call.handles);
            }
            (Goal::Cancel(index), Outcome::Nothing) => self.note_spent(index, is_live),
            (goal, outcome) => {
                ensure!(false, RightBytes, "{worker} got {outcome:?} for {goal:?}");
            }
        }
        Ok(Vec::new())
    }

    /// What a worker on an expelled node is told binds nobody.
    fn note_spent(&mut self, index: usize, is_live: bool) {
        self.tickets[index].spent |= is_live;
        self.ended_tickets.extend(is_live.then_some(self.tickets[index].ticket.id));
    }

    fn has_cause(&self, cluster: &Cluster, worker: WorkerId, call: &Call, why: Reason) -> bool {
        let Some(node) = cluster.node(self.workers[&worker].machine) else { return true };
        let is_lost = call.handles.iter().any(|handle| {
            let value = &self.values[&handle.value];
            !handle.carried && (value.was_lost || value.forfeit)
        });
        let may_be_missing = call.handles.iter().any(|handle| {
            let value = &self.values[&handle.value];
            let is_back =
                call.within_reach.contains(&handle.value) && call.losses_before == self.lost.len();
            !handle.carried && (value.was_lost || value.forfeit) && !is_back
        });
        match (&call.goal, why) {
            (Goal::Put { .. }, Reason::NoBackup) => {
                let mut members = node.view().members.keys();
                members.all(|member| *member == worker.node || self.drained.contains(member))
            }
            (Goal::MakeTicket(index), Reason::NoBackup) => {
                self.tickets[*index].ticket.kind == TicketKind::Open
                    && cluster.settings.backups
                    && self.last_lone_view >= call.began_in_view
            }
            (Goal::Put { .. }, Reason::Draining) => self.drained.contains(&worker.node),
            (_, Reason::Abandoned | Reason::BackupFull) => call.abandoned,
            (Goal::Fetch | Goal::MakeTicket(_), Reason::ValueLost) => may_be_missing,
            (Goal::Flush(receivers, _), Reason::PeerGone) => {
                receivers.iter().any(|receiver| self.is_lost(receiver.node))
            }
            // An owner that never knew a group's tickets can't tell that one had already ended.
            (Goal::Load(index), Reason::ValueLost) => {
                let state = &self.tickets[*index];
                let has_ended = !self.is_unspent(state, cluster.now, 1);
                let is_in_doubt =
                    call.handles.iter().any(|h| self.may_stay_in_doubt(h.value.group()));
                if self.is_healed && state.ticket.kind == TicketKind::Open {
                    let is_known = !self.may_hold(state, cluster.now) && !is_in_doubt;
                    if is_known || self.outlasts_losses(state, cluster.now, 1) {
                        return false;
                    }
                }
                may_be_missing
                    || (has_ended && self.lost.len() > usize::from(cluster.settings.backups))
            }
            (Goal::Load(index), Reason::Expired) => {
                let state = &self.tickets[*index];
                let is_open = state.ticket.kind == TicketKind::Open;
                let is_repeat = matches!(state.ticket.kind, TicketKind::Addressed(_))
                    && !state.kept_for.contains(&worker);
                // An owner gives up on its oldest gaps, and then can't tell lost from freed.
                let is_given_up = call.handles.iter().any(|handle| {
                    self.given_up.contains(&handle.value.group())
                        && !self.stored.contains(&handle.value)
                });
                let is_forfeit = call.handles.iter().any(|h| self.values[&h.value].forfeit);
                let must_work = self.must_hold(state, cluster.now, is_open.into())
                    || self.outlasts_losses(state, cluster.now, 1);
                (is_lost && (is_given_up || (is_forfeit && !is_open))) || is_repeat || !must_work
            }
            (_, Reason::Behind) => node.view().number < cluster.registry.view.number,
            _ => false,
        }
    }
}
