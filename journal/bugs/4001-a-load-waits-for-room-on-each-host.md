# Bug 4001: a load waits for room on each host in turn

**Found by** a model that tested the core under faults.

**How it showed.** With no fault, a save of one 4 MiB value is loaded into a cluster whose stores are full. `load` raises `StoreFull` after 20 s for each host: 40 s on two, 80 s on four and 160 s on eight.
So 60 hosts would take 20 minutes, and the caller is told nothing meanwhile. With a shorter `timeout` it raises `Timeout` instead. With room it returns at once.

**Promise.** With no timeout, a wait for room in the store ends after 20 s.

**Cause.** In `Crew::run_some`, in `saves/crew.rs`, a scribe that reports `StoreFull` is dropped, and its share is dealt to another, whose put waits `ROOM_WAIT` afresh. That goes on until one scribe is left, though `weigh_stores` has just seen that all are full.
A large load into an empty cluster that is too small keeps every scribe waiting at once, and took 40 s on 4 to 16 hosts.

**Given up,** untried. It only delays an error, and each rule that we weighed could refuse a load that works today:

- Pass over hosts that are weighed full. `stats` does not say which of them can spill, or how much they would evict.
- Give later tries no time. A host that must spill first needs some.
- Move a share only once. Of stores that differ in size, the emptiest need not have the most room.

A `timeout` bounds the whole load.

**Test.** `test_a_load_waits_for_room_once_and_not_on_each_host`, in `tests/saves/test_saves.py`, is expected to fail.
