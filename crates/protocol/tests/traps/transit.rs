//! A handle is on its way from one worker to another, and the bookkeeping races it.

use super::*;

#[test]
fn the_senders_delete_cannot_beat_the_receivers_add() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, c, v);
    // Everything but C's add gets through, and A stays listed in C's place.
    k.settle_with_slow_link(c, o);
    assert_eq!(k.listed(v), [entry(a)]);
    k.settle();
    assert_eq!(k.listed(v), [entry(c)]);
    k.assert_last_holder(c, v);
}

#[test]
fn a_receivers_delete_cannot_beat_its_own_add() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.send(a, c, v);
    k.deliver(a, c);
    // C's add and its delete leave in different windows, and both are delayed.
    k.step(Step::Flush(c.node, o.node));
    k.drop(c, v);
    k.settle_with_slow_link(c, o);
    k.settle();
    assert_eq!(k.listed(v), [entry(a)]);
    k.assert_last_holder(a, v);
}

#[test]
fn an_old_delete_does_not_cancel_a_newer_handoff() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.send(a, c, v);
    k.settle();
    // C's delete is on its way when A hands it the value again. C was listed, but can't say so.
    k.drop(c, v);
    k.step(Step::Flush(c.node, o.node));
    k.pass(a, c, v);
    k.settle_with_slow_link(c, o);
    assert_eq!(k.listed(v), [entry(a), entry(c)]);
    k.assert_last_holder(c, v);
}

#[test]
fn an_old_acknowledgement_does_not_cover_a_newer_handoff() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.send(a, c, v);
    k.deliver(a, c);
    k.flush(c, o);
    k.step(Step::Flush(o.node, c.node));
    // Before that acknowledgement arrives, C is deleted and sends a second add.
    k.drop(c, v);
    k.flush(c, o);
    k.pass(a, c, v);
    k.deliver(a, c);
    k.settle_with_slow_link(c, o);
    assert_eq!(k.listed(v), [entry(a)]);
    k.assert_last_holder(c, v);
}

#[test]
fn a_chain_comes_back_to_its_sender() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, c, v);
    k.deliver(a, c);
    k.pass(c, a, v);
    k.assert_last_holder(a, v);
}

#[test]
fn a_ring_of_uncovered_handoffs_does_not_wait_on_itself() {
    let (mut k, [o, _b, a, c, d]) = cluster();
    let v = k.put_for(o, a);
    for (from, to) in [(a, c), (c, d), (d, c), (c, d)] {
        k.pass(from, to, v);
        k.deliver(from, to);
    }
    // C and D each wait for the other to cover it, and neither holds a handle any more.
    k.drop(d, v);
    k.assert_all_freed();
}

#[test]
fn a_chain_comes_back_to_the_owner() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put(o, &[]);
    k.pass(o, a, v);
    k.deliver(o, a);
    k.pass(a, o, v);
    k.settle();
    assert_eq!(k.listed(v), [entry(o)]);
    k.assert_last_holder(o, v);
}

#[test]
fn a_worker_is_sent_what_it_holds_and_sends_to_itself() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put(o, &[]);
    k.send(o, a, v);
    k.pass(o, a, v);
    k.deliver(o, a);
    k.pass(a, a, v);
    k.settle();
    // Two handles make one entry, and the first drop must not delete it.
    assert_eq!((k.handles(a), k.listed(v)), (vec![v, v], vec![entry(a)]));
    k.drop(a, v);
    k.assert_last_holder(a, v);
}
