//! Tickets that a worker was to end when it was closed or lost its node: those that it had made and no program was
//! given, and those that it had loaded.
//!
//! No other host can tell such a ticket from one that is still to be loaded. This process can, so it
//! has another of its workers in that cluster cancel it: one that it has, or the next that it connects.
//!
//! A cancel that fails because keepers are away puts its ticket here too, to be tried with each heartbeat.
//!
//! Such a cancel goes by another link than the ticket did, and may overtake it. So it is repeated once
//! the ticket's maker is known to have gone: whoever hears that one has cut off the maker's node, or that
//! node lives, and has withdrawn the ticket itself.

use std::sync::{
    Mutex,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use moorings_shm::fork;
use moorings_types::{ClusterId, Ticket};

use super::lock;

pub(super) struct Orphan {
    pub ticket: Ticket,
    /// Its maker may have left it on its way to some host.
    pub may_be_overtaken: bool,
}

/// It is locked only while forks are postponed, so a child finds it free.
static ORPHANS: Mutex<Vec<(ClusterId, Orphan)>> = Mutex::new(Vec::new());
static HAS_ANY: AtomicBool = AtomicBool::new(false);

pub(super) fn add(cluster: ClusterId, orphan: Orphan) {
    let _postponed = fork::postpone();
    lock(&ORPHANS).push((cluster, orphan));
    HAS_ANY.store(true, Relaxed);
}

pub(super) fn take(cluster: ClusterId) -> Vec<Orphan> {
    if !HAS_ANY.load(Relaxed) {
        return Vec::new();
    }
    let _postponed = fork::postpone();
    let mut orphans = lock(&ORPHANS);
    let taken =
        orphans.extract_if(.., |(of, _)| *of == cluster).map(|(_, orphan)| orphan).collect();
    HAS_ANY.store(!orphans.is_empty(), Relaxed);
    taken
}
