//! A table whose keys count up from 1, and whose entries mostly leave in the order they came.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{Hash, Hasher},
};

/// The queue may have this many gaps, beyond three for each entry.
const GAPS_ALLOWED: usize = 16;

/// To move or free a longer one would hold the node up.
const LONGEST_QUEUE: usize = 1 << 16;

#[derive(Clone, Debug)]
pub(super) struct Numbered<V> {
    /// Those whose queues became that long. None is empty.
    earlier: Vec<Run<V>>,
    latest: Run<V>,
}

/// A queue, so that neighbours share cache lines. An entry that stays long after those behind it have
/// left moves aside, or it would keep all their places.
#[derive(Clone, Debug)]
struct Run<V> {
    last_number: u64,
    /// Ends at `last_number`.
    queue: VecDeque<Option<V>>,
    in_queue: usize,
    stragglers: BTreeMap<u64, V>,
}

impl<V> Numbered<V> {
    pub fn len(&self) -> usize {
        self.earlier.iter().chain([&self.latest]).map(Run::len).sum()
    }

    pub fn last_number(&self) -> u64 {
        self.latest.last_number
    }

    /// Gives the entry the next number.
    pub fn push(&mut self, entry: V) {
        if self.latest.queue.len() == LONGEST_QUEUE {
            let next = Run::after(self.last_number());
            self.earlier.push(std::mem::replace(&mut self.latest, next));
        }
        self.latest.push(entry);
    }

    pub fn remove(&mut self, number: u64) -> Option<V> {
        let index = self.earlier.partition_point(|run| run.last_number < number);
        let Some(run) = self.earlier.get_mut(index) else { return self.latest.remove(number) };
        let entry = run.remove(number);
        if run.len() == 0 {
            self.earlier.remove(index);
        }
        entry
    }

    /// In the order of their numbers.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.earlier.iter().chain([&self.latest]).flat_map(Run::iter)
    }
}

impl<V> Run<V> {
    fn after(last_number: u64) -> Self {
        Self { last_number, queue: VecDeque::new(), in_queue: 0, stragglers: BTreeMap::new() }
    }

    fn len(&self) -> usize {
        self.in_queue + self.stragglers.len()
    }

    fn push(&mut self, entry: V) {
        if self.queue.len() == self.queue.capacity() {
            self.queue.reserve_exact(self.queue.len() / 4 + 4);
        }
        self.queue.push_back(Some(entry));
        self.last_number += 1;
        self.in_queue += 1;
    }

    fn remove(&mut self, number: u64) -> Option<V> {
        let Some(place) = self.place(number) else { return self.stragglers.remove(&number) };
        let entry = self.queue.get_mut(place)?.take()?;
        self.in_queue -= 1;
        while let Some(front) = self.queue.front()
            && (front.is_none() || self.queue.len() > 4 * self.in_queue + GAPS_ALLOWED)
        {
            let number = self.first_number();
            if let Some(straggler) = self.queue.pop_front().flatten() {
                self.stragglers.insert(number, straggler);
                self.in_queue -= 1;
            }
        }
        if self.queue.capacity() > 4 * self.queue.len() + 32 {
            self.queue.shrink_to(2 * self.queue.len());
        }
        Some(entry)
    }

    fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        let queued = (self.first_number()..).zip(&self.queue);
        let queued = queued.filter_map(|(number, entry)| Some((number, entry.as_ref()?)));
        self.stragglers.iter().map(|(number, entry)| (*number, entry)).chain(queued)
    }

    fn first_number(&self) -> u64 {
        self.last_number + 1 - self.queue.len() as u64
    }

    fn place(&self, number: u64) -> Option<usize> {
        number.checked_sub(self.first_number())?.try_into().ok()
    }
}

impl<V> Default for Numbered<V> {
    fn default() -> Self {
        Self { earlier: Vec::new(), latest: Run::after(0) }
    }
}

impl<V: Hash> Hash for Numbered<V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.last_number(), self.len()).hash(state);
        self.iter().for_each(|entry| entry.hash(state));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_backlog_is_in_short_queues_that_go_as_they_empty() {
        let (mut table, count) = (Numbered::default(), 3 * LONGEST_QUEUE as u64 + 5);
        (1..=count).for_each(|number| table.push(number));
        assert_eq!((table.earlier.len(), table.last_number()), (3, count));
        let stay = || (1..=count).filter(|number| number % 1000 == 0);
        for number in (1..=count).rev().filter(|number| number % 1000 > 0) {
            assert_eq!([table.remove(number), table.remove(number)], [Some(number), None]);
        }
        assert!(table.iter().map(|(number, _)| number).eq(stay()));
        assert!(stay().all(|number| table.remove(number) == Some(number)));
        assert_eq!((table.len(), table.earlier.len(), table.remove(1)), (0, 0, None));
    }

    #[test]
    fn agrees_with_a_plain_map_and_stays_short_behind_stragglers() {
        let (mut table, mut plain) = (Numbered::default(), BTreeMap::new());
        for number in 1..=100_000u64 {
            table.push(!number);
            plain.insert(number, !number);
            // Most leave soon and out of order, some much later, and some never. Some never came.
            let soon = (number ^ 5).wrapping_sub(20);
            let leaving = [soon, number.wrapping_sub(5000), number + 1, 0];
            for (gone, stays_every) in leaving.into_iter().zip([50, 100, 7, 7]) {
                if gone % stays_every != 1 {
                    assert_eq!(table.remove(gone), plain.remove(&gone));
                }
            }
            assert_eq!(table.len(), plain.len());
            assert!(table.latest.queue.capacity() < 300);
        }
        assert!(plain.len() > 1000);
        assert!(table.iter().eq(plain.iter().map(|(number, entry)| (*number, entry))));
    }
}
