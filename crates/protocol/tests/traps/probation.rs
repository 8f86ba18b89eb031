//! A keeper is lost, and the host that is named in its place has just fallen silent.

use super::*;

fn keepers(k: &Cluster, handle: Handle) -> Vec<WorkerId> {
    let keepers = &k.view().group_of(handle.value).unwrap().keepers;
    keepers.iter().map(|&node| WorkerId { node, index: 1 }).collect()
}

/// One group, which `o` owns and `b` backs up.
fn lean_cluster<const N: usize>() -> (Cluster, [WorkerId; N]) {
    let cluster = Cluster::lean(N, &[[1, 2]], Settings::default());
    let workers = cluster.workers();
    (cluster, workers)
}

/// Expels the backup, and returns the new one. It hears everything, and nobody hears it.
fn name_an_unheard_backup(k: &mut Cluster, handle: Handle) -> WorkerId {
    k.expel(keepers(k, handle)[1]);
    let unheard = keepers(k, handle)[1];
    settle_unheard(k, unheard);
    unheard
}

fn settle_unheard(k: &mut Cluster, unheard: WorkerId) {
    k.settle_only(|step| !matches!(step, Step::Deliver(from, _) if *from == unheard.node));
}

fn pass_over(k: &mut Cluster, owner: WorkerId) {
    for step in [Step::PassOver(owner.node), Step::Propose(owner.node), Step::Commit] {
        k.step(step);
    }
}

#[test]
fn a_load_and_the_second_copy_do_not_wait_for_it() {
    let (mut k, [o, _b, _s, _c]) = lean_cluster();
    let v = k.put(o, &[]);
    let ticket = leave_in_ticket(&mut k, o, v);
    let silent = name_an_unheard_backup(&mut k, v);
    k.begin(o, Op::Load(ticket));
    k.settle_without(silent);
    assert_eq!(k.result(o), None);

    pass_over(&mut k, o);
    k.settle_without(silent);
    record_ends(&mut k, v);
    k.settle_without(silent);
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
    let successor = keepers(&k, v)[1];
    assert!(successor != silent && k.has_bytes(successor.node, v.value));
    k.assert_last_holder(o, v);
}

#[test]
fn one_that_has_confirmed_anything_stays() {
    let (mut k, [o, b, _s, _c]) = lean_cluster();
    let v = k.put(o, &[]);
    k.expel(b);
    k.settle_only(|step| !matches!(step, Step::Pull { .. }));
    k.step(Step::PassOver(o.node));
    assert_eq!(k.node(o.node).wanted_changes(), [Change::Settle(v.value.group())]);
}

#[test]
fn one_that_answers_too_late_is_heard_again_if_another_view_comes_first() {
    let (mut k, [o, _b, _s, _c]) = lean_cluster();
    let v = k.put(o, &[]);
    let late = name_an_unheard_backup(&mut k, v);
    k.step(Step::PassOver(o.node));
    k.begin(o, Op::Put(Vec::new()));
    k.settle();
    assert_eq!(k.result(o), None);
    join(&mut k);
    k.settle();
    assert!(matches!(k.result(o), Some(Ok(_))) && keepers(&k, v) == [o, late]);
}

#[test]
fn one_that_is_named_again_does_not_trust_its_first_inventory() {
    let (mut k, [o, _b, _s, c, a]) = lean_cluster();
    let v = k.put(o, &[]);
    let ticket = k.make_ticket(o, TicketKind::Open, v);
    let silent = name_an_unheard_backup(&mut k, v);
    pass_over(&mut k, o);
    k.begin(o, Op::Cancel(ticket));
    k.settle_without(silent);
    record_ends(&mut k, v);
    k.settle_without(silent);
    assert_eq!((k.result(o), keepers(&k, v)), (Some(Ok(Outcome::Nothing)), vec![o, c]));

    k.expel(c);
    assert_eq!(keepers(&k, v), [o, silent]);
    k.expel(o);
    catch_up(&mut k);
    assert_eq!(keepers(&k, v), [silent, a]);
    k.assert_all_freed();
}

#[test]
fn one_that_was_briefed_on_a_container_must_hear_that_its_ticket_has_ended() {
    let (mut k, [o, _b, _s, c, _w]) = lean_cluster();
    let (outer, _) = nest(&mut k, o, o);
    k.pass(o, c, outer);
    k.settle();
    let ticket = k.make_ticket(c, TicketKind::Open, outer);
    let silent = name_an_unheard_backup(&mut k, outer);
    pass_over(&mut k, o);
    k.begin(c, Op::Cancel(ticket));
    k.settle_without(silent);
    assert_eq!(k.result(c), None);
    k.drop(c, outer);
    k.assert_all_freed();
    assert_eq!(k.result(c), Some(Ok(Outcome::Nothing)));
}

#[test]
fn the_backup_before_it_still_closes_the_gap() {
    let (mut k, [o, b, _s, _c, a]) = lean_cluster();
    let v = k.put(o, &[]);
    let ticket = leave_in_ticket(&mut k, o, v);
    let ended = k.call(o, Op::Cancel(ticket.clone()));
    assert_eq!(ended, Ok(Outcome::Nothing));
    name_an_unheard_backup(&mut k, v);
    pass_over(&mut k, o);
    k.step(Step::Expel(o.node));
    catch_up(&mut k);
    assert_eq!(k.call(a, Op::Load(ticket.clone())), Err(Reason::ValueLost));
    bring_back(&mut k, b);
    assert_eq!(k.call(a, Op::Load(ticket)), Err(Reason::Expired));
}
