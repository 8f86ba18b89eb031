---
topic: Languages and tools
summary: "Stopping the cluster of a cell's last run, and where cloudpickle alone is wrong."
---

# Notebooks

## A cluster from the cell's last run

`atexit` kept every `LocalCluster`, so each run of a cell left its nodes until the kernel ended.

| rule | what goes wrong |
| --- | --- |
| stop a cluster when it is garbage | A cell that ends with `cluster` puts it in `Out` for good. And a script that keeps only the addresses loses its values. |
| the same, but workers keep it | A worker stays until it is closed, so the old cell's worker keeps the old cluster. |
| a new cluster stops all older ones | Tests and comparisons use two. |
| a cell stops what its earlier runs started | It needs IPython, and an edited cell is recognised only if the front end sends its id. |

The last is used, with the first for all but the newest cluster. Nodes used to point back at their cluster, so garbage would have been found
whenever the collector next ran. Now both point at the supervisor, and an old cluster stops at the assignment that replaces it.

## Definitions

"cloudpickle where pickle fails" is not enough, because pickle does not fail on a notebook's class. It writes `__main__.Field`, and the
receiver fails. Sending everything by cloudpickle would do, but a script's dataclass would go from 1.3 µs to about 230 µs a send. So a second
pickle is made only if the first failed, or if it names `__main__` and that module has no file. Bodies that avoid pickle are untouched, and
`bench/python_messages.py` showed no change beyond a busy machine's noise (0.78 to 0.96 µs a handoff before, 0.84 to 0.99 after).

cloudpickle alone gave a wrong answer. When an instance comes home, it finds the original class and overwrites its methods with the copies, whose
globals are frozen: after `G = 7`, a method that returns `G` gave 2. It also gives a forked worker a second class, which fails `isinstance`. One
rule mends both: a class that the receiver's main module has by name is used as it is, just as plain pickle would.
