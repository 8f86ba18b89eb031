//! An owner's list of one value's holders.
//!
//! Every handoff changes some list twice, and a busy owner has none of them in its cache. So each is a hash
//! table with nothing but its entries, in which a change touches a line or two. A library's table would
//! take twice the memory, and there is an entry for every handle in the cluster.
//!
//! Invariant: no place is vacant between an entry's home and the entry.

use std::{
    hash::{Hash, Hasher},
    mem::replace,
};

use crate::{Holder, NodeId};

#[derive(Clone, Debug, Default)]
pub(super) struct HolderList {
    places: Box<[Listed]>,
    len: usize,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Listed {
    node: NodeId,
    worker: u32,
    /// The second at which it was listed, which has 34 years' room above the holder's kind.
    since_and_kind: u32,
}

type Key = (NodeId, (u8, u32));

const KIND_BITS: u32 = 2;
/// No holder is of this kind.
const VACANT: Listed = Listed { node: NodeId(0), worker: 0, since_and_kind: u32::MAX };

impl Listed {
    fn key(&self) -> Key {
        (self.node, ((self.since_and_kind % (1 << KIND_BITS)) as u8, self.worker))
    }

    fn is_vacant(&self) -> bool {
        self.since_and_kind == VACANT.since_and_kind
    }
}

impl HolderList {
    pub fn insert(&mut self, (node, holder): (NodeId, Holder), since_s: u32) {
        if self.len == self.places.len() - self.places.len() / 5 {
            self.rebuild(self.len * 3 / 2 + 2, |_| true);
        }
        let (kind, worker) = holder.split();
        self.put(Listed { node, worker, since_and_kind: since_s << KIND_BITS | u32::from(kind) });
    }

    /// Returns whether it was listed.
    pub fn remove(&mut self, (node, holder): (NodeId, Holder)) -> bool {
        let found = self.find((node, holder.split())).filter(|at| !self.places[*at].is_vacant());
        let Some(mut gap) = found else { return false };
        (self.places[gap], self.len) = (VACANT, self.len - 1);
        let mut at = self.after(gap);
        while !self.places[at].is_vacant() {
            let behind =
                |place| if place <= at { at - place } else { at + self.places.len() - place };
            if behind(self.home(self.places[at].key())) >= behind(gap) {
                self.places.swap(replace(&mut gap, at), at);
            }
            at = self.after(at);
        }
        if self.len * 4 + 8 < self.places.len() {
            self.rebuild(self.len * 2, |_| true);
        }
        true
    }

    pub fn retain_nodes(&mut self, keep: impl Fn(NodeId) -> bool) {
        if !self.entries().all(|entry| keep(entry.node)) {
            self.rebuild(self.places.len(), keep);
        }
    }

    /// Each holder in order, and the second at which it was listed.
    pub fn iter(&self) -> impl Iterator<Item = ((NodeId, Holder), u32)> {
        self.sorted().into_iter().map(|entry| {
            let (node, parts) = entry.key();
            ((node, Holder::join(parts)), entry.since_and_kind >> KIND_BITS)
        })
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Reads a word from the cache lines where that holder belongs. The result means nothing.
    pub fn sample(&self, (node, holder): (NodeId, Holder)) -> u32 {
        let from_home = self.places[self.home((node, holder.split()))..].iter();
        from_home.step_by(5).take(2).fold(0, |sum, entry| sum ^ entry.worker)
    }

    fn entries(&self) -> impl Iterator<Item = Listed> {
        self.places.iter().copied().filter(|place| !place.is_vacant())
    }

    fn sorted(&self) -> Vec<Listed> {
        let mut entries = Vec::from_iter(self.entries());
        entries.sort_unstable_by_key(Listed::key);
        entries
    }

    fn rebuild(&mut self, places: usize, keep: impl Fn(NodeId) -> bool) {
        let old = replace(self, Self { places: vec![VACANT; places].into(), len: 0 });
        old.entries().filter(|entry| keep(entry.node)).for_each(|entry| self.put(entry));
    }

    fn put(&mut self, entry: Listed) {
        let at = self.find(entry.key()).expect("room has been made");
        self.len += usize::from(replace(&mut self.places[at], entry).is_vacant());
    }

    /// Its place, or else the vacant one that it would get. A list of a few may have none.
    fn find(&self, key: Key) -> Option<usize> {
        let home = self.home(key);
        let mut order = (home..self.places.len()).chain(0..home);
        order.find(|at| self.places[*at].is_vacant() || self.places[*at].key() == key)
    }

    /// Nodes and workers are both numbered in a row, so one multiplication would leave them in clumps.
    fn home(&self, (node, (kind, worker)): Key) -> usize {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let parts = u64::from(kind) << 62 ^ u64::from(node.0) << 32 ^ u64::from(worker);
        let once = parts.wrapping_mul(ODD);
        let hash = (once ^ once >> 32).wrapping_mul(ODD);
        ((u128::from(hash) * self.places.len() as u128) >> 64) as usize
    }

    fn after(&self, at: usize) -> usize {
        if at + 1 == self.places.len() { 0 } else { at + 1 }
    }
}

/// Lists with the same entries are the same state, however they came by them.
impl Hash for HolderList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.sorted().hash(state);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_as_it_grows_and_shrinks() {
        let mut state = 1u64;
        let mut below = |limit: u32| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) as u32 % limit
        };
        for workers in [1, 2, 5, 60] {
            let (mut list, mut map) = (HolderList::default(), BTreeMap::new());
            for step in 0..20_000 {
                let (node, parts) = (NodeId(below(3)), (below(2) as u8, below(workers)));
                let holder = (node, Holder::join(parts));
                if below(1000) == 0 {
                    list.retain_nodes(|other| other != node);
                    map.retain(|(other, _), _| *other != node);
                } else if below(20) < [18, 10, 1][step as usize / 2000 % 3] {
                    list.insert(holder, step);
                    map.insert((node, parts), (holder, step));
                } else {
                    assert_eq!(list.remove(holder), map.remove(&(node, parts)).is_some());
                }
                assert!(list.iter().eq(map.values().copied()) && list.len() == map.len());
            }
        }
    }
}
