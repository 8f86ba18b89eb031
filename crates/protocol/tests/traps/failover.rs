//! An owner is expelled, and may return with what it used to know.

use super::*;

#[test]
fn the_old_owner_returns_while_the_value_is_held() {
    for is_replaced in [true, false] {
        let (mut k, [o, b, a]) = cluster();
        let v = k.put_for(o, a);
        k.expel(o);
        k.settle_without(o);
        is_replaced.then(|| k.come_to_rest());
        let back = bring_back(&mut k, o);
        assert_eq!(k.copies(v), [b.node, if is_replaced { a.node } else { back.node }]);
        k.assert_last_holder(a, v);
    }
}

#[test]
fn the_old_owner_returns_after_the_value_is_freed() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put_for(o, a);
    k.expel(o);
    k.settle_without(o);
    k.drop(a, v);
    k.settle_without(o);
    k.step(Step::Return(o.node));
    k.assert_all_freed();
}

#[test]
fn the_old_owner_cannot_free_from_its_stale_list() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put(o, &[]);
    k.pass(o, a, v);
    k.deliver(o, a);
    // The old owner never hears of A, and is never told that its handoff is covered.
    k.expel(o);
    k.install(a);
    k.settle();
    assert!(k.has_bytes(o.node, v.value));
    k.assert_last_holder(a, v);
}

#[test]
fn the_old_owner_cannot_say_that_a_valid_ticket_has_expired() {
    let (mut k, [o, b, _c, _d, a]) = lean(&[[1, 2]]);
    let v = k.put_for(o, a);
    let first = k.make_ticket(a, TicketKind::Reusable, v);
    // A does not know that B has taken over. B loads the handle, and makes a ticket.
    k.expel(o);
    k.install(b);
    k.begin(b, Op::Load(first.clone()));
    k.repair_only(|step| !step.involves(o.node) && !step.involves(a.node));
    let second = k.ticket(b, TicketKind::Reusable, v);
    k.begin(b, Op::MakeTicket(second.clone(), None));
    // A lets go, so the old owner frees its copy, and then A asks it about B's ticket.
    k.drop(a, v);
    k.begin(a, Op::Cancel(first));
    k.flush(a, o);
    k.begin(a, Op::Load(second));
    k.settle_only(|step| !matches!(step, Step::Install(..)));
    assert_eq!((k.has_bytes(o.node, v.value), k.result(a)), (false, None));
    k.come_to_rest();
    assert_eq!(k.handles(a), [v]);
}

#[test]
fn a_pull_for_the_old_owner_does_not_count_as_a_repair() {
    let (mut k, [o, b, c, a]) = lean(&[[1, 2]]);
    let v = k.put_for(o, a);
    k.expel(b);
    assert_eq!(recruit(&mut k, v), c);
    k.settle();
    k.step(Step::Propose(o.node, Health::default()));
    k.expel(o);
    k.step(Step::Commit);
    assert_eq!(keepers(&k, v), [o, b]);

    // C is named again, and its word from before is all that the owner has.
    let back = come_back(&mut k, o);
    assert_eq!(recruit(&mut k, v), c);
    k.repair_only(|step| *step != Step::Deliver(c.node, back.node));
    assert!(k.node(back.node).listing(v.value, &[]).unwrap().under_replicated);
    k.assert_last_holder(a, v);
}

#[test]
fn a_late_load_does_not_find_a_freed_container_that_a_host_brings_back() {
    let (mut k, [o, b, a]) = lean(&[[1, 2], [3, 1]]);
    let leaf = k.put_for(a, o);
    let v = k.put(o, &[leaf]);
    let ticket = k.make_ticket(o, TicketKind::Open, v);
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    k.expel(b);
    [leaf, v].into_iter().for_each(|handle| k.drop(o, handle));
    k.settle_without(b);

    // One late load lists a holder while B comes back with the container, and the leaf is gone.
    k.begin(a, Op::Load(ticket.clone()));
    k.deliver(a, o);
    let back = come_back(&mut k, b);
    assert_eq!((k.copies(v), k.copies(leaf)), (vec![back.node], vec![]));
    k.settle_with_slow_link(a, o);
    assert_expired(&mut k, o, ticket);
    assert_eq!(k.result(a), Some(Err(Reason::Expired)));
}

#[test]
fn a_keeper_brings_the_value_back_after_both_were_cut_off() {
    let (mut k, [o, b, a, _c]) = cluster();
    let v = k.put_for(o, a);
    cut_off(&mut k, [o, b]);
    assert_down(&mut k, a, Op::Fetch(v));
    bring_back(&mut k, b);
    assert_eq!(k.copies(v).len(), 2);
    k.assert_last_holder(a, v);
}

#[test]
fn a_value_is_short_of_a_backup_until_the_one_that_would_take_over_has_it() {
    let (mut k, [o, b, _c, _d]) = cluster();
    let v = k.put(o, &[]);
    k.step(Step::Drain(o.node));
    k.expel(b);
    let is_short =
        |k: &Cluster| k.node(owner(k, v).node).listing(v.value, &[]).unwrap().under_replicated;
    k.repair_only(all_but_pulls);
    assert!(is_short(&k));
    k.come_to_rest();
    assert!(!is_short(&k) && owner(&k, v) != o);
}

#[test]
fn a_load_waits_until_the_backup_has_stopped_obeying_a_drained_owner() {
    let (mut k, [o, b, c]) = cluster();
    let v = k.put(o, &[]);
    let ticket = k.make_ticket(o, TicketKind::Reusable, v);
    k.drop(o, v);
    k.step(Step::Drain(o.node));
    recruit(&mut k, v);
    k.settle();
    k.grant(o, &Health::default());
    k.install(b);
    k.begin(b, Op::Load(ticket.clone()));
    k.begin(o, Op::Cancel(ticket));
    k.deliver(o, c);
    assert_eq!((k.result(b), k.copies(v)), (None, vec![b.node]));
    k.assert_last_holder(b, v);
}

#[test]
fn an_operators_cancel_is_not_over_while_the_next_owner_has_yet_to_hear_that_it_is() {
    let mut k = Cluster::lean(4, &[[1, 2, 3]], Settings::default());
    let [o, b, c, _d] = k.workers();
    let (_, ticket) = only_in_ticket(&mut k, o);
    k.begin(o, Op::Cancel(ticket.clone()));
    k.deliver(o, c);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    // C has nothing to report in its old view, and B still has the ticket.
    assert!(k.node(c.node).has_confirmed_end(ticket.id));
    k.install(c);
    assert!(!k.node(c.node).has_confirmed_end(ticket.id));
    assert_expired(&mut k, c, ticket);
}
