//! What the members are told of published names, and remember in case the registry loses it.
//!
//! The keepers of an edition know of it only while they live, and learn of its end only if they are
//! there. So every member remembers each name's latest editions, and what has been removed.
//!
//! Invariants:
//!
//! - Nothing is forgotten until two reviews in a row have found that the registry no longer has it.
//!   Only an edition that is [`Standing::Published`] lets those of earlier views, or earlier in its run, go sooner.
//! - A remembered edition takes the place of one that is kept only if it is whole itself and
//!   [`Standing::Told`], or is lost, [`Standing::Shown`] and known to have come after it.
//! - A removal is dropped once a sound registry has still had its edition a whole review later.
//! - A removal does not count against an edition that a restore has put back since: see [`super::Evidence`].
//! - The end of a run counts against no edition that is kept and confirmed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{
        Bound::{Excluded, Unbounded},
        RangeInclusive,
    },
};

use serde::{Deserialize, Serialize};

use super::{Edition, Evidence, record::view_of};
use crate::{GroupSet, Horizon, TicketId, View};

/// Besides those that the registry still has, for a backup. An `unpublish` makes two.
const REMOVALS_REMEMBERED: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum News {
    Current(Remembered),
    Removed(Removal),
}

impl News {
    /// What a member that has this view may take from it. A later view may yet be lost, and a restore that
    /// does not hear this member would use its number again, and its nodes' ids. So its revisions give no order.
    #[must_use]
    pub fn as_heard_in(mut self, view: &View) -> Self {
        if let Self::Current(it) = &mut self {
            if view_of(it.edition.revision()) > view.number {
                it.standing = it.standing.min(Standing::Told);
            }
            if view_of(it.restored_at) > view.number {
                it.restored_at = 0;
            }
            it.replaced.take_if(|ticket| !view.knows_node(ticket.maker.node));
        }
        self
    }
}

/// Each has the revision of a record that showed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Removal {
    /// With the `unpublish` whose commit found it current, if that is known.
    Edition(TicketId, Option<TicketId>, u64),
    Run(Run),
    /// A restore has discarded this ticket, which nobody knew as an edition.
    Undone(TicketId, u64),
    /// A restore has heard every group, and told of all the editions that it left. It has its view's first revision.
    Unknown(u64),
}

impl Removal {
    /// Those that may count against this edition. `from` gives all, in order, from the one that it is given.
    fn against<'a, I: Iterator<Item = &'a Self>>(
        edition: &Edition,
        from: impl Fn(Self) -> I,
    ) -> Vec<Self> {
        let (ticket, run) = (edition.ticket.id, edition.run());
        let own = from(Self::Edition(ticket, None, 0))
            .take_while(|it| matches!(it, Self::Edition(removed, ..) if *removed == ticket));
        let of_its_run = from(Self::Run(run))
            .take_while(|it| matches!(it, Self::Run(ended) if ended.first == run.first));
        let undone = from(Self::Undone(ticket, 0))
            .take_while(|it| matches!(it, Self::Undone(undone, _) if *undone == ticket));
        own.chain(of_its_run).chain(undone).copied().collect()
    }

    fn revision(self) -> u64 {
        match self {
            Self::Edition(.., revision) | Self::Undone(_, revision) | Self::Unknown(revision) => {
                revision
            }
            Self::Run(run) => run.revision,
        }
    }

    /// The same, as records of any revision may show it.
    fn repeats(self) -> RangeInclusive<Self> {
        match self {
            Self::Edition(id, by, _) => Self::Edition(id, by, 0)..=Self::Edition(id, by, u64::MAX),
            Self::Undone(id, _) => Self::Undone(id, 0)..=Self::Undone(id, u64::MAX),
            Self::Unknown(_) => Self::Unknown(0)..=Self::Unknown(u64::MAX),
            Self::Run(_) => self..=self,
        }
    }
}

/// The editions that replaced one another, from a name's `first` to the one of this `revision`.
/// Revisions give their order, which they can't across an `unpublish`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Run {
    pub(super) first: TicketId,
    pub(super) revision: u64,
}

/// What any of the members know to have been removed.
#[derive(Default)]
pub struct Removals(BTreeSet<Removal>);

impl Removals {
    pub fn has(&self, ticket: TicketId) -> bool {
        self.of(ticket).next().is_some()
    }

    /// The `unpublish` that removed it. There are several if a restore brought it back in between.
    pub(super) fn sole_remover(&self, ticket: TicketId) -> Option<TicketId> {
        let mut removers = self.of(ticket).flatten();
        removers.next().filter(|first| removers.all(|other| other == *first))
    }

    fn of(&self, ticket: TicketId) -> impl Iterator<Item = Option<TicketId>> {
        self.0.range(Removal::Edition(ticket, None, 0)..).map_while(move |removal| match *removal {
            Removal::Edition(removed, by, _) if removed == ticket => Some(by),
            _ => None,
        })
    }

    /// Whether it was unpublished, or one that came after it in its run.
    pub fn has_ended(&self, edition: &Edition) -> bool {
        self.against(edition).iter().any(|it| !matches!(it, Removal::Undone(..)))
    }

    pub fn concerns(&self, edition: &Edition) -> bool {
        !self.against(edition).is_empty()
    }

    /// Whether a restore of a later view than this revision's has heard every group.
    pub(super) fn was_settled_after(&self, revision: u64) -> bool {
        self.0.range(Removal::Unknown(0).repeats()).any(|it| it.revision() > revision)
    }

    pub(super) fn was_undone_after(&self, ticket: TicketId, revision: u64) -> bool {
        self.0.range(Removal::Undone(ticket, 0).repeats()).any(|it| it.revision() > revision)
    }

    /// For an edition that is current in a registry that has lost nothing.
    pub fn spare(&mut self, edition: &Edition) {
        self.against(edition).iter().for_each(|removal| _ = self.0.remove(removal));
    }

    /// Drops those that came to nothing, since a restore put this edition back after them.
    pub fn spare_restored(&mut self, it: &Remembered) {
        let undone =
            self.against(&it.edition).into_iter().filter(|r| r.revision() < it.restored_at);
        undone.for_each(|removal| _ = self.0.remove(&removal));
    }

    fn against(&self, edition: &Edition) -> Vec<Removal> {
        Removal::against(edition, |first| self.0.range(first..))
    }
}

impl FromIterator<Removal> for Removals {
    fn from_iter<I: IntoIterator<Item = Removal>>(removals: I) -> Self {
        Self(removals.into_iter().collect())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Only a review has found it.
    Committed,
    /// A node has told of it, as it does before it confirms or shows one.
    Told,
    /// A reader may have been given it.
    Shown,
    /// Its publisher may have heard of success.
    Published,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    pub name: String,
    pub edition: Edition,
    pub standing: Standing,
    /// It was current at or after this revision, which a restore wrote. Otherwise 0.
    pub restored_at: u64,
    /// The edition before it, if this one has been shown or published. That is so in any view.
    pub replaced: Option<TicketId>,
}

/// The order in which editions are remembered.
pub type Place = (String, Run, TicketId);

impl Remembered {
    pub fn place(&self) -> Place {
        (self.name.clone(), self.edition.run(), self.edition.ticket.id)
    }

    /// Whether it is to be recalled, though it is lost, if a restore finds only that one.
    pub fn outlasts(&self, found: Option<&Edition>, evidence: &Evidence) -> bool {
        found.is_none_or(|it| {
            let restored_at = evidence.restored_at(it);
            self.replaced == Some(it.ticket.id) && self.restored_at >= restored_at
                || self.standing >= Standing::Shown
                    && self.edition.outdoes(it)
                    && self.last_current() > restored_at
        })
    }

    /// The highest revision at which it is known to have been current.
    pub(super) fn last_current(&self) -> u64 {
        self.edition.revision().max(self.restored_at)
    }

    /// Adds what else is known of the same edition.
    pub(super) fn merge(&mut self, known: &Self) {
        self.standing = self.standing.max(known.standing);
        self.restored_at = self.restored_at.max(known.restored_at);
        self.replaced = self.replaced.or(known.replaced);
    }
}

/// One member's memory. Each entry has the count of `notes` at which it was last heard of.
#[derive(Default)]
pub struct PastNames {
    editions: BTreeMap<Place, (Remembered, u64)>,
    /// The highest revision that a restore was about to write, in each view that had one.
    restored: BTreeMap<u64, u64>,
    removals: BTreeMap<Removal, u64>,
    notes: u64,
    /// The count when the last review came.
    reviewed_at: u64,
}

impl PastNames {
    pub fn note(&mut self, news: impl IntoIterator<Item = News>) {
        for news in news {
            self.notes += 1;
            match news {
                News::Current(edition) => self.keep(edition),
                News::Removed(removal) => {
                    let known = self.removals.range(removal.repeats()).next().map(|(it, _)| *it);
                    known.into_iter().for_each(|known| _ = self.removals.remove(&known));
                    self.removals.insert(known.map_or(removal, |it| it.max(removal)), self.notes);
                }
            }
        }
    }

    fn keep(&mut self, mut new: Remembered) {
        let place = new.place();
        if let Some((known, _)) = self.editions.get(&place) {
            new.merge(known);
        }
        if new.standing == Standing::Published {
            let is_of_its_name = |(other, _): &(&Place, _)| other.0 == new.name;
            let below = self.editions.range(..&place).rev().take_while(is_of_its_name);
            let all = below.chain(self.editions.range(&place..).take_while(is_of_its_name));
            let outdone = all.filter(|(_, (it, _))| new.edition.outdoes(&it.edition));
            for place in Vec::from_iter(outdone.map(|(place, _)| place.clone())) {
                self.editions.remove(&place);
            }
        }
        self.editions.insert(place, (new, self.notes));
    }

    /// Notes that a restore may write this revision. Gives the highest such one of its view.
    pub fn note_restored(&mut self, revision: u64) -> u64 {
        let highest = self.restored.entry(view_of(revision)).or_default();
        *highest = revision.max(*highest);
        *highest
    }

    /// The highest revision of this view that a restore may have written, or 0.
    pub fn restored_in(&self, view: u64) -> u64 {
        self.restored.get(&view).copied().unwrap_or(0)
    }

    /// Takes the news of every record, as a sound registry had them at some time since the last review.
    pub fn review(&mut self, mut news: Vec<News>) {
        let stale = std::mem::replace(&mut self.reviewed_at, self.notes);
        for news in &mut news {
            let News::Current(Remembered { edition, standing, .. }) = news else { continue };
            if *standing == Standing::Told {
                *standing = Standing::Committed;
            }
            let from = |first| self.removals.range(first..).map(|(removal, _)| removal);
            for removal in Removal::against(edition, from) {
                if self.removals[&removal] <= stale {
                    self.removals.remove(&removal);
                }
            }
        }
        self.note(news);
        self.editions.retain(|_, (_, noted)| *noted > stale);
        if let Some(excess) = self.removals.len().checked_sub(REMOVALS_REMEMBERED + 1) {
            let mut counts = Vec::from_iter(self.removals.values().copied());
            let last_to_go = stale.min(*counts.select_nth_unstable(excess).1);
            self.removals.retain(|_, noted| *noted > last_to_go);
        }
    }

    pub fn horizon(&self) -> Horizon {
        let editions = self.editions.values().map(|(Remembered { edition, .. }, _)| Horizon {
            view: view_of(edition.revision()),
            node: edition.ticket.id.maker.node.0,
            group: edition.ticket.groups.last().map_or(0, |group| group.0),
            peer: 0,
        });
        // Or one would count against the ticket of a node that is given the same id.
        let removals = self.removals.keys().filter_map(|removal| match removal {
            Removal::Edition(id, ..)
            | Removal::Undone(id, _)
            | Removal::Run(Run { first: id, .. }) => {
                Some(Horizon { node: id.maker.node.0, ..Horizon::default() })
            }
            Removal::Unknown(_) => None,
        });
        Horizon::of_all(editions.chain(removals))
    }

    pub fn removals(&self, after: Option<Removal>) -> impl Iterator<Item = Removal> {
        self.removals.range((after.map_or(Unbounded, Excluded), Unbounded)).map(|(it, _)| *it)
    }

    /// Those that had their bodies in these groups, or have these tickets. Some may have been removed
    /// or replaced.
    pub fn editions(
        &self,
        groups: &GroupSet,
        tickets: &BTreeSet<TicketId>,
        after: Option<Place>,
    ) -> impl Iterator<Item = &Remembered> {
        let rest = self.editions.range((after.map_or(Unbounded, Excluded), Unbounded));
        rest.map(|(_, (it, _))| it).filter(|Remembered { edition, .. }| {
            groups.contains(&edition.body.value.group()) || tickets.contains(&edition.ticket.id)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        GroupId, Handle, NodeId, ValueId, WorkerId,
        published::{PublishedTicket, Record, first_revision, record::Attempt},
    };

    fn id(serial: u64) -> TicketId {
        TicketId { maker: WorkerId { node: NodeId(1), index: 0 }, serial }
    }

    fn committing(record: &Record, day: u64) -> Record {
        let body = Handle { value: ValueId::new(GroupId(1), day), size: 0, is_body: false };
        let ticket = Some(PublishedTicket { id: id(day), groups: [GroupId(1)].into() });
        let intent = Attempt::Intent { ticket, by_name: None };
        record.intending(id(day), intent, first_revision(1)).committing(id(day), Some(body))
    }

    fn days(past: &PastNames) -> Vec<(u64, Standing)> {
        let (groups, tickets) = (GroupSet::default(), (1..4).map(id).collect());
        let all = past.editions(&groups, &tickets, None);
        all.map(|it| (it.edition.ticket.id.serial, it.standing)).collect()
    }

    #[test]
    fn an_edition_that_was_told_of_stays_until_a_later_one_is_published() {
        let (mut past, seen) = (PastNames::default(), committing(&Record::default(), 2));
        let unseen = committing(&seen, 3);
        past.note(seen.news("state"));
        past.review(unseen.news("state").collect());
        assert_eq!(days(&past), [(2, Standing::Told), (3, Standing::Committed)]);
        past.review(unseen.closing(id(3)).news("state").collect());
        assert_eq!(days(&past), [(3, Standing::Published)]);
    }

    #[test]
    fn a_removal_that_came_to_nothing_is_dropped_by_the_second_review() {
        let (mut past, record) = (PastNames::default(), committing(&Record::default(), 1));
        past.note([removal(1), removal(2)].map(News::Removed));
        past.review(record.news("state").collect());
        assert_eq!(past.removals(None).count(), 2);
        past.review(record.news("state").collect());
        assert_eq!(Vec::from_iter(past.removals(None)), [removal(2)]);
    }

    fn removal(serial: u64) -> Removal {
        Removal::Edition(id(serial), None, 0)
    }

    #[test]
    fn a_removal_that_the_registry_still_has_outlasts_any_number_of_others() {
        let (mut past, unfinished) = (PastNames::default(), News::Removed(removal(0)));
        past.note([unfinished.clone()]);
        for round in 1..4 {
            past.note((0..10_000).map(|serial| News::Removed(removal(round * 10_000 + serial))));
            assert_eq!(past.removals(None).next(), Some(removal(0)));
            past.review(vec![unfinished.clone()]);
        }
        past.review(vec![unfinished]);
        assert_eq!(past.removals(None).next(), Some(removal(0)));
        assert_eq!(past.removals(None).count(), REMOVALS_REMEMBERED);
    }
}
