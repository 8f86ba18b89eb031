//! The bytes behind the protocol's copies: pulling them, spilling them, and serving them.
//!
//! Invariant: a copy that the protocol counts as here is in memory, on the disk, or both.

use std::{
    cell::OnceCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
    sync::Arc,
    time::{Duration, Instant},
};

use moorings_protocol::{
    GroupId, Host, LONG_PUT_BYTES, Node, NodeId, Purpose, Slab, Table, Time, ValueId,
};
use moorings_shm::{Blob, BlobMut, Room, Usage, awake_time, store::Prefix};
use moorings_transport::{Peer, Pull, PullId, Transport};
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::{
    peers,
    store::{
        allocator::Allocator,
        precedence::{Claimant, Request},
        reading::Reading,
        refetches::Mends,
        repairs::{Repairs, Start},
        spill_order::Rank,
        spills::{DiskEvent, Spills},
    },
};

/// The owner of a short put is told that it is being pulled only once that has taken this long, and only
/// if bytes have come within this time.
const SHORT_PULL: Duration = Duration::from_millis(50);
/// A shorter one arrives all at once.
const LEAST_REPORTED_BYTES: u64 = 64 << 10;

/// A repair goes on without a value that has given no bytes for this long.
const STALLED_PULL: Duration = Duration::from_secs(2);

/// How many of the largest copies are remembered.
const LARGEST: usize = 3;

pub struct Copies {
    pub allocator: Allocator,
    transport: Arc<Transport>,
    /// Only pins and calls share these `Arc`s, so a count of one means that no worker is using it.
    blobs: Table<ValueId, Arc<Blob>>,
    spills: Option<Spills>,
    /// The transport has neither the blobs nor the files of these.
    withheld: BTreeSet<ValueId>,
    origins: Table<ValueId, Origin>,
    wanted: FxHashMap<ValueId, Wanted>,
    wanted_bytes: u64,
    pulls: FxHashMap<PullId, ValueId>,
    /// Fetches and backups, which someone is waiting for.
    without_room: Vec<ValueId>,
    /// One of those is a fetch, so later fetches wait behind it. A message is opened only after its
    /// sender's earlier ones, and would keep for ever the room that they need.
    has_fetch_waiting: bool,
    /// Being pulled for other hosts' puts, or lately so, each with when that began.
    backups: Vec<(ValueId, Instant)>,
    repairs: Repairs,
    /// The largest in memory, as of the first time in this turn that anyone asked.
    largest: OnceCell<Vec<(ValueId, u64)>>,
    mends: Mends,
}

/// Of a value that was put on this host.
pub struct Origin {
    pub site: Arc<str>,
    pub put_at: Time,
}

struct Wanted {
    size: u64,
    sources: Vec<NodeId>,
    purpose: Purpose,
    pull: Option<Pull>,
    lacks_room: bool,
    since: Time,
}

impl Copies {
    pub fn new(allocator: Allocator, spills: Option<Spills>, transport: Arc<Transport>) -> Self {
        Self {
            allocator,
            spills,
            transport,
            blobs: Table::default(),
            withheld: BTreeSet::new(),
            origins: Table::default(),
            wanted: FxHashMap::default(),
            wanted_bytes: 0,
            pulls: FxHashMap::default(),
            without_room: Vec::new(),
            has_fetch_waiting: false,
            backups: Vec::new(),
            repairs: Repairs::default(),
            largest: OnceCell::new(),
            mends: Mends::default(),
        }
    }

    pub fn blob(&self, value: ValueId) -> Option<Arc<Blob>> {
        self.blobs.get(&value).cloned()
    }

    /// The same for a worker, which makes it the last to be spilled.
    pub fn use_blob(&mut self, value: ValueId) -> Option<Arc<Blob>> {
        let blob = self.blob(value)?;
        self.spills.iter_mut().for_each(|spills| spills.note_use(value, blob.len(), Rank::Used));
        Some(blob)
    }

    /// Its size, if it has room here and no worker is using it. A prefetch has its room from the start,
    /// and would keep it for as long as its source was silent.
    pub fn unused_bytes(&self, value: ValueId) -> Option<u64> {
        let blob = self.blobs.get(&value).filter(|blob| Arc::strong_count(blob) == 1);
        let prefetch = self.wanted.get(&value).filter(|w| w.purpose == Purpose::Prefetch);
        blob.map(|blob| blob.len()).or(prefetch.map(|wanted| wanted.size))
    }

    pub fn origin(&self, value: ValueId) -> Option<&Origin> {
        self.origins.get(&value)
    }

    /// The few largest, with their sizes. Thousands of puts can fail in one turn, and each names them.
    pub fn largest(&self) -> &[(ValueId, u64)] {
        self.largest.get_or_init(|| {
            let rank = |&(value, size): &(ValueId, u64)| (Reverse(size), value);
            let mut largest = Vec::new();
            for copy in self.blobs.iter().map(|(value, blob)| (*value, blob.len())) {
                largest.insert(largest.partition_point(|other| rank(other) < rank(&copy)), copy);
                largest.truncate(LARGEST);
            }
            largest
        })
    }

    /// At the end of each turn.
    pub fn forget_largest(&mut self) {
        self.largest.take();
    }

    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes
    }

    pub fn is_waiting(&self) -> bool {
        !self.without_room.is_empty()
    }

    pub fn has_repairs(&self) -> bool {
        !self.repairs.is_empty()
    }

    pub fn has_backups(&self) -> bool {
        !self.backups.is_empty()
    }

    pub fn report_backups(&mut self, host: &mut Host) {
        self.backups.retain(|&(value, began)| {
            let Some(Wanted { size, pull: Some(pull), .. }) = self.wanted.get(&value) else {
                return false;
            };
            let is_trickling = began.elapsed() > SHORT_PULL && pull.quiet_for() < SHORT_PULL;
            if let Some(node) = host.node_mut().filter(|_| *size >= LONG_PUT_BYTES || is_trickling)
            {
                node.note_pull(value, pull.quiet_for());
            }
            true
        });
    }

    pub fn value_of(&self, pull: PullId) -> Option<ValueId> {
        self.pulls.get(&pull).copied()
    }

    /// Takes a value that was put on this host. If its worker is still writing it, only its backups
    /// and the hosts that it is aimed at can ask for it: nobody has a handle until the put has returned.
    pub fn adopt(
        &mut self,
        value: ValueId,
        blob: Arc<Blob>,
        written: Option<watch::Receiver<Prefix>>,
        site: Arc<str>,
        now: Time,
    ) {
        self.origins.insert(value, Origin { site, put_at: now });
        let Some(written) = written else { return self.publish(value, blob, Rank::Used) };
        self.transport.publish_growing(value, written);
        self.insert(value, blob, Rank::Used);
    }

    pub fn discard(&mut self, value: ValueId) {
        self.transport.withdraw(value);
        self.blobs.remove(&value);
        self.withheld.remove(&value);
        self.origins.remove(&value);
        if let Some(spills) = &mut self.spills {
            spills.forget(value);
            self.transport.set_spilled(value, None);
        }
        self.stop_wanting(value);
    }

    pub fn withhold(&mut self, value: ValueId) {
        self.withheld.insert(value);
        self.transport.withdraw(value);
        self.transport.set_spilled(value, None);
        self.stop_wanting(value);
    }

    pub fn serve(&mut self, value: ValueId) {
        self.withheld.remove(&value);
        self.blobs.get(&value).inspect(|blob| self.transport.publish(value, Blob::clone(blob)));
        self.transport.set_spilled(value, self.spills().and_then(|it| it.file(value)).cloned());
    }

    /// Starts to get a value, or changes where from and why.
    pub fn want(
        &mut self,
        value: ValueId,
        size: u64,
        sources: Vec<NodeId>,
        purpose: Purpose,
        host: &mut Host,
    ) {
        let wanted = self.wanted.entry(value).or_insert_with(|| {
            self.wanted_bytes += size;
            Wanted {
                size,
                sources: Vec::new(),
                purpose,
                pull: None,
                lacks_room: false,
                since: awake_time(),
            }
        });
        let old_sources = replace(&mut wanted.sources, sources);
        let was_running = self.repairs.forget(value, size, &old_sources);
        wanted.purpose = purpose;
        if purpose != Purpose::Backup {
            self.allocator.precedence.forget(Claimant::Backup(value));
        }
        match &wanted.pull {
            Some(pull) => {
                pull.set_sources(peers::among(&wanted.sources, host));
                if was_running && purpose == Purpose::Repair {
                    self.repairs.started(value, wanted.size, &wanted.sources);
                }
            }
            None => self.seek(value, 0, host),
        }
    }

    pub fn on_pulled(&mut self, value: ValueId, blob: Blob, host: &mut Host) {
        if self.withheld.contains(&value) {
            self.spills.iter_mut().for_each(|spills| spills.forget(value));
        }
        // A fetched copy ranks as used once it is lent.
        let purpose = self.wanted.get(&value).map(|wanted| wanted.purpose);
        let is_expected = purpose == Some(Purpose::Prefetch);
        self.publish(value, Arc::new(blob), if is_expected { Rank::Used } else { Rank::Backup });
        self.stop_wanting(value);
        if let Some(node) = host.node_mut() {
            node.pulled(value);
            if purpose == Some(Purpose::Repair) {
                node.note_repair_progress();
            }
        }
    }

    /// Part of a value is the caller's alone, and never becomes a copy. `None` means no room.
    pub fn pull_part(&mut self, value: ValueId, part: Slab, from: Vec<Peer>) -> Option<Pull> {
        let room = self.allocator.allocate(part.packed_bytes(), Room::Fetched)?;
        Some(self.transport.pull_slab(value, part, room, from))
    }

    /// Each should be given to [`Self::seek`] again.
    pub fn take_without_room(&mut self) -> Vec<ValueId> {
        self.has_fetch_waiting = false;
        take(&mut self.without_room)
    }

    /// Pulls a wanted value, now or when it is a repair's turn. Hosts that are full of unsaved puts
    /// would wait for each other, so a backup may go beyond the capacity by `unsaved_bytes`. With a
    /// disk it may anyway, since a refusal would only have the put sent to another busy host,
    /// unless that would keep a repair waiting.
    pub fn seek(&mut self, value: ValueId, unsaved_bytes: u64, host: &mut Host) {
        let Some(wanted) = self.wanted.get(&value) else { return };
        match wanted.purpose {
            Purpose::Fetch | Purpose::Prefetch => self.start_pull(value, Room::Fetched, true, host),
            Purpose::Backup => {
                let to_spill = |_| wanted.size.max(self.allocator.capacity() / 8);
                let spills = self.spills.as_ref().filter(|_| !self.repairs.lack_room());
                let beyond = spills.map_or(0, to_spill).max(unsaved_bytes);
                self.start_pull(value, Room::Overdrawn(beyond), unsaved_bytes == 0, host);
            }
            Purpose::Repair => self.repairs.enqueue(value, wanted.size, &wanted.sources),
        }
    }

    /// Call it only when all the protocol's events have been handled. A view changes the sources of
    /// a group's values one event at a time, and each would otherwise pass its turn to the next.
    pub fn start_repairs(&mut self, now: Time, host: &Host) {
        let can_spill = self.spills().is_some_and(Spills::can_write);
        // A withheld copy goes when its replacement comes, and frees as much of the memory or the disk.
        let frees_room = |value| self.withheld.contains(&value);
        self.repairs.start_due(now, |value, sources| {
            let is_due = |wanted: &&mut Wanted| {
                wanted.purpose == Purpose::Repair
                    && wanted.sources == sources
                    && wanted.pull.is_none()
            };
            let Some(wanted) = self.wanted.get_mut(&value).filter(is_due) else {
                return Start::NotDue;
            };
            // The disk makes room a little at a time, and puts would take each bit of it.
            let may_overdraw = can_spill || frees_room(value);
            let limit = if may_overdraw { Room::Overdrawn(wanted.size) } else { Room::Saved };
            let Some(room) = self.allocator.allocate_if_free(wanted.size, limit) else {
                return Start::NoRoom;
            };
            let pull = self.transport.pull(value, 0, room, peers::among(sources, host));
            self.pulls.insert(pull.id(), value);
            wanted.pull = Some(pull);
            Start::Yes
        });
    }

    /// How many bytes should leave memory for the repairs that lack room, if it is time to say.
    pub fn take_shortfall_of_repairs(&mut self, now: Time) -> Option<u64> {
        let bytes = self.repairs.take_room_wanted(now)?;
        let excess = (self.allocator.usage().used + bytes).checked_sub(self.allocator.capacity());
        // Lengths are rounded up, so a refusal can come without an excess.
        Some(excess.filter(|excess| *excess > 0).unwrap_or(bytes))
    }

    /// If some group's repairs would all fit but for other groups' spares that await their replacements,
    /// gives those spares, and how many bytes of them must go. A disk would make room without that.
    pub fn spares_that_keep_out_a_group(&self, node: &Node) -> Option<(Vec<ValueId>, u64)> {
        let can_spill = self.spills().is_some_and(Spills::can_write);
        if self.withheld.is_empty() || can_spill || self.is_replacing() {
            return None;
        }
        let mut lacking = BTreeMap::<GroupId, u64>::new();
        for (size, value) in self.repairs.without_room() {
            let more = if self.withheld.contains(&value) { 0 } else { size };
            *lacking.entry(value.group()).or_default() += more;
        }
        let spares = self.withheld.iter().filter(|value| node.awaits_replacement(**value));
        let spares = Vec::from_iter(spares.filter_map(|v| Some((*v, self.unused_bytes(*v)?))));
        let Usage { used, capacity, .. } = self.allocator.usage();
        lacking.into_iter().find_map(|(group, bytes)| {
            // Lengths are rounded up, so a refusal can come without an excess.
            let excess = (used + bytes).saturating_sub(capacity).max(1);
            let others = spares.iter().filter(|(value, _)| value.group() != group);
            let is_enough = others.clone().map(|(_, size)| size).sum::<u64>() >= excess;
            is_enough.then(|| (others.map(|(value, _)| *value).collect(), excess))
        })
    }

    /// A replacement takes the room of two until it has come.
    fn is_replacing(&self) -> bool {
        let pulled = self.pulls.values().filter(|value| self.withheld.contains(value));
        let mut pulls = pulled.filter_map(|value| self.wanted.get(value)?.pull.as_ref());
        pulls.any(|pull| pull.quiet_for() < STALLED_PULL)
    }

    /// Stops the repairs that hold up others. Reports those that get little or nothing, or can be given no room.
    pub fn review_repairs(&mut self, now: Time, host: &mut Host) {
        let pull_of = |value| self.wanted.get(&value).and_then(|wanted| wanted.pull.as_ref());
        let quiet_for = |value| pull_of(value).map_or(Duration::ZERO, Pull::quiet_for);
        // A fetch may have taken a repair's pull out of its queue.
        for &value in self.pulls.values().filter(|value| quiet_for(**value) >= STALLED_PULL) {
            host.node_mut().into_iter().for_each(|node| node.stalled(value));
        }
        for &value in self.pulls.values().filter(|v| pull_of(**v).is_some_and(Pull::is_crawling)) {
            host.node_mut().into_iter().for_each(|node| node.crawls(value));
        }
        let pulled = self.pulls.values().filter_map(|value| self.wanted.get(value));
        let repairs = pulled.filter(|wanted| wanted.purpose == Purpose::Repair);
        if repairs.flat_map(|wanted| &wanted.pull).any(Pull::take_advance) {
            host.node_mut().into_iter().for_each(Node::note_repair_progress);
        }
        for value in self.repairs.take_stalled(quiet_for) {
            if let Some(pull) = self.wanted.get_mut(&value).and_then(|wanted| wanted.pull.take()) {
                self.pulls.remove(&pull.id());
            }
        }
        let is_making_room = self.spills().is_some_and(|spills| spills.is_making_room(now));
        if !is_making_room && !self.is_replacing() {
            self.repairs.stuck(now).into_iter().for_each(|value| host.no_room_for_repair(value));
        }
    }

    pub fn stop_pulling(&mut self) {
        (self.wanted, self.wanted_bytes, self.pulls) = Default::default();
        (self.without_room, self.has_fetch_waiting, self.repairs) = Default::default();
        self.allocator.precedence = Default::default();
    }

    /// For a node that is stopping. A worker that keeps one array keeps the whole file open.
    pub fn give_memory_back(&mut self) {
        take(&mut self.blobs).keys().for_each(|value| self.transport.withdraw(*value));
        self.allocator.give_free_memory_back();
    }

    fn publish(&mut self, value: ValueId, blob: Arc<Blob>, rank: Rank) {
        if !self.withheld.contains(&value) {
            self.transport.publish(value, Blob::clone(&blob));
        }
        self.insert(value, blob, rank);
    }

    fn insert(&mut self, value: ValueId, blob: Arc<Blob>, rank: Rank) {
        self.spills.iter_mut().for_each(|spills| spills.note_use(value, blob.len(), rank));
        self.blobs.insert(value, blob);
    }

    fn stop_wanting(&mut self, value: ValueId) {
        let Some(wanted) = self.wanted.remove(&value) else { return };
        self.wanted_bytes -= wanted.size;
        self.allocator.precedence.forget(Claimant::Backup(value));
        if let Some(pull) = wanted.pull {
            self.pulls.remove(&pull.id());
        }
        self.repairs.forget(value, wanted.size, &wanted.sources);
    }

    /// Whether a large put has this value's fetch or backup wait a moment, for the disk to make room.
    fn is_paused(&self, value: ValueId, now: Time) -> bool {
        self.spills.is_some() && self.allocator.precedence.pauses_overdrafts(value, now)
    }

    fn room_to_pull(&mut self, value: ValueId, limit: Room, may_give_way: bool) -> Option<BlobMut> {
        let (&Wanted { size: len, purpose, since, .. }, now) = (&self.wanted[&value], awake_time());
        let is_paused = may_give_way && self.is_paused(value, now);
        match purpose {
            Purpose::Fetch | Purpose::Prefetch => {
                let has_its_turn = !is_paused && !self.has_fetch_waiting;
                // One that is refused for its own size must keep nobody waiting.
                let Usage { used, capacity, .. } = self.allocator.usage();
                let awaits_room = len <= capacity && (is_paused || used > capacity);
                let room = has_its_turn.then(|| self.allocator.allocate(len, limit)).flatten();
                self.has_fetch_waiting |=
                    room.is_none() && purpose == Purpose::Fetch && awaits_room;
                room
            }
            Purpose::Backup if is_paused => None,
            Purpose::Backup if may_give_way => {
                let request = Request { by: Claimant::Backup(value), len, since };
                self.allocator.allocate_in_turn(request, limit, now)
            }
            Purpose::Backup | Purpose::Repair => {
                let room = self.allocator.allocate(len, limit)?;
                self.allocator.precedence.forget(Claimant::Backup(value));
                Some(room)
            }
        }
    }

    fn start_pull(&mut self, value: ValueId, limit: Room, may_give_way: bool, host: &mut Host) {
        if self.wanted.get(&value).is_none_or(|wanted| wanted.pull.is_some()) {
            return;
        }
        let room = self.room_to_pull(value, limit, may_give_way);
        let wanted = self.wanted.get_mut(&value).expect("it has just been seen");
        let Some(room) = room else {
            if wanted.purpose == Purpose::Prefetch {
                return host.node_mut().into_iter().for_each(|node| node.evict(value));
            }
            self.without_room.push(value);
            if !replace(&mut wanted.lacks_room, true)
                && wanted.purpose == Purpose::Backup
                && let Some(node) = host.node_mut()
            {
                node.no_room(value);
            }
            return;
        };
        if take(&mut wanted.lacks_room) && wanted.purpose == Purpose::Backup {
            host.node_mut().into_iter().for_each(|node| node.found_room(value));
        }
        let peers = peers::among(&wanted.sources, host);
        let pull = match wanted.purpose {
            Purpose::Fetch | Purpose::Prefetch => self.transport.pull_in_line(value, room, peers),
            Purpose::Backup => self.transport.pull_at_head(value, room, peers),
            Purpose::Repair => unreachable!("a repair waits for its turn"),
        };
        self.pulls.insert(pull.id(), value);
        wanted.pull = Some(pull);
        if wanted.purpose == Purpose::Backup && wanted.size >= LEAST_REPORTED_BYTES {
            self.backups.push((value, Instant::now()));
        }
    }
}

/// The disk.
impl Copies {
    pub fn spills(&self) -> Option<&Spills> {
        self.spills.as_ref()
    }

    /// For a new membership, which has the copies of the last.
    pub fn declare_files(&self, node: &mut Node) {
        self.spills().into_iter().flat_map(Spills::values).for_each(|value| node.spilled(value));
    }

    pub fn is_only_on_disk(&self, value: ValueId) -> bool {
        self.spills().is_some_and(|spills| spills.file(value).is_some())
            && !self.blobs.contains_key(&value)
    }

    /// Room for bytes that are still to come can't be spilled, however long they take. So a put that
    /// has waited is let in as if it had come before them, if the disk can make up for that later.
    pub fn note_arrivals(&mut self, for_calls: impl FnOnce() -> u64) {
        let can_spill = self.spills().is_some_and(Spills::can_write) && !self.repairs.lack_room();
        let pulled = self.pulls.values().filter_map(|value| self.wanted.get(value));
        self.allocator.arriving_bytes = match can_spill {
            true => pulled.map(|wanted| wanted.size).sum::<u64>() + for_calls(),
            false => 0,
        };
    }

    /// How many bytes should leave memory ahead of need.
    pub fn headroom_missing(&self, now: Time) -> u64 {
        let pressed = self.spills().filter(|spills| spills.is_pressed(now));
        pressed.map_or(0, |spills| spills.headroom_missing(self.allocator.usage(), now))
    }

    /// The copies that could leave memory for the disk, with their sizes.
    pub fn spillable(&self, node: &Node) -> impl Iterator<Item = (ValueId, u64)> {
        let large = self.spills().into_iter().flat_map(Spills::large_in_memory);
        large.filter_map(move |value| Some((value, idle_blob(&self.blobs, value, node)?.len())))
    }

    /// Its size, if it is in memory and a repair would keep it as it is.
    pub fn keepable_bytes(&self, value: ValueId) -> Option<u64> {
        let is_spilled = self.spills().is_some_and(|spills| spills.file(value).is_some());
        let blob =
            self.blobs.get(&value).filter(|_| !is_spilled && !self.withheld.contains(&value));
        blob.map(|blob| blob.len())
    }

    pub fn spill(&mut self, bytes: u64, node: &Node, now: Time) {
        let Some(spills) = &mut self.spills else { return };
        for value in spills.make_room(bytes, now, |value| idle_blob(&self.blobs, value, node)) {
            self.leave_memory(value);
        }
    }

    pub fn on_disk_event(&mut self, event: DiskEvent, host: &mut Host, now: Time) {
        // Between memberships, damage is left for the next read to find again.
        let (Some(spills), node) = (&mut self.spills, host.node_mut()) else { return };
        match (event, node) {
            (DiskEvent::Written { value, outcome }, node) => {
                let Some(spilled) = spills.on_written(value, outcome, now) else { return };
                if !self.withheld.contains(&value) {
                    self.transport.set_spilled(value, Some(spilled));
                }
                let Some(node) = node else { return };
                node.spilled(value);
                if idle_blob(&self.blobs, value, node).is_some() {
                    self.leave_memory(value);
                }
            }
            // The report may be of an earlier file.
            (DiskEvent::Unread(value), Some(node)) => match spills.file(value) {
                Some(file) if file.is_damaged() => {
                    self.give_up_file(value);
                    if !self.blobs.contains_key(&value) {
                        node.unreadable(value);
                    }
                }
                Some(file) if file.has_failed() => self.mends.add(value),
                _ => {}
            },
            (DiskEvent::ReadFailed(reading), _) => spills.read_again(reading),
            (DiskEvent::Unread(_) | DiskEvent::Read, _) => {}
        }
    }

    /// Brings in a second copy of a file that the disk has failed to read, and only then gives that up.
    pub fn mend_files(&mut self, host: &Host) {
        while let Some(value) = self.mends.first_unless_quiet() {
            let file = self.spills().and_then(|spills| spills.file(value));
            let hosts = host.node().map(|node| node.hosts_to_ask(value)).unwrap_or_default();
            match file.filter(|file| file.has_failed()).map(|file| file.size()) {
                Some(_) if self.blobs.contains_key(&value) => self.give_up_file(value),
                Some(size) if !hosts.is_empty() => {
                    return self.mends.pull_first(|| {
                        let room = self.allocator.allocate(size, Room::Fetched)?;
                        Some(self.transport.pull(value, 0, room, peers::among(&hosts, host)))
                    });
                }
                _ => {}
            }
            self.mends.end_first();
        }
    }

    pub fn mended_by(&self, pull: PullId) -> Option<ValueId> {
        self.mends.value_of(pull)
    }

    /// Takes a whole value from another keeper, if this host has it only on its disk.
    pub fn bring_back(&mut self, value: ValueId, blob: &Arc<Blob>) {
        let file = self.spills().and_then(|spills| spills.file(value));
        let whole = file.filter(|file| file.size() == blob.len() && self.is_only_on_disk(value));
        let Some(has_failed) = whole.map(|file| file.has_failed()) else { return };
        self.publish(value, blob.clone(), Rank::Used);
        if has_failed {
            self.give_up_file(value);
        }
    }

    fn give_up_file(&mut self, value: ValueId) {
        self.spills.iter_mut().for_each(|spills| spills.give_up_file(value));
        self.transport.set_spilled(value, None);
    }

    /// Takes a call's `reading` of a spilled copy as far as it can go. A part is the caller's alone,
    /// and the whole stays in memory.
    pub fn read_back(
        &mut self,
        value: ValueId,
        part: &Slab,
        reading: &mut Option<Arc<Reading>>,
        now: Time,
    ) -> Option<Arc<Blob>> {
        let spills = self.spills.as_mut()?;
        let file = spills.file(value)?.clone();
        if !reading.as_ref().is_some_and(|reading| reading.is_of(&file)) {
            let is_paused = self.allocator.precedence.pauses_overdrafts(value, now);
            let room = || match is_paused {
                true => None,
                false => self.allocator.allocate(part.packed_bytes(), Room::Fetched),
            };
            *reading = spills.read(value, part, now, room);
        }
        let blob = reading.as_ref()?.blob()?;
        if blob.len() == file.size() {
            self.publish(value, blob.clone(), Rank::Used);
        }
        Some(blob)
    }

    fn leave_memory(&mut self, value: ValueId) {
        self.transport.withdraw(value);
        self.blobs.remove(&value);
        self.spills.iter_mut().for_each(|spills| spills.note_left_memory(value));
    }
}

/// The copy, if nothing on this host needs it to be in memory.
fn idle_blob<'a>(
    blobs: &'a Table<ValueId, Arc<Blob>>,
    value: ValueId,
    node: &Node,
) -> Option<&'a Arc<Blob>> {
    let is_idle = |blob: &&Arc<Blob>| Arc::strong_count(blob) == 1 && blob.is_whole();
    blobs.get(&value).filter(is_idle).filter(|_| !node.is_body(value))
}
