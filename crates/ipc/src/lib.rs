//! What a worker and its node say to each other.
//!
//! A worker connects to the node's Unix socket, sends a [`Hello`] and gets a [`Welcome`], with
//! five descriptors: its session, the file of marks, the node's arena, and the two of its doorbell. From then on
//! both sides use the session's three rings: [`Request`]s one way, [`Delivery`]s and [`Notice`]s
//! the other.
//! Everything is postcard behind a little-endian `u32` length.
//!
//! The socket stays open for as long as the process may touch the arena. Its closing is how each
//! side learns of the other's death, and it releases the worker's pins, once no process has its mark.

pub mod frame;
mod paths;
pub mod salvage;

use std::{ops::Range, time::Duration};

use moorings_types::{
    Body, CallId, ClusterId, GroupId, Handle, Handles, NodeId, Slab, Ticket, TicketId, Unsaved,
    ValueId, WorkerId, meaning,
};
pub use paths::{default_socket, path_as_typed};
use serde::{Deserialize, Serialize};

/// Changes whenever anything in this crate, or the layout of a session, does.
pub const VERSION: u32 = 30;

/// A longer message body travels as a [`Call::Wrap`]ped value, so that it delays nobody else.
pub const MAX_INLINE_BODY: usize = 32 << 10;

/// Where such a body is said to have been put.
pub const LONG_BODY_SITE: &str = "a long message";

/// A draft of this size leaves the warm pages in the store's pool, until [`Call::CreateWarm`].
pub const LEAST_COLD_DRAFT_BYTES: u64 = 1 << 20;

/// A worker's fetches make it carry no more than this, and no body takes more.
pub const MAX_CARRIED_BYTES: u64 = 1 << 20;

/// The node closes the connection of a worker that announces a longer frame.
pub const MAX_FRAME: usize = 64 << 20;

/// The longest name, of a worker or published.
pub const MAX_NAME_BYTES: usize = 240;

/// Refuses a name that can't be published.
pub fn check_published_name(name: &str) -> Result<(), Failure> {
    let fault = match name.len() {
        0 => "an empty name can't be published".into(),
        len if len > MAX_NAME_BYTES => format!("a name of {len} bytes is too long to publish"),
        _ if name.contains(char::is_control) => format!("{name:?} has a control character"),
        _ => return Ok(()),
    };
    let message = format!("{fault}; use 1 to {MAX_NAME_BYTES} bytes of printable text");
    Err(Failure::new(FailureKind::Refused, message))
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub version: u32,
    pub purpose: Purpose,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// Become a worker. The answer is a `Result<Welcome, Failure>`. With `replace`, the name is taken
    /// even from a worker that may be alive.
    Work { name: Option<String>, replace: bool },
    /// Find out that the log has a leader, before a take-over. The answer is a `Result<(), Failure>`.
    AwaitLeader,
    /// Ask one question. The answer is a `Result<String, Failure>` of JSON, and the socket closes.
    Operate(Operation),
    /// Read what is left of the cluster, as [`salvage`] says.
    Salvage,
    /// Bring in the pages of these bytes, if this is the store of [`Welcome::pager`]. The socket then closes.
    BringIn { store: u64, bytes: Range<u64> },
    /// As for `Salvage`, but only to read values, and from none of these hosts. The answer is a `Result<(), Failure>`.
    ReadValues { without: Vec<NodeId> },
}

/// What an operator, or `stats`, can ask of the cluster. Ids are given as the user wrote them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    Status,
    Workers,
    List {
        limit: usize,
    },
    /// The page of that inventory's values which follows the one of this size and id.
    ValuesAfter {
        nbytes: u64,
        value: String,
    },
    /// A page of all its tickets and published names, in the order of their ids.
    TicketsAfter {
        ticket: Option<String>,
    },
    Why {
        value: String,
    },
    Cancel {
        ticket: String,
    },
    Drain,
    Expel {
        node: String,
        is_dead: bool,
    },
    Init {
        voters: usize,
    },
    Recover {
        /// By their ids or addresses.
        without: Vec<String>,
        is_forced: bool,
    },
    /// Accepts what a recovery may have lost.
    Accept,
    Unpublish {
        name: String,
    },
    /// The members of this node's view. Unlike `Status`, it asks no other node.
    Members,
    /// Has each host start a scribe, which greets this worker. The answer is [`Scribes`].
    Scribes {
        employer: WorkerId,
    },
    /// The keepers that this node takes for silent, whether or not they have been expelled. It waits for none.
    Silent,
}

/// The hosts that have started a scribe, which is a worker that writes or reads their share of a save.
#[derive(Debug, Serialize, Deserialize)]
pub struct Scribes {
    /// Each with the size of its store, or 0 if it takes no new values.
    pub hosts: Vec<(NodeId, u64)>,
    pub keepers: Vec<(GroupId, Vec<NodeId>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Welcome {
    pub cluster: ClusterId,
    pub worker: WorkerId,
    /// Of two workers that have had one name, the later has the higher number.
    pub claim: u64,
    /// After a whole fetch of a value up to this size, the worker may carry it.
    pub carry_limit: u64,
    /// How much of the store a worker's unread messages should take.
    pub mailbox_bytes: u64,
    /// How often the worker must show that it is alive.
    pub heartbeat: Duration,
    /// The numbers of its marks. It takes the first before it takes any pin.
    pub marks: Range<u64>,
    /// The node spins instead of sleeping, and so should the worker.
    pub polls: bool,
    /// A long array will go to a backup in the clear, so its pieces will need keyed sums.
    pub wants_long_sums: bool,
    /// The id of the store, if the worker has a limit on memory that its node is not under. It then leaves
    /// cold pages to [`Purpose::BringIn`].
    pub pager: Option<u64>,
}

/// A stretch of the arena that stays as it is until the worker unpins it or its process ends.
///
/// An expelled worker keeps only those that it had taken, by noting them in its session. Room for
/// a put is never taken. Writing to that stays harmless until it is unpinned, but it may read as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The node gives a worker no id twice.
    pub id: u64,
    /// In the table of pins, where it is taken too, so that it outlasts the node.
    pub row: u64,
    pub offset: u64,
    pub len: u64,
}

/// From worker to node. A request that names a handle which the worker does not hold is garbage.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request<'a> {
    /// The receiver gets one handle of its own for each of `handles`. The sender keeps its own.
    Send {
        to: WorkerId,
        handles: Handles,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
        /// The node only keeps such a message, until [`Request::Release`]. Its handles are not yet
        /// looked at. So one that is written in pieces can be called off, whoever writes the last.
        staged_as: Option<CallId>,
    },
    Drop(Handle),
    /// Makes one more handle like this one.
    Duplicate(Handle),
    /// These bytes of this allocation are written, from the start of a stripe. Saying so lets a put
    /// start, and its backup follow, while the worker is still copying.
    Written {
        pin: u64,
        bytes: Range<u64>,
        /// Of the piece that these bytes end with.
        sum: Option<moorings_types::Sum>,
    },
    /// This allocation is to hold an array's elements and nothing else, so it need not be encrypted.
    AllowInClear(u64),
    /// Still honoured after the worker has left or been expelled, as are the next two.
    Unpin(u64),
    /// Keeps these pins' bytes for as long as any process has the worker's present mark.
    Fork(Vec<u64>),
    /// The worker has taken its next mark, and has sent every `Fork` for the last.
    NextMark,
    /// Whether this sender should be throttled, because the worker has set too much of its aside.
    Defer(WorkerId, bool),
    /// Asks for one [`Delivery::Exhausted`] about a sender that has been resolved, or has gone.
    Follow(WorkerId),
    /// Answered exactly once, by [`Notice::Done`].
    Call(CallId, Call),
    /// The caller has stopped waiting. A call that can be stopped fails with the reason why it was
    /// waiting; any other ends in its own time, and the worker lets go of what it brings.
    Abandon(CallId),
    /// Ends this worker's share of an addressed ticket that it has loaded.
    CancelShare(TicketId),
    /// Sends a staged message now, or forgets it.
    Release {
        staged: CallId,
        is_sent: bool,
    },
    /// The worker has noted a long pause in its session, and has no lease until that is excused.
    Overslept,
    /// Gives the worker a [pledge](moorings_types::ValueId::pledge) for the put that it will make as
    /// this call.
    Pledge(CallId),
    /// The worker has taken this value from its shelf.
    Fetched(Handle),
    /// A [`Call::Fetch`] of each of these slabs. The node asks each host for all of its at once.
    FetchParts(Vec<(CallId, Handle, Slab)>),
    /// So many bytes of long bodies are unread, of those that [`Notice::MoveBodies`] has had moved.
    MovedBodies(u64),
    /// Whether the mailbox is to stay full if it is, since it is not the program that empties it.
    HoldMailbox(bool),
}

impl Request<'_> {
    /// The first handle of a send, or the handle of a drop.
    pub fn handle(&self) -> Option<&Handle> {
        match self {
            Self::Send { handles, .. } => handles.first(),
            Self::Drop(handle) => Some(handle),
            _ => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// Gives `Worker`, and later [`Notice::Gone`] when that worker goes. Waits for an unknown name.
    Resolve(Address),
    /// The same, but it fails as soon as the log has said that nobody has a name, and with
    /// `PeerGone` only when that is certain.
    Holder(Address),
    /// Gives `Pinned` with room to write in, with any old contents. Waits while the store is full.
    Allocate { len: u64 },
    /// The same, for room that the program itself will use, and so must be taken like a fetch's.
    Create { len: u64 },
    /// Saves an allocation as a value. Gives `Handle`.
    /// The pin remains the worker's to unpin. `site` is the line of code that made the put.
    /// `to` has the hosts of the workers that will fetch it, if the program has said.
    Put { pin: u64, site: String, to: Vec<NodeId> },
    /// An `Allocate`, and at once a `Put` of it as the call `put`, so that the backup gets ready while
    /// the worker wakes and writes. Both are answered. Nothing counts as [`Request::Written`] yet.
    /// A worker that could write the bytes again says how long its earlier tries took. Its put may then give
    /// `Nothing`: another host's put needs the room first.
    AllocateAndPut {
        len: u64,
        put: CallId,
        site: String,
        to: Vec<NodeId>,
        tried_for: Option<Duration>,
    },
    /// An `Allocate` for a long body. A full store still has a little room for those. One that the
    /// store of the node `to` could never take is refused.
    AllocateBody { len: u64, to: NodeId },
    /// Makes an allocation into a long body, for the workers of the node `to`. Gives `Handle` once that
    /// has the bytes, or `Nothing` if it is silent, and the body should be put instead.
    Wrap { pin: u64, to: WorkerId },
    /// Saves a lost value again, from this host's spare. Gives a new `Handle`, under a new value id,
    /// or for any other value a duplicate.
    Resave(Handle),
    /// Gives `Pinned`: the whole value, or just a slab. That is packed if it had to travel, and is
    /// otherwise its span of this host's copy. The pin's length says which, where they differ.
    Fetch { handle: Handle, slab: Option<Slab> },
    /// Gives `Nothing` once all that was sent to these workers has reached their hosts. Any
    /// [`Notice::Bounced`] for those messages comes first.
    Flush(Vec<WorkerId>),
    /// Gives `Nothing` once the ticket holds its handles. The worker keeps its own. `required` is as
    /// in `Load`.
    MakeTicket { ticket: Ticket, required: usize, ttl: Option<Duration> },
    /// Gives `Nothing` once the worker holds one of each of the ticket's handles. The first `required`
    /// are those that the program named. The rest are in their nests, and may have been lost.
    /// The ticket stays in force: the worker cancels it, or its share, last of all.
    Load { ticket: Ticket, required: usize },
    /// Gives `Nothing` once the ticket holds nothing.
    Cancel(Ticket),
    /// Gives `Nothing` once all that was sent to these hosts is on a second one, as far as any can take it.
    Secure(Vec<NodeId>),
    /// Drops every handle and frees the worker's name. It is then a `Secure`.
    Leave(Vec<NodeId>),
    /// Anything about a published name.
    Published(PublishedCall),
    /// A `Put` that brings its bytes, of which there may be [`MAX_INLINE_BODY`]. The node finds the room,
    /// and keeps them in its own memory until then. Gives `Handle`.
    PutBytes { bytes: Body, site: String, to: Vec<NodeId> },
    /// For a draft that is about to be sealed. Gives `Pinned` as `Create` does if warm pages are free
    /// at once, and otherwise `Nothing`.
    CreateWarm { len: u64 },
    /// Gives `Nodes`: the members that keep this value, the owner first.
    Keepers {
        value: ValueId,
        /// It leaves out those whose stores are smaller.
        size: u64,
    },
    /// Gives `Stream`. A name that [`check_published_name`] refuses is garbage.
    Stream(Box<moorings_types::streams::Call>),
    /// Gives `IsHeldBack`: whether a message from this worker to the caller is here, and waits for a put.
    IsHeldBack(WorkerId),
}

/// A name that [`check_published_name`] refuses is garbage.
#[derive(Debug, Serialize, Deserialize)]
pub enum PublishedCall {
    /// Makes the name mean these handles, of which the first is the body, or with none, nothing.
    /// Gives `WasPublished`. `required` is as in `Load`, and `is_named` if the worker connected with a
    /// name. The worker must hold the handles until it has the answer, or abandons the call.
    Change { name: String, handles: Vec<Handle>, required: usize, is_named: bool },
    /// Gives `Published`. `outrun_for` is how long replacements have kept this lookup from finishing.
    LookUp { name: String, outrun_for: Duration },
    /// Gives `Nothing` once the name is worth looking up.
    Await { name: String },
    /// Gives `Names`.
    List { prefix: String },
    /// Gives `Meanings`, all from one index of the log. `outrun_for` is as in `LookUp`.
    Meanings { prefix: String, outrun_for: Duration },
    /// A publish, as by `Change` with every handle required. The worker makes `count` of these, and
    /// they take effect together or not at all. That is only while `by`, if given, has its name.
    OneOfSet {
        name: String,
        part: meaning::Part,
        handles: Vec<Handle>,
        count: usize,
        by: Option<WorkerId>,
    },
    /// Gives `Marks`: those of the table whose keys have one of these `starts`, after a read. The log
    /// is asked for the `raises`, which a later call will show.
    Marks { starts: Vec<String>, raises: Vec<(String, u64)> },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Address {
    Id(WorkerId),
    Name(String),
}

/// These have a ring of their own, so that unread messages never stand in front of an answer.
#[derive(Debug, Serialize, Deserialize)]
pub enum Delivery<'a> {
    /// The worker already holds the handles.
    Message {
        sender: WorkerId,
        handles: Handles,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
    /// A sender that the worker follows has gone, and none of its messages comes after this.
    Exhausted(WorkerId),
}

/// Everything else from node to worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum Notice {
    Done(CallId, Result<Outcome, Failure>),
    /// The call has waited too long for another host, and can't be stopped. Its caller should give up
    /// as if its own time had run out. `Done` still follows.
    Overdue(CallId),
    /// The call's long body waits for its receiver to read others. `Done` still follows.
    InLine(CallId),
    /// Send no more to this worker until `Resume`, `Gone` or `Bounced`.
    Throttle(WorkerId),
    Resume(WorkerId),
    /// A worker that was resolved has gone. Its name may now mean another.
    Gone(WorkerId),
    /// A message found no receiver, so the next flush must fail. Implies `Gone`.
    Bounced(WorkerId),
    /// A worker that was resolved may no longer have its name, so that must be resolved again.
    NameInDoubt(WorkerId),
    /// Another worker has taken this one's name.
    Replaced,
    /// Why the cluster's log stands still, as far as the node can tell, or that it runs again.
    LogTrouble(Option<String>),
    /// Senders wait for the room of the worker's unread bodies. It should move those to its own memory.
    MoveBodies,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Outcome {
    Nothing,
    /// For a call by id, [`Holder::as_of`] is 0.
    Worker(Holder),
    Pinned(Pin),
    Handle(Handle),
    WasPublished(bool),
    /// A name's ticket and body, which the worker does not hold.
    Published(Option<(TicketId, Handle)>),
    Names(Vec<String>),
    Nodes(Vec<NodeId>),
    Meanings(Vec<(String, meaning::Meaning)>),
    Marks(Vec<(String, u64)>),
    Stream(Box<moorings_types::streams::Reply>),
    IsHeldBack(bool),
}

/// The worker that had a name when the table was read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub worker: WorkerId,
    /// Any other worker whose [`Welcome::claim`] is at most this had lost the name by then.
    pub as_of: u64,
}

/// Why a call failed. The message says what happened and what to do.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Failure {
    pub kind: FailureKind,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureKind {
    Expelled,
    ValueLost,
    Unavailable,
    NotSaved,
    StoreFull,
    HandleDropped,
    HandleExpired,
    BadHandle,
    PeerGone,
    Timeout,
    /// A wrong version, a name in use, a bad argument: trying again will not help.
    Refused,
    /// The caller gave up, as on Ctrl-C. A node never says this.
    Interrupted,
    NotFound,
    /// An append's time ran out, and it goes on. A node never says this.
    Unconfirmed,
}

/// The worker that made the put and one that was sent it are told in the same words.
impl From<Unsaved> for Failure {
    fn from(cause: Unsaved) -> Self {
        let message = match cause {
            Unsaved::NoBackup => {
                "there is no second host to keep a backup, or fewer hosts than --copies; start another \
                 node, or start the cluster with fewer copies (--copies 1 if one copy will do)"
            }
            Unsaved::BackupFull => {
                "the hosts that back up this one have no room; see what holds their memory with \
                 `moorings ls`, or give the nodes more --memory, or a --spill-directory on a disk \
                 that is neither full nor slow"
            }
            Unsaved::NoRoom => {
                "the sender's store was full; see what holds its memory with `moorings ls`, or give \
                 the node more --memory"
            }
            Unsaved::Draining => {
                "this host is being drained and takes no new values; put from another host, or restart \
                 its node"
            }
            Unsaved::HostLost => {
                "the sender's host was lost before it said that the value was saved; compute it again"
            }
            Unsaved::Overdue => {
                "no backup host confirmed the value in time; try again, and look for silent hosts with \
                 `moorings status`"
            }
        };
        let is_full = matches!(cause, Unsaved::BackupFull | Unsaved::NoRoom);
        Self::new(if is_full { FailureKind::StoreFull } else { FailureKind::NotSaved }, message)
    }
}

impl Failure {
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }
}
