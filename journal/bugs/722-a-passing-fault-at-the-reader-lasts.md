# Bug 722: a passing fault where Dask loaded a handle made a lasting stand-in, and left a ticket

**How it showed.** A Dask worker's node was away for 4 s. Data that was copied there became a `LostHandle`, and Dask dropped the good copy. Data that was scattered there did too, and its open ticket stayed for good. So did a task's arguments, if it was the scheduler's node.

**Found by.** A tester of the clients.

**Cause.** Any error in a load made a `LostHandle`, and the ticket's bytes were thrown away. [Bug 782](782-a-result-is-copied-to-a-host-whose-node-is-away.md) mended the copy, which Dask can ask for again. It sends a graph, a task or scattered data only once.

**Fix.** After an error that may pass, the stand-in keeps its ticket. Each use tries to load it, and so does a thread. Until that has succeeded, it keeps whatever held the value for its pickle: the open ticket, or this worker's anchor. An open ticket that can't be ended just now is ended by that thread.

**Cost.** Such a handle is no instance of `Handle`, and raises if it is used while the fault lasts. If its process ends meanwhile, the open ticket stays, as that of any pickle that was never loaded.

**Test.** `test_data_that_is_scattered_while_its_receivers_node_is_away_is_kept` and `test_a_task_that_comes_while_the_schedulers_node_is_away_keeps_its_argument` in `tests/with_dask/test_outages.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the four new test cases fail on the code before the fix. Data was scattered during six outages, spilled, returned by tasks and copied: all 60 reads were right, and nothing stayed. The ticket stayed for good if the Dask worker was killed during the outage (bug 890), and reads of a variable, metadata or a dataset gave a stand-in that held nothing (bug 891). Copying such data during a second outage left tickets (bug 892), and a stand-in could be iterated (bug 895).
