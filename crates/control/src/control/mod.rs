//! One node's part in the log. It passes each input to the part that decides on it.

mod questions;
mod standing;
mod stopping;
mod tasks;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_protocol::{
    Flaw, NodeId, Time,
    table::{Entry, FromLog, ReadId, Table, ToLog},
};

use self::tasks::Task;
use crate::{
    Config, MOST_VOTERS, Output, Refusal, Route,
    context::Context,
    feed::Feed,
    follower::Follower,
    founding,
    leader::Leader,
    office::Office,
    packet::{Body, Here, Kin, LatestMembers, Packet, Question, Report},
};

const INVITE_EVERY: Duration = Duration::from_secs(1);
const MEMBERS_RECALLED: usize = 16;

/// Call [`Self::poll`] after any inputs, and at [`Self::next_timer`]. Time counts pauses.
pub struct Control {
    cx: Context,
    office: Office,
    leader: Option<Leader>,
    follower: Follower,
    feed: Feed,
    task: Option<Task>,
    /// Those that have asked how this node stands.
    greeters: BTreeSet<Route>,
    /// The host's reads that wait for entries, and the last entry that each needs.
    reads: Vec<(ReadId, u64)>,
    /// The leader's term and the next node on the way, as last told to the host.
    way: Option<(u64, Option<u64>)>,
    present_at: Time,
    invite_at: Time,
    is_listed: bool,
    is_settled: bool,
    has_resigned: bool,
    /// The store that it has last found at each address, if any, since it began to stop.
    occupants: BTreeMap<String, Option<u64>>,
    stranger: Option<String>,
    has_refused_invitation: bool,
    /// What the status was last made from.
    shown: Vec<u64>,
}

impl Control {
    /// A node that waits for a cluster at its join addresses.
    pub fn new(now: Time, config: Config) -> Self {
        Self {
            cx: Context::new(now, config),
            office: Office::default(),
            leader: None,
            follower: Follower::default(),
            feed: Feed::default(),
            task: None,
            greeters: BTreeSet::new(),
            reads: Vec::new(),
            way: None,
            present_at: now,
            invite_at: now,
            is_listed: false,
            is_settled: false,
            has_resigned: false,
            occupants: BTreeMap::new(),
            stranger: None,
            has_refused_invitation: false,
            shown: Vec::new(),
        }
    }

    /// A node that founds a new cluster at once. It is for launchers, which know that there is none.
    pub fn found(now: Time, config: Config, voters: usize) -> Self {
        assert!((1..=MOST_VOTERS).contains(&voters), "{}", Refusal::VoterCount);
        let mut control = Self::new(now, config);
        founding::found(&mut control.cx, voters);
        control.settle();
        control
    }

    pub fn on_packet(&mut self, now: Time, route: Route, bytes: &[u8]) {
        let Ok(packet) = postcard::from_bytes::<Packet>(bytes) else { return };
        if self.advance(now) {
            if let (Body::Here(here), Some((cluster, _))) = (&packet.body, &packet.lineage)
                && self.cx.table().is_some_and(|table| table.view.cluster != *cluster)
            {
                self.meet_other_cluster(&route, here);
            }
            if let Route::Address(address) = &route {
                self.note_occupant(address, Some(packet.from));
            }
            let kin = packet.kin(self.cx.table());
            self.meet(&route, kin);
            self.dispatch(route, kin, packet);
            self.settle();
        }
    }

    /// That connection has ended, after every packet that came along it.
    pub fn on_hang_up(&mut self, now: Time, route: &Route) {
        self.follower.on_hang_up(now, route);
    }

    pub fn on_host(&mut self, now: Time, message: ToLog) {
        if !self.advance(now) {
            return;
        }
        match message {
            ToLog::Request(request) => self.ask(Question::Request(request)),
            ToLog::Read(read) => self.ask(Question::Read(read)),
            ToLog::CatchUp => {
                if let Some((store, route)) =
                    self.follower.source().filter(|_| !self.hears_leader())
                {
                    self.follower.ask_again(&mut self.cx, store, route.clone());
                }
            }
        }
    }

    /// Gives up this node's vote for good. See [`crate::Status::may_stop`].
    pub fn resign(&mut self, now: Time) {
        (self.has_resigned, self.present_at) = (true, now);
        self.leader.iter_mut().for_each(|leader| leader.staffing.review_soon());
    }

    /// Resigns, and takes in no newcomer unless its vote is needed. If all the nodes are being restarted,
    /// that one would be left alone in a cluster that has ended.
    pub fn begin_to_stop(&mut self, now: Time) {
        self.cx.is_stopping = true;
        self.resign(now);
    }

    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        if self.advance(now) {
            if let Some(voter) = &mut self.office.voter {
                voter.tick(&mut self.cx);
            }
            self.settle();
            self.poll_task();
        }
        if self.cx.halt.is_none() {
            self.speak_up();
            self.poll_leader();
        }
        if let Some(halt) = self.cx.halt.clone() {
            self.end_task(Err(Refusal::Halted(halt)));
        } else {
            self.feed.poll(&mut self.cx);
            self.follower.poll(&mut self.cx);
            self.greet();
            let (applied, outputs) = (self.cx.applied(), &mut self.cx.outputs);
            let done = self.reads.extract_if(.., |(_, index)| Some(*index) <= applied);
            outputs.extend(done.map(|(read, _)| Output::Host(FromLog::Read(read))));
            self.announce_last_view();
        }
        let shown = self.status_inputs();
        if std::mem::replace(&mut self.shown, shown) != self.shown {
            self.cx.outputs.push(Output::Changed);
        }
        std::mem::take(&mut self.cx.outputs)
    }

    /// A host that wakes to many views would otherwise repair, and start puts again, for each.
    fn announce_last_view(&mut self) {
        let is_view = |output: &&Output| matches!(output, Output::Host(FromLog::Entry(_, it)) if matches!(**it, Entry::View { .. }));
        let has_several = self.cx.outputs.iter().filter(is_view).nth(1).is_some();
        if let Some(last) = self.cx.table().filter(|_| has_several).map(|it| it.view.number) {
            self.cx.outputs.insert(0, Output::Host(FromLog::Upcoming(last)));
        }
    }

    pub fn next_timer(&self) -> Time {
        let idle = self.cx.now + Duration::from_secs(60);
        if self.cx.halt.is_some() {
            return idle;
        }
        let voter = self.office.voter.as_ref();
        let timers = [
            voter.map(|voter| voter.next_timer()),
            self.leader.as_ref().zip(voter).and_then(|(leader, voter)| leader.next_timer(voter)),
            self.feed.next_timer(&self.cx),
            self.follower.next_timer(&self.cx),
            self.cx.replica.is_some().then_some(self.present_at),
            self.task.as_ref().map(Task::next_timer),
        ];
        timers.into_iter().flatten().min().unwrap_or(idle)
    }

    /// What this node has applied. None until it has a cluster.
    pub fn table(&self) -> Option<&Table> {
        self.cx.table()
    }

    /// The generation before this node's, if voters that were left out may still be in it. Keep it for the next
    /// process at this place, before acting on a poll's outputs. That process proves this one dead to them.
    pub fn outlived_generation(&self) -> Option<u64> {
        let roster = self.cx.roster().filter(|roster| !roster.left_out.is_empty())?;
        roster.generations.iter().nth_back(1).map(|parent| parent.id)
    }

    /// When this node's cluster was founded, if it has other nodes. Keep it for the next process at this
    /// place, which then takes no invitation from an earlier cluster.
    pub fn shared_founding(&self) -> Option<Duration> {
        self.cx.roster().filter(|_| !self.cx.is_alone()).map(|roster| roster.founded_at)
    }

    /// Those who joined last, if this node votes and they are news beside `kept`. Keep them for the next process
    /// at this place, before acting on a poll's outputs.
    pub fn latest_members(&self, kept: Option<&LatestMembers>) -> Option<LatestMembers> {
        let view = &self.cx.table().filter(|_| self.office.voter.is_some())?.view;
        let known = kept.filter(|it| it.cluster == view.cluster).and_then(|it| it.members.first());
        let known = known.map_or(NodeId(0), |(node, _)| *node);
        view.members.keys().next_back().filter(|latest| **latest > known)?;
        let latest = view.members.iter().rev().take(MEMBERS_RECALLED);
        let members = latest.map(|(node, member)| (*node, member.profile.clone())).collect();
        Some(LatestMembers { cluster: view.cluster, members })
    }

    /// The id under which this node takes part in Raft.
    pub fn voter_id(&self) -> Option<u64> {
        self.office.voter.as_ref().map(|voter| voter.id)
    }

    /// Whether one of the join addresses has turned out to lead to this node, by whatever name.
    pub fn is_at_join_address(&self) -> bool {
        self.follower.is_at_join_address
    }

    /// False if this node has halted.
    fn advance(&mut self, now: Time) -> bool {
        self.cx.now = self.cx.now.max(now);
        self.find_lead();
        self.cx.halt.is_none()
    }

    /// Follows up anything that may have changed the table, or Raft's state.
    fn settle(&mut self) {
        let cx = &mut self.cx;
        cx.belongs = cx.belongs || cx.table().is_some_and(|table| names(table, cx.me()));
        let recoveries = self.office.recoveries;
        if cx.halt.is_none() {
            self.office.sync(cx);
        }
        if let Some(voter) = &mut self.office.voter {
            voter.run(cx);
        }
        if cx.halt.is_none() {
            self.office.sync(cx);
        } else {
            self.office.voter = None;
        }
        if self.office.recoveries != recoveries {
            (self.leader, self.way) = (None, None);
            self.reads.clear();
        }
        self.find_lead();
        let cx = &self.cx;
        let leads = self.hears_leader() && cx.lead.is_some_and(|lead| lead.leader == cx.me());
        let voter = self.office.voter.as_ref().filter(|_| leads);
        self.leader.take_if(|leader| voter.is_none_or(|voter| voter.term() != leader.term));
        if let (Some(voter), Some(table), None) = (voter, cx.table(), &self.leader) {
            self.leader = Some(Leader::new(cx, table, voter));
        }
    }

    fn find_lead(&mut self) {
        let cx = &self.cx;
        let own = self.office.voter.as_ref().and_then(|voter| voter.lead(cx));
        // What another says of this node is older than what it knows itself.
        let lead = own.or(self.follower.lead(cx.now).filter(|lead| lead.leader != cx.me()));
        self.cx.lead = lead.filter(|_| cx.replica.is_some() && cx.halt.is_none());
        if self.cx.lead.is_some() {
            self.cx.note_cluster_lives();
        }
    }

    /// Whether this node takes part in Raft, and has a leader there.
    fn hears_leader(&self) -> bool {
        self.cx.lead.is_some_and(|lead| lead.hops == 0)
    }

    /// What follows from who the sender is, whatever it says.
    fn meet(&mut self, route: &Route, kin: Kin) {
        match (kin, route) {
            (Kin::Newer { .. }, _) => {
                self.office.stop_voting();
                self.cx.superseded = self.cx.roster().and_then(|roster| roster.generation());
            }
            (Kin::Older { fork }, _) => {
                self.cx.note_laggard(fork);
                self.greeters.insert(route.clone());
            }
            (Kin::Stranger, Route::Address(address)) => self.stranger = Some(address.clone()),
            (Kin::Same, Route::Address(address)) => {
                self.stranger.take_if(|it| it == address);
                self.cx.ceded.remove(route);
            }
            _ => {}
        }
    }

    /// A join address is the later cluster's. A free node starts afresh, to follow one that has a leader.
    fn meet_other_cluster(&mut self, route: &Route, here: &Here) {
        let own = self.cx.roster().map(|roster| roster.founded_at);
        let is_join_address =
            matches!(route, Route::Address(it) if self.cx.config.join.contains(it));
        let is_at_join_address = self.follower.is_at_join_address;
        if here.founded_at < own {
            self.greeters.extend((!is_join_address).then(|| route.clone()));
        } else if here.founded_at > own && is_join_address {
            // The last node of a cluster that is being stopped is alone too.
            *self.cx.ceded.entry(route.clone()).or_default() |= !here.is_alone;
        }
        let is_invited = here.invites && (is_join_address || is_at_join_address);
        if is_invited && here.lead.is_some() && here.founded_at >= own && self.cx.is_free() {
            self.forget_cluster();
        }
    }

    fn forget_cluster(&mut self) {
        let is_at_join_address = self.follower.is_at_join_address;
        (self.cx.replica, self.office, self.follower, self.feed) = Default::default();
        self.follower.is_at_join_address = is_at_join_address;
        self.cx.ceded.clear();
    }

    fn dispatch(&mut self, route: Route, kin: Kin, Packet { from, lineage, body }: Packet) {
        let is_refused = kin == Kin::Waiting && self.takes_nobody_in();
        let cx = &mut self.cx;
        let may_follow_it = matches!(kin, Kin::Same | Kin::Inviter | Kin::Newer { .. });
        let may_feed_it = matches!(kin, Kin::Same | Kin::Waiting | Kin::Older { .. });
        // A leader has every committed entry in its own log.
        let is_elected = self.office.voter.as_ref().is_some_and(|voter| voter.is_elected());
        // The node that recovers must catch up with the others, and its own table makes the fork.
        let is_led = cx.lead.is_some() || matches!(&body, Body::Feed(it) if it.lead.is_some());
        let may_apply = is_led || matches!(self.task, Some(Task::Recovery(_)));
        let is_sealed = kin == Kin::Same
            && self.office.refuses_entries(from, may_apply)
            && !cx.config.settings.has(Flaw::ApplyWhenSealed);
        match body {
            Body::Feed(_) | Body::Page(_) if is_sealed => {}
            Body::Here(_) | Body::Follow(_) if is_refused => {}
            Body::Here(_) if from == cx.me() => self.follower.is_at_join_address = true,
            Body::Here(here) => {
                if here.wants_answer && cx.replica.is_some() {
                    self.greeters.insert(route.clone());
                }
                let is_outdated = matches!(route, Route::Caller(_))
                    && here.founded_at < cx.config.last_founded_at;
                self.has_refused_invitation |= kin == Kin::Inviter && here.invites && is_outdated;
                if may_follow_it && (here.invites && !is_outdated || kin != Kin::Inviter) {
                    if here.belongs {
                        cx.note_cluster_lives();
                    }
                    self.follower.on_here(cx, from, route, kin, &here);
                }
            }
            Body::Follow(applied) if may_feed_it && cx.replica.is_some() => {
                let is_lost = matches!(kin, Kin::Older { fork } if cx.is_lost(applied, fork));
                // It keeps its table and its workers until an operator has accepted the loss.
                if !(is_lost && cx.table().is_some_and(|table| table.is_in_doubt)) {
                    self.feed.on_follow(cx.now, from, route, applied.filter(|_| !is_lost));
                    self.feed.hurry(cx.now, from);
                }
            }
            Body::Pull { index, offset } if may_feed_it => {
                self.feed.on_pull(cx, route, index, offset)
            }
            Body::Feed(feed) if may_follow_it && kin != Kin::Inviter && !is_elected => {
                self.follower.on_feed(cx, from, route, kin, feed);
            }
            Body::Page(page) if may_follow_it && !is_elected => {
                if cx.is_beyond(kin) {
                    // Its snapshots, and what it has sent, go by numbers that will be used again.
                    self.feed = Feed::default();
                }
                self.follower.on_page(cx, from, route, kin, page);
            }
            Body::Survey { round, seal } => {
                if let Some(seal) = seal.filter(|_| kin == Kin::Same) {
                    self.office.on_seal(cx.now, seal);
                }
                let is_founding = matches!(self.task, Some(Task::Init(_)));
                let theirs = lineage.as_ref().and_then(|(_, line)| line.last());
                let recalls_later = theirs.is_some_and(|it| {
                    cx.superseded == Some(it.id) || cx.config.outlived.contains(&it.id)
                });
                let report = Report { is_founding, recalls_later, ..self.office.report(cx, round) };
                cx.send(route, Body::Report(Box::new(report)));
            }
            Body::Report(report) => match &mut self.task {
                Some(Task::Init(init)) => init.on_report(&route, &report),
                Some(Task::Recovery(recovery)) => recovery.on_report(cx, kin, *report),
                _ => {}
            },
            _ if kin != Kin::Same => {}
            Body::Up(up) => self.on_up(from, route, up),
            Body::Down { path, answer } => self.pass_down(path, answer),
            Body::Raft(bytes) => {
                let voter = self.office.voter.as_mut();
                if let Some(applied) = voter.and_then(|it| it.on_raft(cx, from, &route, &bytes)) {
                    self.feed.on_follow(cx.now, from, route, Some(applied));
                }
            }
            Body::Knock { voter, learner } => {
                if let Some(own) = &mut self.office.voter {
                    own.on_knock(cx, voter, learner);
                }
            }
            Body::Knocked { learner, by } => {
                if let Some(leader) = &mut self.leader {
                    leader.staffing.on_knocked(learner, by);
                }
            }
            Body::Follow(_) | Body::Pull { .. } | Body::Feed(_) | Body::Page(_) => {}
        }
    }

    /// Answers those that asked. A voter also invites whoever waits at a join address, and calls on those
    /// that a recovery left out.
    fn greet(&mut self) {
        if self.hears_leader() && self.cx.now >= self.invite_at {
            self.invite_at = self.cx.now + INVITE_EVERY;
            let config = &self.cx.config;
            let others = config.join.iter().filter(|address| **address != config.profile.address);
            self.greeters.extend(others.cloned().map(Route::Address));
            // A survey shows this generation, and invites no new node that has such an address.
            for address in self.cx.roster().map(|it| it.left_out.clone()).unwrap_or_default() {
                self.cx.send(Route::Address(address), Body::Survey { round: 0, seal: None });
            }
        }
        for route in std::mem::take(&mut self.greeters) {
            self.cx.send_here(route, false);
        }
    }
}

fn names(table: &Table, store: u64) -> bool {
    table.roster.voter_id(store).is_some()
        || table.roster.arbiter_id(store).is_some()
        || table.view.known().any(|(_, profile)| profile.store == store)
}
