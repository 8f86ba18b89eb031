//! What a salvage and its node say on the socket. Each request gets one `Result<_, Failure>`.

use moorings_types::{ClusterId, Handle, ValueId, meaning::Meaning};
use serde::{Deserialize, Serialize};

/// A multiple of the lengths that sources keep checksums for.
pub const MOST_READ_BYTES: u64 = 4 << 20;

/// The answer to the greeting.
#[derive(Debug, Serialize, Deserialize)]
pub struct Remains {
    pub cluster: ClusterId,
    /// By the furthest table of the latest generation that comes from this node's.
    pub latest: Names,
    /// The names that the cluster has changed or removed without this node, as it last had them.
    pub outdated: Vec<(String, Meaning)>,
    /// Only a frozen node lists them.
    pub last_copies: Option<Vec<Handle>>,
}

/// What one table says.
#[derive(Debug, Serialize, Deserialize)]
pub struct Names {
    /// Each published name and what it means, in order.
    pub meanings: Vec<(String, Meaning)>,
    /// What the cluster remembers of its saves and loads.
    pub marks: Vec<(String, u64)>,
    /// A program may have been told of a change that is missing here.
    pub is_in_doubt: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// The answer is an `Option<Body>`, which is absent if no store has given these bytes.
    Read { value: ValueId, offset: u64, len: u64 },
    /// All is on the disk. The answer is an [`Ending`].
    End { has_last_copies: bool },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ending {
    /// The addresses that have not answered.
    pub silent: Vec<String>,
    /// The node was frozen, and has no last copy that has not been written.
    pub is_salvaged: bool,
}
