//! Which hosts freeze, and which do not.

use moorings_protocol::table::{Table, ToLog};

use super::*;

impl Hosts {
    /// Host 0 has gone on beyond that table, and comes back once the others have expelled it.
    fn leave_out_the_first(&mut self, fork: Table, then: fn(&mut Self)) {
        self.cut_off(0);
        self.log.recover_from(self.now, fork);
        self.cut_from_log = [0].into();
        self.run(seconds(35));
        then(self);
        self.run(seconds(5));
        self.heal();
        self.all[0].hear(FromLog::Snapshot(self.log.table.clone().into()));
        self.run(seconds(10));
    }
}

#[test]
fn a_host_freezes_with_a_value_that_only_a_lost_entry_published() {
    let mut hosts = Hosts::new(2);
    hosts.log.begin_generation(0);
    let value = hosts.put(0);
    hosts.change(0, "checkpoint", Some(value));
    let mut fork = None;
    hosts.run_watching(seconds(1), |hosts| {
        if !hosts.all[1].host.kept_tickets().is_empty() && hosts.cut_from_log.insert(1) {
            fork = hosts.all[1].host.table().cloned();
        }
    });
    assert!(hosts.all[0].host.table().unwrap().published.edition("checkpoint").is_some());
    hosts.leave_out_the_first(fork.unwrap(), |_| ());
    assert!(!hosts.has_copy(1, value.value));
    assert_eq!(hosts.all[0].host.last_copies(), [value]);
}

#[test]
fn a_host_that_lost_only_beats_does_not_freeze_for_a_name_that_was_replaced_since() {
    let mut hosts = Hosts::new(3);
    hosts.log.begin_generation(0);
    let value = hosts.put(0);
    hosts.change(0, "checkpoint", Some(value));
    hosts.run(seconds(1));
    hosts.cut_from_log.extend([1, 2]);
    let fork = hosts.log.table.clone();
    hosts.run(seconds(1));
    hosts.leave_out_the_first(fork, |hosts| _ = hosts.change(1, "checkpoint", None));
    assert!(hosts.log.table.published.edition("checkpoint").is_none());
    assert!(hosts.all[0].expulsions == 1 && hosts.all[0].id().is_some());
}

#[test]
fn a_host_that_learns_of_its_own_return_from_a_snapshot_does_not_take_itself_for_dead() {
    for is_expelled_again in [false, true] {
        let mut hosts = Hosts::with(1, &Settings { copies: 1, ..Settings::default() });
        let value = hosts.put(0);
        let ticket = hosts.leave_in_ticket(0, &[value]);
        hosts.log.change([Change::Expel(node(0))]);
        let expulsion = FromLog::Snapshot(hosts.log.table.clone().into());
        hosts.all[0].hear(expulsion);
        let mut asked = std::iter::from_fn(|| hosts.all[0].host.poll_log());
        let join = asked.find_map(|it| match it {
            ToLog::Request(Request::Join(join)) => Some(join),
            _ => None,
        });
        hosts.log.change([Change::Join(join.unwrap().profile)]);
        hosts.log.change(is_expelled_again.then_some(Change::Expel(NodeId(2))));
        hosts.all[0].takes_snapshots = true;
        hosts.run(seconds(2));
        let maker = hosts.all[0].node_mut().add_worker();
        hosts.all[0].node_mut().load(maker, CallId(0), ticket, 1).unwrap();
        hosts.run(seconds(1));
        assert_eq!(hosts.take_result(0), Some(Ok(Outcome::Nothing)));
    }
}

#[test]
fn a_frozen_host_that_is_restarted_is_no_longer_said_to_be_frozen() {
    let mut hosts = Hosts::with(2, &Settings { copies: 1, ..Settings::default() });
    let value = hosts.put(1);
    hosts.leave_in_ticket(1, &[value]);
    hosts.all[0].host.order(Change::Dead(node(1)));
    hosts.pause_for([1], seconds(5));
    hosts.run(seconds(2));
    assert_eq!(hosts.log.table.liveness.opinions.frozen.len(), 1);
    hosts.paused.insert(1);
    let successor = hosts.start(Profile { address: profile(1).address, ..profile(2) });
    hosts.run_watching(seconds(3), |hosts| {
        let said = hosts.all[successor].host.table().map(|it| it.liveness.opinions.frozen.len());
        assert!(hosts.all[successor].id().is_none() || said == Some(0));
    });
    assert!(hosts.all[successor].id().is_some());
}
