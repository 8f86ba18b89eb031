//! The members that had joined last when a process at this address was a voter. See
//! journal/decisions/freezing.md.
//!
//! The file only ever makes a recovery wait for one more node, so no old state comes back from it.

use moorings_control::{Control, LatestMembers};

use super::notes::Note;

pub struct LatestMembersFile {
    note: Note,
    pub kept: Option<LatestMembers>,
}

impl LatestMembersFile {
    pub fn new(note: Note) -> Self {
        Self { kept: serde_json::from_str(&note.inherited).ok(), note }
    }

    pub fn update(&mut self, control: &Control) {
        let Some(latest) = control.latest_members(self.kept.as_ref()) else { return };
        let text = serde_json::to_string(self.kept.insert(latest)).expect("it is plain data");
        self.note.write(
            &text,
            "if this node ends, make sure that every host answers before you run `moorings recover`",
        );
    }
}
