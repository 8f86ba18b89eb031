# Bug 4002: a repeated `put_global` hides a full backup

**Found by** a model that tested the core under faults.

**How it showed.** With no fault, a rank's own host has room for its tile and every other host is full. The ranks call `put_global` with a timeout under 20 s, and repeat it after each `Timeout`, as the guide says.
It never ends: each try "timed out waiting for a value to be saved", with no word of room. With no timeout it raises `StoreFull` after 20 s. So does a plan's repeated `run`, and with a full store of its own `put_global` does after 1.5 s.

**Promise.** A team's call that waits for room raises `Timeout` until its tries have lacked room for 1.5 s, and then `StoreFull`. An error says what happened.

**Cause.** `put`, in `arrays/team.rs`, drops the error of a put that an earlier try began, and begins another, since that error "may have passed". Every put takes 20 s to fail, so no shorter try ever sees its own fail.
`lacked_room_for` counts only waits for room on the rank's own host. By reading, the same hides any other error that takes longer than a try, such as `NotSaved`.

**Fixed.** A try that sees its put fail raises that error, whichever try began the put. An error that came between two tries may have passed, so it gets one more put, and only one in a call. So tries that are short and far apart take two waits for room, and others one. That second put was [bug 5351](5351-a-put-that-fails-between-two-tries.md), and has gone.

**Test.** `test_a_repeated_put_global_raises_once_its_backup_has_found_no_room`, in `tests/arrays/test_repeated_calls.py`.
