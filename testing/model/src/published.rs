//! One published name: the real transactions and the real record, with keepers that are only a set.
//!
//! Each ticket has values in two groups, which are saved and ended one at a time. Any transaction can be
//! held up at any point for any time, so every pause is among the orders that are tried.

use std::collections::{BTreeMap, BTreeSet};

use moorings_protocol::{
    Change, ClusterId, Flaw, GroupId, Handle, NodeId, Reason, Settings, TicketId, ValueId, View,
    WorkerId,
    published::{
        Action, Failure, KeepersTask, Kept, Label, Proposal, PublishedTicket, Record, Reply,
        Transaction,
    },
};

use crate::{Model, Violation, profile, settings, shared::Shared};

const WORKERS_NAME: &str = "coordinator";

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
    /// The node's peers cut it off. It may run on, and still reaches the registry.
    pub expulsions: u8,
    pub abandons: u8,
    /// A swap gets no answer, and is made at any later time or never.
    pub lost_swaps: u8,
    pub restores: u8,
    pub lookups: u8,
}

#[derive(Clone, Hash)]
pub struct Published {
    settings: Settings,
    view: Shared<View>,
    record: Record,
    kept: BTreeMap<(ValueId, TicketId), Label>,
    runners: Vec<Runner>,
    late_swaps: Vec<(Record, Record)>,
    /// The record that a lookup has read, since the worker lost its name.
    lookup: Option<Record>,
    left: NameFaults,
    was_restored: bool,
    /// The tickets that were being saved during a restore.
    saved_across: BTreeSet<TicketId>,
    is_name_lost: bool,
    /// Somebody has seen or changed the name since then, so the worker's fate is settled.
    is_fence_up: bool,
    /// In the order of their commits. A restore takes back those that it leaves out.
    committed: Vec<TicketId>,
}

#[derive(Clone, Hash)]
struct Runner {
    transaction: Transaction,
    /// A sweep has none.
    wish: Option<Wish>,
    action: Option<Action>,
    groups_done: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NameStep {
    Act(usize),
    Sweep(TicketId),
    Expel(usize),
    Abandon(usize),
    LoseSwap(usize),
    LandSwap(usize),
    TakeName,
    BeginLookup,
    EndLookup,
    Restore,
    RestoreAgain,
}

impl Published {
    pub fn new(wishes: &[Wish], faults: NameFaults, flaw: Option<Flaw>) -> Self {
        let settings = settings(flaw);
        let joins = (0..=wishes.len()).map(|number| Change::Join(profile(number)));
        let view = View::empty(ClusterId(1), &settings).after(joins);
        assert!(view.knows_group(GroupId(2)), "a restore trusts a record of later groups");
        let mut model = Self {
            settings,
            view: Shared::new(view),
            record: Record::default(),
            kept: BTreeMap::new(),
            runners: Vec::new(),
            late_swaps: Vec::new(),
            lookup: None,
            left: faults,
            was_restored: false,
            saved_across: BTreeSet::new(),
            is_name_lost: false,
            is_fence_up: false,
            committed: Vec::new(),
        };
        model.begin(wishes[0]);
        while model.runners[0].action.is_some() {
            model.act(0).expect("nothing has gone wrong yet");
        }
        wishes[1..].iter().for_each(|wish| model.begin(*wish));
        model
    }

    fn begin(&mut self, wish: Wish) {
        let number = self.runners.len() as u32 + 1;
        let maker = WorkerId { node: NodeId(number), index: 0 };
        let id = TicketId { maker, serial: 1 };
        let has_handles = matches!(wish, Wish::Publish | Wish::PublishByName);
        let handles = if has_handles { handles_of(id).to_vec() } else { Vec::new() };
        let by_name = is_by_name(Some(wish)).then(|| (WORKERS_NAME.into(), maker));
        self.run(
            Transaction::new(id, Proposal { handles, required: 0, by_name }, &self.settings),
            Some(wish),
        );
    }

    fn run(&mut self, transaction: Transaction, wish: Option<Wish>) {
        self.runners.push(Runner {
            action: transaction.action(1),
            transaction,
            wish,
            groups_done: 0,
        });
    }

    fn is_cut_off(&self, runner: &Runner) -> bool {
        runner.wish.is_some() && self.view.has_expelled(runner.transaction.id().maker.node)
    }

    fn act(&mut self, index: usize) -> Result<(), Violation> {
        let reply = match self.runners[index].action.clone().expect("it has a step to take") {
            Action::Read => Reply::Record(self.record.clone()),
            Action::Swap { from, to } => match self.swap(&from, &to)? {
                true => Reply::Record(to),
                false => Reply::Conflict,
            },
            Action::CheckName(..) => Reply::HasName(!self.is_name_lost),
            Action::Keepers(_) if self.is_cut_off(&self.runners[index]) => return Ok(()),
            Action::Keepers(task) => {
                let runner = &mut self.runners[index];
                runner.groups_done += 1;
                if !keep(&mut self.kept, &task, runner.groups_done - 1) {
                    return Ok(());
                }
                Reply::Keepers(Ok(()))
            }
        };
        self.reply(index, reply);
        Ok(())
    }

    fn reply(&mut self, index: usize, reply: Reply) {
        let runner = &mut self.runners[index];
        runner.transaction.on_reply(reply);
        (runner.action, runner.groups_done) = (runner.transaction.action(1), 0);
        if runner.action.is_none() && runner.wish.is_none() {
            self.runners.remove(index);
        }
    }

    fn swap(&mut self, from: &Record, to: &Record) -> Result<bool, Violation> {
        if self.record != *from {
            return Ok(false);
        }
        self.record = to.clone();
        for id in to.committed().filter(|id| from.committed().all(|before| before != *id)) {
            let wish = self.runners.iter().find(|runner| runner.transaction.id() == id);
            if self.is_fence_up && is_by_name(wish.and_then(|runner| runner.wish)) {
                return Err(format!("{id} was committed after others saw its worker replaced"));
            }
            self.is_fence_up |= self.is_name_lost;
            self.committed.push(id);
        }
        Ok(true)
    }

    /// The registry is emptied and restored. What was confirmed to a publisher must not be taken back.
    fn restore(&mut self) -> Result<(), Violation> {
        let entries = self.entries();
        let was_sound = !std::mem::replace(&mut self.was_restored, true);
        if was_sound && self.record.restored(&entries, &self.view, &[].into()) != self.record {
            return Err("a restore would change a sound record".into());
        }
        let is_saving =
            |r: &&Runner| matches!(r.action, Some(Action::Keepers(KeepersTask::Save { .. })));
        self.saved_across.extend(self.runners.iter().filter(is_saving).map(|r| r.transaction.id()));
        self.record = Record::default().restored(&entries, &self.view, &[].into());
        let current = self.record.current().map(|edition| edition.ticket.id);
        while let Some(id) = self.committed.pop_if(|id| Some(*id) != current) {
            let is_told = |r: &Runner| r.transaction.id() == id && r.wish.is_some() && is_ok(r);
            if self.runners.iter().any(is_told) {
                return Err(format!("the restore has lost {id}, whose publisher was told"));
            }
        }
        Ok(())
    }

    fn entries(&self) -> Vec<Kept> {
        let part = |(&(value, id), label): (&(ValueId, TicketId), &Label)| Kept {
            ticket: PublishedTicket { id, groups: [value.group()].into() },
            label: label.clone(),
        };
        self.kept.iter().map(part).collect()
    }
}

fn is_by_name(wish: Option<Wish>) -> bool {
    matches!(wish, Some(Wish::PublishByName | Wish::UnpublishByName))
}

fn is_ok(runner: &Runner) -> bool {
    runner.transaction.verdict().is_some_and(|verdict| verdict.is_ok())
}

fn handles_of(id: TicketId) -> [Handle; 2] {
    let value = |group| ValueId::new(GroupId(group), id.maker.node.0.into());
    [1, 2].map(|group| Handle { value: value(group), size: 1, is_body: false })
}

/// Does one group's part of the task, and says whether that was the last.
fn keep(kept: &mut BTreeMap<(ValueId, TicketId), Label>, task: &KeepersTask, part: usize) -> bool {
    match task {
        KeepersTask::Save { id, handles, .. } => {
            let label = Label { name: String::new(), confirmed: None };
            kept.insert((handles[part].value, *id), label);
            part + 1 == handles.len()
        }
        KeepersTask::Confirm(edition) => {
            let label = kept.get_mut(&(edition.body.value, edition.ticket.id));
            label.into_iter().for_each(|label| label.confirmed = Some(edition.clone()));
            true
        }
        KeepersTask::End(ticket) => {
            let group = ticket.groups.iter().nth(part).expect("it has a group left");
            kept.retain(|(value, id), _| (value.group(), *id) != (*group, ticket.id));
            part + 1 == ticket.groups.len()
        }
    }
}

impl Model for Published {
    type Step = NameStep;

    fn owed_steps(&self) -> Vec<NameStep> {
        let runners = self.runners.iter().enumerate();
        let acts =
            runners.filter(|(_, runner)| runner.action.is_some() && !self.is_cut_off(runner));
        let is_swept = |id: &TicketId| {
            self.runners
                .iter()
                .any(|runner| runner.wish.is_none() && runner.transaction.id() == *id)
        };
        let unfinished = self.record.orphans(&self.view).chain(self.record.committed());
        let sweeps = unfinished.filter(|id| !is_swept(id)).map(NameStep::Sweep);
        let lookup = self.lookup.as_ref().map(|_| NameStep::EndLookup);
        acts.map(|(index, _)| NameStep::Act(index)).chain(sweeps).chain(lookup).collect()
    }

    fn optional_steps(&self) -> Vec<NameStep> {
        let (left, mut steps) = (self.left, Vec::new());
        let mut offer = |is_possible: bool, step| steps.extend(is_possible.then_some(step));
        for (index, runner) in self.runners.iter().enumerate() {
            let Some(action) = &runner.action else { continue };
            let (is_cut_off, is_wished) = (self.is_cut_off(runner), runner.wish.is_some());
            let is_swap = matches!(action, Action::Swap { .. });
            offer(is_cut_off, NameStep::Act(index));
            offer(left.expulsions > 0 && is_wished && !is_cut_off, NameStep::Expel(index));
            offer(
                left.abandons > 0 && runner.transaction.verdict().is_none(),
                NameStep::Abandon(index),
            );
            offer(left.lost_swaps > 0 && is_swap, NameStep::LoseSwap(index));
        }
        (0..self.late_swaps.len()).for_each(|index| offer(true, NameStep::LandSwap(index)));
        offer(self.runners.iter().any(|r| is_by_name(r.wish)), NameStep::TakeName);
        offer(
            left.lookups > 0 && self.is_name_lost && self.lookup.is_none(),
            NameStep::BeginLookup,
        );
        offer(left.restores > 0, NameStep::Restore);
        steps
    }

    fn take(&mut self, step: &NameStep) -> Result<(), Violation> {
        match *step {
            NameStep::Act(index) => self.act(index)?,
            NameStep::Sweep(id) => {
                self.run(Transaction::sweep(id, &self.record, &self.settings), None)
            }
            NameStep::Expel(index) => {
                self.left.expulsions -= 1;
                let node = self.runners[index].transaction.id().maker.node;
                self.view = Shared::new(self.view.after([Change::Expel(node)]));
            }
            NameStep::Abandon(index) => {
                self.left.abandons -= 1;
                let runner = &mut self.runners[index];
                runner.transaction.abandon();
                if matches!(runner.action, Some(Action::Keepers(KeepersTask::Save { .. }))) {
                    self.reply(index, Reply::Keepers(Err(Reason::Abandoned)));
                }
            }
            NameStep::LoseSwap(index) => {
                self.left.lost_swaps -= 1;
                if let Some(Action::Swap { from, to }) = self.runners[index].action.clone() {
                    self.late_swaps.push((from, to));
                }
                self.reply(index, Reply::Failed);
            }
            NameStep::LandSwap(index) => {
                let (from, to) = self.late_swaps.remove(index);
                self.swap(&from, &to)?;
            }
            NameStep::TakeName => self.is_name_lost = true,
            NameStep::BeginLookup => {
                self.left.lookups -= 1;
                self.lookup = Some(self.record.clone());
            }
            NameStep::EndLookup => {
                let read = self.lookup.take().expect("one has begun");
                match read.named_intents().next() {
                    Some((id, ..)) => {
                        self.swap(&read, &read.voiding(id))?;
                        self.lookup = Some(self.record.clone());
                    }
                    None => self.is_fence_up = true,
                }
            }
            NameStep::Restore => {
                self.left.restores -= 1;
                self.restore()?;
            }
            NameStep::RestoreAgain => {
                self.record = self.record.restored(&self.entries(), &self.view, &[].into());
                self.was_restored = false;
            }
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Violation> {
        if let Some(id) = self.record.current().map(|edition| edition.ticket.id)
            && !handles_of(id).iter().all(|handle| self.kept.contains_key(&(handle.value, id)))
        {
            return Err(format!("the name means {id}, which is not kept whole"));
        }
        for runner in self.runners.iter().filter(|runner| runner.wish.is_some()) {
            let (id, verdict) = (runner.transaction.id(), runner.transaction.verdict());
            let is_wrong = match verdict {
                None | Some(Err(Failure::Unknown)) => false,
                Some(verdict) => verdict.is_ok() != self.committed.contains(&id),
            };
            if is_wrong {
                return Err(format!("the verdict on {id} is {verdict:?}, which is not so"));
            }
        }
        Ok(())
    }

    fn check_at_rest(&self) -> Result<Option<NameStep>, Violation> {
        let current = self.record.current().map(|edition| edition.ticket.id);
        let kept: BTreeSet<TicketId> = self.kept.keys().map(|key| key.1).collect();
        // Only its transaction knows of a ticket that was saved across a restore. If that node has been
        // expelled too, the ticket is promised to go only with a second restore.
        let is_stray =
            |id: &TicketId| Some(*id) != current && self.view.has_expelled(id.maker.node);
        if self.was_restored && kept.intersection(&self.saved_across).any(is_stray) {
            return Ok(Some(NameStep::RestoreAgain));
        }
        if !kept.iter().eq(&current) {
            return Err(format!("{kept:?} are kept for ever, and the name means {current:?}"));
        }
        match self.record.has_attempts() {
            true => Err(format!("the record is never tidied: {:?}", self.record)),
            false => Ok(None),
        }
    }

    fn describe(&self, step: &NameStep) -> String {
        match *step {
            NameStep::Act(index) => {
                let Runner { transaction, wish, action, .. } = &self.runners[index];
                let action = format!("{action:?}");
                format!("{} ({wish:?}): {}", transaction.id(), &action[..action.len().min(40)])
            }
            other => format!("{other:?}"),
        }
    }
}
