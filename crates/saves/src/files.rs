//! Writing and reading one file of a save, with its checksum.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    num::NonZeroU64,
    ops::Deref,
    os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Mutex,
};

use crc32fast::Hasher;
use moorings_client::{
    Error, ErrorKind, Result, Worker,
    layers::{Filling, no_memory},
};
use moorings_ipc::MAX_INLINE_BODY;
use moorings_shm::{Piece, stripes};
use rustix::{
    fs::{Advice, fadvise},
    process::{Resource, getrlimit},
};

use super::{
    UNTIL_CLOSED, in_parallel,
    manifest::{FAILS_CHECKSUM, OBJECTS_FILE, Stored, damaged},
    progress::{awaiting_node, note_step, syncing},
    scribe::{Payload, THREADS},
};

/// Still in the cache when it is summed.
const STEP_BYTES: usize = 256 << 10;

/// The disk is set to work after each of these, and not only by the sync at the end.
const WRITE_BACK_BYTES: usize = 8 << 20;

/// No sync has more than this to wait for, or a slow disk would pass for one that hangs.
const SYNC_BYTES: u64 = 64 << 20;

/// A load unpickles, so whatever the umask, only its owner may change a save.
pub(super) fn folder_maker() -> fs::DirBuilder {
    let mut maker = fs::DirBuilder::new();
    maker.mode(0o755);
    maker
}

/// Files that are synced together, so that the disk has them all to work on at once.
#[derive(Default)]
pub(super) struct Batch(Vec<(File, PathBuf)>);

impl Batch {
    /// Makes a new file, and gives its checksum. If the source of the runs fails, no file is left.
    pub fn write(
        &mut self,
        path: PathBuf,
        header: &[u8],
        runs: impl IntoIterator<Item = Result<impl Deref<Target = [u8]>>>,
    ) -> Result<u32> {
        if self.0.len() >= files_at_once() {
            self.sync()?;
        }
        let failed = |why| cannot_write(&path, &why);
        let mut writing = Writing::create(&path).map_err(failed)?;
        writing.append(header).map_err(failed)?;
        for run in runs {
            let run = run.inspect_err(|_| _ = fs::remove_file(&path))?;
            writing.append(&run).map_err(failed)?;
        }
        let Writing { file, sum, .. } = writing;
        _ = fadvise(&file, 0, None, Advice::DontNeed);
        self.0.push((file, path));
        Ok(sum.finalize())
    }

    pub fn sync(&mut self) -> Result<()> {
        self.0.drain(..).try_for_each(|(file, path)| sync(&file, &path))
    }
}

/// How many files each of a scribe's threads may have open. Half of the limit is left for all else.
pub(super) fn files_at_once() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
    (limit / 2 / THREADS).max(1)
}

struct Writing {
    file: File,
    sum: Hasher,
    written: u64,
    synced: u64,
}

impl Writing {
    fn create(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create_new(true).mode(0o644).open(path)?;
        Ok(Self { file, sum: Hasher::new(), written: 0, synced: 0 })
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Self { file, sum, written, synced } = self;
        for run in bytes.chunks(WRITE_BACK_BYTES) {
            for step in run.chunks(STEP_BYTES) {
                sum.update(step);
                file.write_all(step)?;
                note_step();
            }
            if run.len() == WRITE_BACK_BYTES {
                _ = fadvise(&*file, *written, NonZeroU64::new(run.len() as u64), Advice::DontNeed);
            }
            *written += run.len() as u64;
            if *written - *synced > SYNC_BYTES {
                syncing(|| file.sync_data())?;
                *synced = *written;
            }
        }
        Ok(())
    }
}

fn sync(file: &File, path: &Path) -> Result<()> {
    syncing(|| file.sync_all()).map_err(|why| cannot_write(path, &why))
}

pub(super) fn write_synced(path: &Path, bytes: &[u8]) -> Result<u32> {
    let mut batch = Batch::default();
    batch.write(path.into(), &[], [Ok(bytes)]).and_then(|sum| batch.sync().map(|()| sum))
}

pub(super) fn sync_folder(path: &Path) -> Result<()> {
    sync(&File::open(path).map_err(|why| cannot_write(path, &why))?, path)
}

pub(super) fn cannot_write(path: &Path, why: &io::Error) -> Error {
    let advice = match why.kind() {
        io::ErrorKind::NotFound => "save to a directory that all hosts share, at the same path",
        _ => "make room, or save to another directory",
    };
    Error::new(ErrorKind::NotSaved, format!("can't write {} ({why}); {advice}", path.display()))
}

/// Follows no link, since that could lead out of the save.
pub(super) fn open(save: &Path, file: &str) -> Result<File> {
    let failed = |why| cannot_read(save, file, &why);
    let mut steps = Vec::from_iter(Path::new(file).ancestors().enumerate());
    steps.pop();
    for (height, step) in steps.into_iter().rev() {
        let found = fs::symlink_metadata(save.join(step)).map_err(failed)?;
        if !(if height == 0 { found.is_file() } else { found.is_dir() }) {
            return Err(damaged(save, file, "is not a plain file inside it"));
        }
    }
    File::open(save.join(file)).map_err(failed)
}

pub(super) fn read(save: &Path, file: &str) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open(save, file)?.read_to_end(&mut bytes).map_err(|why| cannot_read(save, file, &why))?;
    Ok(bytes)
}

pub(super) fn read_payload(save: &Path, objects: &File, payload: &Payload) -> Result<Vec<u8>> {
    let mut bytes = vec![0; payload.nbytes];
    for (at, step) in (payload.offset..).step_by(STEP_BYTES).zip(bytes.chunks_mut(STEP_BYTES)) {
        objects.read_exact_at(step, at).map_err(|why| cannot_read(save, OBJECTS_FILE, &why))?;
        note_step();
    }
    let is_sound = crc32fast::hash(&bytes) == payload.crc32;
    is_sound.then_some(bytes).ok_or_else(|| damaged(save, OBJECTS_FILE, FAILS_CHECKSUM))
}

fn cannot_read(save: &Path, file: &str, why: &io::Error) -> Error {
    match why.kind() {
        io::ErrorKind::NotFound => {
            damaged(save, file, "is missing, or this host does not share the disk")
        }
        _ => {
            let path = save.join(file);
            Error::new(
                ErrorKind::Unavailable,
                format!("can't read {} ({why}); check the disk", path.display()),
            )
        }
    }
}

/// A value's file, of the right length.
pub(super) struct Opened<'a> {
    save: &'a Path,
    stored: &'a Stored,
    file: File,
}

impl<'a> Opened<'a> {
    pub fn new(save: &'a Path, stored: &'a Stored) -> Result<Self> {
        let file = open(save, &stored.file)?;
        let len = file.metadata().map_err(|why| cannot_read(save, &stored.file, &why))?.len();
        let expected = stored.nbytes.saturating_add(stored.offset.into());
        if len != expected {
            return Err(damaged(
                save,
                &stored.file,
                &format!("has {len} bytes, and not {expected}"),
            ));
        }
        _ = fadvise(&file, 0, NonZeroU64::new(STEP_BYTES as u64), Advice::WillNeed);
        Ok(Self { save, stored, file })
    }

    /// Returns once the file has been checked. A long one is read straight into the store, while its
    /// backup follows.
    pub fn start_put<'w>(
        &self,
        worker: &'w Worker,
        meta: &[u8],
        site: &str,
    ) -> Result<Filling<'w>> {
        let Stored { offset, nbytes, .. } = self.stored;
        let mut sum = Hasher::new();
        self.read_at(0, &mut vec![0; *offset as usize], &mut sum)?;
        if *nbytes <= MAX_INLINE_BODY as u64 {
            let mut bytes = vec![0; *nbytes as usize];
            self.read_at(u64::from(*offset), &mut bytes, &mut sum)?;
            self.check(sum)?;
            // It needs no allowance, since the employer bounds what a scribe has under way.
            return Filling::of_short(worker, bytes, site);
        }
        let mut put =
            awaiting_node(|| Filling::of_long(worker, *nbytes, meta, site, UNTIL_CLOSED))?;
        let (room, tell) = put.to_write();
        let read_stripe = |first: u64, stripe: Piece| {
            let (mut end, mut sum) = (first, Hasher::new());
            for piece in stripe.split(stripes::UNIT_BYTES) {
                let mut read = Ok(());
                let fill = |place: &mut [u8]| {
                    read = self.read_at(u64::from(*offset) + end, place, &mut sum);
                    end += place.len() as u64;
                };
                worker.check().and_then(|()| piece.fill(fill).map_err(no_memory))?;
                read.map(|()| tell(first..end))?;
            }
            Ok(sum)
        };
        let stripe_len = stripes::len_for(*nbytes as usize);
        let all = (0..).step_by(stripe_len).zip(room.split(stripe_len));
        let all = Vec::from_iter(all.map(|(first, stripe)| (first, Mutex::new(Some(stripe)))));
        let sums = in_parallel(all.len(), &all, |(first, stripe)| {
            let stripe = stripe.lock().ok().and_then(|mut it| it.take());
            read_stripe(*first, stripe.expect("each is read once"))
        })?;
        sums.iter().for_each(|next| sum.combine(next));
        drop((all, tell));
        self.check(sum).map(|()| put)
    }

    pub fn check_every_byte(&self) -> Result<()> {
        let (len, mut sum) = (self.stored.nbytes + u64::from(self.stored.offset), Hasher::new());
        let mut step = Vec::new();
        for at in (0..len).step_by(STEP_BYTES) {
            step.resize((len - at).min(STEP_BYTES as u64) as usize, 0);
            self.read_at(at, &mut step, &mut sum)?;
        }
        self.check(sum)
    }

    fn read_at(&self, start: u64, place: &mut [u8], sum: &mut Hasher) -> Result<()> {
        for (at, step) in (start..).step_by(STEP_BYTES).zip(place.chunks_mut(STEP_BYTES)) {
            self.file
                .read_exact_at(step, at)
                .map_err(|why| cannot_read(self.save, &self.stored.file, &why))?;
            sum.update(step);
            note_step();
        }
        Ok(())
    }

    fn check(&self, sum: Hasher) -> Result<()> {
        let wrong = || damaged(self.save, &self.stored.file, FAILS_CHECKSUM);
        (sum.finalize() == self.stored.crc32).then_some(()).ok_or_else(wrong)
    }
}
