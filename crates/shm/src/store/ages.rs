//! How long each free page that must go back to the system has waited to be used again.

use std::{collections::VecDeque, ops::Range};

use super::stretches::Stretches;

/// Ages are counted in sweeps, and stop at the greatest.
pub(super) struct Ages(VecDeque<Stretches>);

impl Ages {
    pub fn up_to(greatest: usize) -> Self {
        Self(vec![Stretches::default(); greatest.max(1) + 1].into())
    }

    pub fn greatest(&self) -> usize {
        self.0.len() - 1
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(Stretches::bytes).sum()
    }

    pub fn insert(&mut self, pages: Range<u64>, age: usize) {
        self.0[age].insert(pages);
    }

    pub fn remove(&mut self, pages: &Range<u64>) {
        self.0.iter_mut().for_each(|of_one_age| of_one_age.remove(pages));
    }

    pub fn sweep(&mut self) {
        let mut oldest = self.0.pop_back().expect("there are at least two ages");
        self.0.push_front(Stretches::default());
        while let Some(pages) = oldest.pop() {
            self.insert(pages, self.greatest());
        }
    }

    /// The highest of the oldest stretches, because allocation works upwards, and its age.
    pub fn oldest(&self) -> Option<(Range<u64>, usize)> {
        let mut oldest_first = self.0.iter().enumerate().rev();
        oldest_first.find_map(|(age, set)| Some((set.last_starting_before(u64::MAX)?, age)))
    }
}
