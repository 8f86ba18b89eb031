# Bug 445: the late write of a take-over that was given up left the name useless

**How it showed.** A member of etcd was paused as a take-over's swap reached it, and the `connect` timed out. Seconds later the write was made.
The holder still said that it had the name, but its `publish` raised `Refused`, a `send` to the name timed out, and a new worker was refused it.

**Found by.** A tester of the operator's tools.

**Cause.** After a swap that got no answer, the node gave the name back only if the registry named its worker. Otherwise it did nothing, so the swap's comparison still held.

**Fix.** The node calls such a swap off. It writes the holder's record again with a random nonce, which undoes the swap or makes it fail. If the registry does not answer, the `names` thread tries until it does.
Every name that is given back has a nonce too, so that no later claim brings back the record that the swap expects.

**Bug 550.** A second take-over took the name from the first one's worker, whose call-off then found a third worker and did nothing. The second was called off too, and gave the name back to a worker that had gone.
A call-off that finds a third worker now goes on looking, until the record names the claimant, the old holder or nobody.

**A write that nobody calls off.** Only the claimant's node knows of the swap. If that node ended first, and the write was made after the others had seen it go, nobody called it off or told the holder.
Likewise the holder was refused, and not told, for as long as that node alone could not reach the registry. And if the swap that gave a name back got no answer and was made, the holder was told that it was replaced
while the registry named it, so a plain `connect` was refused until it went.

The holder's own node now sees to it that the worker and the registry come to agree, whoever wrote what. A worker that has lost its name never has it again.

- A `publish` or `unpublish` that finds another worker in the record tells its own that it was replaced, if it raises `Refused`. Since [bug 861](861-an-old-name-record.md) it first waits for that claim to be decided.
- Once a node has gone, each other one goes round its own workers' names, and reads one every 0.4 s. If the record names a worker of a node that has gone, the holder is told. That claim may have been final, so it is not undone. Since [bug 860](860-a-late-write-is-tidied-away.md) it is also told if the record has gone.
- It does the same for a worker that has lost its name, and removes a record that names it. That took too long, which is [bug 862](862-a-name-goes-back-to-a-worker-that-lost-it.md).
- In each case it raises the claim number, so that senders forget the old holder.

**Cost.** A name's record may end with a nonce, in version 31. Changing such a record takes a read and a second swap, and any swap that fails takes the read.
A call-off that has found a third worker reads the record and a lease every 0.4 s, for as long as others have the name.
A take-over that raised can still cost the holder its name, which is then free. A holder that does not publish hears of that after up to 0.4 s for each named worker on its host, and until then a `send` to the name may time out.
The round takes each node two reads every 0.4 s. A `publish` that is refused takes two reads more.

**Test.** `tests/names/test_workers_under_faults.py`. Four of its tests failed without the rules for a write that nobody calls off.

**Checks replaced.** `test_a_take_over_that_gives_up_as_a_member_leaves_takes_nothing`, as [the list of changes](../runs/test-changes.md#a-name-that-is-given-back) says.

**Attacked.** A tester reran the first case, which passes, and both tests, which fail on the code before the fix. In 153 connects, one at a time, whose swaps were held up or unanswered, 106 swaps were let through later, and the holder could always publish and be reached. But two take-overs that overlap and are both called off leave the name with a worker that has gone, and its holder untold, which is bug 550. The changed test is as strict, by reading. The mends for it are above, and came after this attack.

**Attacked again.** A last tester reran the script of bug 550, which passes. By reading only, a call-off that waits for a third worker changes the record only if it names the abandoned claimant or the worker before it, so it takes nothing from a live successor.

**Attacked again.** A tester reran the first case and that of bug 550, and both held; the four new tests fail on the code before the fix. A rollback of the whole registry cost no holder its name in 7 runs, and 41 rounds of racing take-overs with rollbacks left one holder each. But if the first member is paused for 3 s and then tidies the late write away, the holder is still refused and never told (bug 860), and one name's record that is put back alone now costs a live worker its name, which a restore used to mend (bug 861). A take-over that timed out beside a holder that published without a break cost it the name 64 times of 71, where it was 5 of 38, and on a host with 17 named workers that worker still got the name's messages 2.5 s after it was told, 12 times of 12 (bug 862).
