//! Machines, and a network between them that can delay, lose, repeat and cut.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_control::{Command, Config, Control, LatestMembers, Outcome, Refusal, Route, Status};
use moorings_protocol::{Flaw, Host, NodeId, Profile, Settings, Time, ValueId, table::Table, wire};

use crate::{judge::Judge, process::Process};

const STEP: Duration = Duration::from_millis(1);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn address(machine: usize) -> String {
    format!("m{machine}:7400")
}

pub struct World {
    pub now: Time,
    /// For the processes that start from now on.
    pub settings: Settings,
    pub join: Vec<String>,
    pub racks: BTreeMap<usize, &'static str>,
    pub arbiters: BTreeSet<usize>,
    /// By machine.
    pub processes: BTreeMap<usize, Process>,
    /// Pairs of machines, in both orders.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The first can't dial the second, although it can answer it.
    pub walls: BTreeSet<(usize, usize)>,
    /// Of each hundred packets, so many are lost, and as many repeated.
    pub loss: u64,
    pub longest_delay_ms: u64,
    pub packets_sent: usize,
    pub largest_packet: usize,
    pub judge: Judge,
    /// What each machine's processes have left for the next.
    pub outlived: BTreeMap<usize, BTreeSet<u64>>,
    pub latest_members: BTreeMap<usize, LatestMembers>,
    flying: BTreeMap<Time, Vec<Flight>>,
    /// By number: the machine and store that dialled, and what it dialled.
    connections: Vec<(usize, u64, String)>,
    numbers: BTreeMap<(u64, String), u64>,
    random: u64,
}

struct Flight {
    from: usize,
    to: usize,
    /// An answer reaches only the process that dialled.
    store: Option<u64>,
    route: Route,
    packet: Vec<u8>,
}

impl World {
    pub fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        Self {
            now: seconds(1000),
            settings: Settings { flaw, ..Settings::default() },
            join: vec![address(0)],
            racks: BTreeMap::new(),
            arbiters: BTreeSet::new(),
            processes: BTreeMap::new(),
            cuts: BTreeSet::new(),
            walls: BTreeSet::new(),
            loss: 0,
            longest_delay_ms: 1,
            packets_sent: 0,
            largest_packet: 0,
            judge: Judge::default(),
            outlived: BTreeMap::new(),
            latest_members: BTreeMap::new(),
            flying: BTreeMap::new(),
            connections: Vec::new(),
            numbers: BTreeMap::new(),
            random: seed,
        }
    }

    /// Machine 0 is an arbiter, and the only voter.
    pub fn with_arbiter(seed: u64, hosts: usize) -> Self {
        let mut world = Self::new(seed, None);
        world.arbiters.insert(0);
        world.launch(hosts + 1, 1)
    }

    pub fn with_voters(seed: u64, hosts: usize) -> Self {
        Self::new(seed, None).launch(hosts, 5)
    }

    /// Machine 0 founds the cluster. Returns once all have joined and the voters have settled.
    pub fn launch(mut self, machines: usize, voters: usize) -> Self {
        let config = self.config(0);
        let founder = Control::found(self.now, config.clone(), voters);
        self.processes.insert(0, Process::new(&config, founder));
        (1..machines).for_each(|machine| self.start(machine));
        self.until(seconds(30), Self::is_settled);
        self.join = (0..machines.min(3)).map(address).collect();
        self.run(seconds(1));
        self
    }

    pub fn random(&mut self, bound: u64) -> u64 {
        self.random = self.random.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (self.random ^ (self.random >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (x ^ (x >> 31)) % bound
    }

    /// Ends whatever runs on the machine, and starts a process that joins.
    pub fn start(&mut self, machine: usize) {
        let config = self.config(machine);
        let control = Control::new(self.now, config.clone());
        self.processes.insert(machine, Process::new(&config, control));
    }

    pub fn config(&mut self, machine: usize) -> Config {
        let profile = Profile {
            address: address(machine),
            rack: self.racks.get(&machine).map(|rack| rack.to_string()),
            token: self.random(u64::MAX),
            store: self.random(u64::MAX),
            seat: machine as u64,
            store_bytes: u64::MAX,
        };
        let (join, settings) = (self.join.clone(), self.settings.clone());
        let is_arbiter = self.arbiters.contains(&machine);
        let (started_at, outlived) = (self.now, self.outlived.get(&machine).cloned());
        let outlived = outlived.into_iter().flatten().collect();
        Config {
            profile,
            is_arbiter,
            join,
            settings,
            seed: self.random(u64::MAX),
            started_at,
            outlived,
            last_founded_at: None,
            latest_members: self.latest_members.get(&machine).cloned(),
        }
    }

    pub fn kill(&mut self, machine: usize) {
        self.processes.remove(&machine);
    }

    /// The machine runs on, so those that have dialled the process see their connections close.
    pub fn end_process(&mut self, machine: usize) {
        self.kill(machine);
        let (now, route) = (self.now, Route::Address(address(machine)));
        for other in self.all_but(&[]) {
            self.at(other).control.on_hang_up(now, &route);
        }
    }

    /// The process will be polled in the next step.
    pub fn at(&mut self, machine: usize) -> &mut Process {
        let process = self.processes.get_mut(&machine).expect("it runs");
        process.due = Time::ZERO;
        process
    }

    pub fn cut(&mut self, some: &[usize], others: &[usize]) {
        for (one, other) in some.iter().flat_map(|one| others.iter().map(move |it| (*one, *it))) {
            self.cuts
                .extend((one != other).then_some([(one, other), (other, one)]).iter().flatten());
        }
    }

    pub fn cut_off(&mut self, some: &[usize]) {
        self.cut(some, &self.all_but(some));
    }

    pub fn all_but(&self, some: &[usize]) -> Vec<usize> {
        self.processes.keys().copied().filter(|machine| !some.contains(machine)).collect()
    }

    pub fn status(&self, machine: usize) -> Status {
        self.processes[&machine].control.status()
    }

    pub fn table(&self, machine: usize) -> &Table {
        self.processes[&machine].control.table().expect("it has a cluster")
    }

    /// The machines of the voters, as that one has them. Dead ones are included.
    pub fn voters(&self, asked: usize) -> Vec<usize> {
        let mut voters: Vec<usize> =
            self.status(asked).voters.iter().map(|voter| machine_of(&voter.address)).collect();
        voters.sort();
        voters
    }

    pub fn leader(&self, asked: usize) -> Option<usize> {
        self.status(asked).leader.map(|leader| machine_of(&leader.address))
    }

    /// Its id, as an operator would type it.
    pub fn name(&self, machine: usize) -> String {
        let arbiter = self.status(machine).arbiter_id.map(|id| id.to_string());
        arbiter.or(self.processes[&machine].id().map(|id| id.to_string())).expect("it has joined")
    }

    pub fn is_settled(&self) -> bool {
        self.processes.values().all(|process| process.control.status().is_settled)
    }

    pub fn expulsions(&self) -> usize {
        self.processes.values().map(|process| process.expulsions).sum()
    }

    pub fn begin(&mut self, machine: usize, command: Command) {
        let now = self.now;
        self.at(machine).control.command(now, 0, command);
    }

    pub fn verdict(&mut self, machine: usize) -> Result<Outcome, Refusal> {
        self.until(seconds(20), |world| !world.processes[&machine].verdicts.is_empty());
        self.at(machine).verdicts.pop().unwrap_or(Err(Refusal::Busy))
    }

    pub fn command(&mut self, machine: usize, command: Command) -> Result<Outcome, Refusal> {
        self.begin(machine, command);
        self.verdict(machine)
    }

    /// Claims a name on that machine, and returns how long that took.
    #[track_caller]
    pub fn claim(&mut self, machine: usize, name: &str) -> Duration {
        self.at(machine).claim(name);
        self.until(seconds(20), |it| it.processes[&machine].confirmed.iter().any(|it| it == name))
    }

    /// Returns how long it took. Like [`Self::run`], it gives up once an invariant is broken.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, is_done: impl Fn(&Self) -> bool) -> Duration {
        let began = self.now;
        while !is_done(self) && self.judge.violation.is_none() {
            assert!(self.now - began < limit, "not done in {limit:?}:\n{}", self.describe());
            self.step();
        }
        self.now - began
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end && self.judge.violation.is_none() {
            self.step();
        }
    }

    pub fn describe(&self) -> String {
        let line = |(machine, process): (&usize, &Process)| {
            let (status, table) = (process.control.status(), process.control.table());
            let roles = table.iter().flat_map(|table| &table.roster.voters);
            let roles: Vec<_> = roles.map(|(id, it)| (id, &it.profile.address, it.role)).collect();
            format!(
                "m{machine}: {:?}, voter {:?}, entry {:?}, recoveries {}, leader {:?}, {:?}, resigned {}, {roles:?}\n",
                process.id(),
                process.control.voter_id(),
                table.map(|table| table.index),
                status.recoveries,
                self.leader(*machine),
                status.halt,
                process.has_resigned,
            )
        };
        self.processes.iter().take(12).map(line).collect()
    }

    fn step(&mut self) {
        self.now += STEP;
        for flight in self.flying.remove(&self.now).unwrap_or_default() {
            let is_cut = self.cuts.contains(&(flight.from, flight.to));
            if let Some(process) = self.processes.get_mut(&flight.to).filter(|_| !is_cut)
                && flight.store.is_none_or(|store| store == process.profile.store)
            {
                process.inbox.push((flight.route, flight.packet));
            }
        }
        let (now, tick) = (self.now, self.now.as_millis() as u64);
        let has_work = |it: &Process| {
            it.due <= now || !it.inbox.is_empty() || (tick % 20 == 0 && !it.unwritten.is_empty())
        };
        let may_run = |it: &Process| !it.is_paused && tick % it.slowness == 0;
        let busy = self.processes.iter().filter(|(_, it)| may_run(it) && has_work(it));
        for machine in busy.map(|(machine, _)| *machine).collect::<Vec<_>>() {
            let process = self.processes.get_mut(&machine).expect("it runs");
            if process.due <= now || !process.inbox.is_empty() {
                let store = process.profile.store;
                let packets = process.work(now, &mut self.judge);
                self.outlived
                    .entry(machine)
                    .or_default()
                    .extend(process.control.outlived_generation());
                let latest = process.control.latest_members(self.latest_members.get(&machine));
                self.latest_members.extend(latest.map(|it| (machine, it)));
                for (route, packet) in packets {
                    self.send(machine, store, route, packet);
                }
            }
            self.carry_links(machine);
            self.carry_bytes(machine);
        }
        if self.judge.has_siblings() {
            let tables = self.processes.values().filter_map(|process| process.control.table());
            tables.for_each(|table| self.judge.on_living(table));
        }
    }

    fn send(&mut self, from: usize, store: u64, route: Route, packet: Vec<u8>) {
        self.packets_sent += 1;
        self.largest_packet = self.largest_packet.max(packet.len());
        let (to, store, route) = match route {
            Route::Address(address) if self.walls.contains(&(from, machine_of(&address))) => return,
            Route::Address(address) => {
                let number = self.numbers.entry((store, address.clone())).or_insert_with(|| {
                    self.connections.push((from, store, address.clone()));
                    self.connections.len() as u64 - 1
                });
                (machine_of(&address), None, Route::Caller(*number))
            }
            Route::Caller(number) => {
                let (to, store, address) = self.connections[number as usize].clone();
                (to, Some(store), Route::Address(address))
            }
        };
        let copies =
            1 + u64::from(self.random(100) < self.loss) - u64::from(self.random(100) < self.loss);
        for _ in 0..copies {
            let at = self.now + millis(1 + self.random(self.longest_delay_ms));
            let flight = Flight { from, to, store, route: route.clone(), packet: packet.clone() };
            self.flying.entry(at).or_default().push(flight);
        }
    }

    /// A pull takes no time, but needs a source that is awake, has the bytes and can be reached.
    fn carry_bytes(&mut self, to: usize) {
        let can_pull = |(value, sources): &(&ValueId, &Vec<NodeId>)| {
            self.processes.iter().any(|(from, it)| {
                it.id().is_some_and(|id| sources.contains(&id))
                    && it.values.bytes.contains(value)
                    && !it.is_paused
                    && !self.cuts.contains(&(*from, to))
            })
        };
        let pulls = self.processes[&to].values.pulls.iter().filter(can_pull);
        for value in Vec::from_iter(pulls.map(|(value, _)| *value)) {
            let process = self.processes.get_mut(&to).expect("it runs");
            if process.values.pulls.remove(&value).is_some() {
                process.values.bytes.insert(value);
                process.host.iter_mut().flat_map(Host::node_mut).for_each(|it| it.pulled(value));
                process.take_events(&mut self.judge);
                process.due = Time::ZERO;
            }
        }
    }

    /// Hosts' links lose nothing, and take no time. They stall during a cut or a pause.
    fn carry_links(&mut self, from: usize) {
        if self.processes[&from].sought.is_empty() && self.processes[&from].unwritten.is_empty() {
            return;
        }
        let mut sender = self.processes.remove(&from).expect("it runs");
        let is_open = |to: usize, it: &Process| !it.is_paused && !self.cuts.contains(&(from, to));
        for (node, store) in std::mem::take(&mut sender.sought) {
            if self.processes.iter().any(|(to, it)| it.profile.store == store && is_open(*to, it)) {
                sender.host.iter_mut().for_each(|host| host.on_reached(node));
            }
        }
        for peer in std::mem::take(&mut sender.unwritten) {
            let found = self.processes.iter_mut().find(|(_, it)| it.id() == Some(peer));
            let (Some(me), Some(host)) = (sender.id(), &mut sender.host) else { break };
            let bytes = host.unwritten(peer).to_vec();
            let Some((_, receiver)) = found.filter(|(to, it)| is_open(**to, it)) else {
                sender.unwritten.extend((!bytes.is_empty()).then_some(peer));
                continue;
            };
            host.wrote(peer, bytes.len());
            let mut rest = &bytes[..];
            while let Some((frame, length)) = wire::decode(rest).unwrap() {
                if receiver.host.as_mut().is_some_and(|it| it.receive(me, frame).is_err()) {
                    host.reconnected(peer);
                    break;
                }
                receiver.take_events(&mut self.judge);
                (rest, receiver.due) = (&rest[length..], Time::ZERO);
            }
        }
        self.processes.insert(from, sender);
    }
}

impl Drop for World {
    fn drop(&mut self) {
        assert!(
            std::thread::panicking() || self.judge.violation.is_none(),
            "{:?}",
            self.judge.violation
        );
    }
}

fn machine_of(address: &str) -> usize {
    address[1..address.find(':').unwrap()].parse().unwrap()
}
