//! Puts that are sent before they have ended.
//!
//! A *pledge* stands for the value of one put. A message leaves with it at once, and the put's outcome
//! follows to each receiver, whose node [holds the message back](super::held_back) until then.
//!
//! Invariant: a pledge holds its value for as long as its worker has it.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::smallvec;

use crate::{
    Handle, Holder, WorkerId,
    context::{CallKey, Context, Signal, calls_of},
    listing::holder::HoldKind,
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Pledges {
    /// Those that their workers have.
    held: BTreeMap<CallKey, Pledge>,
    /// The receivers that wait for each put. No set is empty.
    awaited: BTreeMap<CallKey, BTreeSet<WorkerId>>,
}

#[derive(Clone, Debug, Hash)]
struct Pledge {
    count: u64,
    /// Once the put has ended. It is void if that failed.
    outcome: Option<Handle>,
}

impl Pledges {
    /// Returns whether it is new.
    pub fn make(&mut self, key: CallKey) -> bool {
        let is_new = !self.is_held(key) && !self.is_awaited(key);
        self.held.extend(is_new.then_some((key, Pledge { count: 1, outcome: None })));
        is_new
    }

    pub fn is_held(&self, key: CallKey) -> bool {
        self.held.contains_key(&key)
    }

    pub fn is_open(&self, key: CallKey) -> bool {
        self.held.get(&key).is_some_and(|pledge| pledge.outcome.is_none()) || self.is_awaited(key)
    }

    /// Whether a message waits for this put.
    pub fn is_awaited(&self, key: CallKey) -> bool {
        self.awaited.contains_key(&key)
    }

    pub fn awaited(&self) -> impl Iterator<Item = CallKey> {
        self.awaited.keys().copied()
    }

    pub fn awaited_of(&self, worker: u32) -> impl Iterator<Item = CallKey> {
        self.awaited.range(calls_of(worker)).map(|(key, _)| *key)
    }

    pub fn held_by(&self, worker: u32) -> impl Iterator<Item = CallKey> {
        self.held.range(calls_of(worker)).map(|(key, _)| *key)
    }

    /// Changes how many of it the worker has.
    pub fn set_held(&mut self, cx: &mut Context, key: CallKey, count: impl FnOnce(u64) -> u64) {
        let Some(pledge) = self.held.get_mut(&key) else { return };
        pledge.count = count(pledge.count);
        if pledge.count == 0
            && let Some(outcome) = self.held.remove(&key).and_then(|pledge| pledge.outcome)
        {
            cx.signal(Signal::Release(
                smallvec![outcome],
                Holder::Worker(key.0),
                HoldKind::Transit,
            ));
        }
    }

    /// For a pledge that its worker is sending. Gives its outcome, or notes that the receiver waits for that.
    pub fn send(&mut self, key: CallKey, receiver: WorkerId) -> Option<Handle> {
        let outcome = self.held[&key].outcome;
        if outcome.is_none() {
            self.awaited.entry(key).or_default().insert(receiver);
        }
        outcome
    }

    /// Gives the receivers that wait. If the pledge is held, the caller has acquired the outcome in transit.
    pub fn settle(&mut self, key: CallKey, outcome: Handle) -> BTreeSet<WorkerId> {
        self.held.entry(key).and_modify(|pledge| pledge.outcome = Some(outcome));
        self.awaited.remove(&key).unwrap_or_default()
    }

    /// Gives the puts that only these receivers waited for.
    pub fn forget_receivers(&mut self, has_gone: impl Fn(WorkerId) -> bool) -> Vec<CallKey> {
        let mut unawaited = Vec::new();
        self.awaited.retain(|key, receivers| {
            receivers.retain(|receiver| !has_gone(*receiver));
            unawaited.extend(receivers.is_empty().then_some(*key));
            !receivers.is_empty()
        });
        unawaited
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        self.held.len() + self.awaited.len()
    }
}
