//! Handles, and how they are packed for a message or a ticket and unpacked again.

use std::{
    collections::VecDeque,
    fmt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use moorings_ipc::{Call, Outcome, Request};
use moorings_types::{self as protocol, ValueId};

use crate::{
    Description, Error, ErrorKind, Result, Wait, Worker,
    error::nonsense,
    label::{Label, Meta},
    nest::{Graph, Nests, Packed},
    session::{End, Session},
};

/// Enough to keep the backups busy. Far more would queue for so long that each was tried elsewhere too.
const MAX_PARALLEL_RESAVES: usize = 1024;

/// Keeps one value alive, with all that it contains, and its worker too. Dropping it lets go.
pub struct Handle {
    worker: Worker,
    value: ValueId,
    /// What users call the value, which differs once it has been carried and saved again.
    first_saved_as: ValueId,
    stored_bytes: u64,
    meta: Meta,
    padding_bytes: u32,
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
            padding_bytes: label.padding_bytes,
            is_container: false,
            carried: AtomicBool::new(held.carried),
            dropped: AtomicBool::new(false),
            lingers: AtomicBool::new(false),
        }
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

    /// The same for what [`pack_nests`] and [`labels_of`] wrote, one after the other.
    pub(crate) fn adopt_with_nests<'a>(
        worker: &Worker,
        held: &[protocol::Handle],
        bytes: &'a [u8],
    ) -> Result<(Vec<Self>, &'a [u8])> {
        let session = worker.session();
        let Some((graph, outer, labels)) = Graph::read(held, bytes) else {
            session.drop_all(held);
            return Err(nonsense("what a container holds"));
        };
        let (mut handles, rest) = Self::adopt_all(worker, outer, labels)
            .inspect_err(|_| session.drop_all(&held[outer.len()..]))?;
        session.request(|outbox| {
            outbox.change_nests(|nests, spare| {
                nests.unpack(graph, spare, |nests| {
                    handles.iter_mut().for_each(|handle| handle.share_nest(nests));
                });
            })
        })?;
        Ok((handles, rest))
    }

    /// Makes a new value's handle into a container's. None of `inner` may be carried.
    pub(crate) fn containing(mut self, inner: Vec<Self>) -> Result<Self> {
        if inner.is_empty() {
            return Ok(self);
        }
        self.worker.session().request(|outbox| {
            outbox.change_nests(|nests, spare| {
                let held = inner.iter().map(|handle| (handle.as_held(), handle.label()));
                nests.insert(self.first_saved_as, held, spare);
                self.is_container = true;
                // The nest has taken their place at the node.
                for handle in &inner {
                    handle.dropped.store(true, Relaxed);
                    if handle.is_container {
                        nests.release(handle.first_saved_as, spare);
                    }
                }
            })
        })?;
        Ok(self)
    }

    /// A new handle for each that the value was put with, in the same order.
    pub(crate) fn contents(&self) -> Result<Vec<Self>> {
        // Out here, because no handle may be dropped under the outbox's lock.
        let mut inner = Vec::new();
        if self.is_container {
            self.session().request(|outbox| {
                self.held()?;
                let contents = outbox.nests.contents(self.first_saved_as);
                inner.extend(contents.map(|(held, label)| Self::adopt(&self.worker, held, &label)));
                inner.iter_mut().try_for_each(|handle| {
                    handle.share_nest(&mut outbox.nests);
                    outbox.push(&Request::Duplicate(handle.as_held()), false)
                })
            })?;
        }
        Ok(inner)
    }

    pub(crate) fn is_container(&self) -> bool {
        self.is_container
    }

    /// For a handle that has just been made.
    fn share_nest(&mut self, nests: &mut Nests) {
        self.is_container = nests.share(self.first_saved_as);
    }

    /// The value's id, which is never reused.
    pub fn id(&self) -> String {
        self.session().qualify(self.first_saved_as)
    }

    pub fn nbytes(&self) -> u64 {
        self.stored_bytes.saturating_sub(self.padding_bytes.into())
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

    pub fn is_dropped(&self) -> bool {
        self.dropped.load(Relaxed)
    }

    /// Lets go now. Any further use fails, and doing this again does nothing.
    pub fn release(&self) {
        if self.is_dropped() {
            return;
        }
        let _ = self.session().request(|outbox| {
            if self.dropped.swap(true, Relaxed) {
                return Ok(());
            }
            outbox.let_go(self.as_held())?;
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
            let held = self.held()?;
            outbox.push(&Request::Duplicate(held), false)?;
            let mut copy = Self::adopt(&self.worker, held, &self.label());
            if self.is_container {
                copy.share_nest(&mut outbox.nests);
            }
            Ok(copy)
        })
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

    /// The handle as the node knows it. Unless no other thread can reach this handle, that is true
    /// only while the outbox is locked.
    pub(crate) fn held(&self) -> Result<protocol::Handle> {
        if self.is_dropped() { Err(self.dropped_error()) } else { Ok(self.as_held()) }
    }

    fn as_held(&self) -> protocol::Handle {
        let (size, carried) = (self.stored_bytes, self.is_carried());
        protocol::Handle { value: self.value, size, carried }
    }

    fn label(&self) -> Label<'_> {
        let first_saved_as = Some(self.first_saved_as).filter(|&first| first != self.value);
        Label { first_saved_as, padding_bytes: self.padding_bytes, meta: &self.meta }
    }

    pub(crate) fn write_label(&self, out: &mut Vec<u8>) {
        postcard::to_io(&self.label(), out).expect("a label is plain data, and a Vec has room");
    }

    /// After a whole fetch that is still pinned, a small value starts to travel with its handle.
    pub(crate) fn carry_if_small(&self) {
        let limit = self.session().welcome.carry_limit;
        if limit == 0 || self.stored_bytes > limit || self.is_carried() {
            return;
        }
        let _ = self.session().request(|outbox| {
            let listed = self.held()?;
            if self.carried.swap(true, Relaxed) {
                return Ok(());
            }
            outbox.push(&Request::Carry(listed), false)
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
    pub(crate) fn admit(&self, handles: &[&Handle], wait: Wait) -> Result<()> {
        handles.iter().try_for_each(|handle| handle.check(self))?;
        self.session().await_lease(wait)
    }

    /// Swaps each carried handle for one to the same bytes, saved on two hosts again.
    pub(crate) fn resave_carried(&self, handles: &mut [Handle], wait: Wait) -> Result<()> {
        self.resave(handles.iter_mut().filter(|handle| handle.is_carried()), wait)
    }

    /// The same for each that its keepers have lost. Says whether there was any.
    pub(crate) fn resave_lost(&self, handles: &mut [Handle], wait: Wait) -> Result<bool> {
        let before: Vec<_> = handles.iter().map(|handle| handle.value).collect();
        self.resave(handles.iter_mut(), wait)?;
        Ok(!handles.iter().map(|handle| handle.value).eq(before))
    }

    fn resave<'a>(
        &self,
        mut handles: impl Iterator<Item = &'a mut Handle>,
        wait: Wait,
    ) -> Result<()> {
        const WHAT: &str = "a value to be saved again";
        let (mut started, mut overrun) = (VecDeque::new(), wait.with_grace().start());
        loop {
            for handle in handles.by_ref().take(MAX_PARALLEL_RESAVES - started.len()) {
                let first_id = handle.first_saved_as;
                let call = self
                    .session()
                    .start(|| Ok(Call::Resave { handle: handle.held()?, first_id }))?;
                started.push_back((call, handle));
            }
            let Some((call, handle)) = started.pop_front() else { return Ok(()) };
            // Each call may overrun the deadline a little, but not all of them in turn.
            overrun.next_sleep(WHAT)?;
            let outcome = call.finish(WHAT, wait)?;
            let label = Label { first_saved_as: Some(handle.first_saved_as), ..handle.label() };
            let mut saved = Handle::from_outcome(self, outcome, &label)?;
            if handle.is_container {
                self.session().with_outbox(|outbox| saved.share_nest(&mut outbox.nests));
            }
            *handle = saved;
        }
    }
}

/// Handles that no other thread can drop or carry in the middle of a call.
pub(crate) fn private_copies(handles: &[&Handle]) -> Result<Vec<Handle>> {
    handles.iter().map(|handle| handle.duplicate()).collect()
}

/// The nests of those of `handles` that are containers. The result is good until one is dropped.
pub(crate) fn pack_nests<'a>(handles: impl IntoIterator<Item = &'a Handle>) -> Result<Packed> {
    let containers: Vec<_> = handles.into_iter().filter(|handle| handle.is_container).collect();
    let Some(first) = containers.first() else { return Ok(Packed::default()) };
    first.session().request(|outbox| {
        containers.iter().try_for_each(|container| container.held().map(drop))?;
        Ok(outbox.nests.pack(containers.iter().map(|container| container.first_saved_as)))
    })
}

pub(crate) fn labels_of<'a>(handles: impl IntoIterator<Item = &'a Handle>) -> Vec<u8> {
    let mut labels = Vec::new();
    handles.into_iter().for_each(|handle| handle.write_label(&mut labels));
    labels
}
