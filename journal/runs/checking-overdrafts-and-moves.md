---
topic: Knowing that it works
summary: "Four bugs, and the judge of room."
---

# Checking the overdrafts and the moves

[The change](../decisions/overdrafts-and-moves.md) was checked by someone who had not written it. That found four bugs:
[5271](../bugs/5271-two-moves-leave-a-group-in-one-rack.md), [5272](../bugs/5272-nodes-count-the-same-free-memory.md), [5273](../bugs/5273-spares-keep-moves-out.md) and [5274](../bugs/5274-a-newcomer-makes-way-for-too-long.md).

## What held

- On real nodes, once each, with a copy half made: the giver, the owner and the taker were killed, and the taker was drained, stopped and paused. Every value had two copies 4 s later, and the right bytes. The drained taker kept none.
- One of three hosts that were four fifths full was paused for 11 s. Both others overdrew, and took puts again within half a second of its return. On `8aeee3aa` one of them still refused puts 15 s later.
- Four hosts replaced values and read each other's for 8 s, with uneven shares, once on each build. At 70% full nothing moved. At 90%, 33 of 4,356 values moved and no put failed.
  The slowest took 60 ms. On `8aeee3aa` there were 4,340 puts, and the slowest took 65 ms.
- `testing/sim/tests/layouts/faults.rs` strikes a host of a move in 75 seeds, and counts each value's copies and racks every millisecond.

That test's first draft was wrong twice. It failed moves that ended in the moment after an unseen crash, which nothing can tell from a crash just after the move.
And it wanted the moves over within 60 s, though a full host is tried again only after a minute. They now have to stand still for 100 s, within 340 s.

**No real cgroup was tried.** The only one at hand was not the project's to change.

## What is left of bug 3981

Of 820 tight layouts with no memory beyond the stores, so many stayed short:

| rule | short |
| --- | --- |
| the planner | 5 |
| the moves as they were | 16 |
| **a move for a repair may evict the taker's spares** | 10 |
| and it goes to the fullest host that can take it, to keep the largest gap | 8 |

The last was left out: two seeds are too few to pay for a second order of hosts. Of five others that were traced, one needs two groups to change places, and three have racks, which the packer ignores and no move may.
[Shuffles](../decisions/shuffles.md) later repaired all of these that moves can.

## The changed tests and judges

| change | verdict |
| --- | --- |
| The excuse for a move in `trial/room.rs` | **Too wide.** A group whose newcomers followed each other for ever passed, since it asked only for a new one. Now the old check must pass at some audit within 15 s, and a short group is excused at none. |
| `lacks_room` | **Wrong, and mended.** A member that is overfull refuses to replace a withheld copy, though that takes no more room. With only this change, seed 100402 of `--aimed --tight --actions 1500` passes on `8aeee3aa`. A member within its capacity is judged as before. |
| `job_memory` in `test_repairs.py` and `client/repairs.rs` | As strict. They need a stuck repair, and new tests cover the default. |
| `keeping/test_memory.py` | As strict as is possible: both puts can't be saved. |
| `keeping/test_repairs.py` | As strict, for what `status` now claims. It lost an expected failure. |
| `keeping/test_repairs.py`, `keeping/test_backups.py` | Stricter. |
| `arrays/test_repeated_calls.py`, `handoffs/test_memory_after_faults.py` | As strict. Only the set-up changed, and it makes the same state as before. |

The stores of tight trials never overdraw, so random faults meet the moves but not the overdraft. Only `tests/layouts` and real nodes test that.

## A third reading

A model that wrote neither change read both changes to the judge of room. The first only demands more. The second excuses a member only if it is overfull already and has a withheld copy of that very group, which it does refuse to pull again. Both stand.
