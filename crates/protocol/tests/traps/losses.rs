//! Both keepers are expelled, and one is a member again by the time that the value is asked for.

use super::*;

/// `o` is expelled and returns while `b` is silent. Then `b` is expelled, and `o` offers nothing yet.
fn return_before_the_second_loss(k: &mut Cluster, o: WorkerId, b: WorkerId) -> WorkerId {
    k.expel(o);
    k.step(Step::Return(o.node));
    let back = newest(k);
    k.settle_without(b);
    k.expel(b);
    k.settle_without(b);
    back
}

#[test]
fn a_fetch_on_any_host_waits_for_the_copy_that_has_come_back() {
    for reader in 2..5 {
        let (mut k, workers @ [o, b, ..]) = cluster::<5>();
        let v = k.put_for(o, workers[reader]);
        return_before_the_second_loss(&mut k, o, b);
        k.begin(workers[reader], Op::Fetch(v));
        k.come_to_rest();
        assert!(matches!(k.result(workers[reader]), Some(Ok(_))));
    }
}

#[test]
fn so_does_the_load_of_an_open_ticket() {
    let (mut k, [o, b, _c, p, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    let ticket = leave_in_ticket(&mut k, o, outer);
    return_before_the_second_loss(&mut k, o, b);
    k.begin(a, Op::Load(ticket));
    k.come_to_rest();
    assert_eq!(k.result(a), Some(Ok(Outcome::Nothing)));
    assert_whole(&mut k, a, &[outer, inner]);
}

#[test]
fn so_does_the_making_of_one_and_it_is_not_saved_once_it_has_been_abandoned() {
    for abandons in [false, true] {
        let (mut k, [o, b, _c, _d, a]) = cluster();
        let v = k.put_for(o, a);
        return_before_the_second_loss(&mut k, o, b);
        let ticket = k.ticket(a, TicketKind::Open, v);
        k.begin(a, Op::MakeTicket(ticket.clone(), None));
        k.settle_without(b);
        if abandons {
            k.step(Step::Work(a, Op::Abandon(CallId(0))));
            k.come_to_rest();
        } else {
            k.come_to_rest();
            assert_eq!(k.result(a), Some(Ok(Outcome::Nothing)));
            k.call(a, Op::Cancel(ticket)).unwrap();
        }
        k.assert_last_holder(a, v);
    }
}

#[test]
fn the_value_is_lost_after_all_if_that_host_goes_again() {
    let (mut k, [o, b, _c, _d, a]) = cluster();
    let v = k.put_for(o, a);
    let back = return_before_the_second_loss(&mut k, o, b);
    k.begin(a, Op::Fetch(v));
    k.settle_without(back);
    assert_eq!(k.result(a), None);
    k.expel(back);
    k.come_to_rest();
    assert_eq!(k.result(a), Some(Err(Reason::ValueLost)));
}

#[test]
fn questions_that_are_abandoned_while_a_host_is_silent_do_not_pile_up_at_the_owner() {
    for question in ["fetch", "load open", "load reusable"] {
        let (mut k, [o, b, maker, rest @ ..]) = cluster::<6>();
        let v = k.put_for(o, maker);
        rest.into_iter().for_each(|holder| k.send(maker, holder, v));
        k.settle();
        let [open, reusable] =
            [TicketKind::Open, TicketKind::Reusable].map(|t| k.make_ticket(maker, t, v));
        [o, b].into_iter().for_each(|keeper| k.expel(keeper));
        let owner = k.view().owner_of(v.value).unwrap();
        let mut others = rest.into_iter().filter(|worker| worker.node != owner);
        let [a, silent] = [(); 2].map(|()| others.next().unwrap());
        k.settle_without(silent);
        let ask = |k: &mut Cluster| {
            let op = match question {
                "fetch" => Op::Fetch(v),
                "load open" => Op::Load(open.clone()),
                _ => Op::Load(reusable.clone()),
            };
            k.begin(a, op);
            k.settle_without(silent);
            assert_eq!(k.result(a), None, "{question}");
            k.node(owner).census().entries
        };
        let at_first = ask(&mut k);
        for _ in 0..10 {
            k.step(Step::Work(a, Op::Abandon(CallId(0))));
            k.settle_without(silent);
            assert_eq!(ask(&mut k), at_first, "{question}");
        }
        k.come_to_rest();
        assert_eq!(k.result(a), Some(Err(Reason::ValueLost)), "{question}");
    }
}

#[test]
fn a_fetch_uses_the_copy_that_has_come_back_while_the_owner_is_still_silent() {
    let (mut k, [o, b, _c, p, a]) = cluster();
    let (outer, inner) = nest(&mut k, o, p);
    k.pass(o, a, outer);
    k.settle();
    k.step(Step::Expel(b.node));
    k.step(Step::Return(b.node));
    let back = newest(&k);
    k.begin(a, Op::Fetch(outer));
    for _ in 0..2 {
        k.settle_without(o);
        assert_eq!(k.result(a), None);
        k.step(Step::Timer(back.node));
    }
    k.settle_without(o);
    assert!(matches!(k.result(a), Some(Ok(_))));
    k.drop(a, outer);
    k.assert_last_holder(a, inner);
}

#[test]
fn an_offer_that_is_only_on_its_way_is_not_named_to_everyone() {
    let mut k = Cluster::lean(4, &[[1, 2], [3, 1]], Settings::default());
    let [o, _b, p, bystander] = k.workers();
    let (outer, _) = nest(&mut k, o, o);
    k.pass(o, p, outer);
    k.put(p, &[]);
    k.expel(o);
    catch_up(&mut k);
    k.step(Step::Return(o.node));
    let back = newest(&k);
    k.settle();
    // The answer about the container sets the timer again at once, while the other is outstanding.
    k.step(Step::Timer(back.node));
    k.settle_with_slow_link(back, p);
    for is_overdue in [false, true] {
        k.step(Step::Timer(back.node));
        let is_told = k.owed_steps().contains(&Step::Deliver(back.node, bystander.node));
        assert_eq!(is_told, is_overdue);
    }
}
