---
topic: The exchange, and scale
summary: "A second reader's trials of lent pages, urgent output and decoding without Python, and why the test of a tree failed."
---

# Checking lent pages

Someone who had not written them tried to break [lent pages](../decisions/lent-pages.md), [urgent output](../decisions/trips-of-a-put.md) and [decoding without Python](../decisions/ordinary-python.md).
None broke. The one bug, [5851](../bugs/5851-a-stripe-is-asked-for-before-it-is-on-offer.md), is older. All ran on four busy cores without protection keys.

## Does a lent page ever carry another value?

Nodes ran in network namespaces. Pickles made of one repeated byte took over the room of freed arrays, and an `nft` rule on each host counted the packets that showed that byte in the clear.
No leak means little unless the scene can leak, so two scenes also ran with the protection taken out.

| leaked packets | as built | every receipt counts | and a dropped loan is ended too |
| --- | --- | --- | --- |
| a retransmission waits in a queue when the receipt comes | 0 in 12 tries | 3 in 3 tries | 8 in 3 tries |
| a fetch is cancelled on an 8 Mbit/s link, once | 0 | 0 | 472 |

So both rules are needed, and both work. The first scene has windows that hold a whole stripe, a `tbf` of 100 Mbit/s on the puller's port, bare acknowledgements dropped for 0.6 s, and 12 MB of datagrams queued behind the value.
It rests on timing, so it was not made a test.

Nine random runs of 25 to 30 s each had four nodes, arrays of 4 to 48 MB, one or three readers, and timeouts from 5 ms up. They covered pauses and cuts of up to 6.5 s, detours, slow links, lost packets, spilling and `--encrypt-values`.
About 1,270 fetches returned, all with the right bytes. No packet leaked, and no piece failed its sum. Each store was down to 6 MiB within 9.1 s of the end.
The first run lost its writer of pickles to a mistake in the script, and one lossy run was so harsh that no put succeeded.

**One gap in the argument remains.** Loopback is exempt because no packet leaves the machine. A proxy on loopback that splices could pass the pages on to a network, whose retransmissions the node does not see. Our own detours copy. This was not tried.

## The rest

| rule | trial | result |
| --- | --- | --- |
| an array that changes during a put is saved | 42 puts of 2 to 70 MB, of which 25 were torn | all three hosts had the same bytes |
| the room is read-only again | those, and 28 puts that a signal ended | no writable mapping was left |
| warming ahead | bursts of 1 MB and of 40 KB values | at most 26 MiB beyond use, and back in 9.2 s |
| NumPy's numbers arrive bit for bit | every type, random bits, alone and in classes | held on Python 3.11 with NumPy 1.26 and 2.4, and on 3.14 with 2.6 |
| an interrupted body stays whole | `__new__`, `__setstate__`, `__hash__` and `__del__` that drop a handle | held on all three |
| urgent output starves nobody | 9,600 puts to five hosts, one of them paused until it was expelled | plain mail waited 43 ms at most, and was there after each of 3,061 flushes |

Holder lists and the retiring of learned backups were only read. No link reordered packets, since the kernel had no `netem`.

## The test of a tree

Warming the pullers' stores in `lines.rs` changed no limit and no assertion, so it left the tests as strict. It did not remove the cause.
A follower whose host ahead is silent for 250 ms asks the source, as it should. So any stall of that length could change the counts: with up to four stops of 0.4 s, the test failed 4 times in 12.
It could also fail if a host joined after the line had closed, or by bug 5851.

The test was wrong to need a machine that never stalls, and was replaced.

- The source is held until every stripe of every host has been answered.
- `keep_places_in_lines` makes the hosts wait 5 s for the one ahead, and find nobody slow.
- Copies are counted in tenths, where they were rounded to whole ones.

It then passed 15 times with those stops, 20 times on one core, and 6 times on one core beside twelve busy loops. A stall of 3 s in a handshake would still fail it.
It no longer notices a tree that is silent for 250 ms by its own fault, which is a matter of speed. The tests of chains keep the real patience, and passed 6 times with twelve such stops.

## A second reading of the test of a tree

It is stricter about the tree's shape, since it counts in tenths of a copy and all have joined before the source goes on. It no longer shows that the default patience of 250 ms keeps a tree together on a quiet machine, which the old one showed only by luck on a busy one.
