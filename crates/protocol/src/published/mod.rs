//! Published names: an edition in the table for each, and a ticket that no load spends.
//!
//! The table says which ticket the name means, and the ticket's keepers hold its values. The two
//! can't change in one step, so a [`Transaction`] goes from one to the other in an order that leaves
//! something true at every point. [`Publications`] drives a node's transactions.
//! A stream's item is kept in the same way, and [`Streaming`] has the calls about those.
//! `docs/internals/protocol.md` gives the rules.

mod lingering;
mod pace;
mod progress;
mod publications;
mod set;
mod streaming;
mod transaction;

pub use lingering::EVERY_NAME;
pub use publications::{ChangeId, Publications};
pub use streaming::Streaming;
pub use transaction::{Action, Failure, KeepersTask, Proposal, Reply, Transaction, Verdict};

pub use crate::table::published::{Edition, PublishedTicket};
