"""Counts its runs under a published name. Then it exits with the given code, or waits.

With `catch`, a SIGUSR1 makes it exit with 99, and a SIGTERM with 0 after 5 s.
With `linger`, it only says that one has come.
"""

import signal
import sys
import time

import moorings

worker = moorings.connect()
count = 1 + (worker.lookup("runs").fetch() if worker.published() else 0)
worker.publish("runs", worker.put(count))
if sys.argv[1] == "catch":
    signal.signal(signal.SIGUSR1, lambda *_: sys.exit(99))
    signal.signal(signal.SIGTERM, lambda *_: (time.sleep(5), sys.exit(0)))
if sys.argv[1] == "linger":
    signal.signal(signal.SIGUSR1, lambda *_: print("warned", flush=True))
print("run", count, flush=True)
if sys.argv[1] in ("wait", "catch", "linger"):
    time.sleep(240)
sys.exit(int(sys.argv[1]))
