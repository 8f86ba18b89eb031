//! The calls that workers have open: what each waits for, and until when.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use moorings_ipc::Call;
use moorings_protocol::{
    CallId, Handle, NodeId, Slab, Time, WorkerId, admission::PutKind, published::ChangeId,
    table::ReadId,
};
use moorings_shm::Blob;
use moorings_transport::{Pull, PullId};
use rustc_hash::FxHashMap;

use crate::{
    store::reading::Reading,
    workers::{names::LOG_WAIT, session::PinUse},
};

/// Beyond the time to expel a silent host: enough to fail over, and for memory to come back.
pub const TIME_TO_RECOVER: Duration = Duration::from_secs(15);

/// Longer than any memory that has been let go can take to come back. It covers a put's wait for
/// room here and its wait for room on a backup together.
pub const ROOM_WAIT: Duration = Duration::from_secs(20);

/// How long a call that has no backup waits to see if one has joined without this node's knowing.
const BACKUP_WAIT: Duration = Duration::from_secs(2);

/// A call is given time to move its bytes at this rate.
const SLOWEST_BYTES_PER_S: u64 = 5 << 20;

/// Of a disk or a keeper, when a fetch has room for the bytes of only one.
const FIRST_TURN: Duration = Duration::from_secs(1);

pub type CallKey = (WorkerId, CallId);

/// A `read` is absent once it has been answered.
pub enum Waiting {
    /// For the holder of a worker's name.
    Name {
        name: String,
        read: Option<ReadId>,
        /// Whether the call goes on waiting if there is none.
        is_patient: bool,
    },
    /// For what a published name means.
    Edition {
        name: String,
        since: Time,
        read: Option<ReadId>,
    },
    List {
        prefix: String,
        with_editions: bool,
        read: Option<ReadId>,
    },
    Marks {
        starts: Vec<String>,
        read: Option<ReadId>,
    },
    /// For a name to be published.
    Appearance {
        name: String,
    },
    Change {
        name: String,
        change: ChangeId,
    },
    /// A call that names a node or a group of a later view than this one.
    View {
        after: u64,
        call: Call,
    },
    /// A call for a worker of a node that this view has never had.
    Joiner {
        node: NodeId,
        call: Call,
        read: Option<ReadId>,
    },
    /// A put or an open ticket, which this view has too few hosts for.
    Backup {
        after: u64,
        call: Call,
        /// A put's bytes, since its worker may unpin them or go.
        blob: Option<Arc<Blob>>,
    },
    Room {
        len: u64,
        since: Time,
        then: UseOfRoom,
        purpose: PinUse,
        kind: PutKind,
    },
    Saving {
        blob: Arc<Blob>,
        site: Arc<str>,
        /// From then on it waits no longer for a backup to have room.
        room_by: Time,
        /// The view that it began in, and the call to make again if that has no backup for it.
        retry: Option<(u64, Call)>,
        giving_way: GivingWay,
    },
    /// For the receiver's host to pull this long body.
    Body(Arc<Blob>),
    /// For its worker's messages to be safe.
    Mail,
    /// The protocol is bringing the whole value, of which the caller may want only a part.
    Fetching {
        handle: Handle,
        part: Option<Slab>,
    },
    /// The node is bringing a part by itself, or all of a spilled copy. `pull` and `reading` are
    /// absent while there is no room.
    Part {
        handle: Handle,
        part: Slab,
        pull: Option<(Pull, Vec<NodeId>)>,
        /// The sources that have said that they don't have the value.
        lacking: BTreeSet<NodeId>,
        reading: Option<Arc<Reading>>,
        /// How long either may be quiet while it keeps the other from room. It doubles with each
        /// round, so that a slow one gets to finish.
        patience: Duration,
    },
    /// The protocol has it. A ticket's call is kept in case it must be made again in a later view.
    Peers(Option<Call>),
}

impl Waiting {
    /// Whether it is a put that needs nothing more of its worker's.
    pub fn is_put(&self) -> bool {
        match self {
            Self::Backup { call, .. } => matches!(call, Call::Put { .. } | Call::PutBytes { .. }),
            _ => matches!(self, Self::Saving { .. } | Self::Room { then: UseOfRoom::Fill(_), .. }),
        }
    }

    fn unsaved_bytes(&self) -> u64 {
        if let Self::Saving { blob, .. } = self { blob.len() } else { 0 }
    }

    fn part_bytes(&self) -> u64 {
        if let Self::Part { part, .. } = self { part.packed_bytes() } else { 0 }
    }

    /// Whether an event will let it go on, so that the chores need only look at it once it is due.
    fn sleeps(&self) -> bool {
        self.name().is_some()
            || matches!(
                self,
                Self::Edition { .. } | Self::List { .. } | Self::Marks { .. } | Self::Change { .. }
            )
    }

    fn read(&mut self) -> Option<&mut Option<ReadId>> {
        match self {
            Self::Name { read, .. }
            | Self::Edition { read, .. }
            | Self::List { read, .. }
            | Self::Marks { read, .. }
            | Self::Joiner { read, .. } => Some(read),
            _ => None,
        }
    }

    /// The name, of either kind, that it waits for somebody to take.
    fn name(&self) -> Option<&String> {
        if let Self::Name { name, .. } | Self::Appearance { name } = self {
            Some(name)
        } else {
            None
        }
    }

    pub fn part(handle: Handle, part: Slab) -> Self {
        let (pull, lacking, reading) = Default::default();
        Self::Part { handle, part, pull, lacking, reading, patience: FIRST_TURN }
    }
}

/// Whether a put gives its room to another host's, and is made again by its worker.
#[derive(Clone, Copy)]
pub enum GivingWay {
    Never,
    Possible,
    Done,
}

pub enum UseOfRoom {
    /// The worker is lent it.
    Lend,
    LendAndPut(NextPut),
    /// The node writes the bytes of this [`Call::PutBytes`] there, and saves them.
    Fill(Call),
}

/// The put that begins once an allocation has its room.
pub struct NextPut {
    pub id: CallId,
    pub site: String,
    pub to: Vec<NodeId>,
    pub can_give_way: bool,
}

struct OpenCall {
    waiting: Waiting,
    deadline: Time,
    /// Since when this host has had no room for what a fetch wants, and how many bytes that is.
    no_room: Option<(Time, u64)>,
}

/// One worker's.
#[derive(Default)]
struct OpenCalls {
    by_id: FxHashMap<CallId, OpenCall>,
    /// The bytes of those that are [`Waiting::Saving`].
    unsaved_bytes: u64,
}

pub struct Calls {
    expel_after: Duration,
    by_worker: FxHashMap<WorkerId, OpenCalls>,
    count: usize,
    /// The bytes of those that are [`Waiting::Part`].
    part_bytes: u64,
    pulls: FxHashMap<PullId, CallKey>,
    /// The calls that wait for room, by when they began.
    for_room: BTreeSet<(Time, CallKey)>,
    for_read: BTreeSet<(ReadId, CallKey)>,
    for_name: FxHashMap<String, BTreeSet<CallKey>>,
    for_change: BTreeMap<ChangeId, CallKey>,
    /// By their deadlines.
    asleep: BTreeSet<(Time, CallKey)>,
}

impl Calls {
    pub fn new(expel_after: Duration) -> Self {
        let (by_worker, pulls, for_room, for_read, for_name, for_change, asleep) =
            Default::default();
        Self {
            expel_after,
            by_worker,
            count: 0,
            part_bytes: 0,
            pulls,
            for_room,
            for_read,
            for_name,
            for_change,
            asleep,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Whether any must be looked at again and again.
    pub fn need_chores(&self) -> bool {
        self.count > self.asleep.len()
    }

    /// The first deadline of the rest.
    pub fn next_due(&self) -> Option<Time> {
        self.asleep.first().map(|(deadline, _)| *deadline)
    }

    pub fn is_open(&self, (worker, id): CallKey) -> bool {
        self.by_worker.get(&worker).is_some_and(|calls| calls.by_id.contains_key(&id))
    }

    pub fn waiting(&mut self, (worker, id): CallKey) -> Option<&mut Waiting> {
        Some(&mut self.by_worker.get_mut(&worker)?.by_id.get_mut(&id)?.waiting)
    }

    /// Opens a call, or gives it something else to wait for and a new deadline. A fetch may be
    /// queued behind all the `incoming_bytes` that are on their way to this host.
    pub fn wait(
        &mut self,
        key @ (worker, id): CallKey,
        mut waiting: Waiting,
        now: Time,
        incoming_bytes: u64,
    ) {
        self.close(key);
        match waiting {
            Waiting::Room { since, .. } => _ = self.for_room.insert((since, key)),
            Waiting::Change { change, .. } => _ = self.for_change.insert(change, key),
            _ => {}
        }
        self.for_read.extend(waiting.read().and_then(|read| Some(((*read)?, key))));
        if let Some(name) = waiting.name() {
            self.for_name.entry(name.clone()).or_default().insert(key);
        }
        let calls = self.by_worker.entry(worker).or_default();
        calls.unsaved_bytes += waiting.unsaved_bytes();
        self.part_bytes += waiting.part_bytes();
        let moving = |bytes| {
            self.expel_after + TIME_TO_RECOVER + Duration::from_secs(bytes / SLOWEST_BYTES_PER_S)
        };
        let patience = match &waiting {
            Waiting::Name { .. } | Waiting::Appearance { .. } => self.expel_after,
            Waiting::Edition { .. } | Waiting::List { .. } | Waiting::Marks { .. } => LOG_WAIT,
            Waiting::Room { since, then: UseOfRoom::LendAndPut(_), .. } => {
                (*since + ROOM_WAIT).saturating_sub(now)
            }
            Waiting::Room { .. } => ROOM_WAIT,
            // A put queues behind those that its worker has not waited for.
            Waiting::Saving { .. } => moving(calls.unsaved_bytes),
            Waiting::Part { .. } => moving(self.part_bytes + incoming_bytes),
            Waiting::Fetching { handle, .. } => {
                moving(handle.size + self.part_bytes + incoming_bytes)
            }
            Waiting::Body(blob) => moving(blob.len()),
            Waiting::Backup { .. } => BACKUP_WAIT,
            Waiting::Mail
            | Waiting::View { .. }
            | Waiting::Joiner { .. }
            | Waiting::Peers(_)
            | Waiting::Change { .. } => moving(0),
        };
        self.asleep.extend(waiting.sleeps().then_some((now + patience, key)));
        calls.by_id.insert(id, OpenCall { waiting, deadline: now + patience, no_room: None });
        self.count += 1;
    }

    pub fn deadline(&self, (worker, id): CallKey) -> Option<Time> {
        Some(self.by_worker.get(&worker)?.by_id.get(&id)?.deadline)
    }

    /// The deadline of a call that waits for other hosts, and is made again in each new view.
    pub fn deadline_across_views(&mut self, (worker, id): CallKey) -> Option<&mut Time> {
        let call = self.by_worker.get_mut(&worker)?.by_id.get_mut(&id)?;
        matches!(call.waiting, Waiting::View { .. } | Waiting::Joiner { .. } | Waiting::Peers(_))
            .then_some(&mut call.deadline)
    }

    /// Notes how many bytes a fetch has no room for, if any. Says whether it has waited long enough.
    pub fn note_no_room(&mut self, (worker, id): CallKey, len: Option<u64>, now: Time) -> bool {
        let call = self.by_worker.get_mut(&worker).and_then(|calls| calls.by_id.get_mut(&id));
        call.is_some_and(|call| {
            let since = call.no_room.map_or(now, |(since, _)| since);
            call.no_room = len.map(|len| (since, len));
            len.is_some() && since + ROOM_WAIT <= now
        })
    }

    pub fn lacked_room(&self, (worker, id): CallKey) -> Option<u64> {
        Some(self.by_worker.get(&worker)?.by_id.get(&id)?.no_room?.1)
    }

    pub fn close(&mut self, key @ (worker, id): CallKey) -> Option<Waiting> {
        let calls = self.by_worker.get_mut(&worker)?;
        let mut call = calls.by_id.remove(&id)?;
        calls.unsaved_bytes -= call.waiting.unsaved_bytes();
        self.forget(key, &mut call);
        Some(call.waiting)
    }

    pub fn close_all_of(&mut self, worker: WorkerId) -> Vec<(CallId, Waiting)> {
        let calls = self.by_worker.remove(&worker).unwrap_or_default().by_id;
        let close = |(id, mut call): (CallId, OpenCall)| {
            self.forget((worker, id), &mut call);
            (id, call.waiting)
        };
        calls.into_iter().map(close).collect()
    }

    pub fn close_all(&mut self) {
        *self = Self::new(self.expel_after);
    }

    /// Gives a call that waits for a part its pull.
    pub fn set_pull(&mut self, key: CallKey, started: Pull, sources: Vec<NodeId>) {
        let id = started.id();
        if let Some(Waiting::Part { pull, .. }) = self.waiting(key) {
            *pull = Some((started, sources));
            self.pulls.insert(id, key);
        }
    }

    pub fn end_pull(&mut self, key: CallKey) {
        if let Some(Waiting::Part { pull, .. }) = self.waiting(key)
            && let Some((pull, _)) = pull.take()
        {
            self.pulls.remove(&pull.id());
        }
    }

    pub fn caller_of(&self, pull: PullId) -> Option<CallKey> {
        self.pulls.get(&pull).copied()
    }

    pub fn note_lacking(&mut self, pull: PullId, source: NodeId) {
        let waiting = self.caller_of(pull).and_then(|key| self.waiting(key));
        if let Some(Waiting::Part { lacking, .. }) = waiting {
            lacking.insert(source);
        }
    }

    /// The bytes of the puts that wait for their backups.
    pub fn unsaved_bytes(&self) -> u64 {
        self.by_worker.values().map(|calls| calls.unsaved_bytes).sum()
    }

    /// Every call that is awake or due, the soonest due first, so that those that have waited longest get
    /// room first.
    pub fn deadlines(&self, now: Time) -> Vec<(Time, CallKey)> {
        let mut deadlines =
            Vec::from_iter(self.asleep.iter().copied().take_while(|it| it.0 <= now));
        for (&worker, calls) in self.by_worker.iter().filter(|_| self.need_chores()) {
            let awake = calls.by_id.iter().filter(|(_, call)| !call.waiting.sleeps());
            deadlines.extend(awake.map(|(&id, call)| (call.deadline, (worker, id))));
        }
        deadlines.sort_unstable();
        deadlines
    }

    /// The call that is behind this place in the line for room, or else the first, with its own place.
    pub fn next_in_line(&self, after: Option<(Time, CallKey)>) -> Option<(Time, CallKey)> {
        self.for_room
            .range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
            .next()
            .copied()
    }

    /// The room that calls have taken for bytes which are still to come, from a keeper or the disk.
    pub fn arriving_bytes(&self) -> u64 {
        let calls = self.by_worker.values().flat_map(|calls| calls.by_id.values());
        let room_of = |call: &OpenCall| match &call.waiting {
            Waiting::Part { part, pull, reading, .. } if pull.is_some() || reading.is_some() => {
                part.packed_bytes()
            }
            _ => 0,
        };
        calls.map(room_of).sum()
    }

    /// When the first in that line began to wait, and for how many bytes.
    pub fn first_in_line(&self) -> Option<(Time, u64)> {
        let (since, (worker, id)) = self.for_room.first()?;
        match self.by_worker[worker].by_id[id].waiting {
            Waiting::Room { len, .. } => Some((*since, len)),
            _ => unreachable!("only a call that waits for room is in line"),
        }
    }

    /// The calls that wait for this name, of either kind.
    pub fn callers_of(&self, name: &str) -> Vec<CallKey> {
        self.for_name.get(name).into_iter().flatten().copied().collect()
    }

    pub fn callers_of_any_name(&self) -> Vec<CallKey> {
        self.for_name.values().flatten().copied().collect()
    }

    /// With the name that it changes.
    pub fn caller_of_change(&mut self, change: ChangeId) -> Option<(CallKey, &str)> {
        let key = *self.for_change.get(&change)?;
        let Waiting::Change { name, .. } = self.waiting(key)? else { return None };
        Some((key, name))
    }

    /// Gives a call whose read has been answered, and notes that in it.
    pub fn take_reader(&mut self, is_answered: impl Fn(ReadId) -> bool) -> Option<CallKey> {
        self.for_read.first().filter(|(read, _)| is_answered(*read))?;
        let (_, key) = self.for_read.pop_first()?;
        *self.waiting(key)?.read()? = None;
        Some(key)
    }

    fn forget(&mut self, key: CallKey, call: &mut OpenCall) {
        self.count -= 1;
        self.part_bytes -= call.waiting.part_bytes();
        self.asleep.remove(&(call.deadline, key));
        if let Some(&mut Some(read)) = call.waiting.read() {
            self.for_read.remove(&(read, key));
        }
        if let Some(name) = call.waiting.name()
            && let Some(callers) = self.for_name.get_mut(name)
            && callers.remove(&key)
            && callers.is_empty()
        {
            self.for_name.remove(name);
        }
        match &call.waiting {
            Waiting::Change { change, .. } => _ = self.for_change.remove(change),
            Waiting::Part { pull: Some((pull, _)), .. } => _ = self.pulls.remove(&pull.id()),
            Waiting::Room { since, .. } => _ = self.for_room.remove(&(*since, key)),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adding up the worker's other puts for each new one would take minutes.
    #[test]
    fn it_keeps_up_with_one_workers_many_puts() {
        const COUNT: u64 = 500_000;
        let store = moorings_shm::Store::new(1 << 20).unwrap();
        let blob = Arc::new(store.allocate(8, moorings_shm::Room::Saved).unwrap().freeze());
        let (mut calls, began) = (Calls::new(Duration::ZERO), std::time::Instant::now());
        let key = |n| (WorkerId { node: NodeId(1), index: 1 }, CallId(n));
        for n in 0..COUNT {
            let (blob, site) = (blob.clone(), "".into());
            let saving = Waiting::Saving {
                blob,
                site,
                room_by: Time::ZERO,
                retry: None,
                giving_way: GivingWay::Never,
            };
            calls.wait(key(n), saving, Time::ZERO, 0);
            assert!(began.elapsed().as_secs() < 20, "the node would have lost its lease");
        }
        calls.close(key(0));
        assert_eq!(calls.unsaved_bytes(), 8 * (COUNT - 1));
    }
}
