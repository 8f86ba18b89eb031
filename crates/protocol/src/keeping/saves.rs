//! The open and published tickets that an owner has stored, and can't yet call saved.
//!
//! Invariant: each is filed under one thing that it waits for, so that no event looks at the others.

use std::collections::BTreeMap;

use super::FIRST_TICKET;
use crate::{NodeId, TicketId, ValueId};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Saves(BTreeMap<(Wait, TicketId), Save>);

#[derive(Clone, Debug, Hash)]
pub(super) struct Save {
    pub ticket: TicketId,
    pub is_published: bool,
    pub asker: NodeId,
    pub token: u64,
    pub values: Vec<ValueId>,
    /// The place of the value that it last waited for, where the next look begins.
    pub cursor: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Wait {
    /// For the group to have enough keepers, which have all said what they lack.
    Keepers,
    /// For a keeper to get this value's bytes, or for the value to be lost.
    Copy(ValueId),
}

impl Saves {
    pub fn file(&mut self, wait: Wait, save: Save) {
        self.0.insert((wait, save.ticket), save);
    }

    pub fn take_all(&mut self, wait: Wait) -> Vec<Save> {
        let filed = self.0.range((wait, FIRST_TICKET)..).map(|(key, _)| *key);
        let keys = Vec::from_iter(filed.take_while(|key| key.0 == wait));
        keys.iter().filter_map(|key| self.0.remove(key)).collect()
    }

    /// Finds the ticket if it waits for keepers, or for this one of its values.
    pub fn take(&mut self, ticket: TicketId, value: ValueId) -> Option<Save> {
        [Wait::Keepers, Wait::Copy(value)].iter().find_map(|wait| self.0.remove(&(*wait, ticket)))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
