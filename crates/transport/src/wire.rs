//! What is said on a bulk connection.

use std::io;

pub use moorings_shm::sums::CHUNK_BYTES;
use moorings_types::{NodeId, Sum, ValueId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{PullId, channel::Cover, pace::trial::Counting};

/// Every message is padded to this.
pub const MESSAGE_BYTES: usize = 56;

/// From the puller, on a bulk connection.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Request {
    pub value: ValueId,
    pub offset: u64,
    pub len: u64,
    pub route: Route,
}

impl Request {
    /// Whether a value that was sent ahead answers this. Both ends must judge alike.
    pub fn is_for_all_of(&self, value: ValueId, len: u64) -> bool {
        (self.value, self.offset, self.len) == (value, 0, len)
            && !matches!(self.route, Route::Slab(_))
    }

    /// One that tries the way to a peer must not wait behind this node's own pulls from it.
    pub fn needs_turn(&self) -> bool {
        !matches!(self.route, Route::Padding | Route::TimeZeros { .. })
    }

    /// One that is older than a firewall says nothing of the others that a repair needs.
    pub fn needs_new_connection(&self) -> bool {
        matches!(self.route, Route::Padding)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Route {
    /// Only from the source's own copy.
    Direct,
    /// The puller will pass on what this pull of its gets, and may be sent to another that does.
    InLine(PullId),
    /// The same, but it is never sent to another.
    AtHead(PullId),
    /// From this pull of the source's, or from its copy if that pull has ended.
    Behind(PullId),
    /// Like `Direct`, but the offset and length are within a packed [slab](crate::slab), which
    /// follows in a piece of this length.
    Slab(u16),
    /// This pull is in line behind a node that is slow, and wants a place ahead of that one.
    Around(PullId, NodeId),
    /// Of no value, for a trial.
    Zeros,
    /// Also for a trial.
    Ping,
    /// The asker has found this node sick. The reply is the same.
    Warning(NodeId),
    /// Zeros the other way round: the node that is asked pulls them, and says how long that took.
    TimeZeros { limit_ms: u32, counting: Counting },
    /// A ping that is followed by a piece of padding.
    Padding,
}

/// From the source.
#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The bytes follow, in at least one piece, even if that is empty.
    Sending,
    Lacking {
        view: u64,
    },
    /// Ask this node for what this pull of its is getting.
    Follow(NodeId, PullId),
    /// A whole value of this length follows unasked. If the next request is for all of it, this is
    /// its reply. Otherwise the reply comes after it.
    Ahead(ValueId, u64),
    /// To a ping, with all that the node has sent and received of values.
    Pong {
        moved_bytes: u64,
    },
    /// Absent if it was beyond the limit.
    Timed {
        micros: Option<u32>,
    },
}

/// Goes before each piece.
#[derive(Serialize, Deserialize)]
pub enum Next {
    /// A source that has no piece yet says so now and then, so that only the host right behind a
    /// silent one gives up.
    Waiting,
    Piece(Piece),
    /// The reply ends here, since the value's writer is held up. Ask again later, and meanwhile leave
    /// the connection to others.
    Stalled,
}

/// It lies within one chunk. Chunks are counted from the start of the request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Piece {
    pub len: u32,
    pub cover: Cover,
    /// If the source has kept one, and the cover is not that.
    pub sum: Option<Sum>,
}

pub fn garbled(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

pub fn encode(message: &impl Serialize) -> [u8; MESSAGE_BYTES] {
    let mut bytes = [0; MESSAGE_BYTES];
    postcard::to_slice(message, &mut bytes).expect("every message fits");
    bytes
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(|_| garbled("a message made no sense"))
}
