//! How the log stands, in words for operators and programs.

use std::{collections::BTreeSet, time::Duration};

use moorings_control::{Party, Status};
use moorings_ipc::{Failure, FailureKind};

use super::RESIGN_WITHIN;
use crate::{failures::not_a_member, report};

const HAS_FAILED: &str = "this node's part in the log has failed, which is a bug in Moorings; it \
    keeps its memory, but follows the log no further";

pub const IS_FROZEN: &str = "this node is frozen: the cluster went on without it, and it may have \
    the last copies of some values. Run `moorings salvage DIR` here, and then restart it";

#[derive(Clone, Default, PartialEq)]
pub struct Standing {
    pub status: Status,
    pub is_in_doubt: bool,
    /// Here, so that `status` need not wait for the log's thread.
    pub is_loss_counted: bool,
    /// The addresses of the nodes that the log knows to be frozen.
    pub frozen: BTreeSet<String>,
    /// Of this node. The loop says so, since the log may have no leader to tell.
    pub is_frozen: bool,
    /// The thread has panicked, so that status is its last.
    pub has_failed: bool,
}

impl Standing {
    pub fn may_stop(&self) -> bool {
        self.status.may_stop || !self.status.has_cluster || self.has_halted()
    }

    /// How long after it resigned a node that is stopping with this patience should go.
    pub fn time_to_resign(&self, patience: Duration) -> Duration {
        let least = if self.may_stop() { Duration::ZERO } else { RESIGN_WITHIN };
        if self.status.is_counted_on && !self.has_halted() { least.max(patience) } else { least }
    }

    pub fn has_leader(&self) -> bool {
        self.status.leader.is_some() && !self.has_halted()
    }

    pub fn has_halted(&self) -> bool {
        self.has_failed || self.status.halt.is_some()
    }

    /// Why this node gets nothing from the log, while it does not.
    pub fn trouble(&self) -> Option<String> {
        let Status { halt, has_cluster, leader, missing, stranger, .. } = &self.status;
        if self.is_frozen {
            return Some(IS_FROZEN.into());
        }
        if self.has_failed {
            return Some(HAS_FAILED.into());
        }
        let trouble = match (halt, leader) {
            (Some(halt), _) => return Some(halt.to_string()),
            (None, Some(_)) => return None,
            _ if self.status.has_refused_invitation => {
                "this node has found no cluster at its --join addresses, and has refused the \
                 invitation of one that is older than its last; to join that one, restart this \
                 node with the address of one of its members in --join"
                    .into()
            }
            _ if !has_cluster => {
                "this node has found no cluster at its --join addresses; for a new one, run \
                 `moorings init`"
                    .into()
            }
            _ if self.status.is_left_out => {
                "the cluster was recovered without this node, which keeps its memory; don't stop it. \
                 It joins again or freezes, which may need `moorings recover --accept` on one of \
                 the others"
                    .into()
            }
            _ if missing.is_empty() => "the cluster's log has no leader just now".into(),
            _ => format!(
                "the cluster's log has no leader that this host can reach, and there is no answer \
                 from the voters {}; bring them back, or see `moorings recover --help`",
                Vec::from_iter(missing.iter().map(with_address)).join(", ")
            ),
        };
        Some(match stranger {
            Some(address) => format!("{trouble} (the node at {address} is in another cluster)"),
            None => trouble,
        })
    }

    /// Adds that to a failure which it may have caused.
    pub fn explain(&self, failure: Failure) -> Failure {
        with_trouble(failure, self.trouble().as_deref())
    }

    pub fn why_no_member(&self) -> Failure {
        match self.is_frozen {
            true => Failure::new(FailureKind::Unavailable, IS_FROZEN),
            false => not_a_member(),
        }
    }

    pub fn report(&self) -> report::Log {
        let Status { voters, leader, missing, arbiters, weak_spot, .. } = &self.status;
        let ids = |parties: &[Party]| parties.iter().map(Party::to_string).collect();
        report::Log {
            voters: ids(voters),
            leader: leader.as_ref().filter(|_| self.has_leader()).map(Party::to_string),
            missing_voters: ids(missing),
            arbiters: arbiters.iter().map(|it| (it.to_string(), it.address.clone())).collect(),
            join: self.status.join(),
            in_doubt: self.is_in_doubt,
            frozen: self.frozen.clone(),
            log_stops_without: weak_spot.clone(),
            log_trouble: self.trouble(),
        }
    }
}

pub fn with_trouble(failure: Failure, trouble: Option<&str>) -> Failure {
    match trouble.filter(|it| failure.kind == FailureKind::Unavailable && failure.message != *it) {
        Some(trouble) => {
            Failure::new(failure.kind, format!("{}. Also, {trouble}", failure.message))
        }
        None => failure,
    }
}

fn with_address(party: &Party) -> String {
    match party.id {
        Some(_) => format!("{party} ({})", party.address),
        None => party.to_string(),
    }
}
