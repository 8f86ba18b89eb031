//! What nodes say to each other. Links deliver these once and in order.
//!
//! Each handle in a `Parcel` or in `Contents` is a handoff. Both ends number a link's
//! handoffs by counting, so the numbers are not sent. Workers are named by their index on their node.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Body, CallId, GroupId, Handle, Handles, Holder, NodeId, TicketId, ValueId, View};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    Parcel(Parcel),
    /// A parcel that asked for a receipt has arrived, with the bytes of what it carries.
    Receipt {
        sender: u32,
        call: CallId,
    },
    /// A message found its receiver gone.
    Bounced {
        sender: u32,
        receiver: u32,
    },
    /// Whether this receiver has more waiting than it should.
    Congested {
        receiver: u32,
        congested: bool,
    },
    Gone {
        worker: u32,
    },

    Books(Books),

    /// Owner to backup: pull this value, and keep it.
    Keep {
        handle: Handle,
        was_absent: bool,
    },
    Kept(ValueId),
    /// The backup will keep the value, but has no room for it yet.
    NoRoom(ValueId),
    Free(ValueId),
    /// Owner to backup, whenever a group's keepers change: keep exactly this. Answered by `Mirrored`.
    Inventory {
        token: u64,
        group: GroupId,
        /// Each as in `Keep`.
        values: Vec<(Handle, bool)>,
        tickets: Vec<(ValueId, TicketId, Option<Duration>)>,
        gap: Option<Gap>,
    },
    /// A node that was expelled has come back with these copies.
    Offer(Vec<Handle>),
    Unwanted(Vec<ValueId>),
    OfferTickets(TicketOffer),

    /// Asks for the handles inside a value.
    AskContents(ValueId),
    Contents {
        value: ValueId,
        inner: Option<Vec<Handle>>,
    },

    /// To a value's owner. Answered by `Answer` once the backups have mirrored the change.
    Ask {
        token: u64,
        handle: Handle,
        op: TicketOp,
        /// The group's earlier keepers were asked the same, and may have acted on it.
        is_repeat: bool,
    },
    Answer {
        token: u64,
        fate: Fate,
    },
    /// Owner to backup: apply this too. Answered by `Mirrored`.
    Mirror {
        token: u64,
        value: ValueId,
        op: TicketOp,
    },
    Mirrored {
        token: u64,
    },

    /// From a host that is behind and can't reach the registry. Hosts answer these, not their nodes.
    AskView,
    View(Arc<View>),

    /// From a container's keeper: remember what is inside it, in case its keepers are lost.
    Witness {
        value: ValueId,
        inner: Vec<Handle>,
    },
    /// From a witness to the container's owner. Answered by `Dismiss` when the container is freed.
    Watch {
        value: ValueId,
        tickets: Vec<(TicketId, Option<Duration>)>,
        has_stepped_in: bool,
    },
    /// The owner has the container, so its witness need not hold the contents.
    StepBack(ValueId),
    /// Like `Mirror`, to a witness. Answered by `Witnessed` if it has a token.
    WitnessTicket {
        token: Option<u64>,
        value: ValueId,
        op: TicketOp,
    },
    /// Not `Mirrored`, since a witness may be a backup too, and confirm the same token as that.
    Witnessed {
        token: u64,
    },
    Dismiss(ValueId),
    /// From a container's old keeper to a new one, after `Witness`: these are its open tickets.
    Briefing {
        value: ValueId,
        tickets: Vec<(TicketId, Option<Duration>)>,
    },

    /// Backup to owner, again and again: the pull of a long put is going well.
    Pulling,

    /// From a host that has returned: all its copies of the receiver's values, and of silent owners'.
    HasStranded(BTreeSet<ValueId>),
    /// To an owner that lacks the value. Answered by `IsLost`, once it has it or knows that nobody does.
    AskIfLost(ValueId),
    IsLost {
        value: ValueId,
        is_lost: bool,
    },
    /// Nobody waits any more for the answer to this `Ask`.
    Retract {
        token: u64,
        group: GroupId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parcel {
    pub sender: u32,
    pub receiver: u32,
    pub handles: Handles,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Content {
    Body(Body),
    /// Asks only for a receipt, which shows that all the parcels before it have arrived.
    Probe(CallId),
    Ticket {
        call: CallId,
        ticket: TicketId,
        ttl: Option<Duration>,
    },
    Cancel {
        call: CallId,
        ticket: TicketId,
    },
}

/// All the bookkeeping that one node has for another, in one message a window.
///
/// The first that a node sends in a view is its report for that view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Books {
    /// With `deletes` and `stand_ins`, one batch of changes to lists that the receiver owns.
    #[serde(with = "differences")]
    pub adds: Vec<(ValueId, Holder)>,
    #[serde(with = "differences")]
    pub deletes: Vec<(ValueId, Holder)>,
    /// Values that were handed to a node which has since been expelled.
    pub stand_ins: Vec<(ValueId, NodeId)>,
    /// How many more of the receiver's batches have been applied.
    pub acknowledged: u32,
    /// The receiver's handoffs that are now covered, each as the step up from the one before.
    pub covered: Vec<u64>,
    /// The batch concerns a large value, so its acknowledgement should not wait.
    pub hurried: bool,
}

/// Serials and workers count from a random start, so they are long, but neighbours share nearly all
/// their bits. Each is sent as its exclusive-or with the one before.
mod differences {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::{Holder, ValueId};

    type Change = (ValueId, Holder);

    const ZERO: (u64, u32) = (0, 0);

    fn numbers((value, holder): Change) -> (u64, u32) {
        (value.serial(), holder.split().1)
    }

    /// Undoes itself.
    fn flip((value, holder): Change, (serial, worker): (u64, u32)) -> Change {
        let (kind, index) = holder.split();
        (ValueId::new(value.group(), value.serial() ^ serial), Holder::join((kind, index ^ worker)))
    }

    pub fn serialize<S: Serializer>(changes: &[Change], out: S) -> Result<S::Ok, S::Error> {
        let mut before = ZERO;
        out.collect_seq(
            changes.iter().map(|&c| flip(c, std::mem::replace(&mut before, numbers(c)))),
        )
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<Change>, D::Error> {
        let (mut changes, mut before) = (Vec::deserialize(from)?, ZERO);
        for change in &mut changes {
            *change = flip(*change, before);
            before = numbers(*change);
        }
        Ok(changes)
    }
}

impl Books {
    pub fn has_batch(&self) -> bool {
        !(self.adds.is_empty() && self.deletes.is_empty() && self.stand_ins.is_empty())
    }
}

/// Each can be repeated without harm, as happens when a group's keepers change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TicketOp {
    Save(TicketId, Option<Duration>),
    /// Ends the ticket, whether it was loaded, cancelled or has expired.
    Spend(TicketId),
    /// Only asks whether the value is still there.
    Check(TicketId),
    /// The same, answered only when all that must confirm a `Spend` have shown that they can.
    Prepare(TicketId),
}

/// What has become of a ticket's value, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fate {
    Alive,
    /// It is there, but its owner has no backup to save a new ticket on.
    NoBackup,
    /// No keeper has it, but one may return with it and with the ticket.
    Lost,
    Gone,
}

/// Both of a group's keepers were expelled with its open tickets.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gap {
    /// The tickets that have ended since, which a keeper that returns must not bring back.
    pub ended: BTreeSet<TicketId>,
    /// Nobody has brought back the tickets of any keepers that were named in these views. In order.
    pub unknown: Vec<Range<u64>>,
}

impl Gap {
    /// Nothing is known of the tickets that were made until the keepers of this view were replaced.
    pub(crate) fn until(keepers_since: u64) -> Self {
        let views = 0..keepers_since + 1;
        Self { ended: BTreeSet::new(), unknown: vec![views] }
    }

    /// A keeper vouches for all keepers up to its own, but for those in its own gap. What is left is
    /// the same in whichever order the offers come.
    pub(crate) fn narrow(&mut self, offer: TicketOffer) {
        let (ended, mut theirs) = offer.gap.map(|gap| (gap.ended, gap.unknown)).unwrap_or_default();
        theirs.push(offer.keepers_since + 1..u64::MAX);
        let overlaps = self.unknown.iter().flat_map(|ours| {
            theirs.iter().map(|other| ours.start.max(other.start)..ours.end.min(other.end))
        });
        self.unknown = overlaps.filter(|views| !views.is_empty()).collect();
        self.ended.extend(ended);
    }
}

/// A group's open tickets, as a keeper had them when it was expelled.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TicketOffer {
    pub group: GroupId,
    /// The group's `keepers_since` then, which says how recent these are.
    pub keepers_since: u64,
    /// What that keeper itself may have lacked.
    pub gap: Option<Gap>,
    pub tickets: Vec<(ValueId, TicketId, Option<Duration>)>,
}
