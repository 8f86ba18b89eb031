//! Both keepers of a container are cut off and expelled, and one returns. Whoever holds the
//! container holds its contents meanwhile.

use super::*;

/// `o` and `b` keep the container, and `p` and `q` its contents. No group has any other host.
fn apart<const N: usize>() -> (Cluster, [WorkerId; N]) {
    lean(&[[1, 2], [3, 4]])
}

#[test]
fn the_contents_outlast_the_keepers_even_if_the_holder_was_never_listed() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.deliver(o, a);
    cut_off(&mut k, [o, b]);
    assert_eq!((k.fetch(a, outer), k.copies(inner).len()), (Err(Reason::Down), 2));
    come_back(&mut k, b);
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn the_contents_are_freed_when_a_container_is_dropped_while_its_group_is_down() {
    let (mut k, [o, b, p, _q, a]) = apart();
    let ((dropped, freed), (held, kept)) = (nest(&mut k, o, p), nest(&mut k, o, p));
    [dropped, held].into_iter().for_each(|outer| k.pass(o, a, outer));
    k.settle();
    cut_off(&mut k, [o, b]);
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
        let both = cut_off_keepers(&mut k, nest[0]);
        come_back(&mut k, both[keeper]);
        assert_whole(&mut k, a, &nest);
    }
}

/// The race of seed 206 in `journal/runs/audit.md`, with each other host as the one more that is
/// lost.
#[test]
fn the_innermost_value_outlasts_its_backup_returning_before_its_containers() {
    for (outer_backup, also_lost) in [(2, 3), (2, 4), (2, 5), (3, 3), (3, 4), (3, 5)] {
        let (mut k, workers @ [o, first, second, .., a]) = lean::<7>(&[[1, 2], [1, 3]]);
        let (middle, inner) = nest(&mut k, o, o);
        if outer_backup == 3 {
            let filler = k.put(o, &[]);
            k.drop(o, filler);
        }
        let outer = k.put(o, &[middle]);
        assert_eq!([inner, middle, outer].map(|v| keepers(&k, v)[1].node.0), [2, 3, outer_backup]);
        k.drop(o, middle);
        k.pass(o, a, outer);
        k.settle();

        k.step(Step::Dead(o.node));
        [first, second, workers[also_lost]].into_iter().for_each(|lost| k.expel(lost));
        catch_up(&mut k);
        bring_back(&mut k, first);
        assert_eq!((k.copies(inner).len(), k.copies(middle).len()), (2, 0));
        bring_back(&mut k, second);
        assert_whole(&mut k, a, &[outer, middle, inner]);
    }
}

#[test]
fn the_contents_go_with_a_container_that_is_passed_on() {
    let (mut k, [o, b, p, a, c]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    for (from, to) in [(o, a), (a, c)] {
        k.pass(from, to, outer);
        k.settle();
    }
    assert_eq!(k.listed(inner), [entry(c)]);
    cut_off(&mut k, [o, b]);
    come_back(&mut k, b);
    assert_whole(&mut k, c, &[outer, inner]);
}

#[test]
fn a_loader_holds_the_contents() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = k.make_ticket(o, TicketKind::Open, outer);
    k.call(a, Op::Load(ticket)).unwrap();
    cut_off(&mut k, [o, b]);
    come_back(&mut k, b);
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn a_newcomer_that_is_handed_the_container_holds_the_contents_without_its_copy() {
    let (mut k, [o, b, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, a);
    k.expel(b);
    assert_eq!(recruit(&mut k, outer), a);
    [o, a].into_iter().for_each(|worker| k.install(worker));
    k.pass(o, a, outer);
    k.deliver(o, a);
    k.expel(o);
    k.install(a);
    k.come_to_rest();
    come_back(&mut k, b);
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn the_contents_outlast_a_former_holder_and_then_the_keepers() {
    let (mut k, [o, b, p, _q, a, c]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    for (from, to) in [(o, a), (a, c)] {
        k.pass(from, to, outer);
        k.settle();
    }
    k.expel(a);
    k.come_to_rest();
    cut_off(&mut k, [o, b]);
    come_back(&mut k, b);
    assert_whole(&mut k, c, &[outer, inner]);
}

#[test]
fn the_contents_outlast_any_third_host_that_is_lost_while_the_group_is_down() {
    for third in [2, 3, 5, 6] {
        let (mut k, workers @ [o, b, p, _q, a, _r, _s]) = cluster();
        let (outer, inner) = nest(&mut k, o, p);
        k.pass(o, a, outer);
        k.settle();
        cut_off(&mut k, [o, b]);
        k.expel(workers[third]);
        k.come_to_rest();
        come_back(&mut k, b);
        assert_whole(&mut k, a, &[outer, inner]);
    }
}

#[test]
fn a_silent_former_holder_does_not_delay_the_contents() {
    let (mut k, [o, _b, p, _q, a]) = apart();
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
fn only_the_containers_holder_is_listed_for_the_contents_before_and_after_a_return() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    cut_off(&mut k, [o, b]);
    assert_eq!(k.listed(inner), [entry(a)]);
    bring_back(&mut k, b);
    assert_eq!(k.listed(inner), [entry(a)]);
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn a_container_that_only_an_open_ticket_holds_comes_back_whole() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = leave_in_ticket(&mut k, o, outer);
    cut_off(&mut k, [o, b]);
    assert_down(&mut k, a, Op::Load(ticket.clone()));
    bring_back(&mut k, b);
    assert_loads(&mut k, a, ticket, &[outer, inner]);
}

#[test]
fn cancelling_a_containers_ticket_frees_the_contents_though_no_keeper_returns() {
    for is_before in [true, false] {
        let (mut k, [o, b, p, _q, a]) = cluster();
        let (outer, _) = nest(&mut k, o, p);
        let ticket = k.make_ticket(o, TicketKind::Open, outer);
        if is_before {
            k.call(o, Op::Cancel(ticket.clone())).unwrap();
        }
        cut_off(&mut k, [o, b]);
        if !is_before {
            assert_down(&mut k, a, Op::Cancel(ticket.clone()));
            [o, b].into_iter().for_each(|keeper| k.step(Step::Dead(keeper.node)));
            k.settle();
            assert_eq!(k.call(a, Op::Cancel(ticket)), Ok(Outcome::Nothing));
        }
        k.assert_all_freed();
    }
}

#[test]
fn a_load_gives_a_container_whose_contents_are_lost_and_ends_one_that_is_lost_itself() {
    for is_container_lost in [false, true] {
        let (mut k, [o, b, p, q, a]) = apart();
        let (outer, inner) = nest(&mut k, o, p);
        let ticket = leave_in_ticket(&mut k, o, outer);
        let dead = if is_container_lost { [o, b] } else { [p, q] };
        dead.into_iter().for_each(|keeper| k.step(Step::Dead(keeper.node)));
        k.settle();
        if is_container_lost {
            assert_eq!(k.call(a, Op::Load(ticket)), Err(Reason::ValueLost));
        } else {
            assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
            assert_eq!(
                (k.fetch(a, outer), k.fetch(a, inner)),
                (Ok(vec![inner]), Err(Reason::ValueLost))
            );
            k.begin(a, Op::Exit);
        }
        k.assert_all_freed();
    }
}

#[test]
fn a_ticket_whose_contents_lose_a_keeper_while_it_is_being_made_waits_for_the_next() {
    let (mut k, [o, _b, p, q, _next]) = apart();
    let (outer, inner) = nest(&mut k, o, p);
    k.begin(o, Op::MakeTicket(k.ticket(o, TicketKind::Open, outer), None));
    k.settle_without(q);
    assert_eq!(k.result(o), None);
    k.expel(q);
    let next = recruit(&mut k, inner);
    k.repair_only(|step| *step != Step::Deliver(p.node, next.node));
    assert_eq!(k.result(o), None);
    k.come_to_rest();
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
}

#[test]
fn a_dead_workers_ticket_does_not_hold_the_container_while_the_contents_owner_is_silent() {
    let (mut k, [o, _b, p, _q]) = apart();
    let (outer, _) = nest(&mut k, o, p);
    k.begin(o, Op::MakeTicket(k.ticket(o, TicketKind::Open, outer), None));
    k.settle_without(p);
    assert_eq!(k.result(o), None);
    k.begin(o, Op::Exit);
    k.settle_without(p);
    assert_eq!(k.copies(outer), []);
    k.assert_all_freed();
}

#[test]
fn a_ticket_that_was_given_up_does_not_hold_the_container_while_the_contents_owner_is_silent() {
    let (mut k, [o, _b, p, _q]) = apart();
    let (outer, _) = nest(&mut k, o, p);
    k.begin(o, Op::MakeTicket(k.ticket(o, TicketKind::Open, outer), None));
    k.settle_without(p);
    assert_eq!(k.result(o), None);
    k.begin(o, Op::Abandon(CallId(0)));
    assert_eq!(k.result(o), Some(Err(Reason::Abandoned)));
    k.drop(o, outer);
    k.settle_without(p);
    assert_eq!(k.copies(outer), []);
    k.assert_all_freed();
}

#[test]
fn a_ticket_whose_end_the_backup_has_not_heard_does_not_bring_back_an_empty_container() {
    let (mut k, [o, b, p, _q, a]) = apart();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = leave_in_ticket(&mut k, o, outer);
    k.begin(o, Op::Cancel(ticket.clone()));
    k.settle_without(b);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    k.settle_without(b);
    bring_back(&mut k, b);
    assert_eq!((k.copies(outer).len(), k.copies(inner).len()), (2, 0));
    assert_expired(&mut k, a, ticket);
}

#[test]
fn an_operators_cancel_that_reached_only_a_third_host_leaves_the_whole_nest_or_nothing() {
    for reached in 2..5 {
        let (mut k, workers @ [o, b, p, _q, a]) = apart();
        let (outer, inner) = nest(&mut k, o, p);
        let ticket = leave_in_ticket(&mut k, o, outer);
        k.cancel_on(workers[reached].node, ticket.id);
        [o, b].into_iter().for_each(|keeper| k.expel(keeper));
        catch_up(&mut k);
        bring_back(&mut k, b);
        match workers[reached] == p {
            true => assert_expired(&mut k, a, ticket),
            false => assert_loads(&mut k, a, ticket, &[outer, inner]),
        }
    }
}

#[test]
fn a_ticket_and_its_contents_outlast_a_third_host_however_late_a_keeper_is_back() {
    for is_late in [true, false] {
        let (mut k, [o, b, third, p, _q, a]) = lean(&[[1, 2], [4, 5]]);
        let (outer, inner) = nest(&mut k, o, p);
        let ticket = leave_in_ticket(&mut k, o, outer);
        [o, b, third].into_iter().for_each(|lost| k.expel(lost));
        is_late.then(|| catch_up(&mut k));
        come_back(&mut k, o);
        catch_up(&mut k);
        assert_loads(&mut k, a, ticket, &[outer, inner]);
    }
}

#[test]
fn a_keeper_that_returns_before_the_contents_owner_has_reported_does_not_lose_the_ticket() {
    let (mut k, [o, b, p, _q, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = leave_in_ticket(&mut k, o, outer);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    come_back(&mut k, b);
    k.settle_without(p);
    k.come_to_rest();
    assert_loads(&mut k, a, ticket, &[outer, inner]);
}

#[test]
fn with_no_third_host_a_containers_ticket_waits_until_the_newcomer_has_the_whole_nest() {
    let (mut k, [o, b]) = cluster();
    let (outer, inner) = nest(&mut k, o, o);
    k.expel(b);
    let a = join(&mut k);
    let ticket = k.ticket(o, TicketKind::Open, outer);
    let lacks_outer =
        |step: &Step| !matches!(step, Step::Pull { value, .. } if *value == outer.value);
    k.repair_only(lacks_outer);
    k.begin(o, Op::MakeTicket(ticket.clone(), None));
    k.repair_only(lacks_outer);
    assert_eq!(k.result(o), None);
    k.come_to_rest();
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
    k.expel(o);
    assert_loads(&mut k, a, ticket, &[outer, inner]);
}

#[test]
fn with_one_copy_a_slow_former_holder_does_not_bring_back_a_cancelled_ticket() {
    let mut k = Cluster::new(4, Settings { copies: 1, ..Settings::default() });
    let [o, _c, maker, a] = k.workers();
    let (outer, inner) = nest(&mut k, o, a);
    k.pass(o, maker, outer);
    k.settle();
    let ticket = leave_in_ticket(&mut k, maker, outer);
    k.expel(o);
    k.settle_without(maker);
    assert_down(&mut k, a, Op::Cancel(ticket.clone()));
    let back = come_back(&mut k, o);
    k.settle_without(maker);
    k.begin(a, Op::Cancel(ticket));
    k.settle_without(maker);
    assert_eq!(k.result(a), Some(Ok(Outcome::Nothing)));
    k.expel(back);
    k.install(maker);
    k.settle();
    assert_eq!(k.copies(inner), []);
    bring_back(&mut k, back);
    k.assert_all_freed();
}

/// The owner has freed a container for a cancel, which waits because `slow` has not heard.
fn cancel_ahead_of(k: &mut Cluster, o: WorkerId, p: WorkerId, slow: WorkerId) -> Ticket {
    let (outer, _) = nest(k, o, p);
    let ticket = leave_in_ticket(k, o, outer);
    k.begin(o, Op::Cancel(ticket.clone()));
    k.settle_with_slow_link(o, slow);
    assert_eq!((k.result(o), k.has_bytes(o.node, outer.value)), (None, false));
    ticket
}

#[test]
fn a_late_load_does_not_call_a_ticket_expired_while_a_backup_could_bring_it_back() {
    let (mut k, [o, b, p, _q, a]) = apart();
    let ticket = cancel_ahead_of(&mut k, o, p, b);
    k.begin(a, Op::Load(ticket));
    k.settle_with_slow_link(o, b);
    assert_eq!(k.result(a), None);
    k.settle();
    assert_eq!(k.result(a), Some(Err(Reason::Expired)));
    k.assert_all_freed();
}

#[test]
fn a_cancel_still_waits_for_the_contents_owner_when_the_containers_backup_is_replaced() {
    let (mut k, [o, b, p, _q, _r]) = apart();
    cancel_ahead_of(&mut k, o, p, p);
    k.expel(b);
    k.repair_only(|step| *step != Step::Deliver(o.node, p.node));
    assert_eq!((k.result(o), k.view().absent.len()), (None, 0));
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
    let outer = k.put(o, &[inner]);
    k.expel(o);
    k.come_to_rest();
    assert_eq!(k.copies(inner), []);
    come_back(&mut k, o);
    k.repair_only(all_but_pulls);
    assert!(k.owed_steps().iter().all(all_but_pulls), "a keeper wants what was freed");
    assert_eq!((k.copies(outer), k.copies(inner)), (vec![], vec![]));
    others.into_iter().for_each(|other| k.drop(p, other));
    k.assert_all_freed();
}

/// On real processes a silent keeper is replaced too soon for a timeout to show such a wait.
#[test]
fn an_addressed_ticket_waits_for_no_keeper_of_its_nest() {
    for silent in 0..4 {
        let (mut k, workers @ [o, _b, p, _q, maker, a]) = apart();
        let (outer, _) = nest(&mut k, o, p);
        k.pass(o, maker, outer);
        k.settle();
        for is_loaded in [true, false] {
            let ticket = k.ticket(maker, TicketKind::Addressed(vec![a]), outer);
            let end = if is_loaded {
                (a, Op::Load(ticket.clone()))
            } else {
                (maker, Op::Cancel(ticket.clone()))
            };
            for (worker, op) in [(maker, Op::MakeTicket(ticket, None)), end] {
                k.begin(worker, op);
                k.settle_without(workers[silent]);
                assert_eq!(k.result(worker), Some(Ok(Outcome::Nothing)), "{silent}");
            }
        }
    }
}
