//! Streams under faults, and beside others on many hosts. `STREAM_SEEDS` tries more seeds, and `--nocapture` has
//! the figures.

use std::time::Duration;

use moorings_protocol::{
    Flaw, Settings,
    streams::{Terms, WhenFull},
};
use moorings_sim::{
    cluster::Voters,
    queue::{Queues, Role, Tally, trial},
};
use rayon::prelude::*;

const MS: Duration = Duration::from_millis(1);

#[test]
fn under_random_faults_each_cursor_does_each_item_once_and_nothing_else_stays() {
    let seeds = std::env::var("STREAM_SEEDS").map_or(300, |count| count.parse().unwrap());
    let run = |seed| trial::run(seed, None).inspect_err(|why| println!("seed {seed}: {why}"));
    let outcomes: Vec<_> = (0..seeds).into_par_iter().map(run).collect();
    let tallies: Vec<Tally> = outcomes.into_iter().collect::<Result<_, _>>().unwrap();
    let counts: [fn(&Tally) -> u64; 5] = [
        |it| it.done,
        |it| it.waits_for_room,
        |it| it.second_attempts,
        |it| it.unheard_dones,
        |it| it.refused_states,
    ];
    let totals = counts.map(|count| tallies.iter().map(count).sum::<u64>());
    println!("{totals:?}");
    assert!(!totals.contains(&0), "no seed has met one of the cases: {totals:?}");
}

#[test]
fn the_judge_notices_each_rule_that_is_left_out() {
    for (flaw, words) in [
        (Flaw::ForgetLoans, "wait for ever"),
        (Flaw::EndItemAtFirstDone, "were lost"),
        (Flaw::OverwriteState, "a state counts"),
        (Flaw::DeathEndsStream, "loops ended as"),
    ] {
        let shows =
            |seed| trial::run(seed, Some(flaw)).err().filter(|it| it.detail.contains(words));
        println!("{flaw:?}: {}", (0..100).find_map(shows).expect("no seed shows it"));
    }
}

fn p50_and_p99(mut waits: Vec<Duration>) -> [Duration; 2] {
    waits.sort();
    [50, 99].map(|percent| waits[(waits.len() - 1) * percent / 100])
}

/// 64 writers feed 16 readers, each on a host of its own. Eight other hosts put and append to a quiet stream.
fn beside_a_busy_stream(hosts: usize, voters: Voters, length: Duration) {
    let busy = Terms { keep: 1000, cursors: vec!["train".into()], ..Terms::default() };
    let quiet = Terms { when_full: WhenFull::Drop, ..Terms::default() };
    let mut queues = Queues::start(0, hosts, voters, Settings::default(), &[busy, quiet]);
    queues.cluster.log.sending = (Duration::from_micros(10), 1e9);
    let measure = |queues: &mut Queues| {
        queues.run_for(300 * MS).unwrap();
        queues.judges[1].waits.clear();
        let (done, bytes) = (queues.judges[0].tally.done, queues.cluster.log.bytes_sent);
        queues.run_for(length).unwrap();
        let rate = (queues.judges[0].tally.done - done) as f64 / length.as_secs_f64();
        let megabytes = (queues.cluster.log.bytes_sent - bytes) as f64 / length.as_secs_f64() / 1e6;
        let waits = p50_and_p99(queues.judges[1].waits.clone());
        println!(
            "{hosts} hosts, {voters:?}: {rate:.0} items a second, {megabytes:.1} MB/s of the log, others wait {waits:.1?}"
        );
        (rate, waits[1])
    };
    (0..8).for_each(|it| _ = queues.add(hosts - 1 - it, 1, Role::Writer, 20 * MS));
    measure(&mut queues);
    (0..64).for_each(|it| _ = queues.add(it, 0, Role::Writer, 2 * MS));
    (64..80)
        .for_each(|it| _ = queues.add(it, 0, Role::Reader { cursor: 0, counts: false }, MS / 10));
    let (rate, slowest) = measure(&mut queues);
    assert!(rate > 1500.0 && slowest < 25 * MS);
    assert!((0..hosts).all(|machine| queues.cluster.is_serving(machine)));
}

#[test]
fn a_busy_stream_on_a_hundred_hosts_holds_nobody_else_up() {
    beside_a_busy_stream(100, Voters::Arbiters(1), 300 * MS);
}

#[test]
#[ignore = "takes minutes"]
fn a_busy_stream_on_512_hosts_holds_nobody_else_up() {
    [Voters::Arbiters(1), Voters::Hosts(5)]
        .into_par_iter()
        .for_each(|it| beside_a_busy_stream(512, it, 1000 * MS));
}
