//! Mail for a silent host goes to a third, and senders wait only for what none has.

use super::*;

const MIB: usize = 1 << 20;

/// Each store gives half of its size to others' mail.
fn with_stores(mib: &[u64]) -> Hosts {
    let mut hosts = Hosts::new(0);
    for (index, store_bytes) in mib.iter().map(|mib| mib << 20).enumerate() {
        hosts.settings.store_bytes = store_bytes;
        hosts.start(Profile { store_bytes, ..profile(index) });
        hosts.run(STEP * 2);
        hosts.all[index].node_mut().add_worker();
    }
    hosts.run(seconds(1));
    hosts
}

impl Hosts {
    pub(super) fn is_throttled(&self, index: usize) -> bool {
        self.count(index, |event| matches!(event, Event::Throttle { .. }))
            > self.count(index, |event| matches!(event, Event::Resume { .. }))
    }

    fn delivered(&self, index: usize) -> usize {
        self.count(index, |event| matches!(event, Event::Deliver { .. }))
    }

    fn deputies(&self) -> Vec<usize> {
        let named = self.view().members.iter().filter(|(_, it)| !it.kept_mail.is_empty());
        named.map(|(node, _)| index(*node)).collect()
    }

    /// Sends 32 KiB at each step unless it is throttled, and says how often.
    fn stream(&mut self, from: usize, to: usize, duration: Duration) -> usize {
        let mut sent = 0;
        self.run_watching(duration, |hosts| {
            if !hosts.is_throttled(from) {
                hosts.send(from, to, &[], vec![0; 32 << 10]);
                sent += 1;
            }
        });
        sent
    }

    /// None of what it has written arrives.
    pub(super) fn kill(&mut self, index: usize, operator: usize) {
        self.cut_off(index);
        self.paused.insert(index);
        self.all[operator].host.order(Change::Dead(node(index)));
        self.run(seconds(5));
        assert!(self.view().has_expelled(node(index)));
    }

    fn secure(
        &mut self,
        from: usize,
        to: usize,
        within: Duration,
    ) -> Option<Result<Outcome, Reason>> {
        self.all[from].host.secure_mail(worker(from), CallId(1), &[node(to)]);
        self.run(within);
        self.take_result(from)
    }
}

#[test]
fn a_healthy_stream_has_no_deputy_and_never_waits() {
    let mut hosts = Hosts::new(3);
    let view = hosts.view().number;
    assert_eq!((hosts.stream(0, 1, seconds(10)), hosts.view().number), (400, view));
}

#[test]
fn with_a_tenth_paused_no_sender_waits_and_all_outlives_one() {
    let mut hosts = Hosts::new(20);
    hosts.paused.extend([1, 2]);
    assert_eq!(hosts.stream(0, 1, seconds(10)), 400);
    hosts.run(seconds(1));
    assert_eq!(hosts.deputies(), [3]);
    hosts.kill(0, 5);
    hosts.paused.remove(&1);
    hosts.run(seconds(2));
    assert_eq!((hosts.delivered(1), hosts.deputies()), (400, vec![]));
}

#[test]
fn a_deputy_is_in_another_rack_and_is_forgotten_once_the_receiver_is_back() {
    let mut hosts = Hosts::in_racks(&["a", "b", "a", "b"].map(Some), &Settings::default());
    hosts.paused.insert(1);
    hosts.stream(0, 1, seconds(3));
    assert_eq!(hosts.deputies(), [3]);
    hosts.paused.clear();
    hosts.stream(0, 1, seconds(2));
    assert_eq!(hosts.deputies(), []);
    hosts.run(seconds(1));
    assert_eq!(hosts.delivered(1), 200);
}

#[test]
fn a_deputy_that_falls_silent_is_replaced_by_one_with_everything_and_nobody_waits() {
    let mut hosts = Hosts::new(6);
    hosts.paused.insert(1);
    let before = hosts.stream(0, 1, seconds(4));
    hosts.paused.insert(2);
    assert_eq!(before + hosts.stream(0, 1, seconds(4)), 320);
    hosts.run(seconds(1));
    hosts.kill(0, 5);
    hosts.paused.remove(&1);
    hosts.run(seconds(2));
    assert_eq!(hosts.delivered(1), 320);
}

#[test]
fn mail_that_outgrows_its_deputy_moves_to_a_larger_and_then_its_sender_waits() {
    let mut hosts = with_stores(&[64, 64, 8, 20]);
    hosts.paused.insert(1);
    hosts.stream(0, 1, seconds(3));
    assert_eq!(hosts.deputies(), [2]);
    let sent = 120 + hosts.stream(0, 1, seconds(15));
    assert_eq!((hosts.deputies(), hosts.is_throttled(0)), (vec![3], true));
    assert!((13 * MIB..15 * MIB).contains(&(sent << 15)), "{sent}");
    hosts.paused.clear();
    hosts.run(seconds(2));
    assert_eq!(
        (hosts.delivered(1), hosts.is_throttled(0), hosts.deputies()),
        (sent, false, vec![])
    );
}

#[test]
fn a_deputy_refuses_what_it_has_reserved_for_another_and_keeps_that() {
    let mut hosts = with_stores(&[2, 64, 2, 8, 8]);
    hosts.paused.insert(1);
    for sender in [0, 2] {
        (0..3).for_each(|_| hosts.send(sender, 1, &[], vec![0; MIB]));
        hosts.run(seconds(3));
    }
    assert_eq!(hosts.deputies(), [3, 4]);
    [0, 2].into_iter().for_each(|sender| hosts.kill(sender, 3));
    hosts.paused.remove(&1);
    hosts.run(seconds(2));
    assert_eq!(hosts.delivered(1), 6);
}

#[test]
fn a_sender_waits_while_its_deputy_is_not_named() {
    let mut hosts = Hosts::new(3);
    hosts.paused.insert(1);
    hosts.send(0, 1, &[], Vec::new());
    hosts.run(seconds(1));
    hosts.cut_from_log.insert(2);
    assert!(hosts.stream(0, 1, seconds(1) + STEP * 8) < 48 && hosts.is_throttled(0));
    hosts.cut_from_log.clear();
    hosts.run(seconds(1));
    assert!(!hosts.is_throttled(0));
}

#[test]
fn with_no_third_host_only_the_size_of_unsafe_mail_stops_its_sender() {
    let mut hosts = Hosts::new(2);
    hosts.paused.insert(1);
    assert_eq!(hosts.stream(0, 1, seconds(3)), 120);
    assert!(hosts.stream(0, 1, seconds(3)) < 12);
}

#[test]
fn a_hosts_own_pause_does_not_age_its_mail() {
    let mut hosts = Hosts::new(3);
    let view = hosts.view().number;
    hosts.send(0, 1, &[], Vec::new());
    hosts.pause_for([0, 1, 2], seconds(10));
    assert_eq!((hosts.stream(0, 1, seconds(1)), hosts.view().number), (40, view));
}

#[test]
fn a_host_that_doubts_most_members_deposits_nothing() {
    let mut hosts = Hosts::new(5);
    (1..4).for_each(|peer| hosts.cut(0, peer));
    hosts.run(seconds(5));
    assert_eq!((hosts.stream(0, 1, seconds(3)), hosts.deputies()), (120, vec![]));
}

#[test]
fn mail_is_secured_by_its_receiver_at_once_and_by_a_deputy_within_a_second() {
    let mut hosts = Hosts::new(3);
    hosts.send(0, 1, &[], Vec::new());
    assert_eq!(hosts.secure(0, 1, STEP * 2), Some(Ok(Outcome::Nothing)));
    hosts.cut(0, 1);
    hosts.send(0, 1, &[], Vec::new());
    assert_eq!(hosts.secure(0, 1, seconds(1)), Some(Ok(Outcome::Nothing)));
    hosts.kill(0, 2);
    assert_eq!(hosts.delivered(1), 2);
}

#[test]
fn nobody_waits_to_secure_what_no_host_can_take() {
    let mut hosts = Hosts::new(2);
    hosts.paused.insert(1);
    hosts.send(0, 1, &[], Vec::new());
    assert_eq!(hosts.secure(0, 1, seconds(1)), Some(Err(Reason::NoBackup)));
}

#[test]
fn a_wait_for_safety_outlasts_an_election() {
    let mut hosts = Hosts::new(4);
    hosts.paused.insert(1);
    hosts.send(0, 1, &[], Vec::new());
    hosts.all[0].host.secure_mail(worker(0), CallId(1), &[node(1)]);
    hosts.elect(seconds(4));
    assert_eq!(hosts.take_result(0), None);
    hosts.run(seconds(3));
    assert_eq!(hosts.take_result(0), Some(Ok(Outcome::Nothing)));
    hosts.kill(0, 2);
    hosts.paused.remove(&1);
    hosts.run(seconds(2));
    assert_eq!(hosts.delivered(1), 1);
}

#[test]
fn a_wait_for_safety_outlasts_a_cut_of_its_own_host() {
    let mut hosts = Hosts::new(4);
    hosts.cut_off(0);
    hosts.send(0, 1, &[], Vec::new());
    assert_eq!(hosts.secure(0, 1, seconds(10)), None);
    hosts.heal();
    hosts.run(seconds(1));
    assert_eq!((hosts.take_result(0), hosts.delivered(1)), (Some(Ok(Outcome::Nothing)), 1));
}

#[test]
fn a_wait_for_safety_outlasts_a_third_host_with_no_room() {
    let mut hosts = with_stores(&[64, 64, 1]);
    hosts.paused.insert(1);
    hosts.send(0, 1, &[], vec![0; MIB]);
    assert_eq!(hosts.secure(0, 1, seconds(10)), None);
    hosts.paused.clear();
    hosts.run(seconds(1));
    assert_eq!(hosts.take_result(0), Some(Ok(Outcome::Nothing)));
}

#[test]
fn beyond_a_mesh_one_late_answer_delays_no_deposit() {
    let mut hosts = Hosts::new(66);
    hosts.paused.insert(50);
    hosts.send(10, 50, &[], Vec::new());
    hosts.run(seconds(2));
    hosts.paused = [30].into();
    hosts.run(seconds(2));
    hosts.send(10, 30, &[], Vec::new());
    assert_eq!(hosts.secure(10, 30, seconds(2)), Some(Ok(Outcome::Nothing)));
}

#[test]
fn mail_is_safe_in_time_though_the_first_deputy_is_slow() {
    let mut hosts = Hosts::new(5);
    hosts.paused.insert(1);
    (0..120).for_each(|_| hosts.send(0, 1, &[], vec![0; 32 << 10]));
    // It answers a deposit often enough not to be silent.
    for _ in 0..10 {
        hosts.stalled.insert((0, 2));
        hosts.run(STEP * 11);
        hosts.stalled.clear();
        hosts.run(STEP);
    }
    hosts.kill(0, 4);
    hosts.paused.remove(&1);
    hosts.run(seconds(2));
    assert_eq!(hosts.delivered(1), 120);
}

/// What is left of bug 6003.
#[test]
#[should_panic(expected = "lost with deputies 200 ms away")]
fn mail_is_safe_in_time_though_every_deputy_is_far_away() {
    for round_trip in [STEP * 2, STEP * 8] {
        let mut hosts = Hosts::new(5);
        hosts.paused.insert(1);
        (0..120).for_each(|_| hosts.send(0, 1, &[], vec![0; 32 << 10]));
        hosts.run_far_from(0, round_trip, seconds(3));
        hosts.kill(0, 4);
        hosts.paused.remove(&1);
        hosts.run(seconds(2));
        assert_eq!(
            hosts.delivered(1),
            120,
            "lost with deputies {} ms away",
            round_trip.as_millis()
        );
    }
}

#[test]
fn a_receiver_waits_for_a_deputy_for_as_long_as_its_forwards_are_arriving() {
    let (mut hosts, mut on_the_wire) = (Hosts::new(4), Vec::new());
    hosts.paused.insert(1);
    (0..80).for_each(|_| hosts.send(0, 1, &[], vec![0; 1000]));
    assert_eq!(hosts.secure(0, 1, seconds(3)), Some(Ok(Outcome::Nothing)));
    hosts.stalled.insert((2, 1));
    hosts.kill(0, 3);
    hosts.paused.remove(&1);
    // Two come each second, so they take longer than `expel_after`.
    for _ in 0..100 {
        on_the_wire.extend(hosts.write(2, 1));
        let mut arrived = 0;
        while let Some((_, length)) = wire::decode(&on_the_wire[arrived..]).unwrap()
            && arrived < 1000
        {
            arrived += length;
        }
        hosts.read(2, 1, on_the_wire.drain(..arrived).as_slice()).unwrap();
        hosts.run(seconds(1) / 2);
    }
    assert_eq!(hosts.delivered(1), 80);
}

#[test]
fn a_body_is_given_up_for_a_put_only_if_its_host_is_silent_and_a_put_could_succeed() {
    for (count, copies, is_paused) in
        [(3, 2, true), (3, 2, false), (2, 2, true), (3, 1, true), (3, 3, true)]
    {
        let mut hosts = Hosts::with(count, &Settings { copies, ..Settings::default() });
        hosts.are_pulls_held = true;
        hosts.paused.extend(is_paused.then_some(1));
        hosts.all[0].node_mut().wrap(worker(0), CallId(0), 100_000, worker(1)).unwrap();
        hosts.run(seconds(1));
        if (count, copies, is_paused) == (3, 2, true) {
            assert_eq!(hosts.take_result(0), Some(Err(Reason::Down)));
            continue;
        }
        hosts.run(seconds(5));
        assert_eq!(hosts.take_result(0), None);
        (hosts.are_pulls_held, hosts.paused) = Default::default();
        hosts.run(STEP * 4);
        assert!(matches!(hosts.take_result(0), Some(Ok(Outcome::Handle(_)))));
    }
}
