//! What is true in every state, whatever has failed.
//!
//! - Every keeper in the latest view, expelled or not, has every held value and every open ticket.
//! - None has a ticket that was called ended, or all the values of one that was called expired.
//! - A group is lost only with the death of its last keeper, and shrinks only by a keeper that has died.

use moorings_protocol::{Handle, Missing, Node, NodeId, TicketId, ValueId};

use super::{ensure, is_lost, tickets::TicketFacts};
use crate::{Cluster, Violation};

impl Cluster {
    pub fn check(&self) -> Result<(), Violation> {
        for (node, handle @ Handle { value, is_body, .. }) in self.promised() {
            if is_body {
                ensure(self.has_bytes(node, value), || {
                    format!("{node} holds the body {value} without its bytes")
                })?;
                continue;
            }
            ensure(self.view().group_of(value).is_some() || is_lost(&handle, self.view()), || {
                format!("{value} is held on {node}, and its group has been retired")
            })?;
            for keeper in self.keepers_of(value) {
                ensure(
                    self.has_bytes(keeper.id(), value) && keeper.size_of(value).is_some(),
                    || {
                        format!(
                            "{value} is held on {node}, and its keeper {} lacks it",
                            keeper.id()
                        )
                    },
                )?;
            }
        }
        self.oracle.tickets.values().try_for_each(|facts| self.check_ticket(facts))
    }

    /// `dead` is the node, if any, whose death the view reports.
    pub(crate) fn check_new_view(&self, dead: Option<NodeId>) -> Result<(), Violation> {
        let (old, new) = (self.log.view_before(), self.view());
        // An unrecorded group may name a store by an earlier membership.
        let store = |node| self.log.profile_of(node).store;
        for (id, before) in &old.groups {
            let mut living =
                before.keepers.iter().filter(|keeper| Some(store(**keeper)) != dead.map(store));
            match new.groups.get(id) {
                None => ensure(!new.lost.contains(id) || living.next().is_none(), || {
                    format!("{id:?} is called lost, and one of its keepers lives")
                })?,
                Some(after) => ensure(after.keepers.len() >= living.count(), || {
                    format!("{id:?} drops a living keeper that it has not replaced")
                })?,
            }
        }
        Ok(())
    }

    fn check_ticket(&self, facts: &TicketFacts) -> Result<(), Violation> {
        if !(facts.is_untouched() || facts.has_ended || facts.has_expired) {
            return Ok(());
        }
        let (id, nest) = (facts.ticket.id, self.oracle.with_nest(&facts.ticket.handles));
        for value in nest.iter().map(|handle| handle.value) {
            for keeper in self.keepers_of(value) {
                match has_ticket(keeper, value, id) {
                    Some(false) if facts.is_untouched() => {
                        return Err(format!(
                            "{id} holds {value}, and its keeper {} lacks it",
                            keeper.id()
                        ));
                    }
                    Some(true) if facts.has_ended => {
                        return Err(format!(
                            "{id} has ended, and still holds {value} on {}",
                            keeper.id()
                        ));
                    }
                    _ => {}
                }
            }
        }
        let is_kept = |h: &Handle| self.keepers_of(h.value).any(|k| k.size_of(h.value).is_some());
        ensure(!facts.has_expired || !nest.iter().all(is_kept), || {
            format!("{id} has expired, and each of its values still has a keeper")
        })
    }

    /// Leaves out those that a search has stopped, because they will never return.
    fn keepers_of(&self, value: ValueId) -> impl Iterator<Item = &Node> {
        let keepers = self.view().group_of(value).into_iter().flat_map(|group| &group.keepers);
        keepers.filter_map(|keeper| Some(&self.machine(*keeper)?.node))
    }
}

/// A newcomer does not say, until it has seen the view that promotes it.
fn has_ticket(keeper: &Node, value: ValueId, ticket: TicketId) -> Option<bool> {
    let group =
        keeper.view().group_of(value).filter(|group| group.keepers.contains(&keeper.id()))?;
    let others = group.named().filter(|node| *node != keeper.id());
    let others: Vec<_> = others.map(|node| Missing { node, is_silent: true }).collect();
    Some(keeper.open_tickets(&others).any(|entry| (entry.0, entry.1) == (value, ticket)))
}
