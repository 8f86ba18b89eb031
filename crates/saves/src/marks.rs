//! Reading and setting the [`Mark`]s, which are in the log since any worker on any host may save next.
//!
//! A mark has a number, which only rises, so it is safe to set again and in any order.

use std::{
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use moorings_client::{Result, Worker, layers::nonsense};
use moorings_types::meaning::Meaning;
use rustc_hash::FxHashMap;

use super::{
    UNTIL_CLOSED,
    lineage::{Folder, Mark, fingerprint},
};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(5);

/// In one entry of the log.
const MOST_AT_ONCE: usize = 2_000;

/// How the key of every [`Fact`] starts.
const FACTS: &str = r#"{"History":"#;

impl Mark {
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

pub(super) fn folder_at(path: &Path) -> Option<Folder> {
    let folder = path.metadata().ok()?;
    let born = folder.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Some(Folder { inode: folder.ino(), born })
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

/// Those of them that the cluster has, and every [`Fact`].
pub(super) fn recall(employer: &Worker, among: &[Mark]) -> Result<FxHashMap<Mark, u64>> {
    let starts = among.iter().map(Mark::key).chain([FACTS.into()]).collect();
    parse(employer.marks(starts, Vec::new(), UNTIL_CLOSED)?)
}

/// From the form that they have in the log.
pub(super) fn parse(marks: Vec<(String, u64)>) -> Result<FxHashMap<Mark, u64>> {
    let one = |(key, number): (String, u64)| Some((serde_json::from_str(&key).ok()?, number));
    let marks = marks.into_iter().map(one);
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
