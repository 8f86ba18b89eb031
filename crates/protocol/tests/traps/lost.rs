//! Both keepers are dead, and some other host still has the bytes.

use moorings_protocol::{Event, Message};

use super::*;

const LOST: Result<Outcome, Reason> = Err(Reason::ValueLost);

/// The holders have one listed handle each, and only the first has fetched it.
fn put_for_both(k: &mut Cluster, o: WorkerId, [a, c]: [WorkerId; 2]) -> Handle {
    let v = k.put_for(o, a);
    k.send(a, c, v);
    k.fetch(a, v).unwrap();
    v
}

fn kill_keepers(k: &mut Cluster, handle: Handle) {
    keepers(k, handle).into_iter().for_each(|keeper| k.step(Step::Dead(keeper.node)));
    k.come_to_rest();
}

/// Whether a fetch would work if a late word of an aimed put now brought the bytes from `source`.
fn fetches_late_bytes(k: &Cluster, source: WorkerId, worker: WorkerId, v: Handle) -> bool {
    let mut node = k.node(worker.node).clone();
    node.receive(source.node, node.view().number, Message::Expect(v)).unwrap();
    node.pulled(v.value);
    assert!(node.has_copy(v.value));
    node.fetch(worker, CallId(99), v).unwrap();
    let mut results = std::iter::from_fn(|| node.poll_event()).filter_map(|event| match event {
        Event::Done { result, .. } => Some(result),
        _ => None,
    });
    results.next().expect("the fetch does not wait") != LOST
}

#[test]
fn late_bytes_serve_only_a_host_that_has_not_called_the_value_lost() {
    for told_by in ["fetch", "load", "make"] {
        let (mut k, [o, _b, a, c, _d]) = cluster();
        let v = put_for_both(&mut k, o, [a, c]);
        let ticket = k.make_ticket(c, TicketKind::Open, v);
        kill_keepers(&mut k, v);
        assert!(fetches_late_bytes(&k, a, c, v));
        let op = match told_by {
            "fetch" => Op::Fetch(v),
            "load" => Op::Load(ticket.clone()),
            _ => Op::MakeTicket(k.ticket(c, TicketKind::Open, v), None),
        };
        assert_eq!(k.call(c, op), LOST);
        assert!(!fetches_late_bytes(&k, a, c, v));
        assert_eq!((k.call(c, Op::Fetch(v)), k.call(c, Op::Load(ticket))), (LOST, LOST));
        [a, c].into_iter().for_each(|worker| k.drop(worker, v));
        k.assert_all_freed();
    }
}

#[cfg(debug_assertions)]
#[test]
fn late_bytes_would_revive_a_lost_value_on_a_host_that_kept_no_note() {
    let flaw = Some(moorings_protocol::Flaw::TakeBackLost);
    let mut k = Cluster::new(5, Settings { flaw, ..Settings::default() });
    let [o, _b, a, c, _d] = k.workers();
    let v = put_for_both(&mut k, o, [a, c]);
    kill_keepers(&mut k, v);
    assert_eq!(k.call(c, Op::Fetch(v)), LOST);
    assert!(fetches_late_bytes(&k, a, c, v));
}

#[test]
fn a_host_does_not_forget_what_it_called_lost_when_it_lets_go() {
    let (mut k, [o, _b, a, c, d]) = cluster();
    let v = put_for_both(&mut k, o, [a, c]);
    k.send(a, d, v);
    k.settle();
    kill_keepers(&mut k, v);
    assert_eq!(k.call(c, Op::Fetch(v)), LOST);
    k.drop(c, v);
    k.pass(d, c, v);
    k.settle();
    assert!(!fetches_late_bytes(&k, a, c, v));
}

#[test]
fn a_host_that_can_fetch_the_value_does_not_call_it_lost() {
    let (mut k, [o, _b, a, c, _d]) = cluster();
    let v = put_for_both(&mut k, o, [a, c]);
    kill_keepers(&mut k, v);
    let ticket = k.make_ticket(a, TicketKind::Open, v);
    assert_eq!(k.call(c, Op::Load(ticket.clone())), LOST);
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_eq!(k.fetch(a, v), Ok(vec![]));
}

#[test]
fn a_ticket_with_a_lost_value_says_so_again_when_its_others_have_been_freed() {
    let (mut k, [o, _b, p, _q, a]) = lean(&[[1, 2], [3, 4]]);
    let (v, other) = (k.put_for(o, a), k.put_for(p, a));
    let ticket = Ticket { handles: vec![v, other], ..k.ticket(a, TicketKind::Open, v) };
    k.call(a, Op::MakeTicket(ticket.clone(), None)).unwrap();
    [v, other].into_iter().for_each(|handle| k.drop(a, handle));
    kill_keepers(&mut k, v);
    assert_eq!(k.call(a, Op::Load(ticket.clone())), LOST);
    k.assert_all_freed();
    assert_eq!(k.call(a, Op::Load(ticket)), LOST);
}

#[test]
fn a_host_does_not_forget_what_it_called_lost_when_it_is_expelled() {
    let (mut k, [o, _b, a, c, d]) = cluster();
    let v = put_for_both(&mut k, o, [a, c]);
    k.send(a, d, v);
    k.settle();
    kill_keepers(&mut k, v);
    assert_eq!(k.call(c, Op::Fetch(v)), LOST);
    k.expel(c);
    let back = bring_back(&mut k, c);
    k.pass(d, back, v);
    k.settle();
    assert!(!fetches_late_bytes(&k, a, back, v));
    assert_eq!(k.call(back, Op::Fetch(v)), LOST);
}
