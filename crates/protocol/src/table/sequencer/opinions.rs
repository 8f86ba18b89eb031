//! Adds up what members say of each other, so that a beat need not carry every member's doubts.
//!
//! A *witness* is a member that renews, and hears most members. While most members are witnesses, one that
//! they all doubt is *stranded*, until one of them reaches it.
//!
//! Invariant: only a node that renews while it is doubted becomes stranded. One that is paused is judged by
//! its renewals alone.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Flaw, NodeId, Settings, Time,
    table::{Opinions, Renewal, Stamp, Table},
};

/// Each member's latest renewal, and when it came.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Poll(BTreeMap<NodeId, (Time, Renewal)>);

impl Poll {
    /// Whether the member has changed its mind.
    pub fn hear(&mut self, now: Time, renewal: Renewal) -> bool {
        let is_news = match self.0.get(&renewal.node) {
            Some((_, last)) if last.sent > renewal.sent => return false,
            Some((_, last)) => (&last.doubts, &last.reaches) != (&renewal.doubts, &renewal.reaches),
            None => !renewal.doubts.is_empty(),
        };
        self.0.insert(renewal.node, (now, renewal));
        is_news
    }

    /// `heard` are those that this beat hears.
    pub fn count(
        &mut self,
        now: Time,
        settings: &Settings,
        table: &Table,
        heard: &BTreeMap<NodeId, Stamp>,
    ) -> Opinions {
        let is_member = |node: &NodeId| table.view.members.contains_key(node);
        let freshness = settings.timing().freshness();
        self.0.retain(|node, (at, _)| is_member(node) && now <= *at + freshness);
        let mut opinions = Opinions::default();
        for (_, renewal) in self.0.values() {
            for node in renewal.doubts.iter().filter(|node| is_member(node)) {
                *opinions.doubted.entry(*node).or_default() += 1;
            }
            let known = renewal.reaches.iter().filter(|n| table.view.profile_of(**n).is_some());
            opinions.reached.extend(known);
            opinions.tell_of_damage |= renewal.has_damage;
        }
        if !settings.has(Flaw::KeepStranded) {
            opinions.stranded = self.stranded(table, opinions.doubted.keys().copied(), heard);
        }
        opinions
    }

    fn stranded(
        &self,
        table: &Table,
        doubted: impl Iterator<Item = NodeId>,
        heard: &BTreeMap<NodeId, Stamp>,
    ) -> BTreeSet<NodeId> {
        let members = table.view.members.len();
        let is_most = |count: usize| count * 2 > members;
        let renewals = self.0.values().map(|(_, renewal)| renewal);
        let witnesses: Vec<&Renewal> =
            renewals.filter(|it| is_most(members.saturating_sub(it.doubts.len()))).collect();
        let is_stranded = |node: &NodeId| {
            let mut others = witnesses.iter().filter(|witness| witness.node != *node);
            // A member that has just joined or come back has yet to try it, and so does not save it.
            is_most(others.clone().count())
                && match table.liveness.opinions.stranded.contains(node) {
                    true => !others.any(|witness| witness.reaches.contains(node)),
                    false => {
                        heard.contains_key(node)
                            && !table.liveness.has_lapsed(*node, &table.view)
                            && others.all(|witness| witness.doubts.contains(node))
                    }
                }
        };
        doubted.filter(is_stranded).collect()
    }
}
