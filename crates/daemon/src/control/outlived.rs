//! The generations that processes with this socket have left voters behind in. See journal/later-generations.md.
//!
//! A restart proves the last process dead only until the machine boots again, so the file need not last longer.

use std::{
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
};

use tracing::warn;

const MOST_KEPT: usize = 4096;

pub struct Outlived {
    path: PathBuf,
    pub generations: Vec<u64>,
}

impl Outlived {
    pub fn beside(socket: &Path) -> Self {
        let path = with_suffix(socket, ".recovered");
        let text = fs::read_to_string(&path).unwrap_or_default();
        Self { generations: text.lines().filter_map(|line| line.parse().ok()).collect(), path }
    }

    pub fn add(&mut self, generation: u64) {
        if self.generations.last() == Some(&generation) {
            return;
        }
        self.generations.push(generation);
        self.generations.drain(..self.generations.len().saturating_sub(MOST_KEPT));
        if let Err(error) = self.write() {
            warn!(
                "can't write {} ({error}); before you restart this node, make sure that those \
                 which the recovery left out have ended",
                self.path.display()
            );
        }
    }

    fn write(&self) -> io::Result<()> {
        replace(&self.path, &String::from_iter(self.generations.iter().map(|id| format!("{id}\n"))))
    }
}

pub fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = with_suffix(path, ".new");
    fs::write(&draft, text)?;
    fs::rename(draft, path)
}

pub fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    OsString::from_iter([path.as_os_str(), suffix.as_ref()]).into()
}
