//! Streams.

use std::{
    ffi::c_char,
    sync::{Arc, Mutex, MutexGuard},
};

use moorings_arrays::{FieldWriter, KnownLayouts, ReceivedStep};
use moorings_client::{Wait, Worker};
use moorings_streams::{Contents, Item, Reader, Terms, WhenFull, Writer};

use crate::{
    arguments::{items, required, text, wait},
    body,
    messages::{borrow, moorings_body, moorings_message, only_for_python, pack, unpack},
    status::{Error, Out, Result, answer, guard, moorings_status, refused},
    tables::{Table, moorings_worker},
};

/// How a writer opens a stream. Zeros are the defaults.
#[repr(C)]
#[derive(Default)]
pub struct moorings_stream_terms {
    /// How many items the stream holds. 0 means 8.
    pub keep: u32,
    /// When it is full, the oldest item goes. Otherwise an append waits.
    pub drops: bool,
    /// These are made, unless they exist.
    pub cursors: *const *const c_char,
    pub cursor_count: usize,
    /// Readers wait for another writer once this has closed.
    pub stays_open: bool,
    /// Steps that the stream has had are skipped, and not refused.
    pub resume: bool,
}

/// Adds items to a stream. Unless it is closed, its readers take it for dead when its worker goes.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_writer {
    pub number: u64,
    /// The stream's highest step when this was opened, if it had one.
    pub has_last_step: bool,
    pub last_step: i64,
}

/// Borrows a stream's items.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_reader {
    pub number: u64,
}

/// One item, on loan. It needs no freeing.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct moorings_item {
    pub reader: moorings_reader,
    /// False at the end of the stream.
    pub found: bool,
    pub has_step: bool,
    /// How often its cursor has lent it, from 1.
    pub attempt: u32,
    pub number: u64,
    pub step: i64,
    /// How many of the items just before this one its cursor, or a reader with none, never got.
    pub missed: u64,
}

struct Reading {
    reader: Reader,
    is_plot: bool,
    /// Those that were still on loan at the last read, and what that gave. A step is opened at its first use.
    items: Mutex<Vec<Loan>>,
    layouts: KnownLayouts,
}

type Loan = (Item, Option<Arc<ReceivedStep>>);

#[derive(Clone)]
pub(crate) enum AnyWriter {
    Own(Arc<Writer>),
    Teams(Arc<FieldWriter>),
}

static WRITERS: Table<(Worker, AnyWriter)> = Table::new();
static READERS: Table<(Worker, Arc<Reading>)> = Table::new();

pub(crate) fn remove_all_of(worker: &Worker) {
    WRITERS.remove_all_of(worker);
    READERS.remove_all_of(worker);
}

fn not_open(_: Error) -> Error {
    refused("this writer or reader was never opened, or has been closed")
}

impl moorings_writer {
    pub(crate) fn new(worker: Worker, writer: AnyWriter, last_step: Option<i64>) -> Self {
        let (number, has_last_step) = (WRITERS.insert((worker, writer)), last_step.is_some());
        Self { number, has_last_step, last_step: last_step.unwrap_or_default() }
    }

    pub(crate) fn of_team(self) -> Result<Arc<FieldWriter>> {
        match self.get()? {
            AnyWriter::Teams(writer) => Ok(writer),
            AnyWriter::Own(_) => Err(refused("only a team's writer has steps of fields; open one")),
        }
    }

    fn get(self) -> Result<AnyWriter> {
        Ok(WRITERS.get(self.number).map_err(not_open)?.1)
    }
}

impl moorings_reader {
    fn get(self) -> Result<Arc<Reading>> {
        Ok(READERS.get(self.number).map_err(not_open)?.1)
    }
}

impl Reading {
    fn items(&self) -> Result<MutexGuard<'_, Vec<Loan>>> {
        Ok(self.reader.worker().lock(&self.items)?)
    }
}

impl moorings_item {
    fn get(item: Option<&Self>) -> Result<Item> {
        Self::with_loan(item, |loan| loan.0.clone())
    }

    pub(crate) fn step(item: Option<&Self>, wait: Wait) -> Result<Arc<ReceivedStep>> {
        let (lent, opened) = Self::with_loan(item, |loan| loan.clone())?;
        if let Some(step) = opened {
            return Ok(step);
        }
        let (contents, reading) = (lent.contents(wait)?, required(item, "item")?.reader.get()?);
        if !ReceivedStep::is_one(&contents) {
            return Err(refused("this item is not a team's step; use moorings_item_body"));
        }
        let step = Arc::new(ReceivedStep::open(&lent, contents, &reading.layouts, wait)?);
        Self::with_loan(item, |loan| loan.1.replace(step.clone()))?;
        Ok(step)
    }

    fn with_loan<T>(item: Option<&Self>, visit: impl FnOnce(&mut Loan) -> T) -> Result<T> {
        let item = item.filter(|it| it.found);
        let item = item.ok_or_else(|| refused("there is no item; look at its `found` first"))?;
        let is_it = |it: &&mut Loan| (it.0.number(), it.0.attempt()) == (item.number, item.attempt);
        let found = item.reader.get()?.items()?.iter_mut().find(is_it).map(visit);
        found.ok_or_else(|| refused("this item's loan had ended when its reader last read"))
    }

    /// A program has no call that frees an item, so its step's values are let go of as its loan ends.
    fn end(item: Option<&Self>) -> Result<()> {
        Self::with_loan(item, |loan| loan.1.take()).map(drop)
    }
}

/// Opens a stream for appending, and makes it if need be. `terms` may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_open_writer(
    worker: moorings_worker,
    name: *const c_char,
    terms: Option<&moorings_stream_terms>,
    timeout: f64,
    writer: *mut moorings_writer,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let writer = unsafe { Out::new(writer) };
    answer(writer, || {
        // SAFETY: the caller's promise.
        let (name, terms) = unsafe { (required(text(name, "name")?, "name")?, read_terms(terms)?) };
        let worker = worker.get()?;
        let writer = Writer::open(&worker, name, &terms, wait(timeout))?;
        let last_step = writer.last_step();
        Ok(moorings_writer::new(worker, AnyWriter::Own(writer.into()), last_step))
    })
}

pub(crate) unsafe fn read_terms(terms: Option<&moorings_stream_terms>) -> Result<Terms> {
    let Some(terms) = terms else { return Ok(Terms::default()) };
    if terms.keep.cast_signed() < 0 {
        return Err(refused("a stream must keep at least one item"));
    }
    // SAFETY: the caller's promise.
    let cursors = unsafe { items(terms.cursors, terms.cursor_count, "cursors")? }.iter();
    // SAFETY: the same.
    let cursors =
        cursors.map(|&it| Ok(required(unsafe { text(it, "cursors")? }, "cursors")?.into()));
    Ok(Terms {
        keep: if terms.keep == 0 { Terms::default().keep } else { terms.keep },
        when_full: if terms.drops { WhenFull::Drop } else { WhenFull::Wait },
        cursors: cursors.collect::<Result<_>>()?,
        end: !terms.stays_open,
        resume: terms.resume,
        is_team: false,
    })
}

/// Adds a body, and gives its number once it is confirmed, or -1 for a step that `resume` skips. `step`
/// may be null. A MOORINGS_TIMEOUT has added nothing. After MOORINGS_UNCONFIRMED the append goes on, and
/// moorings_flush_writer confirms it. The message says which it was.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_append(
    writer: moorings_writer,
    body: Option<&moorings_body>,
    step: Option<&i64>,
    timeout: f64,
    number: *mut i64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let (number, step) = (unsafe { Out::new(number) }, step.copied());
    answer(number, || {
        // SAFETY: the caller's promise.
        let (bytes, handles) = unsafe { pack(body)? };
        let AnyWriter::Own(writer) = writer.get()? else {
            return Err(refused("a team's writer takes only steps; use moorings_begin_step"));
        };
        let number = writer.append(&bytes, &borrow(&handles), step, wait(timeout))?;
        Ok(number.map_or(-1, u64::cast_signed))
    })
}

/// Returns once all that was appended is confirmed.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_flush_writer(writer: moorings_writer, timeout: f64) -> moorings_status {
    guard(|| match writer.get()? {
        AnyWriter::Own(writer) => Ok(writer.flush(wait(timeout))?),
        AnyWriter::Teams(fields) => Ok(fields.writer().flush(wait(timeout))?),
    })
}

/// Flushes and closes. A team's returns once every rank has closed it. After a failure it can be repeated.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_close_writer(writer: moorings_writer, timeout: f64) -> moorings_status {
    guard(|| {
        match writer.get()? {
            AnyWriter::Own(writer) => writer.close(wait(timeout))?,
            AnyWriter::Teams(writer) => writer.close(wait(timeout))?,
        }
        drop(WRITERS.remove(writer.number));
        Ok(())
    })
}

/// Closes it as its worker's death would, without waiting. Doing so again does nothing.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_abort_writer(writer: moorings_writer) {
    WRITERS.remove(writer.number).inspect(|(_, writer)| match writer {
        AnyWriter::Own(writer) => writer.abort(),
        AnyWriter::Teams(fields) => fields.writer().abort(),
    });
}

/// Opens a stream for reading, even one that has yet to be made. A cursor's readers share its items, and
/// each may have `hold` at once. With a null `cursor` it gets the newest item each time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_open_reader(
    worker: moorings_worker,
    name: *const c_char,
    cursor: *const c_char,
    hold: u32,
    timeout: f64,
    reader: *mut moorings_reader,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let reader = unsafe { Out::new(reader) };
    answer(reader, || {
        // SAFETY: the caller's promise.
        let (name, cursor) = unsafe { (text(name, "name")?, text(cursor, "cursor")?) };
        let worker = worker.get()?;
        let reader = Reader::open(&worker, required(name, "name")?, cursor, hold, wait(timeout))?;
        let (items, layouts) = Default::default();
        let reading = Reading { reader, is_plot: cursor.is_none(), items, layouts };
        Ok(moorings_reader { number: READERS.insert((worker, Arc::new(reading))) })
    })
}

/// The next item, or at the end one that is not `found`. If a writer has died instead of closing, it
/// gives MOORINGS_PEER_GONE there, once. A reader with no cursor lets go of its last item.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_next_item(
    reader: moorings_reader,
    timeout: f64,
    item: *mut moorings_item,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let item = unsafe { Out::new(item) };
    answer(item, || {
        let reading = reader.get()?;
        reading.items()?.retain(|(item, _)| !reading.is_plot && item.is_open());
        let Some(item) = reading.reader.read(wait(timeout))? else { return Ok(Default::default()) };
        reading.items()?.push((item.clone(), None));
        Ok(moorings_item {
            reader,
            found: true,
            has_step: item.step().is_some(),
            attempt: item.attempt(),
            number: item.number(),
            step: item.step().unwrap_or_default(),
            missed: item.missed(),
        })
    })
}

/// The body of an item that is on loan, with new handles.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_item_body(
    item: Option<&moorings_item>,
    timeout: f64,
    message: *mut moorings_message,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let message = unsafe { Out::new(message) };
    answer(message, || open(&moorings_item::get(item)?.contents(wait(timeout))?, wait(timeout)))
}

fn open(contents: &Contents, wait: Wait) -> Result<moorings_message> {
    if ReceivedStep::is_one(contents) {
        let message = "this item is a team's step, so read it with moorings_read_field".into();
        return Err(Error { status: moorings_status::MOORINGS_BAD_MESSAGE, message });
    }
    body::decode(contents.payload()).ok_or_else(|| only_for_python("is in the stream"))?;
    unpack(contents.payload().to_vec(), contents.hold_all(wait)?, "")
}

/// Ends a loan for good, and stores `state`, unless that is null, in the same atomic step. After a
/// failure it can be repeated.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_done(
    item: Option<&moorings_item>,
    state: Option<&moorings_body>,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let (bytes, handles) = state.map(|_| unsafe { pack(state) }).transpose()?.unzip();
        let handles = handles.as_deref().map(borrow);
        moorings_item::get(item)?.done(bytes.as_deref().zip(handles.as_deref()), wait(timeout))?;
        // Another thread's read may have let go of it already.
        _ = moorings_item::end(item);
        Ok(())
    })
}

/// Lets any reader of its cursor have the item again.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_give_back(item: Option<&moorings_item>) -> moorings_status {
    guard(|| {
        let lent = moorings_item::get(item)?;
        moorings_item::end(item).map(|()| lent.give_back())
    })
}

/// What the cursor had when this reader opened, or this has stored since, with new handles. It gives
/// MOORINGS_NOT_FOUND if there is none.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_reader_state(
    reader: moorings_reader,
    message: *mut moorings_message,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let message = unsafe { Out::new(message) };
    answer(message, || {
        let status = moorings_status::MOORINGS_NOT_FOUND;
        let none =
            || Error { status, message: "no `done` has stored a state for this cursor".into() };
        open(&*reader.get()?.reader.state()?.ok_or_else(none)?, Wait::FOREVER)
    })
}

/// Gives back all that it has. It is closed even if this fails.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_close_reader(reader: moorings_reader, timeout: f64) -> moorings_status {
    guard(|| {
        let closed = READERS.remove(reader.number).map(|(_, it)| it.reader.close(wait(timeout)));
        Ok(closed.unwrap_or(Ok(()))?)
    })
}

/// Removes a stream's cursor, if it has that, with its state and its readers.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_remove_cursor(
    worker: moorings_worker,
    name: *const c_char,
    cursor: *const c_char,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let (name, cursor) = unsafe { (text(name, "name")?, text(cursor, "cursor")?) };
        let (name, cursor) = (required(name, "name")?, required(cursor, "cursor")?);
        Ok(moorings_streams::remove_cursor(&worker.get()?, name, cursor, wait(timeout))
            .map(drop)?)
    })
}
