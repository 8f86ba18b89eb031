//! When damage was found or a keeper died, and when an owner could have known of it.

use std::time::Duration;

use moorings_protocol::{Change, GroupId, Message, NodeId, Step, Time, ValueId, wire::Frame};
use rustc_hash::{FxHashMap, FxHashSet};

/// A node looks at its links this often, so a shorter silence tells it nothing.
const UNNOTICED_SILENCE: Duration = Duration::from_millis(250);

/// How many messages a node had sent to each peer.
type Sent = FxHashMap<NodeId, u64>;

struct Death {
    at: Time,
    good_copies: FxHashSet<ValueId>,
    /// When each peer first saw a connection to it break, after that.
    noticed: FxHashMap<NodeId, Time>,
}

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
    deaths: FxHashMap<NodeId, Death>,
}

impl WordOfDamage {
    pub(super) fn on_found(&mut self, now: Time, machine: usize, value: ValueId, sent: Sent) {
        self.found.insert((machine, value), (now, sent));
    }

    pub(super) fn on_death(&mut self, at: Time, node: NodeId, good_copies: FxHashSet<ValueId>) {
        self.deaths.insert(node, Death { at, good_copies, noticed: FxHashMap::default() });
    }

    pub(super) fn on_reset(&mut self, now: Time, (from, to): (NodeId, NodeId)) {
        if let Some(death) = self.deaths.get_mut(&to) {
            death.noticed.entry(from).or_insert(now);
        }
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

    /// Whether the keeper died with a good copy, and the owner could have had no sign of that when its last
    /// request to drop a keeper in that epoch left.
    pub fn died_unnoticed(&self, owner: NodeId, keeper: NodeId, id: ValueId, epoch: u64) -> bool {
        let Some(&asked) = self.dropped.get(&(id.group(), epoch)) else { return false };
        self.deaths.get(&keeper).is_some_and(|death| {
            death.good_copies.contains(&id)
                && asked < death.at + UNNOTICED_SILENCE
                && death.noticed.get(&owner).is_none_or(|at| asked < *at)
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_death_excuses_only_a_good_copy_and_only_until_its_owner_has_a_sign_of_it() {
        let [owner, keeper, surplus] = [1, 2, 3].map(NodeId);
        let [good, bad] = [1, 2].map(|serial| ValueId::new(GroupId(1), serial));
        let excuses = |id: ValueId, asked_ms, reset: Option<(NodeId, u64)>| {
            let mut word = WordOfDamage::default();
            word.on_death(Time::from_millis(1000), keeper, FxHashSet::from_iter([good]));
            if let Some((seen_by, ms)) = reset {
                word.on_reset(Time::from_millis(ms), (seen_by, keeper));
            }
            let drop = Change::Step { group: id.group(), epoch: 7, step: Step::Drop(surplus) };
            word.on_changes(Time::from_millis(asked_ms), &[drop]);
            word.died_unnoticed(owner, keeper, id, 7)
        };
        assert!(excuses(good, 990, None));
        assert!(excuses(good, 1100, Some((owner, 1101))));
        assert!(excuses(good, 1100, Some((surplus, 1050))));
        assert!(!excuses(good, 1100, Some((owner, 1100))));
        assert!(!excuses(good, 1250, None));
        assert!(!excuses(bad, 990, None));
    }
}
