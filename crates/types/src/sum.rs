use serde::{Deserialize, Serialize};

/// A key that was made for these bytes alone, and their GMAC under it.
pub type KeyedSum = [[u8; 16]; 2];

/// Of one piece of a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sum {
    /// A CRC, which shows only accidents, and is three times as quick.
    Plain(u64),
    /// While this is secret, nobody can find other bytes that match it.
    Keyed(KeyedSum),
}
