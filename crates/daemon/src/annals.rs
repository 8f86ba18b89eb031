//! This node's copy of the registry's annals, by which a view is traced back to a much older one.
//!
//! A keeper that has been away for long can't return without them, and the registry may lose them.
//! So every node copies each entry that its view leads to, and files them all again after a restore.
//!
//! Invariant: an entry is under the digest of the view that it is from, so it never changes, and
//! filing one that is there already, or is of another history, does no harm.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use moorings_protocol::{Digest, Lineage, View};
use moorings_registry::Sealed;

use crate::registry::{Result, get, swap};

const FOLDER: &str = "annals";

/// The renewal of the lease waits meanwhile, so the rest is left for the next beat.
const MOST_PER_BEAT: Duration = Duration::from_millis(20);

pub fn read(registry: &Sealed, digest: Digest) -> Result<Option<Lineage>> {
    get(registry, &key(digest))
}

/// If there is one already, it is the same.
pub fn file(registry: &Sealed, digest: Digest, entry: &Lineage) -> Result<()> {
    swap(registry, &key(digest), None, Some(entry)).map(drop)
}

fn key(digest: Digest) -> String {
    format!("{FOLDER}/{:016x}", u64::from_le_bytes(digest))
}

/// Raised when a restore asks what this node knows, since the registry may have lost the annals too.
#[derive(Clone, Default)]
pub struct Doubt(Arc<AtomicBool>);

impl Doubt {
    pub fn raise(&self) {
        self.0.store(true, Relaxed);
    }
}

#[derive(Default)]
pub struct Annals {
    /// By the number and digest of the view.
    entries: BTreeMap<(u64, Digest), Lineage>,
    /// These two are worked through from the newest, which more nodes need.
    to_copy: Vec<(u64, Digest)>,
    to_file: Vec<(u64, Digest)>,
    /// Those that the registry did not have. They are looked for again with the next view.
    missing: Vec<(u64, Digest)>,
    doubt: Doubt,
}

impl Annals {
    pub fn new(doubt: Doubt) -> Self {
        Self { doubt, ..Self::default() }
    }

    pub fn note_view(&mut self, view: &View) {
        self.to_copy.append(&mut self.missing);
        self.want(view.filed_ancestors());
    }

    /// Does some of what is left to do. What fails is tried again by the next call.
    pub fn keep_up(&mut self, registry: &Sealed, may_write: bool) -> Result<()> {
        let began = Instant::now();
        if self.doubt.0.swap(false, Relaxed) {
            self.to_file = self.entries.keys().copied().collect();
        }
        while began.elapsed() < MOST_PER_BEAT {
            if let Some(&id @ (_, digest)) = self.to_file.last().filter(|_| may_write) {
                file(registry, digest, &self.entries[&id])?;
                self.to_file.pop();
            } else if let Some(&id @ (number, digest)) = self.to_copy.last() {
                let found = read(registry, digest)?;
                self.to_copy.pop();
                if let Some(entry) = found {
                    self.want(entry.filed_before(number));
                    self.entries.insert(id, entry);
                } else {
                    self.missing.push(id);
                }
            } else {
                break;
            }
        }
        Ok(())
    }

    fn want(&mut self, ids: impl Iterator<Item = (u64, Digest)>) {
        self.to_copy.extend(ids.filter(|id| !self.entries.contains_key(id)));
        self.to_copy.sort_unstable();
        self.to_copy.dedup();
    }
}
