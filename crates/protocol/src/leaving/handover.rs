//! When a node that has been asked to stop may go.
//!
//! Each group of which it keeps anything needs an *heir*: another keeper that answers, and has said since the stop
//! began that it stays and lacks nothing. While some group has none, the node has itself drained.
//!
//! Invariants:
//!
//! - A node that is stopping is nobody's heir. So of two that stop together, at most one counts on the other.
//! - Nor does it confirm an inventory as a newcomer, so it takes the place of no keeper that it does not know of.
//!
//! See journal/decisions/stopping.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{GroupId, Message, NodeId, Time, context::Context};

const ASK_EVERY: Duration = Duration::from_millis(50);
/// A host that has not answered by then is not the only one to be asked whether it is stopping.
const ANSWER_WITHIN: Duration = Duration::from_millis(200);
/// Less than the time between two tries of a full host.
const LONGEST_LULL: Duration = Duration::from_secs(7);

/// What a stopping node keeps of one group.
pub(crate) struct Charge {
    pub group: GroupId,
    pub values: usize,
    /// It is a newcomer that may yet take any keeper's place, so it can count on none.
    pub may_be_promoted: bool,
}

/// Why a stopping node can't go yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LastCopies {
    /// At most so many values would end with it.
    pub values: usize,
    /// The handover has got further since this was last asked.
    pub has_advanced: bool,
    /// When the oldest turn began in which a host is still pulling, though perhaps only what it had thrown away before.
    pub copying_since: Option<Time>,
    /// A host has fallen silent in such a turn, which says nothing about its room.
    pub is_interrupted: bool,
    /// Since this was last asked, a host has answered that is not stopping, though it may be full or drained.
    pub has_company: bool,
    /// Some of them have no keeper left that could yet say that it stays.
    pub(crate) needs_drain: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Handover {
    peers: BTreeMap<NodeId, Peer>,
    turns: BTreeMap<(GroupId, NodeId), Turn>,
    fewest_values: Option<usize>,
}

/// A host's latest turn as a group's newcomer. Full hosts take turns for ever, which is no advance.
#[derive(Clone, Debug, Default, Hash)]
struct Turn {
    /// The view in which it began.
    since: u64,
    first_pull: Time,
    last_pull: Time,
    /// How often the host has been seen to pull in it, and at most in an earlier one.
    pulls: u64,
    most_before: u64,
}

impl Turn {
    /// Says whether this turn has got clearly further than any before.
    fn note_pull(&mut self, since: u64, now: Time) -> bool {
        if since != self.since {
            (self.since, self.pulls, self.most_before) =
                (since, 0, self.most_before.max(self.pulls));
        }
        if self.pulls == 0 {
            self.first_pull = now;
        }
        (self.pulls, self.last_pull) = (self.pulls + 1, now);
        self.most_before == 0 || self.pulls > self.most_before * 2 + 2
    }
}

#[derive(Clone, Debug, Default, Hash)]
struct Peer {
    is_asked: bool,
    next_question: Time,
    /// Absent until its first answer.
    heir_to: Option<BTreeSet<GroupId>>,
    progress: u64,
    has_pulled: bool,
    has_answered: bool,
}

impl Handover {
    pub fn on_answer(&mut self, from: NodeId, groups: BTreeSet<GroupId>, progress: u64) {
        if let Some(peer) = self.peers.get_mut(&from) {
            peer.has_pulled |= peer.progress != progress;
            peer.has_answered = true;
            (peer.is_asked, peer.heir_to, peer.progress) = (false, Some(groups), progress);
        }
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        silent: &BTreeSet<NodeId>,
        charges: &[Charge],
    ) -> Result<(), LastCopies> {
        let (view, me, now) = (cx.view().clone(), cx.me(), cx.now());
        let mut left = LastCopies::default();
        for &Charge { group: id, values, may_be_promoted } in charges {
            let group = &view.groups[&id];
            let others = Vec::from_iter(group.named().filter(|it| *it != me && cx.is_member(*it)));
            others.iter().for_each(|peer| self.ask(cx, *peer));
            let may_be_heir =
                |it: &NodeId| *it != me && !may_be_promoted && !cx.shut_off().contains(it);
            let answers = Vec::from_iter(
                (view.answering_keepers(group, silent).filter(may_be_heir))
                    .map(|it| self.peers[&it].heir_to.as_ref().map(|groups| groups.contains(&id))),
            );
            if answers.contains(&Some(true)) {
                continue;
            }
            left.values += values;
            left.needs_drain |= !answers.contains(&None);
            for peer in others.into_iter().filter(|peer| self.peers[peer].has_pulled) {
                left.has_advanced |= group.newcomer != Some(peer)
                    || self
                        .turns
                        .entry((id, peer))
                        .or_default()
                        .note_pull(group.newcomer_since, now);
            }
        }
        let under_way = || self.turns.iter().filter(|(_, it)| now < it.last_pull + LONGEST_LULL);
        left.copying_since = under_way().map(|(_, turn)| turn.first_pull).min();
        left.is_interrupted = under_way().any(|((_, host), _)| silent.contains(host));
        left.has_company = left.values > 0 && self.has_company(cx);
        self.peers.values_mut().for_each(|it| (it.has_pulled, it.has_answered) = (false, false));
        if self.fewest_values.is_none_or(|fewest| left.values < fewest) {
            (self.fewest_values, left.has_advanced) = (Some(left.values), true);
        }
        if left.values == 0 { Ok(()) } else { Err(left) }
    }

    /// It asks one host at a time, since a whole cluster may be stopping. One that is says so ahead of its answer.
    fn has_company(&mut self, cx: &mut Context) -> bool {
        let (view, me, now) = (cx.view().clone(), cx.me(), cx.now());
        let may_stay = |node: &NodeId| cx.is_member(*node) && !cx.is_known_to_stop(*node);
        let has_company = self.peers.iter().any(|(node, it)| it.has_answered && may_stay(node));
        let is_late = |it: &Peer| it.is_asked && it.next_question + ANSWER_WITHIN < now;
        let members = view.members.keys().copied();
        let mut ring = members.clone().filter(|it| *it > me).chain(members.filter(|it| *it < me));
        let next = ring.find(|node| may_stay(node) && !self.peers.get(node).is_some_and(is_late));
        next.into_iter().for_each(|node| self.ask(cx, node));
        has_company
    }

    /// Even an heir is asked again and again, which shows whether it still answers.
    fn ask(&mut self, cx: &mut Context, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        if !peer.is_asked && peer.next_question <= cx.now() {
            (peer.is_asked, peer.next_question) = (true, cx.now() + ASK_EVERY);
            cx.tell(node, Message::AskHeir);
        }
    }
}
