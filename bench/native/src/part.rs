//! One worker's part in a run: the calls that it makes, and what it finds.

use std::{
    collections::BTreeMap,
    fs::{File, OpenOptions},
    hint::black_box,
    io::{self, Write},
};

use moorings_client::{Description, Handle, Order, Result, Value, Wait, Worker};
use moorings_shm::{Arena, Readable, page_bytes};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::{
    counts::Tag,
    patience,
    script::{Exchange, Script},
};

/// The body of a message with one handle. A message with none only greets a peer.
#[derive(Serialize, Deserialize)]
pub enum Note {
    Exchange(Leg),
    Load(Tag),
}

/// An exchange on its way to one consumer.
#[derive(Serialize, Deserialize)]
pub struct Leg {
    number: Option<usize>,
    size: u64,
    offset: u64,
    watched: bool,
    /// The workers after the receiver.
    path: Vec<usize>,
}

/// In the form that the Python workers report.
#[derive(Default, Serialize)]
pub struct Findings {
    /// (number, consumer, time)
    pub finishes: Vec<(usize, usize, f64)>,
    /// (handoffs received, handles held)
    pub marks: Vec<(u64, usize)>,
    pub errors: BTreeMap<String, u64>,
    pub lateness_s: f64,
    /// (size, wait)
    pub puts: Vec<(u64, f64)>,
    /// (offset, size, owner, time, wait)
    pub fetches: Vec<(u64, u64, usize, f64, f64)>,
}

pub struct Part<'a> {
    pub script: &'a Script,
    pub worker: &'a Worker,
    /// On the monotonic clock. Infinite during set-up.
    pub origin_s: f64,
    pub findings: Findings,
    ids: Vec<String>,
    payload: Readable<()>,
    frees: File,
}

impl<'a> Part<'a> {
    pub fn new(script: &'a Script, worker: &'a Worker, ids: Vec<String>) -> io::Result<Self> {
        Ok(Self {
            script,
            worker,
            origin_s: f64::INFINITY,
            findings: Findings::default(),
            ids,
            payload: map_every_page(File::open(&script.payload)?)?,
            frees: OpenOptions::new().write(true).open(&script.frees)?,
        })
    }

    pub fn now_s(&self) -> f64 {
        let now = clock_gettime(ClockId::Monotonic);
        now.tv_sec as f64 + now.tv_nsec as f64 / 1e9 - self.origin_s
    }

    /// Counts a failure by its kind.
    pub fn note<T>(&mut self, outcome: Result<T>) -> Option<T> {
        if let Err(error) = &outcome {
            *self.findings.errors.entry(format!("{:?}", error.kind)).or_default() += 1;
        }
        outcome.ok()
    }

    fn contents(&self, offset: u64, size: u64) -> &[u8] {
        &self.payload[offset as usize..][..size as usize]
    }

    pub fn put(&self, offset: u64, size: u64) -> Result<Handle> {
        let meta =
            Description::Array { dtype: "|u1", shape: vec![size], order: Order::C }.to_meta();
        let parts = [self.contents(offset, size)];
        self.worker.put(Value { meta: &meta, ..Value::new(&parts) }, patience())
    }

    /// Compares every byte. A wrong one ends the run.
    pub fn fetch(&self, handle: &Handle, offset: u64, size: u64) -> Result<()> {
        let fetched = handle.fetch(patience())?.buffer;
        let unchanged = fetched[..] == *self.contents(offset, size);
        assert!(unchanged, "value {} of {size} bytes came back changed", handle.id());
        Ok(())
    }

    pub fn greet(&mut self, to: usize) {
        self.note(self.worker.send(&self.ids[to], &[], &[], Wait::FOREVER));
    }

    pub fn send(&mut self, to: usize, note: &Note, handle: &Handle) {
        let body = postcard::to_stdvec(note).expect("a note is plain data");
        self.note(self.worker.send(&self.ids[to], &body, &[handle], Wait::FOREVER));
    }

    /// Has the value followed from its last drop until it is freed.
    pub fn watch(&mut self, handle: &Handle, size: u64, last_drop_s: f64) {
        // One write, since all the workers share the pipe.
        let line = format!("{}\n", serde_json::json!([handle.id(), size, last_drop_s]));
        self.frees.write_all(line.as_bytes()).expect("the watcher outlasts the workers");
    }

    pub fn start_exchange(&mut self, exchange: &Exchange) -> Result<()> {
        let &Exchange { number, size, offset, mut watched, .. } = exchange;
        let handle = self.put(offset, size)?;
        for path in &exchange.paths {
            let leg = Leg { number, size, offset, watched, path: path[1..].to_vec() };
            self.send(path[0], &Note::Exchange(leg), &handle);
            watched = false;
        }
        Ok(())
    }

    pub fn pass_exchange_on(&mut self, handle: &Handle, mut leg: Leg) {
        if !leg.path.is_empty() {
            return self.send(leg.path.remove(0), &Note::Exchange(leg), handle);
        }
        let Some(()) = self.note(self.fetch(handle, leg.offset, leg.size)) else { return };
        let now_s = self.now_s();
        self.findings.finishes.extend(leg.number.map(|number| (number, self.script.index, now_s)));
        if leg.watched {
            self.watch(handle, leg.size, now_s);
        }
    }
}

/// A program's own arrays are mapped already, so no timed wait should pay for mapping these.
#[allow(unsafe_code)]
fn map_every_page(file: File) -> io::Result<Readable<()>> {
    let len = file.metadata()?.len();
    let arena = std::sync::Arc::new(Arena::open_unlocked(file.into())?);
    // SAFETY: the payload is written once, before any player starts.
    let mapped = unsafe { arena.readable(0, len, ()) }.ok_or(io::ErrorKind::UnexpectedEof)?;
    for byte in mapped.iter().step_by(page_bytes()) {
        black_box(*byte);
    }
    Ok(mapped)
}
