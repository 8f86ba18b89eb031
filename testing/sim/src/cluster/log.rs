//! The real log: each process's [`Control`], the packets between them, and a record of what is committed.
//!
//! Every process has a *place*: a machine's index, or one beyond those for an arbiter. That is its address.

use std::{
    hash::{BuildHasher, Hash},
    sync::Arc,
    time::Duration,
};

use moorings_control::{Command, Config, Control, LatestMembers, Outcome, Output, Refusal, Route};
use moorings_protocol::{
    ClusterId, GroupId, NodeId, Opening, Profile, Settings, Time, View,
    table::{Entry, FromLog, Loss, Request, Table, ToLog, roster},
};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Cluster, Happening, Input, Notice, REJOIN_BITS};
use crate::seconds_between;

/// The bits of a [`Route::Caller`] that have the caller's place. The rest tell its processes apart.
const PLACE_BITS: u32 = 16;

/// Who keeps the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Voters {
    /// So many arbiters.
    Arbiters(usize),
    /// Up to so many of the machines.
    Hosts(usize),
}

pub struct Log {
    /// The latest that is committed, with the groups that owners have opened since. Number 0 stands for none.
    pub view: Arc<View>,
    /// All that owners have opened by themselves, recorded or not.
    pub openings: Vec<Arc<Opening>>,
    pub voters: Voters,
    /// Until then, each packet is lost, or held up for long, with the chance below.
    pub failing_until: Time,
    pub failure_chance: f64,
    /// What sending takes of a process's thread for the log: so long for each packet, and its bytes at this rate.
    pub sending: (Duration, f64),
    /// The size of all the packets that have been sent.
    pub bytes_sent: u64,
    /// Of the operator's commands.
    pub outcomes: Vec<Result<Outcome, Refusal>>,
    /// When a committed beat last said that nobody had heard each node for a second.
    pub missed_at: FxHashMap<NodeId, Time>,
    /// What every committed entry gives.
    table: Option<Table>,
    digests: FxHashMap<u64, u64>,
    /// Every entry, for a recovery that goes back.
    entries: Vec<Arc<Entry>>,
    first_table: Option<Table>,
    /// The machine and the process of every node that there has been.
    homes: FxHashMap<NodeId, (usize, u64)>,
    places: Vec<Place>,
    is_founded: bool,
    /// When the latest packet between two places arrives.
    arrivals: FxHashMap<(usize, usize), Time>,
}

#[derive(Default)]
struct Place {
    control: Option<Control>,
    /// Counts boots and crashes.
    life: u32,
    first_commanded_in: Option<u32>,
    /// What its processes have left for the next.
    outlived: Vec<u64>,
    last_founded_at: Option<Duration>,
    latest_members: Option<LatestMembers>,
    clock_ahead: Duration,
    poll_at: Time,
    /// It is still sending, so it polls no sooner.
    busy_until: Time,
    /// When its host gets the last thing that it has been given.
    fed_at: Time,
    /// Only an arbiter's. A machine has its own.
    paused_until: Time,
}

pub(super) struct Visit {
    place: usize,
    /// Absent for whichever process is there when it arrives.
    life: Option<u32>,
    packet: Option<(Route, Vec<u8>)>,
}

impl Log {
    /// A process needs this long to find the leader again, once nothing is in its way.
    pub const FOUND_WITHIN: Duration = Duration::from_millis(2400);

    pub(super) fn new(settings: &Settings, machines: usize, voters: Voters) -> Self {
        let arbiters = if let Voters::Arbiters(count) = voters { count } else { 0 };
        Self {
            view: Arc::new(View::empty(ClusterId(0), settings)),
            openings: Vec::new(),
            voters,
            failing_until: Time::ZERO,
            failure_chance: 0.0,
            sending: (Duration::ZERO, f64::INFINITY),
            bytes_sent: 0,
            outcomes: Vec::new(),
            missed_at: FxHashMap::default(),
            table: None,
            digests: FxHashMap::default(),
            entries: Vec::new(),
            first_table: None,
            homes: FxHashMap::default(),
            places: (0..machines + arbiters).map(|_| Place::default()).collect(),
            is_founded: false,
            arrivals: FxHashMap::default(),
        }
    }

    /// A recovery may lose the entries that no survivor has applied. Any other loss is a fork.
    fn forget_from(&mut self, index: u64) {
        let (Some(mut table), Some(old)) = (self.first_table.clone(), &self.table) else { return };
        let kept = (index - 1 - table.index) as usize;
        self.entries[..kept].iter().for_each(|entry| _ = table.apply(table.index + 1, entry));
        let mut tables = self.places.iter().filter_map(|place| place.control.as_ref()?.table());
        let is_applied =
            tables.any(|it| it.roster.generation() == old.roster.generation() && it.index >= index);
        if !is_applied {
            self.entries.truncate(kept);
            self.digests.retain(|other, _| *other < index);
            self.table = Some(table);
        }
    }

    pub fn is_unrecorded(&self, group: GroupId) -> bool {
        self.openings.iter().any(|it| it.group == group && self.view.awaits(it))
    }

    /// Where a node runs, or once ran.
    pub fn machine_of(&self, node: NodeId) -> usize {
        self.homes[&node].0
    }

    pub fn process_of(&self, node: NodeId) -> u64 {
        self.homes[&node].1
    }
}

impl Cluster {
    pub fn arbiters(&self) -> std::ops::Range<usize> {
        self.machines.len()..self.log.places.len()
    }

    pub fn control(&self, place: usize) -> Option<&Control> {
        self.log.places[place].control.as_ref()
    }

    /// The place of a process that takes itself for the leader.
    pub fn leader(&self) -> Option<usize> {
        let leads = |(place, it): (usize, &Place)| {
            (it.control.as_ref()?.status().leader?.address == place.to_string()).then_some(place)
        };
        self.log.places.iter().enumerate().find_map(leads)
    }

    /// Whether every set of voters that is in force, or on its way, would keep a majority without the
    /// process at this place.
    pub fn can_spare(&self, place: usize) -> bool {
        let controls = self.log.places.iter().map(|it| it.control.as_ref());
        let runs = |profile: &Profile| {
            let at = place_at(&profile.address);
            at != place && self.stores.get(at) == Some(&Some(profile.store))
        };
        let has_majority = |table: &Table| {
            let voting = Vec::from_iter(table.roster.voting().map(|(_, voter)| runs(voter)));
            let ended = voting.iter().filter(|runs| !**runs).count();
            // One swap may be under way, so the smaller set may have one fewer.
            ended == 0 || ended * 2 < voting.len() - usize::from(voting.len().is_multiple_of(2))
        };
        controls.flatten().filter_map(Control::table).all(has_majority)
    }

    /// Whether most of some set of voters have ended, so that only an operator's `recover` can go on.
    pub fn needs_recovery(&self) -> bool {
        let Some(Table { roster, .. }) = &self.log.table else { return false };
        let runs = |id: &&u64| self.stores.contains(&Some(roster.voters[id].profile.store));
        roster.sets().iter().any(|set| set.iter().filter(runs).count() * 2 <= set.len())
    }

    /// Whether any member, absent keeper, arbiter or voter still runs. A joiner whose join only the dead
    /// have read has never served, and nobody can know of it.
    pub fn has_survivor(&self) -> bool {
        let tables = self.log.places.iter().filter_map(|it| it.control.as_ref()?.table());
        let is_known = |store| tables.clone().flat_map(parties).any(|it| it.1 == store);
        let mut parties = self.log.table.iter().flat_map(parties);
        parties.any(|(_, store)| self.stores.contains(&Some(store)) && is_known(store))
    }

    /// Whether the group is unrecorded, and never will be: its opener has ended, no member that runs has heard
    /// of it, and no process has a value of it.
    pub fn is_forgotten(&self, group: GroupId) -> bool {
        let mut nodes = (0..self.machines.len()).filter_map(|machine| self.node(machine));
        let mut processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let is_orphan = |it: &Arc<Opening>| it.group == group && !self.is_alive(it.keepers[0].0);
        self.log.is_unrecorded(group)
            && self.log.openings.iter().any(is_orphan)
            && !processes.any(|it| it.store.keys().any(|value| value.group() == group))
            && !nodes.any(|node| node.view().knows_group(group))
    }

    pub(super) fn note_opening(&mut self, opening: Arc<Opening>) {
        if !self.log.openings.contains(&opening) {
            let view = self.log.view.clone().with_unrecorded([&opening]);
            self.notices.push_back(Notice::ViewAfter(std::mem::replace(&mut self.log.view, view)));
            self.log.openings.push(opening);
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.log.table.as_ref().is_some_and(|table| table.is_in_doubt)
    }

    pub fn voting_places(&self) -> Vec<usize> {
        let voting = self.log.table.iter().flat_map(|table| table.roster.voting());
        voting.map(|(_, voter)| place_at(&voter.address)).collect()
    }

    /// Those that have ended, as the process at this place calls them. Absent if it has no cluster.
    pub fn dead_as_named_at(&self, place: usize) -> Option<Vec<String>> {
        let table = self.log.places[place].control.as_ref()?.table()?;
        let mut dead = std::collections::BTreeMap::new();
        for (name, store) in parties(table).filter(|it| !self.stores.contains(&Some(it.1))) {
            dead.entry(store).or_insert(name);
        }
        Some(dead.into_values().collect())
    }

    /// Whether a process there has ended that may be in no table: it ran a command, and so may have sealed
    /// others, or only a voter's successor recalls that it joined.
    pub fn has_unlisted_died_at(&self, place: usize) -> bool {
        let Place { life, first_commanded_in, .. } = &self.log.places[place];
        let recalled = self.log.places.iter().flat_map(|it| &it.latest_members);
        let has_ended =
            |it: &Profile| place_at(&it.address) == place && self.stores[place] != Some(it.store);
        first_commanded_in.is_some_and(|then| then < *life)
            || recalled.flat_map(|it| &it.members).any(|(_, profile)| has_ended(profile))
    }

    pub fn command(&mut self, place: usize, command: Command) {
        let it = &mut self.log.places[place];
        it.first_commanded_in.get_or_insert(it.life);
        if let Place { control: Some(control), clock_ahead, .. } = &mut self.log.places[place] {
            control.command(self.now + *clock_ahead, 0, command);
            self.poll_control_at(place, self.now);
        }
    }

    pub fn votes_alone(&self, place: usize) -> bool {
        let mut voting = self.log.table.iter().flat_map(|table| table.roster.voting());
        voting.all(|(_, voter)| place_at(&voter.address) == place)
    }

    pub fn pause_arbiter(&mut self, place: usize, until: Time) {
        let paused_until = &mut self.log.places[place].paused_until;
        *paused_until = until.max(*paused_until);
    }

    pub fn crash_arbiter(&mut self, place: usize) {
        self.end_control(place);
    }

    pub(super) fn boot_arbiter(&mut self, place: usize) {
        let (address, token, store) = (place.to_string(), self.rng.u64(..), self.rng.u64(..));
        self.start_control(
            place,
            Profile {
                address,
                rack: None,
                token,
                store,
                seat: place as u64,
                store_bytes: u64::MAX,
            },
        );
    }

    /// The first process that may vote founds the cluster, as a launcher's would.
    pub(super) fn start_control(&mut self, place: usize, profile: Profile) {
        let is_arbiter = self.arbiters().contains(&place);
        let (seeds, voters) = match self.log.voters {
            Voters::Arbiters(count) => (self.arbiters(), count),
            Voters::Hosts(count) => (0..self.machines.len(), count),
        };
        let founds = seeds.contains(&place) && !self.log.is_founded;
        self.log.is_founded |= founds;
        self.stores[place] = Some(profile.store);
        let join = seeds.map(|seed| seed.to_string()).collect();
        let (settings, seed) = (self.settings.clone(), self.rng.u64(..));
        let config = Config {
            profile,
            is_arbiter,
            join,
            settings,
            seed,
            started_at: self.now,
            outlived: self.log.places[place].outlived.clone(),
            last_founded_at: self.log.places[place].last_founded_at,
            latest_members: self.log.places[place].latest_members.clone(),
        };
        let clock_ahead = Duration::from_millis(self.rng.u64(..1_000_000));
        let now = self.now + clock_ahead;
        let control =
            if founds { Control::found(now, config, voters) } else { Control::new(now, config) };
        let it = &mut self.log.places[place];
        (it.control, it.clock_ahead, it.poll_at) = (Some(control), clock_ahead, Time::MAX);
        it.life += 1;
        self.poll_control_at(place, self.now);
    }

    pub(super) fn end_control(&mut self, place: usize) {
        let it = &mut self.log.places[place];
        (it.control, it.life) = (None, it.life + 1);
        self.stores[place] = None;
    }

    /// Says whether the process may stop now, having asked it to give up any vote.
    pub(super) fn resign(&mut self, place: usize) -> bool {
        let Place { control: Some(control), clock_ahead, .. } = &mut self.log.places[place] else {
            return true;
        };
        control.resign(self.now + *clock_ahead);
        let may_stop = control.status().may_stop;
        self.poll_control_at(place, self.now);
        may_stop
    }

    pub(super) fn tell_log(&mut self, machine: usize, message: ToLog) {
        if let ToLog::Request(Request::Changes(asked)) = &message {
            if self.trace {
                println!("{:.4?} {asked:?}", self.now);
            }
            self.word_of_damage.on_changes(self.now, &asked.changes);
        }
        let Place { control, clock_ahead, .. } = &mut self.log.places[machine];
        control.iter_mut().for_each(|it| it.on_host(self.now + *clock_ahead, message.clone()));
        self.poll_control_at(machine, self.now);
    }

    pub(super) fn visit_control(&mut self, visit: Visit) {
        let (now, place) = (self.now, visit.place);
        let it = &mut self.log.places[place];
        let paused_until = self.machines.get(place).map_or(it.paused_until, |m| m.paused_until);
        let Some(control) = it.control.as_mut().filter(|_| visit.life.is_none_or(|l| l == it.life))
        else {
            return;
        };
        if paused_until > now {
            if visit.packet.is_none() {
                // Once it wakes, its timer comes after the packets that wait.
                it.poll_at = Time::MAX;
                return self.poll_control_at(place, paused_until + Duration::from_micros(1));
            }
            let visit = Visit { life: Some(it.life), ..visit };
            return self.agenda.plan(paused_until, Happening::Control(visit));
        }
        match visit.packet {
            Some((route, bytes)) => {
                control.on_packet(now + it.clock_ahead, route, &bytes);
                // A node reads all that has come before it polls.
                return self.poll_control_at(place, now);
            }
            None if it.poll_at > now => return,
            None if it.busy_until > now => {
                let until = it.busy_until;
                it.poll_at = Time::MAX;
                return self.poll_control_at(place, until);
            }
            None => it.poll_at = Time::MAX,
        }
        let outputs = control.poll(now + it.clock_ahead);
        it.outlived.extend(control.outlived_generation());
        it.outlived.dedup();
        it.last_founded_at = control.shared_founding().or(it.last_founded_at);
        if let Some(latest) = control.latest_members(it.latest_members.as_ref()) {
            it.latest_members = Some(latest);
        }
        let next = control.next_timer().saturating_sub(it.clock_ahead);
        // A timer that stayed due would otherwise stop the clock.
        self.poll_control_at(place, next.max(now + Duration::from_micros(50)));
        for output in outputs {
            match output {
                Output::Send(route, bytes) => self.send_packet(place, route, bytes),
                Output::Host(input) => self.feed_host(place, input),
                Output::Done(_, outcome) => self.log.outcomes.push(outcome),
                Output::Changed => {}
            }
        }
    }

    fn poll_control_at(&mut self, place: usize, at: Time) {
        let it = &mut self.log.places[place];
        if at < it.poll_at {
            it.poll_at = at;
            let visit = Visit { place, life: Some(it.life), packet: None };
            self.agenda.plan(at, Happening::Control(visit));
        }
    }

    /// Packets go over TCP, so they need both directions, and keep their order unless it starts afresh.
    fn send_packet(&mut self, from: usize, route: Route, bytes: Vec<u8>) {
        let own = u64::from(self.log.places[from].life) << PLACE_BITS | from as u64;
        let (place, life, back) = match route {
            Route::Address(address) => (place_at(&address), None, Route::Caller(own)),
            Route::Caller(caller) => {
                let (place, life) = (caller % (1 << PLACE_BITS), caller >> PLACE_BITS);
                (place as usize, Some(life as u32), Route::Address(from.to_string()))
            }
        };
        self.log.bytes_sent += bytes.len() as u64;
        let is_shut_off = |place: usize| {
            self.machines.get(place).is_some_and(|it| it.cut_from_log_until > self.now)
        };
        if is_shut_off(from)
            || is_shut_off(place)
            || self.is_cut(from, place)
            || self.is_cut(place, from)
        {
            return;
        }
        let (each, bytes_per_s) = self.log.sending;
        let busy_until = &mut self.log.places[from].busy_until;
        *busy_until = self.now.max(*busy_until)
            + each
            + Duration::from_secs_f64(bytes.len() as f64 / bytes_per_s);
        let mut at = *busy_until + self.latency();
        let Log { failing_until, failure_chance, .. } = self.log;
        if failing_until > self.now && self.rng.f64() < failure_chance {
            if self.rng.u8(..4) > 0 {
                return;
            }
            at += seconds_between(&mut self.rng, 0.001, 60.0);
        } else {
            let last = self.log.arrivals.entry((from, place)).or_default();
            *last = at.max(*last);
            at = *last;
        }
        self.agenda
            .plan(at, Happening::Control(Visit { place, life, packet: Some((back, bytes)) }));
    }

    fn feed_host(&mut self, place: usize, input: FromLog) {
        self.record(&input);
        let Some(machine) = self.machines.get(place) else { return };
        let (slow_until, delay) = machine.slow_log;
        let fed_at = &mut self.log.places[place].fed_at;
        *fed_at =
            (*fed_at).max(self.now + if self.now < slow_until { delay } else { Duration::ZERO });
        let after = *fed_at - self.now;
        let Some(process) = &mut self.machines[place].process else { return };
        process.from_log.push_back(input);
        self.plan(place, after, Input::Log);
    }

    /// Whoever is first to be given an entry says what it is, and all others must be given the same.
    fn record(&mut self, input: &FromLog) {
        let log = &mut self.log;
        let (index, entry) = match input {
            FromLog::Snapshot(table) => {
                log.table.get_or_insert_with(|| log.first_table.insert(*table.clone()).clone());
                return;
            }
            FromLog::Entry(index, entry) => (*index, entry),
            FromLog::Upcoming(_) | FromLog::Read(_) | FromLog::Leader => return,
        };
        let differs = log.digests.get(&index).is_some_and(|it| *it != digest(entry));
        // If only the dead had applied a recovery, the next may begin with the same entry.
        let is_lossy =
            |it: &Entry| matches!(it, Entry::Recovered { loss, .. } if *loss != Loss::Nothing);
        let before = log.first_table.as_ref().and_then(|first| index.checked_sub(first.index + 2));
        let is_second = matches!(**entry, Entry::Roster(roster::Change::Begin { .. }))
            && before.and_then(|at| log.entries.get(at as usize)).is_some_and(|it| is_lossy(it));
        if differs && (is_lossy(entry) || is_second) {
            log.forget_from(index);
        }
        let table = log.table.as_mut().expect("a snapshot comes first");
        if table.view.number < log.view.number {
            let lost =
                std::mem::replace(&mut log.view, table.view.clone().with_unrecorded(&log.openings));
            self.notices.push_back(Notice::WentBack { from: lost, to: log.view.clone() });
        }
        if *log.digests.entry(index).or_insert_with(|| digest(entry)) != digest(entry) {
            return self.notices.push_back(Notice::Forked { index });
        }
        if index <= table.index {
            return;
        }
        assert_eq!(index, table.index + 1, "an entry is left out");
        table.apply(index, entry);
        log.entries.push(entry.clone());
        if let Entry::Beat(beat) = &**entry {
            if self.trace {
                println!("{:.4?} {beat:?}", self.now);
            }
            let pace = (table.view.expel_after / 30).min(Duration::from_secs(1));
            let missed = table.liveness.standings().filter(|(_, it)| it.missed_for >= pace);
            let missed = missed.map(|(node, _)| node).chain(beat.opinions.stranded.iter().copied());
            log.missed_at.extend(missed.map(|node| (node, self.now)));
            self.notices.extend(beat.heard.keys().copied().map(Notice::Renewed));
            self.notices
                .extend(beat.marked.iter().map(|it| Notice::Condemned(*it, table.view.clone())));
        } else if self.trace && matches!(**entry, Entry::Roster(_) | Entry::Recovered { .. }) {
            println!("{:.4?} {entry:?}", self.now);
        }
        if table.view.number != log.view.number {
            for (node, member) in &table.view.members {
                let Profile { address, token, .. } = &member.profile;
                log.homes.insert(*node, (place_at(address), token >> REJOIN_BITS));
            }
            let before =
                std::mem::replace(&mut log.view, table.view.clone().with_unrecorded(&log.openings));
            self.notices.push_back(Notice::ViewAfter(before));
        }
    }
}

/// The name and the store of each process in the table. A voter's address comes after any id.
fn parties(table: &Table) -> impl Iterator<Item = (String, u64)> {
    let nodes = table.view.known().map(|(node, it)| (node.to_string(), it.store));
    let arbiters = table.roster.arbiters.iter().map(|(id, it)| (id.to_string(), it.store));
    nodes.chain(arbiters).chain(table.roster.voting().map(|(_, it)| (it.address.clone(), it.store)))
}

fn place_at(address: &str) -> usize {
    address.parse().expect("an address is a place")
}

fn digest(entry: &impl Hash) -> u64 {
    FxBuildHasher.hash_one(entry)
}
