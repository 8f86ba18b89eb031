"""`moorings bench bound`, in which the switches of crates/shm/src/lines.rs take turns.

python bench/own_bytes.py "sockets store store:write store:write,push" [--legs] [bound's flags]
"""

import collections
import inspect
import mmap
import os
import runpy
import sys
import time

import numpy as np

from moorings_bench import bound

ways, flags = sys.argv[1].split(), sys.argv[2:]
turns = []


def share(variable, size):
    os.ftruncate(file := os.memfd_create(variable), size)
    os.environ[variable] = f"/proc/{os.getpid()}/fd/{file}"
    return mmap.mmap(file, size)


def switch(way):
    switches[:256] = way.partition(":")[2].encode().ljust(256, b"\0")
    turns.append((time.monotonic_ns(), way))


LEGS = {
    "room": (0, 1),
    "copy (and write)": (1, 2),
    "to a copy at the backup's loop": (2, 8),
    "to the owner's loop": (8, 9),
    "to the rank": (9, 3),
    "PUT": (0, 3),
    "send read by the loop": (3, 16),
    "delivered": (16, 17),
    "fetch begins": (17, 18),
    "fetch": (18, 19),
    "ALL": (0, 19),
    "(backup's loop has Keep)": (4, 5),
    "(line read, to the loop)": (7, 8),
    "(push written)": (3, 20),
}


def legs():
    rows = np.frombuffer(marks, np.uint64).reshape(-1, 8)
    rows = rows[1 : int(rows[0, 0]) + 1]
    values, open_puts = collections.defaultdict(dict), collections.defaultdict(dict)
    for ns, kind, value, _, pid, *_ in rows[rows[:, 0].argsort()].tolist():
        (open_puts[pid] if kind < 3 else values[value]).setdefault(kind, ns)
        if kind == 3:
            values[value] |= open_puts.pop(pid, {})
    puts = [it for it in values.values() if 0 in it and 19 in it]
    starts, found = np.array([it[0] for it in puts]), collections.defaultdict(list)
    for put in puts:
        began, way = max(turn for turn in turns if turn[0] < put[0])
        is_full = (abs(starts - put[0]) < 8e6).sum() > 8
        found["late", way, is_full].append(15 in put)
        for name, (start, end) in LEGS.items():
            if put[0] > began + 1e8 and start in put and end in put:
                found[name, way, is_full].append((put[end] - put[start]) / 1e6)
    for is_full in True, False:
        yield "mean ms, all ranks" if is_full else "a quarter"
        for name in *LEGS, "late":
            cells = (found[name, way, is_full] or [np.nan] for way in ways if way != "sockets")
            yield f"  {name:32}" + "".join(f"{np.mean(cell):7.2f}" for cell in cells)


def table(result):
    rows = [
        f"{way:44} p50 {result['exchange_ms'][way]['p50']:.2f}"
        f" p99 {result['exchange_ms'][way]['p99']:.2f} slowest {result['mean_slowest_ms'][way]:.2f}"
        f" lost {result['mean_lost_ms'][way]:.2f} (p50 {result['lost_ms'][way]['p50']:.2f})"
        f" nodes {result['node_cpu_ms'][way]:.2f} stolen {result['shares'][way]['stolen']:.1%}"
        for way in ways
    ]
    return "\n".join([*rows, *(legs() if marks else [])])


switches = share("X_LIVE", 1 << 20)
marks = share("X_MARKS", 64 << 20) if "--legs" in flags else None
source = inspect.getsource(bound.run).replace("in ways[STORE]", "in ways[name]")
source = source.replace("ways[turn]", "ways[turn.partition(':')[0]]")
exec(source.replace("crew.tell(name)", "switch(name), crew.tell(name)"), vars(bound))
vars(bound).update(switch=switch, table=table, WAYS=ways, ROUNDS=8, SLICES=20, STEP_S=0.02)
vars(bound).update(say=lambda *_: None, await_memory=lambda *_: {})
bound.merge_gates = lambda _: {"passed": True}  # This script waits for no gate, and reports none.
flags = [flag for flag in flags if flag != "--legs"]
sys.argv = ["bench", "bound", "--duration", "2.6", "--warm-up", "0.06", *flags]
runpy.run_module("moorings_bench", run_name="__main__")
