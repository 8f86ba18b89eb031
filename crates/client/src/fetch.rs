//! Reading values.

use std::{collections::VecDeque, ops::Range};

use moorings_ipc::{Call, MAX_INLINE_BODY, Outcome, Request};
use moorings_types::ValueId;

use crate::{
    Buffer, Handle, Result, Slab, Wait, Worker,
    error::{nonsense, refused},
    packing::mingle,
    session::Pending,
    task,
};

/// Enough to keep every link busy, and few enough that one worker can't swamp its node.
const MAX_PARALLEL_FETCHES: usize = 256;

const WHAT: &str = "a value to arrive";

/// A whole value.
#[derive(Debug)]
pub struct Fetched {
    pub buffer: Buffer,
    /// One new handle for each that the value was put with, in the same order.
    pub inner: Vec<Handle>,
}

/// A fetch that has begun.
enum Started<'a> {
    Asked(Pending<'a>),
    Carried(Buffer),
}

impl Started<'_> {
    fn finish(self, worker: &Worker, wait: Wait) -> Result<Buffer> {
        match self {
            Self::Asked(call) => receive(worker, call.finish(WHAT, wait)?),
            Self::Carried(buffer) => Ok(buffer),
        }
    }
}

/// What makes a whole value's bytes into a [`Fetched`]. It holds the value's nest, because another
/// thread may drop the container while that is on its way.
struct Opener {
    worker: Worker,
    container: Option<ValueId>,
    nbytes: u64,
    has_carried: bool,
}

impl Opener {
    fn of(handle: &Handle) -> Result<Self> {
        let container = handle.is_container().then(|| handle.first_id());
        if let Some(id) = container {
            handle.session().request(|outbox| handle.listed().map(|_| outbox.nests.share(id)))?;
        }
        let (nbytes, has_carried) = (handle.nbytes(), handle.label().tail.has_handles());
        Ok(Self { worker: handle.worker().clone(), container, nbytes, has_carried })
    }

    fn open(&self, whole: Buffer) -> Result<Fetched> {
        let inner = self.inner(whole.get(self.nbytes as usize..).filter(|_| self.has_carried))?;
        Ok(Fetched { buffer: whole.truncate(self.nbytes)?, inner })
    }

    fn inner(&self, tail: Option<&[u8]>) -> Result<Vec<Handle>> {
        let (worker, session) = (&self.worker, self.worker.session());
        let carried = tail.map_or(Ok(Vec::new()), postcard::from_bytes);
        let carried = carried.map_err(|_| nonsense("what a container carries"))?;
        // Out here, because no handle may be dropped under the outbox's lock.
        let mut listed = Vec::new();
        if let Some(container) = self.container {
            session.request(|outbox| {
                let contents = outbox.nests.contents(container);
                let (held, handles): (Vec<_>, _) = contents
                    .map(|(held, label)| (held, Handle::adopt(worker, held, &label)))
                    .unzip();
                listed = handles;
                held.into_iter().try_for_each(|held| outbox.push(&Request::Duplicate(held), false))
            })?;
        }
        let mut inner = mingle(worker, listed, &carried)?;
        if self.container.is_some() {
            session.with_outbox(|outbox| {
                inner.iter_mut().for_each(|it| it.share_nest(&mut outbox.nests))
            });
        }
        Ok(inner)
    }
}

impl Drop for Opener {
    fn drop(&mut self) {
        if let Some(container) = self.container {
            self.worker.session().request_quietly(|outbox| {
                outbox.change_nests(|nests, spare| nests.release(container, spare))
            });
        }
    }
}

impl Handle {
    pub fn fetch(&self, wait: Wait) -> Result<Fetched> {
        self.worker().admit(&[self], wait)?;
        let opener = Opener::of(self)?;
        let started = self.start_fetch(None)?;
        let _haste =
            matches!(&started, Started::Asked(call) if !call.is_answered()).then(task::haste);
        let started = match started {
            Started::Asked(call) => Started::Asked(call.spin(self.nbytes())?),
            carried => carried,
        };
        self.finish_whole(started, &opener, wait)
    }

    /// [`Fetched::inner`], for which only the bytes of carried handles move.
    pub fn inner(&self, wait: Wait) -> Result<Vec<Handle>> {
        let opener = Opener::of(self)?;
        let tail = || self.bare().and_then(|it| it.fetch_range(self.nbytes()..it.nbytes(), wait));
        opener.inner(opener.has_carried.then(tail).transpose()?.as_deref())
    }

    /// Starts a fetch, which goes on even if this handle is dropped. If it returns `Ok`, `done` is
    /// called exactly once, on a thread that the worker keeps for the purpose.
    pub fn fetch_async(
        &self,
        wait: Wait,
        done: impl FnOnce(Result<Fetched>) + Send + 'static,
    ) -> Result<()> {
        self.worker().admit(&[self], wait)?;
        // It can't become carried between this look and the call.
        let (copy, opener) = (self.duplicate()?, Opener::of(self)?);
        let (call, carried) = match copy.listed()? {
            Some(handle) => (Call::Fetch { handle, slab: None }, None),
            // The node answers that at once, which brings the completion to its thread.
            None => (Call::Flush(Vec::new()), Some(copy.bytes()?)),
        };
        let complete = move |answer: Result<Outcome>| {
            let fetched = answer.and_then(|outcome| match carried {
                Some(bytes) => opener.open(Buffer::copy_of(&bytes)),
                None => opener.open(receive(&opener.worker, outcome)?),
            });
            drop(opener);
            done(fetched);
        };
        self.worker().call_in_background(|| Ok(call), Box::new(complete))
    }

    /// The ids of the nodes that keep the value, the owner first. None keeps one that is carried.
    pub fn hosts(&self, wait: Wait) -> Result<Vec<String>> {
        self.worker().admit(&[self], wait)?;
        let session = self.session();
        let asking = session.start_if(|| {
            Ok(self.listed()?.map(|it| Call::Keepers { value: it.value, size: it.size }))
        })?;
        match asking.map(|call| call.finish("the node", wait)).transpose()? {
            None => Ok(Vec::new()),
            Some(Outcome::Nodes(all)) => Ok(all.iter().map(ToString::to_string).collect()),
            Some(_) => Err(nonsense("the node's list of keepers")),
        }
    }

    /// Moves only these bytes.
    pub fn fetch_range(&self, range: Range<u64>, wait: Wait) -> Result<Buffer> {
        if range.start > range.end {
            return Err(refused(format!("bytes {range:?} end before they start")));
        }
        self.fetch_slab(&Slab::range(range), wait)
    }

    /// Moves only these bytes, and gives them packed. But if this host has the whole value, it
    /// gives the slab's span of that, for [`Slab::gather`]. The length says which.
    pub fn fetch_slab(&self, slab: &Slab, wait: Wait) -> Result<Buffer> {
        self.worker().admit(&[self], wait)?;
        let (span, nbytes) = (slab.span(), self.nbytes());
        if span.end > nbytes {
            return Err(refused(format!("bytes {span:?} are not within a value of {nbytes}")));
        }
        let buffer = self.start_fetch(Some(slab))?.finish(self.worker(), wait)?;
        let is_either =
            [slab.packed_bytes(), span.end - span.start].contains(&(buffer.len() as u64));
        is_either.then_some(buffer).ok_or_else(|| nonsense("a slab's size"))
    }

    fn start_fetch(&self, slab: Option<&Slab>) -> Result<Started<'_>> {
        if slab.is_none()
            && let Some(listed) = self.session().request(|_| self.listed())?
            && let Some(answered) = self.session().fetch_from_shelf(listed.value)
        {
            if listed.size > MAX_INLINE_BODY as u64 {
                self.session().tell(&Request::Fetched(listed), false);
            }
            return Ok(Started::Asked(answered));
        }
        let call = |handle| Call::Fetch { handle, slab: slab.cloned() };
        if let Some(call) = self.session().start_if(|| Ok(self.listed()?.map(call)))? {
            return Ok(Started::Asked(call));
        }
        let bytes = self.bytes()?;
        let Range { start, end } = slab.map_or(0..bytes.len() as u64, Slab::span);
        Ok(Started::Carried(Buffer::copy_of(&bytes[start as usize..end as usize])))
    }

    fn finish_whole(&self, started: Started, opener: &Opener, wait: Wait) -> Result<Fetched> {
        let whole = started.finish(self.worker(), wait)?;
        self.carry_if_small(&whole);
        opener.open(whole)
    }
}

pub(crate) fn receive(worker: &Worker, outcome: Outcome) -> Result<Buffer> {
    match outcome {
        Outcome::Pinned(pin) => Buffer::new(worker.session(), pin),
        _ => Err(nonsense("the node's answer to a fetch")),
    }
}

impl Worker {
    /// Fetches in parallel, and fails if any one does.
    pub fn fetch_many(&self, handles: &[&Handle], wait: Wait) -> Result<Vec<Fetched>> {
        self.admit(handles, wait)?;
        let mut unstarted = handles.iter();
        let mut started = VecDeque::new();
        let mut answered = Vec::with_capacity(handles.len());
        let mut overrun = wait.with_grace().start();
        loop {
            for handle in unstarted.by_ref().take(MAX_PARALLEL_FETCHES - started.len()) {
                started.push_back((handle, Opener::of(handle)?, handle.start_fetch(None)?));
            }
            let Some((handle, opener, fetch)) = started.pop_front() else { break };
            // Each fetch may overrun the deadline a little, but not all of them in turn.
            overrun.next_sleep(WHAT)?;
            let fetch = match fetch {
                Started::Asked(call) => {
                    let call = if handles.len() == 1 { call.spin(handle.nbytes())? } else { call };
                    Started::Asked(call.until_answered(WHAT, wait)?)
                }
                carried => carried,
            };
            answered.push((handle, opener, fetch));
        }
        // Only now, so that a worker that is expelled while it waits has taken no pin.
        let answered = answered.into_iter();
        answered.map(|(handle, opener, fetch)| handle.finish_whole(fetch, &opener, wait)).collect()
    }
}
