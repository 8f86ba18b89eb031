//! What a worker knows of its teams: which it has made and used, and which of them other ranks have ended.
//!
//! The teams of one list of workers and one name are a *family*, in which each is known by how many came before it.
//! That count means the same on every rank only while none is left unused, since a spare team and a skipped step look
//! alike. So a team goes ahead only once this worker has entered a call in every earlier one of its family.
//! News of a team may come before this worker has made it, so it is kept here.
//!
//! Invariant: sending news never waits and never fails for want of time or room, and it arrives behind all that its
//! sender had sent before.

use std::{collections::BTreeSet, hash::BuildHasher, sync::Weak};

use moorings_ipc::{Call, Request};
use moorings_types::{Handles, WorkerId};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{Letter, Session};
use crate::{
    Error, Tag,
    envelope::Envelope,
    layers::{Heading, Ranks, WritesSteps},
    packing::Layout,
};

pub(super) const NEWS: Tag = Tag::Team(0);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TeamId {
    /// The hash of its workers and its name.
    family: u64,
    pub count: u64,
}

impl TeamId {
    /// That of all its calls, and of all its plans' runs.
    pub fn tag(self) -> Tag {
        Tag::Team(FxBuildHasher.hash_one(self).max(1))
    }
}

/// The sender will say no more in this team.
#[derive(Serialize, Deserialize)]
pub(crate) struct Leaving {
    pub team: TeamId,
    /// How many calls it had finished, which the others may finish too.
    pub finished: u64,
    /// Otherwise it has only let go, and later runs that don't need it go on.
    pub has_failed: bool,
    pub end: Ending,
}

/// Why a team ends.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ending {
    /// What its calls raise.
    pub why: Error,
    /// The count of a team that some rank has left unused. All of the family from there on end for the same reason.
    pub unused: Option<u64>,
    /// A worker that has gone. All the teams that have it end for the same reason.
    pub gone: Option<WorkerId>,
}

/// A program may make a team at every step, and keep them all or give each a new name. So a call looks only at its own
/// team's entries, and all that stays of a sound family is its count.
#[derive(Default)]
pub(crate) struct Teams {
    /// How many each family has had.
    made: FxHashMap<u64, u64>,
    /// For each family that has an unused team on some rank, the end that names the earliest.
    ends: FxHashMap<u64, Ending>,
    /// The teams that have not ended here, and those of them in which no call has been entered.
    live: FxHashMap<TeamId, Weak<Ranks>>,
    unused: BTreeSet<TeamId>,
    leavers: FxHashMap<TeamId, Vec<(WorkerId, Leaving)>>,
    /// For each team that has ended here, the ranks that may not know, and so may yet send it parts.
    pub(super) unaware: FxHashMap<TeamId, FxHashSet<WorkerId>>,
    /// The plans that this worker has let go of, by the tag of a team that it still has.
    dropped_plans: FxHashMap<Tag, FxHashSet<u64>>,
    pub writers: Vec<Weak<dyn WritesSteps>>,
}

impl Teams {
    pub fn make(&mut self, workers: &[WorkerId], name: &str, ranks: Weak<Ranks>) -> TeamId {
        let family = FxBuildHasher.hash_one((workers, name));
        let made = self.made.entry(family).or_default();
        let team = TeamId { family, count: *made };
        *made += 1;
        self.live.insert(team, ranks);
        self.unused.insert(team);
        team
    }

    pub fn live(&self) -> Vec<Weak<Ranks>> {
        self.live.values().cloned().collect()
    }

    pub fn note_entered(&mut self, team: TeamId) {
        self.unused.remove(&team);
    }

    fn note_end(&mut self, Leaving { team, end, .. }: &Leaving) {
        let known = self.ends.get(&team.family);
        if end.unused.is_some() && known.is_none_or(|known| end.unused < known.unused) {
            self.ends.insert(team.family, end.clone());
        }
    }

    /// The count of the first team before this one that has yet to be used here, and still can be.
    pub fn find_unused_before(&self, team: TeamId) -> Option<u64> {
        let ended = self.ends.get(&team.family).and_then(|end| end.unused).unwrap_or(u64::MAX);
        let with_count = |count| TeamId { count, ..team };
        self.unused
            .range(with_count(0)..with_count(team.count.min(ended)))
            .next()
            .map(|it| it.count)
    }

    /// What ends this team, if it or an earlier one was left unused on any rank.
    pub fn find_family_end(&self, team: TeamId) -> Option<&Ending> {
        self.ends.get(&team.family).filter(|end| end.unused <= Some(team.count))
    }

    pub fn leavers(&self, team: TeamId) -> impl Iterator<Item = &(WorkerId, Leaving)> {
        self.leavers.get(&team).into_iter().flatten()
    }

    /// Forgets a team that this worker leaves. Its `partners` may not know of that yet.
    pub fn leave(&mut self, leaving: &Leaving, mut partners: FxHashSet<WorkerId>) {
        let team = leaving.team;
        self.live.remove(&team);
        self.unused.remove(&team);
        self.note_end(leaving);
        for (leaver, _) in self.leavers.remove(&team).unwrap_or_default() {
            partners.remove(&leaver);
        }
        self.unaware.insert(team, partners);
        self.dropped_plans.remove(&team.tag());
    }

    pub fn drop_plan(&mut self, team: TeamId, plan: u64) {
        if self.live.contains_key(&team) {
            self.dropped_plans.entry(team.tag()).or_default().insert(plan);
        }
    }

    /// The letter's heading, if it is for a plan that this worker has let go of.
    pub(super) fn find_dropped_plan(&self, letter: &Letter) -> Option<Heading> {
        let plans = self.dropped_plans.get(letter.tag.as_ref()?)?;
        Heading::of(letter.bytes()?).filter(|it| it.plan.is_some_and(|plan| plans.contains(&plan)))
    }

    /// Gives the tag of a team that can now never begin here, as when this worker has skipped it.
    pub(super) fn note(&mut self, sender: WorkerId, body: &[u8]) -> Option<Tag> {
        let leaving: Leaving = postcard::from_bytes(body).ok()?;
        let team = leaving.team;
        self.unaware.entry(team).and_modify(|ranks| _ = ranks.remove(&sender));
        self.note_end(&leaving);
        let is_live = self.live.contains_key(&team);
        if is_live || self.made.get(&team.family).is_none_or(|made| team.count >= *made) {
            self.leavers
                .entry(team)
                .or_insert_with(|| Vec::with_capacity(1))
                .push((sender, leaving));
        }
        // No rank can have finished a call without this one.
        (!is_live || self.unused.contains(&team)).then(|| team.tag())
    }
}

impl Session {
    pub fn send_news(&self, to: impl Iterator<Item = WorkerId>, news: &Leaving) {
        let to = to.filter(|to| *to != self.welcome.worker);
        self.send_at_once(to, &NEWS, &postcard::to_stdvec(news).expect("it is plain data"));
    }

    /// It passes any throttle, so it must be short. No flush asks after it, since its receivers may have left.
    pub fn send_at_once(&self, to: impl Iterator<Item = WorkerId>, tag: &Tag, news: &[u8]) {
        for to in to {
            let mut notices = self.notices();
            // If this worker has ended, its going is the news.
            self.request_quietly(|outbox| {
                // The node does not say which message has come back, so those before the news are confirmed first.
                if outbox.unflushed.has(to) {
                    let call = self.new_call_id();
                    outbox.push(&Request::Call(call, Call::Flush(vec![to])), true)?;
                    notices.confirming.insert(call, (to, outbox.unflushed.now()));
                }
                let mut body = Vec::new();
                let (layout, tag) = (Layout::default(), Some(tag));
                Envelope { is_wrapped: false, layout, tag, name: None }.write(&mut body);
                body.extend_from_slice(news);
                let handles = Handles::new();
                outbox.push(&Request::Send { to, handles, body: &body, staged_as: None }, true)
            });
        }
    }
}
