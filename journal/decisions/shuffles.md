---
topic: Knowing that it works
summary: "Random moves for a repair that is stuck, and the layouts that no rule can repair."
---

# Shuffles

After [overdrafts and moves](overdrafts-and-moves.md), 10 of 820 tight layouts stayed short of a backup in a job with no memory beyond its stores, though an exact packer had room for them. That was [bug 3981](../bugs/3981-longer-rearrangements.md).

## Could any moves have helped?

The packer says that an arrangement exists, and not that one can get there. A move copies a group before it frees it. So we searched every series of such moves from where each of the ten had stopped.

| seeds | the shortest way |
| --- | --- |
| 266 | One move and the repair. The newcomer's one turn to make way was over. |
| 30, 210, 221, 452, 453, 490, 930 | Two moves and the repair. In most, a group first goes to a host that no evening-out would choose, so that a larger one can go the other way. |
| 416 | Only by leaving another group in one rack. |
| 851 | None. No group fits on any host that lacks it. |

The guess had been that these needed long plans. They need two moves, among very few that are possible. In a model, moves at random found the eight after a median of 7 to 14 steps, and 70 for seed 452.

## The rule

**When every host has failed even to overdraw for a repair, its owner has one host after another move any group to any host with room.** After each move it asks for the hosts' room, and recruits one that has enough.
It takes at most 128 steps, and none unless the rooms add up to the group. Each is an ordinary move, so it costs no copy and no rack. The owner knows no size but that of its own group.

These stayed short 20 s after the death, in the simulator. Seeds from 1,000 on had not been looked at.

| rule | of 820, in seeds below 1,000 | of 827 more | of those, with a way out |
| --- | --- | --- | --- |
| the planner | 5 | not run | |
| no shuffles | 10 | 8 | at least 13 |
| shuffles | 3 | 3 | 1 |
| **and a shuffle may go to a host that was full before** | 2 | 3 | **0** |

The last row is for seed 210. An owner remembers for a minute that a host had no room for its group, and refused the one move that led on. An ordinary offer still waits that minute, since offers can come for ever.
In all 2,000 seeds no value was lost, and nothing moved after 90 s.
On real nodes, `test_groups_are_shuffled_in_a_job_with_no_memory_to_spare` lays out seed 30. It passed 36 of 36 times on busy cores, in at most 10 s with its set-up.

| not built | why |
| --- | --- |
| Search at the owner, as the test does. | That is the planner again. It needs every group's size, and its plan is stale after one put. |
| Let shuffles replace making way. | A large store of many small groups needs a dozen to leave one host, which chance would not do in 128 steps. |
| Refuse a `--memory` that leaves no room for an overdraft. | The default leaves half of the job's memory. But the job's programs may take that later, so no check at the start can promise it. |

## What no rule can do

Three hosts have 26, 30 and 38 MiB. A group of 18 MiB is on the first two, one of 9 on the last two, and one of 14 only on the last.
The hosts have 8, 3 and 15 MiB free. The 14 fits on neither of the first two, the 18 does not fit on the third, and the 9 does not fit on the first. So no first step exists.
Yet all would fit with a tenth to spare, if the first and the third swapped the 18 for the 9, and the first then took the 14.

Each group there may be one value, and a copy is whole. To get out, a host must take memory that its job lacks, which gets a process killed, or drop a copy before its successor exists.
That would put a second value one death from loss, on the strength of a plan that the next put can spoil. Seeds 851, 1352 and 1699 are of this kind, and 416 and 1317 would cost a group its second rack.
That holds from where they stopped. But [416, 851 and 1317 had a way at the death](../runs/checking-full-stores.md#the-changed-fault-tests), which the first repairs closed, so a better rule could save them.
Such a value stays readable, `status` counts it as short of a backup, and it is repaired as soon as anything is freed or a host is added. The expected failure is now that very layout.

## What it costs

- One message, and a file of 170 lines.
- A repair that is stuck for good, though the rooms add up, makes its owner cause up to 128 moves for nothing. It does so once, and only in a job with no memory to overdraw.
- A stuck repair's owner asks up to twenty hosts for their room every 5 s.
- Nothing promises that chance finds a way that exists. It found all 13.

## The changed test

`so_does_one_whose_job_has_no_memory_to_spare` failed for any short layout, and would now pass by the luck of its 300 seeds. It is the layout above instead, and first asserts that the packer has room and the search no way.
Its seeds, limits and other assertions went to `so_does_one_whose_job_has_no_memory_to_spare_if_any_moves_lead_there`, which must pass, and excuses only a layout that `layouts/reach.rs` finds no way out of. The tests with memory to spare excuse nothing.

**The overdraft has still not run in a real memory cgroup.** The only one at hand was not the project's to divide.
