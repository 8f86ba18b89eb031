//! The worker's library: store values, hand their handles on, and fetch them anywhere.
//!
//! ```no_run
//! use moorings_client::{Value, Wait, Worker};
//!
//! # fn main() -> moorings_client::Result<()> {
//! let worker = Worker::connect(None, Some("rank-0"), Wait::FOREVER)?;
//! let handle = worker.put(Value::new(&[b"sea surface temperature"]), Wait::FOREVER)?;
//! worker.send("rank-7", b"step 3", &[&handle], Wait::FOREVER)?;
//! drop(handle); // Safe at once: the message keeps the value alive.
//!
//! let message = worker.recv(Wait::FOREVER)?;
//! let bytes = message.handles[0].fetch(Wait::FOREVER)?.buffer;
//! # Ok(()) }
//! ```
//!
//! Everything here is thread-safe. A call that can wait takes a [`Wait`]; no other call blocks, and
//! no destructor does. A [`Task`] runs one on an event loop instead. The caller's code never runs under one of this library's locks.

mod address;
mod bell;
mod buffer;
mod carried;
mod connect;
mod copy;
mod description;
mod envelope;
mod error;
mod fetch;
mod handle;
mod label;
pub mod layers;
mod nest;
mod packing;
pub mod plain;
mod published;
mod put;
mod put_again;
mod recv;
mod safety;
mod select;
mod send;
mod session;
mod started_put;
mod stowed;
mod task;
mod ticket;
mod wait;
mod watch;
mod worker;

pub use address::To;
pub use bell::Bell;
pub use buffer::Buffer;
pub use connect::{address_in_environment, default_address, operate, path_as_typed};
pub use description::{Description, Order};
pub use envelope::Tag;
pub use error::{Error, ErrorKind, Result};
pub use fetch::Fetched;
pub use handle::Handle;
pub use moorings_ipc::Operation;
pub use moorings_shm::{
    awake_time,
    fork::{is_main_thread, postpone as postpone_forks},
    has_spare_mapping,
};
pub use moorings_types::{Axis, ClusterId, Slab, WorkerId};
pub use put::{Draft, Value};
pub use recv::{Body, Message};
pub use select::Select;
pub use session::unflushed::Caller;
pub use started_put::StartedPut;
pub use task::{Progress, Task};
pub use ticket::{Loaded, Receipt, Terms, ticket_cluster, ticket_id, ticket_value};
pub use wait::Wait;
pub use watch::WorkerInfo;
pub use worker::Worker;
