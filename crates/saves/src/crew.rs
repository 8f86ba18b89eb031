//! The employer's side: finding a scribe on each host, and sharing the values out among them.
//!
//! Any scribe can do any other's work, so one that is lost or never comes costs only time. So does one
//! whose disk hangs or can't be written.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::mpsc,
    time::Duration,
};

use moorings_client::{
    Error, ErrorKind, Handle, Message, Result, Wait, Worker, awake_time, layers::nonsense,
};
use moorings_ipc::{Operation, Scribes};
use moorings_types::{GroupId, NodeId, WorkerId};

use super::{
    UNTIL_CLOSED,
    manifest::Stored,
    progress::note_step,
    remark,
    scribe::{self, Report, Task},
};

const GREETINGS_WITHIN: Duration = Duration::from_secs(15);
const LOOK_FOR_LOSSES_EVERY: Duration = Duration::from_millis(50);

const LOOK_FOR_SILENCE_EVERY: Duration = Duration::from_millis(500);

/// A scribe with a task is stuck once it has got nowhere for so long.
const STUCK_AFTER: Duration = Duration::from_secs(30);

/// What to do about a scribe that can't do its share.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum IfStuck {
    /// After one of these errors too.
    MoveShare(&'static [ErrorKind]),
    Fail,
}

const IF_FULL_OR_DRAINED: IfStuck =
    IfStuck::MoveShare(&[ErrorKind::StoreFull, ErrorKind::NotSaved]);

/// Room is ample for a load of one part in this many of all the stores, before its backups.
const AMPLE_PARTS: u64 = 4;
/// Each round of a larger one puts one part in this many of them, or of itself if it is to spill.
const ROUND_PARTS: u64 = 24;

/// A task has one value, or else stays within these.
pub(super) const MOST_TASK_VALUES: usize = 64;
const MOST_TASK_BYTES: u64 = 1 << 20;

/// A scribe has one task, or else its tasks pin at most one part in this many of its store.
const STORE_PARTS: u64 = 8;

/// What a file costs beyond its bytes.
const FILE_COST_BYTES: u64 = 16 << 10;

/// One value's part in a save or a load.
pub(super) struct Item {
    pub nbytes: u64,
    /// Its group, if it is stored already, so that one of its keepers should have it.
    pub group: Option<GroupId>,
}

/// What came of a task.
pub(super) struct Done {
    pub places: Vec<usize>,
    pub files: Vec<Stored>,
    pub handles: Vec<Handle>,
}

pub(super) struct Crew<'a> {
    employer: &'a Worker,
    scribes: BTreeMap<NodeId, Scribe>,
    keepers: BTreeMap<GroupId, Vec<NodeId>>,
    lost: mpsc::Receiver<NodeId>,
    /// All that it has been asked to put.
    put_bytes: u64,
    /// When it may next ask which hosts are silent.
    look_at: Duration,
}

struct Scribe {
    id: WorkerId,
    store_bytes: u64,
    /// The cost of all that it has been dealt, on top of what its store held if that has been weighed.
    dealt: u64,
    waiting: VecDeque<usize>,
    /// When it was last heard from, or given a task.
    active_at: Duration,
    /// It doubles whenever a share is moved, since the disk may be only slow.
    stuck_after: Duration,
    /// Its tasks' places and bytes, by the first of those places.
    tasks: BTreeMap<usize, (Vec<usize>, u64)>,
}

impl Scribe {
    fn into_share(self) -> impl Iterator<Item = usize> {
        self.tasks.into_values().flat_map(|it| it.0).chain(self.waiting)
    }

    /// How full it would be with so much more, if each store were of one size.
    fn burden(&self, more: u64) -> u128 {
        (u128::from(self.dealt.saturating_add(more)) << 48) / u128::from(self.store_bytes.max(1))
    }

    fn next_task(&mut self, items: &[Item]) -> Option<&[usize]> {
        let first = *self.waiting.front()?;
        let (mut count, mut nbytes) = (1, items[first].nbytes);
        while let Some(&next) = self.waiting.get(count).filter(|_| count < MOST_TASK_VALUES)
            && nbytes.saturating_add(items[next].nbytes) <= MOST_TASK_BYTES
        {
            (count, nbytes) = (count + 1, nbytes + items[next].nbytes);
        }
        let pinned = self.tasks.values().map(|(_, it)| *it).fold(nbytes, u64::saturating_add);
        let has_room =
            self.tasks.len() < 2 * scribe::THREADS && pinned <= self.store_bytes / STORE_PARTS;
        (has_room || self.tasks.is_empty()).then(|| {
            self.active_at = awake_time();
            &*self.tasks.entry(first).or_insert((self.waiting.drain(..count).collect(), nbytes)).0
        })
    }
}

impl<'a> Crew<'a> {
    pub fn hire(employer: &'a Worker) -> Result<Self> {
        let answer = employer
            .operate(Operation::Scribes { employer: employer.worker_id() }, UNTIL_CLOSED)?;
        let Scribes { hosts, keepers } =
            serde_json::from_str(&answer).map_err(|_| nonsense("the list of scribes"))?;
        let (mut awaited, (loss, lost)) = (BTreeMap::from_iter(hosts), mpsc::channel());
        let keepers = keepers.into_iter().collect();
        let (scribes, look_at) = (BTreeMap::new(), awake_time() + LOOK_FOR_SILENCE_EVERY);
        let mut crew = Self { employer, scribes, keepers, lost, put_bytes: 0, look_at };
        let patience = Wait::at_most(GREETINGS_WITHIN);
        while !awaited.is_empty() && !patience.has_run_out() {
            let heard = crew.hear(Wait::at_most(LOOK_FOR_LOSSES_EVERY))?;
            let Some(Message { sender: id, body, .. }) = heard else {
                // A scribe that has yet to greet can't be watched, but its host can.
                let (members, silent) = (members(employer)?, crew.silent_if_due());
                awaited.retain(|it, _| members.contains(&it.to_string()) && !silent.contains(it));
                continue;
            };
            if *body != *scribe::GREETING {
                continue;
            }
            let Some(store_bytes) = awaited.remove(&id.node) else { continue };
            let (loss, waiting, tasks) = (loss.clone(), VecDeque::new(), BTreeMap::new());
            employer.watch(id, move |_| _ = loss.send(id.node))?;
            crew.scribes.insert(
                id.node,
                Scribe {
                    id,
                    store_bytes,
                    dealt: 0,
                    waiting,
                    active_at: awake_time(),
                    stuck_after: STUCK_AFTER,
                    tasks,
                },
            );
        }
        Ok(crew)
    }

    /// Has each item done once. `task_for` is given places among `items`.
    pub fn run(
        &mut self,
        if_stuck: IfStuck,
        items: &[Item],
        task_for: impl Fn(&[usize]) -> Result<(Task, Vec<Handle>)>,
    ) -> Result<Vec<Done>> {
        self.run_some(if_stuck, items, Vec::from_iter(0..items.len()), task_for)
    }

    fn run_some(
        &mut self,
        if_stuck: IfStuck,
        items: &[Item],
        mut undealt: Vec<usize>,
        task_for: impl Fn(&[usize]) -> Result<(Task, Vec<Handle>)>,
    ) -> Result<Vec<Done>> {
        let (mut done, mut failures, mut left) = (Vec::new(), Vec::new(), undealt.len());
        while left > 0 {
            for lost in self.lost.try_iter().filter_map(|host| self.scribes.remove(&host)) {
                undealt.extend(lost.into_share());
            }
            let mut to_feed = Vec::new();
            if !undealt.is_empty() {
                self.deal(std::mem::take(&mut undealt), items)?;
                to_feed.extend(self.scribes.keys());
            } else if let Some(message) = self.hear(Wait::at_most(LOOK_FOR_LOSSES_EVERY))? {
                let host = message.sender.node;
                to_feed.push(host);
                match self.take_report(message) {
                    Err(error)
                        if matches!(if_stuck, IfStuck::MoveShare(kinds) if kinds.contains(&error.kind))
                            && self.scribes.len() > 1 =>
                    {
                        undealt.extend(
                            self.scribes.remove(&host).into_iter().flat_map(Scribe::into_share),
                        );
                        if error.kind == ErrorKind::StoreFull {
                            self.weigh_stores();
                        }
                        failures.push(error);
                    }
                    report => done.extend(report?.inspect(|it| left -= it.places.len())),
                }
            } else {
                // A load may need every store, and no SIGKILL is near.
                if if_stuck != IfStuck::Fail && self.put_bytes == 0 {
                    undealt.extend(self.relieve_silent());
                }
                to_feed.extend(self.relieve_one(if_stuck)?);
            }
            for host in to_feed {
                let Some(scribe @ &mut Scribe { id, .. }) = self.scribes.get_mut(&host) else {
                    continue;
                };
                while let Some(places) = scribe.next_task(items) {
                    let (task, handles) = task_for(places)?;
                    let body =
                        postcard::to_stdvec(&(places[0], task)).expect("a task is plain data");
                    match self.employer.send(id, &body, &Vec::from_iter(&handles), UNTIL_CLOSED) {
                        // Its watch says so too.
                        Err(error) if error.kind == ErrorKind::PeerGone => break,
                        sent => sent?,
                    }
                }
            }
        }
        failures.iter().for_each(|it| remark(&format!("other hosts took one's share, since {it}")));
        Ok(done)
    }

    /// For items that are to be put. Backups fall unevenly, so once room may be short they are
    /// dealt a round at a time, by what each store then holds.
    pub fn run_by_room(
        &mut self,
        items: &[Item],
        task_for: impl Fn(&[usize]) -> Result<(Task, Vec<Handle>)>,
    ) -> Result<Vec<Done>> {
        let room: u64 = self.scribes.values().map(|it| it.store_bytes).sum();
        self.put_bytes = items.iter().map(|it| it.nbytes).fold(self.put_bytes, u64::saturating_add);
        if self.put_bytes <= room / AMPLE_PARTS {
            return self.run(IF_FULL_OR_DRAINED, items, task_for);
        }
        let (mut left, mut done) = (Vec::from_iter(0..items.len()), Vec::new());
        left.sort_by_key(|place| items[*place].nbytes);
        while !left.is_empty() {
            let (mut round, mut nbytes) = (Vec::new(), 0u64);
            while (nbytes < room.max(self.put_bytes) / ROUND_PARTS
                || round.len() < self.scribes.len().max(1))
                && let Some(longest) = left.pop()
            {
                nbytes = nbytes.saturating_add(items[longest].nbytes);
                round.push(longest);
            }
            self.weigh_stores();
            done.extend(self.run_some(IF_FULL_OR_DRAINED, items, round, &task_for)?);
        }
        Ok(done)
    }

    /// Takes back the shares of hosts that have fallen silent. Their expulsion would come too late for a job's save.
    fn relieve_silent(&mut self) -> Vec<usize> {
        let mut shares = Vec::new();
        for host in self.silent_if_due() {
            if self.scribes.len() > 1
                && self.scribes.get(&host).is_some_and(|it| !it.tasks.is_empty())
            {
                remark(&format!("{host} is silent, so other hosts take its share"));
                shares.extend(self.scribes.remove(&host).into_iter().flat_map(Scribe::into_share));
            }
        }
        shares
    }

    fn silent_if_due(&mut self) -> Vec<NodeId> {
        if awake_time() < self.look_at {
            return Vec::new();
        }
        let silent = silent_hosts(self.employer);
        self.look_at = awake_time() + LOOK_FOR_SILENCE_EVERY;
        silent
    }

    /// Gives a stuck scribe's share to one that has finished its own, and says which that is. While
    /// none has, the whole disk may be slow, and nothing would be gained.
    fn relieve_one(&mut self, if_stuck: IfStuck) -> Result<Option<NodeId>> {
        let now = awake_time();
        let is_stuck = |it: &Scribe| !it.tasks.is_empty() && it.active_at + it.stuck_after < now;
        let stuck = self.scribes.iter().find(|(_, it)| is_stuck(it));
        let Some((&stuck, &Scribe { stuck_after, .. })) = stuck else { return Ok(None) };
        let what = format!("{stuck} has got nowhere for {stuck_after:?}");
        match (if_stuck, self.scribes.iter().find(|(_, it)| it.tasks.is_empty())) {
            (IfStuck::Fail, _) => {
                Err(Error::new(ErrorKind::NotSaved, format!("{what}; check its disk")))
            }
            (_, Some((&idle, _))) => {
                remark(&format!("{what}, so {idle} takes its share"));
                let share = self.scribes.remove(&stuck).into_iter().flat_map(Scribe::into_share);
                self.scribes.entry(idle).and_modify(|it| {
                    it.waiting.extend(share);
                    it.stuck_after = 2 * stuck_after;
                });
                Ok(Some(idle))
            }
            _ => Ok(None),
        }
    }

    /// So that nothing is dealt to a host that backups have filled.
    fn weigh_stores(&mut self) {
        let Ok(status) = self.employer.stats(UNTIL_CLOSED) else { return };
        let status: serde_json::Value = serde_json::from_str(&status).unwrap_or_default();
        for (host, scribe) in &mut self.scribes {
            let of_host = &status["hosts"][host.to_string()];
            let used_bytes = of_host["used_bytes"].as_u64().max(of_host["stored_bytes"].as_u64());
            scribe.dealt = used_bytes.unwrap_or(scribe.store_bytes);
        }
    }

    pub fn run_on_each(&mut self, if_stuck: IfStuck, task: impl Fn() -> Task) -> Result<()> {
        // Scribes of one size are dealt one item each.
        let resize =
            |(host, it): (&NodeId, &mut Scribe)| (*host, std::mem::replace(&mut it.store_bytes, 1));
        let sizes = BTreeMap::from_iter(self.scribes.iter_mut().map(resize));
        let items = Vec::from_iter(sizes.keys().map(|_| Item { nbytes: 0, group: None }));
        self.run(if_stuck, &items, |_| Ok((task(), Vec::new())))?;
        self.scribes
            .iter_mut()
            .for_each(|(host, it)| (it.store_bytes, it.dealt) = (sizes[host], 0));
        Ok(())
    }

    /// The longest first, each to whichever of its keepers has least, or else to any that has.
    fn deal(&mut self, mut places: Vec<usize>, items: &[Item]) -> Result<()> {
        self.employer.check()?;
        places.sort_by_key(|place| Reverse(items[*place].nbytes));
        let rank = |host: NodeId, scribe: &Scribe| (scribe.burden(FILE_COST_BYTES), host);
        let mut by_burden =
            BTreeSet::from_iter(self.scribes.iter().map(|(host, it)| rank(*host, it)));
        for place in places {
            let Item { nbytes, group } = items[place];
            let keepers = group.and_then(|it| self.keepers.get(&it)).into_iter().flatten();
            let keeper =
                keepers.filter_map(|host| Some(rank(*host, self.scribes.get(host)?))).min();
            let fits = |(_, host): &&(_, NodeId)| nbytes <= self.scribes[host].store_bytes;
            let chosen @ (_, host) = keeper
                .or_else(|| by_burden.iter().find(fits).or(by_burden.first()).copied())
                .ok_or_else(no_scribe)?;
            let scribe = self.scribes.get_mut(&host).expect("it was just ranked");
            scribe.dealt = scribe.dealt.saturating_add(nbytes).saturating_add(FILE_COST_BYTES);
            scribe.waiting.push_back(place);
            by_burden.remove(&chosen);
            by_burden.insert(rank(host, scribe));
        }
        Ok(())
    }

    fn take_report(&mut self, message: Message) -> Result<Option<Done>> {
        let Message { sender, body, handles, .. } = message;
        let Some(scribe) = self.scribes.get_mut(&sender.node).filter(|it| it.id == sender) else {
            return Ok(None);
        };
        note_step();
        if *body == *scribe::STILL_SYNCING {
            return Ok(None);
        }
        scribe.active_at = awake_time();
        if body.is_empty() {
            return Ok(None);
        }
        let (number, report): (usize, Report) =
            postcard::from_bytes(&body).map_err(|_| nonsense("a scribe's report"))?;
        let files =
            report.map_err(|why| Error::new(why.kind, format!("on {}, {why}", sender.node)))?;
        Ok(scribe.tasks.remove(&number).map(|(places, _)| Done { places, files, handles }))
    }

    /// A program may well greet all that `workers` lists, so only a scribe's tag counts.
    fn hear(&self, wait: Wait) -> Result<Option<Message>> {
        loop {
            match self.employer.recv(wait) {
                Ok(message) if message.tag != Some(scribe::tag()) => {}
                Err(error) if error.kind == ErrorKind::Timeout || wait.has_run_out() => {
                    return self.employer.check().map(|()| None);
                }
                heard => return heard.map(Some),
            }
        }
    }
}

pub(super) fn members(employer: &Worker) -> Result<BTreeSet<String>> {
    let answer = employer.operate(Operation::Members, UNTIL_CLOSED)?;
    serde_json::from_str(&answer).map_err(|_| nonsense("the list of members"))
}

/// A node that can't say knows of none.
pub(super) fn silent_hosts(employer: &Worker) -> Vec<NodeId> {
    let answer = employer.operate(Operation::Silent, UNTIL_CLOSED).unwrap_or_default();
    serde_json::from_str(&answer).unwrap_or_default()
}

fn no_scribe() -> Error {
    let message =
        "no host has a process left to write or read the save; see the nodes' logs, and try again";
    Error::new(ErrorKind::Unavailable, message)
}
