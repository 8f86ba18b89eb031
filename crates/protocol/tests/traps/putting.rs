//! A put meets a silent, full or missing backup.

use super::*;

/// Every backup that is pulling says that it has no room, until no new one is tried.
fn fill_every_store(k: &mut Cluster) {
    for _ in 0..k.view().members.len() {
        k.settle_only(|step| !matches!(step, Step::Pull { .. }));
        for step in k.owed_steps() {
            if let Step::Pull { node, value, .. } = step {
                k.step(Step::NoRoom(node, value));
            }
        }
    }
}

#[test]
fn a_worker_that_dies_before_its_put_is_saved_leaks_nothing() {
    let (mut k, [o, b, _a]) = cluster();
    k.begin(o, Op::Put(Vec::new()));
    k.deliver(o, b);
    k.begin(o, Op::Exit);
    k.assert_all_freed();
}

#[test]
fn a_put_goes_round_a_silent_backup() {
    let (mut k, [o, b, a]) = cluster();
    k.begin(o, Op::Put(Vec::new()));
    k.settle_without(b);
    assert_eq!(k.result(o), None);
    k.step(Step::Timer(o.node));
    k.settle_without(b);
    let v = k.handles(o)[0];
    assert_eq!(k.copies(v), [o.node, a.node]);
    k.assert_last_holder(o, v);
}

#[test]
fn a_backup_that_a_put_went_round_does_not_delay_the_contents() {
    let (mut k, [o, b, _c, p]) = lean(&[[1, 2], [1, 3], [4, 3]]);
    let inner = k.put_for(p, o);
    k.begin(o, Op::Put(vec![inner]));
    k.settle_only(all_but_pulls);
    k.step(Step::Timer(o.node));
    k.settle_without(b);
    assert_eq!(k.handles(o).len(), 2);
    k.handles(o).into_iter().for_each(|handle| k.drop(o, handle));
    k.settle_without(b);
    assert_eq!(k.copies(inner), []);
    k.assert_all_freed();
}

#[test]
fn a_put_that_crosses_a_promotion_waits_for_the_new_keeper() {
    let (mut k, [o, b, c]) = lean(&[[1, 2]]);
    let first = k.put(o, &[]);
    k.step(Step::Drain(b.node));
    recruit(&mut k, first);
    k.settle();
    k.step(Step::Propose(o.node, Health::default()));
    k.drop(o, first);
    k.begin(o, Op::Put(Vec::new()));
    k.step(Step::Commit);
    k.settle_only(|step| !matches!(step, Step::Pull { node, .. } if *node == c.node));
    assert_eq!(k.result(o), None);
    k.settle();
    let v = k.handles(o)[0];
    assert_eq!(k.copies(v), [o.node, c.node]);
    k.assert_last_holder(o, v);
}

#[test]
fn a_put_whose_group_is_taken_over_is_saved_in_another() {
    let (mut k, [o, b, c]) = lean(&[[1, 2], [1, 3]]);
    k.begin(o, Op::Put(Vec::new()));
    k.deliver(o, b);
    assert!(k.grant(b, &silence_of(o)));
    k.install(b);
    k.settle();
    let v = k.handles(o)[0];
    assert_eq!(k.copies(v), [o.node, c.node]);
    k.assert_last_holder(o, v);
}

#[test]
fn a_put_with_three_copies_is_refused_with_two_hosts_and_works_whenever_the_third_is_back() {
    let mut k = Cluster::new(3, Settings { copies: 3, ..Settings::default() });
    let [o, b, mut c] = k.workers();
    for _ in 0..20 {
        k.expel(c);
        k.settle();
        assert_eq!(call_and_rest(&mut k, o, Op::Put(Vec::new())), Err(Reason::NoBackup));
        c = bring_back(&mut k, c);
        let Ok(Outcome::Handle(v)) = call_and_rest(&mut k, o, Op::Put(Vec::new())) else {
            panic!()
        };
        assert_eq!(k.copies(v), [o.node, b.node, c.node]);
        k.assert_last_holder(o, v);
    }
}

#[test]
fn a_put_fails_when_its_backup_is_lost_and_the_only_other_host_is_being_drained() {
    let (mut k, [o, b, c]) = lean(&[[1, 2]]);
    k.step(Step::Drain(c.node));
    k.begin(o, Op::Put(Vec::new()));
    k.expel(b);
    k.install(o);
    assert_eq!(k.result(o), Some(Err(Reason::NoBackup)));
    k.assert_all_freed();
}

#[test]
fn a_put_into_full_stores_says_why_it_waited() {
    let (mut k, [o, _b, _a]) = cluster();
    k.begin(o, Op::Put(Vec::new()));
    fill_every_store(&mut k);
    assert_eq!(k.call(o, Op::Abandon(CallId(0))), Err(Reason::BackupFull));
    k.assert_all_freed();
}

#[test]
fn a_put_into_full_stores_ends_when_one_has_room() {
    let (mut k, [o, b, a]) = cluster();
    k.begin(o, Op::Put(Vec::new()));
    fill_every_store(&mut k);
    k.settle_without(b);
    let v = k.handles(o)[0];
    assert_eq!(k.copies(v), [o.node, a.node]);
    k.assert_last_holder(o, v);
}

#[test]
fn a_put_with_no_second_host_fails_at_once() {
    let (mut k, [o]) = cluster();
    assert_eq!(k.call(o, Op::Put(Vec::new())), Err(Reason::NoBackup));
    k.assert_all_freed();
}

#[test]
fn a_hot_value_costs_its_owner_one_message_a_window() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    for _ in 0..1000 {
        k.send(a, c, v);
        k.deliver(a, c);
    }
    k.step(Step::Flush(c.node, o.node));
    k.step(Step::Flush(a.node, o.node));
    assert_eq!(k.messages_in_flight(), 1);
}
