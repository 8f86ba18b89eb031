//! One node's part in the log. It passes each input to the part that decides on it.

use std::{collections::BTreeSet, time::Duration};

use moorings_protocol::{
    Flaw, Time,
    table::{FromLog, ReadId, Table, ToLog},
};

use crate::{
    Command, Config, Halt, MOST_VOTERS, Outcome, Output, Party, Refusal, Route, Status, choice,
    context::Context,
    feed::Feed,
    follower::Follower,
    founding::{self, Init},
    leader::Leader,
    office::Office,
    packet::{Answer, Body, Kin, Packet, Question, Report, Up},
    recovery::Recovery,
};

/// A little longer than between a host's renewals, which serve as well.
const PRESENT_AFTER: Duration = Duration::from_millis(600);
/// A question goes from a follower to a member, to its voter, and to the leader, at most.
const LONGEST_PATH: usize = 3;
const INVITE_EVERY: Duration = Duration::from_secs(1);
/// A voter with no leader for this long looks whether a whole recovery is possible.
const RECOVER_AFTER: Duration = Duration::from_secs(1);
/// It leaves this long for an attempt that has sealed it.
const YIELD_FOR: Duration = Duration::from_secs(2);
const ACCEPT_WITHIN: Duration = Duration::from_secs(10);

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
    stranger: Option<String>,
    /// What the status was last made from.
    shown: Vec<u64>,
}

enum Task {
    Init(Init),
    Recovery(Recovery),
    Accept { command: u64, ends: Time },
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
            stranger: None,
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
            let kin = packet.kin(self.cx.table());
            self.meet(&route, kin);
            if self.cx.halt.is_none() {
                self.dispatch(packet.from, route, kin, packet.body);
            }
            self.settle();
        }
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

    /// It ends with an [`Output::Done`] that has this number.
    pub fn command(&mut self, now: Time, number: u64, command: Command) {
        self.advance(now);
        match self.task_for(number, command) {
            Ok(task) => (self.task, self.present_at) = (Some(task), now),
            Err(refusal) => self.cx.outputs.push(Output::Done(number, Err(refusal))),
        }
    }

    /// Gives up this node's vote for good, because it is about to stop. See [`Status::may_stop`].
    pub fn resign(&mut self, now: Time) {
        (self.has_resigned, self.present_at) = (true, now);
        self.leader.iter_mut().for_each(|leader| leader.staffing.review_soon());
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
        }
        let shown = self.status_inputs();
        if std::mem::replace(&mut self.shown, shown) != self.shown {
            self.cx.outputs.push(Output::Changed);
        }
        std::mem::take(&mut self.cx.outputs)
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
            self.task.as_ref().map(|task| match task {
                Task::Init(init) => init.next_timer(),
                Task::Recovery(recovery) => recovery.next_timer(),
                Task::Accept { ends, .. } => *ends,
            }),
        ];
        timers.into_iter().flatten().min().unwrap_or(idle)
    }

    /// What this node has applied. None until it has a cluster.
    pub fn table(&self) -> Option<&Table> {
        self.cx.table()
    }

    /// The id under which this node takes part in Raft.
    pub fn voter_id(&self) -> Option<u64> {
        self.office.voter.as_ref().map(|voter| voter.id)
    }

    pub fn status(&self) -> Status {
        let (cx, stranger) = (&self.cx, self.stranger.clone());
        let mut status = Status { halt: cx.halt.clone(), stranger, ..Status::default() };
        status.may_stop = self.may_stop();
        let Some(table) = cx.table() else { return status };
        let roster = &table.roster;
        let voters: Vec<Party> = roster.voting().map(|(_, it)| Party::new(table, it)).collect();
        let leader = voters.iter().find(|it| cx.lead.is_some_and(|lead| lead.leader == it.store));
        Status {
            has_cluster: true,
            arbiter_id: roster.arbiter_id(cx.me()),
            is_settled: self.is_settled,
            leader: leader.cloned(),
            missing: voters.iter().filter(|voter| self.misses(voter.store)).cloned().collect(),
            voters,
            arbiters: roster.arbiters.values().map(|it| Party::new(table, it)).collect(),
            weak_spot: choice::weak_spot(roster),
            recoveries: self.office.recoveries,
            ..status
        }
    }

    /// A digest that is cheap enough to compare at every poll.
    fn status_inputs(&self) -> Vec<u64> {
        let cx = &self.cx;
        let flags = [cx.halt.is_some(), self.stranger.is_some(), self.is_settled, self.may_stop()];
        let mut inputs: Vec<u64> = flags.map(u64::from).into();
        if let Some(table) = cx.table() {
            let leader = cx.lead.map_or(0, |lead| lead.leader);
            inputs.extend([table.view.number, self.office.recoveries, leader]);
            inputs.extend(table.roster.arbiters.values().map(|arbiter| arbiter.store));
            let voters = table.roster.voting();
            inputs.extend(voters.flat_map(|(id, it)| [id, self.misses(it.store).into()]));
        }
        inputs
    }

    fn misses(&self, store: u64) -> bool {
        store != self.cx.me() && self.follower.misses(self.cx.now, store)
    }

    fn may_stop(&self) -> bool {
        let (me, has_leader) = (self.cx.me(), self.cx.lead.is_some());
        let is_needed = self.cx.roster().is_some_and(|roster| {
            let is_irreplaceable = roster.voters.len() == 1
                && self.leader.as_ref().is_some_and(|leader| leader.staffing.is_settled());
            let is_listed =
                roster.voter_id(me).is_some() || (has_leader && roster.arbiter_id(me).is_some());
            is_listed && !is_irreplaceable
        });
        self.has_resigned && (!is_needed || self.cx.halt.is_some())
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
    }

    /// Whether this node takes part in Raft, and has a leader there.
    fn hears_leader(&self) -> bool {
        self.cx.lead.is_some_and(|lead| lead.hops == 0)
    }

    /// What follows from who the sender is, whatever it says.
    fn meet(&mut self, route: &Route, kin: Kin) {
        match (kin, route) {
            (Kin::Newer { fork, .. }, _) => {
                self.office.stop_voting();
                let may_differ = self.cx.config.settings.has(Flaw::FollowAnyFork);
                if self.cx.applied() > Some(fork) && !may_differ {
                    self.cx.halt = Some(Halt::LeftOut);
                }
            }
            (Kin::Older, _) => _ = self.greeters.insert(route.clone()),
            (Kin::Stranger, Route::Address(address)) => self.stranger = Some(address.clone()),
            (Kin::Same, Route::Address(address)) => _ = self.stranger.take_if(|it| it == address),
            _ => {}
        }
    }

    fn dispatch(&mut self, from: u64, route: Route, kin: Kin, body: Body) {
        let cx = &mut self.cx;
        let may_follow_it = matches!(kin, Kin::Same | Kin::Inviter | Kin::Newer { .. });
        let may_feed_it = matches!(kin, Kin::Same | Kin::Waiting | Kin::Older);
        // A leader has every committed entry in its own log.
        let is_elected = self.office.voter.as_ref().is_some_and(|voter| voter.is_elected());
        match body {
            Body::Here(_) if from == cx.me() => self.follower.is_at_join_address = true,
            Body::Here(here) => {
                if here.wants_answer && cx.replica.is_some() {
                    self.greeters.insert(route.clone());
                }
                if may_follow_it {
                    self.follower.on_here(cx, from, route, kin, &here);
                }
            }
            Body::Follow(applied) if may_feed_it && cx.replica.is_some() => {
                self.feed.on_follow(cx.now, from, route, applied);
                self.feed.hurry(cx.now, from);
            }
            Body::Pull { index, offset } if may_feed_it => {
                self.feed.on_pull(cx, route, index, offset)
            }
            Body::Feed(feed) if may_follow_it && kin != Kin::Inviter && !is_elected => {
                self.follower.on_feed(cx, from, route, kin, feed);
            }
            Body::Page(page) if may_follow_it && !is_elected => {
                self.follower.on_page(cx, from, route, kin, page);
            }
            Body::Survey { round, seal } => {
                if let Some(seal) = seal.filter(|_| kin == Kin::Same) {
                    self.office.on_seal(cx.now, seal);
                }
                let is_founding = matches!(self.task, Some(Task::Init(_)));
                let report = Report { is_founding, ..self.office.report(cx, round) };
                cx.send(route, Body::Report(Box::new(report)));
            }
            Body::Report(report) => match &mut self.task {
                Some(Task::Init(init)) => init.on_report(&route, kin, &report),
                Some(Task::Recovery(recovery)) => recovery.on_report(kin, *report),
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

    fn on_up(&mut self, from: u64, route: Route, mut up: Up) {
        let now = self.cx.now;
        if let Some(applied) = up.applied {
            self.feed.on_heard(now, from, &route, applied);
        }
        let is_awaited = match &up.question {
            Question::Request(request) => request.is_awaited(),
            Question::Read(_) | Question::Accept => true,
            Question::Present { .. } => false,
        };
        if is_awaited {
            self.feed.hurry(now, from);
        }
        if let (Some(leader), Some(voter)) = (&mut self.leader, &self.office.voter) {
            leader.on_question(&self.cx, voter, Some(route), up);
        } else if up.path.len() < LONGEST_PATH && self.cx.lead.is_some() {
            up.path.push(self.cx.me());
            self.pass_up(up);
        }
    }

    fn ask(&mut self, question: Question) {
        // An arbiter must keep saying that it is one, and a joiner that it waits.
        if self.is_settled && !self.cx.config.is_arbiter && self.task.is_none() {
            self.present_at = self.cx.now + PRESENT_AFTER;
        }
        let is_leaving = self.has_resigned || self.office.is_sealed();
        let up = Up { path: vec![self.cx.me()], applied: None, is_leaving, question };
        match (&mut self.leader, &self.office.voter) {
            (Some(leader), Some(voter)) => leader.on_question(&self.cx, voter, None, up),
            _ => self.pass_up(up),
        }
    }

    fn pass_up(&mut self, mut up: Up) {
        let voter = self.office.voter.as_ref().filter(|_| self.hears_leader());
        let route = match voter {
            Some(voter) => voter.route_to_leader(&self.cx),
            None => self.follower.source().map(|(_, route)| route.clone()),
        };
        up.applied = self.cx.applied().filter(|_| voter.is_none());
        if let Some(route) = route {
            self.cx.send(route, Body::Up(up));
        }
    }

    fn pass_down(&mut self, mut path: Vec<u64>, answer: Answer) {
        // A successor at the asker's address has reads of its own, with the same numbers.
        if path.pop() != Some(self.cx.me()) {
            return;
        }
        match (path.last(), answer) {
            (None, Answer::Read { read, index }) => self.reads.push((read, index)),
            (None, Answer::Settled) => self.is_settled = true,
            (Some(next), answer) => {
                if let Some(route) = self.feed.route_to(*next) {
                    self.cx.send(route, Body::Down { path, answer });
                }
            }
        }
    }

    /// Tells the host of a new way to the leader, and the leader that this node is here.
    fn speak_up(&mut self) {
        let (now, me) = (self.cx.now, self.cx.me());
        let source = self.follower.source().filter(|_| !self.hears_leader());
        let way = self.cx.lead.map(|lead| (lead.term, source.map(|(store, _)| store)));
        if std::mem::replace(&mut self.way, way) != way && way.is_some() {
            self.cx.outputs.push(Output::Host(FromLog::Leader));
            self.present_at = now;
        }
        let Some(table) = self.cx.table() else { return };
        if !self.is_listed && is_listed(table, me) {
            (self.is_listed, self.present_at) = (true, now);
        }
        if now >= self.present_at {
            self.present_at = now + PRESENT_AFTER;
            let config = &self.cx.config;
            let arbiter = (config.is_arbiter && !self.has_resigned).then(|| config.profile.clone());
            self.ask(Question::Present {
                arbiter,
                wants_settled: self.is_listed && !self.is_settled,
            });
            if matches!(self.task, Some(Task::Accept { .. })) {
                self.ask(Question::Accept);
            }
        }
    }

    fn poll_leader(&mut self) {
        let (Some(leader), Some(voter)) = (&mut self.leader, &mut self.office.voter) else {
            return;
        };
        for (asker, answer) in leader.poll(&mut self.cx, voter) {
            match asker.route {
                Some(route) => self.cx.send(route, Body::Down { path: asker.path, answer }),
                None => self.pass_down(asker.path, answer),
            }
        }
        self.settle();
        if !self.is_listed && self.cx.table().is_some_and(|table| is_listed(table, self.cx.me())) {
            self.present_at = self.cx.now;
        }
    }

    /// Answers those that asked. A voter also invites whoever waits at a join address.
    fn greet(&mut self) {
        if self.hears_leader() && self.cx.now >= self.invite_at {
            self.invite_at = self.cx.now + INVITE_EVERY;
            let config = &self.cx.config;
            let others = config.join.iter().filter(|address| **address != config.profile.address);
            self.greeters.extend(others.cloned().map(Route::Address));
        }
        for route in std::mem::take(&mut self.greeters) {
            self.cx.send_here(route, false);
        }
    }

    fn task_for(&mut self, number: u64, command: Command) -> Result<Task, Refusal> {
        let cx = &mut self.cx;
        if let Some(halt) = &cx.halt {
            return Err(Refusal::Halted(halt.clone()));
        }
        match &self.task {
            None => {}
            Some(Task::Recovery(it)) if it.command.is_none() && !it.has_sealed() => {}
            Some(_) => return Err(Refusal::Busy),
        }
        let may_lose = matches!(command, Command::Recover { .. });
        match command {
            Command::Init { .. } if cx.replica.is_some() => Err(Refusal::InCluster),
            Command::Init { voters: voters @ 1..=MOST_VOTERS } => {
                Ok(Task::Init(Init::new(cx, number, voters)))
            }
            Command::Init { .. } => Err(Refusal::VoterCount),
            _ if cx.replica.is_none() => Err(Refusal::NoCluster),
            Command::Recover { without } | Command::RecoverWhole { without } => {
                Ok(Task::Recovery(Recovery::new(cx, Some(number), without, may_lose)))
            }
            Command::Accept => Ok(Task::Accept { command: number, ends: cx.now + ACCEPT_WITHIN }),
        }
    }

    fn poll_task(&mut self) {
        let cx = &mut self.cx;
        let votes =
            cx.roster().is_some_and(|it| it.voting().any(|(_, voter)| voter.store == cx.me()));
        let is_lost =
            self.follower.lost_since().is_some_and(|since| cx.now >= since + RECOVER_AFTER);
        let must_yield = self.office.seal.is_some() && cx.now < self.office.sealed_at + YIELD_FOR;
        if self.task.is_none() && votes && is_lost && !must_yield {
            self.task = Some(Task::Recovery(Recovery::new(cx, None, Vec::new(), false)));
        }
        let result = match &mut self.task {
            None => return,
            Some(Task::Init(init)) => init.poll(cx),
            Some(Task::Recovery(recovery)) => recovery.poll(cx, &mut self.office),
            Some(Task::Accept { ends, .. }) => match cx.table().is_some_and(|it| it.is_in_doubt) {
                true => (cx.now >= *ends).then_some(Err(Refusal::NoLeader)),
                false => Some(Ok(Outcome::Accepted)),
            },
        };
        if let Some(result) = result {
            self.end_task(result);
        }
        self.settle();
    }

    fn end_task(&mut self, result: Result<Outcome, Refusal>) {
        let command = match self.task.take() {
            Some(Task::Init(init)) => Some(init.command),
            Some(Task::Recovery(recovery)) => recovery.command,
            Some(Task::Accept { command, .. }) => Some(command),
            None => None,
        };
        self.cx.outputs.extend(command.map(|command| Output::Done(command, result)));
    }
}

fn is_listed(table: &Table, store: u64) -> bool {
    table.roster.arbiter_id(store).is_some()
        || table.view.members.values().any(|member| member.profile.store == store)
}
