//! A stream among real hosts, whose links, log and workers fail at random.
//!
//! The model checker has the table's rules. This follows the calls and the tickets, and judges only by what
//! workers were told and what keepers have.

use moorings_protocol::{
    published::Failure,
    streams::{Answer, Call, Object, Reply, Request as Ask, Terms},
};

use super::*;

const HOSTS: usize = 4;
const CURSORS: [&str; 2] = ["x", "y"];

/// One worker, with one writer or reader and one call at a time.
struct Actor {
    host: usize,
    worker: WorkerId,
    cursor: Option<&'static str>,
    /// The values that it has yet to append. It holds them until it goes.
    values: Vec<Handle>,
    calls: u64,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Opening,
    Appending(Handle),
    Reading,
    Doing(Handle),
    Closing,
    Gone,
}

#[derive(Default)]
struct Record {
    confirmed: BTreeMap<u64, Handle>,
    /// Each item that any reader got.
    lent: BTreeMap<u64, Handle>,
    done: BTreeSet<(&'static str, Handle)>,
    /// Their readers went before they had an answer.
    maybe_done: BTreeSet<(&'static str, Handle)>,
    waits_for_room: usize,
    second_attempts: usize,
}

impl Actor {
    fn start(hosts: &mut Hosts, host: usize, cursor: Option<&'static str>) -> Option<Self> {
        hosts.all[host].id()?;
        let worker = hosts.all[host].node_mut().add_worker();
        Some(Self { host, worker, cursor, values: Vec::new(), calls: 0, state: State::Opening })
    }

    fn open(mut self, hosts: &mut Hosts) -> Self {
        let (name, is_named) = ("s".into(), false);
        let terms =
            Terms { keep: 3, cursors: CURSORS.map(String::from).into(), ..Terms::default() };
        let request = match self.cursor {
            None => Ask::OpenWriter { name, terms, is_named },
            Some(cursor) => {
                Ask::OpenReader { name, cursor: Some(cursor.into()), hold: 1, is_named }
            }
        };
        self.ask(hosts, State::Opening, request, Vec::new());
        self
    }

    fn ask(&mut self, hosts: &mut Hosts, state: State, request: Ask, handles: Vec<Handle>) {
        self.state = state;
        self.call(hosts, Call::Ask { party: 1, request, handles });
    }

    fn call(&mut self, hosts: &mut Hosts, call: Call) {
        let Station { host, publications, streaming, .. } = &mut hosts.all[self.host];
        self.calls += 1;
        streaming.call((host, publications), (self.worker, CallId(self.calls)), call).unwrap();
    }

    fn on_reply(&mut self, hosts: &mut Hosts, reply: Result<Reply, Failure>, record: &mut Record) {
        let Ok(Reply { answer, object, .. }) = reply else {
            assert!(matches!(reply, Err(Failure::NotSaved(_))), "{reply:?} while {:?}", self.state);
            return self.go_on(hosts);
        };
        match (self.state, answer, object) {
            (_, Answer::Waiting, _) => {
                record.waits_for_room += usize::from(self.cursor.is_none());
                return self.call(hosts, Call::Await { party: 1 });
            }
            (State::Opening, Answer::Opened { .. }, _) => {}
            (State::Appending(value), Answer::Appended(number), _) => {
                assert_eq!(
                    record.confirmed.insert(number, value),
                    None,
                    "{number} was given twice"
                );
            }
            (State::Reading, Answer::Lent(loan), Some((Object::Value(value), _))) => {
                assert_eq!(*record.lent.entry(loan.number).or_insert(value), value);
                let is_done = record.done.contains(&(self.cursor.unwrap(), value));
                assert!(!is_done, "an item was lent after it was done");
                record.second_attempts += usize::from(loan.attempt > 1);
                let done = Ask::Done { loan: loan.read, state: None };
                return self.ask(hosts, State::Doing(value), done, Vec::new());
            }
            (State::Doing(value), Answer::Done, _) => {
                assert!(
                    record.done.insert((self.cursor.unwrap(), value)),
                    "an item was done twice"
                );
            }
            (State::Reading, Answer::End | Answer::WriterDied(_), _) | (State::Closing, ..) => {
                return self.die(hosts, record);
            }
            other => panic!("{other:?}"),
        }
        self.go_on(hosts);
    }

    fn go_on(&mut self, hosts: &mut Hosts) {
        match (self.cursor, self.values.pop()) {
            (Some(_), _) => {
                self.ask(
                    hosts,
                    State::Reading,
                    Ask::Read { read: self.calls, told: 0 },
                    Vec::new(),
                );
            }
            (None, Some(value)) => {
                let append = Ask::Append { object: Object::Value(value), step: None };
                self.ask(hosts, State::Appending(value), append, vec![value]);
            }
            (None, None) => self.ask(hosts, State::Closing, Ask::Close, Vec::new()),
        }
    }

    fn die(&mut self, hosts: &mut Hosts, record: &mut Record) {
        if let State::Doing(value) = std::mem::replace(&mut self.state, State::Gone) {
            record.maybe_done.insert((self.cursor.unwrap(), value));
        }
        let Station { host, publications, streaming, .. } = &mut hosts.all[self.host];
        if host.node().is_some_and(|node| node.id() == self.worker.node) {
            streaming.release(host, publications, self.worker);
            host.node_mut().unwrap().remove_worker(self.worker);
        }
    }
}

fn act(hosts: &mut Hosts, actors: &mut Vec<Actor>, record: &mut Record) {
    for actor in actors.iter_mut() {
        if hosts.all[actor.host].id() != Some(actor.worker.node) {
            actor.die(hosts, record);
        }
    }
    for index in 0..HOSTS {
        while let Station { host, publications, streaming, .. } = &mut hosts.all[index]
            && let Some(((worker, _), reply)) = streaming.poll_reply(host, publications)
        {
            let actor = actors.iter_mut().find(|it| it.worker == worker && it.state != State::Gone);
            actor.into_iter().for_each(|actor| actor.on_reply(hosts, reply.clone(), record));
        }
    }
    actors.retain(|actor| actor.state != State::Gone);
    let is_finished = |value: &Handle| {
        let has = |it: &BTreeSet<_>, cursor| it.contains(&(cursor, *value));
        let is_doing = |cursor| {
            actors.iter().any(|it| (it.cursor, it.state) == (Some(cursor), State::Doing(*value)))
        };
        CURSORS
            .iter()
            .all(|it| has(&record.done, *it) || has(&record.maybe_done, *it) || is_doing(it))
    };
    for value in record.confirmed.values().filter(|value| !is_finished(value)) {
        for keeper in &hosts.group(*value).keepers {
            let store = hosts.view().profile_of(*keeper).unwrap().store;
            let kept = hosts.published_on(store as usize - 1);
            assert!(kept.contains(&value.value), "{keeper} lacks an item that is still to be done");
        }
    }
}

fn queue_under_faults(settings: &Settings, seed: u64) -> Record {
    let mut state = seed;
    let mut below = |limit: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % limit
    };
    let (mut hosts, mut record) = (Hosts::with(HOSTS, settings), Record::default());
    let mut actors = Vec::from_iter((0..HOSTS).filter_map(|it| Actor::start(&mut hosts, it, None)));
    for writer in &mut actors {
        let node = hosts.all[writer.host].node_mut();
        (0..8).for_each(|n| node.put(writer.worker, CallId(1000 + n), 1000).unwrap());
        hosts.run(seconds(1));
        writer.values.extend(hosts.all[writer.host].events.drain(..).filter_map(|it| match it {
            Event::Done { result: Ok(Outcome::Handle(handle)), .. } => Some(handle),
            _ => None,
        }));
    }
    actors = actors.into_iter().map(|writer| writer.open(&mut hosts)).collect();
    hosts.all[seed as usize % HOSTS].takes_snapshots = true;
    for _ in 0..150 {
        let (one, other, cursor) = (below(HOSTS), below(HOSTS), Some(CURSORS[below(2)]));
        match below(24) {
            0..4 => {
                actors.extend(Actor::start(&mut hosts, one, cursor).map(|it| it.open(&mut hosts)))
            }
            4..=6 if !actors.is_empty() => {
                let victim = below(actors.len());
                if actors[victim].cursor.is_some() || below(4) == 0 {
                    actors.remove(victim).die(&mut hosts, &mut record);
                }
            }
            8 => _ = hosts.cut_from_log.insert(one),
            9 => hosts.cut(one, other),
            10 => hosts.pause_for([one], STEP * below(160) as u32),
            11 if below(8) == 0 => hosts.pause_for([one], seconds(35)),
            12 => hosts.pause_leader(STEP * below(80) as u32),
            13 => hosts.elect(STEP * below(40) as u32),
            _ => hosts.heal(),
        }
        hosts.run_watching(STEP * below(4) as u32, |hosts| act(hosts, &mut actors, &mut record));
    }
    hosts.heal();
    hosts.run(seconds(5));
    for cursor in CURSORS {
        actors.extend(Actor::start(&mut hosts, 0, Some(cursor)).map(|it| it.open(&mut hosts)));
    }
    hosts.run_watching(seconds(20), |hosts| act(hosts, &mut actors, &mut record));

    assert!(actors.is_empty(), "seed {seed}: somebody waits for ever");
    for (number, value) in &record.confirmed {
        assert_eq!(record.lent.get(number), Some(value), "seed {seed}: an item was lost");
        for key in CURSORS.map(|cursor| (cursor, *value)) {
            let is_done = record.done.contains(&key) || record.maybe_done.contains(&key);
            assert!(is_done, "seed {seed}: an item was lost");
        }
    }
    let names = &hosts.log.table.published;
    assert_eq!(names.intents().chain(names.discards()).next(), None, "seed {seed}");
    assert!(hosts.all.iter().all(|it| it.publications.is_idle() && it.streaming.is_idle()));
    let kept: BTreeSet<_> = (0..HOSTS).flat_map(|index| hosts.published_on(index)).collect();
    let newest = record.lent.last_key_value().map(|(_, it)| it.value);
    assert_eq!(Vec::from_iter(kept), Vec::from_iter(newest), "seed {seed}: only the newest stays");
    record
}

#[test]
fn under_random_faults_each_cursor_does_each_confirmed_item_once_and_nothing_else_stays() {
    let seeds = std::env::var("STREAM_SEEDS").map_or(60, |count| count.parse().unwrap());
    let records = Vec::from_iter((0..seeds).map(|it| queue_under_faults(&Settings::default(), it)));
    let counts: [fn(&Record) -> usize; 4] = [
        |it| it.done.len(),
        |it| it.maybe_done.len(),
        |it| it.waits_for_room,
        |it| it.second_attempts,
    ];
    for (case, count) in counts.into_iter().enumerate() {
        assert!(records.iter().any(|record| count(record) > 0), "no seed reached case {case}");
    }
}

#[test]
fn an_item_that_ends_with_its_first_cursor_is_missed_by_its_keepers() {
    shows(Flaw::EndItemAtFirstDone, "lacks an item", |settings| {
        (0..4).for_each(|seed| _ = queue_under_faults(settings, seed));
    });
}

/// Host 0 has written the stream `s`, and each item has a value of every host.
fn with_a_long_stream(count: usize, items: u64) -> Hosts {
    let mut hosts = Hosts::with(count, &Settings { copies: 1, ..Settings::default() });
    let handles = Vec::from_iter((0..count).map(|index| hosts.put(index)));
    (1..count).for_each(|index| hosts.send(index, 0, &[handles[index]], Vec::new()));
    hosts.run(seconds(1));
    let mut calls = 0;
    let mut ask_all = |hosts: &mut Hosts, request: Ask, handles: &[Handle]| {
        for party in 0..items {
            let Station { host, publications, streaming, .. } = &mut hosts.all[0];
            let call = Call::Ask { party, request: request.clone(), handles: handles.into() };
            calls += 1;
            streaming.call((host, publications), (worker(0), CallId(calls)), call).unwrap();
        }
        hosts.run(seconds(3));
    };
    let terms = Terms { keep: items as u32, cursors: vec!["x".into()], ..Terms::default() };
    ask_all(&mut hosts, Ask::OpenWriter { name: "s".into(), terms, is_named: false }, &[]);
    ask_all(&mut hosts, Ask::Append { object: Object::Value(handles[0]), step: None }, &handles);
    assert_eq!(tickets(&hosts), items as usize);
    hosts
}

fn tickets(hosts: &Hosts) -> usize {
    hosts.all[1].host.kept_tickets().len()
}

#[test]
fn a_long_stream_that_is_unpublished_is_ended_a_slice_at_a_time() {
    let mut hosts = with_a_long_stream(3, 6000);
    let (mut left, mut most_at_once) = (tickets(&hosts), 0);
    hosts.change(0, "s", None);
    hosts.run_watching(seconds(3), |hosts| {
        most_at_once = most_at_once.max(std::mem::replace(&mut left, tickets(hosts)) - left);
    });
    assert!(most_at_once <= 3000, "{most_at_once} were ended at once");
    assert_eq!((left, hosts.log.table.published.discards().count()), (0, 0));
}

/// What is left of bug 6026. Slow answers stand for busy hosts, so that far fewer items show it.
#[test]
#[should_panic(expected = "still held after 15 s")]
fn a_long_stream_of_many_groups_is_ended_within_15_s() {
    let mut hosts = with_a_long_stream(20, 15_000);
    hosts.change(0, "s", None);
    hosts.run_far_from(0, STEP * 20, seconds(15));
    let late = tickets(&hosts);
    hosts.run(seconds(3));
    assert_eq!(tickets(&hosts), 0, "they were never ended");
    assert_eq!(late, 0, "still held after 15 s");
}
