//! What a worker knows of its teams: which it has made and used, and which of them other ranks have ended.
//!
//! The teams of one list of workers and one name are a *family*, in which each is known by how many came before it.
//! That count means the same on every rank only while none is left unused, since a spare team and a skipped step look
//! alike. So a team goes ahead only once this worker has entered a call in every earlier one of its family.
//! News of a team may come before this worker has made it, so it is kept here.
//!
//! Invariant: sending news never waits and never fails for want of time or room, and it arrives behind all that its
//! sender had sent before.

use std::{collections::BTreeMap, hash::BuildHasher};

use moorings_ipc::{Call, Request};
use moorings_types::{Handles, WorkerId};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{Letter, Session};
use crate::{Error, Tag, arrays::Heading, envelope::Envelope, packing::Layout};

pub(super) const NEWS: Tag = Tag::Team(0);

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
pub(crate) struct Ending {
    /// What its calls raise.
    pub why: Error,
    /// The count of a team that some rank has left unused. All of the family from there on end for the same reason.
    pub unused: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Teams {
    families: FxHashMap<u64, Family>,
    /// For each team that has ended here, the ranks that may not know, and so may yet send it parts.
    pub(super) unaware: FxHashMap<TeamId, FxHashSet<WorkerId>>,
    /// The plans that this worker has let go of, by the tag of a team that it still has.
    dropped_plans: FxHashMap<Tag, FxHashSet<u64>>,
}

#[derive(Default)]
struct Family {
    made: u64,
    /// The counts of the teams that have not ended here, and whether each has had a call entered.
    live: BTreeMap<u64, bool>,
    leavers: Vec<(WorkerId, Leaving)>,
    /// The one with the earliest unused team.
    end: Option<Box<Ending>>,
}

impl Family {
    fn note_end(&mut self, end: &Ending) {
        if end.unused.is_some() && self.end.as_ref().is_none_or(|known| end.unused < known.unused) {
            self.end = Some(Box::new(end.clone()));
        }
    }
}

impl Teams {
    pub fn make(&mut self, workers: &[WorkerId], name: &str) -> TeamId {
        let family = FxBuildHasher.hash_one((workers, name));
        let Family { made, live, .. } = self.families.entry(family).or_default();
        live.insert(*made, false);
        *made += 1;
        TeamId { family, count: *made - 1 }
    }

    fn family_of(&mut self, team: TeamId) -> &mut Family {
        self.families.entry(team.family).or_default()
    }

    pub fn note_entered(&mut self, team: TeamId) {
        self.family_of(team).live.entry(team.count).and_modify(|is_used| *is_used = true);
    }

    /// The count of the first team before this one that has yet to be used here, and still can be.
    pub fn find_unused_before(&self, team: TeamId) -> Option<u64> {
        let Family { live, end, .. } = &self.families[&team.family];
        let ended = end.as_ref().and_then(|end| end.unused).unwrap_or(u64::MAX);
        live.range(..team.count.min(ended)).find(|(_, is_used)| !**is_used).map(|(count, _)| *count)
    }

    /// What ends this team, if it or an earlier one was left unused on any rank.
    pub fn find_family_end(&self, team: TeamId) -> Option<&Ending> {
        self.families[&team.family].end.as_deref().filter(|end| end.unused <= Some(team.count))
    }

    pub fn leavers(&self, team: TeamId) -> impl Iterator<Item = &(WorkerId, Leaving)> {
        self.families[&team.family].leavers.iter().filter(move |(_, it)| it.team == team)
    }

    /// Forgets a team that this worker leaves. Its `partners` may not know of that yet.
    pub fn leave(
        &mut self,
        Leaving { team, end, .. }: &Leaving,
        mut partners: FxHashSet<WorkerId>,
    ) {
        let family = self.family_of(*team);
        family.live.remove(&team.count);
        family.note_end(end);
        for (leaver, _) in family.leavers.extract_if(.., |(_, it)| it.team == *team) {
            partners.remove(&leaver);
        }
        family.leavers.shrink_to_fit();
        if family.live.is_empty() {
            // An emptied map keeps a node, and a program may give a new name at every step.
            family.live = BTreeMap::new();
        }
        self.unaware.insert(*team, partners);
        self.dropped_plans.remove(&team.tag());
    }

    pub fn drop_plan(&mut self, team: TeamId, plan: u64) {
        if self.family_of(team).live.contains_key(&team.count) {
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
        let family = self.family_of(team);
        family.note_end(&leaving.end);
        let is_used = family.live.get(&team.count).copied();
        if is_used.is_some() || team.count >= family.made {
            family.leavers.push((sender, leaving));
        }
        // No rank can have finished a call without this one.
        (is_used != Some(true)).then(|| team.tag())
    }
}

impl Session {
    pub fn send_news(&self, to: impl Iterator<Item = WorkerId>, news: &Leaving) {
        self.send_at_once(to, &NEWS, &postcard::to_stdvec(news).expect("it is plain data"));
    }

    /// It passes any throttle, so it must be short. No flush asks after it, since its receivers may have left.
    pub fn send_at_once(&self, to: impl Iterator<Item = WorkerId>, tag: &Tag, news: &[u8]) {
        for to in to.filter(|to| *to != self.welcome.worker) {
            let mut notices = self.notices();
            // If this worker has ended, its going is the news.
            _ = self.request(|outbox| {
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
