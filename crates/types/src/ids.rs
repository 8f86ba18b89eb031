//! Names for everything in a cluster. None is ever used twice.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($($item:item)*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        $item
    )*};
}

id! {
    /// Drawn at random by the node that founds the cluster.
    pub struct ClusterId(pub u64);

    /// One membership of one host. A node that restarts or is expelled returns under a new id.
    pub struct NodeId(pub u32);

    /// A worker, which lives and dies on one node.
    pub struct WorkerId {
        pub node: NodeId,
        pub index: u32,
    }

    /// A set of values that are kept on the same nodes and fail over together.
    pub struct GroupId(pub u32);

    /// A value. It names its group, so that the view can say where it lives after any failover.
    #[serde(from = "(GroupId, u64)", into = "(GroupId, u64)")]
    pub struct ValueId(u64);

    /// A hand-over on the user's own channel.
    pub struct TicketId {
        pub maker: WorkerId,
        pub serial: u64,
    }

    /// What travels when a value is shared.
    pub struct Handle {
        pub value: ValueId,
        pub size: u64,
        /// It is a message's long body. That has no keepers, so its bytes go wherever this handle goes.
        pub is_body: bool,
    }

    /// Pairs a call that has to wait with its outcome. Unique among one worker's open calls.
    pub struct CallId(pub u64);
}

impl ValueId {
    const SERIAL_BITS: u32 = 40;

    #[inline]
    pub fn new(group: GroupId, serial: u64) -> Self {
        Self(u64::from(group.0) << Self::SERIAL_BITS | serial & ((1 << Self::SERIAL_BITS) - 1))
    }

    #[inline]
    pub fn group(self) -> GroupId {
        GroupId((self.0 >> Self::SERIAL_BITS) as u32)
    }

    #[inline]
    pub fn to_bits(self) -> u64 {
        self.0
    }

    #[inline]
    pub fn serial(self) -> u64 {
        self.0 & ((1 << Self::SERIAL_BITS) - 1)
    }
}

// Two small varints are shorter on the wire than one large one.
impl From<(GroupId, u64)> for ValueId {
    #[inline]
    fn from((group, serial): (GroupId, u64)) -> Self {
        Self::new(group, serial)
    }
}

impl From<ValueId> for (GroupId, u64) {
    #[inline]
    fn from(value: ValueId) -> Self {
        (value.group(), value.serial())
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "n{}", self.0)
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "w{}.{}", self.node.0, self.index)
    }
}

/// The serial is padded, so that an id which has been cut short is not another value's.
impl fmt::Display for ValueId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{}.{:012}", self.group().0, self.serial())
    }
}

impl fmt::Display for TicketId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "t{}.{}.{}", self.maker.node.0, self.maker.index, self.serial)
    }
}

/// The text is not an id of the kind that was asked for.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a whole id, such as {0}")]
pub struct ParseIdError(&'static str);

/// Reads the numbers of an id that has the same letter and shape as `example`.
fn numbers<const N: usize>(text: &str, example: &'static str) -> Result<[u64; N], ParseIdError> {
    text.strip_prefix(&example[..1])
        .and_then(|rest| rest.split('.').map(|n| n.parse().ok()).collect::<Option<Vec<u64>>>())
        .and_then(|numbers| numbers.try_into().ok())
        .ok_or(ParseIdError(example))
}

/// Accepts an id only if it prints as the text that it came from, so nothing was cut to fit.
fn exactly<T: fmt::Display>(id: T, text: &str, example: &'static str) -> Result<T, ParseIdError> {
    if id.to_string() == text { Ok(id) } else { Err(ParseIdError(example)) }
}

impl FromStr for NodeId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let [node] = numbers(text, "n3")?;
        exactly(Self(node as u32), text, "n3")
    }
}

impl FromStr for WorkerId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let [node, index] = numbers(text, "w3.7")?;
        exactly(Self { node: NodeId(node as u32), index: index as u32 }, text, "w3.7")
    }
}

impl FromStr for ValueId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        const EXAMPLE: &str = "v12.345678901234";
        let [group, serial] = numbers(text, EXAMPLE)?;
        exactly(Self::new(GroupId(group as u32), serial), text, EXAMPLE)
    }
}

impl FromStr for TicketId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let [node, index, serial] = numbers(text, "t3.7.1")?;
        let maker = WorkerId { node: NodeId(node as u32), index: index as u32 };
        exactly(Self { maker, serial }, text, "t3.7.1")
    }
}

/// Who may load a ticket, and what keeps its handles alive until then.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TicketKind {
    /// Each of these workers' nodes holds the handles until that worker loads them or is gone.
    Addressed(Vec<WorkerId>),
    /// Each value's owner and backup hold it until the first load.
    Open,
    /// The maker's node holds the handles, through any number of loads, until the maker is gone.
    Reusable,
}

/// Handles on their way through a channel that Moorings cannot see.
///
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticket {
    pub id: TicketId,
    pub kind: TicketKind,
    pub handles: Vec<Handle>,
}
