//! Transfers that a node's loop makes itself. Here one thread takes the turns of both hosts, so any that
//! blocked would hang the test.

use std::cell::RefCell;

use moorings_transport::{Event, LoopTasks, Pull};

use crate::harness::*;

struct Looped {
    host: Host,
    tasks: RefCell<LoopTasks>,
}

impl Looped {
    fn new(host: Host) -> Self {
        Self { tasks: host.transport.use_loop(|| ()).unwrap().into(), host }
    }

    fn take_turn(&self) {
        let mut tasks = self.tasks.borrow_mut();
        tasks.note_readable();
        tasks.run();
    }

    /// Returns how many turns it took.
    fn await_bytes(&self, pull: Pull, expected: &[u8], others: &[&Self]) -> usize {
        let turns = RefCell::new(0);
        eventually(|| {
            others.iter().chain([&self]).for_each(|it| it.take_turn());
            *turns.borrow_mut() += 1;
            let Ok(Event::Pulled { pull: id, blob }) = self.host.events.try_recv() else {
                return false;
            };
            assert!(id == pull.id() && blob.as_slice() == expected, "wrong bytes");
            true
        });
        turns.into_inner()
    }
}

#[test]
fn values_of_any_length_pass_between_two_loops_a_slice_at_a_time() {
    for new in [Host::new, Host::encrypting] {
        let [puller, source] = [1, 2].map(|id| Looped::new(new(id)));
        for (serial, len) in [0, 1, 70_000, MIB, 2 * MIB, 3 * MIB, 9 * MIB].into_iter().enumerate()
        {
            let (id, bytes) = value(serial as u64, len);
            source.host.publish(id, &bytes);
            let pull = puller.host.pull(id, 0, len, &[source.host.peer()]);
            let turns = puller.await_bytes(pull, &bytes, &[&source]);
            assert!(len != 2 * MIB || turns > 1);
        }
    }
}

#[test]
fn a_source_whose_loop_stands_still_is_gone_round() {
    let ([puller, still, other], id, bytes) = three_hosts(MIB);
    let (puller, still) = (Looped::new(puller), Looped::new(still));
    let pull = puller.host.pull(id, 0, MIB, &[still.host.peer(), other.peer()]);
    puller.await_bytes(pull, &bytes, &[]);
}

#[test]
fn a_busy_loop_leaves_its_pulls_to_other_threads() {
    let ([puller, source, _], id, bytes) = three_hosts(MIB);
    let puller = Looped::new(puller);
    puller.tasks.borrow().set_busy(true);
    puller.host.fetch(id, &bytes, &[source.peer()]);
    assert!(!puller.tasks.borrow().have_work());
}
