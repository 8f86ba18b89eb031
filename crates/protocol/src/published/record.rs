//! What the registry holds for one published name.
//!
//! Invariants:
//!
//! - Every ticket of the name that a keeper may have is here: as the current edition, as an intent, or
//!   as a discard. So nothing leaks, whoever dies.
//! - A ticket goes from intent to current to discard, or from intent to discard, and never back. Only a
//!   discard is ever ended. So the current edition is whole, however late anybody acts on what it read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Evidence, News, Remembered, Removal, Removals, Run, Standing};
use crate::{GroupId, Handle, NodeId, TicketId, View, WorkerId};

/// More changes than a record has between two commits, so a restored one repeats none that was lost.
const LEAP: u64 = 1 << 16;

/// The maker of a restore's attempts. No member has ever had the id 0, so the next sweep takes them.
const NOBODY: WorkerId = WorkerId { node: NodeId(0), index: 0 };

/// An absent record is the default one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Grows with every change, so that a swap which was held up finds nothing that it expects.
    revision: u64,
    current: Option<Edition>,
    /// The revision at which a restore last left it to be served. See [`super::Evidence`].
    restored_at: u64,
    /// The changes that are under way. The node in each one's id sees it through.
    attempts: BTreeMap<TicketId, Attempt>,
}

/// Enough to end a ticket, and short however many values it holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublishedTicket {
    pub id: TicketId,
    pub groups: BTreeSet<GroupId>,
}

/// One object that a name has meant.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edition {
    pub ticket: PublishedTicket,
    /// The value that has the object's bytes, and lists the ticket's other values.
    pub body: Handle,
    /// Of the record in which it became current.
    revision: u64,
    /// The first edition since the name last meant nothing.
    first: TicketId,
}

impl Edition {
    pub(super) fn run(&self) -> Run {
        Run { first: self.first, revision: self.revision }
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Editions of different views are in order whatever their runs.
    pub(super) fn outdoes(&self, other: &Self) -> bool {
        self.comes_after(other) || view_of(self.revision) > view_of(other.revision)
    }

    /// False of two that an `unpublish` has parted.
    pub fn comes_after(&self, other: &Self) -> bool {
        self.first == other.first && self.revision > other.revision
    }

    /// Whether its publish began in that view or later.
    pub fn is_since(&self, view: u64) -> bool {
        self.revision >= first_revision(view)
    }
}

/// A confirmed edition that a keeper of its body has.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sighting {
    pub name: String,
    pub ticket: TicketId,
    pub(crate) revision: u64,
}

impl Label {
    pub fn sighting(&self) -> Option<Sighting> {
        let Edition { ticket, revision, .. } = self.confirmed.as_ref()?;
        Some(Sighting { name: self.name.clone(), ticket: ticket.id, revision: *revision })
    }
}

/// What a keeper knows of the name that a ticket is for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Label {
    pub name: String,
    /// With the body, once the ticket has become current. A registry is restored from these.
    pub confirmed: Option<Edition>,
}

/// What one keeper has of a ticket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    /// With only the groups in which it has entries.
    pub ticket: PublishedTicket,
    pub label: Label,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Attempt {
    /// A worker that has a name may commit only while it still has it. With no ticket, it unpublishes.
    Intent { ticket: Option<PublishedTicket>, by_name: Option<(String, WorkerId)> },
    /// The discard is the ticket that was replaced. An `unpublish` also ends its run.
    Committed { discard: Option<PublishedTicket>, ended: Option<Run> },
    /// The discard is its own.
    Void { discard: Option<PublishedTicket> },
}

impl Attempt {
    pub fn discard(&self) -> Option<&PublishedTicket> {
        match self {
            Self::Intent { .. } => None,
            Self::Committed { discard, .. } | Self::Void { discard } => discard.as_ref(),
        }
    }
}

impl Record {
    pub fn is_absent(&self) -> bool {
        self.current.is_none() && !self.has_attempts()
    }

    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    /// A reader must first [void](Self::voiding) those of the [`Self::named_intents`] whose workers
    /// have lost their names. One of them may have checked its name, and been paused before its commit.
    pub fn current(&self) -> Option<&Edition> {
        self.current.as_ref()
    }

    /// Whether the record has this edition, or has got past it. If not, either the registry has lost it,
    /// or it has been ended since it was seen.
    pub fn accounts_for(&self, seen: &Sighting) -> bool {
        let is_discarded = |(id, attempt): (&TicketId, &Attempt)| {
            *id != seen.ticket && attempt.discard().is_some_and(|ticket| ticket.id == seen.ticket)
        };
        self.current().is_some_and(|current| current.revision >= seen.revision)
            || self.attempts.iter().any(is_discarded)
    }

    /// What the members are to remember of it.
    pub fn news(&self, name: &str) -> impl Iterator<Item = News> {
        let current = self.remembered(name).map(News::Current);
        current.into_iter().chain(self.removals().map(News::Removed))
    }

    /// The current edition, as this record shows it.
    pub fn remembered(&self, name: &str) -> Option<Remembered> {
        let edition = self.current.clone()?;
        let standing = match self.attempt(edition.ticket.id) {
            Some(_) => Standing::Told,
            None => Standing::Published,
        };
        let (name, restored_at) = (name.into(), self.restored_at);
        Some(Remembered { name, edition, standing, restored_at, replaced: None })
    }

    /// The news that a reader or its publisher is about to be given the current edition.
    pub fn showing(&self, name: &str, standing: Standing) -> Option<News> {
        let it = self.remembered(name)?;
        let replaced = self.attempt(it.edition.ticket.id).and_then(Attempt::discard);
        Some(News::Current(Remembered { standing, replaced: replaced.map(|it| it.id), ..it }))
    }

    /// Those that it has yet to finish.
    pub fn removals(&self) -> impl Iterator<Item = Removal> {
        let runs = self.attempts.values().filter_map(|attempt| match attempt {
            Attempt::Committed { ended, .. } => *ended,
            _ => None,
        });
        let remover = |ticket| {
            self.committed().find(|id| self.removed_by(*id).is_some_and(|it| it.0 == ticket))
        };
        let removed = move |it| Removal::Edition(it, remover(it), self.revision);
        let undone = self.attempts.iter().filter_map(|(id, attempt)| match attempt {
            Attempt::Void { discard: Some(it) } if id.maker == NOBODY => {
                Some(Removal::Undone(it.id, self.revision))
            }
            _ => None,
        });
        self.unpublished().map(removed).chain(runs.map(Removal::Run)).chain(undone)
    }

    /// What the commit of this `unpublish` found current.
    pub(super) fn removed_by(&self, id: TicketId) -> Option<(TicketId, Run)> {
        match self.attempt(id)? {
            Attempt::Committed { discard: Some(it), ended: Some(run) } => Some((it.id, *run)),
            _ => None,
        }
    }

    /// The editions that it has replaced, if that leaves the name meaning nothing.
    pub fn unpublished(&self) -> impl Iterator<Item = TicketId> {
        self.replaced().filter(|_| self.current.is_none())
    }

    /// The editions whose standing it does not show: those of commits that are unfinished.
    pub fn editions_in_flux(&self) -> impl Iterator<Item = TicketId> {
        self.unfinished().chain(self.replaced())
    }

    /// The changes that it shows, and of which the members may have yet to be told: the current
    /// edition's own, or else the removals. Each is named by its edition.
    pub fn unfinished(&self) -> impl Iterator<Item = TicketId> {
        let current = self.current().map(|edition| edition.ticket.id);
        current
            .filter(|own| self.committed().any(|id| id == *own))
            .into_iter()
            .chain(self.unpublished())
    }

    /// Whether that record, which was read later, may have lost what this one says the name means.
    pub fn is_undone_by(&self, later: &Self) -> bool {
        match self.current() {
            None => later.current().is_some_and(|back| self.has_replaced(back.ticket.id)),
            Some(shown) => {
                !later.has_replaced(shown.ticket.id)
                    && !later.current().is_some_and(|it| it == shown || it.comes_after(shown))
            }
        }
    }

    /// With a note by which its publisher, or a sweep, has the current edition confirmed.
    pub fn awaiting_confirmation(&self) -> Self {
        let id = self.current().expect("only an edition is confirmed").ticket.id;
        self.with(id, Attempt::Committed { discard: None, ended: None })
    }

    pub fn named_intents(&self) -> impl Iterator<Item = (TicketId, &str, WorkerId)> {
        self.attempts.iter().filter_map(|(id, attempt)| match attempt {
            Attempt::Intent { by_name: Some((name, worker)), .. } => Some((*id, &**name, *worker)),
            _ => None,
        })
    }

    /// The attempts whose nodes can do no more.
    pub fn orphans(&self, view: &View) -> impl Iterator<Item = TicketId> {
        self.attempts.keys().copied().filter(|id| view.has_expelled(id.maker.node))
    }

    /// The attempts that anybody may finish, even beside their own nodes.
    pub fn committed(&self) -> impl Iterator<Item = TicketId> {
        let attempts = self.attempts.iter();
        attempts.filter(|(_, a)| matches!(a, Attempt::Committed { .. })).map(|(id, _)| *id)
    }

    pub fn has_void_attempt_of(&self, node: NodeId) -> bool {
        self.attempts
            .iter()
            .any(|(id, it)| id.maker.node == node && matches!(it, Attempt::Void { .. }))
    }

    /// With this intent made void.
    pub fn voiding(&self, id: TicketId) -> Self {
        let Some(Attempt::Intent { ticket, .. }) = self.attempt(id) else {
            panic!("only an intent can be made void")
        };
        self.with(id, Attempt::Void { discard: ticket.clone() })
    }

    /// The ticket of an attempt that, by this record, never became current.
    pub fn uncommitted(&self, id: TicketId) -> Option<&PublishedTicket> {
        match self.attempt(id)? {
            Attempt::Intent { ticket, .. } | Attempt::Void { discard: ticket } => {
                ticket.as_ref().filter(|ticket| ticket.id == id)
            }
            Attempt::Committed { .. } => None,
        }
    }

    /// With the commit that an old record does not show, and that the edition's keepers know of.
    /// Absent if the name has moved on since.
    pub fn recommitting(&self, edition: &Edition) -> Option<Self> {
        let discard = self.current.clone().map(|edition| edition.ticket);
        let next = self.with(edition.ticket.id, Attempt::Committed { discard, ended: None });
        let revision = next.revision.max(edition.revision) + LEAP;
        let is_newer = self.current().is_none_or(|current| current.revision < edition.revision);
        is_newer.then(|| Self { current: Some(edition.clone()), revision, ..next })
    }

    /// Without the commits or intents of these editions, which an earlier restore has undone. If it shows a
    /// change that was undone, it counts as if there were no record.
    pub fn undoing(&self, undone: &BTreeSet<TicketId>, evidence: Option<&Evidence>) -> Self {
        if self.current().is_some_and(|edition| undone.contains(&edition.ticket.id))
            || evidence.is_some_and(|it| it.contradicts(self))
        {
            return Self { revision: self.revision, ..Self::default() };
        }
        // Or a sweep would find one confirmed, and commit it again.
        let mut next = self.clone();
        next.attempts.retain(|id, _| !undone.contains(id) || self.uncommitted(*id).is_none());
        next
    }

    /// Without the editions that are known to have been removed. Those that it has lost track of, but
    /// that are `found` with their keepers, become discards too.
    pub fn without(&self, removals: &Removals, found: &[Kept], view: &View) -> Self {
        let mut next = self.clone();
        let ended = next.current.take_if(|edition| {
            removals.has(edition.ticket.id)
                || view.lost.contains(&edition.body.value.group()) && removals.has_ended(edition)
        });
        let mut tickets = Vec::from_iter(ended.map(|edition| edition.ticket));
        // Or its publisher, if that was held up, could commit it a second time.
        next.attempts.retain(|id, attempt| match attempt {
            Attempt::Intent { ticket, .. } if removals.has(*id) => {
                tickets.extend(ticket.take());
                false
            }
            _ => true,
        });
        // Each keeper has told only of its own groups.
        for Kept { ticket, .. } in found.iter().filter(|it| removals.has(it.ticket.id)) {
            match tickets.iter_mut().find(|it| it.id == ticket.id) {
                Some(known) => known.groups.extend(&ticket.groups),
                None => tickets.push(ticket.clone()),
            }
        }
        for ticket in tickets {
            if !next.mentions(ticket.id) {
                // An `unpublish` that is still under way learns from its own note that this was its work.
                let is_free =
                    |id: &TicketId| next.attempt(*id).and_then(Attempt::discard).is_none();
                let remover = removals.sole_remover(ticket.id).filter(is_free);
                let attempt = Attempt::Committed { discard: Some(ticket), ended: None };
                next.attempts.insert(remover.unwrap_or_else(|| next.unused_orphan_id()), attempt);
                next.revision += LEAP;
            }
        }
        next
    }

    /// With this edition, whose body is lost, as the current one.
    pub fn recalling(&self, edition: &Edition, view: &View) -> Self {
        let revision = self.revision.max(edition.revision).max(first_revision(view.number)) + LEAP;
        Self { revision, current: Some(edition.clone()), ..Self::default() }
    }

    /// A restore's record, past whatever a record that an earlier one left at `earlier` can have come
    /// to. That may be lost, with an edition that is yet to be confirmed, and a sweep may have leapt too.
    pub fn leaping_past(self, earlier: u64) -> Self {
        Self { revision: self.revision.max(earlier + LEAP) + LEAP, ..self }
    }

    /// A restore's record, once it has leapt, if readers may be given its current edition.
    pub fn vouching(self) -> Self {
        Self { restored_at: self.revision, ..self }
    }

    pub fn restored_at(&self) -> u64 {
        self.restored_at
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn has_discarded(&self, id: TicketId) -> bool {
        self.attempts.values().flat_map(Attempt::discard).any(|ticket| ticket.id == id)
    }

    /// Whether a restore has left the record with a later edition than this one. If it could not hear
    /// this one's keepers, the record knows nothing of it.
    pub fn was_restored_past(&self, other: &Edition) -> bool {
        let is_past =
            |it: &Edition| other.revision < it.revision && it.revision + LEAP <= self.revision;
        self.current().is_some_and(is_past)
    }

    /// What the record should be, given all that the keepers have for the name. That is this one, if it
    /// was read before they were asked and the registry has lost nothing.
    ///
    /// No keeper of the `unheard` groups has answered. Any ticket may then be that of the newest
    /// edition, whose body they keep, so none is discarded.
    pub fn restored(&self, found: &[Kept], view: &View, unheard: &BTreeSet<GroupId>) -> Self {
        let mut kept: BTreeMap<TicketId, BTreeSet<GroupId>> = BTreeMap::new();
        for Kept { ticket, .. } in found {
            kept.entry(ticket.id).or_default().extend(&ticket.groups);
        }
        let is_heard = |group| {
            !unheard.contains(&group) && view.knows_group(group) && !view.lost.contains(&group)
        };
        // A restore may have undone its commit, so what it replaced counts as if there were no record.
        let has_ended = self.current().is_some_and(|edition| {
            !kept.contains_key(&edition.ticket.id) && is_heard(edition.body.value.group())
        });
        // An orphan's edition that was confirmed had been committed, whatever an old record says.
        let is_discard = |id: TicketId| {
            self.has_discarded(id)
                && !(has_ended && self.has_replaced(id))
                && !(self.uncommitted(id).is_some() && view.has_expelled(id.maker.node))
        };
        let confirmed = found.iter().filter_map(|kept| kept.label.confirmed.as_ref());
        let newest = confirmed.clone().max_by_key(|edition| edition.revision);
        let successor = newest.filter(|edition| !is_discard(edition.ticket.id));
        let still_stands = |edition: &&Edition| {
            let group = edition.body.value.group();
            // A record that is removed counts again from its view's first revision. So revisions can't
            // show that an edition is the older, if it is of the same view and unknown to this record.
            let may_be_later = |other: &Edition| {
                view_of(other.revision) == view_of(edition.revision)
                    && !self.mentions(other.ticket.id)
                    && !edition.comes_after(other)
            };
            let may_be_kept = kept.contains_key(&edition.ticket.id)
                || unheard.contains(&group)
                || !view.knows_group(group)
                || view.lost.contains(&group) && !successor.is_some_and(may_be_later);
            may_be_kept
                && (confirmed.clone())
                    .all(|it| it.revision <= self.revision || is_discard(it.ticket.id))
                && successor.is_none_or(|successor| successor.revision <= edition.revision)
        };
        let current = self.current().filter(still_stands).or(successor);

        let mut restored = Self { current: current.cloned(), ..self.clone() };
        if restored.current != self.current {
            (restored.attempts, restored.restored_at) = Default::default();
        }
        for (id, groups) in kept.into_iter().filter(|_| unheard.is_empty()) {
            if !restored.mentions(id) {
                let was_current = confirmed.clone().any(|edition| edition.ticket.id == id);
                restored.discard(PublishedTicket { id, groups }, was_current);
            }
        }
        if restored != *self {
            let newest = newest.map_or(0, |edition| edition.revision);
            restored.revision = self.revision.max(newest).max(first_revision(view.number)) + LEAP;
        }
        restored
    }

    pub(super) fn attempt(&self, id: TicketId) -> Option<&Attempt> {
        self.attempts.get(&id)
    }

    pub(super) fn has_replaced(&self, ticket: TicketId) -> bool {
        self.replaced().any(|id| id == ticket)
    }

    fn replaced(&self) -> impl Iterator<Item = TicketId> {
        self.committed().filter_map(|id| Some(self.attempts[&id].discard()?.id))
    }

    pub(super) fn intending(&self, id: TicketId, intent: Attempt, least: u64) -> Self {
        let revision = self.revision.max(least);
        Self { revision, ..self.clone() }.with(id, intent)
    }

    /// With this intent's ticket, or none, in place of the current edition.
    pub(super) fn committing(&self, id: TicketId, body: Option<Handle>) -> Self {
        let Some(Attempt::Intent { ticket, .. }) = self.attempt(id) else {
            panic!("only an intent can be committed")
        };
        let discard = self.current.clone().map(|edition| edition.ticket);
        let run = |it: &Edition| Run { revision: it.revision.max(self.restored_at), ..it.run() };
        let ended = self.current().filter(|_| ticket.is_none()).map(run);
        let next = self.with(id, Attempt::Committed { discard, ended });
        let (revision, first) = (next.revision, self.current().map_or(id, |it| it.first));
        let edition = |(ticket, body)| Edition { ticket, body, revision, first };
        Self { current: ticket.clone().zip(body).map(edition), ..next }
    }

    /// Without this attempt, whose discard has been ended.
    pub(super) fn closing(&self, id: TicketId) -> Self {
        let mut next = Self { revision: self.revision + 1, ..self.clone() };
        next.attempts.remove(&id);
        if next.is_absent() { Self::default() } else { next }
    }

    fn with(&self, id: TicketId, attempt: Attempt) -> Self {
        let mut next = Self { revision: self.revision + 1, ..self.clone() };
        next.attempts.insert(id, attempt);
        next
    }

    fn mentions(&self, id: TicketId) -> bool {
        let has_it = |attempt: &Attempt| match attempt {
            Attempt::Intent { ticket, .. } => ticket.as_ref().is_some_and(|t| t.id == id),
            decided => decided.discard().is_some_and(|ticket| ticket.id == id),
        };
        self.current().is_some_and(|e| e.ticket.id == id) || self.attempts.values().any(has_it)
    }

    /// Leaves a ticket to the sweep. An `unpublish` must name one that `was_current`, or a later
    /// restore would bring that back. It must not name another, which may yet be committed.
    fn discard(&mut self, ticket: PublishedTicket, was_current: bool) {
        let discard = Some(ticket);
        let attempt = match was_current {
            true => Attempt::Committed { discard, ended: None },
            false => Attempt::Void { discard },
        };
        self.attempts.insert(self.unused_orphan_id(), attempt);
    }

    fn unused_orphan_id(&self) -> TicketId {
        let maker = NOBODY;
        let serial = self.attempts.keys().filter(|id| id.maker == maker).map(|id| id.serial).max();
        TicketId { maker, serial: serial.map_or(0, |serial| serial + 1) }
    }
}

/// A keeper that was absent may have an edition from before the record was last removed. Its return
/// takes a new view, so counting on from the view's number keeps that edition the older one.
pub fn first_revision(view: u64) -> u64 {
    view << 32
}

pub(super) fn view_of(revision: u64) -> u64 {
    revision >> 32
}
