//! Reading values.

use std::{collections::VecDeque, ops::Range};

use moorings_ipc::{Call, Outcome};

use crate::{
    Buffer, Handle, Result, Slab, Wait, Worker,
    error::{nonsense, refused},
    session::Pending,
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

impl Handle {
    pub fn fetch(&self, wait: Wait) -> Result<Fetched> {
        self.worker().admit(&[self], wait)?;
        // First, because another thread may drop the container while it is on its way.
        let inner = self.contents()?;
        self.receive_whole(self.start_fetch(None)?.spin(self.nbytes()).finish(WHAT, wait)?, inner)
    }

    /// Starts a fetch, which goes on even if this handle is dropped. If it returns `Ok`, `done` is
    /// called exactly once, on a thread that the worker keeps for the purpose.
    pub fn fetch_async(
        &self,
        wait: Wait,
        done: impl FnOnce(Result<Fetched>) + Send + 'static,
    ) -> Result<()> {
        self.worker().admit(&[self], wait)?;
        let (inner, worker, nbytes) = (self.contents()?, self.worker().clone(), self.nbytes());
        let complete = move |answer: Result<Outcome>| {
            let buffer = answer.and_then(|outcome| receive(&worker, outcome)?.truncate(nbytes));
            done(buffer.map(|buffer| Fetched { buffer, inner }));
        };
        let call = || Ok(Call::Fetch { handle: self.held()?, slab: None });
        self.worker().call_in_background(call, Box::new(complete))
    }

    /// Moves only these bytes.
    pub fn fetch_range(&self, range: Range<u64>, wait: Wait) -> Result<Buffer> {
        if range.start > range.end {
            return Err(refused(format!("bytes {range:?} end before they start")));
        }
        self.fetch_slab(&Slab::range(range), wait)
    }

    /// Moves only these bytes, and gives them packed. But if this host has the whole value, it copies
    /// nothing and gives the slab's span of that, for [`Slab::gather`]. The length says which.
    pub fn fetch_slab(&self, slab: &Slab, wait: Wait) -> Result<Buffer> {
        self.worker().admit(&[self], wait)?;
        let (span, nbytes) = (slab.span(), self.nbytes());
        if span.end > nbytes {
            return Err(refused(format!("bytes {span:?} are not within a value of {nbytes}")));
        }
        let outcome = self.start_fetch(Some(slab.clone()))?.finish(WHAT, wait)?;
        let buffer = receive(self.worker(), outcome)?;
        let is_either =
            [slab.packed_bytes(), span.end - span.start].contains(&(buffer.len() as u64));
        is_either.then_some(buffer).ok_or_else(|| nonsense("a slab's size"))
    }

    fn start_fetch(&self, slab: Option<Slab>) -> Result<Pending<'_>> {
        self.session().start(|| Ok(Call::Fetch { handle: self.held()?, slab }))
    }

    fn receive_whole(&self, outcome: Outcome, inner: Vec<Handle>) -> Result<Fetched> {
        let buffer = receive(self.worker(), outcome)?;
        self.carry_if_small();
        Ok(Fetched { buffer: buffer.truncate(self.nbytes())?, inner })
    }
}

fn receive(worker: &Worker, outcome: Outcome) -> Result<Buffer> {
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
                started.push_back((handle, handle.contents()?, handle.start_fetch(None)?));
            }
            let Some((handle, inner, call)) = started.pop_front() else { break };
            // Each fetch may overrun the deadline a little, but not all of them in turn.
            overrun.next_sleep(WHAT)?;
            answered.push((handle, inner, call.until_answered(WHAT, wait)?));
        }
        // Only now, so that a worker that is expelled while it waits has taken no pin.
        let answered = answered.into_iter();
        answered
            .map(|(handle, inner, call)| handle.receive_whole(call.finish(WHAT, wait)?, inner))
            .collect()
    }
}
