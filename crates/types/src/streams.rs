//! What a stream's writers and readers ask of the log's table, and what it answers.

use serde::{Deserialize, Serialize};

use crate::{Body, Handle, TicketId};

/// An object of up to this many bytes may be in the log itself, which every host is sent.
pub const MAX_INLINE_BYTES: usize = 256;

/// Every host looks at each of a stream's cursors for each item.
pub const MAX_CURSORS: usize = 4096;

/// A team's `write` returns before its step is confirmed. So that a full stream can't keep such steps from being safe,
/// it takes so many of them beyond its `keep`.
pub const MOST_STEPS_AHEAD: u32 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WhenFull {
    #[default]
    Wait,
    Drop,
}

/// How a writer opens a stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    pub keep: u32,
    pub when_full: WhenFull,
    /// These are made, unless they exist.
    pub cursors: Vec<String>,
    /// Whether the readers' loops may end once it has closed.
    pub end: bool,
    /// Steps that the stream had when it opened are skipped, and not refused.
    pub resume: bool,
    /// It closes any other team's writer.
    pub is_team: bool,
}

impl Default for Terms {
    fn default() -> Self {
        let (when_full, cursors) = Default::default();
        Self { keep: 8, when_full, cursors, end: true, resume: false, is_team: false }
    }
}

/// The bytes of an item, or of a cursor's state. They list its other values.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Object {
    Inline(Body),
    Value(Handle),
}

/// Each comes with the number of a party, which is one writer or reader of one worker.
///
/// A reader numbers its reads, and a loan goes by the number of the read that got it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    OpenWriter {
        name: String,
        terms: Terms,
        is_named: bool,
    },
    OpenReader {
        name: String,
        cursor: Option<String>,
        hold: u32,
        is_named: bool,
    },
    Append {
        object: Object,
        step: Option<i64>,
    },
    /// Takes back an item that waits for room. If that is too late, it gives the append's answer.
    Withdraw,
    /// `told` is from the last [`Answer::WriterDied`] that the program has had.
    Read {
        read: u64,
        told: u64,
    },
    /// The program will never have this read's answer, so it counts as no attempt.
    Unread(u64),
    Done {
        loan: u64,
        state: Option<Object>,
    },
    GiveBack(u64),
    Close,
    /// Closes a party as its worker's death would.
    Abort,
    /// Of no party.
    RemoveCursor {
        name: String,
        cursor: String,
        is_named: bool,
    },
    /// Gives a team's writer `Done` once the stream would take another step. It can be repeated.
    AwaitRoom,
}

impl Request {
    /// Those of its stream and cursors.
    pub fn names(&self) -> impl Iterator<Item = &String> {
        let (name, cursors) = match self {
            Self::OpenWriter { name, terms, .. } => (Some(name), &terms.cursors[..]),
            Self::OpenReader { name, cursor, .. } => (Some(name), cursor.as_slice()),
            Self::RemoveCursor { name, cursor, .. } => (Some(name), std::slice::from_ref(cursor)),
            _ => (None, &[][..]),
        };
        name.into_iter().chain(cursors)
    }

    pub fn object(&self) -> Option<&Object> {
        match self {
            Self::Append { object, .. } | Self::Done { state: Some(object), .. } => Some(object),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Opened {
        last_step: Option<i64>,
    },
    /// For room, or for an item. A later entry gives the party another answer.
    Waiting,
    Appended(u64),
    /// The step is the writer's last, which has this number.
    Repeated(u64),
    Skipped,
    Withdrawn,
    Lent(Loan),
    End,
    /// With a number that rises with each writer that opens.
    WriterDied(u64),
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Loan {
    pub read: u64,
    pub number: u64,
    pub step: Option<i64>,
    pub attempt: u32,
    pub missed: u64,
}

/// Nothing has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    InDoubt,
    /// The worker has lost its name.
    Fenced,
    /// The name is a published object's.
    NotAStream,
    /// With the stream's own.
    OtherTerms(u32, WhenFull),
    NoCursor,
    TooManyCursors,
    NoSuchCursor,
    /// The table has no such party.
    Closed,
    /// With the stream's highest.
    LowStep(i64),
    HoldsAllItMay,
    NotLent,
    StateChanged,
    /// No correct library asks this.
    OutOfTurn,
}

/// An answer, with what the node has looked up for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    pub answer: Answer,
    /// A loan's item, or the state of a reader that has opened. The ticket holds its values, if it has any.
    pub object: Option<(Object, Option<TicketId>)>,
    /// The one that holds up a writer.
    pub cursor: Option<String>,
    /// How many items a stream that waits has beyond its `keep`.
    pub excess: u32,
}

/// From a worker to its node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// `handles` are all that the request's object needs. The worker must hold them until it has the
    /// answer, or abandons the call. A request with none is made even if it is abandoned.
    Ask { party: u64, request: Request, handles: Vec<Handle> },
    /// Gives the party's answer once that is not `Waiting`, or the call is abandoned.
    Await { party: u64 },
    /// Gives `Done` once this value's keepers have applied all that the node has.
    Confirm(Handle),
}
