//! Old records of a published name that are put back at the worst moment.

use moorings_model::Station;
use moorings_protocol::{
    CallId, Event, Handle, NODE_ITSELF, NodeId, Outcome, Reason, Settings, TicketId, WorkerId,
    published::{Action, Failure, KeepersTask, Proposal, Record, Reply, Transaction},
};

const ID: TicketId =
    TicketId { maker: WorkerId { node: NodeId(1), index: NODE_ITSELF }, serial: 1 };

fn body() -> Handle {
    let (mut stations, _) = Station::joined(1, &Settings { copies: 1, ..Settings::default() });
    let worker = stations[0].node_mut().add_worker();
    stations[0].node_mut().put(worker, CallId(0), 1000).unwrap();
    stations[0].take_events();
    match stations[0].events.pop() {
        Some(Event::Done { result: Ok(Outcome::Handle(handle)), .. }) => handle,
        other => panic!("a put ended with {other:?}"),
    }
}

/// Does the next action, if there is one, and fails if that frees the object.
fn step(transaction: &mut Transaction, record: &mut Record) -> Option<Action> {
    let action = transaction.action(1)?;
    transaction.on_reply(match &action {
        Action::Read => Reply::Record(record.clone()),
        Action::Swap { from, .. } if from != record => Reply::Conflict,
        Action::Swap { to, .. } => {
            *record = to.clone();
            Reply::Record(to.clone())
        }
        Action::Keepers(KeepersTask::End(ticket)) => panic!("{ticket:?} was ended"),
        Action::Keepers(_) => Reply::Keepers(Ok(())),
        Action::CheckName(..) => Reply::HasName(true),
    });
    Some(action)
}

/// A publish that has just been confirmed, its record now, and the record that showed its intent.
fn confirmed() -> (Transaction, Record, Record) {
    let proposal = Proposal { handles: vec![body()], ..Proposal::default() };
    let mut publish = Transaction::new(ID, proposal, &Settings::default());
    let (mut record, mut intent) = (Record::default(), Record::default());
    loop {
        match step(&mut publish, &mut record).unwrap() {
            Action::Keepers(KeepersTask::Save { .. }) => intent = record.clone(),
            Action::Keepers(_) => return (publish, record, intent),
            _ => {}
        }
    }
}

#[test]
fn a_sweep_that_found_a_publish_committed_does_not_undo_it() {
    let (_, found, intent) = confirmed();
    for mut old in [intent.voiding(ID), intent] {
        let mut sweep = Transaction::sweep(ID, &found, &Settings::default());
        while step(&mut sweep, &mut old).is_some() {}
    }
}

#[test]
fn a_publisher_that_gives_up_does_not_undo_what_it_has_confirmed() {
    let (mut publish, _, mut intent) = confirmed();
    publish.abandon();
    while step(&mut publish, &mut intent).is_some() {}
}

#[test]
fn a_publisher_that_finds_its_record_deleted_frees_nothing() {
    let (mut publish, ..) = confirmed();
    while step(&mut publish, &mut Record::default()).is_some() {}
    assert_eq!(publish.verdict(), Some(Err(Failure::Unknown)));
}

#[test]
fn a_publish_that_no_keeper_has_confirmed_is_not_called_a_success() {
    let proposal = Proposal { handles: vec![body()], ..Proposal::default() };
    let mut publish = Transaction::new(ID, proposal, &Settings::default());
    let mut record = Record::default();
    while !publish.is_about_to_confirm() {
        step(&mut publish, &mut record);
    }
    publish.on_reply(Reply::Keepers(Err(Reason::Down)));
    while step(&mut publish, &mut record).is_some() {}
    assert_eq!(publish.verdict(), Some(Err(Failure::Unknown)));
}
