//! Reference listing on a holder's side: who holds what here, and the tickets that stand for holders.
//! The owner's side is `keeping/lists.rs`.

pub(crate) mod holder;
pub(crate) mod tickets;
