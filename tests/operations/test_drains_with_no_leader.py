"""A drain that the log can't carry out ends, and says why."""

import os
import signal
import subprocess

import moorings
from support import MB, MOORINGS, demand

EXPEL_AFTER = 2


def scene(control=False, seconds=EXPEL_AFTER + 25):
    with moorings.LocalCluster(5, memory="32MiB", voters=3, expel_after=EXPEL_AFTER) as cluster:
        with moorings.connect(cluster.nodes[0].address) as worker:
            voters = worker.stats()["voters"]
        leaving = next(it for it in cluster.nodes if it.id not in voters)
        with moorings.connect(leaving.address) as worker:
            worker.publish("sst", worker.put(bytes(MB)))
        for node in [it for it in cluster.nodes if it.id in voters][: 0 if control else 2]:
            os.kill(node.pid, signal.SIGKILL)
        words = [MOORINGS, "drain", f"--node={leaving.address}"]
        try:
            done = subprocess.run(words, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired as silence:
            return f"after {seconds} s the drain has not ended, and has said {silence.stderr!r}"
    assert (done.returncode == 0) == control, done.stderr
    return None


def test_a_drain_ends_though_the_log_has_no_leader():
    wrong = scene()
    demand(not wrong, wrong)
