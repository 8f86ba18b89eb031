# Bug 95: an expelled worker with over 8,191 arrays kept a fetch's room

**How it showed.** A worker with 9,000 arrays was paused in a fetch, and expelled. The fetch's 100 MB stayed on its host.

**Found by.** One of the reviews of f7ed91f.

**Cause.** The table in which a worker notes the pins that it has taken had 8,192 slots. The rest shared the last, where an untaken pin could not be told from an array.

**Fix.** The table has 2²⁴ slots, of which only those in use have memory. Each slot counts its own uses, and is retired if the count runs out. Beyond 16 million pins at once the last slot is
still shared, which errs only towards keeping.

**Cost.** A session's layout changed. It takes 128 MiB of addresses in the worker and in its node, and is left out of core dumps.

**Test.** `the_node_knows_which_pins_are_taken_in_whatever_order_and_however_many` in `crates/shm/tests/session.rs`.

**Checks replaced.** That test excused a wrong keep among 20,000 pins, and now allows none. The shared slot has a test of its own in `shm/pins.rs`.
`garbage::in_a_session` and `nothing_that_a_worker_writes_harms_the_node` scribbled over a session's whole length. They leave out the new slots, and so write just what they wrote before.

**Attacked.** A second reader put the table back to 8,192 slots, and saw the test fail. The replaced checks are sound: the first is stricter, and the other two write what they wrote before.
