//! What an operator can choose, and what a test can break.

use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Settings {
    /// How long a worker or a node may be silent. The whole cluster must agree on it.
    pub expel_after: Duration,
    /// Whether values get a backup. The whole cluster must agree on it.
    pub backups: bool,
    /// Whether arrays are encrypted between hosts, as all else is. The whole cluster must agree on it.
    pub encrypts_values: bool,
    /// How long changes to holder lists are gathered. Zero sends each one at once.
    pub window: Duration,
    /// Changes to a value of at least this many bytes don't wait for the window...
    pub large_size: u64,
    /// ...up to this many times a second.
    pub early_flushes_per_s: u32,
    /// How long a put waits on a backup that makes no progress before it tries another too.
    pub hedge_after: Duration,
    /// Does not exist in a release build.
    #[cfg(debug_assertions)]
    pub flaw: Option<Flaw>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            expel_after: Duration::from_secs(30),
            backups: true,
            encrypts_values: false,
            window: Duration::from_millis(250),
            large_size: 16 << 20,
            early_flushes_per_s: 40,
            hedge_after: Duration::from_millis(100),
            #[cfg(debug_assertions)]
            flaw: None,
        }
    }
}

impl Settings {
    /// How often a node renews its lease, and looks at its peers' leases and its workers' hearts.
    pub fn beat(&self) -> Duration {
        self.expel_after / 30
    }

    #[cfg(debug_assertions)]
    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    #[cfg(not(debug_assertions))]
    pub fn has(&self, _: Flaw) -> bool {
        false
    }
}

/// A rule left out on purpose, to show that the rule is needed and that the checks would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Deserialize)]
pub enum Flaw {
    /// Rule 1: the owner applies a batch's deletes, and frees, before its adds.
    SplitBatch,
    /// Rule 2: a sender stops holding as soon as it drops.
    NoHoldInTransit,
    /// Rule 3: a handoff is covered when it arrives.
    CoverOnArrival,
    /// Rule 4: a handle from an expelled node is still accepted.
    NoCutOff,
    /// Rule 4: a message from a newer view is handled without catching up.
    NoCatchUp,
    /// Rule 5: uncovered handoffs to an expelled node are just released.
    NoStandIn,
    /// Rule 6: an expelled node's entries are removed at once.
    NoBarrier,
    /// Rule 6: a new owner frees before everyone has reported.
    FreeWhileRebuilding,
    /// A put returns before the backup has the bytes.
    SavedWithoutBackup,
    /// A backup keeps what its owner's inventory does not name.
    NoReconcile,
    /// A returning node wipes its copies without offering them.
    NoOffer,
    /// An owner calls a value lost although a member may have brought it back.
    LostTooSoon,
    /// An owner ignores the open tickets that a returning node offers.
    NoTicketsBack,
    /// A keeper that is being drained lets go before the others have everything.
    DrainEarly,
    /// An owner counts on a new backup although it has asked for another.
    HearPassedOver,
    /// An open ticket is confirmed before the backup has it.
    TicketWithoutBackup,
    /// A load spends its ticket before the loader is listed.
    SpendBeforeListed,
    /// A value does not hold the handles inside it.
    ContentsNotHeld,
    /// Only the copies of a value hold the handles inside it, so they go if its keepers are cut off.
    NoWitness,
    /// Only its keepers know of a container's open tickets.
    NoTicketWitness,
    /// A new keeper gets the inventories without first hearing of the containers in open tickets.
    NoBriefing,
    /// The view does not record the end of an open ticket that a keeper took with it when it left.
    EndNotRecorded,
    /// A returning keeper is believed about open tickets although the group has settled since.
    BelieveSuperseded,
    /// A group is settled before its keepers have the values in its open tickets.
    SettleEarly,
    /// A carried handle is delivered and covered before its bytes have arrived.
    CarriedWithoutBytes,
    /// A worker's handles stay held after it has gone.
    DeadWorkerHolds,
    /// A link forgets a frame when it is written rather than when it is acknowledged.
    ForgetWhenSent,
    /// A link hands on a frame that it has handed on before.
    AcceptDuplicates,
    /// An observer's own pause, or the registry's outage, counts as the others' silence.
    CountOwnPause,
    /// A minority may expel the rest.
    ExpelInMinority,
    /// The daemon reuses memory that a reader still has pinned.
    ReusePinned,
    /// The daemon never expels a silent worker.
    NeverExpel,
}
