//! A handle is in bytes that are loaded twice, late or never.

use moorings_protocol::NODE_ITSELF;

use super::*;

#[test]
fn the_same_bytes_are_loaded_twice_while_the_value_lives() {
    let (mut k, [o, _b, a, c]) = cluster();
    for kind in [TicketKind::Addressed(vec![a]), TicketKind::Open] {
        let v = k.put(o, &[]);
        let ticket = k.make_ticket(o, kind, v);
        k.drop(o, v);
        assert_eq!(k.call(a, Op::Load(ticket.clone())), Ok(Outcome::Nothing));
        // The second load gets a handle of its own, and does not share the first's.
        assert_eq!(k.call(c, Op::Load(ticket)), Ok(Outcome::Nothing));
        k.drop(a, v);
        k.assert_last_holder(c, v);
    }
}

#[test]
fn a_worker_makes_a_ticket_in_the_name_of_another_or_of_its_node() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put(o, &[]);
    for (maker, is_made) in [(o, true), (a, true), (WorkerId { index: NODE_ITSELF, ..o }, false)] {
        let (ticket, mut node) = (k.ticket(maker, TicketKind::Open, v), k.node(o.node).clone());
        assert_eq!(node.make_ticket(o, CallId(0), ticket, 1, None).is_ok(), is_made);
    }
}

#[test]
fn the_same_bytes_are_loaded_again_after_the_value_is_freed() {
    let (mut k, [o, _b, a]) = cluster();
    for kind in [TicketKind::Addressed(vec![a]), TicketKind::Open] {
        let v = k.put(o, &[]);
        let ticket = k.make_ticket(o, kind, v);
        k.drop(o, v);
        assert_eq!(k.call(a, Op::Load(ticket.clone())), Ok(Outcome::Nothing));
        k.assert_last_holder(a, v);
        assert_eq!(k.call(a, Op::Load(ticket)), Err(Reason::Expired));
        k.assert_all_freed();
    }
}

#[test]
fn an_addressees_first_load_needs_no_network() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put(o, &[]);
    let ticket = k.make_ticket(o, TicketKind::Addressed(vec![a]), v);
    k.drop(o, v);
    k.begin(a, Op::Load(ticket));
    assert_eq!((k.result(a), k.messages_in_flight()), (Some(Ok(Outcome::Nothing)), 0));
    k.assert_last_holder(a, v);
}

#[test]
fn a_forgotten_pickle_can_be_seen_and_cancelled_even_after_a_failover() {
    let (mut k, [o, b, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.make_ticket(a, TicketKind::Open, v);
    k.begin(a, Op::Exit);
    k.expel(o);
    k.come_to_rest();
    let listing = k.node(b.node).listing(v.value, &[]).unwrap();
    assert_eq!((listing.holders, listing.open_tickets[0].0), (vec![], ticket.id));
    k.step(Step::Sweep(ticket.id));
    k.assert_all_freed();
}

#[test]
fn a_forgotten_pickle_with_a_time_limit_lets_go() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.ticket(a, TicketKind::Open, v);
    k.call(a, Op::MakeTicket(ticket, Some(Duration::from_secs(5)))).unwrap();
    k.drop(a, v);
    k.settle();
    assert_eq!(k.copies(v).len(), 2);
    k.assert_all_freed();
}

#[test]
fn a_load_that_gives_up_on_a_silent_owner_spends_nothing() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put(o, &[]);
    let ticket = k.make_ticket(o, TicketKind::Open, v);
    k.drop(o, v);
    k.begin(a, Op::Load(ticket.clone()));
    k.settle_without(o);
    assert_eq!(k.call(a, Op::Abandon(CallId(0))), Err(Reason::Abandoned));
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(a, v);
}

#[test]
fn a_load_does_not_wait_for_a_silent_backup_and_its_ticket_ends_there_later() {
    let (mut k, [o, b, a]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.begin(a, Op::Load(ticket));
    k.settle_without(b);
    assert_eq!(k.result(a), Some(Ok(Outcome::Nothing)));
    k.expel(o);
    k.assert_last_holder(a, v);
}

#[test]
fn an_addressed_ticket_that_its_maker_never_got_is_withdrawn() {
    for (exits, is_expelled) in [(true, false), (false, true), (true, true)] {
        let (mut k, [o, _b, c, d, a]) = cluster();
        let v = k.put_for(o, a);
        k.begin(a, Op::MakeTicket(k.ticket(a, TicketKind::Addressed(vec![c, d]), v), None));
        k.settle_with_slow_link(c, a);
        if exits {
            k.begin(a, Op::Exit);
        }
        if is_expelled {
            k.expel(a);
            come_back(&mut k, a);
        }
        k.assert_all_freed();
    }
}

#[test]
fn a_cancel_that_an_expulsion_cut_short_is_finished_when_the_host_returns() {
    let (mut k, [o, _b, c, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.make_ticket(a, TicketKind::Addressed(vec![c]), v);
    k.begin(a, Op::Cancel(ticket));
    k.expel(a);
    k.install(c);
    come_back(&mut k, a);
    k.assert_all_freed();
}

#[test]
fn a_withdrawal_does_not_overtake_a_ticket_that_follows_a_message_with_an_open_put() {
    let (mut k, [o, _b, c, a]) = cluster();
    let v = k.put_for(o, a);
    k.begin(a, Op::PutAndSend(c));
    k.begin(a, Op::MakeTicket(k.ticket(a, TicketKind::Addressed(vec![c]), v), None));
    k.begin(a, Op::Exit);
    k.settle_only(all_but_pulls);
    k.settle();
    k.drop(c, k.handles(c)[0]);
    k.assert_all_freed();
}

#[test]
fn an_addressed_ticket_that_its_maker_got_outlasts_that_hosts_return() {
    let (mut k, [o, _b, c, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.make_ticket(a, TicketKind::Addressed(vec![c]), v);
    k.expel(a);
    bring_back(&mut k, a);
    assert_loads(&mut k, c, ticket, &[v]);
}

/// At most so many deliveries and flushes, and never the worker's cancel.
fn take_steps_of_a_load(k: &mut Cluster, count: usize) {
    for _ in 0..count {
        let next = k.owed_steps().into_iter().find(|step| !matches!(step, Step::Work(..)));
        next.into_iter().for_each(|step| k.step(step));
    }
}

/// A load that is given up, or whose worker goes, after each number of the steps that it takes.
#[test]
fn a_load_that_does_not_return_leaves_an_open_ticket_open() {
    for (steps, exits) in (0..8).flat_map(|steps| [(steps, false), (steps, true)]) {
        let (mut k, [o, b, a]) = cluster();
        let (v, ticket) = only_in_ticket(&mut k, o);
        k.begin(a, Op::Load(ticket.clone()));
        take_steps_of_a_load(&mut k, steps);
        match exits {
            false if k.result(a).is_none() => {
                assert_eq!(k.call(a, Op::Abandon(CallId(0))), Err(Reason::Abandoned))
            }
            _ => k.begin(a, Op::Exit),
        }
        k.come_to_rest();
        assert_loads(&mut k, b, ticket, &[v]);
    }
}

#[test]
fn an_owner_ends_a_ticket_that_it_never_confirmed_to_a_node_that_has_gone() {
    let (mut k, [o, b, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.ticket(a, TicketKind::Open, v);
    k.begin(a, Op::MakeTicket(ticket, None));
    k.settle_without(b);
    k.expel(a);
    k.install(o);
    k.come_to_rest();
    assert_eq!(k.copies(v), []);
}

#[test]
fn a_load_whose_host_is_expelled_before_it_returns_leaves_an_open_ticket_open() {
    for (steps, loses_owner) in (0..8).flat_map(|steps| [(steps, false), (steps, true)]) {
        let (mut k, [o, b, a]) = cluster();
        let (v, ticket) = only_in_ticket(&mut k, o);
        k.begin(a, Op::Load(ticket.clone()));
        take_steps_of_a_load(&mut k, steps);
        k.expel(a);
        k.begin(a, Op::Exit);
        if loses_owner {
            k.expel(o);
            come_back(&mut k, o);
        }
        k.settle_without(a);
        come_back(&mut k, a);
        k.come_to_rest();
        assert_loads(&mut k, b, ticket, &[v]);
    }
}

#[test]
fn a_host_that_returns_ends_the_tickets_that_its_loads_had_spent() {
    let (mut k, [o, _b, a]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    load_without_cancelling(&mut k, a, ticket.clone());
    k.expel(a);
    k.settle_without(a);
    k.begin(a, Op::Spend(ticket));
    assert_ne!(k.copies(v), []);
    come_back(&mut k, a);
    k.settle();
    assert_eq!(k.copies(v), []);
}

#[test]
fn a_ticket_whose_keepers_leave_between_its_load_and_its_cancel_ends_when_they_return() {
    let (mut k, [o, _b, a]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    load_without_cancelling(&mut k, a, ticket.clone());
    let both: [WorkerId; 2] = keepers(&k, v).try_into().unwrap();
    both.iter().for_each(|keeper| k.expel(*keeper));
    k.install(a);
    k.begin(a, Op::Spend(ticket));
    k.begin(a, Op::Exit);
    both.into_iter().for_each(|keeper| _ = come_back(&mut k, keeper));
    k.come_to_rest();
    assert_eq!(k.copies(v), []);
}
