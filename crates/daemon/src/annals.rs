//! This node's copy of the registry's annals, by which a view is traced back to a much older one.
//!
//! A keeper that has been away for long can't return without them, and the registry may lose them.
//! So every node copies each entry that its view leads to, and a restore files what any member has.
//!
//! Invariant: an entry is under the digest of the view that it is from, so it never changes, and
//! filing one that is there already, or is of another history, does no harm.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use moorings_protocol::{Digest, Lineage, NodeId, View};
use moorings_registry::Sealed;

use crate::{
    asking,
    inbox::Inbox,
    registry::{Result, get, swap},
    survey::Question,
};

const FOLDER: &str = "annals";

/// How many entries a node gives in one answer.
const PAGE: usize = 8;

/// The renewal of a member's lease waits meanwhile, so the rest is left for the next beat.
const MOST_PER_BEAT: Duration = Duration::from_millis(20);

pub fn read(registry: &Sealed, digest: Digest) -> Result<Option<Lineage>> {
    get(registry, &key(digest))
}

/// If there is one already, it is the same.
pub fn file(registry: &Sealed, digest: Digest, entry: &Lineage) -> Result<()> {
    swap(registry, &key(digest), None, Some(entry)).map(drop)
}

/// What is due before a view that follows this one is written.
pub fn file_for(registry: &Sealed, view: &View) -> Result<()> {
    view.entry_for_annals().map_or(Ok(()), |(digest, entry)| file(registry, digest, &entry))
}

fn key(digest: Digest) -> String {
    format!("{FOLDER}/{:016x}", u64::from_le_bytes(digest))
}

/// Files whatever this host and these members have and the registry lacks. Says how many entries that was.
pub fn restore(
    registry: &Sealed,
    inbox: &Inbox,
    own: &Entries,
    members: &BTreeSet<NodeId>,
) -> Result<usize> {
    let (mut done, mut written) = (BTreeSet::new(), 0);
    for member in members.iter().copied().map(Some).chain([None]) {
        loop {
            let page = match member {
                Some(node) => {
                    let question = Question::Annals { except: done.clone() };
                    let page = asking::ask::<Page>(inbox, vec![node], question).given.remove(&node);
                    page.ok_or_else(|| format!("{node} has stopped answering; try again"))?
                }
                None => own.page(&done),
            };
            if page.is_empty() {
                break;
            }
            for (digest, entry) in page {
                let is_filed = matches!(read(registry, digest), Ok(Some(_)));
                if !is_filed && swap(registry, &key(digest), None, Some(entry))? {
                    written += 1;
                }
                done.insert(digest);
            }
        }
    }
    Ok(written)
}

pub type Page = Vec<(Digest, Lineage)>;

/// The entries that this node has.
#[derive(Clone, Default)]
pub struct Entries(Arc<Mutex<BTreeMap<Digest, Lineage>>>);

impl Entries {
    pub fn page(&self, except: &BTreeSet<Digest>) -> Page {
        let entries = self.lock();
        let others = entries.iter().filter(|(digest, _)| !except.contains(*digest));
        others.take(PAGE).map(|(digest, entry)| (*digest, entry.clone())).collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Digest, Lineage>> {
        self.0.lock().expect("a panic ends the node")
    }
}

#[derive(Default)]
pub struct Annals {
    entries: Entries,
    /// By the number and digest of the view. The newest is copied first, since more nodes need it.
    to_copy: Vec<(u64, Digest)>,
    /// Those that the registry did not have. They are looked for again with the next view.
    missing: Vec<(u64, Digest)>,
}

impl Annals {
    pub fn new(entries: Entries) -> Self {
        Self { entries, ..Self::default() }
    }

    pub fn clear(&mut self) {
        self.entries.lock().clear();
        (self.to_copy, self.missing) = Default::default();
    }

    pub fn note_view(&mut self, view: &View) {
        // So whoever files an entry has it, however soon the registry loses it.
        self.entries.lock().extend(view.entry_for_annals());
        self.to_copy.append(&mut self.missing);
        self.want(view.filed_ancestors());
    }

    /// Copies some of what is left, or all of it before the node joins. What fails is tried again by
    /// the next call.
    pub fn keep_up(&mut self, registry: &Sealed, has_a_lease: bool) -> Result<()> {
        let began = Instant::now();
        while let Some(&id @ (number, digest)) = self.to_copy.last()
            && !(has_a_lease && began.elapsed() >= MOST_PER_BEAT)
        {
            let found = read(registry, digest)?;
            self.to_copy.pop();
            if let Some(entry) = found {
                self.want(entry.filed_before(number));
                self.entries.lock().insert(digest, entry);
            } else {
                self.missing.push(id);
            }
        }
        Ok(())
    }

    fn want(&mut self, ids: impl Iterator<Item = (u64, Digest)>) {
        let entries = self.entries.lock();
        self.to_copy.extend(ids.filter(|(_, digest)| !entries.contains_key(digest)));
        self.to_copy.sort_unstable();
        self.to_copy.dedup();
    }
}
