//! What operators are told. These are the JSON of `moorings status`, `ls` and `why`.

use std::collections::BTreeMap;

use moorings_protocol::{Holder, NodeId, WorkerId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct Status {
    pub cluster: String,
    pub view: u64,
    /// Summed over the hosts that answered.
    #[serde(flatten)]
    pub counts: Counts,
    pub hosts: BTreeMap<String, HostStatus>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HostStatus {
    pub address: String,
    /// If not, the counts are all zero.
    pub reachable: bool,
    pub draining: bool,
    #[serde(flatten)]
    pub counts: Counts,
    /// Workers that have missed several heartbeats.
    pub silent_workers: Vec<SilentWorker>,
    /// The latest few.
    pub expelled_workers: Vec<String>,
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
    /// Each counted once, at its owner.
    values,
    /// Every copy.
    stored_bytes,
    handles,
    under_replicated,
    /// Values that are still held, and that no host keeps.
    lost,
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
}

/// The largest values and the oldest tickets.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    pub values: Vec<Value>,
    pub tickets: Vec<Ticket>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Value {
    pub id: String,
    /// Absent if the value is lost.
    pub nbytes: Option<u64>,
    pub owner: String,
    pub backups: Vec<String>,
    pub under_replicated: bool,
    /// The line of code that put it, and when. Only the host where it was put knows these.
    pub site: Option<String>,
    pub age_s: Option<f64>,
    pub holder_count: usize,
    /// In an inventory, only the oldest few.
    pub holders: Vec<Holding>,
}

#[derive(Debug, Serialize, Deserialize)]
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
    Value,
    /// Until every host has reported.
    ExpelledHost,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ticket {
    pub id: String,
    /// The worker that it waits for, or whose reusable ticket it is. Absent from an open ticket.
    pub worker: Option<String>,
    /// Of all the values that it holds. Absent from an open ticket whose values are lost.
    pub nbytes: Option<u64>,
    pub age_s: f64,
}

impl Ticket {
    /// An open ticket is stored in parts, one with each of its values. This joins them.
    pub(crate) fn oldest(mut parts: Vec<Self>, limit: usize) -> Vec<Self> {
        parts.sort_by(|a, b| (&a.id, &a.worker).cmp(&(&b.id, &b.worker)));
        parts.dedup_by(|part, whole| {
            let is_same = (&part.id, &part.worker) == (&whole.id, &whole.worker);
            if is_same {
                whole.nbytes = whole.nbytes.into_iter().chain(part.nbytes).reduce(|a, b| a + b);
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
    /// False if there never was such a value, or once its owner has freed it, although handles may
    /// still carry it.
    pub stored: bool,
    pub value: Option<Value>,
}

/// The best that the owner can call a holder without asking its node.
pub(crate) fn holder_id(node: NodeId, holder: Holder) -> String {
    match holder {
        Holder::Worker(index) => WorkerId { node, index }.to_string(),
        Holder::Ticket(index) => format!("a ticket for {}", WorkerId { node, index }),
        Holder::StandIn => node.to_string(),
    }
}

/// What to tell an operator if most members are silent, since the rest then expel nobody.
pub fn advice_when_outnumbered(silent: &[impl AsRef<str>], members: usize) -> Option<String> {
    let commands = silent.iter().map(|node| format!("moorings expel {}", node.as_ref()));
    (silent.len() * 2 > members).then(|| {
        format!(
            "{} of {members} hosts are silent, and a minority expels nobody by itself. If they are \
             gone for good, as when an earlier cluster used this registry, start again on an empty \
             registry, or run: {}",
            silent.len(),
            commands.collect::<Vec<_>>().join("; ")
        )
    })
}

/// What `moorings restore` did, in records of the registry.
#[derive(Serialize, Deserialize)]
pub struct Restored {
    pub view: u64,
    pub written: usize,
    /// Those that were forged.
    pub removed: usize,
}
