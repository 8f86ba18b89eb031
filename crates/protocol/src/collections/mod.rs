//! Tables that are quick with millions of entries. They know nothing of the protocol.

pub mod ahead;
pub mod dense;
