//! A fetch races a drop, or a lost keeper. A long body is fetched from its sender.

use super::*;

#[test]
fn a_fetch_of_an_unknown_or_freed_id_is_refused_at_once() {
    let (mut k, [o, _b, a]) = cluster();
    let freed = k.put_for(o, a);
    k.drop(a, freed);
    k.assert_all_freed();
    let unknown = Handle { value: ValueId::new(freed.value.group(), 999), ..freed };
    for handle in [freed, unknown] {
        assert!(k.node(a.node).clone().fetch(a, CallId(0), handle).is_err());
    }
}

type Loss = fn(NodeId) -> Step;

/// The two ways to lose a keeper, and what a fetch then says.
const LOSSES: [(Loss, Reason); 2] = [(Step::Expel, Reason::Down), (Step::Dead, Reason::ValueLost)];

#[test]
fn a_fetch_that_is_waiting_fails_when_the_last_copy_is_lost() {
    for (lose, reason) in LOSSES {
        let (mut k, [o, b, _c, _d, a]) = cluster();
        let v = k.put_for(o, a);
        k.begin(a, Op::Fetch(v));
        [o, b].into_iter().for_each(|keeper| k.step(lose(keeper.node)));
        k.install(a);
        assert_eq!(k.result(a), Some(Err(reason)));
        k.come_to_rest();
    }
}

#[test]
fn a_long_message_that_has_reached_its_host_outlives_its_senders() {
    for (lose, _) in LOSSES {
        let (mut k, [o, _b, a, c, _d]) = cluster();
        let (v, body) = (k.put_for(o, a), k.wrap(a, c));
        k.begin(a, Op::Send(c, vec![v, body]));
        k.deliver(a, c);
        k.step(lose(a.node));
        k.settle();
        k.fetch(c, body).unwrap();
        k.drop(c, body);
        k.assert_last_holder(c, v);
    }
}

#[test]
fn a_body_whose_message_went_with_its_senders_host_is_discarded() {
    for (lose, _) in LOSSES {
        let (mut k, [o, _b, a, c, _d]) = cluster();
        let (v, body) = (k.put_for(o, a), k.wrap(a, c));
        k.begin(a, Op::Send(c, vec![v, body]));
        k.step(lose(a.node));
        k.install(c);
        k.assert_all_freed();
        assert_eq!(k.handles(c), []);
    }
}

#[test]
fn a_slow_fetch_keeps_the_value_after_its_handle_is_dropped() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put_for(o, a);
    k.begin(a, Op::Fetch(v));
    k.drop(a, v);
    k.settle_only(|step| !matches!(step, Step::Pull { .. }));
    assert_eq!(k.listed(v), [entry(a)]);
    k.assert_all_freed();
    assert_eq!(k.result(a), Some(Ok(Outcome::Fetched(v.value))));
}

#[test]
fn every_host_that_had_a_copy_gives_it_back() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put_for(o, a);
    k.fetch(a, v).unwrap();
    assert_eq!(k.copies(v).len(), 3);
    k.drop(a, v);
    k.assert_all_freed();
}

#[test]
fn forgetting_a_holder_does_not_break_its_neighbours_fetch() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.send(a, c, v);
    k.fetch(a, v).unwrap();
    k.begin(c, Op::Fetch(v));
    k.drop(a, v);
    k.settle_only(|step| !matches!(step, Step::Pull { .. }));
    assert_eq!(k.listed(v), [entry(c)]);
    k.assert_last_holder(c, v);
}

#[test]
fn forgetting_a_holder_does_not_break_a_forward_that_is_in_flight() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.fetch(a, v).unwrap();
    k.send(a, c, v);
    k.drop(a, v);
    k.settle_with_slow_link(a, c);
    assert_eq!(k.listed(v), [entry(a)]);
    k.assert_last_holder(c, v);
}

#[test]
fn a_sender_gets_a_long_body_only_once_its_receivers_host_has_pulled_it() {
    let (mut k, [_o, _b, a, c]) = cluster();
    k.begin(a, Op::Wrap(c.node));
    k.settle_only(|step| !matches!(step, Step::Pull { .. }));
    assert_eq!(k.handles(a), []);
    k.settle();
    let body = k.handles(a)[0];
    assert_eq!(k.copies(body), [a.node, c.node]);
    k.pass(a, c, body);
    k.assert_last_holder(c, body);
}

#[test]
fn a_long_body_goes_only_last_in_a_message_for_its_host_and_in_no_ticket() {
    let (mut k, [o, _b, a, c]) = cluster();
    let (v, body) = (k.put_for(o, a), k.wrap(a, c));
    assert!(k.node(a.node).clone().send(a, c, vec![body, v], vec![0]).is_err());
    assert!(k.node(a.node).clone().send(a, o, vec![body], vec![0]).is_err());
    for kind in [TicketKind::Open, TicketKind::Reusable, TicketKind::Addressed(vec![c])] {
        let ticket = k.ticket(a, kind, body);
        assert!(k.node(a.node).clone().make_ticket(a, CallId(9), ticket, 1, None).is_err());
    }
}
