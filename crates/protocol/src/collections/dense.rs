//! The table for large entries that are counted in thousands: holds and records.

use std::{
    hash::{BuildHasher, Hash, Hasher},
    mem::replace,
    ops::Index,
};

use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;

use super::chunks::Chunks;
use crate::room_for;

/// From this many entries on, the index is in parts, and growing it moves only one part's keys.
const SPLIT_AT: usize = 4096;
const PARTS: usize = 64;

/// While keys come and go, a hash table settles at under half full. So here its buckets hold only
/// positions, and the entries lie side by side. Otherwise it is like [`crate::Table`].
#[derive(Clone, Debug)]
pub(crate) struct DenseTable<K, V> {
    entries: Chunks<(K, V)>,
    index: Vec<HashTable<u32>>,
}

fn hash(key: &impl Hash) -> u64 {
    FxBuildHasher.hash_one(key)
}

impl<K: Copy + Ord + Hash, V> DenseTable<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.position(key).map(|at| &self.entries[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.position(key).map(|at| &mut self.entries[at].1)
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.get_or_insert_with(key, V::default)
    }

    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        let at = self.position(&key).unwrap_or_else(|| {
            if self.entries.len() == SPLIT_AT && self.index.len() == 1 {
                self.index = vec![HashTable::new(); PARTS];
                (0..SPLIT_AT).for_each(|at| self.add_to_index(at));
            }
            self.entries.push((key, new()));
            self.add_to_index(self.entries.len() - 1);
            self.entries.len() - 1
        });
        &mut self.entries[at].1
    }

    /// The last entry moves into the gap.
    pub fn remove(&mut self, key: &K) {
        let (part, entries) = (self.part(key), &self.entries);
        let is_key = |&at: &u32| entries[at as usize].0 == *key;
        let Ok(found) = self.index[part].find_entry(hash(key), is_key) else { return };
        let (gap, last) = (found.remove().0, entries.len() as u32 - 1);
        let positions = &mut self.index[part];
        if positions.capacity() > 64 && positions.len() * 8 < positions.capacity() {
            positions.shrink_to(positions.len() * 2, |&at| hash(&entries[at as usize].0));
        }

        self.entries.swap_remove(gap as usize);
        if let Some((moved, _)) = self.entries.get(gap as usize) {
            let part = self.part(moved);
            let position = self.index[part].find_mut(hash(moved), |&at| at == last);
            *position.expect("every entry is in the index") = gap;
        }
    }

    /// In an order that depends on history.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.iter().map(|(_, value)| value)
    }

    /// One step of a pass, whose `left` begins as the table's length. The table may change between steps.
    /// Entries move only towards the front, so each that was there from the start comes at least once.
    pub fn next_in_pass(&mut self, left: &mut usize) -> Option<(K, &mut V)> {
        *left = self.len().min(*left);
        *left = left.checked_sub(1)?;
        let (key, value) = &mut self.entries[*left];
        Some((*key, value))
    }

    /// The keys whose entries pass the test, sorted.
    pub fn keys_where(&self, mut test: impl FnMut(K, &V) -> bool) -> Vec<K> {
        let mut keys: Vec<K> =
            self.entries.iter().filter(|e| test(e.0, &e.1)).map(|e| e.0).collect();
        keys.sort_unstable();
        keys
    }

    /// A hash table uses the lowest and the highest bits of the hash, so this takes others.
    fn part(&self, key: &K) -> usize {
        (hash(key) >> 48) as usize & (self.index.len() - 1)
    }

    fn position(&self, key: &K) -> Option<usize> {
        let is_key = |&at: &u32| self.entries[at as usize].0 == *key;
        self.index[self.part(key)].find(hash(key), is_key).map(|&at| at as usize)
    }

    fn add_to_index(&mut self, at: usize) {
        let (part, entries) = (self.part(&self.entries[at].0), &self.entries);
        let hash_at = |&at: &u32| hash(&entries[at as usize].0);
        let at = u32::try_from(at).expect("memory runs out first");
        let positions = &mut self.index[part];
        if positions.len() == positions.capacity() {
            for at in replace(positions, HashTable::with_capacity(room_for(positions.len()))) {
                positions.insert_unique(hash_at(&at), at, hash_at);
            }
        }
        positions.insert_unique(hash_at(&at), at, hash_at);
    }
}

impl<K, V> Default for DenseTable<K, V> {
    fn default() -> Self {
        Self { entries: Chunks::new(), index: vec![HashTable::new()] }
    }
}

impl<K: Copy + Ord + Hash, V> Index<&K> for DenseTable<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key is in the table")
    }
}

impl<K: Ord + Hash, V: Hash> Hash for DenseTable<K, V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mut entries: Vec<_> = self.entries.iter().collect();
        entries.sort_unstable_by_key(|entry| &entry.0);
        entries.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{GroupId, ValueId};

    #[test]
    fn agrees_with_a_plain_map_while_it_grows_and_shrinks() {
        let (mut table, mut plain) = (DenseTable::<ValueId, u64>::default(), BTreeMap::new());
        for step in 0..600_000u64 {
            let random = hash(&step.pow(2)) >> 8;
            let key = ValueId::new(GroupId(random as u32 % 40), random / 40 % 1000);
            if (step % 10 < 7) && step < 200_000 {
                *table.get_or_default(key) += step;
                *plain.entry(key).or_default() += step;
            } else {
                table.remove(&key);
                plain.remove(&key);
            }
            assert_eq!((table.len(), table.get(&key)), (plain.len(), plain.get(&key)));
            if step == 199_999 {
                assert!(plain.iter().all(|(key, value)| table[key] == *value));
                let fullest = table.index.iter().map(HashTable::len).max().unwrap();
                assert!(fullest < 2 * table.len() / PARTS);
            }
        }
        assert!(table.entries.capacity() < SPLIT_AT);
    }

    #[test]
    fn its_index_keeps_its_size_while_keys_come_and_go() {
        let key = |step: u64| hash(&step.pow(2));
        let mut table = DenseTable::<u64, ()>::default();
        (0..1200).for_each(|step| _ = table.get_or_default(key(step)));
        let capacity = table.index[0].capacity();
        for step in 1200..1_000_000 {
            table.remove(&key(step - 1200));
            table.get_or_default(key(step));
            assert!(table.len() == 1200 && table.index[0].capacity() <= capacity, "step {step}");
        }
    }
}
