# Bug 59: an expelled, stranded worker's handles worked for 29 s more

**How it showed.** A host reached only the registry, and lost that too within a second of its expulsion. Its worker went on fetching and handing on a value, long after `watch` had said that it was gone.

**Cause.** Its peers expelled it while its lease was good, and relied on its reading the view.

**Fix.** They now revoke its lease, so that it can't renew. When the host reads that, it stops its workers and only then writes the view that expels it. If it never does, it is expelled when its lease has run out.
An operator's `expel` still does not wait, as its page says.

**Cost.** The registry has a new kind of lease. A stranded host is expelled up to a second later, or up to 30 s later if it loses the registry just then.

**Test.** `a_stranded_member_is_expelled_only_when_it_has_stopped_answering_its_workers`, in `crates/protocol/tests/hosts/membership.rs`, fails without the fix.
The simulator no longer excuses the expulsion of a stranded node that may still answer, and catches the flaw `ExpelUnderLease`.
