//! Published names: a [`Record`] in the registry for each, and a ticket that no load spends.
//!
//! The record says which ticket the name means, and the ticket's keepers hold its values. The two
//! can't change in one step, so a [`Transaction`] goes from one to the other in an order that leaves
//! something true at every point. `docs/protocol.md` gives the rules.

mod evidence;
mod news;
mod record;
mod transaction;

pub use evidence::Evidence;
pub use news::{News, PastNames, Place, Remembered, Removal, Removals, Run, Standing};
pub use record::{Edition, Kept, Label, PublishedTicket, Record, Sighting, first_revision};
pub use transaction::{Action, Failure, KeepersTask, Proposal, Reply, Transaction};
