//! Releasing the handles of workers that have gone, in a pass that takes a slice at a time.
//!
//! Invariant: a worker is in a whole pass, which began after it had gone.

use std::{collections::BTreeSet, mem::take};

use super::Holdings;
use crate::context::Context;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Departed {
    in_this_pass: BTreeSet<u32>,
    in_the_next: BTreeSet<u32>,
    /// How many holds this pass has yet to look at.
    left: usize,
}

impl Holdings {
    /// What the workers had sent stays held until it is covered.
    pub fn release_handles_of(&mut self, cx: &mut Context, workers: &BTreeSet<u32>) {
        self.departed.in_the_next.extend(workers);
        self.release_some(cx);
    }

    pub(super) fn is_releasing(&self) -> bool {
        self.departed.left > 0 || !self.departed.in_the_next.is_empty()
    }

    pub(super) fn release_some(&mut self, cx: &mut Context) {
        if !self.is_releasing() {
            return;
        }
        let Departed { in_this_pass, in_the_next, left } = &mut self.departed;
        if *left == 0 {
            (*in_this_pass, *left) = (take(in_the_next), self.holds.len());
        }
        let (workers, mut found) = (take(in_this_pass), Vec::new());
        // A look at a hold costs a small part of what it takes to free its value.
        let mut looks = cx.settings().slice_limit * 16;
        while looks > 0
            && let Some((value, hold)) = self.holds.next_in_pass(left)
        {
            let before = found.len();
            found.extend(hold.entries.holders_among(&workers).map(|holder| (value, holder)));
            let count = found.len() - before;
            looks = looks.saturating_sub(hold.entries.len() + 16 * usize::from(count > 0));
        }
        found.sort_unstable();
        for (value, holder) in found {
            self.reduce(cx, value, holder, |entries| entries.remove_handles(holder));
        }
        if self.departed.left > 0 {
            self.departed.in_this_pass = workers;
        }
    }
}
