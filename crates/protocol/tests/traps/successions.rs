//! A group loses three keepers and newcomers or more, one after another, and they return with what
//! each knew.

use super::*;

/// Those that are still away learn nothing meanwhile: they see no view, and get no bytes.
fn return_in_turn(k: &mut Cluster, hosts: impl IntoIterator<Item = WorkerId>) {
    for host in hosts {
        come_back(k, host);
        let latest = k.view().clone();
        k.settle_only(|step| match step {
            Step::Install(_, view) => *view == latest.number,
            Step::Pull { node, .. } => latest.members.contains_key(node),
            _ => true,
        });
    }
    k.come_to_rest();
}

/// A newcomer is named and hears all but the bytes. Then the owner and it are expelled.
fn lose_owner_and_newcomer(k: &mut Cluster, v: Handle) -> [WorkerId; 2] {
    let newcomer = recruit(k, v);
    k.settle_only(all_but_pulls);
    let owner = expel_owner(k, v);
    k.expel(newcomer);
    [owner, newcomer]
}

/// The first keeper is away while its ticket is loaded, and is the only one of three to return.
fn return_with_a_spent_ticket(settings: Settings, is_repaired_first: bool) {
    let mut k = Cluster::lean(7, &[[1, 2]], settings);
    let ([o], loader) = (k.workers(), newest(&k));
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(o);
    k.repair_only(all_but_pulls);
    is_repaired_first.then(|| catch_up(&mut k));
    k.begin(loader, Op::Load(ticket));
    k.repair_only(all_but_pulls);
    assert_eq!(k.result(loader).is_some(), is_repaired_first);
    k.come_to_rest();
    assert_eq!(k.result(loader), Some(Ok(Outcome::Nothing)));
    cut_off_keepers(&mut k, v);
    k.drop(loader, v);
    return_in_turn(&mut k, [o]);
    k.assert_all_freed();
}

#[test]
fn a_keeper_that_missed_the_end_of_a_ticket_does_not_revive_it() {
    [false, true]
        .into_iter()
        .for_each(|first| return_with_a_spent_ticket(Settings::default(), first));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "has ended, and still holds")]
fn it_would_if_the_load_did_not_wait_for_an_absent_keeper() {
    let flaw = moorings_protocol::Flaw::IgnoreAbsent;
    return_with_a_spent_ticket(moorings_model::settings(Some(flaw)), false);
}

#[test]
fn a_ticket_that_is_made_after_a_failover_waits_for_the_repair_and_then_needs_no_new_view() {
    let (mut k, [o, _b, _c, _d, holder]) = cluster();
    let v = k.put_for(o, holder);
    k.expel(o);
    k.settle();
    let ticket = k.ticket(holder, TicketKind::Open, v);
    k.begin(holder, Op::MakeTicket(ticket.clone(), None));
    k.settle();
    assert_eq!(k.result(holder), None);
    k.come_to_rest();
    k.drop(holder, v);
    assert_eq!(k.call(holder, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(holder, v);
}

#[test]
fn a_ticket_that_the_last_owner_had_begun_to_make_stays_cancelled_when_it_returns() {
    let (mut k, [o, .., holder]) = cluster::<7>();
    let v = k.put_for(o, holder);
    let ticket = k.ticket(holder, TicketKind::Open, v);
    k.begin(holder, Op::MakeTicket(ticket.clone(), None));
    k.deliver(holder, o);
    k.expel(o);
    k.settle_without(o);
    assert_eq!(k.result(holder), None);
    repair_without(&mut k, o);
    assert_eq!(k.result(holder), Some(Ok(Outcome::Nothing)));
    assert_eq!(k.call(holder, Op::Cancel(ticket)), Ok(Outcome::Nothing));
    bring_back(&mut k, o);
    k.assert_last_holder(holder, v);
}

#[test]
fn a_returning_keeper_keeps_its_tickets_through_another_expulsion() {
    let (mut k, [o, b, .., loader]) = lean::<8>(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    cut_off(&mut k, [o, b]);
    come_back(&mut k, o);
    let [back, _] = lose_owner_and_newcomer(&mut k, v);
    return_in_turn(&mut k, [back]);
    assert_loads(&mut k, loader, ticket, &[v]);
}

#[test]
fn a_ticket_outlasts_two_rounds_of_losing_every_keeper() {
    let (mut k, [o, .., loader]) = lean::<10>(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(o);
    let [second, _third] = lose_owner_and_newcomer(&mut k, v);
    return_in_turn(&mut k, [o]);
    assert_eq!(k.copies(v).len(), 2);
    let [fourth, _fifth] = cut_off_keepers(&mut k, v);
    return_in_turn(&mut k, [fourth]);
    assert_eq!(k.call(loader, Op::Load(ticket.clone())), Ok(Outcome::Nothing));
    return_in_turn(&mut k, [second]);
    k.assert_last_holder(loader, v);
    assert_expired(&mut k, loader, ticket);
}

#[test]
fn a_containers_ticket_whose_making_crosses_a_failover_loads() {
    let (mut k, [o, _b, _c, loader, maker]) = lean(&[[1, 2]]);
    let (outer, inner) = nest(&mut k, o, o);
    k.pass(o, maker, outer);
    k.settle();
    let ticket = k.ticket(maker, TicketKind::Open, outer);
    k.begin(maker, Op::MakeTicket(ticket.clone(), None));
    k.deliver(maker, o);
    k.deliver(o, maker);
    k.expel(o);
    repair_without(&mut k, o);
    assert_eq!(k.result(maker), Some(Ok(Outcome::Nothing)));
    k.drop(maker, outer);
    k.come_to_rest();
    assert_loads(&mut k, loader, ticket, &[outer, inner]);
}

#[test]
fn a_ticket_outlasts_a_keeper_that_returns_to_be_drained_and_the_loss_of_its_newcomer() {
    let (mut k, [o, b, lone, silent]) = lean(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    let back = come_back(&mut k, o);
    k.step(Step::Drain(back.node));
    k.expel(silent);
    catch_up(&mut k);
    assert_eq!(k.copies(v), [lone.node, back.node]);
    k.expel(lone);
    return_in_turn(&mut k, [silent, b, lone]);
    let loader = newest(&k);
    assert_loads(&mut k, loader, ticket, &[v]);
}

#[test]
fn the_group_is_up_when_a_present_keeper_returns_whichever_former_ones_come_first() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (mut k, [o, b, .., loader]) = lean::<8>(&[[1, 2]]);
        let (v, ticket) = only_in_ticket(&mut k, o);
        for replaced in [o, b] {
            k.expel(replaced);
            k.come_to_rest();
        }
        let owners = [o, b, cut_off_keepers(&mut k, v)[0]];
        for (index, turn) in order.into_iter().enumerate() {
            if !order[..index].contains(&2) {
                assert_down(&mut k, loader, Op::Load(ticket.clone()));
            }
            bring_back(&mut k, owners[turn]);
        }
        assert_loads(&mut k, loader, ticket, &[v]);
        assert!(k.view().group_of(v.value).is_none(), "{order:?}");
    }
}

#[test]
fn a_load_waits_for_a_slow_keeper_although_a_former_one_has_returned_too() {
    let (mut k, [o, .., loader]) = lean::<8>(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(o);
    catch_up(&mut k);
    let [second, _third] = cut_off_keepers(&mut k, v);
    let [_former, slow] = [o, second].map(|keeper| come_back(&mut k, keeper));
    k.settle_without(slow);
    k.begin(loader, Op::Load(ticket));
    k.settle_without(slow);
    assert_eq!((k.result(loader), k.copies(v)), (None, vec![slow.node]));
    k.assert_last_holder(loader, v);
}

#[test]
fn newcomers_that_never_heard_of_being_named_do_not_keep_a_ticket_from_expiring() {
    for (losses, last_returns_first) in [(3, false), (4, false), (4, true), (5, true)] {
        let (mut k, [o, b, .., a]) = lean::<8>(&[[1, 2]]);
        let (v, ticket) = only_in_ticket(&mut k, o);
        let neighbour = k.put_for(o, a);
        k.call(o, Op::Cancel(ticket.clone())).unwrap();
        k.expel(o);
        let mut lost = vec![b];
        for _ in 2..losses {
            lost.push(recruit(&mut k, v));
            k.expel(lost[lost.len() - 1]);
        }
        k.expel(b);
        last_returns_first.then(|| lost.reverse());
        return_in_turn(&mut k, lost);
        assert_eq!(k.call(a, Op::Load(ticket)), Err(Reason::Expired));
        k.assert_last_holder(a, neighbour);
    }
}

#[test]
fn a_former_keeper_does_not_answer_for_a_ticket_that_its_successors_made() {
    let (mut k, [o, .., holder]) = lean::<7>(&[[1, 2]]);
    let v = k.put_for(o, holder);
    k.expel(o);
    catch_up(&mut k);
    let ticket = leave_in_ticket(&mut k, holder, v);
    let [second, _third] = cut_off_keepers(&mut k, v);
    let loader = bring_back(&mut k, o);
    assert_down(&mut k, loader, Op::Load(ticket.clone()));
    bring_back(&mut k, second);
    assert_loads(&mut k, loader, ticket, &[v]);
}

#[test]
fn a_newcomer_that_had_yet_to_get_the_bytes_does_not_bring_the_group_up() {
    let (mut k, [o, .., loader]) = lean::<6>(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(o);
    let [with_bytes, without] = lose_owner_and_newcomer(&mut k, v);
    return_in_turn(&mut k, [without]);
    assert_down(&mut k, loader, Op::Load(ticket.clone()));
    return_in_turn(&mut k, [with_bytes]);
    assert_loads(&mut k, loader, ticket, &[v]);
}

#[test]
fn a_newcomer_that_had_a_container_and_not_yet_its_contents_does_not_either() {
    let (mut k, [o, b]) = lean(&[[1, 2]]);
    let (outer, inner) = nest(&mut k, o, o);
    let ticket = leave_in_ticket(&mut k, o, outer);
    let without = join(&mut k);
    k.expel(o);
    k.repair_only(|step| !matches!(step, Step::Pull { value, .. } if *value == inner.value));
    assert!(k.has_bytes(without.node, outer.value));
    let loader = join(&mut k);
    [b, without].into_iter().for_each(|keeper| k.expel(keeper));
    return_in_turn(&mut k, [without, b]);
    assert_loads(&mut k, loader, ticket, &[outer, inner]);
}

#[test]
fn a_ticket_is_not_made_while_only_a_newcomer_without_the_bytes_shares_it() {
    let (mut k, [o, .., holder]) = lean::<6>(&[[1, 2]]);
    let v = k.put_for(o, holder);
    k.expel(o);
    k.begin(holder, Op::MakeTicket(k.ticket(holder, TicketKind::Open, v), None));
    let [_dead, without] = lose_owner_and_newcomer(&mut k, v);
    assert_eq!(k.result(holder), None);
    k.install(holder);
    assert_eq!(k.result(holder), Some(Err(Reason::Down)));
    return_in_turn(&mut k, [without, o]);
    k.assert_last_holder(holder, v);
}
