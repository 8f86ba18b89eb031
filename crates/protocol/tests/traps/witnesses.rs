//! Both keepers of a container are cut off and expelled, and one returns.

use super::*;

/// Expels the value's keepers, lets the rest do all that they will, and names the backup.
fn cut_off_keepers(k: &mut Cluster, handle: Handle) -> NodeId {
    let keepers = k.view().group_of(handle.value).unwrap().keepers.clone();
    keepers.iter().for_each(|keeper| k.step(Step::Expel(*keeper)));
    k.come_to_rest();
    keepers[1]
}

#[test]
fn the_contents_outlast_the_keepers_even_if_the_holder_was_never_listed() {
    let (mut k, [o, _b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.deliver(o, a);
    let backup = cut_off_keepers(&mut k, outer);
    assert_eq!((k.fetch(a, outer), k.copies(inner).len()), (Err(Reason::ValueLost), 2));
    k.step(Step::Return(backup));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn the_contents_are_freed_when_the_lost_container_is_dropped() {
    let (mut k, [o, _b, p, _q, a]) = cluster();
    let ((dropped, freed), (held, kept)) = (nest(&mut k, o, p), nest(&mut k, o, p));
    [dropped, held].into_iter().for_each(|outer| k.pass(o, a, outer));
    k.settle();
    cut_off_keepers(&mut k, dropped);
    k.drop(a, dropped);
    k.settle();
    assert!(k.copies(freed).is_empty() && !k.copies(kept).is_empty());
    k.drop(a, held);
    k.assert_all_freed();
}

#[test]
fn a_deep_nest_comes_back_though_its_levels_had_the_same_owner() {
    for keeper in 0..2 {
        let (mut k, [o, _b, _p, _q, a]) = cluster();
        let mut nest = vec![k.put(o, &[])];
        for _ in 0..6 {
            nest.insert(0, k.put(o, &nest[..1]));
            k.drop(o, nest[1]);
        }
        k.pass(o, a, nest[0]);
        k.deliver(o, a);
        let keepers = [o.node, cut_off_keepers(&mut k, nest[0])];
        k.step(Step::Return(keepers[keeper]));
        assert_whole(&mut k, a, &nest);
    }
}

#[test]
fn a_witness_stays_one_after_it_has_passed_the_container_on() {
    let (mut k, [o, _b, p, a, c]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    k.pass(a, c, outer);
    k.settle();
    assert_eq!(k.node(c.node).containers_of(inner.value), []);
    let backup = cut_off_keepers(&mut k, outer);
    k.step(Step::Return(backup));
    assert_whole(&mut k, c, &[outer, inner]);
}

#[test]
fn a_loader_becomes_a_witness() {
    let (mut k, [o, _b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.call(a, Op::Load(ticket)).unwrap();
    let backup = cut_off_keepers(&mut k, outer);
    k.step(Step::Return(backup));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn a_new_backup_is_a_witness_until_it_has_its_copy() {
    let (mut k, [o, b, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, a);
    k.expel(b);
    k.install(o);
    k.install(a);
    k.pass(o, a, outer);
    k.deliver(o, a);
    k.expel(o);
    k.install(a);
    k.come_to_rest();
    k.step(Step::Return(b.node));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn a_witness_that_is_lost_is_replaced() {
    let (mut k, [o, _b, p, _q, a, c]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    k.pass(a, c, outer);
    k.settle();
    k.expel(a);
    k.come_to_rest();
    let backup = cut_off_keepers(&mut k, outer);
    k.step(Step::Return(backup));
    assert_whole(&mut k, c, &[outer, inner]);
}

#[test]
fn the_lost_containers_new_owner_is_lost_too() {
    let (mut k, [o, _b, p, _q, a, _r, _s]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    let backup = cut_off_keepers(&mut k, outer);
    let heir = k.view().owner_of(outer.value).unwrap();
    assert_ne!(heir, a.node);
    k.step(Step::Expel(heir));
    k.come_to_rest();
    k.step(Step::Return(backup));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn a_silent_witness_does_not_delay_the_contents() {
    let (mut k, [o, _b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.send(o, a, outer);
    k.settle();
    k.drop(a, outer);
    k.settle();
    k.drop(o, outer);
    k.settle_without(a);
    assert_eq!(k.copies(inner), []);
    k.assert_all_freed();
}

#[test]
fn a_witness_steps_back_once_the_new_owner_has_the_container() {
    let (mut k, [o, _b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    let backup = cut_off_keepers(&mut k, outer);
    assert!(k.listed(inner).contains(&(a.node, Holder::Contained)));
    k.step(Step::Return(backup));
    k.come_to_rest();
    let keepers = &k.view().group_of(outer.value).unwrap().keepers;
    assert!(k.listed(inner).iter().all(|(node, _)| keepers.contains(node)));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn a_container_that_only_an_open_ticket_holds_comes_back_whole() {
    let (mut k, [o, _b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.drop(o, outer);
    k.settle();
    let backup = cut_off_keepers(&mut k, outer);
    assert_eq!(k.call(a, Op::Load(ticket.clone())), Err(Reason::ValueLost));
    k.step(Step::Return(backup));
    k.come_to_rest();
    k.call(a, Op::Load(ticket)).unwrap();
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn cancelling_that_ticket_frees_the_contents_though_no_keeper_returns() {
    for is_before in [true, false] {
        let (mut k, [o, _b, p, _q, a]) = cluster();
        let (outer, _) = nest(&mut k, o, p);
        let ticket = k.make_ticket(o, TicketKind::Open, outer);
        if is_before {
            k.call(o, Op::Cancel(ticket.clone())).unwrap();
        }
        cut_off_keepers(&mut k, outer);
        if !is_before {
            cancel_on_record(&mut k, a, &ticket);
        }
        k.assert_all_freed();
    }
}

#[test]
fn a_ticket_whose_witness_leaves_while_it_is_being_made_waits_for_the_next() {
    let mut k = Cluster::lean(4, &[[1, 2]], Settings::default());
    let [o, _b, first, next] = k.workers();
    let (outer, _) = nest(&mut k, o, o);
    k.begin(o, Op::MakeTicket(k.ticket(o, TicketKind::Open, outer), None));
    k.settle_without(first);
    assert_eq!(k.result(o), None);
    k.expel(first);
    k.install(o);
    k.settle_with_slow_link(o, next);
    assert_eq!(k.result(o), None);
    k.settle();
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
}

#[test]
fn a_dead_workers_ticket_does_not_wait_for_a_silent_witness() {
    let (mut k, [o, b, a]) = cluster();
    let inner = k.put(o, &[]);
    let outer = k.put(o, &[inner]);
    k.begin(o, Op::MakeTicket(k.ticket(o, TicketKind::Open, outer), None));
    let silent = if k.copies(outer).contains(&a.node) { b } else { a };
    k.settle_without(silent);
    assert_eq!(k.result(o), None);
    k.begin(o, Op::Exit);
    k.settle_without(silent);
    assert_eq!(k.copies(outer), []);
    k.assert_all_freed();
}

#[test]
fn a_ticket_whose_end_the_backup_has_not_heard_does_not_bring_back_an_empty_container() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.drop(o, outer);
    k.settle();
    k.begin(o, Op::Cancel(ticket.clone()));
    k.settle_without(b);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    k.settle_without(b);
    assert_eq!(k.copies(inner).len(), 2);
    k.step(Step::Return(b.node));
    k.come_to_rest();
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn nor_does_one_whose_cancel_by_an_operator_reached_only_the_witness() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = leave_in_ticket(&mut k, o, outer);
    let witness = k.node(o.node).witnesses_of(outer.value).next().unwrap();
    k.cancel_on(witness, ticket.id);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    catch_up(&mut k);
    bring_back(&mut k, b);
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn a_ticket_outlasts_its_witness_too_and_so_do_the_contents_if_a_keeper_is_back_in_time() {
    for is_in_time in [true, false] {
        let mut k = Cluster::lean(6, &[[1, 2], [4, 5]], Settings::default());
        let [o, b, witness, p, _q, a] = k.workers();
        let (outer, inner) = nest(&mut k, o, p);
        let ticket = leave_in_ticket(&mut k, o, outer);
        assert!(k.node(o.node).witnesses_of(outer.value).eq([witness.node]));
        [o, b, witness].into_iter().for_each(|lost| k.expel(lost));
        if !is_in_time {
            catch_up(&mut k);
        }
        k.step(Step::Return(o.node));
        catch_up(&mut k);
        assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
        assert_eq!(k.fetch(a, outer), Ok(vec![inner]));
        assert_eq!(k.fetch(a, inner), if is_in_time { Ok(vec![]) } else { Err(Reason::ValueLost) });
        [outer, inner].into_iter().for_each(|handle| k.drop(a, handle));
        k.assert_all_freed();
    }
}

#[test]
fn a_keeper_that_returns_before_the_witness_has_reported_does_not_lose_the_ticket() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.drop(o, outer);
    k.settle();
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    k.step(Step::Return(b.node));
    // The witness is the next member after the keepers.
    k.settle_without(p);
    k.come_to_rest();
    k.call(a, Op::Load(ticket)).unwrap();
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn with_no_third_host_a_new_backup_is_the_witness_until_it_has_its_copy() {
    let (mut k, [o, b]) = cluster();
    let inner = k.put(o, &[]);
    let outer = k.put(o, &[inner]);
    k.drop(o, inner);
    k.expel(b);
    k.step(Step::Join);
    let lacks_outer =
        |step: &Step| !matches!(step, Step::Pull { value, .. } if *value == outer.value);
    k.settle_only(lacks_outer);
    k.begin(o, Op::MakeTicket(k.ticket(o, TicketKind::Open, outer), None));
    k.settle_only(lacks_outer);
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
    k.expel(o);
    k.settle();
    assert_eq!(k.copies(inner).len(), 1);
}

#[test]
fn a_container_that_came_back_takes_a_carried_handle_only_once_its_contents_are_listed() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    k.fetch(a, outer).unwrap();
    k.drop(a, inner);
    k.expel(b);
    k.settle_without(b);
    let carried = k.carry(a, outer);
    k.settle_without(b);
    k.step(Step::Return(b.node));
    let back = WorkerId { node: *k.view().members.keys().last().unwrap(), index: 1 };
    // Its offer must not be answered yet, nor its add for the contents.
    let slow = [Step::Deliver(back.node, p.node), Step::Timer(back.node)];
    k.settle_only(|step| !slow.contains(step));
    k.pass(a, back, carried);
    k.settle_only(|step| !slow.contains(step));
    k.come_to_rest();
    assert_eq!(k.fetch(back, carried), Ok(vec![inner]));
    k.drop(back, carried);
    k.assert_last_holder(back, inner);
}

#[test]
fn with_backups_off_a_slow_witness_does_not_bring_back_a_cancelled_ticket() {
    let mut k = Cluster::new(4, Settings { backups: false, ..Settings::default() });
    let [o, heir, witness, a] = k.workers();
    let (outer, inner) = nest(&mut k, o, a);
    k.pass(o, witness, outer);
    k.settle();
    let ticket = k.make_ticket(witness, TicketKind::Open, outer);
    k.drop(witness, outer);
    k.settle();
    k.expel(o);
    assert_eq!(k.view().owner_of(outer.value), Some(heir.node));
    k.begin(a, Op::Cancel(ticket));
    k.settle_without(witness);
    k.step(Step::Propose(heir.node));
    k.step(Step::Commit);
    k.settle_without(witness);
    assert_eq!(k.result(a), Some(Ok(Outcome::Nothing)));
    k.expel(heir);
    k.install(witness);
    k.settle();
    assert_eq!(k.copies(inner), []);
    k.assert_all_freed();
}

/// The owner has freed a container for a cancel, which waits because the witness has not heard.
fn cancel_behind_witness(k: &mut Cluster, o: WorkerId, witness: WorkerId) -> Ticket {
    let (outer, _) = nest(k, o, witness);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.drop(o, outer);
    k.settle();
    k.begin(o, Op::Cancel(ticket.clone()));
    k.settle_with_slow_link(o, witness);
    assert_eq!((k.result(o), k.copies(outer)), (None, vec![]));
    ticket
}

#[test]
fn a_late_load_does_not_call_a_ticket_expired_while_its_witness_could_bring_it_back() {
    let (mut k, [o, _b, witness, _q, a]) = cluster();
    let ticket = cancel_behind_witness(&mut k, o, witness);
    k.begin(a, Op::Load(ticket));
    k.settle_with_slow_link(o, witness);
    assert_eq!(k.result(a), None);
    k.settle();
    assert_eq!(k.result(a), Some(Err(Reason::Expired)));
    k.assert_all_freed();
}

#[test]
fn a_cancel_still_waits_for_the_witness_when_the_backup_is_replaced() {
    let (mut k, [o, b, witness, _q, _r]) = cluster();
    cancel_behind_witness(&mut k, o, witness);
    k.expel(b);
    k.settle_with_slow_link(o, witness);
    k.grant(o, is_spend);
    k.settle_with_slow_link(o, witness);
    assert_eq!(k.result(o), None);
    k.settle();
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
    k.assert_all_freed();
}

#[test]
fn a_freed_container_that_comes_back_does_not_revive_its_contents() {
    let (mut k, [o, _b, p, _q]) = cluster();
    // These keep the groups from being retired.
    let others = [(); 3].map(|()| k.put_for(o, p));
    let inner = k.put(o, &[]);
    k.put(o, &[inner]);
    k.expel(o);
    k.come_to_rest();
    assert_eq!(k.copies(inner), []);
    k.step(Step::Return(o.node));
    let returned = *k.view().members.keys().last().unwrap();
    while k.node(returned).next_timer().is_some() {
        k.settle();
        k.step(Step::Timer(returned));
        k.settle_only(|step| matches!(step, Step::Deliver(from, _) if *from == returned));
        let is_pull = |step: &Step| matches!(step, Step::Pull { .. });
        assert!(!k.owed_steps().iter().any(is_pull), "a keeper wants what was freed");
        k.settle();
    }
    others.into_iter().for_each(|other| k.drop(p, other));
    k.assert_all_freed();
}

/// In a cluster of two, a drain gives a newcomer the contents of a ticket's container, whose owner is
/// silent. Both hosts are then expelled, and one of the two returns.
fn lose_both_during_a_drain(owner_returns: bool, keeps_group: bool) {
    let (mut k, [o, b]) = cluster();
    let (outer, inner) = nest(&mut k, o, b);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.drop(o, outer);
    let neighbour = keeps_group.then(|| {
        let neighbour = k.put(b, &[]);
        k.make_ticket(b, TicketKind::Open, neighbour)
    });
    k.step(Step::Drain(o.node));
    k.settle();
    k.step(Step::Join);
    let [_, _, a] = k.workers();
    k.settle_without(o);
    k.expel(b);
    k.step(Step::Join);
    k.settle_without(o);
    k.expel(o);
    k.settle_without(o);
    k.come_to_rest();

    k.step(Step::Return(if owner_returns { o.node } else { b.node }));
    k.come_to_rest();
    k.call(a, Op::Load(ticket)).unwrap();
    neighbour.into_iter().for_each(|other| _ = k.call(a, Op::Cancel(other)).unwrap());
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn contents_that_a_drain_moved_outlast_both_hosts_of_a_cluster_of_two() {
    for keeps_group in [true, false] {
        [true, false].into_iter().for_each(|owner| lose_both_during_a_drain(owner, keeps_group));
    }
}

#[test]
fn so_do_those_of_a_container_inside_it_that_the_newcomer_has_yet_to_pull() {
    let (mut k, [o, b]) = cluster();
    let inner = k.put(b, &[]);
    let middle = k.put(b, &[inner]);
    k.drop(b, inner);
    k.pass(b, o, middle);
    k.settle();
    let outer = k.put(o, &[middle]);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    [middle, outer].into_iter().for_each(|handle| k.drop(o, handle));
    k.step(Step::Drain(o.node));
    k.settle();
    k.step(Step::Join);
    let [_, _, a] = k.workers();
    k.settle_only(|step| match *step {
        Step::Deliver(from, to) => from != o.node && to != o.node,
        Step::Pull { value, source, .. } => value != middle.value && source != o.node,
        Step::Flush(node, _) | Step::Install(node, _) => node != o.node,
        _ => true,
    });
    [b, o].into_iter().for_each(|worker| k.expel(worker));
    k.install(a);
    k.come_to_rest();
    assert!(!k.copies(inner).is_empty());
    k.step(Step::Return(o.node));
    k.come_to_rest();
    k.begin(a, Op::Load(ticket));
    k.come_to_rest();
    assert_whole(&mut k, a, &[outer, middle, inner]);
}

#[test]
fn a_ticket_that_was_given_up_does_not_wait_for_its_witness_to_be_freed() {
    let (mut k, [o, _b, witness, p]) = cluster();
    let (outer, _) = nest(&mut k, o, p);
    let ticket = k.ticket(o, TicketKind::Open, outer);
    k.begin(o, Op::MakeTicket(ticket, None));
    k.settle_without(witness);
    assert_eq!(k.result(o), None);
    k.begin(o, Op::Abandon(CallId(0)));
    assert_eq!(k.result(o), Some(Err(Reason::Abandoned)));
    k.drop(o, outer);
    k.settle_without(witness);
    assert_eq!(k.copies(outer), []);
    k.assert_all_freed();
}
