# Bug 6150: a host behind a long queue is expelled

**Found by.** A model that tested stress and scale.

**How it shows.** Other programs fill a host's link of 10 Mbit/s, so that a round trip takes 3 to 5 s. The node loses its connection to the log, never makes another, and is expelled with its workers. A plain TCP echo goes on throughout. It happened in 4 runs of 4 after a reset, in 3 of 7 with none, and in none of 5 with queues of up to 2.5 s.

**Cause.** `crates/transport/src/control.rs` closes a connection of the log whose bytes are not acknowledged in 2 s, and gives a new one 1.5 s to connect. Neither limit grows, as the links' does, so no renewal of the lease can arrive.

**Not fixed.** Short and long dials should take turns, and the limit on acknowledgements should grow. Those limits also set how soon the log goes round a dead route, so a change needs that measured again. It was not built.

**Test.** `test_a_host_whose_round_trips_take_three_seconds_is_not_expelled`, in `tests/networks/test_crowded_hosts.py`, is expected to fail. It keeps a queue of 3 s in front of one host. It depends on TCP's timers, so it is not strict.
