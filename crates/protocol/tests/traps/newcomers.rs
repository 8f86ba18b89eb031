//! A keeper is lost, and the newcomer that is named in its place has just fallen silent.

use super::*;

/// Expels the backup, and returns the newcomer. It hears everything, and nobody hears it.
fn name_an_unheard_newcomer(k: &mut Cluster, handle: Handle) -> WorkerId {
    k.expel(keepers(k, handle)[1]);
    let unheard = recruit(k, handle);
    k.settle_only(|step| !matches!(step, Step::Deliver(from, _) if *from == unheard.node));
    unheard
}

#[test]
fn a_load_and_the_second_copy_do_not_wait_for_it() {
    let (mut k, [o, _b, _s, c]) = lean(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    let silent = name_an_unheard_newcomer(&mut k, v);
    k.begin(o, Op::Load(ticket));
    k.settle_without(silent);
    assert_eq!(k.result(o), None);

    repair_without(&mut k, silent);
    assert_eq!((k.result(o), keepers(&k, v)), (Some(Ok(Outcome::Nothing)), vec![o, c]));
    k.assert_last_holder(o, v);
}

#[test]
fn one_that_is_heard_stays_for_as_long_as_it_takes_to_fill() {
    let (mut k, [o, b, _s, _c]) = lean(&[[1, 2]]);
    let v = k.put(o, &[]);
    k.expel(b);
    recruit(&mut k, v);
    k.settle_only(all_but_pulls);
    k.step(Step::Wait);
    assert!(!k.grant(o, &Health::default()));
}

#[test]
fn one_that_answers_after_its_replacement_was_proposed_is_promoted_or_replaced_safely() {
    for lands in [false, true] {
        let (mut k, [o, _b, _s, c]) = lean(&[[1, 2]]);
        let v = k.put(o, &[]);
        let late = name_an_unheard_newcomer(&mut k, v);
        k.step(Step::Propose(o.node, silence_of(late)));
        k.begin(o, Op::Put(Vec::new()));
        k.settle();
        assert_eq!(k.result(o), None);
        join(&mut k);
        k.settle();
        match lands {
            true => k.step(Step::Commit),
            false => _ = k.grant(o, &Health::default()),
        }
        k.come_to_rest();
        assert!(matches!(k.result(o), Some(Ok(_))));
        assert_eq!(k.copies(v), [o.node, if lands { c.node } else { late.node }]);
    }
}

#[test]
fn one_that_is_named_again_does_not_trust_its_first_inventory() {
    let (mut k, [o, _b, _s, c, a]) = lean(&[[1, 2]]);
    let v = k.put(o, &[]);
    let ticket = k.make_ticket(o, TicketKind::Open, v);
    let silent = name_an_unheard_newcomer(&mut k, v);
    k.begin(o, Op::Cancel(ticket));
    repair_without(&mut k, silent);
    assert_eq!((k.result(o), keepers(&k, v)), (Some(Ok(Outcome::Nothing)), vec![o, c]));

    k.expel(c);
    assert_eq!(recruit(&mut k, v), silent);
    k.install(o);
    k.deliver(silent, o);
    assert!(!k.grant(o, &Health::default()), "its first confirmation is void");
    catch_up(&mut k);
    k.send(o, a, v);
    k.settle();
    k.expel(o);
    catch_up(&mut k);
    assert_eq!(keepers(&k, v), [silent, a]);
    k.assert_last_holder(a, v);
}

#[test]
fn one_that_had_a_containers_ticket_does_not_delay_its_end_or_keep_it() {
    let (mut k, [o, _b, _s, c, _d]) = lean(&[[1, 2]]);
    let (outer, _) = nest(&mut k, o, o);
    k.pass(o, c, outer);
    k.settle();
    let ticket = k.make_ticket(c, TicketKind::Open, outer);
    let silent = name_an_unheard_newcomer(&mut k, outer);
    k.begin(c, Op::Cancel(ticket));
    repair_without(&mut k, silent);
    assert_eq!(k.result(c), Some(Ok(Outcome::Nothing)));
    k.drop(c, outer);
    k.assert_all_freed();
}

#[test]
fn the_backup_before_it_is_still_a_keeper() {
    let (mut k, [o, b, _s, _c, a]) = lean(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    assert_eq!(k.call(o, Op::Cancel(ticket.clone())), Ok(Outcome::Nothing));
    let silent = name_an_unheard_newcomer(&mut k, v);
    assert!(k.grant(o, &silence_of(silent)));
    k.expel(o);
    catch_up(&mut k);
    assert_down(&mut k, a, Op::Load(ticket.clone()));
    bring_back(&mut k, b);
    assert_expired(&mut k, a, ticket);
}

#[test]
fn a_call_waits_for_the_expelled_backup_until_a_newcomer_has_room() {
    let (mut k, [o, b, c, d]) = lean(&[[1, 2]]);
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(b);
    for full in [c, d] {
        assert_eq!(recruit(&mut k, v), full);
        k.settle_only(all_but_pulls);
        k.step(Step::NoRoom(full.node, v.value));
        k.settle_only(all_but_pulls);
    }
    k.repair_only(all_but_pulls);
    assert_eq!(keepers(&k, v), [o, b]);
    k.begin(c, Op::Load(ticket));
    k.repair_only(all_but_pulls);
    assert_eq!((k.result(c), keepers(&k, v)), (None, vec![o, b]));
    k.come_to_rest();
    assert_eq!((k.result(c), keepers(&k, v)), (Some(Ok(Outcome::Nothing)), vec![o, d]));
    k.assert_last_holder(c, v);
}
