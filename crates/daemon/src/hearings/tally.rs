//! What the members have said in one hearing, and whether those that have not could know better.
//!
//! A **quorum** is most of the members, or the half with the address that sorts first, so any two overlap.
//! A change is confirmed only once a quorum has been told, and nothing is answered until one has been heard.
//!
//! - A node whose process has ended knows nothing. Any other that is unheard is **silent**.
//! - A node that has never heard from a silent one has no vote: it may have joined on an old registry.
//! - On an old registry the rest may also expel some of a quorum. What that knew is then in a group
//!   of which no keeper is heard, or with a member that has not renewed its lease since.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use moorings_protocol::{Group, Lease, NodeId, View, WorkerId, published::Sighting};
use serde::{Deserialize, Serialize};

use super::{Subject, departures::Departure};

/// One member's answer, or a page of it.
#[derive(Default, Serialize, Deserialize)]
pub struct Word {
    pub view: u64,
    /// The members and keepers that have been silent since before it joined.
    pub strangers: Vec<NodeId>,
    /// Its own, and those that it has been told of.
    pub leases: BTreeMap<NodeId, Lease>,
    pub editions: Vec<Sighting>,
    pub has_more: bool,
    /// The highest revision of its view that a restore may have written.
    pub restored_at: u64,
    /// Its own worker that has the name, and others' that may.
    pub workers: Vec<WorkerId>,
    pub departures: Vec<Departure>,
    /// The members when it last missed none, which may be before the asker joined.
    pub former: Vec<NodeId>,
}

#[derive(Clone, Default)]
pub struct Heard {
    /// Without this, nothing may be answered or confirmed.
    pub has_quorum: bool,
    /// A quorum can be told of a take-over, or there are only two hosts, of which either must go on alone.
    /// An absent keeper is one of the hosts.
    pub allows_take_over: bool,
    /// Of a quorum that may have been told of a take-over, some have gone and the rest are silent.
    pub may_miss_a_take_over: bool,
    /// No running node knows of anything else. Only then may a name be called unknown, or free.
    pub is_conclusive: bool,
    /// A quorum was broken up by this view, and may know of a later edition than any from before it.
    pub outvoted_in: Option<u64>,
    /// The least that the registry must show.
    pub leases: BTreeMap<NodeId, Lease>,
    pub editions: BTreeSet<Sighting>,
    /// The highest revision of the asker's view that a restore may have written.
    pub restored_at: u64,
    /// The worker that has the name, by its own node's word.
    pub holder: Option<WorkerId>,
}

pub struct Tally {
    /// The asker's, when it asked.
    view: Arc<View>,
    /// The members when none was last missed, by the asker and by each that has been heard.
    former: BTreeSet<Vec<NodeId>>,
    unheard: BTreeSet<NodeId>,
    given_up: BTreeSet<NodeId>,
    /// Those of each member that has been heard.
    strangers: BTreeMap<NodeId, Vec<NodeId>>,
    /// The nodes that are said to have a worker with the name.
    rumoured: BTreeSet<NodeId>,
    /// The members before each departure that was reported, and those that have not renewed since.
    departures: BTreeMap<Vec<NodeId>, BTreeSet<NodeId>>,
    is_behind: bool,
    heard: Heard,
}

impl Tally {
    pub fn new(view: Arc<View>, former: Vec<NodeId>) -> Self {
        let (unheard, former) = (view.members.keys().copied().collect(), [former].into());
        let (given_up, strangers, rumoured, departures, is_behind, heard) = Default::default();
        Self { view, former, unheard, given_up, strangers, rumoured, departures, is_behind, heard }
    }

    /// Gives the edition after which the member must be asked again, if it has more.
    pub fn count(&mut self, member: NodeId, word: Word) -> Option<Sighting> {
        let last = word.editions.last().filter(|_| word.has_more).cloned();
        self.is_behind |= word.view > self.view.number;
        if word.view == self.view.number {
            self.heard.restored_at = self.heard.restored_at.max(word.restored_at);
        }
        self.strangers.insert(member, word.strangers);
        for (node, lease) in word.leases {
            let least = self.heard.leases.entry(node).or_insert(lease);
            *least = lease.max(*least);
        }
        self.rumoured.extend(word.workers.iter().map(|worker| worker.node));
        for Departure { members_before, unrenewed } in word.departures {
            self.departures.entry(members_before).or_default().extend(unrenewed);
        }
        self.former.extend(Some(word.former).filter(|nodes| !nodes.is_empty()));
        let own = word.workers.into_iter().find(|worker| worker.node == member);
        self.heard.holder = self.heard.holder.or(own);
        self.heard.editions.extend(word.editions);
        if last.is_none() {
            self.unheard.remove(&member);
        }
        last
    }

    pub fn give_up_on(&mut self, member: NodeId) {
        self.given_up.insert(member);
    }

    pub fn unheard(&self) -> impl Iterator<Item = NodeId> {
        self.unheard.iter().copied()
    }

    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.unheard.difference(&self.given_up).copied()
    }

    /// Whether there is no point in waiting for the rest.
    pub fn is_complete(&self, subject: &Subject, ended: &BTreeSet<NodeId>) -> bool {
        // A keeper also shows a record that was deleted, which no lease does.
        let needs_keepers = matches!(subject, Subject::Published(_) | Subject::AllPublished(_));
        self.is_conclusive(subject, ended)
            && (!needs_keepers || self.uncovered(ended).next().is_none())
    }

    pub fn into_heard(self, subject: &Subject, ended: &BTreeSet<NodeId>) -> Heard {
        let has_quorum = self.has_quorum(subject, ended);
        Heard {
            has_quorum,
            allows_take_over: self.view.members.len() + self.view.absent.len() <= 2
                || (self.has_told_quorum(ended)
                    && (has_quorum || self.has_heard_one_of_two(ended))),
            may_miss_a_take_over: self.silent_may_know_better(2, ended),
            is_conclusive: self.is_conclusive(subject, ended),
            // One host of two has to go on when the other is expelled.
            outvoted_in: self.outvoted_among_over(2, ended),
            ..self.heard
        }
    }

    fn has_quorum(&self, subject: &Subject, ended: &BTreeSet<NodeId>) -> bool {
        if subject.is_news() {
            return self.has_told_quorum(ended);
        }
        let members = by_address(&self.view, self.view.members.keys());
        self.unheard.is_subset(ended) || self.has_heard_quorum_of(&members, ended)
    }

    /// One that has ended will be in no later quorum, so it need not be told.
    fn has_told_quorum(&self, ended: &BTreeSet<NodeId>) -> bool {
        let members = by_address(&self.view, self.view.members.keys());
        is_quorum(members.into_iter(), |node| !self.unheard.contains(node) || ended.contains(node))
    }

    /// A cluster of two is still one, however many hosts have joined since one of them fell silent.
    fn has_heard_one_of_two(&self, ended: &BTreeSet<NodeId>) -> bool {
        let voters = self.voters(&Vec::from_iter(self.view.members.keys().copied()), ended);
        voters.len() <= 2 && voters.iter().any(|node| self.has_heard(node))
    }

    fn has_heard_quorum_of(&self, nodes: &[NodeId], ended: &BTreeSet<NodeId>) -> bool {
        is_quorum(self.voters(nodes, ended).into_iter(), |node| self.has_heard(node))
    }

    fn voters(&self, nodes: &[NodeId], ended: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let is_silent =
            |node: &NodeId| nodes.contains(node) && !self.has_heard(node) && !ended.contains(node);
        let has_vote =
            |node: &NodeId| !self.strangers.get(node).is_some_and(|s| s.iter().any(is_silent));
        nodes.iter().copied().filter(has_vote).collect()
    }

    fn is_conclusive(&self, subject: &Subject, ended: &BTreeSet<NodeId>) -> bool {
        let mut silent = self.unheard.difference(ended);
        self.has_quorum(subject, ended)
            && match subject {
                Subject::Published(_) | Subject::AllPublished(_) => {
                    !self.is_behind && self.outvoted_in(ended).is_none()
                }
                Subject::Worker { .. } => {
                    !self.is_behind && !silent.any(|node| self.may_have_the_name(node, ended))
                }
                Subject::Presence => self.outvoted_in(ended).is_none(),
                Subject::Renewals(..) | Subject::Claim { .. } => true,
            }
    }

    /// Whether a worker of this silent member may have the name, though the registry has lost that.
    fn may_have_the_name(&self, node: &NodeId, ended: &BTreeSet<NodeId>) -> bool {
        self.rumoured.contains(node)
            || self.departures.iter().any(|(members_before, unrenewed)| {
                unrenewed.contains(node) && !self.has_heard_quorum_of(members_before, ended)
            })
    }

    fn outvoted_in(&self, ended: &BTreeSet<NodeId>) -> Option<u64> {
        self.outvoted_among_over(0, ended)
    }

    /// Counts only the quorums of more hosts than that.
    fn outvoted_among_over(&self, hosts: usize, ended: &BTreeSet<NodeId>) -> Option<u64> {
        let last_expulsion = |group: &Group| match group.owner {
            None => group.owner_since,
            Some(_) => self.view.barrier,
        };
        let since = self.uncovered(ended).map(last_expulsion).max();
        let since = since.filter(|_| self.former.iter().any(|it| self.is_broken(it, hosts, ended)));
        since.max(self.silent_may_know_better(hosts, ended).then_some(self.view.barrier))
    }

    /// Whether a silent member has not renewed its lease since a departure that broke up a quorum.
    fn silent_may_know_better(&self, hosts: usize, ended: &BTreeSet<NodeId>) -> bool {
        self.departures.iter().any(|(members_before, unrenewed)| {
            self.unheard.difference(ended).any(|node| unrenewed.contains(node))
                && self.is_broken(members_before, hosts, ended)
        })
    }

    /// Whether these are more than `hosts`, and no quorum of them has been heard.
    fn is_broken(&self, nodes: &[NodeId], hosts: usize, ended: &BTreeSet<NodeId>) -> bool {
        nodes.len() > hosts && !self.has_heard_quorum_of(nodes, ended)
    }

    /// The groups that may have a running keeper, and none that has been heard.
    fn uncovered(&self, ended: &BTreeSet<NodeId>) -> impl Iterator<Item = &Group> {
        self.view.groups.values().filter(|Group { keepers, .. }| {
            !keepers.iter().any(|k| self.has_heard(k)) && !keepers.iter().all(|k| ended.contains(k))
        })
    }

    fn has_heard(&self, node: &NodeId) -> bool {
        self.view.members.contains_key(node) && !self.unheard.contains(node)
    }
}

pub fn by_address<'a>(view: &View, nodes: impl Iterator<Item = &'a NodeId>) -> Vec<NodeId> {
    let mut nodes = Vec::from_iter(nodes.copied());
    nodes.sort_by_key(|node| view.profile_of(*node).map(|profile| &profile.address));
    nodes
}

/// The first voter breaks a tie.
fn is_quorum(voters: impl Iterator<Item = NodeId>, is_in: impl Fn(&NodeId) -> bool) -> bool {
    let votes = Vec::from_iter(voters.map(|node| is_in(&node)));
    let ayes = votes.iter().filter(|vote| **vote).count();
    ayes * 2 + usize::from(votes.first() == Some(&true)) > votes.len()
}
