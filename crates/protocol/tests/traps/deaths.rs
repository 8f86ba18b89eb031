//! A sender, forwarder or receiver dies or gives up during a handoff.

use super::*;

#[test]
fn several_forwarders_in_a_row_die() {
    let (mut k, [o, _b, a, x, y, c]) = cluster();
    let v = k.put_for(o, a);
    for (from, to) in [(a, x), (x, y), (y, c)] {
        k.pass(from, to, v);
        k.deliver(from, to);
    }
    // The owner has heard only of A. All three senders are expelled, and C's report is slow.
    [a, x, y].into_iter().for_each(|worker| k.expel(worker));
    k.settle_with_slow_link(c, o);
    assert_eq!(k.listed(v), [entry(a)]);
    k.assert_last_holder(c, v);
}

#[test]
fn a_sender_stands_in_for_a_forwarder_that_dies_unlisted() {
    let (mut k, [o, _b, a, x, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, x, v);
    k.deliver(a, x);
    k.pass(x, c, v);
    k.deliver(x, c);
    k.expel(x);
    k.settle_only(
        |step| !matches!(*step, Step::Deliver(from, _) if from == c.node || from == x.node),
    );
    assert_eq!(k.listed(v), [(x.node, Holder::StandIn)]);
    k.assert_last_holder(c, v);
}

#[test]
fn a_message_is_read_long_after_its_senders_expulsion() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, c, v);
    // It waits in C's mailbox, which counts as holding it.
    k.deliver(a, c);
    k.expel(a);
    k.come_to_rest();
    assert_eq!(k.listed(v), [entry(c)]);
    k.assert_last_holder(c, v);
}

#[test]
fn a_message_that_arrives_after_its_senders_expulsion_is_never_read() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.expel(a);
    k.settle_without(a);
    assert_eq!(k.copies(v), []);
    // A wakes, knowing nothing, and sends a handle to a value that has been freed.
    k.pass(a, c, v);
    k.assert_all_freed();
    assert_eq!(k.handles(c), []);
}

#[test]
fn a_worker_dies_just_after_sending() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.send(a, c, v);
    k.begin(a, Op::Exit);
    k.settle_with_slow_link(a, c);
    k.assert_last_holder(c, v);
}

#[test]
fn the_receiver_dies_before_the_message_arrives() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, c, v);
    k.begin(c, Op::Exit);
    k.assert_all_freed();
}

#[test]
fn the_receivers_node_dies_before_the_message_arrives() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, c, v);
    k.begin(a, Op::FlushMail(c));
    k.expel(c);
    k.settle_without(c);
    assert_eq!(k.result(a), Some(Err(Reason::PeerGone)));
    k.assert_all_freed();
}

#[test]
fn the_receiver_never_reads() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, c, v);
    k.settle();
    // The sender is not kept waiting, and the list shows who is to blame.
    assert_eq!((k.node(a.node).census(&[]).entries, k.listed(v)), (0, vec![entry(c)]));
    k.begin(c, Op::Exit);
    k.assert_all_freed();
}

#[test]
fn a_send_that_fails_halfway_holds_nothing() {
    let (mut k, [o, _b, a, c]) = cluster();
    let (held, not_held) = (k.put_for(o, a), k.put(o, &[]));
    let mut node = k.node(a.node).clone();
    assert!(node.send(a, c, vec![held, not_held], Vec::new()).is_err());
    assert_eq!((node.poll_event(), node.census(&[])), (None, k.node(a.node).census(&[])));
}

#[test]
fn a_worker_that_dies_while_pickling_leaves_no_ticket() {
    let (mut k, [o, _b, a]) = cluster();
    let v = k.put_for(o, a);
    k.begin(a, Op::MakeTicket(k.ticket(a, TicketKind::Open, v), None));
    k.begin(a, Op::Exit);
    k.assert_all_freed();
}

#[test]
fn a_send_on_the_users_own_channel_is_cancelled() {
    let (mut k, [o, _b, a, c]) = cluster();
    for kind in [TicketKind::Addressed(vec![c]), TicketKind::Open, TicketKind::Reusable] {
        let v = k.put_for(o, a);
        let ticket = k.make_ticket(a, kind, v);
        k.drop(a, v);
        assert_eq!(k.call(a, Op::Cancel(ticket.clone())), Ok(Outcome::Nothing));
        k.assert_all_freed();
        assert_eq!(k.call(c, Op::Load(ticket)), Err(Reason::Expired));
    }
}

#[test]
fn a_message_still_arrives_when_the_wait_for_it_is_cancelled() {
    let (mut k, [o, _b, a, c]) = cluster();
    let v = k.put_for(o, a);
    k.pass(a, c, v);
    k.begin(a, Op::FlushMail(c));
    assert_eq!(k.call(a, Op::Abandon(CallId(0))), Err(Reason::Abandoned));
    k.assert_last_holder(c, v);
}

#[test]
fn a_drop_and_an_expulsion_remove_the_same_holder_once() {
    for delete_arrives_first in [true, false] {
        let (mut k, [o, _b, a, c]) = cluster();
        let v = k.put_for(o, a);
        k.send(a, c, v);
        k.settle();
        k.drop(a, v);
        k.step(Step::Flush(a.node, o.node));
        k.expel(a);
        if delete_arrives_first {
            k.deliver(a, o);
        }
        k.install(o);
        k.settle();
        assert_eq!(k.listed(v), [entry(c)]);
        k.assert_last_holder(c, v);
    }
}
