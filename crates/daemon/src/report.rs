//! What operators are told. These are the JSON of `moorings status`, `workers`, `ls` and `why`.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{Holder, NodeId, WorkerId};
use serde::{Deserialize, Serialize};

pub use crate::admin::streams::{CursorStatus, StreamStatus};
use crate::store::spare_room::SpareRoom;

/// What an arbiter calls itself when it puts a question to members. No member has this id.
pub const NOBODY: NodeId = NodeId(0);

/// A node's JSON, if it came in time.
pub type Answer = (NodeId, Option<Vec<u8>>);

#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    pub cluster: String,
    pub view: u64,
    #[serde(flatten)]
    pub log: Log,
    /// Summed over the hosts that answered.
    #[serde(flatten)]
    pub counts: Counts,
    /// Values that are held, and are not counted since the only keepers that could describe them are late.
    pub undescribed: u64,
    /// Values that are held, and whose keepers are all silent or absent. Each is counted once.
    pub unavailable: u64,
    /// Whether `unavailable` is only the least that there can be, as it is while any group is unavailable.
    pub unavailable_is_at_least: bool,
    /// Groups whose keepers are all silent or absent. What only open tickets, or workers on such hosts,
    /// hold in them is not counted.
    pub unavailable_groups: u64,
    /// Values that are held, and whose keepers have all died. Absent from the loss of a group until an
    /// operator accepts it, since only its keepers knew what open tickets held in it.
    pub lost: Option<u64>,
    /// Those of them that are known.
    pub lost_at_least: u64,
    /// The published names that hold such values. Those counts are then only the least that there can be.
    pub unavailable_names: u64,
    pub lost_names: u64,
    /// The log has no leader or is in doubt, so what only names hold may be missing from all these.
    pub names_unread: bool,
    pub streams: BTreeMap<String, StreamStatus>,
    /// How many more there are than one answer lists.
    pub streams_not_shown: u64,
    pub hosts: BTreeMap<String, HostStatus>,
    pub absent: BTreeMap<String, AbsentKeeper>,
    pub repairs: Vec<Repair>,
    /// The hosts whose copies would not fit on the others.
    pub irreplaceable: Vec<String>,
    /// The size of the values whose copies are all in one rack, though the cluster has others.
    pub bytes_in_one_rack: u64,
    pub broken_pairs: Vec<BrokenPair>,
    /// Hosts between which short messages pass, and the bytes of values don't.
    pub walled_off_pairs: BTreeSet<[String; 2]>,
}

/// Who keeps the cluster's log, as the node that was asked sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Log {
    pub voters: Vec<String>,
    pub leader: Option<String>,
    /// The voters that don't answer.
    pub missing_voters: Vec<String>,
    /// The address of each.
    pub arbiters: BTreeMap<String, String>,
    /// Addresses to give to `--join` now.
    pub join: Vec<String>,
    /// A recovery may have lost entries, and nobody has accepted that yet.
    pub in_doubt: bool,
    /// The addresses of the nodes that stay out of the cluster with the last copies of some values.
    pub frozen: BTreeSet<String>,
    /// A rack or machine whose loss alone would stop the log.
    pub log_stops_without: Option<String>,
    /// Why it stands still, if it does.
    pub log_trouble: Option<String>,
}

pub(crate) fn walled_off_pairs(hosts: &BTreeMap<String, HostStatus>) -> BTreeSet<[String; 2]> {
    let found = hosts.iter().flat_map(|(id, host)| host.walled_off.iter().map(move |it| (id, it)));
    let live = found.filter(|(_, peer)| hosts.get(*peer).is_some_and(|peer| peer.reachable));
    live.map(|(id, peer)| pair_of(id, peer)).collect()
}

fn pair_of(one: &str, other: &str) -> [String; 2] {
    let mut pair = [one, other].map(String::from);
    pair.sort_by_key(|id| id.parse::<NodeId>().ok());
    pair
}

/// Two hosts that both answer, and of which one at least can't reach the other directly.
#[derive(Debug, Serialize, Deserialize)]
pub struct BrokenPair {
    pub hosts: [String; 2],
    /// The members that forward between them. With none, all that one has for the other waits.
    pub through: BTreeSet<String>,
}

impl BrokenPair {
    pub(crate) fn among(hosts: &BTreeMap<String, HostStatus>) -> Vec<Self> {
        let mut pairs = BTreeMap::<_, BTreeSet<String>>::new();
        for (id, host) in hosts {
            for (peer, third) in &host.cut_from {
                if hosts.get(peer).is_some_and(|peer| peer.reachable) {
                    pairs.entry(pair_of(id, peer)).or_default().extend(third.clone());
                }
            }
        }
        pairs.into_iter().map(|(hosts, through)| Self { hosts, through }).collect()
    }
}

impl Status {
    /// The hosts that have found this one slow.
    pub fn finders_of(&self, id: &String) -> impl Iterator<Item = &String> {
        self.hosts.iter().filter(|(_, host)| host.finds_slow.contains(id)).map(|(finder, _)| finder)
    }

    /// A sick host may blame a peer. So its word counts only against one that as many others blame.
    pub(crate) fn with_slow_hosts(mut self) -> Self {
        let blame = |id| self.finders_of(id).count();
        let is_slow = |id| self.finders_of(id).any(|finder| blame(finder) <= blame(id));
        let verdicts: Vec<bool> = self.hosts.keys().map(is_slow).collect();
        for (host, is_slow) in self.hosts.values_mut().zip(verdicts) {
            host.slow = is_slow && host.reachable;
        }
        self
    }
}

/// A host that was expelled, and whose copies still count, since it may return.
#[derive(Debug, Serialize, Deserialize)]
pub struct AbsentKeeper {
    pub address: String,
    pub groups: usize,
    /// Those of its groups whose other keepers are absent too.
    pub down_groups: usize,
}

/// A group that is being copied to a new keeper.
#[derive(Debug, Serialize, Deserialize)]
pub struct Repair {
    pub group: u32,
    pub from: String,
    pub to: String,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HostStatus {
    pub address: String,
    /// If not, it is silent.
    pub reachable: bool,
    /// It lives, and its copies count, but its answer did not come in time.
    pub late: bool,
    pub draining: bool,
    /// The others agree that it does far worse than they do, and go round it.
    pub slow: bool,
    /// The members that this host has found so.
    pub finds_slow: Vec<String>,
    #[serde(flatten)]
    pub counts: Counts,
    /// Workers that have missed several heartbeats.
    pub silent_workers: Vec<SilentWorker>,
    /// The latest few.
    pub expelled_workers: Vec<String>,
    /// The members that it can't reach directly, each with the one that forwards for it, if any does.
    pub cut_from: BTreeMap<String, Option<String>>,
    /// The members with which it can exchange short messages, and no values.
    pub walled_off: Vec<String>,
    /// Only on its way from that host to the one that was asked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) spare_room: Option<SpareRoom>,
}

impl HostStatus {
    /// If not, its counts are all zero, and its values are counted where their other copies are.
    pub fn has_answered(&self) -> bool {
        self.reachable && !self.late
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SilentWorker {
    pub id: String,
    pub name: Option<String>,
    pub silent_s: f64,
}

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        pub struct Counts { $($(#[$doc])* pub $name: u64,)* }

        impl std::ops::AddAssign<&Counts> for Counts {
            fn add_assign(&mut self, other: &Counts) {
                $(self.$name += other.$name;)*
            }
        }
    };
}

counts! {
    /// Each counted once: at its owner, or if that gives no answer, at the first keeper that answers.
    values,
    /// Every copy.
    stored_bytes,
    handles,
    /// Values with fewer keepers than `--copies`, not counting silent ones.
    under_replicated,
    workers,
    /// Workers that their nodes have expelled, ever.
    expelled,
    handoffs,
    bookkeeping_messages,
    bookkeeping_bytes,
    /// What the node was given.
    memory_bytes,
    /// Copies, and whatever else programs have pinned.
    used_bytes,
    /// Behind arrays that programs have now, whether or not the values are still stored.
    pinned_bytes,
    /// Free, and kept for reuse for a few seconds.
    warm_bytes,
    /// The copies that are on the disk. One that has been read back is in memory too.
    spilled_bytes,
    /// Spilled copies that could not be read back, ever.
    damaged_copies,
}

/// The live workers on the hosts that answered.
#[derive(Debug, Serialize, Deserialize)]
pub struct Roll {
    pub workers: Vec<Member>,
    /// The hosts that did not.
    pub silent_hosts: Vec<String>,
    pub late_hosts: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: String,
    pub name: Option<String>,
    pub host: String,
    pub address: String,
    pub pid: u32,
    /// For how long it has missed its heartbeats, once it has missed several.
    pub silent_s: Option<f64>,
}

/// The most values, tickets or published names in one [`Inventory`]. Whoever wants more asks again.
pub const PAGE: usize = 2000;

/// The parts of the first tickets, up to the end of the one that fills a page. A ticket has a part for
/// each of its addressees.
pub(crate) fn page_of<T>(tickets: impl Iterator<Item = impl IntoIterator<Item = T>>) -> Vec<T> {
    let mut page = Vec::new();
    for parts in tickets {
        if page.len() >= PAGE {
            break;
        }
        page.extend(parts);
    }
    page
}

/// The largest values, and the oldest tickets and published names.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    pub values: Vec<Value>,
    pub tickets: Vec<Ticket>,
    pub published: Vec<Ticket>,
    pub streams: BTreeMap<String, StreamStatus>,
    /// How many more there are than one answer lists.
    pub streams_not_shown: u64,
    /// Of the values that each stream's items and states hold.
    pub stream_bytes: BTreeMap<String, u64>,
    /// The ids of some of the values that [`Status`] counts under the same names.
    pub undescribed: Vec<String>,
    pub unavailable: Vec<String>,
    pub lost: Vec<String>,
    /// And some of the published names.
    pub unavailable_names: Vec<String>,
    pub lost_names: Vec<String>,
    pub names_unread: bool,
    /// Other keepers describe their values, but nobody the tickets that wait there.
    pub late_hosts: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Value {
    pub id: String,
    pub nbytes: u64,
    pub owner: String,
    pub backups: Vec<String>,
    /// Those of the owner and the backups that are silent or absent.
    pub silent_keepers: Vec<String>,
    pub under_replicated: bool,
    /// The line of code that put it, and when. Only the host where it was put knows these.
    pub site: Option<String>,
    pub age_s: Option<f64>,
    /// Absent while the owner, which alone has the list, is silent or late, or is new and has not heard from
    /// every host.
    pub holder_count: Option<usize>,
    /// In an inventory, only the oldest few.
    pub holders: Vec<Holding>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub kind: HolderKind,
    /// Of the worker or the ticket.
    pub id: String,
    pub name: Option<String>,
    pub host: String,
    pub address: Option<String>,
    pub age_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HolderKind {
    Worker,
    /// A worker that has handed it on, whose receiver is not listed yet.
    Handoff,
    Ticket,
    OpenTicket,
    /// The ticket of a published name.
    Published,
    /// That of a stream's item, or of a cursor's state.
    Stream,
    /// Until every host has reported.
    ExpelledHost,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ticket {
    pub id: String,
    /// The worker that it waits for, or whose reusable ticket it is. Absent from an open ticket.
    pub worker: Option<String>,
    /// The name that it is published as.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Of all the values that it holds.
    pub nbytes: u64,
    pub age_s: f64,
}

impl Ticket {
    /// An open ticket is stored in parts, one with each of its values. This joins them.
    pub fn oldest(mut parts: Vec<Self>, limit: usize) -> Vec<Self> {
        parts.sort_by(|a, b| (&a.id, &a.worker).cmp(&(&b.id, &b.worker)));
        parts.dedup_by(|part, whole| {
            let is_same = (&part.id, &part.worker) == (&whole.id, &whole.worker);
            if is_same {
                whole.nbytes += part.nbytes;
                whole.age_s = whole.age_s.max(part.age_s);
            }
            is_same
        });
        parts.sort_by(|a, b| b.age_s.total_cmp(&a.age_s));
        parts.truncate(limit);
        parts
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Why {
    pub id: String,
    /// False if there never was such a value, if it is lost, or once its owner has freed it, although
    /// handles may still carry it. True if no keeper answers, since one may have it.
    pub stored: bool,
    pub value: Option<Value>,
    pub out_of_reach: Option<OutOfReach>,
}

/// What is known of a value that no keeper can describe, or that is lost.
#[derive(Debug, Serialize, Deserialize)]
pub struct OutOfReach {
    /// Its keepers have all died, or have no good copy. Otherwise it is unavailable until one of them answers.
    pub lost: bool,
    pub keepers: Vec<String>,
    /// Those on the hosts that answered.
    pub holders: Vec<Holding>,
    /// Some host did not.
    pub may_have_more_holders: bool,
}

/// What `moorings expel` did.
#[derive(Serialize, Deserialize)]
pub struct Expulsion {
    pub expelled: String,
    /// The groups whose last keeper it was.
    pub lost_groups: usize,
}

/// The best that the owner can call a holder without asking its node.
pub(crate) fn holder_id(node: NodeId, holder: Holder) -> String {
    match holder {
        Holder::Worker(index) => WorkerId { node, index }.to_string(),
        Holder::Ticket(index) => format!("a ticket for {}", WorkerId { node, index }),
        Holder::StandIn => node.to_string(),
    }
}

/// What to tell an operator if most members are silent. From here, that looks the same as a cut.
pub fn advice_when_outnumbered(silent: usize, members: usize) -> Option<String> {
    (silent * 2 > members).then(|| {
        format!(
            "{silent} of {members} hosts are silent, unless it is this one that is cut off; run \
             `moorings status` on another host. Those that are gone will be expelled"
        )
    })
}

/// What `moorings init` did.
#[derive(Serialize, Deserialize)]
pub struct Founded {
    pub cluster: String,
}

/// How `moorings recover` has left the log.
#[derive(Serialize, Deserialize)]
pub struct Recovered {
    pub in_doubt: bool,
}
