"""SIGQUIT to `moorings up --join`."""

import json
import os
import resource
import signal
import subprocess

import psutil

from support import MOORINGS, demand, is_gone


def test_sigquit_of_up_join_ends_its_nodes_at_once(start, connect):
    cluster = start(1, memory="64MiB")
    words = [MOORINGS, "up", "--json", "--hosts=1", "--memory=64MiB", f"--join={cluster.join}"]
    words.append(f"--secret-file={cluster.secret_file}")
    with subprocess.Popen(words, stdout=subprocess.PIPE) as up:
        try:
            resource.prlimit(up.pid, resource.RLIMIT_CORE, (0, 0))
            added = psutil.Process(json.loads(up.stdout.readline())["nodes"][0]["pid"])
            (worker := connect(cluster.nodes[0])).publish("sst", worker.put(bytes(100_000)))
            os.kill(cluster.nodes[0].pid, signal.SIGQUIT)
        finally:
            up.send_signal(signal.SIGQUIT)
    psutil.wait_procs([added], timeout=8)
    if runs_on := not is_gone(added.pid):
        added.kill()
    demand(not runs_on, "its node runs on, and would take restarted ones into the old cluster")
