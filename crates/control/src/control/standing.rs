//! Makes the status, and notices when it changes.

use super::Control;
use crate::{Party, Status, choice};

impl Control {
    pub fn status(&self) -> Status {
        let (cx, stranger) = (&self.cx, self.stranger.clone());
        let mut status = Status { halt: cx.halt.clone(), stranger, ..Status::default() };
        status.may_stop = self.may_stop();
        status.has_refused_invitation = self.has_refused_invitation && cx.table().is_none();
        let Some(table) = cx.table() else { return status };
        let roster = &table.roster;
        let voters: Vec<Party> = roster.voting().map(|(_, it)| Party::new(table, it)).collect();
        let leader = voters.iter().find(|it| cx.lead.is_some_and(|lead| lead.leader == it.store));
        Status {
            has_cluster: true,
            arbiter_id: roster.arbiter_id(cx.me()),
            is_settled: self.is_settled,
            leader: leader.cloned(),
            missing: voters.iter().filter(|voter| self.misses(voter.store)).cloned().collect(),
            voters,
            arbiters: roster.arbiters.values().map(|it| Party::new(table, it)).collect(),
            weak_spot: choice::weak_spot(roster),
            is_counted_on: self.is_counted_on(),
            is_left_out: cx.superseded == roster.generation(),
            recoveries: self.office.recoveries,
            ..status
        }
    }

    /// A digest that is cheap enough to compare at every poll.
    pub(super) fn status_inputs(&self) -> Vec<u64> {
        let cx = &self.cx;
        let flags = [
            cx.halt.is_some(),
            self.stranger.is_some(),
            self.has_refused_invitation,
            self.is_settled,
            self.may_stop(),
            self.is_counted_on(),
        ];
        let mut inputs: Vec<u64> = flags.map(u64::from).into();
        if let Some(table) = cx.table() {
            let leader = cx.lead.map_or(0, |lead| lead.leader);
            inputs.extend([
                table.view.number,
                self.office.recoveries,
                leader,
                cx.superseded.unwrap_or(0),
            ]);
            inputs.extend(table.roster.arbiters.values().map(|arbiter| arbiter.store));
            let voters = table.roster.voting();
            inputs.extend(voters.flat_map(|(id, it)| [id, self.misses(it.store).into()]));
        }
        inputs
    }

    fn misses(&self, store: u64) -> bool {
        store != self.cx.me() && self.follower.misses(self.cx.now, store)
    }

    pub(super) fn may_stop(&self) -> bool {
        let (me, has_leader) = (self.cx.me(), self.cx.lead.is_some());
        let is_needed = self.cx.roster().is_some_and(|roster| {
            let is_irreplaceable = roster.voting().map(|(_, it)| it.store).eq([me])
                && self.leader.as_ref().is_some_and(|leader| leader.staffing.has_no_choice());
            let is_listed =
                roster.voter_id(me).is_some() || (has_leader && roster.arbiter_id(me).is_some());
            is_listed && !is_irreplaceable
        });
        self.has_resigned && (!is_needed || self.cx.halt.is_some())
    }
}
