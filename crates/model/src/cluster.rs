//! Real nodes, a queue for each ordered pair of them, and a registry that is just a list of views.
//!
//! An expelled node is not told. It goes on in its old view, which covers a crash too: that is the
//! run in which it does nothing more until everyone has cut it off.

use std::{collections::BTreeSet, sync::Arc};

use moorings_protocol::{
    Change, ClusterId, Flaw, Node, NodeId, Settings, Stranded, TicketId, ValueId, View, WorkerId,
};

use crate::{
    Violation,
    machine::{Input, Letter, Machine, Op, effect},
    oracle::Oracle,
    profile,
    shared::Shared,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Work(WorkerId, Op),
    /// The oldest message from the first node reaches the second.
    Deliver(NodeId, NodeId),
    /// The first node's window for the second ends.
    Flush(NodeId, NodeId),
    Install(NodeId, u64),
    /// The source gives the bytes, or says that it lacks them.
    Pull {
        node: NodeId,
        value: ValueId,
        source: NodeId,
    },
    NoRoom(NodeId, ValueId),
    Evict(NodeId, ValueId),
    /// The node's clock jumps to its next timer.
    Timer(NodeId),
    /// An owner loses patience with the new backups that have yet to answer.
    PassOver(NodeId),
    /// An owner asks the registry for the changes that it thinks safe...
    Propose(NodeId),
    /// ...and they take effect, any time later, unless another view came first.
    Commit,
    Expel(NodeId),
    /// An expelled node finds out, and joins again with the copies that it kept.
    Return(NodeId),
    Join,
    Drain(NodeId),
    /// An operator cancels a ticket on every node.
    Sweep(TicketId),
}

#[derive(Clone, Hash)]
pub(crate) struct Registry {
    pub views: Vec<Shared<Arc<View>>>,
    pub proposal: Vec<Change>,
    pub settings: Settings,
    /// Later views get no new groups. Empty groups only multiply the states.
    lean: bool,
}

#[derive(Clone, Hash)]
pub struct Cluster {
    pub(crate) registry: Shared<Registry>,
    pub(crate) machines: Vec<Shared<Machine>>,
    /// By sender and receiver, then oldest first.
    pub(crate) letters: Vec<((NodeId, NodeId), Letter)>,
    pub(crate) oracle: Shared<Oracle>,
}

impl Cluster {
    /// Nodes 1 to `nodes`, at rest, with one worker each.
    pub fn new(nodes: usize, settings: Settings) -> Self {
        Self::found(first_view(nodes, &settings), settings, false)
    }

    /// The same, with only the groups that have these owners and backups.
    pub fn lean(nodes: usize, keepers: &[[u32; 2]], settings: Settings) -> Self {
        let mut view = first_view(nodes, &settings);
        view.groups.retain(|_, group| keepers.iter().any(|k| group.keepers == k.map(NodeId)));
        assert_eq!(view.groups.len(), keepers.len());
        Self::found(view, settings, true)
    }

    /// The registry's view, which some nodes may not have yet.
    pub fn view(&self) -> &View {
        self.registry.views.last().expect("a cluster is founded with a view")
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
                let view = self.node(worker.node).view().number;
                let call = self.oracle.edit(|oracle| oracle.begin(worker, view, op));
                if !self.give(worker.node, &Input::Work(worker, call, op))? {
                    return Err(format!("{worker} was refused a proper call"));
                }
            }
            Step::Deliver(from, to) => self.deliver_oldest(from, to)?,
            Step::Flush(from, to) => _ = self.give(from, &Input::Flush(to))?,
            Step::Install(node, number) => self.install_view(node, number)?,
            Step::Pull { node, value, source } => self.pull_from(node, value, source)?,
            Step::NoRoom(node, value) => _ = self.give(node, &Input::NoRoom(value))?,
            Step::Evict(node, value) => _ = self.give(node, &Input::Evict(value))?,
            Step::Timer(node) => {
                self.oracle.edit(Oracle::note_time_passing);
                self.give(node, &Input::NextTimer)?;
            }
            Step::PassOver(node) => _ = self.give(node, &Input::PassOver)?,
            Step::Propose(node) => {
                let changes = self.node(node).wanted_changes();
                self.registry.edit(|registry| registry.proposal = changes);
            }
            Step::Commit => self.publish(self.registry.proposal.clone()),
            Step::Expel(node) => {
                self.note_loss(node);
                self.publish(vec![Change::Expel(node)]);
            }
            Step::Return(node) => self.rejoin(node)?,
            Step::Join => self.join_with(None, Vec::new(), BTreeSet::new())?,
            Step::Drain(node) => self.publish(vec![Change::Drain(node)]),
            Step::Sweep(ticket) => {
                self.oracle.edit(|oracle| oracle.note_sweep(ticket));
                for node in self.view().members.keys().copied().collect::<Vec<_>>() {
                    self.give(node, &Input::CancelHere(ticket))?;
                }
                // The operator's command waits for this.
                let spends = self.spends_to_record();
                if !spends.is_empty() {
                    self.publish(spends);
                }
            }
        }
        self.forfeit_the_unwitnessed();
        self.note_confirmed_sweeps();
        self.deliver_to_deaf_ears()
    }

    /// An operator's cancel reaches this node alone, and so is not confirmed.
    pub fn cancel_on(&mut self, node: NodeId, ticket: TicketId) {
        self.give(node, &Input::CancelHere(ticket)).expect("no promise is broken");
    }

    /// Every step that the network, the nodes and the registry could take now.
    pub fn owed_steps(&self) -> Vec<Step> {
        let mut steps: Vec<Step> =
            self.letters.iter().map(|l| Step::Deliver(l.0.0, l.0.1)).collect();
        steps.dedup();
        for machine in &self.machines {
            let (node, view) = (machine.node.id(), machine.node.view());
            let peers = view.members.keys().filter(|peer| **peer != node);
            let has_books = |to| !effect(machine, &Input::Flush(to)).letters.is_empty();
            steps.extend(peers.filter(|to| has_books(**to)).map(|to| Step::Flush(node, *to)));
            let later = self.registry.views[view.number as usize..].iter();
            let later = later.filter(|view| view.members.contains_key(&node));
            steps.extend(later.map(|view| Step::Install(node, view.number)));
            for (&value, sources) in &machine.pulls {
                steps.extend(sources.iter().map(|&source| Step::Pull { node, value, source }));
            }
        }
        steps
    }

    /// The steps by which owners finish drains and retire empty groups.
    pub fn tidying_steps(&self) -> Vec<Step> {
        if !self.registry.proposal.is_empty() {
            return vec![Step::Commit];
        }
        let current = self.members().filter(|m| m.node.view().number == self.view().number);
        let wanting = current.filter(|machine| !machine.node.wanted_changes().is_empty());
        wanting.map(|machine| Step::Propose(machine.node.id())).collect()
    }

    /// The ended tickets that lone owners need the view to show.
    pub(crate) fn spends_to_record(&self) -> Vec<Change> {
        let wanted = self.members().flat_map(|machine| machine.node.wanted_changes());
        wanted.filter(|change| matches!(change, Change::Spend(..))).collect()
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
        if expelled.iter().all(|id| is_cut_off(*id)) && !self.registry.settings.has(Flaw::NoCutOff)
        {
            expelled.into_iter().for_each(|id| _ = self.stop(id));
        }
    }

    fn found(view: View, settings: Settings, lean: bool) -> Self {
        let views = vec![Shared::new(Arc::new(view))];
        let mut cluster = Self {
            registry: Shared::new(Registry { views, proposal: Vec::new(), settings, lean }),
            machines: Vec::new(),
            letters: Vec::new(),
            oracle: Shared::new(Oracle::default()),
        };
        for id in cluster.view().members.keys().copied().collect::<Vec<_>>() {
            cluster.start(id, Vec::new(), BTreeSet::new()).expect("nothing is promised yet");
        }
        cluster.settle();
        cluster
    }

    fn start(
        &mut self,
        id: NodeId,
        stranded: Vec<Stranded>,
        bytes: BTreeSet<ValueId>,
    ) -> Result<(), Violation> {
        let node = Node::new(id, self.view(), self.registry.settings.clone(), stranded);
        self.machines.push(Shared::new(Machine { node, bytes, pulls: Default::default() }));
        self.install_view(id, self.view().number)?;
        self.add_worker(id);
        Ok(())
    }

    fn stop(&mut self, id: NodeId) -> Shared<Machine> {
        self.letters.retain(|((_, to), _)| *to != id);
        self.oracle.edit(|oracle| oracle.forget_workers(|worker| worker.node == id));
        self.machines.remove(self.index_of(id))
    }

    fn join_with(
        &mut self,
        farewell: Option<Change>,
        kept: Vec<Stranded>,
        bytes: BTreeSet<ValueId>,
    ) -> Result<(), Violation> {
        let join = Change::Join(profile(100 + self.view().number as usize));
        self.publish(farewell.into_iter().chain([join]).collect());
        let id = *self.view().members.keys().last().expect("a node has just joined");
        self.start(id, kept, bytes)
    }

    fn rejoin(&mut self, id: NodeId) -> Result<(), Violation> {
        let Machine { node, mut bytes, .. } = Machine::clone(&self.stop(id));
        let next_view = self.view().number + 1;
        self.oracle.edit(|oracle| oracle.note_return(&node, next_view));
        let farewell = node.farewell();
        let (stranded, unwanted) = node.into_stranded();
        bytes.retain(|value| !unwanted.contains(value));
        self.join_with(Some(farewell), stranded, bytes)
    }

    pub(crate) fn publish(&mut self, changes: Vec<Change>) {
        let mut next = self.view().after(changes);
        if self.registry.lean {
            next.groups.retain(|id, _| self.view().groups.contains_key(id));
        }
        self.registry.edit(|registry| {
            registry.views.push(Shared::new(Arc::new(next)));
            registry.proposal.clear();
        });
    }

    fn install_view(&mut self, node: NodeId, number: u64) -> Result<(), Violation> {
        let view = self.registry.views[number as usize - 1].clone();
        self.give(node, &Input::Install(&view)).map(drop)
    }

    fn pull_from(&mut self, node: NodeId, value: ValueId, source: NodeId) -> Result<(), Violation> {
        let input = match self.machine(source) {
            None => return Ok(()),
            Some(machine) if machine.bytes.contains(&value) => Input::Pulled(value),
            Some(machine) => Input::Lacks { value, source, view: machine.node.view().number },
        };
        self.give(node, &input).map(drop)
    }

    fn deliver_oldest(&mut self, from: NodeId, to: NodeId) -> Result<(), Violation> {
        let index = self.letters.partition_point(|(link, _)| *link < (from, to));
        let (link, letter) = self.letters.remove(index);
        assert_eq!(link, (from, to), "nothing is on its way");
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
    fn give(&mut self, from: NodeId, input: &Input) -> Result<bool, Violation> {
        let index = self.index_of(from);
        let effect = effect(&self.machines[index], input);
        self.machines[index] = effect.machine.clone();
        for (to, letter) in &effect.letters {
            if self.machine(*to).is_some() {
                let end = self.letters.partition_point(|(link, _)| *link <= (from, *to));
                self.letters.insert(end, ((from, *to), letter.clone()));
            }
        }
        effect.for_workers.iter().try_for_each(|event| self.observe(event))?;
        Ok(!effect.refused)
    }

    fn index_of(&self, id: NodeId) -> usize {
        self.machines.iter().position(|m| m.node.id() == id).expect("the node is running")
    }
}

fn first_view(nodes: usize, settings: &Settings) -> View {
    View::empty(ClusterId(1), settings).after((1..=nodes).map(|n| Change::Join(profile(n))))
}
