//! When damage was found, and when an owner could have known of it.

use moorings_protocol::{Change, GroupId, Message, NodeId, Step, Time, ValueId, wire::Frame};
use rustc_hash::FxHashMap;

/// How many messages a node had sent to each peer.
type Sent = FxHashMap<NodeId, u64>;

/// Each has the latest.
#[derive(Default)]
pub struct WordOfDamage {
    found: FxHashMap<(usize, ValueId), (Time, Sent)>,
    /// To whom it went, and its number on that link.
    heard_synced: FxHashMap<(NodeId, GroupId), (NodeId, u64)>,
    /// Every time, since a later word must not hide an earlier one.
    heard_lacks: FxHashMap<(NodeId, ValueId), Vec<Time>>,
    /// The view in which each backup last agreed to pull a value no more.
    forgone_in: FxHashMap<(NodeId, ValueId), u64>,
    /// When a promotion in each epoch of a group last left its owner.
    promoted: FxHashMap<(GroupId, u64), Time>,
    /// The same for the dropping of a keeper too many.
    dropped: FxHashMap<(GroupId, u64), Time>,
}

impl WordOfDamage {
    pub(super) fn on_found(&mut self, now: Time, machine: usize, value: ValueId, sent: Sent) {
        self.found.insert((machine, value), (now, sent));
    }

    pub(super) fn on_frame(&mut self, now: Time, (from, to): (NodeId, NodeId), frame: &Frame) {
        match frame.message {
            Some(Message::Synced(group)) => {
                _ = self.heard_synced.insert((from, group), (to, frame.sent))
            }
            Some(Message::Forgone(value)) => _ = self.forgone_in.insert((from, value), frame.view),
            Some(Message::Lacks(value)) => {
                self.heard_lacks.entry((from, value)).or_default().push(now)
            }
            _ => {}
        }
    }

    pub(super) fn on_changes(&mut self, now: Time, changes: &[Change]) {
        for change in changes {
            if let Change::Step { group, epoch, step: Step::Promote { .. } } = *change {
                self.promoted.insert((group, epoch), now);
            } else if let Change::Step { group, epoch, step: Step::Drop(_) } = *change {
                self.dropped.insert((group, epoch), now);
            }
        }
    }

    /// Any copy that it has got since then is one that a worker there has fetched.
    pub fn has_forgone(&self, node: NodeId, id: ValueId, epoch: u64) -> bool {
        self.forgone_in.get(&(node, id)).is_some_and(|view| *view >= epoch)
    }

    /// Whether this copy was found bad only after the last request to drop a keeper in that epoch had left.
    pub fn came_after_the_drop(&self, machine: usize, id: ValueId, epoch: u64) -> bool {
        let times = self.dropped.get(&(id.group(), epoch)).zip(self.found.get(&(machine, id)));
        times.is_some_and(|(asked, (found, _))| asked < found)
    }

    /// Whether a follower found its copy bad only after it had sent its `Synced`, and word of that
    /// had not reached the owner when it last asked for the promotion in that epoch.
    pub fn was_on_its_way(
        &self,
        (node, machine): (NodeId, usize),
        id: ValueId,
        epoch: u64,
    ) -> bool {
        let Some(&then) = self.promoted.get(&(id.group(), epoch)) else { return false };
        self.found.get(&(machine, id)).is_some_and(|&(found, ref sent)| {
            let was_sent = |(to, number): &(NodeId, u64)| Some(number) <= sent.get(to);
            self.heard_synced.get(&(node, id.group())).is_some_and(was_sent)
                && !self
                    .heard_lacks
                    .get(&(node, id))
                    .into_iter()
                    .flatten()
                    .any(|at| (found..=then).contains(at))
        })
    }
}
