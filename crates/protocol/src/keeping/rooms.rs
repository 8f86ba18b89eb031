//! What an owner has lately heard of other hosts' room. A full newcomer costs half a second, so after the first it
//! asks all the rest at once. The answers only put them in order.

use std::{collections::BTreeMap, time::Duration};

use crate::{Message, NodeId, Time, context::Context};

/// Fewer are as soon tried.
const FEWEST_ASKED: usize = 4;
const ASK_EVERY: Duration = Duration::from_secs(2);
const ANSWERS_LAST: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Rooms {
    asked_at: Option<Time>,
    answers: BTreeMap<NodeId, [u64; 2]>,
}

impl Rooms {
    pub fn ask(&mut self, cx: &mut Context, is_untried: impl Fn(NodeId) -> bool) {
        let members = cx.view().members.keys().copied();
        let hosts =
            Vec::from_iter(members.filter(|it| cx.view().is_staying(*it) && is_untried(*it)));
        if hosts.len() >= FEWEST_ASKED && !self.has_asked_within(cx, ASK_EVERY) {
            let are_fresh = self.has_asked_within(cx, ANSWERS_LAST);
            self.answers.retain(|host, _| are_fresh && hosts.contains(host));
            self.asked_at = Some(cx.now());
            hosts.into_iter().for_each(|host| cx.tell(host, Message::AskRoom));
        }
    }

    pub fn on_answer(&mut self, from: NodeId, measures: [u64; 2]) {
        self.answers.insert(from, measures);
    }

    /// By how many measures each host that has answered lacks so much room.
    pub fn misfits(&self, cx: &Context, bytes: u64) -> BTreeMap<NodeId, usize> {
        if !self.has_asked_within(cx, ANSWERS_LAST) {
            return BTreeMap::new();
        }
        let misfit = |measures: &[u64; 2]| measures.iter().filter(|room| **room < bytes).count();
        self.answers.iter().map(|(host, measures)| (*host, misfit(measures))).collect()
    }

    fn has_asked_within(&self, cx: &Context, time: Duration) -> bool {
        self.asked_at.is_some_and(|at| cx.now() < at + time)
    }
}
