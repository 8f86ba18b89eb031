//! Who keeps the log: its generation, the arbiters and the voters.
//!
//! Invariants:
//!
//! - A voter's id is given out once, and stands for one process.
//! - One change of voters is under way at a time, and none leaves the log without a voter.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::Profile;

/// A node that has missed more recoveries than this can't tell whether it may follow the log.
const GENERATIONS_KEPT: usize = 4096;
const LEFT_OUT_KEPT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// How many voters there should be. It is fixed at founding.
    pub wanted: usize,
    /// When the founder's process started, by its calendar. It only tells which of two clusters is the later.
    pub founded_at: Duration,
    /// Oldest first. Each forked from the one before.
    pub generations: Vec<Generation>,
    pub arbiters: BTreeMap<ArbiterId, Profile>,
    /// By the ids that Raft knows them by. It includes a learner.
    pub voters: BTreeMap<u64, Voter>,
    /// The addresses of the latest voters that a recovery went on without, and at which no node has joined since.
    /// They may still run, and must hear of it.
    pub left_out: Vec<String>,
    last_arbiter: u32,
    last_voter: u64,
}

/// The stretch of the log from a founding or a recovery to the next recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generation {
    /// Random.
    pub id: u64,
    /// The last entry that it shares with its parent.
    pub fork: u64,
}

/// The last entry of that generation which is in this line of generations, if the line goes on from it.
pub fn fork_from(line: &[Generation], parent: &Generation) -> Option<u64> {
    line.windows(2).rfind(|pair| pair[0] == *parent).map(|pair| pair[1].fork)
}

/// A node with no store or workers, which is there to vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ArbiterId(pub u32);

impl fmt::Display for ArbiterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a{}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    pub profile: Profile,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// It is sent the entries, and counts for nothing yet.
    Learner,
    /// It is only in the set after the swap.
    Incoming,
    Staying,
    /// It is only in the set before the swap.
    Outgoing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// A generation begins, with this one voter.
    Begin {
        generation: Generation,
        wanted: usize,
        voter: Profile,
        left_out: Vec<String>,
    },
    Enlist(Profile),
    Dismiss(ArbiterId),
    AddLearner {
        id: u64,
        profile: Profile,
    },
    DropLearner(u64),
    /// From here on an entry needs a majority of the voters both before and after the swap.
    BeginSwap {
        learner: Option<u64>,
        outgoing: Option<u64>,
    },
    EndSwap,
}

impl Roster {
    /// The id of the current generation.
    pub fn generation(&self) -> Option<u64> {
        self.generations.last().map(|generation| generation.id)
    }

    pub fn arbiter_id(&self, store: u64) -> Option<ArbiterId> {
        self.arbiters.iter().find(|(_, profile)| profile.store == store).map(|(id, _)| *id)
    }

    /// Of a voter or a learner.
    pub fn voter_id(&self, store: u64) -> Option<u64> {
        self.voters.iter().find(|(_, voter)| voter.profile.store == store).map(|(id, _)| *id)
    }

    pub fn next_voter_id(&self) -> u64 {
        self.last_voter + 1
    }

    /// Those whose votes count.
    pub fn voting(&self) -> impl Iterator<Item = (u64, &Profile)> {
        let voting = self.voters.iter().filter(|(_, voter)| voter.role != Role::Learner);
        voting.map(|(id, voter)| (*id, &voter.profile))
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = u64> {
        self.voters.iter().filter(move |(_, voter)| voter.role == role).map(|(id, _)| *id)
    }

    pub fn is_swapping(&self) -> bool {
        self.with_role(Role::Incoming).chain(self.with_role(Role::Outgoing)).next().is_some()
    }

    /// The voters before and after the swap that is under way. With none, they are the same.
    pub fn sets(&self) -> [Vec<u64>; 2] {
        [Role::Outgoing, Role::Incoming]
            .map(|role| self.with_role(Role::Staying).chain(self.with_role(role)).collect())
    }

    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Begin { generation, wanted, voter, left_out } => {
                if self.generations.len() == GENERATIONS_KEPT {
                    self.generations.remove(0);
                }
                self.generations.push(*generation);
                self.wanted = *wanted;
                self.left_out.retain(|address| !left_out.contains(address));
                self.left_out.splice(..0, left_out.iter().cloned());
                self.left_out.truncate(LEFT_OUT_KEPT);
                self.voters.clear();
                self.add(voter, Role::Staying);
            }
            Change::Enlist(profile) if self.arbiter_id(profile.store).is_none() => {
                self.last_arbiter += 1;
                self.arbiters.insert(ArbiterId(self.last_arbiter), profile.clone());
            }
            Change::Dismiss(arbiter) => _ = self.arbiters.remove(arbiter),
            Change::AddLearner { id, profile }
                if *id == self.next_voter_id() && self.voter_id(profile.store).is_none() =>
            {
                self.add(profile, Role::Learner);
            }
            Change::DropLearner(id) if self.has(*id, Role::Learner) => _ = self.voters.remove(id),
            Change::BeginSwap { learner, outgoing } if self.may_swap(*learner, *outgoing) => {
                for (id, voter) in &mut self.voters {
                    if Some(*id) == *learner {
                        voter.role = Role::Incoming;
                    } else if Some(*id) == *outgoing {
                        voter.role = Role::Outgoing;
                    }
                }
            }
            Change::EndSwap => {
                self.voters.retain(|_, voter| voter.role != Role::Outgoing);
                let incoming = self.voters.values_mut().filter(|it| it.role == Role::Incoming);
                incoming.for_each(|voter| voter.role = Role::Staying);
            }
            _ => {}
        }
    }

    pub(super) fn note_join(&mut self, profile: &Profile) {
        self.left_out.retain(|address| *address != profile.address);
    }

    fn add(&mut self, profile: &Profile, role: Role) {
        self.note_join(profile);
        self.last_voter += 1;
        self.voters.insert(self.last_voter, Voter { profile: profile.clone(), role });
    }

    fn has(&self, id: u64, role: Role) -> bool {
        self.voters.get(&id).is_some_and(|voter| voter.role == role)
    }

    fn may_swap(&self, learner: Option<u64>, outgoing: Option<u64>) -> bool {
        !self.is_swapping()
            && learner.is_none_or(|id| self.has(id, Role::Learner))
            && outgoing.is_none_or(|id| self.has(id, Role::Staying))
            && (learner.is_some() || self.voting().count() > 1)
    }
}
