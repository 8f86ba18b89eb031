//! Messages that the node has delivered, and nobody has yet received.

use moorings_ipc::frame;
use moorings_shm::Inlet;
use moorings_types::{self as protocol, CallId, WorkerId};

use crate::Error;

pub(crate) struct Inbox {
    pub inlet: Inlet,
    pub reader: frame::Reader,
    /// The next message, while its body is being fetched. It stays here if the caller gives up.
    pub unwrapping: Option<Unwrapping>,
    /// Met by `recv_many` after it had messages to return.
    pub failure: Option<Error>,
}

pub(crate) struct Unwrapping {
    pub sender: WorkerId,
    pub handles: protocol::Handles,
    pub wrapper: protocol::Handle,
    pub has_nests: bool,
    pub fetch: Option<CallId>,
}

impl Inbox {
    pub fn new(inlet: Inlet) -> Self {
        Self { inlet, reader: frame::Reader::default(), unwrapping: None, failure: None }
    }
}
