//! What a node keeps for each peer, and looks up for every message.
//!
//! It is laid out as an [`IdMap`](super::id_map::IdMap) is, and not shared. A look-up reads only the
//! keys, which stay in the cache, where a tree's nodes don't. See
//! journal/decisions/small-savings.md.

use std::ops::Index;

use super::id_map::{Id, place_among};

/// Sorted by key.
#[derive(Clone, Debug, Hash)]
pub(crate) struct IdTable<K, V> {
    keys: Vec<K>,
    values: Vec<V>,
}

impl<K: Id, V> IdTable<K, V> {
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.keys.iter()
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.values.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.values.iter_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.keys.iter().zip(&self.values)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.keys.iter().zip(&mut self.values)
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        place_among(&self.keys, *key).is_some()
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(place_among(&self.keys, *key)?)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.values.get_mut(place_among(&self.keys, *key)?)
    }

    #[inline]
    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        let place = place_among(&self.keys, key).unwrap_or_else(|| self.add(key, V::default()));
        &mut self.values[place]
    }

    pub fn remove(&mut self, key: &K) {
        if let Some(place) = place_among(&self.keys, *key) {
            self.keys.remove(place);
            self.values.remove(place);
        }
    }

    /// Asks once about each entry, in order.
    pub fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        let mut keys = std::mem::take(&mut self.keys).into_iter();
        self.values.retain_mut(|value| {
            let key = keys.next().expect("every value has a key");
            let is_kept = keep(&key, value);
            self.keys.extend(is_kept.then_some(key));
            is_kept
        });
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    #[cold]
    fn add(&mut self, key: K, value: V) -> usize {
        let place = self.keys.partition_point(|other| *other < key);
        if self.values.len() == self.values.capacity() {
            self.values.reserve_exact(self.values.len() / 4 + 1);
        }
        self.keys.insert(place, key);
        self.values.insert(place, value);
        place
    }
}

impl<K, V> Default for IdTable<K, V> {
    fn default() -> Self {
        Self { keys: Vec::new(), values: Vec::new() }
    }
}

impl<K: Id, V> Index<&K> for IdTable<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the table has that id")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::NodeId;

    proptest! {
        #[test]
        fn it_agrees_with_a_plain_map(edits in prop::collection::vec((0..30u32, 0..8u32), 0..120)) {
            let (mut plain, mut table) = (BTreeMap::<_, u32>::new(), IdTable::<_, u32>::default());
            for (key, edit) in edits.into_iter().map(|(key, edit)| (NodeId(key), edit)) {
                let keep = |other: &NodeId, value: &mut u32| {
                    *value += other.0;
                    other.0 % 5 != key.0 % 5
                };
                match edit {
                    0 => {
                        plain.retain(keep);
                        table.retain(keep);
                    }
                    1 => {
                        plain.remove(&key);
                        table.remove(&key);
                    }
                    _ => {
                        *plain.entry(key).or_default() += edit;
                        *table.get_or_default(key) += edit;
                    }
                }
                prop_assert!(table.iter().eq(&plain));
                prop_assert!((0..31).map(NodeId).all(|key| table.get(&key) == plain.get(&key)));
            }
        }
    }
}
