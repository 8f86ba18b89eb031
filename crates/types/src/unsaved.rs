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
    /// Its host was lost before it said how the put had ended.
    HostLost,
}

const CAUSES: [Unsaved; 6] = [
    Unsaved::NoBackup,
    Unsaved::BackupFull,
    Unsaved::Draining,
    Unsaved::Overdue,
    Unsaved::NoRoom,
    Unsaved::HostLost,
];

/// The cause has the lowest bits to itself, since a serial wraps round.
const CAUSE_BITS: u32 = CAUSES.len().next_power_of_two().ilog2();

impl ValueId {
    /// Stands for the value of this put, until that has ended.
    pub fn pledge(put: CallId) -> Self {
        Self::new(PLEDGES, put.0)
    }

    /// Stands for a value that was never saved. It holds nothing.
    pub fn void(serial: u64, cause: Unsaved) -> Self {
        Self::new(VOIDS, serial << CAUSE_BITS | cause as u64)
    }

    /// The put, if this is a pledge.
    #[inline]
    pub fn pledged_put(self) -> Option<CallId> {
        (self.group() == PLEDGES).then(|| CallId(self.serial()))
    }

    /// The cause, if this is void.
    #[inline]
    pub fn why_void(self) -> Option<Unsaved> {
        let cause = self.serial() as usize % (1 << CAUSE_BITS);
        (self.group() == VOIDS).then(|| CAUSES[cause % CAUSES.len()])
    }
}

impl Handle {
    /// False for a pledge, and for one that is void.
    #[inline]
    pub fn has_value(self) -> bool {
        self.value.group() < PLEDGES
    }

    /// What a message has in the place of this pledge, once its put has ended. A void handle keeps the size.
    pub fn settled_as(self, outcome: Self) -> Self {
        if outcome.has_value() { outcome } else { Self { value: outcome.value, ..self } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_void_id_keeps_its_cause_whatever_its_serial() {
        for serial in [0, 1, 1 << 38, (1 << 39) - 1, u64::MAX] {
            for cause in CAUSES {
                assert_eq!(ValueId::void(serial, cause).why_void(), Some(cause));
            }
        }
    }
}
