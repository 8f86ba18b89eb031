# Bug 4: a replaced node that woke had its live successor declared dead

**How it showed.** A host froze, and a new node was given its address. When the old process woke, each of the two expelled the
other and wiped its store, over and over. Values raised `ValueLost` although none of their keepers had stopped.

**Found by.** One of the reviews of f7ed91f.

**Cause.** A join takes any other store at the joiner's address for dead, and an expelled process joins again.

**Fix.** `succession.rs` says which of the two is the newer. A process that has been a member never joins over another store, be
that a member or an absent keeper. One that has not yet been a member may join over the store that had its address in the first view
it read, or over one that has never had a lease, which is how a dead predecessor's last join looks. In every other case it has been replaced, and exits with a message. Its own
store was struck when its successor joined, so nothing is lost with it.

A process that reads its first view only after its successor has joined, as when a service manager starts the old one again, can't tell that from the registry.
So a joiner that is about to take a store for dead first asks who answers at its own address, and stops if that is another process.

**Cost.** A restart waits for its own address to answer or fail, for 3 s at most. A replaced process exits. So may a restarted one that loses the registry for over 30 s in the middle of its
join, if its predecessor's last join lands just then. Starting it again mends that.

**Test.** `crates/protocol/tests/hosts/replacements.rs`. Four of its cases fail without the fix, and the fifth guards against stopping the wrong process.
With real processes, `test_a_node_that_starts_with_a_live_hosts_address_does_not_replace_it` fails without it.
The simulator's `--laggards` wakes replaced processes, and catches the flaw `StrikeSuccessor`.

**Attacked.** A second reader broke it with a replaced host that is started again and still takes the address for its own, as with a floating IP. It found only itself there, and had its
successor declared dead while that was renewing its lease. The `.members` file now names the host's last store. A joiner that finds another store at its address watches that one's lease, stops if
it is renewed twice, and joins if it stands still for 2 s. So taking an address back costs 2 s, and a plain restart nothing. `test_a_replaced_host_that_is_started_again_leaves_its_successor_alone` fails without that.

A node that is given the address of one that is paused, or has no such file and finds only itself there, still replaces it. That is what a restart is promised to do.
