"""Nodes of `moorings up --join` that die."""

import json
import os
import signal
import subprocess
import time

import pytest

from support import MOORINGS, WrongAnswer, demand, eventually


@pytest.mark.xfail(strict=False, raises=WrongAnswer, reason="bug 3568")
def test_up_join_tells_of_its_last_nodes_death(start, connect):
    cluster = start(1, memory="64MiB", expel_after=3)
    words = [MOORINGS, "up", "--json", "--hosts=1", "--memory=64MiB", f"--join={cluster.join}"]
    words += [f"--secret-file={cluster.secret_file}", "--expel-after=3"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            (added,) = json.loads(up.stdout.readline())["nodes"]
            (worker := connect(cluster.nodes[0])).publish("day", 1)
            os.kill(added["pid"], signal.SIGKILL)
            eventually(lambda: added["node"] not in worker.stats()["hosts"])
            time.sleep(6)
            demand(not (absent := worker.stats()["absent"]), absent)
            assert worker.lookup("day") == 1
        finally:
            up.kill()
