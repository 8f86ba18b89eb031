//! Both keepers are expelled, and one is a member again by the time that the value is asked for.

use super::*;

/// `o` is expelled and returns while `b` is silent. Then `b` is expelled.
fn return_before_the_second_loss(k: &mut Cluster, o: WorkerId, b: WorkerId) -> WorkerId {
    k.expel(o);
    let back = come_back(k, o);
    k.settle_without(b);
    k.expel(b);
    k.settle_without(b);
    back
}

#[test]
fn a_fetch_on_any_host_uses_the_copy_that_has_come_back() {
    for reader in 2..5 {
        let (mut k, workers @ [o, b, ..]) = cluster::<5>();
        let v = k.put_for(o, workers[reader]);
        return_before_the_second_loss(&mut k, o, b);
        assert_eq!(k.fetch(workers[reader], v), Ok(Vec::new()));
    }
}

#[test]
fn the_load_of_an_open_ticket_waits_for_the_repair() {
    let (mut k, [o, b, _c, p, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = leave_in_ticket(&mut k, o, outer);
    return_before_the_second_loss(&mut k, o, b);
    assert_loads(&mut k, a, ticket, &[outer, inner]);
}

#[test]
fn the_making_of_a_ticket_waits_for_the_repair_and_leaves_nothing_if_abandoned() {
    for abandons in [false, true] {
        let (mut k, [o, b, _c, _d, a]) = cluster();
        let v = k.put_for(o, a);
        return_before_the_second_loss(&mut k, o, b);
        let ticket = k.ticket(a, TicketKind::Open, v);
        k.begin(a, Op::MakeTicket(ticket.clone(), None));
        k.settle_without(b);
        assert_eq!(k.result(a), None);
        if abandons {
            k.step(Step::Work(a, Op::Abandon(CallId(0))));
        } else {
            k.come_to_rest();
            assert_eq!(k.result(a), Some(Ok(Outcome::Nothing)));
            k.call(a, Op::Cancel(ticket)).unwrap();
        }
        k.assert_last_holder(a, v);
    }
}

#[test]
fn a_ticket_that_nobody_got_is_withdrawn_when_its_makers_host_returns() {
    for abandons in [false, true] {
        let (mut k, [o, b, _c, d, a]) = cluster();
        let v = k.put_for(o, a);
        k.send(a, d, v);
        k.come_to_rest();
        let ticket = k.ticket(a, TicketKind::Open, v);
        k.begin(a, Op::MakeTicket(ticket, None));
        k.settle_without(b);
        if abandons {
            k.step(Step::Work(a, Op::Abandon(CallId(0))));
        }
        k.expel(a);
        come_back(&mut k, a);
        k.come_to_rest();
        k.assert_last_holder(d, v);
    }
}

#[test]
fn the_group_is_down_again_if_that_host_goes_again() {
    let (mut k, [o, b, _c, _d, a]) = cluster();
    let v = k.put_for(o, a);
    let back = return_before_the_second_loss(&mut k, o, b);
    k.begin(a, Op::Fetch(v));
    k.settle_without(back);
    assert_eq!(k.result(a), None);
    k.expel(back);
    k.install(a);
    assert_eq!(k.result(a), Some(Err(Reason::Down)));
    bring_back(&mut k, back);
    k.assert_last_holder(a, v);
}

#[test]
fn calls_about_a_down_group_do_not_pile_up_while_a_member_is_silent() {
    let (mut k, [o, b, maker, a, silent, _c]) = cluster();
    let v = k.put_for(o, maker);
    k.send(maker, a, v);
    let [open, reusable] =
        [TicketKind::Open, TicketKind::Reusable].map(|t| k.make_ticket(maker, t, v));
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    k.settle_without(silent);
    let entries = |k: &Cluster| -> Vec<usize> {
        k.view().members.keys().map(|node| k.node(*node).census(&[]).entries).collect()
    };
    let at_first = entries(&k);
    for op in [Op::Fetch(v), Op::Load(open), Op::Load(reusable)].iter().cycle().take(30) {
        assert_down(&mut k, a, op.clone());
        k.settle_without(silent);
        assert_eq!(entries(&k), at_first, "{op:?}");
    }
}

#[test]
fn a_fetch_uses_the_copy_that_has_come_back_while_the_owner_is_still_silent() {
    let (mut k, [o, b, _c, p, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    k.expel(b);
    come_back(&mut k, b);
    k.begin(a, Op::Fetch(outer));
    k.settle_without(o);
    assert_eq!(k.result(a), Some(Ok(Outcome::Fetched(outer.value))));
    k.drop(a, outer);
    k.assert_last_holder(a, inner);
}

#[test]
fn a_host_that_returns_to_find_itself_replaced_tells_nobody_of_its_copies() {
    let (mut k, [o, _b, p, _bystander]) = lean(&[[1, 2], [3, 1]]);
    let (outer, _) = nest(&mut k, o, o);
    k.pass(o, p, outer);
    k.put(p, &[]);
    k.expel(o);
    catch_up(&mut k);
    let back = come_back(&mut k, o);
    let node = k.node(back.node);
    assert_eq!((k.messages_in_flight(), node.next_timer(), node.census(&[]).copies), (3, None, 0));
}

/// `a` has loaded the ticket, and its cancel waits for `b`, which is expelled and which nobody can
/// replace. Then `a` exits.
fn load_beside_an_absent_keeper() -> (Cluster, WorkerId, Handle) {
    let mut k = Cluster::lean(3, &[[1, 2, 3]], Settings::default());
    let [o, b, a] = k.workers();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.begin(a, Op::Load(ticket));
    k.settle_without(b);
    assert_eq!(k.result(a), Some(Ok(Outcome::Nothing)));
    k.expel(b);
    k.begin(a, Op::Exit);
    k.settle_without(b);
    k.come_to_rest();
    (k, b, v)
}

#[test]
fn a_loaded_ticket_stays_ended_when_an_absent_keeper_returns() {
    let (mut k, absent, v) = load_beside_an_absent_keeper();
    bring_back(&mut k, absent);
    assert_eq!(k.copies(v), []);
}

#[test]
fn a_loaded_ticket_lets_go_while_a_keeper_is_absent() {
    let (k, _, v) = load_beside_an_absent_keeper();
    assert_eq!(k.copies(v), [], "nobody holds it, and it is kept");
}

#[test]
fn a_ticket_whose_loader_went_before_its_cancel_outlasts_each_keeper_in_turn() {
    let mut k = Cluster::lean(3, &[[1, 2, 3]], Settings::default());
    let [o, b, a] = k.workers();
    let (v, ticket) = only_in_ticket(&mut k, o);
    load_without_cancelling(&mut k, a, ticket);
    k.begin(a, Op::Exit);
    k.expel(b);
    k.settle_without(b);
    let back = come_back(&mut k, b);
    k.settle();
    k.expel(o);
    k.settle_without(o);
    assert!(k.copies(v).contains(&back.node), "its ticket holds it");
}
