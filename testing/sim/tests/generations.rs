//! Half of the voters are cut off and wrongly said to be dead. The cut heals while the rest are being restarted.

use std::time::Duration;

use fastrand::Rng;
use moorings_control::{Command, Outcome};
use moorings_protocol::{Flaw, Settings, table::Loss};
use moorings_sim::cluster::{Cluster, Notice, Voters};

/// Objects if a node has a leader that does not descend from the first recovery.
fn run(cluster: &mut Cluster, millis: u64, recovered: Option<u64>) -> Result<(), String> {
    for _ in 0..millis.div_ceil(20) {
        let until = cluster.now + Duration::from_millis(20);
        while cluster.step(until) {}
        let is_stale = |machine: &usize| {
            let led = cluster.control(*machine).filter(|it| it.status().leader.is_some());
            let is_voter = led.is_some_and(|it| it.voter_id().is_some());
            let table = led.and_then(|it| it.table()).filter(|_| is_voter).zip(recovered);
            table.is_some_and(|(table, id)| table.roster.generations.iter().all(|it| it.id != id))
        };
        if let Some(machine) = (0..cluster.machines.len()).find(is_stale) {
            return Err(format!("machine {machine} serves an old generation"));
        }
        if cluster.notices.drain(..).any(|notice| matches!(notice, Notice::Forked { .. })) {
            return Err("the log has forked".into());
        }
    }
    Ok(())
}

fn trial(seed: u64, flaw: Option<Flaw>) -> Result<(), String> {
    let mut rng = Rng::with_seed(seed);
    let half = rng.usize(1..=2);
    let (left_out, added) = (half..half * 2, half * 2);
    let settings = Settings { flaw, ..Settings::default() };
    let cluster = &mut Cluster::new(seed, added + 1, settings, Voters::Hosts(5));
    (0..added).for_each(|machine| cluster.boot_at(machine, Duration::ZERO));
    run(cluster, 10_000, None)?;
    for (one, other) in (0..half).chain([added]).flat_map(|a| left_out.clone().map(move |b| (a, b)))
    {
        cluster
            .network
            .cut_until
            .extend([(one, other), (other, one)].map(|it| (it, Duration::MAX)));
    }
    run(cluster, 3000, None)?;
    let without = left_out.clone().map(|machine| machine.to_string()).collect();
    cluster.command(0, Command::Recover { without, is_forced: true });
    run(cluster, 5000, None)?;
    assert_eq!(cluster.log.outcomes, [Ok(Outcome::Recovered(Loss::Nothing))], "seed {seed}");
    let recovered = cluster.control(0).and_then(|it| it.table()?.roster.generation());
    cluster.boot_at(added, cluster.now);
    run(cluster, rng.u64(2000..40_000), recovered)?;

    let healed = cluster.now + Duration::from_millis(rng.u64(..3000));
    cluster.network.cut_until.values_mut().for_each(|until| *until = healed);
    for machine in 0..half {
        let deadline = cluster.now + Duration::from_secs(if rng.bool() { 60 } else { 0 });
        while cluster.now < deadline && !cluster.stop(machine, true) {
            run(cluster, 20, recovered)?;
        }
        cluster.crash(machine);
        cluster.boot_at(machine, cluster.now + Duration::from_millis(rng.u64(..1000)));
        run(cluster, rng.u64(..2000), recovered)?;
    }
    cluster.pause(added, cluster.now + Duration::from_secs(rng.u64(..2) * rng.u64(..20)));
    run(cluster, 30_000, recovered)
}

#[test]
fn no_node_serves_a_generation_that_it_could_know_to_be_over() {
    (0..200).for_each(|seed| assert_eq!(trial(seed, None), Ok(()), "seed {seed}"));
}

/// That is how it was before bug 3006.
#[cfg(debug_assertions)]
#[test]
fn a_node_that_ignores_a_later_generation_is_seen_to_serve_an_old_one() {
    assert!((0..30).any(|seed| trial(seed, Some(Flaw::IgnoreLaterGeneration)).is_err()));
}
