---
topic: Knowing that it works
summary: "The scripts of the first 111 bugs, run again."
---

# The scripts of the first 111 bugs, run again

Each of the first 111 bugs but one came with scripts that showed it. A tester ran all 144 on 35038e1 and on 426e2e0, several at a time on four busy cores. On the second, 139 passed.

| bug | what its script did | a variant, run twice |
| --- | --- | --- |
| [97](../bugs/097-failed-pickle-leaks.md) | Both still show it. It is given up. | |
| [1](../bugs/001-dropped-keeper.md) | One of four gave no verdict: it needs a lone host to make a ticket, which now raises `NotSaved`. | It allows that error for that call, and passed. |
| [20](../bugs/020-node-starts-on-an-old-registry.md) | One of four gave no verdict: its set-up depends on the order in which hosts join. | It repeats only the set-up, and passed. |
| [50](../bugs/050-name-during-a-cut.md) | It gave no verdict: its take-over has no quorum, and raises `Unavailable` since bug 140. | One has the new holder among most hosts, and one checks that the refused take-over takes nothing. Both passed. |
| [59](../bugs/059-stranded-worker-keeps-its-handles.md) | Its first script fails now and then, since [its bridge's address can change](test-changes.md#a-bridge-whose-address-changed) when a host is added. | It fixes that address, and passed 32 runs of 32. |
| 14 | It passed only because a sentence of the guide has gone. | It has no such shortcut, and passed. |
| 89 | It failed once of four, on starved cores, and so did the code of fe3c4e0 once of two. The third host then had over 500 of its 512 files open. | |

The variants were not run on f7ed91f, so they were not seen to fail.
