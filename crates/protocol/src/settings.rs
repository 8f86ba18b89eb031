//! What an operator can choose, and what a test can break.

use std::time::Duration;

use crate::membership::timing::Timing;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Settings {
    /// How long a worker or a node may be silent. The whole cluster must agree on it.
    pub expel_after: Duration,
    /// How many hosts keep each value. The whole cluster must agree on it.
    pub copies: usize,
    /// How long a keeper may be silent before its groups are copied elsewhere.
    pub repair_after: Duration,
    /// This host's room for values, in bytes. Fetches may go beyond it, and so may a repair that fits
    /// nowhere. A host that spills has no such limit.
    pub capacity: u64,
    /// All the memory of this host's store, which a disk does not add to.
    pub store_bytes: u64,
    /// The driver spills no value of up to this size.
    pub small_bytes: u64,
    // Off by default: `encrypt_values` in crates/cli/src/node.rs says why, from
    // journal/decisions/tls.md.
    /// Whether arrays are encrypted between hosts, as all else is. The whole cluster must agree on it.
    pub encrypts_values: bool,
    /// The time limit of an open or addressed ticket that is made on this host with none.
    pub ticket_ttl: Option<Duration>,
    /// How long changes to holder lists are gathered. Zero sends each one at once.
    pub window: Duration,
    /// Changes to a value of at least this many bytes don't wait for the window...
    pub large_size: u64,
    /// ...up to this many times a second.
    pub early_flushes_per_s: u32,
    /// Nor does bookkeeping for a peer once it concerns this many values, or handoffs. A node does
    /// nothing else while it makes or applies a batch, which takes about 1 µs for each.
    pub batch_limit: usize,
    /// The most entries of tickets in one message of an inventory.
    pub page_limit: usize,
    /// The most values in one such message, or in one slice of a pass over a table.
    pub slice_limit: usize,
    /// Up to this many members all keep connections to each other, and tell each other everything directly.
    /// More connect only where they have business. The whole cluster must agree on it, so no flag sets it.
    pub mesh_limit: usize,
    /// How long a put waits on a backup that makes no progress before it tries another too.
    pub hedge_after: Duration,
    // Off by default: `flaw` in crates/cli/src/node.rs says why, from
    // journal/decisions/checking.md.
    /// Does not exist in a release build.
    #[cfg(debug_assertions)]
    pub flaw: Option<Flaw>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            expel_after: Duration::from_secs(30),
            copies: 2,
            repair_after: Duration::from_secs(2),
            capacity: u64::MAX,
            store_bytes: u64::MAX,
            small_bytes: 0,
            encrypts_values: false,
            ticket_ttl: None,
            window: Duration::from_millis(250),
            large_size: 16 << 20,
            early_flushes_per_s: 40,
            batch_limit: 128,
            page_limit: 16_384,
            slice_limit: 2048,
            mesh_limit: 64,
            hedge_after: Duration::from_millis(100),
            #[cfg(debug_assertions)]
            flaw: None,
        }
    }
}

impl Settings {
    pub fn is_mesh(&self, view: &crate::View) -> bool {
        view.members.len() <= self.mesh_limit
    }

    /// The unit in which silence is judged.
    pub fn beat(&self) -> Duration {
        self.expel_after / 30
    }

    /// How often a worker shows that it runs, and its node looks. Both cost next to nothing.
    pub fn heartbeat(&self) -> Duration {
        self.beat() / 8
    }

    /// The most that the time between two looks at a heartbeat counts for.
    pub fn longest_step(&self) -> Duration {
        self.timing().longest_step()
    }

    /// How often a node renews its lease, and repeats what it asks of the log.
    pub fn renew_every(&self) -> Duration {
        self.timing().interval()
    }

    pub(crate) fn timing(&self) -> Timing {
        Timing::of(self.expel_after)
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
    /// Listing rule 1: the owner applies a batch's deletes, and frees, before its adds.
    SplitBatch,
    /// Listing rule 2: a sender stops holding as soon as it drops.
    NoHoldInTransit,
    /// Listing rule 3: a handoff is covered when it arrives.
    CoverOnArrival,
    /// Listing rule 4: a handle from an expelled node is still accepted.
    NoCutOff,
    /// Listing rule 4: a message from a newer view is handled without catching up.
    NoCatchUp,
    /// Listing rule 5: uncovered handoffs to an expelled node are just released.
    NoStandIn,
    /// Listing rule 6: an expelled node's entries are removed at once.
    NoBarrier,
    /// A node tells the gatherer that it has reported before the owners have acknowledged that.
    ReportUnacknowledged,
    /// Listing rule 6: a new owner frees before everyone has reported.
    FreeWhileRebuilding,
    /// A put returns before the backup has the bytes.
    SavedWithoutBackup,
    /// A load asks about its values before the loader is listed.
    AskBeforeListed,
    /// A host that is expelled empties its store.
    WipeWhenExpelled,
    /// A newcomer takes over from a silent owner.
    NewcomerOwns,
    /// A handoff of a value whose group is down waits for it to be listed.
    NoCoverWhenDown,
    /// An answer about a ticket leaves before the followers have confirmed it.
    TicketWithoutBackup,
    /// Puts and answers don't wait for a keeper that has been expelled.
    IgnoreAbsent,
    /// Puts and answers don't wait for the newcomer.
    IgnoreNewcomer,
    /// A follower confirms an inventory before it has the bytes.
    ConfirmWithoutBytes,
    /// An owner answers before the other keepers have its inventory.
    AnswerBeforeInventory,
    /// A new owner takes its own copy of a published ticket for proof that no keeper has ended it.
    TrustOwnEdition,
    /// Messages from a group's earlier epochs still count.
    NoEpoch,
    /// A follower keeps what its owner's inventory does not name.
    NoReconcile,
    /// A newcomer is promoted before it has everything.
    PromoteEarly,
    /// A keeper is dropped before its replacement has everything.
    DropEarly,
    /// An expelled keeper is dropped when no member has room to replace it.
    DropExpelled,
    /// A new process at a store's address takes that store's place.
    SameStoreAfterRestart,
    /// A join strikes any store at its address, though that has another seat.
    StrikeNamesake,
    /// A store keeps the bytes of a group that no longer names it.
    KeepDisowned,
    /// A backup takes over from an owner that only it can't reach.
    SeizeAlone,
    /// An owner calls an unreadable value lost without hearing from an absent keeper.
    LoseWhileAbsent,
    /// A new owner forgets a value that it can't read, as if it had been freed.
    ForgetUnreadable,
    /// A message is sent before its long body has reached the receiver's host.
    DeliverWithoutBody,
    /// A sender keeps to its deputy, although that does not answer.
    SilentDeputy,
    /// A wait for safe mail ends as soon as no deputy is at hand.
    GiveUpOnMail,
    /// A receiver does not wait for what the view says that a deputy has.
    NoWaitForDeputy,
    /// The messages that wait for a put are lost with their sender's host.
    LoseHeldBack,
    /// A message leaves with the first attempt of its put, which is not yet saved.
    SendBeforeSaved,
    /// A host that has called a value lost fetches it after all, if its bytes turn up.
    TakeBackLost,
    /// An owner frees a value without telling those that expect it.
    NoUnexpect,
    /// Guesses put any number of bytes on one host.
    GuessBeyondShare,
    /// A host goes on expecting a value from a node that has been expelled.
    ExpectFromExpelled,
    /// A worker's handles stay held after it has gone.
    DeadWorkerHolds,
    /// An addressed ticket stays, although its maker went before it had the bytes.
    NoWithdrawal,
    /// An expelled host forgets the tickets that it was making, or withdrawing.
    NoWithdrawalOnReturn,
    /// A handle of an unrecorded group is sent without word of that group.
    NoWordOfOpening,
    /// An expelled host forgets the unrecorded groups that it has heard of.
    ForgetOpenings,
    /// A commit does not check that its worker still has its name.
    NoFence,
    /// A publisher answers before the keepers of the body have applied its commit.
    NoConfirmation,
    /// A keeper is asked to save or end a published ticket before it has applied the entry that says so.
    ActBeforeApplied,
    /// A link forgets a frame when it is written rather than when it is acknowledged.
    ForgetWhenSent,
    /// A link hands on a frame that it has handed on before.
    AcceptDuplicates,
    /// An observer's own pause, or a time with no leader, counts as the others' silence.
    CountOwnPause,
    /// A leader that misses most members expels them, although they answer the rest.
    ExpelInMinority,
    /// A member that reaches only the log is never expelled.
    KeepStranded,
    /// A silent member is expelled before its lease has run out.
    ExpelUnderLease,
    /// A node finds out whether a peer answers only when it has something to say.
    NoProbes,
    /// A node answers each probe with one of its own.
    ProbeBack,
    /// An expelled host joins again although it reaches nobody.
    RejoinStranded,
    /// Cluster time goes by the leader's clock alone, though no host runs.
    LeaderClock,
    /// The first beat after a gap may mark a node.
    NoCalm,
    /// A node goes on after a stop of any length, unless it has been marked.
    SurviveStop,
    /// A node goes on after a cut of any length, unless it has been marked.
    SurviveCut,
    /// A join is carried out although its sender may have joined and left since.
    StaleJoin,
    /// A member's changes are carried out each time that they arrive.
    RepeatChanges,
    /// An operator's order is carried out however long ago it was sent.
    StaleOrder,
    /// An operator's word that a node is dead counts although it renews, or answers a member.
    StrikeTheLiving,
    /// A leader applies an entry, and feeds it to others, before a majority has it.
    ApplyUncommitted,
    /// A leader answers a read without making sure that it still leads.
    ReadWithoutQuorum,
    /// A new process at a voter's address votes in its place.
    VoteAsPredecessor,
    /// `init` founds a cluster although a join address does not answer.
    FoundUnanswered,
    /// A recovery takes a silent voter for dead.
    RecoverOnSilence,
    /// A host that a verdict has wronged gives up its copies at once.
    NeverFreeze,
    /// A sealed node goes on applying the entries of the log that is being recovered.
    ApplyWhenSealed,
    /// A whole recovery leaves out what the voters have not applied.
    DropTail,
    /// A recovery that is not whole adopts a voter's unapplied entries.
    AdoptAnyTail,
    /// A node follows a new generation although it has applied entries that this lacks.
    FollowAnyFork,
    /// A recovery counts as whole although its node has heard of a later generation.
    IgnoreLaterGeneration,
    /// A stream's item ends when the first of its cursors has done it.
    EndItemAtFirstDone,
    /// An item that a reader gives back, or dies with, is not lent again.
    ForgetLoans,
    /// A reader's state takes the place of one that it has not seen.
    OverwriteState,
    /// A team's writer leaves the last team's open.
    NoTeamFence,
    /// A writer's death ends its readers' loops as if it had closed.
    DeathEndsStream,
    /// Applying a change to a name panics, as a bug there might.
    PanicOnNames,
    /// A call gives up after a fixed time, though the work ahead of it is moving.
    IgnoreProgress,
    /// No group moves at random for a repair that is stuck.
    NeverShuffle,
    /// A full host keeps all that its workers have put, whoever holds it.
    NeverShed,
    /// What other hosts have shed onto a store keeps its puts and backups out.
    CountShed,
    /// A put goes round the other racks when they are full or don't answer its owner.
    StayInRack,
    /// The daemon reuses memory that a reader still has pinned.
    ReusePinned,
    /// The daemon never expels a silent worker.
    NeverExpel,
}
