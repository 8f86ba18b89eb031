//! When the cluster was founded that a process with this address and secret last shared with others.
//!
//! The note only ever refuses an earlier cluster's invitation, so no old state comes back from it.

use std::time::Duration;

use super::notes::Note;

pub struct LastCluster {
    note: Note,
    pub founded_at: Option<Duration>,
}

impl LastCluster {
    pub fn new(note: Note) -> Self {
        Self { founded_at: note.inherited.parse().ok().map(Duration::from_nanos), note }
    }

    pub fn set(&mut self, founded_at: Duration) {
        if self.founded_at.replace(founded_at) != Some(founded_at) {
            self.note.write(
                &founded_at.as_nanos().to_string(),
                "before you restart this node, make sure that those of any earlier cluster have ended",
            );
        }
    }
}
