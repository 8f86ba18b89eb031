//! The calls that workers have open, and what each waits for. The protocol has the puts, and says until when.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::replace,
    sync::Arc,
};

use moorings_ipc::Call;
use moorings_protocol::{
    CallId, NodeId, Settings, Time, WorkerId,
    calls::{
        fetch::Fetch,
        progress::Progress,
        put_calls::{BACKUP_WAIT, PutCalls},
    },
    published::ChangeId,
    table::ReadId,
};
use moorings_shm::Blob;
use moorings_transport::{Pull, PullId};
use rustc_hash::FxHashMap;

use crate::workers::{
    fetch_calls::Bringing,
    names::LOG_WAIT,
    put_calls::{Bytes, UseOfRoom},
};

pub use moorings_protocol::calls::CallKey;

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
        with_meanings: bool,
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
    /// An open ticket, which this view has too few hosts for.
    Backup {
        after: u64,
        call: Call,
    },
    /// For the receiver's host to pull this long body.
    Body {
        blob: Arc<Blob>,
        /// Whether its worker has had a [`Notice::InLine`](moorings_ipc::Notice::InLine).
        is_told: bool,
    },
    /// For its worker's messages to be safe.
    Mail,
    Fetch(Fetch, Bringing),
    /// The protocol has it. A ticket's call is kept in case it must be made again in a later view.
    Peers(Option<Call>),
}

impl Waiting {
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
}

struct OpenCall {
    waiting: Waiting,
    began: Time,
    /// As of the last look. Progress may have put it off since.
    deadline: Time,
}

pub struct Calls {
    pub puts: PutCalls<UseOfRoom, Bytes>,
    pub progress: Progress,
    settings: Settings,
    /// The rest.
    by_worker: FxHashMap<WorkerId, FxHashMap<CallId, OpenCall>>,
    count: usize,
    pulls: FxHashMap<PullId, CallKey>,
    for_read: BTreeSet<(ReadId, CallKey)>,
    for_name: FxHashMap<String, BTreeSet<CallKey>>,
    for_change: BTreeMap<ChangeId, CallKey>,
    /// By their deadlines.
    asleep: BTreeSet<(Time, CallKey)>,
}

impl Calls {
    pub fn new(settings: &Settings) -> Self {
        let (puts, by_worker, count, pulls, for_read, for_name, for_change, asleep) =
            Default::default();
        let (progress, settings) = (Progress::new(settings), settings.clone());
        Self {
            puts,
            progress,
            settings,
            by_worker,
            count,
            pulls,
            for_read,
            for_name,
            for_change,
            asleep,
        }
    }

    pub fn count(&self) -> usize {
        self.count + self.puts.count()
    }

    /// Whether any must be looked at again and again.
    pub fn need_chores(&self) -> bool {
        self.count() > self.asleep.len()
    }

    /// The first deadline of the rest.
    pub fn next_due(&self) -> Option<Time> {
        self.asleep.first().map(|(deadline, _)| *deadline)
    }

    pub fn is_open(&self, key @ (worker, id): CallKey) -> bool {
        self.by_worker.get(&worker).is_some_and(|calls| calls.contains_key(&id))
            || self.puts.is_open(key)
    }

    pub fn waiting(&mut self, (worker, id): CallKey) -> Option<&mut Waiting> {
        Some(&mut self.by_worker.get_mut(&worker)?.get_mut(&id)?.waiting)
    }

    /// Opens a call, or gives it something else to wait for and a new deadline.
    pub fn wait(&mut self, key @ (worker, id): CallKey, mut waiting: Waiting, now: Time) {
        self.close(key);
        if let Waiting::Change { change, .. } = waiting {
            self.for_change.insert(change, key);
        }
        self.for_read.extend(waiting.read().and_then(|read| Some(((*read)?, key))));
        if let Some(name) = waiting.name() {
            self.for_name.entry(name.clone()).or_default().insert(key);
        }
        let deadline = self.deadline_of(&waiting, now);
        self.asleep.extend(waiting.sleeps().then_some((deadline, key)));
        let call = OpenCall { waiting, began: now, deadline };
        self.by_worker.entry(worker).or_default().insert(id, call);
        self.count += 1;
    }

    fn deadline_of(&self, waiting: &Waiting, began: Time) -> Time {
        match waiting {
            Waiting::Name { .. } | Waiting::Appearance { .. } => began + self.settings.expel_after,
            Waiting::Edition { .. } | Waiting::List { .. } | Waiting::Marks { .. } => {
                began + LOG_WAIT
            }
            Waiting::Backup { .. } => began + BACKUP_WAIT,
            Waiting::Fetch(..) | Waiting::Body { .. } => self.progress.deadline_for_bytes(began),
            Waiting::Peers(Some(_)) | Waiting::View { .. } | Waiting::Change { .. } => {
                self.progress.deadline_for_keepers(began)
            }
            Waiting::Mail | Waiting::Joiner { .. } | Waiting::Peers(None) => {
                self.progress.deadline_for_answer(began)
            }
        }
    }

    /// Brings it up to date with any progress. A put has none here, since it gives up by itself.
    pub fn review_deadline(&mut self, key @ (worker, id): CallKey) -> Option<Time> {
        let call = self.by_worker.get(&worker)?.get(&id)?;
        let deadline = self.deadline_of(&call.waiting, call.began);
        let call = self.by_worker.get_mut(&worker)?.get_mut(&id)?;
        let old = replace(&mut call.deadline, deadline);
        if old != deadline && self.asleep.remove(&(old, key)) {
            self.asleep.insert((deadline, key));
        }
        Some(deadline)
    }

    /// When a call began that waits for other hosts, and is made again in each new view.
    pub fn began_across_views(&mut self, (worker, id): CallKey) -> Option<&mut Time> {
        let call = self.by_worker.get_mut(&worker)?.get_mut(&id)?;
        matches!(call.waiting, Waiting::View { .. } | Waiting::Joiner { .. } | Waiting::Peers(_))
            .then_some(&mut call.began)
    }

    /// Its own bytes have moved, or have all come.
    pub fn note_advance(&mut self, key @ (worker, id): CallKey, now: Time) {
        let call = self.by_worker.get(&worker).and_then(|calls| calls.get(&id));
        if let Some(began) = call.map(|call| call.began).or_else(|| Some(self.puts.saving(key)?.0))
        {
            self.progress.note(began, now);
        }
    }

    pub fn fetch(
        &mut self,
        (worker, id): CallKey,
    ) -> Option<(&mut Fetch, &mut Bringing, &mut Progress)> {
        let call = self.by_worker.get_mut(&worker)?.get_mut(&id)?;
        let Waiting::Fetch(fetch, own) = &mut call.waiting else { return None };
        Some((fetch, own, &mut self.progress))
    }

    pub fn close(&mut self, key @ (worker, id): CallKey) -> Option<Waiting> {
        let calls = self.by_worker.get_mut(&worker)?;
        let mut call = calls.remove(&id)?;
        self.forget(key, &mut call);
        Some(call.waiting)
    }

    pub fn close_all_of(&mut self, worker: WorkerId) -> Vec<(CallId, Waiting)> {
        let calls = self.by_worker.remove(&worker).unwrap_or_default();
        let close = |(id, mut call): (CallId, OpenCall)| {
            self.forget((worker, id), &mut call);
            (id, call.waiting)
        };
        calls.into_iter().map(close).collect()
    }

    pub fn close_all(&mut self) {
        *self = Self::new(&self.settings);
    }

    /// Gives a fetch the pull of its own part, with the sources, or stops that.
    pub fn set_pull(&mut self, key: CallKey, pull: Option<(Pull, Vec<NodeId>)>) {
        self.pulls.extend(pull.as_ref().map(|(pull, _)| (pull.id(), key)));
        if let Some((old, _)) = self.fetch(key).and_then(|(_, own, _)| replace(&mut own.pull, pull))
        {
            self.pulls.remove(&old.id());
        }
    }

    pub fn caller_of(&self, pull: PullId) -> Option<CallKey> {
        self.pulls.get(&pull).copied()
    }

    /// Every call that is awake or due, the soonest due first, so that those that have waited longest get
    /// room first.
    pub fn deadlines(&self, now: Time) -> Vec<(Time, CallKey)> {
        let mut deadlines =
            Vec::from_iter(self.asleep.iter().copied().take_while(|it| it.0 <= now));
        for (&worker, calls) in self.by_worker.iter().filter(|_| self.count > self.asleep.len()) {
            let awake = calls.iter().filter(|(_, call)| !call.waiting.sleeps());
            deadlines.extend(awake.map(|(&id, call)| (call.deadline, (worker, id))));
        }
        if self.puts.count() > 0 {
            deadlines.extend(self.puts.deadlines(&self.progress));
        }
        deadlines.sort_unstable();
        deadlines
    }

    /// The room that calls have taken for bytes which are still to come, from a keeper or the disk.
    pub fn arriving_bytes(&self) -> u64 {
        let calls = self.by_worker.values().flat_map(|calls| calls.values());
        let room_of = |call: &OpenCall| match &call.waiting {
            Waiting::Fetch(fetch, own) if own.has_room() => fetch.room_bytes(),
            _ => 0,
        };
        calls.map(room_of).sum()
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
            Waiting::Fetch(_, Bringing { pull: Some((pull, _)), .. }) => {
                _ = self.pulls.remove(&pull.id())
            }
            _ => {}
        }
    }
}
