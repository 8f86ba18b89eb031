//! When a put may be confirmed with all its copies in its owner's rack.
//!
//! Invariant: only while the view has no staying member of another rack, or a committed beat has just heard this
//! node and none of those. A node's own doubts count for nothing, since its own rack may be the one that is cut off.
//!
//! A repair is not bound by this: a second copy in the same rack is better than none. See
//! journal/decisions/puts-and-racks.md.

use crate::{NodeId, View, table::Liveness};

impl View {
    /// The members of other racks that are not being drained.
    pub(crate) fn staying_elsewhere(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let members = self.rack_of(node).into_iter().flat_map(|_| self.members.keys().copied());
        members.filter(move |other| self.racks_differ(node, *other) && self.is_staying(*other))
    }

    /// A member that names no rack shares one with nobody.
    pub(crate) fn are_in_one_rack(&self, nodes: &[NodeId]) -> bool {
        let first = nodes.first().and_then(|node| self.rack_of(*node));
        first.is_some() && nodes.iter().all(|node| self.rack_of(*node) == first)
    }

    fn rack_of(&self, node: NodeId) -> Option<&String> {
        self.members.get(&node)?.profile.rack.as_ref()
    }
}

/// Whether there are other racks, and the beats say that no staying member of any answers.
pub(crate) fn others_are_away(me: NodeId, view: &View, liveness: &Liveness) -> bool {
    let is_away = |node| {
        (liveness.has_lapsed(node, view) || liveness.opinions.stranded.contains(&node))
            && !liveness.opinions.reached.contains(&node)
    };
    let mut others = view.staying_elsewhere(me).peekable();
    others.peek().is_some() && !liveness.opinions.stranded.contains(&me) && others.all(is_away)
}
