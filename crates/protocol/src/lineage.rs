//! Which of a group's past sets of keepers can have made an open ticket.
//!
//! Making one takes every keeper. A host that was named while it was silent never helped to, and says
//! so when it returns. An earlier keeper that has returned may then be known to have every ticket.

use std::{collections::VecDeque, ops::Range};

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Every node reads the view, so it stays small however many hosts a group has lost.
const MOST_REMEMBERED: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage {
    /// Each set that has been replaced, with the view that named it, unless it is known to have made none.
    sets: VecDeque<(u64, Vec<NodeId>)>,
    /// The view that named the latest set that has been forgotten.
    forgotten_since: Option<u64>,
}

impl Lineage {
    pub(crate) fn push(&mut self, since: u64, keepers: Vec<NodeId>) {
        self.sets.push_back((since, keepers));
        if self.sets.len() > MOST_REMEMBERED {
            self.forgotten_since = self.sets.pop_front().map(|(since, _)| since);
        }
    }

    /// The node was expelled without having seen any view after `last_view`.
    pub(crate) fn note_absence(&mut self, node: NodeId, last_view: u64) {
        self.sets.retain(|(since, keepers)| *since <= last_view || !keepers.contains(&node));
    }

    /// Whether keepers that were named in one of these views may have made one.
    pub(crate) fn may_have_made_tickets(&self, views: &Range<u64>) -> bool {
        self.forgotten_since.is_some_and(|since| views.start <= since)
            || self.sets.iter().any(|(since, _)| views.contains(since))
    }
}
