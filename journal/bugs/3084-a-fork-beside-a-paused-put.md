# Bug 3084: a child that is forked beside an awaited put never exits

**Found by.** A model that tested what it doubted in the design.

**How it shows.** One task awaits a put of 256 MB, and another forks. The child calls `sys.exit`, so that `asyncio.run` cancels the tasks that it inherited, and it never ends.

**Cause.** The put pauses inside `thread::scope` (`crates/client/src/copy.rs`). Cancelling it leaves the scope, which waits for the copying threads. The child has none of them.

**Fix.** A child neither resumes nor cancels a call that its parent had begun. Awaiting one raises `BadHandle`, and dropping one leaves its stack as it is. See [forks](../decisions/a-child-waits-for-no-thread.md).

**Test.** `test_a_child_that_is_forked_between_two_pieces_of_an_awaited_put_can_exit`, in `tests/processes/test_forks_and_exits.py`.
