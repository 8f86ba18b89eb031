//! A list that never moves more than one chunk of its items to grow or shrink.

use std::{
    mem::replace,
    ops::{Index, IndexMut},
};

const CHUNK: usize = 1 << 14;

/// Every chunk but the last is full, and only the first can be empty.
#[derive(Clone, Debug)]
pub(super) struct Chunks<T>(Vec<Vec<T>>);

impl<T> Chunks<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * CHUNK + last.len())
    }

    pub fn get(&self, at: usize) -> Option<&T> {
        self.0.get(at / CHUNK)?.get(at % CHUNK)
    }

    pub fn push(&mut self, item: T) {
        if self.0.last().is_none_or(|last| last.len() == CHUNK) {
            self.0.reserve_exact(1);
            self.0.push(Vec::new());
        }
        let last = self.0.last_mut().expect("there is one by now");
        if last.len() == last.capacity() {
            last.reserve_exact((last.len() / 4 + 1).min(CHUNK - last.len()));
        }
        last.push(item);
    }

    /// The last item moves into the gap.
    pub fn swap_remove(&mut self, at: usize) -> T {
        let has_several = self.0.len() > 1;
        let last = self.0.last_mut().expect("it has that item");
        let item = last.pop().expect("it has that item");
        if last.is_empty() && has_several {
            self.0.pop();
        } else if last.capacity() > 64 && last.len() * 4 < last.capacity() {
            last.shrink_to(last.len() * 2);
        }
        if at == self.len() { item } else { replace(&mut self[at], item) }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten()
    }

    #[cfg(test)]
    pub fn capacity(&self) -> usize {
        self.0.iter().map(Vec::capacity).sum()
    }
}

impl<T> Index<usize> for Chunks<T> {
    type Output = T;

    fn index(&self, at: usize) -> &T {
        &self.0[at / CHUNK][at % CHUNK]
    }
}

impl<T> IndexMut<usize> for Chunks<T> {
    fn index_mut(&mut self, at: usize) -> &mut T {
        &mut self.0[at / CHUNK][at % CHUNK]
    }
}
