# Bug 729: a pause of a value's keepers made a lasting stand-in of a Dask result

**How it showed.** Both keepers were paused while Dask copied a result to another worker. They came back, but every later task and `result()` got a `LostHandle`.

**Found by.** A tester of the clients.

**Cause.** The receiver made a `LostHandle` of a passing error, and Dask took that for a good copy.

**Fix.** That of [bug 782](782-a-result-is-copied-to-a-host-whose-node-is-away.md): Dask asks again. [Bug 722](722-a-passing-fault-at-the-reader-lasts.md) has what Dask sends only once.

**Cost.** None beyond those.

**Test.** `test_a_result_that_is_copied_while_its_keepers_are_paused_is_kept` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the new test fail on the code before the fix. A task that the scheduler sent while both keepers of its argument were paused for 10 s read it rightly afterwards, in one run. With Dask in threads, another passing error still made a lasting stand-in (bug 894).
