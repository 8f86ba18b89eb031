# Bug 401: a host took `ValueLost` back after an expulsion

**How it showed.** A host raised `ValueLost`, was expelled, and joined again. A carried handle then brought it the bytes, and a fetch through a listed handle worked.

**Found by.** A tester of the core.

**Cause.** What a node had called lost belonged to one membership.

**Fix.** It goes into the next, with the store. A node that is restarted is a new host, which has said nothing.

**Cost.** Those 16 bytes for each value stay until the process ends.

**Test.** `a_host_does_not_forget_what_it_called_lost_when_it_is_expelled`, in `crates/protocol/tests/traps/lost.rs`, fails without the fix.

**Attacked.** A tester reran the case on real nodes, and saw the test fail without the fix. The rest was only read: the set passes through every later membership, and can't name a new value after a rollback, since ids count from a random start.
