//! Tables that are quick with millions of entries. They know nothing of the protocol.

pub mod ahead;
mod chunks;
pub mod dense;
pub mod id_map;
pub mod id_table;
