//! A cluster of two, which has no host to be a witness, grows and then loses both.

use super::*;

/// The second worker's node owns the contents.
fn pair_with_nest() -> (Cluster, [WorkerId; 2], Ticket, [Handle; 2]) {
    let (mut k, [o, b]) = cluster();
    let (outer, inner) = nest(&mut k, o, b);
    let ticket = leave_in_ticket(&mut k, o, outer);
    (k, [o, b], ticket, [outer, inner])
}

/// The owner is lost too, its old backup returns, and the newcomer loads the ticket.
fn assert_whole_once_back(
    k: &mut Cluster,
    [o, b, a]: [WorkerId; 3],
    ticket: Ticket,
    nest: &[Handle],
) {
    k.expel(o);
    catch_up(k);
    bring_back(k, b);
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_whole(k, a, nest);
}

#[test]
fn the_contents_outlast_an_owner_that_is_lost_part_way_through_telling_its_new_backup() {
    for delivered in 0..12 {
        let (mut k, [o, b], ticket, nest) = pair_with_nest();
        let a = join(&mut k);
        k.expel(b);
        [o, a].into_iter().for_each(|worker| k.install(worker));
        for _ in 0..delivered {
            let next = Step::Deliver(o.node, a.node);
            k.owed_steps().contains(&next).then(|| k.step(next));
        }
        assert_whole_once_back(&mut k, [o, b, a], ticket, &nest);
    }
}

#[test]
fn the_contents_do_not_go_to_one_newcomer_and_the_container_to_another() {
    for deaf in 0..2 {
        let (mut k, [o, b], ticket, nest) = pair_with_nest();
        let newcomers = [join(&mut k), join(&mut k)];
        k.step(Step::Drain(b.node));
        k.settle_only(|step| match *step {
            Step::Deliver(from, to) => {
                from != o.node && (from, to) != (b.node, newcomers[deaf].node)
            }
            Step::Install(node, _) => node != o.node,
            _ => true,
        });
        [o, b].into_iter().for_each(|worker| k.expel(worker));
        catch_up(&mut k);
        bring_back(&mut k, b);
        assert_eq!(k.call(newcomers[0], Op::Load(ticket)), Ok(Outcome::Nothing));
        assert_whole(&mut k, newcomers[0], &nest);
    }
}

#[test]
fn a_gap_closes_although_its_keepers_were_expelled_in_successive_views() {
    let (mut k, [o, b], ticket, _) = pair_with_nest();
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    // It is no use as a backup, so the view in between has a lone keeper.
    let a = join(&mut k);
    k.step(Step::Drain(a.node));
    k.settle();
    cut_off(&mut k, [o, b]);
    assert_eq!(k.call(a, Op::Load(ticket.clone())), Err(Reason::ValueLost));
    bring_back(&mut k, o);
    assert_eq!(k.call(a, Op::Load(ticket)), Err(Reason::Expired));
}

#[test]
fn a_cancel_that_a_new_backup_has_not_confirmed_frees_no_contents() {
    let (mut k, [o, b], ticket, nest) = pair_with_nest();
    let a = join(&mut k);
    k.expel(b);
    k.settle_with_slow_link(o, a);
    k.begin(o, Op::Cancel(ticket.clone()));
    // If the contents' group is empty now, it is retired.
    k.grant(o, |change| !is_spend(change));
    assert_whole_once_back(&mut k, [o, b, a], ticket, &nest);
}

#[test]
fn nor_does_one_whose_backup_was_expelled_before_it_could() {
    let (mut k, [o, b], ticket, nest) = pair_with_nest();
    k.begin(o, Op::Cancel(ticket.clone()));
    k.expel(b);
    k.install(o);
    let a = join(&mut k);
    k.settle_only(|step| !matches!(step, Step::Deliver(from, _) if *from == o.node));
    k.grant(o, |change| !is_spend(change));
    k.expel(o);
    k.step(Step::Return(b.node));
    catch_up(&mut k);
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_whole(&mut k, a, &nest);
}

#[test]
fn nor_one_that_the_view_has_recorded_and_the_new_backup_has_not_heard_of() {
    for delivered in 0..12 {
        let (mut k, [o, b], ticket, nest) = pair_with_nest();
        let a = join(&mut k);
        k.expel(b);
        k.settle_with_slow_link(o, a);
        k.begin(o, Op::Cancel(ticket.clone()));
        for _ in 0..2 {
            k.grant(o, |_| true);
            k.settle_with_slow_link(o, a);
        }
        let next = Step::Deliver(o.node, a.node);
        for _ in 0..delivered {
            k.owed_steps().contains(&next).then(|| k.step(next.clone()));
        }
        k.expel(o);
        k.install(a);
        k.come_to_rest();
        bring_back(&mut k, b);
        match k.call(a, Op::Load(ticket)) {
            Ok(_) => assert_whole(&mut k, a, &nest),
            Err(reason) => assert_eq!(reason, Reason::Expired),
        }
        k.assert_all_freed();
    }
}
