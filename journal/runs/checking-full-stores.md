---
topic: The exchange, and scale
summary: "A huge put that short ones starved, and a verdict on each changed fault test."
---

# Checking full stores

The rules of [full stores](../decisions/full-stores.md) were checked by someone who had not written them, and so were the fault tests that changed with [shuffles](../decisions/shuffles.md) and [rare failures](rare-failures.md).
That found bugs [5611](../bugs/5611-short-puts-starve-a-huge-one.md) and [5612](../bugs/5612-a-containers-total-less-the-hosts-pool.md), and one excuse that claimed too much.

## The rules

| the promise | what was done | verdict |
| --- | --- | --- |
| Short values that pass do not starve a large put. | A put of 127 MiB, and one of 129, into a full store of 2 GiB with a quick producer of 1 MiB. | **Broken,** and fixed: bug 5611. |
| They stay within the store's limits, so they get no job killed. | Read: they take their pages as any value does, under both bounds on resident memory. In the load below no store of 400 MiB passed 439. | Held. The guide's bounds are true. |
| A backup whose spares make way takes a long put, and one whose spares are in use refuses it soon. | Puts of 24 MiB, aimed at a store of 64 MiB with 48 of spares. | Held. It took them in 27 and 47 ms, and with the spares in use they went elsewhere in 15 to 101. |
| Only a few short puts skip the wait for a roomy group. | It had no test. `only_a_few_short_puts_go_on_while_a_roomy_group_is_awaited` tries both limits. | Held. |
| A trade of warm pages never takes the `--reserve`. | The stores' files were measured every 10 ms in the load below. | Held. None went below its 32 MiB. |
| Memory comes back within 15 s, with more huge pages. | The same load left a value of 20 KB for each short exchange, in stores that were nearly all huge pages. | Held. Each store was at 36 to 39 MiB, with its reserve and about 4 MiB of those values. |
| The default `--memory` fits the host. | Read, and tried on false files. | Bug 5612, fixed. |

The load was 16 s on four nodes: exchanges of up to 4 MiB, of 8 to 40, and of 128 to 200, all at once. A host that kept backups was killed in one run, and paused for 4 s in another.
All 918 exchanges gave the right bytes, and none raised an error.

An overdraft for a repair still counts the free memory of every NUMA domain, and not only of those that a cpuset allows. The default `--memory` is bounded all the same, but one that is given is not. This was only read.

## The changed fault tests

| test | verdict |
| --- | --- |
| The layouts with no memory to spare | As strict: its limit of one in 25 stays, and what was expected to fail must now mostly pass. **But the excuse claimed too much.** See below. |
| `test_a_host_whose_answer_does_not_come_...` | The excuse is true. That host has no port to dial from, the protocol says that its copies then don't count, and the node logs that line only as it shuts itself off. Without the line, the assertions are the old ones. The excuse allows exact counts, and nothing unavailable. |
| `test_a_ticket_that_is_given_up_while_its_keepers_are_away_...` | As strict. The writer's handle still goes before the fault. |
| `test_contents_do_not_wait_for_a_silent_host_...` | As strict. The condition on the bystander and all after it are the same, and the search now has an end. |
| The scenes that use `kept_by`, or try by time | As strict. Only the search for the scene changed, and it fails if it finds none. |
| `test_values_survive_a_death_10_s_after_their_spilled_backups_were_damaged` | Stricter, since every backup is now on the damaged host. |
| `test_its_room_comes_back_...[fetch_many-alone]` | As strict. The host under test has the same memory, and the others must still come down to the same few megabytes. It no longer has moves by accident, which it never judged. |
| `gc.freeze()` after collection | No limit changed, and whatever a test makes is still collected. |
| `tests/programs/writing.py` | As strict. The alarm still strikes anywhere below `write` and `flush`. It no longer strikes in `Tile()`, where the program had no handler and died of its own signal. |

**The layouts' excuse** was that no series of moves leads to an arrangement, and the search began where the system had stopped. Moves can be undone, but a repair can't, so the system could earn that excuse by its own choices.
We searched from the moment of the death instead. Seeds 1352 and 1699 had no way then either, but 416, 851 and 1317 had one. That search lets a repair stay in one rack, as a last resort does.
The judge now tells the two endings apart, and those three seeds are an expected failure of bug 3981.

## Not tried

Nothing ran in a guest kernel: no real control group, cpuset or strict commit limit, and no fragmented machine. So bugs [5014](../bugs/5014-a-worker-is-charged-for-values-that-others-hold.md) and
[5015](../bugs/5015-shared-huge-pages-bring-freed-memory-back.md) are only described. Passing was not tried on a host that spills.
