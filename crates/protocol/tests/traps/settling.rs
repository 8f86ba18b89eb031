//! A group loses three keepers or more, one after another, and they return with what each knew.

use moorings_protocol::Flaw;

use super::{
    gaps::{expel_owner, only_in_ticket, return_in_turn},
    *,
};

fn all_but_pulls(step: &Step) -> bool {
    !matches!(step, Step::Pull { .. })
}

fn is_unsettled(k: &Cluster, v: Handle) -> bool {
    k.view().group_of(v.value).unwrap().is_unsettled()
}

/// Both present keepers go, and those that remain hear of it.
fn lose_both(k: &mut Cluster, v: Handle) -> [WorkerId; 2] {
    let lost = [(); 2].map(|()| expel_owner(k, v));
    let latest = k.view().clone();
    k.settle_only(|step| match step {
        Step::Install(_, view) => *view == latest.number,
        Step::Pull { node, .. } => latest.members.contains_key(node),
        _ => true,
    });
    lost
}

/// The first keeper is away while its ticket is loaded, and is the only one of three to return.
fn return_with_a_spent_ticket(settings: Settings, settles_first: bool) -> Cluster {
    let mut k = Cluster::new(7, settings);
    let ([o], loader) = (k.workers(), newest(&k));
    let (v, ticket) = only_in_ticket(&mut k, o);
    expel_owner(&mut k, v);
    k.settle_only(all_but_pulls);
    if settles_first {
        catch_up(&mut k);
    }
    assert_eq!(is_unsettled(&k, v), !settles_first);
    k.begin(loader, Op::Load(ticket));
    k.settle_only(all_but_pulls);
    if !settles_first {
        assert_eq!(k.result(loader), None);
        record_ends(&mut k, v);
        k.settle_only(all_but_pulls);
    }
    assert_eq!(k.result(loader), Some(Ok(Outcome::Nothing)));
    lose_both(&mut k, v);
    k.drop(loader, v);
    return_in_turn(&mut k, [o]);
    k
}

#[test]
fn a_keeper_that_missed_the_end_of_a_ticket_does_not_revive_it() {
    for settles_first in [false, true] {
        return_with_a_spent_ticket(Settings::default(), settles_first).assert_all_freed();
    }
}

#[test]
#[cfg(debug_assertions)]
#[should_panic]
fn it_would_if_it_were_believed_once_the_group_had_settled() {
    let settings = moorings_model::settings(Some(Flaw::BelieveSuperseded));
    return_with_a_spent_ticket(settings, true).assert_all_freed();
}

#[test]
fn a_ticket_that_no_leaver_can_know_ends_without_the_registry() {
    let (mut k, [o, _b, _c, _d, holder]) = cluster();
    let v = k.put_for(o, holder);
    expel_owner(&mut k, v);
    k.settle();
    let ticket = leave_in_ticket(&mut k, holder, v);
    assert!(is_unsettled(&k, v));
    assert_eq!(k.call(holder, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(holder, v);
}

#[test]
fn one_that_the_last_owner_had_begun_to_make_is_not_such_a_ticket() {
    let (mut k, [o, ..]) = cluster::<7>();
    let holder = newest(&k);
    let v = k.put_for(o, holder);
    let ticket = k.ticket(holder, TicketKind::Open, v);
    k.begin(holder, Op::MakeTicket(ticket.clone(), None));
    k.deliver(holder, o);
    expel_owner(&mut k, v);
    k.settle_without(o);
    k.begin(holder, Op::Cancel(ticket));
    k.settle_without(o);
    assert_eq!(k.result(holder), None);
    record_ends(&mut k, v);
    k.settle_without(o);
    assert_eq!(k.result(holder), Some(Ok(Outcome::Nothing)));
}

#[test]
fn a_returning_keeper_keeps_its_tickets_until_others_have_the_bytes_too() {
    let (mut k, [o, b, ..]) = cluster::<8>();
    let (v, ticket) = only_in_ticket(&mut k, o);
    cut_off(&mut k, [o, b]);
    k.step(Step::Return(o.node));
    k.settle_only(all_but_pulls);
    lose_both(&mut k, v);
    k.come_to_rest();
    let loader = newest(&k);
    k.begin(loader, Op::Load(ticket));
    k.come_to_rest();
    assert_eq!(k.result(loader), Some(Ok(Outcome::Nothing)));
    k.assert_last_holder(loader, v);
}

#[test]
fn keepers_that_had_a_gap_bring_back_what_they_had_been_given() {
    let (mut k, [o, ..]) = cluster::<10>();
    let (v, ticket) = only_in_ticket(&mut k, o);
    // The second and third keepers may have made tickets, so the first can't close their gap.
    expel_owner(&mut k, v);
    k.settle_only(all_but_pulls);
    let [second, _third] = lose_both(&mut k, v);
    return_in_turn(&mut k, [o]);
    assert_eq!(k.copies(v).len(), 2);
    let [fourth, _fifth] = lose_both(&mut k, v);
    return_in_turn(&mut k, [fourth]);
    let loader = newest(&k);
    k.begin(loader, Op::Load(ticket.clone()));
    k.come_to_rest();
    assert_eq!(k.result(loader), Some(Ok(Outcome::Nothing)));
    return_in_turn(&mut k, [second]);
    k.assert_last_holder(loader, v);
    assert_eq!(k.call(loader, Op::Load(ticket)), Err(Reason::Expired));
}

#[test]
fn a_ticket_that_a_witness_heard_of_before_the_next_owner_is_not_recorded_as_ended() {
    let mut k = Cluster::lean(5, &[[1, 2]], Settings::default());
    let [o, b, _c, _d, maker] = k.workers();
    let (outer, _) = nest(&mut k, o, o);
    k.pass(o, maker, outer);
    k.settle();
    k.begin(maker, Op::MakeTicket(k.ticket(maker, TicketKind::Open, outer), None));
    k.deliver(maker, o);
    k.deliver(o, maker);
    k.expel(o);
    k.settle_without(o);
    assert_eq!(k.result(maker), Some(Ok(Outcome::Nothing)));
    k.grant(b, is_spend);
    assert!(k.view().group_of(outer.value).unwrap().spent.is_empty());
}

#[test]
fn a_keeper_that_has_handed_a_ticket_to_a_lone_owner_no_longer_closes_a_gap() {
    let mut k = Cluster::lean(4, &[[1, 2]], Settings::default());
    let [o, b, lone, silent] = k.workers();
    let (v, ticket) = only_in_ticket(&mut k, o);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    let in_turn = |k: &mut Cluster| {
        let latest = k.view().clone();
        k.settle_only(|step| !matches!(step, Step::Install(_, view) if *view != latest.number));
    };
    k.step(Step::Return(o.node));
    let back = newest(&k);
    k.step(Step::Drain(back.node));
    k.expel(silent);
    while k.node(back.node).next_timer().is_some() {
        k.step(Step::Timer(back.node));
        in_turn(&mut k);
    }
    assert_eq!(k.copies(v), [lone.node]);
    k.expel(lone);
    return_in_turn(&mut k, [silent, b, lone]);
    let loader = newest(&k);
    assert_eq!(k.call(loader, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(loader, v);
}

#[test]
fn a_gap_closes_in_whichever_order_keepers_with_gaps_of_their_own_return() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut k, [o, ..]) = cluster::<8>();
        let (v, ticket) = only_in_ticket(&mut k, o);
        let owners = [(); 3].map(|()| lose_both(&mut k, v)[0]);
        order.into_iter().for_each(|turn| bring_back(&mut k, owners[turn]));
        let loader = newest(&k);
        k.begin(loader, Op::Load(ticket));
        k.come_to_rest();
        k.assert_last_holder(loader, v);
        assert!(k.view().group_of(v.value).is_none(), "{order:?}");
    }
}

#[test]
fn a_load_waits_for_a_member_that_has_the_ticket_although_another_has_brought_the_bytes() {
    let (mut k, [o, ..]) = cluster::<8>();
    let (v, ticket) = only_in_ticket(&mut k, o);
    expel_owner(&mut k, v);
    catch_up(&mut k);
    let [second, _third] = lose_both(&mut k, v);
    let [superseded, slow] = [o, second].map(|keeper| {
        k.step(Step::Return(keeper.node));
        newest(&k)
    });
    let owner = WorkerId { node: k.view().owner_of(v.value).unwrap(), index: 1 };
    k.settle_with_slow_link(slow, owner);
    k.begin(owner, Op::Load(ticket));
    k.step(Step::Timer(superseded.node));
    k.settle_with_slow_link(slow, owner);
    assert!(k.copies(v).contains(&owner.node));
    assert_eq!(k.result(owner), None);
    k.assert_last_holder(owner, v);
}
