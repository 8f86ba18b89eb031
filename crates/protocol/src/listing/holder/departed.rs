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
            let (entries, handles) = (hold.entries.len(), hold.entries.handles_of_workers());
            let has_let_go = hold.entries.remove_handles_of(&workers);
            self.handles -= handles - hold.entries.handles_of_workers();
            found.extend(has_let_go.then_some(value));
            looks = looks.saturating_sub(entries + 16 * usize::from(has_let_go));
        }
        found.sort_unstable();
        found.into_iter().for_each(|value| self.reduce(cx, value, |_, _| true));
        if self.departed.left > 0 {
            self.departed.in_this_pass = workers;
        }
    }
}
