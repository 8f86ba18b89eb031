//! The operators' questions that this node has yet to answer.
//!
//! Invariant: an answer is made after all who get it have asked, so it is as fresh as one of their own.
//! Any number of askers of one question therefore cost one look through the node's tables.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

/// Takes the answer, if there is one.
pub type Asker = Box<dyn FnOnce(Option<Vec<u8>>) + Send>;

/// Each is known by its JSON.
#[derive(Default)]
pub struct Questions {
    in_order: VecDeque<Vec<u8>>,
    askers: FxHashMap<Vec<u8>, Vec<Asker>>,
}

impl Questions {
    pub fn is_empty(&self) -> bool {
        self.in_order.is_empty()
    }

    pub fn push(&mut self, question: Vec<u8>, asker: Asker) {
        if !self.askers.contains_key(&question) {
            self.in_order.push_back(question.clone());
        }
        self.askers.entry(question).or_default().push(asker);
    }

    /// The oldest, with all who have asked it.
    pub fn pop(&mut self) -> Option<(Vec<u8>, Vec<Asker>)> {
        self.askers.remove_entry(&self.in_order.pop_front()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_questions_come_up_once_and_one_that_is_asked_later_comes_up_again() {
        let mut questions = Questions::default();
        [1, 2, 1].into_iter().for_each(|text| questions.push(vec![text], Box::new(drop)));
        let count = |(text, askers): (Vec<u8>, Vec<Asker>)| (text[0], askers.len());
        assert_eq!(questions.pop().map(count), Some((1, 2)));
        questions.push(vec![1], Box::new(drop));
        let rest: Vec<_> = std::iter::from_fn(|| questions.pop().map(count)).collect();
        assert_eq!(rest, [(2, 1), (1, 1)]);
    }
}
