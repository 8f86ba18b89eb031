# Bug 6142: a put fails behind others' fetches from its host

**Found by.** A model that tested stress and scale.

**How it shows.** With no fault, three hosts fetch a producer's long values for over 45 s. The producer's next put raises `NotSaved`, and its next long message `StoreFull`.

**Cause.** That of [bug 6146](6146-a-repair-waits-behind-fetches.md). The backup's pull and the body's stood behind the fetches, and nothing told the put that the line was moving.

**Fix.** [Each errand has turns of its own](../decisions/turns-for-each-errand.md), so the put's own bytes move at once, and that counts as progress.
It is still slow: in the finder's scene the put and the send took 42 s together, since each has one connection beside 48.

**Test.** `a_backlog_of_one_errand_holds_up_no_other`, in `crates/transport/tests/sockets/pulls.rs`.
