//! The directory from which workers learn where to send datagrams, and whose to take.
//!
//! Invariant: it is open only under the number of the node's view, and then has only that view's members.

use std::{
    collections::BTreeSet,
    io,
    net::IpAddr,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
};

use moorings_protocol::{DoorKey, DoorNews, Node, NodeId, WorkerId};
use moorings_shm::DirectoryWriter;

use crate::Config;

pub struct Doors {
    directory: DirectoryWriter,
    file: OwnedFd,
    /// Where the node listens.
    pub ip: IpAddr,
    is_allowed: bool,
    own: Option<(NodeId, DoorKey)>,
    listed: BTreeSet<NodeId>,
    /// It is shut for a change of view.
    is_held: bool,
    shown: Option<u64>,
}

impl Doors {
    pub fn new(config: &Config) -> io::Result<Self> {
        let (directory, file) = DirectoryWriter::create()?;
        // Where nothing sleeps there is no wake-up to save.
        let (ip, is_allowed) = (config.listen.ip(), config.is_direct && !config.polls);
        Ok(Self {
            directory,
            file,
            ip,
            is_allowed,
            own: None,
            listed: BTreeSet::new(),
            is_held: false,
            shown: None,
        })
    }

    pub fn begin_membership(&mut self, node: &mut Node) {
        let mut key = DoorKey([0; 32]);
        let has_key = self.is_allowed && getrandom::fill(&mut key.0).is_ok();
        self.own = has_key.then_some((node.id(), key));
        self.own.inspect(|(_, key)| node.allow_direct(*key));
    }

    /// No worker sends or takes a datagram from now on, unless its ring says so already.
    pub fn shut(&mut self) {
        (self.is_held, self.shown) = (true, None);
        self.directory.shut();
    }

    pub fn reopen(&mut self, node: Option<&Node>) {
        let is_same = |node: &&Node| self.listed.contains(&node.id());
        let view = node.filter(is_same).map(Node::view);
        self.listed.retain(|host| {
            let stays = view.is_some_and(|view| view.members.contains_key(host));
            if !stays {
                self.directory.remove_host(host.0);
            }
            stays
        });
        self.is_held = false;
        self.follow(node);
    }

    /// Call it before any handle is written to a worker.
    pub fn follow(&mut self, node: Option<&Node>) {
        let may_open = !self.is_held && !self.listed.is_empty();
        let view = node.filter(|_| may_open).and_then(Node::direct_view);
        if std::mem::replace(&mut self.shown, view) != view {
            view.map_or_else(|| self.directory.shut(), |view| self.directory.open(view));
        }
    }

    /// `ip` is the peer's. This node lists itself, and so has its workers open ports, with its first peer.
    pub fn on_news(&mut self, node: &Node, peer: NodeId, ip: Option<IpAddr>, news: DoorNews) {
        match news {
            DoorNews::Key(key) => {
                let Some(((me, own_key), ip)) = self.own.zip(ip) else { return };
                self.directory.add_host(me.0, self.ip, own_key.0);
                self.directory.add_host(peer.0, ip, key.0);
                self.listed.extend([me, peer]);
                self.follow(Some(node));
            }
            DoorNews::Doors(doors) => {
                for (worker, port) in doors {
                    self.directory.set_door(peer.0, worker, port);
                }
            }
            DoorNews::Heard(is_heard) => self.directory.set_heard(peer.0, is_heard),
            DoorNews::Hurry => {}
        }
    }

    pub fn on_gone(&self, worker: WorkerId) {
        if self.listed.contains(&worker.node) {
            self.directory.set_door(worker.node.0, worker.index, None);
        }
    }
}

impl AsFd for Doors {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
