//! How far other members are known to have applied the log.
//!
//! A message that waited on its link for an entry would hold up all the mail behind it. So the sender
//! waits instead, until the receiver says that it has applied that entry.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Node, NodeId, View};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Progress {
    peers: BTreeMap<NodeId, Peer>,
    /// Those that wait for this node to apply an entry.
    owed: BTreeSet<(u64, NodeId)>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Peer {
    applied: u64,
    asked: BTreeSet<u64>,
}

impl Progress {
    /// If that is not known, a member is asked to say when it has. This node must have applied it.
    pub fn has_applied(&mut self, peer: NodeId, index: u64, node: &mut Node) -> bool {
        if peer == node.id() || !node.view().members.contains_key(&peer) {
            return peer == node.id();
        }
        let known = self.peers.entry(peer).or_default();
        if known.applied < index && known.asked.insert(index) {
            node.await_entry(peer, index);
        }
        index <= known.applied
    }

    pub fn on_applied(&mut self, peer: NodeId, index: u64) {
        if let Some(known) = self.peers.get_mut(&peer) {
            known.applied = known.applied.max(index);
            known.asked.retain(|asked| index < *asked);
        }
    }

    pub fn on_awaited(&mut self, peer: NodeId, index: u64) {
        self.owed.insert((index, peer));
    }

    pub fn on_view(&mut self, view: &View) {
        self.peers.retain(|peer, _| view.members.contains_key(peer));
    }

    /// Gives one that waits for an entry up to this one.
    pub fn take_owed(&mut self, applied: u64) -> Option<NodeId> {
        self.owed.first().filter(|(index, _)| *index <= applied)?;
        self.owed.pop_first().map(|(_, peer)| peer)
    }
}
