//! How the log stands, as one node sees it.

use std::fmt;

use moorings_protocol::{
    NodeId, Profile,
    table::{Table, roster::ArbiterId},
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// False while it waits at its join addresses.
    pub has_cluster: bool,
    pub halt: Option<Halt>,
    /// If this is an arbiter, and the cluster has taken it in.
    pub arbiter_id: Option<ArbiterId>,
    /// It is in the table, and the leader has since had no change of voters left to make. Only then
    /// is it safe to restart the next node. It stays true.
    pub is_settled: bool,
    /// It has resigned, and has no vote that another could take.
    pub may_stop: bool,
    /// It is stopping with a vote that others need, though they may be silent just now.
    pub is_counted_on: bool,
    /// None unless this node has a way to it.
    pub leader: Option<Party>,
    pub voters: Vec<Party>,
    /// With no leader, the voters that don't answer this node.
    pub missing: Vec<Party>,
    pub arbiters: Vec<Party>,
    /// The rack or machine whose loss would stop the log, as in `rack r1`.
    pub weak_spot: Option<String>,
    /// An address that this node has tried, and where another cluster or generation answers.
    pub stranger: Option<String>,
    /// It has no cluster, though one that is earlier than its last has invited it.
    pub has_refused_invitation: bool,
    /// It knows of a later generation, and is not in that.
    pub is_left_out: bool,
    /// How many recoveries this node has seen, or made.
    pub recoveries: u64,
}

impl Status {
    /// Addresses for `--join`.
    pub fn join(&self) -> Vec<String> {
        let others = self.voters.iter().filter(|voter| !self.arbiters.contains(voter));
        self.arbiters.iter().chain(others).map(|party| party.address.clone()).collect()
    }
}

/// Why a node has nothing more to do with the log. It never ends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    /// It has not joined, so it has nothing to keep.
    #[error(
        "the cluster at {0} was founded with another --expel-after, --copies or --encrypt-values; \
         give every node the same"
    )]
    Settings(String),
    #[error(
        "entry {0} of the log could not be applied, which is a bug in Moorings; this node keeps \
         its memory, but follows the log no further"
    )]
    BadEntry(u64),
}

/// A node or an arbiter. It is shown as its id, or as its address if it has none now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Party {
    pub store: u64,
    pub address: String,
    pub id: Option<PartyId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartyId {
    Node(NodeId),
    Arbiter(ArbiterId),
}

impl Party {
    pub(crate) fn new(table: &Table, profile: &Profile) -> Self {
        let members = table.view.members.iter().map(|(node, member)| (node, &member.profile));
        let mut nodes = members.chain(&table.view.absent);
        let id = table.roster.arbiter_id(profile.store).map(PartyId::Arbiter).or_else(|| {
            nodes.find(|(_, it)| it.store == profile.store).map(|(node, _)| PartyId::Node(*node))
        });
        Self { store: profile.store, address: profile.address.clone(), id }
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.id {
            Some(PartyId::Node(node)) => node.fmt(f),
            Some(PartyId::Arbiter(arbiter)) => arbiter.fmt(f),
            None => self.address.fmt(f),
        }
    }
}
