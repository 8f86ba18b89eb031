//! An owner's list of one value's holders.

use crate::{Holder, NodeId, ValueId};

/// Sorted, and never much longer than it must be: there is an entry for every handle in the cluster.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct HolderList(Vec<Listed>);

#[derive(Clone, Copy, Debug, Hash)]
struct Listed {
    node: NodeId,
    worker: u32,
    /// The second at which it was listed, which has 34 years' room above the holder's kind.
    since_and_kind: u32,
}

const KIND_BITS: u32 = 2;

impl Listed {
    fn key(&self) -> (NodeId, (u8, u32)) {
        (self.node, ((self.since_and_kind % (1 << KIND_BITS)) as u8, self.worker))
    }
}

impl HolderList {
    pub fn insert(&mut self, (node, holder): (NodeId, Holder), since_s: u32) {
        let (kind, worker) = holder.split();
        let entry = Listed { node, worker, since_and_kind: since_s << KIND_BITS | u32::from(kind) };
        match self.find((node, holder)) {
            Ok(index) => self.0[index] = entry,
            Err(index) => {
                if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(self.0.len() / 4 + 2);
                }
                self.0.insert(index, entry);
            }
        }
    }

    /// Returns whether any was listed. Neighbours go together, since each removal moves the rest of the list.
    pub fn remove_all(&mut self, node: NodeId, mut deletes: &[(ValueId, Holder)]) -> bool {
        let before = self.0.len();
        while let Some(&(_, first)) = deletes.first() {
            let (Ok(start) | Err(start)) = self.find((node, first));
            let pairs = self.0[start..].iter().zip(deletes);
            let count =
                pairs.take_while(|(it, (_, holder))| it.key() == (node, holder.split())).count();
            self.0.drain(start..start + count);
            deletes = &deletes[count.max(1)..];
        }
        if self.0.len() * 4 + 8 < self.0.capacity() {
            self.0.shrink_to(self.0.len() * 2);
        }
        self.0.len() < before
    }

    pub fn retain_nodes(&mut self, keep: impl Fn(NodeId) -> bool) {
        self.0.retain(|entry| keep(entry.node));
    }

    /// Each holder, and the second at which it was listed.
    pub fn iter(&self) -> impl Iterator<Item = ((NodeId, Holder), u32)> {
        self.0.iter().map(|entry| {
            let (node, parts) = entry.key();
            ((node, Holder::join(parts)), entry.since_and_kind >> KIND_BITS)
        })
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads a word from each cache line, or from a few of a long list. The result means nothing.
    pub fn sample(&self) -> u32 {
        let stride = (self.0.len() / 24).max(5);
        self.0.iter().step_by(stride).fold(0, |sum, entry| sum ^ entry.worker)
    }

    fn find(&self, (node, holder): (NodeId, Holder)) -> Result<usize, usize> {
        self.0.binary_search_by_key(&(node, holder.split()), Listed::key)
    }
}
