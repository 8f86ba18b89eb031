//! Which absent keepers a member speaks for, when a node that wants to join consults it.
//!
//! A join takes the store at the joiner's address for dead. An absent keeper may be running without the
//! registry, and has no link to show that. So its address is tried, but only while somebody is asking.
//!
//! Invariant: an absent keeper is taken to answer unless a recent try has found that it does not.

use std::{collections::BTreeMap, time::Duration};

use crate::{NodeId, Testimony, Time, View};

/// For so many beats, a try that has failed stands. A joiner asks again within two.
const FAILURE_STANDS_FOR: u32 = 4;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Absentees(BTreeMap<NodeId, Try>);

#[derive(Clone, Copy, Debug, Hash)]
enum Try {
    Awaited,
    Answered(Time),
    Failed(Time),
}

impl Absentees {
    /// Gives the addresses to consult, after which [`Self::answering`] is up to date.
    pub fn begin_tries(&mut self, now: Time, beat: Duration, view: &View) -> Vec<String> {
        self.0.retain(|node, last| {
            view.absent.contains_key(node)
                && match *last {
                    Try::Awaited => true,
                    Try::Answered(at) => now < at + beat / 2,
                    Try::Failed(at) => now < at + beat * FAILURE_STANDS_FOR,
                }
        });
        let due = Vec::from_iter(view.absent.iter().filter(|it| !self.0.contains_key(it.0)));
        self.0.extend(due.iter().map(|(node, _)| (**node, Try::Awaited)));
        due.iter().map(|(_, profile)| profile.address.clone()).collect()
    }

    pub fn hear(&mut self, now: Time, view: &View, address: &str, testimony: &Testimony) {
        for (node, profile) in view.absent.iter().filter(|(_, it)| it.address == address) {
            let is_there = matches!(testimony, Testimony::Seen(it) if it.store == profile.store);
            let outcome = if is_there { Try::Answered(now) } else { Try::Failed(now) };
            self.0.entry(*node).and_modify(|last| *last = outcome);
        }
    }

    pub fn answering(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, last)| !matches!(last, Try::Failed(_))).map(|(node, _)| *node)
    }
}
