//! The holder's side of listing: net changes (rule 1), holds in transit (2), covering (3) and
//! standing in (5).
//!
//! Safety needs only that the owner lists *somebody* on this node for as long as anybody here holds
//! the value. A batch is applied whole, so once the node is listed, holders can come and go here
//! and further handoffs are covered without asking the owner.

use std::{
    collections::VecDeque,
    mem::{replace, take},
};

use smallvec::SmallVec;

use super::{Handoff, Node};
use crate::{
    Books, Flaw, Handle, Holder, Message, NodeId, ValueId,
    ahead::{RUN, read_ahead, run_at},
    changed::Changed,
    dense::DenseTable,
    holds::{Entries, Grip},
    numbered::Numbered,
};

/// Beyond this many unacknowledged batches, changes for a silent owner coalesce instead of queueing.
const BATCHES_IN_FLIGHT: u32 = 8;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Hold {
    pub entries: Entries,
    size: u64,
    standing: Standing,
    /// While `Adding`, the batch whose acknowledgement is awaited.
    batch: u32,
    /// The value is among its owner's [`Account::changed`].
    is_changed: bool,
}

const _: () = assert!(size_of::<(ValueId, Hold)>() <= 64);

/// Whether the owner lists this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Standing {
    #[default]
    Unlisted,
    Adding,
    Listed,
}

impl Hold {
    pub fn is_held_by(&self, holder: Holder, handle: Handle) -> bool {
        self.size == handle.size && self.entries.has_handle(holder)
    }
}

/// The bookkeeping between this node and one peer. Batch numbers wrap round.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Account {
    /// Values that the peer owns, whose holders here may differ from what it has been told.
    pub changed: Changed,
    pub stand_ins: Vec<StandIn>,
    batches_sent: u32,
    batches_acknowledged: u32,
    /// What each unacknowledged batch will settle.
    pub in_flight: VecDeque<Batch>,
    /// The peer's batches that have been applied and not yet acknowledged.
    pub batches_owed: u32,
    /// The view of the latest books sent.
    reported: u64,

    /// Handoffs to the peer, and their senders.
    pub uncovered: Numbered<(Handle, Holder)>,
    handoffs_received: u64,
    /// The peer's handoffs that are covered, which it has yet to be told.
    pub covered: Vec<u64>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Batch {
    listed: Vec<ValueId>,
    pub stand_ins: Vec<StandIn>,
}

/// A handoff to a node that was expelled before it covered it.
///
/// The sender holds on until the owner acknowledges the stand-in. Otherwise it could cover the
/// handoff that brought it the value, and that earlier sender's delete could reach the owner first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct StandIn {
    pub handle: Handle,
    pub sender: Holder,
    pub receiver: NodeId,
}

impl Node {
    /// Sends this peer whatever bookkeeping there is for it. Call it for each peer once a window.
    pub fn flush(&mut self, to: NodeId) {
        self.send_books(to, false);
        self.settle();
    }

    /// A peer that is worth flushing before its window ends.
    pub fn next_hurried_peer(&mut self) -> Option<NodeId> {
        self.hurried.pop_first()
    }

    /// A hint that the next inputs concern these values. It makes a run of them quicker.
    pub fn expect(&self, values: impl IntoIterator<Item = ValueId>) {
        read_holds_ahead(&self.holds, values);
    }

    pub(super) fn acquire(&mut self, handle: Handle, holder: Holder, grip: Grip) {
        if handle.carried {
            self.copy_of(handle).carriers.add(holder, grip);
            return;
        }
        self.listed_handles +=
            u64::from(matches!((holder, grip), (Holder::Worker(_), Grip::Handle)));
        let hold = self.holds.get_or_default(handle.value);
        // A ticket that is being loaded is only the worker's word, so it can't overrule a handle.
        if grip == Grip::Handle || hold.entries.is_empty() {
            hold.size = handle.size;
        }
        if hold.entries.add(holder, grip) {
            let was_changed = replace(&mut hold.is_changed, true);
            self.note_change(handle.value, handle.size, was_changed);
        }
    }

    pub(super) fn release(&mut self, handle: Handle, holder: Holder, grip: Grip) {
        self.reduce(handle.value, handle.carried, holder, |entries| entries.remove(holder, grip));
    }

    pub(super) fn release_all(&mut self, holder: Holder) {
        for value in self.holds.keys_where(|_, hold| hold.entries.has_handle(holder)) {
            self.reduce(value, false, holder, |entries| entries.remove_handles(holder));
        }
        for value in self.copies.keys_where(|_, copy| copy.carriers.has_handle(holder)) {
            self.reduce(value, true, holder, |entries| entries.remove_handles(holder));
        }
    }

    /// Rule 2: holds each handle in the sender's name until `to` covers its handoff.
    /// The message with these handles must be the next on the link that has any.
    pub(super) fn hand_off(&mut self, to: NodeId, handles: &[Handle], sender: Holder) {
        if self.cx.has(Flaw::NoHoldInTransit) {
            return;
        }
        for &handle in handles {
            let Some(account) = self.account(to) else { return };
            account.uncovered.push((handle, sender));
            self.acquire(handle, sender, Grip::Transit);
        }
    }

    /// Gives the next handoffs from a peer to a holder, or to nobody.
    pub(super) fn take_handoffs(&mut self, from: NodeId, handles: &[Handle], to: Option<Holder>) {
        for &handle in handles {
            let number = self.account(from).map_or(0, |account| {
                account.handoffs_received += 1;
                account.handoffs_received
            });
            let covered = to.is_none_or(|holder| {
                self.acquire(handle, holder, Grip::Handle);
                match handle.carried {
                    true => self.await_bytes(handle, (from, number)),
                    false => self.await_listing(handle.value, (from, number)),
                }
            });
            if covered {
                self.cover((from, number), handle.size);
            }
        }
    }

    pub(super) fn cover(&mut self, (sender, number): Handoff, size: u64) {
        if let Some(account) = self.account(sender) {
            account.covered.push(number);
            self.note_books(sender, size >= self.cx.settings().large_size);
        }
    }

    /// Rule 5. The caller flushes.
    pub(super) fn stand_in(&mut self, stand_in: StandIn) {
        let StandIn { handle, sender, .. } = stand_in;
        let needed = !handle.carried && !self.cx.has(Flaw::NoStandIn);
        let owner = self.cx.view().owner_of(handle.value).filter(|_| needed);
        match owner.and_then(|owner| self.account(owner)) {
            Some(account) => account.stand_ins.push(stand_in),
            None => self.release(handle, sender, Grip::Transit),
        }
    }

    /// The value's group has a new owner, or none, so its holders here start again as unlisted.
    pub(super) fn relist(&mut self, value: ValueId) {
        let Some(hold) = self.holds.get_mut(&value) else { return };
        hold.entries.forget_told();
        (hold.standing, hold.batch) = (Standing::Unlisted, 0);
        hold.is_changed = true;
        let size = hold.size;
        if hold.entries.is_empty() {
            self.holds.remove(&value);
        } else if self.cx.view().owner_of(value).is_some() {
            self.note_change(value, size, false);
        } else {
            self.cover_awaiting(value, size);
        }
    }

    /// With `complete`, the batch goes however many others are unacknowledged.
    pub(super) fn send_books(&mut self, to: NodeId, complete: bool) {
        let hurried = self.hurried.remove(&to);
        let (view, barrier) = (self.cx.view().number, self.cx.view().barrier);
        let Some(account) = self.account(to) else { return };
        let is_report = account.reported < barrier;
        let has_room = (account.in_flight.len() as u32) < BATCHES_IN_FLIGHT;

        let mut covered = take(&mut account.covered);
        covered.sort_unstable();
        for index in (1..covered.len()).rev() {
            covered[index] -= covered[index - 1];
        }
        let mut books =
            Books { acknowledged: take(&mut account.batches_owed), covered, ..Books::default() };
        if is_report {
            account.reported = view;
        }
        if complete || is_report || has_room {
            self.fill_batch(to, &mut books);
        }
        books.hurried = hurried && !books.adds.is_empty();
        if is_report || books != Books::default() {
            self.cx.tell(to, Message::Books(books));
        }
    }

    pub(super) fn on_books(&mut self, from: NodeId, view: u64, books: Books) {
        self.keeper.on_books(&mut self.cx, from, view, &books);
        if books.has_batch() {
            if let Some(account) = self.account(from) {
                account.batches_owed += 1;
            }
            self.note_books(from, books.hurried);
        }
        for _ in 0..books.acknowledged {
            if self.on_acknowledged(from).is_none() {
                break;
            }
        }
        let mut numbers = books.covered;
        for index in 1..numbers.len() {
            numbers[index] = numbers[index].wrapping_add(numbers[index - 1]);
        }
        numbers.chunks(RUN).for_each(|numbers| self.on_covered(from, numbers));
    }

    fn on_covered(&mut self, by: NodeId, numbers: &[u64]) {
        let Some(account) = self.account(by) else { return };
        let handoffs: SmallVec<[_; RUN]> =
            numbers.iter().filter_map(|number| account.uncovered.remove(*number)).collect();
        self.expect(handoffs.iter().map(|(handle, _)| handle.value));
        for (handle, sender) in handoffs {
            self.release(handle, sender, Grip::Transit);
        }
    }

    /// Whether the value's owner, if it has one, has acknowledged a holder on this node.
    pub(super) fn is_listed(&self, value: ValueId) -> bool {
        self.holds.get(&value).is_some_and(|hold| hold.standing == Standing::Listed)
            || self.cx.view().owner_of(value).is_none() && !self.cx.has(Flaw::NoCoverWhenDown)
    }

    fn account(&mut self, peer: NodeId) -> Option<&mut Account> {
        self.peers.get_mut(&peer).map(|peer| &mut peer.account)
    }

    /// `reduce` returns whether the holder has let go altogether.
    fn reduce(
        &mut self,
        value: ValueId,
        carried: bool,
        holder: Holder,
        reduce: impl FnOnce(&mut Entries) -> bool,
    ) {
        if carried {
            if self.copies.get_mut(&value).is_some_and(|copy| reduce(&mut copy.carriers)) {
                self.copies_to_review.push(value);
            }
            return;
        }
        let Some(hold) = self.holds.get_mut(&value) else { return };
        let handles = hold.entries.handles_of(holder);
        let has_let_go = reduce(&mut hold.entries);
        if handles > 0 && matches!(holder, Holder::Worker(_)) {
            self.listed_handles -= u64::from(handles - hold.entries.handles_of(holder));
        }
        if !has_let_go {
            return;
        }
        let (size, is_held, standing) = (hold.size, hold.entries.is_held(), hold.standing);
        let was_changed = replace(&mut hold.is_changed, true);
        if hold.entries.is_empty() {
            // It came and went within a window, and the owner never hears of it.
            self.holds.remove(&value);
            let owner = self.cx.view().owner_of(value).filter(|_| was_changed);
            if let Some(account) = owner.and_then(|owner| self.account(owner)) {
                account.changed.remove(value);
            }
        } else {
            self.note_change(value, size, was_changed);
        }
        if !is_held {
            // Rule 3: nobody here holds it, and every onward handoff is covered.
            if standing != Standing::Listed {
                self.cover_awaiting(value, size);
            }
            self.copies_to_review.push(value);
        }
    }

    /// Rule 3. Returns whether the handoff is covered already.
    fn await_listing(&mut self, value: ValueId, handoff: Handoff) -> bool {
        let covered = self.is_listed(value) || self.cx.has(Flaw::CoverOnArrival);
        if !covered {
            self.awaiting_listing.entry(value).or_default().push(handoff);
        }
        covered
    }

    fn cover_awaiting(&mut self, value: ValueId, size: u64) {
        for handoff in self.awaiting_listing.remove(&value).unwrap_or_default() {
            self.cover(handoff, size);
        }
    }

    fn note_change(&mut self, value: ValueId, size: u64, was_changed: bool) {
        let Some(owner) = self.cx.view().owner_of(value) else { return };
        if !was_changed && let Some(account) = self.account(owner) {
            account.changed.insert(value);
        }
        self.note_books(owner, size >= self.cx.settings().large_size);
    }

    fn note_books(&mut self, peer: NodeId, hurried: bool) {
        if peer == self.cx.me() {
            self.peers_to_flush.insert(peer);
        } else if hurried {
            self.hurried.insert(peer);
        }
    }

    fn fill_batch(&mut self, to: NodeId, books: &mut Books) {
        let Some(account) = self.peers.get_mut(&to).map(|peer| &mut peer.account) else { return };
        let number = account.batches_sent.wrapping_add(1);
        let mut batch = Batch { stand_ins: take(&mut account.stand_ins), ..Batch::default() };
        books.stand_ins = batch.stand_ins.iter().map(|s| (s.handle.value, s.receiver)).collect();
        let changed = account.changed.take_sorted();
        for (index, &value) in changed.iter().enumerate() {
            read_holds_ahead(&self.holds, run_at(&changed, index).iter().copied());
            let Some(hold) = self.holds.get_mut(&value) else { continue };
            hold.is_changed = false;
            hold.entries.take_changes(|holder, is_add| {
                if is_add { &mut books.adds } else { &mut books.deletes }.push((value, holder));
            });
            if hold.entries.is_empty() {
                self.holds.remove(&value);
            } else if hold.standing == Standing::Unlisted {
                (hold.standing, hold.batch) = (Standing::Adding, number);
                batch.listed.push(value);
            }
        }
        if books.has_batch() {
            account.batches_sent = number;
            account.in_flight.push_back(batch);
        }
    }

    fn on_acknowledged(&mut self, owner: NodeId) -> Option<()> {
        let account = self.account(owner)?;
        let batch = account.in_flight.pop_front()?;
        if account.in_flight.len() < 2 {
            account.in_flight.shrink_to(BATCHES_IN_FLIGHT as usize / 2);
        }
        account.batches_acknowledged = account.batches_acknowledged.wrapping_add(1);
        let number = account.batches_acknowledged;
        for (index, &value) in batch.listed.iter().enumerate() {
            self.expect(run_at(&batch.listed, index).iter().copied());
            // Since that batch, the node may have been deleted and added again, or the group moved.
            if let Some(hold) = self.holds.get_mut(&value)
                && (hold.standing, hold.batch) == (Standing::Adding, number)
                && self.cx.view().owner_of(value) == Some(owner)
            {
                (hold.standing, hold.batch) = (Standing::Listed, 0);
                let size = hold.size;
                self.cover_awaiting(value, size);
            }
        }
        for StandIn { handle, sender, .. } in batch.stand_ins {
            self.release(handle, sender, Grip::Transit);
        }
        Some(())
    }
}

fn read_holds_ahead(holds: &DenseTable<ValueId, Hold>, values: impl IntoIterator<Item = ValueId>) {
    let read = |value| holds.get(&value).map(|hold| (hold.batch, hold.entries.is_empty()));
    read_ahead(values.into_iter().map(read));
}
