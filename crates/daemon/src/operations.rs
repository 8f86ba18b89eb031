//! Operators' commands. Each runs on its connection's thread, and asks the nodes that it needs.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use moorings_ipc::{Failure, FailureKind, Operation, Outcome, check_published_name};
use moorings_protocol::{
    Change, Group, Missing, NODE_ITSELF, NodeId, Objection, ParseIdError, TicketId, ValueId, View,
    WorkerId,
};
use moorings_shm::awake_time;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

use crate::{
    asking::{self, Answers},
    commander::Commander,
    failures::{not_a_member, refused},
    inbox::{Inbox, Input},
    out_of_reach::{Held, Reach},
    publications,
    registry::Records,
    report::{
        AbsentKeeper, BrokenPair, Counts, Expulsion, HolderKind, Holding, HostStatus, Inventory,
        Member, OutOfReach, PAGE, Repair, Restored, Roll, Status, Ticket, Value, Why, page_of,
    },
    restore::{Plan, Recollection},
    spare_room,
    survey::{Cancellation, Question, Share, Topic},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CANCEL_POLLS: u32 = 100;

/// How long a survey waits for the nodes to have the same view, and how often it asks meanwhile.
const AGREE_WITHIN: Duration = Duration::from_millis(500);
const AGREE_INTERVAL: Duration = Duration::from_millis(20);
/// After that they are given the newest to go by. This many may turn out to be too old already.
const COMMON_VIEWS_TRIED: u32 = 8;

/// How long a host that is said to be dead has to stop showing signs of life, and how long the registry
/// then has. The command waits 15 s.
const FALL_SILENT_WITHIN: Duration = Duration::from_secs(6);
const EXPEL_WITHIN: Duration = Duration::from_secs(10);
/// Long enough for several hails of a stalled member.
const LISTEN_FOR_MEMBERS: Duration = Duration::from_secs(4);

type Result<T> = std::result::Result<T, Failure>;

/// Gives the answer as JSON.
pub fn perform(
    inbox: &Inbox,
    records: &Records,
    operation: Operation,
    commander: &Commander,
) -> Result<String> {
    fn text(answer: impl Serialize) -> String {
        serde_json::to_string(&answer).expect("reports are plain data")
    }
    if let Operation::Restore { without } = &operation
        && let Some(own) = inbox.ask(Input::RecollectOutside)
    {
        return restore_from_outside(inbox, records, &own, without, commander).map(text);
    }
    let mut cluster = Cluster::reach(inbox)?;
    commander.check_waits()?;
    match operation {
        Operation::Status => cluster.status(records).map(text),
        Operation::Workers => Ok(text(cluster.roll(records))),
        Operation::List { limit } => cluster.inventory(records, limit).map(text),
        Operation::ValuesAfter { nbytes, value } => {
            cluster.values_after(nbytes, cluster.parse(&value)?).map(text)
        }
        Operation::TicketsAfter { ticket } => {
            cluster.tickets_after(ticket.map(|id| cluster.parse(&id)).transpose()?).map(text)
        }
        Operation::Why { value } => cluster.why(cluster.parse(&value)?).map(text),
        Operation::Cancel { ticket } => cluster.cancel(cluster.parse(&ticket)?).map(text),
        Operation::Drain => {
            cluster.drain().map(|()| text(json!({ "drained": cluster.me.to_string() })))
        }
        Operation::Expel { node, is_dead } => {
            cluster.expel(&node, is_dead, || commander.waits()).map(text)
        }
        Operation::Restore { without } => cluster.restore(records, &without, commander).map(text),
        Operation::Unpublish { name } => cluster.unpublish(name, commander).map(text),
    }
}

/// For an expelled keeper, which can't join again until the registry has been restored.
fn restore_from_outside(
    inbox: &Inbox,
    records: &Records,
    own: &Recollection,
    without: &[String],
    commander: &Commander,
) -> Result<Restored> {
    let seen = own.seen().map_err(|error| refused(error.to_string()))?;
    let members = seen.view.members.iter().map(|(node, member)| (node, &member.profile));
    let me = members.chain(&seen.view.absent).find(|(_, profile)| profile.store == seen.store);
    let (&me, _) = me.ok_or_else(not_a_member)?;
    commander.check_waits()?;
    let cluster = Cluster { inbox, me, view: seen.view.clone() };
    let without = without.iter().map(|node| cluster.parse(node)).collect::<Result<Vec<_>>>()?;
    let plan = Plan::of_an_outsider(me, own, &without).map_err(|why| refused(why.to_string()))?;
    // This host knows nothing of those that have joined since it last read the registry.
    let (reply, hail) = mpsc::channel();
    inbox.send(Input::AwaitHail(reply));
    if let Ok(member) = hail.recv_timeout(LISTEN_FOR_MEMBERS) {
        return Err(refused(format!(
            "{member} is running, and is a member; run this on that host"
        )));
    }
    let records = records.for_a_restore().map_err(|why| refused(why.to_string()))?;
    plan.carry_out(&records, inbox, commander).map_err(|error| refused(error.to_string()))
}

/// True unless the worker is known to have gone.
pub fn may_be_alive(inbox: &Inbox, worker: WorkerId) -> bool {
    Cluster::reach(inbox).ok().is_none_or(|cluster| {
        let ask = || asking::ask(inbox, vec![worker.node], Question::IsAlive(worker));
        !cluster.view.has_expelled(worker.node)
            && ask().given.into_values().all(|is_alive| is_alive)
    })
}

/// What the nodes that answered have said, with each group described by one of them.
struct Surveyed<T> {
    findings: BTreeMap<NodeId, T>,
    missing: Vec<Missing>,
    /// The values that somebody holds and no keeper that answers can give: with a keeper that is late, or else...
    undescribed: Held,
    /// ...with one that may return, or else with none.
    unavailable: Held,
    lost: Held,
    /// For each published ticket, its values that some keeper can't give.
    tickets_without_bytes: BTreeMap<TicketId, BTreeSet<ValueId>>,
    /// If not, a keeper may not have known yet that it is an owner.
    is_of_one_view: bool,
}

fn no_agreement() -> Failure {
    let message = "the hosts don't yet agree on who keeps this value; try again";
    Failure::new(FailureKind::Unavailable, message)
}

fn is_missing(missing: &[Missing], node: NodeId) -> bool {
    missing.iter().any(|member| member.node == node)
}

fn is_late(missing: &[Missing], node: NodeId) -> bool {
    missing.contains(&Missing { node, is_silent: false })
}

fn names(missing: &[Missing], is_silent: bool) -> Vec<String> {
    missing.iter().filter(|m| m.is_silent == is_silent).map(|m| m.node.to_string()).collect()
}

fn not_dead(node: NodeId, objection: Objection) -> Failure {
    refused(match objection {
        Objection::Answers => format!(
            "{node} answers, so it is not dead; run `moorings drain` there, and stop its node"
        ),
        Objection::RenewsLease => format!(
            "{node} still renews its lease, so it is not dead; check the network between it and \
             this host"
        ),
        Objection::CutOff => format!(
            "this host is cut off from others that live, so it can't tell whether {node} is dead; \
             try again on one of them"
        ),
        Objection::NoRegistry => return unconfirmed(),
    })
}

fn unconfirmed() -> Failure {
    let message = "the registry has not answered, so the order is withdrawn; when it is back, look \
                   at `moorings status` and try again";
    Failure::new(FailureKind::Unavailable, message)
}

struct Cluster<'a> {
    inbox: &'a Inbox,
    me: NodeId,
    view: Arc<View>,
}

impl<'a> Cluster<'a> {
    fn reach(inbox: &'a Inbox) -> Result<Self> {
        let found = inbox.ask(Input::Membership);
        found.map(|(me, view)| Self { inbox, me, view }).ok_or_else(not_a_member)
    }

    /// Accepts an id with or without its cluster in front.
    fn parse<T: FromStr<Err = ParseIdError>>(&self, text: &str) -> Result<T> {
        let own = self.view.cluster.to_string();
        let (cluster, id) = text.split_once('-').unwrap_or((&own, text));
        let id = id.parse().map_err(|error| refused(format!("{text:?}: {error}")))?;
        let foreign = || refused(format!("{text} is from another cluster; this one is {own}"));
        (cluster == own).then_some(id).ok_or_else(foreign)
    }

    /// Each node's answer, or `None` if it gave none in time.
    fn ask<T: DeserializeOwned>(
        &self,
        nodes: Vec<NodeId>,
        question: Question,
    ) -> Vec<(NodeId, Option<T>)> {
        let mut answers = asking::ask(self.inbox, nodes.clone(), question).given;
        nodes.into_iter().map(|node| (node, answers.remove(&node))).collect()
    }

    fn ask_all<T: DeserializeOwned>(&self, question: Question) -> Answers<T> {
        asking::ask(self.inbox, self.view.members.keys().copied().collect(), question)
    }

    /// Asks again whenever a node gives no answer, so that another keeper speaks for it. All the shares
    /// go by one view, which is then this one's.
    fn survey<T: DeserializeOwned>(
        &mut self,
        topic: Topic,
        concerns: impl Fn(&View, NodeId) -> bool,
    ) -> Result<Surveyed<T>> {
        let mut missing = Vec::new();
        let (mut newest, mut agree_by) = (self.view.number, None);
        let (mut common, mut tries) = (None::<Box<View>>, 0);
        loop {
            let view = common.as_deref().unwrap_or(&self.view);
            let nodes = view.members.keys().copied().filter(|node| {
                !is_missing(&missing, *node) && (*node == self.me || concerns(view, *node))
            });
            // One that has joined can't be asked until this node has heard so.
            let (nodes, unknown): (Vec<_>, _) = nodes.partition(|node| self.view.knows_node(*node));
            missing.extend(unknown.into_iter().map(|node| Missing { node, is_silent: false }));
            let question = Question::Survey {
                topic: topic.clone(),
                missing: missing.clone(),
                view: newest,
                common: common.clone(),
            };
            let answers = asking::ask::<Share<T>>(self.inbox, nodes, question);
            let shares = answers.given;
            missing.extend(&answers.missing);
            if answers.missing.is_empty() {
                let is_of_one_view = shares.values().all(|share| share.view == view.number);
                if is_of_one_view || common.is_some() && shares.values().all(|s| s.is_whole) {
                    self.view = common.map_or_else(|| self.view.clone(), Arc::from);
                    return Ok(self.add_up(shares, missing, is_of_one_view));
                }
                let now = Instant::now();
                if now <= *agree_by.get_or_insert(now + AGREE_WITHIN) {
                    thread::sleep(AGREE_INTERVAL);
                } else if tries < COMMON_VIEWS_TRIED {
                    let ahead = shares.iter().max_by_key(|(_, share)| share.view).map(|it| *it.0);
                    let told = asking::ask(self.inbox, Vec::from_iter(ahead), Question::View);
                    (common, tries) = (told.given.into_values().next(), tries + 1);
                } else {
                    let message = "the hosts don't yet agree on who keeps what; try again";
                    return Err(Failure::new(FailureKind::Unavailable, message));
                }
            }
            *self = Self::reach(self.inbox)?;
            newest = shares.values().map(|share| share.view).fold(self.view.number, u64::max);
        }
    }

    fn add_up<T>(
        &self,
        shares: BTreeMap<NodeId, Share<T>>,
        missing: Vec<Missing>,
        is_of_one_view: bool,
    ) -> Surveyed<T> {
        let held = shares.values().flat_map(|share| &share.out_of_reach);
        let (mut lost, mut rest): (BTreeSet<_>, _) =
            held.partition(|value| self.view.lost.contains(&value.group()));
        let mut lacking = BTreeMap::<ValueId, usize>::new();
        for &(value, is_lost) in shares.values().flat_map(|s| &s.without_bytes) {
            *lacking.entry(value).or_default() += 1;
            lost.extend(is_lost.then_some(value));
        }
        lacking.retain(|value, count| {
            let keepers = self.view.group_of(*value).into_iter().flat_map(|group| &group.keepers);
            !lost.contains(value) && keepers.filter(|k| shares.contains_key(k)).count() <= *count
        });
        rest.extend(lacking.into_keys());
        let (undescribed, unavailable) =
            rest.into_iter().partition(|value| self.has_late_keeper(*value, &missing));
        let mut tickets_without_bytes = BTreeMap::<_, BTreeSet<_>>::new();
        for &(value, ticket) in shares.values().flat_map(|share| &share.tickets_without_bytes) {
            tickets_without_bytes.entry(ticket).or_default().insert(value);
        }
        Surveyed {
            tickets_without_bytes,
            findings: shares.into_iter().map(|(node, share)| (node, share.findings)).collect(),
            missing,
            undescribed: Held::of(undescribed),
            unavailable: Held::of(unavailable),
            lost: Held::of(lost),
            is_of_one_view,
        }
    }

    fn has_late_keeper(&self, value: ValueId, missing: &[Missing]) -> bool {
        self.view.group_of(value).is_some_and(|g| g.keepers.iter().any(|k| is_late(missing, *k)))
    }

    /// Adds what published names hold. The registry is read only if something is out of reach, and
    /// this says whether it may have had less than the truth.
    fn add_names<T>(&self, records: &Records, surveyed: &mut Surveyed<T>) -> bool {
        let reach = |group| Reach::of(group, &self.view, &surveyed.missing);
        let is_held_out = |value: &ValueId| {
            let all = [&surveyed.undescribed, &surveyed.unavailable, &surveyed.lost];
            all.iter().any(|held| held.values.contains(value))
        };
        if !surveyed.tickets_without_bytes.values().flatten().any(is_held_out)
            && self.view.lost.is_empty()
            && self.view.groups.keys().all(|id| reach(*id).is_none())
        {
            return false;
        }
        let Ok((editions, are_settled)) = publications::editions(records) else { return true };
        for (name, edition) in &editions {
            for value in
                surveyed.tickets_without_bytes.get(&edition.ticket.id).into_iter().flatten()
            {
                for held in
                    [&mut surveyed.undescribed, &mut surveyed.unavailable, &mut surveyed.lost]
                {
                    held.names.extend(held.values.contains(value).then(|| name.clone()));
                }
            }
            for &group in edition.ticket.groups.iter().chain([&edition.body.value.group()]) {
                match reach(group) {
                    Some(Reach::Undescribed) => surveyed.undescribed.add_name(name, edition, group),
                    Some(Reach::Unavailable) => surveyed.unavailable.add_name(name, edition, group),
                    Some(Reach::Lost) => surveyed.lost.add_name(name, edition, group),
                    None => {}
                }
            }
        }
        !are_settled
    }

    fn status(&mut self, records: &Records) -> Result<Status> {
        let mut surveyed = self.survey::<HostStatus>(Topic::Status, |_, _| true)?;
        let names_unread = self.add_names(records, &mut surveyed);
        let (view, mut counts) = (&self.view, Counts::default());
        let answers = surveyed.findings.iter_mut();
        let room =
            answers.filter_map(|(node, host)| Some((*node, host.spare_room.take()?))).collect();
        let irreplaceable = spare_room::irreplaceable(&self.view, &room);
        let hosts = view.members.iter().map(|(node, member)| {
            let host = surveyed.findings.remove(node).unwrap_or_default();
            counts += &host.counts;
            let (address, draining) = (member.profile.address.clone(), member.draining);
            let late = is_late(&surveyed.missing, *node);
            let reachable = host.reachable || late;
            (node.to_string(), HostStatus { address, reachable, late, draining, ..host })
        });
        let absent = view.absent.iter().map(|(node, profile)| {
            let groups = view.groups.values().filter(|group| group.names(*node));
            let down_groups = groups.clone().filter(|group| group.owner.is_none()).count();
            let address = profile.address.clone();
            (node.to_string(), AbsentKeeper { address, groups: groups.count(), down_groups })
        });
        let repairs = view.groups.iter().filter_map(|(id, group)| {
            let (from, to) = (group.owner?.to_string(), group.newcomer?.to_string());
            Some(Repair { group: id.0, from, to })
        });
        let hosts = hosts.collect();
        let is_unavailable =
            |id: &&_| Reach::of(**id, view, &surveyed.missing) == Some(Reach::Unavailable);
        let unavailable_groups = view.groups.keys().filter(is_unavailable).count() as u64;
        let status = Status {
            cluster: view.cluster.to_string(),
            view: view.number,
            broken_pairs: BrokenPair::among(&hosts),
            hosts,
            counts,
            undescribed: surveyed.undescribed.count(),
            unavailable: surveyed.unavailable.count(),
            unavailable_is_at_least: unavailable_groups > 0,
            unavailable_groups,
            lost: surveyed.lost.count(),
            unavailable_names: surveyed.unavailable.names.len() as u64,
            lost_names: surveyed.lost.names.len() as u64,
            names_unread,
            absent: absent.collect(),
            repairs: repairs.collect(),
            irreplaceable: irreplaceable.iter().map(NodeId::to_string).collect(),
        };
        Ok(status.with_slow_hosts())
    }

    /// A host that has joined, by the word of the registry or of any member, can't be asked until this
    /// node has heard so. Until then it is late.
    fn roll(&self, records: &Records) -> Roll {
        let recorded = records.view().ok().flatten().filter(|v| v.cluster == self.view.cluster);
        let mut hosts =
            BTreeSet::from_iter(recorded.into_iter().flat_map(|v| v.members.into_keys()));
        let Answers { given, mut missing } =
            self.ask_all::<(Vec<NodeId>, Vec<Member>)>(Question::Workers);
        let mut workers = Vec::new();
        for (members, own) in given.into_values() {
            hosts.extend(members);
            workers.extend(own);
        }
        hosts
            .retain(|node| !self.view.members.contains_key(node) && !self.view.has_expelled(*node));
        missing.extend(hosts.into_iter().map(|node| Missing { node, is_silent: false }));
        Roll { workers, silent_hosts: names(&missing, true), late_hosts: names(&missing, false) }
    }

    fn inventory(&mut self, records: &Records, limit: usize) -> Result<Inventory> {
        let page = limit.min(PAGE);
        let mut surveyed =
            self.survey::<Inventory>(Topic::Inventory { limit: page }, |_, _| true)?;
        let names_unread = self.add_names(records, &mut surveyed);
        let [unavailable_names, lost_names] = [&surveyed.unavailable, &surveyed.lost]
            .map(|held| held.names.iter().take(limit).cloned().collect());
        let (mut values, mut tickets, mut published) = (Vec::new(), Vec::new(), Vec::new());
        for part in surveyed.findings.into_values() {
            values.extend(part.values);
            tickets.extend(part.tickets);
            published.extend(part.published);
        }
        let values = self.largest(values, page);
        let [undescribed, unavailable, lost] =
            [surveyed.undescribed, surveyed.unavailable, surveyed.lost].map(|held| {
                held.values.into_iter().take(limit).map(|id| self.whole_id(id)).collect()
            });
        let [tickets, published] = [tickets, published].map(|all| Ticket::oldest(all, page));
        let late_hosts = names(&surveyed.missing, false);
        Ok(Inventory {
            values,
            tickets,
            published,
            undescribed,
            unavailable,
            lost,
            unavailable_names,
            lost_names,
            names_unread,
            late_hosts,
        })
    }

    fn values_after(&mut self, nbytes: u64, value: ValueId) -> Result<Inventory> {
        let surveyed = self.survey::<Inventory>(Topic::ValuesAfter(nbytes, value), |_, _| true)?;
        let values = surveyed.findings.into_values().flat_map(|part| part.values).collect();
        let (values, late_hosts) = (self.largest(values, PAGE), names(&surveyed.missing, false));
        Ok(Inventory { values, late_hosts, ..Inventory::default() })
    }

    /// Gives every part of each ticket, with the published ones among the rest.
    fn tickets_after(&mut self, after: Option<TicketId>) -> Result<Inventory> {
        let surveyed = self.survey::<Inventory>(Topic::TicketsAfter(after), |_, _| true)?;
        let mut by_id: BTreeMap<TicketId, Vec<Ticket>> = BTreeMap::new();
        for part in surveyed.findings.into_values().flat_map(|part| part.tickets) {
            by_id.entry(self.parse(&part.id)?).or_default().push(part);
        }
        let tickets = page_of(by_id.into_values());
        Ok(Inventory {
            tickets,
            late_hosts: names(&surveyed.missing, false),
            ..Inventory::default()
        })
    }

    /// In the order in which each node gives its own, so that a page can begin where the last ended.
    fn largest(&self, mut values: Vec<Value>, count: usize) -> Vec<Value> {
        values.sort_by_cached_key(|v| (Reverse(v.nbytes), self.parse::<ValueId>(&v.id).ok()));
        values.truncate(count);
        values
    }

    fn complete_holders(&self, id: ValueId, value: &mut Value, missing: &[Missing]) {
        let is_listed = value.holder_count.is_some();
        self.name_holders(id, &mut value.holders, is_listed, missing);
        value.holder_count = is_listed.then_some(value.holders.len());
    }

    fn why(&mut self, id: ValueId) -> Result<Why> {
        // Anyone may know of a group that is newer than this node's view.
        let may_keep = |view: &View, node| {
            !view.knows_group(id.group()) || view.group_of(id).is_some_and(|g| g.names(node))
        };
        let Surveyed { findings, missing, is_of_one_view, lost: spoiled, .. } =
            self.survey::<Option<Value>>(Topic::Listing(id), may_keep)?;
        let mut why = Why { id: self.whole_id(id), stored: true, value: None, out_of_reach: None };
        let keepers = self.view.group_of(id).map_or(&[][..], |group| &group.keepers);
        let is_out =
            |keeper: &NodeId| is_missing(&missing, *keeper) || self.view.has_expelled(*keeper);
        let lost = self.view.lost.contains(&id.group());

        if let Some(mut value) = findings.into_values().flatten().next() {
            self.complete_holders(id, &mut value, &missing);
            if spoiled.values.contains(&id) {
                why.stored = false;
                why.out_of_reach = Some(OutOfReach {
                    lost: true,
                    keepers: keepers.iter().map(NodeId::to_string).collect(),
                    holders: value.holders.clone(),
                    may_have_more_holders: value.holder_count.is_none(),
                });
            }
            why.value = Some(value);
        } else if self.has_late_keeper(id, &missing) {
            let hosts = names(&missing, false).join(", ");
            let message =
                format!("{hosts} keeps this value, but was too slow to answer; try again");
            return Err(Failure::new(FailureKind::Unavailable, message));
        } else if lost || !keepers.is_empty() && keepers.iter().all(is_out) {
            let mut holders = Vec::new();
            let may_have_more_holders = !self.name_holders(id, &mut holders, false, &missing);
            let keepers = keepers.iter().map(NodeId::to_string).collect();
            (why.stored, why.out_of_reach) =
                (!lost, Some(OutOfReach { lost, keepers, holders, may_have_more_holders }));
        } else if is_of_one_view {
            why.stored = false;
        } else {
            return Err(no_agreement());
        }
        Ok(why)
    }

    fn whole_id(&self, value: ValueId) -> String {
        format!("{}-{value}", self.view.cluster)
    }

    /// The owner has only numbers, and is up to a window behind. Each holder's own node knows better.
    /// Without the owner's list, any node may have holders. Returns whether none is silent or late.
    fn name_holders(
        &self,
        value: ValueId,
        holders: &mut Vec<Holding>,
        is_listed: bool,
        missing: &[Missing],
    ) -> bool {
        let mut have_all_answered = missing.is_empty();
        let is_on = |holder: &Holding, node: NodeId| {
            !matches!(holder.kind, HolderKind::OpenTicket | HolderKind::Published)
                && holder.host == node.to_string()
        };
        let nodes = self.view.members.keys().copied().filter(|node| !is_missing(missing, *node));
        let nodes = nodes.filter(|node| {
            !is_listed || *node == self.me || holders.iter().any(|h| is_on(h, *node))
        });
        let question = Question::Holdings(value);
        for (node, answer) in self.ask::<Vec<(String, Holding)>>(nodes.collect(), question) {
            have_all_answered &= answer.is_some();
            let Some(answer) = answer else { continue };
            let listed: Vec<Holding> =
                holders.extract_if(.., |holder| is_on(holder, node)).collect();
            holders.extend(answer.into_iter().map(|(listed_as, holding)| {
                let age_s = listed.iter().find(|h| h.id == listed_as).map_or(0.0, |h| h.age_s);
                Holding { age_s, ..holding }
            }));
        }
        holders.sort_by(|a, b| b.age_s.total_cmp(&a.age_s));
        have_all_answered
    }

    /// Ends only with a round in which no host had the ticket, since it may be moving between them.
    fn cancel(&self, ticket: TicketId) -> Result<serde_json::Value> {
        if ticket.maker.index == NODE_ITSELF {
            let message = "that is a published name's ticket; use `moorings unpublish NAME`";
            return Err(refused(message));
        }
        let mut cancelled = false;
        for _ in 0..CANCEL_POLLS {
            let cluster = Self::reach(self.inbox)?;
            // A view from before the ticket's maker joined may name none of the hosts that keep it.
            let mut is_finished = cluster.view.knows_node(ticket.maker.node);
            let Answers { given, missing } = cluster.ask_all(Question::Cancel(ticket));
            for Cancellation { was_here, is_confirmed, view } in given.into_values() {
                cancelled |= was_here;
                is_finished &= !was_here && is_confirmed && view == cluster.view.number;
            }
            let mut out_of_reach: BTreeSet<_> = missing.iter().map(|member| member.node).collect();
            let down = cluster.view.groups.values().filter(|group| group.owner.is_none());
            out_of_reach.extend(down.flat_map(Group::named));
            if !out_of_reach.is_empty() {
                let hosts = Vec::from_iter(out_of_reach.iter().map(NodeId::to_string)).join(", ");
                let message = format!(
                    "{ticket} may still be kept on {hosts}, which can't be reached; cancel it again \
                     when `moorings status` shows no silent or late host, and no group that is down"
                );
                return Err(Failure::new(FailureKind::Unavailable, message));
            }
            if is_finished {
                return Ok(json!({ "cancelled": cancelled }));
            }
            thread::sleep(POLL_INTERVAL);
        }
        let message = "a backup or the registry has not confirmed the cancellation; try again";
        Err(Failure::new(FailureKind::Unavailable, message))
    }

    fn unpublish(&self, name: String, commander: &Commander) -> Result<serde_json::Value> {
        check_published_name(&name)?;
        let answer = self.inbox.ask(|reply| Input::Unpublish(name, commander.clone(), reply));
        let was_published =
            matches!(answer.ok_or_else(not_a_member)??, Outcome::WasPublished(true));
        Ok(json!({ "unpublished": was_published }))
    }

    /// One at a time, since one that is refused takes back the mark that another would rely on.
    fn drain(&mut self) -> Result<()> {
        static TURN: Mutex<()> = Mutex::new(());
        let turn = TURN.lock().expect("a panic ends the node");
        let now = Self::reach(self.inbox).ok().filter(|now| now.me == self.me);
        self.view = now.ok_or_else(not_a_member)?.view;
        self.give_up_groups()?;
        drop(turn);
        self.await_spread_of_view()?;
        self.await_deliveries()
    }

    /// Otherwise a restore without this host could bring back a view in which its groups still need it.
    fn await_spread_of_view(&self) -> Result<()> {
        let view = self.inbox.ask(Input::SpreadView).flatten().ok_or_else(not_a_member)?;
        self.wait_until(|_| Ok(self.inbox.ask(|reply| Input::HasSpread(view, reply)) == Some(true)))
    }

    fn give_up_groups(&self) -> Result<()> {
        let (me, needed) = (self.me, self.view.copies);
        let is_drained = |view: &View| view.groups.values().all(|group| !group.names(me));
        let outcome = self.order_and_wait(Change::Drain(me), |view| {
            if view.members.iter().filter(|(node, m)| **node != me && !m.draining).count() < needed
            {
                let message =
                    format!("draining needs {needed} other hosts to take the copies; add one");
                return Err(refused(message));
            }
            Ok(!view.is_staying(me) && is_drained(view))
        });
        if outcome.is_err() {
            // Otherwise the host would take no more puts. That holds even if the drain has yet to land.
            self.inbox.send(Input::Withdraw(Change::Drain(me)));
            self.inbox.send(Input::Order(Change::Undrain(me)));
            self.wait_until(|view| Ok(view.is_staying(me) || is_drained(view)))?;
            // If not, it has finished after all.
            if Self::reach(self.inbox)?.view.is_staying(me) {
                return outcome;
            }
        }
        Ok(())
    }

    /// Waits for the mail that has been sent so far. This host may have the only bytes of it.
    fn await_deliveries(&self) -> Result<()> {
        let sent = self.inbox.ask(Input::SentMail).ok_or_else(not_a_member)?;
        loop {
            let has_delivered = self.inbox.ask(|reply| Input::HasDelivered(sent.clone(), reply));
            // An expulsion also leaves nothing to deliver.
            Self::reach(self.inbox)
                .ok()
                .filter(|now| now.me == self.me)
                .ok_or_else(not_a_member)?;
            if has_delivered == Some(true) {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn expel(&self, host: &str, is_dead: bool, is_awaited: impl Fn() -> bool) -> Result<Expulsion> {
        let members = self.view.members.iter().map(|(node, member)| (node, &member.profile));
        let mut known = members.chain(&self.view.absent);
        let id = self.parse::<NodeId>(host).ok();
        let found = known.find(|(node, profile)| Some(**node) == id || profile.address == host);
        let node = found.map(|(node, _)| *node).filter(|node| *node != self.me).ok_or_else(|| {
            refused(format!(
                "{host} is not another member, or an absent keeper; `moorings status` lists them"
            ))
        })?;
        if !is_dead {
            self.inbox.send(Input::Order(Change::Expel(node)));
            self.await_or_withdraw(Change::Expel(node), is_awaited, |view, _| {
                Ok(view.has_expelled(node))
            })?;
            return Ok(Expulsion { expelled: node.to_string(), lost_groups: 0 });
        }
        let question = Question::IsAlive(WorkerId { node, index: 0 });
        let missing = asking::ask::<bool>(self.inbox, vec![node], question).missing;
        if missing.iter().all(|member| !member.is_silent) {
            return Err(not_dead(node, Objection::Answers));
        }
        self.inbox.send(Input::ReportDeath(node));
        self.await_or_withdraw(Change::Dead(node), is_awaited, |view, waited| {
            let store = self.view.profile_of(node).map(|profile| profile.store);
            if view.members.iter().any(|(id, m)| *id != node && Some(m.profile.store) == store) {
                return Err(not_dead(node, Objection::Answers));
            }
            let is_struck = view.profile_of(node).is_none();
            let ask = || self.inbox.ask(|reply| Input::ObjectionToDeath(node, reply)).flatten();
            let objection = (!is_struck && waited >= FALL_SILENT_WITHIN).then(ask).flatten();
            objection.map_or(Ok(is_struck), |objection| Err(not_dead(node, objection)))
        })?;
        let lost = &Self::reach(self.inbox)?.view.lost;
        let kept = self.view.groups.iter().filter(|(_, group)| group.names(node));
        let lost_groups = kept.filter(|(id, _)| lost.contains(id)).count();
        Ok(Expulsion { expelled: node.to_string(), lost_groups })
    }

    fn restore(
        &self,
        records: &Records,
        without: &[String],
        commander: &Commander,
    ) -> Result<Restored> {
        let without = without.iter().map(|node| self.parse(node)).collect::<Result<Vec<_>>>()?;
        if without.contains(&self.me) {
            return Err(refused(format!("{} is this host; ask one that is to stay", self.me)));
        }
        let nodes = self.view.members.keys().copied().filter(|node| !without.contains(node));
        let records = &records.for_a_restore().map_err(|error| refused(error.to_string()))?;
        Plan::new(self.ask(nodes.collect(), Question::Recollect), &without)
            .and_then(|plan| plan.carry_out(records, self.inbox, commander))
            .map_err(|error| refused(error.to_string()))
    }

    fn order_and_wait(
        &self,
        change: Change,
        is_done: impl Fn(&View) -> Result<bool>,
    ) -> Result<()> {
        is_done(&self.view)?;
        self.inbox.send(Input::Order(change));
        self.wait_until(is_done)
    }

    /// However this ends, the order ends with it. `is_done` is also told how long it has waited.
    fn await_or_withdraw(
        &self,
        order: Change,
        is_awaited: impl Fn() -> bool,
        is_done: impl Fn(&View, Duration) -> Result<bool>,
    ) -> Result<()> {
        let began = awake_time();
        let outcome = self.wait_until(|view| {
            let waited = awake_time() - began;
            match is_done(view, waited)? {
                false if waited >= EXPEL_WITHIN || !is_awaited() => Err(unconfirmed()),
                is_done => Ok(is_done),
            }
        });
        self.inbox.send(Input::Withdraw(order));
        outcome
    }

    fn wait_until(&self, is_done: impl Fn(&View) -> Result<bool>) -> Result<()> {
        loop {
            let now = Cluster::reach(self.inbox).ok().filter(|now| now.me == self.me);
            if is_done(&now.ok_or_else(not_a_member)?.view)? {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
