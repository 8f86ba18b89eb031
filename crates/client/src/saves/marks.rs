//! What a cluster remembers of saves. It is in the log, since any worker on any host may save next.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use aws_lc_rs::digest::{SHA256, digest};
use moorings_ipc::{Call, Outcome, PublishedCall};
use rustc_hash::FxHashSet;

use super::UNTIL_CLOSED;
use crate::{Result, Worker, error::nonsense};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Mark(u64);

impl Mark {
    /// It has loaded from this directory, found no save there, or saved to it.
    pub fn visited(directory: &Path) -> Self {
        Self::of("visited", real(directory).as_os_str().as_bytes())
    }

    /// The save with this id was there at the time.
    pub fn seen(id: &str) -> Self {
        Self::of("seen", id.as_bytes())
    }

    pub fn loaded(id: &str) -> Self {
        Self::of("loaded", id.as_bytes())
    }

    /// It has loaded those of the save's names that no other run's save hid.
    pub fn loaded_in_part(id: &str) -> Self {
        Self::of("part of", id.as_bytes())
    }

    /// It has made or loaded the save at this path, which was of this prefix. That needs no manifest.
    pub fn had(save: &Path, prefix: &str) -> Self {
        Self::of("had", &[real(save).as_os_str().as_bytes(), prefix.as_bytes()].join(&0))
    }

    /// It has loaded some save of this run.
    pub fn continues(run: &str) -> Self {
        Self::of("continues", run.as_bytes())
    }

    /// These are the very editions that it published as its job began.
    pub fn began_with_these_names(employer: &Worker) -> Result<Self> {
        let editions = employer.editions("", Duration::ZERO, UNTIL_CLOSED)?;
        Ok(Self::of("began with", &postcard::to_stdvec(&editions).expect("they are plain data")))
    }

    fn of(kind: &str, what: &[u8]) -> Self {
        Self(fingerprint(&[kind.as_bytes(), what].concat()))
    }
}

/// Without links, even if it is made only later.
fn real(path: &Path) -> PathBuf {
    let resolve = |known: &Path| {
        let rest = path.strip_prefix(known).ok()?;
        Some(rest.iter().fold(known.canonicalize().ok()?, |path, part| path.join(part)))
    };
    path.ancestors().find_map(resolve).unwrap_or_else(|| path.into())
}

pub(super) fn fingerprint(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*digest(&SHA256, bytes).as_ref().first_chunk().expect("it has 32 bytes"))
}

/// Those of them that the cluster has.
pub(super) fn recall(employer: &Worker, among: &[Mark]) -> Result<FxHashSet<Mark>> {
    Ok(ask(employer, among, false)?.into_iter().map(Mark).collect())
}

pub(super) fn remember(employer: &Worker, marks: &[Mark]) -> Result<()> {
    while ask(employer, marks, true)?.len() < marks.len() {
        thread::sleep(LOOK_AGAIN_AFTER);
    }
    Ok(())
}

fn ask(employer: &Worker, marks: &[Mark], sets: bool) -> Result<Vec<u64>> {
    let among = marks.iter().map(|it| it.0).collect();
    let call = Call::Published(PublishedCall::Marks { among, sets });
    employer.check()?;
    match employer.session().call(call, "the log", UNTIL_CLOSED)? {
        Outcome::Marks(marks) => Ok(marks),
        _ => Err(nonsense("the node's answer about saves")),
    }
}
