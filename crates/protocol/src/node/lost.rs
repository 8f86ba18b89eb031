//! Calling a value lost only when no member can bring it back.
//!
//! An owner that lacks a value proves nothing by that. A keeper that was expelled may be a member
//! again, with a copy that it has yet to offer or that is still on its way. So such a host tells each
//! owner which of its values it has, ahead of its report, and a fetch that finds the owner lacking
//! asks it whether the value is lost. The owner answers once it has the value, or once every member has
//! reported and none has it.
//!
//! A silent owner takes no copy back. The host then tells everyone of those, so that fetches can use them.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
};

use super::{Node, Reason};
use crate::{Flaw, GroupId, Message, NodeId, Time, ValueId};

/// The copies that came back from an expulsion, between this node and one peer.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct StrandedCopies {
    /// Those here that the peer owns or may want to fetch, as it was last told.
    told: BTreeSet<ValueId>,
    /// The same of those there.
    heard: BTreeSet<ValueId>,
    /// When the peer will seem silent, unless it has answered the open offer.
    pub answer_due: Option<Time>,
}

impl StrandedCopies {
    pub fn len(&self) -> usize {
        self.told.len() + self.heard.len()
    }
}

/// Tells apart the questions that one node has put to an owner, so that each waits there only once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Question {
    /// About a ticket. Tokens count up, so these are taken up in the order in which they came.
    Token(u64),
    IfLost(ValueId),
}

impl Node {
    /// Brings each peer up to date on which values that concern it have a stranded copy here.
    pub(super) fn announce_stranded(&mut self) {
        let mut by_owner: BTreeMap<NodeId, BTreeSet<ValueId>> = BTreeMap::new();
        let mut for_all = BTreeSet::new();
        for value in self.copies.keys_where(|_, copy| copy.stranded) {
            if let Some(owner) = self.view.owner_of(value) {
                by_owner.entry(owner).or_default().insert(value);
                let answer_due = self.peers.get(&owner).and_then(|peer| peer.stranded.answer_due);
                let is_silent = answer_due.is_some_and(|at| at <= self.now);
                for_all.extend((is_silent && self.has_copy(value)).then_some(value));
            }
        }
        for owner in self.peers.keys().copied().collect::<Vec<_>>() {
            let values = &by_owner.remove(&owner).unwrap_or_default() | &for_all;
            if let Some(peer) = self.peers.get_mut(&owner).filter(|p| p.stranded.told != values) {
                peer.stranded.told = values.clone();
                self.tell(owner, Message::HasStranded(values));
            }
        }
    }

    pub(super) fn on_has_stranded(&mut self, from: NodeId, values: BTreeSet<ValueId>) {
        let is_sought = |value: &&ValueId| {
            !self.owns(value.group())
                && self.copies.get(value).is_some_and(|c| c.is_sought_by_a_fetch())
        };
        let sought: Vec<ValueId> = values.iter().filter(is_sought).copied().collect();
        self.copies_to_review.extend(sought);
        self.peers.entry(from).and_modify(|peer| peer.stranded.heard = values);
        self.answer_all_postponed();
    }

    /// The hosts that have said that they brought the value back.
    pub(super) fn returned_with(&self, value: ValueId) -> impl Iterator<Item = NodeId> {
        let peers = self.peers.iter().filter(move |(_, peer)| peer.stranded.heard.contains(&value));
        peers.map(|(node, _)| *node)
    }

    /// For an owner: whether it lacks the value, and it is too soon to say that every member does.
    pub(super) fn may_come_back(&self, value: ValueId) -> bool {
        let is_heard_of = || self.returned_with(value).next().is_some();
        !self.keeps(value)
            && (self.may_hear_from_a_keeper(value.group()) || is_heard_of())
            && !self.settings.has(Flaw::LostTooSoon)
    }

    /// Whether a member that has yet to report may have brought back a value or a ticket of the group.
    pub(super) fn may_hear_from_a_keeper(&self, group: GroupId) -> bool {
        // One of the group's first keepers has had everything that was ever saved in it.
        self.joined_late(group) && self.peers.values().any(|peer| peer.reported < self.view.barrier)
    }

    /// The owner lacks a value, or there is no owner any more.
    pub(super) fn ask_if_lost(&mut self, value: ValueId) {
        let Some(copy) = self.copies.get_mut(&value).filter(|c| c.is_sought_by_a_fetch()) else {
            return;
        };
        let Some(owner) = self.view.owner_of(value) else { return self.fail_fetches(value) };
        if !replace(&mut copy.is_asking_if_lost, true) {
            self.tell(owner, Message::AskIfLost(value));
        }
    }

    pub(super) fn on_ask_if_lost(&mut self, from: NodeId, view: u64, value: ValueId) {
        if !self.is_current(value.group(), view) {
            // The asker will ask again when it has the new view.
        } else if self.may_come_back(value) {
            let key = (from, Question::IfLost(value));
            self.postpone(value.group(), key, view, Message::AskIfLost(value));
        } else {
            self.tell(from, Message::IsLost { value, is_lost: !self.keeps(value) });
        }
    }

    /// An answer from an earlier view is not believed, since a host may have returned in this one.
    pub(super) fn on_is_lost(&mut self, view: u64, value: ValueId, is_lost: bool) {
        let Some(copy) = self.copies.get_mut(&value) else { return };
        if !take(&mut copy.is_asking_if_lost) || copy.is_complete() {
            return;
        }
        if is_lost && view == self.view.number && !self.is_arriving(value) {
            self.fail_fetches(value);
        } else {
            self.copies.entry(value).and_modify(|copy| copy.pulling = None);
            self.copies_to_review.push(value);
        }
    }

    pub(super) fn postpone(
        &mut self,
        group: GroupId,
        key: (NodeId, Question),
        view: u64,
        message: Message,
    ) {
        self.ledgers.entry(group).and_modify(|l| _ = l.postponed.insert(key, (view, message)));
    }

    pub(super) fn on_retract(&mut self, from: NodeId, token: u64, group: GroupId) {
        let key = (from, Question::Token(token));
        self.ledgers.entry(group).and_modify(|ledger| _ = ledger.postponed.remove(&key));
    }

    /// Takes up the group's questions again. Those that still can't be answered go back.
    pub(super) fn answer_postponed(&mut self, group: GroupId) {
        let postponed = self.ledgers.get_mut(&group).map(|ledger| take(&mut ledger.postponed));
        for ((asker, _), (view, question)) in postponed.unwrap_or_default() {
            if self.peers.contains_key(&asker) {
                self.handle(asker, view, question);
            }
        }
    }

    pub(super) fn answer_all_postponed(&mut self) {
        for group in self.ledgers.keys().copied().collect::<Vec<_>>() {
            self.answer_postponed(group);
        }
    }

    /// This node was not one of the group's first keepers, so it may never have had some values.
    pub(super) fn joined_late(&self, group: GroupId) -> bool {
        self.view.groups[&group].predecessors_since.contains_key(&self.me)
    }

    fn fail_fetches(&mut self, value: ValueId) {
        for key in self.copies[&value].fetches.clone() {
            self.end_fetch(key, Err(Reason::ValueLost));
        }
    }
}
