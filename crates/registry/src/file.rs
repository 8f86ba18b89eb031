//! Compare-and-swap in a directory, with no lock for a paused or killed process to hold.
//!
//! Each key is a directory. Its file `value` is only ever replaced whole, by `rename`, so a read
//! is one plain read. Every other entry there is a *proposal*, under a random name. A writer
//!
//! 1. makes its proposal,
//! 2. removes everyone else's,
//! 3. compares `value` with what it expects, and
//! 4. commits by a `rename` that needs its proposal to still exist.
//!
//! Of two writers that overlap, the one that proposed later finds the other's proposal in step 2.
//! Either that one has committed, and step 3 sees it, or it never will. So nothing changes between
//! a winner's steps 3 and 4, however long it sleeps there. Step 2 also clears what the dead left.
//!
//! On a full disk a short value is written as the target of a symbolic link, which is kept in the inode
//! and takes no block. So leases can still be renewed. No such link is ever followed.
//!
//! Nothing is synced to disk: the registry need not outlast the machine that its cluster runs on.
//! A shared filesystem must be coherent. For NFS, that takes 4.1 or later with
//! `noac,lookupcache=none`.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::{fs::OFlags, io::Errno};

use crate::{Backend, Condition, Error, Key};

const VALUE: &str = "value";
/// Keeps keys apart from folders, and makes "", "." and ".." ordinary names.
const KEY_SUFFIX: &[u8] = b".key";
/// The two bytes that a file name can't hold, and stand-ins that UTF-8 never uses. Escapes of
/// several bytes would overflow a file name.
const STAND_INS: [(u8, u8); 2] = [(b'/', 0xff), (0, 0xfe)];

/// Is set in every byte of a link's target, which can hold no zero.
const TOP_BIT: u8 = 0x80;

/// Attempts are counted rather than timed, so that a writer's own pause doesn't fail its swap.
const MAX_ATTEMPTS: u32 = 64;
const FIRST_BACKOFF_MICROS: u64 = 100;
const MAX_BACKOFF_MICROS: u64 = 30_000;

#[derive(Debug)]
pub(crate) struct Directory {
    root: PathBuf,
}

impl Directory {
    pub(crate) fn create(root: PathBuf) -> Result<Directory, Error> {
        let name = root.display();
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&root);
        let found = made.and_then(|()| fs::metadata(&root)).map_err(|error| {
            Error::Invalid(format!(
                "can't create the registry {name}: {error}; choose a directory that you can write"
            ))
        })?;
        // A link in place of a key would have step 2 clear out whatever directory it led to.
        if found.uid() != rustix::process::geteuid().as_raw() || found.mode() & 0o022 != 0 {
            return Err(Error::Invalid(format!(
                "other users can write to the registry {name}; choose a new directory, in one of \
                 your own"
            )));
        }
        Ok(Directory { root })
    }

    fn key_dir(&self, key: Key) -> PathBuf {
        let stand_in = |byte| STAND_INS.iter().find(|s| s.0 == byte).map_or(byte, |s| s.1);
        let file_name = key.name.bytes().map(stand_in).chain(KEY_SUFFIX.iter().copied()).collect();
        self.root.join(key.folder.unwrap_or("")).join(OsString::from_vec(file_name))
    }

    fn try_list(&self, folder: &str) -> io::Result<Vec<(String, Vec<u8>)>> {
        let mut found = Vec::new();
        // A key's directory stays put while it has a value, so the scan can't miss it.
        for entry in if_found(fs::read_dir(self.root.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            if let Some(name) = key_name(entry.file_name().as_bytes())
                && let Some(value) = read_value(&entry.path())?
            {
                found.push((name, value));
            }
        }
        // A key that was deleted and made again during the scan can show up twice.
        found.sort_unstable();
        found.dedup_by(|a, b| a.0 == b.0);
        Ok(found)
    }

    fn try_swap(
        &self,
        condition: Option<Condition>,
        key: Key,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> io::Result<bool> {
        let dir = self.key_dir(key);
        let holds = || {
            let Some(Condition { key, value }) = condition else { return Ok(true) };
            Ok(read_value(&self.key_dir(key))?.as_deref() == Some(value))
        };
        for attempt in 0..MAX_ATTEMPTS {
            if !holds()? {
                return Ok(false);
            }
            // A swap that would change nothing is only a read, and disturbs no other writer.
            let current = read_value(&dir)?;
            if current.as_deref() != expected || expected == new {
                return Ok(current.as_deref() == expected);
            }
            if current.is_none() {
                // Never the root: a registry that was removed must stay removed.
                if let Some(folder) = key.folder {
                    ensure_dir(&self.root.join(folder))?;
                }
                ensure_dir(&dir)?;
            }
            if let Some(true) = if_found(propose_and_commit(&dir, expected, new, holds))? {
                return Ok(true);
            }
            let limit_micros = MAX_BACKOFF_MICROS.min(FIRST_BACKOFF_MICROS << attempt.min(16));
            std::thread::sleep(Duration::from_micros(random()? % limit_micros));
        }
        Err(io::Error::other("too many writers are changing one key"))
    }

    fn unavailable(&self, error: io::Error) -> Error {
        Error::Unavailable(format!("{}: {error}", self.root.display()))
    }
}

impl Backend for Directory {
    fn get(&self, key: Key) -> Result<Option<Vec<u8>>, Error> {
        read_value(&self.key_dir(key)).map_err(|error| self.unavailable(error))
    }

    fn list(&self, folder: &str) -> Result<Vec<(String, Vec<u8>)>, Error> {
        self.try_list(folder).map_err(|error| self.unavailable(error))
    }

    fn swap(&self, key: Key, expected: Option<&[u8]>, new: Option<&[u8]>) -> Result<bool, Error> {
        self.try_swap(None, key, expected, new).map_err(|error| self.unavailable(error))
    }

    /// The condition is checked in step 3, so nobody has changed this key since it last held.
    fn swap_while(
        &self,
        condition: Condition,
        key: Key,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, Error> {
        self.try_swap(Some(condition), key, expected, new).map_err(|error| self.unavailable(error))
    }
}

/// The four steps, once. Says whether it committed. `NotFound` means that a rival got in the way.
fn propose_and_commit(
    dir: &Path,
    expected: Option<&[u8]>,
    new: Option<&[u8]>,
    condition_holds: impl Fn() -> io::Result<bool>,
) -> io::Result<bool> {
    let proposal = Proposal::make(dir, new)?;
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_name() != VALUE && entry.path() != proposal.path {
            remove_proposal(&entry.path())?;
        }
    }
    if read_value(dir)?.as_deref() != expected || !condition_holds()? {
        return Ok(false);
    }
    match new {
        Some(_) => fs::rename(&proposal.path, dir.join(VALUE))?,
        None => fs::rename(dir.join(VALUE), proposal.path.join(VALUE))?,
    }
    Ok(true)
}

/// A file with the new value or, for a delete, an empty directory to move the old value into.
struct Proposal<'a> {
    key_dir: &'a Path,
    path: PathBuf,
}

impl<'a> Proposal<'a> {
    fn make(key_dir: &'a Path, new: Option<&[u8]>) -> io::Result<Proposal<'a>> {
        let path = key_dir.join(format!("{:016x}{:016x}", random()?, random()?));
        let proposal = Proposal { key_dir, path };
        match new {
            Some(bytes) => write_value(&proposal.path, bytes)?,
            None => ensure_dir(&proposal.path)?,
        }
        Ok(proposal)
    }
}

impl Drop for Proposal<'_> {
    fn drop(&mut self) {
        // The key's next writer clears whatever this leaves.
        let _ = remove_proposal(&self.path);
        // This succeeds only for a key with neither a value nor a proposal.
        let _ = fs::remove_dir(self.key_dir);
    }
}

/// Once this returns, the proposal either has been committed or never will be.
fn remove_proposal(path: &Path) -> io::Result<()> {
    let Some(metadata) = if_found(fs::symlink_metadata(path))? else { return Ok(()) };
    if !metadata.is_dir() {
        return if_found(fs::remove_file(path)).map(drop);
    }
    match if_found(fs::remove_dir(path)) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {
            if_found(fs::remove_file(path.join(VALUE)))?;
            if_found(fs::remove_dir(path)).map(drop)
        }
        result => result.map(drop),
    }
}

fn write_value(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = File::options().write(true).create_new(true).mode(0o600).open(path);
    match file.and_then(|mut file| file.write_all(bytes)) {
        Err(full) if matches!(full.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            // If a rival has removed the file, the link is a new proposal, since step 2 is yet to come.
            if_found(fs::remove_file(path))?;
            symlink(to_target(bytes), path).map_err(|_| full)
        }
        written => written,
    }
}

fn read_value(key_dir: &Path) -> io::Result<Option<Vec<u8>>> {
    let (path, mut bytes) = (key_dir.join(VALUE), Vec::new());
    let no_links = OFlags::NOFOLLOW.bits().cast_signed();
    loop {
        match File::options().read(true).custom_flags(no_links).open(&path) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::LOOP) => {}
            file => {
                return if_found(file.and_then(|mut it| it.read_to_end(&mut bytes)).and(Ok(bytes)));
            }
        }
        match fs::read_link(&path) {
            // A file has just taken its place.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {}
            target => return if_found(target.map(|it| from_target(it.as_os_str().as_bytes()))),
        }
    }
}

/// Each seven bytes follow one that has their top bits. A lease then fits the 59 that ext4 keeps in an inode.
fn to_target(bytes: &[u8]) -> OsString {
    let group = |bytes: &[u8]| {
        let top_bits = bytes.iter().rev().fold(0, |bits, byte| bits << 1 | byte >> 7);
        Vec::from_iter([top_bits].iter().chain(bytes).map(|byte| byte | TOP_BIT))
    };
    OsString::from_vec(bytes.chunks(7).flat_map(group).collect())
}

fn from_target(target: &[u8]) -> Vec<u8> {
    let group = |group: &[u8]| {
        Vec::from_iter((1..group.len()).map(|n| group[n] & !TOP_BIT | group[0] >> (n - 1) << 7))
    };
    target.chunks(8).flat_map(group).collect()
}

fn key_name(file_name: &[u8]) -> Option<String> {
    let original = |&byte| STAND_INS.iter().find(|s| s.1 == byte).map_or(byte, |s| s.0);
    String::from_utf8(file_name.strip_suffix(KEY_SUFFIX)?.iter().map(original).collect()).ok()
}

fn ensure_dir(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn random() -> io::Result<u64> {
    getrandom::u64().map_err(|error| io::Error::other(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_in_a_link_is_read_and_replaced_like_any_other() {
        let dir = tempfile::tempdir().unwrap();
        let (registry, key) = (Directory { root: dir.path().into() }, Key::parse("key").unwrap());
        let key_dir = registry.key_dir(key);
        for first in 0..=u8::MAX {
            let value = Vec::from_iter((0..=first % 51).map(|n| first.wrapping_mul(n)));
            assert!(to_target(&value).len() < 60);
            ensure_dir(&key_dir).unwrap();
            for name in [VALUE, "a dead writer's proposal"] {
                symlink(to_target(&value), key_dir.join(name)).unwrap();
            }
            assert_eq!(registry.get(key).unwrap().as_ref(), Some(&value));
            if first % 2 == 0 {
                assert!(registry.swap(key, Some(&value), Some(b"file")).unwrap());
                assert!(registry.swap(key, Some(b"file"), None).unwrap());
            } else {
                assert!(registry.swap(key, Some(&value), None).unwrap());
            }
            assert!(!key_dir.exists());
        }
    }
}
