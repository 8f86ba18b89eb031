"""A voter that is asked to stop just as another dies."""

import os
import signal
import time

from support import SETTLE_SECONDS, arbiter, eventually


def test_the_log_outlives_a_stop_just_after_the_arbiters_death(start, connect, tmp_path):
    cluster = start(2, voters=3, memory="64MiB")
    stays, goes = cluster.nodes
    (worker := connect(stays)).publish("day", 1)
    how = [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with arbiter(tmp_path, how=how):
        eventually(lambda: len(worker.stats()["voters"]) == 3)
        time.sleep(SETTLE_SECONDS)
    os.kill(goes.pid, signal.SIGTERM)
    eventually(lambda: not goes.running)
    assert worker.lookup("day", timeout=8) == 1
