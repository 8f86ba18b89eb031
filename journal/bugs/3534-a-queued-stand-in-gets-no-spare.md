# Bug 3534: a stand-in that is dropped while it waits in a queue frees its value

**Found by.** A model that tested the clients and connectors.

**How it showed.** A pickle is loaded while the node is down, which gives a stand-in. Once the node is back, that is put on a queue and dropped. Its value is freed, and the reader gets `HandleDropped`. It passes if the pickle is loaded after the node is back.

**Promise.** A handle keeps its value from the moment that a queue's `put` has taken it.

**Cause.** `UnloadedHandle.drop` abandons its ticket at once. Only a real `Handle` gets a spare from `_queues.before_drop`, so the fix of bug 3102 misses it.

**Fix.** A stand-in gets a spare too, which takes its ticket over. If the process has no node for 10 s, the queue sends that ticket itself, and the stand-in counts as dropped. To wait on would hang a process whose cluster has ended.

**Test.** `tests/pools/test_queues.py`.
