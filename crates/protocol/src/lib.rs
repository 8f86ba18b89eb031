//! Owner-side reference listing, as a state machine with no I/O, clock or threads.
//!
//! `docs/protocol.md` gives the rules, and says why they keep each promise. The code has two layers:
//!
//! - A [`Node`] is one membership. It takes its workers' calls, its peers' [`Message`]s and new
//!   [`View`]s, and returns its effects as [`Event`]s. The model checks drive this layer.
//! - A [`Host`] wraps it with what time and an unreliable network make necessary: links that
//!   resume, the batching window, and membership through the registry. The daemon and the simulator
//!   drive this layer.
//!
//! The bytes of values never pass through here. The protocol says when to pull or discard them.

#![forbid(unsafe_code)]

mod ahead;
mod changed;
mod context;
mod deadline;
mod dense;
mod event;
mod holds;
mod host;
mod keeper;
mod link;
mod membership;
mod message;
mod node;
mod numbered;
mod placement;
mod reach;
mod settings;
mod silence;
mod ticket_calls;
mod view;
pub mod wire;

pub use ahead::RUN;
pub use event::{Event, Misuse, Outcome, Purpose, Reason};
pub use holds::Holder;
pub use host::{Host, HostEvent, Traffic};
pub use keeper::Store;
pub use link::LinkError;
pub use membership::{Lease, Mismatch, RegistryReply, RegistryRequest, Seen, Stall};
pub use message::{Books, Content, Message, Parcel, TicketEntry, TicketOp};
pub use moorings_types::*;
pub use node::{Census, LONG_PUT_BYTES, Listing, LocalHold, Node};
pub use reach::Health;
pub use settings::{Flaw, Settings};
pub use silence::Silence;
pub use view::{Change, Group, Member, Profile, Step, View};

/// A moment, as the time since any fixed origin on a clock that runs on while the host sleeps.
pub type Time = std::time::Duration;
