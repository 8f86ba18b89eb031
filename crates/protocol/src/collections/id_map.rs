//! A map for ids that are given out in turn, as those of a view's members and groups are.
//!
//! Every node copies, checks and walks each view, so this is one sorted array, which copies share until one changes.

use std::{fmt, ops::Index, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{GroupId, NodeId};

pub trait Id: Copy + Ord {
    fn number(self) -> u32;
}

impl Id for NodeId {
    #[inline]
    fn number(self) -> u32 {
        self.0
    }
}

impl Id for GroupId {
    #[inline]
    fn number(self) -> u32 {
        self.0
    }
}

/// A key is no further from either end than its number is, so only as many places are searched as there are gaps.
#[inline]
pub(super) fn place_among<K: Id>(keys: &[K], key: K) -> Option<usize> {
    let from_first = key.number().checked_sub(keys.first()?.number())? as usize;
    let to_last = keys.last()?.number().checked_sub(key.number())? as usize;
    let (low, high) = ((keys.len() - 1).saturating_sub(to_last), from_first.min(keys.len() - 1));
    Some(low + keys[low..=high].binary_search(&key).ok()?)
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct IdMap<K, V>(Arc<(Vec<K>, Vec<V>)>);

type Iter<'a, K, V> = std::iter::Zip<std::slice::Iter<'a, K>, std::slice::Iter<'a, V>>;

impl<K: Id, V> IdMap<K, V> {
    pub fn len(&self) -> usize {
        self.0.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.0.is_empty()
    }

    pub fn keys(&self) -> std::slice::Iter<'_, K> {
        self.0.0.iter()
    }

    pub fn values(&self) -> std::slice::Iter<'_, V> {
        self.0.1.iter()
    }

    pub fn iter(&self) -> Iter<'_, K, V> {
        self.keys().zip(self.values())
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.1.get(self.place_of(*key)?)
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.place_of(*key).is_some()
    }

    /// Each key whose value differs in the two maps, with both values.
    pub fn changes_to<'a>(&'a self, new: &'a Self) -> Vec<(K, Option<&'a V>, Option<&'a V>)>
    where
        V: PartialEq,
    {
        let (mut olds, mut news) = (self.iter().peekable(), new.iter().peekable());
        let mut changes = Vec::new();
        while let Some(key) = olds.peek().into_iter().chain(news.peek()).map(|it| *it.0).min() {
            let [old, new] =
                [&mut olds, &mut news].map(|rest| Some(rest.next_if(|it| *it.0 == key)?.1));
            if old != new {
                changes.push((key, old, new));
            }
        }
        changes
    }

    #[inline]
    fn place_of(&self, key: K) -> Option<usize> {
        place_among(&self.0.0, key)
    }
}

impl<K: Id, V: Clone> IdMap<K, V> {
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let place = self.place_of(*key)?;
        Some(&mut Arc::make_mut(&mut self.0).1[place])
    }

    pub fn insert(&mut self, key: K, value: V) {
        let (keys, values) = Arc::make_mut(&mut self.0);
        match keys.binary_search(&key) {
            Ok(place) => values[place] = value,
            Err(place) => {
                keys.insert(place, key);
                values.insert(place, value);
            }
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let place = self.place_of(*key)?;
        let (keys, values) = Arc::make_mut(&mut self.0);
        keys.remove(place);
        Some(values.remove(place))
    }
}

impl<K, V> Default for IdMap<K, V> {
    fn default() -> Self {
        Self(Arc::new((Vec::new(), Vec::new())))
    }
}

impl<K: Id, V> Index<&K> for IdMap<K, V> {
    type Output = V;

    #[inline]
    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has that id")
    }
}

impl<'a, K: Id, V> IntoIterator for &'a IdMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<K: Id, V> FromIterator<(K, V)> for IdMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|(key, _)| *key);
        entries.dedup_by_key(|(key, _)| *key);
        Self(Arc::new(entries.into_iter().unzip()))
    }
}

impl<K: Id + fmt::Debug, V: fmt::Debug> fmt::Debug for IdMap<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self).finish()
    }
}

impl<K: Id + Serialize, V: Serialize> Serialize for IdMap<K, V> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(self)
    }
}

impl<'de, K: Id + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for IdMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Vec::deserialize(input).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_is_a_map_and_its_copies_stay_as_they_were(
            edits in prop::collection::vec((0..30u32, prop::option::of(0..3u8)), 0..80),
        ) {
            let (mut plain, mut map) = (BTreeMap::new(), IdMap::default());
            for (key, new) in edits.into_iter().map(|(key, new)| (NodeId(key), new)) {
                let (before, old) = (map.clone(), plain.remove(&key));
                plain.extend(new.map(|value| (key, value)));
                match new {
                    Some(value) => map.insert(key, value),
                    None => prop_assert_eq!(map.remove(&key), old),
                }
                let change = (old != new).then_some((key, old.as_ref(), new.as_ref()));
                prop_assert_eq!(before.changes_to(&map), Vec::from_iter(change));
                prop_assert!(map.iter().eq(&plain));
                prop_assert!((0..31).map(NodeId).all(|key| map.get(&key) == plain.get(&key)));
            }
        }
    }
}
