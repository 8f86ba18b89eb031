//! Storing values.

use std::{
    borrow::Cow,
    collections::BTreeSet,
    io,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use moorings_ipc::{Call, Outcome, Pin, Request};
use moorings_shm::{Piece, Window, Writable, page_bytes, sums};
use moorings_types as protocol;

use crate::{
    Description, Error, ErrorKind, Handle, Result, To, Wait, Worker,
    error::{nonsense, refused},
    label::{Label, Tail},
    packing::write_carried,
    session::{Loan, Pending, Session},
    task,
};

/// A large value is copied in pieces, between which the caller can give up.
const PIECE_BYTES: usize = 4 << 20;

/// Filling fresh pages is slow and spreads well over cores, so each this much earns a thread.
const BYTES_FOR_A_THREAD: usize = 32 << 20;
const MAX_COPYING_THREADS: usize = 4;

/// From this size the copy takes long enough to hide the backup's getting ready.
const LEAST_BYTES_TO_START_EARLY: u64 = 256 << 10;

const WHAT: &str = "a value to be saved";

/// What to put.
#[derive(Clone, Copy, Default)]
pub struct Value<'a> {
    /// The bytes, to be joined end to end.
    pub parts: &'a [&'a [u8]],
    /// Whoever holds the value holds these too, and all that they contain.
    pub inner: &'a [&'a Handle],
    /// A few bytes that go wherever the handle goes: usually a [`Description`](crate::Description).
    pub meta: &'a [u8],
    /// The line of code that made the put, for whoever asks later what is using the memory.
    pub site: &'a str,
    /// The workers that will fetch it, so that its bytes go there at once. It is only a hint.
    pub to: &'a [To<'a>],
}

impl<'a> Value<'a> {
    pub fn new(parts: &'a [&'a [u8]]) -> Self {
        Self { parts, ..Self::default() }
    }
}

pub(crate) type Room = Writable<Loan>;

/// Is told, in order, how many bytes from the start are in place. The last may come with the sums.
type OnProgress<'a> = &'a (dyn Fn(usize, Vec<u64>) + Sync);

/// The handles that a new value is put with.
#[derive(Default)]
struct Inner {
    handles: Vec<Handle>,
    /// Those that are carried, with their bytes. This is stored after the caller's.
    carried: Vec<u8>,
    tail: Tail,
}

impl Inner {
    fn after<'a>(&'a self, parts: &'a [&'a [u8]]) -> Cow<'a, [&'a [u8]]> {
        match self.carried.is_empty() {
            true => parts.into(),
            false => [parts, &[&self.carried]].concat().into(),
        }
    }

    /// With a tail it is no mere array, whatever its description.
    fn stored<'a>(&self, value: Value<'a>, parts: &'a [&'a [u8]]) -> Value<'a> {
        Value { parts, meta: if self.carried.is_empty() { value.meta } else { &[] }, ..value }
    }
}

impl Worker {
    /// Returns once the owner and one backup host have the value.
    pub fn put(&self, value: Value, wait: Wait) -> Result<Handle> {
        let had_lease = self.session().has_lease();
        let inner = self.hold_inner(value, wait)?;
        let parts = inner.after(value.parts);
        let stored = inner.stored(value, &parts);
        let (_room, saving) = if total_len(&parts) < LEAST_BYTES_TO_START_EARLY {
            let (room, call) = self.copy_first(stored, wait)?;
            (room, self.session().start(|| Ok(call))?)
        } else {
            self.copy_while_saving(stored, wait)?
        };
        let outcome = await_saved(saving, had_lease, wait)?;
        Handle::from_outcome(self, outcome, &new_label(inner.tail, value.meta))?
            .containing(inner.handles)
    }

    /// Returns once the value has been copied; `wait` limits only that. If it returns `Ok`, `done`
    /// is called exactly once, on a thread that this worker keeps for the purpose.
    pub fn put_async(
        &self,
        value: Value,
        wait: Wait,
        done: impl FnOnce(Result<Handle>) + Send + 'static,
    ) -> Result<()> {
        let inner = self.hold_inner(value, wait)?;
        let (room, call) = self.copy_first(inner.stored(value, &inner.after(value.parts)), wait)?;
        let (worker, meta) = (self.clone(), value.meta.to_vec());
        let complete = move |answer: Result<Outcome>| {
            drop(room);
            let label = new_label(inner.tail, &meta);
            let saved = answer.and_then(|outcome| Handle::from_outcome(&worker, outcome, &label));
            done(saved.and_then(|handle| handle.containing(inner.handles)));
        };
        self.call_in_background(|| Ok(call), Box::new(complete))
    }

    /// Room for `len` bytes, all zero, to be written in place and then sealed.
    pub fn create(&self, len: usize, wait: Wait) -> Result<Draft> {
        self.admit(&[], wait)?;
        // Whole pages, so that the mapping reaches no other value.
        let padded_len = len.max(1).checked_next_multiple_of(page_bytes()).unwrap_or(usize::MAX);
        let creating = self.session().start(|| Ok(Call::Create { len: padded_len as u64 }))?;
        let room = self.await_room(creating, padded_len as u64, wait)?;
        room.pin().take()?;
        let window = room.into_window().map_err(no_memory)?;
        Ok(Draft { window, padded_len, worker: self.clone(), len, sealed: AtomicBool::new(false) })
    }

    fn hold_inner(&self, value: Value, wait: Wait) -> Result<Inner> {
        self.admit(value.inner, wait)?;
        if value.inner.is_empty() {
            return Ok(Inner::default());
        }
        let (handles, mut carried) = (self.copies_for_a_body(value.inner, wait)?, Vec::new());
        self.session().request(|outbox| {
            write_carried(&Vec::from_iter(&handles), &outbox.carried, &mut carried)
        })?;
        let tail = Tail::of_handles(carried.len())
            .ok_or_else(|| refused("too many handles in one value; split them among several"))?;
        Ok(Inner { handles, carried, tail })
    }

    /// Also gives the call that saves the copy.
    pub(crate) fn copy_first(&self, value: Value, wait: Wait) -> Result<(Room, Call)> {
        let mut room = self.allocate(total_len(value.parts), wait)?;
        allow_in_clear_if_array(room.pin(), value.meta);
        copy_in(&mut room, value.parts, wait, None)?;
        let (site, to) = (value.site.into(), self.hosts_of(value.to));
        let call = Call::Put { pin: room.pin().id(), site, to };
        Ok((room, call))
    }

    fn copy_while_saving(&self, value: Value, wait: Wait) -> Result<(Room, Pending<'_>)> {
        let (session, len, site) = (self.session(), total_len(value.parts), value.site.into());
        let to = self.hosts_of(value.to);
        let [allocating, saving] =
            session.start_two(|put| Ok(Call::AllocateAndPut { len, put, site, to }))?;
        let mut room = self.await_room(allocating.spin(len), len, wait)?;
        let pin = room.pin().id();
        let tell = |len, sums| session.tell(&Request::Written { pin, len: len as u64, sums }, true);
        allow_in_clear_if_array(room.pin(), value.meta);
        copy_in(&mut room, value.parts, wait, Some(&tell))?;
        Ok((room, saving.spin(len)))
    }

    /// Makes a long body, which the caller must drop. It has no backup.
    pub(crate) fn wrap(&self, parts: &[&[u8]], wait: Wait) -> Result<protocol::Handle> {
        let (session, len) = (self.session(), total_len(parts));
        let mut room =
            self.await_room(session.start(|| Ok(Call::AllocateBody { len }))?, len, wait)?;
        copy_in(&mut room, parts, wait, None)?;
        match session.call(Call::Wrap { pin: room.pin().id() }, WHAT, wait)? {
            Outcome::Handle(body) => Ok(body),
            _ => Err(nonsense("the node's answer to a long message")),
        }
    }

    fn allocate(&self, len: u64, wait: Wait) -> Result<Room> {
        self.await_room(self.session().start(|| Ok(Call::Allocate { len }))?, len, wait)
    }

    fn await_room(&self, allocating: Pending, len: u64, wait: Wait) -> Result<Room> {
        let room = self.session().lend_room(await_pin(allocating, wait)?)?;
        room.truncate(len).ok_or_else(|| nonsense("a value's size"))
    }
}

/// Anything else may be unpickled one day, even plain bytes, so it is always encrypted.
fn allow_in_clear_if_array(room: &Loan, meta: &[u8]) {
    if let Ok(Description::Array { .. }) = Description::from_meta(meta) {
        room.session.tell(&Request::AllowInClear(room.id()), false);
    }
}

fn await_pin(allocating: Pending, wait: Wait) -> Result<Pin> {
    match allocating.finish("room in the store", wait)? {
        Outcome::Pinned(pin) => Ok(pin),
        _ => Err(nonsense("the node's answer to a put")),
    }
}

/// A put whose time went on waiting for its node's lease must not blame the backups.
fn await_saved(saving: Pending, had_lease: bool, wait: Wait) -> Result<Outcome> {
    saving.finish(WHAT, wait).map_err(|error| match error.kind {
        ErrorKind::NotSaved if !had_lease => {
            wait.start().next_sleep("this host's node to reach the voters").err().unwrap_or(error)
        }
        _ => error,
    })
}

fn total_len(parts: &[&[u8]]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

fn copy_in(
    room: &mut Room,
    parts: &[&[u8]],
    wait: Wait,
    on_progress: Option<OnProgress>,
) -> Result<()> {
    let len = total_len(parts) as usize;
    let (whole, loan) = room.whole();
    if len > PIECE_BYTES {
        let on_progress = on_progress.unwrap_or(&|_, _| ());
        return copy_in_pieces(whole, &loan.session, parts, wait, on_progress);
    }
    let mut running = sums::Running::default();
    let on_written = |so_far: &[u8]| {
        let Some(on_progress) = on_progress else { return };
        if so_far.len() < len {
            on_progress(so_far.len(), Vec::new());
        }
        running.catch_up(so_far);
        if so_far.len() == len {
            on_progress(len, running.sums());
        }
    };
    whole.write(parts, on_written).map_err(no_memory)
}

fn copy_in_pieces(
    whole: Piece,
    session: &Session,
    parts: &[&[u8]],
    wait: Wait,
    on_progress: OnProgress,
) -> Result<()> {
    let len = total_len(parts) as usize;
    let pieces = cut_into_pieces(parts);
    let unstarted = Mutex::new(whole.split(PIECE_BYTES).zip(&pieces).enumerate());
    let next = || unstarted.lock().expect("copying does not panic").next();
    let unfinished = Mutex::new((0..pieces.len()).collect::<BTreeSet<_>>());
    let finish = |index| {
        let mut unfinished = unfinished.lock().expect("copying does not panic");
        unfinished.remove(&index);
        on_progress(unfinished.first().map_or(len, |first| first * PIECE_BYTES), Vec::new());
    };
    let copy = |between_pieces: &mut dyn FnMut() -> Result<()>| loop {
        let Some((index, (place, piece))) = next() else { return Ok(()) };
        // The pages of an expelled worker's put have gone back, and it must not bring them in again.
        // Nor may a child that was forked between pieces go on, since the room is not kept for it.
        between_pieces()
            .and_then(|()| session.check())
            .and_then(|()| place.write_uncached(piece).map_err(no_memory))
            .inspect_err(|_| while next().is_some() {})?;
        finish(index);
    };
    thread::scope(|scope| {
        // A thread that can't be started just leaves more for the others.
        let start = |_| thread::Builder::new().spawn_scoped(scope, || copy(&mut || Ok(()))).ok();
        let others: Vec<_> = (1..threads_for(len)).filter_map(start).collect();
        // Asking may take long, as for Python's lock, while the backup waits for the bytes.
        let mut timer = wait.with_grace().without_interruptions().start();
        copy(&mut || {
            timer.next_sleep("a value to be copied")?;
            task::pause(Duration::ZERO, &mut || true)
        })?;
        others.into_iter().try_for_each(|other| other.join().expect("copying does not panic"))
    })
}

fn threads_for(len: usize) -> usize {
    match (len / BYTES_FOR_A_THREAD).min(MAX_COPYING_THREADS) {
        0 | 1 => 1,
        wanted => wanted.min(thread::available_parallelism().map_or(1, usize::from)),
    }
}

/// Every piece but the last has exactly `PIECE_BYTES`.
fn cut_into_pieces<'a>(parts: &[&'a [u8]]) -> Vec<Vec<&'a [u8]>> {
    let (mut pieces, mut room) = (Vec::new(), 0);
    for mut part in parts.iter().copied() {
        while !part.is_empty() {
            if room == 0 {
                pieces.push(Vec::new());
                room = PIECE_BYTES;
            }
            let (head, tail) = part.split_at(part.len().min(room));
            pieces.last_mut().expect("one was just made").push(head);
            (part, room) = (tail, room - head.len());
        }
    }
    pieces
}

fn new_label(tail: Tail, meta: &[u8]) -> Label<'_> {
    Label { first_saved_as: None, tail, meta }
}

fn no_memory(error: io::Error) -> Error {
    let message = format!(
        "could not write to the node's shared memory ({error}); \
        check that this host and this job have as much memory as the node was told to use"
    );
    Error::new(ErrorKind::StoreFull, message)
}

/// A value that is being written in place. Its memory stays valid for as long as this lives.
pub struct Draft {
    window: Window<Loan>,
    padded_len: usize,
    worker: Worker,
    len: usize,
    sealed: AtomicBool,
}

impl Draft {
    pub fn nbytes(&self) -> usize {
        self.len
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.window.bytes_mut()[..self.len]
    }

    /// For other languages. Page-aligned, and writable until the draft is dropped.
    pub fn as_mut_ptr(&self) -> *mut u8 {
        self.window.start()
    }

    /// Moves the bytes into the room that was kept for them, and saves them. Later writes to the draft
    /// stay private to it. There is only one try, whether or not it succeeds.
    pub fn seal(&self, meta: &[u8], site: &str, wait: Wait) -> Result<Handle> {
        self.seal_for(&[], meta, site, wait)
    }

    /// The same, with the hint of [`Value::to`].
    pub fn seal_for(&self, to: &[To], meta: &[u8], site: &str, wait: Wait) -> Result<Handle> {
        let had_lease = self.worker.session().has_lease();
        self.worker.admit(&[], wait)?;
        if self.sealed.swap(true, Relaxed) {
            return Err(refused("this draft has been sealed already; create another"));
        }
        self.window.seal().map_err(no_memory)?;
        allow_in_clear_if_array(self.window.pin(), meta);
        let call = Call::Put {
            pin: self.window.pin().id(),
            site: site.into(),
            to: self.worker.hosts_of(to),
        };
        let outcome = await_saved(self.worker.session().start(|| Ok(call))?, had_lease, wait)?;
        let tail = Tail::padding(self.padded_len - self.len);
        Handle::from_outcome(&self.worker, outcome, &new_label(tail, meta))
    }
}
