//! Holding back an answer that rests on a change which its own node has yet to finish.
//!
//! A commit can be read at once, but a restore respects it only if the members have been told. So the
//! reader tells them itself, as the change's node would, and waits for no publisher or keeper.
//!
//! Invariant: an answer is given only if a quorum had been told of each change that it shows, and the
//! registry still had that change afterwards. A quorum has then been told that each such edition is
//! shown, so that no restore gives the one before it, even if its keepers die.

use std::collections::BTreeSet;

use moorings_ipc::Outcome;
use moorings_protocol::{
    TicketId,
    published::{News, Record, Standing},
};

use super::stored::Named;
use crate::hearings::Heard;

/// Forgetting them only costs another telling.
const TOLD_REMEMBERED: usize = 4096;

/// The changes that this node's readers have told of. A change can stay unfinished for as long as a
/// keeper is away, and a lookup that waits asks again and again.
#[derive(Default)]
pub struct Told(BTreeSet<Change>);

/// An edition, whether it is current or removed, and the restore after which that came about.
type Change = (TicketId, bool, u64);

pub struct HeldBack {
    outcome: Outcome,
    records: Named,
    /// The registry had its changes after the members were told, so it only remains to say that they are shown.
    is_checked: bool,
}

impl Told {
    /// Gives the outcome back, unless the members must first be told.
    pub fn admit(
        &self,
        outcome: Outcome,
        mut records: Named,
        heard: Option<&Heard>,
    ) -> Result<Outcome, Box<HeldBack>> {
        records.retain(|(_, record)| changes(record).any(|change| !self.0.contains(&change)));
        if records.is_empty() {
            return Ok(outcome);
        }
        // They are told before the keepers are.
        let sightings = heard.iter().flat_map(|heard| &heard.editions);
        let confirmed = BTreeSet::from_iter(sightings.map(|seen| seen.ticket));
        let is_checked = (records.iter().flat_map(|(_, record)| changes(record)))
            .all(|(edition, is_current, _)| is_current && confirmed.contains(&edition));
        Err(Box::new(HeldBack { outcome, records, is_checked }))
    }

    /// Once a quorum has the [`HeldBack::news`] of one that is checked.
    pub fn release(&mut self, held: HeldBack) -> Outcome {
        assert!(held.is_checked, "the registry may have lost what this answer shows");
        if self.0.len() > TOLD_REMEMBERED {
            self.0.clear();
        }
        self.0.extend(held.records.iter().flat_map(|(_, record)| changes(record)));
        held.outcome
    }
}

impl HeldBack {
    /// Takes the records as they were read after the telling. Gives nothing if one may have gone back.
    pub fn check(mut self: Box<Self>, later: &[Record]) -> Option<Box<Self>> {
        let mut pairs = self.records.iter().zip(later);
        self.is_checked = !pairs.any(|((_, record), later)| record.is_undone_by(later));
        self.is_checked.then_some(self)
    }

    pub fn is_checked(&self) -> bool {
        self.is_checked
    }

    pub fn news(&self) -> Vec<News> {
        let all = self.records.iter();
        if !self.is_checked {
            return all.flat_map(|(name, record)| record.news(name)).collect();
        }
        all.filter_map(|(name, record)| record.showing(name, Standing::Shown)).collect()
    }

    pub fn names(&self) -> Vec<String> {
        self.records.iter().map(|(name, _)| name.clone()).collect()
    }
}

fn changes(record: &Record) -> impl Iterator<Item = Change> {
    record.unfinished().map(|edition| (edition, record.current().is_some(), record.restored_at()))
}
