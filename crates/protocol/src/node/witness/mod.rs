//! Keeping a container's contents alive while both its keepers are away.
//!
//! A container is a value with handles inside it, and each copy of it holds those handles. If both
//! keepers are expelled, their holds go and the contents could be freed. Yet a keeper may return
//! with the container. So some third node, a *witness*, is told what is inside.
//!
//! The invariant: before a container can be held from beyond its keepers, by a handle or by an open
//! ticket, its contents are on their way to a witness. The witness remembers them until the
//! container's owner says that the container is freed.
//!
//! - [`appointing`] is the keeper's side: who becomes a witness, and what it is told.
//! - [`watching`] is the witness's side: when it holds the contents, and when it lets go.
//! - [`briefing`] covers a cluster of two, which has no third node until one joins.

mod appointing;
mod briefing;
mod watching;

use std::collections::BTreeSet;

pub(super) use self::{appointing::Witness, watching::Witnessed};
use super::{Node, owner::Record};
use crate::{GroupId, ValueId};

impl Node {
    /// Does both sides' part in a new view, ahead of this node's report.
    pub(super) fn review_witnessing(&mut self, new_owner: &BTreeSet<GroupId>) {
        self.watch_new_owners(new_owner);
        self.replace_lost_witnesses(new_owner);
    }

    pub(super) fn keeps_container(&self, value: ValueId) -> bool {
        self.keeps(value) && self.copies[&value].handle.nested
    }

    /// The value's record, if it is a container that this node keeps.
    fn container_record(&self, value: ValueId) -> Option<&Record> {
        self.record(value).filter(|_| self.keeps_container(value))
    }
}
