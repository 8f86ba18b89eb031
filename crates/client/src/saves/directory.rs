//! The directory that holds saves.
//!
//! Invariant: a folder called `save-N` is whole. It gets that name by one rename, once all in it is synced,
//! and loses it by another before anything in it is removed. That does not rest on the lock, which some
//! shared disks lack: a writer whose folder has been renamed away can only fail.

use std::{
    fs::{self, File},
    hash::{BuildHasher, RandomState},
    io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
};

use super::{
    files::{cannot_write, sync_folder},
    manifest,
};
use crate::{Error, ErrorKind, Result, Wait, error::refused};

const LOCK: &str = "moorings.lock";
const WHOLE: &str = "save-";
const PARTIAL: &str = "partial-";

/// A save that was given up a moment ago may still be clearing up.
const LOCK_WITHIN: Duration = Duration::from_secs(1);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Listing {
    /// The newest is last.
    saves: Vec<(u64, PathBuf)>,
    partial: Vec<PathBuf>,
    foreign: Option<PathBuf>,
}

impl Listing {
    fn of(directory: &Path) -> Result<Self> {
        let mut found = Self::default();
        match found.add_entries(directory) {
            Err(why) if why.kind() != io::ErrorKind::NotFound => Err(refused(format!(
                "can't list {} ({why}); name a directory of yours",
                directory.display()
            ))),
            _ => Ok(found),
        }
    }

    fn add_entries(&mut self, directory: &Path) -> io::Result<()> {
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            let is_random = |it: &str| it.len() == 16 && u64::from_str_radix(it, 16).is_ok();
            let number = name.strip_prefix(WHOLE).and_then(|it| it.parse::<u32>().ok());
            if let Some(number) = number.map(u64::from).filter(|it| whole_name(*it) == name) {
                self.saves.push((number, path));
            } else if name.strip_prefix(PARTIAL).is_some_and(is_random) {
                self.partial.push(path);
            } else if name != LOCK {
                self.foreign = Some(path);
            }
        }
        self.saves.sort();
        Ok(())
    }
}

fn whole_name(number: u64) -> String {
    format!("{WHOLE}{number:06}")
}

fn partial_name() -> String {
    format!("{PARTIAL}{:016x}", RandomState::new().hash_one(std::process::id()))
}

/// The directory's newest save, or the directory itself if it is one.
pub(super) fn newest(directory: &Path) -> Result<PathBuf> {
    let Listing { mut saves, partial, foreign } = Listing::of(directory)?;
    // What is not empty must not pass for having no save, or a job would start afresh.
    saves.pop().map(|(_, path)| path).or(foreign.map(|_| directory.into())).ok_or_else(|| {
        let but = if partial.is_empty() { "" } else { ", but only a partial one, never finished" };
        let message = format!("there is no save in {}{but}; check the path", directory.display());
        Error::new(ErrorKind::NotFound, message)
    })
}

/// Is let go of even if a forked child has the file open.
pub(super) struct Lock(File);

impl Lock {
    /// `None` if another has it. On a disk that has no locks, everybody gets one.
    fn take(file: File, how: FlockOperation) -> Option<Self> {
        (flock(&file, how) != Err(Errno::WOULDBLOCK)).then(|| Self(file))
    }

    /// Keeps later saves from removing this one.
    pub fn to_read(save: &Path) -> Option<Self> {
        let manifest = super::files::open(save, manifest::FILE).ok()?;
        Self::take(manifest, FlockOperation::NonBlockingLockShared)
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        _ = flock(&self.0, FlockOperation::Unlock);
    }
}

/// A save that is being written. Dropping it removes it.
pub(super) struct Unfinished {
    pub path: PathBuf,
    earlier: Vec<(u64, PathBuf)>,
    lock: Option<Lock>,
}

impl Unfinished {
    pub fn begin(directory: &Path) -> Result<Self> {
        // First, so that not even the lock is left in somebody else's directory.
        if let Some(foreign) = Listing::of(directory)?.foreign {
            return Err(refused(format!(
                "{} has something else in it, {:?}; give saves a directory of their own",
                directory.display(),
                foreign.file_name().unwrap_or_default()
            )));
        }
        make_durably(directory)?;
        let lock = Some(lock(directory)?);
        let Listing { saves, partial, .. } = Listing::of(directory)?;
        partial.iter().for_each(|abandoned| remove(abandoned));
        let path = directory.join(partial_name());
        fs::create_dir(&path).map_err(|why| cannot_write(&path, &why))?;
        Ok(Self { path, earlier: saves, lock })
    }

    pub fn previous(&self) -> Option<&Path> {
        self.earlier.last().map(|(_, path)| &**path)
    }

    /// Every file and inner folder must have been synced. So many of the earlier saves stay, and so
    /// does any that this one does not replace, or in which somebody has left a file.
    pub fn commit(self, keep: usize, replaces: impl Fn(&Path) -> bool) -> Result<PathBuf> {
        let number = self.earlier.last().map_or(1, |(last, _)| last + 1);
        let whole = self.path.with_file_name(whole_name(number));
        sync_folder(&self.path)?;
        fs::rename(&self.path, &whole).map_err(|why| cannot_write(&whole, &why))?;
        sync_folder(&whole.with_file_name(""))?;
        for (_, old) in self.earlier.iter().rev().skip(keep) {
            if !replaces(old) || !has_only_a_saves_files(old).unwrap_or(false) {
                continue;
            }
            // One that is being loaded goes next time.
            let manifest = File::options().write(true).open(old.join(manifest::FILE)).ok();
            let how = FlockOperation::NonBlockingLockExclusive;
            if manifest.and_then(|file| Lock::take(file, how)).is_some() {
                remove(old);
            }
        }
        Ok(whole)
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        // The next save need not wait for this.
        self.lock = None;
        remove(&self.path);
    }
}

fn has_only_a_saves_files(save: &Path) -> io::Result<bool> {
    let names = |folder: &Path| -> io::Result<Vec<String>> {
        fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
    };
    let is_number = |text: &str| text.parse::<u64>().is_ok();
    let is_value = |name: &String| matches!(name.split_once('.'), Some((place, "npy" | "masked.npy" | "bin")) if is_number(place));
    for name in names(save)? {
        let is_own = [manifest::FILE, manifest::OBJECTS_FILE].contains(&&*name)
            || name.strip_prefix('n').is_some_and(is_number)
                && names(&save.join(&name))?.iter().all(is_value);
        if !is_own {
            return Ok(false);
        }
    }
    Ok(true)
}

fn make_durably(directory: &Path) -> Result<()> {
    let new = Vec::from_iter(directory.ancestors().take_while(|it| !it.exists()));
    fs::create_dir_all(directory).map_err(|why| cannot_write(directory, &why))?;
    new.into_iter().filter_map(Path::parent).try_for_each(sync_folder)
}

fn lock(directory: &Path) -> Result<Lock> {
    let (path, patience) = (directory.join(LOCK), Wait::at_most(LOCK_WITHIN));
    loop {
        let file = File::options().append(true).create(true).open(&path);
        let file = file.map_err(|why| cannot_write(&path, &why))?;
        match Lock::take(file, FlockOperation::NonBlockingLockExclusive) {
            Some(lock) => return Ok(lock),
            None if patience.has_run_out() => {
                let directory = directory.display();
                return Err(refused(format!(
                    "another save to {directory} is under way; wait for it"
                )));
            }
            None => thread::sleep(TRY_AGAIN_AFTER),
        }
    }
}

/// Whatever is left, the next save removes.
fn remove(folder: &Path) {
    let aside = folder.with_file_name(partial_name());
    _ = fs::rename(folder, &aside).and_then(|()| fs::remove_dir_all(aside));
}
