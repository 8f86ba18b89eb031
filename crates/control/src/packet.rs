//! What the log's nodes say to each other. Any packet may be lost, repeated or late.
//!
//! A process is known by its store, which is random and lasts as long as it does.

use std::time::Duration;

use bytes::Bytes;
use moorings_protocol::{
    ClusterId, NodeId, Profile, Settings,
    table::{
        Entry, ReadId, Request, Table,
        roster::{Generation, fork_from},
    },
};
use serde::{Deserialize, Serialize};

/// [`moorings_protocol::table::sizes`] keeps entries and requests far below this.
pub const LARGEST_PACKET: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
pub struct Packet {
    pub from: u64,
    /// None if the sender has no cluster yet.
    pub lineage: Option<(ClusterId, Vec<Generation>)>,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub enum Body {
    Here(Here),
    /// Asks for the entries after this one, from now on. With none, it asks for a snapshot.
    Follow(Option<u64>),
    Feed(Feed),
    /// Asks for more of a snapshot.
    Pull {
        index: u64,
        offset: usize,
    },
    Page(Page),
    Up(Up),
    /// `path` is what is left of the one that the question came by.
    Down {
        path: Vec<u64>,
        answer: Answer,
    },
    Raft(Bytes),
    /// From a voter to a learner, to show that it can dial it.
    Knock {
        voter: u64,
        learner: u64,
    },
    /// From a learner to the leader.
    Knocked {
        learner: u64,
        by: Vec<u64>,
    },
    Survey {
        round: u64,
        seal: Option<Seal>,
    },
    Report(Box<Report>),
}

/// How the sender stands.
#[derive(Serialize, Deserialize)]
pub struct Here {
    pub wants_answer: bool,
    /// A node that waits for a cluster may follow it.
    pub invites: bool,
    /// Its table names it, or once did.
    pub belongs: bool,
    /// Its table names no other process, so its cluster would end with it.
    pub is_alone: bool,
    pub founded_at: Option<Duration>,
    pub terms: Terms,
    pub applied: u64,
    pub lead: Option<Lead>,
}

/// The settings that the whole cluster must agree on.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms(Duration, usize, bool);

impl Terms {
    pub fn of(settings: &Settings) -> Self {
        Self(settings.expel_after, settings.copies, settings.encrypts_values)
    }
}

/// A way to a leader that has been heard from within the last second.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    pub leader: u64,
    pub term: u64,
    /// How many steps of following lie between this node and one that takes part in Raft.
    pub hops: u8,
}

/// An entry as it travels and is kept.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub term: u64,
    /// Empty for [`Entry::Nothing`].
    pub bytes: Bytes,
}

impl Record {
    pub fn new(term: u64, entry: &Entry) -> Self {
        Self { term, bytes: encode(entry).into() }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Feed {
    /// The index that comes before the records.
    pub after: u64,
    pub records: Vec<Record>,
    /// There are more, which the sender holds back until they are asked for.
    pub is_cut: bool,
    pub lead: Option<Lead>,
}

#[derive(Serialize, Deserialize)]
pub struct Page {
    pub index: u64,
    pub term: u64,
    pub offset: usize,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// A question on its way to the leader.
#[derive(Serialize, Deserialize)]
pub struct Up {
    /// The asker, and then each node that has relayed it.
    pub path: Vec<u64>,
    /// What the sender has applied, if it follows the receiver.
    pub applied: Option<u64>,
    /// The asker should have no vote.
    pub is_leaving: bool,
    pub question: Question,
}

#[derive(Serialize, Deserialize)]
pub enum Question {
    Request(Request),
    Read(ReadId),
    /// From a node that has had nothing else to say for a while.
    Present {
        arbiter: Option<Profile>,
        wants_settled: bool,
    },
    Accept,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Read { read: ReadId, index: u64 },
    Settled,
}

/// One attempt at a recovery. A later one overrides an earlier.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub number: u64,
    pub by: Profile,
    /// The stores that the attempt has found dead. Their last packets may still be on the way.
    pub dead: Vec<u64>,
}

impl Seal {
    pub fn rank(&self) -> (u64, u64) {
        (self.number, self.by.store)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    /// Of the survey that it answers.
    pub round: u64,
    pub profile: Profile,
    pub terms: Terms,
    pub is_founding: bool,
    /// It has no cluster, or one that it may give up for another.
    pub is_free: bool,
    /// It, or an earlier process at its place, has known of a later generation than the asker's.
    pub recalls_later: bool,
    pub recalls_members: Option<LatestMembers>,
    pub has_leader: bool,
    pub applied: u64,
    pub seal: Option<Seal>,
    /// Everyone whose seal it has taken, and who may so have begun a generation.
    pub sealers: Vec<Profile>,
    pub log: Option<VoterLog>,
}

/// The members that had joined last, by a voter's table. A later process at its place tells a recovery of
/// them, which may have no table that names them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestMembers {
    pub cluster: ClusterId,
    /// The latest first.
    pub members: Vec<(NodeId, Profile)>,
}

/// The end of a voter's log.
#[derive(Clone, Serialize, Deserialize)]
pub struct VoterLog {
    pub id: u64,
    /// It will never again vote, or take an entry, under that id.
    pub is_sealed: bool,
    pub last_term: u64,
    /// The index that comes before the tail, which it has applied.
    pub after: u64,
    pub tail: Vec<Record>,
}

/// How a packet's sender is related to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kin {
    /// The sender has no cluster.
    Waiting,
    /// The sender has a cluster, and this node has none.
    Inviter,
    Same,
    /// The sender is in a generation that this node's comes from, and shares up to `fork`.
    Older {
        fork: u64,
    },
    /// The sender's generation comes from this node's, which it shares up to `fork`. Its own first
    /// entries end at `begun`.
    Newer {
        fork: u64,
        begun: u64,
    },
    Stranger,
}

impl Packet {
    pub fn kin(&self, table: Option<&Table>) -> Kin {
        let Some((cluster, theirs)) = &self.lineage else { return Kin::Waiting };
        let Some(table) = table else { return Kin::Inviter };
        let ours = &table.roster.generations;
        let (Some(our), Some(their)) = (ours.last(), theirs.last()) else { return Kin::Stranger };
        if *cluster != table.view.cluster {
            Kin::Stranger
        } else if our == their {
            Kin::Same
        } else if let Some(fork) = fork_from(ours, their) {
            Kin::Older { fork }
        } else if let Some(fork) = fork_from(theirs, our) {
            Kin::Newer { fork, begun: begun(their) }
        } else {
            Kin::Stranger
        }
    }
}

/// The last of the two entries with which a generation begins.
pub fn begun(generation: &Generation) -> u64 {
    generation.fork + 2
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the log's types can all be encoded")
}
