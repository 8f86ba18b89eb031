//! The members that may share an [unrecorded](super::openings) group with the process that this one replaces.
//!
//! A keeper that reaches the log has its group recorded. So one stays unrecorded only if the log has lost all its
//! keepers. A *companion* is a member that the log last heard when it last heard this host's former process. Nobody
//! else can say what it keeps, so the ready line does not leave it out for being silent.
//!
//! Any other node that is not known to have ended may have woken while the log could not hear it, which looks just like
//! being dead throughout. That is too rare to wait for, so the line comes at once, with a warning.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{
    NodeId, Profile, Unrepaired, View,
    membership::timing::Timing,
    table::{Liveness, Table},
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Companions {
    /// The address of each that the log has not heard since, and whether it has been marked for its silence.
    unheard: BTreeMap<NodeId, (String, bool)>,
    /// The cluster time at which they were found.
    since: Duration,
}

impl Companions {
    /// Call it with each table until this host is a member.
    pub fn find(&mut self, own: &Profile, Table { view, liveness, .. }: &Table) {
        let missed_for = |node| liveness.standing(node).map_or(Duration::ZERO, |it| it.missed_for);
        let members = || view.members.iter().map(|(node, member)| (*node, &member.profile));
        if members().any(|(_, it)| it.store == own.store) {
            return;
        }
        let former = members().filter(|(_, it)| it.address == own.address && it.store != own.store);
        let former = former.map(|(node, _)| node).max();
        let Some(former) = former else { return };
        let companions = members().filter(|(node, it)| {
            it.address != own.address && missed_for(*node).abs_diff(missed_for(former)) < blur(view)
        });
        self.unheard = companions.map(|(node, it)| (node, (it.address.clone(), false))).collect();
        self.since = liveness.time;
    }

    /// Forgets those that the log has heard, that have left, or whose host has joined again.
    pub fn review(&mut self, Table { view, liveness, .. }: &Table) {
        let is_later = liveness.time >= self.since + blur(view);
        self.unheard.retain(|node, (address, is_marked)| {
            match liveness.standing(*node).filter(|_| view.members.contains_key(node)) {
                Some(standing) => {
                    *is_marked = standing.is_marked;
                    *is_marked || !(is_later && standing.missed_for.is_zero())
                }
                None => {
                    *is_marked && view.members.values().all(|it| it.profile.address != *address)
                }
            }
        });
    }

    /// For when all who answer have nothing left to repair. Any keeper among them would have spoken for its group.
    pub fn verdict(
        &self,
        view: &View,
        liveness: &Liveness,
        silent: &BTreeSet<NodeId>,
    ) -> Option<Result<(), Unrepaired>> {
        let expelled = self.unheard.keys().filter(|it| view.has_expelled(**it)).count();
        let unasked =
            self.unheard.keys().filter(|it| view.has_expelled(**it) || silent.contains(it));
        let unasked = unasked.count();
        if view.copies == 1 {
            return Some(Ok(()));
        }
        if unasked + 1 >= view.copies {
            return (unasked == expelled).then_some(Err(Unrepaired::OutOfReach));
        }
        // One that the log hears has had its groups recorded. The next few beats show which it is.
        let is_missed = |node: &NodeId| {
            view.members.contains_key(node)
                && liveness.standing(*node).is_some_and(|it| !it.missed_for.is_zero())
        };
        let is_restarted = |node: &NodeId| view.has_successor(*node, &view.members[node].profile);
        let missed = silent.iter().copied().filter(|it| is_missed(it) && !is_restarted(it));
        if !missed.clone().all(|node| liveness.has_lapsed(node, view)) {
            return None;
        }
        let unknown = missed.chain(liveness.strays().keys().copied()).next();
        Some(unknown.map_or(Ok(()), |node| Err(Unrepaired::Silent(node))))
    }
}

/// A renewal waits up to an interval to be sent, and another for its beat.
fn blur(view: &View) -> Duration {
    Timing::of(view.expel_after).interval() * 2
}
