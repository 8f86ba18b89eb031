# Bug 53: `workers()` left out the live workers of a paused host

**How it showed.** With one of three nodes paused for 3 s, it listed two of three workers, and raised nothing.

**Found by.** One of the reviews of f7ed91f.

**Cause.** It waited for a host that was late, and skipped one that was silent.

**Fix.** It waits for every member, until that answers or is expelled. `moorings workers` still prints what it has, and names the hosts that did not answer.

**Cost.** With a silent host, `workers()` takes up to `expel_after`, or raises `Timeout`.

**Test.** `test_workers_waits_for_a_paused_host_and_leaves_nobody_out` in `tests/names/test_workers.py`.

**Checks replaced.** The audit's judge let a list leave out the workers of a troubled host, and let no such host explain a `Timeout`. Now the list must have every live worker, and a host that is silent explains the wait.

**Attacked.** A second reader found another way to a short list: a node that had just been paused left out the workers of a host that had joined meanwhile, 3 times in 4.
Now a host that the registry or any member names, and that this node has yet to hear of, counts as late, so `workers()` waits for it. That costs one read of the registry, or 2 s if it is silent, and a node's answer also lists its view's members.
`test_workers_lists_those_of_a_host_that_its_node_has_yet_to_hear_of` failed without it. The judge's change is sound: it demands more of a list, and excuses only a wait that overlaps a host's fault.
