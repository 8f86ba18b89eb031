//! What a worker knows of the others.
//!
//! Invariant: a text is known only for a live peer, and the node will say when either ceases to be so.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::replace,
    time::Instant,
};

use moorings_ipc::Holder;
use moorings_types::WorkerId;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use crate::{To, address::parse_id};

/// Beyond this many, those that were heard of longest ago are forgotten, unless they have unread messages.
const LAST_HOLDERS_REMEMBERED: usize = 64 << 10;

/// More than one, so that the table shrinks again once many unread messages have been read.
const OLDEST_TRIED_AT_ONCE: usize = 4;

#[derive(Default)]
pub(crate) struct Peers {
    /// Resolved, so the node will say when they go.
    pub live: FxHashSet<WorkerId>,
    /// The names and written ids of live peers.
    by_text: FxHashMap<Text, Known>,
    /// How often a name has come into doubt. An answer about a name is good while this stays the same.
    doubts: u64,
    last_holders: FxHashMap<Box<str>, LastHolder>,
    /// Their names, by [`LastHolder::turn`].
    by_turn: BTreeMap<u64, Box<str>>,
    last_turn: u64,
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
    /// The lowest is the next to be forgotten.
    turn: u64,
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
        self.last_turn += 1;
        let turn = self.last_turn;
        let holder = LastHolder { id, is_vacant: false, rank, is_finished: false, turn };
        let Some(last) = self.last_holders.get_mut(name) else {
            self.by_turn.insert(turn, name.into());
            self.last_holders.insert(name.into(), holder);
            return;
        };
        let name = self.by_turn.remove(&replace(&mut last.turn, turn));
        self.by_turn.insert(turn, name.expect("every name has a turn"));
        if rank.order() >= last.rank.order() {
            // A `recv` may be waiting for the last holder, for want of a present one.
            self.doubts += u64::from(last.is_vacant && last.id != id);
            *last = holder;
        }
    }

    pub fn has_many_holders(&self) -> bool {
        self.last_holders.len() >= LAST_HOLDERS_REMEMBERED
    }

    /// Call it before noting a holder, whose message may not have been set aside yet.
    pub fn forget_old_holders(&mut self, has_unread: impl Fn(WorkerId) -> bool) {
        for _ in 0..OLDEST_TRIED_AT_ONCE {
            if !self.has_many_holders() {
                return;
            }
            let (_, name) = self.by_turn.pop_first().expect("every name has a turn");
            let last = self.last_holders.get_mut(&name).expect("every turn has a name");
            if has_unread(last.id) {
                self.last_turn += 1;
                last.turn = self.last_turn;
                self.by_turn.insert(last.turn, name);
            } else {
                self.last_holders.remove(&name);
            }
        }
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

#[cfg(test)]
mod tests {
    use moorings_types::NodeId;

    use super::*;

    const LIMIT: u32 = LAST_HOLDERS_REMEMBERED as u32;

    fn hear(peers: &mut Peers, index: u32, has_unread: impl Fn(u32) -> bool) {
        peers.forget_old_holders(|id| has_unread(id.index));
        peers.note_holder(
            &index.to_string(),
            WorkerId { node: NodeId(1), index },
            Rank::Claimed(1),
        );
    }

    fn knows(peers: &mut Peers, index: u32) -> bool {
        peers.last_holder(&index.to_string()).is_some()
    }

    #[test]
    fn the_name_that_was_heard_longest_ago_is_forgotten_first() {
        let mut peers = Peers::default();
        for index in (0..LIMIT / 2).chain([0]).chain(LIMIT / 2..LIMIT + 1000) {
            hear(&mut peers, index, |_| false);
        }
        let forgotten = (0..LIMIT + 1000).filter(|index| !knows(&mut peers, *index));
        assert!(forgotten.eq(1..=1000));
    }

    #[test]
    fn no_name_with_unread_messages_is_forgotten_until_those_are_read() {
        let mut peers = Peers::default();
        (0..LIMIT + 1000).for_each(|index| hear(&mut peers, index, |_| true));
        assert!((0..LIMIT + 1000).all(|index| knows(&mut peers, index)));
        (LIMIT + 1000..LIMIT + 2000).for_each(|index| hear(&mut peers, index, |_| false));
        assert_eq!([peers.last_holders.len(), peers.by_turn.len()], [LAST_HOLDERS_REMEMBERED; 2]);
    }
}
