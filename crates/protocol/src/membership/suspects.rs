//! Which of the members that the beats speak against a node tries for itself.
//!
//! In a mesh it tries them all. Beyond one, a try of a *stranger*, with which the node has no business, takes a
//! handshake. Overload makes every member a suspect, so that would go from all to all, and keep the overload up.
//! See journal/decisions/overload.md.
//!
//! Invariant: however many suspects there are, a node turns to only a few strangers in each second.

use std::{cmp::Reverse, collections::BTreeSet};

use super::reach::patience;
use crate::{
    NodeId, Settings, Time, View,
    placement::choosing::scramble,
    table::{Liveness, Opinions},
};

/// About this many strangers try a suspect for each member that doubts it.
const SAMPLE: usize = 8;
const STRANGERS_AT_ONCE: usize = 2;

/// The members that others should try.
pub(crate) fn suspects(view: &View, liveness: &Liveness) -> impl Iterator<Item = NodeId> {
    let named = liveness.opinions.doubted.keys().chain(&liveness.opinions.accused).copied();
    named.filter(|node| view.members.contains_key(node)).chain(liveness.lapsed(view))
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Choice {
    strangers: Vec<NodeId>,
    kept_until: Time,
}

impl Choice {
    /// A node that `is_misled` doubts most of its neighbours, or has lately doubted one that then answered.
    pub fn make(
        &mut self,
        now: Time,
        (me, view, liveness): (NodeId, &View, &Liveness),
        settings: &Settings,
        is_stranger: impl Fn(NodeId) -> bool,
        is_misled: bool,
    ) -> BTreeSet<NodeId> {
        let mut chosen = BTreeSet::from_iter(suspects(view, liveness).filter(|node| *node != me));
        if settings.is_mesh(view) || chosen.is_empty() {
            return chosen;
        }
        let Opinions { doubted, reached, accused, .. } = &liveness.opinions;
        let missed_for = |node| liveness.standing(node).map(|it| it.missed_for).unwrap_or_default();
        let is_among_first = |count: usize, node| {
            (u64::from(scramble((me, node), node)) * view.members.len() as u64) >> 32 < count as u64
        };
        if self.strangers.is_empty() || self.kept_until <= now {
            // A false doubt brings a busy node few callers. A true one soon brings all, as stranding needs. Nobody
            // need second the doubt of one that the beats miss too.
            let is_called_to = |node: &NodeId| {
                is_stranger(*node)
                    && missed_for(*node) < settings.renew_every()
                    && doubted.get(node).is_some_and(|by| is_among_first(SAMPLE * by, *node))
                    && !(is_misled && (reached.contains(node) || doubted.len() > SAMPLE))
            };
            self.strangers = chosen.iter().copied().filter(is_called_to).collect();
            self.strangers.sort_by_key(|node| (reached.contains(node), Reverse(doubted[node])));
            self.strangers.truncate(STRANGERS_AT_ONCE);
            self.kept_until = now + patience(settings);
        }
        // The leader may hear none of a node's neighbours. If it hears few members at all, it must not expel
        // those that they reach, and the sample must have enough of those few in it.
        let members = view.members.len();
        let heard = (members - liveness.lapsed(view).count()).max(1);
        let needs_this_witness = |node| {
            let is_unwitnessed = match heard * 2 < members {
                true => missed_for(node) >= settings.expel_after / 2,
                false => {
                    missed_for(node) >= settings.timing().noticeable()
                        && !doubted.contains_key(&node)
                }
            };
            is_unwitnessed
                && !liveness.has_lapsed(me, view)
                && is_among_first(SAMPLE * 2 * members / heard, node)
        };
        chosen.retain(|&node| {
            !is_stranger(node)
                || accused.contains(&node)
                || self.strangers.contains(&node)
                || needs_this_witness(node)
        });
        chosen
    }
}
