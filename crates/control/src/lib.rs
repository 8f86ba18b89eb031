//! The cluster's one log, as a state machine with no I/O, clock or threads.
//!
//! A few voters keep it with Raft, and every other node follows it.

#![forbid(unsafe_code)]

/// The way to another process.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Route {
    /// The connection that this process dials to that `host:port`, when it first has something to send.
    Address(String),
    /// Back along a connection that another process has dialled. The driver never repeats a number.
    Caller(u64),
}
