//! Why this host has a value's bytes, where it gets them, and when it lets them go.
//!
//! Backing up, fetching, carrying and recovering all use one copy and one pull. Each only records
//! its reason and asks for a review, which does whatever the reasons together call for.

use std::{collections::BTreeSet, mem::take};

use super::{Call, CallKey, Event, Handoff, Misuse, Node, Outcome, Purpose, Reason};
use crate::{
    CallId, Flaw, Handle, Holder, Message, NodeId, ValueId, WorkerId,
    holds::{Entries, Grip},
};

/// A complete copy with none of these reasons is a spare. It stays while anyone here holds the value.
#[derive(Clone, Debug, Hash)]
pub(super) struct Copy {
    /// In its listed form.
    pub handle: Handle,
    has_bytes: bool,
    /// The handles inside, which this copy holds. They come apart from the bytes, as handoffs.
    pub inner: Option<Vec<Handle>>,

    /// This node is one of the value's keepers...
    pub kept: bool,
    /// ...and has yet to tell the others that it has it.
    pub unconfirmed: Option<Purpose>,
    pub stranded: bool,
    /// It is a stranded container, and its owner has yet to answer an offer of it.
    pub is_in_doubt: bool,
    pub carriers: Entries,
    pub fetches: Vec<CallKey>,
    /// The owner lacked it, and has yet to say whether it is lost.
    pub is_asking_if_lost: bool,

    /// Handoffs of carried handles, which will be covered when the copy is complete.
    arriving: Vec<Handoff>,
    pub offered_by: BTreeSet<NodeId>,
    /// What the driver was last asked to do.
    pub pulling: Option<(Vec<NodeId>, Purpose)>,
}

impl Copy {
    pub fn is_complete(&self) -> bool {
        self.has_bytes && self.inner.is_some()
    }

    pub fn is_carried_by(&self, holder: Holder, handle: Handle) -> bool {
        Handle { carried: false, ..handle } == self.handle && self.carriers.has_handle(holder)
    }

    pub fn is_needed(&self) -> bool {
        self.kept || self.stranded || self.is_awaited()
    }

    pub fn is_sought_by_a_fetch(&self) -> bool {
        !self.is_complete() && !self.fetches.is_empty()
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
            && !self.returned_containers.contains(&value)
    }

    /// The driver has the bytes that it was asked to pull.
    pub fn pulled(&mut self, value: ValueId) {
        match self.copies.get_mut(&value) {
            Some(copy) => copy.has_bytes = true,
            None => self.events.push_back(Event::Discard(value)),
        }
        self.copies_to_review.push(value);
        self.settle();
    }

    /// A source, whose view was `view`, answered a pull by saying that it lacks the value.
    pub fn source_lacks(&mut self, value: ValueId, source: NodeId, view: u64) {
        self.note_lacking(value, source, view);
        self.settle();
    }

    /// Whether that answer came from the present owner, as owner, so that the value may be lost.
    pub fn is_owners_word(&self, value: ValueId, source: NodeId, view: u64) -> bool {
        self.view.group_of(value).is_none_or(|group| {
            group.owner() == source && (group.owner_since..=self.view.number).contains(&view)
        })
    }

    /// The nodes to ask for a listed value that is not on this host. With none, it may be lost.
    pub fn hosts_to_ask(&self, value: ValueId) -> Vec<NodeId> {
        match self.view.group_of(value) {
            Some(group) if group.owner() != self.me => {
                let mut keepers: Vec<NodeId> =
                    group.keepers.iter().copied().filter(|keeper| *keeper != self.me).collect();
                // Half the hosts start with the backup, so that both serve a popular value.
                if !group.keepers.contains(&self.me) && self.me.0 % 2 == 1 && keepers.len() > 1 {
                    keepers.swap(0, 1);
                }
                keepers.extend(self.returned_with(value).filter(|n| !group.keepers.contains(n)));
                keepers
            }
            _ => Vec::new(),
        }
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
                inner: (!handle.nested).then(Vec::new),
                kept: false,
                unconfirmed: None,
                stranded: false,
                is_in_doubt: false,
                carriers: Entries::default(),
                fetches: Vec::new(),
                is_asking_if_lost: false,
                arriving: Vec::new(),
                offered_by: BTreeSet::new(),
                pulling: None,
            })
        })
    }

    /// Whether a late load may have this carried handle. A copy of a container that nobody carries
    /// may have come back from an expulsion, and outlived its contents.
    pub(super) fn can_carry_again(&self, handle: Handle) -> bool {
        self.has_copy(handle.value) && {
            let copy = &self.copies[&handle.value];
            copy.handle == Handle { carried: false, ..handle }
                && (!handle.nested || copy.carriers.is_held())
        }
    }

    /// Records a copy that the driver already has.
    pub(super) fn adopt_copy(&mut self, handle: Handle, inner: Vec<Handle>) -> &mut Copy {
        if !self.settings.has(Flaw::ContentsNotHeld) {
            inner.iter().for_each(|handle| self.acquire(*handle, Holder::Contained, Grip::Handle));
        }
        let copy = self.copy_of(handle);
        (copy.has_bytes, copy.inner) = (true, Some(inner));
        copy
    }

    /// Returns whether the handoff of a carried handle is covered already.
    pub(super) fn await_bytes(&mut self, handle: Handle, handoff: Handoff) -> bool {
        let covered = self.has_copy(handle.value);
        if !covered {
            self.copy_of(handle).arriving.push(handoff);
            self.copies_to_review.push(handle.value);
        }
        covered || self.settings.has(Flaw::CarriedWithoutBytes)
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

    pub(super) fn end_fetch(&mut self, key: CallKey, result: Result<Vec<Handle>, Reason>) {
        let Some(Call::Fetch(handle)) = self.calls.remove(&key) else { return };
        let (value, holder) = (handle.value, Holder::Worker(key.0));
        self.copies.entry(value).and_modify(|copy| copy.fetches.retain(|other| *other != key));
        self.copies_to_review.push(value);
        result.iter().flatten().for_each(|inner| self.acquire(*inner, holder, Grip::Handle));
        self.finish(key, result.map(|inner| Outcome::Fetched { value, inner }));
        self.release(handle, holder, Grip::Transit);
    }

    pub(super) fn on_ask_contents(&mut self, from: NodeId, value: ValueId) {
        // Contents that are not yet listed here are safe only with a keeper, for whom a witness waits.
        let is_keeper = self.view.group_of(value).is_some_and(|g| g.keepers.contains(&from));
        let may_have = is_keeper || !self.returned_containers.contains(&value);
        let inner = self.copies.get(&value).filter(|_| may_have).and_then(|c| c.inner.clone());
        self.hand_off(from, inner.as_deref().unwrap_or_default(), Holder::Contained);
        self.tell(from, Message::Contents { value, inner });
    }

    pub(super) fn on_contents(
        &mut self,
        from: NodeId,
        view: u64,
        value: ValueId,
        inner: Option<Vec<Handle>>,
    ) {
        let wanted = self.copies.get(&value).is_some_and(|copy| copy.inner.is_none());
        let Some(inner) = inner else {
            return if wanted {
                self.note_lacking(value, from, view)
            };
        };
        // A copy that holds them already may not be listed yet, so the handoffs wait for that too.
        let holds = self.copies.contains_key(&value) && !self.settings.has(Flaw::ContentsNotHeld);
        self.take_handoffs(from, &inner, holds.then_some(Holder::Contained));
        if wanted {
            self.copies.entry(value).and_modify(|copy| copy.inner = Some(inner));
            self.copies_to_review.push(value);
        } else if holds {
            inner.iter().for_each(|handle| self.release(*handle, Holder::Contained, Grip::Handle));
        }
    }

    fn serve_waiting(&mut self, value: ValueId) {
        let Some(copy) = self.copies.get_mut(&value) else { return };
        copy.pulling = None;
        copy.offered_by.clear();
        let handle = copy.handle;
        let (arriving, fetches) = match self.returned_containers.contains(&value) {
            true => Default::default(),
            false => (take(&mut copy.arriving), take(&mut copy.fetches)),
        };
        let confirms = copy.unconfirmed.take().is_some() && copy.kept;
        for key in fetches {
            self.end_fetch(key, Ok(self.copies[&value].inner.clone().unwrap_or_default()));
        }
        if !arriving.is_empty() {
            for handoff in arriving {
                self.cover(handoff, handle.size);
            }
            self.open_held_back();
        }
        if confirms {
            self.confirm_copy(handle);
        }
    }

    fn seek(&mut self, value: ValueId) {
        let copy = &self.copies[&value];
        let givers = copy.arriving.iter().map(|(node, _)| node).chain(&copy.offered_by);
        let givers: BTreeSet<NodeId> = givers.copied().collect();
        let mut sources: Vec<NodeId> =
            givers.into_iter().filter(|node| self.peers.contains_key(node)).collect();
        if copy.kept || !copy.fetches.is_empty() {
            let others = self.hosts_to_ask(value).into_iter().filter(|n| !sources.contains(n));
            sources.extend(others.collect::<Vec<_>>());
        }
        if sources.is_empty() {
            return self.give_up(value);
        }
        let purpose = match copy.is_awaited() {
            true => Purpose::Fetch,
            false => copy.unconfirmed.unwrap_or(Purpose::Repair),
        };
        let pulling = Some((sources.clone(), purpose));
        if copy.pulling == pulling {
            return;
        }
        let (size, has_bytes, has_inner) = (copy.handle.size, copy.has_bytes, copy.inner.is_some());
        self.copies.entry(value).and_modify(|copy| copy.pulling = pulling);
        if !has_inner {
            sources.iter().for_each(|source| self.tell(*source, Message::AskContents(value)));
        }
        if !has_bytes {
            self.events.push_back(Event::Pull { value, size, sources, purpose });
        }
    }

    /// While a carried handle is arriving, its sender has the bytes whatever the owner says.
    pub(super) fn is_arriving(&self, value: ValueId) -> bool {
        let mut handoffs = self.copies.get(&value).into_iter().flat_map(|copy| &copy.arriving);
        handoffs.any(|(sender, _)| self.peers.contains_key(sender))
    }

    fn note_lacking(&mut self, value: ValueId, source: NodeId, view: u64) {
        if self.is_owners_word(value, source, view) && !self.is_arriving(value) {
            self.ask_if_lost(value);
        }
    }

    fn give_up(&mut self, value: ValueId) {
        self.ask_if_lost(value);
        if let Some(copy) = self.copies.get_mut(&value).filter(|copy| copy.kept) {
            copy.kept = false;
            self.copies_to_review.push(value);
        }
    }

    fn discard(&mut self, value: ValueId) {
        self.returned_containers.remove(&value);
        let Some(copy) = self.copies.remove(&value) else { return };
        self.events.push_back(Event::Discard(value));
        for handoff in copy.arriving {
            self.cover(handoff, copy.handle.size);
        }
        for inner in copy.inner.unwrap_or_default() {
            self.release(inner, Holder::Contained, Grip::Handle);
            // Without waiting for the window, or a deep nest would take a window for each level.
            self.peers_to_flush.extend(self.view.owner_of(inner.value));
        }
    }
}
