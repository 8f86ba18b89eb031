//! A host whose process is about to end. [`crate::leaving::handover`] has the rules.

use super::Host;
use crate::{Change, LastCopies};

impl Host {
    /// Whether the process could end without the loss of any value. Ask until it could, and then
    /// [leave](Self::leave). From the first call on, no other node counts on this one.
    pub fn hand_over(&mut self) -> Result<(), LastCopies> {
        self.is_stopping = true;
        let Some(node) = &mut self.node else { return self.hand_over_as_outsider() };
        let verdict = node.hand_over(self.reach.health());
        // A drain would fail the puts that messages wait for. Each has a time limit of its own.
        if verdict.is_err_and(|left| left.needs_drain)
            && node.view().is_staying(node.id())
            && node.sent_puts().is_empty()
        {
            self.wishes.insist(Change::Drain(node.id()));
        }
        verdict
    }

    /// An absent keeper must join again first, and a frozen host must be salvaged.
    fn hand_over_as_outsider(&self) -> Result<(), LastCopies> {
        let values = self.store.value_count();
        let may_end = match &self.membership.freeze {
            Some(freeze) => self.is_frozen() && freeze.is_salvaged(),
            None => self.has_left() && self.store.unrecorded.is_empty(),
        };
        match values == 0 || may_end {
            true => Ok(()),
            false => Err(LastCopies { values, ..LastCopies::default() }),
        }
    }
}
