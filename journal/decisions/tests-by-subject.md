---
topic: Knowing that it works
summary: "The Python tests went from 395 files in four folders to 117 in a folder for each subject, with the same tests."
---

# Tests by subject

## The problem

The Python tests were in `api`, `faults`, `integrations` and `operations`, which say how a test works and not what it is about. Nearly every bug had left a file with one test.
So saves were tested in over fifty files in three folders, and nobody could run the tests of a put without first reading four hundred names.

## What we chose

There is a folder for each subject, and a file for each part of it, of about 700 lines at most. A test with faults lies beside those without, and its marks say how long it takes.

| option | verdict |
| --- | --- |
| Keep the files, and give each a mark for its subject | It runs a subject's tests, but a reader still faces 400 files, and over a dozen copies of one fixture. |
| Move the files into folders, unmerged | The same. |
| Merge by hand | 47,000 lines that others are changing. A slip would silently drop a test or a mark. |
| **Merge by a script, and compare what pytest collects** | It ran in seconds on the newest commit, so the move is one commit. The script is not kept. |

The script resolved each global name of each file. Definitions were shared only if they, and all that they refer to, were the same. It stopped at any other clash, and 108 names were changed by hand, mostly `scene` and `SOURCE`.
Four long files were split, and what their parts share is in a module beside them, such as `with_dask/scenes.py`.

Before and after, pytest collected some 3,750 cases with the same names, parameters, marks and fixtures. The only new mark is `usefixtures`, for fixtures that were `autouse` and must not reach their new neighbours.

## What could not be merged

- A module that has its own `cluster` fixture changes it for every test there, also through `a`, `b` and `c`. The script found four files that would have got another cluster without a word.
- Four files run themselves as programs, in namespaces or under `mpirun`, so they stay alone.
- `test_random_arrays.py` is imported under NumPy 1.26, which its neighbours can't be.
- A folder called `dask` would hide the library, since `tests` is on the path. It is `with_dask`.

## Finding an old file

No test was renamed, so `git grep NAME tests` finds it. The journal's paths were mended, except those of files that had already been removed.
