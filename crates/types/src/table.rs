//! The hash table for everything that grows with the load.

use std::{
    collections::hash_map::Entry,
    hash::{Hash, Hasher},
    mem::take,
    ops::{Deref, DerefMut},
};

use rustc_hash::FxHashMap;

/// Unlike the standard table it behaves the same on every run, so a seed replays; it can itself be
/// hashed, so a model check can recognise a state; and its size follows its entries, not its age.
#[derive(Clone, Debug)]
pub struct Table<K, V>(FxHashMap<K, V>);

/// The capacity with which to rebuild a hash table that has run out of room.
///
/// Removals leave tombstones, which use up room too. Left to itself, a table that is over half full
/// would then double, which can come hours after its load has settled.
pub fn room_for(len: usize) -> usize {
    len + len / 3 + 1
}

impl<K: Copy + Ord + Hash, V> Table<K, V> {
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.make_room();
        self.0.insert(key, value)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.make_room();
        self.0.entry(key)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let removed = self.0.remove(key);
        if self.0.capacity() > 64 && self.0.len() * 8 < self.0.capacity() {
            self.0.shrink_to(self.0.len() * 2);
        }
        removed
    }

    /// The keys whose entries pass the test, in an order that does not depend on history.
    pub fn keys_where(&self, mut test: impl FnMut(K, &V) -> bool) -> Vec<K> {
        let mut keys: Vec<K> = self.0.iter().filter(|(k, v)| test(**k, v)).map(|e| *e.0).collect();
        keys.sort_unstable();
        keys
    }

    fn make_room(&mut self) {
        if self.0.len() == self.0.capacity() {
            let old = take(&mut self.0);
            self.0.reserve(room_for(old.len()));
            self.0.extend(old);
        }
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = FxHashMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for Table<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

impl<K: Ord + Hash, V: Hash> Hash for Table<K, V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mut entries: Vec<_> = self.0.iter().collect();
        entries.sort_unstable_by_key(|entry| entry.0);
        entries.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use std::hash::BuildHasher;

    use rustc_hash::FxBuildHasher;

    use super::*;

    #[test]
    fn keeps_its_size_while_keys_come_and_go() {
        let key = |step: u64| FxBuildHasher.hash_one(step.pow(2));
        let mut table = Table::default();
        (0..1200).for_each(|step| _ = table.insert(key(step), step));
        let capacity = table.capacity();
        for step in 1200..1_000_000 {
            assert_eq!(table.remove(&key(step - 1200)), Some(step - 1200));
            match step / 100_000 % 2 {
                0 => _ = table.insert(key(step), step),
                _ => _ = table.entry(key(step)).or_insert(step),
            }
            assert!(table.capacity() <= capacity, "it grew at step {step}");
        }
    }
}
