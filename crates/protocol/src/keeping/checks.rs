//! When an owner may tell a loader that its values are still there.
//!
//! A keeper that has not had this owner's inventory may have obeyed an earlier owner's `Free`, and may own the group
//! next. If it is silent, the yes must wait until it has been replaced, which takes as long as the group's repair.
//!
//! But no keeper can have freed a value of an edition that this host's table still has. Whoever ends that has applied a later
//! entry, and so speaks in a view in which no earlier owner owns the group. See journal/decisions/calls-beside-repairs.md.

use std::mem::take;

use super::{Keeper, Role};
use crate::{Flaw, Message, NodeId, ValueId, context::Context, table::Table};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Checks {
    /// Those that have yet to be looked up in the table.
    new: Vec<Check>,
    waiting: Vec<Check>,
}

/// A question about values that are all here.
#[derive(Clone, Debug, Hash)]
pub(super) struct Check {
    pub asker: NodeId,
    pub token: u64,
    pub values: Vec<ValueId>,
}

impl Check {
    fn answer(self, cx: &mut Context) {
        let yes = Message::Answer { token: self.token, are_there: true, lost: Vec::new() };
        cx.tell(self.asker, yes);
    }
}

impl Checks {
    pub fn add(&mut self, check: Check) {
        self.new.push(check);
    }

    /// Every keeper has this epoch's inventory.
    #[inline]
    pub fn answer_all(&mut self, cx: &mut Context) {
        self.waiting.drain(..).chain(self.new.drain(..)).for_each(|check| check.answer(cx));
    }

    pub fn len(&self) -> usize {
        self.new.len() + self.waiting.len()
    }
}

impl Keeper {
    pub fn has_new_checks(&self) -> bool {
        self.has_new_checks
    }

    /// `table` must have this node's view, or a later one.
    pub fn answer_for_editions(&mut self, cx: &mut Context, table: &Table) {
        self.has_new_checks = false;
        let trusts_its_own = cx.has(Flaw::TrustOwnEdition);
        let is_in_an_edition = |value: &ValueId| {
            self.tickets.of(*value).any(|(id, _)| {
                self.tickets.label(*value, id).is_some_and(|name| {
                    trusts_its_own
                        || table.published.edition(name).is_some_and(|it| it.ticket.id == id)
                })
            })
        };
        for replica in self.replicas.values_mut() {
            let Role::Owner(owner) = &mut replica.role else { continue };
            for check in take(&mut owner.checks.new) {
                match check.values.iter().all(is_in_an_edition) {
                    true => check.answer(cx),
                    false => owner.checks.waiting.push(check),
                }
            }
        }
    }
}
