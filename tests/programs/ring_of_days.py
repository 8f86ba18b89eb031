"""Each host's worker makes a field a day from its neighbour's, and publishes it, until input ends.

It goes on from a checkpoint if there is one. No call may fail, and every answer is checked. Each
line of input is answered with the first worker's day, once all have got three days further.
The argument is a pattern for the nodes' sockets.
"""

import glob
import os
import sys
import threading
import time

import numpy as np

import moorings

SIZE = 1 << 15
nodes = sorted(glob.glob(sys.argv[1])) if sys.argv[1:] else os.environ["MOORINGS_NODES"].split(":")
workers = [moorings.connect(node, name=f"rank/{n}") for n, node in enumerate(nodes)]
names = [f"ocean/{rank}" for rank in range(len(workers))]
days = [
    worker.lookup(name)[0] if worker.published(name) else 0
    for worker, name in zip(workers, names, strict=True)
]
last_day, is_ending = None, False


def step_on(rank):
    global last_day
    worker, after = workers[rank], (rank + 1) % len(workers)
    while days[rank] != last_day:
        day = days[rank] + 1
        if rank == 0 and is_ending and last_day is None:
            last_day = day + len(workers) + 1  # Nobody gets so far without this one.
        field = worker.put(np.full(SIZE, day))
        worker.publish(names[rank], (day, field))
        worker.send(f"rank/{after}", field)
        assert (worker.recv().body.fetch() == day).all()
        seen, theirs = worker.lookup(names[rank - 1])
        assert seen >= day, "a lookup missed a publish that had returned"
        assert (theirs.fetch() == seen).all()
        days[rank] = day


def fail(arguments):
    threading.__excepthook__(arguments)
    os._exit(1)


threading.excepthook = fail
threads = [threading.Thread(target=step_on, args=[rank]) for rank in range(len(workers))]
print(days[0], flush=True)
for thread in threads:
    thread.start()
for _ in sys.stdin:
    goal = max(days) + 3
    while min(days) < goal:
        time.sleep(0.01)
    print(days[0], flush=True)
is_ending = True
for thread in threads:
    thread.join()
print(last_day)
