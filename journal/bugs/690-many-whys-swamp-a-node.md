# Bug 690: many `why` commands at once swamped their node

**How it showed.** `moorings bench counts` at full load missed its memory gate, three times of three. It watches frees by running `moorings why` on one node, hundreds of times a second.
That node had over 3,000 threads and took four cores. Exchanges waited over 10 s at the p99, and the commands timed out.

**Found by.** The developer who measured what the fixes cost.

**Cause.** Since [bug 400](400-why-calls-a-held-value-freed.md), each `why` asked all 60 hosts, each on a connection of its own. As answers fell behind, every waiting command also had the node probe the late hosts twenty times a second, and so they fell further behind.

**Fix.** The commands on a node share that search, and at most ten begin in a second. Each shares one that begins after it has asked, so no answer is older than before. The benchmark is unchanged, and passes its gate three times of three.

**Cost.** A `why` that follows another waits up to 100 ms more. The question has a list of ids, in wire version 32.

**Test.** `test_many_whys_at_once_ask_a_bystander_only_ten_times_a_second` in `tests/test_saved_again.py` fails without the fix, with 101 connections to one host.

**Attacked.** A tester saw the test fail without the fix. In two runs, 24 askers made 2,645 `why` commands on one node, through 38 pauses of the other five hosts, one or two at a time. None had another value's answer or called a held value freed, 682 were of values that had been saved again, and the node had at most 47 threads when it was looked at. Seven failed with an error. The benchmark was not rerun.
