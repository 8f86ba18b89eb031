# Bug 726: a pool's stand-in was not found as a key, and a queue lost its item

**How it showed.** A pool's result was a dictionary keyed by a handle, and was read while the node was away. Afterwards the key fetched, but `key in table` was false. And `multiprocessing.Queue.get` raised while the node was away, with the item gone from the pipe and its ticket holding for good.

**Found by.** A tester of the clients.

**Cause.** A stand-in had one hash while the pool read it, and another afterwards. Only a pool's own reads gave a stand-in.

**Fix.** A stand-in takes its id and its hash from its ticket, and asks no node. Every `get` and `recv` of `multiprocessing` reads as [a pool does](424-pool-hangs-when-a-load-fails.md).

**Cost.** Such a `get` or `recv` waits for up to 10 s for a node that is away, whatever its timeout. A handle that can't be loaded, even one that has expired, raises when it is used and not when it is taken.

**Test.** `test_a_stand_in_is_found_as_a_key` and `test_an_item_that_is_taken_while_the_node_is_away_is_kept` in `tests/pools/test_pools.py`.

**Attacked.** A tester reran the script that first showed it, which passes, and saw the three new test cases fail on the code before the fix. A consumer took 150 items from a queue while its node was killed five times: all were right, and nothing stayed. A signal's handler that runs while the program waits in `get` is taken for the queue's own read, so an expired pickle gave it a stand-in and no error (noted with bug 895). Managers were only read.
