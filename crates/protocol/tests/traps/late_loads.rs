//! A host returns with a copy. If that value has been called gone, no load may revive it. If its
//! group was only down, no valid ticket may be refused it.

use super::*;

/// The worker's node is expelled while only its reusable ticket holds the value, which is then freed.
/// Returns the ticket, and a worker on the host that has come back and still has its copy.
fn return_with_freed(k: &mut Cluster, o: WorkerId, handle: Handle) -> (Ticket, WorkerId) {
    let ticket = k.make_ticket(o, TicketKind::Reusable, handle);
    k.drop(o, handle);
    k.expel(o);
    k.settle();
    assert_eq!(k.copies(handle), []);
    let back = come_back(k, o);
    k.settle_with_slow_link(owner(k, handle), back);
    assert_eq!(k.copies(handle), [back.node]);
    (ticket, back)
}

#[test]
fn a_late_load_does_not_revive_a_value_whose_group_is_about_to_be_retired() {
    let (mut k, [o, b, _c, a]) = cluster();
    let v = k.put(o, &[]);
    let (ticket, back) = return_with_freed(&mut k, o, v);
    k.step(Step::Propose(b.node, Health::default()));
    k.begin(a, Op::Load(ticket));
    k.settle_with_slow_link(b, back);
    assert_eq!(k.result(a), None);
    k.settle();
    k.step(Step::Commit);
    assert_eq!(k.result(a), Some(Err(Reason::Expired)));
    k.assert_all_freed();
}

#[test]
fn a_late_load_does_not_revive_a_container_whose_group_changes_hands() {
    for is_drained in [true, false] {
        let (mut k, [o, b, p, _q, _r, a]) = lean(&[[1, 2], [3, 4]]);
        let (outer, _) = nest(&mut k, o, p);
        let (ticket, back) = return_with_freed(&mut k, o, outer);
        k.begin(a, Op::Load(ticket));
        k.step(Step::Deliver(a.node, b.node));
        if is_drained {
            k.step(Step::Drain(b.node));
            k.repair_only(|step| !matches!(step, Step::Deliver(from, _) if *from == a.node));
        } else {
            assert!(k.grant(back, &silence_of(b)));
        }
        assert_ne!(k.view().owner_of(outer.value), Some(b.node));
        catch_up(&mut k);
        assert_eq!(k.result(a), Some(Err(Reason::Expired)));
        k.assert_all_freed();
    }
}

#[test]
fn a_late_load_does_not_revive_a_container_from_the_returning_hosts_own_copy() {
    let (mut k, [o, b, p, _q]) = lean(&[[1, 2], [3, 4]]);
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = k.make_ticket(o, TicketKind::Reusable, outer);
    let addressed = k.make_ticket(o, TicketKind::Addressed(vec![o]), outer);
    k.expel(o);
    k.settle();
    assert_eq!(k.copies(inner), []);
    let back = come_back(&mut k, o);
    k.begin(back, Op::Load(addressed));
    k.settle_with_slow_link(b, back);
    assert_eq!((k.result(back), k.copies(outer)), (None, vec![back.node]));
    k.settle();
    assert_eq!(k.result(back), Some(Err(Reason::Expired)));
    assert_expired(&mut k, back, ticket);
}

#[test]
fn a_half_cancelled_ticket_does_not_come_back_without_the_contents() {
    let (mut k, [o, b, a, _q, p, _r]) = lean(&[[1, 2], [5, 6]]);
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
    assert_eq!((k.copies(outer).len(), k.copies(inner).len()), (2, 0));
    assert_expired(&mut k, a, ticket);
}

#[test]
fn a_container_whose_newcomer_owns_its_contents_comes_back_whole_or_not_at_all() {
    for (backup_of_contents, cancels) in [(2, false), (1, false), (2, true), (1, true)] {
        let (mut k, [o, b, p]) = lean(&[[1, 2], [3, backup_of_contents]]);
        let (outer, inner) = nest(&mut k, o, p);
        let ticket = leave_in_ticket(&mut k, o, outer);
        // The contents' owner gets all that is sent after the cancel, and the backup nothing.
        cancels.then(|| k.begin(o, Op::Cancel(ticket.clone())));
        k.deliver(o, p);
        k.expel(o);
        assert_eq!(recruit(&mut k, outer), p);
        k.settle_with_slow_link(b, p);
        k.expel(b);
        catch_up(&mut k);
        bring_back(&mut k, b);
        match cancels {
            true => assert_expired(&mut k, p, ticket),
            false => assert_loads(&mut k, p, ticket, &[outer, inner]),
        }
    }
}

/// `holder` holds a value whose group was down, and has been repaired.
fn down_and_back(k: &mut Cluster, both: [WorkerId; 2], holder: WorkerId) -> Handle {
    let v = k.put_for(both[0], holder);
    both.into_iter().for_each(|keeper| k.expel(keeper));
    catch_up(k);
    bring_back(k, both[0]);
    assert!(!keepers(k, v).contains(&holder));
    v
}

#[test]
fn a_new_reusable_ticket_for_a_value_that_came_back_loads_at_once() {
    let (mut k, [o, b, _p, _q, c, a]) = lean(&[[1, 2]]);
    let v = down_and_back(&mut k, [o, b], a);
    let ticket = k.ticket(a, TicketKind::Reusable, v);
    let no_window_ends = |step: &Step| !matches!(step, Step::Flush(..));
    k.begin(a, Op::MakeTicket(ticket.clone(), None));
    k.settle_only(no_window_ends);
    k.begin(c, Op::Load(ticket));
    k.settle_only(no_window_ends);
    assert_eq!([k.result(a), k.result(c)], [(); 2].map(|()| Some(Ok(Outcome::Nothing))));
}

#[test]
fn a_new_owner_answers_a_load_before_the_tickets_maker_has_reported() {
    let (mut k, [o, b, _p, _q, c, a]) = lean(&[[1, 2]]);
    let v = down_and_back(&mut k, [o, b], a);
    let ticket = k.make_ticket(a, TicketKind::Reusable, v);
    expel_owner(&mut k, v);
    k.settle_without(a);
    k.begin(c, Op::Load(ticket));
    repair_without(&mut k, a);
    assert_eq!(k.result(c), Some(Ok(Outcome::Nothing)));
    k.begin(a, Op::Exit);
    k.assert_last_holder(c, v);
}

#[test]
fn a_reusable_ticket_whose_group_is_down_has_not_expired() {
    let (mut k, [o, b, _p, _q, c, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.make_ticket(a, TicketKind::Reusable, v);
    cut_off(&mut k, [o, b]);
    assert_down(&mut k, c, Op::Load(ticket.clone()));
    bring_back(&mut k, b);
    assert_eq!(k.call(c, Op::Load(ticket)), Ok(Outcome::Nothing));
}

#[test]
fn an_operators_cancel_that_no_other_keeper_has_heard_of_leaves_that_keeper_the_whole_nest() {
    for is_owner_lost in [false, true] {
        let (mut k, [o, b]) = cluster();
        let (outer, inner) = nest(&mut k, o, b);
        let ticket = leave_in_ticket(&mut k, o, outer);
        let a = join(&mut k);
        k.expel(b);
        k.settle_with_slow_link(o, a);
        k.step(Step::Sweep(ticket.id));
        k.settle_with_slow_link(o, a);
        assert!(!k.node(o.node).has_confirmed_end(ticket.id));
        if is_owner_lost {
            k.expel(o);
            bring_back(&mut k, b);
            assert_loads(&mut k, a, ticket, &[outer, inner]);
        }
        k.assert_all_freed();
    }
}

#[test]
fn an_operators_cancel_is_unconfirmed_until_the_new_backup_has_heard() {
    for is_cancelled_first in [true, false] {
        let (mut k, [o, b, a]) = cluster();
        let (_, ticket) = only_in_ticket(&mut k, o);
        let sweep = [Step::Sweep(ticket.id), Step::Expel(b.node)];
        k.step(sweep[usize::from(!is_cancelled_first)].clone());
        k.settle_only(|step| matches!(step, Step::Install(..)));
        k.step(sweep[usize::from(is_cancelled_first)].clone());
        k.repair_only(|step| *step != Step::Deliver(o.node, a.node));
        assert!(!k.node(o.node).has_confirmed_end(ticket.id), "{is_cancelled_first}");
        k.come_to_rest();
        assert!(k.node(o.node).has_confirmed_end(ticket.id));
    }
}

#[test]
fn the_entry_of_a_ticket_that_has_ended_does_not_vouch_for_a_freed_container() {
    let (mut k, [o, b, p, _q, maker, a, c]) = lean(&[[1, 2], [3, 4]]);
    let (outer, _) = nest(&mut k, o, p);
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
    assert_eq!(k.copies(outer), []);
    // The add arrives without its delete, and a host returns with the container.
    k.step(Step::Deliver(a.node, o.node));
    come_back(&mut k, b);
    let is_not_as = |step: &Step| !matches!(*step, Step::Deliver(from, _) if from == a.node);
    k.settle_only(is_not_as);
    k.begin(c, Op::Load(ticket));
    k.settle_only(is_not_as);
    assert_eq!(k.result(c), Some(Err(Reason::Expired)));
    k.assert_all_freed();
}
