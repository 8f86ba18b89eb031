//! The small files that a node leaves for the next process at its address. See
//! journal/decisions/notes-for-a-successor.md.
//!
//! Each is beside the socket before the node acts on it. A reboot may empty that folder, so a copy
//! follows to the state directory. That may be a shared disk which hangs, so no vote waits for it.

use std::{
    ffi::OsString,
    fs::{self, DirBuilder, File},
    io,
    net::SocketAddr,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use rustix::fs::{FlockOperation, flock};
use tracing::warn;

use crate::Config;

const STICKY: u32 = 0o1000;

pub struct Notes {
    socket: PathBuf,
    /// In the state directory. It is named for the address alone, so a later cluster uses it again.
    lasting_stem: Option<PathBuf>,
    /// The address, and a short mark of the secret. A note with another key is not for this node.
    key: String,
}

pub struct Note {
    path: PathBuf,
    key: String,
    copier: Option<mpsc::Sender<String>>,
    /// What an earlier process left.
    pub inherited: String,
}

impl Notes {
    pub fn new(config: &Config, address: &str) -> Self {
        let [a, b, c, d, ..] = moorings_tls::derive(&config.secret, &[b"last cluster"]);
        let key = format!("{address}/{:08x}", u32::from_be_bytes([a, b, c, d]));
        let lasting_stem = config.state_directory.as_ref().map(|it| it.join(file_name(address)));
        Self { socket: config.socket.clone(), lasting_stem, key }
    }

    pub fn open(&self, suffix: &str) -> io::Result<Note> {
        let path = with_suffix(&self.socket, suffix);
        let lasting = self.lasting_stem.as_ref().map(|stem| with_suffix(stem, suffix));
        let read = |path: &PathBuf| {
            let text = fs::read_to_string(path).ok()?;
            Some(text.strip_prefix(&self.key)?.strip_prefix(' ')?.to_owned())
        };
        let inherited = read(&path).or_else(|| read(lasting.as_ref()?)).unwrap_or_default();
        let copier = lasting.map(start_copier).transpose()?;
        Ok(Note { path, key: self.key.clone(), copier, inherited })
    }

    /// While this is kept, systemd's cleaner of `/tmp` leaves the socket's folder alone, and so the
    /// secret that a launcher has there. A folder that all users share is not this node's to keep.
    pub fn lock_folder(&self) -> Option<File> {
        let folder = File::open(self.socket.parent()?).ok()?;
        let is_own = folder.metadata().ok()?.mode() & STICKY == 0;
        (is_own && flock(&folder, FlockOperation::NonBlockingLockShared).is_ok()).then_some(folder)
    }
}

impl Note {
    /// `advice` says what the operator must see to, if the note can't be left.
    pub fn write(&self, text: &str, advice: &str) {
        let text = format!("{} {text}", self.key);
        if let Err(error) = replace(&self.path, &text) {
            warn!("can't write {} ({error}); {advice}", self.path.display());
        }
        self.copier.iter().for_each(|copier| _ = copier.send(text.clone()));
    }
}

/// Hosts may share the directory, and each has its own loopback.
fn file_name(address: &str) -> String {
    let is_loopback = address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback());
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let name = if is_loopback { format!("{host}-{address}") } else { address.into() };
    name.replace(|it: char| !it.is_ascii_alphanumeric() && it != '.', "-")
}

fn start_copier(path: PathBuf) -> io::Result<mpsc::Sender<String>> {
    let (sender, texts) = mpsc::channel::<String>();
    let copy = move || {
        let mut has_warned = false;
        while let Ok(text) = texts.recv() {
            if let Err(error) = keep(&path, &texts.try_iter().last().unwrap_or(text))
                && !std::mem::replace(&mut has_warned, true)
            {
                warn!(
                    "can't write {} ({error}), so a reboot makes this node forget its cluster; \
                     give it a --state-directory that it can write",
                    path.display()
                );
            }
        }
    };
    thread::Builder::new().name("notes".into()).spawn(copy).map(|_| sender)
}

fn keep(path: &Path, text: &str) -> io::Result<()> {
    let folder = path.parent().expect("a name was joined to it");
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    replace(path, text)?;
    File::open(path)?.sync_all()?;
    File::open(folder)?.sync_all()
}

fn replace(path: &Path, text: &str) -> io::Result<()> {
    let draft = with_suffix(path, ".new");
    fs::write(&draft, text)?;
    fs::rename(draft, path)
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    OsString::from_iter([path.as_os_str(), suffix.as_ref()]).into()
}
