//! When a node that has just started may say that the next one can be restarted.
//!
//! It asks every member what it keeps with too few copies, until none has anything that a repair could
//! mend. It asks them all, since a process that has ended unannounced looks like any other member until
//! it fails to answer.
//!
//! Invariant: the answers that it goes by are all from one barrier, so that each group had one owner to
//! speak for it, and each left out the same silent members.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::companions::Companions;
use crate::{
    Group, Message, NodeId, Settings, Time,
    context::Context,
    table::{Liveness, Stamp, Table},
};

/// How long it waits while no repair advances. By default a silent member is expelled sooner.
const PATIENCE: Duration = Duration::from_secs(45);

/// Between two rounds of questions: for each member, and at least.
const REST: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(25));

/// The first that a joiner sees of a member's renewals may have been under way when that one died.
const FRESH_RENEWALS: u32 = 4;

/// A member that the beats have missed for less may only be busy, and questions from all to all would add to that.
const LONGEST_ABSENCE: Duration = Duration::from_secs(8);

/// What one member keeps that has too few copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shortage {
    /// Values that are being repaired, or soon will be.
    pub awaited: u64,
    /// Values for which every host that could take a copy is full.
    pub without_room: u64,
    /// Values that every host which answers has already.
    pub without_host: u64,
    /// Values that have all their copies in one rack, since the others are silent or full.
    pub in_one_rack: u64,
    /// Changes whenever the repairs that this member pulls get bytes.
    pub progress: u64,
}

/// Why it is not safe to restart another node, and waiting would not make it so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Unrepaired {
    #[error("a node is frozen with the last copies of some values; see `moorings status`")]
    Frozen,
    #[error("{0} values are short of a backup, since no host has room for them")]
    NoRoom(u64),
    #[error("{0} values are short of a backup, since too few hosts answer")]
    NoHost(u64),
    #[error("{0} values have all their copies in one rack, since the others are silent or full")]
    OneRack(u64),
    #[error("hosts that do not answer may have the only copies of some values")]
    OutOfReach,
    #[error(
        "{0} does not answer, and may have the only copies of some values; if its node has ended, \
         say so with `moorings expel {0} --dead`"
    )]
    Silent(NodeId),
    #[error("values may be short of a backup, and no repair has advanced for {PATIENCE:?}")]
    Stalled,
}

/// Spares a large cluster that is starting the questions from all to all. If no member has ever left, and each
/// has renewed its lease since this node joined without telling of damage, then this node replaces nobody and
/// there is nothing to repair.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct RollCall {
    /// Each member's latest renewal, and how many have followed the first that was seen.
    renewals: BTreeMap<NodeId, (Option<Stamp>, u32)>,
    beat: u64,
    began_at: Option<Time>,
    /// For good, since nobody tells of it while a group changes hands.
    has_heard_of_damage: bool,
}

impl RollCall {
    /// If not, every member must be asked.
    pub fn suffices(&mut self, Table { view, liveness, .. }: &Table, settings: &Settings) -> bool {
        self.has_heard_of_damage |= liveness.opinions.tell_of_damage;
        !settings.is_mesh(view)
            && !self.has_heard_of_damage
            && view.members.len() + 1 == view.next_node as usize
            && liveness.standings().all(|(_, standing)| standing.missed_for < LONGEST_ABSENCE)
    }

    pub fn poll(&mut self, now: Time, liveness: &Liveness) -> Option<Result<(), Unrepaired>> {
        if *self.began_at.get_or_insert(now) + PATIENCE <= now {
            return Some(Err(Unrepaired::Stalled));
        }
        if std::mem::replace(&mut self.beat, liveness.beat) == liveness.beat {
            return None;
        }
        let is_first = self.renewals.is_empty();
        for (member, standing) in liveness.standings() {
            if is_first {
                self.renewals.insert(member, (standing.renewed, 0));
            } else if let Some((last, count)) = self.renewals.get_mut(&member) {
                *count += u32::from(std::mem::replace(last, standing.renewed) != standing.renewed);
            }
        }
        self.renewals.values().all(|(_, count)| *count >= FRESH_RENEWALS).then_some(Ok(()))
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Readiness {
    /// The barrier and the silent members that this round is about.
    basis: (u64, BTreeSet<NodeId>),
    round: u64,
    /// How many members have been asked in it.
    asked: usize,
    answers: BTreeMap<NodeId, Shortage>,
    next_round: Time,
    /// Each member's latest `progress`, unless that is zero.
    progress: BTreeMap<NodeId, u64>,
    advanced_at: Option<Time>,
}

impl Readiness {
    pub fn on_answer(&mut self, cx: &Context, from: NodeId, round: u64, shortage: Shortage) {
        if round == self.round {
            self.answers.insert(from, shortage);
        }
        let Shortage { progress, .. } = shortage;
        if progress > 0 && self.progress.insert(from, progress) != Some(progress) {
            self.advanced_at = Some(cx.now());
        }
    }

    pub fn poll(
        &mut self,
        cx: &mut Context,
        silent: &BTreeSet<NodeId>,
        companions: &Companions,
        liveness: &Liveness,
    ) -> Option<Result<(), Unrepaired>> {
        let view = cx.view().clone();
        let heard = || view.members.keys().copied().filter(|node| !silent.contains(node));
        let is_current = (self.basis.0, &self.basis.1) == (view.barrier, silent);
        let is_whole = is_current && self.answers.len() == self.asked;
        if is_whole && let Some(verdict) = self.verdict(cx, companions, liveness) {
            return Some(verdict);
        }
        if *self.advanced_at.get_or_insert(cx.now()) + PATIENCE <= cx.now() {
            return Some(Err(Unrepaired::Stalled));
        }
        if (is_whole || !is_current) && self.next_round <= cx.now() {
            (self.basis, self.asked) = ((view.barrier, silent.clone()), heard().count());
            self.round += 1;
            self.next_round = cx.now() + REST.1.max(REST.0 * self.asked as u32);
            self.answers.clear();
            for member in heard() {
                cx.tell(member, Message::AskShortage { round: self.round, silent: silent.clone() });
            }
        }
        None
    }

    fn verdict(
        &self,
        cx: &Context,
        companions: &Companions,
        liveness: &Liveness,
    ) -> Option<Result<(), Unrepaired>> {
        let (view, silent) = (cx.view(), &self.basis.1);
        let total = |part: fn(&Shortage) -> u64| {
            self.answers.values().map(part).fold(0, u64::saturating_add)
        };
        let may_run = |node: &&NodeId| {
            view.profile_of(**node).is_none_or(|it| !view.has_successor(**node, it))
        };
        // After a reboot, the former process is still a keeper in the view.
        let is_short = |group: &Group| {
            group.keepers.len() < view.copies
                || (1..view.copies).contains(&group.keepers.iter().filter(may_run).count())
        };
        let is_unseen = |group: &&Group| {
            view.answering_keepers(group, silent).next().is_none() && is_short(group)
        };
        let unseen = || view.groups.values().filter(is_unseen);
        // A keeper that is still a member may only be paused, and repairs its group when it wakes.
        if total(|it| it.awaited) > 0 || unseen().any(|group| group.owner.is_some()) {
            return None;
        }
        Some(match (total(|it| it.without_room), total(|it| it.without_host)) {
            (0, 0) if total(|it| it.in_one_rack) > 0 && unseen().next().is_none() => {
                Err(Unrepaired::OneRack(total(|it| it.in_one_rack)))
            }
            (0, 0) if unseen().next().is_none() => companions.verdict(view, liveness, silent)?,
            (0, 0) => Err(Unrepaired::OutOfReach),
            (0, values) => Err(Unrepaired::NoHost(values)),
            (values, _) => Err(Unrepaired::NoRoom(values)),
        })
    }
}
