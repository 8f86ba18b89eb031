//! One node's part in workers' names. The table says who has each.
//!
//! Both parts stand beside a [`Host`](crate::Host). The driver shows them each of the host's events,
//! and calls their `tend` after each burst of inputs.

mod claims;
mod directory;

pub use claims::{Claims, NotClaimed};
pub use directory::Directory;
