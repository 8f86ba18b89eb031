//! Streams: named, ordered, bounded lists of items, with cursors that outlive their readers.
//!
//! ```no_run
//! use moorings_client::{Wait, Worker};
//! use moorings_streams::{Reader, Terms, Writer};
//!
//! # fn main() -> moorings_client::Result<()> {
//! let (worker, wait) = (Worker::connect(None, None, Wait::FOREVER)?, Wait::FOREVER);
//! let terms = Terms { cursors: vec!["train".into()], ..Terms::default() };
//! let writer = Writer::open(&worker, "samples", &terms, wait)?;
//! writer.append(b"a sample", &[], None, wait)?;
//! writer.close(wait)?;
//!
//! let reader = Reader::open(&worker, "samples", Some("train"), 1, wait)?;
//! while let Some(item) = reader.read(wait)? {
//!     println!("{:?}", item.contents(wait)?.payload());
//!     item.done(None, wait)?;
//! }
//! # Ok(()) }
//! ```
//!
//! The log's table decides everything, in `protocol/table/streams`. This crate only asks, and remembers
//! what it has asked, so that a call which has run out of time is taken up again and never made twice.
//!
//! A deadline says how long to wait for room or for an item. Each step that waits only for the cluster has
//! at least a second, so that a call with no time to spare still does what it can.

mod item;
mod party;
mod reader;
mod repeats;
mod turn;
mod writer;

pub use item::Item;
pub use moorings_client::layers::Contents;
pub use moorings_types::streams::{MOST_STEPS_AHEAD, Terms, WhenFull};
pub use party::remove_cursor;
pub use reader::Reader;
pub use repeats::Fingerprint;
pub use writer::Writer;

/// The first byte of an item that is a team's step.
pub const STEP_MARK: u8 = 0xF0;
