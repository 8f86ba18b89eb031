//! The bytes behind the protocol's copies: pulling them, spilling them, and serving them.
//!
//! Invariant: a copy that the protocol counts as here is in memory, on the disk, or both.

use std::{
    cell::OnceCell,
    cmp::Reverse,
    collections::BTreeSet,
    mem::take,
    sync::Arc,
    time::{Duration, Instant},
};

use moorings_ipc::MAX_CARRIED_BYTES;
use moorings_protocol::{
    Body, Host, LONG_PUT_BYTES, Node, NodeId, Purpose, Slab, Table, Time, ValueId,
    admission::{Admission, Disk, Eviction, Holdings},
    wire::Short,
};
use moorings_shm::{Blob, BlobMut, Usage, awake_time};
use moorings_transport::{Bundle, Bundles, Errand, Peer, Pull, PullId, Stripes, Transport};
use rustc_hash::FxHashMap;

use crate::{
    peers::{self, short_values::fits_on_link},
    store::{
        link_pulls::LinkPulls,
        pushes::Pushes,
        reading::Reading,
        refetches::Mends,
        space::Space,
        spill_order::Rank,
        spills::{DiskEvent, Spills},
    },
};

/// See [`Admission::new`].
const BODY_RESERVE_BYTES: u64 = 2 * MAX_CARRIED_BYTES;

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
    pub admission: Admission<Space>,
    /// While there are these, the pulls of parts join them.
    pub parts: Option<Bundles>,
    pub pushes: Pushes,
    transport: Arc<Transport>,
    here: Here,
    spills: Option<Spills>,
    origins: Table<ValueId, Origin>,
    /// Each value that has been admitted is in one of these two.
    pulls: FxHashMap<ValueId, Pull>,
    link_pulls: LinkPulls,
    pulled_by: FxHashMap<PullId, ValueId>,
    /// The last bytes that came ahead of their pull.
    ahead: Option<(ValueId, Body)>,
    /// Being pulled for other hosts' puts, or lately so, each with when that began.
    backups: Vec<(ValueId, Instant)>,
    /// The largest in memory, as of the first time in this turn that anyone asked.
    largest: OnceCell<Vec<(ValueId, u64)>>,
    mends: Mends,
}

/// Of a value that was put on this host.
pub struct Origin {
    pub site: Arc<str>,
    pub put_at: Time,
}

#[derive(Default)]
struct Here {
    /// Only pins and calls share these `Arc`s, so a count of one means that no worker is using it.
    blobs: Table<ValueId, Arc<Blob>>,
    /// The transport has neither the blobs nor the files of these.
    withheld: BTreeSet<ValueId>,
}

impl Holdings for Here {
    fn unused_bytes(&self, value: ValueId) -> Option<u64> {
        self.blobs.get(&value).filter(|blob| Arc::strong_count(blob) == 1).map(|blob| blob.len())
    }

    fn withheld(&self) -> &BTreeSet<ValueId> {
        &self.withheld
    }
}

impl Copies {
    pub fn new(space: Space, spills: Option<Spills>, transport: Arc<Transport>) -> Self {
        let disk = if spills.is_some() { Disk::Working } else { Disk::Absent };
        Self {
            admission: Admission::new(space, disk, BODY_RESERVE_BYTES),
            parts: None,
            pushes: Pushes::default(),
            spills,
            link_pulls: LinkPulls::new(transport.clone()),
            transport,
            here: Here::default(),
            origins: Table::default(),
            pulls: FxHashMap::default(),
            pulled_by: FxHashMap::default(),
            ahead: None,
            backups: Vec::new(),
            largest: OnceCell::new(),
            mends: Mends::default(),
        }
    }

    pub fn blob(&self, value: ValueId) -> Option<Arc<Blob>> {
        self.here.blobs.get(&value).cloned()
    }

    /// The same for a worker, which makes it the last to be spilled.
    pub fn use_blob(&mut self, value: ValueId) -> Option<Arc<Blob>> {
        let blob = self.blob(value)?;
        self.spills.iter_mut().for_each(|spills| spills.note_use(value, blob.len(), Rank::Used));
        Some(blob)
    }

    /// Its size, if it has room here and no worker is using it.
    pub fn unused_bytes(&self, value: ValueId) -> Option<u64> {
        self.admission.evictable_bytes(value, &self.here)
    }

    pub fn usage(&self) -> Usage {
        self.admission.space().usage()
    }

    pub fn origin(&self, value: ValueId) -> Option<&Origin> {
        self.origins.get(&value)
    }

    /// The few largest, with their sizes. Thousands of puts can fail in one turn, and each names them.
    pub fn largest(&self) -> &[(ValueId, u64)] {
        self.largest.get_or_init(|| {
            let rank = |&(value, size): &(ValueId, u64)| (Reverse(size), value);
            let mut largest = Vec::new();
            for copy in self.here.blobs.iter().map(|(value, blob)| (*value, blob.len())) {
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

    /// Whether [`Self::report_backups`] or [`Self::review_link_pulls`] may have work.
    pub fn needs_chores(&self) -> bool {
        !self.backups.is_empty() || !self.link_pulls.is_empty()
    }

    pub fn report_backups(&mut self, host: &mut Host) {
        self.backups.retain(|&(value, began)| {
            let Some(((_, size), pull)) = self.admission.wanted(value).zip(self.pulls.get(&value))
            else {
                return false;
            };
            let is_trickling = began.elapsed() > SHORT_PULL && pull.quiet_for() < SHORT_PULL;
            if let Some(node) = host.node_mut().filter(|_| size >= LONG_PUT_BYTES || is_trickling) {
                node.note_pull(value, pull.quiet_for());
            }
            true
        });
    }

    pub fn value_of(&self, pull: PullId) -> Option<ValueId> {
        self.pulled_by.get(&pull).copied()
    }

    /// Takes a value that was put on this host. If its worker is still writing it, only its backups
    /// and the hosts that it is aimed at can ask for it: nobody has a handle until the put has returned.
    pub fn adopt(
        &mut self,
        value: ValueId,
        blob: Arc<Blob>,
        written: Option<Stripes>,
        site: Arc<str>,
        now: Time,
    ) {
        self.pushes.note_put(value, blob.len(), &site);
        self.origins.insert(value, Origin { site, put_at: now });
        let Some(written) = written else { return self.publish(value, blob, Rank::Used) };
        self.transport.publish_growing(value, written);
        self.insert(value, blob, Rank::Used);
    }

    pub fn discard(&mut self, value: ValueId) {
        self.transport.withdraw(value);
        self.here.blobs.remove(&value);
        self.here.withheld.remove(&value);
        self.origins.remove(&value);
        self.pushes.forget(value);
        if let Some(spills) = &mut self.spills {
            spills.forget(value);
            self.transport.set_spilled(value, None);
        }
        self.stop_wanting(value);
    }

    pub fn withhold(&mut self, value: ValueId) {
        self.here.withheld.insert(value);
        self.transport.withdraw(value);
        self.transport.set_spilled(value, None);
        self.stop_wanting(value);
    }

    pub fn serve(&mut self, value: ValueId) {
        self.here.withheld.remove(&value);
        self.here
            .blobs
            .get(&value)
            .inspect(|blob| self.transport.publish(value, Blob::clone(blob)));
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
        self.admission.want(value, size, sources, purpose, awake_time());
        if let Some(room) = self.link_pulls.stop(value) {
            return self.start_pull(value, room, None, host);
        }
        match self.pulls.get(&value) {
            Some(pull) => {
                pull.set_sources(peers::among(self.admission.sources_of(value), host));
                pull.set_errand(errand(value, host));
                if purpose != Purpose::Repair {
                    pull.hurry();
                }
            }
            None => self.seek(value, 0, host),
        }
    }

    pub fn on_pulled(&mut self, value: ValueId, blob: Blob, host: &mut Host) {
        if self.here.withheld.contains(&value) {
            self.spills.iter_mut().for_each(|spills| spills.forget(value));
        }
        // A fetched copy ranks as used once it is lent.
        let purpose = self.admission.wanted(value).map(|(purpose, _)| purpose);
        let is_expected = purpose == Some(Purpose::Prefetch);
        self.publish(value, Arc::new(blob), if is_expected { Rank::Used } else { Rank::Backup });
        self.stop_wanting(value);
        if let Some(node) = host.node_mut() {
            node.pulled(value);
        }
    }

    /// Part of a value is the caller's alone, and never becomes a copy. `None` means no room.
    pub fn pull_part(&mut self, value: ValueId, part: Slab, from: Vec<Peer>) -> Option<Pull> {
        let room = self.admission.room_to_read(part.packed_bytes())?;
        Some(match &mut self.parts {
            Some(bundles) => self.transport.pull_slab_in(bundles, value, part, room, from),
            None => self.transport.pull_slab(value, part, room, from),
        })
    }

    /// Pulls a wanted value, if it is admitted. See [`Admission::seek`].
    pub fn seek(&mut self, value: ValueId, unsaved_bytes: u64, host: &mut Host) {
        let seek = |node| self.admission.seek(value, unsaved_bytes, node, awake_time());
        let Some(mut room) = host.node_mut().and_then(seek) else { return };
        if let Some((_, bytes)) = self.ahead.take_if(|(ahead, _)| *ahead == value)
            && self.admission.wanted(value) == Some((Purpose::Backup, bytes.len() as u64))
        {
            room.as_mut_slice().copy_from_slice(&bytes);
            return self.on_pulled(value, room.freeze(), host);
        }
        let asked = match self.admission.wanted(value) {
            Some((Purpose::Fetch | Purpose::Prefetch, _)) => {
                self.link_pulls.start(value, room, self.admission.sources_of(value), host)
            }
            _ => Err(room),
        };
        asked.unwrap_or_else(|room| self.start_pull(value, room, None, host));
    }

    pub fn on_short(&mut self, from: NodeId, short: Short, host: &mut Host) {
        match short {
            Short::Wanted { value, token } => {
                let blob = self.here.blobs.get(&value).filter(|blob| {
                    let is_served = blob.is_whole() && !self.here.withheld.contains(&value);
                    is_served && fits_on_link(blob.len(), from, host)
                });
                let bytes = blob.map_or(&[][..], |blob| blob.as_slice()).into();
                host.send_short(from, Short::Given { value, token, bytes });
            }
            Short::Given { value, token, bytes } => {
                match self.link_pulls.finish(value, token, &bytes) {
                    Some(Ok(blob)) => self.on_pulled(value, blob, host),
                    Some(Err(room)) => self.start_pull(value, room, None, host),
                    None => {}
                }
            }
        }
    }

    pub fn review_link_pulls(&mut self, now: Time, host: &Host) {
        for (value, room) in self.link_pulls.take_late(now) {
            self.start_pull(value, room, None, host);
        }
    }

    /// See [`Host::send_ahead`]. A backup that must wait for a view or for room is pulled after all.
    pub fn note_ahead(&mut self, value: ValueId, bytes: Body) {
        self.ahead = Some((value, bytes));
    }

    /// See [`Admission::start_repairs`].
    pub fn start_repairs(&mut self, now: Time, host: &Host) {
        let Some(node) = host.node() else { return };
        let mut bundles = FxHashMap::<Vec<NodeId>, Bundle>::default();
        for (value, room, is_bundled) in self.admission.start_repairs(node, &self.here, now) {
            let sources = is_bundled.then(|| self.admission.sources_of(value).to_vec());
            self.start_pull(value, room, sources.map(|it| bundles.entry(it).or_default()), host);
        }
    }

    /// Its bundle has failed.
    pub fn on_given_back(&mut self, pull: PullId, host: &mut Host) {
        let Some(value) = self.value_of(pull) else { return };
        self.stop_pull(value);
        self.admission.give_back(value);
        self.seek(value, 0, host);
    }

    /// Whether [`Self::make_room`] may look for copies that no worker is using.
    pub fn lacks_room(&self, now: Time) -> bool {
        self.admission.has_shortfall() || self.spills().is_some_and(|it| it.is_pressed(now))
    }

    /// For what allocations have missed, and for the headroom that a pressed disk keeps.
    pub fn make_room(&mut self, node: &Node, now: Time) -> Eviction {
        let pressed = self.spills().filter(|spills| spills.is_pressed(now));
        let headroom = pressed.map_or(0, |spills| spills.headroom_missing(self.usage(), now));
        self.admission.make_room(headroom, node, &self.here)
    }

    pub fn make_room_for_repairs(&mut self, node: &Node) -> Option<Eviction> {
        self.admission.make_room_for_repairs(node, &self.here, awake_time())
    }

    pub fn make_room_for_a_group(&mut self, node: &Node) -> Option<Eviction> {
        (!self.is_replacing()).then(|| self.admission.make_room_for_a_group(node, &self.here))?
    }

    /// A replacement takes the room of two until it has come.
    fn is_replacing(&self) -> bool {
        let mut pulls = self.pulls.iter().filter(|(value, _)| self.here.withheld.contains(value));
        pulls.any(|(_, pull)| pull.quiet_for() < STALLED_PULL)
    }

    /// The values whose pulls have had bytes since this was last asked.
    pub fn take_advances(&self) -> impl Iterator<Item = ValueId> {
        self.pulls.iter().filter(|(_, pull)| pull.take_advance()).map(|(value, _)| *value)
    }

    /// Stops the repairs that hold up others. Reports those that get little or nothing, or can be given no room.
    pub fn review_repairs(&mut self, now: Time, host: &mut Host) {
        let Usage { used, capacity, .. } = self.usage();
        let on_disk = self.spills().filter(|it| it.is_working()).map_or(0, Spills::free_bytes);
        host.note_unused_room(capacity.saturating_sub(used).saturating_add(on_disk));
        // A fetch may have taken a repair's pull out of its queue.
        for (&value, pull) in &self.pulls {
            pull.set_errand(errand(value, host));
            if pull.quiet_for() >= STALLED_PULL {
                host.node_mut().into_iter().for_each(|node| node.stalled(value));
            }
            if pull.is_crawling() {
                host.node_mut().into_iter().for_each(|node| node.crawls(value));
            }
        }
        let quiet_for = |value| self.pulls.get(&value).map_or(Duration::ZERO, Pull::quiet_for);
        for value in self.admission.take_stalled_repairs(quiet_for, now) {
            self.stop_pull(value);
        }
        self.admission.oversized_repairs().into_iter().for_each(|it| host.no_room_for_repair(it));
        let is_making_room = self.spills().is_some_and(|spills| spills.is_making_room(now));
        if !is_making_room && !self.is_replacing() {
            let stuck = self.admission.stuck_repairs(now);
            stuck.into_iter().for_each(|value| host.no_room_for_repair(value));
        }
    }

    pub fn stop_pulling(&mut self) {
        (self.pulls, self.pulled_by, self.ahead) = Default::default();
        self.link_pulls.stop_all();
        self.admission.forget_all();
    }

    /// For a node that is stopping. A worker that keeps one array keeps the whole file open.
    pub fn give_memory_back(&mut self) {
        take(&mut self.here.blobs).keys().for_each(|value| self.transport.withdraw(*value));
        self.admission.space().give_free_memory_back();
    }

    fn publish(&mut self, value: ValueId, blob: Arc<Blob>, rank: Rank) {
        if !self.here.withheld.contains(&value) {
            self.transport.publish(value, Blob::clone(&blob));
        }
        self.insert(value, blob, rank);
    }

    fn insert(&mut self, value: ValueId, blob: Arc<Blob>, rank: Rank) {
        self.spills.iter_mut().for_each(|spills| spills.note_use(value, blob.len(), rank));
        self.here.blobs.insert(value, blob);
    }

    fn stop_wanting(&mut self, value: ValueId) {
        self.admission.forget(value);
        self.stop_pull(value);
    }

    fn stop_pull(&mut self, value: ValueId) {
        self.link_pulls.stop(value);
        if let Some(pull) = self.pulls.remove(&value) {
            self.pulled_by.remove(&pull.id());
        }
    }

    fn start_pull(
        &mut self,
        value: ValueId,
        room: BlobMut,
        bundle: Option<&mut Bundle>,
        host: &Host,
    ) {
        let (purpose, size) = self.admission.wanted(value).expect("it has just been admitted");
        let peers = peers::among(self.admission.sources_of(value), host);
        let pull = match bundle {
            Some(bundle) => self.transport.pull_in(bundle, value, room, peers),
            None => self.transport.pull_for(errand(value, host), value, room, peers),
        };
        self.pulled_by.insert(pull.id(), value);
        self.pulls.insert(value, pull);
        if purpose == Purpose::Backup && size >= LEAST_REPORTED_BYTES {
            self.backups.push((value, Instant::now()));
        }
    }
}

/// A copy that this host is to keep never waits among the fetches, even if a worker wants it too.
fn errand(value: ValueId, host: &Host) -> Errand {
    match host.node().and_then(|node| node.kept_for(value)) {
        Some(Purpose::Repair) => Errand::Repair,
        Some(_) => Errand::Backup,
        None if host.node().is_some_and(|node| node.is_body(value)) => Errand::Body,
        None => Errand::Fetch,
    }
}

/// The disk.
impl Copies {
    pub fn spills(&self) -> Option<&Spills> {
        self.spills.as_ref()
    }

    /// For a new membership, which has the copies of the last.
    pub fn declare_files(&self, node: &mut Node) {
        let Some(spills) = self.spills() else { return };
        for value in spills.values() {
            node.spilled(value);
            node.doubt(value, spills.is_in_doubt(value));
        }
    }

    pub fn is_only_on_disk(&self, value: ValueId) -> bool {
        self.spills().is_some_and(|spills| spills.file(value).is_some())
            && !self.here.blobs.contains_key(&value)
    }

    /// See [`Admission::note_arrivals`].
    pub fn note_arrivals(&mut self, for_calls: impl FnOnce() -> u64) {
        let pulled = self.pulls.keys().filter_map(|value| self.admission.wanted(*value));
        let pulled_bytes: u64 = pulled.map(|(_, size)| size).sum();
        self.admission.note_arrivals(|| pulled_bytes + for_calls());
    }

    /// The room that fetches of whole values have taken for bytes which are still to come.
    pub fn fetching_bytes(&self) -> u64 {
        let pulled = self.pulls.keys().filter_map(|value| self.admission.wanted(*value));
        pulled.filter(|(purpose, _)| *purpose == Purpose::Fetch).map(|(_, size)| size).sum()
    }

    /// The copies that could leave memory for the disk, with their sizes.
    pub fn spillable(&self, node: &Node) -> impl Iterator<Item = (ValueId, u64)> {
        let large = self.spills().into_iter().flat_map(Spills::large_in_memory);
        large
            .filter_map(move |value| Some((value, idle_blob(&self.here.blobs, value, node)?.len())))
    }

    /// Its size, if it is in memory and a repair would keep it as it is.
    pub fn keepable_bytes(&self, value: ValueId) -> Option<u64> {
        let is_spilled = self.spills().is_some_and(|spills| spills.file(value).is_some());
        let blob = self
            .here
            .blobs
            .get(&value)
            .filter(|_| !is_spilled && !self.here.withheld.contains(&value));
        blob.map(|blob| blob.len())
    }

    pub fn spill(&mut self, bytes: u64, node: &Node, now: Time) {
        let Some(spills) = &mut self.spills else { return };
        for value in spills.make_room(bytes, now, |value| idle_blob(&self.here.blobs, value, node))
        {
            self.leave_memory(value);
        }
    }

    pub fn on_disk_event(&mut self, event: DiskEvent, host: &mut Host, now: Time) {
        // Between memberships, damage is left for the next read to find again.
        let (Some(spills), node) = (&mut self.spills, host.node_mut()) else { return };
        match (event, node) {
            (DiskEvent::Written { value, outcome }, node) => {
                let spilled = spills.on_written(value, outcome, now);
                let disk = if spills.can_write() { Disk::Working } else { Disk::Failing };
                self.admission.set_disk(disk);
                let Some(spilled) = spilled else { return };
                if !self.here.withheld.contains(&value) {
                    self.transport.set_spilled(value, Some(spilled));
                }
                let Some(node) = node else { return };
                node.spilled(value);
                if idle_blob(&self.here.blobs, value, node).is_some() {
                    self.leave_memory(value);
                }
            }
            // The report may be of an earlier file.
            (DiskEvent::Changed(value), Some(node)) => match spills.file(value) {
                Some(file) if file.is_damaged() => {
                    if !self.here.blobs.contains_key(&value) {
                        node.unreadable(value);
                    }
                    self.give_up_file(value, host);
                }
                Some(file) => {
                    node.doubt(value, spills.is_in_doubt(value));
                    if file.has_failed() {
                        self.mends.add(value);
                    }
                }
                None => {}
            },
            (DiskEvent::ReadFailed(reading), _) => spills.read_again(reading),
            (DiskEvent::Changed(_) | DiskEvent::Read, _) => {}
        }
    }

    /// Brings in a second copy of a file that the disk has failed to read, and only then gives that up.
    pub fn mend_files(&mut self, host: &mut Host) {
        if self.spills.as_mut().is_some_and(Spills::review) {
            host.node_mut().into_iter().for_each(|node| self.declare_files(node));
        }
        while let Some(value) = self.mends.first_unless_quiet() {
            let file = self.spills().and_then(|spills| spills.file(value));
            let hosts = host.node().map(|node| node.hosts_to_ask(value)).unwrap_or_default();
            match file.filter(|file| file.has_failed()).map(|file| file.size()) {
                Some(_) if self.here.blobs.contains_key(&value) => self.replace_file(value, host),
                Some(size) if !hosts.is_empty() && self.can_keep_in_memory(size) => {
                    return self.mends.pull_first(|| {
                        let room = self.admission.room_to_read(size)?;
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
    pub fn bring_back(&mut self, value: ValueId, blob: &Arc<Blob>, host: &mut Host) {
        let file = self.spills().and_then(|spills| spills.file(value));
        let whole = file.filter(|file| file.size() == blob.len() && self.is_only_on_disk(value));
        let Some(has_failed) = whole.map(|file| file.has_failed()) else { return };
        self.publish(value, blob.clone(), Rank::Used);
        if has_failed {
            self.replace_file(value, host);
        }
    }

    /// The room beyond the capacity is for fetches, and only a disk that works would give it back.
    fn can_keep_in_memory(&self, more_bytes: u64) -> bool {
        let Usage { used, capacity, .. } = self.usage();
        used + more_bytes <= capacity || self.spills().is_some_and(Spills::is_working)
    }

    /// For a file that has failed, and whose bytes are in memory. They can leave for as long as it stays.
    fn replace_file(&mut self, value: ValueId, host: &mut Host) {
        if self.can_keep_in_memory(0) {
            self.give_up_file(value, host);
        }
    }

    fn give_up_file(&mut self, value: ValueId, host: &mut Host) {
        host.node_mut().into_iter().for_each(|node| node.doubt(value, false));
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
            let room = || self.admission.room_to_read_back(value, part.packed_bytes(), now);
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
        self.here.blobs.remove(&value);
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
