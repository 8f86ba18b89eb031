//! Getting a put's bytes to the hosts that it is aimed at.
//!
//! At best a consumer's host is the backup, and one transfer both saves and delivers. That takes a
//! group with that keeper, which is opened when it is first missed. Any other consumer is told to
//! expect the value, and pulls a spare copy.
//!
//! Invariant: whoever was told to expect a value is told when this node stops keeping it.

use std::collections::BTreeSet;

use super::LONG_PUT_BYTES;
use crate::{
    Change, Flaw, Handle, Health, Message, NodeId, Table, ValueId, context::Context,
    placement::choosing::Placement,
};

/// Every node reads the whole view, so it has at most this many aimed groups...
const MOST_IN_THE_VIEW: usize = 4096;
/// ...and each node has an equal share, up to this.
const MOST_PER_NODE: usize = 64;

/// A node that aims at more hosts than a grid has neighbours asks for all the rest at once, because
/// each new view holds up every link for a moment.
const MOST_ONE_BY_ONE: usize = 8;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Aims {
    /// The members that keep one of this node's open groups.
    backups: BTreeSet<NodeId>,
    aimed_groups: usize,
    /// Consumers for which there was no group.
    missed: BTreeSet<NodeId>,
    /// Those that got a group by [guesses](super::guesses), or are to get one.
    learned: BTreeSet<NodeId>,
    expecting: Table<ValueId, Vec<NodeId>>,
}

/// Consumers that are found after the put.
impl super::Puts {
    pub fn is_expected_at(&self, value: ValueId, consumer: NodeId) -> bool {
        self.aims.expecting.get(&value).is_some_and(|told| told.contains(&consumer))
    }

    pub fn expect_at(&mut self, cx: &mut Context, handle: Handle, consumer: NodeId) {
        self.aims.expecting.entry(handle.value).or_default().push(consumer);
        cx.tell(consumer, Message::Expect(handle));
    }
}

impl Aims {
    pub fn install(&mut self, cx: &Context) {
        let open: Vec<_> = cx.view().open_groups_of(cx.me()).map(|(_, group)| group).collect();
        self.backups = open.iter().flat_map(|group| group.keepers.iter().copied()).collect();
        self.aimed_groups = open.iter().filter(|group| group.aim.is_some()).count();
        self.missed.retain(|node| cx.view().is_staying(*node) && !self.backups.contains(node));
        self.learned.retain(|node| cx.view().is_staying(*node));
    }

    /// Asks for a group with a host that steadily fetches plain puts. Says whether there is one, or will be.
    pub fn learn(&mut self, cx: &mut Context, consumer: NodeId) -> bool {
        if self.deserves_a_group(cx, consumer)
            && self.aimed_groups + self.missed.len() < most_groups(cx)
            && self.missed.insert(consumer)
        {
            self.learned.insert(consumer);
            cx.want_view();
        }
        self.backups.contains(&consumer) || self.missed.contains(&consumer)
    }

    pub fn awaits_a_group(&self) -> bool {
        !self.missed.is_empty()
    }

    /// No group is ever closed, so neighbours that come and go must leave half of them to puts that are aimed.
    pub fn can_spare_a_group_for(&self, cx: &Context, consumer: NodeId) -> bool {
        self.backups.contains(&consumer) || self.learned.len() < most_groups(cx) / 2
    }

    /// The value has just been put in a group, which may or may not have a consumer among its keepers.
    pub fn deliver(&mut self, cx: &mut Context, handle: Handle, mut consumers: Vec<NodeId>) {
        let (view, count) = (cx.view().clone(), consumers.len());
        consumers.retain(|node| !view.groups[&handle.value.group()].names(*node));
        if consumers.len() == count
            && let Some(&consumer) = consumers.iter().find(|node| self.deserves_a_group(cx, **node))
            && self.aimed_groups + self.missed.len() < most_groups(cx)
            && self.missed.insert(consumer)
            && handle.size >= LONG_PUT_BYTES
        {
            cx.want_view();
        }
        if !consumers.is_empty() {
            consumers.iter().for_each(|consumer| cx.tell(*consumer, Message::Expect(handle)));
            self.expecting.insert(handle.value, consumers);
        }
    }

    pub fn withdraw(&mut self, cx: &mut Context, value: ValueId) {
        let consumers = self.expecting.remove(&value).filter(|_| !cx.has(Flaw::NoUnexpect));
        for consumer in consumers.unwrap_or_default() {
            cx.tell(consumer, Message::Unexpect(value));
        }
    }

    pub fn wanted_groups(&self, cx: &Context, health: &Health) -> Vec<Change> {
        if self.missed.iter().all(|node| health.unheard.contains(node)) || health.is_isolated {
            return Vec::new();
        }
        let members = &cx.view().members;
        let wants_all = self.aimed_groups + self.missed.len()
            > MOST_ONE_BY_ONE + self.learned.len()
            && members.len() <= most_groups(cx);
        let placement = Placement::of_member(cx, &health.unheard);
        (members.keys().filter(|node| wants_all || self.missed.contains(node)))
            .filter(|node| self.deserves_a_group(cx, **node))
            .filter_map(|node| placement.aimed_group(cx.me(), *node).map(Change::OpenAimed))
            .collect()
    }

    /// Entries in every table that grows with the load.
    pub fn len(&self) -> usize {
        self.expecting.len()
    }

    /// Where there are several racks, a backup must be in another.
    pub fn deserves_a_group(&self, cx: &Context, consumer: NodeId) -> bool {
        let (view, me) = (cx.view(), cx.me());
        let has_other_racks = || self.backups.iter().any(|backup| view.racks_differ(me, *backup));
        view.copies > 1
            && consumer != me
            && view.is_staying(consumer)
            && !self.backups.contains(&consumer)
            && (view.racks_differ(me, consumer) || !has_other_racks())
    }
}

pub(super) fn most_groups(cx: &Context) -> usize {
    (MOST_IN_THE_VIEW / cx.view().members.len()).min(MOST_PER_NODE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Profile, fixture::*};

    #[test]
    fn a_consumer_that_keeps_no_group_gets_a_spare_copy_and_then_a_group() {
        let (mut aims, mut cx, consumer) = (Aims::default(), context(A), NodeId(5));
        cx.change([Change::Join(Profile {
            address: "5".into(),
            rack: None,
            token: 5,
            store: 5,
            seat: 0,
            store_bytes: u64::MAX,
        })]);
        aims.install(&cx);
        aims.deliver(&mut cx, handle(1), vec![consumer]);
        aims.withdraw(&mut cx, handle(1).value);
        assert_eq!(
            cx.sent_to(consumer),
            [Message::Expect(handle(1)), Message::Unexpect(handle(1).value)]
        );

        let wanted = aims.wanted_groups(&cx, &Health::default());
        assert_eq!(wanted, [Change::OpenAimed(vec![A, consumer])]);
        cx.change(wanted);
        aims.install(&cx);
        assert_eq!(aims.wanted_groups(&cx, &Health::default()), []);
    }
}
