//! The members that had joined last when a process with this socket was a voter. See journal/freezing.md.
//!
//! The file only ever makes a recovery wait for one more node, so no old state comes back from it.

use std::{fs, path::PathBuf};

use moorings_control::{Control, LatestMembers};
use tracing::warn;

use super::outlived::replace;

pub struct LatestMembersFile {
    path: PathBuf,
    pub kept: Option<LatestMembers>,
}

impl LatestMembersFile {
    pub fn at(path: PathBuf) -> Self {
        let kept = fs::read(&path).ok().and_then(|text| serde_json::from_slice(&text).ok());
        Self { path, kept }
    }

    pub fn update(&mut self, control: &Control) {
        let Some(latest) = control.latest_members(self.kept.as_ref()) else { return };
        let text = serde_json::to_string(self.kept.insert(latest)).expect("it is plain data");
        if let Err(error) = replace(&self.path, &text) {
            warn!(
                "can't write {} ({error}); if this node ends, make sure that every host answers \
                 before you run `moorings recover`",
                self.path.display()
            );
        }
    }
}
