//! Adds and deletes that cancel out within a window must not lose a holder.

use super::*;

#[test]
fn a_handle_that_comes_and_goes_within_a_window_is_never_listed() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.send(a, c, v);
    k.deliver(a, c);
    k.drop(c, v);
    k.step(Step::Flush(c.node, o.node));
    assert_eq!(k.messages_in_flight(), 0);
    k.assert_last_holder(a, v);
}

#[test]
fn an_onward_handoff_is_not_lost() {
    let (mut k, [o, _b, a, relay, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, relay, v);
    k.deliver(a, relay);
    // The relay's add and drop would cancel out, but its message is slow.
    k.pass(relay, c, v);
    k.settle_with_slow_link(relay, c);
    assert_eq!(k.listed(v), [entry(relay)]);
    k.assert_last_holder(c, v);
}

#[test]
fn a_nested_handle_is_not_lost() {
    let (mut k, [o, _b, a, c, d]) = cluster();
    let inner = k.put_for(o, a);
    k.pass(a, c, inner);
    k.deliver(a, c);
    // Within one window C gets the handle, puts it inside a value and drops it.
    k.begin(c, Op::Put(vec![inner]));
    k.drop(c, inner);
    k.settle();
    let outer = k.handles(c)[0];
    k.pass(c, d, outer);
    k.settle();
    assert_eq!(k.fetch(d, outer), Ok(vec![inner]));
    k.drop(d, outer);
    k.assert_last_holder(d, inner);
}

#[test]
fn a_change_of_holder_on_one_node_never_empties_the_list() {
    let (mut k, [o, _b, a]) = cluster();
    let (v, neighbour) = (k.put_for(o, a), k.add_worker(a.node));
    k.pass(a, neighbour, v);
    k.flush(a, o);
    assert_eq!(k.listed(v), [entry(neighbour)]);
    k.assert_last_holder(neighbour, v);
}
