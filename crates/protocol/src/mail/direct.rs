//! The nodes' part in direct delivery.
//!
//! A worker may send a short message straight to its receiver's **door**, in a datagram. A **copy** still
//! takes the way through both nodes, but need not hurry. So every rule about parcels holds as it did, and
//! all that is new is that a receiver may have the message before its node does.
//!
//! The receiver's node hears of each such message twice, in either order: the copy arrives, and the receiver
//! says that it has taken the datagram or read the copy. Invariant: the message is noted in between, unless
//! the second can no longer come. A copy that comes second is neither delivered nor bounced.

use std::{collections::BTreeMap, fmt, mem::replace, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Event, Message, NodeId, Table, Time, WorkerId, context::Context};

/// For so long after a peer has asked, copies for it don't wait. They may still have been in the rings.
const HURRY_FOR: Duration = Duration::from_millis(20);

/// Seals the datagrams of one node's workers.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DoorKey(pub [u8; 32]);

impl fmt::Debug for DoorKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DoorKey")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DoorNews {
    /// It comes first. A node that allows direct delivery answers with its own.
    Key(DoorKey),
    /// Workers of the sender's, each with its port, or none if it has shut its door.
    Doors(Vec<(u32, Option<u16>)>),
    /// Whether the receiver's datagrams are being taken. Copies wait only while they are.
    Heard(bool),
    /// A datagram could not be taken, so its copy is wanted now.
    Hurry,
}

/// A sender, a receiver here, and the message's number between those two.
pub(crate) type Letter = (WorkerId, u32, u64);

/// What has come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Word {
    Copy,
    Taken,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Direct {
    /// Absent unless the driver allows direct delivery.
    key: Option<DoorKey>,
    doors: BTreeMap<u32, u16>,
    peers: Table<NodeId, Peer>,
    unmatched: Table<Letter, Word>,
}

#[derive(Clone, Debug, Default, Hash)]
struct Peer {
    /// Its parcels, until it has been given the key.
    parcels: u32,
    has_key: bool,
    /// When one of its datagrams was last taken, if it believes that they are heard.
    heard_at: Option<Time>,
    hurried_until: Time,
}

impl Direct {
    pub fn allow(&mut self, key: DoorKey) {
        self.key = Some(key);
    }

    /// Only once no deputy can forward a copy of theirs.
    pub fn forget_the_expelled(&mut self, cx: &Context) {
        let gone = self.peers.keys_where(|peer, _| !cx.is_member(peer));
        if !gone.is_empty() {
            gone.iter().for_each(|peer| _ = self.peers.remove(peer));
            self.forget(|(sender, ..), _| !cx.is_member(sender.node));
        }
    }

    /// Its going tells the peers that its door is shut.
    pub fn remove_worker(&mut self, worker: u32) {
        self.doors.remove(&worker);
        self.forget(|(_, receiver, _), first| receiver == worker && *first == Word::Copy);
    }

    fn forget(&mut self, is_over: impl Fn(Letter, &Word) -> bool) {
        for letter in self.unmatched.keys_where(is_over) {
            self.unmatched.remove(&letter);
        }
    }

    pub fn set_door(&mut self, cx: &mut Context, worker: u32, port: Option<u16>) {
        let old = match port {
            Some(port) => self.doors.insert(worker, port),
            None => self.doors.remove(&worker),
        };
        if old != port {
            self.tell(cx, None, &DoorNews::Doors(vec![(worker, port)]));
        }
    }

    /// Tells one peer that has the key, or all.
    pub fn tell(&self, cx: &mut Context, to: Option<NodeId>, news: &DoorNews) {
        let is_told = |peer, it: &Peer| it.has_key && to.is_none_or(|to| to == peer);
        for peer in self.peers.keys_where(is_told) {
            cx.tell(peer, Message::Doors(news.clone()));
        }
    }

    /// Only peers that send much are worth the workers' opening ports.
    pub fn count_parcel(&mut self, cx: &mut Context, from: NodeId) {
        if self.key.is_none() || from == cx.me() {
            return;
        }
        let peer = self.peers.entry(from).or_default();
        if !peer.has_key {
            peer.parcels += 1;
            if peer.parcels >= cx.settings().direct_after {
                self.introduce(cx, from);
            }
        }
    }

    fn introduce(&mut self, cx: &mut Context, to: NodeId) {
        if let Some(key) = self.key
            && !replace(&mut self.peers.entry(to).or_default().has_key, true)
        {
            let doors = self.doors.iter().map(|(worker, port)| (*worker, Some(*port))).collect();
            cx.tell(to, Message::Doors(DoorNews::Key(key)));
            cx.tell(to, Message::Doors(DoorNews::Doors(doors)));
        }
    }

    pub fn on_news(&mut self, cx: &mut Context, from: NodeId, news: DoorNews) {
        if self.key.is_none() {
            return;
        }
        self.introduce(cx, from);
        let are_copies_wanted = match &news {
            DoorNews::Key(_) | DoorNews::Heard(true) => false,
            DoorNews::Doors(doors) => doors.iter().any(|(_, port)| port.is_none()),
            DoorNews::Heard(false) | DoorNews::Hurry => true,
        };
        if are_copies_wanted {
            self.peers.entry(from).or_default().hurried_until = cx.now() + HURRY_FOR;
            // Any message takes along the copies that wait before it.
            cx.tell(from, Message::Probe);
        }
        cx.emit(Event::Doors(from, news));
    }

    pub fn is_hurried(&self, cx: &Context, peer: NodeId) -> bool {
        self.peers.get(&peer).is_none_or(|peer| cx.now() < peer.hurried_until)
    }

    /// Returns whether its copy has been delivered.
    pub fn note_taken(&mut self, cx: &mut Context, letter @ (sender, ..): Letter) -> bool {
        if self.peers.entry(sender.node).or_default().heard_at.replace(cx.now()).is_none() {
            cx.tell(sender.node, Message::Doors(DoorNews::Heard(true)));
        }
        self.unmatched.insert(letter, Word::Taken).is_some() && self.strike_off(letter)
    }

    /// Returns whether it was noted.
    pub fn strike_off(&mut self, letter: Letter) -> bool {
        self.unmatched.remove(&letter).is_some()
    }

    pub fn note_copy(&mut self, letter: Letter) {
        self.unmatched.insert(letter, Word::Copy);
    }

    /// A copy has waited for a datagram that nobody took. Its receiver may merely be busy.
    pub fn note_miss(&mut self, cx: &mut Context, from: NodeId) {
        let is_long_ago = |at: &mut Time| *at + cx.settings().window * 2 <= cx.now();
        if self.peers.get_mut(&from).and_then(|peer| peer.heard_at.take_if(is_long_ago)).is_some() {
            cx.tell(from, Message::Doors(DoorNews::Heard(false)));
        }
    }

    /// Entries in the one table that has more than one for each worker or member.
    pub fn len(&self) -> usize {
        self.unmatched.len()
    }
}
