# Bug 1640: a ticket was loaded twice, if its loader was expelled as it settled with a full ring

**How it showed.** A debugger paused the loader just before it noted its load as kept. Its node expelled it and took the load back, and another worker loaded the ticket. The first `loads` then returned too, with void handles.

**Found by.** A tester of the fix of [bug 1556](1556-a-load-that-races-its-expulsion.md), who also proposed the fix. It is what was left of that bug.

**Cause.** The worker asked only whether its bytes in the ring had come too late, and it had written none.

**Fix.** The worker puts the load in a shared word before it looks at the flag. If that is up, whichever side takes the word first decides: the node keeps the load, or the call raises `Expelled`.

**Cost.** One more word, in version 20 of what a worker and its node share.

**Test.** `a_note_of_a_kept_load_says_whether_the_node_gets_it` in `crates/shm/tests/session.rs`.

**Attacked.** A tester held a loader with a full ring in a debugger until it was expelled, and had another worker load the ticket. Held before its note (three runs), it got `Expelled` and the other got the value. Held in the middle of the note (three runs), it got the ticket and the other got `HandleExpired`. The last step of the note could not be reached with a breakpoint, and was only read; the fix was not reverted.
