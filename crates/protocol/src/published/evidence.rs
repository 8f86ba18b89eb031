//! What all the members remember of one name, and which of its editions a restore has undone.
//!
//! A change that was under way when the registry was lost can turn up after the restore: its node tells
//! the members or the keepers late, or a backup has it. Readers have been given the restore's choice by
//! then. So a restore notes in each record the revision that it wrote, which is above all that were
//! lost, and tells the members.
//!
//! Invariants:
//!
//! - No change from before a restore counts against what that restore left.
//! - No edition is undone that is kept, if a reader may have been given it, or its publisher may have heard
//!   of success.

use std::collections::BTreeMap;

use super::{Edition, Record, Remembered, Removals, Standing};
use crate::{TicketId, View};

#[derive(Default)]
pub struct Evidence(BTreeMap<TicketId, Remembered>);

impl Evidence {
    pub fn add(&mut self, mut new: Remembered) {
        let id = new.edition.ticket.id;
        self.0.get(&id).into_iter().for_each(|known| new.merge(known));
        self.0.insert(id, new);
    }

    pub fn editions(&self) -> impl Iterator<Item = &Remembered> {
        self.0.values()
    }

    /// The revision at which a restore last left this edition current, or 0.
    pub fn restored_at(&self, edition: &Edition) -> u64 {
        self.0.get(&edition.ticket.id).map_or(0, |it| it.restored_at)
    }

    /// Whether this record, which must be from a backup, discards an edition that a restore has put back since.
    pub fn contradicts(&self, record: &Record) -> bool {
        self.editions().any(|it| {
            it.restored_at > record.revision() && record.has_discarded(it.edition.ticket.id)
        })
    }

    /// Those after whose commits a restore left the name with an earlier edition, or with none of their run.
    pub fn undone(&self, removals: &Removals, view: &View) -> impl Iterator<Item = TicketId> {
        let is_undone = move |it: &&Remembered| {
            let (edition, last_current) = (&it.edition, it.last_current());
            let is_back = |earlier: &Remembered| {
                edition.comes_after(&earlier.edition) && earlier.restored_at > last_current
            };
            let was_discarded = |id| removals.was_undone_after(id, last_current);
            let is_lost = view.lost.contains(&edition.body.value.group());
            let is_unseen = it.standing < Standing::Shown && it.replaced.is_none();
            (is_lost || is_unseen)
                && (self.editions().any(is_back)
                    || was_discarded(edition.ticket.id) && was_discarded(edition.run().first)
                    || is_lost && is_unseen && removals.was_settled_after(last_current))
        };
        self.editions().filter(is_undone).map(|it| it.edition.ticket.id)
    }
}
