//! The values whose holders on this node may differ from what their owner has been told.

use std::{
    hash::{Hash, Hasher},
    mem::take,
};

use crate::ValueId;

/// A set that is a plain list, because each value's hold remembers whether the value is in it.
#[derive(Clone, Debug, Default)]
pub(super) struct Changed {
    added: Vec<ValueId>,
    /// Each cancels one mention in `added`.
    removed: Vec<ValueId>,
}

impl Changed {
    pub fn len(&self) -> usize {
        self.added.len().saturating_sub(self.removed.len())
    }

    /// The value must not be in the set.
    pub fn insert(&mut self, value: ValueId) {
        self.added.push(value);
    }

    /// The value must be in the set, unless [`Self::retain`] is about to remove it anyway.
    pub fn remove(&mut self, value: ValueId) {
        self.removed.push(value);
        if self.removed.len() > self.len() {
            self.added = self.take_sorted();
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&ValueId) -> bool) {
        self.added.retain(&keep);
        self.removed.retain(&keep);
    }

    pub fn take_sorted(&mut self) -> Vec<ValueId> {
        let Self { mut added, mut removed } = take(self);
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
        self.clone().take_sorted().hash(state);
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
                changed.insert(value);
            } else {
                plain.remove(&value);
                changed.remove(value);
            }
            assert!(changed.clone().take_sorted().iter().eq(&plain));
            assert!(changed.len() == plain.len() && changed.added.len() <= 2 * plain.len());
        }
    }
}
