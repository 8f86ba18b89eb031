//! What is going to happen, in order of time and then of planning.

use std::{cmp::Reverse, collections::BinaryHeap};

use moorings_protocol::Time;

pub struct Agenda<T> {
    /// Nanoseconds, the order of planning, and an index into `items`.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    items: Vec<Option<T>>,
    vacant: Vec<usize>,
    planned: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), items: Vec::new(), vacant: Vec::new(), planned: 0 }
    }

    pub fn plan(&mut self, at: Time, item: T) {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.items.push(None);
            self.items.len() - 1
        });
        self.items[index] = Some(item);
        self.planned += 1;
        self.order.push(Reverse((at.as_nanos() as u64, self.planned, index)));
    }

    pub fn next_until(&mut self, until: Time) -> Option<(Time, T)> {
        let &Reverse((at, _, index)) = self.order.peek()?;
        let at = Some(Time::from_nanos(at)).filter(|at| *at <= until)?;
        self.order.pop();
        self.vacant.push(index);
        Some((at, self.items[index].take()?))
    }
}
