//! Replication as a group's owner sees it, in one epoch: what its followers have yet to confirm.
//!
//! Invariant: nothing is called saved, and no answer leaves, until everyone that the view names has
//! confirmed it. That includes an absent keeper, which confirms nothing. So whichever keeper owns
//! the group next, however late, agrees with all that was said. Only a load that is taken back is
//! answered sooner, once its ticket has ended: that answer promises nothing. And a [check](super::checks)
//! changes nothing, so a yes waits only while some keeper may have freed its values.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{
    checks::{Check, Checks},
    inquiries::Inquiries,
    saves::{Save, Saves},
};
use crate::{
    Flaw, Group, GroupId, Handle, Message, NodeId, TicketId, TicketOp, ValueId, ValuePage,
    context::{Context, Signal},
};

#[derive(Clone, Debug, Hash)]
pub(super) struct Owner {
    pub inquiries: Inquiries,
    /// The open tickets that no answer has confirmed, with who asked and their values in this group.
    /// No worker has their bytes. That stays true in a later epoch only if this node still owns it.
    pub unconfirmed: BTreeMap<TicketId, (NodeId, Vec<ValueId>)>,
    pub saves: Saves,
    pub checks: Checks,
    group: GroupId,
    followers: Vec<Follower>,
    /// The puts that are not yet saved, and who has yet to confirm each.
    puts: BTreeMap<ValueId, Vec<NodeId>>,
    mirrors_sent: u64,
    /// The numbers of those that change a ticket, until every follower has confirmed them.
    changes: VecDeque<(u64, TicketId)>,
    /// By how many mirrors the followers must first confirm.
    answers: BTreeMap<u64, Vec<Answer>>,
    /// Those of them that call a value lost.
    losses_to_tell: BTreeSet<(NodeId, ValueId)>,
}

#[derive(Clone, Debug, Hash)]
struct Follower {
    node: NodeId,
    is_keeper: bool,
    has_inventory: bool,
    /// The values that it has only the records of.
    lacks: BTreeSet<ValueId>,
    /// Those that it has been asked to pull no more, each with whether it has agreed.
    forgoes: BTreeMap<ValueId, bool>,
    mirrors_confirmed: u64,
}

impl Follower {
    /// It has the value after all, or never will.
    fn stop_lacking(&mut self, value: ValueId) {
        self.lacks.remove(&value);
        self.forgoes.remove(&value);
    }
}

/// An answer about a ticket or a lost value, which waits for the followers.
#[derive(Clone, Debug, Hash)]
struct Answer {
    asker: NodeId,
    message: Message,
    /// The open ticket that it confirms, if it does.
    saved: Option<TicketId>,
}

impl Owner {
    /// Begins an epoch by telling the followers to keep exactly this. The `puts` are not yet saved.
    pub fn begin(
        cx: &mut Context,
        id: GroupId,
        group: &Group,
        puts: Vec<Handle>,
        page: ValuePage,
    ) -> Self {
        let is_awaited = |node: &NodeId| cx.is_member(*node) || !cx.has(Flaw::IgnoreAbsent);
        let followers = group.followers().filter(is_awaited).map(|node| Follower {
            node,
            is_keeper: group.keepers.contains(&node),
            has_inventory: false,
            lacks: BTreeSet::new(),
            forgoes: BTreeMap::new(),
            mirrors_confirmed: 0,
        });
        let mut owner = Self {
            inquiries: Inquiries::default(),
            unconfirmed: BTreeMap::new(),
            saves: Saves::default(),
            checks: Checks::default(),
            group: id,
            followers: followers.collect(),
            puts: BTreeMap::new(),
            mirrors_sent: 0,
            changes: VecDeque::new(),
            answers: BTreeMap::new(),
            losses_to_tell: BTreeSet::new(),
        };
        owner.tell_followers(cx, &Message::Inventory { group: id, puts: puts.clone(), page });
        puts.into_iter().for_each(|put| owner.await_put(cx, put.value));
        owner
    }

    /// Leads to [`Signal::Saved`] once the followers have the value.
    pub fn save(&mut self, cx: &mut Context, handle: Handle) {
        self.tell_followers(cx, &Message::Keep(handle));
        self.await_put(cx, handle.value);
    }

    pub fn end_put(&mut self, value: ValueId) {
        self.puts.remove(&value);
    }

    /// The link keeps this behind the `Keep` or the inventory that it undoes.
    pub fn free(&mut self, cx: &mut Context, value: ValueId) {
        self.tell_followers(cx, &Message::Free(value));
        self.inquiries.close(value);
        self.followers.iter_mut().for_each(|follower| follower.stop_lacking(value));
    }

    /// Any later answer waits until the followers know, so that it binds the next owner too.
    pub fn lose(&mut self, cx: &mut Context, handle: Handle) {
        self.tell_followers(cx, &Message::Lose(handle));
        self.followers.iter_mut().for_each(|follower| follower.stop_lacking(handle.value));
        self.mirror(cx, TicketOp::Nothing, Vec::new());
    }

    /// A fetch asks again and again, and is answered once.
    pub fn answer_lost(&mut self, cx: &mut Context, asker: NodeId, value: ValueId) {
        if self.losses_to_tell.insert((asker, value)) {
            self.answer(cx, asker, Message::Lost(value));
        }
    }

    /// Tells the followers to apply the op too.
    pub fn mirror(&mut self, cx: &mut Context, op: TicketOp, values: Vec<ValueId>) {
        if let TicketOp::End(id) = &op {
            self.unconfirmed.remove(id);
        }
        self.mirrors_sent += 1;
        if !self.followers.is_empty() {
            self.changes.extend(op.ticket().map(|id| (self.mirrors_sent, id)));
        }
        self.tell_followers(cx, &Message::Mirror { group: self.group, op, values });
    }

    /// Sends an answer once the followers have confirmed all that was mirrored so far.
    pub fn answer(&mut self, cx: &mut Context, asker: NodeId, message: Message) {
        self.queue(cx, Answer { asker, message, saved: None });
    }

    /// The same for an answer without which no worker can be given the ticket.
    pub fn answer_save(&mut self, cx: &mut Context, save: &Save, message: Message) {
        let saved = (!save.is_published).then_some(save.ticket);
        self.queue(cx, Answer { asker: save.asker, message, saved });
    }

    /// Says that some values are here, as soon as no keeper can have freed them.
    pub fn answer_yes(&mut self, cx: &mut Context, check: Check) {
        self.checks.add(check);
        self.release_answers(cx);
    }

    /// Ends the tickets whose makers' nodes have been expelled unanswered, and gives them.
    pub fn end_unanswered_saves(&mut self, cx: &mut Context) -> Vec<(TicketId, Vec<ValueId>)> {
        let orphans = self.unconfirmed.iter().filter(|(_, (asker, _))| !cx.is_member(*asker));
        let tickets: Vec<_> = orphans.map(|(id, (_, values))| (*id, values.clone())).collect();
        for (id, values) in &tickets {
            self.mirror(cx, TicketOp::End(*id), values.clone());
        }
        tickets
    }

    pub fn on_lacks(&mut self, from: NodeId, value: ValueId) {
        let follower = self.followers.iter_mut().filter(|follower| follower.node == from);
        follower.for_each(|follower| _ = follower.lacks.insert(value));
    }

    /// A backup that is being drained can leave without a value that its successor lacks too. But first it
    /// must stop pulling that, or it might get the last copy just as it loses its place.
    pub fn ask_leavers_to_forgo(&mut self, cx: &mut Context) {
        if self.followers.len() < cx.view().copies {
            return;
        }
        for index in 0..self.followers.len() {
            let leaver = &self.followers[index];
            if !(leaver.is_keeper && leaver.has_inventory) || cx.view().is_staying(leaver.node) {
                continue;
            }
            let stays = |other: &&Follower| other.has_inventory && cx.view().is_staying(other.node);
            let lacked =
                self.followers.iter().filter(stays).flat_map(|other| &other.lacks & &leaver.lacks);
            for value in Vec::from_iter(lacked) {
                let leaver = &mut self.followers[index];
                leaver.forgoes.entry(value).or_insert_with(|| {
                    cx.tell(leaver.node, Message::Forgo(value));
                    false
                });
            }
        }
    }

    pub fn on_forgone(&mut self, cx: &mut Context, from: NodeId, value: ValueId) {
        let follower =
            self.followers.iter_mut().filter(|f| f.node == from && f.lacks.contains(&value));
        follower.for_each(|follower| _ = follower.forgoes.insert(value, true));
        cx.want_view();
    }

    /// Each backup that has been asked to forgo a value, with the followers that have all it can ever have.
    pub fn leavers(&self) -> BTreeMap<NodeId, Vec<NodeId>> {
        let successors = |leaver: &Follower| {
            let is_forgone = |value| leaver.forgoes.get(value) == Some(&true);
            let others = self.followers.iter().filter(|f| f.node != leaver.node && f.has_inventory);
            (
                leaver.node,
                others.filter(|f| f.lacks.iter().all(is_forgone)).map(|f| f.node).collect(),
            )
        };
        self.followers.iter().filter(|f| !f.forgoes.is_empty()).map(successors).collect()
    }

    pub fn on_kept(&mut self, cx: &mut Context, from: NodeId, value: ValueId) {
        let follower = self.followers.iter_mut().filter(|follower| follower.node == from);
        follower.for_each(|follower| follower.stop_lacking(value));
        if let Some(awaited) = self.puts.get_mut(&value) {
            awaited.retain(|node| *node != from);
            self.end_put_if_saved(cx, value);
        }
    }

    pub fn on_synced(&mut self, cx: &mut Context, from: NodeId) {
        for follower in self.followers.iter_mut().filter(|follower| follower.node == from) {
            follower.has_inventory = true;
            if !follower.is_keeper {
                cx.want_view();
            }
        }
        self.release_answers(cx);
    }

    pub fn on_mirrored(&mut self, cx: &mut Context, from: NodeId) {
        let follower = self.followers.iter_mut().filter(|follower| follower.node == from);
        follower.for_each(|follower| follower.mirrors_confirmed += 1);
        let confirmed = self.followers.iter().map(|follower| follower.mirrors_confirmed).min();
        self.changes.drain(..self.changes.partition_point(|(at, _)| Some(*at) <= confirmed));
        self.release_answers(cx);
    }

    /// Whether there is a newcomer that has everything, but for what it has said it lacks. It has the
    /// inventory, and nothing since was confirmed to anyone without it.
    pub fn is_newcomer_ready(&self) -> bool {
        self.followers.iter().any(|follower| !follower.is_keeper && follower.has_inventory)
    }

    /// The followers that have confirmed the inventory.
    pub fn informed(&self) -> impl Iterator<Item = NodeId> {
        self.followers.iter().filter(|follower| follower.has_inventory).map(|f| f.node)
    }

    /// The followers that lack the bytes of some value.
    pub fn lacking(&self) -> impl Iterator<Item = NodeId> {
        self.followers.iter().filter(|follower| !follower.lacks.is_empty()).map(|f| f.node)
    }

    /// At most how many values are lacked by this node or those backups. Each says so anew in each epoch.
    pub fn values_in_doubt(&self, is_heard: impl Fn(&NodeId) -> bool) -> usize {
        let backups = self.followers.iter().filter(|f| f.is_keeper && is_heard(&f.node));
        let lacked = backups.map(|f| if f.has_inventory { f.lacks.len() } else { usize::MAX });
        lacked.fold(self.inquiries.len(), usize::saturating_add)
    }

    pub fn is_lacked_by_a_backup(&self, value: ValueId) -> bool {
        self.followers.iter().any(|follower| follower.is_keeper && follower.lacks.contains(&value))
    }

    /// Whether there are so many keepers, this node included, and each has said what it lacks.
    pub fn has_keepers(&self, cx: &Context, count: usize) -> bool {
        1 + self.followers.iter().filter(|follower| follower.is_keeper).count() >= count
            && (self.is_informed() || cx.has(Flaw::AnswerBeforeInventory))
    }

    /// How many backups have not said that they lack the value.
    pub fn backups_of(&self, value: ValueId) -> usize {
        self.followers.iter().filter(|f| f.is_keeper && !f.lacks.contains(&value)).count()
    }

    pub fn is_saving(&self, value: ValueId) -> bool {
        self.puts.contains_key(&value)
    }

    pub fn puts(&self) -> impl Iterator<Item = ValueId> {
        self.puts.keys().copied()
    }

    /// What any follower lacks.
    pub fn lacked(&self) -> impl Iterator<Item = ValueId> {
        self.followers.iter().flat_map(|follower| &follower.lacks).copied()
    }

    pub fn lacked_by(&self, node: NodeId) -> impl Iterator<Item = ValueId> {
        self.followers.iter().filter(move |it| it.node == node).flat_map(|it| &it.lacks).copied()
    }

    pub fn unsaved_puts(&self) -> usize {
        self.puts.len()
    }

    pub fn unsaved(&self) -> impl Iterator<Item = ValueId> {
        self.puts.keys().copied()
    }

    /// Who has yet to confirm this put.
    pub fn awaited_for(&self, value: ValueId) -> &[NodeId] {
        self.puts.get(&value).map_or(&[], Vec::as_slice)
    }

    /// Whether every follower has all that this node has mirrored of a ticket. A newcomer must too,
    /// since it may be promoted on the strength of an inventory that came before.
    pub fn is_confirmed(&self, ticket: TicketId) -> bool {
        self.is_informed() && self.changes.iter().all(|(_, id)| *id != ticket)
    }

    pub fn len(&self) -> usize {
        self.puts.len()
            + self.answers.values().map(Vec::len).sum::<usize>()
            + self.changes.len()
            + self.inquiries.len()
            + self.unconfirmed.len()
            + self.saves.len()
            + self.checks.len()
            + self.followers.iter().map(|follower| follower.lacks.len()).sum::<usize>()
    }

    fn queue(&mut self, cx: &mut Context, answer: Answer) {
        let mirrors_needed = if cx.has(Flaw::TicketWithoutBackup) { 0 } else { self.mirrors_sent };
        self.answers.entry(mirrors_needed).or_default().push(answer);
        self.release_answers(cx);
    }

    fn await_put(&mut self, cx: &mut Context, value: ValueId) {
        let is_awaited = |follower: &&Follower| follower.is_keeper || !cx.has(Flaw::IgnoreNewcomer);
        self.puts.insert(value, self.followers.iter().filter(is_awaited).map(|f| f.node).collect());
        self.end_put_if_saved(cx, value);
    }

    /// With too few keepers it waits for the epoch in which the newcomer is one.
    fn end_put_if_saved(&mut self, cx: &mut Context, value: ValueId) {
        let keepers = 1 + self.followers.iter().filter(|follower| follower.is_keeper).count();
        let is_saved = self.puts[&value].is_empty() && keepers >= cx.view().copies;
        if is_saved || cx.has(Flaw::SavedWithoutBackup) {
            cx.signal(Signal::Saved(value));
        }
    }

    /// A newcomer can't own the group until it has the inventory, so nothing waits for that.
    fn is_informed(&self) -> bool {
        self.followers.iter().all(|follower| follower.has_inventory || !follower.is_keeper)
    }

    fn release_answers(&mut self, cx: &mut Context) {
        let awaited =
            self.followers.iter().filter(|f| f.is_keeper || !cx.has(Flaw::IgnoreNewcomer));
        let confirmed =
            awaited.map(|follower| follower.mirrors_confirmed).min().unwrap_or(u64::MAX);
        if self.is_informed() || cx.has(Flaw::AnswerBeforeInventory) {
            self.checks.answer_all(cx);
            while let Some(due) = self.answers.first_entry().filter(|due| *due.key() <= confirmed) {
                for Answer { asker, message, saved } in due.remove() {
                    saved.and_then(|id| self.unconfirmed.remove(&id));
                    if let Message::Lost(value) = message {
                        self.losses_to_tell.remove(&(asker, value));
                    }
                    cx.tell(asker, message);
                }
            }
        }
    }

    pub fn tell_followers(&self, cx: &mut Context, message: &Message) {
        self.followers.iter().for_each(|follower| cx.tell(follower.node, message.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Sequel, Step, fixture::*};

    const YES: Message = Message::Answer { token: 1, are_there: true, lost: Vec::new() };

    fn owner(cx: &mut Context) -> Owner {
        let group = cx.group();
        let (values, lost, sequel) = (Vec::new(), Vec::new(), Sequel::Tickets(Default::default()));
        Owner::begin(cx, GROUP, &group, Vec::new(), ValuePage { values, lost, sequel })
    }

    #[test]
    fn an_answer_waits_for_the_newcomer_but_not_for_its_inventory() {
        let mut cx = context(A);
        cx.step(Step::Recruit(Some(C)));
        let mut owner = owner(&mut cx);
        owner.mirror(&mut cx, TicketOp::End(TICKET), Vec::new());
        owner.answer(&mut cx, D, YES);
        owner.on_synced(&mut cx, B);
        owner.on_mirrored(&mut cx, B);
        assert_eq!(cx.sent_to(D), []);
        owner.on_mirrored(&mut cx, C);
        assert_eq!((cx.sent_to(D), owner.is_newcomer_ready()), (vec![YES], false));
    }

    /// Looking through them for each new one, and for each confirmation, would take minutes.
    #[test]
    fn it_keeps_up_with_answers_that_wait_for_a_paused_backup() {
        const COUNT: usize = 400_000;
        let (mut cx, began) = (context(A), std::time::Instant::now());
        let mut owner = owner(&mut cx);
        owner.on_synced(&mut cx, B);
        for step in 0..2 * COUNT {
            if step < COUNT {
                owner.mirror(&mut cx, TicketOp::Nothing, Vec::new());
                owner.answer(&mut cx, D, YES);
            } else {
                owner.on_mirrored(&mut cx, B);
            }
            assert!(began.elapsed().as_secs() < 20, "the node would have lost its lease");
        }
        assert_eq!((cx.sent_to(D).len(), owner.len()), (COUNT, 0));
    }

    #[test]
    fn an_operators_cancel_waits_for_the_newcomer_too() {
        let mut cx = context(A);
        cx.step(Step::Recruit(Some(C)));
        let mut owner = owner(&mut cx);
        owner.mirror(&mut cx, TicketOp::End(TICKET), Vec::new());
        [B, C].into_iter().for_each(|follower| owner.on_synced(&mut cx, follower));
        owner.on_mirrored(&mut cx, B);
        assert!(owner.is_newcomer_ready() && !owner.is_confirmed(TICKET));
        owner.on_mirrored(&mut cx, C);
        assert!(owner.is_confirmed(TICKET));
    }

    #[test]
    fn a_newcomer_does_not_stand_in_for_an_absent_keeper() {
        let mut cx = context(A);
        cx.change([Change::Expel(B)]);
        cx.step(Step::Recruit(Some(C)));
        let mut owner = owner(&mut cx);
        owner.save(&mut cx, handle(1));
        owner.on_synced(&mut cx, C);
        owner.on_kept(&mut cx, C, handle(1).value);
        owner.answer_yes(&mut cx, Check { asker: D, token: 1, values: vec![handle(1).value] });
        assert_eq!(
            (cx.signals(), cx.sent_to(D), owner.is_newcomer_ready()),
            (vec![], vec![], true)
        );
    }
}
