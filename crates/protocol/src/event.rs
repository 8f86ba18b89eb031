//! What a node asks of its driver, and how calls end.

use crate::{Body, CallId, Handle, Handles, Message, NodeId, ValueId, WorkerId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Send {
        to: NodeId,
        view: u64,
        message: Message,
    },
    /// Put this in the receiver's mailbox. It already holds the handles.
    Deliver {
        receiver: WorkerId,
        sender: WorkerId,
        handles: Handles,
        body: Body,
    },
    Done {
        worker: WorkerId,
        call: CallId,
        result: Result<Outcome, Reason>,
    },

    /// Serve the bytes of this call as this value. A put that tries several backups has several ids.
    Adopt {
        worker: WorkerId,
        call: CallId,
        value: ValueId,
    },
    /// Get the bytes from any of the sources and call [`crate::Node::pulled`]. It comes again when
    /// the sources or the purpose change.
    Pull {
        value: ValueId,
        size: u64,
        sources: Vec<NodeId>,
        purpose: Purpose,
    },
    /// Stop pulling and serving the value. Its memory is free once no worker has it pinned.
    Discard(ValueId),
    /// Stop any pull, and tell peers that this host lacks the value, though its workers can still read
    /// it. That lasts until `Serve` or `Discard`. What a later `Pull` brings replaces it, file and all.
    Withhold(ValueId),
    Serve(ValueId),
    /// Compare how fast this peer and others take bytes in, and call [`crate::Node::note_trial`].
    Trial(NodeId),
    /// For [`crate::calls::progress::Progress::on_word`].
    Progress {
        from: NodeId,
        word: Box<crate::calls::progress::Word>,
    },
    /// The node's view now has this group too, as by [`crate::View::with_unrecorded`].
    Opened(std::sync::Arc<crate::Opening>),

    /// The sender should send no more to this receiver until `Resume`.
    Throttle {
        sender: WorkerId,
        receiver: WorkerId,
    },
    Resume {
        sender: WorkerId,
        receiver: WorkerId,
    },
    Bounced {
        sender: WorkerId,
        receiver: WorkerId,
    },
    /// A worker, here or elsewhere, has gone. Not sent for those that go with their node.
    Gone(WorkerId),
    /// A sender that the receiver follows has gone, and no `Deliver` of its messages is still to come.
    Exhausted {
        receiver: WorkerId,
        sender: WorkerId,
    },
    /// This and the next are for [`crate::published::Publications`]. The peer wants to be told when this
    /// node has applied that entry of the log.
    AwaitsEntry {
        peer: NodeId,
        index: u64,
    },
    HasApplied {
        peer: NodeId,
        index: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// A worker is waiting for the bytes.
    Fetch,
    /// A put is waiting for this copy.
    Backup,
    /// A saved value is short of a copy. Nobody is waiting, so the driver can pace it.
    Repair,
    /// A worker is expected to want the bytes. If there is no room, [`crate::Node::evict`] the value.
    Prefetch,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    Nothing,
    /// The worker holds this new handle.
    Handle(Handle),
    /// The bytes are on this host.
    Fetched(ValueId),
}

/// Why a call failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reason {
    /// There are too few hosts for the copies. An open ticket that is refused so has left no trace.
    NoBackup,
    /// The last backup went while an open ticket was being made. The ticket is withdrawn, and its id
    /// must not be tried again: the withdrawal could overtake that, and end it.
    BackupGone,
    /// The put was abandoned while its backups had no room. Or an open ticket has none, and is withdrawn.
    BackupFull,
    /// This host is being drained, so it owns nothing new.
    Draining,
    Abandoned,
    /// Every keeper that may have the value has been expelled, and one may return.
    Down,
    /// Every keeper of the value is dead, or can't read it.
    ValueLost,
    Expired,
    PeerGone,
    /// The ticket names a node or a group of a later view. Call again after catching up.
    Behind,
}

/// A call that no working client makes: the worker or the handle is unknown, or the id is in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the worker used a handle that it does not hold, or repeated a call")]
pub struct Misuse;
