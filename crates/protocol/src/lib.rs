//! Owner-side reference listing, as a state machine with no I/O, clock or threads.
//!
//! `docs/internals/protocol.md` gives the rules, and says why they keep each promise. The code has two layers:
//!
//! - A [`Node`] is one membership. It takes its workers' calls, its peers' [`Message`]s and new
//!   [`View`]s, and returns its effects as [`Event`]s. The model checks drive this layer.
//! - A [`Host`] wraps it with what time and an unreliable network make necessary: links that
//!   resume, the batching window, membership through the log, and noticing who is silent. The
//!   daemon and the simulator drive this layer.
//!
//! A node only routes. The rules are in its parts, each of which has its own state, states its
//! invariants at the top of its file, and sees the rest only through a `Context`:
//!
//! | part | decides |
//! | --- | --- |
//! | `holder` | what to tell owners about who holds what here, and when a handoff is covered |
//! | `keeper` | as an owner, when a value is saved or freed; as any keeper, what to store and repair |
//! | `puts` | which group a value goes in, and when to try another |
//! | `copies` | which values' bytes this host has, and where it gets them |
//! | `mail` | when a parcel is delivered, and when its sender must wait |
//! | `pledges` | when a message leaves that was sent before its put had ended |
//! | `held_tickets`, `ticket_calls` | when a ticket ends, and how a call about one does |
//! | `withdrawals` | how an addressed ticket ends that its maker never got |
//!
//! [`published`] stands beside the node. It orders the steps of a change to a published name, some of
//! which are in the log. [`table`] is what applying that log gives. [`admission`] stands beside it too, and
//! says who gets room in the store.
//!
//! The protocol says when to pull or discard the bytes of values, and never looks at them.

#![forbid(unsafe_code)]

pub mod calls;
mod collections;
mod context;
mod deadline;
mod event;
#[cfg(test)]
mod fixture;
mod host;
mod keeping;
pub mod leaving;
mod listing;
mod mail;
mod membership;
pub mod naming;
mod node;
mod placement;
pub mod published;
mod settings;
pub mod table;
pub mod wire;

pub use calls::admission;
pub use calls::puts::LONG_PUT_BYTES;
pub use collections::ahead::RUN;
pub use collections::id_map::IdMap;
pub use event::{Event, Misuse, Outcome, Purpose, Reason};
pub use host::{Host, HostEvent, SentMail, Traffic};
pub use keeping::Store;
pub use leaving::handover::LastCopies;
pub use listing::holder::{Holder, LocalHold};
pub use mail::deputy::{Deposit, KeptMail, Relay};
pub use membership::Mismatch;
pub use membership::reach::Health;
pub use membership::silence::Silence;
pub use moorings_types::*;
pub use node::{Census, Description, LEAST_PUSHED_BYTES, Listing, Missing, NODE_ITSELF, Node};
pub use placement::group_set::GroupSet;
pub use placement::openings::Opening;
pub use placement::readiness::{Shortage, Unrepaired};
pub use placement::view::{Change, Group, Member, Profile, Step, View};
pub use settings::{Flaw, Settings};
pub use table::Objection;
pub use wire::link::LinkError;
pub use wire::message::{
    Content, EntryKey, ListUpdate, Load, Message, Occupancy, Offer, Parcel, Sequel, Term,
    TicketEntry, TicketOp, TicketPage, ValuePage,
};

/// A moment, as the time since any fixed origin on a clock that runs on while the host sleeps.
pub type Time = std::time::Duration;
