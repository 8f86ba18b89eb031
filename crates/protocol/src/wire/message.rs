//! What nodes say to each other. Links deliver these once and in order.
//!
//! Each listed handle in a `Parcel` is a handoff. Both ends number a link's
//! handoffs by counting, so the numbers are not sent. Workers are named by their index on their node.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Body, CallId, GroupId, Handle, Handles, Holder, NodeId, Opening, Shortage, TicketId, ValueId,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    Parcel(Parcel),
    /// A parcel that asked for a receipt has been opened, like all before it.
    Receipt {
        sender: u32,
        call: CallId,
    },
    /// The answer to a parcel's `Withdraw`.
    Withdrawn {
        receiver: u32,
        ticket: TicketId,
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
    /// Whether this receiver has more of this sender's messages passed over, or held back, than it should.
    Deferred {
        sender: u32,
        receiver: u32,
        deferred: bool,
    },
    Gone {
        worker: u32,
    },
    /// Answered by `Gone` if that is so, for a node that may have missed it.
    Inquire {
        worker: u32,
    },
    /// Answered by `Applied`, once the receiver has applied this entry of the log.
    AwaitEntry(u64),
    Applied(u64),

    ListUpdate(ListUpdate),

    /// Owner to follower, first in each epoch: keep exactly this. Answered by `Synced` once every page's
    /// values, but for any that it `Lacks`, and tickets are there. Each of the `puts` is answered as a `Keep` is.
    Inventory {
        group: GroupId,
        puts: Vec<Handle>,
        page: ValuePage,
    },
    /// Follower to owner: send the page of values that begins after this one.
    NextValues(ValueId),
    /// The answer. The follower has been told of these `puts` already, and only must not forget them.
    Values {
        after: ValueId,
        puts: Vec<Handle>,
        page: ValuePage,
    },
    /// Follower to owner: send the page of tickets that begins after this entry.
    NextTickets(EntryKey),
    /// The answer. It shows them as they are now, so it agrees with the `Mirror`s on either side of it.
    Tickets {
        after: EntryKey,
        page: TicketPage,
    },
    Synced(GroupId),
    NoRoomForInventory(GroupId),
    /// The follower's repair gets few bytes or none, which may be its own fault.
    Crawls(GroupId),
    /// The follower has this value's record, and can't get or read its bytes for now. Undone by `Kept`.
    Lacks(ValueId),
    /// Owner to a backup that is being drained: if you still lack this value, pull it no more in this epoch.
    Forgo(ValueId),
    /// It did, and won't.
    Forgone(ValueId),
    /// Owner to follower: pull this new value, and keep it. Answered by `Kept`.
    Keep(Handle),
    Kept(ValueId),
    /// The follower will keep the value, but has no room for it yet.
    NoRoom(ValueId),
    /// It has room after all, and is pulling.
    FoundRoom(ValueId),
    /// Follower to owner, again and again: the pull of a put is going well.
    Pulling,
    /// For the calls that wait for long: that bytes still move, or which repairs they wait for.
    Progress(Box<crate::calls::progress::Word>),
    Free(ValueId),
    /// To a host that a put was aimed at, and that does not keep it: a worker there will want this.
    Expect(Handle),
    /// The sender no longer has a value that it said to expect.
    Unexpect(ValueId),
    /// The same as `Expect` for a long body, once there is room for it. It is acknowledged at once, never
    /// evicted, and answered by `HasBody`.
    OfferBody {
        body: Handle,
        receiver: u32,
    },
    /// That body now waits for its receiver to read others, or no longer does.
    BodyInLine(ValueId, bool),
    HasBody(ValueId),

    /// Owner to follower: I can't read my copy. Answered only by `MissingToo`.
    Missing {
        value: ValueId,
        round: u64,
    },
    /// The follower lacks it too, and will pull it only from the owner.
    MissingToo {
        value: ValueId,
        round: u64,
    },
    /// Owner to follower: nobody can read it, so stop looking.
    Lose(Handle),
    /// To the owner, from a host whose fetch has found a keeper without the value.
    IsLost(ValueId),
    /// The only answer to that. It is final.
    Lost(ValueId),

    /// To the owner of these values, which are all of one group.
    Ask {
        token: u64,
        op: TicketOp,
        handles: Vec<Handle>,
    },
    Answer {
        token: u64,
        /// None of them has been freed.
        are_there: bool,
        /// Those of them that no keeper can read, if they were to be published.
        lost: Vec<ValueId>,
    },
    /// In place of that, for an open ticket: its values have one copy, and no host has room for another.
    NoRoomForTicket {
        token: u64,
    },
    /// Owner to follower: apply this too. Each is answered by one `Mirrored`.
    Mirror {
        group: GroupId,
        op: TicketOp,
        values: Vec<ValueId>,
    },
    Mirrored(GroupId),

    /// To every member: whether the sender is shut off, so that its copies don't count.
    ShutOff(bool),
    /// From a node that has just started: what do you keep that is short of copies, without these members?
    AskShortage {
        round: u64,
        silent: BTreeSet<NodeId>,
    },
    Shortage {
        round: u64,
        shortage: Shortage,
    },

    /// To the gatherer: the owners have acknowledged all that the sender had to report.
    Reported {
        barrier: u64,
    },
    /// From the gatherer. It stands for an empty report from every member.
    AllReported {
        barrier: u64,
    },

    // Hosts handle these four, whatever their views, and their nodes never see them.
    /// It only gives the receiver something to acknowledge.
    Probe,
    /// The same, and is acknowledged at once.
    AnswerNow,
    /// For the driver, which alone knows what it means.
    Aside(Vec<u8>),
    /// For the driver too: the bytes of a short value that it is about to be told to pull.
    Ahead(ValueId, Body),

    /// A group that no view of the sender's has had. It goes ahead of any handle or message of that group.
    Opened(Arc<Opening>),
    /// Answered by `Opened`, if the receiver has heard of such a group.
    AskOpened(GroupId),

    /// To the backups that a put has waited for, to tell the busy from the silent. Answered at once.
    Hail,
    Hailed,
    /// For the driver, like `Ahead`.
    Short(Short),

    /// From a node that is stopping. Answered at once.
    AskHeir,
    Heir {
        /// Those that the sender keeps, and lacks nothing of. None, unless it stays.
        groups: BTreeSet<GroupId>,
        /// As in [`Shortage`].
        progress: u64,
    },

    /// To the owners of the groups that name the sender, and to whoever has been told before.
    Load(Load),
    /// From a host that looks for a place for a group. Answered at once.
    AskRoom,
    Room(Occupancy),
    Offer(Offer),
    /// A stopping owner to its newcomer: these are last copies, and no host has had room for them.
    MakeRoom(GroupId),
    /// One keeper to another: it wants to leave the group to that one. Answered at once.
    Yield(GroupId),
    Inherits {
        group: GroupId,
        is_heir: bool,
    },
    /// To the owner: put another host in this keeper's place, since its room is needed.
    Move {
        group: GroupId,
        from: NodeId,
        to: NodeId,
    },

    Relay(Box<crate::Relay>),

    /// An owner to its newcomer: the group is short of copies, and no host has had room for it.
    Overdraw(GroupId),
    /// To the owner: this backup gets no room until a put of the sender's own is saved, which can't give way.
    GiveWay(ValueId),

    /// To a value's owner, from a host that fetches it and does not keep it. It is only a hint for later puts.
    Fetching {
        value: ValueId,
        /// So many hosts feed the sender that it should not become their backup.
        is_fed: bool,
    },
    /// For a repair that has no room: move any group to one of these hosts, each with its room. One that can't tells the next.
    Shuffle(Vec<(NodeId, u64)>),
}

/// How full a host is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Occupancy {
    pub unused_bytes: u64,
    /// The same if all that it does not keep made way.
    pub keepable_bytes: u64,
    /// Of the groups that it is a keeper of, and not a newcomer in.
    pub kept_bytes: u64,
    pub store_bytes: u64,
}

/// From a keeper that needs room: take its place in this group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Offer {
    pub group: GroupId,
    pub bytes: u64,
    /// Only if the taker's store is then less full than this, in parts of 2^20.
    pub below_share: u64,
}

/// Whether a host has room for more of other hosts' values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Load {
    Light,
    /// More would take the room of its own workers.
    Laden,
    /// It is making room for last copies, and takes no other repair.
    Crowded,
    /// Its process is about to end, so it takes no repair at all.
    Stopping,
}

/// A driver's pull of a short value, made on the link.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Short {
    Wanted {
        value: ValueId,
        token: u64,
    },
    /// With no bytes, it must be pulled in the usual way.
    Given {
        value: ValueId,
        token: u64,
        bytes: Body,
    },
}

impl Message {
    /// The group, for a message that holds only within one of its epochs.
    pub fn group(&self) -> Option<GroupId> {
        match self {
            Self::Inventory { group, .. }
            | Self::Synced(group)
            | Self::NoRoomForInventory(group)
            | Self::Crawls(group)
            | Self::MakeRoom(group)
            | Self::Overdraw(group)
            | Self::Yield(group)
            | Self::Move { group, .. }
            | Self::Inherits { group, .. }
            | Self::Mirror { group, .. }
            | Self::Mirrored(group) => Some(*group),
            Self::Keep(Handle { value, .. })
            | Self::Kept(value)
            | Self::Lacks(value)
            | Self::Forgo(value)
            | Self::Forgone(value)
            | Self::NextTickets((value, _))
            | Self::Tickets { after: (value, _), .. }
            | Self::NextValues(value)
            | Self::Values { after: value, .. }
            | Self::Free(value)
            | Self::Missing { value, .. }
            | Self::MissingToo { value, .. }
            | Self::Lose(Handle { value, .. })
            | Self::IsLost(value) => Some(value.group()),
            Self::Ask { handles, .. } => Some(handles.first()?.value.group()),
            _ => None,
        }
    }
}

/// All of a group's saved values from some point on, in order, as far as a limit allows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ValuePage {
    pub values: Vec<Handle>,
    /// No keeper can read these. They are kept without bytes, for their holders and tickets.
    pub lost: Vec<Handle>,
    pub sequel: Sequel,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sequel {
    ValuesAfter(ValueId),
    /// There are no more values, and this is the first page of tickets.
    Tickets(TicketPage),
}

/// One value in one ticket that its keepers hold.
pub type TicketEntry = (ValueId, TicketId, Term);

pub type EntryKey = (ValueId, TicketId);

/// All of a group's entries from some point on, in order, as far as a limit allows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TicketPage {
    #[serde(with = "shared_terms")]
    pub entries: Vec<TicketEntry>,
    pub has_more: bool,
}

impl TicketPage {
    /// What the next page begins after, if there is one.
    pub(crate) fn end(&self) -> Option<EntryKey> {
        self.entries.last().filter(|_| self.has_more).map(|&(value, id, _)| (value, id))
    }
}

/// A name can be far longer than an entry, and have millions of them. Each term is sent once a page.
mod shared_terms {
    use std::collections::HashMap;

    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    use super::{EntryKey, Term, TicketEntry};

    pub fn serialize<S: Serializer>(entries: &[TicketEntry], out: S) -> Result<S::Ok, S::Error> {
        let (mut terms, mut indices, mut keys) = (Vec::new(), HashMap::new(), Vec::new());
        for (value, id, term) in entries {
            let index = *indices.entry(term).or_insert(terms.len());
            terms.extend((index == terms.len()).then_some(term));
            keys.push(((value, id), index));
        }
        (terms, keys).serialize(out)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<TicketEntry>, D::Error> {
        let (terms, keys) = <(Vec<Term>, Vec<(EntryKey, usize)>)>::deserialize(from)?;
        let entry = |((value, id), index): (_, usize)| Some((value, id, terms.get(index)?.clone()));
        keys.into_iter().map(entry).collect::<Option<_>>().ok_or(Error::custom("no such term"))
    }
}

/// How long keepers hold a ticket.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Term {
    /// Until it is cancelled, or for the time that it has left.
    Open(Option<Duration>),
    /// Until its name means something else.
    Published(Arc<str>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parcel {
    pub sender: u32,
    pub receiver: u32,
    pub handles: Handles,
    pub content: Content,
}

impl Parcel {
    /// Only a message can have one, as its last handle.
    pub fn long_body(&self) -> Option<Handle> {
        self.handles.last().copied().filter(|last| last.is_body)
    }

    /// Whether it is a message, or completes some. No other parcel is given to a deputy.
    pub(crate) fn is_mail(&self) -> bool {
        matches!(self.content, Content::Body(_) | Content::Outcome(_))
    }

    /// Who holds its handles on the receiver's node.
    pub(crate) fn holder(&self) -> Holder {
        match self.content {
            Content::Ticket { .. } => Holder::Ticket(self.receiver),
            _ => Holder::Worker(self.receiver),
        }
    }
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
    /// The same for a ticket whose call has no worker any more.
    Withdraw(TicketId),
    /// Its one handle takes the place of this put's pledge in earlier parcels.
    Outcome(CallId),
}

/// All the bookkeeping that one node has for another, in one message a window.
///
/// The first that a node sends in a view is its report for that view, unless it `is_partial`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListUpdate {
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
    /// The sender has yet to finish a long report, so this counts as none.
    pub is_partial: bool,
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

impl ListUpdate {
    pub fn has_batch(&self) -> bool {
        !(self.adds.is_empty() && self.deletes.is_empty() && self.stand_ins.is_empty())
    }
}

/// What can be asked about a ticket's values. Each can be repeated without harm.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TicketOp {
    /// Makes an open or a published ticket.
    Save(TicketId, Term),
    /// Ends one for good, whether it was cancelled or has expired.
    End(TicketId),
    /// Only asks whether the values are still there.
    Check,
    /// Changes nothing. It is mirrored so that an answer waits for the followers.
    Nothing,
    /// Ends a ticket for all its values in the group. The handle that comes with this only names the group.
    EndInGroup(TicketId),
}

impl TicketOp {
    /// The ticket that it makes or ends.
    pub(crate) fn ticket(&self) -> Option<TicketId> {
        match self {
            Self::Check | Self::Nothing => None,
            Self::Save(id, _) | Self::End(id) | Self::EndInGroup(id) => Some(*id),
        }
    }
}
