//! Loads and faults drawn from seeds. `moorings-sim replay SEED` shows one that fails.

use moorings_sim::trial::{self, Options, Report};
use rayon::prelude::*;

fn all_pass(trials: Vec<(u64, Options)>) -> Report {
    let results: Vec<_> = trials.par_iter().map(|(seed, how)| trial::run(*seed, *how)).collect();
    let mut total = Report::default();
    for (result, (seed, options)) in results.into_iter().zip(trials) {
        total += result.unwrap_or_else(|why| panic!("seed {seed}, {options:?}: {why}"));
    }
    total
}

#[test]
fn a_thousand_seeds_or_more_keep_every_promise() {
    let seeds = 1000.max(250 * rayon::current_num_threads() as u64);
    let options = |seed| Options { ambush: seed % 2 == 1, ..Options::default() };
    let total = all_pass((0..seeds).map(|seed| (seed, options(seed))).collect());
    // A load that had quietly stopped doing anything would pass too.
    assert!(total.handoffs > 1000 * seeds && total.nodes_expelled > seeds, "{total:?}");
    assert!(total.own_groups > seeds / 10, "{total:?}");
}

#[test]
fn plots_against_containers_and_open_tickets_break_no_promise() {
    let seeds = 500.max(125 * rayon::current_num_threads() as u64);
    let options = |seed| Options { ambush: seed % 2 == 1, plots: true, ..Options::default() };
    let total = all_pass((0..seeds).map(|seed| (seed, options(seed))).collect());
    assert!(total.plots > seeds, "{total:?}");
}

#[test]
fn open_tickets_outlast_three_to_six_losses_and_stay_ended() {
    let seeds = 500.max(125 * rayon::current_num_threads() as u64);
    let losses = Options { actions: 1_000, losses: true, ..Options::default() };
    let options = |seed| Options { ambush: seed % 4 == 1, ..losses };
    let total = all_pass((0..seeds).map(|seed| (seed, options(seed))).collect());
    assert!(total.plots > seeds / 2, "{total:?}");
}

#[test]
fn gathered_barriers_keep_every_promise() {
    let gathered = Options { actions: 1_000, gathered: true, ..Options::default() };
    let options = |seed: u64| Options { ambush: seed % 2 == 1, slices: seed % 4 > 1, ..gathered };
    let total = all_pass((0..300).map(|seed| (seed, options(seed))).collect());
    assert!(total.nodes_expelled > 300, "{total:?}");
}

#[test]
fn a_steady_fault_is_repaired_in_seconds_and_then_no_keeper_changes() {
    let seeds = 200.max(50 * rayon::current_num_threads() as u64);
    let steady = Options { actions: 1_000, steady: true, ..Options::default() };
    let total = all_pass((0..seeds).map(|seed| (seed, steady)).collect());
    assert!(total.slowest_repair.as_secs() >= 2, "{total:?}");
}

#[test]
fn aimed_puts_keep_every_promise_while_their_consumers_fail() {
    let seeds = 200.max(40 * rayon::current_num_threads() as u64);
    let aimed = Options { actions: 1_500, aimed: true, ..Options::default() };
    let options = |seed: u64| match seed % 5 {
        0 => Options { ambush: true, ..aimed },
        1 => Options { plots: true, losses: true, ..aimed },
        2 => Options { steady: true, ..aimed },
        3 => Options { tight: true, ..aimed },
        _ => aimed,
    };
    let total = all_pass((0..seeds).map(|seed| (seed, options(seed))).collect());
    assert!(total.aimed_groups > 5 * seeds, "{total:?}");
}

#[test]
fn late_entries_reboots_and_suspensions_harm_nobody() {
    let seeds = 200.max(40 * rayon::current_num_threads() as u64);
    let laggards = Options { actions: 1_500, laggards: true, ..Options::default() };
    let options = |seed: u64| Options { aimed: seed % 4 < 3, ambush: seed % 2 == 1, ..laggards };
    let total = all_pass((0..seeds).map(|seed| (seed, options(seed))).collect());
    assert!(total.nodes_expelled > seeds, "{total:?}");
}

#[test]
fn every_promise_holds_while_several_voters_keep_the_log_and_its_leader_fails() {
    let seeds = 200.max(40 * rayon::current_num_threads() as u64);
    let voters = Options { actions: 1_000, voters: true, ..Options::default() };
    let options = |seed: u64| Options { ambush: seed % 2 == 1, laggards: seed % 4 == 3, ..voters };
    let total = all_pass((0..seeds).map(|seed| (seed, options(seed))).collect());
    assert!(
        total.nodes_expelled > seeds / 2 && total.recoveries + total.died_out <= seeds / 100,
        "{total:?}"
    );
}

#[test]
fn recover_brings_back_every_value_that_has_a_live_keeper() {
    let options = Options { actions: 1_000, voters: true, recoveries: true, ..Options::default() };
    let once_failed = [30, 129, 4001822, 4001216, 4001568, 4002037];
    let total = all_pass((0..30).chain(once_failed).map(|seed| (seed, options)).collect());
    assert!(total.recoveries > 5, "{total:?}");
    let ambushed = |seed| (seed, Options { ambush: true, ..options });
    all_pass([6401623, 6407017, 6407215, 6407311, 100242, 100838, 101507].map(ambushed).into());
}

#[test]
fn an_operator_who_names_any_host_at_any_time_loses_nothing_without_force() {
    let options = Options { actions: 1_000, voters: true, recoveries: true, ..Options::default() };
    let rash = |seed| (seed, Options { rash: true, ambush: seed % 2 == 1, ..options });
    let once_failed = [101301, 102221, 102225];
    let total = all_pass((0..100).chain(once_failed).map(rash).collect());
    assert!(total.recoveries > 10, "{total:?}");
}

#[test]
fn a_node_that_is_wrongly_called_dead_wipes_no_last_copy() {
    let options = Options { actions: 1_000, false_deaths: true, ..Options::default() };
    let total = all_pass(
        (0..100).map(|seed| (seed, Options { ambush: seed % 2 == 1, ..options })).collect(),
    );
    assert!(total.freezes > 5, "{total:?}");
}

#[test]
fn a_damaged_copy_is_mended_and_only_a_value_with_no_good_copy_is_lost() {
    let seeds = 200.max(40 * rayon::current_num_threads() as u64);
    let damage = Options { actions: 1_500, damage: true, ..Options::default() };
    let options = |seed: u64| match seed % 4 {
        0 => Options { ambush: true, ..damage },
        1 => Options { plots: true, losses: true, ..damage },
        2 => Options { aimed: true, ..damage },
        _ => damage,
    };
    let total = all_pass((0..seeds).map(|seed| (seed, options(seed))).collect());
    assert!(total.copies_damaged > 10 * seeds, "{total:?}");
}

#[test]
fn mail_outlives_hosts_that_die_while_it_waits() {
    let mail = Options { actions: 2_000, mail: true, ..Options::default() };
    let options = |seed: u64| Options { voters: seed % 2 == 1, crowded: seed % 4 == 2, ..mail };
    let total = all_pass((0..200).map(|seed| (seed, options(seed))).collect());
    assert!(total.nodes_expelled > 200, "{total:?}");
}

#[test]
fn mail_outlives_its_host_beyond_a_mesh_too() {
    let options = Options { actions: 2_000, mail: true, gathered: true, ..Options::default() };
    let total = all_pass((0..100).map(|seed| (seed, options)).collect());
    assert!(total.nodes_expelled > 100, "{total:?}");
}

#[test]
fn puts_that_are_sent_before_they_end_keep_the_promises() {
    let fused = Options { actions: 1_000, fused: true, ..Options::default() };
    let options = |seed: u64| Options { aimed: seed % 2 == 1, ambush: seed % 4 < 2, ..fused };
    let total = all_pass((0..200).map(|seed| (seed, options(seed))).collect());
    assert!(total.nodes_expelled > 100, "{total:?}");
}

#[test]
fn faults_between_the_slices_of_a_pass_harm_nobody() {
    let sliced = Options { actions: 1_000, slices: true, ambush: true, ..Options::default() };
    let options = |seed: u64| Options { damage: seed % 2 == 1, plots: seed % 4 < 2, ..sliced };
    let total = all_pass((0..200).map(|seed| (seed, options(seed))).collect());
    assert!(total.nodes_expelled > 200, "{total:?}");
}

#[test]
fn slow_hosts_whose_repairs_stall_harm_nobody() {
    let slow = Options { actions: 1_000, slow: true, ambush: true, ..Options::default() };
    let options = |seed: u64| Options { damage: seed % 2 == 1, aimed: seed % 4 == 3, ..slow };
    let total = all_pass((0..200).map(|seed| (seed, options(seed))).collect());
    assert!(total.nodes_expelled > 200, "{total:?}");
}

#[test]
fn pulls_that_wait_for_room_get_it_in_the_end_and_give_it_all_back() {
    let crowded = Options { actions: 1_000, crowded: true, ..Options::default() };
    let options = |seed: u64| Options { ambush: seed % 2 == 1, aimed: seed % 4 >= 2, ..crowded };
    let total = all_pass((0..200).map(|seed| (seed, options(seed))).collect());
    assert!(total.waits_for_room > 10_000, "{total:?}");
}

#[test]
fn puts_that_take_room_give_up_only_for_a_cause() {
    let calls = Options { actions: 1_000, crowded: true, calls: true, ..Options::default() };
    let options = |seed: u64| Options { fused: seed % 2 == 1, aimed: seed % 4 >= 2, ..calls };
    let total = all_pass((0..200).map(|seed| (seed, options(seed))).collect());
    assert!(total.puts_given_up > 20, "{total:?}");
}

fn capped() -> Options {
    Options { actions: 600, crowded: true, calls: true, capped: true, ..Options::default() }
}

#[test]
fn on_capped_links_a_call_gives_up_only_for_a_fault_or_a_full_store() {
    let options = |seed: u64| Options { fused: seed % 2 == 1, ambush: seed % 4 >= 2, ..capped() };
    let total = all_pass((0..200).map(|seed| (seed, options(seed))).collect());
    assert!(total.puts_given_up > 100 && total.fetches_given_up > 3, "{total:?}");
}

#[test]
#[cfg(debug_assertions)]
fn puts_and_fetches_that_give_up_while_their_bytes_move_are_noticed() {
    let options = Options { flaw: Some(moorings_protocol::Flaw::IgnoreProgress), ..capped() };
    for sign in ["Unsaved(Abandoned)", "gave up on"] {
        let shows = |seed| trial::run(seed, options).is_err_and(|why| why.detail.contains(sign));
        assert!((0..200).into_par_iter().any(shows), "{sign}");
    }
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("failed_seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let trials = lines.filter_map(|line| line.split_once(':')).flat_map(|(how, seeds)| {
        let actions = how.split(' ').next().unwrap().parse().unwrap();
        let (ambush, plots) = (how.contains("ambush"), how.contains("plots"));
        let (losses, steady) = (how.contains("losses"), how.contains("steady"));
        let (aimed, tight) = (how.contains("aimed"), how.contains("tight"));
        let options =
            Options { actions, ambush, plots, losses, steady, aimed, tight, ..Options::default() };
        let (damage, laggards) = (how.contains("damage"), how.contains("laggards"));
        let (slow, voters) = (how.contains("slow"), how.contains("voters"));
        let (crowded, fused) = (how.contains("crowded"), how.contains("fused"));
        let options = Options { crowded, damage, fused, laggards, slow, voters, ..options };
        let options =
            Options { calls: how.contains("calls"), capped: how.contains("capped"), ..options };
        seeds.split_whitespace().map(move |seed| (seed.parse().unwrap(), options))
    });
    // The older seeds failed with the plain ending, and the newer ones with the other.
    let trials = trials.flat_map(|(seed, options)| {
        [false, true].map(|plain_ending| (seed, Options { plain_ending, ..options }))
    });
    let total = all_pass(trials.collect());
    // A lost quorum is how one of them failed.
    assert!(total.faults > 0 && total.recoveries + total.died_out == 0, "{total:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let run = || all_pass((0..20).map(|seed| (seed, Options::default())).collect());
    assert_eq!(run(), run());
}
