//! A file beside the socket, with the addresses of the members that this host was last with.
//!
//! It is all that a node leaves for its successor, which consults them before it believes that an
//! empty registry means no cluster. A thread writes it, so that a slow disk holds up nothing.

use std::{
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use moorings_protocol::{Acquaintances, View};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::Config;

#[derive(Serialize, Deserialize)]
struct Contents {
    /// A node that is given another registry is meant for another cluster.
    registry: String,
    members: Acquaintances,
}

pub struct AddressBook {
    latest: Option<Acquaintances>,
    to_write: mpsc::Sender<Acquaintances>,
}

impl AddressBook {
    /// Also gives what the last node at this socket wrote.
    pub fn open(config: &Config) -> io::Result<(Self, Option<Acquaintances>)> {
        let (path, registry) = (beside(&config.socket, ".members"), config.registry_url.clone());
        let found = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let former = found.filter(|found: &Contents| found.registry == registry);
        let (to_write, pending) = mpsc::channel();
        thread::Builder::new().name("address-book".into()).spawn(move || {
            for members in pending {
                if let Err(error) = write(&path, &Contents { registry: registry.clone(), members })
                {
                    warn!("could not note the members in {}: {error}", path.display());
                }
            }
        })?;
        Ok((Self { latest: None, to_write }, former.map(|former| former.members)))
    }

    pub fn note(&mut self, view: &View) {
        let profiles = view.members.values().map(|m| &m.profile).chain(view.absent.values());
        let addresses = profiles.map(|profile| profile.address.clone()).collect();
        let members = Acquaintances { cluster: view.cluster, addresses };
        if self.latest.as_ref() != Some(&members) {
            _ = self.to_write.send(members.clone());
            self.latest = Some(members);
        }
    }
}

fn write(path: &Path, contents: &Contents) -> io::Result<()> {
    let draft = beside(path, ".new");
    _ = fs::remove_file(&draft);
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
    file.write_all(&serde_json::to_vec(contents)?)?;
    fs::rename(draft, path)
}

fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
