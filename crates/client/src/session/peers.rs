//! What a worker knows of the others.
//!
//! Invariant: a text is known only for a live peer, and the node will say when either ceases to be so.

use std::{collections::BTreeSet, time::Instant};

use moorings_ipc::Holder;
use moorings_types::WorkerId;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::{To, address::parse_id};

/// Beyond this many, one is forgotten for each that is learned.
const LAST_HOLDERS_REMEMBERED: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Peers {
    /// Resolved, so the node will say when they go.
    pub live: FxHashSet<WorkerId>,
    /// The names and written ids of live peers.
    by_text: FxHashMap<Text, Known>,
    /// How often a name has come into doubt. An answer about a name is good while this stays the same.
    doubts: u64,
    last_holders: FxHashMap<Box<str>, LastHolder>,
    /// When a put may next look for a consumer that it does not know.
    pub next_look: Option<Instant>,
    pub throttled: FxHashSet<WorkerId>,
    /// The receivers that a message has missed since the last flush.
    pub bounced: BTreeSet<WorkerId>,
}

/// An id fits in the table itself, so finding it misses the cache once and not twice.
type Text = SmallVec<[u8; 40]>;

struct Known {
    id: WorkerId,
    /// Noted once, since telling a name from an id is too slow for every send.
    is_name: bool,
}

/// The latest worker that is known to have had a name. Its messages may outlive it.
#[derive(Clone, Copy)]
pub(crate) struct LastHolder {
    pub id: WorkerId,
    /// The node has since said that nobody has the name.
    pub is_vacant: bool,
    rank: Rank,
    /// A `recv` has been told that it is gone. It is kept so that no earlier holder takes its place.
    is_finished: bool,
}

/// Where news of a holder stands among the claims of its name. It may come in any order.
#[derive(Clone, Copy)]
pub(crate) enum Rank {
    /// Its own message gave its claim's number.
    Claimed(u64),
    /// The table named it when this was the latest number.
    AsOf(u64),
}

impl Rank {
    fn order(self) -> (u64, bool) {
        match self {
            Self::Claimed(number) => (number, false),
            Self::AsOf(number) => (number, true),
        }
    }
}

impl Peers {
    #[inline]
    pub fn find(&self, to: To) -> Option<WorkerId> {
        self.find_fresh(to, false)
    }

    /// Finds nobody by a name that may be stale.
    #[inline]
    pub fn find_fresh(&self, to: To, have_names_lapsed: bool) -> Option<WorkerId> {
        match to {
            To::Id(id) => self.live.contains(&id).then_some(id),
            To::Text(text) => {
                let known = self.by_text.get(text.as_bytes())?;
                (!(known.is_name && have_names_lapsed)).then_some(known.id)
            }
        }
    }

    pub fn doubts(&self) -> u64 {
        self.doubts
    }

    /// Notes the answer to a question that was asked when there had been so many doubts.
    pub fn learn(&mut self, text: &str, Holder { worker: id, as_of }: Holder, doubts: u64) {
        let is_name = parse_id(text).is_none();
        if doubts == self.doubts && self.live.contains(&id) {
            self.by_text.insert(text.as_bytes().into(), Known { id, is_name });
        }
        if is_name {
            self.note_holder(text, id, Rank::AsOf(as_of));
        }
    }

    pub fn note_holder(&mut self, name: &str, id: WorkerId, rank: Rank) {
        let holder = LastHolder { id, is_vacant: false, rank, is_finished: false };
        if let Some(last) = self.last_holders.get_mut(name) {
            if rank.order() >= last.rank.order() {
                // A `recv` may be waiting for the last holder, for want of a present one.
                self.doubts += u64::from(last.is_vacant && last.id != id);
                *last = holder;
            }
            return;
        }
        if self.last_holders.len() >= LAST_HOLDERS_REMEMBERED {
            self.last_holders.extract_if(|_, _| true).next();
        }
        self.last_holders.insert(name.into(), holder);
    }

    pub fn last_holder(&mut self, name: &str) -> Option<&mut LastHolder> {
        self.last_holders.get_mut(name).filter(|last| !last.is_finished)
    }

    pub fn forget_holder(&mut self, name: &str, id: WorkerId) {
        if let Some(last) = self.last_holder(name) {
            last.is_finished = last.id == id;
        }
    }

    pub fn doubt_name_of(&mut self, peer: WorkerId) {
        self.doubts += 1;
        self.by_text.retain(|_, known| known.id != peer);
    }

    pub fn forget(&mut self, peer: WorkerId) {
        self.throttled.remove(&peer);
        if self.live.remove(&peer) {
            self.by_text.retain(|_, known| known.id != peer);
        }
    }
}
