//! Who keeps the log: its generation, the arbiters and the voters.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {}

impl Roster {
    pub(super) fn apply(&mut self, change: &Change) {
        match *change {}
    }
}
