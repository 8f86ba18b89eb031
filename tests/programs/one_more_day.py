"""Publishes the next day, with COUNT tiles of LENGTH. It exits with 0 only when its input ends."""

import os
import signal
import sys

import numpy as np

import moorings

count, length = map(int, sys.argv[1:])
with moorings.connect() as worker:
    day = 1 + (worker.lookup("ocean")[0] if worker.published("ocean") else 0)
    worker.publish("ocean", (day, [worker.put(np.full(length, day)) for _ in range(count)]))
signal.signal(signal.SIGTERM, lambda *_: os.write(1, b"SIGTERM\n"))
print(day, flush=True)
sys.stdin.read()
# An ordinary exit takes the handler away first, and the SIGTERM that is passed on may come late.
os._exit(0)
