//! A put stays in its own rack only if the log says that no other answers.

use super::*;

fn in_racks(names: &str, settings: &Settings) -> Hosts {
    Hosts::in_racks(&Vec::from_iter((0..names.len()).map(|at| Some(&names[at..=at]))), settings)
}

fn begin_put(hosts: &mut Hosts) {
    hosts.all[0].node_mut().put(worker(0), CallId(0), 1000).unwrap();
}

/// The hosts that keep the first host's put, if that returns in this time.
fn keepers_within(hosts: &mut Hosts, time: Duration) -> Option<Vec<usize>> {
    hosts.run(time);
    let Outcome::Handle(handle) = hosts.take_result(0)?.unwrap() else { panic!("no handle") };
    let view = hosts.all[0].node_mut().view();
    Some(view.group_of(handle.value).unwrap().keepers.iter().map(|keeper| index(*keeper)).collect())
}

/// Parts the first two hosts from the rest.
fn part(hosts: &mut Hosts) {
    for (near, far) in (2..hosts.all.len()).flat_map(|far| [(0, far), (1, far)]) {
        hosts.cut(near, far);
    }
}

#[test]
fn a_rack_that_is_cut_off_confirms_no_put() {
    for reaches_the_log in [false, true] {
        let scene: fn(&Settings) = match reaches_the_log {
            true => |settings| cut_off_rack(settings, true),
            false => |settings| cut_off_rack(settings, false),
        };
        shows(Flaw::StayInRack, "confirmed in one rack", scene);
    }
}

fn cut_off_rack(settings: &Settings, reaches_the_log: bool) {
    let mut hosts = in_racks("aabbcc", settings);
    part(&mut hosts);
    hosts.cut_from_log.extend((0..2).filter(|_| !reaches_the_log));
    begin_put(&mut hosts);
    assert_eq!(keepers_within(&mut hosts, seconds(10)), None, "confirmed in one rack");
    hosts.heal();
    assert!(keepers_within(&mut hosts, seconds(5)).unwrap().iter().any(|host| *host >= 2));
}

#[test]
fn a_rack_that_only_the_log_has_lost_still_gets_the_backups() {
    let mut hosts = in_racks("aabb", &Settings::default());
    hosts.cut_from_log.extend([2, 3]);
    hosts.run(seconds(5));
    hosts.are_pulls_held = true;
    begin_put(&mut hosts);
    hosts.run(seconds(1));
    assert!(hosts.pulls.keys().all(|(host, _)| *host >= 2), "{:?}", hosts.pulls);
}

#[test]
fn the_loss_of_one_of_two_racks_holds_puts_up_only_until_the_beats_miss_it() {
    for names in ["aab", "aabb", "aabbbbb", "abbbbba"] {
        let mut hosts = in_racks(names, &Settings::default());
        hosts.paused.extend(names.match_indices('b').map(|(at, _)| at));
        begin_put(&mut hosts);
        assert_eq!(keepers_within(&mut hosts, seconds(1)), None, "{names}");
        assert!(keepers_within(&mut hosts, seconds(3)).is_some(), "{names}");
    }
}

#[test]
fn the_logs_word_that_the_other_rack_is_away_soon_runs_out() {
    let mut hosts = in_racks("aabb", &Settings::default());
    hosts.paused.extend([2, 3]);
    hosts.run(seconds(5));
    hosts.put(0);
    part(&mut hosts);
    hosts.cut_from_log.extend([0, 1]);
    hosts.paused.clear();
    hosts.run(seconds(3));
    begin_put(&mut hosts);
    assert_eq!(keepers_within(&mut hosts, seconds(5)), None);
}

#[test]
fn a_put_that_began_while_the_other_rack_was_away_ends_there_if_it_has_returned() {
    let mut hosts = in_racks("aabb", &Settings::default());
    hosts.paused.extend([2, 3]);
    hosts.run(seconds(5));
    hosts.are_pulls_held = true;
    begin_put(&mut hosts);
    hosts.run(STEP * 2);
    hosts.paused.clear();
    hosts.run(seconds(2));
    hosts.are_pulls_held = false;
    let mut far_copies = None;
    hosts.run_watching(seconds(3), |hosts| {
        if let Some(Ok(Outcome::Handle(handle))) = hosts.take_result(0) {
            far_copies = Some(hosts.group(handle).keepers.iter().any(|it| index(*it) >= 2));
        }
    });
    assert_eq!(far_copies, Some(true));
}

#[test]
fn a_drained_rack_is_not_waited_for() {
    let mut hosts = in_racks("aabb", &Settings::default());
    (2..4).for_each(|far| hosts.all[0].host.order(Change::Drain(node(far))));
    hosts.run(seconds(2));
    begin_put(&mut hosts);
    assert_eq!(keepers_within(&mut hosts, STEP * 4), Some(vec![0, 1]));
}

#[test]
fn a_single_copy_needs_no_other_rack() {
    let mut hosts = in_racks("aabb", &Settings { copies: 1, ..Settings::default() });
    begin_put(&mut hosts);
    assert_eq!(keepers_within(&mut hosts, STEP * 2), Some(vec![0]));
}

#[test]
fn a_ready_line_waits_for_backups_to_leave_their_rack_and_warns_if_they_cannot() {
    let mut hosts = in_racks("aa", &Settings::default());
    let value = hosts.put(0);
    hosts.are_pulls_held = true;
    let far = hosts.start(Profile { rack: Some("b".into()), ..profile(2) });
    let verdict = |hosts: &mut Hosts| {
        let mut said = None;
        hosts.run_watching(seconds(2), |it| {
            said = said.or_else(|| it.all[far].host.await_backups())
        });
        said
    };
    assert_eq!(verdict(&mut hosts), None);
    hosts.all[far].node_mut().no_room(value.value);
    assert_eq!(verdict(&mut hosts), Some(Err(moorings_protocol::Unrepaired::OneRack(1))));
}
