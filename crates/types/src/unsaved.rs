//! Handles that name no value: that of a put which has yet to end, and that of one which has failed.
//!
//! They have the last two groups, which no view reaches, and so travel wherever a handle does.

use crate::{CallId, GroupId, Handle, ValueId};

const PLEDGES: GroupId = GroupId(0xff_fffe);
const VOIDS: GroupId = GroupId(0xff_ffff);

/// Why a put failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Unsaved {
    NoBackup,
    BackupFull,
    Draining,
    Overdue,
    NoRoom,
}

const CAUSES: [Unsaved; 5] =
    [Unsaved::NoBackup, Unsaved::BackupFull, Unsaved::Draining, Unsaved::Overdue, Unsaved::NoRoom];

impl ValueId {
    /// Stands for the value of this put, between a worker and its own node.
    pub fn pledge(put: CallId) -> Self {
        Self::new(PLEDGES, put.0)
    }

    /// Stands for a value that was never saved. It holds nothing.
    pub fn void(serial: u64, cause: Unsaved) -> Self {
        Self::new(VOIDS, serial * CAUSES.len() as u64 + cause as u64)
    }

    /// The put, if this is a pledge.
    #[inline]
    pub fn pledged_put(self) -> Option<CallId> {
        (self.group() == PLEDGES).then(|| CallId(self.serial()))
    }

    /// The cause, if this is void.
    #[inline]
    pub fn why_void(self) -> Option<Unsaved> {
        (self.group() == VOIDS).then(|| CAUSES[self.serial() as usize % CAUSES.len()])
    }
}

impl Handle {
    /// False for a pledge, and for one that is void.
    #[inline]
    pub fn has_value(self) -> bool {
        self.value.group() < PLEDGES
    }
}
