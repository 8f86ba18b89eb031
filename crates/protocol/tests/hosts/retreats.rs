//! Keepers that join again while they are cut off, in views that the registry then loses.

use moorings_protocol::RegistryRequest;

use super::*;

const KEEPER: usize = 2;

/// Of three hosts, the last is the only keeper of a ticket, and of a value that the first holds.
fn with_a_keeper() -> (Hosts, Ticket, Handle) {
    let mut hosts = Hosts::with(3, &Settings { copies: 1, ..Settings::default() });
    let [saved, held] = [(); 2].map(|()| hosts.put(KEEPER));
    let ticket = hosts.leave_in_ticket(KEEPER, &[saved]);
    hosts.send(KEEPER, 0, &[held], Vec::new());
    hosts.run(seconds(1));
    (hosts, ticket, held)
}

/// They are cut off and expelled, and join again while the rest lack the registry. Gives what that had before.
fn join_unheard(hosts: &mut Hosts, keepers: &[usize]) -> Store {
    let rest = Vec::from_iter((0..hosts.all.len()).filter(|host| !keepers.contains(host)));
    for &keeper in keepers {
        rest.iter().for_each(|member| hosts.cut(keeper, *member));
        hosts.all[rest[0]].host.order(Change::Expel(node(keeper)));
    }
    hosts.pause_for(keepers.iter().copied(), seconds(2));
    let backup = hosts.store.clone();
    hosts.cut_from_registry.extend(rest);
    hosts.run(seconds(10));
    for &keeper in keepers {
        assert!(hosts.all[keeper].id().is_some_and(|id| id != node(keeper)));
    }
    backup
}

/// The members go on from the backup for so many views. No keeper gets an answer from them yet.
fn go_on_from(hosts: &mut Hosts, backup: Store, views: usize) {
    hosts.store = backup;
    for _ in 0..views {
        let from = hosts.store.view.clone();
        hosts.store.serve(&RegistryRequest::SwapView { from, to: hosts.view().after([]).into() });
    }
    hosts.cut_from_registry.clear();
    hosts.run(seconds(3));
}

/// Their links stay cut for as long as the keepers have their lost ids, as the tokens see to on a real network.
fn heal(hosts: &mut Hosts) {
    hosts.all.iter_mut().for_each(|station| station.consulting = Some(Vec::new()));
    hosts.run(seconds(3));
    if hosts.all.iter().all(|station| station.host.stall().is_none()) {
        hosts.stalled.clear();
        hosts.run(seconds(3));
    }
}

fn is_shut_out(hosts: &Hosts) -> bool {
    hosts.all[KEEPER].host.stall().is_some() && hosts.view().absent.contains_key(&node(KEEPER))
}

/// A new worker of the keeper's present membership puts a value.
fn put_on_keeper(hosts: &mut Hosts) -> (WorkerId, Handle) {
    let node = hosts.all[KEEPER].node_mut();
    let worker = node.add_worker();
    node.put(worker, CallId(0), 1000).unwrap();
    hosts.run(seconds(1));
    let Some(Ok(Outcome::Handle(handle))) = hosts.take_result(KEEPER) else { panic!("no put") };
    (worker, handle)
}

fn save_on_keeper(hosts: &mut Hosts) -> Ticket {
    let (maker, handle) = put_on_keeper(hosts);
    let id = TicketId { maker, serial: 1 };
    let ticket = Ticket { id, kind: TicketKind::Open, handles: vec![handle] };
    hosts.all[KEEPER].node_mut().make_ticket(maker, CallId(1), ticket.clone(), 1, None).unwrap();
    hosts.run(seconds(1));
    assert_eq!(hosts.take_result(KEEPER), Some(Ok(Outcome::Nothing)));
    ticket
}

fn loads(hosts: &mut Hosts, ticket: Ticket) -> bool {
    let value = ticket.handles[0].value;
    let never_expelled = hosts.all.iter().position(|station| station.expulsions == 0).unwrap();
    matches!(hosts.load_within(seconds(2), never_expelled, ticket), Some(Ok(_)))
        && (0..hosts.all.len()).any(|host| hosts.has_copy(host, value))
}

#[test]
fn a_keeper_whose_join_was_lost_comes_back_with_its_store() {
    for views in [1, 2, 10, 1000] {
        let (mut hosts, ticket, held) = with_a_keeper();
        let backup = join_unheard(&mut hosts, &[KEEPER]);
        go_on_from(&mut hosts, backup, views);
        assert!(is_shut_out(&hosts));
        heal(&mut hosts);
        assert!(hosts.has_copy(KEEPER, held.value) && loads(&mut hosts, ticket), "{views}");
    }
}

/// Bug 1150. Each waits for the other, since neither knows whether that can retreat too.
#[test]
#[should_panic(expected = "they are shut out")]
fn so_do_two_that_joined_together() {
    for (alone_for, members_left) in [(0, 5), (40, 2)] {
        let mut hosts = Hosts::new(5);
        let saved = hosts.put(KEEPER);
        let ticket = hosts.leave_in_ticket(KEEPER, &[saved]);
        let keepers = Vec::from_iter(hosts.group(saved).keepers.iter().copied().map(index));
        let backup = join_unheard(&mut hosts, &keepers);
        hosts.run(seconds(alone_for));
        assert_eq!(hosts.members().len(), members_left);
        go_on_from(&mut hosts, backup, 1);
        heal(&mut hosts);
        assert!(hosts.members().len() == 5 && loads(&mut hosts, ticket), "they are shut out");
    }
}

#[test]
fn so_does_one_whose_copies_have_been_made_again_elsewhere() {
    let mut hosts = Hosts::new(3);
    hosts.put(KEEPER);
    let backup = join_unheard(&mut hosts, &[KEEPER]);
    go_on_from(&mut hosts, backup, 1);
    hosts.run(seconds(10));
    assert!(hosts.view().absent.is_empty() && hosts.all[KEEPER].host.stall().is_some());
    heal(&mut hosts);
    assert_eq!(hosts.members(), [1, 2, 4]);
}

#[test]
fn a_keeper_gives_up_no_ticket_that_the_members_have_taken_for_lost() {
    let (mut hosts, ticket, _) = with_a_keeper();
    let backup = join_unheard(&mut hosts, &[KEEPER]);
    go_on_from(&mut hosts, backup, 1);
    hosts.all[0].host.order(Change::Dead(node(KEEPER)));
    hosts.run(seconds(2));
    heal(&mut hosts);
    assert!(hosts.members() == [1, 2] && hosts.has_copy(KEEPER, ticket.handles[0].value));
}

#[test]
fn no_id_of_the_lost_views_names_a_new_worker_or_value() {
    let (mut hosts, ..) = with_a_keeper();
    let backup = join_unheard(&mut hosts, &[KEEPER]);
    let (lost_worker, lost) = put_on_keeper(&mut hosts);
    go_on_from(&mut hosts, backup, 1);
    heal(&mut hosts);
    let (worker, new) = put_on_keeper(&mut hosts);
    assert!(worker.node == lost_worker.node && worker != lost_worker);
    assert!(new.value.serial() != lost.value.serial() && !hosts.has_copy(KEEPER, lost.value));
}

#[test]
fn a_value_that_was_freed_when_the_keeper_expelled_its_holder_is_called_lost() {
    let (mut hosts, ticket, held) = with_a_keeper();
    let backup = join_unheard(&mut hosts, &[KEEPER]);
    hosts.run(seconds(40));
    assert!(hosts.members() == [4] && !hosts.has_copy(KEEPER, held.value));
    go_on_from(&mut hosts, backup, 1);
    heal(&mut hosts);
    assert!(loads(&mut hosts, ticket));
    hosts.all[0].node_mut().fetch(worker(0), CallId(1), held).unwrap();
    let keeper = hosts.all[KEEPER].id().unwrap();
    hosts.all[0].node_mut().lacking(held.value, keeper);
    hosts.run(seconds(2));
    assert_eq!(hosts.take_result(0), Some(Err(Reason::ValueLost)));
}

#[test]
fn a_keeper_stays_with_its_views_while_a_member_may_have_them() {
    for is_paused in [false, true] {
        let (mut hosts, ..) = with_a_keeper();
        let backup = join_unheard(&mut hosts, &[KEEPER]);
        if is_paused {
            hosts.paused.insert(1);
        } else {
            hosts.cut_from_registry.remove(&1);
            hosts.run(seconds(1));
        }
        go_on_from(&mut hosts, backup, 1);
        heal(&mut hosts);
        assert!(is_shut_out(&hosts) && hosts.all[KEEPER].expulsions == 1);
    }
}

/// Bug 1540. One host has missed a view, and builds on a backup. The other has that view, or the join too.
#[test]
fn a_keeper_does_not_follow_one_host_that_has_expelled_the_rest() {
    for has_heard in [true, false] {
        let (mut hosts, ..) = with_a_keeper();
        let rival = 1;
        [0, KEEPER].into_iter().for_each(|other| hosts.cut(rival, other));
        hosts.all[0].host.order(Change::Expel(node(KEEPER)));
        hosts.pause_for([KEEPER], seconds(2));
        let backup = hosts.store.clone();
        let (from, to) = (hosts.store.view.clone(), hosts.view().after([]).into());
        hosts.store.serve(&RegistryRequest::SwapView { from, to });
        hosts.pause_for([KEEPER, rival], seconds(2));
        hosts.paused.insert(rival);
        if !has_heard {
            hosts.cut(0, KEEPER);
            hosts.cut_from_registry.insert(0);
        }
        hosts.run(seconds(10));
        let (_, saved) = put_on_keeper(&mut hosts);
        hosts.paused.remove(&rival);
        go_on_from(&mut hosts, backup, 0);
        hosts.run(seconds(40));
        assert_eq!(hosts.members(), [2]);
        heal(&mut hosts);
        assert!(is_shut_out(&hosts) && hosts.has_copy(KEEPER, saved.value), "{has_heard}");
    }
}

/// Bug 1540. The second keeper can't retreat, so an operator may yet choose their side.
#[test]
fn a_keeper_does_not_leave_another_that_joined_with_it() {
    let mut hosts = Hosts::with(4, &Settings { copies: 1, ..Settings::default() });
    [KEEPER, 3].into_iter().for_each(|keeper| _ = hosts.put(keeper));
    let backup = join_unheard(&mut hosts, &[KEEPER, 3]);
    save_on_keeper(&mut hosts);
    go_on_from(&mut hosts, backup, 1);
    heal(&mut hosts);
    assert!(hosts.all[3].host.stall().is_some() && hosts.all[3].expulsions == 1);
}

#[test]
fn a_keeper_stays_with_views_that_a_restore_can_still_bring_back() {
    let (mut hosts, ..) = with_a_keeper();
    let backup = join_unheard(&mut hosts, &[KEEPER]);
    go_on_from(&mut hosts, backup, 0);
    heal(&mut hosts);
    assert!(is_shut_out(&hosts) && hosts.all[KEEPER].expulsions == 1);
}

#[test]
fn a_keeper_gives_up_no_ticket_of_the_lost_views_until_it_is_cancelled() {
    let (mut hosts, old, _) = with_a_keeper();
    let backup = join_unheard(&mut hosts, &[KEEPER]);
    let new = save_on_keeper(&mut hosts);
    go_on_from(&mut hosts, backup, 1);
    heal(&mut hosts);
    assert!(is_shut_out(&hosts) && hosts.has_copy(KEEPER, new.handles[0].value));
    hosts.all[KEEPER].node_mut().cancel_here(new.id);
    heal(&mut hosts);
    assert!(loads(&mut hosts, old));
}

/// Bug 1150. The ticket names a group whose id the members may have given out again.
#[test]
#[should_panic(expected = "it is shut out")]
fn a_keeper_comes_back_though_it_has_made_a_ticket_in_the_lost_views() {
    let (mut hosts, old, _) = with_a_keeper();
    let backup = join_unheard(&mut hosts, &[KEEPER]);
    let new = save_on_keeper(&mut hosts);
    go_on_from(&mut hosts, backup, 1);
    heal(&mut hosts);
    assert!(loads(&mut hosts, old) && loads(&mut hosts, new), "it is shut out");
}
