//! Puts and fetches that are waited for later.

use std::{
    ffi::{c_char, c_void},
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use moorings_client::{self as client, Buffer, Worker, awake_time};

use crate::{
    arguments::{limit, wait},
    layout::moorings_layout,
    status::{Error, Out, answer, moorings_status, refused},
    tables::{moorings_handle, moorings_request, moorings_worker},
    values::{moorings_array, with_value},
};

/// A fetch ends with its bytes, and a put with none.
pub struct Request {
    pub worker: Worker,
    /// A fetch's own, in awake time.
    deadline: Option<Duration>,
    end: Receiver<client::Result<Option<(Buffer, moorings_layout)>>>,
}

/// Starts a `moorings_put_section`, and returns once the array has been copied.
///
/// The request's `handle` can be sent at once: the message arrives when the value is saved. Any other
/// use must follow `moorings_wait`. Drop it as usual, which also ends the request.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_iput(
    worker: moorings_worker,
    data: *const c_void,
    layout: Option<&moorings_layout>,
    strides: *const i64,
    to: *const *const c_char,
    to_count: usize,
    site: *const c_char,
    timeout: f64,
    request: *mut moorings_request,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let request = unsafe { Out::new(request) };
    answer(request, || {
        let worker = worker.get()?;
        let start = |value: client::Value| Ok(worker.start_put(value, wait(timeout))?);
        // SAFETY: the caller's promise.
        let (pledge, put) =
            unsafe { with_value(data, layout, strides, (to, to_count), site, start)? };
        let (handle, (ended, end)) = (moorings_handle::new(pledge), mpsc::channel());
        put.then(move |saved| _ = ended.send(saved.map(|it| handle.replace(it)).map(|()| None)))
            .inspect_err(|_| drop(handle.take()))?;
        let request = moorings_request { number: handle.number, handle };
        request.keep(Request { worker, deadline: None, end });
        Ok(request)
    })
}

/// Starts a `moorings_fetch`, which goes on even if the handle is dropped. Wait for it. A wait
/// that finds it unfinished after this `timeout` ends it with MOORINGS_UNAVAILABLE.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_ifetch(
    handle: moorings_handle,
    timeout: f64,
    request: *mut moorings_request,
) -> moorings_status {
    // SAFETY: the caller's promise.
    let request = unsafe { Out::new(request) };
    answer(request, || {
        let (handle, (ended, end)) = (handle.get()?, mpsc::channel());
        let layout = moorings_layout::of(&handle)?;
        let deadline = limit(timeout).map(|it| awake_time().saturating_add(it.max(SHORTEST_FETCH)));
        handle.fetch_async(wait(timeout), move |fetched| {
            _ = ended.send(fetched.map(|fetched| Some((fetched.buffer, layout))));
        })?;
        Ok(moorings_request::new(Request { worker: handle.worker().clone(), deadline, end }))
    })
}

/// Ends a request with the status of its put or fetch. After MOORINGS_TIMEOUT it is still open, so a
/// `timeout` of 0 polls. A fetch gives its `array`, to unpin, unless that is null.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_wait(
    request: moorings_request,
    timeout: f64,
    array: *mut moorings_array,
) -> moorings_status {
    let (mut unwanted, is_wanted) = (moorings_array::default(), !array.is_null());
    // SAFETY: the caller's promise.
    let array = unsafe { Out::new(if is_wanted { array } else { &raw mut unwanted }) };
    answer(array, || {
        let open = request.take();
        let open = open.ok_or_else(|| refused("this request has ended, or was never started"))?;
        open.worker.check()?;
        let (began, limit) = (awake_time(), limit(timeout).unwrap_or(Duration::MAX));
        let end = loop {
            let left = limit.saturating_sub(awake_time().saturating_sub(began));
            match open.end.recv_timeout(left.min(LONGEST_SLEEP)) {
                Err(mpsc::RecvTimeoutError::Timeout)
                    if open.deadline.is_some_and(|it| it <= awake_time()) =>
                {
                    let message =
                        "the fetch has run out of time; start it again, or allow more".into();
                    return Err(Error { status: moorings_status::MOORINGS_UNAVAILABLE, message });
                }
                Err(mpsc::RecvTimeoutError::Timeout) if left.is_zero() => {
                    request.keep(open);
                    let message = "timed out waiting for a request; wait for it again".into();
                    return Err(Error { status: moorings_status::MOORINGS_TIMEOUT, message });
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                end => break end.expect("every call in the background ends")?,
            }
        };
        let array =
            end.filter(|_| is_wanted).map(|(bytes, layout)| moorings_array::new(bytes, layout));
        Ok(array.unwrap_or_default())
    })
}

/// The clock of a wait must be read this often, to tell sleep from suspension.
const LONGEST_SLEEP: Duration = Duration::from_millis(50);

/// Even a fetch that is given no time may hear from its own node.
const SHORTEST_FETCH: Duration = Duration::from_millis(500);
