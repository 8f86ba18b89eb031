//! An inventory can have millions of tickets' entries, and goes a page at a time.

use super::*;

#[test]
fn no_frame_of_a_repair_grows_with_the_tickets() {
    let mut hosts = Hosts::with(3, &Settings { page_limit: 16, ..Settings::default() });
    let handle = hosts.put(0);
    let ticket = |serial| {
        let id = TicketId { maker: worker(0), serial };
        Ticket { id, kind: TicketKind::Open, handles: vec![handle] }
    };
    for n in 0..1000 {
        hosts.all[0].node_mut().make_ticket(worker(0), CallId(n), ticket(n), 1, None).unwrap();
    }
    hosts.run(seconds(1));
    let backup = hosts.group(handle).keepers[1];
    let newcomer = 3 - index(backup);
    hosts.all[index(backup)].host.leave();

    let mut longest = 0;
    hosts.stalled.insert((0, newcomer));
    hosts.run_watching(seconds(10), |hosts| {
        let bytes = hosts.write(0, newcomer);
        longest = longest.max(bytes.len());
        hosts.read(0, newcomer, &bytes).unwrap();
        hosts.pulls.clear();
        hosts.all[newcomer].node_mut().pulled(handle.value);
        if hosts.group(handle).keepers.contains(&node(newcomer)) {
            assert_eq!(hosts.all[newcomer].host.kept_tickets().len(), 1000);
        }
    });
    assert_eq!(hosts.group(handle).keepers[..], [node(0), node(newcomer)]);
    assert!(longest < 1000, "{longest} bytes went at once");
}
