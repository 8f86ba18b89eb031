//! The records of one group's values, in order, so that a pass over them can stop and go on.
//!
//! Invariant: `amiss` has exactly those whose bytes are not [`Bytes::Here`], and none of them is `doubted`.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    num::Wrapping,
    ops::Bound,
};

use crate::{Handle, ValueId};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Values {
    all: BTreeMap<ValueId, Stored>,
    amiss: BTreeSet<ValueId>,
    /// See [`crate::Node::doubt`].
    doubted: BTreeSet<ValueId>,
    /// How many there are of each size. A million different sizes would take 500 GB.
    sizes: BTreeMap<u64, u64>,
    /// It may wrap round, since a size is only an owner's word.
    bytes: Wrapping<u64>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Stored {
    pub size: u64,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Bytes {
    /// They are yet to come, so this node has confirmed nothing about the value.
    Awaited,
    Here,
    /// They were here, or their repair has stalled. The record counts, and they are being pulled.
    Unreadable,
    /// No keeper can read them.
    Lost,
}

impl Values {
    pub fn get(&self, value: &ValueId) -> Option<&Stored> {
        self.all.get(value)
    }

    pub fn insert(&mut self, value: ValueId, stored: Stored) -> Option<Stored> {
        self.note(value, stored.bytes);
        *self.sizes.entry(stored.size).or_default() += 1;
        self.bytes += stored.size;
        self.all.insert(value, stored).inspect(|old| self.uncount(old.size))
    }

    /// Returns whether there is such a value.
    pub fn set_bytes(&mut self, value: ValueId, bytes: Bytes) -> bool {
        let Some(stored) = self.all.get_mut(&value) else { return false };
        stored.bytes = bytes;
        self.note(value, bytes);
        true
    }

    /// Returns whether that is news.
    pub fn set_doubt(&mut self, value: ValueId, is_in_doubt: bool) -> bool {
        match is_in_doubt && self.get(&value).is_some_and(|stored| stored.bytes == Bytes::Here) {
            true => self.doubted.insert(value),
            false => self.doubted.remove(&value),
        }
    }

    pub fn doubted(&self) -> &BTreeSet<ValueId> {
        &self.doubted
    }

    pub fn without_doubts(self) -> Self {
        Self { doubted: BTreeSet::new(), ..self }
    }

    pub fn remove(&mut self, value: &ValueId) -> Option<Stored> {
        self.amiss.remove(value);
        self.doubted.remove(value);
        self.all.remove(value).inspect(|old| self.uncount(old.size))
    }

    pub fn pop_first(&mut self) -> Option<ValueId> {
        let (value, old) = self.all.pop_first()?;
        self.uncount(old.size);
        self.amiss.remove(&value);
        self.doubted.remove(&value);
        Some(value)
    }

    pub fn after(&self, after: Option<ValueId>) -> impl Iterator<Item = (Handle, Bytes)> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.all.range((start, Bound::Unbounded)).map(describe)
    }

    /// Those whose bytes are not here. It takes no look at the rest.
    pub fn amiss(&self) -> impl Iterator<Item = (Handle, Bytes)> {
        self.amiss.iter().map(|value| describe((value, &self.all[value])))
    }

    pub fn that_are(&self, bytes: Bytes) -> Vec<Handle> {
        let chosen = |(handle, own)| (own == bytes).then_some(handle);
        match bytes {
            Bytes::Here => self.after(None).filter_map(chosen).collect(),
            _ => self.amiss().filter_map(chosen).collect(),
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Of all of them, whether or not they are here.
    pub fn bytes(&self) -> u64 {
        self.bytes.0
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Each size, with how many have it.
    pub fn sizes(&self) -> impl Iterator<Item = (u64, u64)> {
        self.sizes.iter().map(|(size, count)| (*size, *count))
    }

    fn uncount(&mut self, size: u64) {
        self.bytes -= size;
        if let Entry::Occupied(count) = self.sizes.entry(size).and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
    }

    fn note(&mut self, value: ValueId, bytes: Bytes) {
        self.doubted.remove(&value);
        _ = if bytes == Bytes::Here { self.amiss.remove(&value) } else { self.amiss.insert(value) };
    }
}

fn describe((&value, stored): (&ValueId, &Stored)) -> (Handle, Bytes) {
    (Handle { value, size: stored.size, is_body: false }, stored.bytes)
}
