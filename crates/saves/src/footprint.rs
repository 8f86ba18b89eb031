//! What a save takes of its disk. A small value takes a whole block and an inode, which is far more than its bytes.

use std::{fs, iter::Sum, os::unix::fs::MetadataExt, path::Path};

use super::{lineage::Found, progress::note_step};

/// The unit of `st_blocks`, on every disk.
const BLOCK_BYTES: u64 = 512;

#[derive(Clone, Copy)]
pub(super) struct Footprint {
    pub nbytes: u64,
    /// Folders count too.
    files: u64,
}

impl Footprint {
    pub const NONE: Self = Self { nbytes: 0, files: 0 };

    /// That of a file, or of a folder with all that can be read in it.
    pub fn of(path: &Path) -> Self {
        let Ok(found) = fs::symlink_metadata(path) else { return Self::NONE };
        note_step();
        let own = Self { nbytes: found.blocks() * BLOCK_BYTES, files: 1 };
        let entries = found.is_dir().then(|| fs::read_dir(path).ok()).flatten();
        entries.into_iter().flatten().flatten().map(|it| Self::of(&it.path())).chain([own]).sum()
    }

    /// The same, without the values that only the names which are not taken hold.
    pub fn of_part(save: &Found, taken: &[bool]) -> Self {
        let values = &save.manifest.values;
        let mut is_held = vec![false; values.len()];
        let names = save.manifest.names.iter().zip(taken).filter(|(_, is_taken)| **is_taken);
        let objects = names.flat_map(|(name, _)| name.objects());
        objects.flat_map(|it| &it.handles).for_each(|&at| is_held[at] = true);
        for (at, value) in values.iter().enumerate().rev() {
            value.handles.iter().for_each(|&inner| is_held[inner] |= is_held[at]);
        }
        let others = values.iter().zip(is_held).filter(|(_, is_held)| !is_held);
        let others: Self = others.map(|(it, _)| Self::of(&save.path.join(&it.stored.file))).sum();
        // With a `.` at its end, a link to the save is followed.
        let all = Self::of(&save.path.join("."));
        Self {
            nbytes: all.nbytes.saturating_sub(others.nbytes),
            files: all.files.saturating_sub(others.files),
        }
    }

    /// Why the directory could not take as much again, even once `spare` had been removed.
    pub fn lack(self, directory: &Path, spare: Self) -> Option<String> {
        let disk = rustix::fs::statvfs(directory).ok()?;
        let nbytes = disk.f_bavail.saturating_mul(disk.f_frsize).saturating_add(spare.nbytes);
        let files = disk.f_favail.saturating_add(spare.files);
        let both = [
            ("bytes", disk.f_blocks, nbytes, self.nbytes),
            ("files", disk.f_files, files, self.files),
        ];
        // Some disks give no total.
        let (what, _, room, took) =
            both.into_iter().find(|&(_, total, room, took)| total > 0 && room < took)?;
        Some(format!("has room for {room} more {what}, and its last save took {took}"))
    }
}

impl Sum for Footprint {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::NONE, |a, b| Self { nbytes: a.nbytes + b.nbytes, files: a.files + b.files })
    }
}
