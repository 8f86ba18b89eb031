---
topic: Streams and teams
summary: "One kind of plan for periodic axes, blocks and folds."
---

# Plans that wrap round, and plans of many blocks

## The problem

An ocean model is periodic from west to east, and folds at its northern edge. A sea ice model gives each rank tens or hundreds of blocks.
A plan moved one box to one box and did not wrap, so such a halo took several plans, each with its own round of messages.

## The decision

There is one kind of plan. A rank has a list of boxes and wants a list of boxes, and `team.plan` gives lists of one or none.
Rank 0 cuts each wanted box into stretches that do not wrap (`wanted.rs`), and finds their givers in the same tree of boxes as before.
A neighbour gets one message in each run with all its parts, and a host gets at most one value.

- **The fold needs no rule.** A slice with a negative step already reversed what was taken, so the fold is one more wanted box. An option `fold=` was not built,
  since grids fold about different points for different staggerings, and vectors change sign.
- **`periodic` is each rank's own.** It only says how that rank's slices are read, so the two models of a coupled team need not agree.
- **`1:-1` on a periodic axis is refused.** There -1 is the point before the first, so the slice would be empty in silence.
- **A box may wrap many times,** up to 4,096 stretches, since `0:sys.maxsize` would otherwise keep rank 0 busy for good.

## Figures

Four ranks in Python on two nodes shared three cores of a busy machine. Each figure is the median of 30 to 400 runs of a halo in place, in ms, over two or three tries, with a build without LTO. Old and new ran in turn.

| case | before | lists of boxes, and the inside left alone | gaps filled around the inside, and short parts read from one fetch |
| --- | --- | --- | --- |
| one tile of 64 × 64 | 0.19 to 0.24 | 0.18 to 0.34 | 0.20 |
| the same, periodic | | 0.16 to 0.34 | 0.21 to 0.24 |
| one tile of 2,048 × 2,048 | 41 to 46 | 0.26 to 0.54 | 0.31 to 0.34 |
| the same, with gaps | 54 to 58 | 49 to 62 | 0.39 to 0.67 |
| 30 blocks of 32 × 32 for each rank | | 0.65 to 1.2 | 0.85 |
| 600 blocks of 60 × 60 for each rank | | 52 to 55 | 19 |

Making the last two plans takes 2 to 4 ms and 52 to 93 ms.

- A halo in place used to copy the whole tile out and back, in case filling would overwrite it. A part that is already where it belongs is now left alone, which gains a hundred times on a large tile.
- With gaps the whole array was filled first, so that copy stayed. Now only the boxes around the inside are filled.
- With 600 blocks a rank takes 3,600 short parts, and asking the node for each cost about 10 µs. They now come from one fetch of the value, which is on that host anyway.
  Of the 19 ms that are left, four ranks share three cores, and Python checks 1,200 arrays in each run. That has not been profiled.

## What went wrong

- `plan.shape` became a property. The fault test that raises a signal inside the library's frames then caught it outside any call. It is an attribute again.
- Fortran first took `moorings_block(section)` through a `pointer, intent(in)` argument, so that any target would do. For `cells%heat`, gfortran 12 then passes the address of `cells%salt`,
  and the run filled the wrong component. With a `target` argument it passes a copy that is gone before the run, and with `class(*)` a wrong stride. Nothing in the descriptor shows any of this.
  A real pointer is passed rightly, so the argument is `intent(inout)`, and anything else fails to compile.
