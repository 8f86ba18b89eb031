//! Whether this node votes, and the seals that recoveries have put on it.
//!
//! Invariants:
//!
//! - It votes only under an id that the roster gives to its own store, and takes each id up once
//!   in a generation.
//! - A sealed node applies no more of that generation's entries, unless they come from a leader that lives.
//! - A voter that has been sealed never votes again under that id. It keeps its log, to report.

use std::time::Duration;

use moorings_protocol::{Flaw, Profile, Time};

use crate::{
    context::Context,
    packet::{Report, Seal, VoterLog},
    voter::Voter,
};

/// No attempt lasts this long. So if there is a leader by then, none has made a whole recovery.
const FORGET_SEALERS_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Office {
    pub voter: Option<Voter>,
    /// Kept until the roster no longer has that id.
    sealed_log: Option<VoterLog>,
    last_id: u64,
    generation: Option<u64>,
    pub recoveries: u64,
    pub seal: Option<Seal>,
    pub sealed_at: Time,
    sealers: Vec<Profile>,
}

impl Office {
    /// Brings this into line with the table.
    pub fn sync(&mut self, cx: &mut Context) {
        let Some(roster) = cx.roster() else { return };
        if self.generation != roster.generation() {
            let recoveries = self.recoveries + u64::from(self.generation.is_some());
            *self = Self { generation: roster.generation(), recoveries, ..Self::default() };
        }
        if cx.lead.is_some() && cx.now >= self.sealed_at + FORGET_SEALERS_AFTER {
            self.sealers.clear();
        }
        let mut id = roster.voter_id(cx.me());
        if cx.config.settings.has(Flaw::VoteAsPredecessor) {
            let address = &cx.config.profile.address;
            id = id.or(roster.voting().find(|(_, it)| it.address == *address).map(|(id, _)| id));
        }
        self.sealed_log.take_if(|log| Some(log.id) != id);
        self.voter.take_if(|voter| Some(voter.id) != id);
        if let Some(voter) = &mut self.voter {
            voter.catch_up(cx);
        } else if let Some(id) = id.filter(|id| *id > self.last_id) {
            self.last_id = id;
            self.voter = Some(Voter::new(cx, id));
        }
    }

    /// Whether the roster counts on a vote that this node will never give.
    pub fn is_sealed(&self) -> bool {
        self.sealed_log.is_some()
    }

    pub fn on_seal(&mut self, now: Time, seal: Seal) {
        if self.seal.as_ref().is_some_and(|own| own.rank() > seal.rank()) {
            return;
        }
        if !self.sealers.contains(&seal.by) {
            self.sealers.push(seal.by.clone());
        }
        (self.seal, self.sealed_at) = (Some(seal), now);
        self.stop_voting();
    }

    /// Whether an entry from that store could take this node past the fork of the recovery that has sealed it.
    pub fn refuses_entries(&self, from: u64, is_led: bool) -> bool {
        self.seal.as_ref().is_some_and(|seal| seal.dead.contains(&from) || !is_led)
    }

    pub fn stop_voting(&mut self) {
        if let Some(voter) = self.voter.take() {
            self.sealed_log = Some(VoterLog { is_sealed: true, ..voter.log() });
        }
    }

    pub fn report(&self, cx: &Context, round: u64) -> Report {
        Report {
            round,
            profile: cx.config.profile.clone(),
            terms: cx.terms(),
            is_founding: false,
            is_free: cx.is_free(),
            recalls_later: false,
            recalls_members: cx.config.latest_members.clone(),
            has_leader: cx.lead.is_some(),
            applied: cx.applied().unwrap_or(0),
            seal: self.seal.clone(),
            sealers: self.sealers.clone(),
            log: self.voter.as_ref().map(Voter::log).or_else(|| self.sealed_log.clone()),
        }
    }
}
