//! A cluster of two grows, and then loses both of its first hosts.

use super::*;

/// The second worker's node owns the contents.
fn pair_with_nest() -> (Cluster, [WorkerId; 2], Ticket, [Handle; 2]) {
    let (mut k, [o, b]) = cluster();
    let (outer, inner) = nest(&mut k, o, b);
    let ticket = leave_in_ticket(&mut k, o, outer);
    (k, [o, b], ticket, [outer, inner])
}

/// The owner is lost too, and its old backup returns.
fn swap_keepers(k: &mut Cluster, o: WorkerId, b: WorkerId) {
    k.expel(o);
    catch_up(k);
    bring_back(k, b);
}

fn deliver_some(k: &mut Cluster, from: WorkerId, to: WorkerId, count: usize) {
    let next = Step::Deliver(from.node, to.node);
    (0..count).for_each(|_| _ = k.owed_steps().contains(&next).then(|| k.step(next.clone())));
}

#[test]
fn the_contents_outlast_an_owner_that_is_lost_part_way_through_telling_its_new_backup() {
    for delivered in 0..12 {
        let (mut k, [o, b], ticket, nest) = pair_with_nest();
        let a = join(&mut k);
        k.expel(b);
        recruit(&mut k, nest[0]);
        [o, a].into_iter().for_each(|worker| k.install(worker));
        deliver_some(&mut k, o, a, delivered);
        swap_keepers(&mut k, o, b);
        assert_loads(&mut k, a, ticket, &nest);
    }
}

#[test]
fn the_contents_do_not_go_to_one_newcomer_and_the_container_to_another() {
    for deaf in 0..2 {
        let (mut k, [o, b], ticket, nest) = pair_with_nest();
        let newcomers = [join(&mut k), join(&mut k)];
        k.step(Step::Drain(b.node));
        k.repair_only(|step| match *step {
            Step::Deliver(from, to) => {
                from != o.node && (from, to) != (b.node, newcomers[deaf].node)
            }
            Step::Install(node, _) => node != o.node,
            _ => true,
        });
        [o, b].into_iter().for_each(|worker| k.expel(worker));
        catch_up(&mut k);
        bring_back(&mut k, b);
        assert_loads(&mut k, newcomers[0], ticket, &nest);
    }
}

#[test]
fn a_cancelled_ticket_expires_although_its_keepers_were_expelled_in_successive_views() {
    let (mut k, [o, b], ticket, _) = pair_with_nest();
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    // It is no use as a backup.
    let a = join(&mut k);
    k.step(Step::Drain(a.node));
    k.settle();
    cut_off(&mut k, [o, b]);
    assert_down(&mut k, a, Op::Load(ticket.clone()));
    bring_back(&mut k, o);
    assert_expired(&mut k, a, ticket);
}

#[test]
fn an_unconfirmed_cancel_leaves_the_whole_nest_or_nothing() {
    for is_retired in [false, true] {
        let (mut k, [o, b], ticket, nest) = pair_with_nest();
        let a = join(&mut k);
        k.expel(b);
        k.settle_with_slow_link(o, a);
        k.begin(o, Op::Cancel(ticket.clone()));
        // The contents' group is empty now, and is not the owner's own.
        is_retired.then(|| k.grant(o, &Health::default()));
        assert_eq!(k.result(o), None);
        swap_keepers(&mut k, o, b);
        match is_retired {
            true => assert_expired(&mut k, a, ticket),
            false => assert_loads(&mut k, a, ticket, &nest),
        }
    }
}

#[test]
fn a_cancel_whose_backup_was_expelled_before_it_could_confirm_leaves_all_or_nothing() {
    for is_retired in [false, true] {
        let (mut k, [o, b], ticket, nest) = pair_with_nest();
        k.begin(o, Op::Cancel(ticket.clone()));
        k.expel(b);
        k.install(o);
        let a = join(&mut k);
        k.settle_only(|step| !matches!(step, Step::Deliver(from, _) if *from == o.node));
        is_retired.then(|| k.grant(o, &Health::default()));
        k.expel(o);
        come_back(&mut k, b);
        catch_up(&mut k);
        match is_retired {
            true => assert_expired(&mut k, a, ticket),
            false => assert_loads(&mut k, a, ticket, &nest),
        }
    }
}

#[test]
fn a_cancel_that_has_retired_a_group_stands_however_little_the_newcomer_has_heard() {
    for delivered in 0..12 {
        let (mut k, [o, b], ticket, _) = pair_with_nest();
        let a = join(&mut k);
        k.expel(b);
        k.settle_with_slow_link(o, a);
        k.begin(o, Op::Cancel(ticket.clone()));
        for _ in 0..2 {
            k.grant(o, &Health::default());
            k.settle_with_slow_link(o, a);
        }
        deliver_some(&mut k, o, a, delivered);
        swap_keepers(&mut k, o, b);
        assert_expired(&mut k, a, ticket);
    }
}

/// A drain gives a newcomer the contents of a ticket's container, whose owner is silent. Both hosts
/// are then expelled, and one of the two returns.
fn lose_both_during_a_drain(owner_returns: bool, has_neighbour: bool) {
    let (mut k, [o, b], ticket, nest) = pair_with_nest();
    let neighbour = has_neighbour.then(|| only_in_ticket(&mut k, b).1);
    k.step(Step::Drain(o.node));
    k.come_to_rest();
    let a = join(&mut k);
    let without_o = |k: &mut Cluster| k.repair_only(|step| !step.involves(o.node));
    without_o(&mut k);
    k.expel(b);
    join(&mut k);
    without_o(&mut k);
    k.expel(o);
    without_o(&mut k);
    k.come_to_rest();

    bring_back(&mut k, if owner_returns { o } else { b });
    neighbour.into_iter().for_each(|other| _ = k.call(a, Op::Cancel(other)).unwrap());
    assert_loads(&mut k, a, ticket, &nest);
}

#[test]
fn contents_that_a_drain_moved_outlast_both_hosts_of_a_cluster_of_two() {
    for has_neighbour in [true, false] {
        [true, false].into_iter().for_each(|owner| lose_both_during_a_drain(owner, has_neighbour));
    }
}

#[test]
fn a_deep_nest_outlasts_both_hosts_while_the_newcomer_has_only_its_innermost_value() {
    let (mut k, [o, b]) = cluster();
    let (middle, inner) = nest(&mut k, b, b);
    k.pass(b, o, middle);
    k.settle();
    let outer = k.put(o, &[middle]);
    k.drop(o, middle);
    let ticket = leave_in_ticket(&mut k, o, outer);
    k.step(Step::Drain(o.node));
    k.settle();
    let a = join(&mut k);
    k.repair_only(|step| {
        !step.involves(o.node)
            && !matches!(step, Step::Pull { value, .. } if *value == middle.value)
    });
    assert!(k.has_bytes(a.node, inner.value));
    [b, o].into_iter().for_each(|worker| k.expel(worker));
    catch_up(&mut k);
    k.assert_all_freed();
    bring_back(&mut k, o);
    assert_loads(&mut k, a, ticket, &[outer, middle, inner]);
}
