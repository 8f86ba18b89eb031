//! An owner's search, in one epoch, for a readable copy of each value that it can't read itself.
//!
//! It asks every follower. One that lacks the value says so, and from then on pulls it only from the
//! owner. So its answer stays true for as long as the owner lacks the value too, and the follower is in
//! this epoch. In a later one it may be mended from another that has yet to answer. So if there are
//! several, all are asked twice: the second answers show that the first were all true at once.
//!
//! Invariant: a value is called lost only if, at one moment, nobody that the view names had it. An
//! absent keeper gives no answer, and may return with it.

use std::collections::BTreeMap;

use crate::{Flaw, Message, NodeId, ValueId, context::Context};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Inquiries {
    open: BTreeMap<ValueId, Inquiry>,
    /// A value can be mended and damaged again, and an answer about the first time is then void.
    last_round: u64,
}

#[derive(Clone, Debug, Hash)]
struct Inquiry {
    round: u64,
    /// Those that may still have it.
    awaited: Vec<NodeId>,
    /// Those to ask once more when all have answered.
    again: Vec<NodeId>,
    /// The owner has found no room for the value.
    lacks_room: bool,
}

impl Inquiries {
    /// Returns whether the value is lost, for want of anyone to ask.
    pub fn open(&mut self, cx: &mut Context, value: ValueId) -> bool {
        let followers = cx.view().groups[&value.group()].followers();
        let is_asked = |node: &NodeId| cx.is_member(*node) || !cx.has(Flaw::LoseWhileAbsent);
        let awaited: Vec<NodeId> = followers.filter(is_asked).collect();
        let again = if awaited.len() > 1 { awaited.clone() } else { Vec::new() };
        self.begin_round(cx, value, awaited, again)
    }

    /// A follower finds its own damage only when it reads its copy, so it may need asking again.
    pub fn ask(&self, cx: &mut Context, value: ValueId, follower: NodeId) {
        if let Some(inquiry) = self.open.get(&value).filter(|i| i.awaited.contains(&follower)) {
            cx.tell(follower, Message::Missing { value, round: inquiry.round });
        }
    }

    /// Returns whether the value is now lost.
    pub fn on_missing_too(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        value: ValueId,
        round: u64,
    ) -> bool {
        if let Some(inquiry) = self.open.get_mut(&value).filter(|inquiry| inquiry.round == round) {
            inquiry.awaited.retain(|node| *node != from);
        }
        self.go_on_if_answered(cx, value)
    }

    pub fn on_no_room(&mut self, value: ValueId) {
        self.open.entry(value).and_modify(|inquiry| inquiry.lacks_room = true);
    }

    /// Whether some value could not be mended here, though another keeper had it.
    pub fn lack_room(&self) -> bool {
        self.open.values().any(|inquiry| inquiry.lacks_room)
    }

    /// The value has been mended or freed.
    pub fn close(&mut self, value: ValueId) {
        self.open.remove(&value);
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    fn begin_round(
        &mut self,
        cx: &mut Context,
        value: ValueId,
        awaited: Vec<NodeId>,
        again: Vec<NodeId>,
    ) -> bool {
        self.last_round += 1;
        self.open.insert(
            value,
            Inquiry { round: self.last_round, awaited: awaited.clone(), again, lacks_room: false },
        );
        awaited.into_iter().for_each(|follower| self.ask(cx, value, follower));
        self.go_on_if_answered(cx, value)
    }

    fn go_on_if_answered(&mut self, cx: &mut Context, value: ValueId) -> bool {
        if self.open.get(&value).is_none_or(|inquiry| !inquiry.awaited.is_empty()) {
            return false;
        }
        let Inquiry { again, .. } = self.open.remove(&value).expect("it has just been seen");
        again.is_empty() || self.begin_round(cx, value, again, Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Step, fixture::*};

    #[test]
    fn an_answer_from_before_a_mending_does_not_lose_the_value() {
        let (mut inquiries, mut cx, value) = (Inquiries::default(), context(A), handle(1).value);
        assert!(!inquiries.open(&mut cx, value));
        inquiries.close(value);
        assert!(!inquiries.open(&mut cx, value));
        assert_eq!(cx.sent_to(B), [1, 2].map(|round| Message::Missing { value, round }));
        assert!(!inquiries.on_missing_too(&mut cx, B, value, 1));
        assert!(inquiries.on_missing_too(&mut cx, B, value, 2));
    }

    #[test]
    fn a_newcomer_does_not_answer_for_an_absent_keeper() {
        let (mut inquiries, mut cx, value) = (Inquiries::default(), context(A), handle(1).value);
        cx.change([Change::Expel(B)]);
        cx.step(Step::Recruit(Some(C)));
        assert!(!inquiries.open(&mut cx, value));
        assert!(!inquiries.on_missing_too(&mut cx, C, value, 1));
    }
}
