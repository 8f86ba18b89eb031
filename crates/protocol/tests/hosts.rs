//! Links and membership through the real [`Host`](moorings_protocol::Host), with a clock. It includes
//! the traps of other systems that need those.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use moorings_model::{Station, Store, profile};
use moorings_protocol::{
    CallId, Change, Event, Group, Handle, LinkError, Mismatch, NodeId, Outcome, Profile, Reason,
    RegistryReply, Settings, Silence, Stall, Ticket, TicketId, TicketKind, Time, ValueId, View,
    WorkerId, wire,
};

const STEP: Duration = Duration::from_millis(25);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Host 0 is node 1, and so on.
struct Hosts {
    all: Vec<Station>,
    store: Store,
    now: Time,
    paused: BTreeSet<usize>,
    /// Writers and readers between which no bytes move.
    stalled: BTreeSet<(usize, usize)>,
    registry_is_down: bool,
    /// The sources of each pull of each host.
    pulls: BTreeMap<(usize, ValueId), Vec<NodeId>>,
    are_pulls_held: bool,
}

impl Hosts {
    fn new(count: usize) -> Self {
        Self::with(count, &Settings::default())
    }

    fn with(count: usize, settings: &Settings) -> Self {
        let (mut all, store) = Station::joined(count, settings);
        all.iter_mut().for_each(|station| _ = station.node_mut().add_worker());
        let (now, paused, stalled, registry_is_down, pulls, are_pulls_held) = Default::default();
        let mut hosts =
            Self { all, store, now, paused, stalled, registry_is_down, pulls, are_pulls_held };
        hosts.run(seconds(1));
        hosts
    }

    fn run(&mut self, duration: Duration) {
        let awake: Vec<usize> = (0..self.all.len()).filter(|n| !self.paused.contains(n)).collect();
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.now += STEP;
            for &index in &awake {
                self.work(index);
                for &to in awake.iter().filter(|to| **to != index) {
                    if !self.stalled.contains(&(index, to)) {
                        let bytes = self.write(index, to);
                        // A host that has been expelled is refused, and finds out from the registry.
                        let result = self.read(index, to, &bytes);
                        assert!(matches!(result, Ok(()) | Err(LinkError::NotMember)));
                    }
                }
            }
        }
    }

    /// Calls `watch` after every step.
    fn run_watching(&mut self, duration: Duration, mut watch: impl FnMut(&mut Self)) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.run(STEP);
            watch(self);
        }
    }

    fn work(&mut self, index: usize) {
        let is_cut = |peer| self.stalled.contains(&(index, peer));
        let is_stranded = (0..self.all.len()).filter(|peer| *peer != index).all(is_cut);
        let station = &mut self.all[index];
        station.is_stranded = is_stranded;
        station.tick(self.now);
        while self.registry_is_down && station.request.is_some() {
            station.reply(RegistryReply::Failed);
        }
        station.use_registry(&mut self.store);
        for event in std::mem::take(&mut station.events) {
            match event {
                Event::Pull { value, sources, .. } => {
                    _ = self.pulls.insert((index, value), sources)
                }
                Event::Discard(value) => _ = self.pulls.remove(&(index, value)),
                other => station.events.push(other),
            }
        }
        for ((_, value), sources) in self.pulls.clone().into_iter().filter(|pull| pull.0.0 == index)
        {
            if sources.into_iter().any(|source| self.can_pull(index, source, value)) {
                self.pulls.remove(&(index, value));
                self.all[index].node_mut().pulled(value);
            }
        }
        self.all[index].take_events();
    }

    /// A pull takes no time, but needs a source that is awake, has the bytes and can be reached.
    fn can_pull(&self, index: usize, source: NodeId, value: ValueId) -> bool {
        let source = self.all.iter().position(|station| station.id() == Some(source));
        source.is_some_and(|source| {
            let is_cut =
                [(index, source), (source, index)].iter().any(|way| self.stalled.contains(way));
            !(self.are_pulls_held || is_cut || self.paused.contains(&source))
                && self.has_copy(source, value)
        })
    }

    fn write(&mut self, from: usize, to: usize) -> Vec<u8> {
        let Some(to) = self.all[to].id() else { return Vec::new() };
        self.all[from].take_events();
        let bytes = self.all[from].host.unwritten(to).to_vec();
        self.all[from].host.wrote(to, bytes.len());
        bytes
    }

    fn read(&mut self, from: usize, to: usize, mut bytes: &[u8]) -> Result<(), LinkError> {
        while let Some((frame, length)) = wire::decode(bytes).unwrap() {
            let from = self.all[from].id().ok_or(LinkError::NotMember)?;
            self.all[to].host.receive(from, frame)?;
            self.all[to].take_events();
            bytes = &bytes[length..];
        }
        Ok(())
    }

    fn pause_for(&mut self, hosts: impl IntoIterator<Item = usize>, duration: Duration) {
        self.paused.extend(hosts);
        self.run(duration);
        self.paused.clear();
    }

    fn put(&mut self, index: usize) -> Handle {
        self.all[index].node_mut().put(worker(index), CallId(0), 1000).unwrap();
        self.run(seconds(1));
        match self.all[index].events.pop() {
            Some(Event::Done { result: Ok(Outcome::Handle(handle)), .. }) => handle,
            other => panic!("a put ended with {other:?}"),
        }
    }

    fn send(&mut self, from: usize, to: usize, handles: &[Handle], body: Vec<u8>) {
        self.all[from].node_mut().send(worker(from), worker(to), handles.to_vec(), body).unwrap();
        self.all[from].take_events();
    }

    fn drop(&mut self, index: usize, handle: Handle) {
        self.all[index].node_mut().drop_handle(worker(index), handle).unwrap();
    }

    fn count(&self, index: usize, test: impl Fn(&Event) -> bool) -> usize {
        self.all[index].events.iter().filter(|event| test(event)).count()
    }

    fn holders(&self, owner: usize, handle: Handle) -> Vec<NodeId> {
        let listing = self.all[owner].host.node().unwrap().listing(handle.value, &[]);
        listing.into_iter().flat_map(|listing| listing.holders).map(|entry| entry.0).collect()
    }

    fn has_copy(&self, index: usize, value: ValueId) -> bool {
        self.all[index].host.node().is_some_and(|node| node.has_copy(value))
    }

    fn view(&self) -> &View {
        self.store.view.as_ref().unwrap()
    }

    fn group(&self, handle: Handle) -> &Group {
        self.view().group_of(handle.value).unwrap()
    }

    /// How the host's latest call ended, if it has since this was last asked.
    fn take_result(&mut self, index: usize) -> Option<Result<Outcome, Reason>> {
        std::mem::take(&mut self.all[index].events).into_iter().rev().find_map(
            |event| match event {
                Event::Done { result, .. } => Some(result),
                _ => None,
            },
        )
    }

    /// Makes an open ticket for a container and its nest, and drops the handles.
    fn leave_in_ticket(&mut self, index: usize, handles: &[Handle]) -> Ticket {
        let id = TicketId { maker: worker(index), serial: handles[0].value.serial() };
        let ticket = Ticket { id, kind: TicketKind::Open, handles: handles.to_vec() };
        self.all[index]
            .node_mut()
            .make_ticket(id.maker, CallId(0), ticket.clone(), 1, None)
            .unwrap();
        self.run(seconds(1));
        assert_eq!(self.take_result(index), Some(Ok(Outcome::Nothing)));
        handles.iter().for_each(|handle| self.drop(index, *handle));
        ticket
    }

    fn load_within(
        &mut self,
        duration: Duration,
        index: usize,
        ticket: Ticket,
    ) -> Option<Result<Outcome, Reason>> {
        self.all[index].node_mut().load(worker(index), CallId(0), ticket, 1).unwrap();
        self.run(duration);
        self.take_result(index)
    }

    fn cut(&mut self, one: usize, other: usize) {
        self.stalled.extend([(one, other), (other, one)]);
    }

    fn members(&self) -> Vec<u32> {
        self.store.members().into_iter().map(|node| node.0).collect()
    }

    fn has_lease(&self, index: usize) -> bool {
        self.all[index].lease_until > self.now
    }
}

fn worker(index: usize) -> WorkerId {
    WorkerId { node: node(index), index: 1 }
}

fn node(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

fn index(node: NodeId) -> usize {
    node.0 as usize - 1
}

#[cfg(debug_assertions)]
fn flawed(flaw: moorings_protocol::Flaw) -> Settings {
    moorings_model::settings(Some(flaw))
}

mod links {
    use super::*;

    /// Host 2 has been handed a value of host 0's. Returns its add, which has been written.
    fn add_on_the_wire(hosts: &mut Hosts) -> (Handle, Vec<u8>) {
        let v = hosts.put(0);
        hosts.stalled.insert((2, 0));
        hosts.send(0, 2, &[v], Vec::new());
        hosts.run(seconds(1));
        hosts.stalled.clear();
        (v, hosts.write(2, 0))
    }

    #[test]
    fn a_retried_add_does_not_revive_a_deleted_entry() {
        let mut hosts = Hosts::new(3);
        let (v, add) = add_on_the_wire(&mut hosts);
        // The connection stalls, so the add is sent again on another, and a delete follows it.
        hosts.all[2].host.reconnected(node(0));
        hosts.drop(2, v);
        hosts.run(seconds(1));
        // Then the first connection delivers after all.
        hosts.read(2, 0, &add).unwrap();
        assert_eq!(hosts.holders(0, v), [node(0)]);
    }

    #[test]
    fn a_batch_is_kept_until_it_is_acknowledged() {
        let mut hosts = Hosts::new(3);
        let (v, _lost) = add_on_the_wire(&mut hosts);
        hosts.drop(0, v);
        assert!(hosts.all[2].host.awaits_acknowledgement(node(0)));
        hosts.all[2].host.reconnected(node(0));
        hosts.run(seconds(1));
        assert_eq!((hosts.holders(0, v), hosts.all[2].host.backlog(node(0))), (vec![node(2)], 0));
    }

    #[test]
    fn a_gap_is_an_error_and_a_new_connection_mends_it() {
        let mut hosts = Hosts::new(2);
        hosts.send(0, 1, &[], vec![1]);
        let _lost = hosts.write(0, 1);
        hosts.send(0, 1, &[], vec![2]);
        let second = hosts.write(0, 1);
        assert_eq!(hosts.read(0, 1, &second), Err(LinkError::Gap));
        hosts.all[0].host.reconnected(node(1));
        hosts.run(seconds(1));
        assert_eq!(hosts.count(1, |event| matches!(event, Event::Deliver { .. })), 2);
    }

    #[test]
    fn a_stalled_link_throttles_its_senders_until_it_drains() {
        let mut hosts = Hosts::new(2);
        hosts.stalled.insert((0, 1));
        (0..6).for_each(|_| hosts.send(0, 1, &[], vec![0; 1 << 20]));
        assert_eq!(hosts.count(0, |event| matches!(event, Event::Throttle { .. })), 1);
        hosts.stalled.clear();
        hosts.run(seconds(1));
        assert_eq!(hosts.count(0, |event| matches!(event, Event::Resume { .. })), 1);
        assert_eq!(hosts.all[0].host.backlog(node(1)), 0);
    }

    #[test]
    fn senders_to_a_silent_peer_go_on_for_longer_but_not_for_ever() {
        let mut hosts = Hosts::new(2);
        let is_throttle = |event: &Event| matches!(event, Event::Throttle { .. });
        hosts.stalled.insert((0, 1));
        (0..6).for_each(|_| hosts.send(0, 1, &[], vec![0; 1 << 20]));
        hosts.run(seconds(3));
        assert_eq!(hosts.count(0, |event| matches!(event, Event::Resume { .. })), 1);
        (0..120).for_each(|_| hosts.send(0, 1, &[], vec![0; 1 << 20]));
        assert_eq!(hosts.count(0, is_throttle), 1);
        (0..10).for_each(|_| hosts.send(0, 1, &[], vec![0; 1 << 20]));
        assert_eq!(hosts.count(0, is_throttle), 2);
        hosts.stalled.clear();
        hosts.run(seconds(1));
        assert_eq!(hosts.count(0, |event| matches!(event, Event::Resume { .. })), 2);
        assert_eq!(hosts.count(1, |event| matches!(event, Event::Deliver { .. })), 136);
    }

    #[test]
    fn a_full_mailbox_throttles_its_senders_until_it_is_read() {
        let mut hosts = Hosts::new(2);
        hosts.all[1].node_mut().set_mailbox_full(worker(1), true);
        for _ in 0..2 {
            hosts.send(0, 1, &[], Vec::new());
            hosts.run(seconds(1));
        }
        hosts.all[1].node_mut().set_mailbox_full(worker(1), false);
        hosts.run(seconds(1));
        let (sender, receiver) = (worker(0), worker(1));
        let expected = [Event::Throttle { sender, receiver }, Event::Resume { sender, receiver }];
        assert_eq!(hosts.all[0].events, expected);
    }

    #[test]
    fn changes_for_a_silent_owner_coalesce_instead_of_queueing() {
        let mut hosts = Hosts::new(3);
        let v = hosts.put(0);
        hosts.send(0, 1, &[v], Vec::new());
        hosts.run(seconds(1));
        hosts.paused.insert(0);
        let backlogs = [0; 2].map(|_| {
            for _ in 0..10 {
                hosts.send(1, 2, &[v], Vec::new());
                hosts.run(seconds(1) / 2);
                hosts.drop(2, v);
                hosts.run(seconds(1) / 2);
            }
            hosts.all[2].host.backlog(node(0))
        });
        assert!(backlogs[0] > 0 && backlogs[1] == backlogs[0], "{backlogs:?}");
    }

    #[test]
    fn an_idle_cluster_sends_nothing() {
        let mut hosts = Hosts::new(3);
        let before = hosts.all[0].host.bookkeeping();
        hosts.run(seconds(10));
        assert_eq!(hosts.all[0].host.bookkeeping(), before);
    }
}

mod membership {
    use super::*;

    #[test]
    fn a_pause_of_29_seconds_is_survived_whenever_it_begins() {
        for offset in (0..40).map(|steps| STEP * steps) {
            let mut hosts = Hosts::new(3);
            hosts.run(offset);
            hosts.pause_for([1], seconds(29));
            hosts.run(seconds(5));
            assert_eq!(hosts.members(), [1, 2, 3], "{offset:?}");
        }
    }

    #[test]
    fn a_pause_of_33_seconds_is_expulsion_and_the_host_returns_as_a_new_member() {
        for offset in (0..40).map(|steps| STEP * steps) {
            let mut hosts = Hosts::new(3);
            hosts.run(offset);
            hosts.pause_for([1], seconds(33));
            assert_eq!((hosts.members(), hosts.has_lease(1)), (vec![1, 3], false), "{offset:?}");
            hosts.run(seconds(1));
            assert_eq!((hosts.members(), hosts.has_lease(1)), (vec![1, 3, 4], true));
            assert!(!hosts.all[1].node_mut().has_worker(worker(1)));
        }
    }

    /// Host 1 still has the registry, and is owed a message.
    fn strand(count: usize) -> Hosts {
        let mut hosts = Hosts::new(count);
        (0..count).for_each(|peer| hosts.cut(1, peer));
        hosts.send(0, 1, &[], Vec::new());
        hosts
    }

    #[test]
    fn a_member_that_reaches_only_the_registry_is_expelled_and_stays_out_until_that_changes() {
        for count in 3..7 {
            let mut hosts = strand(count);
            hosts.run(seconds(29));
            assert!(hosts.members().contains(&2) && hosts.has_lease(1));
            hosts.run(seconds(4));
            assert!(!hosts.members().contains(&2) && !hosts.has_lease(1));
            hosts.run_watching(seconds(90), |hosts| assert_eq!(hosts.members().len(), count - 1));
            hosts.stalled.clear();
            hosts.run(seconds(2));
            assert_eq!((hosts.members().len(), hosts.all[1].expulsions), (count, 1));
        }
    }

    #[test]
    fn a_host_that_joins_meanwhile_does_not_save_a_stranded_member() {
        let mut hosts = strand(4);
        hosts.run(seconds(10));
        hosts.all.push(Station::new(5, &Settings::default()));
        hosts.cut(1, 4);
        hosts.run(seconds(25));
        assert_eq!(hosts.members(), [1, 3, 4, 5]);
    }

    #[test]
    fn a_stranded_host_does_not_wait_for_members_that_have_died() {
        let mut hosts = strand(3);
        hosts.run(seconds(40));
        hosts.pause_for([0, 2], seconds(5));
        assert_eq!(hosts.members(), [1, 3, 4]);
    }

    #[test]
    fn nobody_is_stranded_while_one_member_hears_it_or_no_majority_hears_each_other() {
        let mut heard_by_one = strand(5);
        heard_by_one.stalled.retain(|way| *way != (1, 4) && *way != (4, 1));
        let mut all_apart = strand(5);
        all_apart.stalled.extend((0..5).flat_map(|one| (0..5).map(move |other| (one, other))));
        (1..5).for_each(|host| all_apart.send(host, 0, &[], Vec::new()));
        for mut hosts in [heard_by_one, all_apart, strand(2)] {
            let before = hosts.members();
            hosts.run(seconds(90));
            assert_eq!(hosts.members(), before);
        }
    }

    #[test]
    fn a_paused_node_does_not_wake_and_expel_everyone() {
        // All are paused, as when a machine sleeps, and the first to wake sees no lease move.
        let mut hosts = Hosts::new(2);
        hosts.pause_for([0, 1], seconds(300));
        hosts.pause_for([1], seconds(5));
        hosts.run(seconds(40));
        assert_eq!(hosts.members(), [1, 2]);
    }

    #[test]
    fn a_busy_worker_is_not_taken_for_dead() {
        // Its heart beats on a thread of its own, but it shares the machine's pauses with its node.
        let mut silence = Silence::new(&Settings::default());
        let (busy, dead) = ("busy", "dead");
        silence.observe(seconds(0), [(busy, 0), (dead, 0)]);
        silence.observe(seconds(300), [(busy, 0), (dead, 0)]);
        assert_eq!(silence.overdue().count(), 0);
        (1..=30).for_each(|beat| silence.observe(seconds(300 + beat), [(busy, beat), (dead, 0)]));
        assert_eq!(silence.overdue().collect::<Vec<_>>(), [dead]);
    }

    #[test]
    fn a_link_that_is_full_does_not_starve_renewals() {
        let mut hosts = Hosts::new(2);
        hosts.stalled.extend([(0, 1), (1, 0)]);
        (0..8).for_each(|_| hosts.send(0, 1, &[], vec![0; 1 << 20]));
        hosts.run(seconds(60));
        assert!(hosts.members() == [1, 2] && hosts.has_lease(0));
    }

    #[test]
    fn a_mass_expulsion_costs_the_survivors_no_renewal() {
        let mut hosts = Hosts::new(12);
        hosts.paused.extend(0..6);
        for _ in 0..34 {
            hosts.run(seconds(1));
            assert!(hosts.all[6..].iter().all(|host| host.lease_until >= hosts.now + seconds(28)));
        }
        assert_eq!(hosts.members(), [7, 8, 9, 10, 11, 12]);
        assert_eq!(hosts.store.leases.len(), 6);
    }

    #[test]
    fn an_outage_ends_every_lease_and_expels_nobody() {
        let mut hosts = Hosts::new(3);
        hosts.registry_is_down = true;
        hosts.run(seconds(100));
        assert!((0..3).all(|index| !hosts.has_lease(index)));
        hosts.registry_is_down = false;
        // One host takes a while longer to reach the registry again.
        hosts.pause_for([2], seconds(5));
        hosts.run(seconds(1));
        assert!(hosts.members() == [1, 2, 3] && (0..3).all(|index| hosts.has_lease(index)));
    }

    #[test]
    fn a_minority_expels_nobody_unless_an_operator_says_so() {
        let mut hosts = Hosts::new(3);
        hosts.paused.extend([1, 2]);
        hosts.run(seconds(100));
        assert_eq!(hosts.members(), [1, 2, 3]);
        hosts.all[0].host.order(Change::Expel(node(1)));
        hosts.run(seconds(1));
        assert_eq!(hosts.members(), [1, 3]);
    }

    #[test]
    fn a_registry_that_goes_back_stalls_every_host_until_it_catches_up() {
        for damage in ["emptied", "restored", "one lease deleted"] {
            let mut hosts = Hosts::new(3);
            let mut damaged = hosts.store.clone();
            hosts.run(seconds(3));
            let latest = hosts.store.clone();
            match damage {
                "emptied" => damaged = Store::default(),
                "restored" => {}
                _ => {
                    damaged = latest.clone();
                    damaged.leases.remove(&node(1));
                }
            }
            hosts.store = damaged.clone();
            hosts.run(seconds(100));
            assert_eq!(hosts.store, damaged, "{damage}");
            for (index, station) in hosts.all.iter().enumerate() {
                assert!(station.host.stall().is_some() && !hosts.has_lease(index), "{damage}");
            }
            hosts.store = latest;
            hosts.run(seconds(1));
            for (index, station) in hosts.all.iter().enumerate() {
                assert!(hosts.has_lease(index) && station.expulsions == 0, "{damage}");
            }
        }
    }

    #[test]
    fn a_host_that_is_shown_two_views_of_one_number_waits_for_an_operator() {
        let mut hosts = Hosts::new(2);
        let before = hosts.store.view.clone().unwrap();
        hosts.store.view = Some(before.after([]).into());
        hosts.run(seconds(2));
        let (genuine, rival) = (hosts.store.clone(), before.after([Change::Expel(node(1))]));
        let later = rival.after([]);
        let stall = Some(Stall::TwoViews(rival.number));
        for view in [Some(rival.into()), Some(later.into()), None, genuine.view] {
            hosts.store.view = view;
            hosts.run(seconds(2));
            assert!(hosts.all.iter().all(|s| s.host.stall() == stall && s.expulsions == 0));
            assert_eq!(hosts.store.leases, genuine.leases);
        }
        for (index, station) in hosts.all.iter().enumerate() {
            hosts.store.leases.insert(node(index), station.host.seen().leases[&node(index)]);
        }
        hosts.run(seconds(1));
        assert!(hosts.all.iter().all(|station| station.host.stall().is_none()));
    }

    #[test]
    fn a_host_does_not_obey_a_later_view_that_gives_its_id_to_another() {
        let mut hosts = Hosts::new(3);
        let mut fork = Hosts::new(1).store.view.unwrap().after([]);
        let genuine = hosts.store.clone();
        let seen = genuine.view.clone().unwrap();
        fork.cluster = seen.cluster;
        for stranger in 10..14 {
            let address = format!("stranger-{stranger}");
            let profile = Profile { address, rack: None, token: stranger, store: stranger };
            fork = fork.after([Change::Join(profile)]);
        }
        fork.number += seen.number;
        hosts.store.view = Some(fork.into());
        hosts.run(seconds(60));
        let is_stalled = |s: &Station| s.host.stall() == Some(Stall::OtherHistory);
        assert!(hosts.all.iter().all(|s| is_stalled(s) && s.expulsions == 0));
        hosts.store = genuine;
        hosts.run(seconds(1));
        assert!(hosts.all.iter().all(|station| station.host.stall().is_none()));
    }

    #[test]
    fn a_host_with_other_settings_is_refused() {
        let mut hosts = Hosts::new(2);
        hosts.all.push(Station::new(3, &Settings { copies: 1, ..Settings::default() }));
        hosts.run(seconds(1));
        assert_eq!(
            (hosts.all[2].mismatch, hosts.members()),
            (Some(Mismatch::Settings), vec![1, 2])
        );
    }

    #[test]
    fn a_host_that_leaves_does_not_come_back() {
        let mut hosts = Hosts::new(3);
        hosts.all[1].host.order(Change::Expel(node(1)));
        hosts.run(seconds(5));
        assert_eq!((hosts.members(), hosts.all[1].id()), (vec![1, 3], None));
    }

    fn restart(hosts: &mut Hosts, index: usize, settings: &Settings) {
        let profile = Profile { address: profile(index + 1).address, ..profile(index + 100) };
        hosts.all[index] = Station::with_profile(profile, settings);
        hosts.run(seconds(2));
    }

    /// The owner is restarted while its backup is expelled and has the only other copy.
    fn restart_the_owner(settings: &Settings) {
        let mut hosts = Hosts::with(3, settings);
        let v = hosts.put(0);
        hosts.send(0, 2, &[v], Vec::new());
        hosts.run(seconds(1));
        hosts.are_pulls_held = true;
        hosts.pause_for([1], seconds(33));
        hosts.paused.insert(1);
        restart(&mut hosts, 0, settings);
        (hosts.are_pulls_held, hosts.paused) = Default::default();
        hosts.run(seconds(2));
        hosts.all[2].node_mut().fetch(worker(2), CallId(0), v).unwrap();
        hosts.run(seconds(1));
        let fetched = Some(Ok(Outcome::Fetched(v.value)));
        assert_eq!(hosts.take_result(2), fetched, "an empty store is believed");
    }

    #[test]
    fn a_new_process_at_a_keepers_address_does_not_take_its_place() {
        restart_the_owner(&Settings::default());
    }

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic(expected = "an empty store is believed")]
    fn a_store_must_be_named_by_more_than_its_address() {
        restart_the_owner(&flawed(moorings_protocol::Flaw::SameStoreAfterRestart));
    }

    #[test]
    fn a_drain_moves_every_copy_and_then_lets_the_host_go() {
        let mut hosts = Hosts::new(3);
        let v = hosts.put(0);
        hosts.all[2].host.order(Change::Drain(node(0)));
        hosts.run(seconds(5));
        let copies = hosts.all.iter().map(|host| host.host.node().unwrap().has_copy(v.value));
        assert_eq!(copies.skip(1).collect::<Vec<_>>(), [true, true]);
        let view = hosts.store.view.as_ref().unwrap();
        assert!(view.groups.values().all(|group| !group.keepers.contains(&node(0))));
    }
}

#[test]
fn a_view_written_just_before_the_registry_fails_reaches_the_others_from_its_writer() {
    let mut hosts = Hosts::new(4);
    let (old, drained) = (hosts.all[1].node_mut().view().number, hosts.all[3].id().unwrap());
    hosts.all[0].host.order(Change::Drain(drained));
    hosts.pause_for(1..4, STEP * 4);
    assert!(hosts.all[0].node_mut().view().number > old);
    assert_eq!(hosts.all[1].node_mut().view().number, old);

    hosts.registry_is_down = true;
    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(3));
    assert!(matches!(hosts.all[0].events.pop(), Some(Event::Done { result: Ok(_), .. })));
}

#[test]
fn a_put_whose_every_backup_is_silent_gets_another_long_before_they_are_expelled() {
    let mut hosts = Hosts::new(7);
    let view = hosts.all[0].node_mut().view().clone();
    let own = view.groups.values().filter(|group| group.owner == Some(node(0)));
    hosts.paused.extend(own.map(|group| index(group.keepers[1])));
    assert_eq!(hosts.paused.len(), 3);

    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(2));
    let events = &hosts.all[0].events;
    assert!(events.iter().any(|e| matches!(e, Event::Done { result: Ok(_), .. })), "{events:?}");
    assert_eq!(hosts.all[0].node_mut().view().groups.len(), view.groups.len() + 1);
}

#[test]
fn a_put_with_three_copies_goes_round_the_third_of_three_hosts_long_before_it_is_expelled() {
    let mut hosts = Hosts::with(3, &Settings { copies: 3, ..Settings::default() });
    assert!(hosts.view().groups.values().all(|group| group.keepers.len() == 3));
    hosts.paused.insert(2);
    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
    hosts.run(seconds(4));
    assert!(matches!(hosts.take_result(0), Some(Ok(_))));
}

mod newcomers {
    use super::*;

    fn is_repaired(hosts: &Hosts, handle: Handle) -> bool {
        !hosts.all[0].host.node().unwrap().listing(handle.value, &[]).unwrap().under_replicated
    }

    /// Host 0 puts a value, and its backup is expelled. Nothing more has yet come from any peer.
    /// Also returns the newcomer that it has named.
    fn bereaved(count: usize) -> (Hosts, Handle, NodeId) {
        bereave(Hosts::new(count))
    }

    fn bereave(mut hosts: Hosts) -> (Hosts, Handle, NodeId) {
        let (v, count) = (hosts.put(0), hosts.all.len());
        let lost = hosts.group(v).keepers[1];
        hosts.paused.insert(index(lost));
        hosts.stalled.extend((1..count).map(|peer| (peer, 0)));
        hosts.all[0].host.order(Change::Expel(lost));
        let named = named_within(&mut hosts, seconds(2), v);
        assert_eq!(named.len(), 1);
        (hosts, v, named[0])
    }

    /// The newcomers that the value's group has, in turn.
    fn named_within(hosts: &mut Hosts, duration: Duration, handle: Handle) -> Vec<NodeId> {
        let mut named = Vec::new();
        hosts.run_watching(duration, |hosts| named.push(hosts.group(handle).newcomer));
        named.dedup();
        named.into_iter().flatten().collect()
    }

    #[test]
    fn one_that_is_silent_is_passed_over_within_five_seconds() {
        let (mut hosts, v, first) = bereaved(5);
        hosts.stalled.clear();
        hosts.paused.insert(index(first));
        hosts.run(seconds(3));
        assert!(is_repaired(&hosts, v));
    }

    #[test]
    fn an_owner_that_hears_from_nobody_asks_for_nobody() {
        let (mut hosts, v, first) = bereaved(5);
        assert!(named_within(&mut hosts, seconds(20), v).iter().all(|named| *named == first));
    }

    #[test]
    fn an_owner_that_nobody_hears_tries_no_host_twice() {
        leave_an_owner_unheard(&Settings::default(), seconds(26));
        // However long it stays a member.
        #[cfg(debug_assertions)]
        leave_an_owner_unheard(&flawed(moorings_protocol::Flaw::KeepStranded), seconds(120));
    }

    fn leave_an_owner_unheard(settings: &Settings, duration: Duration) {
        let (mut hosts, v, first) = bereave(Hosts::with(5, settings));
        hosts.stalled = (1..5).map(|peer| (0, peer)).collect();
        hosts.stalled.insert((index(first), 0));
        let tried = named_within(&mut hosts, duration, v);
        assert_eq!(tried.len(), BTreeSet::from_iter(&tried).len(), "{tried:?}");
        hosts.stalled.clear();
        hosts.run(seconds(2));
        assert!(is_repaired(&hosts, v));
    }
}

/// A keeper that is silent is replaced long before anybody is expelled.
mod early_repair {
    use super::*;

    /// Each host puts a value in each of its groups.
    fn put_everywhere(hosts: &mut Hosts) -> Vec<Handle> {
        let owners: Vec<NodeId> =
            hosts.view().groups.values().flat_map(|group| group.owner).collect();
        owners.into_iter().map(|owner| hosts.put(index(owner))).collect()
    }

    fn owners(hosts: &Hosts, values: &[Handle]) -> Vec<Option<NodeId>> {
        values.iter().map(|v| hosts.group(*v).owner).collect()
    }

    fn replace_slowly(settings: &Settings, silent: usize) {
        let mut hosts = Hosts::with(4, settings);
        let v = hosts.put(0);
        hosts.send(0, 3, &[v], Vec::new());
        hosts.run(seconds(1));
        hosts.are_pulls_held = true;
        hosts.paused.insert(silent);
        hosts.run_watching(seconds(20), |hosts| {
            assert_eq!(hosts.group(v).keepers, [node(0), node(1)], "a member is dropped early");
        });
        let newcomer = hosts.group(v).newcomer.unwrap();
        hosts.are_pulls_held = false;
        hosts.run(seconds(1));
        assert_eq!(hosts.group(v).keepers, [node(1 - silent), newcomer]);
        assert!(hosts.has_copy(index(newcomer), v.value) && hosts.members() == [1, 2, 3, 4]);
    }

    #[test]
    fn a_keeper_that_is_a_member_is_dropped_only_once_its_replacement_has_everything() {
        (0..2).for_each(|silent| replace_slowly(&Settings::default(), silent));
    }

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic(expected = "a member is dropped early")]
    fn dropping_it_sooner_is_noticed() {
        replace_slowly(&flawed(moorings_protocol::Flaw::DropEarly), 1);
    }

    #[test]
    fn a_keeper_that_answers_again_in_time_stays_and_the_newcomer_goes() {
        let mut hosts = Hosts::new(4);
        let v = hosts.put(0);
        hosts.are_pulls_held = true;
        hosts.pause_for([1], seconds(10));
        assert!(hosts.group(v).newcomer.is_some());
        hosts.run(seconds(2));
        assert_eq!(hosts.group(v).named().collect::<Vec<_>>(), [node(0), node(1)]);
        assert!(hosts.pulls.is_empty());
    }

    #[test]
    fn keepers_that_cannot_reach_each_other_do_not_depose_each_other() {
        for count in 2..6 {
            for ways in [&[(0, 1), (1, 0)][..], &[(0, 1)], &[(1, 0)]] {
                let mut hosts = Hosts::new(count);
                let values = put_everywhere(&mut hosts);
                let before = owners(&hosts, &values);
                hosts.stalled.extend(ways);
                [(0, 1), (1, 0)]
                    .into_iter()
                    .for_each(|(from, to)| hosts.send(from, to, &[], Vec::new()));
                hosts.run(seconds(5));
                let repaired = hosts.view().clone();
                hosts.run(seconds(60));
                assert_eq!(
                    (hosts.view(), owners(&hosts, &values)),
                    (&repaired, before),
                    "{count} {ways:?}"
                );
                let has_both = |v: &Handle| (0..2).all(|host| hosts.group(*v).names(node(host)));
                assert_eq!(values.iter().any(has_both), count == 2, "{count} {ways:?}");
            }
        }
    }

    /// Host 1 still has the registry.
    fn isolate_a_backup(settings: &Settings, count: usize) {
        let mut hosts = Hosts::with(count, settings);
        let mut values = put_everywhere(&mut hosts);
        values.retain(|v| hosts.group(*v).owner != Some(node(1)));
        let before = owners(&hosts, &values);
        (0..count).for_each(|peer| hosts.cut(1, peer));
        hosts.send(1, 0, &[], Vec::new());
        hosts.run_watching(seconds(60), |hosts| {
            assert_eq!(owners(hosts, &values), before, "a healthy group is seized");
        });
    }

    #[test]
    fn an_isolated_backup_seizes_nothing() {
        (3..6).for_each(|count| isolate_a_backup(&Settings::default(), count));
        #[cfg(debug_assertions)]
        (3..6).for_each(|n| isolate_a_backup(&flawed(moorings_protocol::Flaw::KeepStranded), n));
    }

    #[test]
    #[cfg(debug_assertions)]
    #[should_panic(expected = "a healthy group is seized")]
    fn it_would_if_it_needed_nobodys_agreement() {
        isolate_a_backup(&flawed(moorings_protocol::Flaw::SeizeAlone), 4);
    }

    #[test]
    fn a_promotion_is_not_starved_by_other_changes_to_the_view() {
        let mut hosts = Hosts::new(5);
        let v = hosts.put(0);
        hosts.paused.insert(1);
        // At every step, a group of two other hosts is made or changes hands.
        let churn = |hosts: &mut Hosts| {
            let is_theirs = |group: &Group| group.keepers == [node(3), node(4)];
            let change = match hosts.view().groups.iter().find(|(_, group)| is_theirs(group)) {
                Some((&group, found)) => {
                    let step = moorings_protocol::Step::TakeOver(found.followers().next().unwrap());
                    Change::Step { group, epoch: found.epoch, step }
                }
                None => Change::Open(vec![node(3), node(4)]),
            };
            hosts.store.view = Some(hosts.view().after([change]).into());
        };
        hosts.are_pulls_held = true;
        hosts.run_watching(seconds(5), churn);
        let (epoch, newcomer) = (hosts.group(v).epoch, hosts.group(v).newcomer.unwrap());
        hosts.are_pulls_held = false;
        hosts.run_watching(seconds(1), churn);
        assert!(hosts.view().number > epoch + 40);
        assert_eq!(hosts.group(v).keepers, [node(0), newcomer]);
    }

    #[test]
    fn two_deaths_ten_seconds_apart_lose_nothing() {
        for (first, second) in (0..16).map(|n| (n / 4, n % 4)).filter(|(one, other)| one != other) {
            let mut hosts = Hosts::new(5);
            let values = put_everywhere(&mut hosts);
            values
                .iter()
                .for_each(|v| hosts.send(index(hosts.group(*v).keepers[0]), 4, &[*v], Vec::new()));
            // The cluster is idle, so only the leases show that anybody has gone.
            hosts.run(seconds(2));
            for dead in [first, second] {
                hosts.paused.insert(dead);
                hosts.run(seconds(10));
            }
            for v in values {
                let keepers = hosts.group(v).keepers.iter().map(|keeper| index(*keeper));
                let living =
                    keepers.filter(|k| !hosts.paused.contains(k) && hosts.has_copy(*k, v.value));
                assert_eq!(living.count(), 2, "{first} {second}");
            }
            assert_eq!(hosts.members().len(), 5);
        }
    }
}

/// A group's owner is lost, and the next is cut off from one host that is no keeper of it. These are
/// the races of seeds 201 and 202 in `journal/audit.md`.
mod a_new_owner_that_one_host_cannot_reach {
    use super::*;

    const LOADER: usize = 6;

    /// Each bystander, with the old owner expelled at once or only silent.
    fn cases() -> impl Iterator<Item = (usize, bool)> {
        (2..LOADER).flat_map(|bystander| [(bystander, true), (bystander, false)])
    }

    fn fail_over(hosts: &mut Hosts, bystander: usize, is_expelled: bool) {
        hosts.cut(1, bystander);
        hosts.paused.insert(0);
        if is_expelled {
            hosts.all[LOADER].host.order(Change::Expel(node(0)));
        }
        hosts.run(STEP * 2);
    }

    #[test]
    fn says_within_ten_seconds_that_a_cancelled_ticket_has_expired() {
        for (bystander, is_expelled) in cases() {
            let mut hosts = Hosts::new(7);
            // The last shares the first's group, and keeps it from being retired.
            let [v, .., neighbour] = [(); 4].map(|()| hosts.put(0));
            assert_eq!(v.value.group(), neighbour.value.group());
            hosts.send(0, LOADER, &[neighbour], Vec::new());
            let ticket = hosts.leave_in_ticket(0, &[v]);
            hosts.all[0].node_mut().cancel(worker(0), CallId(0), ticket.clone()).unwrap();
            hosts.run(seconds(1));
            fail_over(&mut hosts, bystander, is_expelled);
            let result = hosts.load_within(seconds(10), LOADER, ticket);
            assert_eq!(result, Some(Err(Reason::Expired)), "{bystander} {is_expelled}");
        }
    }

    #[test]
    fn loads_a_containers_open_ticket_within_ten_seconds() {
        for ((bystander, is_expelled), inner_owner) in
            cases().flat_map(|case| (0..4).map(move |n| (case, n)))
        {
            let mut hosts = Hosts::new(7);
            let (outer, inner) = (hosts.put(0), hosts.put(inner_owner));
            hosts.send(inner_owner, 0, &[inner], Vec::new());
            hosts.drop(inner_owner, inner);
            hosts.run(seconds(1));
            let ticket = hosts.leave_in_ticket(0, &[outer, inner]);
            fail_over(&mut hosts, bystander, is_expelled);
            let result = hosts.load_within(seconds(10), LOADER, ticket);
            assert_eq!(
                result,
                Some(Ok(Outcome::Nothing)),
                "{bystander} {is_expelled} {inner_owner}"
            );
        }
    }
}
