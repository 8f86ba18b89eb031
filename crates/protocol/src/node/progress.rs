//! What [`Progress`](crate::calls::progress::Progress) asks of a node.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use crate::{
    GroupId, Message, NodeId, ValueId,
    calls::{CallKey, progress::Word},
};

impl Node {
    /// When the bytes of a put last moved, while a message waits for some put.
    pub fn sent_puts_moved_at(&self) -> Option<crate::Time> {
        self.pledges.awaited().next().and_then(|_| self.puts.last_pull())
    }

    pub(crate) fn tell_progress(&mut self, to: NodeId, word: Word) {
        self.cx.tell(to, Message::Progress(word.into()));
        self.route_signals();
    }

    pub(crate) fn go_round(&mut self, backup: NodeId) {
        self.puts.on_crowded(&mut self.cx, backup, |value| self.keeper.awaited_for(value));
        self.route_signals();
    }

    /// The put that this value is an attempt of, or the wrap of this long body.
    pub(crate) fn call_that_makes(&self, value: ValueId) -> Option<CallKey> {
        let wrap = || self.wraps.iter().find(|(_, it)| it.body.value == value).map(|it| *it.0);
        let (index, call) = self.puts.put_of(value).or_else(wrap)?;
        Some((self.cx.worker(index), call))
    }

    /// The groups that calls here have asked about, under the newcomer that each is being copied to.
    pub(crate) fn awaited_repairs(&self) -> BTreeMap<NodeId, Vec<GroupId>> {
        let mut repairs = BTreeMap::<_, Vec<_>>::new();
        for id in BTreeSet::from_iter(self.ticket_calls.awaited_groups()) {
            if let Some(newcomer) = self.view().groups.get(&id).and_then(|group| group.newcomer) {
                repairs.entry(newcomer).or_default().push(id);
            }
        }
        repairs
    }

    /// The newcomers of the other groups whose repairs share a link with one of these.
    pub(crate) fn rivals_of(&self, awaited: &[GroupId]) -> BTreeSet<NodeId> {
        if awaited.is_empty() {
            return BTreeSet::new();
        }
        let groups = self.view().groups.iter();
        let groups = groups.filter(|(id, it)| it.newcomer.is_some() && !awaited.contains(id));
        let rivals = groups.filter(|(id, _)| self.is_rival(**id, awaited.iter().copied()));
        rivals.filter_map(|(_, group)| group.newcomer).collect()
    }

    /// Whether the group is being copied from the owner of one of those, or to the same host, while that one is.
    /// An operator waits for a drain, so that gives way to nothing.
    pub(crate) fn is_rival(&self, id: GroupId, awaited: impl Iterator<Item = GroupId>) -> bool {
        let view = self.view();
        let filling = |id| view.groups.get(&id).filter(|group| group.newcomer.is_some());
        let is_leaving = |keeper: &NodeId| self.cx.is_member(*keeper) && !view.is_staying(*keeper);
        filling(id).is_some_and(|group| {
            let mut ahead = awaited.filter_map(filling);
            ahead.any(|it| it.owner == group.owner || it.newcomer == group.newcomer)
                && !group.keepers.iter().any(is_leaving)
        })
    }
}
