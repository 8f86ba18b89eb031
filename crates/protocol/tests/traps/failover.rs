//! An owner is expelled, and may return with what it used to know.

use super::*;

#[test]
fn the_old_owner_returns_while_the_value_is_held() {
    let (mut k, [o, b, a]) = cluster();
    let v = k.put_for(o, a);
    k.expel(o);
    k.settle_without(o);
    k.step(Step::Return(o.node));
    k.come_to_rest();
    // Its stale copy is gone, and the two that replaced it are not.
    assert_eq!(k.copies(v), [b.node, a.node]);
    k.assert_last_holder(a, v);
}

#[test]
fn the_old_owner_returns_after_the_value_is_freed() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put_for(o, a);
    k.expel(o);
    k.settle_without(o);
    k.drop(a, v);
    k.settle_without(o);
    k.step(Step::Return(o.node));
    k.assert_all_freed();
}

#[test]
fn the_old_owner_cannot_free_from_its_stale_list() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put(o, &[]);
    k.pass(o, a, v);
    k.deliver(o, a);
    // The old owner never hears of A, and is never told that its handoff is covered.
    k.expel(o);
    k.install(a);
    k.settle();
    assert!(k.has_bytes(o.node, v.value));
    k.assert_last_holder(a, v);
}

#[test]
fn the_old_owner_cannot_say_that_a_valid_ticket_has_expired() {
    let (mut k, [o, b, a, c, _d]) = cluster();
    let v = k.put_for(o, a);
    let first = k.make_ticket(a, TicketKind::Reusable, v);
    // Only B and its new backup know that it has taken over. It loads the handle, and makes a ticket.
    k.expel(o);
    k.install(b);
    k.begin(b, Op::Load(first.clone()));
    let backup = WorkerId { node: k.view().group_of(v.value).unwrap().backups()[0], ..c };
    assert_ne!(backup, a);
    k.install(backup);
    k.deliver(b, backup);
    k.deliver(backup, b);
    let second = k.ticket(b, TicketKind::Reusable, v);
    k.begin(b, Op::MakeTicket(second.clone(), None));
    // A lets go, so the old owner frees its copy, and then A asks it about B's ticket.
    k.drop(a, v);
    k.begin(a, Op::Cancel(first));
    k.flush(a, o);
    k.begin(a, Op::Load(second));
    k.settle_only(|step| !matches!(step, Step::Install(..)));
    k.come_to_rest();
    assert_eq!(k.handles(a), [v]);
}

#[test]
fn a_pull_for_the_old_owner_does_not_count_as_a_repair() {
    let (mut k, [o, b, p, q]) = cluster();
    let v = k.put(o, &[]);
    let without_b = k.view().after([moorings_protocol::Change::Expel(b.node)]);
    let next_backup = without_b.group_of(v.value).unwrap().keepers[1];
    let (heir, c) = if next_backup == p.node { (p, q) } else { (q, p) };
    k.pass(o, heir, v);
    k.settle();
    k.fetch(heir, v).unwrap();

    // C starts to pull for the old owner. The heir never hears that it should keep the value.
    k.expel(b);
    k.step(Step::Drain(o.node));
    k.install(o);
    k.install(c);
    k.deliver(o, c);
    k.expel(o);
    k.install(heir);
    k.install(c);
    k.step(Step::Pull { node: c.node, value: v.value, source: heir.node });

    // The heir recovers the value, while its empty inventory is still on the way to C.
    k.step(Step::Return(o.node));
    let returned = *k.view().members.keys().last().unwrap();
    k.step(Step::Timer(returned));
    let slow = [Step::Deliver(heir.node, c.node), Step::Deliver(c.node, heir.node)];
    k.settle_only(|step| !slow.contains(step));
    k.deliver(c, heir);
    assert!(k.node(heir.node).listing(v.value).unwrap().under_replicated);
    k.come_to_rest();
    k.assert_last_holder(heir, v);
}

#[test]
fn a_late_load_does_not_find_a_freed_container_that_a_host_brings_back() {
    let (mut k, [o, b, a]) = cluster();
    let leaf = k.put(a, &[]);
    k.pass(a, o, leaf);
    k.settle();
    let v = k.put(o, &[leaf]);
    assert!(k.has_bytes(b.node, v.value) && !k.has_bytes(b.node, leaf.value));
    let ticket = k.make_ticket(o, TicketKind::Open, v);
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    k.expel(b);
    k.drop(o, leaf);
    k.drop(o, v);
    k.settle_without(b);

    // One late load lists a holder, so the owner takes the copy that B offers...
    k.begin(a, Op::Load(ticket.clone()));
    k.deliver(a, o);
    k.step(Step::Return(b.node));
    k.step(Step::Timer(*k.view().members.keys().last().unwrap()));
    k.settle_with_slow_link(a, o);
    assert!(k.node(o.node).has_copy(v.value));
    // ...and another must not be given it, for the leaf is gone.
    k.begin(o, Op::Load(ticket));
    k.come_to_rest();
    assert_eq!(k.result(o), Some(Err(Reason::Expired)));
    k.assert_all_freed();
}

#[test]
fn a_keeper_brings_the_value_back_after_both_were_cut_off() {
    let (mut k, [o, b, a, _c]) = cluster();
    let v = k.put_for(o, a);
    k.expel(o);
    k.expel(b);
    k.settle();
    assert_eq!(k.fetch(a, v), Err(Reason::ValueLost));
    k.step(Step::Return(b.node));
    k.come_to_rest();
    assert_eq!(k.copies(v).len(), 2);
    k.assert_last_holder(a, v);
}

#[test]
fn a_value_is_short_of_a_backup_until_the_one_that_would_take_over_has_it() {
    let (mut k, [o, b, _c, _d]) = cluster();
    let v = k.put(o, &[]);
    k.step(Step::Drain(o.node));
    k.expel(b);
    let heir = k.view().group_of(v.value).unwrap().backups()[0];
    k.settle_only(|step| !matches!(step, Step::Pull { node, .. } if *node == heir));
    assert_eq!(k.copies(v).len(), 2);
    assert!(k.node(o.node).listing(v.value).unwrap().under_replicated);
    k.settle();
    assert!(!k.node(o.node).listing(v.value).unwrap().under_replicated);
}

#[test]
fn a_load_waits_until_the_backup_has_stopped_obeying_a_drained_owner() {
    let (mut k, [o, b, c]) = cluster();
    let v = k.put(o, &[]);
    let ticket = k.make_ticket(o, TicketKind::Reusable, v);
    k.drop(o, v);
    k.step(Step::Drain(o.node));
    k.settle();
    [Step::Propose(o.node), Step::Commit].into_iter().for_each(|step| k.step(step));
    k.install(b);
    k.begin(b, Op::Load(ticket.clone()));
    k.begin(o, Op::Cancel(ticket));
    k.deliver(o, c);
    assert_eq!((k.result(b), k.copies(v)), (None, vec![b.node]));
    k.assert_last_holder(b, v);
}
