//! What one node can say of itself when an operator's question is put to the cluster.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use moorings_protocol::{
    Description, Health, Holder, Host, Missing, Node, NodeId, TicketId, Time, Traffic, ValueId,
    View, WorkerId, table::streams::Streams,
};
use moorings_transport::Transport;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{
    admin::scribes::Scribes,
    report::{
        Counts, HolderKind, Holding, HostStatus, Inventory, Member, PAGE, SilentWorker, Ticket,
        Value, holder_id, page_of,
    },
    store::{copies::Copies, spare_room::SpareRoom, spills::Spills},
    workers::Workers,
};

/// How many of each value's holders an inventory names.
const HOLDERS_SHOWN: usize = 5;

/// Each is answered with JSON of the type that it names.
#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// A [`Share`]. The node describes the groups whose first keeper it is, leaving out `missing`
    /// ones, and reads the view at once if it has yet to see this `view`. It goes by the `common`
    /// view, or else by its own.
    Survey { topic: Topic, missing: Vec<Missing>, view: u64, common: Option<Box<View>> },
    /// `View`
    View,
    /// `Vec<(String, Holding)>`: the node's holders, each beside what the owner calls it.
    Holdings(ValueId),
    /// `Cancellation`
    Cancel(TicketId),
    /// `Vec<Run>`: when the node has lately run without a stop.
    Runs,
    /// `(Vec<NodeId>, Vec<Member>)`: the members of its view, and its own workers.
    Workers,
    /// `u64`: the size of its store, once it is starting a scribe for this worker.
    Scribe(WorkerId),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Topic {
    /// `HostStatus`
    Status,
    /// `Inventory`
    Inventory { limit: usize },
    /// `Inventory`, with only a page of values: those behind the one of this size and id.
    ValuesAfter(u64, ValueId),
    /// `Inventory`, with only the page of tickets that have the next ids.
    TicketsAfter(Option<TicketId>),
    /// `Option<Value>`
    Listing(ValueId),
}

/// One node's share of a survey. Shares add up to the whole only if they go by one view, and each is whole.
#[derive(Serialize, Deserialize)]
pub struct Share<T> {
    /// The node's own.
    pub view: u64,
    pub is_whole: bool,
    pub findings: T,
    /// The values that are held on this node, and that nobody describes. Only for a status and an
    /// inventory's first page.
    pub out_of_reach: Vec<ValueId>,
    /// Likewise those that it keeps and can't give, each with whether it is lost. A listing has its
    /// value here if that is lost.
    pub without_bytes: Vec<(ValueId, bool)>,
    /// The published tickets that hold those.
    pub tickets_without_bytes: Vec<(ValueId, TicketId)>,
}

#[derive(Serialize, Deserialize)]
pub struct Cancellation {
    pub was_here: bool,
    pub is_confirmed: bool,
    /// A node that is behind may own a group without knowing it, so its word is for this view only.
    pub view: u64,
}

pub fn answer(
    question: &Question,
    host: &mut Host,
    workers: &Workers,
    copies: &Copies,
    transport: &Transport,
    scribes: &Scribes,
    now: Time,
) -> Option<Vec<u8>> {
    if matches!(*question, Question::Survey { view, .. } if view > host.node()?.view().number) {
        host.catch_up();
    }
    let node = host.node()?;
    let part = node.description(&[]);
    let streams = host.table()?.published.streams();
    let survey =
        Survey { node, streams, part, health: host.health(), workers, copies, transport, now };
    match *question {
        Question::Survey { ref topic, ref missing, ref common, .. } => {
            let part = Description { node, view: common.as_deref().unwrap_or(part.view), missing };
            Survey { part, ..survey }.share(topic, host.bookkeeping())
        }
        Question::View => serde_json::to_vec(part.view),
        Question::Holdings(value) => serde_json::to_vec(&survey.holdings(value)),
        Question::Cancel(ticket) => {
            let node = host.node_mut()?;
            let was_here = node.cancel_here(ticket);
            let is_confirmed = node.has_confirmed_end(ticket);
            serde_json::to_vec(&Cancellation { was_here, is_confirmed, view: node.view().number })
        }
        Question::Scribe(employer) => serde_json::to_vec(&scribes.start(employer)?),
        Question::Runs => serde_json::to_vec(&workers.stops.runs()),
        Question::Workers => {
            serde_json::to_vec(&(Vec::from_iter(node.view().members.keys()), survey.members()))
        }
    }
    .ok()
}

/// This node's part of one ticket. There can be millions, so only those that are shown become text.
struct Tally<'a> {
    id: TicketId,
    worker: Option<WorkerId>,
    name: Option<&'a str>,
    nbytes: u64,
    age: Duration,
}

impl Tally<'_> {
    fn report(&self) -> Ticket {
        Ticket {
            id: self.id.to_string(),
            worker: self.worker.map(|worker| worker.to_string()),
            name: self.name.map(String::from),
            nbytes: self.nbytes,
            age_s: self.age.as_secs_f64(),
        }
    }
}

struct Survey<'a> {
    node: &'a Node,
    streams: &'a Streams,
    health: &'a Health,
    workers: &'a Workers,
    copies: &'a Copies,
    transport: &'a Transport,
    now: Time,
    part: Description<'a>,
}

impl Survey<'_> {
    fn share(&self, topic: &Topic, traffic: Traffic) -> serde_json::Result<Vec<u8>> {
        let (view, is_whole) = (self.node.view().number, self.part.is_whole());
        let (out_of_reach, without_bytes) = match topic {
            Topic::Status | Topic::Inventory { .. } => {
                (self.part.held_out_of_reach(), self.part.without_bytes())
            }
            Topic::Listing(value) if self.part.has_lost(*value) => (vec![], vec![(*value, true)]),
            _ => Default::default(),
        };
        let mut tickets_without_bytes = Vec::new();
        if !without_bytes.is_empty() && !matches!(topic, Topic::Listing(_)) {
            let lacked = BTreeSet::from_iter(without_bytes.iter().map(|(value, _)| *value));
            let entries = self.node.published_entries().map(|(value, id, _)| (value, id));
            tickets_without_bytes.extend(entries.filter(|(value, _)| lacked.contains(value)));
        }
        let findings = match *topic {
            Topic::Status => serde_json::to_value(self.status(traffic)),
            Topic::Inventory { limit } => serde_json::to_value(self.inventory(limit)),
            Topic::ValuesAfter(size, value) => {
                let values = self.largest_values(PAGE, Some((size, value)));
                serde_json::to_value(Inventory { values, ..Inventory::default() })
            }
            Topic::TicketsAfter(after) => serde_json::to_value(self.tickets_after(after)),
            Topic::Listing(value) => serde_json::to_value(self.describe(value, usize::MAX)),
        };
        let findings = findings?;
        serde_json::to_vec(&Share {
            view,
            is_whole,
            findings,
            out_of_reach,
            without_bytes,
            tickets_without_bytes,
        })
    }

    fn status(&self, traffic: Traffic) -> HostStatus {
        let (census, usage) = (self.part.census(), self.copies.usage());
        let pinned: FxHashMap<_, _> =
            self.workers.pinned().map(|blob| (Arc::as_ptr(blob), blob.len())).collect();
        let counts = Counts {
            values: census.values as u64,
            stored_bytes: census.copy_bytes,
            handles: census.handles,
            under_replicated: census.under_replicated as u64,
            workers: census.workers as u64,
            expelled: self.workers.tally.expelled,
            handoffs: self.workers.tally.handoffs,
            bookkeeping_messages: traffic.messages,
            bookkeeping_bytes: traffic.bytes,
            memory_bytes: usage.capacity,
            used_bytes: usage.used,
            pinned_bytes: pinned.values().sum(),
            warm_bytes: usage.warm,
            spilled_bytes: self.copies.spills().map_or(0, Spills::spilled_bytes),
            damaged_copies: self.copies.spills().map_or(0, Spills::damaged_copies),
        };
        let silent = self.workers.silent().map(|(worker, silent)| SilentWorker {
            id: worker.to_string(),
            name: self.workers.name_of(worker),
            silent_s: silent.as_secs_f64(),
        });
        let detours = self.transport.detours().into_iter().map(|(peer, third)| (peer, Some(third)));
        let cut_from = detours.chain(self.health.unheard.iter().map(|peer| (*peer, None)));
        let name = |node: NodeId| node.to_string();
        HostStatus {
            reachable: true,
            cut_from: cut_from.map(|(peer, third)| (name(peer), third.map(name))).collect(),
            counts,
            silent_workers: silent.collect(),
            expelled_workers: self.workers.tally.lately_expelled.iter().cloned().collect(),
            finds_slow: self.transport.slow_peers().iter().map(NodeId::to_string).collect(),
            walled_off: (self.node.view().members.keys().copied())
                .filter(|peer| self.transport.is_walled_off(*peer))
                .map(name)
                .collect(),
            spare_room: Some(SpareRoom::of(self.part, self.copies)),
            ..HostStatus::default()
        }
    }

    /// In the order in which they connected.
    fn members(&self) -> Vec<Member> {
        let (host, silent) = (self.node.id(), FxHashMap::from_iter(self.workers.silent()));
        let mut members: Vec<_> = self.workers.members().collect();
        members.sort_unstable();
        let describe = |(worker, name, pid): (WorkerId, Option<&str>, u32)| Member {
            id: qualified(self.node, worker.to_string()),
            name: name.map(String::from),
            host: host.to_string(),
            address: self.node.view().members[&host].profile.address.clone(),
            pid,
            silent_s: silent.get(&worker).map(Duration::as_secs_f64),
        };
        members.into_iter().map(describe).collect()
    }

    fn inventory(&self, limit: usize) -> Inventory {
        let (mut all, mut stream_bytes) = (self.tickets(), BTreeMap::<String, u64>::new());
        for Tally { name, nbytes, .. } in all.extract_if(.., |it| self.is_stream(it.name)) {
            *stream_bytes.entry(name.unwrap_or_default().into()).or_default() += nbytes;
        }
        all.sort_unstable_by_key(|ticket| (Reverse(ticket.age), ticket.id));
        let oldest = |is_published| {
            let chosen = all.iter().filter(|ticket| ticket.name.is_some() == is_published);
            chosen.take(limit).map(Tally::report).collect()
        };
        let values = self.largest_values(limit, None);
        Inventory {
            values,
            tickets: oldest(false),
            published: oldest(true),
            stream_bytes,
            ..Inventory::default()
        }
    }

    fn largest_values(&self, limit: usize, after: Option<(u64, ValueId)>) -> Vec<Value> {
        let largest = self.part.largest_values(limit, after).into_iter();
        largest.filter_map(|value| self.describe(value, HOLDERS_SHOWN)).collect()
    }

    fn tickets_after(&self, after: Option<TicketId>) -> Inventory {
        let mut later = self.tickets();
        later.retain(|ticket| Some(ticket.id) > after && !self.is_stream(ticket.name));
        later.sort_unstable_by_key(|ticket| ticket.id);
        let page = page_of(later.chunk_by(|one, other| one.id == other.id));
        Inventory { tickets: page.into_iter().map(Tally::report).collect(), ..Inventory::default() }
    }

    fn is_stream(&self, name: Option<&str>) -> bool {
        name.is_some_and(|name| self.streams.get(name).is_some())
    }

    fn tickets(&self) -> Vec<Tally<'_>> {
        let (node, mut open) = (self.node, FxHashMap::default());
        for (value, id, age) in self.part.open_tickets() {
            let new =
                || Tally { id, worker: None, name: node.published_name(value, id), nbytes: 0, age };
            let tally = open.entry(id).or_insert_with(new);
            tally.nbytes += node.size_of(value).unwrap_or(0);
            tally.age = tally.age.max(age);
        }
        let held = node.held_tickets().map(|(id, index, handles, age)| {
            let sizes = FxHashMap::from_iter(handles.iter().map(|it| (it.value, it.size)));
            let nbytes = sizes.values().sum();
            Tally { id, worker: Some(WorkerId { node: node.id(), index }), name: None, nbytes, age }
        });
        held.chain(open.into_values()).collect()
    }

    fn describe(&self, value: ValueId, holders_shown: usize) -> Option<Value> {
        let (node, view) = (self.node, self.part.view);
        let (listing, group) = (self.part.listing(value)?, view.group_of(value)?);
        let owner = group.owner?;
        let listed = listing.holders.iter().map(|&(host, holder, age)| {
            let kind = match holder {
                _ if view.has_expelled(host) => HolderKind::ExpelledHost,
                Holder::Worker(_) => HolderKind::Worker,
                Holder::Ticket(_) => HolderKind::Ticket,
                Holder::StandIn => HolderKind::ExpelledHost,
            };
            holding(node, kind, holder_id(host, holder), host, age)
        });
        let open = (listing.open_tickets.iter()).map(|(id, age)| {
            let name = node.published_name(value, *id).map(String::from);
            let kind = match name.as_deref() {
                None => HolderKind::OpenTicket,
                name if self.is_stream(name) => HolderKind::Stream,
                Some(_) => HolderKind::Published,
            };
            Holding { name, ..holding(node, kind, id.to_string(), node.id(), *age) }
        });
        let mut holders: Vec<Holding> = listed.chain(open).collect();
        holders.sort_by(|a, b| b.age_s.total_cmp(&a.age_s));
        let holder_count = listing.knows_all_holders.then_some(holders.len());
        holders.truncate(holders_shown);
        let origin = self.copies.origin(value);
        let keepers_where = |test: &dyn Fn(NodeId) -> bool| {
            group.keepers.iter().filter(|keeper| test(**keeper)).map(NodeId::to_string).collect()
        };
        let is_silent = |node| self.part.missing.contains(&Missing { node, is_silent: true });
        Some(Value {
            id: format!("{}-{value}", view.cluster),
            nbytes: listing.size,
            owner: owner.to_string(),
            backups: keepers_where(&|keeper| keeper != owner),
            silent_keepers: keepers_where(&|k| is_silent(k) || view.has_expelled(k)),
            under_replicated: listing.under_replicated,
            site: origin.map(|origin| origin.site.to_string()),
            age_s: origin.map(|origin| self.now.saturating_sub(origin.put_at).as_secs_f64()),
            holder_count,
            holders,
        })
    }

    fn holdings(&self, value: ValueId) -> Vec<(String, Holding)> {
        let node = self.node;
        let (me, mut holdings) = (node.id(), Vec::new());
        for hold in node.local_holds(value) {
            let mut add = |kind, id, name| {
                let holding = Holding { name, ..holding(node, kind, id, me, Duration::ZERO) };
                holdings.push((qualified(node, holder_id(me, hold.holder)), holding));
            };
            match hold.holder {
                Holder::Worker(index) => {
                    let kind =
                        if hold.handles > 0 { HolderKind::Worker } else { HolderKind::Handoff };
                    let worker = WorkerId { node: me, index };
                    add(kind, worker.to_string(), self.workers.name_of(worker));
                }
                Holder::Ticket(index) => (node.held_tickets())
                    .filter(|t| t.1 == index && t.2.iter().any(|handle| handle.value == value))
                    .for_each(|(id, ..)| {
                        add(
                            HolderKind::Ticket,
                            id.to_string(),
                            self.workers.name_of(WorkerId { node: me, index }),
                        );
                    }),
                Holder::StandIn => {}
            }
        }
        holdings
    }
}

fn holding(node: &Node, kind: HolderKind, id: String, host: NodeId, age: Duration) -> Holding {
    let view = node.view();
    Holding {
        kind,
        id: qualified(node, id),
        name: None,
        host: host.to_string(),
        address: view.members.get(&host).map(|member| member.profile.address.clone()),
        age_s: age.as_secs_f64(),
    }
}

/// Writes a worker's id as programs see it.
fn qualified(node: &Node, id: String) -> String {
    if id.parse::<WorkerId>().is_ok() { format!("{}-{id}", node.view().cluster) } else { id }
}
