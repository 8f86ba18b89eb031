//! A group's owner is lost, and the next is cut off from one host that is no keeper of it. These are
//! the races of seeds 201 and 202 in `journal/runs/audit.md`.

use super::*;

const LOADER: usize = 6;

/// Each bystander, with the old owner expelled at once or only silent.
fn cases() -> impl Iterator<Item = (usize, bool)> {
    (2..LOADER).flat_map(|bystander| [(bystander, true), (bystander, false)])
}

fn fail_over(hosts: &mut Hosts, bystander: usize, is_expelled: bool) {
    hosts.cut(1, bystander);
    hosts.paused.insert(0);
    if is_expelled {
        hosts.all[LOADER].host.order(Change::Expel(node(0)));
    }
    hosts.run(STEP * 2);
}

#[test]
fn says_within_ten_seconds_that_a_cancelled_ticket_has_expired() {
    for (bystander, is_expelled) in cases() {
        let mut hosts = Hosts::new(7);
        // The last shares the first's group, and keeps it from being retired.
        let [v, .., neighbour] = [(); 4].map(|()| hosts.put(0));
        assert_eq!(v.value.group(), neighbour.value.group());
        hosts.send(0, LOADER, &[neighbour], Vec::new());
        let ticket = hosts.leave_in_ticket(0, &[v]);
        hosts.all[0].node_mut().cancel(worker(0), CallId(0), ticket.clone()).unwrap();
        hosts.run(seconds(1));
        fail_over(&mut hosts, bystander, is_expelled);
        let result = hosts.load_within(seconds(10), LOADER, ticket);
        assert_eq!(result, Some(Err(Reason::Expired)), "{bystander} {is_expelled}");
    }
}

#[test]
fn loads_a_containers_open_ticket_within_ten_seconds() {
    for ((bystander, is_expelled), inner_owner) in
        cases().flat_map(|case| (0..4).map(move |n| (case, n)))
    {
        let mut hosts = Hosts::new(7);
        let (outer, inner) = (hosts.put(0), hosts.put(inner_owner));
        hosts.send(inner_owner, 0, &[inner], Vec::new());
        hosts.drop(inner_owner, inner);
        hosts.run(seconds(1));
        let ticket = hosts.leave_in_ticket(0, &[outer, inner]);
        fail_over(&mut hosts, bystander, is_expelled);
        let result = hosts.load_within(seconds(10), LOADER, ticket);
        assert_eq!(result, Some(Ok(Outcome::Nothing)), "{bystander} {is_expelled} {inner_owner}");
    }
}
