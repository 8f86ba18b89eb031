//! What a cluster notes in its log about saves.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// A directory is given by the [`fingerprint`] of its real path.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Mark {
    History(Fact),
    /// Its number is when the cluster first loaded or saved.
    Began,
    /// It has loaded from this directory, found no save there, or saved to it.
    Visited {
        directory: String,
    },
    /// This save was there at the time. If a prefix follows the directory, it counts only for saves of that.
    Seen {
        directory: String,
        cluster: String,
        time_us: u64,
    },
    /// So was the one with this number. That counts only while it can't be read.
    SeenUnread {
        directory: String,
        number: u64,
    },
    /// It has made or loaded the save in this folder, all of which was under the prefix. That needs
    /// none of its files, and does not pass to another save that takes its path.
    /// A job's directory gets this too, once every host has written there.
    Had {
        inode: u64,
        born: Option<Duration>,
        prefix: String,
    },
    /// The fingerprint of the very objects and streams that it had as its job began.
    BeganWith(String),
    /// The fingerprint of a prefix and what its names mean. Its number is when the cluster last saved those.
    Saved(String),
}

/// These are all recalled at once.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Fact {
    Ancestor {
        cluster: String,
        prefix: String,
    },
    PassedOver {
        cluster: String,
        prefix: String,
    },
    Name(String),
    /// It has loaded or made a save of that cluster's, which was in this directory.
    Source {
        cluster: String,
        directory: String,
    },
}

/// What tells a save's folder from another that takes its path.
#[derive(Clone, Copy)]
pub(crate) struct Folder {
    pub inode: u64,
    pub born: Option<Duration>,
}

impl Folder {
    pub fn had(self, prefix: &str) -> Mark {
        Mark::Had { inode: self.inode, born: self.born, prefix: prefix.into() }
    }
}

pub(crate) fn fingerprint(bytes: &[u8]) -> String {
    hex::encode(&digest(&SHA256, bytes).as_ref()[..8])
}
