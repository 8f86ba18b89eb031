//! Real nodes, a queue for each ordered pair of them, and a log that is just a list of views.
//!
//! An expelled node is not told. It goes on in its old view, which covers a crash too: that is the
//! run in which it does nothing more until everyone has cut it off.

use std::collections::BTreeSet;

use moorings_protocol::{
    Change, Event, Flaw, Health, Node, NodeId, Profile, Settings, Store, TicketId, Time, ValueId,
    View, WorkerId,
};

use crate::{
    Violation,
    machine::{Input, Letter, Machine, Op, alarms, effect},
    nests::NestFlaw,
    oracle::Oracle,
    profile,
    shared::Shared,
    views::Views,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Work(WorkerId, Op),
    /// The oldest message from the first node reaches the second.
    Deliver(NodeId, NodeId),
    /// The first node's window for the second ends.
    Flush(NodeId, NodeId),
    Install(NodeId, u64),
    /// The source gives the bytes, if it has them.
    Pull {
        node: NodeId,
        value: ValueId,
        source: NodeId,
    },
    NoRoom(NodeId, ValueId),
    Evict(NodeId, ValueId),
    /// The node's clock jumps to its next timer.
    Timer(NodeId),
    /// A minute passes on every node.
    Wait,
    /// A node that believes this of its peers, rightly or not, asks the log for changes...
    Propose(NodeId, Health),
    /// ...and they are made any time later, even after other views.
    Commit,
    /// The first node opens a group without the log, with the second as its backup.
    OpenGroup(NodeId, NodeId),
    Expel(NodeId),
    /// An operator says that the node is dead. That may be wrong, so it runs on as if expelled.
    Dead(NodeId),
    /// The proposal and an expulsion or a death are in one view, as when one host writes both.
    CommitAnd(Change),
    /// An expelled node finds out, and joins again with its store.
    Return(NodeId),
    /// The node's process ends, and a new one joins from the same address.
    Restart(NodeId),
    Join,
    Drain(NodeId),
    /// An operator cancels a ticket on every node.
    Sweep(TicketId),
}

#[derive(Clone, Hash)]
pub struct Cluster {
    pub(crate) log: Shared<Views>,
    pub(crate) machines: Vec<Shared<Machine>>,
    /// By sender and receiver, then oldest first.
    pub(crate) letters: Vec<((NodeId, NodeId), Letter)>,
    pub(crate) oracle: Shared<Oracle>,
    pub(crate) nest_flaw: Option<NestFlaw>,
}

impl Cluster {
    /// Nodes 1 to `nodes`, at rest, with one worker each.
    pub fn new(nodes: usize, settings: Settings) -> Self {
        Self::found(Views::new(nodes, settings))
    }

    /// The same, with only the groups that have these keepers, of which the first owns each.
    pub fn lean<const COPIES: usize>(
        nodes: usize,
        groups: &[[u32; COPIES]],
        settings: Settings,
    ) -> Self {
        let groups = groups.iter().map(|keepers| keepers.map(NodeId).to_vec());
        Self::found(Views::lean(nodes, groups, Settings { copies: COPIES, ..settings }))
    }

    /// The log's view, which some nodes may not have yet.
    pub fn view(&self) -> &View {
        self.log.view()
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.machine(id).expect("the node is running").node
    }

    pub fn add_worker(&mut self, node: NodeId) -> WorkerId {
        let index = self.index_of(node);
        let worker = self.machines[index].edit(|machine| machine.node.add_worker());
        self.oracle.edit(|oracle| oracle.workers.push(worker));
        worker
    }

    pub fn take(&mut self, step: &Step) -> Result<(), Violation> {
        match *step {
            Step::Work(worker, ref op) => {
                let nest = self.nest_for(worker, op);
                let call = self.oracle.edit(|oracle| oracle.begin(worker, op));
                if !self.give(worker.node, &Input::Work(worker, call, op, &nest))? {
                    return Err(format!("{worker} was refused a proper call"));
                }
            }
            Step::Deliver(from, to) => self.deliver_oldest(from, to)?,
            Step::Flush(from, to) => _ = self.give(from, &Input::Flush(to))?,
            Step::Install(node, number) => self.install_view(node, number)?,
            Step::Pull { node, value, source } => self.pull_from(node, value, source)?,
            Step::NoRoom(node, value) => {
                self.oracle.edit(Oracle::note_no_room);
                self.give(node, &Input::NoRoom(value))?;
            }
            Step::Evict(node, value) => _ = self.give(node, &Input::Evict(value))?,
            Step::Timer(node) => {
                self.oracle.edit(Oracle::note_time_passing);
                self.give(node, &Input::NextTimer)?;
            }
            Step::Wait => {
                self.oracle.edit(Oracle::note_time_passing);
                for node in self.machines.iter().map(|m| m.node.id()).collect::<Vec<_>>() {
                    self.give(node, &Input::Wait)?;
                }
            }
            Step::Propose(node, ref health) => {
                let changes = self.admissible(node, self.node(node).wanted_changes(health));
                self.log.edit(|log| log.proposal = changes);
            }
            Step::Commit => self.commit(None)?,
            Step::CommitAnd(ref change) => self.commit(Some(change.clone()))?,
            Step::OpenGroup(node, backup) => _ = self.give(node, &Input::OpenGroup(backup))?,
            Step::Expel(node) => self.publish(vec![Change::Expel(node)], None)?,
            Step::Dead(node) => self.publish(vec![Change::Dead(node)], Some(node))?,
            Step::Return(node) => self.rejoin(node)?,
            Step::Restart(node) => self.restart(node)?,
            Step::Join => self.join(self.unused_profile(), None)?,
            Step::Drain(node) => self.publish(vec![Change::Drain(node)], None)?,
            Step::Sweep(ticket) => self.sweep(ticket)?,
        }
        self.deliver_to_deaf_ears()
    }

    /// An operator's cancel reaches this node alone, and so is not confirmed.
    pub fn cancel_on(&mut self, node: NodeId, ticket: TicketId) {
        self.oracle.edit(|oracle| oracle.note_sweep(ticket, false));
        self.give(node, &Input::CancelHere(ticket)).expect("no promise is broken");
    }

    /// Every step that the network and the nodes could take now, and the ends of workers' loads.
    pub fn owed_steps(&self) -> Vec<Step> {
        let mut steps: Vec<Step> =
            self.letters.iter().map(|l| Step::Deliver(l.0.0, l.0.1)).collect();
        steps.dedup();
        for machine in &self.machines {
            let (node, view) = (machine.node.id(), machine.node.view());
            let peers = view.members.keys().filter(|peer| **peer != node);
            let has_update = |to| !effect(machine, &Input::Flush(to)).letters.is_empty();
            steps.extend(peers.filter(|to| has_update(**to)).map(|to| Step::Flush(node, *to)));
            let later = self.log.views[view.number as usize..].iter();
            let later = later.filter(|view| view.members.contains_key(&node));
            steps.extend(later.map(|view| Step::Install(node, view.number)));
            for (&value, (sources, _)) in &machine.pulls {
                steps.extend(sources.iter().map(|&source| Step::Pull { node, value, source }));
            }
        }
        steps.extend(self.owed_spendings());
        steps
    }

    /// The steps by which members that hear everyone repair, drain and retire their groups.
    pub fn repair_steps(&self) -> Vec<Step> {
        if !self.log.proposal.is_empty() {
            return vec![Step::Commit];
        }
        let health = Health::default();
        let wants =
            |node: &&Node| !self.admissible(node.id(), node.wanted_changes(&health)).is_empty();
        let wanting = self.members().map(|machine| &machine.node).filter(wants);
        wanting.map(|node| Step::Propose(node.id(), health.clone())).collect()
    }

    /// The proposals that members would make if they doubted healthy peers.
    pub(crate) fn false_alarms(&self) -> Vec<Step> {
        let mut steps = Vec::new();
        for machine in self.members().filter(|_| self.log.proposal.is_empty()) {
            let (node, mut seen) = (machine.node.id(), vec![Vec::new()]);
            for (health, changes) in alarms(machine).iter() {
                let changes = self.admissible(node, changes.clone());
                if !seen.contains(&changes) {
                    seen.push(changes);
                    steps.push(Step::Propose(node, health.clone()));
                }
            }
        }
        steps
    }

    pub(crate) fn machine(&self, id: NodeId) -> Option<&Shared<Machine>> {
        self.machines.iter().find(|machine| machine.node.id() == id)
    }

    pub(crate) fn is_member(&self, id: NodeId) -> bool {
        self.view().members.contains_key(&id)
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Shared<Machine>> {
        self.machines.iter().filter(|machine| self.is_member(machine.node.id()))
    }

    /// Stops the expelled nodes once every member has cut them off, as nothing they do matters.
    pub(crate) fn stop_the_cut_off(&mut self) {
        let is_cut_off = |id| self.members().all(|member| member.node.view().has_expelled(id));
        let ids = self.machines.iter().map(|machine| machine.node.id());
        let expelled: Vec<NodeId> = ids.filter(|id| !self.is_member(*id)).collect();
        if expelled.iter().all(|id| is_cut_off(*id)) && !self.log.settings.has(Flaw::NoCutOff) {
            expelled.into_iter().for_each(|id| _ = self.stop(id));
        }
    }

    fn found(log: Views) -> Self {
        let mut cluster = Self {
            log: Shared::new(log),
            machines: Vec::new(),
            letters: Vec::new(),
            oracle: Shared::new(Oracle::default()),
            nest_flaw: None,
        };
        let ids: Vec<NodeId> = cluster.view().members.keys().copied().collect();
        ids.iter()
            .for_each(|id| cluster.add_machine(*id, Store::default(), BTreeSet::new(), Time::ZERO));
        ids.into_iter().try_for_each(|id| cluster.start(id)).expect("nothing is promised yet");
        cluster.settle();
        cluster
    }

    fn add_machine(&mut self, id: NodeId, store: Store, bytes: BTreeSet<ValueId>, now: Time) {
        let node = Node::new(id, self.view(), self.log.settings.clone(), store);
        self.machines.push(Shared::new(Machine::new(node, bytes, now)));
    }

    fn start(&mut self, id: NodeId) -> Result<(), Violation> {
        self.install_view(id, self.view().number)?;
        self.add_worker(id);
        Ok(())
    }

    fn stop(&mut self, id: NodeId) -> Shared<Machine> {
        self.letters.retain(|((_, to), _)| *to != id);
        self.oracle.edit(|oracle| oracle.forget_workers(|worker| worker.node == id));
        self.machines.remove(self.index_of(id))
    }

    fn unused_profile(&self) -> Profile {
        profile(100 + self.view().number as usize)
    }

    fn publish_join(
        &mut self,
        profile: Profile,
        dead: Option<NodeId>,
    ) -> Result<NodeId, Violation> {
        let struck = dead.filter(|old| self.log.profile_of(*old).store != profile.store);
        let changes = struck.map(Change::Dead).into_iter().chain([Change::Join(profile)]);
        self.publish(changes.collect(), dead)?;
        Ok(*self.view().members.keys().last().expect("a node has just joined"))
    }

    fn join(&mut self, profile: Profile, dead: Option<NodeId>) -> Result<(), Violation> {
        let id = self.publish_join(profile, dead)?;
        self.add_machine(id, Store::default(), BTreeSet::new(), Time::ZERO);
        self.start(id)
    }

    fn rejoin(&mut self, old: NodeId) -> Result<(), Violation> {
        let Machine { node, mut bytes, now, .. } = Machine::clone(&self.stop(old));
        let profile = node.view().members[&old].profile.clone();
        let (store, unwanted) = node.into_store();
        bytes.retain(|value| !unwanted.contains(value));
        let id = self.publish_join(Profile { token: profile.token + 1, ..profile }, None)?;
        self.add_machine(id, store, bytes, now);
        self.start(id)
    }

    fn restart(&mut self, old: NodeId) -> Result<(), Violation> {
        let Profile { address, store, .. } = self.log.profile_of(old).clone();
        let mut profile = Profile { address, ..self.unused_profile() };
        if self.log.settings.has(Flaw::SameStoreAfterRestart) {
            profile.store = store;
        }
        if self.machine(old).is_some() {
            self.stop(old);
        }
        self.join(profile, Some(old))
    }

    /// One round of the operator's command, which ends once all, in one view, have nothing to report.
    fn sweep(&mut self, ticket: TicketId) -> Result<(), Violation> {
        let mut is_done = true;
        for node in self.view().members.keys().copied().collect::<Vec<_>>() {
            is_done &= !self.give(node, &Input::CancelHere(ticket))?;
            is_done &= self.node(node).has_confirmed_end(ticket);
            is_done &= self.node(node).view().number == self.view().number;
        }
        let is_done =
            is_done && !self.has_value_down(&self.oracle.tickets[&ticket].ticket, self.view());
        self.oracle.edit(|oracle| oracle.note_sweep(ticket, is_done));
        Ok(())
    }

    /// Leaves out the changes that could have no effect, and the groups that a lean cluster can spare.
    fn admissible(&self, node: NodeId, mut changes: Vec<Change>) -> Vec<Change> {
        let is_current = self.node(node).view().number == self.view().number;
        let mut groups_allowed = match self.log.is_lean {
            _ if !is_current => 0,
            true => usize::from(self.has_put_out_of_groups(node)),
            false => usize::MAX,
        };
        changes.retain(|change| match change {
            Change::Step { group, epoch, .. } => {
                self.view().groups.get(group).is_some_and(|group| group.epoch == *epoch)
            }
            Change::Record(opening) => self.view().awaits(opening),
            Change::OpenAimed(_) => is_current,
            _ => groups_allowed.checked_sub(1).map(|left| groups_allowed = left).is_some(),
        });
        changes
    }

    /// A put that has a group left to try has a timer.
    fn has_put_out_of_groups(&self, node: NodeId) -> bool {
        let mut calls = self.oracle.calls.iter().filter(|((worker, _), _)| worker.node == node);
        calls.any(|(_, op)| op.is_put()) && self.node(node).next_timer().is_none()
    }

    fn commit(&mut self, other: Option<Change>) -> Result<(), Violation> {
        let dead = if let Some(Change::Dead(node)) = other { Some(node) } else { None };
        let mut changes = self.log.edit(|log| std::mem::take(&mut log.proposal));
        changes.extend(other);
        self.publish(changes, dead)
    }

    /// `dead` is the node, if any, whose death the changes report.
    fn publish(&mut self, changes: Vec<Change>, dead: Option<NodeId>) -> Result<(), Violation> {
        self.log.edit(|log| log.publish(changes));
        self.check_new_view(dead)
    }

    fn install_view(&mut self, node: NodeId, number: u64) -> Result<(), Violation> {
        let view = self.log.views[number as usize - 1].clone();
        self.give(node, &Input::Install(&view)).map(drop)
    }

    fn pull_from(&mut self, node: NodeId, value: ValueId, source: NodeId) -> Result<(), Violation> {
        if source == node || self.has_bytes(source, value) {
            self.give(node, &Input::Pulled(value))?;
        }
        Ok(())
    }

    fn deliver_oldest(&mut self, from: NodeId, to: NodeId) -> Result<(), Violation> {
        let index = self.letters.partition_point(|(link, _)| *link < (from, to));
        let (link, letter) = self.letters.remove(index);
        assert_eq!(link, (from, to), "nothing is on its way");
        self.note_arrival(from, to, &letter);
        if !self.give(to, &Input::Receive(from, &letter))? {
            self.letters.insert(index, (link, letter));
        }
        Ok(())
    }

    /// A node ignores those that it has cut off, so when it does so is not worth exploring.
    fn deliver_to_deaf_ears(&mut self) -> Result<(), Violation> {
        while let Some(&((from, to), _)) = self.letters.iter().find(|((from, to), letter)| {
            let view = self.node(*to).view();
            letter.0 <= view.number && view.has_expelled(*from)
        }) {
            self.deliver_oldest(from, to)?;
        }
        Ok(())
    }

    /// Returns whether the node accepted the input.
    pub(crate) fn give(&mut self, from: NodeId, input: &Input) -> Result<bool, Violation> {
        let index = self.index_of(from);
        let effect = effect(&self.machines[index], input);
        self.machines[index] = effect.machine.clone();
        for (to, letter) in &effect.letters {
            if self.machine(*to).is_some() {
                let end = self.letters.partition_point(|(link, _)| *link <= (from, *to));
                self.letters.insert(end, ((from, *to), letter.clone()));
            }
        }
        for event in &effect.for_workers {
            match event {
                Event::Opened(opening) if !self.view().knows_group(opening.group) => {
                    self.log.edit(|log| log.note_opening(opening));
                }
                event => self.observe(event)?,
            }
        }
        Ok(!effect.refused)
    }

    fn index_of(&self, id: NodeId) -> usize {
        self.machines.iter().position(|m| m.node.id() == id).expect("the node is running")
    }
}
