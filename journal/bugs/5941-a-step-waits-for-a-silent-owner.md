# Bug 5941: a reader of a step waits for a silent host, though the backup has its tiles

**Found by.** [10,240 ranks that lost a host](../runs/two-questions-of-scale.md).

**How it shows.** A host falls silent. A read of a confirmed step that needs one of its tiles ends only once the backup has taken over, which is 2 to 3 s after the loss. A fetch of a held value moves to the backup within half a second.
The promises allow 5 s for such a call, but the aim for streams is 1 s.

**Cause.** A reader holds a rank's value from when it first reads from it. That is [a load](../decisions/a-load-is-a-check.md), which lists the reader and then asks the value's owner whether that came in time.

**Not fixed.** The loan already keeps the item, so the answer is known. But the loan must then last until the owner has the reader's add, or a `done` could free what the reader holds.

| way | why not yet |
| --- | --- |
| Skip the question, and have `done` wait for the add. | It moves the same wait to `done`. |
| Fetch while the load is open, and let it end after `done`. | A tile that was read might then raise `HandleExpired` later, which the guide rules out. A node would also fetch for a worker that holds nothing. |
| Skip the question, and split a loan's end from `done`: the reader's node ends it once its adds are covered, as it does a handoff. | This is the right one. It changes the table and a rule of listing, so it needs the model checks and the simulator. |

None was built. A loss of the log's leader would still hold every reader up for an election.

**Test.** `test_a_step_is_read_from_its_backups_while_a_ranks_host_is_silent`, in `tests/streams/test_team_writers.py`, is expected to fail. It has two hosts, so that no takeover ends the wait.
