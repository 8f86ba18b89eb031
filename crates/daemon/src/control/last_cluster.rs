//! When the cluster was founded that a process with this socket and address last shared with other nodes.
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
    address: String,
    pub founded_at: Option<Duration>,
}

impl LastCluster {
    pub fn beside(socket: &Path, address: &str) -> Self {
        let path = with_suffix(socket, ".cluster");
        let text = fs::read_to_string(&path).unwrap_or_default();
        let own = text.split_once(' ').filter(|(it, _)| *it == address);
        let founded_at = own.and_then(|(_, ns)| ns.parse().ok()).map(Duration::from_nanos);
        Self { path, address: address.into(), founded_at }
    }

    pub fn set(&mut self, founded_at: Duration) {
        if self.founded_at.replace(founded_at) != Some(founded_at)
            && let Err(error) =
                replace(&self.path, &format!("{} {}", self.address, founded_at.as_nanos()))
        {
            warn!(
                "can't write {} ({error}); before you restart this node, make sure that those of \
                 any earlier cluster have ended",
                self.path.display()
            );
        }
    }
}
