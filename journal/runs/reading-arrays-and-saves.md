---
topic: Languages and tools
summary: "Their promises under kills and pauses, and seven faults."
---

# A second reading of global arrays, saves and other libraries' arrays

The promises were listed from the issues, the reference and the guides. Then the code was read, and tried on real nodes.
Nothing was wrong in the algebra of tiles or in a save's bytes. The faults were in what a program does *after* a timeout, and in what a save removes.

## The promises

| promise | how it was checked | verdict |
| --- | --- | --- |
| Any basic index of a global array, `fetch_parts`, `out=` and `to_dask` equal NumPy's | 13 dtypes (big-endian, times, text, padded and nested structures), 0 to 5 axes, empty tiles, gaps, both orders: 1,560 random indices each, after a save and a load | Held |
| A gap reads as `fill_value` | Odd values, and ranks that disagree | **Broken**: 6 |
| A plan's run that times out is carried on | Record B, in place too, with a new dtype at each step | Held |
| So are `put_global` and `plan` | Record B, and repeats with other arguments | **Broken**: 2, 3 |
| The ranks stay in step, and a new team can follow a failed one | Teams given up after a timeout; two calls at once | **Broken**: 1, 4 |
| What nobody holds is freed | Both records end empty; teams and plans given up | **Broken**: 5 |
| A save has the names of one moment, and is whole or absent | Record A | Held |
| A second save at once is refused | Record A | Held |
| A load publishes all or none | Record A, and reading `Op::CommitAll` | Held |
| A save is synced before it is named, and the old one goes last | Reading only: files, their folder, the manifest, the save's folder, the rename, its parent | Right as written |
| A save replaces only what it should | Prefixes in turn; files left in a save | **Broken**: 7 |
| A load with too little room or over other names; a checkpoint after a failed run | Reading, and the existing tests | Held |
| PyTorch's and JAX's arrays come back as they were, and no write changes a value | 23 kinds (permuted, expanded, empty, bfloat16, float8, int4, keys, sparse): whole, inside an object, in parts and as tiles, after a save and a load | Held |

## The records

Each ran on five hosts, of which one at a time was paused for up to 3 or 4 s, or killed and restarted. Each had two seeds.

**A.** Two writers kept replacing names that hold global arrays, and noted when each publish began and ended. Two savers raced for one directory from random hosts, some with too little time.
After each attempt a second cluster loaded it. Every byte had to be right, each writer's names in a row, the two writers' of one moment, and none older than the last save that succeeded.
Meanwhile loads of 12 names were made from the hosts that get killed. Before and after the fixes together: 30,325 publishes, 1,055 saves, 1,231 checks, 40 kills and 22 pauses.
Of 271 loads, 184 succeeded with all 12 names, 76 failed with none, and 11 failed with all.

**B.** Six ranks ran a transpose, a `put_global` and a read at every step, with timeouts from 0 to 1 s, repeating each call that timed out. Only hosts without ranks were killed.
Both seeds failed at their first step, of fault 3. After the fixes, unchanged: 1,830 steps, 20,435 timeouts, 16 kills and 16 pauses, and every element right.

## The faults

Each has a test that failed without its fix, in `test_teams_out_of_step.py`, `test_saves.py` or `test_global_arrays.py`.

1. **A new team got an old team's tiles.** All teams had one tag. After a timeout, the survivors' new team gave a field that was part day 1 and part day 2, with no error.
   A team's tag now comes from its workers, and from how many teams of those workers came before it. So every rank must make each team once, as with a communicator.
   A tag from the workers alone would still mix fields where a program starts over with the same ones.
2. **An unfinished `put_global` or `plan` was carried on by any later call,** so a program that went on to its next field got the last one's. Other arguments are now refused, as `plan.run` refused them.
   A repeat that fails by itself leaves the call unfinished, since it may succeed on the other ranks.
3. **A `put_global` whose time ran out in its put** raised `NotSaved`, and failed every rank. It now raises `Timeout`, and can be repeated. C has the same change, with no test of its own.
4. **Two `put_global`s at once,** as in `asyncio.gather`, took their turns in the order in which their puts ended, which differs between ranks. Python now refuses the second before its put.
5. **A team or plan that was given up kept the tiles that had come for it,** where no `recv` could reach them. Dropping it lets go of them.
6. **Fill values.** Ranks that disagreed got the first's, a root with no tile had its own ignored, and `np.ma.masked` read as 0. The first and last are refused, and Python uses the root's.
7. **A save of `air/` deleted the directory's save of `ocean/`,** and any save deleted files that a user had left in an earlier one, or a save that it could not read.
   Now an earlier save goes only if its manifest can be read, all its names are under the new prefix, and it has only a save's files.
   Refusing the second save was the other choice, but at the end of a job that would lose the second model's state.

## What is left

- A part that arrives *after* its team or plan was dropped stays until that worker closes.
- `load(DIR)` takes only the newest save, whatever its prefix.
- In C and Fortran, a rank with no tile can't give the fill value, and two threads' `put_global`s on one team can still change places.
- `Op::CommitAll` is still in no model or simulator. No test cuts power, and nothing ran on NFS or Lustre. The two records are not in the suite.
