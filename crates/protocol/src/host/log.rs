//! A host's side of the log: its copy of the table, what it asks for, and the memberships that follow.

use std::{sync::Arc, time::Duration};

use super::{Host, HostEvent, TURNS};
use crate::{
    Change, Event, Flaw, Node, NodeId, Step, Time, View,
    membership::{
        Finding,
        reach::{LOOK_EVERY, Reach},
        suspects::suspects,
    },
    placement::wishes::Wishes,
    table::{Entry, FromLog, Objection, Op, OpId, ReadId, Table, ToLog},
};

/// The feed brings entries this often anyway.
const CATCH_UP_EVERY: Duration = Duration::from_millis(20);

impl Host {
    /// Absent until the log has given its first snapshot.
    pub fn table(&self) -> Option<&Table> {
        self.table.as_ref()
    }

    /// Its [`HostEvent::Result`] comes unless this membership ends first. Only a member may submit one.
    pub fn submit(&mut self, op: Op) -> OpId {
        self.proposer.submit(op)
    }

    /// False if it has been sent, and so may yet be applied.
    pub fn withdraw_op(&mut self, id: OpId) -> bool {
        self.proposer.withdraw(id)
    }

    /// Once [`Self::has_read`] this, the table has all that was committed before now.
    pub fn read(&mut self) -> ReadId {
        self.proposer.read()
    }

    pub fn has_read(&self, read: ReadId) -> bool {
        self.proposer.has_read(read)
    }

    /// Something waits for entries that this host has not had.
    pub fn catch_up(&mut self) {
        if self.next_catch_up <= self.now {
            self.next_catch_up = self.now + CATCH_UP_EVERY;
            self.to_log.push_back(ToLog::CatchUp);
        }
    }

    /// Asks for an operator's drain, expulsion or death, until a view shows it or this membership ends.
    /// The leader weighs another node's death first. A host that orders its own end does not come back.
    pub fn order(&mut self, change: Change) {
        let Some(me) = self.node.as_ref().map(Node::id) else { return };
        if change == Change::Dead(me) {
            return self.leave();
        }
        if change == Change::Expel(me) {
            self.membership.retire();
        }
        self.wishes.order(change);
    }

    /// Takes back one order. What the leader has already appended may still be committed.
    pub fn withdraw(&mut self, change: &Change) {
        self.wishes.withdraw(change);
    }

    /// Says that this process is ending, so that its store is struck at once.
    pub fn leave(&mut self) {
        self.membership.leave();
    }

    /// Whether the view has no place for this store.
    pub fn has_left(&self) -> bool {
        self.table.as_ref().is_none_or(|table| self.membership.id_in(&table.view).is_none())
    }

    pub fn objection_to_death(&self, node: NodeId) -> Option<Objection> {
        let table = self.table.as_ref().filter(|_| self.has_fresh_beats());
        table.map_or(Some(Objection::NoLeader), |table| table.objection_to_death(node))
    }

    /// Gives a clock that goes on while the process is paused, as that of [`Self::tick`] need not. Call it
    /// before each tick, and before each burst of [`Self::on_log`].
    pub fn note_running(&mut self, clock: Time) {
        let until = self.membership.lease().until();
        self.membership.note_running(clock);
        self.note_lease(until);
    }

    /// Whether this may change the node's view, or end its membership. Entries about names can come by
    /// the thousand, and do neither.
    pub fn may_change_view(&self, input: &FromLog) -> bool {
        let has_skipped = || {
            (self.node.as_ref().zip(self.table.as_ref()))
                .is_some_and(|(node, table)| node.view().number < table.view.number)
        };
        match input {
            FromLog::Snapshot(_) => true,
            FromLog::Entry(_, entry) => !matches!(**entry, Entry::Batches(_)) || has_skipped(),
            FromLog::Upcoming(_) | FromLog::Read(_) | FromLog::Leader => false,
        }
    }

    pub fn on_log(&mut self, input: FromLog) {
        if let FromLog::Snapshot(new) = &input
            && let Some(old) = self.table.take_if(|old| new.departs_from(old))
        {
            self.membership.depart(old, new);
            if self.node.is_some() {
                self.end_membership(HostEvent::Expelled);
            }
        }
        match (input, &mut self.table) {
            (FromLog::Snapshot(new), Some(table)) if new.index < table.index => {}
            (FromLog::Snapshot(new), table) => {
                table.iter().for_each(|old| self.membership.look_for_own_death(old, &new));
                self.membership.names_changed_at = new.index;
                (*table, self.upcoming_view) = (Some(*new), 0);
                self.review_table(true);
                self.events.push_back(HostEvent::Snapshot);
                self.take_results();
            }
            (FromLog::Entry(index, entry), Some(table)) if index > table.index => {
                let view = table.view.number;
                let effects = table.apply(index, &entry);
                let is_new_view = table.view.number != view;
                let has_batches = matches!(*entry, Entry::Batches(_));
                if has_batches {
                    self.membership.names_changed_at = index;
                }
                let is_news = !effects.is_empty() || has_batches;
                // What is said of names must come after the view.
                let has_skipped = is_news && std::mem::take(&mut self.upcoming_view) > view;
                if is_new_view || has_skipped || matches!(*entry, Entry::Beat(_)) {
                    self.review_table(is_new_view);
                }
                self.events.extend(effects.into_iter().map(HostEvent::Effect));
                self.take_results();
            }
            (FromLog::Read(read), Some(table)) => {
                self.proposer.on_read(read);
                self.membership.on_read(&table.view);
                self.events.push_back(HostEvent::Read(read));
            }
            (FromLog::Upcoming(view), _) => self.upcoming_view = view,
            (FromLog::Leader, _) => {
                self.proposer.on_leader();
                self.membership.hurry();
                self.wishes.repeat();
            }
            (FromLog::Entry(..) | FromLog::Read(_), _) => {}
        }
    }

    /// The next thing to tell the log. Take them all after each tick, once its events have been handled.
    pub fn poll_log(&mut self) -> Option<ToLog> {
        if self.to_log.is_empty() {
            self.ask_about_membership();
            self.ask_for_changes();
        }
        self.to_log.pop_front().or_else(|| {
            let me = self.node.as_ref().map_or(NodeId(0), Node::id);
            self.proposer.poll(self.now, me, self.table.as_ref()?)
        })
    }

    /// When [`Self::poll_log`] next has something.
    pub(super) fn next_for_log(&self) -> Option<Time> {
        let queued = (!self.to_log.is_empty()).then_some(Time::ZERO);
        let wishes = self.node.as_ref().map(|_| self.wishes.next_timer());
        let timers = [self.membership.next_request_at(), wishes, self.proposer.next_timer()];
        timers.into_iter().flatten().filter(|_| self.table.is_some()).chain(queued).min()
    }

    /// Tries the members that an expelled host must reach, or the absent keepers that are said to be dead.
    pub(super) fn seek(&mut self) {
        let Some(table) = self.table.as_ref().filter(|_| self.next_seek <= self.now) else {
            return;
        };
        let accused = table.liveness.opinions.accused.iter().copied();
        let sought = match self.node {
            Some(_) => accused.filter(|node| table.view.absent.contains_key(node)).collect(),
            None => self.membership.sought(table),
        };
        if !sought.is_empty() {
            self.next_seek = self.now + LOOK_EVERY * 2;
            self.events.push_back(HostEvent::Seek(table.view.clone(), sought));
        }
    }

    fn ask_about_membership(&mut self) {
        let Some(table) = &self.table else { return };
        let requests =
            self.membership.take_requests(self.now, table, &self.reach, self.node.as_ref());
        self.to_log.extend(requests.into_iter().map(ToLog::Request));
    }

    fn ask_for_changes(&mut self) {
        let (Some(node), Some(table)) = (&mut self.node, &self.table) else { return };
        if node.take_wish_for_view() {
            self.wishes.review_at(self.now);
        }
        if self.now < self.wishes.next_timer() || node.view().number < table.view.number {
            return;
        }
        let mut changes = node.wanted_changes(self.reach.health());
        // A silent keeper may be about to have the only other copy.
        changes.retain(|change| match *change {
            Change::Step { group, step: Step::Drop(surplus), .. }
                if self.reach.health().unheard.contains(&surplus) =>
            {
                let mut keepers = node.view().groups[&group].keepers.iter();
                !keepers.any(|keeper| {
                    *keeper != surplus
                        && self.reach.is_late(*keeper)
                        && !self.reach.health().unheard.contains(keeper)
                })
            }
            _ => true,
        });
        let rest = self.reopening.rests_until(self.now);
        if rest.is_some() {
            changes.retain(|change| !matches!(change, Change::Open(_) | Change::OpenAimed(_)));
        }
        let requests =
            self.wishes.take_requests(self.now, &self.settings, (node.id(), table), changes);
        self.to_log.extend(requests.into_iter().map(ToLog::Request));
        rest.into_iter().for_each(|end| self.wishes.review_at(end));
    }

    fn review_table(&mut self, is_new_view: bool) {
        let Some(table) = &self.table else { return };
        let (view, until) = (table.view.clone(), self.membership.lease().until());
        let has_suspects = suspects(&view, &table.liveness).next().is_some();
        if self.node.is_none() {
            self.companions.find(self.membership.profile(), table);
        }
        self.companions.review(table);
        match self.membership.review(table, &self.reach) {
            Finding::Member(me) => {
                self.install(me, &view);
                self.review_racks();
                self.note_lease(until);
                if has_suspects || self.reach.health().is_isolated {
                    self.next_look = Some(self.now);
                }
            }
            Finding::Expelled => self.end_membership(HostEvent::Expelled),
            Finding::Outside if is_new_view => self.membership.hurry(),
            Finding::Outside => {}
            Finding::Mismatch(why) => self.end_membership(HostEvent::Mismatch(why)),
        }
        if self.node.is_none() {
            self.review_freeze();
        }
    }

    fn note_lease(&mut self, before: Time) {
        let until = self.membership.lease().until();
        self.events.extend((until != before).then_some(HostEvent::LeaseUntil(until)));
    }

    fn take_results(&mut self) {
        let results = self.table.iter().flat_map(|table| self.proposer.take_results(table));
        self.events.extend(results.map(|(id, result)| HostEvent::Result(id, result)));
    }

    fn install(&mut self, me: NodeId, view: &Arc<View>) {
        let is_over = view.number < self.upcoming_view;
        if self.node.as_ref().is_some_and(|node| is_over || node.view().number >= view.number) {
            return;
        }
        self.collect_node_events();
        if !self.settings.has(Flaw::NoProbes) {
            self.probes.install(self.now, &self.settings, me, view);
        }
        if !self.settings.has(Flaw::NoCutOff) {
            self.links.retain(|peer, _| !view.has_expelled(*peer));
            self.written_to.retain(|peer| !view.has_expelled(*peer));
        }
        let node = self.node.get_or_insert_with(|| {
            Node::new(me, view, self.settings.clone(), std::mem::take(&mut self.store))
                .with_deputies()
        });
        if self.is_stopping {
            node.begin_to_stop();
        }
        self.reopening.install(self.now, me, node.view(), view);
        node.advance(self.now);
        node.install(view.clone());
        self.events.push_back(HostEvent::View(node.view().clone()));
        for peer in self.links.keys().copied().collect::<Vec<_>>() {
            self.handle_incoming(peer);
        }
        self.review_deputies();
        self.turns_left = TURNS;
        self.wishes.review_at(Time::ZERO);
    }

    fn end_membership(&mut self, why: HostEvent) {
        self.collect_node_events();
        self.links.clear();
        self.safekeeping = Default::default();
        self.written_to.clear();
        self.canvassed.clear();
        if let Some(node) = self.node.take() {
            let (store, unwanted) = node.into_store();
            self.store = store;
            self.events.extend(unwanted.into_iter().map(|v| HostEvent::Node(Event::Discard(v))));
        }
        (self.reach, self.wishes) = (Reach::default(), Wishes::default());
        self.proposer.end_membership();
        self.events.push_back(why);
    }
}
