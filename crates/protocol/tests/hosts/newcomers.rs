//! Which hosts an owner asks for in place of a keeper that was lost.

use super::*;

fn is_repaired(hosts: &Hosts, handle: Handle) -> bool {
    !hosts.all[0].host.node().unwrap().listing(handle.value, &[]).unwrap().under_replicated
}

/// Host 0 puts a value, and its backup is expelled. Nothing more has yet come from any peer.
/// Also returns the newcomer that it has named.
fn bereaved(count: usize) -> (Hosts, Handle, NodeId) {
    bereave(Hosts::new(count))
}

fn bereave(mut hosts: Hosts) -> (Hosts, Handle, NodeId) {
    let (v, count) = (hosts.put(0), hosts.all.len());
    let lost = hosts.group(v).keepers[1];
    hosts.paused.insert(index(lost));
    hosts.stalled.extend((1..count).map(|peer| (peer, 0)));
    hosts.all[0].host.order(Change::Expel(lost));
    let named = named_within(&mut hosts, seconds(2), v);
    assert_eq!(named.len(), 1);
    (hosts, v, named[0])
}

/// The newcomers that the value's group has, in turn.
fn named_within(hosts: &mut Hosts, duration: Duration, handle: Handle) -> Vec<NodeId> {
    let mut named = Vec::new();
    hosts.run_watching(duration, |hosts| named.push(hosts.group(handle).newcomer));
    named.dedup();
    named.into_iter().flatten().collect()
}

#[test]
fn one_that_is_silent_is_passed_over_within_five_seconds() {
    let (mut hosts, v, first) = bereaved(5);
    hosts.stalled.clear();
    hosts.paused.insert(index(first));
    hosts.run(seconds(3));
    assert!(is_repaired(&hosts, v));
}

#[test]
fn an_owner_that_hears_from_nobody_asks_for_nobody() {
    let (mut hosts, v, first) = bereaved(5);
    assert!(named_within(&mut hosts, seconds(20), v).iter().all(|named| *named == first));
}

#[test]
fn an_owner_that_nobody_hears_tries_no_host_twice() {
    leave_an_owner_unheard(&Settings::default(), seconds(26));
    // However long it stays a member.
    #[cfg(debug_assertions)]
    leave_an_owner_unheard(&flawed(Flaw::KeepStranded), seconds(120));
}

fn leave_an_owner_unheard(settings: &Settings, duration: Duration) {
    let (mut hosts, v, first) = bereave(Hosts::with(5, settings));
    hosts.stalled = (1..5).map(|peer| (0, peer)).collect();
    hosts.stalled.insert((index(first), 0));
    let tried = named_within(&mut hosts, duration, v);
    assert_eq!(tried.len(), BTreeSet::from_iter(&tried).len(), "{tried:?}");
    hosts.stalled.clear();
    hosts.run(seconds(2));
    assert!(is_repaired(&hosts, v));
}
