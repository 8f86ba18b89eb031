//! Who reports to whom for a barrier (listing rules 5 and 6).
//!
//! A few reporters each report to every other. Among many that would go from all to all, so each sends only the
//! reports that have something in them. Once those are acknowledged it says so to the *gatherer*, which tells
//! every reporter when all have. See journal/decisions/many-hosts.md.
//!
//! Invariant: when an owner hears that, it has applied all that the direct reports would have brought it.

use std::collections::BTreeSet;

use crate::{Message, NodeId, View, context::Context};

/// Absent if reports are direct. Every view with the same barrier gives the same.
pub(crate) fn gatherer(cx: &Context) -> Option<NodeId> {
    let are_many = cx.view().reporters().nth(cx.settings().mesh_limit).is_some();
    cx.view().reporters().last().filter(|_| are_many)
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Gathering {
    /// The gatherer, until this node has told it.
    owed: Option<NodeId>,
    /// On the gatherer: those that have yet to tell it.
    awaited: BTreeSet<NodeId>,
}

impl Gathering {
    pub fn install(&mut self, cx: &Context, old: &View) {
        if cx.view().has_barrier_since(old) {
            self.owed = gatherer(cx).filter(|_| cx.view().is_reporter(cx.me()));
            self.awaited = cx.view().reporters().filter(|_| self.owed == Some(cx.me())).collect();
        }
    }

    /// Returns whether it has said anything.
    pub fn report(&mut self, cx: &mut Context, is_acknowledged: impl FnOnce() -> bool) -> bool {
        let Some(gatherer) = self.owed.take_if(|_| is_acknowledged()) else { return false };
        cx.tell(gatherer, Message::Reported { barrier: cx.view().barrier });
        true
    }

    pub fn on_reported(&mut self, cx: &mut Context, from: NodeId, barrier: u64) {
        if barrier == cx.view().barrier && self.awaited.remove(&from) && self.awaited.is_empty() {
            for reporter in cx.view().clone().reporters() {
                cx.tell(reporter, Message::AllReported { barrier });
            }
        }
    }
}
