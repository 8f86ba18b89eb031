//! Old records of a published name that are put back at the worst moment.

use moorings_model::{Station, profile};
use moorings_protocol::{
    CallId, Change, ClusterId, Event, GroupId, Handle, NODE_ITSELF, NodeId, Outcome, Reason,
    Settings, TicketId, ValueId, View, WorkerId,
    published::{
        Action, Failure, KeepersTask, Kept, Label, Proposal, PublishedTicket, Record, Removal,
        Removals, Reply, Transaction,
    },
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
fn a_restore_leaves_no_intent_of_an_edition_that_was_removed() {
    let (mut publish, _, intent) = confirmed();
    let view = View::empty(ClusterId(1), &Settings::default());
    let mut restored =
        intent.without(&Removals::from_iter([Removal::Edition(ID, None, 0)]), &[], &view);
    while step(&mut publish, &mut restored).is_some() {}
    assert!(restored.current().is_none() && restored.unpublished().eq([ID]));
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

/// Publishes a body in this group, or else unpublishes, to the end. Gives what the keepers then have.
fn change(record: &mut Record, serial: u64, group: Option<GroupId>) -> Vec<Kept> {
    let body = |group| Handle { value: ValueId::new(group, 1), size: 1, is_body: false };
    let proposal = Proposal { handles: Vec::from_iter(group.map(body)), ..Proposal::default() };
    let mut change = Transaction::new(TicketId { serial, ..ID }, proposal, &Settings::default());
    while change.action(1).is_some() {
        match change.is_about_to_end_a_ticket() {
            true => change.on_reply(Reply::Keepers(Ok(()))),
            false => _ = step(&mut change, record),
        }
    }
    let label = Label { name: String::new(), confirmed: record.current().cloned() };
    Vec::from_iter(record.current().map(|it| Kept { ticket: it.ticket.clone(), label }))
}

/// A name is unpublished after a backup, and perhaps published anew. The keeper of its old object dies.
/// Gives the record, and what a restore makes of the backup.
fn restore_after_an_unpublish(is_published_anew: bool) -> (Record, Record) {
    let view = View::empty(ClusterId(1), &Settings { copies: 1, ..Settings::default() });
    let view = view.after([0, 1].map(|number| Change::Join(profile(number))));
    let view = view.after([1, 2].map(|node| Change::Open(vec![NodeId(node)])));
    let group_of =
        |node| view.groups.iter().find(|it| it.1.keepers == [NodeId(node)]).map(|it| *it.0);
    let mut record = Record::default();
    (1..4).for_each(|serial| _ = change(&mut record, serial, group_of(1)));
    let backup = record.clone();
    change(&mut record, 4, None);
    let kept = if is_published_anew { change(&mut record, 5, group_of(2)) } else { Vec::new() };
    (record, backup.restored(&kept, &view.after([Change::Dead(NodeId(1))]), &[].into()))
}

/// What is left of bug 242.
#[test]
#[should_panic(expected = "the name is back")]
fn a_restore_brings_back_no_unpublished_name_whose_keepers_have_died() {
    let (_, restored) = restore_after_an_unpublish(false);
    assert!(restored.current().is_none(), "the name is back");
}

#[test]
fn a_restore_prefers_a_name_that_was_published_anew_to_its_lost_edition_in_a_backup() {
    let (record, restored) = restore_after_an_unpublish(true);
    assert!(restored.current().is_some() && !restored.has_attempts());
    assert_eq!(restored.current(), record.current());
}

#[test]
fn the_old_edition_stays_until_a_sweep_has_had_the_new_one_confirmed() {
    let mut record = Record::default();
    change(&mut record, 7, Some(GroupId(1)));
    let proposal = Proposal { handles: vec![body()], ..Proposal::default() };
    let mut transaction = Transaction::new(ID, proposal, &Settings::default());
    for _ in ["the publisher", "a sweep"] {
        while !transaction.is_about_to_confirm() {
            step(&mut transaction, &mut record).unwrap();
        }
        transaction.on_reply(Reply::Keepers(Err(Reason::Down)));
        while step(&mut transaction, &mut record).is_some() {}
        assert!(record.committed().eq([ID]));
        transaction = Transaction::sweep(ID, &record, &Settings::default());
    }
}

#[test]
fn a_commit_that_got_no_answer_and_left_no_trace_is_ended_only_if_nobody_has_it_confirmed() {
    let proposal = Proposal { handles: vec![body()], ..Proposal::default() };
    let mut publish = Transaction::new(ID, proposal, &Settings::default());
    let mut record = Record::default();
    while !matches!(publish.action(1), Some(Action::Swap { to, .. }) if to.current().is_some()) {
        step(&mut publish, &mut record);
    }
    publish.on_reply(Reply::Failed);
    publish.on_reply(Reply::Record(Record::default()));
    assert!(publish.is_about_to_end_a_possible_edition());

    let mut unheard = publish.clone();
    unheard.on_heard(None);
    assert_eq!(unheard.action(1), None);
    publish.on_heard(Some(&[].into()));
    assert!(publish.is_about_to_end_a_ticket() && !publish.is_about_to_end_a_possible_edition());
}

#[test]
fn a_sweep_closes_no_discard_that_a_later_restore_has_left_under_the_same_id() {
    let view = View::empty(ClusterId(1), &Settings::default());
    let [first, second] = [1, 2].map(|serial| {
        let ticket = PublishedTicket { id: TicketId { serial, ..ID }, groups: [GroupId(1)].into() };
        let kept = Kept { ticket, label: Label { name: "state".into(), confirmed: None } };
        Record::default().restored(&[kept], &view, &[].into())
    });
    let orphan = TicketId { maker: WorkerId { node: NodeId(0), index: 0 }, serial: 0 };
    let mut sweep = Transaction::sweep(orphan, &first, &Settings::default());
    sweep.on_reply(Reply::Record(first));
    assert!(sweep.is_about_to_end_a_ticket());
    sweep.on_reply(Reply::Keepers(Ok(())));

    let mut record = second.clone();
    while step(&mut sweep, &mut record).is_some() {}
    assert_eq!(record, second);
}

#[test]
fn a_restore_ends_a_removed_edition_in_the_groups_of_all_its_keepers() {
    let view = View::empty(ClusterId(1), &Settings::default());
    let found = [1, 2].map(|group| Kept {
        ticket: PublishedTicket { id: ID, groups: [GroupId(group)].into() },
        label: Label { name: "state".into(), confirmed: None },
    });
    let removals = Removals::from_iter([Removal::Edition(ID, None, 0)]);
    let record = Record::default().without(&removals, &found, &view);
    let mut sweep =
        Transaction::sweep(record.committed().next().unwrap(), &record, &Settings::default());
    sweep.on_reply(Reply::Record(record));
    let whole = PublishedTicket { id: ID, groups: [GroupId(1), GroupId(2)].into() };
    assert_eq!(sweep.action(1), Some(Action::Keepers(KeepersTask::End(whole))));
}
