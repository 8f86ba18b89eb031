# Bug 743: a new host with a member's host name had that member taken for dead

**How it showed.** A host was made from another's image, and still had its name, which there meant itself. It joined at once, and the sound node was struck. With two such hosts, 20 of 60 saved values raised `ValueLost`.

**Found by.** A tester of the operator's tools.

**Cause.** The joiner asked who answers at its address, and found only itself. It watched the other's lease only if its `.members` file named another store ([bug 4](004-replaced-node-wakes.md)).

**Fix.** Each member has a *seat*, which stands for its port, in that network of that machine until it boots again. A joiner with the same seat knows that the other has ended.
Any other watches the lease first, and exits if it is renewed twice. A member that is paused or cut off for those 2 s is still replaced, as a restart is promised to do.
So was one that only lacked the registry, which is [bug 864](864-a-namesake-strikes-a-host-that-answers.md), and partly open.

**Cost.** A node joins 2 s later after its machine has booted, or on a new machine with an old address. The view has one more number for each host, in wire version 32.

**Test.** Both cases of `test_a_namesake_that_finds_only_itself_at_a_members_address_leaves_it_alone` in `tests/membership/test_expelling.py` fail without the fix.

**Attacked.** A tester reran the case on hosts in network namespaces: both namesakes exited, and all 60 values were fetched. So it went in 18 runs in which etcd hung for everybody, for 1.2 to 4 s, and both new tests fail on the code before the fix. But members that lack etcd for 4 s are still struck, though they answer their peers, and 20 of 60 values were lost in three runs of three (bug 864). By reading, a virtual machine that is cloned while it runs has its original's seat.
