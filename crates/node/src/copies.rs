//! The bytes behind the protocol's copies: pulling them, and serving them.

use std::{
    cmp::Reverse,
    mem::{replace, take},
    sync::Arc,
};

use moorings_protocol::{Host, LONG_PUT_BYTES, NodeId, Purpose, Slab, Table, Time, ValueId};
use moorings_shm::{Blob, Room, store::Prefix};
use moorings_transport::{Peer, Pull, PullId, Transport};
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::{allocator::Allocator, peers, repairs::Repairs};

pub struct Copies {
    pub allocator: Allocator,
    transport: Arc<Transport>,
    /// Only pins and calls share these `Arc`s, so a count of one means that no worker is using it.
    blobs: Table<ValueId, Arc<Blob>>,
    origins: Table<ValueId, Origin>,
    wanted: FxHashMap<ValueId, Wanted>,
    wanted_bytes: u64,
    pulls: FxHashMap<PullId, ValueId>,
    /// Fetches and backups, which someone is waiting for.
    without_room: Vec<ValueId>,
    /// Being pulled for other hosts' long puts, or lately so.
    long_backups: Vec<ValueId>,
    repairs: Repairs,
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
}

impl Copies {
    pub fn new(allocator: Allocator, transport: Arc<Transport>) -> Self {
        Self {
            allocator,
            transport,
            blobs: Table::default(),
            origins: Table::default(),
            wanted: FxHashMap::default(),
            wanted_bytes: 0,
            pulls: FxHashMap::default(),
            without_room: Vec::new(),
            long_backups: Vec::new(),
            repairs: Repairs::default(),
        }
    }

    pub fn blob(&self, value: ValueId) -> Option<Arc<Blob>> {
        self.blobs.get(&value).cloned()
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

    pub fn largest(&self, count: usize) -> Vec<(ValueId, u64)> {
        let mut sizes: Vec<_> =
            self.blobs.iter().map(|(value, blob)| (*value, blob.len())).collect();
        sizes.sort_unstable_by_key(|&(value, size)| (Reverse(size), value));
        sizes.truncate(count);
        sizes
    }

    pub fn wanted_bytes(&self) -> u64 {
        self.wanted_bytes
    }

    pub fn is_waiting(&self) -> bool {
        !self.without_room.is_empty()
    }

    pub fn has_long_backups(&self) -> bool {
        !self.long_backups.is_empty()
    }

    pub fn report_long_backups(&mut self, host: &mut Host) {
        self.long_backups.retain(|&value| {
            let pull = self.wanted.get(&value).and_then(|wanted| wanted.pull.as_ref());
            if let (Some(pull), Some(node)) = (pull, host.node_mut()) {
                node.note_pull(value, pull.quiet_for());
            }
            pull.is_some()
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
        let Some(written) = written else { return self.publish(value, blob) };
        self.transport.publish_growing(value, written);
        self.blobs.insert(value, blob);
    }

    pub fn discard(&mut self, value: ValueId, host: &mut Host) {
        self.transport.withdraw(value);
        self.blobs.remove(&value);
        self.origins.remove(&value);
        self.stop_wanting(value, host);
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
            Wanted { size, sources: Vec::new(), purpose, pull: None, lacks_room: false }
        });
        let old_sources = replace(&mut wanted.sources, sources);
        let was_running = self.repairs.forget(value, size, &old_sources);
        wanted.purpose = purpose;
        match &wanted.pull {
            Some(pull) => {
                pull.set_sources(peers::among(&wanted.sources, host));
                if was_running {
                    self.repairs.started(value, wanted.size, &wanted.sources);
                }
            }
            None => self.seek(value, 0, host),
        }
        self.start_repairs(&old_sources, host);
    }

    pub fn on_pulled(&mut self, value: ValueId, blob: Blob, host: &mut Host) {
        self.publish(value, Arc::new(blob));
        self.stop_wanting(value, host);
        if let Some(node) = host.node_mut() {
            node.pulled(value);
        }
    }

    /// Part of a value is the caller's alone, and never becomes a copy. `None` means no room.
    pub fn pull_part(&mut self, value: ValueId, part: Slab, from: Vec<Peer>) -> Option<Pull> {
        let room = self.allocator.allocate(part.packed_bytes(), Room::Fetched)?;
        Some(self.transport.pull_slab(value, part, room, from))
    }

    /// Each should be given to [`Self::seek`] again.
    pub fn take_without_room(&mut self) -> Vec<ValueId> {
        take(&mut self.without_room)
    }

    /// Pulls a wanted value, now or when it is a repair's turn. Hosts that are full of unsaved puts
    /// would wait for each other, so a backup may go beyond the capacity by `unsaved_bytes`.
    pub fn seek(&mut self, value: ValueId, unsaved_bytes: u64, host: &mut Host) {
        let Some(wanted) = self.wanted.get(&value) else { return };
        match wanted.purpose {
            Purpose::Fetch | Purpose::Prefetch => self.start_pull(value, Room::Fetched, host),
            Purpose::Backup => self.start_pull(value, Room::Overdrawn(unsaved_bytes), host),
            Purpose::Repair => {
                let sources = wanted.sources.clone();
                self.repairs.enqueue(value, &sources);
                self.start_repairs(&sources, host);
            }
        }
    }

    pub fn retry_repairs(&mut self, now: Time, host: &mut Host) {
        let free_bytes = self.allocator.capacity().saturating_sub(self.allocator.usage().used);
        if let Some((fitting, shortfall)) = self.repairs.take_fitting(free_bytes, now) {
            self.allocator.note_shortfall(shortfall);
            if let Some(node) = host.node_mut() {
                self.repairs.stuck().for_each(|value| node.no_room(value));
            }
            fitting.into_iter().for_each(|value| self.seek(value, 0, host));
        }
    }

    pub fn stop_pulling(&mut self) {
        (self.wanted, self.wanted_bytes, self.pulls) = Default::default();
        (self.without_room, self.repairs) = Default::default();
    }

    /// For a node that is stopping. A worker that keeps one array keeps the whole file open.
    pub fn give_memory_back(&mut self) {
        take(&mut self.blobs).keys().for_each(|value| self.transport.withdraw(*value));
        self.allocator.give_free_memory_back();
    }

    fn publish(&mut self, value: ValueId, blob: Arc<Blob>) {
        self.transport.publish(value, Blob::clone(&blob));
        self.blobs.insert(value, blob);
    }

    fn stop_wanting(&mut self, value: ValueId, host: &mut Host) {
        let Some(wanted) = self.wanted.remove(&value) else { return };
        self.wanted_bytes -= wanted.size;
        if let Some(pull) = wanted.pull {
            self.pulls.remove(&pull.id());
        }
        if self.repairs.forget(value, wanted.size, &wanted.sources) {
            self.start_repairs(&wanted.sources, host);
        }
    }

    fn start_repairs(&mut self, sources: &[NodeId], host: &mut Host) {
        while let Some(value) = self.repairs.next_due(sources) {
            let is_due = |w: &Wanted| w.purpose == Purpose::Repair && w.sources == sources;
            if self.wanted.get(&value).is_some_and(is_due) {
                self.start_pull(value, Room::Saved, host);
            }
        }
    }

    fn start_pull(&mut self, value: ValueId, limit: Room, host: &mut Host) {
        let Some(wanted) = self.wanted.get_mut(&value).filter(|w| w.pull.is_none()) else { return };
        let Some(room) = self.allocator.allocate(wanted.size, limit) else {
            if wanted.purpose == Purpose::Repair {
                return self.repairs.found_no_room(value, wanted.size);
            }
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
            Purpose::Repair => self.transport.pull(value, 0, room, peers),
        };
        self.pulls.insert(pull.id(), value);
        wanted.pull = Some(pull);
        if wanted.purpose == Purpose::Repair {
            self.repairs.started(value, wanted.size, &wanted.sources);
        } else if wanted.purpose == Purpose::Backup && wanted.size >= LONG_PUT_BYTES {
            self.long_backups.push(value);
        }
    }
}
