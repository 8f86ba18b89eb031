//! The highest view number and ids that a node has been told of, though it may not have read their views.
//!
//! If those views are lost with all who read them, the next would give out the same numbers, and what is
//! remembered of the one history would pass for part of the other. So a restore skips them.

use serde::{Deserialize, Serialize};

use crate::{GroupId, NodeId, View};

/// Each is 0 if nothing has been told of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub(crate) view: u64,
    pub(crate) node: u32,
    pub(crate) group: u32,
    /// The highest node that has a link.
    pub(crate) peer: u32,
}

impl Horizon {
    pub fn of_all(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), |one, other| Self {
            view: one.view.max(other.view),
            node: one.node.max(other.node),
            group: one.group.max(other.group),
            peer: one.peer.max(other.peer),
        })
    }

    /// For when no view of such a peer can come back. A link with it must not serve its id's next owner.
    pub fn with_peers(self) -> Self {
        Self { node: self.node.max(self.peer), ..self }
    }

    /// The nodes that must have joined after this view.
    pub fn strangers_to(&self, view: &View) -> impl Iterator<Item = NodeId> {
        (view.next_joiner().0..=self.node.max(self.peer)).map(NodeId)
    }

    /// Whether a member has a link with this node, or with one that joined after it.
    pub fn has_link_from(&self, node: NodeId) -> bool {
        node.0 <= self.peer
    }

    /// The views that lead from this one to past the horizon, if that is beyond it.
    pub fn views_after(self, view: &View) -> impl Iterator<Item = View> {
        let first = self.is_beyond(view).then(|| view.skipping(&self));
        std::iter::successors(first, move |it| (it.number <= self.view).then(|| it.after([])))
    }

    pub fn is_beyond(&self, view: &View) -> bool {
        self.view > view.number
            || !view.knows_node(NodeId(self.node))
            || !view.knows_group(GroupId(self.group))
    }
}
