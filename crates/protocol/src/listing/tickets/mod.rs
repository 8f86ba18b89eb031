//! Making, loading and ending a ticket, on the side of the worker's node.

pub mod calls;
pub mod held;
pub mod withdrawals;
