//! What a salvage and its node say on the socket. Each request gets one `Result<_, Failure>`.

use moorings_types::{ClusterId, Handle, ValueId, meaning::Meaning};
use serde::{Deserialize, Serialize};

/// A multiple of the lengths that sources keep checksums for.
pub const MOST_READ_BYTES: u64 = 4 << 20;

/// The answer to the greeting.
#[derive(Debug, Serialize, Deserialize)]
pub struct Remains {
    pub cluster: ClusterId,
    /// Each published name and what it means, in order, by the furthest table of this node's history.
    pub names: Vec<(String, Meaning)>,
    pub frozen: Option<Frozen>,
}

/// What a node that is frozen adds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Frozen {
    pub last_copies: Vec<Handle>,
    /// The names that the cluster has changed or removed since, as this node last had them.
    pub earlier_names: Vec<(String, Meaning)>,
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
