//! Both keepers of a value that only an open ticket holds are cut off and expelled.

use super::*;

pub fn only_in_ticket(k: &mut Cluster, worker: WorkerId) -> (Handle, Ticket) {
    let v = k.put(worker, &[]);
    (v, leave_in_ticket(k, worker, v))
}

#[test]
fn a_load_that_finds_the_value_lost_works_once_either_keeper_returns() {
    for keeper in 0..2 {
        let (mut k, [o, b, a, _c]) = cluster();
        let (v, ticket) = only_in_ticket(&mut k, o);
        cut_off(&mut k, [o, b]);
        assert_eq!(k.call(a, Op::Load(ticket.clone())), Err(Reason::ValueLost));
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
fn a_gap_that_a_drain_has_handed_on_closes_for_the_same_keeper() {
    let (mut k, [o, b, heir]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    k.expel(o);
    k.install(heir);
    k.expel(b);
    k.settle_without(b);
    [Step::Join, Step::Join, Step::Drain(heir.node)].into_iter().for_each(|step| k.step(step));
    k.come_to_rest();
    assert!(k.view().owner_of(v.value).is_some_and(|owner| owner != heir.node));
    bring_back(&mut k, o);
    assert_eq!(k.call(heir, Op::Load(ticket)), Err(Reason::Expired));
}

#[test]
fn such_a_load_does_not_spend_the_tickets_other_values() {
    let (mut k, [o, b, a, _c, d]) = cluster();
    let (lost, spared) = (k.put_for(o, a), k.put_for(d, a));
    let ticket = Ticket { handles: vec![lost, spared], ..k.ticket(a, TicketKind::Open, lost) };
    k.call(a, Op::MakeTicket(ticket.clone(), None)).unwrap();
    [lost, spared].into_iter().for_each(|handle| k.drop(a, handle));
    cut_off(&mut k, [o, b]);
    assert_eq!(k.call(a, Op::Load(ticket.clone())), Err(Reason::ValueLost));
    bring_back(&mut k, b);
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.drop(a, lost);
    k.assert_last_holder(a, spared);
}

#[test]
fn a_ticket_that_is_cancelled_meanwhile_stays_cancelled_through_a_failover() {
    let (mut k, [o, b, p, q, _r]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    cut_off(&mut k, [o, b]);
    let heir = k.view().owner_of(v.value).unwrap();
    let a = if heir == p.node { q } else { p };
    cancel_on_record(&mut k, a, &ticket);
    assert_eq!(k.call(a, Op::Load(ticket)), Err(Reason::Expired));
    k.step(Step::Expel(heir));
    k.come_to_rest();
    bring_back(&mut k, o);
    k.assert_all_freed();
}

#[test]
fn so_does_one_that_only_the_backup_had_time_to_hear_of() {
    let (mut k, [o, b, _p, _q, _r]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    catch_up(&mut k);
    let heir = WorkerId { node: k.view().owner_of(v.value).unwrap(), index: 1 };
    k.begin(heir, Op::Cancel(ticket));
    k.settle();
    for _ in 0..2 {
        expel_owner(&mut k, v);
        catch_up(&mut k);
    }
    assert!(k.view().group_of(v.value).unwrap().spent.is_empty());
    bring_back(&mut k, o);
    k.assert_all_freed();
}

#[test]
fn after_one_loss_a_returning_keeper_is_not_believed() {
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
fn hosts_that_never_return_do_not_make_the_view_grow() {
    let (mut k, [_]) = cluster();
    for losses in 1..=50 {
        (0..2).for_each(|_| k.step(Step::Join));
        k.come_to_rest();
        let newest: Vec<NodeId> = k.view().members.keys().skip(1).copied().collect();
        newest.into_iter().for_each(|node| k.step(Step::Expel(node)));
        k.come_to_rest();
        if losses >= 40 {
            let foreign = k.view().groups.values().filter(|group| group.creator != NodeId(1));
            assert_eq!(foreign.count(), 64);
        }
    }
}

#[test]
fn a_ticket_that_ends_on_a_lone_host_stays_ended_when_that_host_is_lost() {
    let (mut k, [o, b]) = cluster();
    let (_, ticket) = only_in_ticket(&mut k, o);
    k.expel(b);
    k.settle();
    k.begin(o, Op::Cancel(ticket.clone()));
    k.come_to_rest();
    assert_eq!(k.result(o), Some(Ok(Outcome::Nothing)));
    k.step(Step::Return(b.node));
    k.expel(o);
    k.assert_all_freed();
    let back = WorkerId { node: NodeId(3), index: 1 };
    k.begin(back, Op::Load(ticket));
    k.come_to_rest();
    assert_eq!(k.result(back), Some(Err(Reason::Expired)));
}

#[test]
fn a_lone_host_makes_no_open_ticket_since_its_old_backup_would_not_know_it() {
    let (mut k, [o, b]) = cluster();
    let v = k.put(o, &[]);
    k.expel(b);
    k.settle();
    let ticket = k.ticket(o, TicketKind::Open, v);
    assert_eq!(k.call(o, Op::MakeTicket(ticket, None)), Err(Reason::NoBackup));
    bring_back(&mut k, b);
    k.make_ticket(o, TicketKind::Open, v);
}

#[test]
fn a_returning_keeper_remembers_its_tickets_until_the_new_backup_has_them() {
    let (mut k, [o, b, a]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.expel(o);
    k.step(Step::Return(o.node));
    k.settle_with_slow_link(b, a);
    k.expel(b);
    k.install(a);
    k.come_to_rest();
    assert_eq!(k.call(a, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(a, v);
}

#[test]
fn a_gap_that_was_waiting_only_for_a_report_closes_under_its_next_owner() {
    let (mut k, [o, b, _p, silent, _q, _r]) = cluster();
    let (v, ticket) = only_in_ticket(&mut k, o);
    k.call(o, Op::Cancel(ticket.clone())).unwrap();
    [o, b].into_iter().for_each(|keeper| k.expel(keeper));
    k.step(Step::Return(o.node));
    let (latest, heir) = (k.view().number, k.view().owner_of(v.value).unwrap());
    k.step(Step::Install(heir, latest));
    k.settle_without(silent);
    k.step(Step::Drain(heir));
    k.settle_without(silent);
    [Step::Propose(heir), Step::Commit].into_iter().for_each(|step| k.step(step));
    assert_ne!(k.view().owner_of(v.value), Some(heir));
    k.settle_without(silent);
    catch_up(&mut k);
    assert_eq!(k.call(silent, Op::Load(ticket)), Err(Reason::Expired));
}

/// Expels the group's owner, and returns its first worker.
pub fn expel_owner(k: &mut Cluster, v: Handle) -> WorkerId {
    let owner = WorkerId { node: k.view().owner_of(v.value).unwrap(), index: 1 };
    k.expel(owner);
    owner
}

/// Those that are still away learn nothing meanwhile: they see no view, and get no bytes.
pub fn return_in_turn(k: &mut Cluster, hosts: impl IntoIterator<Item = WorkerId>) {
    for host in hosts {
        k.step(Step::Return(host.node));
        let latest = k.view().clone();
        k.settle_only(|step| match step {
            Step::Install(_, view) => *view == latest.number,
            Step::Pull { node, .. } => latest.members.contains_key(node),
            _ => true,
        });
    }
    k.come_to_rest();
}

#[test]
fn keepers_that_never_heard_of_being_named_do_not_keep_a_gap_open() {
    for (losses, last_returns_first) in [(3, false), (4, false), (4, true), (5, true)] {
        let (mut k, [o, ..]) = cluster::<8>();
        let (v, ticket) = only_in_ticket(&mut k, o);
        k.call(o, Op::Cancel(ticket.clone())).unwrap();
        let mut lost: Vec<WorkerId> = (0..losses).map(|_| expel_owner(&mut k, v)).collect();
        last_returns_first.then(|| lost.reverse());
        return_in_turn(&mut k, lost.into_iter().filter(|host| *host != o));
        assert_eq!(k.call(newest(&k), Op::Load(ticket)), Err(Reason::Expired));
    }
}

#[test]
fn keepers_that_did_hear_keep_it_open_for_the_tickets_that_they_made() {
    let (mut k, [o, ..]) = cluster::<7>();
    let holder = newest(&k);
    let v = k.put_for(o, holder);
    expel_owner(&mut k, v);
    catch_up(&mut k);
    let ticket = leave_in_ticket(&mut k, holder, v);
    let [second, _third] = [(); 2].map(|()| expel_owner(&mut k, v));
    catch_up(&mut k);
    bring_back(&mut k, o);
    let loader = newest(&k);
    assert_eq!(k.call(loader, Op::Load(ticket.clone())), Err(Reason::ValueLost));
    bring_back(&mut k, second);
    assert_eq!(k.call(loader, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(loader, v);
}

#[test]
fn a_backup_that_had_yet_to_get_the_bytes_does_not_close_it_without_their_tickets() {
    let (mut k, [o, ..]) = cluster::<6>();
    let (v, ticket) = only_in_ticket(&mut k, o);
    expel_owner(&mut k, v);
    k.settle_only(|step| !matches!(step, Step::Pull { .. }));
    let [with_bytes, without] = [(); 2].map(|()| expel_owner(&mut k, v));
    return_in_turn(&mut k, [without, with_bytes]);
    let loader = newest(&k);
    assert_eq!(k.call(loader, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(loader, v);
}

#[test]
fn nor_one_that_had_a_container_and_not_yet_its_contents() {
    let mut k = Cluster::lean(2, &[[1, 2]], Settings::default());
    let [o, b] = k.workers();
    let (outer, inner) = nest(&mut k, o, o);
    let ticket = leave_in_ticket(&mut k, o, outer);
    let without = join(&mut k);
    k.expel(o);
    k.settle_only(|step| !matches!(step, Step::Pull { value, .. } if *value == inner.value));
    join(&mut k);
    [b, without].into_iter().for_each(|keeper| k.expel(keeper));
    return_in_turn(&mut k, [without, b]);
    let loader = newest(&k);
    assert_eq!(k.call(loader, Op::Load(ticket)), Ok(Outcome::Nothing));
    assert_whole(&mut k, loader, &[outer, inner]);
}

#[test]
fn a_ticket_that_only_a_backup_without_the_bytes_knows_holds_them_when_they_return() {
    let (mut k, [o, ..]) = cluster::<6>();
    let holder = newest(&k);
    let v = k.put_for(o, holder);
    expel_owner(&mut k, v);
    let all_but_pulls = |step: &Step| !matches!(step, Step::Pull { .. });
    k.settle_only(all_but_pulls);
    let ticket = k.ticket(holder, TicketKind::Open, v);
    k.begin(holder, Op::MakeTicket(ticket.clone(), None));
    k.settle_only(all_but_pulls);
    k.drop(holder, v);
    let [_dead, without] = [(); 2].map(|()| expel_owner(&mut k, v));
    return_in_turn(&mut k, [without, o]);
    assert_eq!(k.call(holder, Op::Load(ticket)), Ok(Outcome::Nothing));
    k.assert_last_holder(holder, v);
}
