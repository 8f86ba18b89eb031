//! Room on the disk: stretches of a few large files, so that a million values need no million descriptors.
//!
//! Invariant: no stretch is ever given out twice. One that is dropped becomes a hole, and a file is
//! closed with its last stretch. Both happen on a thread of their own.

use std::{
    fs::{self, File},
    io,
    num::NonZeroU64,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::{Arc, Mutex, Weak, mpsc},
    thread,
};

use moorings_shm::sums::CHUNK_BYTES;
use rustix::{
    fs::{
        Access, Advice, FallocateFlags, OFlags, StatVfs, access, fadvise, fallocate, fcntl_setfl,
        fstatvfs, statvfs,
    },
    io::Errno,
    process::{Resource, getrlimit},
};

/// Direct I/O needs offsets, lengths and addresses that are multiples of this.
const BLOCK_BYTES: usize = 4096;
/// A file takes no more stretches once it is this long, holes included. One lasting stretch keeps a file
/// open, so that length doubles for every few that are, up to a terabyte.
const FILE_BYTES: u64 = 256 << 20;
const FILES_PER_DOUBLING: usize = 8;
const MOST_DOUBLINGS: usize = 12;
/// Copies leave this much of the disk free, or a sixteenth of a small one. Other programs may need it.
const MARGIN_BYTES: u64 = 64 << 20;

type Place = (Arc<File>, Range<u64>);

pub struct Files {
    directory: PathBuf,
    /// The file system that the directory was on at first.
    device: u64,
    /// Present only where the page cache can't be passed by. That reports a failed write once, to
    /// whoever syncs the file next, so the writers must take turns.
    turn: Option<Arc<Mutex<()>>>,
    /// The files that may be open, and the length of the last, which takes the next stretch.
    open: Mutex<(Vec<Weak<File>>, u64)>,
    to_free: mpsc::Sender<Place>,
}

impl Files {
    /// Fails unless the directory can do all that is needed.
    pub fn new(directory: PathBuf) -> io::Result<Self> {
        // A link to it would dangle if it were removed.
        let directory = fs::canonicalize(directory)?;
        let trial = tempfile::tempfile_in(&directory)?;
        let turn = fcntl_setfl(&trial, OFlags::DIRECT).is_err().then(Arc::default);
        if punch(&trial, &(0..BLOCK_BYTES as u64)) == Err(Errno::OPNOTSUPP) {
            return Err(io::Error::other("its file system can't free part of a file"));
        }
        let (to_free, dropped) = mpsc::channel::<Place>();
        // If a punch fails, the room still comes back when the file is closed.
        let free = move || dropped.into_iter().for_each(|(file, range)| _ = punch(&file, &range));
        thread::Builder::new().name("spill-free".into()).spawn(free)?;
        let device = fs::metadata(&directory)?.dev();
        Ok(Self { directory, device, turn, open: Mutex::default(), to_free })
    }

    /// Takes all the room at once, so that a full disk fails before anything is written.
    pub fn reserve(&self, len: u64) -> io::Result<Stretch> {
        let stretch = self.next_stretch(len)?;
        let require = |len| match room_beyond_margin(&fstatvfs(stretch.file())?) {
            Some(room) if room >= len => Ok(()),
            _ => Err(io::Error::from(Errno::NOSPC)),
        };
        require(len)?;
        stretch.allocate()?;
        // Another thread or node may have counted on the same room.
        require(0)?;
        Ok(stretch)
    }

    fn next_stretch(&self, len: u64) -> io::Result<Stretch> {
        let len = len.next_multiple_of(BLOCK_BYTES as u64);
        let mut open = self.open.lock().expect("nothing here panics");
        let (files, end) = &mut *open;
        let newest = files.last().and_then(Weak::upgrade);
        let (file, start) = match newest.filter(|_| *end < full_length(files.len())) {
            Some(file) => (file, *end),
            None => {
                let file = Arc::new(self.create()?);
                files.retain(|file| file.strong_count() > 0);
                files.push(Arc::downgrade(&file));
                (file, 0)
            }
        };
        *end = start + len;
        drop(open);
        let (turn, to_free) = (self.turn.clone(), self.to_free.clone());
        Ok(Stretch { place: Some((file, start..start + len)), turn, to_free })
    }

    /// Whether the disk takes a new block, and gives it back. That may be one of the margin's.
    pub fn passes_trial(&self) -> bool {
        let [mut block, mut back] = [Buffer::default(), Buffer::default()];
        block.resize(BLOCK_BYTES);
        back.resize(BLOCK_BYTES);
        // A block that was never written reads as zeros.
        block.bytes().fill(0xa5);
        let trial =
            self.next_stretch(BLOCK_BYTES as u64).and_then(|new| new.allocate().map(|()| new));
        trial.is_ok_and(|new| new.write(0, &mut block).is_ok() && new.read(0, &mut back).is_ok())
            && block.bytes() == back.bytes()
    }

    /// Beyond the margin. `None` if no file could be made there.
    pub fn free_bytes(&self) -> Option<u64> {
        let directory = self.nearest_on_its_disk()?;
        access(&directory, Access::WRITE_OK).ok()?;
        room_beyond_margin(&statvfs(directory).ok()?)
    }

    /// It always looks empty, so a cleaner may have removed it. But a disk that was unmounted is not
    /// replaced by the one beneath.
    fn remake_directory(&self) -> io::Result<()> {
        self.nearest_on_its_disk().map_or(Ok(()), |_| fs::create_dir_all(&self.directory))
    }

    /// The directory, or the nearest above it that exists.
    fn nearest_on_its_disk(&self) -> Option<PathBuf> {
        let (nearest, found) =
            self.directory.ancestors().find_map(|it| Some((it, it.metadata().ok()?)))?;
        (found.dev() == self.device).then(|| nearest.into())
    }

    fn create(&self) -> io::Result<File> {
        self.remake_directory()?;
        let file = tempfile::tempfile_in(&self.directory)?;
        if self.turn.is_none() {
            fcntl_setfl(&file, OFlags::DIRECT)?;
        }
        Ok(file)
    }
}

/// To write beyond the limit on a file's size would end the node.
fn full_length(open_files: usize) -> u64 {
    let length = FILE_BYTES << (open_files / FILES_PER_DOUBLING).min(MOST_DOUBLINGS);
    length.min(getrlimit(Resource::Fsize).current.map_or(u64::MAX, |most| FILE_BYTES.max(most / 2)))
}

/// `None` if not even the margin is free.
fn room_beyond_margin(disk: &StatVfs) -> Option<u64> {
    let [free, all] =
        [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    // Some file systems give no size.
    if all == 0 { Some(u64::MAX) } else { free.checked_sub(MARGIN_BYTES.min(all / 16)) }
}

fn punch(file: &File, range: &Range<u64>) -> rustix::io::Result<()> {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    fallocate(file, flags, range.start, range.end - range.start)
}

pub struct Stretch {
    /// Absent only while it is dropped.
    place: Option<Place>,
    turn: Option<Arc<Mutex<()>>>,
    to_free: mpsc::Sender<Place>,
}

impl Stretch {
    fn allocate(&self) -> io::Result<()> {
        let (file, range) = self.place.as_ref().expect("it has not been dropped");
        match fallocate(file, FallocateFlags::empty(), range.start, range.end - range.start) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns once the disk has the chunk.
    pub fn write(&self, index: usize, chunk: &mut Buffer) -> io::Result<()> {
        let turn = self.turn.as_ref().map(|turn| turn.lock());
        self.file().write_all_at(chunk.blocks(), self.offset_of(index))?;
        if turn.is_some() {
            self.file().sync_data()?;
            fadvise(self.file(), 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    pub fn read(&self, index: usize, chunk: &mut Buffer) -> io::Result<()> {
        self.file().read_exact_at(chunk.blocks(), self.offset_of(index))?;
        if self.turn.is_some() {
            // Otherwise the next check would see only the page cache.
            let len = NonZeroU64::new(chunk.blocks().len() as u64);
            _ = fadvise(self.file(), self.offset_of(index), len, Advice::DontNeed);
        }
        Ok(())
    }

    fn file(&self) -> &File {
        &self.place.as_ref().expect("it has not been dropped").0
    }

    fn offset_of(&self, index: usize) -> u64 {
        self.place.as_ref().expect("it has not been dropped").1.start + (index * CHUNK_BYTES) as u64
    }
}

impl Drop for Stretch {
    fn drop(&mut self) {
        self.place.take().into_iter().for_each(|place| _ = self.to_free.send(place));
    }
}

/// One chunk, at an address that suits direct I/O.
#[derive(Default)]
pub struct Buffer {
    room: Vec<u8>,
    len: usize,
}

impl Buffer {
    /// Its bytes are then whatever was there.
    pub fn resize(&mut self, len: usize) {
        self.room.resize(self.room.len().max(len + 2 * BLOCK_BYTES), 0);
        self.len = len;
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        let len = self.len;
        &mut self.blocks()[..len]
    }

    fn blocks(&mut self) -> &mut [u8] {
        let start = self.room.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.room[start..][..self.len.next_multiple_of(BLOCK_BYTES)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lasting_copy_in_every_256_mib_of_a_terabyte_needs_few_descriptors() {
        let files = Files::new(std::env::temp_dir()).unwrap();
        let mut lasting = Vec::new();
        let mut descriptors = std::collections::BTreeSet::new();
        for _ in 0..4096 {
            let stretch = files.next_stretch(1).unwrap();
            descriptors.insert(std::os::fd::AsRawFd::as_raw_fd(stretch.file()));
            assert!(descriptors.len() < 100);
            lasting.push(stretch);
            files.next_stretch(256 << 20).unwrap();
        }
        let (last, mut chunk) = (lasting.last().unwrap(), Buffer::default());
        chunk.resize(1);
        last.write(0, &mut chunk).and_then(|()| last.read(0, &mut chunk)).unwrap();
    }

    #[test]
    fn a_file_system_without_direct_io_will_do() {
        let files =
            Files { turn: Some(Arc::default()), ..Files::new(std::env::temp_dir()).unwrap() };
        let (stretch, mut chunk) = (files.reserve(4).unwrap(), Buffer::default());
        chunk.resize(4);
        chunk.bytes().copy_from_slice(b"tide");
        stretch.write(0, &mut chunk).unwrap();
        chunk.bytes().fill(0);
        stretch.read(0, &mut chunk).unwrap();
        assert_eq!(chunk.bytes(), b"tide");
    }
}
