//! Which of two processes with one address has replaced the other.
//!
//! A join takes any other store at the joiner's address for dead. That is right only if the joiner is
//! the newer of the two, and a process that was paused or cut off may wake to find that it is not.
//!
//! Invariant: a process that has been a member never joins over another store. One that has not yet
//! joins over none that it knows to have run since it started.

use std::collections::BTreeMap;

use crate::{Lease, NodeId, Profile, Settings, Silence, Time, View};

#[derive(Clone, Copy, Debug, Default, Hash)]
pub(crate) enum Succession {
    /// The process has yet to read a view.
    #[default]
    Unknown,
    /// It has never been a member. This store had its address in the first view that it read.
    Follows(Option<u64>),
    Joined,
}

impl Succession {
    /// The first view has turned out to be an old one, which may not show the real predecessor.
    pub fn forget_old_view(&mut self) {
        if let Self::Follows(_) = self {
            *self = Self::Unknown;
        }
    }

    /// Takes each view that this process is about to join.
    pub fn is_replaced(
        &mut self,
        own: &Profile,
        view: &View,
        leases: &BTreeMap<NodeId, Lease>,
    ) -> bool {
        let rival = view.rival_at(&own.address, own.store);
        match *self {
            Self::Unknown => {
                *self = Self::Follows(rival.map(|(_, other)| other.store));
                false
            }
            // A predecessor's last join can land after its death, but then it never gets a lease.
            Self::Follows(predecessor) => rival.is_some_and(|(node, other)| {
                let may_have_run = leases.contains_key(&node) || view.has_expelled(node);
                may_have_run && Some(other.store) != predecessor
            }),
            Self::Joined => rival.is_some(),
        }
    }
}

/// Watches a store that has this host's address, if it had another seat, or is known not to be the one
/// that the host last had.
///
/// The address may have been given away, or this host be a namesake. So that this process can listen
/// there shows nothing. Only the lease can, and the members to which that store answers.
#[derive(Clone, Debug, Hash)]
pub(crate) struct Vigil {
    former_store: Option<u64>,
    /// The other store's node, and its count at the last look.
    watched: Option<(NodeId, u64)>,
    renewals: u32,
    stillness: Silence<NodeId>,
}

impl Vigil {
    pub fn new(settings: &Settings, former_store: Option<u64>) -> Self {
        Self { former_store, watched: None, renewals: 0, stillness: Silence::brief(settings) }
    }

    pub fn observe(
        &mut self,
        now: Time,
        own: &Profile,
        view: &View,
        leases: &BTreeMap<NodeId, Lease>,
    ) {
        let rival = view.rival_at(&own.address, own.store);
        let may_live = |other: &Profile| {
            other.seat != own.seat || self.former_store.is_some_and(|store| store != other.store)
        };
        let watched = (rival.filter(|(_, other)| may_live(other)))
            .map(|(node, _)| (node, Lease::count(leases.get(&node))));
        self.renewals = match self.watched.zip(watched) {
            Some((last, this)) => self.renewals + u32::from(this > last),
            None => 0,
        };
        self.watched = watched;
        self.stillness.observe(now, watched);
    }

    pub fn watched(&self) -> Option<NodeId> {
        self.watched.map(|(node, _)| node)
    }

    /// One renewal may have landed after its process died.
    pub fn has_seen_life(&self) -> bool {
        self.renewals >= 2
    }

    pub fn is_over(&self) -> bool {
        self.watched.is_none() || self.stillness.overdue().next().is_some()
    }
}
