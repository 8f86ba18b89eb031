//! Which long bodies may move to this host, and which wait on their senders' until its workers have read others.
//!
//! Invariant: an offer waits only while unread bodies take half of the store, and its own receiver has more
//! of them than it would leave there when it passes them over. So only that receiver can hold it up.

use std::collections::{BTreeMap, VecDeque};

use crate::{Handle, NodeId, Settings, ValueId};

/// Senders are throttled once this much of long bodies waits for a worker. A share of the store alone would let a
/// few slow receivers fill one of any size. A worker leaves at most half as much there of those that it passes over.
pub fn mailbox_body_bytes(store_bytes: u64) -> u64 {
    (store_bytes / 4).min(32 << 20)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Offer {
    pub body: Handle,
    pub from: NodeId,
    pub receiver: u32,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Grants {
    /// From their grant until this host lets go of them.
    unread: BTreeMap<ValueId, Offer>,
    /// The sizes are only their senders' word.
    all_bytes: u128,
    bytes_by_receiver: BTreeMap<u32, u128>,
    line: VecDeque<Offer>,
}

impl Grants {
    /// Says whether it is granted. If not, it waits in line.
    pub fn offer(&mut self, offer: Offer, settings: &Settings) -> bool {
        let has_room = self.has_room_for(offer.receiver, settings);
        if has_room {
            self.grant(offer)
        } else {
            self.line.push_back(offer)
        }
        has_room
    }

    pub fn grant(&mut self, offer: Offer) {
        if self.unread.insert(offer.body.value, offer).is_none() {
            self.all_bytes += u128::from(offer.body.size);
            *self.bytes_by_receiver.entry(offer.receiver).or_default() +=
                u128::from(offer.body.size);
        }
    }

    pub fn withdraw(&mut self, is_withdrawn: impl Fn(&Offer) -> bool) {
        self.line.retain(|offer| !is_withdrawn(offer));
    }

    #[inline]
    pub fn is_unread(&self, body: ValueId) -> bool {
        self.unread.contains_key(&body)
    }

    /// Gives the offers that are granted in its place.
    pub fn end(&mut self, body: ValueId, settings: &Settings) -> Vec<Offer> {
        if let Some(Offer { body, receiver, .. }) = self.unread.remove(&body) {
            self.all_bytes -= u128::from(body.size);
            let left = self.bytes_of(receiver) - u128::from(body.size);
            match left {
                0 => self.bytes_by_receiver.remove(&receiver),
                _ => self.bytes_by_receiver.insert(receiver, left),
            };
        }
        let line = std::mem::take(&mut self.line);
        Vec::from_iter(line.into_iter().filter(|offer| self.offer(*offer, settings)))
    }

    pub fn len(&self) -> usize {
        self.unread.len() + self.line.len()
    }

    fn bytes_of(&self, receiver: u32) -> u128 {
        self.bytes_by_receiver.get(&receiver).copied().unwrap_or(0)
    }

    fn has_room_for(&self, receiver: u32, settings: &Settings) -> bool {
        let store_bytes = settings.store_bytes.min(settings.capacity);
        self.all_bytes < u128::from(store_bytes / 2)
            || self.bytes_of(receiver) <= u128::from(mailbox_body_bytes(store_bytes) / 2)
    }
}
