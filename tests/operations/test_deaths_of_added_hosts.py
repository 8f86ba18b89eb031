"""Nodes of `moorings up --join` that die."""

import json
import os
import signal
import subprocess
import time

import psutil
import pytest

from support import MOORINGS, demand, eventually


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


@pytest.mark.parametrize("voters, hosts", [(None, 2), (5, 1)], ids=["two at once", "a voter"])
def test_up_join_leaves_no_node_behind_once_it_has_told(start, connect, voters, hosts):
    def has_nodes():
        return bool(supervisor.children())

    cluster = start(1, memory="64MiB", voters=voters)
    words = [MOORINGS, "up", "--json", f"--hosts={hosts}", "--memory=64MiB"]
    words += [f"--join={cluster.join}", f"--secret-file={cluster.secret_file}"]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            added = json.loads(up.stdout.readline())["nodes"]
            (supervisor,) = psutil.Process(up.pid).children()
            (worker := connect(cluster.nodes[0])).publish("sst", worker.put(bytes(1 << 20)))
            for node in added:
                os.kill(node["pid"], signal.SIGKILL)
            eventually(lambda: len(worker.stats()["hosts"]) == 1 and not has_nodes(), 25)
            assert not worker.stats()["absent"]
            assert worker.lookup("sst").fetch() == bytes(1 << 20)
            up.terminate()
            assert up.wait(30) == 0
        finally:
            up.kill()
