# Bug 74: a child that was forked beside other threads hung

**How it showed.** In three ways. A child that was forked during another thread's first `fetch` hung in its own. One that was forked just as a future completed never returned from
`os.fork`. In C, one that was forked while another thread was in the library hung in its first put.

**Found by.** One of the reviews of f7ed91f.

**Cause.** Each inherited a lock from a thread that it does not have: a PyO3 cell that was being filled, the interpreter's list of thread states, or a table's mutex.

**Fix.** The extension's cells are now filled in one step under the GIL (`python/forks.rs`), and the classes of exceptions are found at import. `os.fork` waits, without the GIL, for any
thread of ours that is entering the interpreter, and none begins to until it is over. The C tables are used only while forks are postponed.
A fork beside threads first imports all that a call might, NumPy included, and so waits for a thread that is importing any of it (`python/moorings/_forks.py`).

**Cost.** A C call takes one more lock. No future completes during a fork, so a hook that runs before one must not wait for a future.
The first fork beside threads imports NumPy, and `import moorings` imports `logging`. Other modules are the program's own affair, as with plain pickle: those of the classes that it fetches too.

**Test.** `tests/processes/test_forks_and_exits.py`. The first two force their moments. The C one forks 100 times beside two busy threads.

**Attacked.** A second reader forked while another thread's first fetch was importing NumPy, and the child hung: `test_a_fork_while_another_threads_first_fetch_imports_numpy`.
The random forks of [bug 94's attack](094-a-killed-nodes-memory.md), beside a thread that awaited futures, never hung.
A tester forked beside a thread and then made most kinds of call, on twelve kinds of value. None imported anything more, and the fork's own imports added no hooks. A first fork with no descriptor to spare can't import:
it prints that error and goes on, without the protection. The test takes 30 s, since the fork now waits for an import that the test holds up for that long. It passed four times of four.
