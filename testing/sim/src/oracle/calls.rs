//! How calls end: with the right answer, or with an error that a fault explains.

use moorings_protocol::{
    CallId, Handle, NodeId, Outcome, Reason, TicketKind, Time, ValueId, WorkerId,
};

use super::{Oracle, Verdict, Violation, Worker, damage::Fate, ensure};
use crate::cluster::{Cluster, Tag};

#[derive(Debug)]
pub struct Call {
    pub goal: Goal,
    /// What is fetched, what goes inside a new value, or what a ticket has.
    pub handles: Vec<Handle>,
    /// The ids that a put has been given so far.
    pub attempts: Vec<ValueId>,
    pub abandoned: bool,
    pub began: Time,
    /// The number of its node's view then.
    pub began_in_view: u64,
}

/// Tickets are named by their index in [`Oracle::tickets`].
#[derive(Clone, Debug)]
pub enum Goal {
    Put {
        bytes: Tag,
        size: u64,
        is_body: bool,
    },
    Fetch,
    /// Covers the messages to these workers up to this number.
    Flush(Vec<WorkerId>, u64),
    /// The same for these hosts, or their deputies.
    Secure(Vec<NodeId>, u64),
    MakeTicket(usize),
    Load(usize),
    Cancel(usize),
}

impl Oracle {
    pub fn begin(
        &mut self,
        cluster: &Cluster,
        by: WorkerId,
        id: CallId,
        goal: Goal,
        handles: Vec<Handle>,
    ) {
        let Some(machine) = self.workers.get(&by).map(|worker| worker.machine) else { return };
        self.note_touched(&handles, machine);
        match goal {
            Goal::Put { .. } | Goal::MakeTicket(_) => {
                handles.iter().for_each(|handle| self.value(handle.value).was_bundled = true);
            }
            Goal::Cancel(index) => self.tickets[index].spenders += 1,
            _ => {}
        }
        let (began, began_in_view) =
            (cluster.now, cluster.node(machine).map_or(0, |node| node.view().number));
        let call =
            Call { goal, handles, attempts: Vec::new(), abandoned: false, began, began_in_view };
        self.workers.get_mut(&by).map(|worker| worker.calls.insert(id, call));
    }

    pub fn is_open(&self, ticket: usize) -> bool {
        self.tickets[ticket].ticket.kind == TicketKind::Open
    }

    /// No call waits for a group that is down.
    pub(super) fn check_none_waits_while_down(&self, cluster: &Cluster) -> Verdict {
        for (id, worker) in &self.workers {
            let Some(view) = cluster.node(worker.machine).map(|node| node.view()) else { continue };
            for call in worker.calls.values() {
                // A group that went down later may have answered first, and the call waits for another.
                let began_down = |handle: &Handle| {
                    let group = view.group_of(handle.value);
                    group.is_some_and(|g| {
                        g.owner.is_none() && (1..=call.began_in_view).contains(&g.owner_since)
                    })
                };
                let is_down = |h: &Handle| view.is_down(h.value.group());
                let is_stuck = match call.goal {
                    Goal::Put { .. } | Goal::Flush(..) | Goal::Secure(..) | Goal::Cancel(_) => {
                        false
                    }
                    Goal::MakeTicket(index) if !self.is_open(index) => false,
                    _ => call.handles.iter().any(began_down) || call.handles.iter().all(is_down),
                };
                ensure!(!is_stuck, Progress, "{id} waits for a group that is down: {call:?}");
            }
        }
        Ok(())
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
        let is_about_ticket =
            matches!(call.goal, Goal::MakeTicket(_) | Goal::Load(_) | Goal::Cancel(_));
        match result {
            Ok(outcome) => {
                let gained = self.on_success(cluster, worker, call, outcome, bytes)?;
                self.check_usable(cluster, worker, &gained)?;
                self.workers.entry(worker).and_modify(|worker| worker.handles.extend(gained));
            }
            Err(reason) => self.on_failure(cluster, worker, &call, reason)?,
        }
        if is_about_ticket { self.check_tickets(cluster) } else { Ok(()) }
    }

    /// Returns the handles that the worker has gained.
    fn on_success(
        &mut self,
        cluster: &Cluster,
        worker: WorkerId,
        call: Call,
        outcome: Outcome,
        found: Option<Tag>,
    ) -> Result<Vec<Handle>, Violation> {
        match (call.goal, outcome) {
            (Goal::Put { size, is_body, .. }, Outcome::Handle(handle)) => {
                let right = call.attempts.contains(&handle.value)
                    && handle == Handle { size, is_body, ..handle };
                ensure!(right, RightBytes, "{worker} put {size} bytes, and got {handle:?}");
                let hosts = self.values[&handle.value].ever_stored_on.count_ones() as usize;
                let enough = is_body || hosts >= cluster.settings.copies;
                ensure!(enough, Saved, "{worker} was told that {handle:?} is saved, too soon");
                if !is_body {
                    self.check_racks(cluster, worker, handle)?;
                }
                return Ok(vec![handle]);
            }
            (Goal::Fetch, Outcome::Fetched(value)) => {
                let written = &self.values[&call.handles[0].value];
                ensure!(
                    found == Some(written.bytes),
                    RightBytes,
                    "{worker} read {found:?} in {value}"
                );
                let is_back = self.called_lost.contains(&(worker.node, value));
                ensure!(!is_back, StaysLost, "{worker} read {value}");
                return Ok(written.inner.clone());
            }
            (Goal::Flush(receivers, last), Outcome::Nothing) => {
                for to in receivers.into_iter().filter(|to| self.is_owed(worker, *to)) {
                    let next = self.mail.get(&(worker, to)).and_then(|letters| letters.front());
                    let arrived = next.is_none_or(|(id, _)| *id > last);
                    ensure!(arrived, OnceInOrder, "{worker} flushed, and {to} lacks {next:?}");
                }
            }
            (Goal::Secure(hosts, last), Outcome::Nothing) => {
                self.note_secured(worker, &hosts, last)
            }
            (Goal::MakeTicket(index), Outcome::Nothing) => {
                self.tickets[index].made_at = Some(cluster.now);
                if self.must_hold(&self.tickets[index], cluster.now) {
                    self.check_all_is_kept(cluster)?;
                }
            }
            (Goal::Load(index), Outcome::Nothing) => {
                let state = &mut self.tickets[index];
                if let TicketKind::Addressed(_) = state.ticket.kind {
                    state.kept_for.retain(|other| *other != worker);
                }
                return Ok(self.tickets[index].outer().to_vec());
            }
            (Goal::Cancel(index), Outcome::Nothing) => self.note_spent(index),
            (goal, outcome) => {
                ensure!(false, RightBytes, "{worker} got {outcome:?} for {goal:?}");
            }
        }
        Ok(Vec::new())
    }

    fn on_failure(&mut self, cluster: &Cluster, to: WorkerId, call: &Call, why: Reason) -> Verdict {
        ensure!(self.has_cause(cluster, to, call, why), Cause, "{to} got {why:?} for {call:?}");
        if why == Reason::ValueLost {
            self.note_called_lost(to, call);
        }
        match (&call.goal, why) {
            (Goal::Fetch, Reason::ValueLost)
                if self.is_live(to) && self.is_unreadable(cluster, &call.handles[0]) =>
            {
                self.value(call.handles[0].value).fate = Fate::Lost;
            }
            (&Goal::MakeTicket(index), _) => {
                self.tickets[index].refused = true;
                self.tickets[index].spent |= matches!(why, Reason::Behind | Reason::NoBackup);
            }
            (&Goal::Load(index), Reason::Expired | Reason::ValueLost) if self.is_open(index) => {
                self.note_ending(index, to);
            }
            // This can be tried again, so it must have ended nothing.
            (&Goal::Cancel(index), Reason::Behind) => self.tickets[index].spenders -= 1,
            _ => {}
        }
        Ok(())
    }

    /// A ticket call does not say which value it means, so it counts if only one can be meant.
    fn note_called_lost(&mut self, worker: WorkerId, call: &Call) {
        let meant: Vec<&Handle> = match call.goal {
            Goal::MakeTicket(index) | Goal::Load(index) if self.is_live(worker) => {
                let is_lost = |h: &&Handle| self.lost_groups.contains(&h.value.group());
                self.tickets[index].outer().iter().filter(is_lost).collect()
            }
            Goal::Fetch => call.handles.iter().collect(),
            _ => Vec::new(),
        };
        if let [handle] = meant[..] {
            self.called_lost.insert((worker.node, handle.value));
        }
    }

    pub fn note_spent(&mut self, index: usize) {
        self.tickets[index].spent = true;
        self.ended_tickets.insert(self.tickets[index].ticket.id);
        self.ending.remove(&self.tickets[index].ticket.id);
    }

    /// That worker's node has begun to end an open ticket.
    pub fn note_ending(&mut self, index: usize, by: WorkerId) {
        let state = &mut self.tickets[index];
        let id = state.ticket.id;
        state.spent = true;
        if self.ended_tickets.insert(id) || self.ending.contains_key(&id) {
            self.ending.entry(id).or_default().push(by.node);
        }
    }

    /// A host goes on ending tickets in its next membership.
    pub(super) fn note_ends(&mut self, cluster: &Cluster) {
        self.ending.retain(|ticket, loaders| {
            !loaders.iter().any(|loader| {
                let host = *self.returned_as.get(loader).unwrap_or(loader);
                let node = cluster.node(cluster.log.machine_of(host));
                node.is_some_and(|node| node.id() == host && !node.is_ending(*ticket))
            })
        });
    }

    /// These have gone with their host.
    pub(super) fn lose_workers(&mut self, is_lost: impl Fn(&WorkerId, &Worker) -> bool) {
        self.workers.retain(|id, worker| !is_lost(id, worker));
    }

    fn has_cause(&self, cluster: &Cluster, worker: WorkerId, call: &Call, why: Reason) -> bool {
        let machine = self.workers[&worker].machine;
        let Some(node) = cluster.node(machine) else { return true };
        let is_lost = |h: &Handle| self.lost_groups.contains(&h.value.group());
        let unheard_of = |handle: &Handle| {
            let mut openings = cluster.log.openings.iter();
            openings
                .find(|it| it.group == handle.value.group() && !node.view().knows_group(it.group))
        };
        let is_down = |handle: &Handle| {
            let group = node.view().group_of(handle.value);
            group.is_some_and(|group| group.keepers.iter().all(|keeper| self.is_lost(*keeper)))
                // Only a ticket can come ahead of the word of its group.
                // The daemon makes such a call again in each view, so no worker sees this.
                || matches!(call.goal, Goal::Load(_) | Goal::Cancel(_))
                    && unheard_of(handle).is_some_and(|it| node.view().has_expelled(it.keepers[0].0))
        };
        match (&call.goal, why) {
            (Goal::Put { is_body: true, .. }, Reason::Down | Reason::PeerGone) => {
                self.may_seem_silent(cluster, call.began)
            }
            // A `publish` goes on after this.
            (Goal::Secure(..), Reason::NoBackup) => {
                node.view().members.len() <= 2 && self.may_seem_silent(cluster, call.began)
            }
            (Goal::Put { .. }, Reason::NoBackup) => {
                let others = node.view().members.keys().filter(|member| **member != worker.node);
                let backups = others.filter(|member| !self.drained.contains(member));
                1 + backups.count() < cluster.settings.copies
            }
            (&Goal::MakeTicket(index), Reason::NoBackup | Reason::BackupGone) => {
                let (view, handles) = (node.view(), &self.tickets[index].ticket.handles);
                let has_one_host = handles.iter().filter_map(|h| view.group_of(h.value)).any(|g| {
                    let members = view.members.iter();
                    members.filter(|(id, m)| !m.draining || g.keepers.contains(id)).count() == 1
                });
                self.is_open(index) && cluster.settings.copies > 1 && has_one_host
            }
            (Goal::Put { .. }, Reason::Draining) => self.drained.contains(&worker.node),
            (Goal::Put { .. }, Reason::BackupFull) => {
                call.abandoned && call.attempts.iter().any(|value| cluster.refused.contains(value))
            }
            (&Goal::MakeTicket(index), Reason::BackupFull) => {
                let handles = &self.tickets[index].ticket.handles;
                let has_one_copy = |value| {
                    node.view().group_of(value).is_some_and(|group| group.keepers.len() == 1)
                        && cluster.refused.iter().any(|other| other.group() == value.group())
                };
                self.is_open(index)
                    && cluster.settings.copies > 1
                    && handles.iter().any(|handle| has_one_copy(handle.value))
            }
            (_, Reason::Abandoned) => call.abandoned,
            (Goal::Flush(receivers, _), Reason::PeerGone) => {
                receivers.iter().any(|receiver| self.is_lost(receiver.node))
            }
            (Goal::Fetch, Reason::ValueLost) if self.is_unreadable(cluster, &call.handles[0]) => {
                true
            }
            (Goal::Fetch, Reason::Down)
                if self.awaits_absent_keeper(machine, node, call.handles[0].value) =>
            {
                true
            }
            (Goal::Fetch | Goal::MakeTicket(_) | Goal::Load(_), Reason::Down) => {
                call.handles.iter().any(is_down)
            }
            (Goal::Cancel(index), Reason::Down) => {
                self.tickets[*index].ticket.handles.iter().any(is_down)
            }
            // Promise 4: an expelled worker's handles are dead, and its values may have been freed.
            (Goal::Fetch | Goal::MakeTicket(_), Reason::ValueLost) => {
                self.is_lost(worker.node) || call.handles.iter().any(is_lost)
            }
            (Goal::Load(index), Reason::ValueLost) => {
                self.tickets[*index].outer().iter().any(is_lost)
            }
            (Goal::Load(index), Reason::Expired) => {
                let state = &self.tickets[*index];
                !self.must_hold(state, cluster.now)
            }
            (Goal::Load(index) | Goal::Cancel(index), Reason::Behind)
                if self.tickets[*index]
                    .ticket
                    .handles
                    .iter()
                    .any(|it| unheard_of(it).is_some()) =>
            {
                true
            }
            (_, Reason::Behind) => node.view().number < cluster.log.view.number,
            _ => false,
        }
    }
}
