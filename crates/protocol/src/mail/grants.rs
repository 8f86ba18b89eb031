//! Which long bodies may move to this host, and which wait on their senders' until its workers have read others.
//!
//! Invariant: an offer waits only while unread bodies take half of the store, and its own receiver has over
//! [`OWN_BYTES`] of them. A grant whose sender has stalled does not
//! count, and nor does a body from this host, which never waits. So only that receiver can hold it up for long.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use crate::{Handle, NodeId, Settings, Time, ValueId, context::Context};

/// With neither bytes nor its message for this long, a grant's sender has stalled.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// What any receiver may have unread. It leaves no more than this in the store of those that it passes over.
const OWN_BYTES: u128 = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Offer {
    pub body: Handle,
    pub from: NodeId,
    pub receiver: u32,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Grant {
    offer: Offer,
    /// When it was given, or last had bytes. Absent once its message has come.
    moved_at: Option<Time>,
    is_counted: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Grants {
    /// Until this host lets go of their bodies.
    unread: BTreeMap<ValueId, Grant>,
    /// Of those that are counted. The sizes are only their senders' word.
    all_bytes: u128,
    bytes_by_receiver: BTreeMap<u32, u128>,
    line: VecDeque<Offer>,
}

impl Grants {
    /// Says whether it is granted. If not, it waits in line.
    pub fn offer(&mut self, offer: Offer, cx: &Context) -> bool {
        let has_room = self.has_room_for(offer.receiver, cx.settings());
        if has_room {
            let grant = Grant { offer, moved_at: Some(cx.now()), is_counted: false };
            self.unread.entry(offer.body.value).or_insert(grant);
            self.count(offer.body.value, true);
        } else {
            self.line.push_back(offer);
        }
        has_room
    }

    pub fn withdraw(&mut self, is_withdrawn: impl Fn(&Offer) -> bool) {
        self.line.retain(|offer| !is_withdrawn(offer));
    }

    #[inline]
    pub fn is_unread(&self, body: ValueId) -> bool {
        self.unread.contains_key(&body)
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    /// Those that wait for their receivers, oldest first.
    pub fn held_up(&self, settings: &Settings) -> impl Iterator<Item = &Offer> {
        self.line.iter().filter(|offer| !self.has_room_for(offer.receiver, settings))
    }

    pub fn note_bytes(&mut self, body: ValueId, now: Time) {
        let moved_at = self.unread.get_mut(&body).and_then(|grant| grant.moved_at.as_mut());
        moved_at.into_iter().for_each(|at| *at = now);
        self.count(body, true);
    }

    pub fn note_message(&mut self, body: ValueId) {
        self.unread.entry(body).and_modify(|grant| grant.moved_at = None);
        self.count(body, true);
    }

    pub fn end(&mut self, body: ValueId) {
        self.count(body, false);
        self.unread.remove(&body);
    }

    /// Gives the offers that are granted now. Those of a host whose bytes have stopped keep their places, since
    /// their pulls would only take room.
    pub fn serve_line(&mut self, cx: &Context, is_here: impl Fn(ValueId) -> bool) -> Vec<Offer> {
        if self.line.is_empty() {
            return Vec::new();
        }
        let is_stalled = |it: &&Grant| it.moved_at.is_some_and(|at| at + STALLED_AFTER <= cx.now());
        let mut stopped = BTreeSet::new();
        for offer in Vec::from_iter(self.unread.values().filter(is_stalled).map(|it| it.offer)) {
            self.count(offer.body.value, false);
            stopped.extend((!is_here(offer.body.value)).then_some(offer.from));
        }
        let mut granted = Vec::new();
        for offer in std::mem::take(&mut self.line) {
            if stopped.contains(&offer.from) {
                self.line.push_back(offer);
            } else if self.offer(offer, cx) {
                granted.push(offer);
            }
        }
        granted
    }

    pub fn len(&self) -> usize {
        self.unread.len() + self.line.len()
    }

    fn count(&mut self, body: ValueId, is_counted: bool) {
        let grant = self.unread.get_mut(&body).filter(|grant| grant.is_counted != is_counted);
        let Some(grant) = grant else { return };
        grant.is_counted = is_counted;
        let (size, receiver) = (u128::from(grant.offer.body.size), grant.offer.receiver);
        let change = |bytes| if is_counted { bytes + size } else { bytes - size };
        self.all_bytes = change(self.all_bytes);
        match change(self.bytes_of(receiver)) {
            0 => self.bytes_by_receiver.remove(&receiver),
            bytes => self.bytes_by_receiver.insert(receiver, bytes),
        };
    }

    fn bytes_of(&self, receiver: u32) -> u128 {
        self.bytes_by_receiver.get(&receiver).copied().unwrap_or(0)
    }

    fn has_room_for(&self, receiver: u32, settings: &Settings) -> bool {
        let store_bytes = settings.store_bytes.min(settings.capacity);
        self.all_bytes < u128::from(store_bytes / 2) || self.bytes_of(receiver) <= OWN_BYTES
    }
}
