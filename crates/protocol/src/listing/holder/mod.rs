//! The holder's side of listing: net changes (rule 1), holds in transit (2), covering (3) and
//! standing in (5).
//!
//! Invariant: a handoff to this node is covered only once the owner has acknowledged that it lists
//! somebody here, or nobody here holds the value, or the value has no owner. A batch is applied
//! whole, so once the node is listed, holders can come and go here and further handoffs are covered
//! without asking the owner.
//!
//! A long body is not listed, nor handed off. The copy that has its bytes holds it.

mod account;
mod changed;
mod departed;
mod entries;
mod numbered;
mod views;

use std::{
    collections::BTreeSet,
    mem::{replace, take},
};

use smallvec::SmallVec;

use self::account::{Account, Batch, StandIn};
pub(crate) use self::entries::{Entries, HoldKind};
pub use self::entries::{Holder, LocalHold};
use crate::{
    Flaw, Handle, ListUpdate, Message, NodeId, Table, ValueId,
    collections::{
        ahead::{RUN, read_ahead, run_at},
        dense::DenseTable,
        id_table::IdTable,
    },
    context::{Context, Signal},
};

/// A handoff as its receiver knows it: the sending node, and its number on that link.
pub(crate) type Handoff = (NodeId, u64);

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Holdings {
    holds: DenseTable<ValueId, Hold>,
    /// How many handles workers have in `holds`. Counting them would hold the node up for 1 ms.
    handles: u64,
    /// Handoffs to this node that will be covered when it is listed for the value.
    awaiting_listing: Table<ValueId, SmallVec<[Handoff; 1]>>,
    /// One for every member, this node included.
    accounts: IdTable<NodeId, Account>,
    /// Peers with bookkeeping about a large value.
    hurried: BTreeSet<NodeId>,
    /// Peers with enough bookkeeping to fill a message.
    full: BTreeSet<NodeId>,
    /// This node has bookkeeping for itself, which waits for no window.
    has_own_update: bool,
    /// At a gathered barrier: the owners that may have yet to acknowledge a report, and its last batch.
    reports: Vec<(NodeId, Option<u32>)>,
    departed: departed::Departed,
}

#[derive(Clone, Debug, Default, Hash)]
struct Hold {
    entries: Entries,
    size: u64,
    standing: Standing,
    /// While `Adding`, the batch whose acknowledgement is awaited.
    batch: u32,
    /// The value is in its owner's [`Account::changed`], if it has an owner.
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

/// Fewer than a slice, since each value can have many holders.
fn most_in_a_batch(cx: &Context) -> usize {
    cx.settings().slice_limit.div_ceil(4)
}

fn most_holders_in_a_batch(cx: &Context) -> usize {
    cx.settings().slice_limit * 4
}

/// Holding and handing on.
impl Holdings {
    pub fn acquire(&mut self, cx: &Context, handle: Handle, holder: Holder, kind: HoldKind) {
        debug_assert!(!handle.is_body);
        self.handles += u64::from(matches!((holder, kind), (Holder::Worker(_), HoldKind::Handle)));
        let hold = self.holds.get_or_default(handle.value);
        // A ticket that is being loaded is only the worker's word, so it can't overrule a handle.
        if kind == HoldKind::Handle || hold.entries.is_empty() {
            hold.size = handle.size;
        }
        if hold.entries.add(holder, kind) {
            let was_changed = replace(&mut hold.is_changed, true);
            self.note_change(cx, handle.value, handle.size, was_changed);
        }
    }

    pub fn release(&mut self, cx: &mut Context, handle: Handle, holder: Holder, kind: HoldKind) {
        self.reduce(cx, handle.value, |entries, handles| {
            let is_counted = matches!((holder, kind), (Holder::Worker(_), HoldKind::Handle));
            *handles -= u64::from(is_counted && entries.has_handle(holder));
            entries.remove(holder, kind)
        });
    }

    /// Rule 2: the caller holds the handle in transit, and that is released when `to` covers it.
    /// The message with the handle must be the next on the link that has any.
    pub fn hand_off(&mut self, to: NodeId, handle: Handle, sender: Holder) {
        let account = self.accounts.get_mut(&to).expect("handles go only to members");
        account.uncovered.push((handle, sender));
    }

    /// Numbers the next handoff from a peer. The caller must see that it is covered.
    pub fn receive_handoff(&mut self, from: NodeId) -> Handoff {
        (from, self.accounts.get_mut(&from).map_or(0, Account::number_handoff_received))
    }

    /// Rule 3, for a handle that somebody here has just acquired.
    pub fn cover_once_listed(&mut self, cx: &Context, handle: Handle, handoff: Handoff) {
        let is_listed = self.holds[&handle.value].standing == Standing::Listed;
        let has_no_owner =
            || cx.view().owner_of(handle.value).is_none() && !cx.has(Flaw::NoCoverWhenDown);
        if is_listed || has_no_owner() || cx.has(Flaw::CoverOnArrival) {
            self.cover(cx, handoff, handle.size);
        } else {
            self.awaiting_listing.entry(handle.value).or_default().push(handoff);
        }
    }

    pub fn cover(&mut self, cx: &Context, (sender, number): Handoff, size: u64) {
        if let Some(account) = self.accounts.get_mut(&sender) {
            account.cover(number);
            self.note_update(cx, sender, size >= cx.settings().large_size);
        }
    }

    /// `reduce` also keeps the count of workers' handles. It returns whether a holder has let go altogether.
    fn reduce(
        &mut self,
        cx: &mut Context,
        value: ValueId,
        reduce: impl FnOnce(&mut Entries, &mut u64) -> bool,
    ) {
        // A worker can drop a handle that has yet to be delivered to it, and so release it twice.
        let Some(hold) = self.holds.get_mut(&value) else { return };
        if !reduce(&mut hold.entries, &mut self.handles) {
            return;
        }
        let (size, is_held, standing) = (hold.size, hold.entries.is_held(), hold.standing);
        let was_changed = replace(&mut hold.is_changed, true);
        if hold.entries.is_empty() {
            // It came and went within a window, and the owner never hears of it.
            self.holds.remove(&value);
            let owner = cx.view().owner_of(value).filter(|_| was_changed);
            owner.into_iter().for_each(|owner| self.account(owner).forget_change(value));
        } else {
            self.note_change(cx, value, size, was_changed);
        }
        if !is_held {
            // Rule 3: nobody here holds it, and every onward handoff is covered.
            if standing != Standing::Listed {
                self.cover_awaiting(cx, value, size);
            }
            cx.signal(Signal::Unheld(value));
        }
    }

    fn cover_awaiting(&mut self, cx: &Context, value: ValueId, size: u64) {
        for handoff in self.awaiting_listing.remove(&value).unwrap_or_default() {
            self.cover(cx, handoff, size);
        }
    }

    fn note_change(&mut self, cx: &Context, value: ValueId, size: u64, was_changed: bool) {
        let Some(owner) = cx.view().owner_of(value) else { return };
        if !was_changed {
            self.account(owner).changed.insert(value, most_in_a_batch(cx));
        }
        self.note_update(cx, owner, size >= cx.settings().large_size);
    }

    fn note_update(&mut self, cx: &Context, peer: NodeId, is_hurried: bool) {
        if peer == cx.me() {
            self.has_own_update = true;
        } else if is_hurried {
            self.hurried.insert(peer);
        }
        if peer != cx.me() && self.account(peer).is_full(cx.settings().batch_limit) {
            self.full.insert(peer);
        }
    }

    fn account(&mut self, member: NodeId) -> &mut Account {
        self.accounts.get_mut(&member).expect("every member has an account")
    }
}

/// How much to say to a peer.
enum Extent {
    /// A batch only if not too many are unacknowledged.
    Paced,
    Everything,
    /// Everything, even if that is nothing, and these stand-ins.
    Report(Vec<StandIn>),
}

/// The list updates that go between nodes.
impl Holdings {
    /// Sends a member whatever bookkeeping there is for it.
    pub fn flush(&mut self, cx: &mut Context, to: NodeId) {
        self.send_update(cx, to, Extent::Paced);
    }

    /// The same for each of these that has any. In a large cluster few do.
    pub fn flush_where(&mut self, cx: &mut Context, is_due: impl Fn(NodeId) -> bool) {
        let due = self.accounts.iter().filter(|(peer, _)| is_due(**peer));
        let due = due.filter(|(peer, account)| account.has_news() || self.hurried.contains(peer));
        for peer in Vec::from_iter(due.map(|(peer, _)| *peer)) {
            self.flush(cx, peer);
        }
    }

    /// Like [`Self::flush`], however many batches it has yet to acknowledge.
    pub fn flush_everything(&mut self, cx: &mut Context, to: NodeId) {
        self.send_update(cx, to, Extent::Everything);
    }

    /// Returns whether there were any.
    pub fn flush_own_update(&mut self, cx: &mut Context) -> bool {
        let has_own_update = take(&mut self.has_own_update);
        if has_own_update {
            self.flush_everything(cx, cx.me());
        }
        has_own_update
    }

    pub fn is_sweeping(&self, cx: &Context) -> bool {
        self.is_releasing() || self.owes_itself_a_report(cx)
    }

    /// Takes one more slice of each long pass.
    pub fn sweep(&mut self, cx: &mut Context) {
        self.release_some(cx);
        if self.owes_itself_a_report(cx) {
            self.flush(cx, cx.me());
        }
    }

    fn owes_itself_a_report(&self, cx: &Context) -> bool {
        self.accounts.get(&cx.me()).is_some_and(|own| !own.unreported.is_empty())
    }

    pub fn next_hurried_peer(&mut self) -> Option<NodeId> {
        self.hurried.pop_first()
    }

    pub fn next_full_peer(&mut self) -> Option<NodeId> {
        self.full.pop_first()
    }

    /// Takes a peer's update, whose batch has been applied.
    pub fn on_list_update(&mut self, cx: &mut Context, from: NodeId, update: ListUpdate) {
        if update.has_batch() {
            self.account(from).owe_acknowledgement();
            self.note_update(cx, from, update.hurried);
        }
        for _ in 0..update.acknowledged {
            let Some((number, batch)) = self.account(from).take_acknowledged() else { break };
            self.on_acknowledged(cx, from, number, batch);
        }
        if update.acknowledged > 0 {
            self.note_arrears(cx, from);
        }
        let mut numbers = update.covered;
        for index in 1..numbers.len() {
            numbers[index] = numbers[index].wrapping_add(numbers[index - 1]);
        }
        for numbers in numbers.chunks(RUN) {
            let uncovered = &mut self.account(from).uncovered;
            let handoffs: SmallVec<[_; RUN]> =
                numbers.iter().filter_map(|number| uncovered.remove(*number)).collect();
            self.expect(handoffs.iter().map(|(handle, _)| handle.value));
            for (handle, sender) in handoffs {
                self.release(cx, handle, sender, HoldKind::Transit);
            }
        }
    }

    /// A hint that the next inputs concern these values. It makes a run of them quicker.
    pub fn expect(&self, values: impl IntoIterator<Item = ValueId>) {
        let read = |value| self.holds.get(&value).map(|hold| hold.entries.sample());
        read_ahead(values.into_iter().map(read));
    }

    fn send_update(&mut self, cx: &mut Context, to: NodeId, extent: Extent) {
        let is_hurried = self.hurried.remove(&to);
        self.full.remove(&to);
        let Some(account) = self.accounts.get_mut(&to) else { return };
        let (mut update, was_partial) = (account.take_replies(), !account.unreported.is_empty());
        let is_report = matches!(extent, Extent::Report(_));
        let (mut unreported, mut most) = (0, usize::MAX);
        let (changed, stand_ins) = match extent {
            Extent::Paced if !account.has_room_for_a_batch() => Default::default(),
            Extent::Paced => {
                let mut changed = account.changed.take_oldest();
                let mut some = account.take_unreported(most_in_a_batch(cx));
                some.retain(|value| cx.view().owner_of(*value) == Some(to));
                (unreported, most) = (some.len(), most_holders_in_a_batch(cx));
                changed.extend(some);
                (changed, Vec::new())
            }
            Extent::Everything => (account.changed.take_all(), Vec::new()),
            Extent::Report(stand_ins) => (account.changed.take_all(), stand_ins),
        };
        let rest = self.fill_batch(to, &mut update, (&changed, most), stand_ins);
        let (rest, unreported) = rest.split_at(rest.len().saturating_sub(unreported));
        let account = self.account(to);
        account.changed.put_back(rest);
        account.unreported.extend((!unreported.is_empty()).then(|| unreported.to_vec()));
        update.is_partial = !account.unreported.is_empty();
        self.note_arrears(cx, to);
        update.hurried = is_hurried && !update.adds.is_empty();
        if is_report || update != (ListUpdate { is_partial: was_partial, ..ListUpdate::default() })
        {
            cx.tell(to, Message::ListUpdate(update));
        }
    }

    /// Changes that were too many for one batch go as fast as the peer acknowledges them.
    fn note_arrears(&mut self, cx: &Context, peer: NodeId) {
        let account = self.account(peer);
        if peer != cx.me() && account.has_arrears() && account.has_room_for_a_batch() {
            self.full.insert(peer);
        }
    }

    /// Stops after the value that brings it to `most` holders, and gives the rest.
    fn fill_batch<'a>(
        &mut self,
        to: NodeId,
        update: &mut ListUpdate,
        (changed, most): (&'a [ValueId], usize),
        stand_ins: Vec<StandIn>,
    ) -> &'a [ValueId] {
        let mut rest: &[ValueId] = &[];
        let number = self.account(to).next_batch_number();
        update.stand_ins = stand_ins.iter().map(|s| (s.handle.value, s.receiver)).collect();
        let mut batch = Batch { listed: Vec::new(), stand_ins };
        for (index, &value) in changed.iter().enumerate() {
            if update.adds.len() + update.deletes.len() >= most {
                rest = &changed[index..];
                break;
            }
            self.expect(run_at(changed, index).iter().copied());
            let Some(hold) = self.holds.get_mut(&value).filter(|hold| hold.is_changed) else {
                continue;
            };
            hold.is_changed = false;
            hold.entries.take_changes(|holder, is_add| {
                if is_add { &mut update.adds } else { &mut update.deletes }.push((value, holder));
            });
            if hold.entries.is_empty() {
                self.holds.remove(&value);
            } else if hold.standing == Standing::Unlisted {
                (hold.standing, hold.batch) = (Standing::Adding, number);
                batch.listed.push(value);
            }
        }
        if update.has_batch() {
            self.account(to).note_sent(batch);
        }
        rest
    }

    fn on_acknowledged(&mut self, cx: &mut Context, owner: NodeId, number: u32, batch: Batch) {
        for (index, &value) in batch.listed.iter().enumerate() {
            self.expect(run_at(&batch.listed, index).iter().copied());
            // Since that batch, the node may have been deleted and added again, or the group moved.
            if let Some(hold) = self.holds.get_mut(&value)
                && (hold.standing, hold.batch) == (Standing::Adding, number)
                && cx.view().owner_of(value) == Some(owner)
            {
                (hold.standing, hold.batch) = (Standing::Listed, 0);
                let size = hold.size;
                self.cover_awaiting(cx, value, size);
            }
        }
        for StandIn { handle, sender, .. } in batch.stand_ins {
            self.release(cx, handle, sender, HoldKind::Transit);
        }
    }
}

/// Questions.
impl Holdings {
    pub fn has_handle(&self, holder: Holder, handle: Handle) -> bool {
        let hold = self.holds.get(&handle.value);
        hold.is_some_and(|hold| hold.size == handle.size && hold.entries.has_handle(holder))
    }

    pub fn is_held(&self, value: ValueId) -> bool {
        self.holds.get(&value).is_some_and(|hold| hold.entries.is_held())
    }

    pub fn held_where(&self, test: impl Fn(ValueId) -> bool) -> Vec<ValueId> {
        self.holds.keys_where(|value, hold| test(value) && hold.entries.is_held())
    }

    pub fn holders_of(&self, value: ValueId) -> impl Iterator<Item = LocalHold> {
        self.holds.get(&value).into_iter().flat_map(|hold| hold.entries.describe())
    }

    pub fn handles_of_workers(&self) -> u64 {
        debug_assert_eq!(
            self.handles,
            self.holds.values().map(|h| h.entries.handles_of_workers()).sum()
        );
        self.handles
    }

    /// Entries in every table.
    pub fn len(&self) -> usize {
        let in_accounts: usize = self.accounts.values().map(Account::len).sum();
        self.holds.len() + self.awaiting_listing.len() + in_accounts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, ClusterId, View, fixture::*};

    fn holdings_on_c() -> (Holdings, Context) {
        let (mut holdings, mut cx) = (Holdings::default(), context(C));
        let none = View::empty(ClusterId(1), cx.settings());
        holdings.install(&mut cx, &none);
        holdings.acquire(&cx, handle(1), WORKER, HoldKind::Handle);
        cx.events();
        (holdings, cx)
    }

    fn update_for(to: NodeId, holdings: &mut Holdings, cx: &mut Context) -> ListUpdate {
        holdings.flush(cx, to);
        if let [Message::ListUpdate(update)] = &cx.sent_to(to)[..] {
            update.clone()
        } else {
            ListUpdate::default()
        }
    }

    #[test]
    fn a_handoff_is_covered_only_once_the_owner_has_acknowledged_the_add() {
        let (mut holdings, mut cx) = holdings_on_c();
        let handoff = holdings.receive_handoff(D);
        holdings.cover_once_listed(&cx, handle(1), handoff);
        assert_eq!(update_for(A, &mut holdings, &mut cx).adds, [(handle(1).value, WORKER)]);
        assert_eq!(update_for(D, &mut holdings, &mut cx).covered, []);
        holdings.on_list_update(
            &mut cx,
            A,
            ListUpdate { acknowledged: 1, ..ListUpdate::default() },
        );
        assert_eq!(update_for(D, &mut holdings, &mut cx).covered, [1]);
    }

    #[test]
    fn values_with_many_holders_go_in_short_batches_and_a_report_ends_only_with_the_last() {
        let (mut holdings, mut cx) = holdings_on_c();
        holdings.release(&mut cx, handle(1), WORKER, HoldKind::Handle);
        for (serial, worker) in (0..40).flat_map(|serial| (0..1000).map(move |it| (serial, it))) {
            holdings.acquire(&cx, handle(serial), Holder::Worker(worker), HoldKind::Handle);
        }
        for owner in [A, B] {
            let mut added = BTreeSet::new();
            for _ in 0..5 {
                let update = update_for(owner, &mut holdings, &mut cx);
                assert!(update.adds.len() <= 9000);
                added.extend(update.adds);
                assert_eq!(update.is_partial, owner == B && added.len() < 40_000);
            }
            assert_eq!(added.len(), 40_000);
            let old = cx.change([Change::Expel(owner)]);
            holdings.install(&mut cx, &old);
            let is_partial = |it: &Message| matches!(it, Message::ListUpdate(it) if it.is_partial);
            assert!(cx.sent_to(B).iter().all(is_partial));
        }
    }

    #[test]
    fn an_uncovered_handoff_to_an_expelled_node_is_in_the_report() {
        let (mut holdings, mut cx) = holdings_on_c();
        holdings.acquire(&cx, handle(1), WORKER, HoldKind::Transit);
        holdings.hand_off(D, handle(1), WORKER);
        let old = cx.change([Change::Expel(D)]);
        holdings.install(&mut cx, &old);
        assert_eq!(update_for(A, &mut holdings, &mut cx).stand_ins, [(handle(1).value, D)]);
    }
}
