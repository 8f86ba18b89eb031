//! A host returns with a copy. If that value had been freed, no load may revive it. If it had only
//! been lost, no valid ticket may be refused it.

use super::*;

/// The worker's node is expelled while only its reusable ticket holds the value, which is then freed.
/// Returns the ticket, and a worker on the host that has come back and has yet to offer its copy.
fn return_with_freed(k: &mut Cluster, o: WorkerId, handle: Handle) -> (Ticket, WorkerId) {
    let ticket = k.make_ticket(o, TicketKind::Reusable, handle);
    k.drop(o, handle);
    k.expel(o);
    k.settle();
    assert_eq!(k.copies(handle), []);
    k.step(Step::Return(o.node));
    k.settle();
    (ticket, newest(k))
}

/// The loader is listed, and the owner takes the returning host's offer, all before the load's question.
fn revive(k: &mut Cluster, loader: WorkerId, ticket: &Ticket, back: WorkerId) {
    let owner = k.view().owner_of(ticket.handles[0].value).unwrap();
    k.begin(loader, Op::Load(ticket.clone()));
    k.step(Step::Deliver(loader.node, owner));
    while !k.has_bytes(owner, ticket.handles[0].value) {
        k.step(Step::Timer(back.node));
        k.settle_only(|step| *step != Step::Deliver(loader.node, owner));
    }
}

#[test]
fn a_late_load_does_not_revive_a_value_whose_group_is_about_to_be_retired() {
    let (mut k, [o, b, _c, a]) = cluster();
    let v = k.put(o, &[]);
    let (ticket, back) = return_with_freed(&mut k, o, v);
    k.step(Step::Propose(b.node));
    revive(&mut k, a, &ticket, back);
    k.settle();
    k.step(Step::Commit);
    assert_eq!(k.result(a), Some(Err(Reason::Expired)));
    k.assert_all_freed();
}

#[test]
fn nor_a_container_once_its_backup_has_taken_over() {
    let (mut k, [o, b, p, _q, _r, a]) = cluster();
    let (outer, _) = nest(&mut k, o, p);
    let (ticket, back) = return_with_freed(&mut k, o, outer);
    revive(&mut k, a, &ticket, back);
    k.step(Step::Drain(b.node));
    while k.view().owner_of(outer.value) == Some(b.node) {
        k.settle_only(|step| !matches!(step, Step::Deliver(from, _) if *from == a.node));
        let owners = [Step::Propose(b.node), Step::Commit];
        owners.into_iter().for_each(|step| k.step(step));
    }
    catch_up(&mut k);
    assert_eq!(k.result(a), Some(Err(Reason::Expired)));
    k.assert_all_freed();
}

#[test]
fn nor_a_carried_container_from_the_returning_hosts_own_copy() {
    let (mut k, [o, _b, p, _q]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let carried = Handle { carried: true, ..outer };
    k.fetch(o, outer).unwrap();
    k.drop(o, inner);
    let ticket = k.make_ticket(o, TicketKind::Reusable, outer);
    k.carry(o, outer);
    let addressed = k.make_ticket(o, TicketKind::Addressed(vec![o]), carried);
    k.expel(o);
    k.settle();
    assert_eq!(k.copies(inner), []);
    k.step(Step::Return(o.node));
    k.settle();
    for late in [addressed, ticket] {
        assert_eq!(k.call(newest(&k), Op::Load(late)), Err(Reason::Expired));
    }
    k.assert_all_freed();
}

#[test]
fn a_witness_does_not_bring_back_a_half_cancelled_ticket_without_the_contents() {
    let (mut k, [o, b, witness, _q, p, _r]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = leave_in_ticket(&mut k, o, outer);
    k.expel(b);
    k.install(o);
    k.begin(o, Op::Cancel(ticket.clone()));
    k.settle_only(
        |step| !matches!(*step, Step::Deliver(from, to) if from == o.node && to != p.node),
    );
    k.expel(o);
    catch_up(&mut k);
    bring_back(&mut k, b);
    assert_eq!(k.call(witness, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_whole(&mut k, witness, &[outer, inner]);
}

#[test]
fn a_container_comes_back_whole_though_the_contents_owner_had_just_been_named_its_backup() {
    for backup_of_contents in [2, 1] {
        let mut k = Cluster::lean(3, &[[1, 2], [3, backup_of_contents]], Settings::default());
        let [o, b, p] = k.workers();
        let (outer, inner) = nest(&mut k, o, p);
        let ticket = leave_in_ticket(&mut k, o, outer);
        // The witness gets all that the owner sends after the cancel, and the backup nothing.
        k.begin(o, Op::Cancel(ticket.clone()));
        k.deliver(o, p);
        k.expel(o);
        k.install(b);
        k.settle_with_slow_link(b, p);
        k.expel(b);
        catch_up(&mut k);
        assert_eq!(k.copies(inner), [p.node]);
        bring_back(&mut k, b);
        assert_eq!(k.call(p, Op::Load(ticket)), Ok(Outcome::Nothing), "{backup_of_contents}");
        assert_whole(&mut k, p, &[outer, inner]);
    }
}

/// `holder` holds a value that was lost with both its keepers, and has come back.
fn lost_and_found(k: &mut Cluster, keepers: [WorkerId; 2], holder: WorkerId) -> Handle {
    let v = k.put_for(keepers[0], holder);
    keepers.into_iter().for_each(|keeper| k.expel(keeper));
    catch_up(k);
    bring_back(k, keepers[0]);
    assert!(!k.view().group_of(v.value).unwrap().keepers.contains(&holder.node));
    v
}

#[test]
fn a_new_reusable_ticket_for_a_value_that_came_back_loads_at_once() {
    let (mut k, [o, b, _p, a, _q, _r]) = cluster();
    let (v, c) = (lost_and_found(&mut k, [o, b], a), newest(&k));
    let ticket = k.ticket(a, TicketKind::Reusable, v);
    let no_window_ends = |step: &Step| !matches!(step, Step::Flush(..));
    k.begin(a, Op::MakeTicket(ticket.clone(), None));
    k.settle_only(no_window_ends);
    k.begin(c, Op::Load(ticket));
    k.settle_only(no_window_ends);
    assert_eq!([k.result(a), k.result(c)], [(); 2].map(|()| Some(Ok(Outcome::Nothing))));
}

#[test]
fn a_new_owner_puts_off_its_answer_until_the_tickets_maker_has_reported() {
    let (mut k, [o, b, _p, a, _q, _r]) = cluster();
    let (v, c) = (lost_and_found(&mut k, [o, b], a), newest(&k));
    let ticket = k.make_ticket(a, TicketKind::Reusable, v);
    k.step(Step::Expel(k.view().owner_of(v.value).unwrap()));
    k.settle_without(a);
    k.begin(c, Op::Load(ticket));
    k.settle_without(a);
    assert_eq!(k.result(c), None);
    k.settle();
    assert_eq!(k.result(c), Some(Ok(Outcome::Nothing)));
}

#[test]
fn a_reusable_ticket_whose_value_is_lost_has_not_expired() {
    let (mut k, [o, b, _p, _q, c, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.make_ticket(a, TicketKind::Reusable, v);
    cut_off(&mut k, [o, b]);
    assert_eq!(k.call(c, Op::Load(ticket.clone())), Err(Reason::ValueLost));
    bring_back(&mut k, b);
    assert_eq!(k.call(c, Op::Load(ticket)), Ok(Outcome::Nothing));
}

#[test]
fn an_operators_cancel_frees_no_contents_before_the_new_backup_has_heard() {
    let (mut k, [o, b]) = cluster();
    let (outer, inner) = nest(&mut k, o, b);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.drop(o, outer);
    k.step(Step::Join);
    let [_, _, a] = k.workers();
    k.expel(b);
    k.settle_with_slow_link(o, a);
    k.step(Step::Sweep(ticket.id));
    k.settle_with_slow_link(o, a);
    assert!(k.copies(inner).contains(&o.node));
    k.assert_all_freed();
}

#[test]
fn an_operators_cancel_is_unconfirmed_until_the_new_backup_has_heard() {
    for is_cancelled_first in [true, false] {
        let (mut k, [o, b, a]) = cluster();
        let v = k.put(o, &[]);
        let ticket = leave_in_ticket(&mut k, o, v);
        let sweep = [Step::Sweep(ticket.id), Step::Expel(b.node)];
        k.step(sweep[usize::from(!is_cancelled_first)].clone());
        k.settle_only(|step| matches!(step, Step::Install(..)));
        k.step(sweep[usize::from(is_cancelled_first)].clone());
        k.settle_with_slow_link(o, a);
        assert!(!k.node(o.node).has_confirmed_end_of(ticket.id), "{is_cancelled_first}");
        k.come_to_rest();
        assert!(k.node(o.node).has_confirmed_end_of(ticket.id));
    }
}

#[test]
fn the_entry_of_a_ticket_that_has_ended_does_not_vouch_for_a_freed_container() {
    let (mut k, [o, b, p, _q, maker, a, c]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, maker, outer);
    k.expel(b);
    k.come_to_rest();
    // The addressee's add is slow, and the ticket ends before it arrives.
    let ticket = k.ticket(maker, TicketKind::Addressed(vec![a]), outer);
    k.begin(maker, Op::MakeTicket(ticket.clone(), None));
    k.settle_with_slow_link(a, o);
    k.drop(maker, outer);
    k.begin(maker, Op::Cancel(ticket.clone()));
    k.settle_with_slow_link(a, o);
    // The add arrives without its delete, and a host returns with the container.
    while !k.listed(outer).contains(&(a.node, Holder::Ticket(a.index))) {
        k.step(Step::Deliver(a.node, o.node));
    }
    k.step(Step::Return(b.node));
    let is_not_as = |step: &Step| !matches!(*step, Step::Deliver(from, _) if from == a.node);
    k.settle_only(is_not_as);
    k.step(Step::Timer(newest(&k).node));
    k.settle_only(is_not_as);
    k.begin(c, Op::Load(ticket));
    k.settle_only(is_not_as);
    assert_eq!(k.result(c), Some(Ok(Outcome::Nothing)));
    assert_whole(&mut k, c, &[outer, inner]);
}
