//! The directory that holds saves.
//!
//! Invariant: a folder called `save-N` is whole. It gets that name by one rename, once all in it is synced,
//! and loses it by another before anything in it is removed. That does not rest on the lock, which some
//! shared disks lack: a writer whose folder has been renamed away can only fail.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use moorings_client::{Error, ErrorKind, Result, Wait, layers::refused};
use moorings_types::ClusterId;
use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
};

use super::{
    files::{cannot_write, folder_maker, sync_folder},
    manifest,
    progress::{Standstill, note_step},
    pulse::{self, Pulse},
    random_id, remark,
};

pub(super) const LOCK: &str = "moorings.lock";
const WHOLE: &str = "save-";
const ASIDE: &str = "aside-";
const PARTIAL: &str = "partial-";
const SALVAGED: &str = "salvaged-";

/// A save that was given up a moment ago may still be clearing up.
const LOCK_WITHIN: Duration = Duration::from_secs(1);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(20);

/// If the lock's holder has written nothing for so long, a last save takes the lock, and a job does not start.
const STUCK_AFTER: Duration = Duration::from_secs(60);
const WATCH_AT_START_FOR: Duration = Duration::from_secs(20);
/// A last save may have only 30 s in all.
const WATCH_AT_END_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Listing {
    /// The newest is last.
    pub saves: Vec<(u64, PathBuf)>,
    /// Whole too, but loaded only by their own paths.
    pub aside: Vec<(u64, PathBuf)>,
    /// Whole too, but perhaps not as their jobs left the names. While there is one, the directory does not load.
    pub salvaged: Vec<PathBuf>,
    pub partial: Vec<PathBuf>,
    foreign: Vec<String>,
}

impl Listing {
    pub fn of(directory: &Path) -> Result<Self> {
        let mut found = Self::default();
        match found.add_entries(directory) {
            Err(why) if why.kind() != io::ErrorKind::NotFound => Err(refused(format!(
                "can't list {} ({why}); name a directory of yours",
                directory.display()
            ))),
            _ => match directory.ancestors().find(|it| is_dangling(it)) {
                Some(link) => Err(refused(format!(
                    "{} is a link to nothing; mount its disk, or make what it leads to",
                    link.display()
                ))),
                None => Ok(found),
            },
        }
    }

    fn add_entries(&mut self, directory: &Path) -> io::Result<()> {
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            let number_after = |kind| {
                let number = name.strip_prefix(kind)?.parse::<u32>().ok()?.into();
                (numbered(kind, number) == name).then_some(number)
            };
            if let Some(number) = number_after(WHOLE) {
                self.saves.push((number, path));
            } else if let Some(number) = number_after(ASIDE) {
                self.aside.push((number, path));
            } else if has_id_after(SALVAGED, &name) {
                self.salvaged.push(path);
            } else if is_partial(&name) {
                self.partial.push(path);
            } else if name != LOCK && !name.starts_with('.') {
                // File browsers and NFS leave hidden files about.
                self.foreign.push(name);
            }
        }
        self.saves.sort();
        self.aside.sort();
        Ok(())
    }

    /// Only a person can say whether a salvaged save is better than those before it.
    pub fn check_has_no_salvage(&self, directory: &Path) -> Result<()> {
        self.salvaged.first().map_or(Ok(()), |path| {
            Err(refused(format!(
                "nothing is loaded from {}, since a salvage has left {}. \
                 That may lack the run's latest changes, or some names; load it by its own path to \
                 check. To go on from it, rename it to {}. To go on without it, remove it",
                directory.display(),
                path.display(),
                directory.join(next_name(WHOLE, &self.saves)).display()
            )))
        })
    }

    /// Why there is nothing to load. What is not empty must not pass for that, or a job would start afresh.
    pub fn emptiness(&self, directory: &Path) -> Option<Error> {
        if !self.saves.is_empty() || !self.foreign.is_empty() {
            return None;
        }
        let none = format!("there is no save in {}", directory.display());
        if let Some((_, path)) = self.aside.last() {
            let path = path.display();
            return Some(refused(format!(
                "{none} but {path}; load that path itself, or remove it"
            )));
        }
        let but =
            if self.partial.is_empty() { "" } else { ", but only a partial one, never finished" };
        Some(Error::new(ErrorKind::NotFound, format!("{none}{but}; check the path")))
    }
}

fn is_dangling(path: &Path) -> bool {
    // With a slash at its end, the link would be followed.
    path.components().as_path().is_symlink() && !path.exists()
}

fn numbered(kind: &str, number: u64) -> String {
    format!("{kind}{number:06}")
}

fn next_name(kind: &str, earlier: &[(u64, PathBuf)]) -> String {
    numbered(kind, earlier.last().map_or(1, |(last, _)| last + 1))
}

pub(super) fn is_partial(name: &str) -> bool {
    has_id_after(PARTIAL, name)
}

fn has_id_after(kind: &str, name: &str) -> bool {
    name.strip_prefix(kind).is_some_and(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
}

fn salvaged_name(cluster: ClusterId) -> String {
    format!("{SALVAGED}{cluster}")
}

/// For when that cluster has been saved after all.
pub(super) fn retire_salvage(directory: &Path, cluster: ClusterId) {
    let path = directory.join(salvaged_name(cluster));
    if path.exists() {
        retire_despite_readers(&[path]);
    }
}

fn partial_name() -> String {
    format!("{PARTIAL}{}", random_id())
}

/// Comes before a save, so that not even the lock is left in somebody else's directory.
pub(super) fn check_is_for_saves(directory: &Path) -> Result<()> {
    Listing::of(directory)?.foreign.first().map_or(Ok(()), |name| {
        Err(refused(format!(
            "{} has something else in it, {name:?}; give saves a directory of their own",
            directory.display()
        )))
    })
}

/// It may hold on this host only, or on none, with no sign of that. So it proves that somebody is there, but
/// never that nobody is. It is let go of even if a forked child has the file open.
pub(super) struct Lock {
    file: File,
}

impl Lock {
    /// `None` if another has it. On a disk that has no locks, everybody gets one.
    fn take(file: File, how: FlockOperation) -> Option<Self> {
        (flock(&file, how) != Err(Errno::WOULDBLOCK)).then(|| Self { file })
    }

    /// Keeps later saves from removing this one.
    pub fn to_read(save: &Path) -> Option<Self> {
        let manifest = super::files::open(save, manifest::FILE).ok()?;
        Self::take(manifest, FlockOperation::NonBlockingLockShared)
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        _ = flock(&self.file, FlockOperation::Unlock);
    }
}

/// What to do if another save is under way.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum IfBusy {
    Refuse,
    /// But a program must not fail for its own launcher's early save. It takes that one's place if it
    /// saves all the names, and otherwise waits for it.
    RefuseOthers {
        cluster: ClusterId,
        has_all_names: bool,
    },
    Wait,
    /// As that cluster's early save.
    WaitAsEarly(ClusterId),
}

/// A save that is being written. Dropping it removes it.
pub(super) struct Unfinished {
    pub path: PathBuf,
    pub earlier: Listing,
    lock: Option<(Option<Pulse>, Lock)>,
}

impl Unfinished {
    pub fn begin(directory: &Path, if_busy: IfBusy) -> Result<Self> {
        make_durably(directory)?;
        let lock = lock(directory, if_busy)?;
        let early = if let IfBusy::WaitAsEarly(cluster) = if_busy { Some(cluster) } else { None };
        let pulse = Pulse::start(&lock.file, early);
        let path = directory.join(partial_name());
        let clear = || {
            let partial = Listing::of(directory)?.partial;
            partial.iter().filter(|it| **it != path).for_each(|abandoned| remove(abandoned));
            Listing::of(directory)
        };
        // Once for the room, and again for whoever has begun meanwhile: any later one will fail this.
        clear()?;
        folder_maker().create(&path).map_err(|why| cannot_write(&path, &why))?;
        Ok(Self { earlier: clear()?, path, lock: Some((pulse, lock)) })
    }

    /// Every file and inner folder must have been synced.
    pub fn commit(&self) -> Result<PathBuf> {
        self.rename(&next_name(WHOLE, &self.earlier.saves))
    }

    pub fn path_if_committed(&self) -> PathBuf {
        self.path.with_file_name(next_name(WHOLE, &self.earlier.saves))
    }

    /// Like [`Self::commit`], but a load of the directory passes over it.
    pub fn set_aside(&self) -> Result<PathBuf> {
        self.rename(&next_name(ASIDE, &self.earlier.aside))
    }

    /// The same, but a load of the directory is refused.
    pub fn leave_as_salvage(&self, cluster: ClusterId) -> Result<PathBuf> {
        retire_salvage(&self.path.with_file_name(""), cluster);
        self.rename(&salvaged_name(cluster))
    }

    fn rename(&self, name: &str) -> Result<PathBuf> {
        let whole = self.path.with_file_name(name);
        sync_folder(&self.path)?;
        fs::rename(&self.path, &whole).map_err(|why| cannot_write(&whole, &why))?;
        sync_folder(&whole.with_file_name("")).map(|()| whole)
    }
}

/// Removes these saves, but none in which somebody has left a file. One that is being loaded goes next time.
pub(super) fn retire(saves: &[PathBuf]) {
    for old in saves {
        let how = FlockOperation::NonBlockingLockExclusive;
        if !is_removable(old) {
            remark(&format!("{} stays, since it has a file that no save wrote", old.display()));
        } else if open_to_write(old).and_then(|file| Lock::take(file, how)).is_some() {
            remove(old);
        }
    }
}

/// Takes these saves out of the directory's loads. One that is being loaded goes next time.
pub(super) fn set_aside(saves: &[PathBuf]) {
    let rename = |old: &Path| {
        let _lock = Lock::take(open_to_write(old)?, FlockOperation::NonBlockingLockExclusive)?;
        let new = old.with_file_name(next_name(ASIDE, &Listing::of(old.parent()?).ok()?.aside));
        fs::rename(old, &new).ok().map(|()| new)
    };
    for (old, new) in saves.iter().filter_map(|old| Some((old, rename(old)?))) {
        let (old, new) = (old.display(), new.display());
        remark(&format!("{old} was not loaded, and is now {new}; remove it if you don't need it"));
    }
}

/// Like [`retire`], even if one is being loaded. Whoever can read a save can lock it, and for any time.
pub(super) fn retire_despite_readers(saves: &[PathBuf]) {
    saves
        .iter()
        .filter(|it| is_removable(it) && open_to_write(it).is_some())
        .for_each(|it| remove(it));
}

/// Fails for another user's save.
fn open_to_write(save: &Path) -> Option<File> {
    File::options().write(true).open(save.join(manifest::FILE)).ok()
}

pub(super) fn is_removable(save: &Path) -> bool {
    has_only_a_saves_files(save).unwrap_or(false)
}

/// The lengths of its files, as far as they can be read.
fn bytes_in(folder: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| {
        let found = entry.metadata().inspect(|_| note_step()).ok()?;
        Some(if found.is_dir() { bytes_in(&entry.path()) } else { found.len() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(bytes).sum()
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
        let is_own = [manifest::FILE, manifest::OUTLINE_FILE, manifest::OBJECTS_FILE]
            .contains(&&*name)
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
    folder_maker()
        .recursive(true)
        .create(directory)
        .map_err(|why| cannot_write(directory, &why))?;
    new.into_iter().filter_map(Path::parent).try_for_each(sync_folder)
}

fn lock(directory: &Path, if_busy: IfBusy) -> Result<Lock> {
    let path = directory.join(LOCK);
    if matches!(if_busy, IfBusy::Wait | IfBusy::WaitAsEarly(_)) {
        match await_turn(directory, WATCH_AT_END_FOR)? {
            Some(lock) => return Ok(lock),
            None => {
                remark(&format!("{}, so this goes ahead", stuck(directory)));
                fs::remove_file(&path).map_err(|why| cannot_write(&path, &why))?;
            }
        }
    }
    let taken = lock_soon(&path).map_err(|why| cannot_write(&path, &why))?;
    if let (None, IfBusy::RefuseOthers { cluster, has_all_names }) = (&taken, if_busy)
        && pulse::is_early_save_of(&path, cluster)
    {
        if !has_all_names {
            return lock(directory, IfBusy::Wait);
        }
        // Its folder is then renamed away, so it can only fail.
        fs::remove_file(&path).map_err(|why| cannot_write(&path, &why))?;
        return lock(directory, IfBusy::Refuse);
    }
    taken.ok_or_else(|| refused(format!("{}; wait for it", busy(directory))))
}

fn stuck(directory: &Path) -> String {
    format!("{}, but has written nothing for {STUCK_AFTER:?}", busy(directory))
}

fn busy(directory: &Path) -> String {
    format!("another save to {} is under way", directory.display())
}

/// `None` if another save has the lock, and is stuck. Only its growth and its beats tell a save
/// on another host from what a killed one left, so those are watched for so long.
fn await_turn(directory: &Path, watch_for: Duration) -> Result<Option<Lock>> {
    let (path, mut standstill) = (directory.join(LOCK), Standstill::new());
    let (mut at_first, mut has_said) = (None, false);
    let mut silence = Standstill::new();
    loop {
        let lock = lock_soon(&path).map_err(|why| cannot_write(&path, &why))?;
        let partial = Listing::of(directory)?.partial;
        if lock.is_some() && (partial.is_empty() || pulse::has_ended_here(&path)) {
            return Ok(lock);
        }
        let written = partial.iter().map(|it| bytes_in(it)).sum();
        let beaten_at = lock.as_ref().and_then(|it| it.file.metadata().ok()).map(|it| it.mtime());
        let lives = (written, beaten_at) != *at_first.get_or_insert((written, beaten_at));
        if (lock.is_none() || lives) && !std::mem::replace(&mut has_said, true) {
            remark(&format!("waiting, since {}", busy(directory)));
        }
        let still_for = standstill.length_at(written);
        if still_for > STUCK_AFTER {
            return Ok(None);
        }
        if lock.is_some() {
            if silence.length_at(beaten_at.unwrap_or(0) as u64).min(still_for) > watch_for {
                return Ok(lock);
            }
            thread::sleep(LOCK_WITHIN);
        }
        note_step();
    }
}

/// Makes the directory. A job that loaded it before a save had ended would start from the one before.
pub(super) fn await_any_save(directory: &Path) -> Result<()> {
    make_durably(directory)?;
    let turn = await_turn(directory, WATCH_AT_START_FOR)?;
    let _lock =
        turn.ok_or_else(|| refused(format!("{}; wait for it, or end it", stuck(directory))))?;
    if let Some(partial) = Listing::of(directory)?.partial.pop()
        && let Some(host) = pulse::host_if_alive(&directory.join(LOCK))
    {
        return Err(refused(format!(
            "{}, but is suspended; wait for it, end its process on {host}, or remove {}",
            busy(directory),
            partial.display()
        )));
    }
    Ok(())
}

/// Lends a new folder that saves pass over, so that neither disturbs the other.
pub(super) fn with_scratch(directory: &Path, work: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let path = directory.join(format!(".check-{}", random_id()));
    folder_maker().create(&path).map_err(|why| cannot_write(&path, &why))?;
    let outcome = work(&path);
    _ = fs::remove_dir_all(path);
    outcome
}

fn lock_soon(path: &Path) -> io::Result<Option<Lock>> {
    // Whoever can open it can lock it, so others may only if they can write to the directory.
    let allowed = 0o600 | fs::metadata(path.with_file_name(""))?.permissions().mode() & 0o022;
    let patience = Wait::at_most(LOCK_WITHIN);
    loop {
        let file = File::options().append(true).create(true).mode(allowed).open(path)?;
        let mode = file.metadata()?.permissions().mode();
        _ = file.set_permissions(Permissions::from_mode(mode & allowed));
        match Lock::take(file, FlockOperation::NonBlockingLockExclusive) {
            None if !patience.has_run_out() => thread::sleep(TRY_AGAIN_AFTER),
            lock => return Ok(lock),
        }
    }
}

/// Whatever is left, the next save removes.
fn remove(folder: &Path) {
    let doomed = folder.with_file_name(partial_name());
    if fs::rename(folder, &doomed).is_ok() {
        for share in fs::read_dir(&doomed).into_iter().flatten().flatten() {
            // A link may lead to a save that is somebody else's.
            if !doomed.is_symlink() {
                _ = fs::remove_dir_all(share.path());
            }
            note_step();
        }
        _ = fs::remove_dir_all(doomed);
    }
}
