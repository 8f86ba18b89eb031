//! When the cluster was founded that a process with this socket, address and secret last shared with others.
//!
//! The file only ever refuses an earlier cluster's invitation, so no old state comes back from it.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use tracing::warn;

use super::outlived::{replace, with_suffix};

pub struct LastCluster {
    path: PathBuf,
    /// The address, and a short mark of the secret.
    key: String,
    pub founded_at: Option<Duration>,
}

impl LastCluster {
    pub fn beside(socket: &Path, address: &str, secret: &[u8]) -> Self {
        let [a, b, c, d, ..] = moorings_tls::derive(secret, &[b"last cluster"]);
        let key = format!("{address}/{:08x}", u32::from_be_bytes([a, b, c, d]));
        let path = with_suffix(socket, ".cluster");
        let text = fs::read_to_string(&path).unwrap_or_default();
        let own = text.split_once(' ').filter(|(it, _)| *it == key);
        let founded_at = own.and_then(|(_, ns)| ns.parse().ok()).map(Duration::from_nanos);
        Self { path, key, founded_at }
    }

    pub fn set(&mut self, founded_at: Duration) {
        if self.founded_at.replace(founded_at) != Some(founded_at)
            && let Err(error) =
                replace(&self.path, &format!("{} {}", self.key, founded_at.as_nanos()))
        {
            warn!(
                "can't write {} ({error}); before you restart this node, make sure that those of \
                 any earlier cluster have ended",
                self.path.display()
            );
        }
    }
}
