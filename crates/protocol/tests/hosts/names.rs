//! Both kinds of name, with keepers that are behind the log, silent or expelled.

use moorings_protocol::{
    naming::NotClaimed,
    published::{ChangeId, Failure, Proposal},
};

use super::*;

impl Hosts {
    /// With no body, it unpublishes.
    pub fn change(&mut self, index: usize, name: &str, body: Option<Handle>) -> Option<ChangeId> {
        let Station { host, publications, .. } = &mut self.all[index];
        let proposal =
            Proposal { handles: body.into_iter().collect(), required: 1, by: None, stream: None };
        publications.change(host, name.into(), proposal)
    }

    fn verdict(&mut self, index: usize) -> Option<Result<bool, Failure>> {
        self.all[index].publications.poll_verdict().map(|(_, verdict)| verdict)
    }

    pub fn published_on(&self, index: usize) -> BTreeSet<ValueId> {
        self.all[index].host.kept_tickets().into_iter().map(|(value, _)| value).collect()
    }

    pub fn backup_of(&self, handle: Handle) -> usize {
        index(self.group(handle).followers().next().unwrap())
    }

    fn claim(&mut self, index: usize, replace: bool) {
        let Station { host, claims, .. } = &mut self.all[index];
        claims.claim(host, worker(index), "member".into(), replace, self.now, seconds(10));
    }

    fn claimed(&mut self, index: usize) -> Option<Result<u64, NotClaimed>> {
        self.all[index].claims.poll_outcome().map(|(_, outcome)| outcome)
    }
}

#[test]
fn a_set_of_names_appears_at_once_or_not_at_all() {
    for is_completed in [true, false] {
        let mut hosts = Hosts::with(3, &Settings::default());
        let add = |hosts: &mut Hosts, name| {
            let body = hosts.put(0);
            let change = hosts.change(0, name, Some(body)).unwrap();
            hosts.all[0].publications.add_to_set(
                change,
                (worker(0), 3),
                moorings_protocol::meaning::Part::Whole,
            );
            hosts.run(seconds(1));
            change
        };
        let abandon = |hosts: &mut Hosts, change| {
            let Station { host, publications, .. } = &mut hosts.all[0];
            publications.abandon(host, change);
        };
        let names =
            |hosts: &Hosts| hosts.all[1].host.table().unwrap().published.editions("").count();
        let (first, second) = (add(&mut hosts, "a"), add(&mut hosts, "b"));
        assert_eq!((names(&hosts), hosts.published_on(0).len(), hosts.verdict(0)), (0, 2, None));
        if !is_completed {
            abandon(&mut hosts, first);
        }
        let third = add(&mut hosts, "c");
        [second, third].into_iter().for_each(|change| abandon(&mut hosts, change));
        hosts.run(seconds(2));
        let count = if is_completed { 3 } else { 0 };
        assert_eq!((names(&hosts), hosts.published_on(0).len()), (count, count));
        assert_eq!(hosts.all[1].host.table().unwrap().published.intents().count(), 0);
        assert!(hosts.all[0].publications.is_idle());
    }
}

#[test]
fn a_keeper_that_is_behind_the_log_holds_up_a_publish_and_no_mail() {
    shows(Flaw::ActBeforeApplied, "saved ahead of its intent", |settings| {
        let mut hosts = Hosts::with(3, settings);
        let body = hosts.put(0);
        let backup = hosts.backup_of(body);
        hosts.cut_from_log.insert(backup);
        hosts.change(0, "state", Some(body));
        hosts.run(seconds(1));
        hosts.send(0, backup, &[], vec![7]);
        hosts.run(STEP * 4);
        assert!(hosts.published_on(backup).is_empty(), "saved ahead of its intent");
        assert_eq!(hosts.count(backup, |event| matches!(event, Event::Deliver { .. })), 1);
        assert_eq!(hosts.verdict(0), None);
        hosts.heal();
        hosts.run(seconds(1));
        assert_eq!(hosts.verdict(0), Some(Ok(false)));
    });
}

#[test]
fn a_publish_returns_only_once_its_bodys_backup_has_applied_the_commit() {
    shows(Flaw::NoConfirmation, "returned too soon", |settings| {
        let mut hosts = Hosts::with(3, settings);
        let body = hosts.put(0);
        let backup = hosts.backup_of(body);
        hosts.change(0, "state", Some(body));
        hosts.run_watching(seconds(1), |hosts| {
            if !hosts.published_on(backup).is_empty() {
                hosts.cut_from_log.insert(backup);
            }
        });
        assert!(hosts.log.table.published.edition("state").is_some());
        assert_eq!(hosts.verdict(0), None, "returned too soon");
        hosts.heal();
        hosts.run(seconds(1));
        assert_eq!(hosts.verdict(0), Some(Ok(false)));
    });
}

#[test]
fn a_replaced_edition_lingers_for_a_distant_reader_that_has_not_yet_been_outrun() {
    for (round_trip_ms, lingers) in [(1, false), (300, true)] {
        let mut hosts = Hosts::new(3);
        let body = hosts.put(0);
        hosts.change(0, "state", Some(body));
        hosts.run(seconds(1));
        let Station { host, publications, .. } = &mut hosts.all[2];
        publications.note_read(host, "state", Duration::from_millis(round_trip_ms), hosts.now);
        hosts.run(STEP * 4);
        hosts.change(0, "state", None);
        hosts.run(seconds(3));
        assert_eq!(hosts.published_on(0).contains(&body.value), lingers);
        hosts.run(seconds(2));
        assert!(hosts.published_on(0).is_empty());
    }
}

#[test]
fn a_claim_waits_a_second_for_a_live_holder_and_not_at_all_for_one_that_has_gone() {
    let mut hosts = Hosts::new(3);
    hosts.claim(0, false);
    hosts.run(STEP * 4);
    assert_eq!(hosts.claimed(0), Some(Ok(1)));
    hosts.claim(1, false);
    hosts.run(seconds(1) - STEP);
    assert_eq!(hosts.claimed(1), None);
    hosts.run(STEP * 4);
    assert_eq!(hosts.claimed(1), Some(Err(NotClaimed::KeptBy(worker(0)))));

    // Its release never reaches the log.
    hosts.all[0].node_mut().remove_worker(worker(0));
    hosts.claim(2, false);
    hosts.run(STEP * 8);
    assert_eq!(hosts.claimed(2), Some(Ok(2)));
}

#[test]
fn a_claim_that_finds_no_leader_is_never_sent() {
    let mut hosts = Hosts::new(2);
    hosts.claim(0, false);
    hosts.run(seconds(1));
    hosts.claim(1, true);
    hosts.pause_leader(seconds(11));
    hosts.run(seconds(2));
    assert_eq!(hosts.claimed(1), Some(Err(NotClaimed::Overdue)));
    assert_eq!(hosts.log.table.names.holder("member"), Some(worker(0)));
}

#[test]
fn under_random_faults_every_edition_is_whole_and_nothing_else_stays() {
    let outcomes: Vec<_> = (0..60).flat_map(publish_under_faults).collect();
    for outcome in [Ok(true), Ok(false), Err(Failure::Abandoned), Err(Failure::Unknown)] {
        assert!(outcomes.contains(&outcome), "no change ended with {outcome:?}");
    }
}

fn publish_under_faults(seed: u64) -> Vec<Result<bool, Failure>> {
    const HOSTS: usize = 4;
    let mut state = seed;
    let mut below = |limit: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % limit
    };
    let mut hosts = Hosts::new(HOSTS);
    let mut bodies = [0, 1, 2, 3].map(|index| Vec::from_iter((0..6).map(|_| hosts.put(index))));
    hosts.all[seed as usize % HOSTS].takes_snapshots = true;
    let (mut open, mut unchanged, mut outcomes) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
    for _ in 0..120 {
        let (one, other, name) = (below(HOSTS), below(HOSTS), ["a", "b"][below(2)]);
        let mut ended = Vec::new();
        match below(16) {
            // An expelled host's worker holds nothing.
            0..6 if hosts.all[one].expulsions == 0 => {
                let body = if below(4) == 0 { None } else { bodies[one].pop() };
                open.extend(hosts.change(one, name, body).map(|change| ((one, change), body)));
            }
            6..8 => {
                if let Some(&key @ (index, change)) = open.keys().last() {
                    let Station { host, publications, .. } = &mut hosts.all[index];
                    ended.push((key, Err(publications.abandon(host, change))));
                }
            }
            8 => _ = hosts.cut_from_log.insert(one),
            9 => hosts.cut(one, other),
            10 => hosts.pause_for([one], STEP * below(160) as u32),
            11 if below(6) == 0 => hosts.pause_for([one], seconds(35)),
            12 => hosts.pause_leader(STEP * below(80) as u32),
            _ => hosts.heal(),
        }
        hosts.run(STEP * below(5) as u32);
        for (index, station) in hosts.all.iter_mut().enumerate() {
            let verdicts = std::iter::from_fn(|| station.publications.poll_verdict());
            ended.extend(verdicts.map(|(change, verdict)| ((index, change), verdict)));
        }
        for (key, verdict) in ended {
            let body = open.remove(&key).expect("a change ends once");
            unchanged.extend(body.filter(|_| verdict.is_err_and(|why| why != Failure::Unknown)));
            outcomes.push(verdict);
        }
        for (_, edition) in hosts.log.table.published.editions("") {
            assert!(!unchanged.contains(&edition.body), "seed {seed}: a failed publish was made");
            for keeper in &hosts.group(edition.body).keepers {
                let store = hosts.view().profile_of(*keeper).unwrap().store;
                let kept = hosts.published_on(store as usize - 1);
                assert!(kept.contains(&edition.body.value), "seed {seed}: {keeper} lacks one");
            }
        }
    }
    hosts.heal();
    hosts.run(seconds(15));
    let names = &hosts.log.table.published;
    assert_eq!(names.intents().chain(names.discards()).next(), None, "seed {seed}");
    assert!(hosts.all.iter().all(|station| station.publications.is_idle()), "seed {seed}");
    let kept: BTreeSet<_> = (0..HOSTS).flat_map(|index| hosts.published_on(index)).collect();
    assert_eq!(kept, names.editions("").map(|(_, it)| it.body.value).collect(), "seed {seed}");
    outcomes
}

impl Hosts {
    /// Publishes a value that nothing else holds. Gives the ticket that a lookup would load, and a host that keeps nothing of it.
    fn publish_one(&mut self) -> (Handle, Ticket, usize) {
        let body = self.put(0);
        self.change(0, "state", Some(body));
        self.run(seconds(1));
        self.drop(0, body);
        self.run(seconds(1));
        let id = self.log.table.published.edition("state").unwrap().ticket.id;
        let reader = (1..self.all.len()).find(|it| *it != self.backup_of(body)).unwrap();
        (body, Ticket { id, kind: TicketKind::Reusable, handles: vec![body] }, reader)
    }
}

/// Bug 5353.
#[test]
fn a_lookup_waits_for_no_repair_whichever_keeper_is_silent() {
    for is_owner in [false, true] {
        let mut hosts = Hosts::new(5);
        let (body, ticket, reader) = hosts.publish_one();
        let silent = if is_owner { 0 } else { hosts.backup_of(body) };
        hosts.are_pulls_held = true;
        hosts.paused.insert(silent);
        hosts.run(seconds(6));
        let group = hosts.group(body);
        assert!(group.newcomer.is_some() && group.keepers.contains(&node(silent)));
        assert_eq!(hosts.load_within(STEP * 20, reader, ticket), Some(Ok(Outcome::Nothing)));
    }
}

#[test]
fn a_lookup_of_an_edition_that_has_ended_waits_for_the_owner_that_may_have_freed_it() {
    shows(Flaw::TrustOwnEdition, "it has a freed value", |settings| {
        let mut hosts = Hosts::with(5, settings);
        let (body, ticket, reader) = hosts.publish_one();
        let backup = hosts.backup_of(body);
        hosts.are_pulls_held = true;
        hosts.cut(0, backup);
        hosts.change(reader, "state", None);
        while hosts.has_copy(0, body.value) {
            assert!(hosts.now < seconds(20), "the owner never freed it");
            hosts.run(STEP);
        }
        hosts.paused.insert(0);
        hosts.stalled.insert((reader, backup));
        hosts.run(seconds(6));
        assert_eq!(hosts.group(body).owner, Some(node(backup)));
        assert!(hosts.published_on(backup).contains(&body.value));
        let loader = (1..5).rfind(|it| ![backup, reader].contains(it)).unwrap();
        assert_eq!(hosts.load_within(seconds(1), loader, ticket), None, "it has a freed value");
    });
}

/// The name ends and the owner falls silent, each at a random step, among random cuts. From a lookup's yes onwards, every
/// host that may own the group must have the value. Says whether the yes came beside a silent former owner.
fn look_up_around_a_take_over(seed: u64, settings: &Settings) -> bool {
    let mut state = seed;
    let mut below = |limit: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % limit
    };
    let mut hosts = Hosts::with(5, settings);
    let (body, ticket, reader) = hosts.publish_one();
    let backup = hosts.backup_of(body);
    let loader = (1..5).rfind(|it| ![backup, reader].contains(it)).unwrap();
    let (silent_at, ended_at, loaded_at) = (below(30), below(90), 30 + below(60));
    let (is_paused, mut is_held, mut was_early) = (below(2) == 0, false, false);
    hosts.are_pulls_held = true;
    hosts
        .stalled
        .extend([(0, backup), (backup, 0), (reader, backup)].iter().filter(|_| below(2) == 0));
    for step in 0..160 {
        match below(40) {
            _ if step == 110 => {
                (hosts.paused, hosts.stalled, hosts.cut_from_log) = Default::default()
            }
            _ if step == silent_at && is_paused => _ = hosts.paused.insert(0),
            _ if step == silent_at => hosts.cut_off(0),
            0 if step < 110 => _ = hosts.stalled.insert((below(5), below(5))),
            1 if step < 110 => _ = hosts.cut_from_log.insert([0, backup][below(2)]),
            2 => _ = hosts.cut_from_log.remove(&[0, backup][below(2)]),
            3 => hosts.stalled.retain(|way| way.0 != [0, reader][step % 2]),
            _ => {}
        }
        if step == ended_at {
            hosts.change(reader, "state", None);
        }
        if step == loaded_at {
            hosts.all[loader]
                .node_mut()
                .load(worker(loader), CallId(0), ticket.clone(), 1)
                .unwrap();
        }
        hosts.run(STEP * 4);
        if hosts.take_result(loader) == Some(Ok(Outcome::Nothing)) {
            is_held = true;
            was_early = hosts.paused.contains(&0) && hosts.group(body).owner == Some(node(backup));
        }
        let has_it = |it: &NodeId| hosts.has_copy(index(*it), body.value);
        assert!(!is_held || hosts.group(body).keepers.iter().all(has_it), "seed {seed} freed it");
    }
    was_early
}

#[test]
fn what_a_lookup_gives_stays_on_every_keeper_whenever_its_name_ends() {
    shows(Flaw::TrustOwnEdition, "freed it", |settings| {
        let early = (0..300).filter(|seed| look_up_around_a_take_over(*seed, settings)).count();
        assert!(early >= 10, "only {early} were answered beside a silent owner");
    });
}

/// Bug 6177.
#[test]
#[should_panic(expected = "open again, with its backup away: true")]
fn a_loaded_ticket_of_a_published_value_stays_ended_after_two_deaths() {
    for is_away in [false, true] {
        let mut hosts = Hosts::new(7);
        let (owner, value) = (6, hosts.put(6));
        let backup = hosts.backup_of(value);
        let mut others = (0..owner).filter(|it| *it != backup);
        let (operator, loader) = (others.next().unwrap(), others.next_back().unwrap());
        hosts.change(owner, "field", Some(value));
        hosts.run(seconds(1));
        let ticket = hosts.leave_in_ticket(owner, &[value]);
        hosts.are_pulls_held = true;
        if is_away {
            hosts.cut_off(backup);
        }
        hosts.run(seconds(5));
        if !matches!(hosts.load_within(seconds(2), loader, ticket.clone()), Some(Ok(_))) {
            assert!(is_away, "the load had no reason to wait");
            continue;
        }
        // A client ends an open ticket once it has loaded it, and does not wait for that.
        hosts.all[loader].node_mut().cancel(worker(loader), CallId(1), ticket).unwrap();
        hosts.run(seconds(2));
        hosts.paused.extend([owner, loader]);
        hosts.heal();
        hosts.are_pulls_held = false;
        [owner, loader].into_iter().for_each(|host| hosts.kill(host, operator));
        hosts.change(operator, "field", None);
        hosts.run(seconds(15));
        assert!(hosts.log.table.published.edition("field").is_none());
        assert!(
            !hosts.has_copy(backup, value.value),
            "open again, with its backup away: {is_away}"
        );
    }
}
