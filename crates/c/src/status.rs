//! Failures and panics, as codes with messages.

use std::{
    cell::RefCell,
    ffi::{CString, c_char},
    panic::{AssertUnwindSafe, catch_unwind},
    ptr::NonNull,
};

use moorings_client::{self as client, ErrorKind};

use crate::arguments::c_string;

/// How a call ended. The errors mean the same as in Python.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum moorings_status {
    MOORINGS_OK = 0,
    /// This worker was expelled, or its node died. Its handles are void; connect again.
    MOORINGS_EXPELLED = 1,
    /// Every keeper's copy of the value is gone, or can't be read.
    MOORINGS_VALUE_LOST = 2,
    /// The value or the node can't be reached now. Trying again may work.
    MOORINGS_UNAVAILABLE = 3,
    /// A put could not be saved.
    MOORINGS_NOT_SAVED = 4,
    /// No room came free in time.
    MOORINGS_STORE_FULL = 5,
    /// The handle was dropped, or its worker was closed.
    MOORINGS_HANDLE_DROPPED = 6,
    /// The ticket was spent or cancelled, and the value has been freed.
    MOORINGS_HANDLE_EXPIRED = 7,
    /// The handle or ticket is malformed, meant for others, or from another cluster.
    MOORINGS_BAD_HANDLE = 8,
    /// The receiver, or the sender that was asked for, does not exist, has left or was expelled.
    MOORINGS_PEER_GONE = 9,
    MOORINGS_TIMEOUT = 10,
    /// A wrong version, a name in use or a bad argument: trying again will not help.
    MOORINGS_REFUSED = 11,
    /// The body is an object that only Python can read. A message is discarded, with its handles.
    /// A ticket stays in force.
    MOORINGS_BAD_MESSAGE = 12,
    /// A bug in this library.
    MOORINGS_INTERNAL = 13,
    /// Nothing is published under that name.
    MOORINGS_NOT_FOUND = 14,
    /// An append's time ran out, but it goes on. Flush its writer, and don't repeat it.
    MOORINGS_UNCONFIRMED = 15,
}

use moorings_status::*;

#[derive(Debug)]
pub struct Error {
    pub status: moorings_status,
    pub message: String,
}

pub type Result<T> = std::result::Result<T, Error>;

pub fn refused(message: impl Into<String>) -> Error {
    Error { status: MOORINGS_REFUSED, message: message.into() }
}

impl From<client::Error> for Error {
    fn from(error: client::Error) -> Self {
        let status = match error.kind {
            ErrorKind::Expelled => MOORINGS_EXPELLED,
            ErrorKind::ValueLost => MOORINGS_VALUE_LOST,
            ErrorKind::Unavailable => MOORINGS_UNAVAILABLE,
            ErrorKind::NotSaved => MOORINGS_NOT_SAVED,
            ErrorKind::StoreFull => MOORINGS_STORE_FULL,
            ErrorKind::HandleDropped => MOORINGS_HANDLE_DROPPED,
            ErrorKind::HandleExpired => MOORINGS_HANDLE_EXPIRED,
            ErrorKind::BadHandle => MOORINGS_BAD_HANDLE,
            ErrorKind::PeerGone => MOORINGS_PEER_GONE,
            ErrorKind::Timeout => MOORINGS_TIMEOUT,
            ErrorKind::Unconfirmed => MOORINGS_UNCONFIRMED,
            ErrorKind::NotFound => MOORINGS_NOT_FOUND,
            ErrorKind::Refused => MOORINGS_REFUSED,
            // No call here can be interrupted.
            ErrorKind::Interrupted => MOORINGS_INTERNAL,
        };
        Self { status, message: error.message }
    }
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// The message of the last call that failed on this thread. It lasts until another fails.
#[unsafe(no_mangle)]
pub extern "C" fn moorings_last_error() -> *const c_char {
    LAST_ERROR.try_with(|message| message.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// For layers on top of this one: makes `message` the last error, and returns MOORINGS_REFUSED.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorings_refuse(message: *const c_char) -> moorings_status {
    // SAFETY: the caller's promise.
    guard(|| Err(refused(unsafe { c_string(message) }.unwrap_or_default().to_string_lossy())))
}

/// Runs the body of an exported function.
pub fn guard(call: impl FnOnce() -> Result<()>) -> moorings_status {
    let error = match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(())) => return MOORINGS_OK,
        Ok(Err(error)) => error,
        Err(_) => Error {
            status: MOORINGS_INTERNAL,
            message: "Moorings has a bug; please report it, with what it printed on stderr".into(),
        },
    };
    let message = CString::new(error.message.replace('\0', "\\0")).unwrap_or_default();
    // A thread's locals are gone by the time that its `atexit` hooks run.
    let _ = LAST_ERROR.try_with(|last| last.replace(message));
    error.status
}

/// Where a result goes. It is no `&mut`, because the call's arguments may lie there too.
pub struct Out<T>(Option<NonNull<T>>);

impl<T> Out<T> {
    /// # Safety
    /// `result` must be null, or valid for writing until the end of the call.
    pub unsafe fn new(result: *mut T) -> Self {
        Self(NonNull::new(result))
    }
}

/// Runs the body of an exported function that has a result, and only then writes that, or zeros.
pub fn answer<T: Default>(result: Out<T>, call: impl FnOnce() -> Result<T>) -> moorings_status {
    let Some(result) = result.0 else {
        return guard(|| Err(refused("the pointer for the result is null")));
    };
    let mut value = T::default();
    let status = guard(|| {
        value = call()?;
        Ok(())
    });
    // SAFETY: the promise to `Out::new`.
    unsafe { result.write(value) };
    status
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_a_code_and_a_message() {
        let mut result = 7u64;
        // SAFETY: it outlives the call.
        let out = unsafe { Out::new(&mut result) };
        assert_eq!(answer(out, || panic!("on purpose")), MOORINGS_INTERNAL);
        assert_eq!(result, 0);
        assert!(LAST_ERROR.take().to_str().unwrap().contains("bug"));
    }
}
