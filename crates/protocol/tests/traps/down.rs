//! Both keepers of a value that only an open ticket holds are cut off and expelled.

use super::*;

#[test]
fn a_load_that_finds_the_group_down_works_once_either_keeper_returns() {
    for keeper in 0..2 {
        let (mut k, [o, b, a, _c]) = cluster();
        let (v, ticket) = only_in_ticket(&mut k, o);
        cut_off(&mut k, [o, b]);
        assert_down(&mut k, a, Op::Load(ticket.clone()));
        bring_back(&mut k, [o, b][keeper]);
        assert_eq!(k.call(a, Op::Load(ticket.clone())), Ok(Outcome::Nothing));
        // The second keeper still has the ticket, and must not revive it.
        bring_back(&mut k, [b, o][keeper]);
        k.assert_last_holder(a, v);
        assert_eq!(k.call(a, Op::Load(ticket)), Err(Reason::Expired));
        assert!(k.view().group_of(v.value).is_none());
    }
}

#[test]
fn the_value_is_lost_only_when_the_second_keeper_is_known_to_be_dead() {
    for die in [Step::Dead, Step::Restart] {
        let (mut k, [o, b, a, _c]) = cluster();
        let (_, ticket) = only_in_ticket(&mut k, o);
        cut_off(&mut k, [o, b]);
        for (keeper, reason) in [(o, Reason::Down), (b, Reason::ValueLost)] {
            k.step(die(keeper.node));
            k.come_to_rest();
            assert_eq!(k.call(a, Op::Load(ticket.clone())), Err(reason));
        }
        k.assert_all_freed();
    }
}

#[test]
fn a_keeper_that_was_wrongly_called_dead_brings_nothing_back() {
    let (mut k, [o, b, a, _c]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    [o, b].into_iter().for_each(|keeper| k.step(Step::Dead(keeper.node)));
    bring_back(&mut k, b);
    assert_eq!((k.copies(v), k.call(a, Op::Load(ticket))), (vec![], Err(Reason::ValueLost)));
}

#[test]
fn a_load_that_has_returned_holds_its_value_when_a_keeper_returns() {
    let (mut k, [o, b, a, _c]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    load_without_cancelling(&mut k, a, ticket.clone());
    k.begin(a, Op::Spend(ticket));
    k.deliver(a, o);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    catch_up(&mut k);
    bring_back(&mut k, o);
    k.assert_last_holder(a, v);
}

#[test]
fn a_load_that_is_under_way_fails_when_the_group_goes_down() {
    let (mut k, [o, b, a, _c]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.begin(a, Op::Load(ticket.clone()));
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    k.install(a);
    assert_eq!(k.result(a), Some(Err(Reason::Down)));
    bring_back(&mut k, o);
    assert_loads(&mut k, a, ticket, &[v]);
}

#[test]
fn a_cancelled_ticket_expires_when_a_keeper_returns_to_a_cluster_of_other_hosts() {
    let (mut k, [o, b, c]) = cluster();
    let (_, ticket) = only_in_ticket(&mut k, o);
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    k.expel(o);
    k.install(c);
    k.expel(b);
    k.settle_without(b);
    [Step::Join, Step::Join, Step::Drain(c.node)].into_iter().for_each(|step| k.step(step));
    k.come_to_rest();
    assert_down(&mut k, c, Op::Load(ticket.clone()));
    bring_back(&mut k, o);
    assert_expired(&mut k, c, ticket);
}

#[test]
fn a_load_that_finds_one_group_down_does_not_spend_the_tickets_other_values() {
    let (mut k, [o, b, a, _c, d]) = cluster();
    let (down, spared) = (k.put_for(o, a), k.put_for(d, a));
    let ticket = Ticket { handles: vec![down, spared], ..k.ticket(a, TicketKind::Open, down) };
    k.call(a, Op::MakeTicket(ticket.clone(), None)).unwrap();
    [down, spared].into_iter().for_each(|handle| k.drop(a, handle));
    cut_off(&mut k, [o, b]);
    assert_down(&mut k, a, Op::Load(ticket.clone()));
    bring_back(&mut k, b);
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.drop(a, down);
    k.assert_last_holder(a, spared);
}

#[test]
fn a_cancel_that_fails_meanwhile_takes_effect_later_and_lasts_through_a_failover() {
    let (mut k, [o, b, _p, _q, a]) = cluster();
    let v = k.put_for(o, a);
    let ticket = k.make_ticket(a, TicketKind::Open, v);
    cut_off(&mut k, [o, b]);
    assert_down(&mut k, a, Op::Cancel(ticket.clone()));
    bring_back(&mut k, b);
    k.settle();
    expel_owner(&mut k, v);
    k.drop(a, v);
    bring_back(&mut k, o);
    k.assert_all_freed();
    assert_expired(&mut k, a, ticket);
}

#[test]
fn a_cancel_that_only_the_backup_had_time_to_hear_of_lasts_whichever_returns() {
    for keeper in 0..2 {
        let (mut k, [o, b, p, q, _r]) = cluster();
        let (_, ticket) = only_in_ticket(&mut k, o);
        k.begin(o, Op::Cancel(ticket));
        k.deliver(o, b);
        for lost in [o, b, p, q] {
            k.expel(lost);
        }
        catch_up(&mut k);
        bring_back(&mut k, [o, b][keeper]);
        k.assert_all_freed();
    }
}

#[test]
fn a_keeper_that_was_replaced_does_not_bring_back_a_spent_ticket() {
    for keeper in 0..2 {
        let (mut k, [o, b, a]) = cluster();
        let (v, ticket) = only_in_ticket(&mut k, o);
        k.expel([o, b][keeper]);
        k.come_to_rest();
        k.call(a, Op::Load(ticket)).unwrap();
        bring_back(&mut k, [o, b][keeper]);
        k.assert_last_holder(a, v);
    }
}

#[test]
fn hosts_that_never_return_leave_only_their_own_groups_until_they_are_called_dead() {
    let (mut k, [first]) = cluster();
    for _ in 0..50 {
        let pair = [join(&mut k), join(&mut k)];
        k.come_to_rest();
        cut_off(&mut k, pair);
        let foreign =
            |k: &Cluster| k.view().groups.values().filter(|g| g.owner != Some(first.node)).count();
        assert_eq!(foreign(&k), 2);
        pair.into_iter().for_each(|dead| k.step(Step::Dead(dead.node)));
        k.come_to_rest();
        assert_eq!((foreign(&k), k.view().absent.len()), (0, 0));
        assert!(k.view().groups.len() <= 3);
    }
}

#[test]
fn a_ticket_ends_on_a_lone_host_only_once_its_backup_knows() {
    let (mut k, [o, b]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(b);
    k.settle();
    k.begin(o, Op::Cancel(ticket.clone()));
    k.come_to_rest();
    assert_eq!((k.result(o), keepers(&k, v)), (None, vec![o, b]));
    let back = bring_back(&mut k, b);
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
    k.expel(o);
    k.assert_all_freed();
    bring_back(&mut k, o);
    assert_expired(&mut k, back, ticket);
}

#[test]
fn a_load_on_a_lone_host_costs_the_absent_keeper_nothing() {
    let (mut k, [o, b]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(b);
    k.settle();
    k.begin(o, Op::Load(ticket.clone()));
    k.come_to_rest();
    assert_eq!((k.result(o), keepers(&k, v)), (None, vec![o, b]));
    k.step(Step::Dead(o.node));
    let back = bring_back(&mut k, b);
    assert_loads(&mut k, back, ticket, &[v]);
}

#[test]
fn a_lone_host_makes_no_open_ticket() {
    for go in [Step::Expel, Step::Dead] {
        let (mut k, [o, b]) = cluster();
        let v = k.put(o, &[]);
        k.step(go(b.node));
        k.come_to_rest();
        let ticket = k.ticket(o, TicketKind::Open, v);
        assert_eq!(k.call(o, Op::MakeTicket(ticket, None)), Err(Reason::NoBackup));
        k.assert_last_holder(o, v);
    }
}

#[test]
fn a_host_whose_backup_dies_while_it_waits_makes_no_open_ticket() {
    for is_expelled_first in [false, true] {
        let (mut k, [o, b]) = cluster();
        let v = k.put(o, &[]);
        let ticket = k.ticket(o, TicketKind::Open, v);
        k.begin(o, Op::MakeTicket(ticket, None));
        if is_expelled_first {
            k.step(Step::Expel(b.node));
            k.install(o);
            assert_eq!(k.result(o), None);
        }
        k.step(Step::Dead(b.node));
        k.install(o);
        k.come_to_rest();
        assert_eq!(k.result(o), Some(Err(Reason::BackupGone)));
        k.assert_last_holder(o, v);
    }
}

#[test]
fn a_host_beside_a_drained_one_makes_no_open_ticket() {
    let (mut k, [o, b, drained]) = lean(&[[1, 2]]);
    let v = k.put(o, &[]);
    k.step(Step::Drain(drained.node));
    k.step(Step::Dead(b.node));
    k.come_to_rest();
    let ticket = k.ticket(o, TicketKind::Open, v);
    assert_eq!(k.call(o, Op::MakeTicket(ticket, None)), Err(Reason::NoBackup));
    k.assert_last_holder(o, v);
}

#[test]
fn a_backup_that_is_being_drained_counts_for_an_open_ticket() {
    let (mut k, [o, b]) = cluster();
    let v = k.put(o, &[]);
    k.step(Step::Drain(b.node));
    k.come_to_rest();
    k.make_ticket(o, TicketKind::Open, v);
}

#[test]
fn a_returning_keeper_has_its_tickets_though_the_other_is_lost_at_once() {
    let (mut k, [o, b, a]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(o);
    come_back(&mut k, o);
    k.settle_with_slow_link(b, a);
    k.expel(b);
    k.install(a);
    k.come_to_rest();
    assert_loads(&mut k, a, ticket, &[v]);
}

#[test]
fn a_cancelled_ticket_expires_through_a_return_and_a_drain_while_a_member_is_silent() {
    let (mut k, [o, b, p, silent, _q, a]) = lean(&[[1, 2]]);
    let (_, ticket) = only_in_ticket(&mut k, o);
    let neighbour = k.put_for(o, a);
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    let back = come_back(&mut k, o);
    k.step(Step::Drain(back.node));
    repair_without(&mut k, silent);
    assert_ne!(owner(&k, neighbour), back);
    k.begin(p, Op::Load(ticket));
    k.settle_without(silent);
    assert_eq!(k.result(p), Some(Err(Reason::Expired)));
    k.assert_last_holder(a, neighbour);
}
