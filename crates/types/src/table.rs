//! The hash table for everything that grows with the load.

use std::{
    collections::hash_map::Entry,
    hash::{BuildHasher, Hash, Hasher},
    mem::take,
    ops::Index,
};

use rustc_hash::{FxBuildHasher, FxHashMap};

/// From this many entries on, a table is in parts, and growing it moves only one part's.
const SPLIT_AT: usize = 1 << 15;
const PARTS: usize = 256;

/// Unlike the standard table it behaves the same on every run, so a seed replays; it can itself be
/// hashed, so a model check can recognise a state; and its size follows its entries, not its age.
#[derive(Clone, Debug)]
pub struct Table<K, V> {
    /// Empty while there are parts.
    whole: FxHashMap<K, V>,
    parts: Vec<FxHashMap<K, V>>,
}

/// The capacity with which to rebuild a hash table that has run out of room.
///
/// Removals leave tombstones, which use up room too. Left to itself, a table that is over half full
/// would then double, which can come hours after its load has settled.
pub fn room_for(len: usize) -> usize {
    len + len / 3 + 1
}

impl<K: Copy + Ord + Hash, V> Table<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.parts.get(part_of(key)).unwrap_or(&self.whole).get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.part(key).get_mut(key)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.part_with_room(&key).insert(key, value)
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        self.part_with_room(&key).entry(key)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let part = self.part(key);
        let removed = part.remove(key);
        if part.capacity() > 64 && part.len() * 8 < part.capacity() {
            part.shrink_to(part.len() * 2);
        }
        if part.is_empty() && !self.parts.is_empty() && self.len() < SPLIT_AT / 8 {
            self.whole = take(&mut self.parts).into_iter().flatten().collect();
        }
        removed
    }

    /// The keys whose entries pass the test, in an order that does not depend on history.
    pub fn keys_where(&self, mut test: impl FnMut(K, &V) -> bool) -> Vec<K> {
        let mut keys: Vec<K> = self.iter().filter(|(k, v)| test(**k, v)).map(|e| *e.0).collect();
        keys.sort_unstable();
        keys
    }

    fn part(&mut self, key: &K) -> &mut FxHashMap<K, V> {
        self.parts.get_mut(part_of(key)).unwrap_or(&mut self.whole)
    }

    fn part_with_room(&mut self, key: &K) -> &mut FxHashMap<K, V> {
        if self.whole.len() >= SPLIT_AT {
            self.parts.resize_with(PARTS, FxHashMap::default);
            for (key, value) in take(&mut self.whole) {
                self.part(&key).insert(key, value);
            }
        }
        let part = self.part(key);
        if part.len() == part.capacity() {
            let old = take(part);
            part.reserve(room_for(old.len()));
            part.extend(old);
        }
        part
    }
}

/// Parts of equal size would all grow in the same turn, so the last gets about twice as many keys as the
/// first. A hash table uses the lowest and the highest bits of the hash, so this takes others.
fn part_of(key: &impl Hash) -> usize {
    let share = usize::from((FxBuildHasher.hash_one(key) >> 40) as u16);
    ((share * ((4 << 16) - share) / 3) * PARTS) >> 32
}

/// In an order that depends on history.
impl<K, V> Table<K, V> {
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.whole.iter().chain(self.parts.iter().flatten())
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub fn len(&self) -> usize {
        self.whole.len() + self.parts.iter().map(FxHashMap::len).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { whole: FxHashMap::default(), parts: Vec::new() }
    }
}

impl<K: Copy + Ord + Hash, V> Index<&K> for Table<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the table")
    }
}

impl<K: Ord + Hash, V: Hash> Hash for Table<K, V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mut entries: Vec<_> = self.iter().collect();
        entries.sort_unstable_by_key(|entry| entry.0);
        entries.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_one_is_in_small_parts_until_it_has_emptied() {
        let mut table = Table::default();
        (0..300_000u64).for_each(|key| _ = table.insert(key, !key));
        assert!(table.parts.iter().all(|part| (500..2500).contains(&part.len())));
        assert_eq!((table.len(), table.iter().count()), (300_000, 300_000));
        assert!((0..300_000).all(|key| table[&key] == !key && table.remove(&key) == Some(!key)));
        assert!(table.is_empty() && table.parts.is_empty());
    }

    #[test]
    fn keeps_its_size_while_keys_come_and_go() {
        let key = |step: u64| FxBuildHasher.hash_one(step.pow(2));
        let mut table = Table::default();
        (0..1200).for_each(|step| _ = table.insert(key(step), step));
        let capacity = table.whole.capacity();
        for step in 1200..1_000_000 {
            assert_eq!(table.remove(&key(step - 1200)), Some(step - 1200));
            match step / 100_000 % 2 {
                0 => _ = table.insert(key(step), step),
                _ => _ = table.entry(key(step)).or_insert(step),
            }
            assert!(table.whole.capacity() <= capacity, "it grew at step {step}");
        }
    }
}
