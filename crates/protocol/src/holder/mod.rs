//! The holder's side of listing: net changes (rule 1), holds in transit (2), covering (3) and
//! standing in (5).
//!
//! Invariant: a handoff to this node is covered only once the owner has acknowledged that it lists
//! somebody here, or nobody here holds the value, or the value has no owner. A batch is applied
//! whole, so once the node is listed, holders can come and go here and further handoffs are covered
//! without asking the owner.
//!
//! A long body is not listed. Its handoffs are numbered here, and the copy that has its bytes
//! holds it.

mod account;
mod changed;
mod departed;
mod entries;
mod numbered;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
};

use smallvec::{SmallVec, smallvec};

use self::account::{Account, Batch, StandIn};
pub(crate) use self::entries::{Entries, HoldKind};
pub use self::entries::{Holder, LocalHold};
use crate::{
    Flaw, GroupId, Handle, ListUpdate, Message, NodeId, Table, ValueId, View,
    collections::{
        ahead::{RUN, read_ahead, run_at},
        dense::DenseTable,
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
    accounts: BTreeMap<NodeId, Account>,
    /// Peers with bookkeeping about a large value.
    hurried: BTreeSet<NodeId>,
    /// Peers with enough bookkeeping to fill a message.
    full: BTreeSet<NodeId>,
    /// This node has bookkeeping for itself, which waits for no window.
    has_own_update: bool,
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
        if handle.is_body {
            return cx.signal(Signal::Release(smallvec![handle], holder, kind));
        }
        self.reduce(cx, handle.value, holder, |entries| entries.remove(holder, kind));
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

    /// `reduce` returns whether the holder has let go altogether.
    fn reduce(
        &mut self,
        cx: &mut Context,
        value: ValueId,
        holder: Holder,
        reduce: impl FnOnce(&mut Entries) -> bool,
    ) {
        // A worker can drop a handle that has yet to be delivered to it, and so release it twice.
        let Some(hold) = self.holds.get_mut(&value) else { return };
        let handles = hold.entries.handles_of(holder);
        let has_let_go = reduce(&mut hold.entries);
        if handles > 0 && matches!(holder, Holder::Worker(_)) {
            self.handles -= u64::from(handles - hold.entries.handles_of(holder));
        }
        if !has_let_go {
            return;
        }
        let (size, is_held, standing) = (hold.size, hold.entries.is_held(), hold.standing);
        let was_changed = replace(&mut hold.is_changed, true);
        if hold.entries.is_empty() {
            // It came and went within a window, and the owner never hears of it.
            self.holds.remove(&value);
            let owner = cx.view().owner_of(value).filter(|_| was_changed);
            owner.into_iter().for_each(|owner| self.account(owner).changed.remove(value));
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
            self.account(owner).changed.insert(value, cx.settings().slice_limit.div_ceil(4));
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

    /// The same, however many batches it has yet to acknowledge.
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
            self.note_arrears(from);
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
        let (mut update, is_report) = (account.take_replies(), matches!(extent, Extent::Report(_)));
        match extent {
            Extent::Paced if !account.has_room_for_a_batch() => {}
            Extent::Paced => {
                let changed = account.changed.take_oldest();
                self.fill_batch(to, &mut update, &changed, Vec::new());
            }
            Extent::Everything | Extent::Report(_) => {
                let changed = account.changed.take_all();
                let stand_ins = if let Extent::Report(it) = extent { it } else { Vec::new() };
                self.fill_batch(to, &mut update, &changed, stand_ins);
            }
        }
        self.note_arrears(to);
        update.hurried = is_hurried && !update.adds.is_empty();
        if is_report || update != ListUpdate::default() {
            cx.tell(to, Message::ListUpdate(update));
        }
    }

    /// Changes that were too many for one batch go as fast as the peer acknowledges them.
    fn note_arrears(&mut self, peer: NodeId) {
        let account = self.account(peer);
        if account.changed.has_arrears() && account.has_room_for_a_batch() {
            self.full.insert(peer);
        }
    }

    fn fill_batch(
        &mut self,
        to: NodeId,
        update: &mut ListUpdate,
        changed: &[ValueId],
        stand_ins: Vec<StandIn>,
    ) {
        let number = self.account(to).next_batch_number();
        update.stand_ins = stand_ins.iter().map(|s| (s.handle.value, s.receiver)).collect();
        let mut batch = Batch { listed: Vec::new(), stand_ins };
        for (index, &value) in changed.iter().enumerate() {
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

/// Views.
impl Holdings {
    /// Stands in for the expelled (rule 5), lists everything afresh with each new owner, and reports
    /// to every member if there is a new barrier. A new member gets a report in any case.
    pub fn install(&mut self, cx: &mut Context, old: &View) {
        let view = cx.view().clone();
        let is_barrier = view.barrier > old.barrier;
        let stand_ins = self.replace_accounts(&view, is_barrier);

        let since = |view: &View, id| view.groups.get(id).map(|group| group.owner_since);
        let ids = old.groups.keys().chain(view.groups.keys());
        let moved: BTreeSet<GroupId> =
            ids.filter(|id| since(old, id) != since(&view, id)).copied().collect();
        if !moved.is_empty() {
            let has_moved = |value: &ValueId| moved.contains(&value.group());
            self.accounts
                .values_mut()
                .for_each(|account| account.changed.retain(|v| !has_moved(v)));
            self.holds
                .keys_where(|v, _| has_moved(&v))
                .into_iter()
                .for_each(|v| self.relist(cx, v));
        }

        let mut by_owner: BTreeMap<NodeId, Vec<StandIn>> = BTreeMap::new();
        for stand_in @ StandIn { handle, sender, .. } in stand_ins {
            match view
                .owner_of(handle.value)
                .filter(|_| !handle.is_body && !cx.has(Flaw::NoStandIn))
            {
                Some(owner) => by_owner.entry(owner).or_default().push(stand_in),
                None => self.release(cx, handle, sender, HoldKind::Transit),
            }
        }
        for peer in view.members.keys().filter(|peer| is_barrier || !old.members.contains_key(peer))
        {
            self.send_update(cx, *peer, Extent::Report(by_owner.remove(peer).unwrap_or_default()));
        }
        assert!(by_owner.is_empty(), "an expulsion raised no barrier");
    }

    /// Makes the accounts match the members. Returns the stand-ins that the reports must have.
    fn replace_accounts(&mut self, view: &View, is_barrier: bool) -> Vec<StandIn> {
        let mut stand_ins = Vec::new();
        if is_barrier {
            // Any that are unacknowledged go again, since their owners may have changed.
            stand_ins.extend(
                self.accounts.values_mut().flat_map(Account::take_unacknowledged_stand_ins),
            );
        }
        self.hurried.retain(|peer| !view.has_expelled(*peer));
        self.accounts.retain(|&receiver, account| {
            let is_expelled = view.has_expelled(receiver);
            let uncovered = is_expelled.then(|| account.uncovered.iter()).into_iter().flatten();
            stand_ins.extend(uncovered.map(|(_, &(handle, sender))| StandIn {
                handle,
                sender,
                receiver,
            }));
            !is_expelled
        });
        view.members.keys().for_each(|member| _ = self.accounts.entry(*member).or_default());
        stand_ins.sort_unstable();
        stand_ins
    }

    /// The value's group has a new owner, or none, so its holders here start again as unlisted.
    fn relist(&mut self, cx: &Context, value: ValueId) {
        let hold = self.holds.get_mut(&value).expect("the caller has seen it");
        hold.entries.forget_told();
        (hold.standing, hold.batch, hold.is_changed) = (Standing::Unlisted, 0, true);
        let size = hold.size;
        if hold.entries.is_empty() {
            self.holds.remove(&value);
        } else if cx.view().owner_of(value).is_some() {
            self.note_change(cx, value, size, false);
        } else {
            self.cover_awaiting(cx, value, size);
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

    pub fn handoffs_to(&self, peer: NodeId) -> u64 {
        self.accounts.get(&peer).map_or(0, |account| account.uncovered.last_number())
    }

    /// The handles of those of the first `count` handoffs to a peer that it has yet to cover.
    pub fn uncovered_among(&self, peer: NodeId, count: u64) -> impl Iterator<Item = Handle> {
        let uncovered = self.accounts.get(&peer).into_iter().flat_map(|a| a.uncovered.iter());
        uncovered.take_while(move |(number, _)| *number <= count).map(|(_, (handle, _))| *handle)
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
    use crate::{Change, ClusterId, fixture::*};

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
    fn an_uncovered_handoff_to_an_expelled_node_is_in_the_report() {
        let (mut holdings, mut cx) = holdings_on_c();
        holdings.acquire(&cx, handle(1), WORKER, HoldKind::Transit);
        holdings.hand_off(D, handle(1), WORKER);
        let old = cx.change([Change::Expel(D)]);
        holdings.install(&mut cx, &old);
        assert_eq!(update_for(A, &mut holdings, &mut cx).stand_ins, [(handle(1).value, D)]);
    }
}
