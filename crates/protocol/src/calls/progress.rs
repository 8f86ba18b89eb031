//! When a call that waits for other hosts' bytes gives up: only once nothing that it depends on has moved
//! for `expel_after` and [`TIME_TO_RECOVER`]. No rate is assumed for any link or disk.
//!
//! | a call | depends on | and learns of it |
//! | --- | --- | --- |
//! | a fetch | its own bytes, and the transfers of this host that began before it | from the driver |
//! | a put, or a long body | the same | from the hosts that pull, by [`Word::Pulled`] |
//! | one about a ticket or a published name | the repairs that this host's calls wait for | from their newcomers, by [`Word::Repairing`] |
//!
//! Invariant: later work gives a call no time, so each ends however busy its host stays.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::take,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{
    CallKey,
    admission::{Admission, Space},
};
use crate::{Flaw, GroupId, Host, Node, NodeId, Purpose, Settings, Time, ValueId};

/// Beyond the time to expel a silent host: enough to fail over, and for memory to come back.
pub const TIME_TO_RECOVER: Duration = Duration::from_secs(15);

/// Nothing is said of a pull that ends sooner than this.
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Puts go round a backup whose link is shared by this many times as many hosts as their own, as a gather's
/// root's is. Where both are as busy, another attempt would only add to the load.
const CROWD: usize = 3;

/// What hosts tell each other, at most once in each [`REPORT_EVERY`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Word {
    /// To the host that is putting or sending these: the sender has had more of their bytes. It shares its
    /// link among so many such hosts.
    Pulled { values: Vec<ValueId>, makers: usize },
    /// To the newcomer of these groups: a call waits for their repair.
    Awaits(Vec<GroupId>),
    /// The answer to that, if a repair that some call waits for has lately had bytes.
    Repairing,
    /// From that newcomer to those whose repairs share a link with these: it has room for them, and its link works.
    Ahead(Vec<GroupId>),
}

/// It stands beside the node. Its driver calls [`Self::note_pull`] and then [`Self::review`] several times a second.
pub struct Progress {
    patience: Duration,
    is_blind: bool,
    /// The second in which some work began, and when that last moved. Both rise along the queue.
    moves: VecDeque<(u64, Time)>,
    /// When a repair that a call here waits for last moved.
    repaired_at: Time,
    /// The same for one that this host is pulling, for any host's call.
    repairing_at: Option<Time>,
    /// When this host last had bytes of any repair at all.
    any_repair_at: Option<Time>,
    /// The groups that have been in a [`Word::Ahead`] since the last report, however many hosts await them.
    said_ahead: BTreeSet<GroupId>,
    unreported: BTreeMap<NodeId, BTreeSet<ValueId>>,
    /// When each last said that it was pulling from this host.
    pullers: BTreeMap<NodeId, Time>,
    next_report: Time,
}

impl Progress {
    pub fn new(settings: &Settings) -> Self {
        Self {
            patience: settings.expel_after + TIME_TO_RECOVER,
            is_blind: settings.has(Flaw::IgnoreProgress),
            moves: VecDeque::new(),
            repaired_at: Time::ZERO,
            repairing_at: None,
            any_repair_at: None,
            said_ahead: BTreeSet::new(),
            unreported: BTreeMap::new(),
            pullers: BTreeMap::new(),
            next_report: Time::ZERO,
        }
    }

    /// For a call that waits for a peer's answer, and for no bytes.
    pub fn deadline_for_answer(&self, began: Time) -> Time {
        began + self.patience
    }

    pub fn deadline_for_bytes(&self, began: Time) -> Time {
        let ahead = self.moves.partition_point(|(second, _)| *second <= began.as_secs());
        self.deadline(began, ahead.checked_sub(1).map_or(began, |last| self.moves[last].1))
    }

    /// For a call that waits for keepers, and so for any repair of their group.
    pub fn deadline_for_keepers(&self, began: Time) -> Time {
        self.deadline(began, self.repaired_at)
    }

    fn deadline(&self, began: Time, moved_at: Time) -> Time {
        (if self.is_blind { began } else { began.max(moved_at) }) + self.patience
    }

    /// A transfer that was asked for at `began` has had bytes, or has ended well.
    pub fn note(&mut self, began: Time, now: Time) {
        self.moves.truncate(self.moves.partition_point(|(second, _)| *second < began.as_secs()));
        self.moves.push_back((began.as_secs(), now));
        while self.moves[0].1 + self.patience < now {
            self.moves.pop_front();
        }
    }

    /// The pull of a value that is wanted has had bytes. Say so too just before it ends.
    pub fn note_pull<S>(
        &mut self,
        value: ValueId,
        node: &mut Node,
        admission: &Admission<S>,
        now: Time,
    ) {
        let Some(((purpose, _), since)) =
            admission.wanted(value).zip(admission.wanted_since(value))
        else {
            return;
        };
        if admission.is_worth_awaiting(value.group()) {
            self.repairing_at = Some(now);
        }
        if purpose == Purpose::Repair {
            self.any_repair_at = Some(now);
            return node.note_repair_progress();
        }
        self.note(since, now);
        node.note_body_progress(value);
        // A fetch may have taken a backup's pull over, and the put still waits for that.
        let maker = match node.is_body(value) {
            true => admission.sources_of(value).first().copied(),
            false => node.view().owner_of(value),
        };
        if let Some(maker) = maker.filter(|_| since + REPORT_EVERY <= now) {
            self.unreported.entry(maker).or_default().insert(value);
        }
    }

    /// A host that has nothing to tell is left idle.
    pub fn review(&mut self, host: &mut Host, now: Time) {
        let Some(node) = host.node().filter(|_| self.next_report <= now) else { return };
        self.next_report = now + REPORT_EVERY;
        self.said_ahead.clear();
        let makers = self.unreported.len();
        self.pullers.retain(|_, heard_at| now <= *heard_at + REPORT_EVERY * 2);
        let pulled = take(&mut self.unreported)
            .into_iter()
            .map(|(to, values)| (to, Word::Pulled { values: Vec::from_iter(values), makers }));
        let awaited = node.awaited_repairs().into_iter().map(|(to, it)| (to, Word::Awaits(it)));
        for (to, word) in pulled.chain(awaited) {
            if let Some(node) = host.node_mut() {
                node.tell_progress(to, word);
            }
        }
    }

    /// Takes an [`Event::Progress`](crate::Event::Progress). Gives the puts and the bodies whose own bytes
    /// have moved, for [`Self::note`].
    pub fn on_word<S: Space>(
        &mut self,
        from: NodeId,
        word: Word,
        node: &mut Node,
        admission: &mut Admission<S>,
        now: Time,
    ) -> Vec<CallKey> {
        match word {
            Word::Pulled { values, makers } => {
                // By its second word, every other host that is pulling from this one has spoken too.
                let is_known = self.pullers.insert(from, now).is_some();
                if is_known && makers >= self.pullers.len() * CROWD {
                    node.go_round(from);
                }
                return values
                    .into_iter()
                    .filter_map(|value| node.call_that_makes(value))
                    .collect();
            }
            Word::Awaits(mut groups) => {
                admission.prefer_repairs(&groups, now);
                let is_recent = |at: Time| now <= at + REPORT_EVERY * 2;
                let is_pulling = self.any_repair_at.is_some_and(is_recent);
                groups.retain(|&id| {
                    is_pulling && admission.is_worth_awaiting(id) && self.said_ahead.insert(id)
                });
                for rival in node.rivals_of(&groups) {
                    node.tell_progress(rival, Word::Ahead(groups.clone()));
                }
                if self.repairing_at.is_some_and(is_recent) {
                    node.tell_progress(from, Word::Repairing);
                }
            }
            Word::Repairing => self.repaired_at = now,
            Word::Ahead(groups) => {
                admission.let_repairs_pass(&groups, now);
                // Whoever waits for this host's repairs must not take their rest for a lull.
                node.note_repair_progress();
            }
        }
        Vec::new()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_began_no_later_gives_a_call_time() {
        let (mut progress, at) = (Progress::new(&Settings::default()), Time::from_secs);
        progress.note(at(10), at(30));
        (20..1000).for_each(|second| progress.note(at(second), at(second.max(31))));
        assert!(progress.moves.len() < 50);

        let mut progress = Progress::new(&Settings::default());
        progress.note(at(10), at(30));
        progress.note(at(20), at(40));
        let deadlines = [5, 15, 25, 50].map(|began| progress.deadline_for_bytes(at(began)));
        assert_eq!(deadlines, [5, 30, 40, 50].map(|moved| at(moved) + progress.patience));
    }
}
