//! What a cluster notes in its log about saves, since any worker on any host may save next.
//!
//! A mark has a number, which only rises, so it is safe to set again and in any order.

use std::{
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use aws_lc_rs::digest::{SHA256, digest};
use moorings_client::{Result, Worker, layers::nonsense};
use moorings_types::meaning::Meaning;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::UNTIL_CLOSED;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// In one entry of the log.
const MOST_AT_ONCE: usize = 2_000;

/// A directory is given by [`fingerprint_of`].
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Mark {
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
pub(super) enum Fact {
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

/// How the key of every [`Fact`] starts.
const FACTS: &str = r#"{"History":"#;

impl Mark {
    pub fn had(save: &Path, prefix: &str) -> Option<Self> {
        let folder = save.metadata().ok()?;
        let born = folder.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Some(Self::Had { inode: folder.ino(), born, prefix: prefix.into() })
    }

    pub fn began_with_these_names(employer: &Worker) -> Result<Self> {
        let meanings = employer.meanings("", Duration::ZERO, UNTIL_CLOSED)?;
        let bytes = postcard::to_stdvec(&meanings).expect("they are plain data");
        Ok(Self::BeganWith(fingerprint(&bytes)))
    }

    pub fn saved(prefix: &str, meanings: &[(String, Meaning)]) -> Self {
        let bytes = postcard::to_stdvec(&(prefix, meanings)).expect("they are plain data");
        Self::Saved(fingerprint(&bytes))
    }

    fn key(&self) -> String {
        serde_json::to_string(self).expect("a mark is plain data")
    }
}

/// Of its path without links, even if it is made only later.
pub(super) fn fingerprint_of(directory: &Path) -> String {
    let resolve = |known: &Path| {
        let rest = directory.strip_prefix(known).ok()?;
        Some(rest.iter().fold(known.canonicalize().ok()?, |path, part| path.join(part)))
    };
    let real = directory.ancestors().find_map(resolve).unwrap_or_else(|| directory.into());
    fingerprint(real.as_os_str().as_bytes())
}

pub(super) fn fingerprint(bytes: &[u8]) -> String {
    hex::encode(&digest(&SHA256, bytes).as_ref()[..8])
}

/// Those of them that the cluster has, and every [`Fact`].
pub(super) fn recall(employer: &Worker, among: &[Mark]) -> Result<FxHashMap<Mark, u64>> {
    let starts = among.iter().map(Mark::key).chain([FACTS.into()]).collect();
    let parse = |(key, number): (String, u64)| Some((serde_json::from_str(&key).ok()?, number));
    let marks = employer.marks(starts, Vec::new(), UNTIL_CLOSED)?.into_iter().map(parse);
    marks.collect::<Option<_>>().ok_or_else(|| nonsense("what the log has about saves"))
}

pub(super) fn remember(employer: &Worker, marks: &[(Mark, u64)]) -> Result<()> {
    for some in marks.chunks(MOST_AT_ONCE) {
        let mut unset = Vec::from_iter(some.iter().map(|(mark, number)| (mark.key(), *number)));
        loop {
            let keys = unset.iter().map(|(key, _)| key.clone()).collect();
            let set = FxHashMap::from_iter(employer.marks(keys, unset.clone(), UNTIL_CLOSED)?);
            unset.retain(|(key, number)| set.get(key) < Some(number));
            if unset.is_empty() {
                break;
            }
            thread::sleep(LOOK_AGAIN_AFTER);
        }
    }
    Ok(())
}
