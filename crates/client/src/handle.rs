//! Handles.
//!
//! A handle is *listed*, and known to its node, until it is *carried*. Then the worker has its bytes, and
//! no node knows of it. It never changes back.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use moorings_ipc::{Outcome, Request};
use moorings_types::{self as protocol, ValueId};

use crate::{
    Description, Error, ErrorKind, Result, Wait, Worker,
    carried::Carried,
    error::nonsense,
    label::{Label, Meta, Tail},
    nest::Nests,
    packing::WithBytes,
    session::{End, Session},
};

/// Keeps one value alive, with all that it contains, and its worker too. Dropping it lets go.
pub struct Handle {
    worker: Worker,
    value: ValueId,
    /// What users call the value, which differs once it has been put again.
    first_saved_as: ValueId,
    stored_bytes: u64,
    meta: Meta,
    tail: Tail,
    /// Until it is dropped, this handle is a user of its contents in the worker's [`Nests`].
    is_container: bool,
    // These change only under the outbox's lock.
    carried: AtomicBool,
    dropped: AtomicBool,
    /// See [`Self::linger_unless_used`].
    lingers: AtomicBool,
}

// Millions are live at once.
const _: () = assert!(size_of::<Handle>() <= 72);

impl Handle {
    /// Takes charge of a handle that the node has given to `worker`.
    pub(crate) fn adopt(worker: &Worker, held: protocol::Handle, label: &Label) -> Self {
        Self {
            worker: worker.clone(),
            value: held.value,
            first_saved_as: label.first_id(held.value),
            stored_bytes: held.size,
            meta: Meta::from_slice(label.meta),
            tail: label.tail,
            is_container: false,
            carried: AtomicBool::new(false),
            dropped: AtomicBool::new(false),
            lingers: AtomicBool::new(false),
        }
    }

    pub(crate) fn adopt_carried(worker: &Worker, handle: &WithBytes, all: &mut Carried) -> Self {
        let &WithBytes { id: value, tail, meta, bytes, .. } = handle;
        all.insert(value, bytes);
        let held = protocol::Handle { value, size: all.bytes(value).len() as u64, is_body: false };
        let mut new = Self::adopt(worker, held, &Label { first_saved_as: None, tail, meta });
        new.carried = AtomicBool::new(true);
        new
    }

    /// The listed handle that the node has given for these bytes, under another id.
    pub(crate) fn saved_again(&self, outcome: Outcome) -> Result<Self> {
        let label = Label { first_saved_as: Some(self.first_saved_as), ..self.label() };
        let mut saved = Self::from_outcome(&self.worker, outcome, &label)?;
        if self.is_container {
            self.session().with_outbox(|outbox| saved.share_nest(&mut outbox.nests));
        }
        Ok(saved)
    }

    pub(crate) fn from_outcome(worker: &Worker, outcome: Outcome, label: &Label) -> Result<Self> {
        match outcome {
            Outcome::Handle(held) => Ok(Self::adopt(worker, held, label)),
            _ => Err(nonsense("the node's answer to a put")),
        }
    }

    /// Takes charge of `held`, whose labels start `bytes`, and returns what follows them.
    pub(crate) fn adopt_all<'a>(
        worker: &Worker,
        held: &[protocol::Handle],
        mut bytes: &'a [u8],
    ) -> Result<(Vec<Self>, &'a [u8])> {
        let mut handles = Vec::with_capacity(held.len());
        for &next in held {
            let Ok((label, rest)) = postcard::take_from_bytes(bytes) else {
                worker.session().drop_all(&held[handles.len()..]);
                return Err(nonsense("the label of a handle"));
            };
            handles.push(Self::adopt(worker, next, &label));
            bytes = rest;
        }
        Ok((handles, bytes))
    }

    /// Makes a new value's handle into a container's. Those of `inner` that are carried are in its tail.
    pub fn containing(mut self, inner: Vec<Self>) -> Result<Self> {
        let (carried, listed): (Vec<_>, Vec<_>) = inner.iter().partition(|it| it.is_carried());
        let within = carried.iter().filter(|handle| handle.is_container);
        let within: Box<[_]> = within.map(|handle| handle.first_saved_as).collect();
        if listed.is_empty() && within.is_empty() {
            return Ok(self);
        }
        self.worker.session().request(|outbox| {
            outbox.change_nests(|nests, spare| {
                let held = listed.iter().map(|handle| (handle.as_held(), handle.label()));
                nests.insert(self.first_saved_as, held, within, spare);
                self.is_container = true;
                // The nest has taken their place at the node.
                for handle in &listed {
                    handle.dropped.store(true, Relaxed);
                    if handle.is_container {
                        nests.release(handle.first_saved_as, spare);
                    }
                }
            })
        })?;
        Ok(self)
    }

    /// Whether it has a nest, as it does unless all that is within it is carried.
    pub(crate) fn is_container(&self) -> bool {
        self.is_container
    }

    /// For a handle that has just been made.
    pub(crate) fn share_nest(&mut self, nests: &mut Nests) {
        self.is_container = nests.share(self.first_saved_as);
    }

    /// For a container that has just arrived. If it was sent as a pledge, it takes the id that it was
    /// saved under, and gives the old and the new.
    pub(crate) fn redeem(&mut self) -> Option<(ValueId, ValueId)> {
        self.first_saved_as.pledged_put()?;
        Some((std::mem::replace(&mut self.first_saved_as, self.value), self.value))
    }

    /// Whether it was sent before its put had ended, by a host that was then lost.
    pub fn went_with_its_sender(&self) -> bool {
        self.value.why_void() == Some(protocol::Unsaved::HostLost)
    }

    /// A pledge, or the handle of a put that failed, can only be sent.
    fn check_is_saved(&self) -> Result<()> {
        match self.value.why_void().map(Error::from) {
            Some(Error { kind, message }) => {
                Err(Error::new(kind, format!("this value was sent, but its put failed: {message}")))
            }
            None if self.value.pledged_put().is_some() => Err(Error::new(
                ErrorKind::BadHandle,
                "a put that has yet to end can only be sent, and by its own worker; wait for it",
            )),
            None => Ok(()),
        }
    }

    /// The value's id, which is never reused.
    pub fn id(&self) -> String {
        self.session().qualify(self.first_saved_as)
    }

    pub fn first_id(&self) -> ValueId {
        self.first_saved_as
    }

    pub fn stored_as(&self) -> ValueId {
        self.value
    }

    pub fn nbytes(&self) -> u64 {
        self.stored_bytes.saturating_sub(self.tail.len())
    }

    /// What the value was put with.
    pub fn meta(&self) -> &[u8] {
        &self.meta
    }

    pub fn description(&self) -> Result<Description<'_>> {
        Description::from_meta(&self.meta)
    }

    pub fn worker(&self) -> &Worker {
        &self.worker
    }

    /// Whether the bytes go wherever this handle goes.
    pub fn is_carried(&self) -> bool {
        self.carried.load(Relaxed)
    }

    /// Whether a node holds anything for it: its value, or the nest of a container that is carried.
    pub fn holds_stored_values(&self) -> bool {
        !self.is_carried() || self.is_container
    }

    /// How many bytes go with it, which is none unless it is carried.
    pub(crate) fn carried_bytes(&self) -> u64 {
        if self.is_carried() { self.stored_bytes } else { 0 }
    }

    /// Those bytes, of a handle that is carried.
    pub(crate) fn bytes(&self) -> Result<Arc<[u8]>> {
        let id = self.first_saved_as;
        self.session().request(|outbox| self.listed().map(|_| outbox.carried.bytes(id).clone()))
    }

    pub fn is_dropped(&self) -> bool {
        self.dropped.load(Relaxed)
    }

    /// Lets go now. Any further use fails, and doing this again does nothing.
    pub fn release(&self) {
        if self.is_dropped() {
            return;
        }
        self.session().request_quietly(|outbox| {
            if self.dropped.swap(true, Relaxed) {
                return Ok(());
            }
            match self.is_carried() {
                true => outbox.carried.release(self.first_saved_as),
                false => outbox.let_go(self.as_held())?,
            }
            if self.is_container {
                outbox.change_nests(|nests, spare| nests.release(self.first_saved_as, spare))?;
            }
            Ok(())
        });
    }

    /// If this goes out of scope before any use or release, its value is held for 3 s more. That is for a
    /// handle whose ticket is spent, though its caller may yet fail and load that again.
    pub fn linger_unless_used(&self) {
        self.lingers.store(true, Relaxed);
    }

    /// Another handle to the same value, to be dropped by itself.
    pub fn duplicate(&self) -> Result<Self> {
        self.check(&self.worker)?;
        self.session().request(|outbox| {
            let id = self.first_saved_as;
            match self.listed()? {
                Some(held) => outbox.push(&Request::Duplicate(held), false)?,
                None => outbox.carried.share(id),
            }
            let mut copy = Self::adopt(&self.worker, self.as_held(), &self.label());
            copy.carried = AtomicBool::new(self.is_carried());
            if self.is_container {
                copy.share_nest(&mut outbox.nests);
            }
            Ok(copy)
        })
    }

    /// A duplicate for all the stored bytes and no nest, so it costs one handoff at any depth.
    pub fn bare(&self) -> Result<Self> {
        let mut bare = self.duplicate()?;
        bare.tail = Tail::default();
        if std::mem::take(&mut bare.is_container) {
            let id = self.first_saved_as;
            self.session()
                .request(|it| it.change_nests(|nests, spare| nests.release(id, spare)))?;
        }
        Ok(bare)
    }

    /// Fails as any use of this handle through `worker` would, without waiting.
    pub fn check(&self, worker: &Worker) -> Result<()> {
        self.lingers.store(false, Relaxed);
        let kind = match self.session().ended() {
            None if self.is_dropped() => return Err(self.dropped_error()),
            None if self.worker == *worker => return Ok(()),
            None => return Err(self.foreign_error()),
            Some(End::Closed) => ErrorKind::HandleDropped,
            Some(End::Inherited) => ErrorKind::BadHandle,
            Some(End::Expelled | End::Disconnected) => ErrorKind::Expelled,
        };
        self.session().check().map_err(|error| Error { kind, ..error })
    }

    #[cold]
    fn dropped_error(&self) -> Error {
        let message =
            format!("this handle to {} was dropped; drop it after its last use", self.id());
        Error::new(ErrorKind::HandleDropped, message)
    }

    #[cold]
    fn foreign_error(&self) -> Error {
        let (id, holder) = (self.id(), self.worker.id());
        let message = format!("this handle to {id} belongs to worker {holder}; have it send one");
        Error::new(ErrorKind::BadHandle, message)
    }

    pub(crate) fn session(&self) -> &Session {
        self.worker.session()
    }

    /// The handle as the node knows it, unless it is carried. If another thread can reach this handle,
    /// that is true only while the outbox is locked.
    #[inline]
    pub fn listed(&self) -> Result<Option<protocol::Handle>> {
        if self.is_dropped() {
            return Err(self.dropped_error());
        }
        Ok((!self.is_carried()).then(|| self.as_held()))
    }

    fn as_held(&self) -> protocol::Handle {
        protocol::Handle { value: self.value, size: self.stored_bytes, is_body: false }
    }

    pub(crate) fn label(&self) -> Label<'_> {
        // A pledge arrives under another id than its nest has.
        let is_renamed = self.is_container && self.value.pledged_put().is_some();
        let first_saved_as =
            Some(self.first_saved_as).filter(|&first| first != self.value || is_renamed);
        Label { first_saved_as, tail: self.tail, meta: &self.meta }
    }

    pub(crate) fn write_label(&self, out: &mut Vec<u8>) {
        postcard::to_io(&self.label(), out).expect("a label is plain data, and a Vec has room");
    }

    /// After a whole fetch, a small value starts to travel with its handle, if the worker has room.
    pub(crate) fn carry_if_small(&self, bytes: &[u8]) {
        let (limit, id) = (self.session().welcome.carry_limit, self.first_saved_as);
        if limit == 0 || self.stored_bytes > limit || self.is_carried() {
            return;
        }
        self.session().request_quietly(|outbox| match self.listed()? {
            Some(listed) if outbox.carried.has_room_for(id, self.stored_bytes) => {
                outbox.carried.insert(id, bytes);
                self.carried.store(true, Relaxed);
                outbox.let_go(listed)
            }
            _ => Ok(()),
        });
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        if *self.lingers.get_mut()
            && let Ok(spare) = self.duplicate()
        {
            self.session().linger(Box::new(spare));
        }
        self.release();
    }
}

impl fmt::Debug for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Handle({}, {} bytes)", self.id(), self.nbytes())
    }
}

impl Worker {
    /// Checks `handles` and this worker, and waits until its node can vouch for them.
    pub fn admit(&self, handles: &[&Handle], wait: Wait) -> Result<()> {
        handles.iter().try_for_each(|handle| handle.check(self))?;
        handles.iter().try_for_each(|handle| handle.check_is_saved())?;
        self.session().await_lease(wait)?;
        self.prefer_kept_copies(handles, wait)
    }
}
