//! Which workers have gone, and whom to tell when one does.

use std::collections::VecDeque;

use moorings_protocol::{Node, NodeId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

/// The table may still name a worker that has gone, so this many are remembered. A message to
/// one that has been forgotten bounces, and it is remembered again.
const GONE_REMEMBERED: usize = 16 << 10;

#[derive(Default)]
pub struct Watches {
    /// For each worker here, those of whose going it must be told. Sorted, which is half the size of
    /// a hash table: each of them may watch every worker in the cluster.
    watched: FxHashMap<WorkerId, Vec<WorkerId>>,
    /// With each, whether its own node has said so.
    gone: FxHashMap<WorkerId, bool>,
    gone_in_order: VecDeque<WorkerId>,
}

impl Watches {
    pub fn is_gone(&self, worker: WorkerId, node: &Node) -> bool {
        match worker.node == node.id() {
            true => !node.has_worker(worker),
            false => node.view().has_expelled(worker.node) || self.gone.contains_key(&worker),
        }
    }

    /// As [`Self::is_gone`], but not for a worker that went only with its host.
    pub fn has_left(&self, worker: WorkerId, node: &Node) -> bool {
        match node.view().has_expelled(worker.node) {
            true => self.gone.get(&worker) == Some(&true),
            false => self.is_gone(worker, node),
        }
    }

    /// Call it after [`Self::on_gone`], if the news came from the worker's own node.
    pub fn note_left(&mut self, worker: WorkerId) {
        self.gone.entry(worker).and_modify(|has_left| *has_left = true);
    }

    /// Returns whether that is new.
    pub fn watch(&mut self, watcher: WorkerId, peer: WorkerId) -> bool {
        let peers = self.watched.entry(watcher).or_default();
        peers.binary_search(&peer).inspect_err(|&place| peers.insert(place, peer)).is_err()
    }

    pub fn watchers_of(&self, peer: WorkerId) -> impl Iterator<Item = WorkerId> {
        let watching = self.watched.iter().filter(move |(_, all)| all.binary_search(&peer).is_ok());
        watching.map(|(watcher, _)| *watcher)
    }

    /// The workers of these nodes, in ascending order, which are being watched.
    pub fn watched_on(&self, nodes: &[NodeId]) -> FxHashSet<WorkerId> {
        let watched = self.watched.values().filter(|_| !nodes.is_empty()).flatten();
        watched.filter(|peer| nodes.binary_search(&peer.node).is_ok()).copied().collect()
    }

    /// Gives the workers that must be told.
    pub fn on_gone(&mut self, worker: WorkerId) -> Vec<WorkerId> {
        if self.gone.contains_key(&worker) {
            return Vec::new();
        }
        self.gone.insert(worker, false);
        self.gone_in_order.push_back(worker);
        if self.gone_in_order.len() > GONE_REMEMBERED
            && let Some(oldest) = self.gone_in_order.pop_front()
        {
            self.gone.remove(&oldest);
        }
        let stop_watching = |(watcher, peers): (&WorkerId, &mut Vec<WorkerId>)| {
            peers.remove(peers.binary_search(&worker).ok()?);
            Some(*watcher)
        };
        self.watched.iter_mut().filter_map(stop_watching).collect()
    }

    pub fn forget_watcher(&mut self, watcher: WorkerId) {
        self.watched.remove(&watcher);
    }

    pub fn forget_watchers(&mut self) {
        self.watched.clear();
    }
}
