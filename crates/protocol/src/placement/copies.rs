//! Why this host has a value's bytes, where it gets them, and when it lets them go.
//!
//! Keeping, fetching and long bodies all use one copy and one pull. Each only records its reason and asks
//! for a review, which does whatever the reasons together call for.
//!
//! Invariant: a copy that is kept, fetched or a held body is never discarded. A complete copy with none of
//! those reasons is a *spare*, which stays while anyone here holds the value or is expected to,
//! unless it is evicted.
//!
//! A long body has no keepers. It is pulled from its sender's host, and is no spare while that has it.
//!
//! A repair keeps a fetched copy only within the host's capacity. The room beyond that is for fetches,
//! and a kept copy would never leave it.
//! Nor does a repair keep an old copy that is on the disk, since that may have gone bad unseen.
//! Either may be the last good one, so it stays as a spare until its *replacement* has come.
//!
//! Once this node has called a value lost, it fetches it no more, whatever bytes are here.
//! A spare that a keeper may not count, or whose value is lost, is *withheld*: it serves only this host.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
    num::Wrapping,
};

use smallvec::smallvec;

use crate::{
    Event, Flaw, Handle, Holder, LEAST_PUSHED_BYTES, LocalHold, Message, NodeId, Outcome, Purpose,
    Reason, Table, ValueId,
    context::{CallKey, Context, Signal, calls_of},
    listing::holder::{Entries, HoldKind},
};

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Copies {
    /// Boxed, since most of a table's buckets are empty.
    copies: Table<ValueId, Box<LocalCopy>>,
    /// These four save a view, a survey or a worker's end a pass over every copy. The first has all
    /// that are incomplete, and may have more.
    sought: BTreeSet<ValueId>,
    expected: BTreeSet<ValueId>,
    bodies: BTreeSet<ValueId>,
    unkept: BTreeSet<ValueId>,
    /// It may wrap round, since the size of a copy that has yet to come is only its sender's word.
    all_bytes: Wrapping<u64>,
    /// Each holds its handle in transit.
    fetches: BTreeMap<CallKey, Handle>,
    /// The size of all the copies that are [`Keeping::Kept`].
    kept_bytes: u64,
    /// Never forgotten, even in an expulsion, since a former owner's aimed put can bring the bytes late.
    called_lost: BTreeSet<ValueId>,
    /// Those that a `publish` here has found no keeper can read, which the view does not show.
    lost_on_disk: BTreeSet<ValueId>,
}

#[derive(Clone, Debug, Default, Hash)]
struct LocalCopy {
    size: u64,
    bytes: Bytes,
    /// The driver gave it room as a repair, and so has found that it fits.
    fits: bool,
    /// The driver has written these bytes to its disk.
    is_spilled: bool,
    /// Only while the bytes are here, and are not kept.
    is_withheld: bool,
    /// The bytes that are to be kept. Present exactly while those are awaited beside withheld ones.
    replacement: Option<Bytes>,
    keeping: Keeping,
    /// Only of a long body.
    holders: Entries,
    fetches: BTreeSet<CallKey>,
    /// Only of a long body: the host that it was made for.
    body_for: Option<NodeId>,
    /// The member that aimed a put or a long body at this host. It says when it no longer has the value.
    expected_from: Option<NodeId>,
    /// A worker has fetched it since it was expected.
    is_used: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Bytes {
    #[default]
    Wanted,
    /// What the driver was last asked to do.
    Pulling(Vec<NodeId>, Purpose),
    Here,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Keeping {
    #[default]
    No,
    /// This node is to keep the value, and waits to hear that the bytes are here.
    Awaited(Purpose),
    Kept,
}

impl LocalCopy {
    fn is_incomplete(&self) -> bool {
        self.bytes != Bytes::Here || self.replacement.is_some()
    }

    fn is_needed(&self) -> bool {
        self.keeping != Keeping::No || self.is_awaited_by_a_worker()
    }

    fn is_spare(&self) -> bool {
        (self.keeping == Keeping::No || self.is_withheld) && !self.is_awaited_by_a_worker()
    }

    fn is_awaited_by_a_worker(&self) -> bool {
        self.holders.is_held() || !self.fetches.is_empty() || self.is_expected_body()
    }

    fn is_expected_body(&self) -> bool {
        self.body_for.is_some() && self.expected_from.is_some()
    }

    fn serve(&mut self, cx: &mut Context, value: ValueId) {
        if take(&mut self.is_withheld) {
            cx.emit(Event::Serve(value));
        }
    }

    fn withhold(&mut self, cx: &mut Context, value: ValueId) {
        (self.is_withheld, self.fits) = (true, false);
        self.replacement = matches!(self.keeping, Keeping::Awaited(_)).then_some(Bytes::Wanted);
        cx.emit(Event::Withhold(value));
    }

    fn stop_replacing(&mut self, cx: &mut Context, value: ValueId) {
        if self.replacement.take().is_some() {
            self.fits = false;
            cx.emit(Event::Withhold(value));
            cx.signal(Signal::Review(value));
        }
    }
}

/// Memberships.
impl Copies {
    pub fn new(called_lost: BTreeSet<ValueId>) -> Self {
        Self { called_lost, ..Self::default() }
    }

    pub fn into_called_lost(self) -> BTreeSet<ValueId> {
        self.called_lost
    }
}

/// The reasons.
impl Copies {
    /// Records bytes that the driver already has. Unless they are a long body, this node keeps them.
    pub fn adopt(&mut self, handle: Handle) {
        let keeping = if handle.is_body { Keeping::No } else { Keeping::Kept };
        let copy =
            LocalCopy { size: handle.size, bytes: Bytes::Here, keeping, ..LocalCopy::default() };
        assert!(self.copies.insert(handle.value, Box::new(copy)).is_none(), "an id was used twice");
        self.all_bytes += handle.size;
        self.unkept.extend(handle.is_body.then_some(handle.value));
        self.kept_bytes += if handle.is_body { 0 } else { handle.size };
    }

    pub fn adopt_body(&mut self, body: Handle, host: NodeId) {
        self.adopt(body);
        self.copy_of(body).body_for = Some(host);
    }

    /// Leads to [`Signal::Arrived`].
    pub fn keep(&mut self, cx: &mut Context, handle: Handle, purpose: Purpose) {
        let copy = self.copy_of(handle);
        if copy.replacement.is_none() {
            copy.serve(cx, handle.value);
        }
        let is_unread = copy.is_spilled && copy.bytes == Bytes::Here && copy.replacement.is_none();
        self.set_keeping(handle.value, Keeping::Awaited(purpose));
        if purpose == Purpose::Repair && is_unread {
            self.start_over(cx, handle.value);
        }
        cx.signal(Signal::Review(handle.value));
    }

    pub fn unkeep(&mut self, cx: &mut Context, value: ValueId) {
        self.set_keeping(value, Keeping::No);
        self.copies.get_mut(&value).into_iter().for_each(|copy| copy.stop_replacing(cx, value));
        cx.signal(Signal::Review(value));
    }

    pub fn expect(&mut self, cx: &mut Context, handle: Handle, from: NodeId) {
        let copy = self.copy_of(handle);
        (copy.expected_from, copy.body_for) = (Some(from), handle.is_body.then(|| cx.me()));
        self.expected.insert(handle.value);
        cx.signal(Signal::Review(handle.value));
    }

    /// Whether this is the first fetch of a value that would be here even if nobody had fetched it.
    pub fn take_first_use(&mut self, handle: Handle) -> bool {
        handle.size >= LEAST_PUSHED_BYTES
            && !handle.is_body
            && self.expected.contains(&handle.value)
            && self.copies.get_mut(&handle.value).is_some_and(|it| !replace(&mut it.is_used, true))
    }

    /// The caller reviews the value.
    pub fn unexpect(&mut self, value: ValueId) {
        if self.copies.get_mut(&value).is_some_and(|copy| copy.expected_from.take().is_some()) {
            self.expected.remove(&value);
        }
    }

    /// The caller has acquired the handle in transit. The end of the fetch releases it.
    pub fn fetch(&mut self, cx: &mut Context, key: CallKey, handle: Handle) {
        self.fetches.insert(key, handle);
        if self.refuses(handle) {
            return self.end_fetch(cx, key, Err(Reason::ValueLost));
        }
        self.copy_of(handle).fetches.insert(key);
        cx.signal(Signal::Review(handle.value));
    }

    pub fn abandon(&mut self, cx: &mut Context, key: CallKey) {
        self.end_fetch(cx, key, Err(Reason::Abandoned));
    }

    pub fn abandon_all_of(&mut self, cx: &mut Context, worker: u32) {
        for key in self.fetches.range(calls_of(worker)).map(|(key, _)| *key).collect::<Vec<_>>() {
            self.abandon(cx, key);
        }
    }

    pub fn acquire(&mut self, body: Handle, holder: Holder, kind: HoldKind) {
        debug_assert!(body.is_body);
        self.copy_of(body).holders.add(holder, kind);
        self.bodies.insert(body.value);
    }

    pub fn release(&mut self, cx: &mut Context, handle: Handle, holder: Holder, kind: HoldKind) {
        if self.copies.get_mut(&handle.value).is_some_and(|c| c.holders.remove(holder, kind)) {
            cx.signal(Signal::Review(handle.value));
        }
    }

    pub fn release_handles_of(&mut self, cx: &mut Context, workers: &BTreeSet<u32>) {
        for &value in &self.bodies {
            if self.copies.get_mut(&value).is_some_and(|c| c.holders.remove_handles_of(workers)) {
                cx.signal(Signal::Review(value));
            }
        }
    }

    fn set_keeping(&mut self, value: ValueId, keeping: Keeping) {
        let Some(copy) = self.copies.get_mut(&value) else { return };
        let size = copy.size;
        let kept = |keeping| if keeping == Keeping::Kept { size } else { 0 };
        _ = if keeping == Keeping::Kept {
            self.unkept.remove(&value)
        } else {
            self.unkept.insert(value)
        };
        self.kept_bytes += kept(keeping);
        self.kept_bytes -= kept(replace(&mut copy.keeping, keeping));
    }

    fn set_bytes(&mut self, value: ValueId, bytes: Bytes) {
        let copy = self.copies.get_mut(&value).expect("the caller has seen it");
        (copy.is_spilled, copy.replacement) = (false, None);
        copy.is_withheld &= bytes == Bytes::Here;
        copy.bytes = bytes;
    }

    fn copy_of(&mut self, handle: Handle) -> &mut LocalCopy {
        let new = || {
            self.all_bytes += handle.size;
            self.sought.insert(handle.value);
            self.unkept.insert(handle.value);
            Box::new(LocalCopy { size: handle.size, ..LocalCopy::default() })
        };
        self.copies.entry(handle.value).or_insert_with(new)
    }
}

/// What they call for.
impl Copies {
    pub fn review(&mut self, cx: &mut Context, value: ValueId, is_held: impl FnOnce() -> bool) {
        let Some(copy) = self.copies.get(&value) else { return };
        match (copy.is_needed(), copy.bytes == Bytes::Here) {
            (true, true) => self.serve_waiting(cx, value),
            (true, false) => self.seek(cx, value),
            (false, false) if copy.expected_from.is_some() => self.seek(cx, value),
            (false, true) if copy.expected_from.is_some() || is_held() => {}
            (false, _) => self.discard(cx, value),
        }
    }

    pub fn pulled(&mut self, cx: &mut Context, value: ValueId) {
        match self.copies.get_mut(&value) {
            Some(copy) => {
                if copy.replacement.is_some() {
                    copy.serve(cx, value);
                }
                if let Some(sender) = copy.expected_from.filter(|_| copy.is_expected_body()) {
                    cx.tell(sender, Message::HasBody(value));
                }
                self.set_bytes(value, Bytes::Here);
                self.sought.remove(&value);
            }
            None => cx.emit(Event::Discard(value)),
        }
        cx.signal(Signal::Review(value));
    }

    /// An expelled node takes nothing back. But its bodies stay while a deputy may have their messages.
    pub fn forget_expelled(&mut self, cx: &mut Context, has_more_mail: impl Fn(NodeId) -> bool) {
        let is_orphan = |value: &ValueId| {
            let copy = &self.copies[value];
            let is_awaited = |node| copy.is_expected_body() && has_more_mail(node);
            copy.expected_from.is_some_and(|node| !cx.is_member(node) && !is_awaited(node))
                && !cx.has(Flaw::ExpectFromExpelled)
        };
        for value in Vec::from_iter(self.expected.iter().copied().filter(is_orphan)) {
            self.unexpect(value);
            cx.signal(Signal::Review(value));
        }
    }

    /// Any pull may have other sources in a new view.
    pub fn install(&mut self, cx: &mut Context) {
        let incomplete =
            Vec::from_iter(self.sought.iter().copied().filter(|v| self.copies[v].is_incomplete()));
        debug_assert_eq!(incomplete, self.copies.keys_where(|_, copy| copy.is_incomplete()));
        incomplete.into_iter().for_each(|value| cx.signal(Signal::Review(value)));
    }

    /// Discards a copy if it is a spare, or is only expected.
    pub fn evict(&mut self, cx: &mut Context, value: ValueId) {
        if !self.is_body(value) {
            self.unexpect(value);
        }
        if self.copies.get(&value).is_some_and(|c| c.replacement.is_some() && c.is_spare()) {
            self.set_bytes(value, Bytes::Wanted);
            cx.emit(Event::Discard(value));
        }
        self.review(cx, value, || false);
    }

    /// Withholds a fetched copy, so that its repair waits for room like any other.
    pub fn pull_again(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(copy) = self.copies.get_mut(&value)
            && (&copy.bytes, copy.keeping) == (&Bytes::Here, Keeping::Awaited(Purpose::Repair))
            && !copy.is_awaited_by_a_worker()
        {
            copy.withhold(cx, value);
            self.seek(cx, value);
        }
    }

    pub fn spilled(&mut self, value: ValueId) {
        self.copies.get_mut(&value).into_iter().for_each(|copy| copy.is_spilled = true);
    }

    /// The driver has lost the bytes. Whatever reasons there are for having them now call for a pull.
    pub fn unreadable(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(copy) = self.copies.get_mut(&value).filter(|copy| copy.bytes == Bytes::Here) {
            copy.bytes = copy.replacement.take().unwrap_or_default();
            copy.is_spilled = false;
            copy.serve(cx, value);
            cx.signal(Signal::Review(value));
        }
    }

    /// From now on peers find that this host lacks the value, and no pull from before still arrives.
    pub fn start_over(&mut self, cx: &mut Context, value: ValueId) {
        let Some(copy) = self.copies.get_mut(&value) else {
            return;
        };
        copy.expected_from = None;
        if copy.bytes == Bytes::Here && copy.keeping != Keeping::Kept {
            copy.withhold(cx, value);
        } else {
            self.set_bytes(value, Bytes::Wanted);
            cx.emit(Event::Discard(value));
        }
        cx.signal(Signal::Review(value));
    }

    /// A keeper has turned out to lack the value. Only the owner can say whether all of them do.
    pub fn on_lacking(&mut self, cx: &mut Context, value: ValueId) {
        if let Some(owner) = cx.view().owner_of(value).filter(|_| self.is_fetched(value)) {
            cx.tell(owner, Message::IsLost(value));
        }
    }

    /// A worker here is about to be told that the value is lost, so no fetch may still succeed.
    pub fn call_lost(&mut self, cx: &mut Context, value: ValueId) {
        if !cx.has(Flaw::TakeBackLost) {
            self.called_lost.insert(value);
        }
        self.fail_fetches(cx, value, Reason::ValueLost);
    }

    /// No worker is told yet, since this host may have the bytes to save again.
    pub fn note_lost_on_disk(&mut self, values: &[ValueId]) {
        self.lost_on_disk.extend(values);
    }

    /// No keeper will ever have the value. That is said only to a fetch that still lacks it.
    pub fn on_lost(&mut self, cx: &mut Context, value: ValueId) {
        if self.is_fetched(value) {
            self.call_lost(cx, value);
        }
    }

    fn fail_fetches(&mut self, cx: &mut Context, value: ValueId, reason: Reason) {
        for key in self.copies.get(&value).map(|copy| copy.fetches.clone()).unwrap_or_default() {
            self.end_fetch(cx, key, Err(reason));
        }
    }

    fn serve_waiting(&mut self, cx: &mut Context, value: ValueId) {
        let copy = &self.copies[&value];
        let is_being_replaced = copy.replacement.is_some();
        let lacks_room = copy.keeping == Keeping::Awaited(Purpose::Repair)
            && !copy.fits
            && self.kept_bytes.saturating_add(copy.size) > cx.settings().capacity;
        if matches!(copy.keeping, Keeping::Awaited(_)) && !lacks_room && !is_being_replaced {
            self.set_keeping(value, Keeping::Kept);
            cx.signal(Signal::Arrived(value));
        }
        let copy = self.copies.get_mut(&value).expect("the caller has seen it");
        for key in take(&mut copy.fetches) {
            self.end_fetch(cx, key, Ok(Outcome::Fetched(value)));
        }
        if is_being_replaced {
            self.seek(cx, value);
        } else if lacks_room {
            cx.signal(Signal::PullAgain(value));
        }
    }

    fn seek(&mut self, cx: &mut Context, value: ValueId) {
        self.sought.insert(value);
        let copy = self.copies.get_mut(&value).expect("the caller has seen it");
        let keepers = match copy.keeping {
            // Only the owner is sure to have a value that is being put.
            Keeping::Awaited(Purpose::Backup) => Vec::from_iter(cx.view().owner_of(value)),
            Keeping::No if copy.fetches.is_empty() => Vec::from_iter(copy.expected_from),
            // An owner is mending its copy, and even a newcomer may have a good one.
            Keeping::Awaited(_) if cx.view().owner_of(value) == Some(cx.me()) => {
                cx.view().groups[&value.group()].followers().collect()
            }
            // The owner has just sent the inventory, and another keeper's silence may be why.
            Keeping::Awaited(Purpose::Repair) => {
                cx.view().owner_of(value).into_iter().chain(keepers_to_ask(cx, value)).collect()
            }
            _ => keepers_to_ask(cx, value).into_iter().collect(),
        };
        let mut sources = Vec::new();
        for source in keepers {
            sources.extend((cx.is_member(source) && !sources.contains(&source)).then_some(source));
        }
        if sources.is_empty() {
            // A keeper that is still looking for the bytes waits for an absent one.
            let is_keeper = copy.keeping != Keeping::No && cx.view().group_of(value).is_some();
            let may_return = cx.view().is_down(value.group()) || is_keeper;
            cx.want_view();
            return match may_return {
                true => self.fail_fetches(cx, value, Reason::Down),
                false => self.on_lost(cx, value),
            };
        }

        let purpose = match copy.keeping {
            Keeping::Awaited(purpose) if !copy.is_awaited_by_a_worker() => purpose,
            _ if copy.is_needed() => Purpose::Fetch,
            _ => Purpose::Prefetch,
        };
        let pulling = Bytes::Pulling(sources.clone(), purpose);
        let sought = copy.replacement.as_ref().unwrap_or(&copy.bytes);
        if *sought != pulling {
            // A pull that changes its purpose may have its room already.
            copy.fits = purpose == Purpose::Repair && (copy.fits || *sought == Bytes::Wanted);
            cx.emit(Event::Pull { value, size: copy.size, sources, purpose });
            match &mut copy.replacement {
                Some(replacement) => *replacement = pulling,
                None => self.set_bytes(value, pulling),
            }
        }
    }

    fn end_fetch(&mut self, cx: &mut Context, key: CallKey, result: Result<Outcome, Reason>) {
        let Some(handle) = self.fetches.remove(&key) else { return };
        self.copies.entry(handle.value).and_modify(|copy| _ = copy.fetches.remove(&key));
        // In this order, so that the driver hears of the result before any discard.
        cx.finish(key, result);
        cx.signal(Signal::Release(smallvec![handle], Holder::Worker(key.0), HoldKind::Transit));
        cx.signal(Signal::Review(handle.value));
    }

    fn discard(&mut self, cx: &mut Context, value: ValueId) {
        let copy = self.copies.remove(&value).expect("the caller has seen it");
        assert!(!copy.is_needed(), "{value} is still needed");
        self.all_bytes -= copy.size;
        for index in [&mut self.sought, &mut self.expected, &mut self.bodies, &mut self.unkept] {
            index.remove(&value);
        }
        cx.emit(Event::Discard(value));
        if let Some(host) = copy.body_for.filter(|host| *host != cx.me()) {
            cx.tell(host, Message::Unexpect(value));
        }
    }
}

/// Questions.
impl Copies {
    pub fn has(&self, value: ValueId) -> bool {
        self.size_of(value).is_some()
    }

    pub fn is_kept(&self, handle: Handle) -> bool {
        let copy = self.copies.get(&handle.value);
        copy.is_some_and(|copy| copy.keeping == Keeping::Kept && copy.size == handle.size)
    }

    pub fn kept_for(&self, value: ValueId) -> Option<Purpose> {
        match self.copies.get(&value)?.keeping {
            Keeping::Awaited(purpose) => Some(purpose),
            Keeping::No | Keeping::Kept => None,
        }
    }

    pub fn is_body(&self, value: ValueId) -> bool {
        self.host_for_body(value).is_some()
    }

    pub fn host_for_body(&self, value: ValueId) -> Option<NodeId> {
        self.copies.get(&value)?.body_for
    }

    /// Absent unless the bytes are here.
    pub fn size_of(&self, value: ValueId) -> Option<u64> {
        self.copies.get(&value).filter(|copy| copy.bytes == Bytes::Here).map(|copy| copy.size)
    }

    /// Whether a fetch through this handle fails, even if the bytes are here.
    pub fn refuses(&self, handle: Handle) -> bool {
        self.called_lost.contains(&handle.value)
    }

    pub fn is_lost_on_disk(&self, value: ValueId) -> bool {
        self.lost_on_disk.contains(&value)
    }

    fn is_fetched(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|copy| !copy.fetches.is_empty())
    }

    pub fn has_handle(&self, holder: Holder, handle: Handle) -> bool {
        let copy = self.copies.get(&handle.value);
        copy.is_some_and(|copy| copy.size == handle.size && copy.holders.has_handle(holder))
    }

    pub fn is_open(&self, key: CallKey) -> bool {
        self.fetches.contains_key(&key)
    }

    /// Those that are being pulled too.
    pub fn values(&self) -> Vec<ValueId> {
        self.copies.keys_where(|_, _| true)
    }

    pub fn kept_bytes(&self) -> u64 {
        self.kept_bytes
    }

    pub fn awaits_replacement(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|copy| copy.replacement.is_some())
    }

    pub fn spares(&self) -> Vec<ValueId> {
        self.unkept.iter().copied().filter(|value| self.copies[value].is_spare()).collect()
    }

    /// How many have their bytes here, and the sum of their sizes.
    pub fn totals(&self) -> (usize, u64) {
        let sought = self.sought.iter().map(|value| &self.copies[value]);
        let absent = sought.filter(|copy| copy.bytes != Bytes::Here);
        absent.fold((self.copies.len(), self.all_bytes.0), |(n, sum), copy| {
            (n - 1, sum.wrapping_sub(copy.size))
        })
    }

    pub fn holders_of_body(&self, value: ValueId) -> impl Iterator<Item = LocalHold> {
        self.copies.get(&value).into_iter().flat_map(|copy| copy.holders.describe())
    }

    pub fn handles_of_workers(&self) -> u64 {
        self.bodies.iter().map(|body| self.copies[body].holders.handles_of_workers()).sum()
    }

    /// Entries in every table that empties.
    pub fn len(&self) -> usize {
        self.copies.len() + self.fetches.len()
    }
}

/// The other members that have the value, if anybody holds it.
pub(crate) fn keepers_to_ask(cx: &Context, value: ValueId) -> Vec<NodeId> {
    let keepers = cx.view().group_of(value).into_iter().flat_map(|group| &group.keepers).copied();
    let mut keepers: Vec<NodeId> = keepers.filter(|k| *k != cx.me() && cx.is_member(*k)).collect();
    // Hosts start with different keepers, so that all serve a popular value.
    let first = cx.me().0 as usize % keepers.len().max(1);
    keepers.rotate_left(first);
    keepers
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Change, Settings, fixture::*};

    #[test]
    fn a_fetch_follows_the_keepers_and_is_lost_only_by_their_deaths() {
        let (mut copies, mut cx, value) = (Copies::default(), context(D), handle(1).value);
        let mut fetch_after = |changes: &[Change]| {
            cx.change(changes.to_vec());
            copies.fetch(&mut cx, CALL, handle(1));
            copies.review(&mut cx, value, || true);
            let failure =
                cx.signals().into_iter().find(|signal| matches!(signal, Signal::Done(..)));
            copies.abandon(&mut cx, CALL);
            cx.signals();
            (cx.events(), failure)
        };
        let pull = Event::Pull { value, size: 100, sources: vec![B], purpose: Purpose::Fetch };
        let failed = |reason| (Vec::new(), Some(Signal::Done(CALL, Err(reason))));
        assert_eq!(fetch_after(&[Change::Expel(A)]), (vec![pull], None));
        assert_eq!(fetch_after(&[Change::Dead(B)]), failed(Reason::Down));
        assert_eq!(fetch_after(&[Change::Dead(A)]), failed(Reason::ValueLost));
    }

    #[test]
    fn a_repair_keeps_a_fetched_copy_only_within_the_capacity() {
        let settings = Settings { capacity: 150, ..Settings::default() };
        let (mut copies, mut cx) =
            (Copies::default(), Context::new(D, context(D).view().clone(), settings));
        let mut fetch_and_keep = |copies: &mut Copies, handle: Handle| {
            copies.fetch(&mut cx, CALL, handle);
            copies.keep(&mut cx, handle, Purpose::Repair);
            copies.pulled(&mut cx, handle.value);
            copies.review(&mut cx, handle.value, || true);
            let signals = cx.signals();
            assert!(signals.iter().any(|signal| matches!(signal, Signal::Done(_, Ok(_)))));
            if signals.contains(&Signal::PullAgain(handle.value)) {
                copies.pull_again(&mut cx, handle.value);
            }
            (signals.contains(&Signal::Arrived(handle.value)), cx.events())
        };
        assert_eq!(fetch_and_keep(&mut copies, handle(1)), (true, vec![]));
        let (value, sources) = (handle(2).value, vec![A, B]);
        let pull = Event::Pull { value, size: 100, sources, purpose: Purpose::Repair };
        assert_eq!(
            fetch_and_keep(&mut copies, handle(2)),
            (false, vec![Event::Withhold(value), pull])
        );
        copies.unkeep(&mut context(D), handle(1).value);
        assert_eq!(fetch_and_keep(&mut copies, handle(2)), (true, vec![Event::Serve(value)]));
    }

    #[test]
    fn a_copy_that_awaits_its_replacement_is_a_spare_and_never_counts() {
        let (mut copies, mut cx, value) = (Copies::default(), context(D), handle(1).value);
        let pull = Event::Pull { value, size: 100, sources: vec![A, B], purpose: Purpose::Repair };
        copies.adopt(handle(1));
        copies.spilled(value);
        for _ in 0..2 {
            copies.keep(&mut cx, handle(1), Purpose::Repair);
            copies.review(&mut cx, value, || true);
        }
        assert_eq!(cx.events(), [Event::Withhold(value), pull.clone()]);
        assert_eq!((copies.has(value), copies.spares()), (true, vec![value]));
        copies.evict(&mut cx, value);
        assert_eq!(cx.events(), [Event::Discard(value), pull]);
        assert!(!cx.signals().contains(&Signal::Arrived(value)));
    }

    fn with_settings(settings: Settings) -> Context {
        Context::new(D, context(D).view().clone(), settings)
    }

    #[test]
    fn a_copy_that_the_driver_found_room_for_is_not_pulled_again() {
        let settings = Settings { capacity: 0, ..Settings::default() };
        let (mut copies, mut cx) = (Copies::default(), with_settings(settings));
        let value = handle(1).value;
        copies.keep(&mut cx, handle(1), Purpose::Repair);
        copies.review(&mut cx, value, || false);
        copies.pulled(&mut cx, value);
        copies.review(&mut cx, value, || false);
        assert!(cx.signals().contains(&Signal::Arrived(value)));
    }

    #[test]
    fn only_a_spare_is_evicted() {
        let (mut copies, mut cx, value) = (Copies::default(), context(A), handle(1).value);
        copies.adopt(handle(1));
        copies.evict(&mut cx, value);
        copies.unkeep(&mut cx, value);
        copies.review(&mut cx, value, || true);
        assert_eq!((cx.events(), copies.spares()), (vec![], vec![value]));
        copies.evict(&mut cx, value);
        assert_eq!(cx.events(), [Event::Discard(value)]);
    }
}
