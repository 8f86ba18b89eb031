//! Why this host has a value's bytes, where it gets them, and when it lets them go.
//!
//! Keeping, fetching and carrying all use one copy and one pull. Each only records
//! its reason and asks for a review, which does whatever the reasons together call for.

use std::{collections::BTreeSet, mem::take};

use super::{Call, CallKey, Handoff, Node};
use crate::{
    CallId, Event, Flaw, Handle, Holder, Misuse, NodeId, Outcome, Purpose, Reason, ValueId,
    WorkerId,
    context::Signal,
    holds::{Entries, Grip},
};

/// A complete copy with none of these reasons is a spare. It stays while anyone here holds the value.
#[derive(Clone, Debug, Hash)]
pub(super) struct Copy {
    /// In its listed form.
    pub handle: Handle,
    has_bytes: bool,
    /// This node is one of the value's keepers...
    pub kept: bool,
    /// ...and has yet to hear that it has it.
    pub unconfirmed: Option<Purpose>,
    pub carriers: Entries,
    pub fetches: Vec<CallKey>,
    /// Handoffs of carried handles, which will be covered when the copy is complete.
    arriving: Vec<Handoff>,
    /// What the driver was last asked to do.
    pub pulling: Option<(Vec<NodeId>, Purpose)>,
}

impl Copy {
    pub fn is_complete(&self) -> bool {
        self.has_bytes
    }

    pub fn is_carried_by(&self, holder: Holder, handle: Handle) -> bool {
        Handle { carried: false, ..handle } == self.handle && self.carriers.has_handle(holder)
    }

    pub fn is_needed(&self) -> bool {
        self.kept || self.is_awaited()
    }

    fn is_awaited(&self) -> bool {
        self.carriers.is_held() || !self.fetches.is_empty()
    }
}

impl Node {
    /// Brings the whole value to this host. The node holds the handle until the call ends.
    pub fn fetch(&mut self, worker: WorkerId, call: CallId, handle: Handle) -> Result<(), Misuse> {
        let key = self.check_call(worker, call, &[handle])?;
        self.acquire(handle, Holder::Worker(worker.index), Grip::Transit);
        self.calls.insert(key, Call::Fetch(handle));
        self.copy_of(handle).fetches.push(key);
        self.copies_to_review.push(handle.value);
        self.settle();
        Ok(())
    }

    /// Turns one of the worker's listed handles into a carried one. The value must be on this host.
    pub fn carry(&mut self, worker: WorkerId, handle: Handle) -> Result<(), Misuse> {
        let holder = self.check_holds(worker, &[handle])?;
        if handle.carried || !self.has_copy(handle.value) {
            return Err(Misuse);
        }
        self.acquire(Handle { carried: true, ..handle }, holder, Grip::Handle);
        self.drop_handle(worker, handle)
    }

    pub fn has_copy(&self, value: ValueId) -> bool {
        self.copies.get(&value).is_some_and(|copy| copy.is_complete())
    }

    /// The driver has the bytes that it was asked to pull.
    pub fn pulled(&mut self, value: ValueId) {
        match self.copies.get_mut(&value) {
            Some(copy) => copy.has_bytes = true,
            None => self.cx.emit(Event::Discard(value)),
        }
        self.copies_to_review.push(value);
        self.settle();
    }

    /// The nodes to ask for a listed value that is not on this host.
    pub fn hosts_to_ask(&self, value: ValueId) -> Vec<NodeId> {
        let Some(group) = self.cx.view().group_of(value) else { return Vec::new() };
        let others = group.keepers.iter().copied().filter(|keeper| *keeper != self.cx.me());
        let mut keepers: Vec<NodeId> = others.filter(|keeper| self.cx.is_member(*keeper)).collect();
        // Hosts start with different keepers, so that all serve a popular value.
        let first = self.cx.me().0 as usize % keepers.len().max(1);
        keepers.rotate_left(first);
        keepers
    }

    /// The driver has no room yet for a value that this node is to keep.
    pub fn no_room(&mut self, value: ValueId) {
        self.keeper.on_no_room(&mut self.cx, value);
        self.settle();
    }

    /// Copies that are here only to make the next fetch quick.
    pub fn spares(&self) -> Vec<ValueId> {
        self.copies.keys_where(|_, copy| !copy.is_needed())
    }

    /// Discards a copy if it is a spare. Not one that a worker has pinned, since it may yet carry it.
    pub fn evict(&mut self, value: ValueId) {
        if self.copies.get(&value).is_some_and(|copy| !copy.is_needed()) {
            self.discard(value);
            self.settle();
        }
    }

    pub(super) fn copy_of(&mut self, handle: Handle) -> &mut Copy {
        self.copies.entry(handle.value).or_insert_with(|| {
            Box::new(Copy {
                handle: Handle { carried: false, ..handle },
                has_bytes: false,
                kept: false,
                unconfirmed: None,
                carriers: Entries::default(),
                fetches: Vec::new(),
                arriving: Vec::new(),
                pulling: None,
            })
        })
    }

    /// Whether a late load may have this carried handle.
    pub(super) fn can_carry_again(&self, handle: Handle) -> bool {
        self.has_copy(handle.value) && self.copies[&handle.value].handle.size == handle.size
    }

    /// Records a copy that the driver already has.
    pub(super) fn adopt_copy(&mut self, handle: Handle, is_kept: bool) {
        let copy = self.copy_of(handle);
        (copy.has_bytes, copy.kept) = (true, is_kept);
    }

    /// Returns whether the handoff of a carried handle is covered already.
    pub(super) fn await_bytes(&mut self, handle: Handle, handoff: Handoff) -> bool {
        let covered = self.has_copy(handle.value);
        if !covered {
            self.copy_of(handle).arriving.push(handoff);
            self.copies_to_review.push(handle.value);
        }
        covered || self.cx.has(Flaw::CarriedWithoutBytes)
    }

    pub(super) fn review_copy(&mut self, value: ValueId) {
        let Some(copy) = self.copies.get(&value) else { return };
        if copy.is_complete() {
            self.serve_waiting(value);
        }
        let copy = &self.copies[&value];
        let is_held = self.holds.get(&value).is_some_and(|hold| hold.entries.is_held());
        match (copy.is_needed(), copy.is_complete()) {
            (true, false) => self.seek(value),
            (true, true) => {}
            (false, true) if is_held => {}
            (false, _) => self.discard(value),
        }
    }

    pub(super) fn end_fetch(&mut self, key: CallKey, result: Result<(), Reason>) {
        let Some(Call::Fetch(handle)) = self.calls.remove(&key) else { return };
        let (value, holder) = (handle.value, Holder::Worker(key.0));
        self.copies.entry(value).and_modify(|copy| copy.fetches.retain(|other| *other != key));
        self.copies_to_review.push(value);
        self.finish(key, result.map(|()| Outcome::Fetched(value)));
        self.release(handle, holder, Grip::Transit);
    }

    fn serve_waiting(&mut self, value: ValueId) {
        let Some(copy) = self.copies.get_mut(&value) else { return };
        copy.pulling = None;
        let handle = copy.handle;
        let (arriving, fetches) = (take(&mut copy.arriving), take(&mut copy.fetches));
        let confirms = copy.unconfirmed.take().is_some() && copy.kept;
        for key in fetches {
            self.end_fetch(key, Ok(()));
        }
        if !arriving.is_empty() {
            for handoff in arriving {
                self.cover(handoff, handle.size);
            }
            self.open_held_back();
        }
        if confirms {
            self.cx.signal(Signal::Arrived(value));
        }
    }

    fn seek(&mut self, value: ValueId) {
        let copy = &self.copies[&value];
        let givers: BTreeSet<NodeId> = copy.arriving.iter().map(|(node, _)| *node).collect();
        let mut sources: Vec<NodeId> =
            givers.into_iter().filter(|n| self.cx.is_member(*n)).collect();
        let keepers = match copy.unconfirmed {
            // Only the owner is sure to have a value that is being put.
            Some(Purpose::Backup) => Vec::from_iter(self.cx.view().owner_of(value)),
            _ if copy.kept || !copy.fetches.is_empty() => self.hosts_to_ask(value),
            _ => Vec::new(),
        };
        sources.extend(keepers.into_iter().filter(|n| !sources.contains(n)).collect::<Vec<_>>());
        if sources.is_empty() {
            let is_down = self.cx.view().is_down(value.group());
            self.cx.want_view();
            for key in copy.fetches.clone() {
                self.end_fetch(key, Err(if is_down { Reason::Down } else { Reason::ValueLost }));
            }
            return;
        }
        let purpose = match copy.is_awaited() {
            true => Purpose::Fetch,
            false => copy.unconfirmed.unwrap_or(Purpose::Repair),
        };
        let (size, pulling) = (copy.handle.size, Some((sources.clone(), purpose)));
        if copy.pulling != pulling {
            self.copies.entry(value).and_modify(|copy| copy.pulling = pulling);
            self.cx.emit(Event::Pull { value, size, sources, purpose });
        }
    }

    fn discard(&mut self, value: ValueId) {
        let Some(copy) = self.copies.remove(&value) else { return };
        self.cx.emit(Event::Discard(value));
        for handoff in copy.arriving {
            self.cover(handoff, copy.handle.size);
        }
    }
}
