//! Whether a voter that is stopping would take the log with it. See journal/decisions/stopping.md.

use std::collections::BTreeSet;

use moorings_protocol::{Profile, table::Table};

use super::Control;
use crate::{Route, packet::Body};

impl Control {
    /// Nothing listens at that address. It proves no death, but a stop does not wait for a node there.
    pub fn on_closed_port(&mut self, address: &str) {
        self.note_occupant(address, None);
    }

    pub(super) fn note_occupant(&mut self, address: &str, store: Option<u64>) {
        if self.cx.is_stopping {
            self.occupants.insert(address.to_owned(), store);
        }
    }

    /// Whether it still votes, in a log that could go on for some node that stays.
    pub(super) fn is_counted_on(&self) -> bool {
        let Some(table) = self.cx.table().filter(|_| self.cx.is_stopping) else { return false };
        let roster = &table.roster;
        // Half of each set can make a whole recovery from a swap that a death has interrupted.
        let could_go_on = |set: &Vec<u64>| {
            let running = set.iter().filter(|id| self.may_run(&roster.voters[id].profile));
            running.count() * 2 + usize::from(roster.is_swapping()) > set.len()
        };
        let is_leaving = |it: &Profile| {
            self.leader.as_ref().is_some_and(|leader| leader.staffing.is_leaving(it.store))
        };
        roster.voting().any(|(_, voter)| voter.store == self.cx.me())
            && roster.sets().iter().all(could_go_on)
            && self.others(table).any(|other| !is_leaving(other))
    }

    /// While it waits, a newcomer may be just who can take its vote.
    pub(super) fn takes_nobody_in(&self) -> bool {
        self.cx.is_stopping && !(self.cx.lead.is_some() && self.may_stop() && self.is_counted_on())
    }

    /// Finds out which of those that it waits for have ended. Any process answers a survey.
    pub(super) fn look_for_the_others(&mut self) {
        let Some(table) = self.cx.table().filter(|_| self.is_counted_on()) else { return };
        let votes_alone = table.roster.voting().count() == 1;
        let awaited = self
            .others(table)
            .filter(|it| votes_alone || table.roster.voter_id(it.store).is_some());
        for route in BTreeSet::from_iter(awaited.map(Route::to)) {
            self.cx.send(route, Body::Survey { round: 0, seal: None });
        }
    }

    fn others<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Profile> {
        let members = table.view.members.values().map(|member| &member.profile);
        let voters = table.roster.voting().map(|(_, voter)| voter);
        let all = voters.chain(table.roster.arbiters.values()).chain(members);
        all.filter(|it| it.store != self.cx.me() && self.may_run(it))
    }

    fn may_run(&self, profile: &Profile) -> bool {
        self.occupants.get(&profile.address).is_none_or(|store| *store == Some(profile.store))
    }
}
