//! Operators' commands. Each runs on its connection's thread, and asks the nodes that it needs.

mod draining;
mod expelling;
mod voting;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    str::FromStr,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use moorings_control::Command;
use moorings_ipc::{Failure, FailureKind, Operation, Outcome, Scribes, check_published_name};
use moorings_protocol::{
    Group, Missing, NODE_ITSELF, NodeId, ParseIdError, TicketId, ValueId, View, WorkerId,
};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

pub use self::draining::unreachable_targets;
use crate::{
    admin::{
        asking::{self, Answers},
        out_of_reach::{Held, Reach},
        survey::{Cancellation, Question, Share, Topic},
    },
    commander::Commander,
    control::Log,
    failures::{not_a_member, refused},
    inbox::{Inbox, Input},
    report::{
        AbsentKeeper, BrokenPair, Counts, HolderKind, Holding, HostStatus, Inventory, Member,
        NOBODY, OutOfReach, PAGE, Repair, Roll, Status, Ticket, Value, Why, page_of,
        walled_off_pairs,
    },
    store::spare_room::{self, SpareRoom},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CANCEL_POLLS: u32 = 100;

/// How long a survey waits for the nodes to have the same view, and how often it asks meanwhile.
const AGREE_WITHIN: Duration = Duration::from_millis(500);
const AGREE_INTERVAL: Duration = Duration::from_millis(20);
/// After that they are given the newest to go by. This many may turn out to be too old already.
const COMMON_VIEWS_TRIED: u32 = 8;

/// For a read of the log. Without one, an answer goes by what this node has, and says so.
const READ_WITHIN: Duration = Duration::from_secs(1);

type Result<T> = std::result::Result<T, Failure>;

/// Gives the answer as JSON.
pub fn perform(
    inbox: &Inbox,
    log: &Log,
    operation: Operation,
    commander: &Commander,
) -> Result<String> {
    fn text(answer: impl Serialize) -> String {
        serde_json::to_string(&answer).expect("reports are plain data")
    }
    let reach = || Cluster::reach(inbox, log).and_then(|it| commander.check_waits().map(|()| it));
    commander.check_waits()?;
    match operation {
        Operation::Init { voters } => voting::init(log, voters).map(text),
        Operation::Recover { without, is_forced } => {
            voting::recover(log, Command::Recover { without, is_forced }).map(text)
        }
        Operation::Accept => voting::accept(inbox, log).map(text),
        Operation::Status => reach()?.status().map(text),
        Operation::Members => {
            Ok(text(Vec::from_iter(reach()?.view.members.keys().map(NodeId::to_string))))
        }
        Operation::Scribes { employer } => Ok(text(reach()?.start_scribes(employer))),
        Operation::Silent => Ok(text(reach()?.silent())),
        Operation::Workers => reach()?.roll().map(text),
        Operation::List { limit } => reach()?.inventory(limit).map(text),
        Operation::ValuesAfter { nbytes, value } => reach()?.values_after(nbytes, &value).map(text),
        Operation::TicketsAfter { ticket } => reach()?.tickets_after(ticket.as_deref()).map(text),
        Operation::Why { value } => reach()?.why(&value).map(text),
        Operation::Cancel { ticket } => reach()?.cancel(&ticket).map(text),
        Operation::Drain => {
            let mut cluster = reach()?;
            cluster.drain(commander).map(|()| text(json!({ "drained": cluster.me.to_string() })))
        }
        Operation::Expel { node, is_dead } => reach()?.expel(&node, is_dead, commander).map(text),
        Operation::Unpublish { name } => reach()?.unpublish(name, commander).map(text),
    }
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

impl Surveyed<HostStatus> {
    fn take_spare_room(&mut self) -> BTreeMap<NodeId, SpareRoom> {
        let answers = self.findings.iter_mut();
        answers.filter_map(|(node, host)| Some((*node, host.spare_room.take()?))).collect()
    }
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

struct Cluster<'a> {
    inbox: &'a Inbox,
    log: &'a Log,
    /// [`NOBODY`] on an arbiter.
    me: NodeId,
    view: Arc<View>,
}

impl<'a> Cluster<'a> {
    fn reach(inbox: &'a Inbox, log: &'a Log) -> Result<Self> {
        let found = inbox.ask(Input::Membership);
        let cluster = found.map(|(me, view)| Self { inbox, log, me, view });
        cluster.ok_or_else(|| log.standing().why_no_member())
    }

    /// Fails once the membership in which the command began has ended.
    fn view_now(&self) -> Result<Arc<View>> {
        let now = self.inbox.ask(Input::Membership).filter(|(me, _)| *me == self.me);
        now.map(|(_, view)| view).ok_or_else(not_a_member)
    }

    /// Says whether this node now has all that the log had before.
    fn read_log(&self) -> bool {
        self.log.standing().has_leader() && {
            let (reply, answer) = mpsc::channel();
            self.inbox.send(Input::Read(reply));
            answer.recv_timeout(READ_WITHIN).is_ok()
        }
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
        let (mut missing, mut slow) = (Vec::new(), BTreeSet::new());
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
            // The caller has no time for a third slow answer.
            let late = answers.slow.into_iter().filter(|node| !slow.insert(*node));
            missing.extend(
                late.filter(|node| *node != self.me).map(|node| Missing { node, is_silent: false }),
            );
            *self = Self::reach(self.inbox, self.log)?;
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

    /// Adds what published names hold. The log is read only if something is out of reach, and
    /// this says whether it may have had less than the truth.
    fn add_names<T>(&self, surveyed: &mut Surveyed<T>) -> bool {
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
        let is_read = self.read_log();
        let found = self.log.look(|table| {
            let editions = table
                .published
                .editions("")
                .map(|(name, it)| (name.into(), it.ticket.clone(), Some(it.body.value)));
            let items = table.published.streams().starting("").flat_map(|(name, stream)| {
                stream.objects().filter_map(move |it| Some((name.into(), it.ticket.clone()?, None)))
            });
            (Vec::<(String, _, _)>::from_iter(editions.chain(items)), table.is_in_doubt)
        });
        let Some((editions, is_in_doubt)) = found else { return true };
        for (name, ticket, body) in &editions {
            for value in surveyed.tickets_without_bytes.get(&ticket.id).into_iter().flatten() {
                for held in
                    [&mut surveyed.undescribed, &mut surveyed.unavailable, &mut surveyed.lost]
                {
                    held.names.extend(held.values.contains(value).then(|| name.clone()));
                }
            }
            for &group in ticket.groups.iter().chain(&body.map(|it| it.group())) {
                match reach(group) {
                    Some(Reach::Undescribed) => surveyed.undescribed.add_name(name, *body, group),
                    Some(Reach::Unavailable) => surveyed.unavailable.add_name(name, *body, group),
                    Some(Reach::Lost) => surveyed.lost.add_name(name, *body, group),
                    None => {}
                }
            }
        }
        is_in_doubt || !is_read
    }

    fn status(&mut self) -> Result<Status> {
        let mut surveyed = self.survey::<HostStatus>(Topic::Status, |_, _| true)?;
        let names_unread = self.add_names(&mut surveyed);
        let (view, mut counts) = (&self.view, Counts::default());
        let room = surveyed.take_spare_room();
        let late = surveyed.missing.iter().filter(|it| !it.is_silent).map(|it| it.node);
        let irreplaceable = spare_room::irreplaceable(view, &room, &Vec::from_iter(late));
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
        let is_loss_counted = self.log.standing().is_loss_counted;
        let listed = self.inbox.ask(Input::Streams).unwrap_or_default();
        let status = Status {
            cluster: view.cluster.to_string(),
            view: view.number,
            log: self.log.standing().report(),
            broken_pairs: BrokenPair::among(&hosts),
            walled_off_pairs: walled_off_pairs(&hosts),
            hosts,
            counts,
            undescribed: surveyed.undescribed.count(),
            unavailable: surveyed.unavailable.count(),
            unavailable_is_at_least: unavailable_groups > 0,
            unavailable_groups,
            lost: is_loss_counted.then(|| surveyed.lost.count()),
            lost_at_least: surveyed.lost.count(),
            unavailable_names: surveyed.unavailable.names.len() as u64,
            lost_names: surveyed.lost.names.len() as u64,
            names_unread,
            streams: listed.streams,
            streams_not_shown: listed.not_shown,
            absent: absent.collect(),
            repairs: repairs.collect(),
            bytes_in_one_rack: spare_room::bytes_in_one_rack(view, &room),
            irreplaceable: irreplaceable.iter().map(NodeId::to_string).collect(),
        };
        Ok(status.with_slow_hosts())
    }

    /// A host that has joined, by the word of any member, can't be asked until this node has heard so.
    /// Until then it is late.
    fn roll(&mut self) -> Result<Roll> {
        self.read_log();
        *self = Self::reach(self.inbox, self.log)?;
        let mut hosts = BTreeSet::new();
        let Answers { given, mut missing, .. } =
            self.ask_all::<(Vec<NodeId>, Vec<Member>)>(Question::Workers);
        let mut workers = Vec::new();
        for (members, own) in given.into_values() {
            hosts.extend(members);
            workers.extend(own);
        }
        hosts
            .retain(|node| !self.view.members.contains_key(node) && !self.view.has_expelled(*node));
        missing.extend(hosts.into_iter().map(|node| Missing { node, is_silent: false }));
        Ok(Roll {
            workers,
            silent_hosts: names(&missing, true),
            late_hosts: names(&missing, false),
        })
    }

    /// A host that does not answer is left out, since any other can do its share.
    fn silent(&self) -> Vec<NodeId> {
        let others = Vec::from_iter(self.view.members.keys().copied().filter(|it| *it != self.me));
        let counts = self.inbox.ask(|reply| Input::SoundOut(others.clone(), reply));
        let silent = others.into_iter().zip(counts.unwrap_or_default()).filter(|it| it.1.is_none());
        silent.map(|(node, _)| node).chain(self.view.absent.keys().copied()).collect()
    }

    fn start_scribes(&self, employer: WorkerId) -> Scribes {
        let started = self.ask_all::<u64>(Question::Scribe(employer)).given.into_iter();
        let room =
            |(node, bytes)| (node, if self.view.members[&node].draining { 0 } else { bytes });
        let keepers = self.view.groups.iter().map(|(id, group)| (*id, group.keepers.to_vec()));
        Scribes { hosts: started.map(room).collect(), keepers: keepers.collect() }
    }

    fn inventory(&mut self, limit: usize) -> Result<Inventory> {
        let page = limit.min(PAGE);
        let mut surveyed =
            self.survey::<Inventory>(Topic::Inventory { limit: page }, |_, _| true)?;
        let names_unread = self.add_names(&mut surveyed);
        let [unavailable_names, lost_names] = [&surveyed.unavailable, &surveyed.lost]
            .map(|held| held.names.iter().take(limit).cloned().collect());
        let (mut values, mut tickets, mut published) = (Vec::new(), Vec::new(), Vec::new());
        let mut stream_bytes = BTreeMap::new();
        for part in surveyed.findings.into_values() {
            for (name, nbytes) in part.stream_bytes {
                *stream_bytes.entry(name).or_default() += nbytes;
            }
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
        let listed = self.inbox.ask(Input::Streams).unwrap_or_default();
        Ok(Inventory {
            values,
            tickets,
            published,
            stream_bytes,
            streams: listed.streams,
            streams_not_shown: listed.not_shown,
            undescribed,
            unavailable,
            lost,
            unavailable_names,
            lost_names,
            names_unread,
            late_hosts,
        })
    }

    fn values_after(&mut self, nbytes: u64, value: &str) -> Result<Inventory> {
        let value = self.parse(value)?;
        let surveyed = self.survey::<Inventory>(Topic::ValuesAfter(nbytes, value), |_, _| true)?;
        let values = surveyed.findings.into_values().flat_map(|part| part.values).collect();
        let (values, late_hosts) = (self.largest(values, PAGE), names(&surveyed.missing, false));
        Ok(Inventory { values, late_hosts, ..Inventory::default() })
    }

    /// Gives every part of each ticket, with the published ones among the rest.
    fn tickets_after(&mut self, after: Option<&str>) -> Result<Inventory> {
        let after = after.map(|id| self.parse(id)).transpose()?;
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

    fn why(&mut self, id: &str) -> Result<Why> {
        let id: ValueId = self.parse(id)?;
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
            !matches!(
                holder.kind,
                HolderKind::OpenTicket | HolderKind::Published | HolderKind::Stream
            ) && holder.host == node.to_string()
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
    fn cancel(&self, ticket: &str) -> Result<serde_json::Value> {
        let ticket: TicketId = self.parse(ticket)?;
        if ticket.maker.index == NODE_ITSELF {
            let message = "that is a published name's ticket; use `moorings unpublish NAME`";
            return Err(refused(message));
        }
        let mut cancelled = false;
        for _ in 0..CANCEL_POLLS {
            let cluster = Self::reach(self.inbox, self.log)?;
            // A view from before the ticket's maker joined may name none of the hosts that keep it.
            let mut is_finished = cluster.view.knows_node(ticket.maker.node);
            let Answers { given, missing, .. } = cluster.ask_all(Question::Cancel(ticket));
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
        let message = "a backup has not confirmed the cancellation; try again";
        Err(Failure::new(FailureKind::Unavailable, message))
    }

    fn unpublish(&self, name: String, commander: &Commander) -> Result<serde_json::Value> {
        check_published_name(&name)?;
        if self.me == NOBODY {
            return Err(refused("this is an arbiter; run it on one of the hosts"));
        }
        let answer = self.inbox.ask(|reply| Input::Unpublish(name, commander.clone(), reply));
        let was_published =
            matches!(answer.ok_or_else(not_a_member)??, Outcome::WasPublished(true));
        Ok(json!({ "unpublished": was_published }))
    }

    fn wait_until(&self, mut is_done: impl FnMut(&View) -> Result<bool>) -> Result<()> {
        while !is_done(&*self.view_now()?)? {
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }
}
