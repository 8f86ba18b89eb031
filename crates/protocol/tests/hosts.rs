//! Links and membership through the real [`Host`](moorings_protocol::Host), with a clock. It includes
//! the traps of other systems that need those.

use std::{collections::BTreeSet, time::Duration};

use moorings_model::{Station, Store};
use moorings_protocol::{
    CallId, Change, Event, Handle, LinkError, Mismatch, NodeId, Outcome, RegistryReply, Settings,
    Silence, Stall, Time, WorkerId, wire,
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
}

impl Hosts {
    fn new(count: usize) -> Self {
        let (mut all, store) = Station::joined(count, &Settings::default());
        all.iter_mut().for_each(|station| _ = station.node_mut().add_worker());
        let (paused, stalled) = Default::default();
        let mut hosts =
            Self { all, store, now: Time::ZERO, paused, stalled, registry_is_down: false };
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

    /// Pulls succeed at once, since nothing here is about bytes.
    fn work(&mut self, index: usize) {
        let station = &mut self.all[index];
        station.tick(self.now);
        while self.registry_is_down && station.request.is_some() {
            station.reply(RegistryReply::Failed);
        }
        station.use_registry(&mut self.store);
        for event in std::mem::take(&mut station.events) {
            match event {
                Event::Pull { value, .. } => station.node_mut().pulled(value),
                other => station.events.push(other),
            }
        }
        station.take_events();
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
        self.all[index].node_mut().put(worker(index), CallId(0), 1000, Vec::new()).unwrap();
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
        let listing = self.all[owner].host.node().unwrap().listing(handle.value);
        listing.into_iter().flat_map(|listing| listing.holders).map(|entry| entry.0).collect()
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
    fn a_host_with_other_settings_is_refused() {
        let mut hosts = Hosts::new(2);
        hosts.all.push(Station::new(3, &Settings { backups: false, ..Settings::default() }));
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
    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000, Vec::new()).unwrap();
    hosts.run(seconds(3));
    assert!(matches!(hosts.all[0].events.pop(), Some(Event::Done { result: Ok(_), .. })));
}

#[test]
fn a_put_whose_every_backup_is_silent_gets_another_long_before_they_are_expelled() {
    let mut hosts = Hosts::new(7);
    let view = hosts.all[0].node_mut().view().clone();
    let own = view.groups.values().filter(|group| group.owner() == NodeId(1));
    hosts.paused.extend(own.map(|group| group.backups()[0].0 as usize - 1));
    assert_eq!(hosts.paused.len(), 3);

    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000, Vec::new()).unwrap();
    hosts.run(seconds(2));
    // The attempts that lost are discarded after it.
    let events = &hosts.all[0].events;
    assert!(events.iter().any(|e| matches!(e, Event::Done { result: Ok(_), .. })), "{events:?}");
    assert_eq!(hosts.all[0].node_mut().view().groups.len(), view.groups.len() + 1);
}

mod new_backups {
    use super::*;

    fn backup_of(hosts: &Hosts, handle: Handle) -> usize {
        let view = hosts.all[0].host.node().unwrap().view();
        view.group_of(handle.value).unwrap().backups()[0].0 as usize - 1
    }

    fn is_repaired(hosts: &Hosts, handle: Handle) -> bool {
        !hosts.all[0].host.node().unwrap().listing(handle.value).unwrap().under_replicated
    }

    /// Host 0 puts a value, and its backup is expelled. Nothing more has yet come from any peer.
    fn bereaved(count: usize) -> (Hosts, Handle) {
        let mut hosts = Hosts::new(count);
        let v = hosts.put(0);
        let lost = backup_of(&hosts, v);
        hosts.paused.insert(lost);
        hosts.stalled.extend((1..count).map(|peer| (peer, 0)));
        hosts.all[0].host.order(Change::Expel(node(lost)));
        hosts.run(seconds(2));
        assert_ne!(backup_of(&hosts, v), lost);
        (hosts, v)
    }

    #[test]
    fn one_that_is_silent_is_passed_over_within_five_seconds() {
        let (mut hosts, v) = bereaved(5);
        hosts.stalled.clear();
        hosts.paused.insert(backup_of(&hosts, v));
        hosts.run(seconds(3));
        assert!(is_repaired(&hosts, v));
    }

    #[test]
    fn an_owner_that_hears_from_nobody_asks_for_nobody() {
        let (mut hosts, v) = bereaved(5);
        let backup = backup_of(&hosts, v);
        hosts.run(seconds(20));
        assert_eq!(backup_of(&hosts, v), backup);
    }

    #[test]
    fn an_owner_that_nobody_hears_tries_each_host_once() {
        let (mut hosts, v) = bereaved(5);
        hosts.stalled = (1..5).map(|peer| (0, peer)).collect();
        let mut tried = vec![backup_of(&hosts, v)];
        hosts.stalled.insert((tried[0], 0));
        for _ in 0..120 {
            hosts.run(seconds(1));
            tried.push(backup_of(&hosts, v));
        }
        tried.dedup();
        assert_eq!((tried.len(), BTreeSet::from_iter(&tried).len()), (3, 3));
        hosts.stalled.clear();
        hosts.run(seconds(2));
        assert!(is_repaired(&hosts, v));
    }
}
