//! The values whose holders on this node may differ from what their owner has been told.

use std::{
    collections::VecDeque,
    hash::{Hash, Hasher},
    mem::take,
};

use crate::ValueId;

/// A set that is a plain list, because each value's hold remembers whether the value is in it.
/// Once it has had arrears it may mention more, so the hold has the last word.
#[derive(Clone, Debug, Default)]
pub(super) struct Changed {
    added: Vec<ValueId>,
    /// Each cancels one mention in `added`.
    removed: Vec<ValueId>,
    /// Earlier mentions, a batch at a time. None of these is ever cancelled.
    arrears: VecDeque<Vec<ValueId>>,
}

impl Changed {
    /// Only roughly, if it has arrears.
    pub fn len(&self) -> usize {
        let in_arrears = self.arrears.front().map_or(0, |run| run.len() * self.arrears.len());
        self.added.len().saturating_sub(self.removed.len()) + in_arrears
    }

    pub fn has_arrears(&self) -> bool {
        !self.arrears.is_empty()
    }

    /// The value must not be in the set.
    pub fn insert(&mut self, value: ValueId, most_in_a_batch: usize) {
        if self.added.len() >= self.removed.len() + most_in_a_batch {
            let run = self.take_sorted();
            self.arrears.push_back(run);
        }
        self.added.push(value);
    }

    /// The value must be in the set, unless [`Self::retain`] is about to remove it anyway.
    pub fn remove(&mut self, value: ValueId) {
        if self.has_arrears() {
            return;
        }
        self.removed.push(value);
        if self.removed.len() > self.len() {
            self.added = self.take_sorted();
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&ValueId) -> bool) {
        self.added.retain(&keep);
        self.removed.retain(&keep);
        self.arrears.iter_mut().for_each(|run| run.retain(&keep));
        self.arrears.retain(|run| !run.is_empty());
    }

    /// Enough for one batch.
    pub fn take_oldest(&mut self) -> Vec<ValueId> {
        self.arrears.pop_front().unwrap_or_else(|| self.take_sorted())
    }

    /// For what a batch had no room for.
    pub fn put_back(&mut self, run: &[ValueId]) {
        if !run.is_empty() {
            self.arrears.push_front(run.to_vec());
        }
    }

    pub fn take_all(&mut self) -> Vec<ValueId> {
        let mut all = self.take_sorted();
        all.extend(take(&mut self.arrears).into_iter().flatten());
        all
    }

    fn take_sorted(&mut self) -> Vec<ValueId> {
        let (mut added, mut removed) = (take(&mut self.added), take(&mut self.removed));
        added.sort_unstable();
        removed.sort_unstable();
        let mut removed = removed.iter().peekable();
        added.retain(|value| {
            while removed.next_if(|other| *other < value).is_some() {}
            removed.next_if_eq(&value).is_none()
        });
        added
    }
}

impl Hash for Changed {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.clone().take_all().hash(state);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::GroupId;

    #[test]
    fn agrees_with_a_plain_set_and_stays_short_while_values_come_and_go() {
        let (mut changed, mut plain) = (Changed::default(), BTreeSet::new());
        for step in 0..20_000u64 {
            let value = ValueId::new(GroupId(1), step.pow(3) % 1009 % 97);
            if plain.insert(value) {
                changed.insert(value, 100);
            } else {
                plain.remove(&value);
                changed.remove(value);
            }
            assert!(changed.clone().take_sorted().iter().eq(&plain));
            assert!(changed.len() == plain.len() && changed.added.len() <= 2 * plain.len());
        }
    }
}
