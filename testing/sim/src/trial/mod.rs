//! One seed's run: load with faults, then healing, then letting go of everything.

mod actions;
mod aims;
mod client;
mod damage;
mod faults;
#[cfg(test)]
mod joins;
mod losses;
mod mail;
mod plots;
mod recovery;
mod room;
mod shape;
mod slow;
mod steady;
mod waits;

use std::{collections::BTreeSet, fmt, panic, time::Duration};

use fastrand::Rng;
use moorings_protocol::{Event, Flaw, GroupId, Handle, NodeId, TicketKind, Time, WorkerId};
use rustc_hash::FxHashMap;

use crate::{
    Promise, Violation,
    cluster::{Cluster, Notice, Voters},
    oracle::{Oracle, RECLAIM_WITHIN, Storms, Verdict, Worker, ensure},
};
use actions::Actor;
pub use client::ClientFlaw;
use shape::{Shape, pick};

const AUDIT_EVERY: Duration = Duration::from_millis(500);

/// How many faults can lie in wait for a change of view.
const AMBUSHES: u32 = 12;

/// How many of the latest open tickets may be loaded once the cluster has healed.
const TICKETS_READ: usize = 32;

/// A seed replays only with the same options.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Options {
    /// How many times a worker is asked to act.
    #[arg(long, default_value_t = Self::default().actions)]
    pub actions: u32,
    // Each switch from here to `slow` gains faults that plain seeds seldom or never draw. With
    // `losses`, 613 of 3,000 seeds failed before a fix (journal/superseded/losing-both-keepers.md);
    // what the others gain was not measured in that way. They are off so that older seeds draw what
    // they did, and since some exclude each other. Turn one on after a change to the rules that it
    // strikes. See journal/decisions/simulation.md, and also journal/decisions/aimed-puts.md for
    // `aimed` and `tight`, journal/decisions/admission.md for `crowded`,
    // journal/decisions/unreadable-copies.md for `damage`,
    // journal/bugs/003-step-from-a-later-view.md for `laggards`, and
    // journal/bugs/403-a-slow-keeper-as-its-own-newcomer.md for `slow`.
    /// Add faults that strike just after the view changes, while nodes are still recovering.
    #[arg(long)]
    pub ambush: bool,
    /// Add sequences of calls and faults that are aimed at containers and open tickets.
    #[arg(long)]
    pub plots: bool,
    /// Add sequences that lose three to six of one group's keepers in turn.
    #[arg(long)]
    pub losses: bool,
    /// After those faults, hold one more steady, and check who is replaced and how soon.
    #[arg(long)]
    pub steady: bool,
    /// Aim most puts, among more machines, and add faults that strike their consumers.
    #[arg(long)]
    pub aimed: bool,
    /// Give each host room for only a few of the largest values.
    #[arg(long)]
    pub tight: bool,
    /// Give room as a daemon does, by the protocol's `admission`, and fill stores with arrays.
    #[arg(long, conflicts_with_all = ["steady", "tight", "damage", "slow"])]
    pub crowded: bool,
    // Gains puts that wait and give up, and a judge of that. Off, since older seeds would run differently.
    // Turn it on after a change to a call's waits. See journal/decisions/one-machine-for-a-call.md.
    /// Make puts as a daemon does too, so that they take room, and give up by themselves.
    #[arg(long, requires = "crowded")]
    pub calls: bool,
    // Gains transfers that outlast faults and deadlines, and a stricter judge of waits. Off for the same reason.
    // Turn it on with `calls`. See journal/decisions/one-machine-for-a-call.md.
    /// Cap every link until the faults end, and have fetches give up by themselves too.
    #[arg(long, requires = "calls")]
    pub capped: bool,
    /// Damage copies, as a disk might. A host with a disk has no fixed room.
    #[arg(long, conflicts_with_all = ["steady", "tight"])]
    pub damage: bool,
    /// Add hosts that hear the log late, machines that reboot, and suspensions of the whole job.
    #[arg(long)]
    pub laggards: bool,
    /// Keep the log on three arbiters or on the hosts, in place of one arbiter, and strike its leader.
    #[arg(long, conflicts_with = "steady")]
    pub voters: bool,
    /// Also lose most voters at once, so that an operator must run `recover`.
    #[arg(long, requires = "voters")]
    pub recoveries: bool,
    /// Also restart most voters, and run `recover` without force at any time, naming anyone.
    #[arg(long, requires = "recoveries")]
    pub rash: bool,
    /// Call paused nodes dead, so that some freeze.
    #[arg(long, conflicts_with = "steady")]
    pub false_deaths: bool,
    /// Have nodes find some hosts slow, and give up waiting for repairs that stall.
    #[arg(long, conflicts_with_all = ["steady", "tight"])]
    pub slow: bool,
    // Gains faults between the slices of a pass. Off, since older seeds would run differently. Turn it
    // on after a change to such a pass. See journal/decisions/many-values.md.
    /// Take inventories, batches and passes over tables a few values at a time.
    #[arg(long)]
    pub slices: bool,
    // Gains the rules of large clusters among a few hosts; there is nothing to measure. Off, so that older
    // seeds replay as they did. Turn it on after a change to barriers. See
    // journal/decisions/many-hosts.md.
    /// A mesh has at most one to four hosts, so barriers are gathered, and some clusters cross that limit.
    #[arg(long)]
    pub gathered: bool,
    // Gains faults at each step of a fused put. Off, since older seeds would run differently. Turn it
    // on after a change to puts or mail. See journal/decisions/fused.md.
    /// Send half of the puts before they have ended.
    #[arg(long, conflicts_with = "steady")]
    pub fused: bool,
    // Gains the deaths that deputies are for, which plain seeds draw once in a thousand. Off, since it
    // takes the place of other faults. Turn it on after a change to mail. See
    // journal/decisions/safe-mail.md.
    /// Have hosts die while their mail waits for a silent receiver or a put, with few other faults.
    #[arg(long, conflicts_with_all = ["steady", "plots", "losses"])]
    pub mail: bool,
    // Gains an exact replay of those seeds; there is nothing to measure. Off, since it checks less.
    // Turn it on only for them. See journal/runs/test-changes.md.
    /// End without loading open tickets first, as trials did when the older failed seeds were found.
    #[arg(long)]
    pub plain_ending: bool,
    // The two flaws gain proof that the oracle can fail, and `trace` a record to read; there is
    // nothing to measure. They are off, since a flaw breaks a rule and a trace is long. Turn them
    // on to test the oracle, or to follow one seed. See journal/decisions/simulation.md.
    /// Has no effect in a release build.
    #[arg(skip)]
    pub flaw: Option<Flaw>,
    #[arg(skip)]
    pub client_flaw: Option<ClientFlaw>,
    /// Prints all that happens.
    #[arg(skip)]
    pub trace: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            actions: 5_000,
            ambush: false,
            plots: false,
            losses: false,
            steady: false,
            aimed: false,
            tight: false,
            crowded: false,
            calls: false,
            capped: false,
            damage: false,
            laggards: false,
            voters: false,
            recoveries: false,
            rash: false,
            false_deaths: false,
            slow: false,
            slices: false,
            gathered: false,
            fused: false,
            mail: false,
            plain_ending: false,
            flaw: None,
            client_flaw: None,
            trace: false,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub puts: u64,
    pub handoffs: u64,
    /// Handoffs of the only handle to a value, which its sender dropped at once.
    pub sole_handoffs: u64,
    pub faults: u64,
    /// Those that got as far as their faults.
    pub plots: u64,
    pub nodes_expelled: u64,
    pub groups_lost: u64,
    pub copies_damaged: u64,
    pub owners_changed: u64,
    pub aimed_groups: u64,
    /// Groups that owners opened without the log.
    pub own_groups: u64,
    pub waits_for_room: u64,
    pub puts_given_up: u64,
    pub fetches_given_up: u64,
    /// The longest that a group needed a steadily silent host, if it could do without.
    pub slowest_repair: Duration,
    /// Those that took an operator.
    pub recoveries: u64,
    pub freezes: u64,
    /// Trials that ended early, because every member, keeper and voter had ended.
    pub died_out: u64,
    pub simulated: Duration,
}

impl std::ops::AddAssign for Report {
    fn add_assign(&mut self, other: Self) {
        self.puts += other.puts;
        self.handoffs += other.handoffs;
        self.sole_handoffs += other.sole_handoffs;
        self.faults += other.faults;
        self.plots += other.plots;
        self.nodes_expelled += other.nodes_expelled;
        self.groups_lost += other.groups_lost;
        self.copies_damaged += other.copies_damaged;
        self.owners_changed += other.owners_changed;
        self.aimed_groups += other.aimed_groups;
        self.own_groups += other.own_groups;
        self.waits_for_room += other.waits_for_room;
        self.puts_given_up += other.puts_given_up;
        self.fetches_given_up += other.fetches_given_up;
        self.slowest_repair = self.slowest_repair.max(other.slowest_repair);
        self.recoveries += other.recoveries;
        self.freezes += other.freezes;
        self.died_out += other.died_out;
        self.simulated += other.simulated;
    }
}

pub fn run(seed: u64, options: Options) -> Result<Report, Violation> {
    panic::catch_unwind(|| {
        let mut trial = Trial::new(seed, options);
        let mut verdict = trial.play(options);
        // With no process of the cluster left, there is no value to keep and nobody to judge.
        if trial.report.died_out > 0 {
            verdict = Ok(());
        }
        trial.report.waits_for_room = trial.cluster.waits_for_room;
        trial.report.own_groups = trial.cluster.log.openings.len() as u64;
        let simulated = trial.cluster.now;
        verdict.map(|()| Report { simulated, ..trial.report }).map_err(|violation| Violation {
            detail: format!("at {simulated:.3?}, {}", violation.detail),
            ..violation
        })
    })
    .unwrap_or_else(|_| Err(Violation { promise: Promise::NoPanic, detail: "see above".into() }))
}

struct Trial {
    shape: Shape,
    cluster: Cluster,
    oracle: Oracle,
    storms: Storms,
    operator: recovery::Operator,
    /// What each worker's client holds because the worker holds containers.
    nests: FxHashMap<WorkerId, BTreeSet<Handle>>,
    client_flaw: Option<ClientFlaw>,
    rng: Rng,
    report: Report,
    ever_started: Vec<Actor>,
    /// Numbers calls, messages, tickets and bytes.
    serial: u64,
    /// When the last fault ends.
    calm_at: Time,
    next_audit: Time,
    next_fault: Time,
    next_ambush: Time,
    ambushes_left: u32,
    strike: Option<aims::Strike>,
    no_strike_until: Time,
    steady: Option<steady::Steady>,
    /// When each group last tried each member of another rack, once all should have settled.
    late_tries: FxHashMap<(GroupId, NodeId), Time>,
    /// When, in the steady fault, each owner first had each follower from which it is cut off.
    cuts_met: FxHashMap<(NodeId, NodeId), Time>,
    /// Each `expel --dead` that is under way: its machine, whom it names, and when it ends.
    accusations: Vec<(usize, NodeId, Time)>,
    /// Nodes that have crashed, each with when an operator will say so.
    untold_deaths: Vec<(Time, NodeId)>,
    /// When each member last had no room for each group that was short.
    lacked_room_at: FxHashMap<(NodeId, GroupId), Time>,
}

impl Trial {
    fn new(seed: u64, options: Options) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut shape = Shape::draw(&mut rng, options.actions);
        if options.losses {
            shape.suit_to_losses(&mut rng);
        }
        if options.aimed {
            shape.suit_to_aims(&mut rng);
        }
        if options.tight {
            shape.tighten(&mut rng);
        }
        if options.crowded {
            shape.faults.push((faults::Fault::Full, 20.0));
        }
        if options.damage {
            shape.suit_to_damage(&mut rng);
        }
        if options.laggards {
            shape.faults.extend(faults::Fault::OF_LAGGARDS);
        }
        let cap_bytes_per_s = options.capped.then(|| shape.suit_to_caps(&mut rng));
        shape.is_fused = options.fused || options.mail;
        if options.mail {
            (shape.machines, shape.fault_gap) = (shape.machines.max(3), shape.length * 2);
        }
        if options.slices {
            shape.settings.slice_limit = rng.usize(1..=8);
        }
        if options.gathered {
            shape.settings.mesh_limit = rng.usize(1..shape.machines.clamp(2, 5));
        }
        if options.slow {
            shape.slow = (0..shape.machines).filter(|_| rng.u8(..3) == 0).collect();
        }
        let mut voters = Voters::Arbiters(1);
        if options.voters {
            voters = [Voters::Arbiters(3), Voters::Hosts(3), Voters::Hosts(5)][rng.usize(..3)];
            shape.faults.push((faults::Fault::LeaderFails, 6.0));
        }
        if options.recoveries {
            shape.faults.push((faults::Fault::VotersDie, 4.0));
        }
        if options.false_deaths {
            shape.faults.push((faults::Fault::FalseDeath, 10.0));
        }
        if options.rash {
            shape
                .faults
                .extend([(faults::Fault::VotersRestart, 4.0), (faults::Fault::RashRecovery, 20.0)]);
        }
        let mut cluster = Cluster::new(rng.u64(..), shape.machines, shape.settings.clone(), voters);
        cluster.has_disks = options.damage || options.slow;
        cluster.has_admission = options.crowded;
        cluster.has_calls = options.calls;
        cluster.reports_stalls = options.slow;
        #[cfg(debug_assertions)]
        {
            cluster.settings.flaw = options.flaw;
        }
        cluster.network.latency = shape.latency;
        cluster.network.cap_bytes_per_s = cap_bytes_per_s;
        cluster.trace = options.trace;
        let mut trial = Self {
            shape,
            cluster,
            oracle: Oracle::default(),
            storms: Storms::default(),
            operator: recovery::Operator::default(),
            nests: FxHashMap::default(),
            client_flaw: options.client_flaw,
            rng,
            report: Report::default(),
            ever_started: Vec::new(),
            serial: 0,
            steady: None,
            late_tries: FxHashMap::default(),
            cuts_met: FxHashMap::default(),
            accusations: Vec::new(),
            untold_deaths: Vec::new(),
            lacked_room_at: FxHashMap::default(),
            calm_at: Time::ZERO,
            next_audit: Time::ZERO,
            next_fault: Time::ZERO,
            next_ambush: Time::MAX,
            strike: None,
            no_strike_until: Time::ZERO,
            ambushes_left: if options.ambush { AMBUSHES } else { 0 },
        };
        trial.log(format_args!("{voters:?}, {:?}", trial.shape));
        for machine in 0..trial.shape.machines {
            let rack = machine.checked_rem(trial.shape.racks);
            trial.cluster.machines[machine].rack = rack.map(|rack| rack.to_string());
            let joins_late = machine > 1 && trial.rng.u8(..5) == 0;
            let latest = if joins_late { trial.shape.length } else { Duration::from_millis(20) };
            let at = latest.mul_f64(trial.rng.f64());
            trial.boot_at(machine, at);
        }
        trial
    }

    fn play(&mut self, options: Options) -> Verdict {
        self.work(options)?;
        self.cluster.network.cap_bytes_per_s = None;
        self.heal()?;
        if options.steady {
            self.hold_a_fault_steady()?;
            self.heal()?;
        }
        if !options.plain_ending {
            self.read_tickets()?;
        }
        self.let_go()
    }

    fn work(&mut self, options: Options) -> Verdict {
        self.next_fault = self.shape.fault_gap.mul_f64(self.rng.f64());
        while (options.plots || options.losses) && self.cluster.now < self.shape.length {
            let interval = crate::seconds_between(&mut self.rng, 1.0, 10.0);
            self.work_until(self.cluster.now + interval)?;
            if options.losses && (!options.plots || self.rng.bool()) {
                self.lose_keepers_in_turn()?;
            } else {
                self.play_any_plot()?;
            }
        }
        while options.mail && self.cluster.now < self.shape.length {
            self.work_until(self.cluster.now + Duration::from_secs(5))?;
            self.die_with_mail()?;
        }
        self.work_until(self.shape.length)
    }

    fn work_until(&mut self, end: Time) -> Verdict {
        while self.cluster.now < end {
            // Half of all actions follow the last almost at once, to race with what it caused.
            let scale = if self.rng.bool() { 0.04 } else { 3.96 };
            let gap = self.shape.action_gap.mul_f64(scale * self.rng.f64());
            self.run_until(self.cluster.now + gap)?;
            if let Some(actor) = self.any_worker() {
                let action = pick(&mut self.rng, &self.shape.actions);
                self.act(actor, action)?;
                self.judge()?;
                self.damage_some(actor)?;
            }
            while self.next_fault <= self.cluster.now {
                self.inject_any()?;
                let scale = if self.rng.u8(..3) == 0 { 0.05 } else { 2.9 };
                self.next_fault += self.shape.fault_gap.mul_f64(scale * self.rng.f64());
            }
        }
        Ok(())
    }

    /// Waits until the faults are over and the cluster has had its 15 s.
    fn heal(&mut self) -> Verdict {
        self.wait_for_calm(self.cluster.now)?;
        self.read_long_bodies()?;
        self.give_up_for_want_of_room()?;
        self.oracle.check_healed(&self.cluster)?;
        self.oracle.check_covered(&self.cluster)?;
        self.outlast_dead_members()?;
        self.check_groups_become_whole()
    }

    /// A process whose join landed after its successor's first read is struck by nobody, and may be a
    /// group's only keeper. Such a group has until that one's expulsion, and no other has more time.
    fn outlast_dead_members(&mut self) -> Verdict {
        let limit = self.cluster.now + self.cluster.settings.expel_after;
        while self.cluster.log.view.members.keys().any(|node| !self.cluster.is_alive(*node)) {
            ensure!(self.cluster.now < limit, SilentExpelled, "a dead node is still a member");
            self.check_groups_are_whole(|group| {
                !group.keepers.iter().any(|keeper| self.cluster.is_alive(*keeper))
            })?;
            self.wait_for_calm(self.cluster.now)?;
        }
        Ok(())
    }

    /// Loads some of the open tickets, ended or not, and fetches what they give.
    fn read_tickets(&mut self) -> Verdict {
        let open = self.oracle.tickets.iter().enumerate().rev();
        let open = open.filter(|(_, t)| t.ticket.kind == TicketKind::Open && t.made_at.is_some());
        let mut loads = Vec::new();
        for index in open.map(|(index, _)| index).take(TICKETS_READ).collect::<Vec<_>>() {
            // The others are left to be cancelled.
            if let Some(actor) = self.any_worker().filter(|_| self.rng.bool()) {
                self.load_ticket(actor, index)?;
                loads.extend(self.oracle.tickets[index].outer().iter().map(|h| (actor, *h)));
            }
        }
        self.wait_for_calls()?;
        for (actor, handle) in loads {
            if self.can_use(actor, handle) {
                self.fetch(actor, handle)?;
            }
        }
        self.wait_for_calls()
    }

    fn wait_for_calls(&mut self) -> Verdict {
        let limit = self.cluster.now + RECLAIM_WITHIN;
        while self.cluster.now < limit && self.oracle.workers.values().any(|w| !w.calls.is_empty())
        {
            self.run_until(self.cluster.now + AUDIT_EVERY)?;
        }
        self.give_up_for_want_of_room()?;
        self.oracle.check_healed(&self.cluster)
    }

    /// Drops every handle and cancels every ticket, after which nothing may be left anywhere.
    fn let_go(&mut self) -> Verdict {
        let workers = self.oracle.workers.iter();
        let actors: Vec<Actor> = workers.map(|(id, worker)| (*id, worker.machine)).collect();
        ensure!(!actors.is_empty(), Progress, "no machine serves workers");
        for index in 0..self.oracle.tickets.len() {
            if self.oracle.may_hold(&self.oracle.tickets[index], self.cluster.now) {
                self.cancel(actors[index % actors.len()], index)?;
            }
        }
        for actor in actors {
            ensure!(self.cluster.is_serving(actor.1), Progress, "{} has no lease", actor.0);
            self.read_mail(actor)?;
            while !self.worker(actor.0).handles.is_empty() {
                self.drop_any(actor)?;
            }
        }
        self.wait_for_calm(self.cluster.now)?;
        self.oracle.check_healed(&self.cluster)?;
        for (id, worker) in &self.oracle.workers {
            ensure!(worker.throttled.is_empty(), Progress, "{id} is still throttled");
        }
        for (id, group) in &self.cluster.log.view.groups {
            ensure!(
                group.takes_puts() || self.cluster.is_forgotten(*id),
                Reclaimed,
                "the view still has {id:?}: {group:?}"
            );
        }
        let mut stranded = Vec::new();
        for ticket in self.oracle.tickets.iter().map(|state| &state.ticket) {
            let groups = BTreeSet::from_iter(ticket.handles.iter().map(|it| it.value.group()));
            stranded.extend(
                groups.iter().filter(|id| self.cluster.is_forgotten(**id)).map(|_| ticket.id),
            );
        }
        self.cluster.check_empty_but_for(&stranded)?;
        if self.shape.is_tight() {
            self.oracle.check_groups_are_whole(&self.cluster, |_, _| false)?;
        }
        Ok(())
    }

    fn wait_for_calm(&mut self, last_action: Time) -> Verdict {
        loop {
            let last_event = last_action.max(self.calm_at).max(self.oracle.last_expulsion);
            if self.cluster.now >= last_event + RECLAIM_WITHIN {
                return Ok(());
            }
            ensure!(self.cluster.now.as_secs() < 1000, Progress, "the cluster never calms down");
            self.run_until(last_event + RECLAIM_WITHIN)?;
        }
    }

    fn run_until(&mut self, until: Time) -> Verdict {
        loop {
            let next_strike = self.strike.map_or(Time::MAX, |strike| strike.at);
            let next_stop = until.min(self.next_audit).min(next_strike);
            while self.cluster.step(next_stop.min(self.next_ambush)) {
                self.note_refusals();
                self.judge()?;
            }
            if self.cluster.now >= next_strike {
                self.strike()?;
                continue;
            }
            if self.cluster.now >= self.next_ambush {
                self.next_ambush = Time::MAX;
                self.inject_any()?;
                continue;
            }
            if self.cluster.now < self.next_audit {
                return Ok(());
            }
            self.next_audit += AUDIT_EVERY;
            self.recover_if_needed()?;
            self.oracle.audit(&self.cluster)?;
            self.storms.check(&self.cluster, self.shape.action_gap)?;
            self.note_who_lacks_room();
            (0..self.shape.machines).try_for_each(|machine| self.tend(machine))?;
        }
    }

    /// Shows the oracle all that has happened since it last looked.
    fn judge(&mut self) -> Verdict {
        let (mut receivers, mut unpackings) = (Vec::new(), Vec::new());
        while let Some(notice) = self.cluster.notices.pop_front() {
            if let Notice::ViewAfter(before) | Notice::WentBack { from: before, .. } = &notice {
                self.note_deaths_to_tell_again(before);
            }
            match &notice {
                Notice::Renewed(_) | Notice::Leased { .. } => {}
                Notice::ViewAfter(before) => {
                    let view = &self.cluster.log.view;
                    let expelled = before.members.keys().filter(|node| view.has_expelled(**node));
                    self.report.nodes_expelled += expelled.count() as u64;
                    self.report.groups_lost = view.lost.len() as u64;
                    let moved = before.groups.iter().filter(|(id, old)| {
                        view.groups.get(id).is_some_and(|new| new.owner != old.owner)
                    });
                    self.report.owners_changed += moved.count() as u64;
                    let opened = view.groups.iter().filter(|(id, _)| !before.knows_group(**id));
                    self.report.aimed_groups += opened.filter_map(|(_, g)| g.aim).count() as u64;
                    self.log(format_args!("{view:?}"));
                    self.check_steady_change(before)?;
                    self.lay_ambush();
                }
                notice => self.log(format_args!("{notice:?}")),
            }
            if let Notice::ForWorker(Event::Deliver { receiver, .. }, _) = notice {
                receivers.push(receiver);
            }
            if let Notice::GaveUp { worker, call, failure, waited } = notice {
                self.judge_giving_up((worker, call), failure, waited)?;
                continue;
            }
            if let Notice::FetchGaveUp { worker, call, value, lacked_room, waited } = notice {
                self.judge_fetch_giving_up((worker, call), value, lacked_room, waited)?;
                continue;
            }
            self.spend_ticket(&notice)?;
            unpackings.extend(self.unpacking_for(&notice));
            self.oracle.observe(&self.cluster, notice)?;
        }
        // One pass for each worker, since the nest of a container that it fetched is held no longer.
        unpackings.retain(|(id, _)| self.oracle.workers.contains_key(id));
        while let Some((id, mut unpacking)) = unpackings.pop() {
            for (_, other) in unpackings.extract_if(.., |(other, _)| *other == id) {
                unpacking.taken_out.extend(other.taken_out);
                unpacking.arrived.extend(other.arrived);
            }
            self.hold_nests((id, self.oracle.workers[&id].machine), unpacking)?;
        }
        receivers.retain(|id| self.oracle.workers.contains_key(id));
        for receiver in receivers {
            self.report_mailbox((receiver, self.cluster.log.machine_of(receiver.node)));
        }
        if self.cluster.notices.is_empty() { Ok(()) } else { self.judge() }
    }

    /// Does what an operator would: starts workers, ends drains, and restarts what has left.
    fn tend(&mut self, machine: usize) -> Verdict {
        self.restart_if_frozen(machine)?;
        if self.cluster.has_left(machine) {
            self.cluster.crash(machine);
            let at = self.cluster.now + crate::seconds_between(&mut self.rng, 0.1, 20.0);
            self.boot_at(machine, at);
        }
        let serving = self.cluster.node(machine).filter(|_| self.cluster.is_serving(machine));
        let Some((node, view)) = serving.map(|node| (node.id(), node.view().clone())) else {
            return self.judge();
        };
        self.tell_of_deaths(machine);
        self.try_slow_peers(machine, &view);
        let keeps_nothing = view.groups.values().all(|group| !group.names(node));
        if view.members[&node].draining && keeps_nothing && self.cluster.now < self.shape.length {
            self.expel(machine, node);
        }
        let workers = self.oracle.workers.values().filter(|worker| worker.machine == machine);
        if workers.count() < self.shape.workers_per_machine {
            let id = self.cluster.add_worker(machine);
            self.oracle.workers.insert(id, Worker { machine, ..Worker::default() });
            self.ever_started.push((id, machine));
        }
        self.judge()?;
        self.check_nothing_revives(machine)
    }

    /// A worker that has gone tries a handle that some worker on its machine still has.
    fn check_nothing_revives(&mut self, machine: usize) -> Verdict {
        let mut here = self.oracle.workers.values().filter(|worker| worker.machine == machine);
        let handle = here.find_map(|worker| worker.handles.first().copied());
        let gone = self.ever_started.iter().rev().find(|(id, its_machine)| {
            *its_machine == machine && !self.oracle.workers.contains_key(id)
        });
        if let Some((&(id, _), handle)) = gone.zip(handle) {
            let refused = self.cluster.call(machine, |node| node.duplicate(id, handle)).is_err();
            ensure!(refused, SilentExpelled, "{id} has gone, and could use {handle:?}");
        }
        self.judge()
    }

    /// One that can act now, if the first that is drawn can.
    fn any_worker(&mut self) -> Option<Actor> {
        let (id, worker) = self.rng.choice(&self.oracle.workers)?;
        Some((*id, worker.machine)).filter(|actor| self.can_act(*actor))
    }

    fn can_act(&self, (id, machine): Actor) -> bool {
        let worker = self.oracle.workers.get(&id);
        worker.is_some_and(|worker| worker.paused.end <= self.cluster.now)
            && self.cluster.is_serving(machine)
    }

    fn worker(&mut self, id: WorkerId) -> &mut Worker {
        self.oracle.workers.get_mut(&id).expect("the worker is running")
    }

    fn kill(&mut self, (id, machine): Actor) {
        self.log(format_args!("{id} dies"));
        self.oracle.workers.remove(&id);
        self.cluster.remove_worker(machine, id);
    }

    fn log(&self, line: fmt::Arguments) {
        if self.cluster.trace {
            println!("{:.4?} {line}", self.cluster.now);
        }
    }
}
