# 5311: a pool's end frees values that were sent elsewhere

**Found by** a model that tested the fix of [bug 5008](5008-leaving-a-pool-early-leaks-its-values.md). That fix caused it, and no release had it.

**How it showed.** A reader got `HandleExpired` for a handle that had been sent to it, in two ways.

1. **With no fault.** A generator that was given to `imap` also sent a handle through a `Pipe`. It runs on the thread that pickles the pool's tasks, so that message was taken for a task which was never answered. The end of `with Pool()` ended its ticket.
2. **A child had no node for 10 s,** and passed its task's own ticket on to a queue. The pool was terminated, or the executor broke, before that task returned. The first fix had admitted this one.

**Fix.** A pickle is a task only if the pool's own loop is what called the pickler. And a child that makes a stand-in for a task's handle first claims the ticket, through the pipe of results.
The parent ends tickets only once the children are gone and it has read that pipe, so it has seen every claim that came before a passing on.

| option, for the second way | verdict |
| --- | --- |
| The child's queue waits for a node. | It would wait for good once the cluster has ended, which is why tickets are passed on. |
| The child sends a handle that raises. | It loses a value that used to arrive. |
| The child claims the ticket as it passes it on. | It leaks less. But a queue's thread may do that after the pool has stopped reading, fill the pipe, and hang `join`. |
| The child claims it as it makes the stand-in. | Chosen. The task is unanswered then, so the pool is reading. |

A claim is a result of no job to a `Pool`. For an executor it loads as `None`, since any real result would count one more child as idle.

**Cost.** The stand-in of a child that is killed keeps its value, as it did before either fix, and as any killed process's does.

**Test.** In `tests/pools/test_starts_and_ends.py`, `test_what_a_pools_generator_sends_elsewhere_holds` and `test_a_ticket_that_a_child_with_no_node_has_passed_on_holds`.
The first passed without the fix in its first draft. It waited 1.5 s, and the handle of an ended ticket lingers for 3 s.
