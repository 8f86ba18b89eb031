//! Which of a group's past sets of keepers can have made an open ticket.
//!
//! Making one takes every keeper. A host that was named while it was silent never helped to, and says
//! so when it returns. An earlier keeper that has returned may then be known to have every ticket.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Every node reads the view, so it stays small however many hosts a group has lost.
const MOST_REMEMBERED: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// Each set after the first, with the view that named it, unless it is known to have made none.
    sets: VecDeque<(u64, Vec<NodeId>)>,
    /// The view that named the latest set that has been forgotten.
    forgotten_since: u64,
}

impl Lineage {
    pub(crate) fn push(&mut self, since: u64, keepers: Vec<NodeId>) {
        self.sets.push_back((since, keepers));
        if self.sets.len() > MOST_REMEMBERED {
            self.forgotten_since = self.sets.pop_front().map_or(0, |(since, _)| since);
        }
    }

    /// The node was expelled without having seen any view after `last_view`.
    pub(crate) fn note_absence(&mut self, node: NodeId, last_view: u64) {
        self.sets.retain(|(since, keepers)| *since <= last_view || !keepers.contains(&node));
    }

    /// Whether keepers that were named after the view `after`, and up to `until`, may have made one.
    pub(crate) fn may_have_made_tickets(&self, after: u64, until: u64) -> bool {
        let is_between = |since: u64| after < since && since <= until;
        (after < until && after < self.forgotten_since)
            || self.sets.iter().any(|(since, _)| is_between(*since))
    }
}
