//! One published name: the real transactions and the real table, with keepers that are only a set.
//!
//! Each ticket has values in two groups, which are saved and ended one at a time. Any transaction can be
//! held up at any point for any time, so every pause is among the orders that are tried. A group's
//! keeper applies no more of the log than it has been made to. In every state, a recovery that had only
//! that keeper's log must be true to what it keeps.

use std::{collections::BTreeSet, sync::Arc};

use moorings_protocol::{
    Change, ClusterId, Flaw, GroupId, Handle, NodeId, Reason, Settings, TicketId, ValueId,
    WorkerId,
    published::{Action, Failure, KeepersTask, Proposal, Reply, Transaction},
    table::{self, Batch, Difference, Entry, Op, OpResult, Table, names},
};

use crate::{Model, Violation, profile, settings, shared::Shared};

const NAME: &str = "checkpoint";

/// Every body is in the first.
const GROUPS: [GroupId; 2] = [GroupId(1), GroupId(2)];

/// It is never expelled. It sweeps, and its workers take names over.
const FIRST: NodeId = NodeId(1);

/// What one worker asks for, each on a node of its own. The first publishes before the rest begin.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Wish {
    Publish,
    Unpublish,
    /// By a worker that may lose its name.
    PublishByName,
    UnpublishByName,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct NameFaults {
    /// The node's peers cut it off. It may run on, and its operations still reach the leader.
    pub expulsions: u8,
    pub abandons: u8,
    /// The first member ends a discard that its own node is still ending.
    pub early_sweeps: u8,
}

#[derive(Clone, Hash)]
pub struct Published {
    settings: Settings,
    /// As of each index.
    tables: Vec<Shared<Table>>,
    /// How far each group's keeper has applied the log.
    applied: [u64; 2],
    kept: BTreeSet<(GroupId, TicketId)>,
    runners: Vec<Runner>,
    left: NameFaults,
    /// Each change that has been made, with its entry's index.
    made: Vec<(TicketId, u64)>,
}

#[derive(Clone, Hash)]
struct Runner {
    node: NodeId,
    transaction: Transaction,
    /// One that ends a discard has none.
    wish: Option<Wish>,
    groups_done: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NameStep {
    Act(usize),
    Sweep(TicketId),
    SweepEarly(TicketId),
    Expel(usize),
    /// With whether an operation that it has submitted can still be taken back.
    Abandon(usize, bool),
    TakeName(WorkerId),
}

impl Published {
    pub fn new(wishes: &[Wish], faults: NameFaults, flaw: Option<Flaw>) -> Self {
        let settings = settings(flaw);
        let mut table = Table::new(ClusterId(1), &settings);
        let joins = (0..wishes.len()).map(|number| Change::Join(profile(number)));
        table.view = Arc::new(table.view.after(joins));
        let mut model = Self {
            settings,
            tables: vec![Shared::new(table)],
            applied: [0; 2],
            kept: BTreeSet::new(),
            runners: Vec::new(),
            left: faults,
            made: Vec::new(),
        };
        model.begin(wishes[0]);
        while model.runners[0].transaction.action().is_some() {
            model.act(0).expect("nothing has gone wrong yet");
        }
        wishes[1..].iter().for_each(|wish| model.begin(*wish));
        model
    }

    fn table(&self) -> &Table {
        self.tables.last().expect("there is one from the start")
    }

    fn append(&mut self, entry: &Entry) {
        let mut table = self.table().clone();
        table.apply(self.tables.len() as u64, entry);
        self.tables.push(Shared::new(table));
    }

    /// A node that has been expelled gets no result.
    fn submit(&mut self, node: NodeId, op: Op) -> Option<OpResult> {
        let number = self.table().receipt(node).0 + 1;
        self.append(&Entry::Batches(vec![Batch { node, number, ops: vec![op] }]));
        self.table().receipt(node).1.first().cloned()
    }

    fn claim(&mut self, worker: WorkerId, holder: WorkerId) {
        let (name, from) = (holder.to_string(), Some(holder));
        self.submit(worker.node, Op::Name(names::Op::Claim { name, worker: worker.index, from }));
    }

    fn begin(&mut self, wish: Wish) {
        let node = NodeId(self.runners.len() as u32 + 1);
        let id = TicketId { maker: WorkerId { node, index: 0 }, serial: 1 };
        let handle =
            |group| Handle { value: ValueId::new(group, node.0.into()), size: 1, is_body: false };
        let has_handles = matches!(wish, Wish::Publish | Wish::PublishByName);
        let handles = if has_handles { GROUPS.map(handle).to_vec() } else { Vec::new() };
        let by = named_worker(node, Some(wish)).inspect(|worker| self.claim(*worker, *worker));
        let proposal = Proposal { handles, required: 0, by, stream: None };
        let transaction = Transaction::new(NAME.into(), id, proposal, &self.settings);
        self.runners.push(Runner { node, transaction, wish: Some(wish), groups_done: 0 });
    }

    fn end(&mut self, node: NodeId, discard: TicketId) {
        let (name, ticket) = self.table().published.discard(discard).expect("it is one").clone();
        let transaction = Transaction::ending(name, ticket, self.table().index, &self.settings);
        self.runners.push(Runner { node, transaction, wish: None, groups_done: 0 });
    }

    fn is_cut_off(&self, runner: &Runner) -> bool {
        self.table().view.has_expelled(runner.node)
    }

    fn act(&mut self, index: usize) -> Result<(), Violation> {
        let Runner { node, wish, groups_done, ref transaction } = self.runners[index];
        let id = transaction.id();
        let reply = match transaction.action().expect("it has a step to take") {
            Action::Read => Reply::Done,
            Action::Submit(op) => {
                let before = self.table().published.clone();
                let Some(OpResult::Published(result)) = self.submit(node, Op::Published(op)) else {
                    self.runners[index].groups_done = 1;
                    return match self.table().published == before {
                        true => Ok(()),
                        false => Err(format!("{node} changed the table after its expulsion")),
                    };
                };
                if let table::published::OpResult::Changed(old) = result {
                    let names = &self.table().names;
                    if named_worker(node, wish).is_some_and(|it| names.name_of(it).is_none()) {
                        return Err(format!("{id} was committed after its worker was replaced"));
                    }
                    self.made.push((id, self.table().index));
                    old.inspect(|discard| self.end(node, *discard));
                }
                Reply::Applied(result, self.table().index)
            }
            Action::Await { index, groups, .. } => {
                for (group, applied) in GROUPS.iter().zip(&mut self.applied) {
                    *applied = if groups.contains(group) { index.max(*applied) } else { *applied };
                }
                Reply::Done
            }
            Action::Keepers(task) => {
                match task {
                    KeepersTask::Save { .. } => self.kept.insert((GROUPS[groups_done], id)),
                    KeepersTask::End(_) => self.kept.remove(&(GROUPS[groups_done], id)),
                };
                self.runners[index].groups_done += 1;
                if groups_done + 1 < GROUPS.len() {
                    return Ok(());
                }
                Reply::Done
            }
        };
        self.reply(index, reply);
        Ok(())
    }

    fn reply(&mut self, index: usize, reply: Reply) {
        let runner = &mut self.runners[index];
        runner.transaction.on_reply(reply);
        runner.groups_done = 0;
        if runner.transaction.action().is_none() && runner.wish.is_none() {
            self.runners.remove(index);
        }
    }

    /// Whether a node that is `among` these is ending it.
    fn is_being_ended(&self, id: TicketId, among: impl Fn(&Runner) -> bool) -> bool {
        self.runners.iter().any(|it| it.wish.is_none() && it.transaction.id() == id && among(it))
    }

    /// What one group keeps must agree with the table at this index.
    fn check_group(&self, group: GroupId, index: u64) -> Result<(), Violation> {
        let names = &self.tables[index as usize].published;
        let current = names.edition(NAME).map(|edition| edition.ticket.id);
        if let Some(id) = current.filter(|id| !self.kept.contains(&(group, *id))) {
            return Err(format!("at {index} the name means {id}, which {group:?} does not keep"));
        }
        let known: BTreeSet<_> = names.intents().chain(names.discards()).chain(current).collect();
        match self.kept.iter().find(|kept| kept.0 == group && !known.contains(&kept.1)) {
            Some((_, id)) => Err(format!("{group:?} keeps {id}, which the table lacks at {index}")),
            None => Ok(()),
        }
    }
}

fn named_worker(node: NodeId, wish: Option<Wish>) -> Option<WorkerId> {
    let has_name = matches!(wish, Some(Wish::PublishByName | Wish::UnpublishByName));
    has_name.then_some(WorkerId { node, index: 1 })
}

impl Model for Published {
    type Step = NameStep;

    fn owed_steps(&self) -> Vec<NameStep> {
        let can_act = |it: &Runner| it.transaction.action().is_some() && !self.is_cut_off(it);
        let acts = self.runners.iter().enumerate().filter(|(_, runner)| can_act(runner));
        let orphans =
            self.table().published.discards().filter(|id| !self.is_being_ended(*id, can_act));
        acts.map(|(index, _)| NameStep::Act(index)).chain(orphans.map(NameStep::Sweep)).collect()
    }

    fn optional_steps(&self) -> Vec<NameStep> {
        let (left, mut steps) = (self.left, Vec::new());
        let mut offer = |is_possible: bool, step| steps.extend(is_possible.then_some(step));
        for (index, runner) in self.runners.iter().enumerate() {
            let Some(action) = runner.transaction.action() else { continue };
            let is_submitted = matches!(action, Action::Submit(_));
            if self.is_cut_off(runner) {
                offer(is_submitted && runner.groups_done == 0, NameStep::Act(index));
                continue;
            }
            offer(left.expulsions > 0 && runner.node != FIRST, NameStep::Expel(index));
            if runner.wish.is_some() && runner.transaction.verdict().is_none() {
                offer(left.abandons > 0, NameStep::Abandon(index, true));
                offer(left.abandons > 0 && is_submitted, NameStep::Abandon(index, false));
                if let Some(worker) = named_worker(runner.node, runner.wish) {
                    offer(self.table().names.name_of(worker).is_some(), NameStep::TakeName(worker));
                }
            }
        }
        for id in self.table().published.discards() {
            let is_swept = self.is_being_ended(id, |runner| runner.node == FIRST);
            offer(left.early_sweeps > 0 && !is_swept, NameStep::SweepEarly(id));
        }
        steps
    }

    fn take(&mut self, step: &NameStep) -> Result<(), Violation> {
        match *step {
            NameStep::Act(index) => self.act(index)?,
            NameStep::Sweep(id) => self.end(FIRST, id),
            NameStep::SweepEarly(id) => {
                self.left.early_sweeps -= 1;
                self.end(FIRST, id);
            }
            NameStep::Expel(index) => {
                self.left.expulsions -= 1;
                self.runners[index].groups_done = 0;
                let view = &self.table().view;
                let next = view.after([Change::Expel(self.runners[index].node)]);
                let difference = Difference::between(view, &next);
                self.append(&Entry::View { difference, settled: Vec::new() });
            }
            NameStep::Abandon(index, is_unsent) => {
                self.left.abandons -= 1;
                let transaction = &mut self.runners[index].transaction;
                if transaction.abandon() && is_unsent {
                    let is_saving = matches!(transaction.action(), Some(Action::Keepers(_)));
                    let failed = Reply::Failed(Reason::Abandoned);
                    self.reply(index, if is_saving { failed } else { Reply::Withdrawn });
                }
            }
            NameStep::TakeName(holder) => {
                self.claim(WorkerId { node: FIRST, index: holder.node.0 }, holder);
            }
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Violation> {
        for (group, applied) in GROUPS.into_iter().zip(self.applied) {
            self.check_group(group, self.table().index)?;
            self.check_group(group, applied)?;
        }
        for runner in self.runners.iter().filter(|runner| runner.wish.is_some()) {
            let (id, verdict) = (runner.transaction.id(), runner.transaction.verdict());
            let made_at = self.made.iter().find(|made| made.0 == id).map(|made| made.1);
            let has_body = matches!(runner.wish, Some(Wish::Publish | Wish::PublishByName));
            match (verdict, made_at) {
                (Some(Ok(_)), Some(index)) if has_body && self.applied[0] < index => {
                    return Err(format!(
                        "{id} is confirmed, and its body's keeper could lose that"
                    ));
                }
                (None | Some(Err(Failure::Unknown)), _)
                | (Some(Ok(_)), Some(_))
                | (Some(Err(_)), None) => {}
                _ => return Err(format!("the verdict on {id} is {verdict:?}, which is not so")),
            }
        }
        Ok(())
    }

    fn check_at_rest(&self) -> Result<Option<NameStep>, Violation> {
        let names = &self.table().published;
        let current = names.edition(NAME).map(|edition| edition.ticket.id);
        if let Some((_, id)) = self.kept.iter().find(|kept| Some(kept.1) != current) {
            return Err(format!("{id} is kept for ever, and the name means {current:?}"));
        }
        match names.intents().chain(names.discards()).next() {
            Some(id) => Err(format!("{id} stays in the table for ever")),
            None => Ok(None),
        }
    }

    fn describe(&self, step: &NameStep) -> String {
        match *step {
            NameStep::Act(index) => {
                let Runner { node, transaction, wish, .. } = &self.runners[index];
                let action = format!("{:?}", transaction.action());
                format!("{node}, {} ({wish:?}): {action:.40}", transaction.id())
            }
            other => format!("{other:?}"),
        }
    }
}
