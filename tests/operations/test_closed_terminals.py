"""A node whose terminal is closed."""

import os
import signal
import time

from support import SETTLE_SECONDS, noise


def test_a_closed_terminal_loses_no_last_copy(start, connect):
    # The nodes would inherit what `nohup` has set.
    before = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        stays, goes = start(2, copies=1, memory="64MiB", expel_after=4).nodes
    finally:
        signal.signal(signal.SIGHUP, before)
    (worker := connect(goes)).publish("sst", worker.put(sst := noise(100_000)))
    os.kill(goes.pid, signal.SIGHUP)
    time.sleep(SETTLE_SECONDS)
    assert (connect(stays).lookup("sst", timeout=5).fetch(timeout=5) == sst).all()
