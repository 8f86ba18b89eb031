//! Putting an operator's question to members, and telling one that is silent from one that is late.
//!
//! Invariant: how long an answer takes never makes a member silent. It is silent if the protocol takes
//! it to be, or if it acknowledges nothing on its link in all the time that an answer may take.

use std::{collections::BTreeMap, sync::mpsc, time::Duration};

use moorings_protocol::{Missing, NodeId};
use serde::de::DeserializeOwned;

use crate::{
    admin::survey::Question,
    inbox::{Inbox, Input},
};

/// For a member that lives. `top` waits 8 s, and the commands 15 s, in which they may ask twice.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(6);
/// For one that is taken for silent, since it may just have come back.
const SILENT_ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Members that are well have answered by then, so a look adds nothing to their links.
const SOUND_OUT_AFTER: Duration = Duration::from_millis(500);
const SOUND_OUT_EVERY: Duration = Duration::from_millis(50);

pub struct Answers<T> {
    pub given: BTreeMap<NodeId, T>,
    pub missing: Vec<Missing>,
    /// Those whose answers took seconds.
    pub slow: Vec<NodeId>,
}

/// What is known of a member whose answer has not come.
#[derive(Default)]
struct Awaited {
    /// So none will.
    has_failed: bool,
    /// When it was first sounded out.
    acknowledged: Option<u64>,
    is_heard: bool,
    is_taken_for_silent: bool,
}

impl Awaited {
    fn note(&mut self, acknowledged: Option<u64>) {
        self.is_taken_for_silent = acknowledged.is_none();
        if let Some(count) = acknowledged {
            self.is_heard |= count > *self.acknowledged.get_or_insert(count);
        }
    }

    /// Absent while it is worth waiting longer.
    fn is_silent_after(&self, waited: Duration) -> Option<bool> {
        if self.is_taken_for_silent && (self.has_failed || waited >= SILENT_ANSWER_WITHIN) {
            Some(true)
        } else {
            (self.has_failed && self.is_heard || waited >= ANSWER_WITHIN).then_some(!self.is_heard)
        }
    }
}

pub fn ask<T: DeserializeOwned>(
    inbox: &Inbox,
    nodes: Vec<NodeId>,
    question: Question,
) -> Answers<T> {
    let (mut waited, (reply, replies)) = (Duration::ZERO, mpsc::channel());
    let mut awaited: BTreeMap<_, _> = nodes.iter().map(|n| (*n, Awaited::default())).collect();
    // This keeps its own sender, so that waiting takes its time even when no more can come.
    inbox.send(Input::Ask { nodes, question, reply: reply.clone() });
    let mut answers = Answers { given: BTreeMap::new(), missing: Vec::new(), slow: Vec::new() };
    while !awaited.is_empty() {
        if let Ok((node, text)) = replies.recv_timeout(SOUND_OUT_EVERY) {
            answers.slow.extend((waited >= SILENT_ANSWER_WITHIN).then_some(node));
            match text.and_then(|text| serde_json::from_slice(&text).ok()) {
                Some(answer) => answers.given.extend(awaited.remove(&node).map(|_| (node, answer))),
                None => _ = awaited.entry(node).and_modify(|member| member.has_failed = true),
            }
            continue;
        }
        // Not by the clock, so that nobody is blamed for this node's own delays.
        waited += SOUND_OUT_EVERY;
        let is_due = |member: &Awaited| member.has_failed || waited >= SOUND_OUT_AFTER;
        let (nodes, members): (Vec<NodeId>, Vec<_>) =
            awaited.iter_mut().filter(|(_, member)| is_due(member)).unzip();
        let counts = inbox.ask(|reply| Input::SoundOut(nodes, reply)).unwrap_or_default();
        members.into_iter().zip(counts).for_each(|(member, count)| member.note(count));
        awaited.retain(|&node, member| {
            let verdict = member.is_silent_after(waited);
            answers.missing.extend(verdict.map(|is_silent| Missing { node, is_silent }));
            verdict.is_none()
        });
    }
    answers.slow.retain(|node| answers.given.contains_key(node));
    answers.missing.sort_unstable_by_key(|member| member.node);
    answers
}
