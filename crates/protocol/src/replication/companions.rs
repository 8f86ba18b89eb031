//! The members that may share an [unrecorded](super::openings) group with the process that this one replaces.
//!
//! A keeper that reaches the log has its group recorded. So one stays unrecorded only if the log has lost all its
//! keepers. A *companion* is a member that the log last heard when it last heard this host's former process. Nobody
//! else can say what it keeps, so the ready line does not leave it out for being silent.
//!
//! Any other silent host may have woken while the log could not hear it, which looks just like being dead throughout.
//! That is too rare to wait for, so the line comes at once, with a warning.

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
    /// The former process was still a member.
    has_former: bool,
    /// The strays that it shared no such group with, since the log heard one after it had expelled the other.
    strangers: BTreeSet<NodeId>,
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
        // From how long ago to how long ago each was a member that the log did not hear.
        let strays = liveness.strays.iter().map(|(node, it)| {
            (*node, &it.address, it.expelled_for..it.expelled_for.saturating_add(it.missed_for))
        });
        let as_stray = strays.clone().find(|it| *it.1 == own.address).map(|it| it.2);
        let ours = former.map(|it| Duration::ZERO..missed_for(it)).or(as_stray).unwrap_or_default();
        let apart = strays.filter(|(.., theirs)| {
            ours.start.max(theirs.start).saturating_sub(ours.end.min(theirs.end)) > blur(view)
        });
        (self.has_former, self.strangers) = (former.is_some(), apart.map(|it| it.0).collect());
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
        if view.copies == 1 || !self.has_former && view.departures() == 0 {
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
        let is_restarted = |node: &NodeId| {
            let address = &view.members[node].profile.address;
            view.members.iter().any(|(id, it)| id > node && it.profile.address == *address)
        };
        let missed = silent.iter().copied().filter(|it| is_missed(it) && !is_restarted(it));
        if !missed.clone().all(|node| liveness.has_lapsed(node, view)) {
            return None;
        }
        let strays = liveness.strays.keys().copied().filter(|it| !self.strangers.contains(it));
        let last_backup = missed.chain(strays).nth(view.copies - 2);
        Some(last_backup.map_or(Ok(()), |node| Err(Unrepaired::Silent(node))))
    }
}

/// A renewal waits up to an interval to be sent, and another for its beat.
fn blur(view: &View) -> Duration {
    Timing::of(view.expel_after).interval() * 2
}
