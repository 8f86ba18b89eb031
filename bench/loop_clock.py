"""Runs a command, and prints the median ms of a second in which its nodes' loops ran, and waited."""

import statistics
import subprocess
import sys
import time
from pathlib import Path


def family(pid):
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in path.read_text().split():
            if Path(f"/proc/{child}/comm").read_text() == "moorings\n":
                if b"\0node\0" in Path(f"/proc/{child}/cmdline").read_bytes():
                    yield child
                else:
                    yield from family(child)
            elif not nodes:
                yield from family(child)


command, nodes, last, gains = subprocess.Popen(sys.argv[1:]), [], {}, []
while command.poll() is None:
    time.sleep(1)
    try:
        if len(nodes) < 4:
            nodes = []
            nodes = list(family(command.pid))
        for node in nodes:
            now = [int(n) for n in Path(f"/proc/{node}/schedstat").read_text().split()]
            gains.append([a - b for a, b in zip(now, last.get(node, now), strict=True)])
            last[node] = now
    except OSError:
        pass
ran, waited, turns = map(statistics.median, zip(*(g for g in gains if g[0] > 3e7), strict=True))
print(f"loop ran {ran / 1e6:.0f} waited {waited / 1e6:.0f} turns {turns:.0f}")
