//! Handing handles on, in messages and in tickets.

use std::{
    ffi::{c_char, c_void},
    ops::Deref,
    sync::Arc,
};

use moorings_client::{Handle, Select, Tag, Terms, To};

use crate::{
    arguments::{items, lendable, required, text, wait, workers},
    body,
    status::{Error, Out, Result, answer, guard, moorings_status, refused},
    tables::{moorings_handle, moorings_id, moorings_pin, moorings_worker},
};

/// What a message or a ticket carries: some bytes, with no alignment, and some handles.
///
/// Python sees `(bytes, [handles])`, or just the handle if there is one and `data` is null. It may
/// send handles and at most one `bytes` or `str`, alone or in tuples and lists.
#[repr(C)]
#[derive(Default)]
pub struct moorings_body {
    pub data: *const c_void,
    pub nbytes: usize,
    pub handles: *const moorings_handle,
    pub handle_count: usize,
}

/// Marks a message, so that its receiver can pick it out. All zero is no tag. Set `text`, or else
/// `is_number` and `number`. A number never equals a text.
#[repr(C)]
#[derive(Default)]
pub struct moorings_tag {
    pub text: *const c_char,
    pub is_number: bool,
    pub number: i64,
}

/// A body that has arrived. Drop each handle, and unpin the message, in any order.
#[repr(C)]
#[derive(Default)]
pub struct moorings_message {
    pub body: moorings_body,
    /// Empty for a ticket or a published name.
    pub sender: moorings_id,
    pub pin: moorings_pin,
    pub tag: moorings_tag,
}

/// Who may load a ticket, and for how long. Zeros mean anyone, once, until any `--ticket-ttl`.
#[repr(C)]
#[derive(Default)]
pub struct moorings_terms {
    /// Names or ids. The handles stay alive until each of these has loaded them or is gone.
    pub to: *const *const c_char,
    pub to_count: usize,
    // Off for the reasons at `Terms` in crates/client/src/ticket.rs, from
    // journal/decisions/dask.md.
    /// The ticket lasts through any number of loads, until it is cancelled or its maker is gone.
    pub reusable: bool,
    /// Seconds until the ticket lapses, if above 0.
    pub ttl: f64,
}

/// Bytes for your own channel. Unpinning them does not cancel the ticket.
#[repr(C)]
#[derive(Default)]
pub struct moorings_ticket {
    pub data: *const c_void,
    pub nbytes: usize,
    pub pin: moorings_pin,
}

/// Hands a body to the worker with this name or id. The sender keeps its own handles, and may drop
/// them or exit at once. Messages from one sender arrive once and in order. One that has not been
/// flushed can be lost with this host.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_send(
    worker: moorings_worker,
    to: *const c_char,
    body: Option<&moorings_body>,
    timeout: f64,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { moorings_send_tagged(worker, to, None, body, timeout) }
}

/// The same with a tag, which may be null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_send_tagged(
    worker: moorings_worker,
    to: *const c_char,
    tag: Option<&moorings_tag>,
    body: Option<&moorings_body>,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let (to, tag, (bytes, handles)) = unsafe { (text(to, "to")?, read_tag(tag)?, pack(body)?) };
        let (to, handles) = (To::Text(required(to, "to")?), borrow(&handles));
        Ok(worker.get()?.send_tagged(to, tag.as_ref(), &bytes, &handles, wait(timeout))?)
    })
}

/// The next message. A `timeout` of 0 polls.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_recv(
    worker: moorings_worker,
    timeout: f64,
    message: *mut moorings_message,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { moorings_recv_from(worker, std::ptr::null(), std::ptr::null(), timeout, message) }
}

/// The oldest message from the worker with this name or id, and with this tag. Either may be null,
/// for any. The other messages stay, in order. With a `sender`, it gives MOORINGS_PEER_GONE once
/// that worker is gone and nothing of its matches.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_recv_from(
    worker: moorings_worker,
    sender: *const c_char,
    tag: *const moorings_tag,
    timeout: f64,
    message: *mut moorings_message,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let message = unsafe { Out::new(message) };
    answer(message, || {
        // SAFETY: the caller's promise.
        let (sender, tag) =
            unsafe { (text(sender, "sender")?.map(To::Text), read_tag(tag.as_ref())?) };
        let worker = worker.get()?;
        let message = worker.recv_selected(Select { sender, tag: tag.as_ref() }, wait(timeout))?;
        unpack_tagged(message.body, message.handles, &worker.id_of(message.sender), message.tag)
    })
}

/// Returns once everything sent so far has reached its receiver's host.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_flush(worker: moorings_worker, timeout: f64) -> moorings_status {
    guard(|| Ok(worker.get()?.flush(wait(timeout))?))
}

/// Packs a body as a ticket, which keeps its handles alive. Only a reusable one ends with this
/// worker. `terms` may be null. Unpin the ticket once its bytes have been passed on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_dumps(
    worker: moorings_worker,
    body: Option<&moorings_body>,
    terms: Option<&moorings_terms>,
    timeout: f64,
    ticket: *mut moorings_ticket,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { dumps(worker, body, terms, false, timeout, ticket) }
}

/// The same with no value's bytes in the ticket, for a channel that blocks on a long message, as
/// MPI_Send does. The values of carried handles are put again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_dumps_short(
    worker: moorings_worker,
    body: Option<&moorings_body>,
    terms: Option<&moorings_terms>,
    timeout: f64,
    ticket: *mut moorings_ticket,
) -> moorings_status {
    // SAFETY: the caller's promise.
    unsafe { dumps(worker, body, terms, true, timeout, ticket) }
}

unsafe fn dumps(
    worker: moorings_worker,
    body: Option<&moorings_body>,
    terms: Option<&moorings_terms>,
    is_short: bool,
    timeout: f64,
    ticket: *mut moorings_ticket,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let ticket = unsafe { Out::new(ticket) };
    answer(ticket, || {
        let open = moorings_terms::default();
        let terms = terms.unwrap_or(&open);
        // SAFETY: the caller's promise.
        let ((bytes, handles), to) = unsafe { (pack(body)?, addressees(terms)?) };
        let ttl = (terms.ttl != 0.0).then(|| Terms::ttl_of(terms.ttl)).transpose()?;
        let terms = Terms { to: to.as_deref(), reusable: terms.reusable, ttl, is_short };
        let data = worker.get()?.dumps(&bytes, &borrow(&handles), terms, wait(timeout))?;
        let (start, nbytes) = (data.as_ptr().cast(), data.len());
        Ok(moorings_ticket { data: start, nbytes, pin: moorings_pin::new(data) })
    })
}

/// The body of a ticket made in any language, with handles that are this worker's own. After
/// MOORINGS_BAD_MESSAGE the ticket is as it was.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_loads(
    worker: moorings_worker,
    data: *const c_void,
    nbytes: usize,
    timeout: f64,
    message: *mut moorings_message,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let message = unsafe { Out::new(message) };
    answer(message, || {
        // SAFETY: the caller's promise.
        let data = unsafe { items(data.cast::<u8>(), nbytes, "data")? };
        let wait = wait(timeout);
        let loaded = worker.get()?.begin_load(data, true, wait)?;
        if body::decode(loaded.payload).is_none() {
            return Err(only_for_python("was not loaded"));
        }
        loaded.receipt.spend(wait)?;
        unpack(loaded.payload.to_vec(), loaded.handles, "")
    })
}

/// Spends a ticket as a load would, and reads nothing. Unlike a cancel, it leaves the ticket good for
/// the other workers that it is addressed to.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_decline(
    worker: moorings_worker,
    data: *const c_void,
    nbytes: usize,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let data = unsafe { items(data.cast::<u8>(), nbytes, "data")? };
        Ok(worker.get()?.decline(data, wait(timeout))?)
    })
}

/// Withdraws a ticket, so that it keeps nothing alive.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_cancel(
    worker: moorings_worker,
    data: *const c_void,
    nbytes: usize,
    timeout: f64,
) -> moorings_status {
    guard(|| {
        // SAFETY: the caller's promise.
        let data = unsafe { items(data.cast::<u8>(), nbytes, "data")? };
        Ok(worker.get()?.cancel(data, wait(timeout))?)
    })
}

pub(crate) unsafe fn pack(body: Option<&moorings_body>) -> Result<(Vec<u8>, Vec<Arc<Handle>>)> {
    let body = required(body, "body")?;
    // SAFETY: the caller's promise.
    let bytes = unsafe { items(body.data.cast::<u8>(), body.nbytes, "data")? };
    // SAFETY: the same.
    let handles = unsafe { items(body.handles, body.handle_count, "handles")? };
    let encoded = body::encode((!body.data.is_null()).then_some(bytes), handles.len());
    Ok((encoded, handles.iter().map(|handle| handle.get()).collect::<Result<_>>()?))
}

unsafe fn read_tag(tag: Option<&moorings_tag>) -> Result<Option<Tag>> {
    let Some(tag) = tag else { return Ok(None) };
    // SAFETY: the caller's promise.
    match (unsafe { text(tag.text, "tag") }?, tag.is_number, tag.number) {
        (None, false, 0) => Ok(None),
        (Some(text), false, 0) => Ok(Some(Tag::text(text)?)),
        (None, true, number) => Ok(Some(Tag::Number(number))),
        _ => Err(refused("set either a tag's `text`, or its `is_number` and `number`")),
    }
}

pub(crate) fn borrow(handles: &[Arc<Handle>]) -> Vec<&Handle> {
    handles.iter().map(Arc::as_ref).collect()
}

unsafe fn addressees(terms: &moorings_terms) -> Result<Option<Vec<To<'_>>>> {
    if terms.to.is_null() && terms.to_count == 0 {
        return Ok(None);
    }
    // SAFETY: the caller's promise.
    unsafe { workers(terms.to, terms.to_count) }.map(Some)
}

pub(crate) fn unpack(
    encoded: impl Deref<Target = [u8]> + Send + 'static,
    handles: Vec<Handle>,
    sender: &str,
) -> Result<moorings_message> {
    unpack_tagged(encoded, handles, sender, None)
}

pub(crate) fn only_for_python(outcome: &str) -> Error {
    Error {
        status: moorings_status::MOORINGS_BAD_MESSAGE,
        message: format!(
            "a body that only Python can read {outcome}; \
            send a handle, or a tuple of bytes and a list of handles"
        ),
    }
}

pub(crate) fn unpack_tagged(
    encoded: impl Deref<Target = [u8]> + Send + 'static,
    handles: Vec<Handle>,
    sender: &str,
    tag: Option<Tag>,
) -> Result<moorings_message> {
    // A short body lies within `encoded` itself, and must stay where it is when the pin takes that.
    let encoded = Box::new(encoded);
    let Some(body::Decoded { bytes, handles: order }) = body::decode(&encoded) else {
        return Err(only_for_python("was discarded"));
    };
    let handles = body::repeat_handles(handles, &order)?;
    let handles: Vec<_> = handles.into_iter().map(moorings_handle::new).collect();
    let body = moorings_body {
        data: bytes.as_ptr().cast(),
        nbytes: bytes.len(),
        handles: handles.as_ptr(),
        handle_count: handles.len(),
    };
    let sender = moorings_id::new(sender);
    let (tag, tag_text) = match tag {
        None | Some(Tag::Team(_)) => (moorings_tag::default(), None),
        Some(Tag::Number(number)) => {
            (moorings_tag { is_number: true, number, ..Default::default() }, None)
        }
        Some(Tag::Text(text)) => {
            let text = lendable(&text);
            (moorings_tag { text: text.as_ptr(), ..Default::default() }, Some(text))
        }
    };
    Ok(moorings_message { body, sender, tag, pin: moorings_pin::new((encoded, handles, tag_text)) })
}
