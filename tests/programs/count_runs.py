"""Counts its runs under a published name. Then it exits with the given code, or waits."""

import sys
import time

import moorings

worker = moorings.connect()
count = 1 + (worker.lookup("runs").fetch() if worker.published() else 0)
worker.publish("runs", worker.put(count))
print("run", count, flush=True)
if sys.argv[1] == "wait":
    time.sleep(240)
sys.exit(int(sys.argv[1]))
