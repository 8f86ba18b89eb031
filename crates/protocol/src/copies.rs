//! Why this host has a value's bytes, where it gets them, and when it lets them go.
//!
//! Keeping, fetching and carrying all use one copy and one pull. Each only records its reason and asks
//! for a review, which does whatever the reasons together call for.
//!
//! Invariant: a copy that is kept, fetched or carried is never discarded. A complete copy with none of
//! those reasons is a *spare*, which stays while anyone here holds the value or is expected to,
//! unless it is evicted.
//!
//! One that is carried only by parcels that are held back can be *set aside*: it leaves the store, and
//! waits beside it for room. The handoffs of such parcels are covered once the bytes are *at hand*, in the
//! store or beside it. Those may then be the last, so they are *vouched for*: never dropped while a parcel
//! has them. Only so many are. The rest stay with their senders too, and are dropped in place of being set aside.
//!
//! A repair keeps a fetched copy only within the host's capacity. The room beyond that is for fetches,
//! and a kept copy would never leave it. But one that a worker carries, or may be about to, can't go.
//! Nor does a repair keep an old copy that is on the disk, since that may have gone bad unseen.
//! Either may be the last good one, so it stays as a spare until its *replacement* has come.
//!
//! Once this node has called a value lost, it fetches it for no listed handle, whatever bytes are here.
//! A spare that a keeper may not count, or whose value is lost, is *withheld*: it serves only this host.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::{replace, take},
};

use smallvec::smallvec;

use crate::{
    Body, Event, Flaw, Handle, Holder, LocalHold, Message, NodeId, Outcome, Purpose, Reason, Table,
    ValueId,
    context::{CallKey, Context, Signal, calls_of},
    holder::{Entries, HoldKind},
    mail::Lane,
    room::{limit_for_fetches, room_for_all},
};

/// Enclosures wait for room outside the store, and any number of workers may send to a full host. Those
/// beyond this many bytes are dropped, and pulled when there is room. Their senders still have them.
/// What has been set aside counts too.
const MOST_ENCLOSED_BYTES: usize = 32 << 20;

/// All that is vouched for may come to be set aside. Only enclosures have the last part of this, so that
/// a long message that is being pulled does not take it all.
const MOST_VOUCHED_BYTES: u64 = 96 << 20;
const MOST_VOUCHED_BYTES_UNLESS_ENCLOSED: u64 = MOST_VOUCHED_BYTES - MOST_ENCLOSED_BYTES as u64;

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Copies {
    /// Boxed, since most of a table's buckets are empty.
    copies: Table<ValueId, Box<LocalCopy>>,
    /// Each holds its handle in transit.
    fetches: BTreeMap<CallKey, Handle>,
    /// The size of all the copies that are [`Keeping::Kept`].
    kept_bytes: u64,
    /// The length of all that are [`Bytes::Enclosed`].
    enclosed_bytes: usize,
    /// The size of all that are vouched for, which includes those.
    vouched_bytes: u64,
    /// Never forgotten, even in an expulsion, since a carried handle can bring the bytes at any time.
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
    /// Only while the bytes are here, and are neither kept nor carried.
    is_withheld: bool,
    /// The bytes that are to be kept. Present exactly while those are awaited beside withheld ones.
    replacement: Option<Bytes>,
    keeping: Keeping,
    carriers: Entries,
    fetches: BTreeSet<CallKey>,
    arriving: BTreeMap<Lane, Arriving>,
    /// Its part of [`Copies::vouched_bytes`], while some are arriving. Without one, none of them is covered.
    vouched_bytes: Option<u64>,
    /// The member that aimed a put at this host. It says when it no longer has the value.
    expected_from: Option<NodeId>,
}

/// The carried handles to one value in a lane's held-back parcels.
#[derive(Clone, Debug, Default, Hash)]
struct Arriving {
    handles: usize,
    /// The handoffs of the newest, by number, until the bytes are vouched for.
    uncovered: VecDeque<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Bytes {
    #[default]
    Wanted,
    /// What the driver was last asked to do.
    Pulling(Vec<NodeId>, Purpose),
    /// So many came with a parcel, and the driver has yet to store them.
    Enclosed(usize),
    Here,
}

impl Bytes {
    fn enclosed(&self) -> Option<usize> {
        if let Self::Enclosed(length) = self { Some(*length) } else { None }
    }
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
    fn is_needed(&self) -> bool {
        self.keeping != Keeping::No || self.is_awaited_by_a_worker()
    }

    fn is_spare(&self) -> bool {
        (self.keeping == Keeping::No || self.is_withheld) && !self.is_awaited_by_a_worker()
    }

    fn is_awaited_by_a_worker(&self) -> bool {
        self.carriers.is_held() || !self.fetches.is_empty()
    }

    /// A worker says that it carries a small value only after its fetch has ended.
    fn may_be_carried(&self, cx: &Context) -> bool {
        self.carriers.is_held()
            || (self.bytes == Bytes::Here && self.size <= cx.settings().carry_limit)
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

    fn cover_arriving(&mut self, cx: &mut Context) {
        for ((sender, _), arriving) in &mut self.arriving {
            for number in take(&mut arriving.uncovered) {
                cx.signal(Signal::Cover((sender.node, number), self.size));
            }
        }
    }

    /// The nodes that still hold the bytes for a parcel here.
    fn senders(&self) -> impl Iterator<Item = NodeId> {
        let lanes = self.arriving.iter().filter(|(_, arriving)| !arriving.uncovered.is_empty());
        lanes.map(|((sender, _), _)| sender.node)
    }

    fn is_only_for_parcels(&self) -> bool {
        !self.arriving.is_empty() && self.fetches.is_empty() && self.keeping == Keeping::No
    }

    /// Whether every carried handle to it is in a parcel that is held back.
    fn is_carried_only_by_parcels(&self) -> bool {
        let mut arriving = BTreeMap::<Holder, usize>::new();
        for ((_, holder), Arriving { handles, .. }) in &self.arriving {
            *arriving.entry(*holder).or_default() += handles;
        }
        self.carriers.describe(true).all(|hold| {
            hold.in_transit == 0 && arriving.get(&hold.holder) == Some(&(hold.handles as usize))
        })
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
    /// Records bytes that the driver already has. Unless the handle is carried, this node keeps them.
    pub fn adopt(&mut self, handle: Handle) {
        let keeping = if handle.carried { Keeping::No } else { Keeping::Kept };
        let copy =
            LocalCopy { size: handle.size, bytes: Bytes::Here, keeping, ..LocalCopy::default() };
        assert!(self.copies.insert(handle.value, Box::new(copy)).is_none(), "an id was used twice");
        self.kept_bytes += if handle.carried { 0 } else { handle.size };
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
        self.copy_of(handle).expected_from = Some(from);
        cx.signal(Signal::Review(handle.value));
    }

    /// The caller reviews the value.
    pub fn unexpect(&mut self, value: ValueId) {
        self.copies.get_mut(&value).into_iter().for_each(|copy| copy.expected_from = None);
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

    pub fn acquire(&mut self, cx: &mut Context, handle: Handle, holder: Holder, kind: HoldKind) {
        debug_assert!(handle.carried);
        let copy = self.copy_of(handle);
        copy.carriers.add(holder, kind);
        copy.stop_replacing(cx, handle.value);
        copy.serve(cx, handle.value);
    }

    pub fn release(&mut self, cx: &mut Context, handle: Handle, holder: Holder, kind: HoldKind) {
        if self.copies.get_mut(&handle.value).is_some_and(|c| c.carriers.remove(holder, kind)) {
            cx.signal(Signal::Review(handle.value));
        }
    }

    pub fn release_handles_of(&mut self, cx: &mut Context, workers: &BTreeSet<u32>) {
        for value in
            self.copies.keys_where(|_, c| c.carriers.holders_among(workers).next().is_some())
        {
            let carriers = &mut self.copies.get_mut(&value).expect("it was just seen").carriers;
            for holder in carriers.holders_among(workers).collect::<Vec<_>>() {
                carriers.remove_handles(holder);
            }
            cx.signal(Signal::Review(value));
        }
    }

    /// For a parcel that is held back. Its sender may have the only bytes, so it holds on until they
    /// are vouched for, or the parcel is [dequeued](Self::on_dequeued).
    pub fn on_handoff(
        &mut self,
        cx: &mut Context,
        handle: Handle,
        (lane, number): (Lane, u64),
        enclosed: Option<Body>,
    ) {
        let copy = self.copy_of(handle);
        let arriving = copy.arriving.entry(lane).or_default();
        arriving.handles += 1;
        arriving.uncovered.push_back(number);
        let (is_here, was_at_hand) = (copy.bytes == Bytes::Here, self.is_at_hand(handle.value));
        let enclosed = enclosed.filter(|it| self.enclosed_bytes + it.len() <= MOST_ENCLOSED_BYTES);
        let is_taken = enclosed.is_some() && self.vouch(cx, handle.value, enclosed.as_ref());
        if !is_here {
            if let Some(bytes) = enclosed.filter(|_| is_taken && !was_at_hand) {
                self.set_bytes(handle.value, Bytes::Enclosed(bytes.len()));
                cx.emit(Event::Unpack { value: handle.value, bytes });
            }
            cx.signal(Signal::Review(handle.value));
        }
        if !is_taken && (was_at_hand || cx.has(Flaw::CarriedWithoutBytes)) {
            self.vouch(cx, handle.value, None);
        }
    }

    /// Covers the arriving handoffs of bytes that are at hand, unless too many would be vouched for.
    fn vouch(&mut self, cx: &mut Context, value: ValueId, enclosed: Option<&Body>) -> bool {
        let copy = self.copies.get_mut(&value).expect("the caller has seen it");
        if copy.vouched_bytes.is_none() {
            let (length, limit) = match enclosed {
                Some(bytes) => (bytes.len() as u64, MOST_VOUCHED_BYTES),
                None => (copy.size, MOST_VOUCHED_BYTES_UNLESS_ENCLOSED),
            };
            if self.vouched_bytes.saturating_add(length) > limit {
                return false;
            }
            copy.vouched_bytes = Some(length);
            self.vouched_bytes += length;
        }
        copy.cover_arriving(cx);
        true
    }

    /// For one handle of the lane's oldest parcel, which has been opened or discarded.
    pub fn on_dequeued(&mut self, cx: &mut Context, handle: Handle, lane: Lane) {
        let Some(copy) = self.copies.get_mut(&handle.value) else { return };
        let Some(arriving) = copy.arriving.get_mut(&lane) else { return };
        arriving.handles -= 1;
        if arriving.uncovered.len() > arriving.handles
            && let Some(number) = arriving.uncovered.pop_front()
        {
            cx.signal(Signal::Cover((lane.0.node, number), handle.size));
        }
        if arriving.handles == 0 {
            copy.arriving.remove(&lane);
        }
        if copy.arriving.is_empty() {
            self.vouched_bytes -= copy.vouched_bytes.take().unwrap_or(0);
        }
    }

    fn set_keeping(&mut self, value: ValueId, keeping: Keeping) {
        let Some(copy) = self.copies.get_mut(&value) else { return };
        let size = copy.size;
        let kept = |keeping| if keeping == Keeping::Kept { size } else { 0 };
        self.kept_bytes += kept(keeping);
        self.kept_bytes -= kept(replace(&mut copy.keeping, keeping));
    }

    fn set_bytes(&mut self, value: ValueId, bytes: Bytes) {
        let copy = self.copies.get_mut(&value).expect("the caller has seen it");
        (copy.is_spilled, copy.replacement) = (false, None);
        copy.is_withheld &= bytes == Bytes::Here;
        self.enclosed_bytes += bytes.enclosed().unwrap_or(0);
        self.enclosed_bytes -= replace(&mut copy.bytes, bytes).enclosed().unwrap_or(0);
    }

    fn copy_of(&mut self, handle: Handle) -> &mut LocalCopy {
        let new = || Box::new(LocalCopy { size: handle.size, ..LocalCopy::default() });
        self.copies.entry(handle.value).or_insert_with(new)
    }
}

/// What they call for.
impl Copies {
    pub fn review(&mut self, cx: &mut Context, value: ValueId, is_held: impl FnOnce() -> bool) {
        let Some(copy) = self.copies.get(&value) else { return };
        match (copy.is_needed(), copy.bytes == Bytes::Here) {
            (true, true) => self.serve_waiting(cx, value),
            (true, false) if copy.bytes.enclosed().is_some() && copy.carriers.is_held() => {}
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
                self.set_bytes(value, Bytes::Here);
            }
            None => cx.emit(Event::Discard(value)),
        }
        cx.signal(Signal::Review(value));
    }

    /// Any pull may have other sources in a new view, and an expelled node takes nothing back.
    pub fn install(&mut self, cx: &mut Context) {
        let has_gone = |node| !cx.is_member(node) && !cx.has(Flaw::ExpectFromExpelled);
        let orphans = self.copies.keys_where(|_, copy| copy.expected_from.is_some_and(has_gone));
        orphans.iter().for_each(|value| self.unexpect(*value));
        let incomplete = self
            .copies
            .keys_where(|_, copy| copy.bytes != Bytes::Here || copy.replacement.is_some());
        orphans.into_iter().chain(incomplete).for_each(|value| cx.signal(Signal::Review(value)));
    }

    /// Discards a copy if it is a spare, or is only expected.
    pub fn evict(&mut self, cx: &mut Context, value: ValueId) {
        self.unexpect(value);
        if self.copies.get(&value).is_some_and(|c| c.replacement.is_some() && c.is_spare()) {
            self.set_bytes(value, Bytes::Wanted);
            cx.emit(Event::Discard(value));
        }
        self.review(cx, value, || false);
    }

    /// The bytes wait beside the store as an enclosure's do, or are pulled again when they have room.
    pub fn set_aside(&mut self, cx: &mut Context, value: ValueId, read: impl FnOnce() -> Body) {
        if !self.can_set_aside(value) {
            return;
        }
        cx.emit(Event::Discard(value));
        if self.vouch(cx, value, None) {
            let bytes = read();
            self.set_bytes(value, Bytes::Enclosed(bytes.len()));
            cx.emit(Event::Unpack { value, bytes });
        } else {
            self.set_bytes(value, Bytes::Wanted);
        }
        cx.signal(Signal::Review(value));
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
        let Some(copy) = self.copies.get_mut(&value).filter(|copy| !copy.may_be_carried(cx)) else {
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
    pub fn on_lacking(&self, cx: &mut Context, value: ValueId) {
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
            && !copy.may_be_carried(cx)
            && self.kept_bytes.saturating_add(copy.size) > cx.settings().capacity;
        if matches!(copy.keeping, Keeping::Awaited(_)) && !lacks_room && !is_being_replaced {
            self.set_keeping(value, Keeping::Kept);
            cx.signal(Signal::Arrived(value));
        }
        if !self.copies[&value].arriving.is_empty() {
            self.vouch(cx, value, None);
            cx.signal(Signal::CarriedBytesArrived(value));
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
        let copy = self.copies.get_mut(&value).expect("the caller has seen it");
        let keepers = match copy.keeping {
            // Only the owner is sure to have a value that is being put.
            Keeping::Awaited(Purpose::Backup) => Vec::from_iter(cx.view().owner_of(value)),
            Keeping::No if copy.fetches.is_empty() => Vec::from_iter(copy.expected_from),
            // An owner is mending its copy, and even a newcomer may have a good one.
            Keeping::Awaited(_) if cx.view().owner_of(value) == Some(cx.me()) => {
                cx.view().groups[&value.group()].followers().collect()
            }
            _ => keepers_to_ask(cx, value),
        };
        let mut sources = Vec::new();
        for source in copy.senders().chain(keepers) {
            sources.extend((cx.is_member(source) && !sources.contains(&source)).then_some(source));
        }
        if sources.is_empty() {
            // A keeper that is still looking for the bytes waits for an absent one.
            let may_return = cx.view().is_down(value.group()) || copy.keeping != Keeping::No;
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
        let mut copy = self.copies.remove(&value).expect("the caller has seen it");
        self.enclosed_bytes -= copy.bytes.enclosed().unwrap_or(0);
        self.vouched_bytes -= copy.vouched_bytes.unwrap_or(0);
        assert!(!copy.is_needed(), "{value} is still needed");
        cx.emit(Event::Discard(value));
        copy.cover_arriving(cx);
    }
}

/// Questions.
impl Copies {
    pub fn has(&self, value: ValueId) -> bool {
        self.size_of(value).is_some()
    }

    /// Whether the bytes are here, or wait on this host for room.
    pub fn is_at_hand(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|c| matches!(c.bytes, Bytes::Here | Bytes::Enclosed(_)))
    }

    /// Whether the carried values among these could not all be here at once, even in an empty store.
    /// The last to come is let in unless the others have taken it a quarter beyond its size.
    pub fn could_never_take(&self, handles: &[Handle], store_bytes: u64) -> bool {
        let carried = || handles.iter().filter(|handle| handle.carried);
        if room_for_all(carried()) <= store_bytes {
            return false;
        }
        let mut seen = BTreeSet::new();
        let distinct = Vec::from_iter(carried().filter(|handle| seen.insert(handle.value)));
        let Some(last) = distinct.iter().rfind(|h| !self.has(h.value)) else { return false };
        let is_too_much_before = |last: &&Handle| {
            let others = distinct.iter().copied().filter(|h| h.value != last.value);
            room_for_all(others) > limit_for_fetches(store_bytes)
        };
        // Those that are here may be set aside, and the parcel's own last then comes last.
        distinct.iter().any(|handle| handle.size > store_bytes)
            || [last].into_iter().chain(distinct.last()).any(is_too_much_before)
    }

    /// Whether the bytes are wanted for parcels that have come, and for nothing else.
    pub fn is_only_for_parcels(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|copy| copy.is_only_for_parcels())
    }

    pub fn can_set_aside(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|copy| {
            copy.bytes == Bytes::Here
                && copy.is_only_for_parcels()
                && copy.is_carried_only_by_parcels()
        })
    }

    /// Absent unless the bytes are here.
    pub fn size_of(&self, value: ValueId) -> Option<u64> {
        self.copies.get(&value).filter(|copy| copy.bytes == Bytes::Here).map(|copy| copy.size)
    }

    /// Whether a fetch through this handle fails, even if the bytes are here.
    pub fn refuses(&self, handle: Handle) -> bool {
        !handle.carried && self.called_lost.contains(&handle.value)
    }

    pub fn is_lost_on_disk(&self, value: ValueId) -> bool {
        self.lost_on_disk.contains(&value)
    }

    fn is_fetched(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|copy| !copy.fetches.is_empty())
    }

    pub fn has_handle(&self, holder: Holder, handle: Handle) -> bool {
        let copy = self.copies.get(&handle.value);
        copy.is_some_and(|copy| copy.size == handle.size && copy.carriers.has_handle(holder))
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
        self.copies.keys_where(|_, copy| copy.is_spare())
    }

    /// The size of each whose bytes are here, in no order.
    pub fn sizes(&self) -> impl Iterator<Item = u64> {
        self.copies.values().filter(|copy| copy.bytes == Bytes::Here).map(|copy| copy.size)
    }

    pub fn carriers_of(&self, value: ValueId) -> impl Iterator<Item = LocalHold> {
        self.copies.get(&value).into_iter().flat_map(|copy| copy.carriers.describe(true))
    }

    pub fn handles_of_workers(&self) -> u64 {
        self.copies.values().map(|copy| copy.carriers.handles_of_workers()).sum()
    }

    /// Entries in every table that empties.
    pub fn len(&self) -> usize {
        self.copies.len() + self.fetches.len() + usize::from(self.vouched_bytes > 0)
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
    fn a_fetched_copy_that_may_be_carried_stays_though_its_repair_has_no_room() {
        let settings = Settings { capacity: 0, carry_limit: 100, ..Settings::default() };
        let (mut copies, mut cx) = (Copies::default(), with_settings(settings));
        let value = handle(1).value;
        copies.keep(&mut cx, handle(1), Purpose::Repair);
        copies.fetch(&mut cx, CALL, handle(1));
        copies.pulled(&mut cx, value);
        copies.review(&mut cx, value, || true);
        assert!(!cx.signals().contains(&Signal::PullAgain(value)));
    }

    #[test]
    fn a_fetched_copy_that_may_be_carried_stays_though_its_keepers_lose_theirs() {
        let settings = Settings { carry_limit: 100, ..Settings::default() };
        let (mut copies, mut cx) = (Copies::default(), with_settings(settings));
        let value = handle(1).value;
        copies.fetch(&mut cx, CALL, handle(1));
        copies.pulled(&mut cx, value);
        copies.review(&mut cx, value, || true);
        copies.start_over(&mut cx, value);
        copies.review(&mut cx, value, || true);
        assert!(copies.has(value), "the worker's `Carry` would get it expelled");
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
    fn only_so_many_enclosures_wait_for_room_and_the_rest_are_pulled() {
        let (mut copies, mut cx) = (Copies::default(), context(D));
        let carried = |serial| Handle { carried: true, ..handle(serial) };
        let is_taken = |copies: &mut Copies, cx: &mut Context, serial| {
            let (handle, half) = (carried(serial), vec![0; MOST_ENCLOSED_BYTES / 2]);
            copies.acquire(cx, handle, Holder::Worker(1), HoldKind::Handle);
            let lane = (crate::WorkerId { node: A, index: 1 }, Holder::Worker(1));
            copies.on_handoff(cx, handle, (lane, serial), Some(half.into()));
            copies.review(cx, handle.value, || false);
            let last = cx.events().pop();
            assert!(matches!(last, Some(Event::Unpack { .. } | Event::Pull { .. })));
            copies.is_at_hand(handle.value)
        };
        assert_eq!([1, 2, 3].map(|n| is_taken(&mut copies, &mut cx, n)), [true, true, false]);
        copies.pulled(&mut cx, handle(1).value);
        copies.release(&mut cx, carried(2), Holder::Worker(1), HoldKind::Handle);
        copies.review(&mut cx, handle(2).value, || false);
        assert_eq!([4, 5, 6].map(|n| is_taken(&mut copies, &mut cx, n)), [true, true, false]);
    }

    /// Leaves one of 32 MiB here for a parcel from A alone. Says whether its handoff was covered.
    fn hold_back(copies: &mut Copies, cx: &mut Context, serial: u64) -> (Handle, bool) {
        let handle = Handle { carried: true, size: 32 << 20, ..handle(serial) };
        copies.adopt(handle);
        copies.acquire(cx, handle, LANE.1, HoldKind::Handle);
        copies.on_handoff(cx, handle, (LANE, serial), None);
        (handle, cx.signals().contains(&Signal::Cover((A, serial), handle.size)))
    }

    const LANE: Lane = (crate::WorkerId { node: A, index: 1 }, Holder::Worker(1));

    #[test]
    fn only_so_much_is_set_aside_and_the_rest_stays_with_its_sender() {
        let (mut copies, mut cx) = (Copies::default(), context(D));
        let held = [1, 2, 3].map(|serial| hold_back(&mut copies, &mut cx, serial));
        assert_eq!(held.map(|(_, is_covered)| is_covered), [true, true, false]);
        for (Handle { value, size, .. }, is_covered) in held {
            copies.set_aside(&mut cx, value, || vec![0].into());
            copies.review(&mut cx, value, || false);
            let next = match is_covered {
                true => Event::Unpack { value, bytes: vec![0].into() },
                false => Event::Pull { value, size, sources: vec![A], purpose: Purpose::Fetch },
            };
            assert_eq!(cx.events(), [Event::Discard(value), next]);
        }
        copies.on_dequeued(&mut cx, held[0].0, LANE);
        assert!(hold_back(&mut copies, &mut cx, 4).1);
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
