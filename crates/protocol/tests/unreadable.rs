//! Copies that can't be read, step by step. The model has no disks, so these drive bare nodes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use moorings_model::profile;
use moorings_protocol::{
    CallId, Change, ClusterId, Event, Group, Handle, Health, Message, NODE_ITSELF, Node, NodeId,
    Outcome, Reason, Settings, Step, Store, Ticket, TicketId, TicketKind, ValueId, View, WorkerId,
    published::KeepersTask,
};

const O: NodeId = NodeId(1);

/// Node 1 has put some values, all in one group.
struct Nodes {
    all: BTreeMap<NodeId, Node>,
    view: Arc<View>,
    links: BTreeMap<(NodeId, NodeId), VecDeque<(u64, Message)>>,
    pulls: BTreeMap<(NodeId, ValueId), Vec<NodeId>>,
    /// The copies that no pull gets, though their hosts don't know why.
    stuck: BTreeSet<(NodeId, ValueId)>,
    /// The hosts that lose a trial.
    lossy: BTreeSet<NodeId>,
    trials: usize,
    handles: Vec<Handle>,
    /// Of the nodes' own calls.
    results: Vec<Result<Outcome, Reason>>,
}

impl Nodes {
    fn new(count: usize, copies: usize, values: usize) -> Self {
        let settings = Settings { copies, ..Settings::default() };
        let joins = (1..=count).map(|n| Change::Join(profile(n)));
        let view = Arc::new(View::empty(ClusterId(1), &settings).after(joins));
        let node = |id: &NodeId| (*id, Node::new(*id, &view, settings.clone(), Store::default()));
        let (links, pulls, stuck, lossy, trials, handles, results) = Default::default();
        let all = view.members.keys().map(node).collect();
        let mut k = Self { all, view, links, pulls, stuck, lossy, trials, handles, results };
        k.settle();
        let worker = k.node(O).add_worker();
        let mut all_handles = Vec::new();
        while k.handles.len() < values {
            k.node(O).put(worker, CallId(0), 1 << 20).unwrap();
            k.settle();
            all_handles.extend(k.handles.pop());
            let group = all_handles[0].value.group();
            k.handles = all_handles.iter().copied().filter(|h| h.value.group() == group).collect();
        }
        k
    }

    fn node(&mut self, id: NodeId) -> &mut Node {
        self.all.get_mut(&id).unwrap()
    }

    fn group(&self) -> &Group {
        self.view.group_of(self.handles[0].value).unwrap()
    }

    /// No node has heard of it yet.
    fn step(&mut self, step: Step) {
        let (group, epoch) = (self.handles[0].value.group(), self.group().epoch);
        self.change(Change::Step { group, epoch, step });
    }

    fn change(&mut self, change: Change) {
        self.view = Arc::new(self.view.after([change]));
        self.all.retain(|node, _| self.view.members.contains_key(node));
    }

    fn install(&mut self, id: NodeId) {
        let view = self.view.clone();
        if self.node(id).view().number < view.number {
            self.node(id).install(view);
        }
    }

    fn take_events(&mut self) {
        for (&id, node) in &mut self.all {
            while let Some(event) = node.poll_event() {
                match event {
                    Event::Send { to, view, message } => {
                        self.links.entry((id, to)).or_default().push_back((view, message));
                    }
                    Event::Pull { value, sources, .. } => {
                        self.pulls.insert((id, value), sources);
                    }
                    Event::Discard(value) | Event::Withhold(value) => {
                        _ = self.pulls.remove(&(id, value))
                    }
                    Event::Trial(peer) => {
                        self.trials += 1;
                        node.note_trial(peer, self.lossy.contains(&peer));
                    }
                    Event::Done { result: Ok(Outcome::Handle(h)), .. } => self.handles.push(h),
                    Event::Done { result, .. } => self.results.push(result),
                    _ => {}
                }
            }
        }
    }

    /// Returns whether there was anything.
    fn deliver(&mut self, from: NodeId, to: NodeId) -> bool {
        self.take_events();
        let messages = self.links.remove(&(from, to));
        for (view, message) in messages.iter().flatten().cloned() {
            self.node(to).receive(from, view, message).unwrap();
        }
        messages.is_some()
    }

    /// Returns whether anything came.
    fn pull(&mut self, id: NodeId) -> bool {
        self.take_events();
        let has = |source: &NodeId, value| {
            self.all.get(source).is_some_and(|node| node.has_copy(value))
                && !self.stuck.contains(&(*source, value))
        };
        let came = self.pulls.iter().filter(|&(&(puller, value), sources)| {
            puller == id && sources.iter().any(|source| has(source, value))
        });
        let came: Vec<ValueId> = came.map(|((_, value), _)| *value).collect();
        for &value in &came {
            self.pulls.remove(&(id, value));
            self.node(id).pulled(value);
        }
        !came.is_empty()
    }

    fn settle(&mut self) {
        let ids: Vec<NodeId> = self.all.keys().copied().collect();
        ids.iter().for_each(|id| self.install(*id));
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            for &id in &ids {
                ids.iter().for_each(|from| is_busy |= self.deliver(*from, id));
                is_busy |= self.pull(id);
            }
        }
    }

    /// Takes each step that the group's owner asks for.
    fn repair(&mut self) {
        self.repair_in(&Health::default());
    }

    fn repair_in(&mut self, health: &Health) {
        loop {
            self.settle();
            let id = self.handles[0].value.group();
            let changes = self.all[&self.group().owner.unwrap()].wanted_changes(health);
            let is_ours = |c: &Change| matches!(c, Change::Step { group, .. } if *group == id);
            let Some(change) = changes.into_iter().find(is_ours) else { return };
            self.change(change);
        }
    }

    fn hosts_with(&self, value: ValueId) -> usize {
        self.all.values().filter(|node| node.has_copy(value)).count()
    }
}

#[test]
fn a_copy_that_was_mended_between_two_answers_is_not_given_up() {
    let mut k = Nodes::new(3, 3, 1);
    let (v, b, c) = (k.handles[0].value, k.group().keepers[1], k.group().keepers[2]);
    [O, b].into_iter().for_each(|keeper| k.node(keeper).unreadable(v));
    k.deliver(O, b);
    k.deliver(b, O);
    k.step(Step::TakeOver(b));
    k.install(b);
    assert!(k.pull(b));
    k.node(c).unreadable(v);
    k.deliver(O, c);
    k.deliver(c, O);
    k.step(Step::TakeOver(O));
    k.repair();
    assert_eq!(k.hosts_with(v), 3);
}

#[test]
fn a_value_that_none_of_three_keepers_can_read_is_lost() {
    let mut k = Nodes::new(3, 3, 1);
    let v = k.handles[0].value;
    k.all.values_mut().for_each(|node| node.unreadable(v));
    k.settle();
    assert_eq!(k.pulls.len(), 0, "nobody still looks for it");
}

#[test]
fn a_keeper_that_is_named_again_as_the_newcomer_confirms_no_copy_on_its_disk() {
    let mut k = Nodes::new(3, 2, 1);
    let (v, b) = (k.handles[0].value, k.group().keepers[1]);
    let c = *k.all.keys().find(|node| !k.group().names(**node)).unwrap();
    k.node(b).spilled(v);
    // It sleeps through its replacement.
    let asleep = k.all.remove(&b).unwrap();
    k.step(Step::Recruit(Some(c)));
    k.settle();
    k.step(Step::Promote { replacing: Some(b) });
    k.all.insert(b, asleep);
    k.stuck.extend([(O, v), (c, v)]);
    k.change(Change::Drain(c));
    k.step(Step::Recruit(Some(b)));
    k.repair();
    assert_eq!(k.group().keepers[..], [O, c]);
    k.stuck.clear();
    k.repair();
    assert_eq!(k.group().keepers[..], [O, b]);
}

#[test]
fn an_expelled_keeper_that_first_hears_of_itself_as_the_newcomer_confirms_no_old_copy() {
    let mut k = Nodes::new(3, 2, 1);
    let (v, b) = (k.handles[0].value, k.group().keepers[1]);
    let c = *k.all.keys().find(|node| !k.group().names(**node)).unwrap();
    let (store, _) = k.all.remove(&b).unwrap().into_store();
    k.change(Change::Expel(b));
    k.repair();
    k.stuck.extend([(O, v), (c, v)]);
    k.change(Change::Join(profile(b.0 as usize)));
    let back = *k.view.members.keys().last().unwrap();
    k.change(Change::Drain(c));
    k.step(Step::Recruit(Some(back)));
    k.all.insert(back, Node::new(back, &k.view, Settings::default(), store));
    k.install(back);
    k.node(back).spilled(v);
    k.repair();
    assert_eq!(k.group().keepers[..], [O, c]);
    k.stuck.clear();
    k.repair();
    assert_eq!(k.group().keepers[..], [O, back]);
}

/// It never learns that it was a keeper.
#[test]
fn a_newcomer_that_slept_through_its_promotion_and_its_replacement_confirms_no_old_copy() {
    let mut k = Nodes::new(3, 2, 1);
    let (v, b) = (k.handles[0].value, k.group().keepers[1]);
    let c = *k.all.keys().find(|node| !k.group().names(**node)).unwrap();
    k.step(Step::Recruit(Some(c)));
    k.settle();
    k.node(c).spilled(v);
    let asleep = k.all.remove(&c).unwrap();
    k.step(Step::Promote { replacing: Some(b) });
    k.settle();
    k.step(Step::Recruit(Some(b)));
    k.settle();
    k.step(Step::Promote { replacing: Some(c) });
    k.all.insert(c, asleep);
    k.stuck.extend([(O, v), (b, v)]);
    k.change(Change::Drain(b));
    k.step(Step::Recruit(Some(c)));
    k.repair();
    assert_eq!(k.group().keepers[..], [O, b], "a copy that nobody has read replaced another");
    k.stuck.clear();
    k.repair();
    assert_eq!(k.group().keepers[..], [O, c]);
}

/// Gives the backup, which is being drained, and a newcomer that spilled the value and then slept
/// through these steps. No keeper gives the value any more.
fn wake_a_newcomer_after(k: &mut Nodes, steps: impl Fn(NodeId) -> [Step; 2]) -> [NodeId; 2] {
    let (v, b) = (k.handles[0].value, k.group().keepers[1]);
    let c = *k.all.keys().find(|node| !k.group().names(**node)).unwrap();
    k.step(Step::Recruit(Some(c)));
    k.settle();
    k.node(c).spilled(v);
    k.stuck.extend([(O, v), (b, v)]);
    steps(c).into_iter().for_each(|step| k.step(step));
    k.change(Change::Drain(b));
    k.repair();
    [b, c]
}

#[test]
fn a_newcomer_that_slept_through_being_dismissed_and_named_again_confirms_no_old_copy() {
    let mut k = Nodes::new(3, 2, 1);
    let [b, _] = wake_a_newcomer_after(&mut k, |c| [None, Some(c)].map(Step::Recruit));
    assert_eq!(k.group().keepers[..], [O, b]);
}

#[test]
fn a_newcomer_that_was_named_throughout_keeps_its_copy_though_it_skips_views() {
    let mut k = Nodes::new(3, 2, 1);
    let [_, c] = wake_a_newcomer_after(&mut k, |_| [Step::TakeOver(O); 2]);
    assert!(k.all[&c].has_copy(k.handles[0].value) && k.group().keepers[..] == [O, c]);
}

/// The backup has died, and the owner's disk won't give the first of two values. Gives the newcomer,
/// which has given up waiting for that one.
fn stall_a_repair(k: &mut Nodes) -> NodeId {
    let v = k.handles[0].value;
    k.stuck.insert((O, v));
    k.change(Change::Dead(k.group().keepers[1]));
    k.repair();
    let newcomer = k.group().newcomer.unwrap();
    k.node(newcomer).stalled(v);
    k.repair();
    assert_eq!(k.group().keepers[..], [O, newcomer]);
    newcomer
}

#[test]
fn a_value_that_the_last_keeper_cannot_give_is_short_of_a_copy_alone_and_until_it_can() {
    let mut k = Nodes::new(4, 2, 2);
    stall_a_repair(&mut k);
    let is_short = |k: &Nodes| {
        [0, 1].map(|n| k.all[&O].listing(k.handles[n].value, &[]).unwrap().under_replicated)
    };
    assert_eq!(is_short(&k), [true, false]);
    k.stuck.clear();
    k.settle();
    assert_eq!((is_short(&k), k.hosts_with(k.handles[0].value)), ([false, false], 2));
}

#[test]
fn a_newcomer_that_lacks_a_value_replaces_nobody() {
    let mut k = Nodes::new(4, 2, 2);
    let (backup, v) = (stall_a_repair(&mut k), k.handles[0].value);
    k.change(Change::Drain(O));
    k.repair();
    let newcomer = k.group().newcomer.unwrap();
    k.node(newcomer).stalled(v);
    k.repair();
    assert_eq!(k.group().keepers[..], [O, backup]);
    k.stuck.clear();
    k.repair();
    assert_eq!(k.group().keepers[..], [backup, newcomer]);
}

#[test]
fn a_newcomer_that_finds_a_copy_damaged_while_it_fills_replaces_nobody() {
    let mut k = Nodes::new(3, 2, 2);
    let ([v, last], b) = ([0, 1].map(|n| k.handles[n].value), k.group().keepers[1]);
    k.stuck.extend([(O, last), (b, last)]);
    k.change(Change::Drain(b));
    k.repair();
    k.stuck = [(O, v), (b, v)].into();
    k.node(k.group().newcomer.unwrap()).unreadable(v);
    k.repair();
    assert_eq!(k.group().keepers[..], [O, b]);
}

#[test]
fn a_keeper_that_lacks_a_value_and_has_no_room_for_it_is_replaced() {
    let mut k = Nodes::new(4, 2, 2);
    let (full, v) = (stall_a_repair(&mut k), k.handles[0].value);
    k.stuck.clear();
    k.pulls.remove(&(full, v));
    k.node(full).no_room(v);
    k.repair();
    assert!(!k.group().names(full) && k.hosts_with(v) == 2);
}

#[test]
fn a_newcomer_that_lacks_a_value_joins_beside_an_absent_keeper_which_goes_once_it_has_it() {
    let mut k = Nodes::new(4, 2, 2);
    let (v, absent) = (k.handles[0].value, k.group().keepers[1]);
    k.stuck.insert((O, v));
    k.change(Change::Expel(absent));
    k.repair();
    let newcomer = k.group().newcomer.unwrap();
    k.node(newcomer).stalled(v);
    k.repair();
    assert_eq!((&k.group().keepers[..], k.group().newcomer), (&[O, absent, newcomer][..], None));

    // In a new epoch it has yet to say what it lacks.
    k.step(Step::Recruit(None));
    k.install(O);
    let id = v.group();
    let is_ours = |c: &Change| matches!(c, Change::Step { group, .. } if *group == id);
    assert!(!k.node(O).wanted_changes(&Health::default()).iter().any(is_ours));

    k.stuck.clear();
    k.repair();
    assert_eq!((&k.group().keepers[..], k.hosts_with(v)), (&[O, newcomer][..], 2));
}

#[test]
fn an_owner_that_lacks_a_value_and_has_no_room_for_it_hands_over_and_is_replaced() {
    let mut k = Nodes::new(4, 2, 2);
    let (v, full) = (k.handles[0].value, stall_a_repair(&mut k));
    k.step(Step::TakeOver(full));
    k.repair();
    assert_eq!(k.group().owner, Some(full));
    k.node(full).no_room(v);
    k.repair();
    assert_eq!(k.group().owner, Some(O));
    k.node(full).no_room(v);
    k.settle();
    k.pulls.remove(&(full, v));
    k.stuck.clear();
    k.repair();
    assert!(!k.group().names(full) && k.hosts_with(v) == 2);
}

/// Drains a backup that lacks the first value. Gives it, and a newcomer that has just said that it
/// lacks that one too.
fn drain_a_backup_that_lacks_a_value(k: &mut Nodes) -> [NodeId; 2] {
    let (backup, v) = (stall_a_repair(k), k.handles[0].value);
    k.change(Change::Drain(backup));
    k.repair();
    let newcomer = k.group().newcomer.unwrap();
    k.node(newcomer).stalled(v);
    k.deliver(newcomer, O);
    [backup, newcomer]
}

#[test]
fn a_backup_that_is_drained_is_replaced_by_one_that_lacks_no_more() {
    let mut k = Nodes::new(4, 2, 2);
    let [_, newcomer] = drain_a_backup_that_lacks_a_value(&mut k);
    k.repair();
    assert_eq!(k.group().keepers[..], [O, newcomer]);
    k.stuck.clear();
    k.settle();
    assert_eq!([0, 1].map(|n| k.hosts_with(k.handles[n].value)), [2, 2]);
}

#[test]
fn a_drained_backup_that_has_got_a_value_is_not_replaced_by_one_that_lacks_it() {
    let mut k = Nodes::new(4, 2, 2);
    let ([backup, _], v) = (drain_a_backup_that_lacks_a_value(&mut k), k.handles[0].value);
    k.stuck.clear();
    assert!(k.pull(backup));
    k.stuck.extend([(O, v), (backup, v)]);
    let is_ours = |c: &Change| matches!(c, Change::Step { group, .. } if *group == v.group());
    assert!(!k.node(O).wanted_changes(&Health::default()).iter().any(is_ours));
    k.repair();
    assert_eq!(k.group().keepers[..], [O, backup]);
}

#[test]
fn it_pulls_nothing_while_it_may_lose_its_place_and_again_if_the_drain_is_undone() {
    let mut k = Nodes::new(4, 2, 2);
    let ([backup, _], v) = (drain_a_backup_that_lacks_a_value(&mut k), k.handles[0].value);
    k.settle();
    k.stuck.clear();
    assert!(!k.pull(backup));
    k.stuck.insert((O, v));
    k.change(Change::Undrain(backup));
    k.repair();
    k.stuck.clear();
    assert!(k.pull(backup) && k.group().keepers[..] == [O, backup]);
}

#[test]
fn one_that_joined_beside_an_absent_keeper_can_be_drained_and_the_absent_one_stays() {
    let mut k = Nodes::new(4, 2, 2);
    let (v, absent) = (k.handles[0].value, k.group().keepers[1]);
    k.stuck.insert((O, v));
    let mut join_after = |change: &dyn Fn(&Group) -> Change| {
        k.change(change(k.group()));
        k.repair();
        let newcomer = k.group().newcomer.unwrap();
        k.node(newcomer).stalled(v);
        k.repair();
        assert_eq!(k.group().keepers[..], [O, absent, newcomer]);
    };
    join_after(&|_| Change::Expel(absent));
    join_after(&|group| Change::Drain(group.keepers[2]));
}

#[test]
fn a_keeper_too_many_that_lacks_a_value_can_be_drained() {
    let mut k = Nodes::new(4, 2, 2);
    let (backup, v) = (stall_a_repair(&mut k), k.handles[0].value);
    let third = *k.all.keys().find(|node| !k.group().names(**node)).unwrap();
    k.step(Step::Recruit(Some(third)));
    k.settle();
    k.node(third).stalled(v);
    k.step(Step::Promote { replacing: None });
    k.repair();
    k.change(Change::Drain(backup));
    k.repair();
    assert_eq!(k.group().keepers[..], [O, third]);
}

#[test]
fn a_slow_keeper_that_lacks_a_value_is_not_named_as_the_newcomer() {
    let mut k = Nodes::new(3, 2, 2);
    let (slow, v) = (stall_a_repair(&mut k), k.handles[0].value);
    k.node(O).note_trial(slow, true);
    k.repair();
    assert_eq!((&k.group().keepers[..], k.group().newcomer), (&[O, slow][..], None));
    k.stuck.clear();
    k.settle();
    assert_eq!(k.hosts_with(v), 2);
}

#[test]
fn a_view_names_no_keeper_as_the_newcomer_if_it_is_asked_to() {
    let mut k = Nodes::new(3, 2, 1);
    k.step(Step::Recruit(Some(k.group().keepers[1])));
    assert_eq!(k.group().newcomer, None);
}

#[test]
fn its_replacement_is_not_dismissed_before_it_can_say_again_what_it_lacks() {
    let mut k = Nodes::new(4, 2, 2);
    let (slow, v) = (stall_a_repair(&mut k), k.handles[0].value);
    k.node(O).note_trial(slow, true);
    k.repair();
    let newcomer = k.group().newcomer.unwrap();
    k.step(Step::Recruit(Some(newcomer)));
    k.install(O);
    let is_ours = |c: &Change| matches!(c, Change::Step { group, .. } if *group == v.group());
    assert_eq!(k.node(O).wanted_changes(&Health::default()).into_iter().find(is_ours), None);
}

fn advance(k: &mut Nodes, seconds: u64) {
    k.all.values_mut().for_each(|node| _ = node.advance(Duration::from_secs(seconds)));
}

#[test]
fn a_backup_that_never_gets_a_value_is_replaced_though_it_is_not_found_slow() {
    let mut k = Nodes::new(4, 2, 2);
    let (lossy, v) = (stall_a_repair(&mut k), k.handles[0].value);
    k.pulls.remove(&(lossy, v));
    k.stuck.clear();
    advance(&mut k, 29);
    k.repair();
    assert_eq!((&k.group().keepers[..], k.group().newcomer), (&[O, lossy][..], None));
    advance(&mut k, 30);
    k.repair();
    assert!(!k.group().names(lossy) && k.hosts_with(v) == 2);
}

#[test]
fn a_backup_that_gets_a_value_only_now_and_then_is_replaced() {
    let mut k = Nodes::new(4, 2, 2);
    let [v, w] = [0, 1].map(|n| k.handles[n].value);
    k.stuck.extend([(O, v), (O, w)]);
    k.change(Change::Dead(k.group().keepers[1]));
    k.repair();
    let lossy = k.group().newcomer.unwrap();
    [v, w].into_iter().for_each(|value| k.node(lossy).stalled(value));
    k.repair();
    assert_eq!(k.group().keepers[..], [O, lossy]);
    k.pulls.remove(&(lossy, v));
    k.stuck.clear();
    advance(&mut k, 29);
    k.repair();
    assert_eq!([v, w].map(|value| k.hosts_with(value)), [1, 2]);
    advance(&mut k, 30);
    k.repair();
    assert!(!k.group().names(lossy), "a trickle keeps its place");
    assert_eq!([v, w].map(|value| k.hosts_with(value)), [2, 2]);
}

/// As the driver of a host that loses packets does.
fn crawl(k: &mut Nodes, lossy: NodeId) {
    let v = k.handles[0].value;
    k.lossy.insert(lossy);
    k.node(lossy).crawls(v);
}

/// A pull that gets a few bytes every 2 s neither ends nor stalls.
#[test]
fn a_newcomer_whose_pulls_only_trickle_is_replaced() {
    let mut k = Nodes::new(4, 2, 2);
    let v = k.handles[0].value;
    k.stuck.insert((O, v));
    k.change(Change::Dead(k.group().keepers[1]));
    k.repair();
    let lossy = k.group().newcomer.unwrap();
    k.pulls.remove(&(lossy, v)).unwrap();
    crawl(&mut k, lossy);
    k.stuck.clear();
    for seconds in [30, 60, 90] {
        advance(&mut k, seconds);
        k.repair();
    }
    assert_eq!(k.hosts_with(v), 2, "it is still short of a copy");
}

/// Its dial-backs succeed, so it is not shut off.
#[test]
fn a_backup_that_gets_nothing_is_replaced_before_a_second_host_may_die() {
    let mut k = Nodes::new(4, 2, 2);
    let (lossy, v) = (stall_a_repair(&mut k), k.handles[0].value);
    k.pulls.remove(&(lossy, v));
    crawl(&mut k, lossy);
    k.stuck.clear();
    advance(&mut k, 8);
    k.repair();
    assert_eq!(k.hosts_with(v), 2, "a second death would lose it");
}

/// The backup has died, and the repair of the first value takes as long as the test likes.
fn begin_a_long_repair(k: &mut Nodes) -> NodeId {
    k.stuck.insert((O, k.handles[0].value));
    k.change(Change::Dead(k.group().keepers[1]));
    k.repair();
    k.group().newcomer.unwrap()
}

#[test]
fn a_sound_newcomer_stays_through_an_hour_of_a_slow_source_and_has_few_trials() {
    let mut k = Nodes::new(4, 2, 2);
    let (newcomer, v) = (begin_a_long_repair(&mut k), k.handles[0].value);
    let epoch = k.group().epoch;
    for seconds in 0..3600 {
        advance(&mut k, seconds);
        k.node(newcomer).crawls(v);
        k.repair();
    }
    assert_eq!((k.group().epoch, k.trials), (epoch, 11));
}

#[test]
fn a_long_repair_ends_though_each_newcomer_seems_slow_while_it_fills() {
    const NEEDED_S: u64 = 100;
    let mut k = Nodes::new(4, 2, 2);
    let (mut newcomer, mut named_at) = (begin_a_long_repair(&mut k), 0);
    for seconds in 1..=3 * NEEDED_S {
        advance(&mut k, seconds);
        if seconds - named_at >= NEEDED_S {
            return assert!(named_at > 0, "none gave way");
        }
        k.node(O).note_trial(newcomer, true);
        k.repair();
        if let Some(next) = k.group().newcomer.filter(|next| *next != newcomer) {
            k.node(O).note_trial(newcomer, false);
            (newcomer, named_at) = (next, seconds);
        }
    }
    panic!("no newcomer was left to finish");
}

#[test]
fn a_backup_that_is_shut_off_is_replaced_before_an_owner_that_is_drained() {
    let mut k = Nodes::new(3, 2, 1);
    let backup = k.group().keepers[1];
    let third = *k.all.keys().find(|node| !k.group().names(**node)).unwrap();
    k.node(backup).set_shut_off(true);
    k.change(Change::Drain(O));
    k.repair();
    assert_eq!((&k.group().keepers[..], k.group().newcomer), (&[O, third][..], None));
    k.node(backup).set_shut_off(false);
    k.repair();
    assert!(!k.group().names(O));
}

/// Gives the backup, and the only other host.
fn shut_off_the_third(k: &mut Nodes) -> [NodeId; 2] {
    let third = *k.all.keys().find(|node| !k.group().names(**node)).unwrap();
    k.node(third).set_shut_off(true);
    [k.group().keepers[1], third]
}

#[test]
fn a_host_that_is_shut_off_joins_beside_a_silent_backup_and_goes_when_that_answers() {
    let mut k = Nodes::new(3, 2, 1);
    let [backup, third] = shut_off_the_third(&mut k);
    k.repair_in(&Health { unheard: [backup].into(), ..Health::default() });
    assert_eq!(k.group().keepers[..], [O, backup, third]);
    k.repair();
    assert_eq!(k.group().keepers[..], [O, backup]);
}

#[test]
fn it_replaces_an_expelled_backup_only_once_it_can_be_dialled() {
    let mut k = Nodes::new(3, 2, 1);
    let [backup, third] = shut_off_the_third(&mut k);
    k.change(Change::Expel(backup));
    k.repair();
    assert_eq!(k.group().keepers[..], [O, backup, third]);
    k.node(third).set_shut_off(false);
    k.repair();
    assert_eq!(k.group().keepers[..], [O, third]);
}

#[test]
fn a_node_that_joins_is_told_who_is_shut_off() {
    let mut k = Nodes::new(3, 2, 1);
    k.node(O).set_shut_off(true);
    k.change(Change::Join(profile(4)));
    let joiner = NodeId(4);
    k.all.insert(joiner, Node::new(joiner, &k.view, Settings::default(), Store::default()));
    k.settle();
    assert!(k.node(joiner).is_shut_off(O));
}

#[test]
fn it_stays_if_no_other_gets_the_value_either() {
    let mut k = Nodes::new(4, 2, 2);
    let (backup, v) = (stall_a_repair(&mut k), k.handles[0].value);
    advance(&mut k, 30);
    k.repair();
    let newcomer = k.group().newcomer.unwrap();
    k.node(newcomer).stalled(v);
    advance(&mut k, 300);
    k.repair();
    assert_eq!((&k.group().keepers[..], k.group().newcomer), (&[O, backup][..], Some(newcomer)));

    k.step(Step::Recruit(Some(newcomer)));
    k.install(O);
    let is_ours = |c: &Change| matches!(c, Change::Step { group, .. } if *group == v.group());
    assert_eq!(k.node(O).wanted_changes(&Health::default()).into_iter().find(is_ours), None);
    k.stuck.clear();
    k.repair();
    assert_eq!((&k.group().keepers[..], k.group().newcomer), (&[O, backup][..], None));
}

/// The owner has found its copy damaged, and has heard nothing yet from the backup.
fn publish_a_damaged_value(k: &mut Nodes) {
    let handles = k.handles.clone();
    k.node(O).unreadable(handles[0].value);
    let id = TicketId { maker: WorkerId { node: O, index: NODE_ITSELF }, serial: 1 };
    k.node(O).ask_keepers(CallId(1), "state", KeepersTask::Save { id, handles, required: 1 });
    k.settle();
}

#[test]
fn a_publish_is_not_confirmed_of_a_value_that_both_keepers_have_found_damaged() {
    let mut k = Nodes::new(2, 2, 1);
    let (v, b) = (k.handles[0].value, k.group().keepers[1]);
    k.node(b).unreadable(v);
    publish_a_damaged_value(&mut k);
    assert_eq!(k.results, [Err(Reason::ValueLost)]);
}

#[test]
fn a_publish_waits_until_the_owner_has_mended_its_copy() {
    let mut k = Nodes::new(2, 2, 1);
    k.stuck.insert((k.group().keepers[1], k.handles[0].value));
    publish_a_damaged_value(&mut k);
    assert_eq!(k.results, []);
    k.stuck.clear();
    k.settle();
    assert_eq!(k.results, [Ok(Outcome::Nothing)]);
}

/// Begins to save the first value under a name, or in an open ticket.
fn begin_to_save(k: &mut Nodes, is_published: bool) {
    let handles = k.handles[..1].to_vec();
    let maker = WorkerId { node: O, index: if is_published { NODE_ITSELF } else { 1 } };
    let id = TicketId { maker, serial: 1 };
    if is_published {
        k.node(O).ask_keepers(CallId(1), "state", KeepersTask::Save { id, handles, required: 1 });
    } else {
        let ticket = Ticket { id, kind: TicketKind::Open, handles };
        k.node(O).make_ticket(maker, CallId(1), ticket, 1, None).unwrap();
    }
    k.settle();
}

/// A backup has died, and the newcomer has none of the bytes yet.
fn with_a_dead_backup(count: usize, copies: usize) -> Nodes {
    let mut k = Nodes::new(count, copies, 1);
    k.change(Change::Dead(k.group().keepers[1]));
    k.stuck.extend(k.group().keepers.clone().into_iter().map(|node| (node, k.handles[0].value)));
    k.repair();
    k
}

fn refuse_for_want_of_room(k: &mut Nodes) {
    let (newcomer, v) = (k.group().newcomer.unwrap(), k.handles[0].value);
    k.node(newcomer).no_room(v);
    k.repair();
}

fn assert_is_saved_only_with(k: &mut Nodes, copies: usize) {
    assert_eq!(k.results, [], "it is confirmed with a copy too few");
    k.stuck.clear();
    k.repair();
    assert_eq!(k.results, [Ok(Outcome::Nothing)]);
    assert_eq!(k.hosts_with(k.handles[0].value), copies);
}

#[test]
fn a_name_or_an_open_ticket_waits_for_the_repair_after_a_death() {
    for (copies, is_published) in [(2, true), (2, false), (3, true), (3, false)] {
        let mut k = with_a_dead_backup(copies + 1, copies);
        begin_to_save(&mut k, is_published);
        assert_is_saved_only_with(&mut k, copies);
    }
}

#[test]
fn a_name_or_an_open_ticket_waits_for_a_backup_that_lacks_its_value() {
    for is_published in [true, false] {
        let mut k = with_a_dead_backup(3, 2);
        let (newcomer, v) = (k.group().newcomer.unwrap(), k.handles[0].value);
        begin_to_save(&mut k, is_published);
        k.node(newcomer).stalled(v);
        k.repair();
        assert_eq!(k.group().keepers[..], [O, newcomer]);
        assert_is_saved_only_with(&mut k, 2);
    }
}

#[test]
fn a_publish_that_waits_for_a_backup_fails_if_the_owners_copy_is_damaged_too() {
    let mut k = Nodes::new(2, 2, 1);
    let (v, b) = (k.handles[0].value, k.group().keepers[1]);
    k.stuck.insert((O, v));
    k.node(b).unreadable(v);
    k.settle();
    begin_to_save(&mut k, true);
    k.node(O).unreadable(v);
    k.settle();
    assert_eq!(k.results, [Err(Reason::ValueLost)]);
}

#[test]
fn a_publish_waits_for_room_for_the_repair() {
    let mut k = with_a_dead_backup(3, 2);
    refuse_for_want_of_room(&mut k);
    begin_to_save(&mut k, true);
    assert_is_saved_only_with(&mut k, 2);
}

#[test]
fn a_lone_host_confirms_no_publish() {
    let mut k = with_a_dead_backup(2, 2);
    begin_to_save(&mut k, true);
    assert_eq!(k.results, []);
}

#[test]
fn an_open_ticket_waits_for_the_repair_though_one_host_is_full() {
    let mut k = with_a_dead_backup(4, 2);
    begin_to_save(&mut k, false);
    refuse_for_want_of_room(&mut k);
    assert_is_saved_only_with(&mut k, 2);
}

#[test]
fn an_open_ticket_waits_for_no_more_copies_than_there_are_hosts() {
    let mut k = with_a_dead_backup(3, 3);
    begin_to_save(&mut k, false);
    assert_eq!(k.results, [Ok(Outcome::Nothing)]);
}

/// The cost of that, which is bug 1260.
#[test]
fn an_open_ticket_waits_for_a_silent_host_that_may_have_room() {
    for comes_back in [true, false] {
        let mut k = with_a_dead_backup(4, 2);
        let (full, v) = (k.group().newcomer.unwrap(), k.handles[0].value);
        let silent = *k.all.keys().find(|node| ![O, full].contains(node)).unwrap();
        k.node(full).no_room(v);
        begin_to_save(&mut k, false);
        k.repair_in(&Health { unheard: [silent].into(), ..Health::default() });
        assert_eq!(k.results, []);
        if comes_back {
            assert_is_saved_only_with(&mut k, 2);
        } else {
            k.change(Change::Expel(silent));
            k.repair();
            assert_eq!(k.results, [Err(Reason::BackupFull)]);
        }
    }
}

#[test]
fn an_open_ticket_with_one_copy_is_refused_when_every_other_host_is_full() {
    let mut k = with_a_dead_backup(3, 2);
    begin_to_save(&mut k, false);
    refuse_for_want_of_room(&mut k);
    assert_eq!(k.results, [Err(Reason::BackupFull)]);
    assert!(k.all.values().all(|node| node.open_tickets(&[]).next().is_none()));
}
