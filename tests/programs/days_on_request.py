"""Publishes each day that its input gives, and then prints it. It exits when its input ends.

It outlasts SIGTERM and SIGUSR1, and prints the name of each one that it gets.
"""

import os
import select
import signal

import numpy as np

import moorings

worker = moorings.connect()
# Python would run a handler once for two signals, but this gets a byte for each.
heard, hears = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(hears)
for number in signal.SIGTERM, signal.SIGUSR1:
    signal.signal(number, lambda *_: None)
print("ready", flush=True)
while True:
    if heard in select.select([heard, 0], [], [])[0]:
        print(signal.Signals(os.read(heard, 1)[0]).name, flush=True)
    elif line := os.read(0, 100):
        day = int(line)
        worker.publish("ocean", (day, [worker.put(np.full(1 << 15, day)) for _ in range(6)]))
        print(day, flush=True)
    else:
        os._exit(0)
